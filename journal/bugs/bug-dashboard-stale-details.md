# dashboard-1 to 7: the dashboard showed stale or incomplete data without saying so

**Found by.** The independent dashboard tester, a model, in Chromium.

**Symptom.** With its node stopped, the page showed the previous query's details under a new selection, and its warning
was out of view on a phone. A paused node looked live for 17 s. A missing plan, a truncated list of nodes and the two
kinds of link rate had no explanation, and one remedy contradicted its error.

**Cause.** Details and links were replaced only after a successful fetch, and the warning was a part of the header that
waited for the timeout of 15 s.

**Fix.** A selection shows what the list knows at once, with the reason for a missing plan. The warning is a fixed
banner that appears after 5 s. The colours still lag behind the rates, which a note says.

**Cost.** None.

**Test.** `test_dashboard_shows_the_mesh_and_a_query` in `tests/operations/test_dashboard.py`.
