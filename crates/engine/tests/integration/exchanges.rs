//! Compares each exchange, its caches and its failover with the same queries on a single node.

use std::time::Duration;

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_engine::TestCluster;
use cutwise_query::QueryRecord;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};
use tokio::time::sleep;

const NODE_COUNT: u16 = 20;
const COORDINATOR: NodeId = NodeId(0);
const REGISTRY_HOME: u16 = 11;
const SCHEMA: &str = "
    CREATE TABLE parts (part BIGINT, weight BIGINT);
    CREATE TABLE uses (part BIGINT, amount BIGINT);
    CREATE TABLE registry (part BIGINT, class BIGINT) WITH (nodes = 's011');";
const JOIN: &str =
    "SELECT weight % 3, count(*), sum(amount) FROM uses JOIN parts USING (part) GROUP BY 1";
const GROUPS: &str = "SELECT count(*), max(total), sum(total * total)
    FROM (SELECT sum(amount) AS total FROM uses GROUP BY part) AS totals";
const LOOKUP: &str =
    "SELECT class, count(*), sum(amount) FROM uses JOIN registry USING (part) GROUP BY 1";

struct Pair {
    mesh: TestCluster,
    /// Holds all rows on one node.
    oracle: TestCluster,
}

impl Pair {
    /// Gives each node 1,000 sparse keys, of which it shares ten with the next node.
    async fn start() -> Self {
        let node_count = usize::from(NODE_COUNT);
        let links: Vec<_> = (0..node_count)
            .flat_map(|node| [1, 2].map(|step| (node, (node + step) % node_count)))
            .collect();
        let mesh = TestCluster::start(Topology::from_pairs(node_count, &links).unwrap(), SCHEMA, 1)
            .await
            .unwrap();
        let oracle_topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
        let oracle =
            TestCluster::start(oracle_topology, &SCHEMA.replace("s011", "s000"), 1).await.unwrap();
        let pair = Self { mesh, oracle };
        for node in 0..NODE_COUNT {
            let first = u32::from(node) * 1000;
            let select_rows = |row_count: u32, modulus: u32| {
                format!(
                    "SELECT i * i * i * 7919 % 1000000000039, i * i % {modulus} FROM generate_series({first}::bigint, {}) AS i",
                    first + row_count - 1
                )
            };
            pair.write(node, &format!("INSERT INTO parts {}", select_rows(1000, 1009))).await;
            pair.write(node, &format!("INSERT INTO uses {}", select_rows(1010, 100_003))).await;
            pair.write(REGISTRY_HOME, &format!("INSERT INTO registry {}", select_rows(1000, 7)))
                .await;
        }
        pair
    }

    async fn write(&self, node: u16, statement: &str) {
        let statement = format!("SET cutwise.scope = 'local'; {statement}");
        self.mesh.run_sql(NodeId(node), &statement).await.unwrap();
        self.oracle.run_sql(NodeId(0), &statement).await.unwrap();
    }

    /// Asserts that `query` has the oracle's rows, and returns its record.
    async fn check_query(&self, query: &str) -> QueryRecord {
        let oracle_query = format!("SET cutwise.scope = 'local'; {query}");
        let mut expected =
            self.oracle.run_sql(NodeId(0), &oracle_query).await.unwrap().format_rows();
        let query = format!("SET cutwise.eager_setup = on; {query}");
        let mut actual = self.mesh.run_sql(COORDINATOR, &query).await.unwrap().format_rows();
        expected.sort();
        actual.sort();
        assert_eq!(actual, expected, "{query}");
        self.mesh.get_node(COORDINATOR).unwrap().executor.list_queries().remove(0)
    }

    async fn check_keyed_queries(&self) {
        let record = self.check_query(JOIN).await;
        assert!(has_exchange(&record, |kind| matches!(kind, ExchangeKind::ToHolders { .. })));
        let record = self.check_query(GROUPS).await;
        assert!(has_exchange(&record, |kind| matches!(kind, ExchangeKind::ToOwner { .. })));
    }

