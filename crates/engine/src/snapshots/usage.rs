//! What some nodes store of each restore point, in a form that merges along a tree.

use std::collections::BTreeMap;

use cutwise_types::{NodeId, NodeSet, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::Node;

#[derive(Default, Serialize, Deserialize)]
pub struct RestorePointReports(BTreeMap<SnapshotId, RestorePointReport>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RestorePointReport {
    /// The homes whose version a current copy has stored whole.
    pub stored_homes: NodeSet,
    /// Those of them for which two have.
    pub redundant_homes: NodeSet,
    pub byte_count: u64,
    /// The greatest share of `byte_count`, and its node.
    pub largest_share: Option<(u64, NodeId)>,
}

impl RestorePointReports {
    pub fn describe_node(node: &Node) -> Self {
        let reports = node.store.measure_restore_points().into_iter().map(|(id, usage)| {
            let report = RestorePointReport {
                stored_homes: usage.stored_homes,
                redundant_homes: NodeSet::new(),
                byte_count: usage.byte_count,
                largest_share: Some((usage.byte_count, node.get_id())),
            };
            (id, report)
        });
        Self(reports.collect())
    }

    pub fn get_report(&self, id: SnapshotId) -> RestorePointReport {
        self.0.get(&id).cloned().unwrap_or_default()
    }

    /// `other` is of other nodes.
    pub fn merge_reports(&mut self, other: Self) {
        for (id, other) in other.0 {
            let report = self.0.entry(id).or_default();
            let common_homes = report.stored_homes.intersection(&other.stored_homes);
            report.redundant_homes.extend(common_homes.union(&other.redundant_homes).iter());
            report.stored_homes.extend(other.stored_homes.iter());
            report.byte_count += other.byte_count;
            report.largest_share = report.largest_share.max(other.largest_share);
        }
    }
}
