# A restarted peer confirmed a clock jump for a node that had measured it

- **Found by:** the independent tester of the second K10 fix, a model. That fix introduced it.
- **Symptom:** One node of a triangle was off during a jump. When another stopped later, the third deleted its current rows.
- **Cause:** A node accepted any wall clock that agreed with the median of the replying peers, although a restarted or replaced peer only repeats its own wall clock.
- **Fix:** Only an operator confirms a measured jump. Peers advance a steady clock only after a restart, or if its wall clock is behind at a first start, and then need a
  majority of all clock peers. They still limit expiry.
- **Cost:** Each node's file must be removed to confirm a jump, as before that fix.
- **Test:** `restarted_or_replaced_peers_do_not_confirm_a_jump_that_a_node_has_measured`. It was not run without the fix; the tester's script showed the bug.
