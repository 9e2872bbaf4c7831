//! Times the build of a holder index of UUIDs, and a join on it while every node gains keys.

use std::time::Duration;

use anyhow::{Result, ensure};
use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

const SCHEMA: &str = "CREATE TABLE poles (id UUID PRIMARY KEY, position BIGINT);
    CREATE TABLE checks (id UUID REFERENCES poles (id), position BIGINT)";
/// The filter keeps the scans short, and each checked pole passes it.
const JOIN: &str = "SET cutwise.eager_setup = on;
    SELECT count(*) FROM checks JOIN poles USING (id) WHERE poles.position < 500";
const MEMORY_LIMIT_BYTES: usize = 4 << 30;
/// Of each node. The last one refers to a pole of the next node.
const CHECK_COUNT: u64 = 500;
const SECOND: Duration = Duration::from_secs(1);
const SECOND_COUNT: u32 = 20;
const QUERY_COUNT: usize = 40;

fn format_insert(table: &str, first_key: u64, key_count: u64) -> String {
    let series = format!("generate_series({first_key}::bigint, {})", first_key + key_count - 1);
    format!("INSERT INTO {table} SELECT md5(i::text)::uuid, i - {first_key} FROM {series} AS i")
}

pub async fn measure_index(seed: u64, node_count: usize, key_count: u64) -> Result<()> {
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
    let nodes = Vec::from_iter(topology.list_nodes().iter());
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = MEMORY_LIMIT_BYTES;
    let cluster = &TestCluster::start_with(topology, SCHEMA, seed, configure).await?;
    let set_shaping = |is_shaped| {
        let running_nodes = nodes.iter().filter_map(|&node| cluster.get_node(node));
        running_nodes.for_each(|node| node.mesh.set_shaping(is_shaped));
    };
    set_shaping(false);
    let loads = (0..).zip(&nodes).map(|(index, &node)| async move {
        let next_key = (index + 1) % node_count as u64 * key_count;
        cluster.run_sql(node, &format_insert("poles", index * key_count, key_count)).await?;
        cluster.run_sql(node, &format_insert("checks", index * key_count, CHECK_COUNT - 1)).await?;
        cluster.run_sql(node, &format_insert("checks", next_key, 1)).await
    });
    try_join_all(loads).await?;
    sleep(SECOND).await;
    set_shaping(true);
    let start_time = Instant::now();
    cluster.run_sql(nodes[0], "ANALYZE").await?;
    println!("ANALYZE with {key_count} keys on each node: {:.1?}\n", start_time.elapsed());

    println!(
        "| New keys a second | Join, median | Slowest of {QUERY_COUNT} |\n| --: | --: | --: |"
    );
    let (mut random, mut next_key) =
        (ChaCha8Rng::seed_from_u64(seed), node_count as u64 * key_count);
    for (writer_step, batch_key_count) in [(usize::MAX, 1), (8, 1), (1, 1), (1, 10)] {
        sleep(SECOND_COUNT * SECOND).await;
        let (start_time, mut writes) = (Instant::now(), Vec::new());
        for &node in nodes.iter().step_by(writer_step).skip(1) {
            let first_time = start_time + SECOND.mul_f64(random.random());
            for index in 0..SECOND_COUNT {
                let statement = format_insert("poles", next_key, batch_key_count);
                next_key += batch_key_count;
                writes.push(async move {
                    sleep_until(first_time + index * SECOND).await;
                    anyhow::Ok(cluster.run_sql(node, &statement).await?)
                });
            }
        }
        let key_rate = writes.len() as u64 * batch_key_count / u64::from(SECOND_COUNT);
        let queries = (0..QUERY_COUNT).map(|_| {
            let time = start_time + (SECOND_COUNT * SECOND).mul_f64(random.random());
            time_join(cluster, nodes[random.random_range(0..node_count)], time, node_count)
        });
        let (mut latencies, _) =
            tokio::try_join!(biased; try_join_all(queries), try_join_all(writes))?;
        latencies.sort();
        let [median, slowest] = [QUERY_COUNT / 2, QUERY_COUNT - 1].map(|index| latencies[index]);
        println!("| {key_rate} | {median:.0?} | {slowest:.0?} |");
    }
    Ok(())
}

async fn time_join(
    cluster: &TestCluster,
    node: NodeId,
    time: Instant,
    node_count: usize,
) -> Result<Duration> {
    sleep_until(time).await;
    let rows = cluster.run_sql(node, JOIN).await?.format_rows();
    ensure!(rows == [(CHECK_COUNT * node_count as u64).to_string()], "the join has {rows:?} rows");
    Ok(time.elapsed())
}
