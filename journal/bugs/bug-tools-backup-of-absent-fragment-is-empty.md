# `backup` of a table that is pinned elsewhere succeeds with an empty file

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data, of a backup. **Takes:** a plausible mistake. **Promise:** L12.
- **Trigger:** `tariffs` has `WITH (nodes = 's002')`. Run `cutwise backup --table tariffs FILE` through s000.
- **Expected:** the error that `restore` gives there, `has no fragment on node s000`. **Actual:** `saved tariffs on s000`, status 0, and an empty backup replaces the earlier file. 2 of 2 runs; the control passes.
- **Cause:** `describe_fragment` (crates/cutwise/src/commands/backup.rs) checks that the node exists, but not that it is a home of the table. The predicate then prunes every fragment.
- **Same mistake (from reading):** `--node` with such a node, or with a joining node that has seeded rows.
- **Fix:** `describe_fragment` refuses a node that is no home of the table. It costs one catalog query.
- **Test:** `backup_of_a_node_that_is_no_home_fails_and_keeps_the_earlier_file`.
