# A rolling restart after a clock jump expired current rows

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** All clocks jumped by 2 days, and each node restarted before its next expiry round. All rows were deleted in 4 of 6 runs.
- **Cause:** A restarted node accepted a step of up to 7 days as its outage. Three earlier fixes each excluded one way to mistake a jump for that.
- **Fix:** The allowance is gone. Beyond steps of 5 minutes, a steady clock advances only by time that a boot-time clock has measured, on the
  node or its peers, or that an operator has confirmed. A clock that began without a file raises no other before it was compared with them.
  This also ends the known issue of a jump during a blackout.
- **Rejected:** Reading the clock at shutdown and each second, as the tester suggested. A kill within that second would be the fifth variant.
- **Cost:** A blackout of over 4 to 5 minutes delays expiry by its duration until an operator removes `expiry-time`, and such delays add up.
  The file is written each minute instead of each hour. Link protocol 16.
- **Tests:** `restarts_of_all_nodes_confirm_no_jump_until_an_operator_does` failed before the fix.
  `outages_in_turn_and_a_short_blackout_do_not_delay_expiry` guards the ordinary case.
