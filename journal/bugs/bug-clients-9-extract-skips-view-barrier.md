# clients-9: extract skips the view barrier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `extract(year FROM ...)` of an infinite timestamp failed exactly if an omitted row met a condition.

**Cause:** `can_fail` tested only the time 0.

**Fix:** It also tests `infinity`. The planner still evaluates `extract` early, and runs the query again without that
after `0A000`. `can_hit_limit` finds the remaining failures, oversized results and the ends of the calendar; they
require the barrier and stay outside it. Materializing every restricted view was rejected, because large ones would get
`53200`. A date function of a view's own column is trusted, so an omitted row within days of an end of the calendar can
still cause an error.

**Cost:** `extract(year ...)` is no key of the holder index. Concatenation over a restricted view holds the view in
memory.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.
