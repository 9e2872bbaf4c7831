# A backup replaced a symbolic link or a pipe

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `cutwise backup` reported success, while the target of the link kept its old content and the reader of the pipe got nothing.
- **Cause:** It renamed its temporary file over the path.
- **Fix:** It follows links, and refuses any other existing path than a regular file.
- **Cost:** None.
- **Test:** `commands::backup_follows_a_link_and_replaces_only_a_regular_file`, which failed before the fix.
