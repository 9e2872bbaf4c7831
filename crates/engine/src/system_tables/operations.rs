//! The system tables of nodes, links, fragments and replicas.

use std::time::Duration;

use cutwise_sql::CatalogRelation;
use cutwise_topology::Topology;
use cutwise_types::NodeId;

use super::TableBuilder;
use crate::Node;
use crate::binding::bind_context::SessionContext;

pub fn list_nodes(node: &Node, context: &SessionContext) -> CatalogRelation {
    let (catalog, state) = (&context.catalog, context.node_selection.get_link_state(node));
    let topology = &catalog.topology;
    let seen_nodes = context.node_selection.get_seen_nodes(node, catalog);
    let incomplete_homes = catalog.list_incomplete_homes();
    TableBuilder::new(topology.list_nodes().iter())
        .add_column("node", |&node| topology.get_name(node).to_owned())
        .add_column("address", |&node| topology.get_address(node).map(str::to_owned))
        .add_column("is_reachable", |&node| state.get_reachable_nodes().contains(node))
        .add_column("is_readable", |&node| seen_nodes.readable.contains(node))
        .add_column("hop_count", |&node| state.get_hop_count(node).map(i64::from))
        .add_column("replica_candidates", |&node| {
            join_names(topology, catalog.get_candidates(node).iter().copied())
        })
        .add_column("is_voter", |&node| catalog.voters.contains(node))
        .add_column("is_retired", |&node| catalog.retired_nodes.contains(node))
        .add_column("is_sealed", |node| {
            catalog.seals.get(node).is_some_and(|seal| seal.position.is_some())
        })
        .add_column("is_lost", |&node| catalog.recovery.lost_nodes.contains(node))
        .add_column("is_disk_writable", |&other| match other == node.get_id() {
            true => node.store.check_disk().is_ok(),
            false => !catalog.recovery.unwritable_nodes.contains(other),
        })
        .add_column("may_lack_writes", |&node| incomplete_homes.contains(node))
        .add_column("diverged_tables", |&node| catalog.list_diverged_tables(node).join(","))
        .add_column("has_current_copy", |&node| seen_nodes.with_current_copy.contains(node))
        .build()
}

pub fn list_links(node: &Node) -> CatalogRelation {
    let state = node.mesh.get_link_state();
    let topology = state.get_topology();
    TableBuilder::new(topology.get_links())
        .add_column("source", |link| topology.get_name(link.source).to_owned())
        .add_column("target", |link| topology.get_name(link.target).to_owned())
        .add_column("bandwidth_bps", |link| link.bandwidth_bps as i64)
        .add_column("latency_ms", |link| convert_to_milliseconds(link.latency))
        .add_column("is_up", |link| state.is_link_up(link.source, link.target))
        .add_column("forward_load", |link| state.get_load(link.source, link.target))
        .add_column("reverse_load", |link| state.get_load(link.target, link.source))
        .build()
}

pub fn list_fragments(node: &Node) -> CatalogRelation {
    let (catalog, copies) = (node.catalog.get_snapshot(), node.store.list_copies());
    let fragments =
        copies.iter().flat_map(|copy| copy.tables.iter().map(move |status| (copy, status)));
    TableBuilder::new(
        fragments.filter_map(|(copy, status)| {
            Some((copy, status, catalog.get_table_by_id(status.table)?))
        }),
    )
    .add_column("home", |(copy, ..)| catalog.topology.get_name(copy.home).to_owned())
    .add_column("table_name", |(.., table)| table.name.clone())
    .add_column("is_replica", |(copy, ..)| copy.home != node.get_id())
    .add_column("is_reconciled", |(copy, ..)| copy.is_reconciled)
    .add_column("row_count", |(_, status, _)| status.row_count as i64)
    .add_column("missing_row_count", |(_, status, _)| status.missing_row_count as i64)
    .add_column("stored_bytes", |(_, status, _)| status.stored_bytes as i64)
    .build()
}

pub fn list_replicas(node: &Node) -> CatalogRelation {
    let topology = node.mesh.get_topology();
    TableBuilder::new(node.store.list_copies().into_iter().flat_map(|copy| copy.replicas))
        .add_column("node", |replica| topology.get_name(replica.node).to_owned())
        .add_column("is_connected", |replica| replica.is_connected)
        .add_column("lag_entry_count", |replica| replica.lag_entry_count as i64)
        .add_column("missing_row_count", |replica| replica.missing_row_count as i64)
        .build()
}

pub fn join_names(topology: &Topology, nodes: impl Iterator<Item = NodeId>) -> String {
    nodes.map(|node| topology.get_name(node)).collect::<Vec<_>>().join(",")
}

pub fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
