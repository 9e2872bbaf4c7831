//! The sizing pass, feedback between queries, and the limits that stop a mispredicted plan.

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};

use crate::harness::build_ring;

const SCHEMA: &str = "
    CREATE TABLE bills (customer BIGINT, status BIGINT, amount BIGINT) WITH (nodes = 's001');
    CREATE TABLE visits (customer BIGINT, status BIGINT, amount BIGINT) WITH (nodes = 's002');
    CREATE TABLE calls (status BIGINT, amount BIGINT);";

/// Nearly all bills have status 0 and nearly no visit does, but both have 1,000 statuses. The statistics
/// tell that for the column, but not for an expression over it.
async fn start_loaded_cluster() -> TestCluster {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    for (node, table, status) in [(1, "bills", 0), (2, "visits", 1)] {
        let sql = format!(
            "INSERT INTO {table} SELECT i * i * 7919 % 1000000000039,
                 CASE WHEN i < 1000 THEN i ELSE {status} END, i * i % 999983
             FROM generate_series(0::bigint, 39999) i"
        );
        cluster.run_sql(NodeId(node), &sql).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    cluster
}

/// Returns the rows of the last statement of `sql`, and its attempts.
async fn run_query(cluster: &TestCluster, sql: &str) -> (String, u32) {
    let rows = cluster.run_sql(NodeId(0), sql).await.unwrap().format_rows();
    let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
    (rows.join("\n"), records[0].measurements.attempt_count)
}

#[tokio::test(start_paused = true)]
async fn skewed_columns_need_no_second_attempt() {
    let cluster = start_loaded_cluster().await;
    for predicate in
        ["b.status < 1 AND v.status BETWEEN 2 AND 500", "b.status = 0 AND v.status IN (2, 3, 4)"]
    {
        let sql = format!(
            "SELECT count(*) FROM bills b JOIN visits v USING (customer) WHERE {predicate}"
        );
        assert_eq!(run_query(&cluster, &sql).await, ("0".into(), 1), "{predicate}");
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_guess_costs_one_attempt_and_only_the_first_query_of_its_shape() {
    let cluster = start_loaded_cluster().await;
    let build_query = |limit: u32| {
        format!(
            "SELECT count(*) FROM bills b JOIN visits v USING (customer)
             WHERE b.status + 1 < 2 AND v.status + 1 BETWEEN 3 AND {limit}"
        )
    };
    let explain = format!("SET cutwise.shape_feedback = off; EXPLAIN ANALYZE {}", build_query(500));
    for _ in 0..2 {
        let (text, attempt_count) = run_query(&cluster, &explain).await;
        assert_eq!(attempt_count, 2, "{text}");
        for expected in [
            "Attempt 1: measured sizes led",
            "had 39001 rows",
            "Sizing pass",
            "Attempt 2: finished",
        ] {
            assert!(text.contains(expected), "{text}");
        }
    }
    for (limit, expected_count) in [(500, 2), (510, 1), (490, 1)] {
        assert_eq!(run_query(&cluster, &build_query(limit)).await, ("0".into(), expected_count));
    }
}

#[tokio::test(start_paused = true)]
async fn sizing_pass_replaces_a_slow_plan_that_overestimates_a_filter() {
    let cluster = start_loaded_cluster().await;
    let query = "SELECT count(*) FROM bills b JOIN visits v USING (customer)
        WHERE b.status + 1 <> 1 AND v.status + 1 <= 600";
    let mut byte_counts = Vec::new();
    for (value, attempt_count) in [("off", 1), ("on", 2)] {
        let settings =
            format!("SET cutwise.sizing_pass = {value}; SET cutwise.shape_feedback = off");
        assert_eq!(
            run_query(&cluster, &format!("{settings}; {query}")).await,
            ("599".into(), attempt_count)
        );
        run_query(&cluster, &format!("{settings}; EXPLAIN ANALYZE {query}")).await;
        let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
        byte_counts.push(records[0].measurements.total_bytes);
    }
    assert!(10 * byte_counts[1] < byte_counts[0], "{byte_counts:?}");

    assert_eq!(run_query(&cluster, query).await, ("599".into(), 2));
    assert_eq!(run_query(&cluster, &query.replace("600", "290")).await, ("289".into(), 1));
}

#[tokio::test(start_paused = true)]
async fn join_with_too_many_pairs_is_refused_by_name_unless_it_stops_early() {
    let cluster = start_loaded_cluster().await;
    let join = "FROM bills a JOIN bills b USING (status) WHERE (a.amount + b.amount) % 7 = 3";
    let setting = "SET cutwise.max_query_time = '2s'";
    let sql = format!("{setting}; SELECT count(*) {join}");
    let error = cluster.run_sql(NodeId(0), &sql).await.map(drop).unwrap_err();
    assert_eq!(error.state, SqlState::LIMIT_EXCEEDED);
    assert!(error.message.contains("[bills.status#") && error.message.contains("s001"), "{error}");
    let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
    assert_eq!(records[0].measurements.attempt_count, 1);

    let sql = format!("{setting}; SELECT EXISTS (SELECT {join})");
    assert_eq!(run_query(&cluster, &sql).await.0, "t");
}

#[tokio::test(start_paused = true)]
async fn explain_shows_the_plan_of_a_refused_query() {
    let cluster = start_loaded_cluster().await;
    let query = "SELECT count(*) FROM bills JOIN visits USING (customer)";
    let setting = "SET cutwise.max_query_time = '10ms'";
    let error =
        cluster.run_sql(NodeId(0), &format!("{setting}; {query}")).await.map(drop).unwrap_err();
    assert_eq!(error.state, SqlState::LIMIT_EXCEEDED);
    assert!(error.message.contains("bills.customer#"), "{error}");
    let (text, _) = run_query(&cluster, &format!("{setting}; EXPLAIN {query}")).await;
    assert!(text.contains("Scan visits") && text.contains("Refused: the cheapest plan"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn lookup_of_a_frequent_key_is_stopped_and_replaced() {
    let cluster = start_loaded_cluster().await;
    for node in 0..4 {
        let sql = format!(
            "INSERT INTO calls SELECT CASE WHEN i = 0 THEN 0 ELSE 1 + {node} END, i * i * i % 999983
             FROM generate_series(0::bigint, 2999) i"
        );
        cluster.run_sql(NodeId(node), &sql).await.unwrap();
    }
    let query = "SELECT count(*) FROM calls c JOIN bills b USING (status)
        WHERE (c.amount + b.customer) % 7 = 3";
    let setting = "SET cutwise.semijoin_reduction = off";
    let (text, _) = run_query(&cluster, &format!("ANALYZE; {setting}; EXPLAIN {query}")).await;
    assert!(text.contains("Lookup"), "{text}");
    let explain = &format!("{setting}; EXPLAIN ANALYZE {query}");
    let (text, attempt_count) = run_query(&cluster, explain).await;
    assert!(!text.contains("Lookup [") && attempt_count == 2, "{text}");
    assert_eq!(run_query(&cluster, explain).await.1, 1);
}

/// No statistic tells that the meters of four feeders are on two of twelve nodes, behind one link.
#[tokio::test(start_paused = true)]
async fn reduce_whose_bytes_all_cross_one_link_is_replaced() {
    let links = Vec::from_iter((1..12).map(|node| (if node == 11 { 10 } else { 0 }, node)));
    let schema = "CREATE TABLE registry (meter BIGINT, feeder BIGINT) WITH (nodes = 's000');
        CREATE TABLE readings (meter BIGINT, step BIGINT, energy BIGINT)";
    let topology = Topology::from_pairs(12, &links).unwrap();
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    let registry = "INSERT INTO registry SELECT i, i / 2 FROM generate_series(0, 47) i";
    cluster.run_sql(NodeId(0), registry).await.unwrap();
    for node in 0..12 {
        // A tenth of the readings of a node's first meter are on another node.
        let (first, other_first) = (4 * node, 4 * (node ^ 1));
        let sql = format!(
            "INSERT INTO readings
             SELECT CASE WHEN i = 0 AND step % 10 = 1 THEN {other_first} ELSE {first} + i END,
                 step, step * step * (i + 7) % 999983
             FROM generate_series(0, 3) i, generate_series(0::bigint, 29999) step"
        );
        cluster.run_sql(NodeId(node), &sql).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    let query = "SELECT feeder, count(*), max(energy) > 0 FROM (
            SELECT feeder, step, sum(energy) AS energy FROM readings JOIN registry USING (meter)
            WHERE feeder IN (20, 21, 22, 23) GROUP BY 1, 2) totals
        GROUP BY 1 ORDER BY 1";
    let explain = format!("SET cutwise.shape_feedback = off; EXPLAIN ANALYZE {query}");
    let (text, attempt_count) = run_query(&cluster, &explain).await;
    assert!(attempt_count == 2 && text.contains("ToNode"), "{text}");
    let expected_rows = [20, 21, 22, 23].map(|feeder| format!("{feeder}|30000|t")).join("\n");
    for expected_count in [2, 1] {
        assert_eq!(run_query(&cluster, query).await, (expected_rows.clone(), expected_count));
    }
}
