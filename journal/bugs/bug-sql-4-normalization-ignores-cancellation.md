# sql-4: normalization ignores cancellation

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A core stayed busy for minutes after a timeout.

**Cause:** Each filter grew at each projection below it, and no pass checked for cancellation.

**Fix:** Substitutions are measured before they are built, and share one budget and a depth bound; a filter beyond them
stays where it is. Decorrelation, simplification, filter pushdown, copies and depth checks test for cancellation.

**Cost:** A filter over 250 levels of computed columns is applied later.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.
