//! Ranks in one process, for tests and models of collective programs.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_runtime::MemoryBudget;
use cutwise_types::NodeId;
use parking_lot::Mutex;

use crate::{Communicator, Mailbox, Message, Outbox};

/// Delivers every message at once, at a logical cost of one, and counts payload bytes.
pub struct LocalNetwork {
    mailboxes: Vec<Arc<Mailbox>>,
    sent_bytes: Mutex<BTreeMap<(NodeId, NodeId), usize>>,
}

impl LocalNetwork {
    pub fn new(rank_count: usize) -> Arc<Self> {
        let mailboxes = (0..rank_count).map(|_| Arc::default()).collect();
        Arc::new(Self { mailboxes, sent_bytes: Mutex::default() })
    }

    /// Call this once for each rank.
    pub fn create_communicator(self: &Arc<Self>, rank: NodeId) -> Communicator {
        Communicator::new(rank, self.clone(), self.mailboxes[rank.index()].clone())
    }

    /// Returns the payload bytes sent so far, by source and destination.
    pub fn get_sent_bytes(&self) -> BTreeMap<(NodeId, NodeId), usize> {
        self.sent_bytes.lock().clone()
    }
}

impl Outbox for LocalNetwork {
    fn send_message(&self, destination: NodeId, mut message: Message) {
        *self.sent_bytes.lock().entry((message.source, destination)).or_default() +=
            message.payload.len();
        message.logical_time += 1;
        self.mailboxes[destination.index()]
            .deliver_message(message, &MemoryBudget::unlimited())
            .expect("the budget is unlimited");
    }
}
