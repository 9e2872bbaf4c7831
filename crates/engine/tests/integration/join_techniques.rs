//! Each planning technique saves bytes on a query that needs it, and changes no row. With
//! `--nocapture`, the tests print each gain in simulated time, which counts no CPU time.

use cutwise_engine::TestCluster;
use cutwise_query::Measurements;
use cutwise_topology::Topology;
use cutwise_types::NodeId;

const NODE_COUNT: u16 = 6;
const SCHEMA: &str = "
    CREATE TABLE readings (meter BIGINT, slot BIGINT, part BIGINT, amount BIGINT);
    CREATE TABLE totals (feeder BIGINT, slot BIGINT, amount BIGINT);
    CREATE TABLE meters (meter BIGINT, feeder BIGINT) WITH (nodes = 's000');
    CREATE TABLE parts (part BIGINT, serial TEXT, class BIGINT) WITH (nodes = 's002');
    CREATE TABLE tests (part BIGINT, serial TEXT, score BIGINT) WITH (nodes = 's004');";

/// Each node has the readings of its own two feeders. Parts have no locality.
async fn start_loaded_cluster() -> TestCluster {
    let node_count = usize::from(NODE_COUNT);
    let links: Vec<_> = (0..node_count).map(|node| (node, (node + 1) % node_count)).collect();
    let topology = Topology::from_pairs(node_count, &links).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    let insert_rows = async |node: u16, selection: &str, row_count: u32| {
        let sql =
            format!("INSERT INTO {selection} FROM generate_series(0::bigint, {row_count} - 1) i");
        cluster.run_sql(NodeId(node), &sql).await.unwrap();
    };
    insert_rows(0, "meters SELECT i, i % 12", 24).await;
    insert_rows(2, "parts SELECT i * 7919, md5(i::text), i * i % 1009", 20_000).await;
    insert_rows(4, "tests SELECT i * i % 19997 * 7919, md5(i::text), i * i * i % 999983", 20_000)
        .await;
    for node in 0..NODE_COUNT {
        let amount = format!("(i + {node}) * i * i % 999983");
        let part = format!("{amount} % 20000 * 7919");
        insert_rows(
            node,
            &format!("readings SELECT {node} + i % 4 * 6, i / 4, {part}, {amount}"),
            12_000,
        )
        .await;
        insert_rows(node, &format!("totals SELECT {node} + i % 2 * 6, i / 2, {amount}"), 6000)
            .await;
    }
    // One row of each meter, and one without a meter, are on the wrong node.
    insert_rows(3, "readings SELECT nullif(i, 24), 7, 0, i", 25).await;
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    cluster
}

async fn run_query(
    cluster: &TestCluster,
    setting: &str,
    query: &str,
) -> (Vec<String>, Measurements) {
    let mut session = cluster.open_session(NodeId(0));
    let settings =
        format!("SET cutwise.content_cache = off; SET cutwise.lookup = off; SET cutwise.{setting}");
    session.run_sql(&settings).await.unwrap();
    let rows = session.run_sql(query).await.unwrap().format_rows();
    session.run_sql(&format!("EXPLAIN ANALYZE {query}")).await.unwrap();
    let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
    (rows, records[0].measurements.clone())
}

/// Asserts that `switch` at least halves the bytes of `query`.
async fn check_gain(cluster: &TestCluster, switch: &str, query: &str) {
    let (expected, without) = run_query(cluster, &format!("{switch} = off"), query).await;
    let (actual, with) = run_query(cluster, &format!("{switch} = on"), query).await;
    println!(
        "{switch}: {} bytes in {:.0} rounds; without it, {} bytes in {:.0} rounds",
        with.total_bytes, with.rounds, without.total_bytes, without.rounds
    );
    assert!(!expected.is_empty());
    assert_eq!(actual, expected);
    assert!(2 * with.total_bytes < without.total_bytes, "{query}");
}

#[tokio::test(start_paused = true)]
async fn key_filters_precede_aggregates_and_exchanges() {
    let cluster = start_loaded_cluster().await;
    let subquery = "SELECT sum(total) FROM parts
        JOIN (SELECT part, sum(amount) AS total FROM readings GROUP BY part) t USING (part)
        WHERE class = 4";
    check_gain(&cluster, "filter_passes", subquery).await;
    let long_keys = "SELECT count(*), sum(class * score) FROM parts JOIN tests USING (serial)
        WHERE class < 100 AND score < 100000";
    check_gain(&cluster, "hashed_key_filters", long_keys).await;
}

