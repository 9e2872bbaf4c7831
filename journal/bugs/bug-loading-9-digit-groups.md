# loading-9: `1.5E7` with `--decimal-comma` became 150,000,000

- **Found by:** the independent loading tester, a model.
- **Symptom:** The value was ten times too large. Likewise `1 234,567` became 1234567.
- **Cause:** Any three bytes after any separator were a thousands group.
- **Fix:** A group has three digits, and a number has one kind of group separator.
- **Cost:** None.
- **Test:** `thousands_groups_have_three_digits_and_one_separator`, which failed before the fix.
