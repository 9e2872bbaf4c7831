# A retried routed INSERT copied unconfirmed rows

- **Found by:** The independent core tester, a model.
- **Symptom:** 5 of 299 statements returned and stored a row that the session's next query did not see.
- **Cause:** A retry reads pending entries, and relies on its own entry to follow them in the log. A routed write logs its entry on another
  home.
- **Fix:** `release_retry_locks` waits for the confirmation of those entries whenever a retry ends without an entry in the same log. It
  replaces two copies of that logic for errors.
- **Cost:** One round trip to a replica, in such a retry only.
- **Test:** `statement_races::retry_of_a_routed_insert_copies_only_confirmed_rows` in the engine, which failed before the fix.
