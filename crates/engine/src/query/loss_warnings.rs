//! Warns of fragments that may lack acknowledged writes since a forced recovery or a rollback.

use std::convert::Infallible;
use std::future::pending;

use cutwise_algebra::Plan;
use cutwise_types::{NodeSet, TableId};

use crate::{Node, Session};

pub(crate) fn list_scanned_homes(plan: &Plan) -> NodeSet {
    plan.list_scans().iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes))
}

/// Collects the incomplete homes of the current and each later catalog, until it is dropped.
/// A loss may be both recorded and resolved while one query runs.
pub(crate) async fn track_incomplete_homes(node: &Node, homes: &mut NodeSet) -> Infallible {
    let mut snapshots = node.catalog.watch_snapshot();
    loop {
        *homes = homes.union(&snapshots.borrow_and_update().list_incomplete_homes());
        if snapshots.changed().await.is_err() {
            return pending().await;
        }
    }
}

impl Session {
    /// Warns of those `homes` that are incomplete now or among `tracked_homes`.
    pub(crate) fn add_loss_warning(&mut self, homes: &NodeSet, tracked_homes: &NodeSet) {
        let catalog = self.node.catalog.get_snapshot();
        let homes = catalog.list_incomplete_homes().union(tracked_homes).intersection(homes);
        let names: Vec<_> = homes.iter().map(|home| catalog.topology.get_name(home)).collect();
        self.warn_of_lost_writes(&names);
    }

    /// Warns of those of `tables` that are replicated, and whose writes the voters may have lost.
    pub(crate) fn add_table_loss_warning(&mut self, tables: &[TableId]) {
        let catalog = self.node.catalog.get_snapshot();
        let ids = catalog.lost_commits.incomplete_tables.iter().filter(|id| tables.contains(id));
        let names = Vec::from_iter(ids.filter_map(|&id| Some(&*catalog.get_table_by_id(id)?.name)));
        self.warn_of_lost_writes(&names);
    }

    fn warn_of_lost_writes(&mut self, names: &[&str]) {
        let warning = format!(
            "the rows of {} may lack acknowledged writes since a forced recovery; see `cutwise status`",
            names.join(", ")
        );
        if !names.is_empty() && !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }
}
