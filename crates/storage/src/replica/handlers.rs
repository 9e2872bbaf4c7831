//! A candidate's answers to its home and to the other candidate.

use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, Result};
use tokio::time::{Instant, timeout};

use super::pull_entries;
use crate::Position;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::divergence::save_diverged_rows;
use crate::freed_tables::list_freed_tables;
use crate::local::LocalCopy;
use crate::local::fences::{FenceId, Fences};
use crate::local::fetcher::{download_segment, prepare_tables};
use crate::local::state::{CopyState, Transfer};
use crate::monitor::Readiness;
use crate::protocol::{AppendReply, AppendRequest, CandidateReport, SessionId};

/// A request to stage a segment is answered after this time even if the download continues.
pub(crate) const STAGE_REPLY_INTERVAL: Duration = Duration::from_secs(2);
const QUORUM_READ_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn close_session(context: &Context, copy: &LocalCopy) -> CandidateReport {
    wait_for_catalog(context, copy).await;
    copy.update_state(|state| {
        state.handle_session_change(None);
        create_report(context, copy, state, None)
    })
}

pub(crate) async fn open_session(
    context: &Context,
    copy: &LocalCopy,
    session: SessionId,
    is_first: bool,
) -> Result<CandidateReport> {
    wait_for_catalog(context, copy).await;
    copy.update_state(|state| {
        check_accepting(context, copy.home, state)?;
        state.handle_session_change(Some(session));
        if is_first {
            copy.fences.update_value(|fences| fences.untracked_expiry = Instant::now());
        }
        Ok(create_report(context, copy, state, None))
    })
}

pub(crate) async fn wait_for_quorum_read(context: &Context, copy: &LocalCopy) -> Result<()> {
    context.quorum_read_request.notify_one();
    let confirmation = copy.wait_until(|_| {
        context.get_configuration().quorum_read.is_some_and(|read| read.has_confirmed_seals).into()
    });
    timeout(QUORUM_READ_TIMEOUT, confirmation).await.map_err(|_| {
        create_refusal("neither the other candidate nor the catalog voters have ruled out a seal")
    })
}

/// Applies a transfer, which always ends at the home's last sendable entry. The reply waits for the
/// fences, because a query may be reading this copy although the home is alive.
pub(crate) async fn append_entries(
    context: &Context,
    copy: &LocalCopy,
    request: AppendRequest,
) -> Result<AppendReply> {
    let hold_segment = |&id: &SegmentId| {
        let segment = copy.segments.hold_segment(id);
        segment.ok_or_else(|| create_refusal(format!("the copy no longer has segment {id}")))
    };
    let _segments =
        request.required_segments.iter().map(hold_segment).collect::<Result<Vec<_>>>()?;
    // The handlers of pipelined requests may run in any order.
    let predecessor = copy.wait_until::<()>(|state| (!state.lacks_predecessor(&request)).into());
    timeout(CALL_TIMEOUT, predecessor).await.ok();
    let lineage = request.transfer.get_lineage();
    if let Some(lineage) = &lineage {
        copy.read_state().check_session(&request)?;
        save_diverged_rows(context, copy, request.previous, lineage).await?;
    }
    let position = copy.update_state(|state| {
        check_accepting(context, copy.home, state)?;
        if lineage.is_none() && !list_freed_tables(context, copy.home, &state.fragment).is_empty() {
            return Err(create_refusal("the copy has freed a table that the catalog has"));
        }
        state.handle_append(request).map(|()| state.fragment.position)
    })?;
    copy.wait_for_sync().await?;
    let check_fences = |fences: &Fences| match fences.find_blocking_expiry(position, None) {
        Some(expiry) => Readiness::PendingUntil(expiry),
        None => Readiness::Ready(fences.untracked_expiry.saturating_duration_since(Instant::now())),
    };
    let untracked_lease = copy.fences.wait_until(check_fences).await;
    Ok(AppendReply {
        untracked_lease,
        is_disk_full: context.space.is_full(),
        missing_row_count: copy.read_state().count_undurable_rows(),
    })
}

