//! Polls the copies of a fragment from a node that need not be one of its candidates.

use std::collections::BTreeMap;

use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context};
use crate::local::LocalCopy;
use crate::protocol::Request;

/// An acknowledged write must survive the loss of one disk.
pub(crate) const MIN_COMPLETE_COPY_COUNT: usize = 2;

/// A node without a copy reports the default position.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyReport {
    pub catalog_version: u64,
    pub position: Position,
    /// The candidate list in the log.
    pub candidates: Vec<NodeId>,
    /// Whether the values of all live rows are durable.
    pub is_complete: bool,
}

/// The state of the home and the current candidates, as a former candidate sees it.
pub(crate) struct Replacements {
    /// The copies that have every row of the former candidate that is still live.
    pub complete_count: usize,
    /// Whether they are all complete, and their logs no longer name the former candidate.
    pub is_finished: bool,
}

impl CopyReport {
    pub fn new(context: &Context, copy: Option<&LocalCopy>) -> Self {
        let catalog_version = context.get_configuration().version;
        let Some(state) = copy.map(LocalCopy::lock_state) else {
            return Self { catalog_version, ..Self::default() };
        };
        Self {
            catalog_version,
            position: state.fragment.position,
            candidates: state.fragment.candidates.clone(),
            is_complete: state.count_undurable_rows() == 0 && state.log.error.is_none(),
        }
    }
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
