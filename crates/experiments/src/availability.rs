//! The latency of joins under writes and frequent outages, when most pairs of nodes share keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use cutwise_engine::{StatementResult, TestCluster};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, Value};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::outages::inject_outages;

const SCHEMA: &str = "
    CREATE TABLE dimensions (key BIGINT, amount BIGINT);
    CREATE TABLE facts (key BIGINT REFERENCES dimensions (key), amount BIGINT);";
const KEY_STRIDE: i64 = 1_000_000;
const KEY_RANGE: i64 = 2_500;
const OWN_KEY_COUNT: i64 = 2_300;
const GROUP_COUNT: i64 = 8;
const ROWS_PER_INSERT: usize = 30;
const QUERIES_PER_SECOND: u64 = 5;
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

/// A key and an amount.
type Row = [i64; 2];

struct Shape {
    name: &'static str,
    sql: String,
    expected: Vec<Vec<i64>>,
}

/// Runs 5 queries a second, and one `INSERT` a node a second, first without outages and then with.
pub async fn measure_availability(seed: u64, node_count: usize, second_count: u64) -> Result<()> {
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
    let cluster = &TestCluster::start(topology, SCHEMA, seed).await?;
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let facts = load_table(cluster, "facts", 220, random).await?;
    let dimensions = load_table(cluster, "dimensions", 20, random).await?;
    let shapes = define_shapes(&facts, &dimensions);
    for shape in &shapes {
        cluster.run_sql(NodeId(0), &shape.sql).await?;
        let analysis =
            cluster.run_sql(NodeId(0), &format!("EXPLAIN ANALYZE {}", shape.sql)).await?;
        eprintln!("{}\n", analysis.format_rows().join("\n"));
    }
    println!("| Outages | Query | Succeeded | Median | p90 | Maximum |");
    println!("| ---: | --- | --- | ---: | ---: | ---: |");
    for (second_count, outage_second_count) in [(8, 0), (second_count, second_count)] {
        let (outage_count, latencies, ()) = tokio::join!(
            biased;
            inject_outages(cluster, outage_second_count, seed),
            run_queries(cluster, &shapes, second_count, random.random()),
            run_writes(cluster, second_count, random.random()),
        );
        let outage_count = outage_count?;
        for (name, mut seconds) in latencies? {
            seconds.sort_by(f64::total_cmp);
            let (count, success_count) =
                (seconds.len(), seconds.iter().filter(|latency| latency.is_finite()).count());
            let [median, p90, maximum] =
                [count / 2, count * 9 / 10, count - 1].map(|index| seconds[index]);
            println!(
                "| {outage_count} | {name} | {success_count} of {count} | {median:.2} s | {p90:.2} s | {maximum:.2} s |"
            );
        }
    }
    Ok(())
}

fn generate_key(owner_index: usize, random: &mut impl Rng) -> i64 {
    owner_index as i64 * KEY_STRIDE + random.random_range(0..KEY_RANGE)
}

fn format_insert(table: &str, rows: &[Row]) -> String {
    let values = rows.iter().map(|[key, amount]| format!("({key}, {amount})")).join(", ");
    format!("INSERT INTO {table} VALUES {values}")
}

/// Gives each node its own keys, and `foreign_key_count` keys of random nodes.
async fn load_table(
    cluster: &TestCluster,
    table: &str,
    foreign_key_count: usize,
    random: &mut impl Rng,
) -> Result<Vec<Row>> {
    let nodes = cluster.genesis.topology.list_nodes();
    let mut all_rows = Vec::new();
    for node in nodes.iter() {
        let mut keys =
            (0..OWN_KEY_COUNT).map(|offset| i64::from(node.0) * KEY_STRIDE + offset).collect_vec();
        keys.extend(
            (0..foreign_key_count)
                .map(|_| generate_key(random.random_range(0..nodes.len()), random)),
        );
        let rows = keys.iter().map(|&key| [key, random.random_range(1..1 << 36)]).collect_vec();
        cluster.run_sql(node, &format_insert(table, &rows)).await?;
        all_rows.extend(rows);
    }
    Ok(all_rows)
}

