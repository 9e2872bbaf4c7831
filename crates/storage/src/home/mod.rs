//! The home's side of replication: its incarnations, its candidate list and write admission.

pub(crate) mod absent_candidate;
pub(crate) mod acceptance;
pub(crate) mod loss;
pub(crate) mod lost_rows;
mod pings;
pub(crate) mod reader;
mod recovery;
mod replicator;
pub(crate) mod state;
mod unconfirmed;
pub(crate) mod witness;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::protocol::CandidateReport;
use crate::recovery_hint::format_recovery_hint;
use crate::replica::handlers::STAGE_REPLY_INTERVAL;
use crate::space::{check_own_space, create_full_disk_error};
use state::HomePhase;

/// How long a write waits for the home to reconcile or for a replica to become reachable.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);
/// New writes wait while the unconfirmed entries exceed this size.
const MAX_PENDING_BYTES: usize = 256 << 10;

/// Runs an incarnation of the home whenever its fragment has no seal.
pub(crate) async fn run_home(
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    write_lock: Arc<Mutex<()>>,
) {
    copy.update_state(CopyState::handle_load);
    let is_sealed = || context.get_configuration().seals.contains_key(&copy.home);
    loop {
        copy.wait_until(|_| (context.get_configuration().is_synchronized && !is_sealed()).into())
            .await;
        tokio::select! {
            biased;
            () = copy.wait_until(|_| is_sealed().into()) => {}
            () = run_incarnation(&context, &copy, &write_lock) => {}
        }
        copy.update_state(CopyState::handle_seal);
    }
}

async fn run_incarnation(context: &Context, copy: &LocalCopy, write_lock: &Arc<Mutex<()>>) {
    let (candidates, min_incarnation) = recovery::reconcile_with_candidates(context, copy).await;
    // The first transfer reconciles a candidate, so it must hold every entry sent in earlier runs.
    // The sync of an abandoned tail must not count for the entries that reuse its sequence numbers.
    copy.wait_until(|state| {
        let (synced, last) = (state.log.synced_sequence, state.get_last_position().sequence);
        (synced == last || synced < last && state.pending.is_empty()).into()
    })
    .await;
    let incarnation = copy.update_state(|state| {
        state.handle_topology_announcement(context.list_neighbours(context.node));
        state.handle_reconciliation(candidates, min_incarnation, context.nonce)
    });
    tracing::debug!(incarnation, "reconciled with all replica candidates");
    if incarnation == 1 {
        // The fragment has never been readable, so no earlier process has granted a fence.
        copy.fences.update_value(|fences| fences.untracked_expiry = Instant::now());
    }
    tokio::join!(
        biased;
        run_replicators(context, copy),
        pings::send_early_pings(context, copy),
        follow_candidate_list(context, copy, write_lock),
        witness::report_watermarks(context, copy),
        witness::track_unwitnessed_entries(copy),
        lost_rows::watch_lost_rows(context, copy, write_lock),
    );
}

async fn inspect_candidates(
    context: &Context,
    candidates: Vec<NodeId>,
) -> Result<Vec<CandidateReport>> {
    try_join_all(candidates.into_iter().map(|node| context.inspect_peer(node, CALL_TIMEOUT))).await
}

/// Runs one replicator for each peer, as the peers change.
async fn run_replicators(context: &Context, copy: &LocalCopy) {
    let mut replicators = FuturesUnordered::new();
    let mut served_nodes = BTreeSet::new();
    loop {
        let new_node = copy.wait_until(|state| {
            let mut nodes = state.get_home().peers.iter().map(|peer| peer.node);
            nodes.find(|node| !served_nodes.contains(node)).into()
        });
        tokio::select! {
            biased;
            Some(node) = replicators.next() => drop(served_nodes.remove(&node)),
            node = new_node => {
                served_nodes.insert(node);
                replicators.push(replicator::run_replicator(context, copy, node));
            }
        }
    }
}

/// Logs each change of the catalog's candidate list. A member of the old list confirms the entry,
/// so a reader that polls the old list learns of the new one.
async fn follow_candidate_list(context: &Context, copy: &LocalCopy, write_lock: &Mutex<()>) {
    loop {
        let find_new_list = |state: &CopyState| {
            let configuration = context.get_configuration();
            let list = configuration.get_candidates(copy.home);
            let is_new = !list.is_empty() && list != state.fragment.candidates;
            let is_idle = !state.has_pending_configuration() && state.log.error.is_none();
            (is_new && is_idle).then(|| list.to_vec()).into()
        };
        let candidates = copy.wait_until(find_new_list).await;
        let _lock = write_lock.lock().await;
        tracing::info!(
            candidates = context.format_names(candidates.clone()),
            "changing replica candidates"
        );
        copy.update_state(|state| state.handle_candidate_change(candidates));
    }
}

