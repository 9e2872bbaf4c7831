//! A candidate's side of replication.

pub(crate) mod handlers;
pub(crate) mod reader;
pub(crate) mod state;

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::time::sleep;

use crate::Position;
use crate::context::{Backoff, Context};
use crate::divergence::{compare_with_successor, save_diverged_rows};
use crate::local::LocalCopy;
use crate::local::fetcher::is_removed_from_home;
use crate::local::id_sets::download_set;
use crate::local::sources::SourceSearch;
use crate::local::state::{CopyState, Transfer};
use crate::protocol::Request;
use crate::read_lease::renew_read_leases;
use crate::survey::{MIN_COMPLETE_COPY_COUNT, inspect_replacements};
use state::StagedSegment;

/// A former candidate keeps its rows at least this long, because it is often chosen again.
const OBSOLETE_CHECK_INTERVAL: Duration = Duration::from_secs(120);
const STAGING_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// The size of a transfer that a pull allows time for.
const EXPECTED_TRANSFER_BYTES: usize = 128 << 10;

pub(crate) async fn run_candidate(context: Arc<Context>, copy: Arc<LocalCopy>) {
    tokio::join!(
        biased;
        request_session(&context, &copy),
        follow_seal(&context, &copy),
        renew_read_leases(&context, &copy),
        release_abandoned_segments(&context, &copy),
        discard_obsolete_rows(&context, &copy),
    );
}

/// Brings `copy` up to at least `target`, which the candidate `source` has reported.
pub(crate) async fn pull_entries(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    target: Position,
) -> Result<()> {
    loop {
        let position = copy.read_state().get_last_position();
        if position >= target {
            return Ok(());
        }
        let transfer = request_transfer(context, copy, source, position, target).await?;
        if let Some(lineage) = transfer.get_lineage()
            && copy.read_state().get_last_position() == position
        {
            save_diverged_rows(context, copy, position, &lineage).await?;
        }
        copy.update_state(|state| {
            if state.get_last_position() != position {
                return Ok(());
            }
            if copy.home == context.node {
                state.log.vicinity.unpulled_position.get_or_insert(position);
            }
            state.settle_pending_entries()?;
            state.apply_transfer(transfer)
        })?;
    }
}

/// Returns the unpacked transfer from `position`. Fails if `source` is behind `minimum`.
pub(crate) async fn request_transfer(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    position: Position,
    minimum: Position,
) -> Result<Transfer> {
    download_transfer(context, copy, source, Request::Pull { position, minimum }).await
}

/// Returns the unpacked transfer with which `source` replies to `request`.
pub(crate) async fn download_transfer(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    request: Request,
) -> Result<Transfer> {
    let timeout = context.get_download_timeout(source, EXPECTED_TRANSFER_BYTES);
    let transfer: Transfer =
        context.call_peer(source, copy.home, request, Class::Write, timeout).await?;
    for key in transfer.list_set_keys() {
        download_set(context, copy, source, key).await?;
    }
    transfer.unpack_sets(&copy.id_sets).await
}

/// A home notices a restart from its direct link. This covers a restart while that link is down.
async fn request_session(context: &Context, copy: &LocalCopy) {
    loop {
        let needs_session = |state: &CopyState| {
            let is_sealed = || context.get_configuration().seals.contains_key(&copy.home);
            (!state.is_reconciled() && is_candidate(context, copy.home, state) && !is_sealed())
                .into()
        };
        sleep(MAX_RETRY_DELAY / 2).await;
        copy.wait_until::<()>(needs_session).await;
        solicit_probe(context, copy.home);
    }
}

/// Asks `home` for a request, whose reply has this node's state. An unreachable home is not asked.
pub(crate) fn solicit_probe(context: &Context, home: NodeId) {
    let payload = encode_message(&(home, Request::SolicitSession));
    let _ = context.mesh.send(home, Service::STORAGE, Class::Write, payload);
}

/// Pulls the entries up to a seal, so that every candidate can serve the fragment alone.
async fn follow_seal(context: &Context, copy: &LocalCopy) {
    let (mut backoff, mut search) = (Backoff::new(MAX_RETRY_DELAY), SourceSearch::default());
    loop {
        let find_target = |state: &CopyState| {
            let sealed_position = context.get_configuration().get_sealed_position(copy.home);
            sealed_position
                .filter(|&target| {
                    target > state.fragment.position && is_candidate(context, copy.home, state)
                })
                .into()
        };
        let target = copy.wait_until(find_target).await;
        if pull_from_any_copy(context, copy, &mut search, target).await {
            backoff.reset_delay();
        }
        backoff.wait_for_retry().await;
    }
}

