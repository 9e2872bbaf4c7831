# A storm's end without an operator

## The problem

After a district had lost power, one node that stayed off blocked the whole grid: 0 of 185 answerable grid-wide queries succeeded, and a running neighbour refused all 551 writes, until an
operator ran `cutwise recover`. Call the absent node X. Two states need that command:

- **A.** A restarted home has X as a candidate. Its disk may be old, and a write may be on that disk and on X only.
- **B.** X's own candidates have restarted, so none can tell that it still has what it confirmed, and no seal begins.

## Why no design is free

Let a home H and a candidate X be cut off as a pair, and consider two histories:

1. Both lose power. H restarts on its disk.
2. H's disk is copied bit for bit, the pair acknowledges one more write, both lose power, and H restarts on the copy.

X stays off. Every running node has the same bits in both histories, so any protocol acts the same in both. It has three choices:

| Choice | Price |
| --- | --- |
| Acknowledge no write with only two records, so that history 2 does not exist | A cut-off pair stops saving readings |
| Refuse in both | Every such blackout needs an operator, as before |
| Continue in both | History 2 omits an acknowledged write |

Announcing the pair's writes in the log first does not escape this. It only moves the copy in history 2 to before the announcement. So the task is to choose the third price, and to make the set of
histories in which it is paid as small as possible.

## Options

| Option | Result |
| --- | --- |
| A mandatory third record for every write | Sound against any one old disk. A part of exactly two nodes cannot write, which the design forbids |
| The same, but a pair first logs an "unwitnessed" entry and then writes with two records; logs must be no file copies | Not built. It gates confirmation and replica reads on a witness, needs the set of recorders in the log, and makes witnesses obey seals. Its safety still rests on the file's identity. It refuses if the last two nodes of a district wrote once before they too lost power |
| **The file's identity as the proof, and the existing witnesses as a second check** | Built. No change to the write path, the entries or the catalog. Its window for an undetected snapshot is 6 s longer |
| An automatic `DECLARE LOST` | Rejected: DDL stops waiting for a lost node, which is wrong if it is only cut off. A seal and a handover assume nothing of it |

The observation behind the choice: if a log is provably the file that the node last wrote, no third record is needed. The home has synced every acknowledged write, and so has one of its
candidates. Third records only matter for rollbacks that keep the file's identity.

## Telling a copy from the original

| Attempt | Why it fails |
| --- | --- |
| The file's inode and birth time | `cp -a backup/. data/` and `rsync --inplace` overwrite a file and keep both. A backup of hard links keeps a replaced log with its own valid identity |
| The file's status change time alone | A copy of a running node's directory is made within milliseconds of the last write, and renaming that directory changes no file |
| **The directory's inode and birth time, and the file's change time** | No program can choose a change time. Linking, renaming and overwriting all set it |

The change time is known only after a write, so each write stores the wall time just before it, and a start allows 100 ms. A checkpoint is renamed after its sync, which can take longer, so it gets a
second stamp then. Every error is on the safe side: `chown`, a network file system or a power loss in the middle of an append make a log a "copy", and the cluster asks for the operator as before.
A stamp adds about 25 bytes to each append, and no system call beyond reading the clock.

## What the simulation found

- **A lagging candidate hides its own rollback.** 2 of the first 100 seeds of `absent-node` failed. Candidate Y was rolled back to a snapshot from before writes that candidate Z has, and had later written
  alone with X. Y merely looked slow. Requiring equal positions would refuse whenever Y lost power a second before X, which is the usual case. Instead the home's reports to its witnesses now include what each candidate has acknowledged.
- **A home that pulls hides its own rollback.** 7 of the next 1,500. The home was on a snapshot, pulled the witnessed writes from its other candidate, and then matched every witness, but lacked what it had written alone with X.
  The log now records where it ended before the first pull, and the witnesses are compared with that.
- **A declaration during the handover.** A home had revoked its reads, the operator then declared X lost, and the home neither handed over nor lifted its seal (6 of 750 default seeds). It now lifts the seal without a lost candidate.
- **A false warning.** The first detector of an undetected rollback compared a returning copy with the handover position, and fired when the home had adopted that copy after a forced recovery. It now compares lineages.

