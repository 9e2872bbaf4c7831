//! Changes to the catalog.
use crate::*;
use cutwise_topology::Topology;
use cutwise_types::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogChange {
    /// The catalog assigns `schema.id`.
    CreateTable {
        schema: TableSchema,
        if_not_exists: bool,
    },
    /// `cascade` drops dependent views too.
    DropTable {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    AddColumn {
        table_name: String,
        column: ColumnSchema,
        if_not_exists: bool,
    },
    SetRetention {
        table_name: String,
        retention: Option<Retention>,
    },
    CreateView {
        view: View,
        or_replace: bool,
    },
    DropView {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    CreateRole(Role),
    AlterRole {
        name: String,
        verifier: Option<ScramVerifier>,
        is_read_only: Option<bool>,
    },
    DropRole {
        name: String,
        if_exists: bool,
    },
    /// Nodes keep their indexes. New nodes get candidates; other candidate lists stay.
    SetTopology {
        expected_topology_version: u64,
        topology: Arc<Topology>,
    },
    /// Fails with 40001 unless the current list equals `expected`.
    SetCandidates {
        home: NodeId,
        expected: Vec<NodeId>,
        candidates: Vec<NodeId>,
    },
    SetSeal {
        home: NodeId,
        seal: Option<Seal>,
    },
    SetRetired {
        node: NodeId,
        is_retired: bool,
    },
    /// Applies all of the changes or none.
    Batch(Vec<CatalogChange>),
}

impl CatalogSnapshot {
    /// Returns the next version, or the error that `propose` would return.
    pub fn apply_change(&self, _change: &CatalogChange) -> Result<Self> {
        todo!()
    }
}
