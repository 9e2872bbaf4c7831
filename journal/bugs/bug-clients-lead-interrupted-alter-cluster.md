# clients-lead: an interrupted `ALTER CLUSTER` committed and reported `57014`

**Found by.** A model that read the code for the causes of clients-2.

**Symptom.** A cancellation or timeout after the catalog's commit gave `57014`, which promises that nothing changed.

**Cause.** `ALTER CLUSTER` proposes its changes inside the part of a statement that can be cancelled and retried.

**Fix.** `propose_cluster_change` records the progress in the session, and every later error becomes `40003`. The write
block of a removal is not recorded, because it ends by itself.

**Cost.** None.

**Test.** `requests::cluster_change_that_is_cancelled_after_its_commit_has_an_unknown_outcome` in `crates/engine`.
