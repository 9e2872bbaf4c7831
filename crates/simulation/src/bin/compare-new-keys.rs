//! Runs a five-table join at peak on a simulated mesh, in which computation takes no time.
//!
//! Usage: compare-new-keys NODES sequential|random|text DISTANT_PERCENT NEW_VALUE_PERCENT SEED

use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const WARM_UP_SECONDS: usize = 8;
const MEASURED_SECONDS: usize = 20;
const METER_COUNT: usize = 1000;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [node_count, distant_percent, new_percent, seed] =
        [1, 3, 4, 5].map(|index| arguments[index].parse::<usize>().unwrap());
    let (key_type, key) = match &*arguments[2] {
        "random" => ("BIGINT", "n * 1103515245 % 2147483647 * 2147483648 + n * n % 2147483629"),
        "text" => ("TEXT", "'meter-' || n"),
        _ => ("BIGINT", "n"),
    };
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed as u64).unwrap();
    let home = topology.get_name(NodeId(7));
    let schema = format!(
        "CREATE TABLE regions (region INTEGER PRIMARY KEY, name TEXT) WITH (nodes = '{home}');
         CREATE TABLE substations (substation INTEGER PRIMARY KEY, region INTEGER) WITH (nodes = '{home}');
         CREATE TABLE feeders (feeder INTEGER PRIMARY KEY, substation INTEGER);
         CREATE TABLE meters (meter {key_type} PRIMARY KEY, feeder INTEGER);
         CREATE TABLE readings (meter {key_type}, energy BIGINT);"
    );
    let cluster =
        Arc::new(TestCluster::start(topology.clone(), &schema, seed as u64).await.unwrap());
    let pinned = format!(
        "INSERT INTO regions SELECT i, 'r' || i FROM generate_series(0, 7) AS i;
         INSERT INTO substations SELECT i, i % 8 FROM generate_series(0, {node_count} - 1) AS i"
    );
    cluster.run_sql(NodeId(7), &pinned).await.unwrap();
    let load_node = async |node: NodeId| {
        let (index, other) = (node.index(), topology.get_neighbours(node)[0].index());
        let own = format!(
            "generate_series({index} * 100000::bigint, {index} * 100000 + {METER_COUNT} - 1) AS n"
        );
        let inserts = format!(
            "INSERT INTO feeders SELECT {index} * 8 + i, {index} FROM generate_series(0, 7) AS i;
             INSERT INTO meters SELECT {key}, {index} * 8 + n % 8 FROM {own};
             INSERT INTO readings SELECT {key}, 1 FROM {own}, generate_series(1, 2) AS hour;
             INSERT INTO readings SELECT {key}, 0 FROM generate_series({other} * 100000::bigint, {other} * 100000 + 19) AS n"
        );
        cluster.run_sql(node, &inserts).await.unwrap();
    };
    futures::future::join_all(topology.list_nodes().iter().map(load_node)).await;
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    sleep(Duration::from_secs(25)).await;

    let read_link_bytes = || -> Vec<u64> {
        let nodes = topology.list_nodes();
        let links = nodes
            .iter()
            .flat_map(|node| cluster.get_node(node).unwrap().mesh.list_link_statistics());
        links.map(|link| link.sent_bytes).collect()
    };
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed as u64);
    let (mut writes, mut queries, start_time) = (JoinSet::new(), JoinSet::new(), Instant::now());
    let coordinators = [(); 4].map(|()| NodeId(random.random_range(0..node_count as u16)));
    for second in 0..WARM_UP_SECONDS + MEASURED_SECONDS {
        let is_measured = second >= WARM_UP_SECONDS;
        for node in topology.list_nodes().iter() {
            let base = node.index() * 100_000;
            let mut numbers =
                Vec::from_iter((0..30).map(|row| base + (30 * second + row) % METER_COUNT));
            let origin = match random.random_range(0..100) < distant_percent {
                true => random.random_range(0..node_count),
                false => topology.get_neighbours(node).choose(&mut random).unwrap().index(),
            };
            let moved = origin * 100_000 + random.random_range(0..METER_COUNT);
            if random.random_range(0..100) < new_percent {
                numbers[..3].copy_from_slice(&[
                    base + 2000 + 2 * second,
                    base + 2001 + 2 * second,
                    moved,
                ]);
            }
            let text = format!(
                "INSERT INTO readings SELECT {key}, 0 FROM unnest(ARRAY{numbers:?}::bigint[]) AS n"
            );
            let (cluster, time) = (
                cluster.clone(),
                start_time + Duration::from_secs_f64(second as f64 + random.random::<f64>()),
            );
            writes.spawn(async move {
                sleep_until(time).await;
                Box::pin(cluster.run_sql(node, &text)).await.unwrap();
                is_measured.then(|| time.elapsed().as_secs_f64())
            });
        }
        for index in 0..5 {
            let node = *coordinators.choose(&mut random).unwrap();
            let text = format!(
                "SELECT name, sum(energy)::bigint FROM readings JOIN meters USING (meter) JOIN feeders USING (feeder)
                 JOIN substations USING (substation) JOIN regions USING (region) WHERE energy < {} GROUP BY 1",
                5 * second + index + 2
            );
            let (cluster, time) = (
                cluster.clone(),
                start_time + Duration::from_secs_f64(second as f64 + random.random::<f64>()),
            );
            queries.spawn(async move {
                sleep_until(time).await;
                let rows =
                    cluster.run_sql(node, &text).await.unwrap().rows.unwrap().batch.to_rows();
                let total: i64 = rows.iter().map(|row| row[1].as_integer().unwrap()).sum();
                assert_eq!(total as usize, 2 * METER_COUNT * node_count);
                let records = cluster.get_node(node).unwrap().executor.list_queries();
                let record = records
                    .into_iter()
                    .filter(|record| record.origin.start_time >= time)
                    .min_by_key(|record| record.origin.start_time);
                is_measured
                    .then(|| (time.elapsed().as_secs_f64(), record.unwrap().measurements.rounds))
            });
        }
    }
    sleep(Duration::from_secs(WARM_UP_SECONDS as u64)).await;
    let start_bytes = read_link_bytes();
    sleep(Duration::from_secs(MEASURED_SECONDS as u64)).await;
    let rates = read_link_bytes().into_iter().zip(start_bytes);
    let rates: Vec<f64> =
        rates.map(|(end, start)| (end - start) as f64 / MEASURED_SECONDS as f64 / 1e3).collect();
    let (latencies, rounds) = queries.join_all().await.into_iter().flatten().unzip();
    let format_percentiles = |mut values: Vec<f64>, scale: f64| {
        values.sort_by(f64::total_cmp);
        [50, 90, 99, 100]
            .map(|percent| format!("{:.1}", scale * values[(values.len() - 1) * percent / 100]))
            .join(" ")
    };
    println!(
        "p50 p90 p99 max: query ms {} | rounds {} | write ms {} | link kB/s {}",
        format_percentiles(latencies, 1e3),
        format_percentiles(rounds, 1.0),
        format_percentiles(writes.join_all().await.into_iter().flatten().collect(), 1e3),
        format_percentiles(rates, 1.0),
    );
}
