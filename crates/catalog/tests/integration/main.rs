//! Tests of catalog changes, placement and replication.

mod changes;
mod large_catalogs;
mod placement;
mod replication;

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, SqlState, TableId, TableSchema};

fn create_genesis(kind: TopologyKind, node_count: usize) -> CatalogSnapshot {
    let topology = Arc::new(Topology::generate(kind, node_count, 1).unwrap());
    CatalogSnapshot::genesis(topology, Vec::new(), Vec::new()).unwrap()
}

fn create_table(name: &str) -> CatalogChange {
    let schema = TableSchema {
        id: TableId(0),
        name: name.to_owned(),
        columns: Vec::new(),
        primary_key: Vec::new(),
        foreign_keys: Vec::new(),
        pinned_nodes: None,
        retention: None,
    };
    CatalogChange::CreateTable { schema, if_not_exists: false }
}
