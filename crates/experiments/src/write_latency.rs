//! The latency of writes, and what a crash or an isolation costs them.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_runtime::set_simulated_disk_latency;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::try_join_all;
use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::query_load::compute_percentiles;

const SCHEMA: &str = "CREATE TABLE readings (amount BIGINT)";
const INSERT: &str = "INSERT INTO readings SELECT * FROM generate_series(1, 30)";
const COUNT: &str = "SELECT count(*) FROM readings";
const SECOND: Duration = Duration::from_secs(1);
const SECOND_COUNT: u32 = 60;
const ISOLATION_COUNT: u32 = 500;
/// The home predicts the write that follows so many periodic ones.
const WARMUP_WRITE_COUNT: u32 = 6;
/// Equally likely. The disk in journal/design/monotonic-reads.md had a median of 3.9 ms and a p99 of 8.8 ms.
const SYNC_MILLISECONDS: [u64; 10] = [2, 2, 4, 4, 4, 4, 4, 6, 6, 8];

/// When a node writes, at a mean rate of one write a second.
#[derive(Clone, Copy, Debug)]
enum Arrivals {
    Periodic,
    /// Each write is late by up to so many milliseconds.
    Jittered(u64),
    Poisson,
}

impl Arrivals {
    fn draw_offset(self, index: u32, random: &mut ChaCha8Rng) -> Duration {
        match self {
            Self::Periodic => index * SECOND,
            Self::Jittered(milliseconds) => {
                index * SECOND + Duration::from_millis(random.random_range(0..=milliseconds))
            }
            Self::Poisson => (SECOND_COUNT * SECOND).mul_f64(random.random()),
        }
    }
}

/// Runs one 30-row `INSERT` a node a second.
pub async fn measure_write_latency(seed: u64, node_count: usize) -> Result<()> {
    let measurements = async {
        println!("| Arrivals | Queries a second | Median | p99 | Link bytes a write |");
        println!("| --- | ---: | ---: | ---: | ---: |");
        for (arrivals, query_rate) in [
            (Arrivals::Periodic, 0),
            (Arrivals::Jittered(20), 0),
            (Arrivals::Jittered(100), 0),
            (Arrivals::Poisson, 0),
            (Arrivals::Periodic, 5),
        ] {
            measure_steady_state(seed, node_count, arrivals, query_rate).await?;
        }
        println!("\n| Link delay, ms | Connections | Rows a statement | Rows a second | Median |");
        println!("| ---: | ---: | ---: | ---: | ---: |");
        for ((latency_ms, connection_count), row_count) in
            [5.0, 40.0].into_iter().cartesian_product([1, 4, 16, 64]).cartesian_product([1, 30])
        {
            measure_one_home(seed, latency_ms, connection_count, row_count).await?;
        }
        println!("\nA write after a silent crash of a candidate: {:?}", measure_crash(seed).await?);
        let refusal_count = count_refusals_after_isolations(seed).await?;
        println!("Isolations that leave a write in doubt: {refusal_count} of {ISOLATION_COUNT}");
        Ok(())
    };
    tokio::select! {
        biased;
        never = vary_disk_latency(seed) => match never {},
        result = measurements => result,
    }
}

pub async fn vary_disk_latency(seed: u64) -> Infallible {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    loop {
        let milliseconds = SYNC_MILLISECONDS[random.random_range(0..SYNC_MILLISECONDS.len())];
        set_simulated_disk_latency(Duration::from_millis(milliseconds));
        sleep(Duration::from_millis(1)).await;
    }
}

/// Links differ by a millisecond, so that the syncs of two candidates draw different latencies.
async fn start_cluster(kind: TopologyKind, node_count: usize, seed: u64) -> Result<TestCluster> {
    let mut file = Topology::generate(kind, node_count, seed)?.to_file();
    for (index, link) in file.links.iter_mut().enumerate() {
        link.latency_ms = [5.0, 4.0, 6.0][index % 3];
    }
    let cluster = TestCluster::start(file.build_topology()?, SCHEMA, seed).await?;
    sleep(10 * SECOND).await;
    Ok(cluster)
}

pub fn count_link_bytes(cluster: &TestCluster) -> u64 {
    let nodes = cluster.genesis.topology.list_nodes();
    let running_nodes = nodes.iter().filter_map(|node| cluster.get_node(node));
    running_nodes
        .flat_map(|node| node.mesh.list_link_statistics())
        .map(|link| link.sent_bytes)
        .sum()
}

pub async fn time_statement(
    cluster: &TestCluster,
    node: NodeId,
    text: &str,
    time: Instant,
) -> Result<Duration> {
    sleep_until(time).await;
    cluster.run_sql(node, text).await?;
    Ok(time.elapsed())
}

