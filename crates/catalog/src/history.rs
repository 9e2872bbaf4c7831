//! This node's latest snapshot and the changes that led to it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use cutwise_runtime::encode_message;
use cutwise_transport::{Class, ClusterIdentity, Mesh, Service, TopologyUpdate};
use cutwise_types::{Error, NodeId, NodeSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::discarded_state::DiscardedState;
use crate::transfer::MAX_CONTROL_MESSAGE_BYTES;
use crate::{CatalogChange, CatalogSnapshot, SeedRecord};

/// A neighbour that is further behind gets a whole snapshot.
const MAX_RETAINED_CHANGES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub genesis_fingerprint: u64,
    pub version: u64,
}

impl CatalogSnapshot {
    pub(crate) fn get_position(&self) -> Position {
        Position { genesis_fingerprint: self.genesis_fingerprint, version: self.version }
    }
}

/// A message between neighbours. It carries committed state only.
#[derive(Serialize, Deserialize)]
pub(crate) enum Update {
    /// The sender's position. Whichever end is ahead then sends what the other lacks. The identity
    /// is `Unknown` until the sender's snapshot is established.
    Announcement(Position, ClusterIdentity),
    /// The changes that follow `base`, one for each version.
    Changes {
        base: Position,
        changes: Vec<CatalogChange>,
    },
    Snapshot(Arc<CatalogSnapshot>),
    /// Replaces a large update. The sender has this version, and a neighbour that lacks it fetches
    /// the update by a call with its own [`Position`].
    Offer(u64),
    /// Is sent to the voters of a new cluster by a node whose neighbour belongs to an existing one.
    UnprovenCluster,
}

pub(crate) struct History {
    pub mesh: Mesh,
    /// Whether this node runs Raft.
    pub is_voting: AtomicBool,
    /// The last time at which this node had a reason not to found a cluster.
    pub founding_delay_start: Mutex<Instant>,
    /// What this node's earlier snapshots had, and a recovery has discarded.
    pub discarded_state: watch::Sender<DiscardedState>,
    genesis: CatalogSnapshot,
    snapshot: watch::Sender<Arc<CatalogSnapshot>>,
    /// Invariant: the last change produced `snapshot`, which changes only under this lock.
    recent_changes: Mutex<VecDeque<CatalogChange>>,
    /// Whether `snapshot` is known to be a version of a cluster's catalog. Until then it is only what
    /// this node's files say, so it is not stored, sent or served.
    is_established: watch::Sender<bool>,
    seed_record: Option<SeedRecord>,
    seed_error: watch::Sender<Option<Error>>,
}

impl History {
    pub fn new(
        mesh: Mesh,
        genesis: CatalogSnapshot,
        initial: CatalogSnapshot,
        is_established: bool,
        seed_record: Option<SeedRecord>,
    ) -> Self {
        let history = Self {
            mesh,
            is_voting: AtomicBool::new(false),
            founding_delay_start: Mutex::new(Instant::now()),
            discarded_state: watch::Sender::default(),
            snapshot: watch::Sender::new(Arc::new(genesis.clone())),
            genesis,
            recent_changes: Mutex::default(),
            is_established: watch::Sender::new(is_established),
            seed_record,
            seed_error: watch::Sender::new(None),
        };
        history.publish_snapshot(initial);
        history
    }

    pub fn is_established(&self) -> bool {
        *self.is_established.borrow()
    }

    pub async fn wait_until_established(&self) {
        let _ = self.is_established.subscribe().wait_for(|&is_established| is_established).await;
    }

    /// Records that the catalog of this node's cluster has reached `position`.
    pub fn confirm_position(&self, position: Position) {
        if position == self.get_snapshot().get_position() && !self.is_established.send_replace(true)
        {
            self.announce_to_neighbours();
        }
    }

    pub async fn wait_for_seed_error(&self) -> Error {
        let mut errors = self.seed_error.subscribe();
        let error = errors.wait_for(Option::is_some).await.expect("self holds the sender").clone();
        error.expect("the error is set")
    }

    pub fn get_snapshot(&self) -> Arc<CatalogSnapshot> {
        self.snapshot.borrow().clone()
    }

    pub fn list_reachable_voters(&self) -> NodeSet {
        self.get_snapshot().voters.intersection(self.mesh.get_link_state().get_reachable_nodes())
    }

    pub fn reaches_majority(&self) -> bool {
        2 * self.list_reachable_voters().len() > self.get_snapshot().voters.len()
    }

    pub fn delay_founding(&self) {
        *self.founding_delay_start.lock() = Instant::now();
    }

    pub fn watch_snapshot(&self) -> watch::Receiver<Arc<CatalogSnapshot>> {
        self.snapshot.subscribe()
    }

    /// Returns the first current or later snapshot that satisfies `condition`.
    pub async fn wait_for_snapshot(
        &self,
        condition: impl Fn(&CatalogSnapshot) -> bool,
    ) -> Arc<CatalogSnapshot> {
        let mut snapshots = self.watch_snapshot();
        snapshots
            .wait_for(|snapshot| condition(snapshot))
            .await
            .expect("self holds the sender")
            .clone()
    }

