//! The link-state database: the latest advertisement of each node.
//!
//! Advertisements are ordered by sequence number and then by content. A restarted node that meets a
//! higher advertisement from its previous run continues above it, so nothing is persisted and no
//! clock is compared. Neighbours exchange their whole databases when a session starts.

use std::sync::Arc;
use std::time::Duration;

use cutwise_topology::Topology;
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::link_state::{LinkState, NodeStatus};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Advertisement {
    pub node: NodeId,
    pub sequence: u64,
    pub status: NodeStatus,
}

/// How soon a new advertisement must be passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Only loads or rates changed. The advertisement travels with the next heartbeat.
    NextTick,
    /// Something came up, or a delay changed. Such advertisements arrive in bursts, so they are rate limited.
    RateLimited,
    /// Something went down or fell silent.
    Immediate,
}

/// The least time between two floods of [`Urgency::RateLimited`] advertisements on a link.
const FLOOD_INTERVAL: Duration = Duration::from_millis(30);

/// Limits the floods on one link without adding a delay at every hop.
///
/// A flood that comes too soon is not sent when the interval ends. It waits longer, to join the
/// next flood that passes through, so floods merge into a few that cross the mesh without stopping.
pub(crate) struct FloodLimiter {
    last_flood_time: Instant,
    deadline: Option<Instant>,
    /// Keeps nodes that start together from reaching their deadlines together.
    jitter_state: u64,
}

impl FloodLimiter {
    pub fn new(node: NodeId, now: Instant) -> Self {
        Self { last_flood_time: now, deadline: None, jitter_state: node.0.into() }
    }

    pub fn request_flood(&mut self, now: Instant) {
        if self.last_flood_time + FLOOD_INTERVAL <= now {
            self.deadline = Some(now);
        } else if self.deadline.is_none() {
            self.jitter_state = xxh3_64(&self.jitter_state.to_le_bytes());
            let jitter = self.jitter_state as f64 / u64::MAX as f64;
            self.deadline = Some(self.last_flood_time + FLOOD_INTERVAL.mul_f64(3.0 + 3.0 * jitter));
        }
    }

    /// Returns whether to flood now.
    pub fn poll_flood(&mut self, now: Instant) -> bool {
        let is_due = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        if is_due {
            self.last_flood_time = now;
        }
        is_due
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }
}

pub(crate) struct LinkStateDatabase {
    node: NodeId,
    state: LinkState,
    /// Indexed by node; 0 if the node is unknown.
    sequences: Vec<u64>,
    publisher: watch::Sender<Arc<LinkState>>,
}

impl LinkStateDatabase {
    pub fn new(node: NodeId, topology: Arc<Topology>) -> Self {
        let state = LinkState::new(node, topology);
        let publisher = watch::Sender::new(Arc::new(state.clone()));
        Self { node, state, sequences: Vec::new(), publisher }
    }

    pub fn get_state(&self) -> &LinkState {
        &self.state
    }

    pub fn watch_state(&self) -> watch::Receiver<Arc<LinkState>> {
        self.publisher.subscribe()
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        self.state.set_topology(topology);
    }

    pub fn get_sequence(&self, node: NodeId) -> u64 {
        self.sequences.get(node.index()).copied().unwrap_or(0)
    }

    pub fn get_advertisement(&self, node: NodeId) -> Advertisement {
        Advertisement {
            node,
            sequence: self.get_sequence(node),
            status: self.state.get_status(node),
        }
    }

    /// Advertises `status` for this node with a sequence number above `observed_sequence`.
    pub fn advertise_status(&mut self, status: NodeStatus, observed_sequence: u64) -> Urgency {
        let sequence = self.get_sequence(self.node).max(observed_sequence).saturating_add(1);
        self.store_advertisement(&Advertisement { node: self.node, sequence, status })
    }

    /// Returns `None` if the advertisement is not newer than the stored one.
    pub fn merge_advertisement(&mut self, received: &Advertisement) -> Option<Urgency> {
        let stored = self.get_advertisement(received.node);
        if *received <= stored {
            return None;
        }
        if received.node == self.node {
            self.advertise_status(stored.status, received.sequence);
            return Some(Urgency::Immediate);
        }
        Some(self.store_advertisement(received))
    }

    fn store_advertisement(&mut self, advertisement: &Advertisement) -> Urgency {
        let Advertisement { node, sequence, status } = advertisement;
        if self.sequences.len() <= node.index() {
            self.sequences.resize(node.index() + 1, 0);
        }
        self.sequences[node.index()] = *sequence;
        let previous_suspects = self.state.get_suspected_nodes().clone();
        let Some(previous) = self.state.set_status(*node, status) else {
            return Urgency::RateLimited;
        };
        let became_unreadable = status.is_unreadable && !previous.is_unreadable;
        if became_unreadable
            || !self.state.get_suspected_nodes().is_subset(&previous_suspects)
            || !status.silent_neighbours.is_subset(&previous.silent_neighbours)
            || !status.down_neighbours.is_subset(&previous.down_neighbours)
        {
            Urgency::Immediate
        } else if status.process_id == previous.process_id
            && status.is_unreadable == previous.is_unreadable
            && status.down_neighbours == previous.down_neighbours
            && status.silent_neighbours == previous.silent_neighbours
            && status.delays == previous.delays
        {
            Urgency::NextTick
        } else {
            Urgency::RateLimited
        }
    }

    /// Makes the current state visible. Watchers are not woken if only loads changed.
    pub fn publish_state(&self) {
        self.publisher.send_if_modified(|published| {
            let previous = std::mem::replace(published, Arc::new(self.state.clone()));
            previous.get_version() != published.get_version()
        });
    }
}
