# Journal

Why the system is as it is. An entry describes the commit that it was written for, and may be
outdated; [the manual](../README.md#documentation) describes today's product.
`scripts/index_journal.py` generates this page.

## Measurements

Whole runs, with their methods and where the time went.

- [baseline](measurements/baseline.md): The baseline
- [compatibility](measurements/compatibility.md): Compatibility with earlier releases, and the manual's commands
- [correctness-cost](measurements/correctness-cost.md): What the correctness fixes cost on the path of every query and write
- [earlier-benchmarks](measurements/earlier-benchmarks.md): Benchmarks and tests of earlier commits
- [exchange-targets](measurements/exchange-targets.md): The targets of the exchanges, on new seeds
- [full-size-final](measurements/full-size-final.md): Full size, on the final design
- [full-size-groups](measurements/full-size-groups.md): Full size with job groups, time windows and per-key kernels
- [full-size-history](measurements/full-size-history.md): The main job on 35 billion rows
- [full-size-runs](measurements/full-size-runs.md): Runs on 640 and 1,000 machines
- [full-size-shuffle](measurements/full-size-shuffle.md): Full size with shuffles, prepared slices and aggregates on codes
- [full-size-storm](measurements/full-size-storm.md): All six scenarios at full size
- [past-runs](measurements/past-runs.md): Past runs
- [peer-comparison](measurements/peer-comparison.md): Comparing first runs with ClickHouse and PostgreSQL
- [peers-with-delay](measurements/peers-with-delay.md): Peers over delayed links, and at full size
- [promise-check](measurements/promise-check.md): Checking the promises on real machines
- [tests-on-old-code](measurements/tests-on-old-code.md): The tests of nine plain-use bugs, on code without their fixes

## Bugs

One page for each invariant, with the symptom, cause, fix and test of each violation.

- [access-control](bugs/access-control.md): Access control
- [backups-and-upgrades](bugs/backups-and-upgrades.md): Backups and upgrades
- [clients](bugs/clients.md): Clients, logs and checkers
- [durability](bugs/durability.md): Durability and replication
- [expiry](bugs/expiry.md): Clocks and row expiry
- [forced-recovery](bugs/forced-recovery.md): Forced recovery
- [loading](bugs/loading.md): Loading and exporting
- [membership](bugs/membership.md): Membership
- [resources](bugs/resources.md): Memory and time
- [rewrites](bugs/rewrites.md): Rewrites and plans
- [schema-changes](bugs/schema-changes.md): Schema changes
- [sql-semantics](bugs/sql-semantics.md): SQL semantics
- [transactions](bugs/transactions.md): Transactions and keys

## Design

One entry for each decision: the problem, the options with their numbers, and what failed.

- [absent-nodes](design/absent-nodes.md): A storm's end without an operator
- [admission-control](design/admission-control.md): Admission and CPU scheduling under overload
- [atomic-ddl](design/atomic-ddl.md): One commit point for DDL and rows
- [batch-encoding](design/batch-encoding.md): Encoding rows for the links
- [bounded-joins](design/bounded-joins.md): Bounded joins on one node
- [bounded-operators](design/bounded-operators.md): Bounded operators
- [burst-routing](design/burst-routing.md): Routing a burst without a scheduler
- [byte-dominated-queries](design/byte-dominated-queries.md): Queries whose bytes dominate
- [catalog-consensus](design/catalog-consensus.md): Consensus for the catalog
- [catalog-queries](design/catalog-queries.md): Answering clients' catalog queries
- [client-protocol](design/client-protocol.md): The PostgreSQL front end
- [cluster-identity](design/cluster-identity.md): Cluster identity
- [cluster-startup](design/cluster-startup.md): Starting 640 nodes on one machine
- [coded-aggregates](design/coded-aggregates.md): Aggregates on stored codes
- [concurrent-transfers](design/concurrent-transfers.md): Transfers that share links
- [content-cache](design/content-cache.md): Keeping finished work
- [control-room](design/control-room.md): Control-room features
- [delegation](design/delegation.md): Delegating pipelines to other copies
- [derived-files](design/derived-files.md): Validating the derived data of operators and inference
- [detours](design/detours.md): Detours and the delay of each hop
- [differential-testing](design/differential-testing.md): Testing against PostgreSQL
- [distributed-writes](design/distributed-writes.md): Writes to several homes
- [early-pings](design/early-pings.md): Pings ahead of periodic writes
- [equal-values](design/equal-values.md): Values that compare equal but differ
- [equivalent-sql](design/equivalent-sql.md): Equivalent SQL
- [exact-sums](design/exact-sums.md): Exact sums in machine words
- [expiry-clock](design/expiry-clock.md): Which clock expires rows
- [exports](design/exports.md): Results of any size
- [expression-evaluation](design/expression-evaluation.md): Expressions: one scalar definition, with kernels that may decline
- [expression-resources](design/expression-resources.md): Memory and cancellation inside expressions
- [first-run-tail](design/first-run-tail.md): The tail of first runs, and bounds for every exchange
- [first-runs](design/first-runs.md): First runs
- [forced-recovery](design/forced-recovery.md): Recovery without silent loss
- [full-size-workload](design/full-size-workload.md): A full-size workload that no machine holds
- [generated-workloads](design/generated-workloads.md): A benchmark that cannot be tuned to
- [grid-backup](design/grid-backup.md): Backup of the grid
- [group-locality](design/group-locality.md): Groups whose key comes from a joined table
- [healing](design/healing.md): Continuing without nodes that stay down
- [holder-index-slices](design/holder-index-slices.md): No limit on private keys
- [holder-index](design/holder-index.md): The holder index
- [infinite-numerics](design/infinite-numerics.md): `extract` of an infinite time
- [job-groups](design/job-groups.md): Groups of jobs
- [job-protocol](design/job-protocol.md): Jobs, retries and overload
- [key-filters](design/key-filters.md): Filters, aggregates and locality as choices of one search
- [key-histories](design/key-histories.md): One key's history
- [key-indexes](design/key-indexes.md): Key indexes
- [key-overlap](design/key-overlap.md): Overlap, references and preparation after a load
- [large-node-summaries](design/large-node-summaries.md): Summaries on the largest nodes
- [large-writes](design/large-writes.md): Large deletions, conflicting updates and sparse segments
- [link-quality](design/link-quality.md): Routes by measured quality
- [link-state-flooding](design/link-state-flooding.md): Flooding link state at start-up
- [link-timing](design/link-timing.md): Timers and failure detection on a shared machine
- [logical-replication](design/logical-replication.md): Replicating row ids instead of files
- [long-outages](design/long-outages.md): Nodes that stay down
- [long-texts](design/long-texts.md): Long texts
- [lookup-failover](design/lookup-failover.md): Lookups after a failover
- [lost-copies](design/lost-copies.md): When a disk lies or every copy is lost
- [marginals-latency](design/marginals-latency.md): The latency of marginals on 640 nodes
- [marginals-sections](design/marginals-sections.md): Marginals on 60 million rows
- [marginals-ties](design/marginals-ties.md): Rounding ties in marginals
- [marginals-wide-tables](design/marginals-wide-tables.md): Wide factor models
- [marginals](design/marginals.md): Marginals: compile once, propagate changes
- [message-pass](design/message-pass.md): The message pass, and joins on many text keys
- [monotonic-reads](design/monotonic-reads.md): Monotonic reads across a home and its candidates
- [most-probable-states](design/most-probable-states.md): Inference on live data
- [narrow-fences](design/narrow-fences.md): Fences that delay only the writes that a query can read
- [new-keys](design/new-keys.md): New keys
- [node-cpu](design/node-cpu.md): CPU time and memory of a node on a shared machine
- [one-key-queries](design/one-key-queries.md): A query of one key still runs on every home
- [open-windows](design/open-windows.md): Windows that end now
- [parallel-aggregates](design/parallel-aggregates.md): One aggregate on several cores
- [peak-latency](design/peak-latency.md): Latency of the reference mix at peak
- [per-key-cliffs](design/per-key-cliffs.md): Queries by key that fell off the one-pass paths
- [per-key-kernels](design/per-key-kernels.md): The largest node's time for each row of a per-key query
- [percentile-narrowing](design/percentile-narrowing.md): Percentiles by rounds of counts
- [percentile-selection](design/percentile-selection.md): Percentiles by selection
- [pin-order](design/pin-order.md): Slow ranks pin first
- [pipelined-appends](design/pipelined-appends.md): Pipelined appends
- [plan-cache](design/plan-cache.md): The plan cache
- [planner-search](design/planner-search.md): One search over decomposition, placement and exchanges
- [privileges](design/privileges.md): Separating writing from administering
- [range-joins](design/range-joins.md): Joins on time
- [regression-tests](design/regression-tests.md): PostgreSQL's regression tests as an oracle
- [reliable-channels](design/reliable-channels.md): Reliable channels
- [repeated-inserts](design/repeated-inserts.md): A client's failover stored a keyed row twice
- [replanning](design/replanning.md): Replanning beside a running attempt
- [replicated-tables](design/replicated-tables.md): Replicated tables
- [resumption](design/resumption.md): A query that keeps its snapshot
- [retained-snapshots](design/retained-snapshots.md): Retained snapshots
- [retry-scheduling](design/retry-scheduling.md): Joins under frequent faults
- [role-leases](design/role-leases.md): A revoked role kept its access behind a partition
- [routed-writes](design/routed-writes.md): Routed writes
- [row-order](design/row-order.md): Row order
- [scan-kernels](design/scan-kernels.md): Scan kernels
- [segment-partials](design/segment-partials.md): Reusing partial aggregates of segments
- [sessions](design/sessions.md): Transactions are buffered on the connected node
- [shared-keys](design/shared-keys.md): Computing by keys that have moved
- [shared-runs](design/shared-runs.md): Identical statements run once
- [shuffle](design/shuffle.md): One exchange by key, to all nodes
- [silent-differences](design/silent-differences.md): Removing silent differences from PostgreSQL
- [simulation](design/simulation.md): Simulating whole nodes
- [sizing-pass](design/sizing-pass.md): Planning on measured sizes
- [slow-links](design/slow-links.md): Links that are slower than configured
- [small-query-trips](design/small-query-trips.md): The trips of a small query
- [sql-front-end](design/sql-front-end.md): Own binder and operators instead of DataFusion
- [stages](design/stages.md): Stages, streaming and orphaned ranks
- [stale-catalogs](design/stale-catalogs.md): Nodes with a stale catalog
- [statistics-sample](design/statistics-sample.md): A row sample as the statistics
- [stored-summaries](design/stored-summaries.md): Stored summaries
- [storm-load](design/storm-load.md): Why the storm refused most queries
- [structure](design/structure.md): The engine's structure, and what the redesign deleted
- [subquery-lowering](design/subquery-lowering.md): Lowering subqueries and grouping sets
- [text-keys](design/text-keys.md): Text keys and large key tables
- [time-order](design/time-order.md): Operators that use the time order
- [time-ordered-segments](design/time-ordered-segments.md): Time-ordered segments
- [topology-deltas](design/topology-deltas.md): Topology changes as deltas
- [traces](design/traces.md): Tracing every query
- [tree-packing](design/tree-packing.md): Tree packing
- [value-distributions](design/value-distributions.md): Value distributions and message sizes
- [vectorized-expressions](design/vectorized-expressions.md): Vectorized expressions
- [voter-outages](design/voter-outages.md): Reading replicas without a majority of the voters
- [workload-oracle](design/workload-oracle.md): The benchmark's oracle
- [write-confirmation](design/write-confirmation.md): How a write is confirmed
