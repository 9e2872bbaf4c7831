# writes-19: a retry changed `now()` within one transaction

**Found by.** The independent writes tester, a model.

**Symptom.** A contended `SELECT now(); UPDATE ... RETURNING now()` returned two values.

**Cause.** The retry built a new transaction with only the settings. That also closed the request's holdable cursors.

**Fix.** It keeps the start time and the cursors.

**Cost.** None.

**Test.** The tester's `writes_retry_changes_now.py`.
