# After an upgrade, a replaced node with the same files accepts no client

Found by the independent operations tester, a model. It was a regression of the fix for the precedence of `NOT EXISTS`.

- **Showed:** with such a view in `schema.sql` and no later DDL, a replaced node reported another initial schema. If the cluster was upgraded
  before its first election, no node served.
- **Cause:** the genesis fingerprint covers the printed text of views, which that fix changed.
- **Fix:** a node without an established catalog takes the cluster's at an equal version if only the text of views and defaults differs.
- **Test:** `a_replaced_node_that_prints_an_initial_view_differently_serves`.
- **Cost:** such a node serves the cluster's definition even if its own file really defines the view differently.
