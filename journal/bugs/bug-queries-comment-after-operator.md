# queries: comment after operator

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** In `kwh <--40`, the comment ran as SQL, and a `DELETE` removed other rows.

**Cause:** sqlparser does not end an operator at a comment.

**Fix:** The comment is replaced with spaces, and the text is tokenized again. More than 16 MiB of repeated work gets
`0A000`.

**Cost:** One more pass for each such comment.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