/// Fails if an entry that is appended now could not be confirmed.
pub(crate) fn check_writable(context: &Context, state: &CopyState) -> Result<()> {
    state.log.check_health()?;
    let refuse = |cause: &str| {
        let candidates = context.list_known_candidates(context.node, &state.fragment);
        create_refusal(format!(
            "the write was not applied: node {} {cause} its replica candidates ({}){}",
            context.format_names([context.node]),
            context.format_names(candidates),
            format_recovery_hint(context, &NodeSet::single(context.node))
        ))
    };
    let peers = &state.get_home().peers;
    if let Some(error) = &state.get_home().recovery_error {
        Err(error.clone())
    } else if state.get_home().get_phase() != HomePhase::Active || context.shutdown.is_cancelled() {
        Err(refuse("has not reconciled with all of"))
    } else if !peers.iter().any(|peer| peer.is_connected && context.is_reachable(peer.node)) {
        let mut errors = peers.iter().filter_map(|peer| peer.last_error.as_ref());
        let disk_error = errors.find(|error| error.state == SqlState::DISK_FULL).cloned();
        Err(disk_error.unwrap_or_else(|| refuse("reaches none of")))
    } else if state.has_pending_configuration() {
        Err(refuse("is changing"))
    } else if state.count_pending_bytes() > MAX_PENDING_BYTES {
        Err(Error { state: SqlState::OVERLOADED, ..refuse("has saturated the links to") })
    } else {
        Ok(())
    }
}

/// Fails if the home, or each of its connected candidates, has no room for new rows.
pub(crate) fn check_space(context: &Context, state: &CopyState) -> Result<()> {
    check_own_space(context)?;
    let peers = state.get_home().peers.iter().filter(|peer| peer.is_connected);
    match peers.clone().map(|peer| peer.is_disk_full).min() {
        Some(true) => Err(create_full_disk_error(context, peers.map(|peer| peer.node))),
        _ => Ok(()),
    }
}

pub(crate) async fn wait_until_writable(context: &Context, copy: &LocalCopy) -> Result<()> {
    let writable = copy.wait_until(|state| check_writable(context, state).is_ok().into());
    wait_for_candidate(copy, ADMISSION_TIMEOUT, writable)
        .await
        .or_else(|_| check_writable(context, &copy.read_state()))
}

/// Like [`timeout`], but waits longer while a candidate is catching up.
pub(crate) async fn wait_for_candidate<T>(
    copy: &LocalCopy,
    duration: Duration,
    future: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let is_catching_up = || {
        let report_time = copy.read_state().get_home().download_report_time;
        report_time.is_some_and(|time| time.elapsed() < STAGE_REPLY_INTERVAL + duration)
    };
    let mut future = pin!(future);
    loop {
        match timeout(duration, &mut future).await {
            Err(_) if is_catching_up() => {}
            result => return result,
        }
    }
}

/// Returns the last entry that a candidate can have confirmed or served, if the home can tell
/// without its unreachable candidates. While the home has a seal, the result is final.
pub(crate) fn find_handover_position(context: &Context, state: &CopyState) -> Option<Position> {
    if state.is_reconciled() {
        // Entries from an earlier process were confirmed with this one's first configuration.
        let sent = state.pending.iter().rfind(|pending| pending.send_stopwatch.is_some());
        return Some(sent.map_or(state.fragment.position, |pending| pending.position));
    }
    // A candidate may fail between the lift of a seal and the home's poll of it.
    if let Some(position) = state.get_home().lifted_position {
        return Some(position.max(state.get_last_position()));
    }
    // Disks are lost one at a time, so without a sign of damage the home's own is intact.
    loss::check_lost_candidates(context, state).ok()?;
    let configuration = context.get_configuration();
    let confirming = configuration.get_confirming_candidates(context.node, &state.fragment);
    let known = context.list_known_candidates(context.node, &state.fragment);
    let is_only_copy = confirming.iter().all(|&node| context.is_lost(node))
        && known.iter().all(|&node| !confirming.is_empty() && context.is_reachable(node));
    is_only_copy.then(|| state.get_last_position())
}
