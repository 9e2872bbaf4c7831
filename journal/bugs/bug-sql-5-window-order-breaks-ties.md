# sql-5: window order breaks ties

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `DISTINCT ON (meter)` over a window ordered by `hour DESC` gave the earliest hour.

**Cause:** The order of a window was skipped for tie breakers.

**Fix:** A window exposes its keys to every consumer. The windows of one `SELECT` still break ties by their common
input, because PostgreSQL evaluates them in an order of its own.

**Cost:** Further sort keys can cross links.

**Test:** `crates/differential/tests/slt/derived_order.slt`.
