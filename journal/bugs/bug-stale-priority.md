# A partition delayed every upsert by 3 s

Found on processes by the independent tester, a model. Two homes were cut off while a write to several homes had priority.
Each later upsert that replaced a row of that table there took 3.0 s instead of under 0.1 s.

**Cause.** A change of rows waits up to 3 s for a write with priority to leave the catalog. A minority's catalog does not change
until the partition ends, so each statement waited in full.

**Fix.** A home waits only while it reaches a majority of the voters. Only the success of the write with priority depends on the wait.

| Rejected by reasoning | Why |
| --- | --- |
| Wait only if the write's coordinator is reachable | It may be on the same side, where it cannot abort the write |
| Wait once for each write | A long write would lose its priority after 3 s |

**Test.** `a_minority_does_not_delay_upserts_for_a_write_with_priority`.
