//! The home's side of replication: its incarnations, its candidate list and write admission.

pub(crate) mod reader;
mod recovery;
mod replicator;
mod witness;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_types::{Error, NodeId, Result, SqlState};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::Position;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::entry::{Change, Entry};
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::protocol::CandidateReport;

/// How long a write waits for the home to reconcile or for a replica to become reachable.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);
/// New writes wait while the unconfirmed entries exceed this size.
const MAX_PENDING_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct HomeState {
    /// The candidates whose acknowledgements count, in the order of preference.
    pub peers: Vec<Peer>,
    /// When a fence last delayed the acknowledgement of a write.
    pub fence_wait_time: Option<Instant>,
    session_count: u64,
    /// Set while every copy is behind a position that the log once reached.
    data_loss: Option<Error>,
    /// The latest `forgotten_expiry` of any peer, including former ones.
    max_forgotten_expiry: Option<Instant>,
}

pub(crate) struct Peer {
    pub node: NodeId,
    pub acknowledged: Position,
    pub missing_row_count: u64,
    /// Whether the peer has a session.
    pub is_connected: bool,
    /// Why the last attempt to open a session failed.
    last_error: Option<Error>,
    /// When the fences expire that the peer may have forgotten in a restart.
    forgotten_expiry: Option<Instant>,
    needs_probe: bool,
}

impl Peer {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            acknowledged: Position::default(),
            missing_row_count: 0,
            is_connected: false,
            last_error: None,
            forgotten_expiry: None,
            needs_probe: false,
        }
    }
}

impl HomeState {
    fn find_peer(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.node == node)
    }

    /// Makes the replicator send a request even if it has no entry to send.
    pub fn request_probe(&mut self, node: NodeId) {
        if let Some(peer) = self.find_peer(node) {
            peer.needs_probe = true;
        }
    }

    /// Returns when the first candidate that acknowledged `position` can vouch for all its fences.
    pub fn find_forgotten_expiry(&self, position: Position) -> Option<Instant> {
        let peers = self.peers.iter().filter(|peer| peer.acknowledged >= position);
        peers.map(|peer| peer.forgotten_expiry).min().unwrap_or(self.max_forgotten_expiry)
    }

    fn set_peers(&mut self, nodes: &[NodeId]) {
        let mut previous = std::mem::take(&mut self.peers);
        for &node in nodes {
            let index = previous.iter().position(|peer| peer.node == node);
            self.peers.push(index.map_or_else(|| Peer::new(node), |index| previous.remove(index)));
        }
    }
}

impl CopyState {
    /// Confirms the pending entries that a candidate has acknowledged.
    pub fn advance_confirmation(&mut self) {
        let Some(acknowledged) = self.home.peers.iter().map(|peer| peer.acknowledged).max() else {
            return;
        };
        let confirmable =
            self.pending.iter().take_while(|pending| pending.position <= acknowledged);
        let Some(last) = confirmable.last() else { return };
        let (sequence, is_configuration) = (last.position.sequence, last.entry.is_configuration());
        match self.confirm_entries(sequence) {
            Ok(()) if is_configuration => {
                self.is_reconciled = true;
                // A new candidate knows nothing of the fences that an old one has forgotten.
                if let Some(expiry) = self.home.find_forgotten_expiry(self.fragment.position) {
                    self.fences.forgotten_expiry = self.fences.forgotten_expiry.max(expiry);
                }
                self.home.set_peers(&self.fragment.candidates);
            }
            Ok(()) => {}
            Err(error) => tracing::error!(%error, "cannot apply a confirmed entry"),
        }
    }

    /// No entry follows a configuration until it is confirmed.
    fn append_configuration(&mut self, incarnation: u64, candidates: Vec<NodeId>) {
        let entry = Entry::from(Change::Configure { incarnation, candidates });
        self.append_pending(Arc::new(entry));
        self.mark_synced_entries();
    }
}