    /// Applies and floods a committed change if `base` is this node's position.
    pub fn append_change(&self, base: Position, change: CatalogChange, source: NodeId) {
        let mut recent_changes = self.recent_changes.lock();
        let previous = self.get_snapshot();
        if previous.get_position() != base {
            return;
        }
        match previous.apply_change(&change) {
            Ok(next) if !self.check_seeded_rows(&next) => return,
            Ok(next) => self.publish_snapshot(next),
            // The sender then repeats the change with its whole topology.
            Err(_) if previous.normalize_change(&change, &previous.topology) != change => return,
            Err(error) => {
                return tracing::error!(%error, base.version, "cannot apply a committed change");
            }
        }
        if recent_changes.len() == MAX_RETAINED_CHANGES {
            recent_changes.pop_front();
        }
        recent_changes.push_back(previous.normalize_change(&change, &self.get_snapshot().topology));
        let changes = vec![previous.compress_change(&change)];
        self.send_to_neighbours(&Update::Changes { base, changes }, source);
        self.confirm_position(self.get_snapshot().get_position());
    }

    /// Installs and announces a committed snapshot if it is newer, or if it is the established form
    /// of this node's own genesis.
    pub fn install_snapshot(&self, snapshot: &CatalogSnapshot) {
        let mut recent_changes = self.recent_changes.lock();
        let current = self.get_snapshot();
        let is_equivalent = !self.is_established()
            && snapshot.version == current.version
            && snapshot.has_same_objects(&current);
        if snapshot.version > current.version || is_equivalent {
            if !self.check_seeded_rows(snapshot) {
                return;
            }
            if self.is_established() {
                self.discarded_state.send_modify(|state| {
                    state.tables.extend(snapshot.list_lost_tables(&current));
                    state.reports.extend(snapshot.find_lost_outcomes(&current));
                });
            }
            recent_changes.clear();
            self.publish_snapshot(snapshot.clone());
            self.is_established.send_replace(true);
            self.announce_to_neighbours();
        }
    }

    /// Returns false and sets the seed error if `snapshot` would misread the seeded rows. The genesis
    /// has been checked already, and DDL includes this node's rows once it has started.
    fn check_seeded_rows(&self, snapshot: &CatalogSnapshot) -> bool {
        let needs_check = snapshot.unstarted_nodes.contains(self.mesh.get_node())
            || !self.is_established()
                && snapshot.genesis_fingerprint != self.genesis.genesis_fingerprint;
        let record = self.seed_record.as_ref().filter(|_| needs_check);
        let Some(Err(error)) = record.map(|record| record.check_catalog(snapshot)) else {
            return true;
        };
        self.seed_error.send_replace(Some(error));
        false
    }

    fn publish_snapshot(&self, mut snapshot: CatalogSnapshot) {
        snapshot.apply_configuration(&self.genesis);
        if snapshot.topology != self.mesh.get_topology() {
            self.mesh.set_topology(snapshot.topology.clone());
        }
        let snapshot = Arc::new(snapshot);
        let update = Update::Snapshot(snapshot.clone());
        self.mesh.set_topology_update(TopologyUpdate {
            version: snapshot.topology_version,
            voters: snapshot.voters.clone(),
            encode_message: Arc::new(move || encode_message(&update)),
        });
        self.snapshot.send_replace(snapshot);
    }

    /// Sends `neighbour`, which is at the earlier position `base`, what it lacks.
    pub fn send_missing_state(&self, neighbour: NodeId, base: Position) {
        if let Some(payload) = self.encode_missing_state(base) {
            self.send_update(neighbour, payload);
        }
    }

    /// Returns the [`Update`] for a node at the position `base`.
    pub fn encode_missing_state(&self, base: Position) -> Option<Bytes> {
        if !self.is_established() {
            return None;
        }
        let recent_changes = self.recent_changes.lock();
        let snapshot = self.get_snapshot();
        let missing_count = snapshot.version.saturating_sub(base.version) as usize;
        let update = match recent_changes.len().checked_sub(missing_count) {
            Some(start) if base.genesis_fingerprint == snapshot.genesis_fingerprint => {
                Update::Changes { base, changes: recent_changes.range(start..).cloned().collect() }
            }
            _ => Update::Snapshot(snapshot),
        };
        Some(encode_message(&update))
    }

    pub fn announce_to_neighbour(&self, neighbour: NodeId) {
        self.send_update(neighbour, encode_message(&self.create_announcement()));
    }

    pub fn announce_to_neighbours(&self) {
        self.send_to_neighbours(&self.create_announcement(), self.mesh.get_node());
    }

    fn create_announcement(&self) -> Update {
        let identity = self.is_established().then(|| self.mesh.get_identity());
        Update::Announcement(self.get_snapshot().get_position(), identity.unwrap_or_default())
    }

    fn send_to_neighbours(&self, update: &Update, excluded: NodeId) {
        let (topology, payload) = (self.mesh.get_topology(), encode_message(update));
        for &neighbour in topology.get_neighbours(self.mesh.get_node()) {
            if neighbour != excluded {
                self.send_update(neighbour, payload.clone());
            }
        }
    }

    /// A lost update is repaired by the announcements at the start of the next session.
    fn send_update(&self, neighbour: NodeId, payload: Bytes) {
        if self.mesh.is_neighbour_up(neighbour) {
            let payload = match payload.len() {
                ..=MAX_CONTROL_MESSAGE_BYTES => payload,
                _ => encode_message(&Update::Offer(self.get_snapshot().version)),
            };
            let _ = self.mesh.send(neighbour, Service::CATALOG, Class::Control, payload);
        }
    }
}
