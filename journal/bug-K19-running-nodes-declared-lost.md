# Running nodes can be declared lost (open)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** During a partition, refusals named running nodes in `cutwise recover --lost`. After `--force`, answers lacked their
  writes, with a warning.
- **Cause:** A silent node that is off and one that is cut off send the same messages.
- **Fix:** Each message that advises a declaration or `--force` now says that the nodes may only be cut off and still take writes. No complete fix
  exists. The cut-off side must keep taking writes for any time, and cannot hear of the declaration. The other side behaves as it
  would if those nodes were destroyed, where the declaration must let it answer.
- **Test:** `known_bug_running_nodes_that_are_declared_lost_take_unread_writes`, expected to fail.
