# loading-1: `cutwise sql` committed a request whose export it discarded

- **Found by:** the independent loading tester, a model.
- **Symptom:** `COPY ... TO STDOUT; DELETE ...` printed nothing, exited with 1 and deleted the rows.
- **Cause:** The client library fails on a `COPY` response to a simple query, after the request was sent.
- **Fix:** The command parses the text with the node's parser, and refuses `COPY` before it connects. Supporting it
  would need a request for each statement, which changes the transaction.
- **Cost:** The text is parsed once more, in the client.
- **Test:** `sql_refuses_copy_before_it_sends_any_statement`, which failed before the fix.
