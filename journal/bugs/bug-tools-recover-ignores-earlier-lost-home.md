# `recover --lost` needs no `--force` for the last copies of an earlier lost node

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** other promise. Queries are refused, but the operator is told that disks with the only copies are not needed. **Takes:** several faults. **Promises:** R4, R5.
- **Trigger:** s001 is declared lost. Later s000 and s002, which store its rows, die 9 s apart. Run `recover --lost s000,s002`. The command that `status` prints names s001 too, and is refused correctly.
- **Expected:** `2BP01`, naming s001. **Actual:** status 0. No node has `may_lack_writes`, and every query of s001 fails with `57P03`. 2 of 2 runs; the control passes.
- **Cause:** `is_affected` in `list_endangered_fragments` (crates/engine/src/lost_nodes.rs) covers only the named homes and the reachable ones.
- **Same mistake (from reading):** any unreachable home that is not named, such as a sealed one.
- **Fix:** The command also checks, and with `--force` seals again, each earlier lost node of which a named node may hold a replica. An unreachable home that
  is not declared lost is not checked, because its own disk still counts.
- **Test:** `loss_of_the_last_copies_of_an_earlier_lost_node_needs_force`.
- **Cost:** That recovery needs `--force`.
