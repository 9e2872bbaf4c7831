# `recover --lost` needs no `--force` for the last copies of an earlier lost node

Found on 7d8482e by the independent operations tester, a model. Open, and without a test.

- **Kind:** other promise. Queries are refused, but the operator is told that disks with the only copies are not needed. **Takes:** several faults. **Promises:** R4, R5.
- **Trigger:** s001 is declared lost. Later s000 and s002, which store its rows, die 9 s apart. Run `recover --lost s000,s002`. The command that `status` prints names s001 too, and is refused correctly.
- **Expected:** `2BP01`, naming s001. **Actual:** status 0. No node has `may_lack_writes`, and every query of s001 fails with `57P03`. 2 of 2 runs; the control passes.
- **Cause:** `is_affected` in `list_endangered_fragments` (crates/engine/src/lost_nodes.rs) covers only the named homes and the reachable ones.
- **Same mistake (from reading):** any unreachable home that is not named, such as a sealed one.
