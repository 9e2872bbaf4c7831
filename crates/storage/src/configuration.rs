//! What storage needs of one catalog version.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::{NodeId, NodeSet, TableId};

use crate::Position;

#[derive(Clone, Debug)]
pub struct StoreConfiguration {
    pub version: u64,
    /// Whether the node has compared its catalog with its neighbours' since it started. Until then
    /// it accepts no entries.
    pub is_synchronized: bool,
    /// Whether a quorum has confirmed the catalog since this process started. Until then the
    /// catalog may come from a restored disk, with a seal that was lifted or without one that holds.
    pub is_confirmed: bool,
    /// The ordered replica candidates of each home, indexed by node. A changed list takes effect
    /// when the home has logged it.
    pub candidates: Arc<Vec<Vec<NodeId>>>,
    pub seals: BTreeMap<NodeId, SealState>,
    /// Has a value for a dropped table: the homes that still keep their fragments of it.
    pub tables: BTreeMap<TableId, Option<NodeSet>>,
    /// A table below this identifier that is not in `tables` was dropped.
    pub next_table_id: TableId,
}

/// While a home has a seal, its candidates refuse its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealState {
    /// The catalog version that began the seal, once it is durable on this node.
    pub version: Option<u64>,
    /// The last entry. Under a confirmed catalog, any copy at this position is readable by itself.
    pub position: Option<Position>,
}

impl StoreConfiguration {
    pub(crate) fn get_candidates(&self, home: NodeId) -> &[NodeId] {
        self.candidates.get(home.index()).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn is_table_dropped(&self, home: NodeId, table: TableId) -> bool {
        match self.tables.get(&table) {
            Some(homes) => homes.as_ref().is_some_and(|homes| !homes.contains(home)),
            None => table < self.next_table_id,
        }
    }

    pub(crate) fn get_sealed_position(&self, home: NodeId) -> Option<Position> {
        self.seals.get(&home)?.position.filter(|_| self.is_confirmed)
    }
}
