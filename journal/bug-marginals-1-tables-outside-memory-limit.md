# marginals-1: tables outside the memory limit

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A model of 1,104 rows took 1,334 MiB under a limit of 128 MiB, or aborted the node.

**Cause:** A stored message was reserved after its allocation. Transient messages, outside messages, sparse products,
hash tables, copies and wide mantissas were never reserved.

**Fix:** A computed or copied table reserves its bytes first and owns the reservation. Scratch data and mantissas are
reserved in steps of 16 KiB. The kernel checks for cancellation. The encoded form of a residual is still unreserved.

**Cost:** A model whose intermediate tables exceed the limit now gets `53200` where it used to be answered. The time was
not measured.

**Test:** `intermediate_products_are_charged_to_the_budget` in `crates/inference/tests/integration/reuse.rs`, and the
test in `crates/inference/src/contract.rs`.
