# Writes to several homes

## Problem

An erasure, a correction or a rollup had to be a client's loop over the homes: 1.6 s on 24 nodes and 15 s on 120, not atomic, and with no
record of a home that failed. `CREATE TABLE AS` of daily totals moved 19 MB to the connected node and took 31 s.

A distributed write has three parts, and each had alternatives: where its rows are computed, where they wait for the decision, and what a
query does while there is none.

## Computing the rows

| Option | Verdict |
| --- | --- |
| Send the statement to each home's remote session | Each home and each subquery reads another instant, so the statement can see half of another distributed write. A subquery runs 640 times. |
| Evaluate the subqueries once, inline their rows, and run the rest on each home | The same flaw, and a join with a large table gathers and broadcasts it. |
| Run one query, and send each home its rows from the coordinator | Right, but every row crosses the mesh twice. |
| **Run one query without its final gather** | Chosen. One snapshot, the planner's joins, retries after faults and admission all come from the existing job. Each rank keeps its output, and the coordinator gets only a directory of the homes. |

The last also finds the homes that are *needed*. A replica evaluates the plan for a home that is down, and if no row matches, the write
proceeds without that home. On a grid where some node is always off, nothing else ever finishes an erasure.

## Prepared rows

| Option | Verdict |
| --- | --- |
| A prepared entry that holds the changes, applied by a later commit entry | Its rows are outside the tables, so checkpoints, manifests, the fetcher, segment removal and the scrubber each need a second kind of row. |
| Rows in a hidden table, copied at the commit | They replicate twice, and a sealed fragment cannot copy. |
| **Insert at once, and record which rows lose** | Chosen. The old and the new rows are both live, so every existing repair handles them. An *intent* holds the two sets of row ids, a reader hides one, and resolving it is a deletion. |

## The decision

A marker row in the coordinator's log, as for DDL with rows, needs no quorum. But every participant then depends on that one fragment, and
on a seal of it. The catalog already has prepared transactions, voters that abort those of an unreachable coordinator, and a flood to every
replica. It also commits `CREATE TABLE` in the same step.

Forgetting outcomes is the delicate part of most protocols: a sealed replica, a retained version or a disk that returns after a year may still
ask. So nothing is forgotten. Writes get consecutive numbers, and the catalog stores the *ranges* of the committed ones. A commit adds no
byte, and an abort adds a few. The homes evaluate and stage before the write gets its number, so only conflicts and faults abort.

## Reads before the decision

| Option | Verdict |
| --- | --- |
| A pin waits for the decision | Deadlock: the query holds a fence on a home whose prepared entry waits for that fence. |
| A pin reads the old rows, and the coordinator confirms with a quorum read that nothing was decided | No wait, but a position no longer names the rows. Rank recovery, restore points and every local read would need the list of excluded writes. A row id could also become visible after a greater one, which patched outputs assume away. |
| **A fenced pin refuses; any other waits** | Chosen. The refusal ends the attempt and its fences, and the existing probe of that home waits. |

## Safety

1. An outcome never changes, and a pin succeeds only if it knows the outcome of each intent on its tables. So a position names the same rows on every copy, for ever.
2. A write commits only after all its prepared entries are acknowledged, and an entry is not acknowledged while a fence leaves it out.
3. If one pin of a query includes a write, that write was committed before the query had all its pins. By 2, each other pin has the prepared entry, and by 1 it includes the write or fails.
4. The client is acknowledged after the commit, so by 2 every later pin has the prepared entry.

No step depends on the resolving entry, on a clock, or on the coordinator after its proposal.

## Measurements

On 640 simulated nodes, where computation takes no time (`cutwise-experiments distributed 1 640`). Each home has 4,000 readings, and 2,000 rows in the rollup. The bytes are those
on all links, background traffic included. One home runs local queries and inserts on the written table meanwhile.

