//! Exchanges committed changes with the neighbours, and decides when a started node is current.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{ClusterIdentity, MeshEvent, Message, Service};
use cutwise_types::{NodeId, NodeSet, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::genesis::GENESIS_VERSION;
use crate::history::{History, Position, Update};
use crate::transfer::{TransferClient, TransferServer};

/// How long a starting node waits for its other neighbours once one has answered.
const PARTIAL_SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a starting node waits if no neighbour answers.
const ISOLATED_SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Flooder {
    history: Arc<History>,
    /// The versions that the connected neighbours last announced.
    announced_versions: BTreeMap<NodeId, u64>,
    /// The connected neighbours that have this node's version but another genesis.
    conflicting_neighbours: NodeSet,
    /// A node compares its genesis with one snapshot of the cluster.
    has_received_snapshot: bool,
    transfers: TransferServer,
    /// The transfer of an offered update, and its source. Other offers are ignored meanwhile.
    fetch: Option<BoxFuture<'static, (NodeId, Result<Update>)>>,
}

impl Flooder {
    pub fn new(history: Arc<History>) -> Self {
        Self {
            transfers: TransferServer::new(history.mesh.clone()),
            fetch: None,
            has_received_snapshot: false,
            history,
            announced_versions: BTreeMap::new(),
            conflicting_neighbours: NodeSet::new(),
        }
    }

    /// Runs until the mesh shuts down.
    pub async fn run(mut self, is_synchronized: watch::Sender<bool>) {
        let mut events = self.history.mesh.subscribe_events();
        let mut messages = self.history.mesh.subscribe(Service::CATALOG);
        let mut identities = self.history.mesh.watch_identity();
        self.history.announce_to_neighbours();
        let start_time = Instant::now();
        loop {
            let is_starting = !*is_synchronized.borrow();
            let timeout = is_starting.then(|| self.get_synchronization_timeout()).flatten();
            tokio::select! {
                biased;
                Ok(()) = identities.changed() => self.history.announce_to_neighbours(),
                event = events.recv() => match event {
                    Some(event) => self.handle_event(event),
                    None => return,
                },
                Some(message) = messages.recv() => self.handle_message(&message),
                Some((source, result)) = OptionFuture::from(self.fetch.as_mut()) => {
                    self.finish_fetch(source, result);
                }
                () = sleep_until(start_time + timeout.unwrap_or_default()), if timeout.is_some() => {
                    is_synchronized.send_replace(true);
                }
            }
        }
    }

    /// Returns how long after its start this node may serve, or `None` while it is known to lag.
    fn get_synchronization_timeout(&self) -> Option<Duration> {
        let snapshot = self.history.get_snapshot();
        let degree = snapshot.topology.get_neighbours(self.history.mesh.get_node()).len();
        let is_current =
            self.announced_versions.values().all(|&version| version <= snapshot.version);
        // A node whose files disagree with every neighbour's would misread table identifiers.
        let conflict_count = self.conflicting_neighbours.len();
        let is_misconfigured = !self.history.is_established()
            && conflict_count > 0
            && conflict_count >= self.announced_versions.len();
        let has_catalog = snapshot.version >= GENESIS_VERSION;
        (has_catalog && is_current && !is_misconfigured).then_some(
            match self.announced_versions.len() {
                count if count >= degree => Duration::ZERO,
                0 => ISOLATED_SYNCHRONIZATION_TIMEOUT,
                _ => PARTIAL_SYNCHRONIZATION_TIMEOUT,
            },
        )
    }

    fn handle_event(&mut self, event: MeshEvent) {
        match event {
            MeshEvent::LinkUp { neighbour } => self.history.announce_to_neighbour(neighbour),
            MeshEvent::LinkDown { neighbour } => {
                self.announced_versions.remove(&neighbour);
                self.conflicting_neighbours.remove(neighbour);
            }
            MeshEvent::FlowLost { .. } => {}
        }
    }

    fn handle_message(&mut self, message: &Message) {
        let Some(address) = message.reply_address else {
            return match decode_message(&message.payload) {
                Ok(update) => self.handle_update(message.source, update),
                Err(error) => tracing::warn!(%error, "ignoring a catalog message"),
            };
        };
        if let Some(payload) = self.transfers.receive_request(message) {
            let base = decode_message(&payload).ok();
            let reply = base.and_then(|base| self.history.encode_missing_state(base));
            self.transfers.send_reply(message.source, address, reply.unwrap_or_default());
        }
    }

    fn start_fetch(&mut self, source: NodeId) {
        let (mesh, base) = (self.history.mesh.clone(), self.history.get_snapshot().get_position());
        let fetch = async move {
            let client =
                TransferClient { mesh: &mesh, destination: source, service: Service::CATALOG };
            let reply = client.send_request(encode_message(&base), FETCH_TIMEOUT).await;
            let result = reply.and_then(|reply| decode_message(&reply));
            if result.is_err() {
                sleep(FETCH_RETRY_DELAY).await;
            }
            (source, result)
        };
        self.fetch = Some(fetch.boxed());
    }

    fn finish_fetch(&mut self, source: NodeId, result: Result<Update>) {
        self.fetch = None;
        match result {
            Ok(update) => self.handle_update(source, update),
            Err(error) => tracing::debug!(%error, "cannot fetch a catalog update"),
        }
        // The neighbours that are still ahead repeat their offers.
        self.history.announce_to_neighbours();
    }

    fn handle_update(&mut self, source: NodeId, update: Update) {
        match update {
            Update::Announcement(position, identity) => {
                if self.history.mesh.accept_identity(source, identity) {
                    if identity != ClusterIdentity::Unknown {
                        self.history.confirm_position(position);
                    }
                    self.handle_announcement(
                        source,
                        position,
                        identity != ClusterIdentity::Unknown,
                    );
                }
            }
            Update::Changes { mut base, changes } => {
                for change in changes {
                    self.history.append_change(base, change, source);
                    base.version = base.version.saturating_add(1);
                }
                if base.version > self.history.get_snapshot().version {
                    self.history.announce_to_neighbour(source);
                }
            }
            Update::UnprovenCluster => self.history.delay_founding(),
            // A probe delivers it as this node's own message, and its caller need not be a known node.
            Update::Snapshot(snapshot)
                if source == self.history.mesh.get_node()
                    && self.history.is_established()
                    && !snapshot.can_follow(&self.history.get_snapshot()) =>
            {
                tracing::warn!("ignoring a probe's catalog, which does not continue this node's");
            }
            Update::Snapshot(snapshot) => {
                self.history.install_snapshot(&snapshot);
                self.has_received_snapshot = true;
                if snapshot.get_position() == self.history.get_snapshot().get_position() {
                    self.conflicting_neighbours.remove(source);
                }
            }
            Update::Offer(version) => {
                if self.history.mesh.is_neighbour_up(source) {
                    self.announced_versions.insert(source, version);
                }
                if self.fetch.is_none() && version > self.history.get_snapshot().version {
                    self.start_fetch(source);
                }
            }
        }
    }

    fn handle_announcement(&mut self, source: NodeId, position: Position, is_established: bool) {
        if self.history.mesh.is_neighbour_up(source) {
            self.announced_versions.insert(source, position.version);
        }
        let snapshot = self.history.get_snapshot();
        if position.version < snapshot.version {
            self.history.send_missing_state(source, position);
        } else if position.version > snapshot.version {
            self.history.announce_to_neighbour(source);
        } else if position != snapshot.get_position() {
            self.conflicting_neighbours.insert(source);
            let neighbour = snapshot.topology.get_name(source);
            tracing::error!(
                neighbour,
                "the neighbour has another initial topology or schema, which can keep \
                 the cluster from starting; give all nodes the same topology.json and schema.sql, and \
                 restart those whose files changed"
            );
            match (self.history.is_established(), is_established) {
                (true, false) => self.history.announce_to_neighbour(source),
                (false, true) if !self.has_received_snapshot && self.fetch.is_none() => {
                    self.start_fetch(source);
                }
                _ => {}
            }
        } else {
            self.conflicting_neighbours.remove(source);
        }
    }
}
