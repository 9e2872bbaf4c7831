# Membership

**Invariant:** A node belongs to one cluster, and a statement covers the rows of every member.

## A cut-off node answered without a node that was added by force

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** The new node acknowledged a row, and a cut-off node answered without it.
- **Cause:** `FORCE`, which has other uses, also ended every join.
- **Fix:** A join ends only when each node has stored it or is declared lost. The change and the refused write name the missing
  nodes. A lease on every query was rejected, because it would stop the cut-off side.
- **Cost and limits:** A join beside a dead node needs `cutwise recover`. A false declaration (K19) still overrides the check.
- **Test:** `force_admits_no_node_that_a_cut_off_node_would_leave_out`.

## K8 and K73: Empty nodes adopt the installation of an old directory

- **Found by:** Earlier reviews by models; it was a documented exception, which the simulation avoided.
- **Symptom:** An empty node without `cluster_id` joined the first neighbour with the same credentials, even one of an earlier installation.
  Empty nodes that were a majority of their voters founded a second cluster while their only neighbour restarted.
- **Cause:** One neighbour's id, or the absence of any, counted as proof.
- **Fix:** A handshake reports the voters that the node reaches. An empty node adopts an id only if its neighbours together reach half of the voters, or
  one has reached a majority since its start. Otherwise it refuses the link, logs both remedies, and stops the other empty voters from founding.
  A reinstallation that keeps one directory has exactly the files of a cluster that lost all other disks, so the operator decides.
  Empty nodes found a cluster at once only if they reach every node, which proves that none has an id. Otherwise they wait 15 s.
- **Rejected:** A record of the id beside the credentials: the unit mounts /etc read-only, and a clean reinstallation would never start.
- **Cost:** A first start with a node off takes 15 s longer. After a blackout, an empty node without the field waits for half of the voters.
- **What remains, and why:** A majority of empty voters that reaches no other node for 15 s founds a cluster. Its files and messages equal those
  of a first start with some machines off, which docs/guarantees.md promises to work. Old directories on half of the voters, or a
  process of the old cluster that still runs, count as that cluster.
- **Tests:** `replaced_node_without_a_cluster_id_does_not_join_a_foreign_neighbour`, `empty_nodes_neither_adopt_nor_replace_the_cluster_of_a_remaining_disk`,
  `added_nodes_without_a_cluster_id_wait_for_a_restarting_neighbour`. The simulation's foreign disks now always have the cluster's credentials.
  `known_bug_added_nodes_without_a_cluster_id_found_a_cluster_during_a_long_outage` is expected to fail.

## `--adopt-data-dir` accepted a directory of another installation

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** Its catalog and rows replaced those of the cluster.
- **Cause:** The option skipped the check of the id as well as that of the authority.
- **Fix:** It refuses a directory whose stored id was drawn by other voters.
- **Cost and limits:** An id that was derived from a release without ids proves nothing, so such a directory can still be adopted.
- **Test:** `disk_with_another_cluster_id_cannot_be_adopted`.

## An added node does not join beside an erased replica

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seed 322000075, a node is added 2 s after its replica restarted with an empty disk. It still serves no table 60 s after
  the last fault.
- **Cause:** An empty home with several neighbours and one candidate concluded that it had run and dropped the other. An added node also
  has such a list if a neighbour was retired when it was added, as in the seed, if it got a second link before its start, or if it dropped
  a lost candidate, which an independent tester, a model, found.
- **Fix:** That inference does not apply to a joining node that the voters confirm has never been readable. It has taken no write.
  A log position on any candidate or witness still causes the refusal.
- **Cost:** None.
- **Test:** `added_node_joins_beside_an_erased_replica`.

## The procedure for a new address cut its node off

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** After `topology apply` with another port, the node was unreachable from its next reconnection, also after a restart with the
  old file.
- **Cause:** A node listens where its topology file says, and its neighbours dial the catalog's address. The manual omitted the restart with
  the new file.
- **Fix:** The manual has that step. The code is unchanged, and a restart with the old file still leaves the node cut off.
- **Rejected:** Listening at the stored catalog's address. A node that was off during the change would then ignore its new file, and could
  be repaired only with an option.
- **Cost:** None.
- **Test:** None. The tester saw that a restart with the new file repairs it.

## clients-lead: an interrupted `ALTER CLUSTER` committed and reported `57014`

