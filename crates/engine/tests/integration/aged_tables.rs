//! A table with late, updated and deleted rows answers like a twin that has no time column, and so
//! is neither sorted nor summarized.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_segment::PartRows;
use cutwise_storage::{Disk, MemoryDisk};
use cutwise_types::NodeId;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::harness::build_ring;

const HOME: NodeId = NodeId(1);
const SCHEMA: &str = "
    CREATE TABLE readings (id BIGINT PRIMARY KEY, meter BIGINT, at TIMESTAMP, kwh DECIMAL(9, 3),
        volts FLOAT8, state TEXT, factor REAL) WITH (nodes = 's001');
    CREATE TABLE twin (id BIGINT, meter BIGINT, minute BIGINT, kwh DECIMAL(9, 3), volts FLOAT8, state TEXT, factor REAL)
        WITH (nodes = 's001')";
const TIME: &str = "TIMESTAMP '2025-01-01' + minute * INTERVAL '1 minute'";
const INSERTED_ROW_COUNT: u32 = 1500;
const QUERIES: [&str; 11] = [
    "SELECT DISTINCT meter, state FROM {} WHERE kwh > 0.98 ORDER BY 1, 2",
    "SELECT DISTINCT meter FROM {} WHERE kwh < 0.002 AND volts > 233 ORDER BY 1",
    "SELECT floor(volts), count(*) FROM {} WHERE volts <> 221 GROUP BY 1 ORDER BY 1",
    "SELECT count(*), count(at), sum(id * meter), min(at), max(at) FROM {}",
    "SELECT meter, count(*), sum(kwh), avg(volts), min(volts), max(at) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT at::date, count(kwh), max(kwh), sum(volts) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT meter % 3, sum(kwh) FROM {} WHERE at >= '2025-01-02 03:00' AND at < '2025-01-06' GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('hour', at), sum(kwh), avg(volts) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT id, at, kwh, volts FROM {} WHERE meter = 7000 ORDER BY id",
    "SELECT id, volts FROM {} WHERE at BETWEEN '2025-01-03 10:00' AND '2025-01-03 10:20' ORDER BY id",
    "SELECT meter, count(DISTINCT at::date), stddev(volts) FROM {} GROUP BY 1 ORDER BY 1",
];

const KEYS: &[&str] = &[
    "0",
    "meter",
    "meter % 3000",
    "state",
    "at::date",
    "date_trunc('day', at)",
    "date_trunc('hour', at)",
    "extract(hour FROM at)",
    "extract(dow FROM at)",
    "at IS NULL",
    "date_trunc('week', at)",
    "meter",
    "state",
    "floor(volts)",
    "(at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata')::date",
    "date_trunc('day', at AT TIME ZONE 'UTC', 'America/St_Johns')",
];
const CALLS: &[&str] = &[
    "count(*)",
    "count(kwh)",
    "count(at)",
    "count(meter)",
    "count(state)",
    "sum(kwh)",
    "sum(id)",
    "sum(meter)",
    "avg(volts)",
    "sum(factor)",
    "min(factor)",
    "max(volts)",
    "min(kwh)",
    "min(at)",
    "max(at)",
    "max(meter)",
    "min(state)",
    "stddev(volts)",
    "var_pop(kwh)",
    "variance(id)",
    "sum(volts * volts)",
    "max(at::date)",
    "count(DISTINCT meter)",
    "count(*) FILTER (WHERE meter > 9000)",
    "sum(volts) FILTER (WHERE at < '2025-01-03')",
    "sum(CASE WHEN state = 'on' THEN 1 WHEN meter > 9000 THEN 2 END)",
    "sum(CASE state WHEN 'fault' THEN kwh * 1.5 WHEN 'on' THEN -1 ELSE 0.25 END)",
    "avg(CASE WHEN state <> 'off' THEN volts ELSE 0 END)",
    "max(CASE WHEN meter % 2000 = 0 THEN kwh ELSE 0.5 END)",
    "count(CASE WHEN state = 'on' THEN kwh END)",
    "sum(coalesce(kwh, 0.00001))",
    "sum(coalesce(volts, 0))",
    "sum(kwh * meter)",
    "sum(id * 0.5 - 7.25)",
    "sum(id - kwh)",
    "min(kwh::float8)",
];
const CONDITIONS: &[&str] = &[
    "true",
    "true",
    "at >= '2025-01-02'",
    "at < '2025-01-03 07:07'",
    "at::date = '2025-01-02'",
    "at <> '2025-01-02 00:05'",
    "meter IN (0, 7000)",
    "(meter < 5000 OR at > '2025-01-02 12:00')",
    "meter IS NULL",
    "state = 'on'",
    "extract(hour FROM at) < 6",
    "kwh >= 0",
    "state <> 'fault'",
    "volts > 230",
    "id >= 0",
    "meter = 5",
    "meter IN (SELECT nullif(i, 4) * 1000 FROM generate_series(3::bigint, 9) i)",
    "meter IN (SELECT meter FROM twin WHERE id < 20)",
    "state IN (SELECT state FROM twin WHERE id IN (1, 3))",
];

