# K26: nodes disagree on a float function

**Found by:** A review of the manual by a model. Reproduced on three nodes, one with
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4`.

**Symptom:** 13 of 16 functions gave different sums over two fragments with the same 20,000 values, although both nodes
had glibc 2.36.

**Cause:** Each node calls its own C library, which also selects code by the processor.

**Fix:** A call carries a fingerprint of the binding node's 16 functions on 32,768 samples each. A node with another
fingerprint refuses it. The session then binds the statement again to the pure-Rust `libm`, as do all later ones of that
process. Two libraries that agree on every sample are not told apart, and two statements can still differ in the last
digit. Three attempts failed. Using `libm` 0.2.16 always would differ from this glibc, and so from PostgreSQL, on 3.0%
(`sin`) to 14.4% (`log10`) of 100,000 arguments, among them `exp(1)`. A separate fingerprint for each function missed
`ln` and `log`. A plain refusal made the functions unusable on mixed machines.

**Cost:** The first use in a process makes 524,288 calls. On mixed machines, each process repeats one statement, and the
portable functions run row by row.

**Test:** `crates/cutwise/tests/integration/float_libraries.rs`, which repeats the reproduction, and the unit tests of
`crates/expression/src/float_library.rs`.
