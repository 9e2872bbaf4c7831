# A seeded replica restores rows that violate an added key (open)

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** A seeded home exited after `ADD PRIMARY KEY`. Started with an empty directory, it restored the keys 1, 1 and NULL from its
  seeded replica.
- **Cause:** Nothing checks a started replica's seeded copy of an unstarted home.
- **Proposed fix:** Validate the home's keys in `finish_joining`, before `MarkStarted`. It was not attempted, and there is no test.
