# K26: nodes disagree on a float function

**Found by:** A review of the manual by a model. Reproduced on three nodes, one with
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4`.

**Symptom:** 13 of 16 functions gave different sums over two fragments with the same 20,000 values, although both nodes
had glibc 2.36.

**Cause:** Each node called its own C library, which also selects code by the processor.

| Attempt | Outcome |
| --- | --- |
| Refuse a call on a node with another library | The functions were unusable on mixed machines. |
| A fingerprint for each function | Missed `ln` and `log`. |
| One fingerprint, and after a mismatch the crate `libm` until the process ends | Was released. `cos(angle) = stored_cosine` counted 10,000 rows, and after an unrelated query 9,680. |
| Always `libm` 0.2.16 | Differs from glibc, and so from PostgreSQL, for many arguments, among them `exp(1)`. |
| Always `pxfm` 0.2.6, which rounds correctly | Chosen. The fingerprint and its restart are deleted. |

One run over a million uniform arguments, on a busy machine:

| Function | Differs from glibc: `libm` | `pxfm` | ns for each call: glibc | `libm` | `pxfm` |
| --- | --: | --: | --: | --: | --: |
| `exp` | 9.7% | 0.08% | 16 | 16 | 16 |
| `ln` | 5.7% | 0.03% | 11 | 18 | 12 |
| `sin` | 3.1% | 0.15% | 26 | 27 | 21 |
| `x ^ 1.7` | 10.3% | 0.08% | 22 | 56 | 31 |
| `atan2` | 3.1% | 0.02% | 26 | 21 | 20 |
| `log` | 12.0% | 12.1% | 21 | 19 | 13 |
| `sinh` | 0.1% | 26.2% | 30 | 27 | 14 |

`pxfm` also selects code by the processor, so it is portable only because both variants round correctly. A copy with its feature detection
disabled gave identical bits for 12 million arguments of each of 13 functions, and for 40 million pairs of `pow` and `atan2`. The arguments were random bit patterns,
moderate magnitudes and short decimals, and the pairs included special values. That is evidence and no proof; repeat it when the crate is upgraded.

The estimate that selects the scale of a numeric logarithm used the C library too, and now uses `pxfm`.

**Test:** `crates/cutwise/tests/integration/float_libraries.rs`.
