# K26: nodes disagree on a float function

**Found by:** A review of the manual by a model. Reproduced on three nodes, one with
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4`.

**Symptom:** 13 of 16 functions gave different sums over two fragments with the same 20,000 values, although both nodes
had glibc 2.36.

**Cause:** Each node calls its own C library, which also selects code by the processor.

**Fix:** A call carries a fingerprint of the binding node's 16 functions on 32,768 samples each. A node with another
fingerprint refuses it with `0A000`. All 16 were refused in that cluster. Two libraries that agree on every sample are
not told apart. Two attempts failed. The pure-Rust `libm` 0.2.16 differs from this glibc, and so from PostgreSQL, on
3.0% (`sin`) to 14.4% (`log10`) of 100,000 arguments, among them `exp(1)`. A separate fingerprint for each function
missed `ln` and `log`.

**Cost:** Nodes with different libraries cannot share a query with these functions. Their first use in a process makes
524,288 calls.

**Test:** The unit tests of `crates/expression/src/float_library.rs`. They cannot run without the fix; the cluster above
showed the failure.
