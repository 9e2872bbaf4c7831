# writes-12: a transaction saw one key twice

**Found by.** The independent writes tester, a model.

**Symptom.** A transaction inserted key 5, another session committed key 5, and the first read and deleted both rows.

**Cause.** `overlay_snapshot` detected conflicts only of deleted rows.

**Fix.** `TableWrites` records up to which committed row id its keys were checked. Each read and insertion compares them
with later rows, and gives `40001` for a match. It reads the keys of the smaller side, so neither a long transaction nor
a concurrent bulk load is scanned for each statement.

**Cost.** A key lookup in statements that follow a concurrent insertion. Not timed.

**Test.** `key_checks::transaction_never_sees_its_key_in_another_session_s_row` in `crates/engine`, which failed before
the fix.
