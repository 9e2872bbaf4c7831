//! The health of every node in the Prometheus text format. Each scrape gathers it through the mesh.

use std::sync::atomic::AtomicU64;

use cutwise_engine::{Node, NodeHealth};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::message::Response;
use super::metrics::encode_metrics;

type Labels = Vec<(&'static str, String)>;

fn register_gauge(
    registry: &mut Registry,
    name: &str,
    help: &str,
    samples: impl Iterator<Item = (Labels, f64)>,
) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    samples.for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
    registry.register(name, help, family);
}

pub async fn render_cluster_metrics(node: &Node) -> Response {
    let (reports, topology) = (node.gather_health().await, node.mesh.get_topology());
    let mut registry = Registry::with_prefix("cutwise_node");
    let create_labels = |node| vec![("node", topology.get_name(node).to_owned())];
    let has_answered = |node| reports.binary_search_by_key(&node, |report| report.node).is_ok();
    let nodes = topology.list_nodes();
    let states = nodes.iter().map(|node| (create_labels(node), has_answered(node).into()));
    register_gauge(&mut registry, "up", "Whether the node answered", states);
    let releases = reports.iter().map(|report| {
        ([create_labels(report.node), vec![("release", report.release.clone())]].concat(), 1.0)
    });
    register_gauge(&mut registry, "release", "Is 1 for the node's release", releases);
    let mut register_values = |name, help, get_value: &dyn Fn(&NodeHealth) -> Option<f64>| {
        let samples = reports
            .iter()
            .filter_map(|report| Some((create_labels(report.node), get_value(report)?)));
        register_gauge(&mut registry, name, help, samples);
    };
    for (name, help, get_count) in NodeHealth::COUNTS {
        register_values(name, help, &|report| Some(get_count(report)? as f64));
    }
    register_values("clock_offset_seconds", "Lead of the wall clock over the median", &|report| {
        Some(report.clock_offset?.microseconds as f64 / 1e6)
    });
    register_values("clock_error_seconds", "Bound on the error of the clock offset", &|report| {
        Some(report.clock_offset?.max_error_microseconds as f64 / 1e6)
    });
    encode_metrics(&registry)
}
