# Nodes that were removed by force still acknowledged writes

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** Two cut-off nodes confirmed each other's writes after their removal, and those were discarded.
- **Cause:** `FORCE` skipped the step that stops a leaving node's writes.
- **Fix:** A forced removal informs each reachable leaving node first. An unreachable one must be sealed, joining or declared
  lost; otherwise the change is refused and changes nothing.
- **Cost and limits:** The change waits up to 10 s for a seal. Dead nodes that hold each other's replicas need `cutwise recover`
  first. A false declaration (K19) still overrides the check.
- **Test:** `force_removes_no_nodes_that_may_still_take_writes`.
