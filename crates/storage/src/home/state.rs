//! The home's state machine. This module performs no I/O.
//!
//! ```text
//! Recovering -- polled candidates --> Starting -- configuration confirmed --> Active
//!      ^----------- sealed --------------'                                    |  ^
//!                                                Suspended <----- sealed -----'  |
//!                                                  |   ^-- sealed --.            |
//!                                                  '-- polled --> Resuming ------'
//! ```

use std::sync::Arc;

use cutwise_types::{Error, NodeId, NodeSet};
use tokio::time::Instant;

use super::pings::PingSchedule;
use crate::Position;
use crate::fragment::entry::{Change, Entry};
use crate::local::log_format::{Condition, Integrity};
use crate::local::state::{CopyState, Role, Transfer};
use crate::protocol::{AppendReply, SessionId};

/// So few entries stay in a candidate's history, from which it passes them on with their values.
const MAX_UNSYNCED_SENT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum HomePhase {
    /// The copy may be arbitrarily old.
    #[default]
    Recovering,
    /// The first entry of this process's first incarnation awaits its confirmation.
    Starting,
    /// The only phase that takes writes.
    Active,
    /// A seal has ended the incarnation. The copy stays current, because only the home writes.
    Suspended,
    /// The first entry of a later incarnation awaits its confirmation.
    Resuming,
}

#[derive(Default)]
pub(crate) struct HomeState {
    phase: HomePhase,
    /// Whether a candidate may have an incarnation of this process that follows the confirmed one.
    has_unconfirmed_incarnation: bool,
    /// The candidates whose acknowledgements count, in the order of preference.
    pub peers: Vec<Peer>,
    /// Why the home starts no incarnation although it has polled all candidates.
    pub recovery_error: Option<Error>,
    /// The last entry that the process found on its disk.
    pub loaded_position: Position,
    /// The candidates that had lost entries when they were last polled.
    pub damaged_candidates: NodeSet,
    /// The position of the last seal that this process lifted. No earlier process wrote beyond it.
    pub lifted_position: Option<Position>,
    /// Whether this process found its node declared lost.
    pub was_declared_lost: bool,
    /// When a candidate last reported that it is downloading row ids, or a segment of a pending entry.
    pub download_report_time: Option<Instant>,
    /// The last entry that a witness has recorded for this process.
    reported_position: Position,
    pub(super) pings: PingSchedule,
    session_count: u64,
    /// The latest `untracked_expiry` of any peer, including former ones.
    max_untracked_expiry: Option<Instant>,
    /// The `untracked_expiry` of the peer that confirmed the current candidate list.
    inherited_untracked_expiry: Option<Instant>,
}

pub(crate) struct Peer {
    pub node: NodeId,
    pub acknowledged: Position,
    /// `None` until the first reply of a session, because the peer may have lost its disk.
    pub missing_row_count: Option<u64>,
    pub is_disk_full: bool,
    /// Whether the peer has a session.
    pub is_connected: bool,
    /// Why the last session ended.
    pub last_error: Option<Error>,
    /// When the fences expire that the peer's earlier process may have granted.
    pub untracked_expiry: Option<Instant>,
    /// The replicator sends a request even if it has no entry to send.
    pub needs_probe: bool,
}

impl HomePhase {
    pub fn is_reconciled(self) -> bool {
        matches!(self, Self::Active | Self::Suspended | Self::Resuming)
    }
}

impl Peer {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            acknowledged: Position::default(),
            missing_row_count: None,
            is_disk_full: false,
            is_connected: false,
            last_error: None,
            untracked_expiry: None,
            needs_probe: false,
        }
    }
}

impl HomeState {
    pub fn get_phase(&self) -> HomePhase {
        self.phase
    }

    /// Whether the last confirmed incarnation is the last one that this process began.
    pub fn is_in_last_incarnation(&self) -> bool {
        matches!(self.phase, HomePhase::Active | HomePhase::Suspended)
            && !self.has_unconfirmed_incarnation
    }

