//! One version of the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet, Position, TableId, TableSchema, ViewEnvironment};
use serde::{Deserialize, Serialize};

use crate::{AccessControl, DroppedName, PreparedTransaction};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogSnapshot {
    /// Identifies the genesis, and is set when the catalog starts. A flooded change applies only
    /// to a snapshot with the same fingerprint.
    pub genesis_fingerprint: u64,
    /// 1 for the genesis, and one more for each committed change.
    pub version: u64,
    pub tables: BTreeMap<String, Arc<TableSchema>>,
    pub views: BTreeMap<String, View>,
    pub roles: BTreeMap<String, Role>,
    pub topology: Arc<Topology>,
    /// The catalog version that last changed `topology`.
    pub topology_version: u64,
    /// The ordered replica candidates of each home, indexed by node.
    pub candidates: Arc<Vec<Vec<NodeId>>>,
    /// The final log entries of homes that stay down.
    pub seals: BTreeMap<NodeId, Seal>,
    /// Nodes that stay down or are joining, and must not be chosen as candidates or voters.
    pub retired_nodes: NodeSet,
    /// The nodes that should run consensus.
    pub voters: NodeSet,
    /// False in a catalog from format version 1, which has at most five voters until `ExtendVoters`.
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub has_extended_voters: bool,
    pub next_table_id: TableId,
    /// Nodes that take no writes, because the next change of the topology may remove them.
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub leaving_nodes: NodeSet,
    /// The renamed, read-only entries of `tables`, each with the transaction that last dropped it.
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub dropped_tables: BTreeMap<TableId, u64>,
    /// The tables whose retention of seconds or minutes is known to have been given with its unit.
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub confirmed_retentions: BTreeSet<TableId>,
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub access: AccessControl,
    #[serde(deserialize_with = "crate::file::decode_since_version_2")]
    pub recovery: crate::RecoveryState,
    /// The joining nodes that have not yet been readable. They serve no table, so queries leave them out.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    pub unstarted_nodes: NodeSet,
    /// The hops that a new voter keeps from the others, if it can.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    pub voter_spacing: usize,
    #[serde(deserialize_with = "crate::file::decode_since_version_4")]
    pub prepared_transactions: BTreeMap<u64, PreparedTransaction>,
    /// The free names that some nodes may still resolve to a dropped relation.
    #[serde(deserialize_with = "crate::file::decode_since_version_4")]
    pub dropped_names: BTreeMap<String, DroppedName>,
    #[serde(deserialize_with = "crate::file::decode_since_version_6")]
    pub replicated: crate::ReplicatedTables,
    #[serde(deserialize_with = "crate::file::decode_since_version_6")]
    pub restore_points: BTreeMap<String, crate::RestorePoint>,
    #[serde(deserialize_with = "crate::file::decode_since_version_6")]
    pub write_numbers: crate::WriteNumbers,
    #[serde(deserialize_with = "crate::file::decode_since_version_7")]
    pub lost_commits: crate::LostCommits,
    /// The catalog version that committed the last [refill](crate::CatalogChange::Refill) of each table.
    #[serde(deserialize_with = "crate::file::decode_since_version_7")]
    pub refill_versions: BTreeMap<TableId, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    pub name: String,
    /// `None` in a catalog that was stored without it.
    pub environment: Option<ViewEnvironment>,
    pub query_sql: String,
    /// The tables and views that `query_sql` names. They cannot be dropped before this view.
    pub dependencies: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    pub name: String,
    pub verifier: ScramVerifier,
    /// False for an administrator. The serialized name is that of the field in `roles.json`.
    #[serde(rename = "is_read_only")]
    pub is_restricted: bool,
}

/// What a server stores for SCRAM-SHA-256 (RFC 5802, section 3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScramVerifier {
    pub iteration_count: u32,
    pub salt: Vec<u8>,
    pub stored_key: Vec<u8>,
    pub server_key: Vec<u8>,
}

/// Makes the candidates of a home refuse its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The catalog version that began the seal.
    pub version: u64,
    /// The last entry of the home's log, once known. Any copy that matches it is readable.
    pub position: Option<Position>,
}

impl CatalogSnapshot {
    pub fn get_table(&self, name: &str) -> Option<&Arc<TableSchema>> {
        self.tables.get(name)
    }

    pub fn get_table_by_id(&self, id: TableId) -> Option<&Arc<TableSchema>> {
        self.tables.values().find(|table| table.id == id)
    }

    pub fn list_homes(&self, table: &TableSchema) -> NodeSet {
        table.pinned_nodes.clone().unwrap_or_else(|| self.list_started_nodes())
    }

    pub fn list_started_nodes(&self) -> NodeSet {
        self.topology.list_nodes().difference(&self.unstarted_nodes)
    }

    /// A joining node takes no writes, because a coordinator may not know of it yet.
    pub fn is_joining(&self, node: NodeId) -> bool {
        self.retired_nodes.contains(node) && !self.seals.contains_key(&node)
    }

    pub fn get_candidates(&self, home: NodeId) -> &[NodeId] {
        self.candidates.get(home.index()).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the homes whose first candidate is `node`, which reads them after a failover.
    pub fn iterate_failover_homes(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let neighbours = self.topology.get_neighbours(node).iter().copied();
        neighbours.filter(move |&home| self.get_candidates(home).first() == Some(&node))
    }
}
