# loading-16: An integer column refused `1e3`

- **Found by:** the independent loading tester, a model.
- **Symptom:** R's spelling of 100000 was a syntax error.
- **Cause:** Only a fraction of zeros was removed.
- **Fix:** The text is parsed as an exact decimal, which must be whole. `7.07058E+17` stays an error, because
  spreadsheets abbreviate long identifiers that way.
- **Cost:** None.
- **Test:** `integer_may_have_an_exponent`, which failed before the fix.
