//! A candidate's answers to its home and to the other candidate.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, Result};
use tokio::time::{Instant, timeout};

use super::STAGING_TIMEOUT;
use crate::Position;
use crate::context::{Context, create_refusal};
use crate::local::fences::FenceId;
use crate::local::fetcher::download_segment;
use crate::local::state::{CopyState, Transfer};
use crate::local::{LocalCopy, Readiness};
use crate::protocol::{AppendReply, CandidateReport, SessionId};

/// A request to stage a segment is answered after this time even if the download continues.
pub(crate) const STAGE_REPLY_INTERVAL: Duration = Duration::from_secs(2);
const QUORUM_READ_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn close_session(context: &Context, copy: &LocalCopy) -> CandidateReport {
    wait_for_catalog(context, copy).await;
    let mut state = copy.lock_state();
    state.replica.session = None;
    create_report(context, copy.home, &state, None)
}

pub(crate) async fn open_session(
    context: &Context,
    copy: &LocalCopy,
    session: SessionId,
    is_first: bool,
) -> Result<CandidateReport> {
    wait_for_catalog(context, copy).await;
    let mut state = copy.lock_state();
    check_accepting(context, copy.home, &state)?;
    state.replica.session = Some(session);
    if is_first {
        state.fences.forgotten_expiry = Instant::now();
    }
    Ok(create_report(context, copy.home, &state, None))
}

pub(crate) async fn wait_for_quorum_read(context: &Context, copy: &LocalCopy) -> Result<()> {
    context.quorum_read_request.notify_one();
    let confirmation = copy.wait_until(|_| context.get_configuration().is_confirmed.into());
    timeout(QUORUM_READ_TIMEOUT, confirmation).await.map_err(|_| {
        create_refusal("neither the other candidate nor the catalog voters have ruled out a seal")
    })
}

/// Applies a transfer, which always ends at the home's last synced entry. The reply waits for the
/// fences, because a query may be reading this copy although the home is alive.
pub(crate) async fn append_entries(
    context: &Context,
    copy: &LocalCopy,
    session: SessionId,
    previous: Position,
    transfer: Transfer,
) -> Result<AppendReply> {
    let position = copy.update_state(|state| {
        check_accepting(context, copy.home, state)?;
        if state.replica.session != Some(session) || state.fragment.position != previous {
            return Err(create_refusal("the replication session has ended"));
        }
        let committed_ids = transfer.list_segment_ids();
        state.apply_transfer(transfer)?;
        state.replica.staged.retain(|id, _| !committed_ids.contains(id));
        state.replica.contact_time = Some(Instant::now());
        if !std::mem::replace(&mut state.is_reconciled, true) {
            // An earlier process may have served any entry that the home has sent.
            state.replica.max_read_position = state.fragment.position;
        }
        Ok(state.fragment.position)
    })?;
    copy.wait_for_sync().await?;
    let create_reply =
        |state: &mut CopyState| match state.fences.find_blocking_expiry(position, None) {
            Some(expiry) => Readiness::PendingUntil(expiry),
            None => Readiness::Ready(AppendReply {
                forgotten_lease: state
                    .fences
                    .forgotten_expiry
                    .saturating_duration_since(Instant::now()),
                missing_row_count: state.count_undurable_rows(),
            }),
        };
    Ok(copy.wait_until(create_reply).await)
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
    copy.update_state(|state| {
        state.replica.staging_expiry = Some(Instant::now() + STAGING_TIMEOUT);
        if let Entry::Vacant(entry) = state.replica.staged.entry(id) {
            entry.insert(None);
            context.spawn_task(download_staged_segment(context.clone(), copy.clone(), id));
        }
    });
    let download = copy.wait_until(|state| state.replica.staged.get(&id).cloned().flatten().into());
    match timeout(STAGE_REPLY_INTERVAL, download).await {
        Ok(Ok(_)) => Ok(true),
        Ok(Err(error)) => {
            copy.lock_state().replica.staged.remove(&id);
            Err(error)
        }
        Err(_) => Ok(false),
    }
}

async fn download_staged_segment(context: Arc<Context>, copy: Arc<LocalCopy>, id: SegmentId) {
    let result = download_segment(&context, &copy, copy.home, id).await;
    copy.update_state(|state| state.replica.staged.get_mut(&id).map(|slot| *slot = Some(result)));
}

/// Reports the position and, with a lease, fences later entries for `requester`.
pub(crate) fn inspect_copy(
    context: &Context,
    copy: &LocalCopy,
    requester: NodeId,
    fence: Option<(u64, Duration)>,
) -> CandidateReport {
    let mut state = copy.lock_state();
    let position = state.fragment.position;
    let fence = fence.filter(|(_, lease)| *lease <= context.get_max_lease());
    let id = fence.map(|(number, lease)| {
        state.fences.add_fence(Some((requester, number)), None, position, lease)
    });
    create_report(context, copy.home, &state, id)
}

/// A copy that is behind `minimum` has lost its disk since it reported its position.
pub(crate) fn create_transfer(
    copy: &LocalCopy,
    position: Position,
    minimum: Position,
) -> Result<Transfer> {
    let state = copy.lock_state();
    if state.fragment.position < minimum {
        return Err(create_refusal(format!("the copy is behind entry {}", minimum.sequence)));
    }
    Ok(state.create_transfer(position))
}

fn create_report(
    context: &Context,
    home: NodeId,
    state: &CopyState,
    fence: Option<FenceId>,
) -> CandidateReport {
    let configuration = context.get_configuration();
    let seal = configuration.seals.get(&home);
    let evidence = state.log.get_evidence();
    CandidateReport {
        position: state.fragment.position,
        is_reconciled: state.is_reconciled,
        is_synced: state.log.is_synced(),
        catalog_version: configuration.version,
        has_seal: seal.is_some(),
        seal_version: seal
            .and_then(|seal| seal.version)
            .filter(|&version| evidence.seal_version == Some(version)),
        max_read_position: state.replica.max_read_position,
        watermark: evidence.watermark,
        fence,
        remaining_lease: state.fences.compute_remaining_lease(),
    }
}