| Statement | Seconds | Link MB | Slowest local query | Slowest insert |
| --- | ---: | ---: | ---: | ---: |
| A first `count(*)`, for comparison | 0.51 | 5.7 | 0.00 | 0.17 |
| Erasure on 1 home | 0.63 | 1.6 | 0.00 | 0.13 |
| Erasure on 3 homes | 0.98 | 2.5 | 0.00 | 0.13 |
| Erasure on 640 homes | 1.68 | 8.4 | 0.27 | 0.13 |
| Rollup by `CREATE TABLE AS` | 2.78 | 20.1 | 0.00 | 0.07 |
| Rollup by `INSERT ... SELECT` | 1.89 | 16.8 | 0.25 | 0.06 |
| `UPDATE` of all its rows | 1.93 | 19.9 | 0.25 | 0.06 |
| `TRUNCATE` | 1.48 | 8.0 | 0.24 | 0.14 |
| The rollup, by one client on each home | 0.08 | 7.6 | | |

So a write to all 640 homes costs 1.8 s beyond their own work. A rollup is within 1.5 times the slowest home's time only if that is over 3.6 s.

On 24 processes with 29 million readings, on a machine with a load of 90 (`run.py --scenario back_office --only distributed_writes`, one run):

| Statement | Seconds |
| --- | ---: |
| Erasure on 3 homes, and on 20 | 0.28, 0.31 |
| Rollup to 1.2 million rows by `INSERT ... SELECT` | 3.04 |
| The same by `CREATE TABLE AS` | 3.19 |
| The slowest of the 8 largest homes, by itself | 2.35 |
| `UPDATE` and `TRUNCATE` of the rollup | 2.94, 0.40 |

With a rollup of 11,000 rows on 12 nodes, the ratio was 4: 0.32 s against 0.08 s. A `TRUNCATE` lists row ids, so 28 million faults took 1.7 s.

The same step on 640 full-size nodes, in one run:

| Statement | Seconds |
| --- | ---: |
| Erasure on 3 homes, and on 20 | 1.01, 1.08 |
| Rollup to 35 million rows by `INSERT ... SELECT` | 5.79 |
| The same by `CREATE TABLE AS` | 6.59 |
| The slowest of the 8 largest homes, by itself | 2.88 |
| `UPDATE` and `TRUNCATE` of the rollup | 5.08, 1.57 |

That rollup misses the goal of 1.5 times: it takes 2.0 times. The fixed cost explains 1.8 s of the 2.9 s. The rest was not traced. The eight homes had their links and
machines to themselves, which the 640 did not.

Under 68 overlapping kills, pauses and partitions on nine nodes, the collectors' writes had a median of 0.10 s and a p99 of 5.7 s beside distributed writes, and 0.10 s and 6.7 s without.
The simulation finds a reader that guesses an outcome in 8 of 16 seeds, and a coordinator that ignores a vote in 11.

## Wrong guesses

- Rows were freed only when their own node had fetched them. The simulation's check for leaked memory found the others.
- A `TRUNCATE` of several tables gave each home an empty write to each table, also to one that is pinned elsewhere.
- A remote session received the isolation level of a transaction that reads a restore point, and refused it.
- Only statements that were bound to one home yielded to a priority. Beside two clients that upserted the same rows, 19 of 20 updates of all homes failed with `40001`. With a
  wait at the commit, 9 of 30 did, because the snapshot omitted the commits in flight. With 100 ms between the priority and the snapshot, none of 32 did.
- A constant 100 ms was too short on slower links. On four processes with 40 ms links, beside six clients that upserted the same eight rows without a pause, 4 of 21 updates of all homes
  failed with `40001` in 45 s. With delays of 100, 400, 1,000 and 1,500 ms for the successive retries, none of 23 did, and the upserts kept their rate (413 and 422). In the simulation, 10 of 48
  configurations with 40 or 100 ms links had a failure before, and none after. The delay is still an estimate: a barrier on each home would be exact, and needs a new message.
- Of several waiting writes, one could lose every race for the next number, and fail after 10 s. With a backoff that shrinks with the waiting time, the slowest took 2.0 s.

## Fewer rounds

