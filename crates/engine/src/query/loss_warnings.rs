//! Warns of fragments that may lack acknowledged writes since a forced recovery or a rollback.

use std::convert::Infallible;
use std::future::pending;

use cutwise_algebra::Plan;
use cutwise_types::NodeSet;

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
        if homes.is_empty() {
            return;
        }
        let names: Vec<_> = homes.iter().map(|home| catalog.topology.get_name(home)).collect();
        let warning = format!(
            "the rows of {} may lack acknowledged writes since a forced recovery; see `cutwise status`",
            names.join(", ")
        );
        if !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }
}
