# plans-3: a temporary table takes down links

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A join with a temporary table of a million rows silenced its node for 3.5 s in every attempt.

**Cause:** The rows are a part of the plan, which was compressed on the thread of the links.

**Fix:** Reading the table, and encoding, compressing, decompressing and decoding a large program run on compute
threads. The plan is still cloned on the thread of the links, so the inlined tables are limited to 2^22 values.

**Cost:** A query beyond that limit gets `54000`.

**Test:** `only_a_short_program_is_compressed_and_decompressed_on_the_calling_thread` in
`crates/job/src/program_cache.rs`.