/// Makes the entries of the candidate `source` up to `position` durable on this node. Fails if the
/// home has dropped `source`, because it may have polled this node before they arrived.
pub(crate) async fn catch_up(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    position: Position,
) -> Result<()> {
    let check_source =
        || match context.get_configuration().is_dropped_by_handover(copy.home, source) {
            true => Err(create_refusal("the home has continued without the other candidate")),
            false => Ok(()),
        };
    check_source()?;
    pull_entries(context, copy, source, position).await?;
    check_source()?;
    // A copy that was far behind has received only the ids of the new rows.
    let tables: Vec<_> = copy.read_state().fragment.tables.keys().copied().collect();
    prepare_tables(copy, &tables).await;
    copy.wait_for_sync().await
}

async fn wait_for_catalog(context: &Context, copy: &LocalCopy) {
    copy.wait_until(|_| context.get_configuration().is_synchronized.into()).await
}

fn check_accepting(context: &Context, home: NodeId, state: &CopyState) -> Result<()> {
    if context.get_configuration().seals.contains_key(&home) {
        return Err(create_refusal("the fragment is sealed"));
    }
    state.log.check_health()
}

pub(crate) async fn stage_segment(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    id: SegmentId,
) -> Result<bool> {
    if copy.update_state(|state| state.handle_stage_request(id)) {
        context.spawn_task(download_staged_segment(context.clone(), copy.clone(), id));
    }
    let download = copy.wait_until(|state| {
        state.get_replica().staged.get(&id).and_then(|staged| staged.download.clone()).into()
    });
    match timeout(STAGE_REPLY_INTERVAL, download).await {
        Ok(Ok(_)) => Ok(true),
        Ok(Err(error)) => {
            copy.update_state(|state| state.handle_reported_stage_failure(id));
            Err(error)
        }
        Err(_) => Ok(false),
    }
}

async fn download_staged_segment(context: Arc<Context>, copy: Arc<LocalCopy>, id: SegmentId) {
    let result = download_segment(&context, &copy, copy.home, id).await;
    copy.update_state(|state| state.handle_stage_result(id, result));
}

/// Reports the position and, with a lease, fences later entries for `requester`.
pub(crate) fn inspect_copy(
    context: &Context,
    copy: &LocalCopy,
    requester: NodeId,
    fence: Option<(u64, Duration)>,
) -> CandidateReport {
    let state = copy.read_state();
    let position = state.fragment.position;
    let fence = fence.filter(|(_, lease)| *lease <= context.get_max_lease());
    let id = fence.map(|(number, lease)| {
        copy.fences.update_value(|fences| {
            fences.add_fence(Some((requester, number)), None, position, lease)
        })
    });
    let is_requester_revoked = context.get_configuration().are_reads_revoked(copy.home, requester);
    CandidateReport { is_requester_revoked, ..create_report(context, copy, &state, id) }
}

/// A copy that is behind `minimum` has lost its disk since it reported its position.
pub(crate) fn create_transfer(
    copy: &LocalCopy,
    position: Position,
    minimum: Position,
) -> Result<Transfer> {
    let state = copy.read_state();
    if state.fragment.position < minimum {
        return Err(create_refusal(format!("the copy is behind entry {}", minimum.sequence)));
    }
    Ok(state.create_transfer(position))
}

fn create_report(
    context: &Context,
    copy: &LocalCopy,
    state: &CopyState,
    fence: Option<FenceId>,
) -> CandidateReport {
    let configuration = context.get_configuration();
    let seal = configuration.seals.get(&copy.home);
    let bounds = state.log.get_bounds();
    CandidateReport {
        position: state.fragment.position,
        is_reconciled: state.is_reconciled(),
        is_synced: state.log.is_synced(),
        home_synced_position: state.get_replica().home_synced_position,
        condition: state.log.condition,
        catalog_version: configuration.version,
        needs_manifest: !list_freed_tables(context, copy.home, &state.fragment).is_empty(),
        has_seal: seal.is_some(),
        is_requester_revoked: false,
        seal_version: seal
            .and_then(|seal| seal.version)
            .filter(|&version| bounds.seal_version == Some(version)),
        max_read_position: state.get_replica().get_max_read_position().unwrap_or_default(),
        watermark: bounds.watermark,
        fence,
        remaining_lease: copy.fences.read_value().compute_remaining_lease(),
    }
}