**Found by.** A model that read the code for the causes of clients-2.

**Symptom.** A cancellation or timeout after the catalog's commit gave `57014`, which promises that nothing changed.

**Cause.** `ALTER CLUSTER` proposes its changes inside the part of a statement that can be cancelled and retried.

**Fix.** `propose_cluster_change` records the progress in the session, and every later error becomes `40003`. The write
block of a removal is not recorded, because it ends by itself.

**Cost.** None.

**Test.** `requests::cluster_change_that_is_cancelled_after_its_commit_has_an_unknown_outcome` in `crates/engine`.

## A cut-off node omitted the seeded rows of a joining node

- **Found by:** An earlier fixer, a model; it was a known issue.
- **Symptom:** One node returned the seeded rows, and a later range on `cutwise_node` on a cut-off node lacked them.
- **Cause:** Writes on an added node waited until every coordinator knew of it, but its seeded rows were readable at once.
- **Fix:** A pin, on the home or on a replica, refuses a table that has rows while its home is joining.
- **Rejected:** Refusing ranges that match an unstarted node. A node that was cut off before the change of the topology knows of none.
- **Cost:** While a node is unreachable and not declared lost, queries that need the seeded rows are refused. Tables without seeded rows are unaffected.
- **Test:** `no_query_reads_seeded_rows_that_a_cut_off_node_would_omit`.

## A `DELETE` skipped the seeded rows of a node that had not joined

- **Found by:** A tester, a model; it was in the known issues.
- **Symptom:** `DELETE ... WHERE cutwise_node = 's006'` on another node returned `DELETE 0`, and the rows appeared after the join.
- **Cause:** The statement's target was scanned like a query's table, which leaves out unstarted nodes.
- **Fix:** The target includes them, so the statement is routed to that home, which takes no write before its join.
- **Cost:** The statement fails with `57P03` while that node is off, also if it has no seeded rows.
- **Test:** `no_modification_skips_the_seeded_rows_of_a_node_that_has_not_joined` failed before the fix.

## A large catalog or change floods the links (history-1, writes-18, STORAGE-6)

Found on 7d8482e by the independent history, write and storage testers, all models.

- **Showed:** with 400 tables, one voter's restart stopped queries for 80 s. A view of 3.5 MB stopped a cluster even through a restart.
  A replaced voter never recovered a catalog of 2.8 MB.
- **Cause:** a call that times out stays queued, at a priority above queries, and each retry queued another copy. A starting voter asked
  every voter for its whole log. The leader appended each retry of a proposal. Every announcement was answered with all missing state.
- **Fix:** crates/catalog/src/transfer.rs moves a request or reply above 32 KiB in acknowledged chunks, of which only the first two precede
  queries. A repeated request resumes. Recovery compares log ids and fetches one log. The leader waits for a proposal that its log has.
  Neighbours offer an update above 4 KiB, and a node fetches one at a time. A change above 1 MiB gets `54000`, unless it is a topology.
  Entries that are already logged are exempt.
- **Rejected, by reasoning:** longer timeouts still starve queries. Chunks in the query class starve under a load of short queries, and
  fail at the memory limit. Pacing at half a link's rate slows every large change on idle links.
- **Test:** `large_catalogs` in crates/catalog/tests, which includes a grid of 640 nodes. Its first two versions were wrong: they killed
  voters that disconnected the ring or line.
- **Cost:** a wire format change. One more round trip in a voter's recovery, and for each hop of a change above 4 KiB. On a saturated link,
  a large change gets a tenth of the rate, and a later seal waits behind it.
- **Not changed:** a topology probe still sends a whole snapshot within 30 s, so it cannot deliver a catalog above about 7 MB.

## A node starts without its rows after an interrupted `cutwise seed`

Suspected by an independent operations tester, a model, and reproduced by the test below.

- **Symptom:** `cutwise seed` is killed, or the machine loses power. The node then starts on that directory without a message, and lacks the fragments that were not finished.
- **Cause:** the seed record is written first, each fragment is committed alone, and nothing marks the end. `cutwise cluster up` has such a mark.
- **Fix:** the file `incomplete-seed` exists during the command, and `cutwise node` refuses a directory that has it. A complete directory has the same files as before.
- **Test:** `directory_of_an_interrupted_seed_is_refused`.
- **Cost:** three more syncs for each seeded node.

