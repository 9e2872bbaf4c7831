# A `DROP` after a copy discarded the rows of a returning disk

- **Found by:** The fixer of [the same loss in one transaction](bug-storage-rebuild-discards-diverged-rows.md), a model.
- **Symptom:** After a forced recovery, a table was copied and then dropped. The acknowledged row on a returning disk was in no table afterwards.
- **Cause:** The `DROP` released the fragment of a home that had continued without the lost writes, and a disk keeps no rows of a released fragment.
- **Fix:** That fragment stays in `NAME_dropped_ID` until the loss ends or is acknowledged, also if it is empty. The disk's rows then become a
  diverged table. Refusing the `DROP` would have blocked ordinary use.
- **Cost:** The fragment's disk space until then, and a second `DROP`.
- **Test:** `returning_disk_keeps_its_rows_of_a_table_that_was_copied_and_then_dropped` failed before the fix.