A statement took six rounds in sequence: its query, `Open`, `Apply`, `Distribute`, `Prepare` and `Commit`. Three of them were 640 calls over the few links of one node. It now takes four, and sends a step once on each link.

| Seconds on 640 simulated nodes | Seed | Erasure on 3 homes | On 640 | `INSERT ... SELECT` | `CREATE TABLE AS` | `UPDATE` | `TRUNCATE` |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| One call for each home | 1 | 0.98 | 1.68 | 1.89 | 2.78 | 1.93 | 1.48 |
| Multicasts that open the sessions, and `Distribute` beside `Apply` | 1 | 0.69 | 0.86 | 0.86 | 1.56 | 1.19 | 0.82 |
| Multicasts alone | 9001 | 0.94 | 1.20 | 1.16 | 1.72 | 1.53 | 1.13 |
| Both | 9001 | 0.78 | 1.06 | 1.01 | 1.73 | 1.40 | 0.97 |
| Both, on a seed drawn after the last change | 10503 | 0.70 | 0.84 | 0.84 | 1.58 | 1.15 | 0.82 |

So the early number gains 0.15 s, and the multicasts the other 0.9 s. The four rounds that remain each cross the mesh and return, which takes at least 0.12 s. `CREATE TABLE AS` still has a round for its staging, and one for its name.

The multicast follows each node's own routes, so it needs no tree in its header. Reliable delivery in the tree was rejected: the calls to single homes already repeat a step safely, and remain as the path after any loss.

## Uploads in both directions

The fixed cost had explained only 1.8 s of the rollup's 2.9 s on 640 real nodes. On 24 processes, a home's own rollup of 42,000 rows took 0.56 s alone, but up to 1.05 s while all homes ran theirs, and on other homes each time.
When two neighbours uploaded to each other, the requests for chunks waited in the background class, behind the 256 KiB of chunks in the other direction. With the requests at write priority, the slowest home takes 0.71 s, and the
distributed statement 1.09 s instead of 1.32 s. On two simulated nodes, the second of two uploads of 1.08 s had taken 1.90 s.

With 1.2 million rows on 24 processes, the rollup takes 2.95 and 3.16 s, against 2.25 and 2.27 s for the slowest home: 1.3 and 1.4 times. Beside a compiler, one run took 4.44 against 2.57 s.

## Reads between frequent writes

Faster writes made a weakness worse. A fenced pin refuses an undecided intent, so a read needs an instant without one on any of its tables and homes. On six nodes with 40 ms links, beside eight clients that each wrote their own table,
a query of all eight tables had a median of 1.7 to 4.4 s before, and 16 to 89 s with multicasts.

| Option | Verdict |
| --- | --- |
| A fenced pin waits for the outcome | It deadlocks with a write whose other `Prepare` waits for the query's fence, and blocks inserts meanwhile. |
| A home that has refused pins delays its next staging | Most homes of a large grid never see two refusals. One refusal is too weak a signal: a client that reads its own write causes it. |
| A snapshot pauses the writers after 1.5 s | Built first. A query's duration says nothing about its pins, so it served snapshots only. |
| **A refused read takes a write number for each busy table** | Chosen. The catalog already excludes two writes to one table. It begins only when a further write does, and commits its empty write, which takes no space. |

The query now has a median of 0.3 s and takes at most 2.6 s, and a restore point 3.1 s instead of 25 s. A first version waited for two refused pins, and missed that the probes between the attempts starve too.

## Refills

Two transactions that each emptied and refilled a table conflicted only on its old rows. The catalog now stores the version of each table's last refill, and a table with one home uses that home's count of replacements.
The simulation found that the `INSERT` after a `TRUNCATE` without rows counted as a whole transaction, and was repeated by itself. A model that tested real processes found that a `TRUNCATE` of several tables bypassed the home's count.

## Not done

- A statement that reads its transaction's writes on several homes is refused. The job would need an overlay on each of them.
- A refill under local scope and one of all homes conflict only by their common rows.
