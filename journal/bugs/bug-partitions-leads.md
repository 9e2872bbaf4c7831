# Leads on partitions and writes that showed no bug

The independent partitions and write testers, models, listed these from reading. They were tried on a simulated cluster.

| Lead | Result | Test in the engine |
| --- | --- | --- |
| A home dies after `RevokeReads` | Its candidates finish the seal when they reconnect. If both have also restarted, the fragment is refused until the home is declared lost. | `candidates_finish_the_seal_of_a_home_that_died_after_revoking_their_reads` |
| A routed write ignores failed probes for 600 s | With one-way delays of 0.4 to 5 s on each link, a commit succeeded or got `40003` within 20 s. | `routed_write_ends_although_its_probes_time_out` |
| A cut-off node writes to a column that was dropped and added again | The `DROP COLUMN` is refused. | `name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` |

**Cost.** None; nothing changed.
