//! Detection of writes that every copy has lost.
//!
//! The home reports its position to a witness, a nearby node without a copy. A starting home
//! compares its reconciled log with that watermark, with its last seal and with the copies of former
//! candidates. If it is behind, it refuses reads and writes until an operator accepts the loss.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::run_blocking;
use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet, Result};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::protocol::Request;
use crate::recovery_hint::format_recovery_hint;
use crate::survey::CopyReport;

/// An operator creates this file in the home's data directory.
const ACCEPTANCE_FILE: &str = "accept-data-loss";
/// The witness of a home with one candidate lags as much as a second candidate would.
const SINGLE_CANDIDATE_REPORT_INTERVAL: Duration = Duration::from_secs(4);
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// How long after its start a process may still lack the route to a running witness.
const ROUTE_TIMEOUT: Duration = Duration::from_millis(500);
/// A home that finds no entry on any copy waits longer, because it may have lost everything.
const EMPTY_LOG_ROUTE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WITNESSES_PER_CANDIDATE: usize = 2;
const POLL_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn report_watermarks(context: &Context, copy: &LocalCopy) {
    let mut last_report = None;
    loop {
        let has_one_candidate = |state: &CopyState| (state.fragment.candidates.len() == 1).into();
        let _ = timeout(REPORT_INTERVAL, copy.wait_until::<()>(has_one_candidate)).await;
        sleep(SINGLE_CANDIDATE_REPORT_INTERVAL).await;
        let find_new_report = |state: &CopyState| {
            let position = state.fragment.position;
            let witness = list_witnesses(context, copy.home, &state.fragment.candidates)
                .iter()
                .find(|&node| context.is_reachable(node))?;
            let is_durable =
                state.is_reconciled() && position.sequence <= state.log.synced_sequence;
            Some((witness, position)).filter(|&report| is_durable && Some(report) != last_report)
        };
        let (witness, position) = copy.wait_until(|state| find_new_report(state).into()).await;
        let request = Request::RecordWatermark(position);
        let reply = context.call_peer(witness, copy.home, request, Class::Write, CALL_TIMEOUT);
        last_report = reply.await.ok().map(|()| (witness, position));
    }
}

/// Fails if a reachable node knows of writes that this copy lacks after it has polled `candidates`.
pub(super) async fn check_for_lost_writes(
    context: &Context,
    copy: &LocalCopy,
    candidates: &[NodeId],
) -> Result<()> {
    let is_empty = copy.read_state().get_last_position() == Position::default();
    let deadline =
        context.start_time + if is_empty { EMPTY_LOG_ROUTE_TIMEOUT } else { ROUTE_TIMEOUT };
    let witnesses = list_witnesses(context, context.node, candidates);
    let nodes = witnesses.iter().chain(candidates.iter().copied());
    let polls: Vec<_> = nodes.map(|node| poll_witness(context, node, deadline)).collect();
    let reports: BTreeMap<_, _> = join_all(polls).await.into_iter().flatten().collect();
    let witness_reports = witnesses.iter().filter_map(|node| reports.get(&node));
    let watermark = witness_reports.map(|report| report.watermark).max().unwrap_or_default();
    let mut result = copy.update_state(|state| {
        if watermark > state.get_last_position() {
            state.log.raise_watermark(watermark);
        }
        check_watermark(context, state)
    });
    // The file is removed in any case, so that it cannot accept a later loss.
    if take_acceptance_file(context).await == Ok(true) && result.is_err() {
        tracing::warn!("continuing without the lost writes, as {ACCEPTANCE_FILE} requests");
        result = Ok(());
    }
    result.and_then(|()| check_for_unknown_handover(context, copy, &reports)).inspect_err(|error| {
        if copy.update_state(|state| state.handle_recovery_error(error.clone())).as_ref()
            != Some(error)
        {
            tracing::warn!("{error}");
        }
    })
}