From reading, not from a seed: a home sent writes to two candidates before its own disk had the configuration that they follow. After a crash, X could then be several entries into an incarnation whose number the home would use
again. Such writes now wait for that sync.

## The handover's wait

A handover waited 16.7 s plus the longest fence lease, because X might answer queries behind a partition. With two candidates, X can be read only together with the other one. That one now refuses as soon as it knows of the
revocation, so the home continues at once. The wait remains if X was the only candidate, or may still serve a finished seal.

## Results

All real processes ran on one machine with a load average of 60 to 700 on 32 cores, so only the counts mean something. Each row is one run.

| Measurement | Before | After |
| --- | --- | --- |
| 64 nodes, six lose power and one stays off; failures of answerable grid-wide queries, three seeds | All, from the first restart on (185 of 185, an earlier run) | 0 of 235, 0 of 271 and 0 of 225 |
| The same, answerable writes that a node refused | 551 on one neighbour | 0. Eleven writes and two queries could not connect to a starting process, and the overloaded driver left some writes unsent |
| The same, answerable queries of four adjacent nodes | | 4 of 557 failed, while a witness of their fragment was off too |
| `restoration` on 48 small nodes, seed 2; misses of queries in the second minute after the restarts, and after it | 306 of 312, and 180 of 181 | 0 and 0. A first run at a load average of 670 had 76 and 13, nearly all `53000` |
| `tools/history`, `restoration` on 9 nodes: first grid-wide answer after the power returns | | 6.2 s, and no violation |
| Fresh seeds of `absent-node` after the last fix | | 0 of 3,000 fail. With the planted fault `trusted-log-copy`, 7 of 40 do |
| Mean of 1,284 calm writes in 60 simulated clusters | 59.4 ms | 59.4 ms |

Restarted catalog voters needed no change: with four or more, each recovers from the states of half of them. Three voters still need the command.

What remains refused without an operator: a second absent node among a fragment's copies and witnesses. Skipping an absent witness would be easy, but it may be the only one that knows what a candidate had
acknowledged, and then a snapshot of any age would pass. A sealed home that returns while a candidate is off still waits 25 s before it writes, although the other candidate could tell it how long ago the catalog dropped that one.

## Queries of the current copies during the restarts

In the [blackout at full size](../measurements/full-size-storm.md#restoration-scenario-6), 25 of 80 such queries timed out, and 35 omitted a home that the schedule counted as readable. We replayed that schedule on 640 simulated nodes.

**The timeouts were bugs.** A query that found a home unavailable was bound again with the new link state. That assumed a copy for each node that had restarted meanwhile, at 3.5 a second, so no query ended until the restarts did.

| Change | Slowest query during the restarts |
| --- | --- |
| None, on real machines | Over 30 s |
| A later binding gains only homes that are readable themselves | 16.8 s |
| It gains none, because a restarting node and its dead neighbours seem readable for a moment. After one failed pin, all unhealthy homes are probed at once, instead of one for each attempt | 3.6 s |

The probes first gained nothing, because the host of an unprobed home was recorded as having passed one.

**The omissions were mostly an error of the schedule.** It counted a restarted home as readable and writable after 5 s, even with both candidates off, which the guarantees forbid. It also let a cut-off node read a replica
without a read lease. The corrected rule accounts for 495 of the run's 582 failed writes too. It still counts two kinds of omission in the replay as misses:

- Three voters were in the area and a fourth was cut off, so for 50 s no seal or handover could commit. That affected up to four homes at a time.
- A proof takes effect up to 3 s after the rule's instant.

## Two seeds

| Seed | Cause | Fix |
| --- | --- | --- |
| 990005872 | A leaf was declared lost with both its witnesses, and its restarted replica needed a witness to count. That rule predates the stamps | If all witnesses are declared lost, an original log that is not unwitnessed suffices. A witness that is unreachable or empty still makes the command need `--force` |
| 990010063 | One of three voters had retired, and another lost its disk. The empty node compared the one voter that it found with the three of its own files, and never adopted the cluster id | It needs half of the current voters, and any nodes with the id make up the difference to its files |
