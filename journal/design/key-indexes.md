# Key indexes

## Problem

With only zone maps, an insert into 20 million rows with MD5 primary keys took 2.4 to 3.1 s of CPU under
the write lock, and so did `WHERE id = ...` and a join with ten such keys. Current figures for both versions
are in docs/performance-operators.md.

## Structure

| Option | Assessment |
| --- | --- |
| One hash table for the fragment | Not built. It is anonymous memory, changes with every write and compaction, and is rebuilt at each start. |
| A Bloom filter for each segment | Not built. By calculation, 2 bytes a row give a false hit for one key in 100 across 20 segments, and any hit decodes a whole segment, for 125 ms. |
| Hash to row, for each segment | Not built. A reader decodes a whole block for one row, so the 12 further bits save little. |
| **Hash to block, for each segment** | Chosen. 81 MB for 20 million distinct keys, beside 464 MB of segments. It is immutable, so it needs no log, and snapshots share it. |

Each lookup verifies the CRC-32 of its page of about 512 bytes, because an undetected error would hide a row or admit a
duplicate key. The entries depend on `hash_rows`, so a change to that function needs a new format version.

## When to build

| Option | Assessment |
| --- | --- |
| Every primary key | Not built. It would about double a table of readings, whose key `(meter_id, read_at)` zone maps already resolve. |
| Only on demand | The first insert after each load or compaction would scan. |
| **Unordered primary keys at once, other columns once scans have cost a build** | Chosen. Four sampled blocks confirm that the keys are selective. |

The build cost in that rule, one scan of text or eight of packed integers, is an estimate. It was not timed.

## Distance to the roofline

An insert takes 1.1 to 1.6 ms, as long as an indexed lookup of an integer, so most of it is the statement's fixed cost.
A text match adds about 0.3 ms, for decoding the 4,096 strings of its block.

## Found by tests

A NULL in an `IN` list hashed like the stored NULLs, so every block seemed to match and no index was requested.

## Known weaknesses

- An index that is no longer used stays until its segment goes.
- A join on several columns looks up every combination of their values, so with many keys it uses one column or scans.
- A replica builds indexes only after it has answered queries.