    pub fn find_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.node == node)
    }

    /// While another candidate can confirm, one with a full disk gets only the live row ids. That
    /// takes no space, and lets deletions free some.
    pub fn is_bypassed(&self, peer: &Peer) -> bool {
        peer.is_disk_full
            && self.peers.iter().any(|other| other.is_connected && !other.is_disk_full)
    }

    /// Returns the first time at which one of the candidates that acknowledged `position` has no
    /// untracked fence.
    pub fn find_untracked_expiry(&self, position: Position) -> Option<Instant> {
        let peers = self.peers.iter().filter(|peer| peer.acknowledged >= position);
        let expiry = peers.map(|peer| peer.untracked_expiry).min();
        expiry.unwrap_or(self.max_untracked_expiry).max(self.inherited_untracked_expiry)
    }

    /// Whether a witness or a second candidate has recorded the entry at `position`.
    pub fn has_third_record(&self, position: Position) -> bool {
        self.reported_position >= position
            || self.peers.iter().filter(|peer| peer.acknowledged >= position).count() > 1
    }

    fn can_confirm(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some_and(|peer| peer.is_connected && !self.is_bypassed(peer))
    }

    fn update_peer(&mut self, node: NodeId, update: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == node) {
            update(peer);
        }
    }

    fn set_peers(&mut self, nodes: &[NodeId]) {
        let mut previous = std::mem::take(&mut self.peers);
        for &node in nodes {
            let index = previous.iter().position(|peer| peer.node == node);
            self.peers.push(index.map_or_else(|| Peer::new(node), |index| previous.remove(index)));
        }
    }
}

/// These methods panic on a replica. The dispatch of requests checks the role.
impl CopyState {
    pub fn get_home(&self) -> &HomeState {
        let Role::Home(home) = &self.role else { unreachable!("the copy is a replica") };
        home
    }

    fn get_home_mut(&mut self) -> &mut HomeState {
        let Role::Home(home) = &mut self.role else { unreachable!("the copy is a replica") };
        home
    }

    /// Returns the previous error.
    pub fn handle_recovery_error(&mut self, error: Error) -> Option<Error> {
        self.get_home_mut().recovery_error.replace(error)
    }

    pub fn handle_load(&mut self) {
        self.get_home_mut().loaded_position = self.get_last_position();
    }

    pub fn handle_loss_declaration(&mut self) {
        self.get_home_mut().was_declared_lost = true;
    }

    pub fn handle_lift(&mut self, position: Option<Position>) {
        let home = self.get_home_mut();
        home.lifted_position = home.lifted_position.max(position);
    }

    /// Takes note of the `condition` of the log on `candidate`.
    pub fn handle_candidate_condition(&mut self, candidate: NodeId, condition: Condition) {
        let damaged_candidates = &mut self.get_home_mut().damaged_candidates;
        damaged_candidates.remove(candidate);
        damaged_candidates.extend((condition.integrity == Integrity::Damaged).then_some(candidate));
        if !self.is_reconciled() && condition.home_position > self.get_home().loaded_position {
            self.log.set_integrity(Integrity::Damaged);
        }
    }

    /// Starts and returns a new incarnation, once this copy has every entry of `candidates`.
    pub fn handle_reconciliation(
        &mut self,
        candidates: Vec<NodeId>,
        min_incarnation: u64,
        nonce: u64,
    ) -> u64 {
        let watermark = self.log.get_bounds().watermark;
        let incarnation =
            min_incarnation.max(self.get_last_position().max(watermark).incarnation + 1);
        let home = self.get_home_mut();
        home.has_unconfirmed_incarnation = true;
        home.phase = match home.phase {
            HomePhase::Recovering => HomePhase::Starting,
            HomePhase::Suspended => HomePhase::Resuming,
            phase => unreachable!("an incarnation starts in phase {phase:?}"),
        };
        home.recovery_error = None;
        home.set_peers(&candidates);
        self.append_configuration(Change::Start { incarnation, candidates, nonce });
        incarnation
    }

    pub fn handle_candidate_change(&mut self, candidates: Vec<NodeId>) {
        let incarnation = self.fragment.position.incarnation;
        self.append_configuration(Change::Configure { incarnation, candidates });
    }