#[tokio::test(start_paused = true)]
async fn prefix_join_stops_early_or_is_repeated() {
    let cluster = start_loaded_cluster().await;
    let join = "FROM tests JOIN parts USING (part) WHERE class <> 4";
    let top_rows = |condition: &str| {
        format!("SELECT score, class {join} AND {condition} ORDER BY score DESC, class LIMIT 5")
    };
    check_gain(&cluster, "early_stopping", &top_rows("true")).await;
    check_gain(
        &cluster,
        "early_stopping",
        &format!("SELECT EXISTS (SELECT {join} AND score > class)"),
    )
    .await;
    let query = format!("SELECT EXISTS (SELECT {join})");
    let (expected, without) = run_query(&cluster, "early_stopping = off", &query).await;
    let (actual, with) = run_query(&cluster, "early_stopping = on", &query).await;
    assert_eq!(actual, expected);
    assert!(with.rounds.round() <= without.rounds.round(), "{with:?}, {without:?}");

    // The planner cannot know that this condition rejects the greatest scores.
    let query = top_rows("score < 100 * class");
    let (expected, _) = run_query(&cluster, "early_stopping = off", &query).await;
    let (actual, measurements) = run_query(&cluster, "shape_feedback = off", &query).await;
    assert_eq!((actual.len(), &actual), (5, &expected));
    assert!(measurements.attempt_count > 1);
    let (actual, measurements) = run_query(&cluster, "shape_feedback = on", &query).await;
    assert_eq!((actual, measurements.attempt_count), (expected, 1));
}

#[tokio::test(start_paused = true)]
async fn locality_through_a_pinned_table_moves_only_remote_rows() {
    let cluster = start_loaded_cluster().await;
    let join = "SELECT feeder, count(*) FROM readings r JOIN meters USING (meter)
        JOIN totals t USING (feeder, slot) WHERE r.amount < t.amount GROUP BY 1 ORDER BY 1";
    check_gain(&cluster, "key_directory", join).await;
    let groups = "SELECT feeder, max(total), count(*) FROM (SELECT feeder, sum(amount) AS total
        FROM readings LEFT JOIN meters USING (meter) GROUP BY feeder, slot) t GROUP BY 1 ORDER BY 1";
    check_gain(&cluster, "key_directory", groups).await;
}

/// Asserts that `query` has the rows of `equivalent`, and moves about as few bytes.
async fn check_equivalent_cost(cluster: &TestCluster, query: &str, equivalent: &str) {
    let (expected, cheapest) = run_query(cluster, "placement_search = on", equivalent).await;
    let (actual, measurements) = run_query(cluster, "placement_search = on", query).await;
    assert!(!expected.is_empty());
    assert_eq!(actual, expected, "{query}");
    let (byte_count, max_byte_count) = (measurements.total_bytes, 2 * cheapest.total_bytes + 5000);
    assert!(byte_count <= max_byte_count, "{byte_count} > {max_byte_count} bytes: {query}");
}

