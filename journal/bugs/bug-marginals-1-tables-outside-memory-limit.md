# marginals-1: tables outside the memory limit

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A model of 1,104 rows took 1,334 MiB under a limit of 128 MiB, or aborted the node.

**Cause:** A stored message was reserved after its allocation. Transient messages, outside messages, sparse products,
hash tables, copies and wide mantissas were never reserved.

**Fix:** A computed or copied table reserves its bytes first and owns the reservation. Scratch data and mantissas are
reserved in steps of 16 KiB. The kernel checks for cancellation. 

After that fix, `most_probable_states` still took 217 MiB of anonymous memory under a limit of 128 MiB on one factor of a
million rows, and 133 MiB on sparse factors. The loader now reserves the cells of each table and the variables' names.
The variables of concatenated models, growing hash tables, and the first encoding of a merge stage's residual are reserved too.
Later encodings, and a residual while it is decoded, are not.

**Cost:** A model whose intermediate tables exceed the limit now gets `53200` where it used to be answered. The time was
not measured.

**Test:** `intermediate_products_are_charged_to_the_budget` in `crates/inference/tests/integration/reuse.rs`, and the
tests in `crates/inference/src/contract.rs` and `load.rs`.