    /// Appends `entry`. Whatever a query reads on a candidate must be on two disks. Two candidates
    /// can ensure that by themselves, so they get the entry during the home's sync, unless its disk
    /// still lacks the last configuration: a restarted home must know who may have its entries.
    ///
    /// Panics unless the caller has passed [`super::check_writable`] without awaiting since. A write in
    /// another phase could follow a seal, or take row ids that another incarnation has used.
    pub fn handle_write(&mut self, entry: Entry) -> Position {
        assert_eq!(self.get_home().phase, HomePhase::Active, "only an active home takes writes");
        let peers = self.get_home().peers.iter();
        let is_released = peers.filter(|peer| peer.is_connected && !peer.is_disk_full).count() > 1
            && self.count_pending_bytes() + entry.encoded_bytes <= MAX_UNSYNCED_SENT_BYTES
            && self.log.synced_sequence >= self.fragment.position.sequence
            && self.pending.back().is_none_or(|previous| previous.release_time.is_some());
        if self.pending.is_empty() {
            self.get_home_mut().pings.handle_write(Instant::now());
        }
        let position = self.append_entry(entry);
        if let Some(pending) = self.pending.back_mut() {
            pending.release_time = is_released.then(Instant::now);
        }
        position
    }

    pub fn handle_sync(&mut self) {
        self.mark_synced_entries();
        self.advance_confirmation();
    }

    /// Ends the incarnation.
    pub fn handle_seal(&mut self) {
        let home = self.get_home_mut();
        home.phase =
            if home.phase.is_reconciled() { HomePhase::Suspended } else { HomePhase::Recovering };
        home.peers.clear();
        self.discard_pending_configuration();
    }

    /// Returns the last entry in the home's file, unless a confirmed configuration is not there yet.
    pub fn find_durable_position(&self) -> Option<Position> {
        let pending = self.pending.iter().map(|pending| pending.position);
        let mut positions = std::iter::once(self.fragment.position).chain(pending);
        positions.find(|position| position.sequence == self.log.synced_sequence)
    }

    pub fn allocate_session_id(&mut self) -> SessionId {
        self.get_home_mut().session_count += 1;
        (self.get_last_position().incarnation, self.get_home().session_count)
    }

    pub fn handle_session_start(&mut self, node: NodeId) {
        self.get_home_mut().update_peer(node, |peer| {
            (peer.is_connected, peer.last_error, peer.needs_probe) = (true, None, true);
        });
        self.record_session_reply(node);
    }

    /// Returns the candidate to ping ahead of a predicted write.
    pub fn handle_due_ping(&mut self) -> Option<NodeId> {
        let home = self.get_home_mut();
        home.pings.take_due_ping(Instant::now()).filter(|&node| home.can_confirm(node))
    }

    pub fn handle_ping_reply(&mut self, node: NodeId, send_time: Instant) {
        let home = self.get_home_mut();
        if home.can_confirm(node) {
            home.pings.handle_ping_reply(node, send_time, Instant::now());
        }
    }

    fn record_session_reply(&mut self, node: NodeId) {
        let home = self.get_home_mut();
        if home.can_confirm(node) {
            home.pings.handle_append_reply(Instant::now());
        }
    }

    pub fn handle_session_end(&mut self, node: NodeId, error: Error) {
        let home = self.get_home_mut();
        // The probe tells the other candidate that it needs no second copy of its last entries.
        if home.find_peer(node).is_some_and(|peer| peer.is_connected) {
            home.peers.iter_mut().for_each(|peer| peer.needs_probe = true);
        }
        home.update_peer(node, |peer| {
            (peer.is_connected, peer.last_error, peer.missing_row_count) =
                (false, Some(error), None);
        });
    }

    /// Ends the session of `node`, which confirms no entry until its download has finished.
    pub fn handle_download_report(&mut self, node: NodeId, error: Error) {
        self.handle_session_end(node, error);
        self.handle_download_progress();
    }

    /// Extends the timeouts of the writes, which a candidate confirms after its download.
    pub fn handle_download_progress(&mut self) {
        self.get_home_mut().download_report_time = Some(Instant::now());
    }

    pub fn handle_probe_request(&mut self, node: NodeId) {
        self.get_home_mut().update_peer(node, |peer| peer.needs_probe = true);
    }

    /// Returns the transfer for `node`, which is at `position`, and the position at which it ends.
    pub fn handle_append_start(
        &mut self,
        node: NodeId,
        position: Position,
    ) -> (Transfer, Position) {
        // The first transfer of a session is a probe, and must end at the last sendable entry.
        let home = self.get_home();
        if home.find_peer(node).is_some_and(|peer| home.is_bypassed(peer) && !peer.needs_probe)
            && position < self.fragment.position
        {
            return (self.create_manifest(), self.fragment.position);
        }
        self.get_home_mut().update_peer(node, |peer| peer.needs_probe = false);
        self.mark_sent_entries();
        (self.create_transfer(position), self.get_sendable_position())
    }