#[tokio::test(start_paused = true)]
async fn equivalent_forms_leave_fragmented_rows_in_place() {
    let cluster = start_loaded_cluster().await;
    let condition = "r.meter = m.meter AND r.amount < 2000 * m.feeder";
    let counts = format!(
        "meters LEFT JOIN (SELECT m.meter, count(*) AS n FROM meters m JOIN readings r ON {condition}
         GROUP BY 1) c USING (meter)"
    );
    let halves = ["r.slot % 2 = 0", "r.slot % 2 = 1"]
        .map(|filter| format!("(SELECT * FROM readings r WHERE {filter})"));
    let [even, odd] = &halves;
    let sums = "SELECT part, sum(amount) AS total FROM readings GROUP BY 1";
    let outliers = "SELECT count(*), (SELECT min(total) FROM sums), (SELECT max(total) FROM sums)
        FROM sums WHERE total > (SELECT avg(total) FROM sums)";
    let joined = "parts JOIN tests USING (serial)";
    let distinct_counts =
        "count(DISTINCT class), count(DISTINCT score % 9), count(DISTINCT class % 7)";
    let pairs = [
        (
            format!(
                "SELECT feeder, count(*) FROM meters m LEFT JOIN readings r ON {condition} GROUP BY 1 ORDER BY 1"
            ),
            format!("SELECT feeder, sum(coalesce(n, 1)) FROM {counts} GROUP BY 1 ORDER BY 1"),
        ),
        (
            format!(
                "SELECT meter FROM meters m WHERE NOT EXISTS (SELECT FROM readings r WHERE {condition}) ORDER BY 1"
            ),
            format!("SELECT meter FROM {counts} WHERE n IS NULL ORDER BY 1"),
        ),
        (
            "SELECT g, count(DISTINCT meter), max(slot) FROM generate_series(1, 900001, 300000) g
             LEFT JOIN readings ON amount < g GROUP BY 1 ORDER BY 1"
                .into(),
            "SELECT g, count(DISTINCT meter), max(slot) FROM generate_series(1, 900001, 300000) g
             JOIN readings ON amount < g GROUP BY 1 ORDER BY 1"
                .into(),
        ),
        (
            format!(
                "SELECT count(a.part), sum(a.part - b.part) FROM {even} a FULL JOIN {odd} b USING (meter, amount)"
            ),
            format!(
                "SELECT count(a.part), sum(a.part - b.part) FROM {even} a LEFT JOIN {odd} b USING (meter, amount)"
            ),
        ),
        (
            format!(
                "SELECT count(*) FROM ({even} UNION ALL {odd}) u JOIN readings USING (meter, amount)"
            ),
            "SELECT count(*) FROM readings u JOIN readings USING (meter, amount)".into(),
        ),
        (
            "SELECT count(*), max(total) FROM (SELECT sum(slot) AS total FROM (SELECT amount, slot FROM readings
             UNION ALL SELECT amount, slot FROM totals) u GROUP BY amount) g".into(),
            "SELECT count(*), max(coalesce(r.total, 0) + coalesce(t.total, 0))
             FROM (SELECT amount, sum(slot) AS total FROM readings GROUP BY 1) r
             FULL JOIN (SELECT amount, sum(slot) AS total FROM totals GROUP BY 1) t USING (amount)".into(),
        ),
        (
            "SELECT max(class) FROM parts JOIN readings ON slot % 50 = class AND amount < parts.part".into(),
            "SELECT max(class) FROM parts JOIN (SELECT slot % 50 AS class, min(amount) AS least FROM readings
             GROUP BY 1) r USING (class) WHERE least < part".into(),
        ),
        (
            "SELECT sum(first) FROM (SELECT first_value(amount) OVER (PARTITION BY slot % 5 ORDER BY amount) AS first
             FROM readings) r".into(),
            "SELECT sum(first) FROM (SELECT min(amount) OVER (PARTITION BY slot % 5) AS first FROM readings) r".into(),
        ),
        (
            format!("SELECT count(*) FROM (SELECT amount FROM {even} a INTERSECT SELECT amount FROM {odd} b) r"),
            format!("SELECT count(*) FROM (SELECT DISTINCT amount FROM {even} a JOIN {odd} b USING (amount)) r"),
        ),
        (
            "SELECT DISTINCT sum(amount) OVER (ORDER BY slot % 5) FROM readings ORDER BY 1".into(),
            "SELECT sum(sum(amount)) OVER (ORDER BY slot % 5) FROM readings GROUP BY slot % 5 ORDER BY 1".into(),
        ),
        (
            format!("WITH sums AS ({sums}) {outliers}"),
            format!("WITH sums AS MATERIALIZED ({sums}) {outliers}"),
        ),
        (
            format!("SELECT {distinct_counts} FROM {joined}"),
            format!(
                "WITH j AS MATERIALIZED (SELECT class, score FROM {joined}) SELECT {distinct_counts} FROM j"
            ),
        ),
        (
            "SELECT count(*) FROM (SELECT amount, max(amount) OVER (PARTITION BY slot % 5) AS peak FROM readings) r
             WHERE 2 * amount > peak".into(),
            "SELECT count(*) FROM readings JOIN (SELECT slot % 5 AS phase, max(amount) AS peak FROM readings GROUP BY 1) p
             ON phase = slot % 5 WHERE 2 * amount > peak".into(),
        ),
    ];
    for (query, equivalent) in pairs {
        check_equivalent_cost(&cluster, &query, &equivalent).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unmatched_keys_of_a_fragmented_left_input_form_one_group_each() {
    let cluster = start_loaded_cluster().await;
    cluster.run_sql(NodeId(0), "CREATE TABLE assets (asset BIGINT, cost BIGINT)").await.unwrap();
    for node in 0..NODE_COUNT {
        let sql = format!(
            "INSERT INTO assets SELECT {node} * 1000000000::bigint + i * i, i * i * i % 999983
            FROM generate_series(0::bigint, 19999) i"
        );
        cluster.run_sql(NodeId(node), &sql).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    // The key is computed, and is NULL in one row of each node.
    let query = "SELECT count(*), sum(median) FROM (
        SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY cost) AS median
        FROM (SELECT CASE WHEN cost > 0 THEN asset + cost % 1000 END AS asset, cost FROM assets) t
        WHERE NOT EXISTS (SELECT FROM assets a WHERE a.asset = t.asset AND a.cost < 50000)
        GROUP BY asset) medians";
    let fetch_rows = async |sql| cluster.run_sql(NodeId(0), sql).await.unwrap().format_rows();
    assert_eq!(fetch_rows(query).await, fetch_rows("SELECT 119947, 59713771056").await);
}
