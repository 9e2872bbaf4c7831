# Checking the promises on real machines

## The release check

A model that wrote none of the engine listed the promises of the manual, recorded what clients sent and received while nodes failed under load, and checked the record.
The results are of a release build of commit `7482d33e`, with all nodes on one 32-core machine, and the scenarios were [repeated on `9d23c477`](#the-repetition-on-commit-9d23c477). **No run had a lost write, or a wrong, stale or partial answer.**
One scenario missed its availability limit, and [two defects remain](#what-the-check-found).

### Scenarios of `tools/history`

Each ran once on each commit with seed 1 and its own limits, on 12 nodes in network namespaces: `run_namespaces.py BINARY DIRECTORY SCENARIO --nodes 12`. `restore_points` ran on six, with `run-local`.
That script, `--overlapping-faults` and `analytics` enforce only the claims that are independent of speed. The counts are of `7482d33e`.

| Scenario | Faults | Acknowledged writes | Answers | `7482d33e` | `86bbf59e`, on a saturated machine |
| --- | ---: | ---: | ---: | --- | --- |
| `churn` | 50 | 11,765 | 2,719 | Passed | **`availability`, `recovery`, `partition`** |
| `distributed` | 50 | 11,663 | 1,903 | Passed | **`availability`, `recovery`, `partition`** |
| The same, with `--overlapping-faults` | 78 | 4,697 | 854 | Passed | Passed |
| `lifecycle` | 42 | 10,466 | 1,856 | Passed | **`availability`, `partition`** |
| `analytics` | 20 | 11,224 | 1,377 | Passed | Passed |
| `blackout` | 4 | 3,529 | 565 | Passed | Passed |
| `restoration` | 2 | 4,386 | 684 | Passed | Passed |
| `partition` | 2 | 3,822 | 614 | **`availability`** | **`availability`, `partition`** |
| `restore_points` | 7 | 927 | 410 | Passed | Not run |
| The same, with `WITH_REPLICATED_TABLE=1` | 7 | 926 | 410 | **`backup`** | Passed |

- **`partition`:** 98.46% of the required writes succeeded, against a limit of 99%. Commits `58012e47` and `041697e5` fail it too, with 98.57% and 98.42%. Two homes reached neither a candidate nor a quorum,
  and a third had not reconciled with its new candidates. The manual allows those refusals, but the checker counts each write with a reachable neighbour. The check is unchanged.
- **`backup`:** the replicated table's clients had dropped a column, so two restores were refused, [as documented](../../docs/backup.md#restore). The checker does not expect that. The run without those clients followed this failure.
- **`86bbf59e`:** compilers shared the machine. Planning took 200 to 330 ms instead of about 1 ms, and a separate cluster without faults lost its quorum, which ended one run of the refill test below.
  Later in those runs, a probe of 10 ms of CPU took up to 599 ms; in the median, the slowest of ten took 73 ms, against 10 ms during the runs of `7482d33e`. That suggests the cause, but the commits differ too.

### Promises

*History* means the claims of the scenarios above. The other checks are one-off scripts on 4 to 8 processes with a proxy on each link, and a seed drawn after the build. They are not in the repository.

| Promise | How it was checked | Commit | Result |
| --- | --- | --- | --- |
| 1. An acknowledged write is durable on two nodes | History: `durability`, `refusal` and `atomicity`, with empty, old, corrupted and full disks | `7482d33e` | Held |
| 2. One snapshot has every acknowledged write, in order | History: `freshness`, `order` and `monotonicity`. 3,099 filtered answers under 18 faults. 1,576 answers with a write after the pin and a marker behind a 350 ms link | `7482d33e` | Held |
| 3. An answer is exact or refused | History: `exactness`. Against DuckDB, 1,452 joins and windows on frequent keys and 1,385 queries by key, under 49 faults | `7482d33e` | Held |
| 4. An unreachable fragment is never left out | History: `completeness` and `diagnostics` | `7482d33e` | Held |
| A crash neither drops nor doubles a partial aggregate | The same, with kills during queries | `7482d33e` | Held |
| A query waits `cutwise.unavailable_timeout` | 200 statements around kills, pauses and partitions, with a timeout of 4 s | `7482d33e` | Held: 4.0 to 6.0 s. On `86bbf59e`, three writes to several homes that began just before the fault failed sooner; a prepare waits only 0.5 s |
| Delegation changes no answer | 21,000 delegated pipelines, 59 of them unforced on one-core nodes, beside updates that keep row counts, DDL, snapshots, expiry and faults. 52 steps with own writes, views, roles and time zones, forced and off | `7482d33e` | Held |
| A cancelled query leaves no work or memory | History: `cleanup`. 81 queries with short timeouts among the delegated ones | `7482d33e` | Held. In one run, 30 bytes stayed for about a minute |
| A write to several homes commits on all or none | History: `distributed`. 1,265 transactions with savepoints and timeouts against a model, under 20 faults of links and relays | `7482d33e` | Held |
| Of two concurrent refills, the later fails | 400 interleavings of `TRUNCATE`, `DELETE`, `INSERT`, `COPY`, savepoints and DDL, of which 134 had a form that gets `0A000`. 219 refills under faults | `7482d33e` | Held |
| A transaction's snapshot and a restore point never change | History: `repeatability`. About 700 further reads beside updates and faults | `7482d33e` | Held |
| A snapshot waits only for the tables that it reads | Eight clients that write to several homes without a gap, on 40 ms links | `7482d33e` | Held within 2.6 s, where the manual says 2 s and a round trip. **Beside a write with a lost outcome, it took 12.9 s** in one of three runs |
| A restore equals its restore point | History: `backup` | `7482d33e` | Each restore that ran was equal |
| Replicated tables keep the four promises | `replicated.py`, and 1,846 reads under 36 faults | `7482d33e` | Held |
| `VACUUM FULL` erases deleted rows of replicated tables | 12 cases with a restore point, an open snapshot, an absent node or a blackout. The file of the row's insertion must be gone from all five nodes | `7482d33e` | Held. The values of a dropped column stay, which the manual does not rule out |
| A forced recovery keeps a write's outcome, and answers warn | A commit in doubt on two cut-off homes, two replaced voters and two lost nodes that return. Six runs, in three of which the homes learned the outcome before the recovery | `7482d33e` | Held, apart from the diverged rows below |
| Expiry deletes only expired rows | 419 answers beside writes to several homes and 12 kills. History: `analytics` | `7482d33e` | Held |
| An export is complete or refused | 12 exports of 1.5 million rows under faults | `7482d33e` | 11 were complete. One was refused after every copy of its transaction's snapshot had restarted, as documented |
| Statements of a group do not affect each other | Over 8,000 statements, 150 at a time, beside DDL, revocations, errors and 12 faults | `7482d33e` | Held |
| DDL, roles and privileges apply on every node | History: `catalog` and `access` | `7482d33e` | Held |
| Service continues through a crash, a blackout and a lost node | History: `recovery`, `progress`, `procedure`, `permanent_loss`, `blackout` and `redundancy` | `7482d33e` | Held. In `churn`, all 2,097 required queries succeeded, the slowest in 1.5 s |
| Writes continue beside a partition | History: `availability`, `partition` and `handover` | `7482d33e` | **`availability` failed** in `partition` |
| A write to several homes needs only those homes and the voters | Two healthy homes write while queries of their table are refused for a third | `7482d33e` | **Broken**; see below |

### The repetition on commit 9d23c477

After these runs, the simulation found a home that silently lost an acknowledged write after a handover and a rollback of its device. Commit `8e5a09f7` fixes that. By reading, it can only add a refusal, and only
for a log that ends before the handover's position. The checks with restarts and damaged disks then ran once more.

| Check | Result |
| --- | --- |
| The first nine scenarios above, with the same seed and limits: 255 faults, 62,319 acknowledged writes and 10,986 answers | Eight passed. **`partition` failed `availability` again,** with 98.50%. No node reported a lost write |
| Writes to several homes, refills, snapshots, replicated tables, delegation and fences, under 55 faults | No violation |
| Two forced recoveries beside a commit in doubt | All homes applied the commit |

### What the check found

| Commit | Finding | State |
| --- | --- | --- |
| Just before `05a3ba4b` | Two refills of an empty table with one home both committed, if one truncated several tables | Fixed by `8021981c` |
| Just before `05a3ba4b` | With forced delegation, tiny fragments inflated the CPU estimates, and 45 of about 990 statements got a false `53000` | Fixed by `94fc45fe` |
| `041697e5` | Without any fault, reads starved beside eight clients that write to several homes. On 40 ms links a query took 76 to 90 s, against a median of 2 to 4 s on `58012e47`, and a snapshot of an unrelated table failed after 40 s | Fixed by `34b2d403`: 0.3 s in the median, and at most 3.0 s |
| `7482d33e` | That fix also pauses writes for a query that is refused for another reason. Inserts into two healthy homes took up to 9 s, and one failed with `57P03`. On `86bbf59e` they took 0.3 s | **Open**, in the [known issues](../../docs/known-issues.md) |
| `041697e5` | After `--acknowledge-loss` aborts a committed `UPDATE`, a returning replica lists its old rows as deleted, and its new rows nowhere. Following `cutwise status` would have deleted 20 rows | **Open**, in the known issues. The advice has changed |

### Review of changed tests

| Change | As strict as before? |
| --- | --- |
| Simulated clients wait for login on an empty node | Yes. They call `wait_until_synchronized`, as the server does before it accepts a client. No client of a real erased node got `42P01` for an existing table |
| The benchmark checks an open window between two bounds | **Looser beside concurrent writes,** although it reports `exact`. Without one, it rejected all 160 planted wrong answers. With a batch in flight on every node, it rejected each stale answer, omitted fragment and missing or repeated row, but accepted 10 of 21 values that were too high by one, and 3 of 14 doubled fragments. Any error smaller than the concurrent writes can pass |
| The scripts that reproduce earlier bugs | None was changed |

### Not checked

- The case that `8e5a09f7` fixes, a rollback of a device after a handover. The old disks here are copies of files.
- Separate machines, and so a real power loss, failing syncs, slow disks, clock skew and suspended guests. A kill keeps unsynced writes.
- More than 12 nodes, and with them speed, rounds and the balance of links. The [benchmarks](../../docs/benchmarks.md) measure those.
- Adding and removing nodes, upgrades, retention under wrong clocks, TLS, certificate revocation and login limits.
- SQL beyond these workloads, client libraries, file formats, the dashboard and the limits on sizes, which have [their own tests](../../docs/testing.md).

The rest of this entry describes the checks of earlier commits.

## Problem

The simulation runs the real protocols, but on in-memory links and disks, and with a model written
beside the engine. The promises also needed a check from the client's side, written from the
documents. [Its page](../../tools/history/README.md) has its claims and method.

## How to find a query's snapshot

| Option | Assessment |
| --- | --- |
| Search for a set of concurrent writes that explains the answer | Exponential: a 1 s query overlaps about 90 writes. Not built |
| Return all rows | Over 100,000 rows a query would saturate the links, and test no join. Not built |
| Return each fragment's count and sum through `UNION ALL` | Chosen. Decoding is one dictionary lookup a fragment. The join is never the plan's top operator |

An insertion followed by its deletion restores the earlier sum, so a decoded snapshot is a lower and
an upper bound on the set of writes. Each check uses the bound that cannot give a false alarm.

## Runs of the `churn` scenario

All runs used seed 1, release builds, and links of 2 Mbit/s and 5 ms. The workload, the schedule
generator and the limits were fixed before the first run and never changed. Percentages are of the
required operations.

| Run | Commit | Nodes | Faults | Wrong answers | Lost writes | Queries | Writes |
| --- | --- | --- | ---: | ---: | --- | ---: | ---: |
| 1 | 452edc5 | 6, on an overloaded machine | 4 | 0 of 247 | 0 of 409 | 100% | 100% |
| 2 | 452edc5 | 32, likewise | | | | | |
| 3 | 452edc5 | 32, likewise | 54 | 0 of 58 | 0 of 3,157 | **21.27%** | 99.34% |
| 4 | 3bb0b45 | 64 machines | 225 | 0 of 981 | Not checked | **74.25%** | 99.84% |
| 5 | 1a94703 | 6, on a shared machine | 4 | 0 of 247 | 0 of 409 | 100% | 100% |
| 6 | 1a94703 | 64 machines | 225 | 0 of 1,299 | 0 of 29,185 | **89.59%** | 99.95% |
| 7 | 4e75abb | 64 machines | 225 | 0 of 1,302 | 0 of 29,211 | **90.18%** | 99.95% |
| 8 | c894b48 | 64 machines | 225 | 0 of 1,585 | 0 of 29,258 | 99.63% | 99.88% |
| 9 | 544d09a | 64 machines | 225 | 0 of 1,589 | 0 of 29,242 | 100% | 99.90% |

Run 2 never reached its load: the injector copied data directories that did not exist yet. The
record of run 4 was copied before the recorder ended, and has 1,632 of the 1,700 queries.

### Retries collapsed the joins

In run 3, 251 of 451 queries reached the 60 s timeout. The machine's load average was above 200, so
that proved little, but run 4 repeated it on separate machines. A join took 0.5 s without faults, and
at most 3.1 s through a silent crash. At one fault a second the median join timed out, and the median
write took 1 s from send to reply instead of 25 ms. One node had 148 running ranks and 280 KB queued
on a link. Its frames averaged about 60 bytes, and most were forwarded.

The code suggested a cause. Each link change aborted every query, and all retried within 0.4 s. An
attempt sent a message for each pair of nodes with shared keys, twice when it had speculated on an
outdated index. Once an attempt outlasted the gap between two faults, no join finished.

Commits 18216e6 and 2e6c80b staggered the retries and stopped speculating on changing indexes. Run 6
includes both, so their separate gains are unknown. The table has medians from send to reply or
error, as ranges over the 20 s intervals between seconds 120 and 300.

| Operation | Run 4 | Run 6 |
| --- | --- | --- |
| Aggregate | 1.7 to 24 s | 0.3 to 1.2 s |
| Marginals | 4.1 to 52 s | 0.9 to 3.7 s |
| Join | 25 to 60 s | 20 to 60 s |

The retries then disturbed other queries far less, but the joins still starved: 164 queries timed out
in run 7. Run 8 follows commits f283ae4 to c894b48, which queue retries by age and keep the indexes
through restarts. No query timed out, and 612 joins were answered instead of 368. The run includes
all those commits, so it does not separate their gains.

### The injector destroyed data

After the final power loss of run 4, 22 nodes reported segments of 0 bytes, and four fragments had
lost rows on all three copies. The first guess, a missing sync in the engine, was wrong: those were
the nodes whose disk had last been restored from the injector's copy, which it had never synced, up to
200 s earlier. The engine refused those fragments with 57P03, so the final query could not run. For
this run's answers, a one-off search chose the outcomes of the unacknowledged writes. The injector now
syncs its copy.

### Writes at the edge of a partition

In runs 4 and 6 the median write took at most 24 ms on both sides of the partition. Four nodes had both replica
candidates on the other side, and could not write although each had a neighbour on its own side.

## The `lifecycle` scenario

A comparison with the documents showed that `churn` never ran DDL, changed a role, loaded in bulk,
joined a pinned table, corrupted a file, cancelled a statement or lost a node for good. Adding those
to it would have changed a test that was failing, so they form a second scenario. After the recorder
was split for that, `churn` generated the same 32,250 statements and 225 faults as before, and the
checker gave the same verdict on the history of run 7.

| Question | Chosen | Not built |
| --- | --- | --- |
| How to check DDL | Each object has one writer and a fixed list of versions, so a reply names a version, which must lie between the last acknowledged and the last begun change | Concurrent changes of one object need a search for a linearization |
| How to hit short windows | The recorder reads the schedule: it starts a `COPY` just before a fault, and connects every 20 ms to a restarting node | Random timing. The wrong HTTP replies below came within 0.6 s of a start |
| Whether writes change the answers | Revert the last write of each kind in the oracle, for each answer | Counting distinct answers, which inserts alone would satisfy |

About 13% of the marginals do not depend on the last write to the model. That is expected of a chain,
where the evidence separates some factors from all query variables.

### What it found

| Commit | Run | Violation |
| --- | --- | --- |
| 4e75abb | 9 nodes, one machine | Two joins returned wrong sums after a byte changed in a running node's segments. A block's checksum was verified only at its first read. Fixed by 9e58f56 |
| 035982f | Likewise | The query that then found the damage failed with `XX001`, although two copies were intact. Not seen from 65a5705 on |
| 4e75abb | 20 nodes, one machine | Just after a start from an older disk, HTTP accepted an old password, while SQL waited for the catalog. Fixed by 3d18b97 |
| 4e75abb | Likewise | The session of a dropped role regained access when a role of that name was created. Not seen from f9f68ca on |
| 4e75abb | A manual search for a long query | A lateral `generate_series` reached 4.4 GB on a node with a limit of 2 GiB, and ran on after its timeout. Addressed by 035982f |
| f9f68ca, 65a5705 | 8 and 64 machines | Ten and two queries failed with `40001` after a partition, because a change of any view invalidated every query. Fixed by 980dceb |
| 035982f to 65a5705 | All | Idle nodes reported query memory: 10 to 41 kB each on 8 and 9 nodes. The metric included cached models. Fixed by 3891c3a |

### Changes to the scenario

Two followed changes of the documented behaviour, before the run on 64 machines. A new password now
ends a role's open sessions, so the test expects `42501` there, and opens a session at each version
instead of only the first. The default of `--max-queries` rose from 48 to 256, and the rehearsal on 8
machines answered all 120 queries of the burst, so the burst now has 300.

A model that wrote neither the engine nor the test reviewed both changes.

| Change | As strict as before? | Remaining gap |
| --- | --- | --- |
| fede52f, open sessions | Yes, and stricter in two cases: a read-write session must fail after a new password, and a dropped role's session must fail after the role returns with the same password. A valid session must still succeed after `READWRITE`. Inverting each of the 143 recorded replies of open sessions gave a violation every time | A locked-out session is used once, so a later `READWRITE` that revived it would not show. That sequence used to run, and expected success |
| 08257e8, the burst | Yes. The assertion is unchanged, and 120 queries no longer reached any limit. The burst is 1.2 times `--max-queries` instead of 2.5 times, but reaches both limits: in the last run, 44 queries were refused for that one and 159 for the rate | As before, the check passes if no query is refused, or if all are |

## The repetition on commit 544d09a

The same model ran each scenario once more on 64 machines, with the same schedules, seed and limits.
Neither violated a claim. `churn` is run 9 above; the p99 of its required queries was 5.4 s, against
9.1 s in run 8. These are single runs on different machines, so the differences are no measured gain.

| `lifecycle` | Wrong answers | Lost writes | Queries | Their p99 | Writes | Burst answered | Violated |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 65a5705 | 0 of 1,428 | 0 of 26,169 | 99.34% | 4.1 s | 99.89% | 90 of 300 | **`errors`, `cleanup`** |
| 544d09a | 0 of 1,430 | 0 of 26,141 | 99.81% | 3.0 s | 99.93% | 97 of 300 | None |

**`cleanup` passes because the metric was split**, which could have hidden a leak in one of the two new
metrics. They were therefore read after the run. On all 63 nodes `message_memory_bytes` was 0, and
`model_cache_bytes` was 12 to 206 kB, the size of the values that had failed the check.

**The checker excuses eight reads of an old role or view.** Four were on the small side of the
partition. The other four came within 0.14 s of the end of a pause, before the node had caught up, and
one of those logged in with a password that had been replaced 0.5 s earlier. A restarted node waits for
the catalog before it accepts a login, but a resumed one does not.

No query outside the burst was refused for overload in either scenario.

### A second program for durability and freshness

So that the verdict does not rest on one program, a one-off script without any code of `tools/history`
read the raw histories. It took each write's effect from its SQL text, except for `COPY`, replayed the
writes, and compared every batch with the final query. It then required each fragment's count and sum
in each answer to match a prefix of the writes that includes all those acknowledged before the query began.
In the history of 65a5705, it detected a planted lost batch and a planted stale answer.

| Scenario | Final batches that differ | Stale, unexplained or missing fragment reads | Reads that began within 50 ms of an acknowledgement |
| --- | ---: | ---: | ---: |
| `churn` | 0 of 23,359 | 0 of 154,291 | 4,300 |
| `lifecycle` | 0 of 21,597 | 0 of 104,498 | 3,596 |

Both programs rely on the same recorder. Only `tools/history` checks the values of joins and marginals.

## Blackouts, long partitions and privileges

The documents came to promise healing, read leases, privileges, spilling and a new rule for upserts. The content
cache, the indexes and retries on suspicion needed no new check: they are on by default, and the load repeats
the same query texts while the rows change. The limits of the new claims were fixed before their first run.

| Promise | Check |
| --- | --- |
| One command ends a blackout; a dead node's rows are copied again | The `blackout` scenario |
| Read leases and handovers | The `partition` scenario. Random queries would rarely read a stale replica, so clients query across each cut link |
| `GRANT`, `REVOKE` and `NOACCESS` | Three more versions of each role. Objects now run through all versions until one has done so, because `coverage` would otherwise depend on chance |
| Upserts that name their fragment | They replace about half of the updates in `lifecycle`, with no further random draw |
| Spilling | The `count(DISTINCT)` of 4 GB may now return its exact answer. An `array_agg` of 4 GB took its place as the query that must be refused |

| Scenario | Build | Wrong answers | Lost writes | All queries | Required queries | Required writes | Violated |
| --- | --- | --- | --- | ---: | ---: | ---: | --- |
| `churn` | 544d09a | 0 of 1,589 | 0 of 29,242 | 93.4% | 100% | 99.90% | None |
| | Rehearsal | 0 of 1,594 | 0 of 29,152 | 93.7% | 99.72% | 99.64% | None |
| | 4d4be88 | 0 of 1,591 | 0 of 29,146 | 93.5% | 100% | 99.96% | None |
| | 86c08e1 | 0 of 1,588 | 0 of 29,079 | 93.4% | 100% | 99.96% | None |
| `lifecycle` | 544d09a | 0 of 1,430 | 0 of 26,141 | 95.1% | 99.81% | 99.93% | None |
| | Rehearsal, without upserts | 0 of 1,452 | 0 of 26,078 | 94.5% | 99.91% | 99.99% | **`permanent_loss`** |
| | 4d4be88 | 0 of 1,471 | 0 of 26,108 | 95.4% | 100% | 100% | None |
| `blackout` | Rehearsal | 0 of 570 | 0 of 10,394 | 90.3% | 100% | 100% | None |
| | 4d4be88 | 0 of 568 | 0 of 10,350 | 90.0% | 100% | 100% | None |
| `partition` | 4d4be88 | 0 of 510 | 0 of 14,289 | 44.1% | **95.00%** | 99.83% | **`availability`** |

All ran on 64 machines. The rehearsal used an optimized build with debug assertions, from shortly before 4d4be88.

**The rehearsal's violation came from the fault injection.** One queue applied the machine faults of three
clusters, and fell behind. The nodes were started 4.5 s late after the last power loss, and one refused a
connection 5.003 s after the scheduled start. The next run offset the clusters so that their faults did not
coincide. Its schedules and limits were the same.

**The violation in `partition` is a cost of read leases.** No side of the even split had a catalog quorum, so the
replicas of s049 stopped answering within 15 s. Version 0.1.0 needed no quorum for such reads. The check stays as it
is, and the run was not repeated. The second partition had one handover, and no stale answer followed it.

**A partition's refusals also name `cutwise recover`.** 200 did, with nodes that were running. The message
makes the command conditional on their being switched off, and only the operator can know that.

Both blackouts ended after 13.2 s, with the same three nodes, of which no two were neighbours. On nine local nodes with
an unoptimized build, two of the three were neighbours. The command then took 19.8 s, queries returned after
31.9 s, and no write was lost.

**`lifecycle` failed once on a saturated machine** (commit d8c5a88, unoptimized, load average 100). The lost node was
not sealed before all nodes restarted, so the final query was refused. Without that query, writes of unknown outcome count as
not applied. That explains the printed violations of `monotonicity`, and would explain the one of `atomicity` if its
fragment had two such writes. The history had been deleted, so this is unproven. CI now keeps it after a failure.

### Tests that changed since faf4dea

A model that wrote none of these changes reviewed them.

| Change | As strict as before? |
| --- | --- |
| The simulation accepts `40001` for a write if the run added a node | **Slightly looser.** The write must still be invisible. But the engine's new refusal concerns only a statement that scans while the node is added, and the checker accepts any `40001` at any time of such a run |
| The simulation's 300 seeds are shared with two new schedules | **Broader but thinner.** The original schedule gets about 144 seeds. Each planted fault must still be caught within 200 |
| The simulation excuses missing rows of a home after its forced removal begins | Yes for the original schedule. The excuse covers only that home |
| The simulation's queries set `content_cache = 'all'` | Yes. More answers can come from the cache; `tools/history` runs the default |
| The simulation's blackouts keep more than a bare majority of voters | New, but narrowed after four seeds failed. The recovery of lost voters is not in that schedule |
| The inference harness does not reuse row ids after a rollback | **Looser** for the harness: it no longer tests different rows under one id. Storage never reuses a committed id. In a one-off check on real nodes, 54 marginals in and after transactions and savepoints that were rolled back were exact. No permanent test does that |
| The inference test uses sections and restarts | Stricter; the comparison is the same |
| The overload test turns the content cache off | Yes. Its repeated query would otherwise load no link. The burst in `lifecycle` runs with the cache |
| A silent crash may cost 1.4 s instead of 2.3 s | Stricter |
| Three upsert tests name their fragment; 8 voters; the word "administrator"; the storage harness answers quorum reads | Yes. They follow documented changes, and other expected values are the same |

## Routed writes, readable nodes and forced recovery

These features had no fault test from the client's side, and three 8-core machines were available instead of 65.

| Option | Assessment |
| --- | --- |
| Route a share of the existing writes | A write across a partition waits 10 s, and would starve the local writes that `partition` and `handover` measure. Not built |
| Give routed writes their own table and client | Chosen. The earlier writes and their seeds are unchanged, and each kind of operation has its own 99% |
| Only `run-local` | No partition or full disk, and 4 to 13 faults a run |
| A network namespace for each node | Chosen. One machine runs the full schedules on 24 nodes, but loses no unsynced write |

The schedules keep outages three hops apart, so a routed write rarely loses its connected node and its home together.
`--overlapping-faults` drops that rule. Five such runs on commit 2495cea, on grids, a mesh, a ring and a tree of 6 to 12 nodes,
had 311 faults. They cut the delay between routed writes to 20 ms, and four had neither `REFERENCES` nor `ANALYZE`. None of 28,738
acknowledged routed writes was lost or applied twice, 170 had an unknown outcome, and all 4,212 answers were exact.

### What it found

No run had a wrong answer or a lost write. Commit 2495cea violated these claims:

| Claim | Evidence | Cause |
| --- | --- | --- |
| `availability` | `churn` on 24 nodes: 977 of 1,259 required queries succeeded. The median join went from 0.2 s to its timeout, while aggregates stayed below 1 s | The routed table has the same 10,000 keys on every node, and joined the key domain. Its widespread keys were counted for the other columns too, so the planner gathered both tables on one node |
| `availability` | `partition` on 16 nodes: 8 of 159 queries of the readable nodes were refused, with the advice to query the readable nodes | `is_readable` included a home with a write in doubt |
| `procedure`, `blackout` | 16 nodes, seeds 1 and 2: the refusal named only some of the lost nodes, and queries stayed refused after its command | It named only those next to the fragments that it had failed on |
| `diagnostics` | Just after a restart of all nodes, a query of the readable nodes was refused because a node "is unknown" | The list was empty |

The first guess about the joins was that restarts make the holder index stale. It was wrong: the earlier load passed
the same schedule with 1,389 of 1,389 queries. The plan changed at second 44 in two runs, and its predicted
rounds rose from 32 to 296 while the measured ones stayed below 85.

All four were fixed by commit cc3f481, on which `churn`, `partition`, `blackout` and the local `lifecycle` pass with the same seeds.

The test itself had three faults:

- **Its long query was no longer long.** The new limit on a join's pairs refused it within 0.2 s, so `cleanup` checked
  nothing, and `run-local` still passed. The query now lifts the limit, and such a refusal violates `coverage`.
- **A routed write of unknown outcome can commit after the client's next write.** If that next write undid an earlier one, the
  checker decoded an older snapshot and reported `freshness`. It now also considers each prefix without such a write.
- **One side of a partition can be several components.** `handover` first required routed writes between them. It now covers local
  writes, as before, and `availability` covers the routed ones.

### Tests that changed since d0c88f3

A model that wrote none of these changes reviewed them.

| Change | As strict as before? |
| --- | --- |
| `replica_changes.rs` waits for a neighbour's seal before it stops the home | **Slightly looser.** With the earlier timing, one test now gets `57P03` for that neighbour's fragment. The refusal is documented for the death of a node together with a replica, and the assertions are the same |
| `healing.rs` needs `FORCE` after the loss of a leaf and its only neighbour | Yes. It follows the documented rule, checks the error, and still requires every row. Its setup no longer guarantees a lagging second copy |
| `pins.rs` blocks a link to make a candidate lag | Yes. Both tests still assert the lag |
| `stored_metadata.rs` waits 30 s instead of 20 s, measures a build on another expression, and damages more files | Yes. The test of a declared index is gone; `first_runs.rs` tests an undeclared one |
| `sessions.rs` names `READONLY`, and gives the administrator a password | Yes |
| The login limiter refuses after 150 concurrent failures instead of 30, and no longer delays a valid password | **Looser**, as documented. One address can now try 20 passwords a second for a role, instead of one |
| The simulation excuses the missing writes of a home that an answer warns of | Only after a forced recovery; any other warning is a new failure. A forced blackout does not check afterwards that each write is in some table, as the recovery schedule does |
| The simulation accepts `54000` if the coordinator was paused 130 s after the query began | Slightly looser, for a documented limit |
| The simulation maps seeds to schedules differently, and runs 750 | As many general seeds, but about 97 instead of 125 of the earlier outages. The earlier 625 seeds also pass with the earlier mapping |
| The simulation's blackouts lose any three nodes, and a witness may lag by 5 s instead of 65 s | Stricter |
| The inference test of a restart corrupts one block instead of removing all values | Slightly looser: it detects only a read of the first column |

### The looser tests, replaced

| Test | Now |
| --- | --- |
| `replica_changes.rs` | Its earlier timing, with a [change of the controller](../design/long-outages.md#the-order-of-a-drop-and-a-seal) |
| The login limiter | One guess a second again. The [burst](../design/privileges.md#outdated-passwords-and-guesses) stays at 150 |
| Warnings after `FORCE` | Only for a home whose disk was lost, and never for a write that a surviving disk had before the first fault. After a forced blackout, every write must return to its table |
| `54000` from a paused coordinator | A failure again. A pause no longer counts toward the time limit |
| Outage seeds | 48 more, so about 134 are of the earlier kinds |
| The inference restart | Every block of every column is corrupted |

5,000 fresh seeds, from 17,100,000 and 17,200,000, pass the stricter checker.

### 298 of 302 queries of the readable nodes

One `churn` run of seed 1 had this result, and its history was not kept. Seeds 1 and 2 then answered 302 of 302 and 310 of 310.
In seed 1 the partition leaves s023 alone for 15 s, and exactly four such queries go to it meanwhile. If one of its writes is in flight
when the links fail, that write is in doubt, no node is readable, and the queries wait and are refused. The repetition shows that wait on s022, and an engine
test shows the refusal. This is the likely cause, not a proven one. An empty answer would pass the check, but would mislead more than the refusal,
so both the refusal and the check stay.

## New keys, replica lookups, streamed copies and link changes

The load had only inner joins and aggregates, no retention and no topology change. Its keys came from a range of 2,500 for each node, and
its random faults hit the leader as rarely as any other node.

| Option | Assessment |
| --- | --- |
| Add the new statements to `churn` | Its figures could no longer be compared with earlier commits. Not built |
| Lower `--memory-limit-mib` to 64, so that ordinary queries spill | Tried. The initial load of two million rows was refused, and the run would not have used the defaults |
| A scenario `analytics`, with twelve episodes drawn from the protocols | Chosen. Its oracle is tested against SQLite |

The scenario had these faults of its own:

- **The spilling query did not spill.** Keys of 64 kB exceed the memory limit of one batch, so it was refused, and `coverage` failed in
  two runs. It now has 32 times as many keys of 2 kB.
- **The misestimated join was not replaced.** Its broadcast of 15 kB stayed within the tolerated delay. It now carries a random column, and
  the checker prints why attempts ended.

With `--overlapping-faults` on a saturated machine, no spilling query fitted between two faults in one of three runs, which failed `coverage`
(commit d1e7e1b, seed 7). That is the documented limit of restarting a query. `Shuffle` and `ToNode` appeared in only a few of the inspected plans. Nothing records whether a frame
took a detour, a replica served a lookup or a link measured its path again; the load only creates the conditions for those.

### What it found

All five scenarios ran once on 64 machines on commit 46d2708, and so did 11,000 simulation seeds from 83,000,000 on one.
[Testing](../../docs/testing.md#fault-tests) has the figures. No run on real processes had a wrong answer or a lost write.

| Found by | Evidence | Cause | State |
| --- | --- | --- | --- |
| Simulation, seed 83009519 | Answers lacked acknowledged writes, without a warning | A leaf and its only candidate both got empty disks, while the one witness that had received reports was off. That is beyond promise 1 | Every witness now gets one report. The loss stays undetected if all of them are off, which the schedule can still draw |
| Simulation, 3 of 1,000 seeds of `new-keys` | The planner panicked | A home became unreachable between the choice of hosts and planning. Its infinite latency made a limit NaN | Fixed |
| `churn` | 22 violations of `completeness` during the partition | The notice of the unreadable nodes stopped after 50 names. Such queries had run on at most 24 nodes before | Fixed |
| `lifecycle` | A login succeeded 40 ms after a pause of its node, and its statement failed with "has a new password" | The handshake reads the role's verifier twice, and the node learned of the role in between. It denies and never grants | Open. The handshake should use the session's verifier |

`churn` then passed on commit a586beb with the same seed and schedule, as did the four seeds. `analytics` passed there on 12 nodes of one machine; the other scenarios were not repeated.
The directed episodes found nothing that random faults missed.

**The tail under `churn` is longer than before.** The p99 of its required queries was 7.8 s and 8.0 s in the two runs, against 4.6 s on commit 86c08e1.
The load has since gained 22,000 routed writes, and the recorder shared its machine with builds and simulations. The share of the engine was not measured.

**The second `churn` passed `availability` narrowly,** with 304 of 307 queries of the readable nodes. Those three lost their connections 12 to 19 ms before a
whole second, at which kills are scheduled, so the cause is probably an offset between the machines' clocks.

**The violation of `availability` in `partition` did not recur.** A replica still needs its home or half of the voters to renew its read lease.

### Tests that changed since 5ea1b92

A model that wrote none of these changes reviewed them, from the diff of every test file and test module. Changes that only add cases or follow a
new interface are left out.

| Change | As strict as before? |
| --- | --- |
| `replica_changes.rs` no longer waits for a seal | Restored. The file equals that of d0c88f3 |
| The simulation rejects `54000`, and runs 48 further outage seeds | Restored |
| The simulation's excuse for a warned home needs that home's disk to be lost, and ends when the disks return | Stricter. A surviving copy is known only for the writes before the first fault, so later ones are excused until then |
| The inference test of a restart corrupts every block | Restored. It asserts that no value of any column is readable |
| The login limiter allows one wrong password a second | The rate is restored. **The burst is not:** it is 150, against 30 in d0c88f3 |
| `misestimates.rs` filters on `status + 1` | Yes. The earlier queries moved to a new test, which requires one attempt |
| A join with too many pairs is refused in one attempt; other texts for replaced attempts | Yes |
| The test of retries no longer asserts that the largest size is kept | Looser at first. `summary_adds_the_largest_run_of_each_rank` now asserts it |
| The test of summed sizes asserts a delay instead of a failure | Yes. It follows the documented rule, and `misestimates.rs` asserts the replacement |
| The prefix join of `EXISTS` has an inequality | Looser at first. The plain form is run again, and must be no slower instead of faster |
| The rare side of a join has 5,000 rows instead of 10,000 | Looser at first. The side that moves is now asserted for both, and the fourfold saving only for 5,000 |
| The golden plan `duplex_join.txt` | Looser at first: it no longer had a duplex join. It now joins sparse keys, and has one |
| `large_computations_take_turns_while_memory_is_short` is gone | Its mechanism is gone too. Two tests in `memory/waiting.rs` cover the new one |
| A message pass may have 14,000 groups instead of 11,000 | Yes. The bound checks only the input, and all rows are still compared |
| Two tests of duplicate keys resolve the restricted detail first | Yes, and one also covers routed writes |

These changes between d0c88f3 and 5ea1b92 had no review:

| Change | As strict as before? |
| --- | --- |
| `exchanges.rs` sets `eager_setup`, and measures a build under another expression | Yes. The setting keeps the plans that it tests; `first_runs.rs` tests the default |
| A neighbour's new key may cost 0.5 round trips instead of 0.3 | The test was committed with 0.5. That is ten rounds where the manual says two to four, so it detects a second round trip but no smaller loss |
| `dates.rs` reads `9:00 America/Martinique` instead of `13:00 America/Juneau` | Stricter for the zone, which must now be applied. Both names begin with the abbreviation of a month |
| The planner's estimates come from a real sizing pass; its rare value from given sizes | Yes. The expected values are the same, and the first has a further case |
| A guessed exchange has a limit of 45 to 56 MB instead of 0.75 to 1.5 MB, and may be planned seven times | **Looser** about how soon a wrong guess stops, following the new limits. Both outcomes are the same |
| Golden plans | They are compared exactly. Whether each new plan is better was not reviewed |
