//! The node's counters in the Prometheus text format. They are read on each scrape.

use cutwise_engine::Node;
use cutwise_storage::{CopyStatus, TableStatus};
use cutwise_types::NodeId;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::message::Response;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0";

type Labels = [(&'static str, String); 1];

/// Registers metrics that have one sample for each item, labelled with the name of a node.
struct NodeSeries<'a, T> {
    registry: &'a mut Registry,
    items: Vec<(Labels, T)>,
}

impl<'a, T> NodeSeries<'a, T> {
    fn new(
        registry: &'a mut Registry,
        node: &Node,
        label: &'static str,
        items: Vec<T>,
        get_node: fn(&T) -> NodeId,
    ) -> Self {
        Self { registry, items: Vec::new() }.add_items(node, label, items, get_node)
    }

    fn add_items(
        mut self,
        node: &Node,
        label: &'static str,
        items: Vec<T>,
        get_node: fn(&T) -> NodeId,
    ) -> Self {
        let topology = node.mesh.get_topology();
        let add_labels = |item| ([(label, topology.get_name(get_node(&item)).to_owned())], item);
        self.items.extend(items.into_iter().map(add_labels));
        self
    }

    fn add_counter(self, name: &str, help: &str, get_value: impl Fn(&T) -> u64) -> Self {
        let family = Family::<Labels, Counter>::default();
        for (labels, item) in &self.items {
            family.get_or_create(labels).inc_by(get_value(item));
        }
        self.registry.register(name, help, family);
        self
    }

    fn add_gauge(self, name: &str, help: &str, get_value: impl Fn(&T) -> u64) -> Self {
        let family = Family::<Labels, Gauge>::default();
        for (labels, item) in &self.items {
            family.get_or_create(labels).set(get_value(item) as i64);
        }
        self.registry.register(name, help, family);
        self
    }
}

pub fn render_metrics(node: &Node) -> Response {
    let mut registry = Registry::with_prefix("cutwise");
    register_link_metrics(&mut registry, node);
    register_storage_metrics(&mut registry, node);
    register_node_metrics(&mut registry, node);
    let queries = node.executor.get_query_metrics();
    registry.register(
        "query_duration_seconds",
        "Duration of coordinated queries",
        queries.durations,
    );
    registry.register("query_errors", "Coordinated queries that failed", queries.errors);
    registry.register(
        "shared_queries",
        "Queries that joined an identical one",
        queries.shared_count,
    );
    registry.register(
        "delegated_pipelines",
        "Pipelines that another copy has computed for this node",
        ConstCounter::new(node.executor.count_delegated_pipelines()),
    );
    encode_metrics(&registry)
}

pub fn encode_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a string cannot fail");
    Response::new(CONTENT_TYPE, text)
}

fn register_link_metrics(registry: &mut Registry, node: &Node) {
    NodeSeries::new(registry, node, "peer", node.mesh.list_link_statistics(), |link| {
        link.neighbour
    })
    .add_counter("link_sent_bytes", "Bytes charged by the shaper", |link| link.sent_bytes)
    .add_counter("link_received_bytes", "Bytes of received frames", |link| link.received_bytes)
    .add_counter("link_sent_frames", "Frames sent", |link| link.sent_frames)
    .add_counter("link_forwarded_frames", "Frames relayed", |link| link.forwarded_frames)
    .add_counter("link_sessions", "Connections established", |link| link.session_count)
    .add_gauge("link_queued_bytes", "Bytes in the send queues", |link| link.queued_bytes)
    .add_gauge("link_rate_percent", "Measured share of the configured rate", |link| {
        link.rate_percent.into()
    })
    .add_gauge("link_up", "Whether the link is connected", |link| link.is_up.into());
}

fn register_storage_metrics(registry: &mut Registry, node: &Node) {
    let sum_tables = |get_value: fn(&TableStatus) -> u64| {
        move |copy: &CopyStatus| copy.tables.iter().map(get_value).sum()
    };
    NodeSeries::new(registry, node, "home", node.store.list_copies(), |copy| copy.home)
        .add_gauge("fragment_rows", "Stored rows", sum_tables(|table| table.row_count))
        .add_gauge("fragment_bytes", "Stored bytes", sum_tables(|table| table.stored_bytes));
    let replicas = node.store.get_own_status().replicas;
    let missing_counts = replicas.iter().map(|peer| (peer.node, peer.missing_row_count)).collect();
    NodeSeries::new(registry, node, "peer", replicas, |peer| peer.node)
        .add_gauge("replica_connected", "Whether it is connected", |peer| peer.is_connected.into())
        .add_gauge("replica_lag_entries", "Unconfirmed log entries", |peer| peer.lag_entry_count);
    NodeSeries::<(NodeId, u64)>::new(registry, node, "peer", missing_counts, |&(peer, _)| peer)
        .add_items(node, "home", node.store.list_unreported_replicas(), |&(home, _)| home)
        .add_gauge("replica_missing_rows", "Rows not copied yet", |&(_, count)| count);
}

fn register_node_metrics(registry: &mut Registry, node: &Node) {
    let (catalog, state) = (node.catalog.get_snapshot(), node.mesh.get_link_state());
    for (name, help, value) in [
        ("catalog_version", "Version of the catalog", catalog.version as usize),
        ("nodes", "Nodes in the topology", catalog.topology.get_node_count()),
        ("reachable_nodes", "Nodes connected to this one", state.get_reachable_nodes().len()),
        ("running_ranks", "Parts of queries running here", node.executor.count_running_ranks()),
        (
            "query_memory_bytes",
            "Memory reserved by queries",
            node.resources.memory.get_used_bytes(),
        ),
        (
            "content_cache_bytes",
            "Memory of the content cache",
            node.executor.get_content_cache_bytes(),
        ),
        ("holder_index_bytes", "Memory of holder indexes", node.executor.get_holder_index_bytes()),
        ("message_memory_bytes", "Memory of messages in transit", node.mesh.get_message_bytes()),
        (
            "model_cache_bytes",
            "Memory of compiled factor models",
            node.executor.get_model_cache_bytes(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
