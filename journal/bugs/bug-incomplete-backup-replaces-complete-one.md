# A backup after a forced recovery replaces the last complete one

Suspected by an independent operations tester, a model, and reproduced by the test below.

- **Symptom:** a scheduled `cutwise backup` of a fragment that may lack writes prints a warning, exits with 0, and replaces the file that may have been the only copy of those rows.
- **Cause:** the command did not read `may_lack_writes`.
- **Fix:** it reads that column before and after the copy, and then refuses to replace a file. A new file is still written.
- **Test:** `backup_that_may_lack_writes_replaces_no_file`.
- **Cost:** two queries of `cutwise.nodes` if the file exists. Such a job fails until the loss is acknowledged.