async fn measure_steady_state(
    seed: u64,
    node_count: usize,
    arrivals: Arrivals,
    query_rate: u32,
) -> Result<()> {
    let cluster = &start_cluster(TopologyKind::Mesh, node_count, seed).await?;
    let (nodes, start_time) = (cluster.genesis.topology.list_nodes(), Instant::now());
    let (mut random, mut writes, start_bytes) =
        (ChaCha8Rng::seed_from_u64(seed), Vec::new(), count_link_bytes(cluster));
    for node in nodes.iter() {
        let first_time = start_time + SECOND.mul_f64(random.random());
        for index in 0..SECOND_COUNT {
            let time = first_time + arrivals.draw_offset(index, &mut random);
            writes.push(time_statement(cluster, node, INSERT, time));
        }
    }
    let queries = (0..query_rate * SECOND_COUNT).map(|_| {
        time_statement(
            cluster,
            NodeId(0),
            COUNT,
            start_time + (SECOND_COUNT * SECOND).mul_f64(random.random()),
        )
    });
    let (mut latencies, _) = tokio::try_join!(biased; try_join_all(writes), try_join_all(queries))?;
    let (count, byte_count) = (latencies.len(), count_link_bytes(cluster) - start_bytes);
    let rows = cluster.run_sql(NodeId(0), COUNT).await?.format_rows();
    ensure!(rows == [(30 * count).to_string()], "{count} writes left {rows:?} rows");
    latencies.sort();
    let [median, p99] = [count / 2, count * 99 / 100].map(|index| latencies[index]);
    println!(
        "| {arrivals:?} | {query_rate} | {median:.1?} | {p99:.1?} | {} |",
        byte_count / count as u64
    );
    Ok(())
}

/// Each connection to one home sends its next `INSERT` within 5 ms of the reply to the previous one.
async fn measure_one_home(
    seed: u64,
    latency_ms: f64,
    connection_count: u64,
    row_count: usize,
) -> Result<()> {
    const RUN_SECONDS: u32 = 4;
    let mut file = Topology::generate(TopologyKind::Clique, 4, seed)?.to_file();
    file.links.iter_mut().for_each(|link| link.latency_ms = latency_ms);
    let cluster = TestCluster::start(file.build_topology()?, SCHEMA, seed).await?;
    sleep(10 * SECOND).await;
    let end_time = Instant::now() + RUN_SECONDS * SECOND;
    let run_connection = async |index: u64| {
        let (mut random, mut latencies) = (ChaCha8Rng::seed_from_u64(seed + index), Vec::new());
        while Instant::now() < end_time {
            let values = (0..row_count).map(|_| format!("({})", random.random::<i64>())).join(", ");
            let text = format!("INSERT INTO readings VALUES {values}");
            let time = Instant::now() + Duration::from_millis(random.random_range(0..=5));
            latencies.push(time_statement(&cluster, NodeId(0), &text, time).await?);
        }
        anyhow::Ok(latencies)
    };
    let latencies = try_join_all((0..connection_count).map(run_connection)).await?.concat();
    let rate = latencies.len() * row_count / RUN_SECONDS as usize;
    let [median, _] = compute_percentiles(latencies);
    println!("| {latency_ms} | {connection_count} | {row_count} | {rate} | {median:.0?} |");
    Ok(())
}

/// Returns the latency after the crash of the first candidate, and after that of the second.
async fn measure_crash(seed: u64) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for index in 0..2 {
        let cluster = start_cluster(TopologyKind::Clique, 5, seed).await?;
        cluster.network.isolate_node(cluster.genesis.get_candidates(NodeId(0))[index]);
        latencies.push(time_statement(&cluster, NodeId(0), INSERT, Instant::now()).await?);
    }
    Ok(latencies)
}

/// Isolates a home at evenly spaced times in a period of its writes, and then reads its own table there.
async fn count_refusals_after_isolations(seed: u64) -> Result<usize> {
    let mut refusal_count = 0;
    for index in 0..ISOLATION_COUNT {
        let (cluster, home) = (start_cluster(TopologyKind::Clique, 3, seed).await?, NodeId(0));
        let start_time = Instant::now();
        for count in 0..WARMUP_WRITE_COUNT {
            time_statement(&cluster, home, INSERT, start_time + count * SECOND).await?;
        }
        let write_time = start_time + WARMUP_WRITE_COUNT * SECOND;
        let isolate_home = async {
            sleep_until(write_time + SECOND * index / ISOLATION_COUNT).await;
            cluster.network.isolate_node(home);
        };
        let (_, (), result) = tokio::join!(
            biased;
            time_statement(&cluster, home, INSERT, write_time),
            isolate_home,
            time_statement(&cluster, home, INSERT, write_time + SECOND),
        );
        ensure!(result.is_err(), "an isolated home acknowledged a write");
        let query = format!("SET cutwise.scope = 'local'; {COUNT}");
        refusal_count += usize::from(cluster.run_sql(home, &query).await.is_err());
    }
    Ok(refusal_count)
}