## A DELETE with a join skipped the seeded rows of an unstarted node

- **Found by:** The independent tester of the membership fixes, a model.
- **Symptom:** With `USING` or `IN (subquery)` on the same node, the statement still returned `DELETE 0`, and the rows appeared after the
  join.
- **Cause:** The other scan had no home, so the whole plan was empty and named no home.
- **Fix:** An empty modification that names an unstarted node is refused with `57P03`.
- **Failed attempt:** Routing it to that node. A node that had just started ran the empty plan, so the script still failed.
  The second attempt looked for the name as a literal, and the next tester passed it with `LIKE`. The conditions are now evaluated.
- **Cost:** None.
- **Test:** Two more statements in `no_modification_skips_the_seeded_rows_of_a_node_that_has_not_joined`. The tester's script showed both
  forms before the fix.

## Fixed timeouts kept a large catalog and its statistics from a node

- **Found by:** The model that fixed history-1, from reading.
- **Symptom:** A leaf behind a dead node never learned of its new link if the catalog took over 30 s to send, which is 7 MB at 2
  Mbit/s. A node whose missing statistics took over 10 s discarded each reply and asked again, which kept the link full.
- **Fix:** A probe's timeout applies to each 16 KiB. Statistics and indexes come in replies of about 64 KiB, one at a time, each
  within 600 s.
- **Cost:** One round trip for each reply, and a last empty one.
- **Test:** `large_catalogs` in the engine, on a link of 10 kB/s. Both tests failed without their fix.

## A ring of five with two other initial schemas never started

- **Found by:** An earlier check of the fix for mixed initial schemas, by a model.
- **Symptom:** No node accepted clients, although three of five voters had the same files.
- **Cause:** A voter whose neighbours all disagreed with it ran no consensus, even if it belonged to the majority.
- **Fix:** It votes, since requests of another genesis are declined anyway, and serves once its genesis is the cluster's. The log's errors name the files and the remedy.
- **Limit:** If each node of the majority has a misconfigured replica, none is ready until the files are corrected, as the log says. With real
  processes that was so for s000 and s002, and all five nodes became ready for s000 and s001.
- **Test:** `a_majority_with_one_initial_schema_starts_wherever_the_other_nodes_are`.
- **Cost:** None in availability. Its time was not measured.

## Added nodes acknowledged writes before they had joined

- **Found by:** The independent operations tester, a model.
- **Symptom:** Two added nodes started behind a dead link and acknowledged inserts that no query of the cluster read.
- **Cause:** An empty node derived a catalog from its files, in which it was a founder, and took an equal neighbour or 5 s of
  silence as proof that this catalog was current.
- **Fix:** A derived catalog is not stored, sent or served until it is established: the voters have committed a cluster id on top
  of it, or an established neighbour has announced the same version or supplied a later one. A confirmed id alone would not do,
  because the link handshake passes the id on before the catalog. This also covers replaced founders with their original files,
  and the first password on an isolated empty node.
- **Cost and limits:** A new cluster accepts clients only after its first election.
- **Test:** `added_nodes_accept_no_client_before_they_reach_the_cluster`,
  `replaced_founders_accept_no_client_before_they_reach_the_cluster`.

## The advised `recover` failed while an added node had not started

- **Found by:** The independent operations tester, a model.
- **Symptom:** It failed with `2BP01`, for the rows of a node that never had one.
- **Cause:** The declaration surveyed and sealed every named node.
- **Fix:** An unstarted node is only marked as lost. Any other joining node ends its join in the change that seals it, after the
  remaining nodes have confirmed the catalog.
- **Test:** `an_unstarted_node_can_be_declared_lost_and_joins_later`.
- **Cost:** None in availability. Its time was not measured.

## Added nodes formed a second cluster

- **Found by:** The independent operations tester, a model.
- **Symptom:** Five nodes that were added to three elected a leader while their neighbour restarted, drew another cluster id and
  never joined.
- **Cause:** Their files did not say that the cluster existed, and they were a majority of the voters that they derived.
- **Fix:** `cutwise topology show` prints `cluster_id`. An empty node with that file starts at catalog version 0, links only to
  that cluster, and runs no consensus until it has its catalog.
- **Cost and limits:** Installing a new cluster from such a file needs the field removed. Empty nodes whose file lacks the field
  still found a cluster if they are a majority of the voters and reach no other node: that is what a first start looks like.
