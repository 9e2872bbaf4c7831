# Validating the derived data of operators and inference

## Problem

One flipped bit in a spill file changed a sum. After a restore from a backup, a section file of the earlier history gave a
probability of 0.4375 instead of 0.5, because the new rows had the old row ids. Both were reproduced on `d0c88f3`.

## Audit

| Derived data | Matched to its source by | Checksum | Change |
| --- | --- | --- | --- |
| Spill file | Has no name, and one owner | None | XXH3 for each partition of each run, kept in memory |
| Section file | Row ids | Each extent | Content, as below. Read with `pread`, because a mapping raises SIGBUS on a bad sector. |
| Summary file; expanded sections | A hash of the section file's footer and of the changed rows | Yes | None |
| Compiled local stage | The snapshot's content hash | In memory | None |
| Key index | The segment's content hash, in its name and in each page's checksum | Each page | None |
| Partial aggregates | The segment's content hash and its deleted rows | In memory | None |
| Decoded dictionaries | A hash of their encoded bytes | In memory | None |

## Matching a section file to its rows

| Option | Verdict |
| --- | --- |
| Segment hashes only | Not built. Every flush or compaction would cost a build, which takes 35 s at 60 million rows. |
| A hash for each row | Not built. It adds 40% to the file, which already has the rows. |
| Segment hashes, and one comparison of the rows of any other part with the file's | Chosen. A restart reads no row of an unchanged segment. The comparison is repeated after a restart. |

The writer now applies the free-space rule of other derived files before a build and before each append.
