# `load --no-header` stores the rows of `cutwise_node=s001` on the connected node

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer, minor. **Takes:** plain use. **Promises:** L8, L3.
- **Trigger:** `cutwise load --no-header dataset/cutwise_node=s001`, or one file of that directory, through s000.
- **Expected:** the rows on s001, as with a header, or an error. **Actual:** status 0, no warning, and `cutwise_node` is s000. 2 of 2 runs; the control passes.
- **Cause:** `run` (crates/cutwise/src/commands/load.rs) omits the home column if `is_headerless`, and `parse_partition_values` (crates/formats/src/dataset.rs) skips an unknown column at or above the root.
- **Same mistake:** loading `dataset` fails with the advice `--ignore-extra-columns`, which, from reading, stores every home's rows on the connected node.
- **Fix:** the home column is always known to the reader, and `FileOptions::named_column` leaves it out of a headerless row. No cost.
- **Test:** `headerless_load_takes_the_home_from_the_directory`.