- **Test:** `a_majority_of_added_nodes_founds_no_second_cluster`.

## Seeded rows appeared in another table

- **Found by:** The independent operations tester, a model.
- **Symptom:** After `cutwise seed`, a table was added at the top of `schema.sql`. Each table then had the rows of another.
- **Cause:** Rows are stored under table ids and node indexes, which follow the order in the files, and the directory did not
  record their meaning.
- **Fix:** The seeder writes `catalog-seed`, with the node and the home and definition of each fragment. The first start compares
  it with the files, and with the cluster's catalog if that has another genesis. The genesis fingerprint was not usable: it
  includes roles, and would refuse an appended table or a seeded added node.
- **Cost and limits:** A directory that an earlier release seeded is not checked.
- **Test:** `seeded_directory_is_refused_with_another_schema_or_node`.

## A dead leaf blocked every topology change

- **Found by:** The independent operations tester, a model.
- **Symptom:** 20 s after a leaf died, any change failed with `57P03`.
- **Cause:** The second copy of a sealed leaf is on a node that is not its neighbour. The check took the absent link for a removed
  one, and asked the dead leaf.
- **Fix:** Such a copy counts as lost only if its node is removed.
- **Test:** `a_dead_leaf_blocks_no_unrelated_change`.
- **Cost:** None in availability. Its time was not measured.

## A forced change made queries wait for an unstarted node

- **Found by:** The independent operations tester, a model.
- **Symptom:** After `topology apply --force` beside a dead node, grid-wide queries failed until the added node started.
- **Cause:** `FORCE` had its own way to end a join, which marked a node as started without reading it.
- **Fix:** That way is gone; see K18. `classify_node` now decides for joins, removals and declarations what an unreachable node
  can do, so an unstarted node blocks neither another join nor its own removal.
- **Test:** `queries_leave_out_an_unstarted_node_after_a_forced_change`,
  `an_unstarted_node_blocks_neither_another_join_nor_its_own_removal`.
- **Cost:** Adding a node beside a dead one needs `cutwise recover --lost` first.

## A node did not start if `schema.sql` named a removed node

- **Found by:** The independent operations tester, a model.
- **Symptom:** A replaced node exited with `node "s004" does not exist`.
- **Cause:** Every start bound the initial schema against the current topology file.
- **Fix:** Only a node that may found a cluster needs a valid initial schema. With a stored catalog or a `cluster_id`, a failure
  to bind it is a warning.
- **Cost and limits:** On such a node, a retention of under an hour that only `schema.sql` declared is postponed until `ALTER
  TABLE` sets it again, as the log says.
- **Test:** `nodes_start_after_the_removal_of_a_node_that_the_initial_schema_names`.

## `cluster up` did not restart after a topology change

- **Found by:** The independent operations tester, a model.
- **Symptom:** After the removal of a node, the command waited for that node and wrote no `cluster.json`.
- **Cause:** It started the nodes of the bundle.
- **Fix:** It reads the stored catalogs, starts the nodes of the newest topology, and gives added ones credentials. The bundle may
  have the loaded or the current topology.
- **Cost and limits:** A restart reads each catalog once more.
- **Test:** `nodes_start_after_the_removal_of_a_node_that_the_initial_schema_names`.

## `recover` did not let an added node start beside one that never started

- **Found by:** The independent operations tester, a model.
- **Symptom:** Two neighbours were added, and one started. The advised `recover --lost`, also with `--force`, succeeded, but the running
  node kept reporting that its disk had lost data.
- **Cause:** The store takes an empty disk for a damaged one, and then needs each candidate or a recorded loss. `recover` records
  none for an unstarted home, and only a reconciled home changed its candidate list.
- **Fix:** An unstarted home drops a lost candidate without reconciling, since it has acknowledged no write. It refreshes the catalog first,
  because an old disk may not know that the home has started.
- **Test:** `an_added_node_starts_without_its_lost_candidate`, with the declaration before and after the start.
- **Cost:** None in availability. Its time was not measured.

## A running node counted as unstarted: its rows were discarded, and it omitted a joined node

- **Found by:** The independent operations tester, a model.
- **Symptom:** An added node ran and returned its 3 seeded rows while another node was off, and an unforced `topology apply` removed
  it. Such a node was also cut off while a second one joined, and then answered `cutwise_node >= 's005'` without the second's row.
