# Keeping finished work

## Problem

A new attempt or plan repeated all computation and all bytes. Program dictionaries and lookup slices each
had a cache of their own, outside the memory limit.

## Computation

| Option | Verdict |
| --- | --- |
| Plan again inside the job, on the same snapshot | Not built. Ranks would have to wait for the coordinator's verdict, which is one more pass for every query, and it does not help after a fault |
| A new job that reuses the old pins | Not built. A replica cannot pin an earlier position, and a newer index epoch is invalid for an older snapshot |
| Name an output by a hash of its fragments' contents | Not built. Hashing the rows in memory costs every query, and one insert a second changes every name |
| **Name it by its operators, and check versions on a hit** | Chosen. A miss costs one hash of the plan |

A fragment's version is a row id limit and the live rows below it. That also tells when a fragment has only
gained rows, and then the output is patched by running the pipeline over those. Received inputs are named by
their content, so an output is kept only if computing it took about ten times as long as hashing them. A
pipeline that is still running when its job fails is lost.

## Bytes

| Option | Verdict |
| --- | --- |
| Each exchange keeps its last output on each edge of a stable tree | Not built: trees depend on the coordinator and the load |
| **Any large message is replaced by its digest** | Chosen. It serves every exchange, and cannot be wrong |

A single sender cuts its chunks before it deals them to trees, at rows that their hash selects. On 20 simulated
nodes, a 20,000-row transfer over known routes sends under a quarter of its bytes after one insert
(`crates/engine/tests/integration/exchanges.rs`). The overload test's 750 identical queries, of which over 250
used to be refused, were all answered, so it now turns the cache off.

## What it does not gain

The guess was that the 184 kB of `debt_per_meter_model` repeat between queries. On 64 nodes its median at peak was
238, 234 and 239 ms before, and 233, 239 and 233 ms after ([method](stages.md#fixed-cost)). The invoices
that it joins depend on its literals. The registry does not, but the planner would have to prefer sending that
larger side whole. The cache's gain for retries and new plans was not measured by itself.

The residuals of `marginals` still have their own cache.

## Validation by content

A lookup slice and a stage output were named by the greatest row id and the row count of their fragments, and a replica read its
home's published keys below a row id. A fragment that continues from a backup or a lagging copy repeats all of those with other
rows: a cached slice returned a deleted row.

| Option | Assessment |
| --- | --- |
| Add a hash of the live row ids | Not enough. After a restore from backups, an `UPDATE` gives the same id to another value; `other_histories.rs` has that case. |
| The hash of the parts, `SnapshotVersion` | Correct, but every flush, and every failover, would discard all slices. |
| **A sum of row hashes, for slices** | Chosen. It does not depend on the parts, and a segment's sum is kept. The first lookup reads its columns of the whole table once. |
| **Segments by their hash and the rows in memory by that sum, for stage outputs** | Chosen. No large segment is read, and a flush keeps the output valid. A merge of segments does not. |
| **The keys themselves, for a replica's copy of an index** | Chosen. A digest would fail as soon as one key was deleted. The first copy costs one transfer of the keys to a neighbour. |

Messages and programs were already named by their SHA-256 digests. Statistics affect only costs, and their files have a checksum.
