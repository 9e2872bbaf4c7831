# Diverged rows, removed homes and full voters (open)

Found by independent testers, models, on running nodes.

- **Repeated diverged rows:** their id derives from the row counts of the tables that still exist, so a `DROP TABLE` changes it.
- **Removed homes:** a former replica frees its rows only after a reply of a current copy, and a removed home has none.
- **Full voters:** the disk reserve has 256 KiB for the catalog files, which are rewritten whole.
- **Fix:** not attempted.
- **Cost:** none.
