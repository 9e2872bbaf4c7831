//! Detection of writes that every copy has lost.
//!
//! The home reports its position to a witness, a nearby node without a copy. A starting home
//! compares its reconciled log with that watermark, with its last seal and with the copies of former
//! candidates. [`super::loss`] decides what follows if it is behind.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::align_interval;
use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet, Result};
use futures::future::{join_all, select_ok};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::protocol::{Request, WatermarkReport};
use crate::recovery_hint::format_recovery_hint;
use crate::survey::CopyReport;

const REPORT_INTERVAL: Duration = Duration::from_secs(4);
/// How long a home that has reached its candidates may still lack the route to a running witness.
const ROUTE_TIMEOUT: Duration = Duration::from_millis(500);
/// A home that finds no entry on any copy waits longer, because it may have lost everything.
const EMPTY_LOG_ROUTE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WITNESSES_PER_CANDIDATE: usize = 2;
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// A write is reported to this many witnesses, so that the failure of one does not delay it.
const WRITE_WITNESS_COUNT: usize = 2;
/// A write is reported to witnesses if its second candidate lags the first by this time.
const SECOND_CANDIDATE_DELAY: Duration = Duration::from_millis(10);
/// A write is acknowledged without a record on a third node after this time.
const WRITE_REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// An entry without a third record makes the logs unwitnessed after this time. It exceeds
/// [`REPORT_INTERVAL`], and the seconds in which the nodes of a district lose power one after another.
const UNWITNESSED_DELAY: Duration = Duration::from_secs(5);
const UNWITNESSED_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Waits until a second candidate or a witness has recorded the confirmed entry at `position`. A
/// home that reaches no witness must still take writes, so this cannot fail.
pub(crate) async fn record_confirmed_write(
    context: &Context,
    copy: &LocalCopy,
    position: Position,
) {
    // Returns false if fewer than two candidates are being sent the entry.
    let wait_for_second_candidate = || {
        copy.wait_until(|state| {
            let peers = state.get_home().peers.iter();
            let is_recorded =
                peers.clone().filter(|peer| peer.acknowledged >= position).count() > 1;
            let receiver_count =
                peers.filter(|peer| peer.is_connected && !peer.is_disk_full).count();
            (is_recorded || receiver_count < 2).then_some(is_recorded).into()
        })
    };
    let report = async {
        let _ = timeout(SECOND_CANDIDATE_DELAY, wait_for_second_candidate()).await;
        report_write(context, copy, position).await
    };
    let record = async {
        tokio::select! {
            biased;
            true = wait_for_second_candidate() => {}
            () = report => {}
        }
    };
    let _ = timeout(WRITE_REPORT_TIMEOUT, record).await;
}

async fn report_write(context: &Context, copy: &LocalCopy, position: Position) {
    let witnesses = list_witnesses(context, copy.home, &copy.read_state().fragment.candidates);
    let reachable = witnesses.iter().filter(|&node| context.is_reachable(node));
    let witnesses: Vec<_> = reachable.take(WRITE_WITNESS_COUNT).collect();
    let _lock = copy.report_lock.lock().await;
    if !witnesses.is_empty() && !copy.read_state().get_home().has_third_record(position) {
        let report = {
            let state = copy.read_state();
            create_report(&state, find_reportable_position(&state).unwrap_or(position))
        };
        let reports: Vec<_> = witnesses
            .iter()
            .map(|&node| Box::pin(send_report(context, copy, node, &report)))
            .collect();
        let _ = select_ok(reports).await;
    }
}

/// Returns the last confirmed entry, unless the loss of one disk could still lose it.
fn find_reportable_position(state: &CopyState) -> Option<Position> {
    let position = state.fragment.position;
    (state.is_reconciled() && position.sequence <= state.log.synced_sequence).then_some(position)
}

fn create_report(state: &CopyState, position: Position) -> WatermarkReport {
    let peers = state.get_home().peers.iter();
    let acknowledged_positions = peers.map(|peer| (peer.node, peer.acknowledged)).collect();
    WatermarkReport { position, acknowledged_positions }
}

async fn send_report(
    context: &Context,
    copy: &LocalCopy,
    witness: NodeId,
    report: &WatermarkReport,
) -> Result<()> {
    let request = Request::RecordWatermark(report.clone());
    context.call_peer::<()>(witness, context.node, request, Class::Write, CALL_TIMEOUT).await?;
    copy.update_state(|state| state.handle_witness_report(report.position));
    Ok(())
}

