# A block with a routed write gets 40001 beside ADD COLUMN (open)

- **Found by:** The third independent DDL tester, a model.
- **Symptom:** A routed query or `UPDATE` aborts its block if a table that it reads gets a column meanwhile.
- **Cause, from reading:** Only the client's node can bind again, and the home fails its transaction instead of asking for that.
- **Fix:** None was attempted. The home could report an outdated binding as it reports `UnreadableHomes`.
- **Test:** `known_bug_routed_block_fails_beside_an_added_column`.
