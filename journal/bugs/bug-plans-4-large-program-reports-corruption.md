# plans-4: a large program reports corruption

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A join with a temporary table of over 64 MiB failed with `XX001` after 14 s.

**Cause:** Only the receivers applied `MAX_PROGRAM_BYTES`.

**Fix:** The coordinator checks it before it starts the job, and reports `54000`.

**Cost:** None.

**Test:** `the_sender_refuses_a_program_that_no_rank_would_decompress` in `crates/job/src/program_cache.rs`.