    /// Returns the bytes that all links carry while `query` runs.
    async fn measure_bytes(&self, query: &str) -> u64 {
        let count_bytes = || -> u64 {
            let nodes = (0..NODE_COUNT).filter_map(|node| self.mesh.get_node(NodeId(node)));
            nodes
                .flat_map(|node| node.mesh.list_link_statistics())
                .map(|link| link.sent_bytes)
                .sum()
        };
        let start_bytes = count_bytes();
        self.check_query(query).await;
        count_bytes() - start_bytes
    }

    /// Returns the bytes of a join that builds an index of the keys of `JOIN`, under another expression.
    async fn measure_build(&self) -> u64 {
        let condition = "ON coalesce(uses.part, 0) = coalesce(parts.part, 0)";
        let byte_count = self.measure_bytes(&JOIN.replace("USING (part)", condition)).await;
        sleep(Duration::from_secs(2)).await;
        byte_count
    }

    fn count_running_ranks(&self) -> usize {
        let nodes = (0..NODE_COUNT).filter_map(|node| self.mesh.get_node(NodeId(node)));
        nodes.map(|node| node.executor.count_running_ranks()).sum()
    }
}

fn has_operator(record: &QueryRecord, predicate: impl Fn(&Plan) -> bool) -> bool {
    record.planned.as_ref().unwrap().plan.root.contains_operator(&predicate)
}

fn has_exchange(record: &QueryRecord, predicate: impl Fn(&ExchangeKind) -> bool) -> bool {
    has_operator(
        record,
        |plan| matches!(plan, Plan::Exchange(exchange) if predicate(&exchange.kind)),
    )
}

#[tokio::test(start_paused = true)]
async fn keys_that_become_shared_join_before_and_after_the_next_epoch() {
    let pair = Pair::start().await;
    pair.check_keyed_queries().await;
    let writes = [
        (9, "INSERT INTO uses VALUES (7919, 5)"),
        (4, "INSERT INTO uses VALUES (-1, 6), (NULL, 7)"),
        (15, "INSERT INTO parts VALUES (-1, 1); INSERT INTO uses VALUES (-1, 8), (NULL, 9)"),
        (9, "DELETE FROM uses WHERE part = 7919 AND amount = 5"),
        (4, "UPDATE uses SET part = 7919 WHERE part = -1 AND amount = 6"),
    ];
    for (node, statement) in writes {
        pair.write(node, statement).await;
        pair.check_keyed_queries().await;
        sleep(Duration::from_secs(12)).await;
        pair.check_keyed_queries().await;
    }
}

#[tokio::test(start_paused = true)]
async fn key_and_null_that_every_node_holds_are_counted_once() {
    let pair = Pair::start().await;
    pair.check_keyed_queries().await;
    for node in 0..NODE_COUNT {
        pair.write(node, "INSERT INTO uses VALUES (-1, 3), (NULL, 4); INSERT INTO parts VALUES (-1, 1), (NULL, 2)").await;
    }
    pair.check_keyed_queries().await;
    sleep(Duration::from_secs(12)).await;
    pair.check_keyed_queries().await;
}

#[tokio::test(start_paused = true)]
async fn dangling_key_on_every_node_joins_once_it_gains_a_match() {
    let pair = Pair::start().await;
    for node in 1..NODE_COUNT {
        pair.write(node, "INSERT INTO uses VALUES (-1, 3), (-2, 4)").await;
    }
    pair.check_keyed_queries().await;
    for (node, part) in [(0, -1), (7, -2)] {
        pair.write(node, &format!("INSERT INTO parts VALUES ({part}, 1)")).await;
        pair.check_keyed_queries().await;
        sleep(Duration::from_secs(12)).await;
        pair.check_keyed_queries().await;
    }
}

#[tokio::test(start_paused = true)]
async fn failover_and_restart_reuse_the_epoch() {
    let pair = Pair::start().await;
    sleep(Duration::from_secs(20)).await;
    let build_bytes = pair.measure_build().await;
    pair.write(7, "INSERT INTO uses VALUES (7919, 5)").await;
    pair.mesh.crash_node(NodeId(7));
    let query_bytes = pair.measure_bytes(JOIN).await;
    assert!(query_bytes < build_bytes / 2, "{query_bytes} bytes, {build_bytes} to build");
    pair.mesh.start_node(NodeId(7)).await.unwrap();
    pair.mesh.wait_until_ready().await;
    let query_bytes = pair.measure_bytes(JOIN).await;
    assert!(query_bytes < build_bytes / 2, "{query_bytes} bytes, {build_bytes} to build");
}

