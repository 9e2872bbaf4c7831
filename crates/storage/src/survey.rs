//! Polls the copies of a fragment from a node that need not be one of its candidates.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context};
use crate::home::loss::list_required_candidates;
use crate::local::LocalCopy;
use crate::local::log_format::Integrity;
use crate::protocol::Request;
use crate::read_lease::has_read_lease;

/// An acknowledged write must survive the loss of one disk.
pub(crate) const MIN_COMPLETE_COPY_COUNT: usize = 2;

/// A node without a copy reports the default position.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyReport {
    pub catalog_version: u64,
    /// The version of the current seal, once it and the entries before it are durable.
    pub seal_version: Option<u64>,
    pub has_read_lease: bool,
    pub remaining_fence_lease: Duration,
    pub position: Position,
    /// The fragment's log once reached this position.
    pub watermark: Position,
    /// The last entry that a candidate knows the home to have synced.
    pub home_position: Position,
    /// Whether this node has seen a finished seal or a handover of the incarnation of `position`.
    pub has_ended_incarnation: bool,
    /// See [`Vicinity`](crate::local::log_format::Vicinity).
    pub acknowledged_positions: BTreeMap<NodeId, Position>,
    /// The candidate list in the log.
    pub candidates: Vec<NodeId>,
    /// Whether the values of all live rows are durable.
    pub is_complete: bool,
    pub missing_row_count: u64,
    pub integrity: Integrity,
    /// See [`LogState::is_original`](crate::local::log_writer::LogState::is_original).
    pub is_original: bool,
    /// See [`Vicinity`](crate::local::log_format::Vicinity).
    pub is_unwitnessed: bool,
    /// Whether the disk cannot be an older copy: it has reconciled in this process, or had when the
    /// current seal began.
    pub is_current: bool,
    /// On a home that has lost entries, the candidates that may have the only copy of one.
    pub required_candidates: NodeSet,
}

/// The state of the home and the current candidates, as a former candidate sees it.
pub(crate) struct Replacements {
    /// The copies that have every row of the former candidate that is still live.
    pub complete_count: usize,
    /// Whether they are all complete, and their logs no longer name the former candidate.
    pub is_finished: bool,
}

impl CopyReport {
    pub fn new(context: &Context, home: NodeId, copy: Option<&LocalCopy>) -> Self {
        let configuration = context.get_configuration();
        let catalog_version = configuration.version;
        let seal_version = configuration.seals.get(&home).and_then(|seal| seal.version);
        let Some(copy) = copy else {
            return Self { catalog_version, seal_version, ..Self::default() };
        };
        let state = copy.read_state();
        Self {
            catalog_version,
            seal_version: seal_version
                .filter(|_| state.log.synced_sequence >= state.fragment.position.sequence),
            has_read_lease: has_read_lease(&configuration, &state),
            remaining_fence_lease: copy.fences.read_value().compute_remaining_lease(),
            watermark: state.log.get_bounds().watermark.max(state.fragment.position),
            position: state.fragment.position,
            home_position: state.log.condition.home_position,
            has_ended_incarnation: state.log.get_bounds().watermark.incarnation
                >= state.fragment.position.incarnation,
            acknowledged_positions: state.log.vicinity.acknowledged_positions.clone(),
            candidates: state.fragment.candidates.clone(),
            is_complete: state.count_undurable_rows() == 0 && state.log.error.is_none(),
            missing_row_count: state.fragment.count_missing_rows(),
            integrity: state.log.condition.integrity,
            is_original: state.log.is_original(),
            is_unwitnessed: state.log.vicinity.is_unwitnessed,
            is_current: state.is_reconciled()
                || seal_version.is_some() && seal_version == state.log.get_bounds().seal_version,
            required_candidates: match home == context.node {
                true => list_required_candidates(context, &state),
                false => NodeSet::new(),
            },
        }
    }

    /// Whether the log has every entry that it has synced, unless its device was rolled back.
    fn is_verified(&self) -> bool {
        self.is_original || self.is_current && self.integrity == Integrity::Intact
    }

    /// Whether the log is verified, and the witnesses would reveal a rollback of its device.
    pub fn is_conclusive(&self) -> bool {
        self.is_verified() && (self.is_current || !self.is_unwitnessed)
    }
}

/// Returns those of `nodes` that did not report a log that is intact, is no copy of a file, and has
/// every entry that a witness knows it to have synced.
pub(crate) fn list_unverified_nodes(
    reports: &BTreeMap<NodeId, CopyReport>,
    nodes: &NodeSet,
) -> NodeSet {
    let is_verified = |node: &NodeId| {
        let acknowledged =
            reports.values().filter_map(|other| other.acknowledged_positions.get(node)).max();
        reports.get(node).is_some_and(|report| {
            report.is_verified() && (report.is_current || acknowledged <= Some(&report.position))
        })
    };
    nodes.iter().filter(|node| !is_verified(node)).collect()
}

/// Returns the reports of those `nodes` that reply.
pub(crate) async fn describe_copies(
    context: &Context,
    home: NodeId,
    nodes: &NodeSet,
) -> BTreeMap<NodeId, CopyReport> {
    let request_report = |node| async move {
        let reply = context.call_peer(node, home, Request::Describe, Class::Control, CALL_TIMEOUT);
        Some((node, reply.await.ok()?))
    };
    let requests: Vec<_> = nodes.iter().map(request_report).collect();
    join_all(requests).await.into_iter().flatten().collect()
}

/// Polls the copies that replace this node's copy at `position`.
pub(crate) async fn inspect_replacements(
    context: &Context,
    home: NodeId,
    position: Position,
) -> Replacements {
    let configuration = context.get_configuration();
    let mut nodes: NodeSet = configuration.get_candidates(home).iter().copied().collect();
    nodes.extend((!configuration.seals.contains_key(&home)).then_some(home));
    let reports = describe_copies(context, home, &nodes).await;
    // Under different catalog versions, two nodes could each count on the other.
    let is_complete = |report: &&CopyReport| {
        report.is_complete
            && report.position >= position
            && report.catalog_version == configuration.version
    };
    let complete_count = reports.values().filter(is_complete).count();
    let is_listed =
        reports.get(&home).is_some_and(|report| report.candidates.contains(&context.node));
    let is_finished = complete_count >= nodes.len().max(MIN_COMPLETE_COPY_COUNT) && !is_listed;
    Replacements { complete_count, is_finished }
}

/// Returns whether all `nodes` have `catalog_version`, and takes over their fences on `copy`.
pub(crate) async fn confirm_revocation(
    context: &Context,
    copy: &LocalCopy,
    nodes: &NodeSet,
    catalog_version: u64,
) -> bool {
    if !nodes.iter().all(|node| context.is_reachable(node)) {
        return false;
    }
    let reports = describe_copies(context, copy.home, nodes).await;
    for report in reports.values() {
        copy.fences
            .update_value(|fences| fences.add_untracked_fences(report.remaining_fence_lease));
    }
    reports.values().filter(|report| report.catalog_version >= catalog_version).count()
        == nodes.len()
}
