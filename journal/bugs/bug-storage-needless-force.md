# `recover` demanded `--force` although the survivors together had all rows

- **Found by:** the independent storage tester, a model, from the code.
- **Cause:** The survey required one complete copy at that instant. Incomplete copies fetch their rows from each other, also without their home.
- **Fix:** The survey waits up to 5 s for that. After a longer download the operator repeats the command, as the manual says.
- **Cost:** A refusal for rows that no survivor has takes 5 s longer, and a forced recovery 10 s.
- **Test:** `survivors_that_together_have_all_rows_need_no_force`.

Another lead of that tester: a call between two candidates that are not neighbours had the timeout of a 2 Mbit/s path, so a large entry could time out for ever on
slower links. It now uses the slowest link of either end. This was not reproduced, and has no test.
