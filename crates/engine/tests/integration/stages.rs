//! Stages whose rows exceed a node's memory.

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_types::NodeId;

use crate::harness::{build_ring, check_script, run_statement};

const SCHEMA: &str = "
    CREATE TABLE readings (meter BIGINT, hour BIGINT, energy BIGINT);
    CREATE TABLE meters (meter BIGINT, threshold BIGINT);";

/// Each node has 1,000 meters, and 100 readings of each of them and of the next node's first meter.
/// Collecting a node's readings takes 4.8 MB, which is more than its queries have.
async fn start_cluster() -> TestCluster {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 5 << 20;
    let cluster = TestCluster::start_with(build_ring(), SCHEMA, 1, configure).await.unwrap();
    for node in 0..4 {
        let insert = format!(
            "INSERT INTO meters SELECT {node} * 1000 + i, i % 100 FROM generate_series(0, 999) AS i"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
        for part in 0..10 {
            let insert = format!(
                "INSERT INTO readings SELECT ({node} * 1000 + i / 100) % 4000, i % 100, i * i % 1000003
                 FROM generate_series({part} * 10010::bigint, {part} * 10010 + 10009) AS i"
            );
            cluster.run_sql(NodeId(node), &insert).await.unwrap();
        }
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn private_rows_stream_past_an_exchange_and_shared_rows_count_once() {
    let cluster = start_cluster().await;
    let query = "SELECT count(*) FROM readings JOIN meters USING (meter) WHERE hour < threshold + energy / 2000000";
    let mut session = cluster.open_session(NodeId(0));
    let get_record = || cluster.get_node(NodeId(0)).unwrap().executor.list_queries().remove(0);
    let sends_readings = |plan: &Plan| {
        matches!(plan, Plan::Exchange(exchange)
            if matches!(exchange.kind, ExchangeKind::ToHolders { .. }) && plan.get_fields().len() > 2)
    };
    for seed in 0..100 {
        let settings = format!(
            "SET cutwise.eager_aggregation = off; SET cutwise.semijoin_reduction = off; SET cutwise.perturbation_seed = {seed}"
        );
        session.run_sql(&format!("{settings}; EXPLAIN {query}")).await.unwrap();
        if get_record().planned.unwrap().plan.root.contains_operator(&sends_readings) {
            let expected = (4 * 10 * (0..100).sum::<i64>()).to_string();
            assert_eq!(session.run_sql(query).await.unwrap().format_rows(), [expected]);
            session.run_sql(&format!("EXPLAIN ANALYZE {query}")).await.unwrap();
            let trace = get_record().recorder.unwrap().get_trace().unwrap();
            let stages = &trace.get_last_attempt().unwrap().stages;
            assert!(
                stages.values().any(|stage| stage.streamed_count == 4 && stage.sent_bytes > 0),
                "{stages:?}"
            );
            return;
        }
    }
    panic!("no plan sent the readings to their holders");
}

#[tokio::test(start_paused = true)]
async fn groups_beyond_the_memory_spill_and_shared_groups_are_merged() {
    // The next node has the same 100 hours of each node's last meter.
    let script = "
        0: SET cutwise.eager_setup = on => SET
        0: SELECT count(*), sum(n) FROM (SELECT count(*) AS n, min(energy), max(energy) AS e FROM readings GROUP BY meter, hour) g WHERE n > 1 AND e >= min => [400|800]
        0: SELECT count(*) FROM (SELECT DISTINCT meter, hour FROM readings) g => [400000]";
    check_script(&start_cluster().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn the_senders_and_the_root_of_a_reduction_spill() {
    let script = "
        0: SET cutwise.max_query_time = '10min' => SET
        0: SELECT count(*) FROM (SELECT hour, row_number() OVER (ORDER BY energy, meter) AS n FROM readings) w WHERE n + hour > 0 => [400400]
        0: SELECT count(DISTINCT meter * 100 + hour + energy / 2000000) FROM readings => [400000]
        0: SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM (SELECT meter * 100 + hour AS id FROM readings UNION ALL SELECT -1 - meter FROM meters) u GROUP BY id HAVING count(*) > 1) g => [400|800]";
    check_script(&start_cluster().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn spilled_senders_that_relay_for_each_other_do_not_deadlock() {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 24 << 20;
    let schema = "CREATE TABLE devices (serial TEXT)";
    let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
    for part in 0..40 {
        let insert = format!(
            "INSERT INTO devices SELECT md5(({part} * 10000 + i)::text) FROM generate_series(1, 10000) i"
        );
        cluster.run_sql(NodeId(part % 4), &insert).await.unwrap();
    }
    let script = "
        0: SET statement_timeout = '10min'; SET cutwise.max_query_time = 0; ANALYZE => ANALYZE
        0: SELECT count(*), max(n), sum(ascii(serial)) = (SELECT sum(ascii(serial)) FROM devices) FROM (SELECT serial, row_number() OVER (ORDER BY serial) AS n FROM devices) w => [400000|400000|t]";
    check_script(&cluster, script).await;
}

/// Runs `query` with a plan that has an exchange of three or more columns that `is_required`.
async fn run_with_exchange(query: &str, is_required: fn(&ExchangeKind) -> bool) -> String {
    let cluster = start_cluster().await;
    let (mut session, node) =
        (cluster.open_session(NodeId(0)), cluster.get_node(NodeId(0)).unwrap());
    session.run_sql("SET cutwise.max_query_time = '10min'; ANALYZE").await.unwrap();
    for option in
        ["holder_index", "eager_aggregation", "semijoin_reduction", "lookup", "key_directory"]
    {
        session.run_sql(&format!("SET cutwise.{option} = off")).await.unwrap();
    }
    let is_required = |plan: &Plan| matches!(plan, Plan::Exchange(exchange) if is_required(&exchange.kind) && plan.get_fields().len() > 2);
    for seed in 0..200 {
        session
            .run_sql(&format!("SET cutwise.perturbation_seed = {seed}; EXPLAIN {query}"))
            .await
            .unwrap();
        let planned = node.executor.list_queries().remove(0).planned.unwrap();
        if planned.plan.root.contains_operator(&is_required) {
            return run_statement(&mut session, query).await;
        }
    }
    panic!("no plan has the exchange");
}

/// Each reading matches itself, and 800 of them also match their duplicate on another node.
const SELF_JOIN: &str = "SELECT count(*) FROM readings a JOIN readings b USING (meter, hour)
    WHERE a.energy + b.energy >= 0";

#[tokio::test(start_paused = true)]
async fn the_senders_and_receivers_of_a_shuffle_spill() {
    let is_shuffle = |kind: &ExchangeKind| matches!(kind, ExchangeKind::Shuffle { .. });
    assert_eq!(run_with_exchange(SELF_JOIN, is_shuffle).await, "[401200]");
}

#[tokio::test(start_paused = true)]
async fn the_root_and_receivers_of_a_broadcast_spill() {
    let is_broadcast = |kind: &ExchangeKind| matches!(kind, ExchangeKind::Broadcast { .. });
    assert_eq!(run_with_exchange(SELF_JOIN, is_broadcast).await, "[401200]");
}

#[tokio::test(start_paused = true)]
async fn rows_with_a_shared_key_that_exceed_the_memory_spill() {
    let cluster = start_cluster().await;
    for _ in 0..20 {
        let insert = "INSERT INTO readings SELECT 1000, 0, 0 FROM generate_series(1, 10000)";
        cluster.run_sql(NodeId(1), insert).await.unwrap();
    }
    let script = "
        0: SET cutwise.eager_setup = on; ANALYZE => ANALYZE
        0: SELECT count(*) FROM (SELECT hour, row_number() OVER (PARTITION BY meter ORDER BY energy) AS n FROM readings) w WHERE n + hour > 0 => [600400]";
    check_script(&cluster, script).await;
    let record = cluster.get_node(NodeId(0)).unwrap().executor.list_queries().remove(0);
    let uses_holders = |plan: &Plan| matches!(plan, Plan::Exchange(exchange) if matches!(exchange.kind, ExchangeKind::ToOwner { .. } | ExchangeKind::ToHolders { .. }));
    assert!(record.planned.unwrap().plan.root.contains_operator(&uses_holders));
}

#[test]
#[should_panic(expected = "the clone has copied the rows")]
fn known_bug_cloning_a_plan_copies_the_rows_of_temporary_tables() {
    let plan = Plan::Values { fields: Vec::new(), rows: vec![Vec::new(); 1000] };
    let clone = plan.clone();
    let (Plan::Values { rows, .. }, Plan::Values { rows: cloned_rows, .. }) = (&plan, &clone)
    else {
        unreachable!()
    };
    // A query's plan is cloned on the thread of the links.
    assert!(std::ptr::eq(rows.as_ptr(), cloned_rows.as_ptr()), "the clone has copied the rows");
}

#[tokio::test(start_paused = true)]
async fn rows_with_one_window_frame_share_the_memory_of_their_array() {
    let script = "
        0: SELECT count(items[2]) FROM (SELECT array_agg(i) OVER () AS items FROM generate_series(1, 2000) AS i) w => [2000]
        0: SELECT array_agg(i) OVER () FROM generate_series(1, 2000) AS i => 53200 out of query memory";
    check_script(&start_cluster().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn a_plan_with_too_many_values_of_temporary_tables_is_refused() {
    let script = "
        0: CREATE TEMP TABLE selected (meter BIGINT) => CREATE TABLE
        0: INSERT INTO selected SELECT a FROM generate_series(1, 2049) a, generate_series(1, 2048) b => INSERT 0 4196352
        0: SELECT count(*) FROM meters JOIN selected USING (meter) => 54000 the limit is 4194304";
    check_script(&TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap(), script).await;
}

#[tokio::test(start_paused = true)]
async fn an_oversize_input_is_measured_without_being_held() {
    let script = "
        0: SET cutwise.max_query_time = '200ms' => SET
        0: SELECT * FROM readings WHERE cutwise_node <> 's000' AND energy % 1 = 0 => 54000 estimated to move";
    check_script(&start_cluster().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn explain_analyze_shows_estimated_and_actual_rows_and_a_valid_bound() {
    let cluster = TestCluster::start_with(build_ring(), SCHEMA, 1, |_| {}).await.unwrap();
    let insert = "INSERT INTO meters SELECT i, i % 2 FROM generate_series(0, 99) AS i";
    for node in 0..4 {
        cluster.run_sql(NodeId(node), insert).await.unwrap();
    }
    let query =
        "EXPLAIN ANALYZE SELECT meter, rank() OVER (PARTITION BY cutwise_node ORDER BY meter)
        FROM meters WHERE threshold = 1";
    let lines = cluster.run_sql(NodeId(0), query).await.unwrap().format_rows();
    let find_suffix = |prefix: &str| {
        lines.iter().find_map(|line| line.trim_start().strip_prefix(prefix)).unwrap()
    };
    assert!(find_suffix("Filter").contains("(estimated rows=200)"), "{lines:#?}");
    assert!(find_suffix("Window").contains("(estimated rows=200) (actual rows=200 "), "{lines:#?}");
    assert!(find_suffix("Reduce").contains("(actual rows=200 bytes="), "{lines:#?}");
    let [bound, measured] = ["Lower bound: ", "Measured rounds: "]
        .map(|prefix| find_suffix(prefix).split(' ').next().unwrap().parse::<f64>().unwrap());
    assert!(bound == 4.0 && bound <= measured, "{lines:#?}");
}

#[tokio::test(start_paused = true)]
async fn rows_before_a_large_offset_spill() {
    let script = "0: SELECT meter FROM readings ORDER BY meter, hour, energy OFFSET 400399 LIMIT 1 => [3999]
        0: SELECT count(*), max(meter) FROM (SELECT meter, energy FROM readings ORDER BY meter, hour, energy LIMIT 400000) r WHERE energy >= 0 => [400000|3995]
        0: SELECT count(energy) FROM (SELECT energy FROM readings LIMIT 390000) r => [390000]
        0: SELECT count(energy) FROM (SELECT energy FROM readings OFFSET 400000) r => [400]
        0: SELECT meter FROM readings JOIN meters USING (meter) ORDER BY meter, hour, energy OFFSET 400399 LIMIT 1 => [3999]";
    check_script(&start_cluster().await, script).await;
}
