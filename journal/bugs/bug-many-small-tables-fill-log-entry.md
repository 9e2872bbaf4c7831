# Small writes to hundreds of tables block other writes (open)

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** during a transaction with 3.9 kB for each of 800 tables, other insertions got `53000`.
- **Cause:** tables below 4 KiB are exempt from the bound of a log entry.
- **Failed attempt:** with an exemption of 256 bytes, each table travels as a segment. Another insertion in the test then waited for 4.6 s instead of 3.2 s, so the change was undone.
- **Test:** `known_bug_many_small_tables_delay_other_writes`.
- **Cost:** none; nothing changed.
