# K31: a node exceeds its memory limit

**Found by:** The memory benchmark, run by a model.

**Symptom:** A node exceeded `--memory-limit-mib 128` by 45%. A load of 800,000 rows with `md5` texts reached 242 MiB of
anonymous memory.

**Cause:** There are several. After it has freed a large block, glibc serves blocks of up to 32 MiB from its heaps, and
keeps them after they are freed. The budget has released those bytes, so the next query adds to them. Compaction is the
subject of [STORAGE-5](bug-STORAGE-5-compaction-exceeds-memory.md).

**Fix:** Partial. Under a limit of at most 512 MiB, a block above 1/128 of the limit is mapped by itself. In one trial with
that threshold, a sparse model peaked at 99 MiB instead of 133. The process itself, mapped files, recent rows and function
calls are still outside the limit.

**Cost:** Under such a limit, large allocations take page faults. The time was not measured.

**Test:** `large_freed_blocks_return_to_the_system_at_once`, and `known_bug_process_exceeds_the_memory_limit` for the rest, in
`crates/cutwise/tests/integration/memory_limit.rs`.