    /// Confirms the pending entries up to `position`, which `node` has acknowledged.
    pub fn handle_append_reply(&mut self, node: NodeId, position: Position, reply: AppendReply) {
        let expiry =
            (!reply.untracked_lease.is_zero()).then(|| Instant::now() + reply.untracked_lease);
        let home = self.get_home_mut();
        home.max_untracked_expiry = home.max_untracked_expiry.max(expiry);
        home.update_peer(node, |peer| {
            (peer.acknowledged, peer.untracked_expiry) = (position, expiry);
            peer.missing_row_count = Some(reply.missing_row_count);
            peer.is_disk_full = reply.is_disk_full;
        });
        self.record_session_reply(node);
        self.advance_confirmation();
    }

    /// A candidate has a catalog version in which the home has `neighbours`.
    pub fn handle_topology_announcement(&mut self, neighbours: Vec<NodeId>) {
        self.log.vicinity.announced_neighbours = neighbours;
    }

    pub fn handle_witness_report(&mut self, position: Position) {
        let home = self.get_home_mut();
        home.reported_position = home.reported_position.max(position);
    }

    /// Logs whether confirmed entries lack a third record, and has the candidates log it too.
    pub fn handle_witness_state(&mut self, is_unwitnessed: bool) {
        self.log.set_unwitnessed(is_unwitnessed);
        self.get_home_mut().peers.iter_mut().for_each(|peer| peer.needs_probe = true);
    }

    fn advance_confirmation(&mut self) {
        let acknowledged = self.get_home().peers.iter().map(|peer| peer.acknowledged).max();
        let confirmable = self
            .pending
            .iter()
            .take_while(|pending| pending.is_synced && Some(pending.position) <= acknowledged);
        let Some(last) = confirmable.last() else { return };
        let (position, is_configuration) = (last.position, last.entry.is_configuration());
        match self.confirm_entries(position.sequence) {
            Ok(()) if is_configuration => {
                self.log.mark_reconciled();
                let candidates = self.fragment.candidates.clone();
                let home = self.get_home_mut();
                home.phase = HomePhase::Active;
                home.has_unconfirmed_incarnation = false;
                // A new candidate knows nothing of the untracked fences of an old one.
                home.inherited_untracked_expiry = home.find_untracked_expiry(position);
                home.set_peers(&candidates);
            }
            Ok(()) => {}
            Err(error) => tracing::error!(%error, "cannot apply a confirmed entry"),
        }
    }

    /// No entry follows a configuration until it is confirmed.
    fn append_entry(&mut self, entry: Entry) -> Position {
        assert!(!self.has_pending_configuration(), "an entry follows an unconfirmed configuration");
        self.append_pending(Arc::new(entry))
    }

    fn append_configuration(&mut self, change: Change) {
        self.append_entry(Entry::from(change));
        self.mark_synced_entries();
    }
}

#[cfg(test)]
mod tests {
    use cutwise_disk::MemoryDisk;

    use super::*;
    use crate::local::segment_files::SegmentFiles;

    /// Returns a home whose first incarnation the candidate has confirmed.
    fn create_active_home() -> CopyState {
        let segments = SegmentFiles::new(NodeId(0), Arc::new(MemoryDisk::default()));
        let mut state = CopyState::new(segments, Role::Home(HomeState::default()));
        state.handle_reconciliation(vec![NodeId(1)], 0, 0);
        state.get_home_mut().peers[0].acknowledged = state.get_last_position();
        state.handle_sync();
        assert_eq!(state.handle_write(Change::Write(Vec::new()).into()).sequence, 2);
        state
    }

    #[test]
    #[should_panic(expected = "left: Suspended")]
    fn a_sealed_home_appends_no_write() {
        let mut state = create_active_home();
        state.handle_seal();
        state.handle_write(Change::Write(Vec::new()).into());
    }

    #[test]
    #[should_panic(expected = "an entry follows an unconfirmed configuration")]
    fn no_write_follows_an_unconfirmed_candidate_list() {
        let mut state = create_active_home();
        state.handle_candidate_change(vec![NodeId(2)]);
        state.handle_write(Change::Write(Vec::new()).into());
    }
}