/// An earlier process may have handed over to another neighbour, unknown to this disk and to the
/// old candidates. A quorum, a node with a read lease or all neighbours together rule that out.
fn check_for_unknown_handover(
    context: &Context,
    copy: &LocalCopy,
    reports: &BTreeMap<NodeId, CopyReport>,
) -> Result<()> {
    let (configuration, state) = (context.get_configuration(), copy.read_state());
    let is_covered = |report: &CopyReport| report.catalog_version <= configuration.version;
    let mut unknown_neighbours = context.list_neighbours(context.node);
    unknown_neighbours.retain(|node| !reports.get(node).is_some_and(is_covered));
    if unknown_neighbours.is_empty()
        || state.is_reconciled()
        || state.get_last_position().incarnation == 0
        || configuration.quorum_read.is_some()
        || reports.values().any(|report| report.has_read_lease && is_covered(report))
    {
        return Ok(());
    }
    context.quorum_read_request.notify_one();
    Err(create_refusal(format!(
        "node {} has restarted, and has reached neither the catalog voters nor its neighbours {}{}",
        context.format_names([context.node]),
        context.format_names(unknown_neighbours),
        format_recovery_hint(context, &NodeSet::single(context.node))
    )))
}

/// Returns the other neighbours of `home`, and a few neighbours of each of its `candidates`.
pub(crate) fn list_witnesses(context: &Context, home: NodeId, candidates: &[NodeId]) -> NodeSet {
    let list_neighbours = |node| {
        let neighbours = context.list_neighbours(node).into_iter();
        neighbours.filter(|other| *other != home && !candidates.contains(other))
    };
    let distant =
        candidates.iter().flat_map(|&node| list_neighbours(node).take(MAX_WITNESSES_PER_CANDIDATE));
    list_neighbours(home).chain(distant).collect()
}

/// Skips a witness that is unreachable until `deadline`, so that its crash blocks no restart.
async fn poll_witness(
    context: &Context,
    node: NodeId,
    deadline: Instant,
) -> Option<(NodeId, CopyReport)> {
    timeout_at(deadline, context.wait_until_reachable(node)).await.ok()?;
    // The first reply is lost if the witness has no route to this node yet.
    for _ in 0..2 {
        match context
            .call_peer(node, context.node, Request::Describe, Class::Control, POLL_TIMEOUT)
            .await
        {
            Ok(report) => return Some((node, report)),
            Err(error) => tracing::debug!(%error, ?node, "a witness reported no position"),
        }
    }
    None
}

fn check_watermark(context: &Context, state: &CopyState) -> Result<()> {
    let (position, watermark) = (state.get_last_position(), state.log.get_evidence().watermark);
    // A configuration reaches a candidate before the home's disk, so one lost disk can lose it.
    // Each incarnation begins with one, and a change of the candidate list is another.
    let logged = &state.fragment.candidates;
    let has_new_list =
        !logged.is_empty() && logged != context.get_configuration().get_candidates(context.node);
    let configuration_count =
        watermark.incarnation.saturating_sub(position.incarnation) + u64::from(has_new_list);
    if watermark <= position || watermark.sequence <= position.sequence + configuration_count {
        return Ok(());
    }
    Err(create_refusal(format!(
        "node {} has lost acknowledged writes: its log once reached entry {}, but every copy ends \
         at entry {} or earlier; restore a newer data directory, or create the file \
         {ACCEPTANCE_FILE} in its data directory",
        context.format_names([context.node]),
        watermark.sequence,
        position.sequence
    )))
}

/// Removes the file and returns whether it existed.
async fn take_acceptance_file(context: &Context) -> Result<bool> {
    let disk = context.disk.clone();
    run_blocking(move || match disk.read_file(ACCEPTANCE_FILE)? {
        Some(_) => disk.remove_file(ACCEPTANCE_FILE).map(|()| true),
        None => Ok(false),
    })
    .await
}
