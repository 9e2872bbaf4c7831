# The advised `--only-nodes` skips the other homes of every later file

Found on 7d8482e by the independent operations tester, a model. `--only-nodes` now refuses several files.

- **Kind:** lost data: input rows are skipped, with exit status 0. **Takes:** an ordinary fault, and the printed advice. **Promises:** L1, L3.
- **Trigger:** `cutwise load a.csv b.csv c.csv` with `cutwise_node`, while s002 is down. It stops after a.csv with "to load the others, pass --only-nodes s002".
  Start s002, and add that option to the command.
- **Expected:** all 6 rows once, or a refusal. **Actual:** status 0, and the rows of b.csv and c.csv for s001 are missing. Neither command says so. 2 of 2 runs; the control passes.
- **Cause:** `print_outcomes` (crates/cutwise/src/split_load.rs) advises for one file, but `run` (commands/load.rs) applies the option to all, and does not list the files that it did not reach.
- **Same mistake (from reading):** if the failure is in b.csv, the same advice also loads the rows of a.csv for s002 twice.
- **Test:** `only_nodes_refuses_several_files`.
- **Cost:** Such a retry takes one command for each file.