fn generate_query(random: &mut ChaCha8Rng) -> String {
    let mut choose_two = |items: &[&'static str]| [0; 2].map(|_| *items.choose(random).unwrap());
    let [keys, calls] = [KEYS, CALLS].map(|items| choose_two(items).join(", "));
    let condition = choose_two(CONDITIONS).join(" AND ");
    match keys.as_str() {
        "0, 0" | "state, state" => {
            format!("SELECT {calls} FROM {{}} WHERE {condition}")
        }
        _ => format!(
            "SELECT {keys}, {calls} FROM {{}} WHERE {condition} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
    }
}

async fn run_on_home(cluster: &TestCluster, statement: &str) -> Vec<String> {
    let result = cluster.run_sql(HOME, statement).await;
    result.unwrap_or_else(|error| panic!("{statement}: {error}")).format_rows()
}

/// A row in 50 is up to three days late, and a row in 500 has no time. Times are tied.
async fn insert_rows(cluster: &TestCluster, first_id: u32) {
    let rows = format!(
        "(SELECT i, nullif(i * 7 % 151, 52) * 1000 + i * 7 % 151 / 150 * 1000000000001 AS meter,
            CASE WHEN i % 500 > 0 THEN (i - CASE WHEN i % 50 = 1 THEN i * i % 40000 ELSE 0 END) / 50 * 5 END AS minute,
            nullif(i * i % 997, 4) / 1000.0 AS kwh, nullif(i % 101, 3)::float8 / 7 + 220 AS volts,
            CASE WHEN i % 211 = 0 THEN 'fault' ELSE (ARRAY['on', 'off'])[i % 3] END AS state, (i % 89 / 64.0 - 0.3)::real AS factor
        FROM generate_series({first_id}::bigint, {first_id} + {INSERTED_ROW_COUNT} - 1) i) r"
    );
    let statement = format!(
        "INSERT INTO readings SELECT i, meter, {TIME}, kwh, volts, state, factor FROM {rows};
         INSERT INTO twin SELECT * FROM {rows}"
    );
    run_on_home(cluster, &statement).await;
}

async fn change_rows(cluster: &TestCluster, seed: u32) {
    for table in ["readings", "twin"] {
        let statement = format!(
            "UPDATE {table} SET kwh = kwh + 1 WHERE id % 1013 = {seed};
             DELETE FROM {table} WHERE id % 1511 = {seed} OR id / 40 = {seed} * 30"
        );
        run_on_home(cluster, &statement).await;
    }
}

async fn compare_tables(cluster: &TestCluster, node: NodeId, random_query_count: u64) {
    let twin = format!("(SELECT id, meter, {TIME} AS at, kwh, volts, state, factor FROM twin) t");
    let mut random = ChaCha8Rng::seed_from_u64(random_query_count);
    let random_queries = (0..random_query_count).map(|_| generate_query(&mut random));
    for query in QUERIES.map(str::to_owned).into_iter().chain(random_queries) {
        let mut answers = Vec::new();
        for table in ["readings", &twin] {
            let result = cluster.run_sql(node, &query.replace("{}", table)).await;
            answers.push(result.unwrap().format_rows());
        }
        assert!(answers[0] == answers[1], "{query}");
    }
}

fn remove_segment_files(disk: &MemoryDisk) {
    let names = disk.list_files().unwrap();
    let segment_names = names.iter().filter(|name| name.ends_with(".segment"));
    segment_names.for_each(|name| disk.remove_file(name).unwrap());
}

#[tokio::test(start_paused = true)]
async fn sorted_segments_keep_every_answer_through_changes_failover_and_repair() {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    for step in 0..72 {
        insert_rows(&cluster, step * INSERTED_ROW_COUNT).await;
        if step % 12 == 5 {
            change_rows(&cluster, step).await;
        }
    }
    sleep(Duration::from_secs(30)).await;
    let node = cluster.get_node(HOME).unwrap();
    let table = node.catalog.get_snapshot().get_table("readings").unwrap().id;
    let parts = node.store.get_local_snapshot(HOME, table).unwrap().parts;
    let largest = parts.iter().max_by_key(|part| part.row_count()).unwrap();
    assert!(!largest.has_ascending_row_ids() && largest.deleted.is_none(), "{largest:?}");
    let PartRows::Segment(segment) = &largest.rows else { panic!("expected a segment") };
    assert!(segment.has_ordered_blocks(2));
    assert!(segment.get_summary().unwrap().rollups.iter().any(|rollup| rollup.remainder.is_some()));
    drop(node);
    compare_tables(&cluster, HOME, 150).await;

    // A few deleted rows exclude their meters from a rollup, among them NULL. More exclude their periods.
    for table in ["readings", "twin"] {
        run_on_home(&cluster, &format!("DELETE FROM {table} WHERE id IN (29, 211, 40000, 60001)"))
            .await;
    }
    compare_tables(&cluster, HOME, 40).await;
    change_rows(&cluster, 3).await;
    compare_tables(&cluster, HOME, 20).await;
    let error = cluster.run_sql(HOME, "INSERT INTO readings (id) VALUES (1051)").await.unwrap_err();
    assert_eq!(error.state.as_str(), "23505");

    cluster.crash_node(HOME);
    compare_tables(&cluster, NodeId(3), 10).await;
    remove_segment_files(&cluster.get_disk(HOME));
    cluster.start_node(HOME).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    change_rows(&cluster, 9).await;
    compare_tables(&cluster, HOME, 20).await;
}