fn define_shapes(facts: &[Row], dimensions: &[Row]) -> [Shape; 3] {
    let fact_sums = facts.iter().map(|&[key, amount]| (key, amount)).into_grouping_map().sum();
    let mut group_sums = BTreeMap::new();
    for [key, amount] in dimensions {
        *group_sums.entry(amount % GROUP_COUNT).or_default() += fact_sums.get(key).unwrap_or(&0);
    }
    let keys: BTreeSet<i64> = facts.iter().map(|row| row[0]).collect();
    [
        Shape {
            name: "join",
            sql: format!(
                "SELECT d.amount % {GROUP_COUNT}, sum(f.amount)::bigint FROM facts f \
                 JOIN dimensions d USING (key) GROUP BY 1 HAVING count(*) > 0 ORDER BY 1"
            ),
            expected: group_sums.into_iter().map(|(group, sum)| vec![group, sum]).collect(),
        },
        Shape {
            name: "distinct count",
            sql: "SELECT count(DISTINCT key) FROM facts WHERE amount > 0".into(),
            expected: vec![vec![keys.len() as i64]],
        },
        Shape {
            name: "aggregate",
            sql: "SELECT sum(amount)::bigint FROM facts".into(),
            expected: vec![vec![fact_sums.values().sum()]],
        },
    ]
}

/// Adds keys with the amount 0, which changes the holder index and no answer.
async fn run_writes(cluster: &TestCluster, second_count: u64, seed: u64) {
    let nodes = cluster.genesis.topology.list_nodes();
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let writes = (0..second_count).cartesian_product(nodes.iter().collect_vec());
    let writes = writes.map(|(second, node)| {
        let mut owner_indexes = [node.index(); ROWS_PER_INSERT];
        owner_indexes[0] = random.random_range(0..nodes.len());
        let sql =
            format_insert("facts", &owner_indexes.map(|index| [generate_key(index, random), 0]));
        let delay = Duration::from_secs_f64(second as f64 + random.random::<f64>());
        async move {
            sleep(delay).await;
            run_statement(cluster, node, &sql).await
        }
    });
    join_all(writes).await;
}

/// Returns the latencies of each shape, with infinity for a failure. Leaves out a query whose own
/// node crashes within 5 s.
async fn run_queries(
    cluster: &TestCluster,
    shapes: &[Shape; 3],
    second_count: u64,
    seed: u64,
) -> Result<BTreeMap<&'static str, Vec<f64>>> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let queries = (0..second_count * QUERIES_PER_SECOND).map(|index| {
        let shape = &shapes[[0, 2, 0, 2, 1, 2, 0, 2, 0, 2][index as usize % 10]];
        let node = NodeId(random.random_range(0..cluster.genesis.topology.get_node_count() as u16));
        let delay = Duration::from_secs(second_count).mul_f64(random.random());
        async move {
            sleep(delay).await;
            let start_time = Instant::now();
            let result = run_statement(cluster, node, &shape.sql).await;
            let seconds = start_time.elapsed().as_secs_f64();
            let batch = match result {
                Some(Ok(result)) => result.rows.expect("a query returns rows").batch,
                None if seconds < 5.0 => return Ok(None),
                result => {
                    let error = result.and_then(Result::err);
                    eprintln!("a query on {node:?} failed after {seconds:.1} s: {error:?}");
                    return Ok(Some((shape.name, f64::INFINITY)));
                }
            };
            let convert_row = |row: &Vec<Value>| row.iter().filter_map(Value::as_integer).collect();
            let actual: Vec<Vec<i64>> = batch.to_rows().iter().map(convert_row).collect();
            ensure!(actual == shape.expected, "wrong answer to {}: {actual:?}", shape.sql);
            Ok(Some((shape.name, seconds)))
        }
    });
    let latencies = try_join_all(queries).await?;
    Ok(latencies.into_iter().flatten().into_group_map().into_iter().collect())
}

/// Returns `None` if `node` crashes or the statement times out.
async fn run_statement(
    cluster: &TestCluster,
    node: NodeId,
    sql: &str,
) -> Option<cutwise_types::Result<StatementResult>> {
    let shutdown = cluster.get_node(node)?.shutdown.clone();
    let statement = cluster.get_pause_switch(node).control_future(cluster.run_sql(node, sql));
    let result = shutdown.run_until_cancelled(tokio::time::timeout(QUERY_TIMEOUT, statement)).await;
    result.filter(|_| !shutdown.is_cancelled())?.ok()
}
