# clients-8: one parameter stopped the node for seconds

**Found by.** The independent clients tester, a model.

**Symptom.** Other sessions waited 8 s, and links went down.

**Cause.** Parameters, literals with large exponents and results were converted on the links' thread.

**Fix.** Their estimated memory decides whether they move to another thread. The conversion of one value still runs to
its end after a cancellation.

**Cost.** A thread switch for each 256 KiB of a large result. Not timed.

**Test.** `test_timeout_interrupts_the_decoding_of_a_parameter` in `tests/operations/test_sessions.py`.
