# operations-4: a repeated restore stored every row twice

**Found by.** The independent operations tester, a model.

**Symptom.** A restore into an empty fragment was stopped during a link outage and repeated. The fragment then had 200
rows instead of 100.

**Cause.** The second `DELETE` did not see the first restore's unconfirmed entry, and an empty deletion conflicts with
nothing.

**Fix.** In a transaction of several statements, a deletion of all rows first waits for unconfirmed entries. If the
transaction also inserts rows, it replaces the fragment, and the later of two overlapping replacements gets `40001`.
Requiring that no other row survives was rejected, because every restore beside a running ingest would fail. So was a
change to `TRUNCATE`, which needs another privilege.

**Cost.** Such a deletion waits for a replica, and gets `57P03` at the statement instead of the commit if there is none.

**Test.** `key_checks::replacements_of_an_empty_fragment_do_not_add_up` in `crates/engine`, which failed before the fix.
