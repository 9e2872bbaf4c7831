# K5: a returning disk's deletions were neither kept nor reported

- **Found by:** an earlier review by a model; it was a documented exception.
- **Symptom:** After a forced recovery, deleted rows stayed, and a lost `UPDATE` appeared only as its new row. An operator who inserted
  that row had both versions.
- **Cause:** A diverged copy was compared with its successor in one direction only.
- **Fix:** A copy whose history the successor lacks also saves its lineage and live row ids. The import subtracts them from the live rows of a
  current copy, fetches the values from there, and fills `NAME_deleted_ID`. The copy's own values cannot serve, because compaction erases
  deleted rows. A former candidate without any row is now compared too, since it may hold a `TRUNCATE`.
- **Why they are not applied:** After the operator has accepted the loss, queries read those rows and later writes depend on them. A late
  deletion would roll back a state that queries have read, and half of an `UPDATE` would lose a row. Insertions are not applied for the same reason.
- **Cost:** Such a return downloads the live row ids once more, and the segments of the deleted rows. Two new kinds of file.
- **Tests:** `returning_disk_reports_the_rows_of_its_lost_deletions_and_updates`, `lost_deletions_of_many_rows_are_reported`. They replace the
  expected failure that demanded the automatic deletion.