#[tokio::test(start_paused = true)]
async fn node_that_was_cut_off_with_pending_keys_causes_no_new_build() {
    for node in [COORDINATOR.0, 7] {
        let pair = Pair::start().await;
        sleep(Duration::from_secs(20)).await;
        let build_bytes = pair.measure_build().await;
        pair.write(node, "INSERT INTO uses VALUES (-1, 5)").await;
        pair.mesh.network.isolate_node(NodeId(node));
        for part in -6..-1 {
            pair.write(15, &format!("INSERT INTO uses VALUES ({part}, 5)")).await;
            sleep(Duration::from_secs(12)).await;
        }
        pair.mesh.network.reconnect_node(NodeId(node));
        pair.mesh.wait_until_ready().await;
        sleep(Duration::from_secs(20)).await;
        let query_bytes = pair.measure_bytes(JOIN).await;
        assert!(query_bytes < build_bytes / 2, "node {node}: {query_bytes} of {build_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn restart_costs_no_attempt_and_a_silent_crash_only_its_detection() {
    let pair = Pair::start().await;
    pair.check_query(JOIN).await;
    pair.mesh.start_node(NodeId(5)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(pair.check_query(JOIN).await.measurements.attempt_count, 1);
    pair.mesh.network.isolate_node(NodeId(6));
    let start_time = tokio::time::Instant::now();
    pair.check_query(JOIN).await;
    assert!(start_time.elapsed() < Duration::from_millis(1400), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn slices_follow_the_registry_without_crossing_the_mesh_again() {
    // Prepared slices serve neither an expression nor a subset of the columns, so the first query fills its own.
    const LOOKUP: &str = "SELECT class, count(*), sum(amount)
        FROM uses JOIN registry ON coalesce(uses.part, 0) = registry.part GROUP BY 1";
    let pair = Pair::start().await;
    pair.write(REGISTRY_HOME, "ALTER TABLE registry ADD COLUMN note TEXT").await;
    sleep(Duration::from_secs(20)).await;
    let first_bytes = pair.measure_bytes(LOOKUP).await;
    let writes = [
        (REGISTRY_HOME, "UPDATE registry SET class = 9 WHERE part = 7919"),
        (3, "INSERT INTO uses VALUES (-5, 1), (7919, 2), (NULL, 3)"),
        (REGISTRY_HOME, "INSERT INTO registry VALUES (-5, 10), (-5, 10), (NULL, 11)"),
        (REGISTRY_HOME, "DELETE FROM registry WHERE part IN (-5, 7919)"),
    ];
    for (node, statement) in writes {
        pair.write(node, statement).await;
        let bytes = pair.measure_bytes(LOOKUP).await;
        assert!(bytes < first_bytes / 5, "{statement}: {bytes} bytes, {first_bytes} to fill");
    }
    pair.write(REGISTRY_HOME, "DELETE FROM registry WHERE class = 1").await;
    assert!(has_operator(&pair.check_query(LOOKUP).await, |plan| matches!(plan, Plan::Lookup(_))));
    pair.write(REGISTRY_HOME, "INSERT INTO registry VALUES (7919, 12)").await;
    pair.mesh.crash_node(NodeId(REGISTRY_HOME));
    let failover_bytes = pair.measure_bytes(LOOKUP).await;
    assert!(failover_bytes < first_bytes / 2, "{failover_bytes} bytes, {first_bytes} to fill");
}

#[tokio::test(start_paused = true)]
async fn replica_refills_slices_that_missed_an_update() {
    let pair = Pair::start().await;
    pair.check_query(LOOKUP).await;
    pair.write(REGISTRY_HOME, "UPDATE registry SET class = 9 WHERE part = 7919").await;
    pair.mesh.crash_node(NodeId(REGISTRY_HOME));
    assert!(has_operator(&pair.check_query(LOOKUP).await, |plan| matches!(plan, Plan::Lookup(_))));
}

#[tokio::test(start_paused = true)]
async fn rolled_back_writes_leave_nothing_in_slices_or_indexes() {
    let pair = Pair::start().await;
    pair.check_keyed_queries().await;
    let transaction = format!(
        "BEGIN; UPDATE registry SET class = 99 WHERE part < 1000000;
         DELETE FROM uses WHERE cutwise_node = current_node() AND amount % 2 = 0;
         {LOOKUP}; {JOIN}; {GROUPS}; ROLLBACK"
    );
    pair.mesh.run_sql(NodeId(REGISTRY_HOME), &transaction).await.unwrap();
    pair.write(2, "INSERT INTO uses SELECT i * i * i * 7919 % 1000000000039, 1 FROM generate_series(11000::bigint, 11100) AS i").await;
    pair.check_query(LOOKUP).await;
    pair.check_keyed_queries().await;
}

#[tokio::test(start_paused = true)]
async fn a_partly_cached_slice_is_fetched_from_a_home_with_uncommitted_writes() {
    let pair = Pair::start().await;
    pair.check_query(LOOKUP).await;
    pair.write(3, "INSERT INTO uses VALUES (7919, 2)").await;
    let transaction = format!(
        "SET statement_timeout = '5s'; BEGIN; UPDATE registry SET class = 99 WHERE part = 7919; {LOOKUP}"
    );
    pair.mesh.run_sql(NodeId(REGISTRY_HOME), &transaction).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn results_of_many_chunks_merge_and_concatenate() {
    let pair = Pair::start().await;
    pair.check_query("SELECT amount % 3000, count(*), min(part) FROM uses GROUP BY 1").await;
    pair.check_query("SELECT part, amount FROM uses").await;
    pair.check_query("SELECT part FROM registry").await;
    let record = pair.check_query("SELECT part, sum(amount) FROM uses GROUP BY part").await;
    let is_streamed =
        |kind: &ExchangeKind| matches!(kind, ExchangeKind::Reduce { is_streamed: true, .. });
    assert!(has_exchange(&record, is_streamed));
}

#[tokio::test(start_paused = true)]
async fn refused_and_cancelled_queries_leave_no_rank_running() {
    let pair = Pair::start().await;
    let queries = [
        ("SET cutwise.max_query_time = '200ms'", SqlState::LIMIT_EXCEEDED),
        ("SET statement_timeout = '150ms'", SqlState::CANCELLED),
    ];
    for (setting, expected_state) in queries {
        let query =
            format!("{setting}; SELECT md5(part::text), md5(amount::text), part, amount FROM uses");
        let error = pair.mesh.run_sql(COORDINATOR, &query).await.err().unwrap();
        assert_eq!(error.state, expected_state, "{error}");
        sleep(Duration::from_secs(1)).await;
        assert_eq!(pair.count_running_ranks(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn answers_stay_exact_when_speculation_stops_and_resumes() {
    let pair = Pair::start().await;
    pair.check_keyed_queries().await;
    for node in 3..7 {
        pair.write(node, "INSERT INTO uses VALUES (7919, 5)").await;
        pair.check_keyed_queries().await;
    }
    sleep(Duration::from_secs(12)).await;
    pair.check_keyed_queries().await;
    pair.check_keyed_queries().await;
}

#[tokio::test(start_paused = true)]
async fn guessed_size_above_the_budget_is_measured_before_it_is_sent_or_refused() {
    let pair = Pair::start().await;
    for node in 0..NODE_COUNT {
        let statement = format!(
            "INSERT INTO uses SELECT (i + {node}) * i * i * 7919 % 1000000000039, i
             FROM generate_series(1::bigint, 40000) AS i"
        );
        pair.mesh.run_sql(NodeId(node), &statement).await.unwrap();
    }
    pair.mesh.run_sql(COORDINATOR, "ANALYZE").await.unwrap();
    let query =
        "SET cutwise.max_query_time = '200ms'; SELECT count(DISTINCT part * 3 + amount) FROM uses";
    let error = pair.mesh.run_sql(COORDINATOR, query).await.err().unwrap();
    assert_eq!(error.state, SqlState::LIMIT_EXCEEDED, "{error}");
    assert!(error.message.contains("-link cut"), "{error}");
    let records = pair.mesh.get_node(COORDINATOR).unwrap().executor.list_queries();
    assert!(records[0].measurements.attempt_count <= 2, "{:?}", records[0].measurements);
    let selective_query = format!("{query} WHERE length(amount::text) < 0");
    let result = pair.mesh.run_sql(COORDINATOR, &selective_query).await.unwrap();
    assert_eq!(result.format_rows(), ["0"]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_transfer_sends_only_its_changed_chunks() {
    let pair = Pair::start().await;
    sleep(Duration::from_secs(20)).await;
    let query = "SET cutwise.tree_packing = off; SELECT part, class FROM registry";
    let first_bytes = pair.measure_bytes(query).await;
    // Equally short routes take turns.
    for _ in 0..20 {
        pair.check_query(query).await;
    }
    pair.write(REGISTRY_HOME, "INSERT INTO registry VALUES (500000000000, 1)").await;
    let patch_bytes = pair.measure_bytes(query).await;
    assert!(patch_bytes < first_bytes / 4, "{patch_bytes} of {first_bytes} bytes");
    let uncached_bytes =
        pair.measure_bytes(&format!("SET cutwise.content_cache = off; {query}")).await;
    assert!(uncached_bytes > 3 * patch_bytes, "{uncached_bytes} bytes");
    // The neighbours still take the coordinator to have the chunks.
    pair.mesh.start_node(COORDINATOR).await.unwrap();
    pair.mesh.wait_until_ready().await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(pair.check_query(query).await.measurements.attempt_count, 1);
}

#[tokio::test(start_paused = true)]
async fn merged_chunks_do_not_depend_on_arrival_times() {
    let topology = Topology::from_pairs(5, &[(0, 1), (1, 2), (1, 3), (1, 4)]).unwrap();
    let schema = "CREATE TABLE uses (part BIGINT, amount BIGINT)";
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    for node in 2..5 {
        let insert = format!(
            "INSERT INTO uses SELECT i * {node}, i * i * i % 1000003 FROM generate_series(1::bigint, 30000) AS i"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    let measure_merged_bytes = async || {
        let count_bytes =
            || cluster.get_node(NodeId(1)).unwrap().mesh.list_link_statistics()[0].sent_bytes;
        let start_bytes = count_bytes();
        let query =
            "SET cutwise.placement_search = off; SELECT part + 1, sum(amount) FROM uses GROUP BY 1";
        cluster.run_sql(COORDINATOR, query).await.unwrap();
        count_bytes() - start_bytes
    };
    let first_bytes = measure_merged_bytes().await;
    cluster.network.add_delay(NodeId(3), NodeId(1), Duration::from_millis(40));
    let second_bytes = measure_merged_bytes().await;
    println!("{second_bytes} of {first_bytes} bytes");
    assert!(second_bytes < first_bytes / 4, "{second_bytes} of {first_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_stage_output_is_patched_after_an_insert_and_computed_again_after_a_delete() {
    let pair = Pair::start().await;
    let query = "SELECT amount % 5, count(*), sum(amount), min(part) FROM uses GROUP BY 1";
    let setting = "SET cutwise.content_cache = 'all'";
    pair.check_query(&format!("{setting}; {query}")).await;
    for (statement, expected_count) in [
        ("INSERT INTO uses VALUES (-1, 7), (NULL, NULL)", NODE_COUNT),
        ("UPDATE uses SET amount = 8 WHERE part = -1", NODE_COUNT - 1),
        ("DELETE FROM uses WHERE part = -1", NODE_COUNT - 1),
    ] {
        pair.write(3, statement).await;
        pair.mesh
            .run_sql(COORDINATOR, &format!("{setting}; EXPLAIN ANALYZE {query}"))
            .await
            .unwrap();
        let record = pair.mesh.get_node(COORDINATOR).unwrap().executor.list_queries().remove(0);
        let trace = record.recorder.unwrap().get_trace().unwrap();
        let (_, scan) = trace.get_last_attempt().unwrap().stages.last_key_value().unwrap();
        assert_eq!(scan.reused_count, u32::from(expected_count), "{statement}");
        pair.check_query(&format!("{setting}; {query}")).await;
        pair.check_query(&format!("{setting}; {JOIN}")).await;
    }
}
