# Variants of fixed SQL bugs (open)

Found by independent testers, models.

- **Constant keys:** a constant key of a grouping set is replaced in outputs, but not in window keys.
- **IN lists:** the common type looks into aggregates, but not window calls.
- **Guards:** constant folding defers only data exceptions.
- **Model views:** `USING` takes the home of its first operand even if that has none, and an expression over two tables concatenates equal homes.
- **Large offsets:** a `Reduce` of the first rows does not spill.
- **Node lists:** names from `cutwise.nodes` count as an explicit list, which needs no confirmation. Refusing it would also refuse `is_readable` in a restarted partition.
- **Fix:** not attempted.
- **Test:** `known_sql_bugs.rs`, `known_bug_rows_before_a_large_offset_do_not_spill` and `known_bug_join_with_the_node_list_omits_a_node_that_joined_meanwhile`.
- **Cost:** none.
