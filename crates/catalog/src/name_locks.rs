//! Keeps a name from having two meanings at once.
//!
//! Statements use their node's catalog, which may be outdated. So a name gets another meaning only
//! under a lock that every node which could use the old one has confirmed.

use std::collections::BTreeSet;

use cutwise_types::{NodeId, NodeSet, Result};
use serde::{Deserialize, Serialize};

use crate::transactions::create_conflict_error;
use crate::{CatalogSnapshot, PreparedTransaction, TransactionStep};

/// The names that no other statement may use until a prepared transaction ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameLocks {
    /// The transaction commits only after the users of these names have confirmed the lock.
    pub redefined_names: BTreeSet<String>,
    pub new_names: BTreeSet<String>,
    /// These are locked only on the transaction's coordinator.
    pub local_names: BTreeSet<String>,
}

/// A name whose relation was dropped without a lock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedName {
    /// The catalog version that dropped it.
    version: u64,
    /// The nodes that may still use the relation.
    nodes: NodeSet,
}

impl PreparedTransaction {
    /// A `node` of `None` stands for any.
    pub fn locks_name(&self, name: &str, node: Option<NodeId>) -> bool {
        let NameLocks { redefined_names, new_names, local_names } = &self.locks;
        redefined_names.contains(name)
            || new_names.contains(name)
            || (node.is_none_or(|node| node == self.coordinator) && local_names.contains(name))
    }
}

impl CatalogSnapshot {
    /// Returns the nodes that must know of a lock on `name`. Each use of a table involves one of
    /// its homes or their candidates, whose catalog version the statement then adopts.
    pub fn list_name_users(&self, name: &str) -> NodeSet {
        let mut nodes = NodeSet::new();
        if let Some(table) = self.get_table(name) {
            for home in self.list_homes(table).iter() {
                nodes.extend(self.get_candidates(home).iter().copied().chain([home]));
            }
        } else if self.views.contains_key(name) {
            nodes = self.topology.list_nodes();
        } else if let Some(dropped) = self.dropped_names.get(name) {
            nodes = dropped.nodes.clone();
        }
        nodes.intersection(&self.list_started_nodes()).difference(&self.recovery.lost_nodes)
    }

    /// Returns the ids of the transactions whose rows may be visible already, if `is_relevant` holds
    /// for this version and the one after their commit.
    pub fn list_delegated_changes(&self, is_relevant: impl Fn(&Self, &Self) -> bool) -> Vec<u64> {
        let transactions = self.prepared_transactions.iter();
        let ids = transactions.filter_map(|(&id, prepared)| prepared.marker_table.map(|_| id));
        let preview_commit = |id| self.preview_change(&TransactionStep::Commit.apply_to(id));
        ids.filter(|&id| preview_commit(id).is_ok_and(|next| is_relevant(self, &next))).collect()
    }

    /// Records that a transaction has dropped `name`, or fails if it reuses it without a lock.
    pub(crate) fn track_dropped_name(
        &mut self,
        name: &str,
        previous: &Self,
        is_locked: bool,
    ) -> Result<()> {
        match (previous.has_relation(name), self.has_relation(name)) {
            _ if is_locked => drop(self.dropped_names.remove(name)),
            (true, false) if previous.get_table(name).is_some_and(|old| old.is_replicated()) => {}
            (true, false) => {
                let (version, nodes) = (self.version + 1, previous.list_name_users(name));
                self.dropped_names.insert(name.to_owned(), DroppedName { version, nodes });
            }
            (false, true) if self.dropped_names.contains_key(name) => {
                return Err(create_conflict_error(name));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the nodes that have not confirmed the `DROP` of some name.
    pub fn list_dropped_name_users(&self) -> NodeSet {
        self.dropped_names.values().flat_map(|dropped| dropped.nodes.iter()).collect()
    }

    /// Whether `ReleaseNames` with `version` and `nodes` has an effect.
    pub fn can_release_names(&self, version: u64, nodes: &NodeSet) -> bool {
        let mut names = self.dropped_names.values().filter(|dropped| dropped.version <= version);
        names.any(|dropped| !dropped.nodes.intersection(nodes).is_empty())
    }

    pub(crate) fn release_names(&mut self, version: u64, nodes: &NodeSet) {
        let remaining_nodes = self.topology.list_nodes().difference(nodes);
        self.dropped_names.retain(|_, dropped| {
            if dropped.version <= version {
                dropped.nodes = dropped.nodes.intersection(&remaining_nodes);
            }
            !dropped.nodes.is_empty()
        });
    }
}