/// Marks the logs of a home and its candidate while the two write alone. Writes do not wait for that.
pub(super) async fn track_unwitnessed_entries(copy: &LocalCopy) {
    let set_unwitnessed = |is_unwitnessed| {
        if copy.read_state().log.vicinity.is_unwitnessed != is_unwitnessed {
            copy.update_state(|state| state.handle_witness_state(is_unwitnessed));
        }
    };
    loop {
        let position = copy.wait_until(|state| find_reportable_position(state).into()).await;
        let wait_for_record =
            || copy.wait_until::<()>(|state| state.get_home().has_third_record(position).into());
        if timeout(UNWITNESSED_DELAY, wait_for_record()).await.is_err() {
            set_unwitnessed(true);
            wait_for_record().await;
        }
        set_unwitnessed(false);
        sleep(align_interval(UNWITNESSED_CHECK_INTERVAL)).await;
    }
}

/// The first reachable witness receives each new position. Every other receives one, so that any of
/// them can tell a home that has lost all its copies from a new home.
pub(super) async fn report_watermarks(context: &Context, copy: &LocalCopy) {
    let mut sent_reports: BTreeMap<NodeId, WatermarkReport> = BTreeMap::new();
    loop {
        let find_new_reports = |state: &CopyState| {
            let report = create_report(state, find_reportable_position(state)?);
            let needs_report = |&(index, node): &(usize, NodeId)| {
                sent_reports.get(&node).is_none_or(|sent| index == 0 && *sent != report)
            };
            let witnesses = list_witnesses(context, copy.home, &state.fragment.candidates);
            let reachable = witnesses.iter().filter(|&node| context.is_reachable(node));
            let receivers: Vec<_> =
                reachable.enumerate().filter(needs_report).map(|(_, node)| node).collect();
            (!receivers.is_empty()).then_some((receivers, report))
        };
        let (receivers, report) = &copy.wait_until(|state| find_new_reports(state).into()).await;
        let report_position = |&witness| async move {
            send_report(context, copy, witness, report)
                .await
                .ok()
                .map(|()| (witness, report.clone()))
        };
        let reports: Vec<_> = receivers.iter().map(report_position).collect();
        sent_reports.extend(join_all(reports).await.into_iter().flatten());
        sleep(REPORT_INTERVAL).await;
    }
}

/// Returns the reports of the reachable witnesses and `candidates`, and adopts the witnesses'
/// watermark.
pub(super) async fn poll_witnesses(
    context: &Context,
    copy: &LocalCopy,
    candidates: &[NodeId],
) -> BTreeMap<NodeId, CopyReport> {
    let position = copy.read_state().get_last_position();
    // The only route to a witness may lead through a candidate that has just started.
    let deadline = match copy.read_state().is_reconciled() {
        true => Instant::now(),
        false if position == Position::default() => Instant::now() + EMPTY_LOG_ROUTE_TIMEOUT,
        false => Instant::now() + ROUTE_TIMEOUT,
    };
    // `candidates` omits the lost ones, whose neighbours may have recorded the last writes.
    let (configuration, logged) =
        (context.get_configuration(), copy.read_state().fragment.candidates.clone());
    let lists = [candidates, &logged, configuration.get_candidates(context.node)];
    let mut witnesses = NodeSet::new();
    for list in lists {
        let nodes = list_witnesses(context, context.node, list);
        witnesses.extend(nodes.iter().filter(|node| !candidates.contains(node)));
    }
    if let Some(loss) = configuration.find_open_loss(context.node, position) {
        witnesses.extend(loss.candidates.iter().filter(|node| !candidates.contains(node)));
    }
    let nodes = witnesses.iter().chain(candidates.iter().copied());
    let polls: Vec<_> = nodes.map(|node| poll_witness(context, node, deadline)).collect();
    let reports: BTreeMap<_, _> = join_all(polls).await.into_iter().flatten().collect();
    let witness_reports = witnesses.iter().filter_map(|node| reports.get(&node));
    let watermark = witness_reports.map(|report| report.watermark).max().unwrap_or_default();
    copy.update_state(|state| {
        if watermark > state.get_last_position() {
            state.log.raise_watermark(watermark);
        }
    });
    reports
}

/// An earlier process may have handed over to another neighbour, unknown to this disk and to the
/// old candidates. A quorum, a node with a read lease or all neighbours together rule that out.
pub(super) fn check_for_unknown_handover(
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
