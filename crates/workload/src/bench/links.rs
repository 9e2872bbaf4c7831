//! Link load, from the difference between two readings of every node's byte counters.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_topology::Topology;
use futures::StreamExt;
use serde::Serialize;

use super::{Cluster, Connector, Endpoint};

const COUNTER_PREFIX: &str = "cutwise_link_sent_bytes_total{peer=\"";
const CONCURRENT_REQUEST_COUNT: usize = 32;

/// The bytes sent so far, by sender and receiver.
type Counters = BTreeMap<(String, String), f64>;

/// Each direction of a link counts separately.
#[derive(Clone, Debug, Serialize)]
pub struct LinkLoad {
    /// The directions whose sender answered before and after the run, without a restart.
    pub direction_count: usize,
    pub total_bytes: f64,
    pub mean_utilization: f64,
    pub busiest_link: String,
    pub busiest_bytes: f64,
    pub busiest_utilization: f64,
}

/// Leaves out the nodes that do not answer.
pub(super) async fn read_counters(cluster: &Cluster) -> Counters {
    let read = |endpoint: Endpoint| {
        let connector = cluster.connector.clone();
        tokio::task::spawn_blocking(move || read_node_counters(&*connector, &endpoint))
    };
    let requests = futures::stream::iter(cluster.endpoints.values().cloned()).map(read);
    let responses: Vec<_> = requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).collect().await;
    responses.into_iter().filter_map(|response| response.ok()?).flatten().collect()
}

fn read_node_counters(connector: &dyn Connector, endpoint: &Endpoint) -> Option<Counters> {
    let text = connector.fetch_metrics(endpoint.metrics_url.as_ref()?, &endpoint.dsn).ok()?;
    let parse_line = |line: &str| {
        let (peer, value) = line.strip_prefix(COUNTER_PREFIX)?.split_once("\"} ")?;
        Some(((endpoint.id.clone(), peer.to_owned()), value.parse().ok()?))
    };
    Some(text.lines().filter_map(parse_line).collect())
}

pub(super) fn compute_load(
    topology: &Topology,
    first: &Counters,
    last: &Counters,
    elapsed: Duration,
) -> Option<LinkLoad> {
    let measure_direction = |(pair, last_bytes): (&(String, String), &f64)| {
        let bytes = Some(last_bytes - first.get(pair)?).filter(|&bytes| bytes >= 0.0)?;
        let link =
            topology.find_link(topology.find_node(&pair.0)?, topology.find_node(&pair.1)?)?;
        let utilization = bytes / (link.get_bytes_per_second() * elapsed.as_secs_f64());
        Some((utilization, bytes, format!("{} -> {}", pair.0, pair.1)))
    };
    let loads: Vec<_> = last.iter().filter_map(measure_direction).collect();
    let (busiest_utilization, busiest_bytes, busiest_link) =
        loads.iter().max_by(|left, right| left.0.total_cmp(&right.0))?.clone();
    Some(LinkLoad {
        direction_count: loads.len(),
        total_bytes: loads.iter().map(|(_, bytes, _)| bytes).sum(),
        mean_utilization: loads.iter().map(|(utilization, ..)| utilization).sum::<f64>()
            / loads.len() as f64,
        busiest_link,
        busiest_bytes,
        busiest_utilization,
    })
}
