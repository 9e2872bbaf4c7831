# A reduction deadlocks on two trees after its senders have spilled

Found by two independent testers, models, on running nodes.

- **Symptom:** on a ring, a window or `count(DISTINCT)` that spilled waited until its timeout. It is a regression of the fix of plans-2; 7d8482e refused such queries.
- **Cause:** a rank sent all its spilled blocks before it received on any tree. Two ranks that are each other's parent waited for each other's credit.
- **Fix:** each relay sends its share of the blocks in its own future, so that a rank waits only toward the root of one tree. Dealing whole blocks to the trees was rejected, because a few blocks would exceed the byte limit of one tree.
- **Test:** `spilled_senders_that_relay_for_each_other_do_not_deadlock`.
- **Cost:** a rank reads its spilled blocks once more for each tree on which it relays.
