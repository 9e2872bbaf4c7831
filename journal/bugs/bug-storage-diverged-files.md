# The files of a diverged copy could block or repeat their import

Found by models that read the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One damaged file kept all rows out of their table | The files were read as a whole | The log has a backup. Intact segments are imported, and the log is rewritten with the damaged ones, which are imported once restored | `damaged_files_of_a_diverged_copy_withhold_only_their_own_rows` |
| A power loss could leave a log without its segments, or segments without a log | No sync separated the unlinks | The log is durably emptied first, and removed after a directory sync | `no_file_is_removed_before_the_log_has_durably_released_it` |
| An import that was repeated after a rename of its table gave a second table | The table was found by its whole name | It is found by its suffix | `import_that_is_repeated_after_schema_changes_keeps_the_rows_once` |

The same reading found that the removal of `accept-data-loss` was not synced, so the file could reappear and accept a later loss. A checkpoint now follows it.
The in-memory disk does not undo unlinks, so no test shows either reappearance itself.

**Cost.** The names of the tables have other ids, so an import that an upgrade interrupts is repeated into a second table. The intact blocks of a damaged segment
are not salvaged.