/// Makes one attempt to bring `copy` up to `target`, and returns whether it is there.
pub(crate) async fn pull_from_any_copy(
    context: &Context,
    copy: &LocalCopy,
    search: &mut SourceSearch,
    target: Position,
) -> bool {
    let candidates = context.list_known_candidates(copy.home, &copy.read_state().fragment);
    for source in search.list_sources(context, copy.home, &candidates) {
        if pull_entries(context, copy, source, target).await.is_ok() {
            search.record_success(source);
            return true;
        }
    }
    false
}

/// The home removes the segments of a load that has failed, also if it has restarted.
async fn release_abandoned_segments(context: &Context, copy: &LocalCopy) {
    loop {
        copy.wait_until(|state| (!state.get_replica().staged.is_empty()).into()).await;
        sleep(STAGING_POLL_INTERVAL).await;
        copy.update_state(CopyState::handle_staging_poll);
        let staged_segments = copy.read_state().get_replica().staged.clone();
        for (id, StagedSegment { download, request_number }) in staged_segments {
            let segment = download.and_then(Result::ok).map(Arc::unwrap_or_clone);
            let is_abandoned = match segment {
                Some(segment) => is_removed_from_home(context, copy.home, &segment).await,
                None => false,
            };
            if is_abandoned {
                copy.update_state(|state| state.handle_abandoned_segment(id, request_number));
            }
        }
    }
}

/// Frees the rows of a copy that has been replaced. The position and the candidate list remain,
/// because they may be what leads a home with an old disk to its current candidates.
async fn discard_obsolete_rows(context: &Context, copy: &LocalCopy) {
    let has_former_rows = |state: &CopyState| has_former_rows(context, copy.home, state);
    let (mut backoff, mut compared_position) = (Backoff::new(MAX_RETRY_DELAY), Position::default());
    loop {
        // A copy without rows may still have the only record of their deletion.
        let needs_comparison = |state: &CopyState| {
            has_former_rows(state)
                || state.fragment.position != compared_position
                    && is_former_candidate(context, copy.home)
                    && !state.fragment.tables.is_empty()
                    && state.fragment.count_missing_rows() == 0
        };
        copy.wait_until(|state| needs_comparison(state).into()).await;
        if compare_with_successor(context, copy).await.is_err() {
            backoff.wait_for_retry().await;
            continue;
        }
        sleep(OBSOLETE_CHECK_INTERVAL).await;
        compared_position = free_obsolete_rows(context, copy).await.unwrap_or(compared_position);
    }
}

/// Frees the rows of a former candidate, and returns its position, if other copies have replaced it.
pub(crate) async fn free_obsolete_rows(context: &Context, copy: &LocalCopy) -> Option<Position> {
    let position = copy.read_state().fragment.position;
    let is_obsolete = inspect_replacements(context, copy.home, position).await.is_finished
        && compare_with_successor(context, copy).await.is_ok();
    copy.update_state(|state| {
        if is_obsolete
            && state.fragment.position == position
            && has_former_rows(context, copy.home, state)
        {
            state.fragment = state.fragment.strip_rows();
            state.log.request_checkpoint();
        }
    });
    is_obsolete.then_some(position)
}

/// Fails if this node is a former candidate, and too few other copies have its rows.
pub(crate) async fn check_former_copy(context: &Context, copy: &LocalCopy) -> Result<()> {
    let position = copy.read_state().fragment.position;
    if !has_former_rows(context, copy.home, &copy.read_state())
        || !context.mesh.get_topology().contains(copy.home)
    {
        return Ok(());
    }
    let complete_count = inspect_replacements(context, copy.home, position).await.complete_count;
    if complete_count >= MIN_COMPLETE_COPY_COUNT {
        return compare_with_successor(context, copy).await;
    }
    let message = format!(
        "it holds rows of node {}, which have {complete_count} other complete copies, expected \
         {MIN_COMPLETE_COPY_COUNT}",
        context.format_names([copy.home])
    );
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}

pub(crate) fn is_former_candidate(context: &Context, home: NodeId) -> bool {
    !context.get_configuration().get_candidates(home).contains(&context.node)
}

fn has_former_rows(context: &Context, home: NodeId, state: &CopyState) -> bool {
    is_former_candidate(context, home)
        && state.fragment.tables.values().any(|table| !table.parts.is_empty())
}

fn is_candidate(context: &Context, home: NodeId, state: &CopyState) -> bool {
    context.list_known_candidates(home, &state.fragment).contains(&context.node)
}
