# A clock jump within an hour of a restart deletes current rows

Found by the independent tester of the K10 fix, a model.

- **Showed:** a node was restarted, and all clocks jumped 2 days ahead 10 s later. It deleted rows with a retention of 1 day.
- **Cause:** the allowance for an outage of 7 days stayed for an hour, even after the clock had been read as right.
- **Fix:** `SteadyClock::read_time` drops the allowance at the first accepted reading that is not behind.
- **Test:** `small_jump_of_all_clocks_soon_after_a_restart_deletes_no_current_row`.
- **Cost:** a machine that boots with its last saved time, and is corrected later, expires rows late until its file `expiry-time` is removed.
