# STORAGE-7: a truncated segment ended the node with SIGBUS

Found by the independent storage tester, a model.

- **Symptom:** The next query or key check ended the process.
- **Cause:** Blocks were verified and decoded in a mapping. They could also change between the two.
- **Fix:** Each block is copied out first. During that copy, a handler of SIGBUS replaces the mapping with zeros and the read fails, which
  starts the usual repair. `pread` was rejected: it needs a file descriptor for each segment and index, and a system call for each block.
- **Cost:** One copy of each compressed block that is read. It was not measured.
- **Test:** `read_of_a_truncated_file_is_an_error_on_every_thread`.