/// Runs an incarnation of the home whenever its fragment has no seal.
pub(crate) async fn run_home(
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    write_lock: Arc<Mutex<()>>,
) {
    let is_sealed = || context.get_configuration().seals.contains_key(&copy.home);
    let has_only_removed_peers = |state: &CopyState| {
        let (topology, peers) = (context.mesh.get_topology(), &state.home.peers);
        !peers.is_empty() && peers.iter().all(|peer| !topology.contains(peer.node))
    };
    loop {
        copy.wait_until(|_| (context.get_configuration().is_synchronized && !is_sealed()).into())
            .await;
        tokio::select! {
            biased;
            () = copy.wait_until(|state| (is_sealed() || has_only_removed_peers(state)).into()) => {}
            () = run_incarnation(&context, &copy, &write_lock) => {}
        }
        copy.update_state(|state| {
            state.is_reconciled = false;
            state.home.peers.clear();
            state.discard_pending_configuration();
        });
    }
}

async fn run_incarnation(context: &Context, copy: &LocalCopy, write_lock: &Mutex<()>) {
    let candidates = recovery::reconcile_with_candidates(context, copy).await;
    // The first transfer reconciles a candidate, so it must hold every entry sent in earlier runs.
    // The sync of an abandoned tail must not count for the entries that reuse its sequence numbers.
    copy.wait_until(|state| {
        let (synced, last) = (state.log.synced_sequence, state.get_last_position().sequence);
        (synced == last || synced < last && state.pending.is_empty()).into()
    })
    .await;
    copy.update_state(|state| {
        let watermark = state.log.get_evidence().watermark;
        let incarnation = state.get_last_position().max(watermark).incarnation + 1;
        tracing::debug!(incarnation, "reconciled with all replica candidates");
        if incarnation == 1 {
            // The fragment has never been readable, so no fence can have been forgotten.
            state.fences.forgotten_expiry = Instant::now();
        }
        state.home.set_peers(&candidates);
        state.append_configuration(incarnation, candidates);
    });
    tokio::join!(
        biased;
        run_replicators(context, copy),
        follow_candidate_list(context, copy, write_lock),
        witness::report_watermarks(context, copy),
    );
}

/// Returns the reports of all known candidates except `excluded`.
async fn inspect_candidates(
    context: &Context,
    copy: &LocalCopy,
    excluded: Option<NodeId>,
) -> Result<Vec<CandidateReport>> {
    let mut candidates = context.list_known_candidates(copy.home, &copy.lock_state().fragment);
    candidates.retain(|&node| Some(node) != excluded);
    try_join_all(candidates.into_iter().map(|node| context.inspect_peer(node, CALL_TIMEOUT))).await
}

/// Runs one replicator for each peer, as the peers change.
async fn run_replicators(context: &Context, copy: &LocalCopy) {
    let mut replicators = FuturesUnordered::new();
    let mut served_nodes = BTreeSet::new();
    loop {
        let new_node = copy.wait_until(|state| {
            let mut nodes = state.home.peers.iter().map(|peer| peer.node);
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
        let find_new_list = |state: &mut CopyState| {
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
        copy.update_state(|state| {
            state.append_configuration(state.fragment.position.incarnation, candidates)
        });
    }
}

/// Fails if an entry that is appended now could not be confirmed.
pub(crate) fn check_writable(context: &Context, state: &CopyState) -> Result<()> {
    state.log.check_health()?;
    let refuse = |cause: &str| {
        let candidates = context.list_known_candidates(context.node, &state.fragment);
        create_refusal(format!(
            "the write was not applied: node {} {cause} its replica candidates ({})",
            context.format_names([context.node]),
            context.format_names(candidates)
        ))
    };
    let peers = &state.home.peers;
    if let Some(error) = &state.home.data_loss {
        Err(error.clone())
    } else if !state.is_reconciled || context.shutdown.is_cancelled() {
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

pub(crate) async fn wait_until_writable(context: &Context, copy: &LocalCopy) -> Result<()> {
    let writable = copy.wait_until(|state| check_writable(context, state).is_ok().into());
    timeout(ADMISSION_TIMEOUT, writable)
        .await
        .or_else(|_| check_writable(context, &copy.lock_state()))
}
