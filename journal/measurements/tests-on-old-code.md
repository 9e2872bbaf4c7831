# The tests of nine plain-use bugs, on code without their fixes

A test proves a fix only if it fails without it. Each was run on release `c8142634`, as its statements on four processes, or in the repository with the fix disabled.

| Bug | Test | Old code | Result |
| --- | --- | --- | --- |
| Group keys in windows and subqueries | `nested_group_keys.slt` | Release | 19 of 35 records fail: 10 wrong answers, 9 false errors |
| The last digit of float functions | `float_libraries.rs` | Release | Fails |
| A repeated `INSERT` | `repeated_inserts.rs` | No recognition | 6 of 8 fail. Another tests that other rows are still stored |
| The same, after a restart | `row_is_stored_once_whenever_its_home_crashes` | No discard of unreplicated entries | Fails |
| A fixed home | `role_with_a_fixed_home_writes_there_through_every_node` | `cutwise.home` ignored | Fails |
| A dropped role behind a partition | `role_leases.rs` | No leases | 5 of 5 fail |
| Advice that empties a table | `refusal_advises_no_filter_that_would_empty_a_table` | Release | Both refusals advise the filter |
| Syntax errors for valid commands | `unsupported_commands_are_named` | Release | `CREATE SCHEMA IF NOT EXISTS public` fails, and four commands get `42601` |
| `\d cutwise.queries` | `catalog_describes_the_system_tables` | Release | No row, and `42P01` |
| Erased rows on disk | `erasure.rs` | `VACUUM FULL` does nothing | 3 of 3 fail |
| An unread log, a vanished client | `node_serves_while_its_log_is_not_read...`, `session_ends_if_its_client_vanishes_before_a_reply` | Release | Both fail |
| An unanswered vote | `unanswered_vote_ends_at_its_ttl_and_heartbeats_back_off_from_theirs` | The fixed timeout of 10 s | Fails |
| `extract` of `infinity` | `infinite_numerics.slt` | Release | 15 of 17 records fail |
| A leak through outer and anti joins | `filter_on_a_home_reveals_no_row_that_an_outer_or_anti_join_omits` | The release's guard disabled | Shows the hidden value |

## Not fixed: the size in a `54000` refusal

`SELECT * FROM readings` on a leaf of the 24-node bundle with 8.2 million readings is predicted to move 29.2 MB, and moves 17.6 MB. The estimate adds up the columns' sizes, and so misses their correlations.
That statement is now an [export](../../docs/exports.md), which is not refused, and the message calls the size an estimate. The same estimate prices every exchange, so a correction would change plans; none was tried.