- **Cause:** Removals and joins exempted the members of `unstarted_nodes` as nodes that had never run. Nothing enforced that.
- **Fix:** A node serves no table while its catalog has it as unstarted. It leaves that set as soon as its fragment is readable
  ([Queries and `DELETE` omit the seeded rows of an added node that runs and is ready](membership.md#queries-and-delete-omit-the-seeded-rows-of-an-added-node-that-runs-and-is-ready)), and from then on joins wait for it. An unforced removal checks each unstarted node
  that is reachable.
- **Cost and limits:** A statement on an unstarted node waits up to 10 s and then gets `57P03`. A running node that cannot read its
  fragment is removed only by force. Seeded rows are readable before every node knows of the added one, so a cut-off node's range on
  `cutwise_node` can omit them; acknowledged writes are not affected.
- **Tests:** `a_running_unstarted_node_is_removed_only_by_force`, `the_seeded_rows_of_a_joining_node_block_its_removal`,
  `an_unstarted_node_serves_no_rows_that_other_nodes_omit`, `a_join_waits_for_a_cut_off_node_that_is_still_joining`.

## DDL skipped the seeded rows of an unstarted node

- **Found by:** The second independent operator tester, a model.
- **Symptom:** After `ADD PRIMARY KEY`, a seeded node started with a duplicate and a NULL key. A rebuild could discard such rows.
- **Cause:** DDL leaves out unstarted nodes, and a node compared its seed record only with the first catalog that it received.
- **Fix:** It compares the record with every catalog that has it as unstarted, and exits before it uses one that differs. Only the node itself
  marks itself as started, in a change that fails if a table with its rows has changed.
- **Cost:** After such DDL, the node must be seeded or loaded again, as after DDL before its first start.
- **Test:** `an_unstarted_node_refuses_ddl_that_left_out_its_seeded_rows`.

## An empty node of a pair joins a foreign directory (partly open)

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seeds 322000109 and 326000249, one of two nodes has an empty disk, and the other starts on a directory of another
  installation with the same credentials. The empty node then lacks the tables, also after the right disk has returned to the other.
- **Cause:** From the trace: without `cluster_id`, an empty node joins a neighbour that reaches half of its voters. With two voters, each
  directory does that alone. This is a rest of K8.
- **Fix:** One of two voters does not count itself if its directory contradicts its own files: the catalog has another genesis fingerprint,
  and lacks a table of `schema.sql`. The empty node then waits and logs the remedies. A `cluster_id` in either topology file overrides this.
- **What remains, and why:** Let X and Y be installations of the pair A, B from the same files and credentials. In run 1, both nodes of Y
  stop, B loses its disk, and both start. In run 2, B of X loses its disk, and A starts on that same directory of Y. Every file of both
  machines is equal in the two runs, so every algorithm acts alike in them. Run 1 is a power loss with one lost disk, after which B must
  fetch its rows by itself (`one_empty_disk_needs_no_cluster_id_after_a_blackout`). So B also joins Y in run 2.
  The manual's replacement procedure supplies `cluster_id` and is not affected. The simulation's foreign installation has an empty
  `schema.sql`, so it does not reach this case.
- **Rejected:** Requiring a majority, which stops run 1 until an operator edits a file. Comparing the fingerprint alone, which can also
  differ after an upgrade or an edited topology file. So a foreign directory that has all the initial table names is still joined,
  although its other files may have differed.
- **Cost:** If `schema.sql` was edited to name a table that the pair lacks, run 1 needs `cluster_id`.
- **Tests:** `empty_node_of_a_pair_does_not_join_a_directory_of_another_schema`, and
  `known_bug_empty_node_of_a_pair_joins_an_installation_with_the_same_files`.

## A voter reported ready before it could vote

- **Found by:** The independent partitions tester, a model.
- **Symptom:** A partition just after all nodes were ready left the majority unable to run DDL.
- **Cause:** Readiness ignored the recovery of the vote, which needs more voters than a commit.
- **Fix:** `/health/ready` gives 503 on a voter that reaches enough others to recover and has not done so. One that cannot recover
  stays ready, because it takes reads and writes.
- **Test:** `restarted_voters_can_vote_once_they_report_so`.
- **Cost:** A restarted voter reports ready later.

## An edited topology file made a node run as another node

- **Found by:** The independent procedures tester, a model.
- **Symptom:** With a node inserted in the middle of the file, s003 answered `current_node()` with `s004`.
- **Cause:** The index came from the file, and everything else from the stored catalog.
- **Fix:** The stored catalog gives the index, unless the file lists that index as a former one of the same node.
  `catalog-identity` also records the name, so another node refuses the directory.
- **Test:** `node_keeps_its_index_with_a_reordered_topology_file`.
- **Cost:** A node refuses another node's directory.

## Key revocation in the documented order left a neighbour unready

- **Found by:** The independent procedures tester, a model.
- **Symptom:** The last restarted neighbour refused writes until the revoked node had restarted.
- **Cause:** The manual restarted the neighbours first, which cuts off a node that still has its old key. A restarted home must
  poll every listed replica, because its own disk may be old.
- **Fix:** A node reads its key files every 2 s, and its links use a new key of the same authority at once. So any order works once the files
  are copied. A first fix only changed the manual's order. Letting the home skip a replica was rejected, since that could lose acknowledged writes.
- **Cost and limits:** Four small reads every 2 s. Clients get the new certificate, and the node the revocation list, at its restart.
- **Test:** `a_running_node_connects_with_the_key_that_replaces_its_revoked_one`.

## A seeded replica restored rows that violate an added key

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** A seeded home exited after `ADD PRIMARY KEY`. Started with an empty directory, it restored the keys 1, 1 and NULL from its
  seeded replica.
- **Cause:** Only the seed record on the home's disk was compared with the catalog, and never the rows.
- **Fix:** A node validates the keys of its rows before it marks itself as started, in a change that fails if those tables have changed. A
  restarted voter no longer marks an absent node as started, except [after an upgrade](backups-and-upgrades.md#after-an-upgrade-queries-omitted-seeded-rows-that-a-joining-node-had-served).
- **Cost:** One scan of the seeded keys at a join. A node with a violation must be removed and added again.
- **Test:** `seeded_rows_of_a_replica_join_only_if_they_satisfy_an_added_key` failed before the fix.

## Queries and `DELETE` omit the seeded rows of an added node that runs and is ready

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer, and an acknowledged `DELETE` without effect. **Takes:** an ordinary fault: any other node is off. **Promises:** B3, B4, L10, O2, and "Queries leave it out until it starts" (docs/operations.md).
- **Trigger:** add s005, seed it with 3 rows, and start it while s002 is off.
- **Expected:** its rows, or a refusal.
- **Actual:** s005 counts 3 rows, and s000 then counts 0. `DELETE ... WHERE cutwise_node = 's005' AND id = 1` succeeds on s000, and that row appears when s002 returns.
  `/health/ready` is 200 on s005 while it refuses writes. 2 of 2 runs; the control passes.
- **Cause:** `finish_joining` (crates/engine/src/membership/mod.rs) proposes `MarkStarted` only if every node is reachable, and `list_homes` assumes that an unstarted node has no rows.
  The readiness handler does not check `is_joining`. It is not operations-1: this node has the real catalog.
- **Same mistake (from reading):** `UPDATE`, `ADD PRIMARY KEY` and a table rebuild miss those rows. A leaving node is ready too.
- **Fix:** The node proposes `MarkStarted` as soon as its fragment is readable. A joining, leaving or removed node is not ready.
- **Test:** `queries_wait_for_the_seeded_rows_of_an_added_node_while_another_node_is_off`. The script passes.
- **Cost:** Queries that need those rows wait, and then fail with `57P03`.

## Nodes with different `schema.sql` files form one cluster

Found by the independent operations tester, a model.

- **Showed:** on a new ring of 8, four nodes had the tables in another order. All served, and rows appeared in the wrong table.
- **Cause:** each voter starts its Raft log from its own genesis, with the same first entry, so Raft saw equal logs.
- **Fix:** appends and requests for votes carry the genesis fingerprint of the sender's log. A voter whose log has only the first entry declines
  another fingerprint. Recovery discards such a log if the node's files have changed, so a restart with corrected files suffices.
- **Test:** `voters_with_different_initial_schemas_serve_at_most_one_of_them`.
- **Cost:** a wire format change. A new cluster needs more than a bare majority of voters with equal files: a tester saw a ring of 5 with two odd files wait until both were corrected. A cluster that already diverged is not detected.
