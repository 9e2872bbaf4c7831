# `cutwise load` changes text with `\"`, and takes a row for the header

Found by the independent client tester, a model.

- **Showed:** `"pipe \"B\" leaks"` was stored as `pipe \B\" leaks"`, and a missing closing quote merged two rows. With
  `--ignore-extra-columns`, a row that named two other columns became the header. A daily phase `Total` was refused.
- **Cause:** the record splitter appended bytes after a closing quote, as `COPY` must. The header search refused only a tie.
- **Fix:** a file's row with such bytes is an error. So is an earlier line of equal width that names a column that the chosen header lacks.
  A repeated `Total` after a date is a category. After only numbers it is still refused, because subtotals look the same.
- **Test:** the last three tests of crates/formats/tests/integration/csv.rs.
- **Cost:** files with backslash escapes must be exported again.
