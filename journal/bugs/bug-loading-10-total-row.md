# loading-10: A last row labelled `Total` was loaded

- **Found by:** the independent loading tester, a model.
- **Symptom:** Sums doubled.
- **Cause:** Only the first nonblank field could be the label, and a blank field made a quoted header count as unquoted.
- **Fix:** Any field can be the label. One that follows other text and that an earlier row had too is a category, such
  as a phase.
- **Cost:** More files need their last row quoted or moved.
- **Test:** `total_label_is_found_in_any_field`, which failed before the fix.
