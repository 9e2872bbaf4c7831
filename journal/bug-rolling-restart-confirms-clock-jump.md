# A rolling restart after a clock jump expires current rows (open)

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** All clocks jumped by 2 days, and each node restarted before its next expiry round. All rows were deleted in 4 of 6 runs.
- **Cause:** Only the round, once a minute, records a jump. A restarted node takes an unrecorded one for an outage.
- **Proposed fix:** Read the steady clock at shutdown, and between the rounds. It was not attempted, and there is no test.
