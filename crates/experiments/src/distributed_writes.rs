//! The latency and traffic of writes to several homes, and the delay of concurrent statements.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::write_latency::{count_link_bytes, time_statement, vary_disk_latency};

const METERS_PER_HOME: usize = 100;
const DAY_COUNT: usize = 20;
const COORDINATOR: NodeId = NodeId(0);
const IDLE_TIME: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const ROLLUP: &str = "meter_id, day, sum(amount)::bigint AS amount FROM readings";

pub async fn measure_distributed_writes(seed: u64, node_count: usize) -> Result<()> {
    tokio::select! {
        biased;
        never = vary_disk_latency(seed) => match never {},
        result = measure_statements(seed, node_count) => result,
    }
}

/// Customer 0 has a meter on every home, customer 1 on three homes, and customer 2 on one.
async fn start_cluster(seed: u64, node_count: usize) -> Result<TestCluster> {
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
    let schema = format!(
        "CREATE TABLE readings (meter_id BIGINT, day INTEGER, amount BIGINT);
         CREATE TABLE daily (meter_id BIGINT, day INTEGER, amount BIGINT);
         CREATE TABLE registry (meter_id BIGINT, customer_id INTEGER) WITH (nodes = '{}')",
        topology.get_name(NodeId(1))
    );
    let cluster = TestCluster::start(topology.clone(), &schema, seed).await?;
    sleep(3 * IDLE_TIME).await;
    let load_readings = async |(index, node)| {
        let text = format!(
            "INSERT INTO readings
             SELECT meter * {node_count} + {index}, hour / 2,
               (meter * 7919 + hour + {index}) * 104729::bigint * hour % 1000003
             FROM generate_series(0, {METERS_PER_HOME} - 1) meter,
               generate_series(0, 2 * {DAY_COUNT} - 1) hour"
        );
        cluster.run_sql(node, &text).await
    };
    try_join_all(topology.list_nodes().iter().enumerate().map(load_readings)).await?;
    let registration = format!(
        "INSERT INTO registry SELECT meter, 0 FROM generate_series(0, {node_count} - 1) meter
         UNION ALL SELECT {node_count} + part * {node_count} / 4, 1 FROM generate_series(1, 3) part
         UNION ALL SELECT 3 * {node_count} - 1, 2"
    );
    cluster.run_sql(NodeId(1), &registration).await?;
    Ok(cluster)
}

async fn measure_statements(seed: u64, node_count: usize) -> Result<()> {
    let cluster = &start_cluster(seed, node_count).await?;
    println!("| Statement | Seconds | Link kB | Slowest local query | Slowest insert |");
    println!("| --- | ---: | ---: | ---: | ---: |");
    let count_readings = "SELECT count(*) FROM readings".to_owned();
    measure_statement(cluster, "A count, for comparison", "readings", count_readings, 1).await?;
    for (customer_id, home_count) in [(2, 1), (1, 3), (0, node_count)] {
        let text = format!(
            "DELETE FROM readings
             WHERE meter_id IN (SELECT meter_id FROM registry WHERE customer_id = {customer_id})"
        );
        let name = format!("Erasure on {home_count} homes");
        measure_statement(cluster, &name, "readings", text, home_count * 2 * DAY_COUNT).await?;
    }
    let row_count = (node_count * (METERS_PER_HOME - 1) - 4) * DAY_COUNT;
    let query = format!("SELECT cutwise_node, {ROLLUP} WHERE day >= 0 GROUP BY 1, 2, 3");
    let insertion = format!("INSERT INTO daily (cutwise_node, meter_id, day, amount) {query}");
    for (name, text, row_count) in [
        ("Rollup by `CREATE TABLE AS`", format!("CREATE TABLE copy AS {query}"), row_count),
        ("Rollup by `INSERT ... SELECT`", insertion, row_count),
        ("`UPDATE` of it", "UPDATE daily SET amount = -amount WHERE day >= 0".into(), row_count),
        ("`TRUNCATE`", "TRUNCATE daily".into(), 0),
    ] {
        measure_statement(cluster, name, "daily", text, row_count).await?;
    }
    measure_local_rollups(cluster).await
}

/// Runs `text`, while the last node queries its fragment of `table` and inserts into it.
async fn measure_statement(
    cluster: &TestCluster,
    name: &str,
    table: &str,
    text: String,
    expected_row_count: usize,
) -> Result<()> {
    sleep(IDLE_TIME).await;
    let (start_time, start_bytes) = (Instant::now(), count_link_bytes(cluster));
    let outcome = Cell::new(None);
    let run_statement = async {
        let result = cluster.run_sql(COORDINATOR, &text).await?;
        outcome.set(Some((start_time.elapsed(), count_link_bytes(cluster) - start_bytes)));
        let row_count = result.tag.rsplit(' ').next().and_then(|count| count.parse().ok());
        ensure!(row_count.unwrap_or(0usize) == expected_row_count, "{text}: {}", result.tag);
        Ok(())
    };
    let probed_node = cluster.genesis.topology.list_nodes().iter().last().unwrap_or(COORDINATOR);
    let repeat_probe = async |probe: String| {
        let mut slowest = Duration::ZERO;
        while outcome.get().is_none() {
            let time = Instant::now() + PROBE_INTERVAL;
            slowest = slowest.max(time_statement(cluster, probed_node, &probe, time).await?);
        }
        anyhow::Ok(slowest)
    };
    let ((), query_time, insert_time) = tokio::try_join!(
        biased;
        run_statement,
        repeat_probe(format!("SELECT count(*) FROM {table} WHERE cutwise_node = current_node()")),
        repeat_probe(format!("INSERT INTO {table} VALUES (-1, -1, 0)")),
    )?;
    let (time, byte_count) = outcome.get().unwrap_or_default();
    let [time, query_time, insert_time] =
        [time, query_time, insert_time].map(|time| time.as_secs_f64());
    println!("| {name} | {time:.2} | {} | {query_time:.2} | {insert_time:.2} |", byte_count / 1000);
    Ok(())
}

async fn measure_local_rollups(cluster: &TestCluster) -> Result<()> {
    let text = format!(
        "SET cutwise.scope = 'local'; INSERT INTO daily SELECT {ROLLUP} WHERE day >= 0 GROUP BY 1, 2"
    );
    sleep(IDLE_TIME).await;
    let (start_time, start_bytes) = (Instant::now(), count_link_bytes(cluster));
    let nodes = cluster.genesis.topology.list_nodes();
    try_join_all(nodes.iter().map(|node| cluster.run_sql(node, &text))).await?;
    println!(
        "| The rollup, by one client on each home | {:.2} | {} | | |",
        start_time.elapsed().as_secs_f64(),
        (count_link_bytes(cluster) - start_bytes) / 1000
    );
    Ok(())
}
