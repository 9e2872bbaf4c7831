//! A rank's handle to one channel of a job.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use cutwise_runtime::trace::{record_receive, record_send};
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use crate::{ChannelId, Mailbox, Message};

/// Carries one rank's messages to the mailboxes of the other ranks.
pub trait Outbox: Send + Sync {
    fn send_message(&self, destination: NodeId, message: Message);
}

struct Endpoint {
    rank: NodeId,
    outbox: Arc<dyn Outbox>,
    mailbox: Arc<Mailbox>,
    /// The messages and the payload bytes.
    sent_counts: Mutex<BTreeMap<(ChannelId, NodeId), (u32, u64)>>,
}

/// Sends and receives on one channel, in order for each pair of ranks.
///
/// Sequential operations may share a communicator. Concurrent ones need [`Self::open_channel`].
///
/// A communicator has a logical clock that advances only by the network cost of the messages it
/// receives, so it measures a program's critical path without CPU time.
pub struct Communicator {
    endpoint: Arc<Endpoint>,
    channel: ChannelId,
    clock: Arc<AtomicU32>,
    parent_clock: Option<Arc<AtomicU32>>,
    is_multipath: bool,
}

impl Communicator {
    pub fn new(rank: NodeId, outbox: Arc<dyn Outbox>, mailbox: Arc<Mailbox>) -> Self {
        let endpoint = Arc::new(Endpoint { rank, outbox, mailbox, sent_counts: Mutex::default() });
        Self {
            endpoint,
            channel: ChannelId::default(),
            clock: Arc::default(),
            parent_clock: None,
            is_multipath: false,
        }
    }

    pub fn rank(&self) -> NodeId {
        self.endpoint.rank
    }

    /// Returns a communicator on the same channel with its own clock, which starts at this one's
    /// time and advances this one when it is dropped.
    pub fn fork_clock(&self) -> Self {
        Self {
            endpoint: self.endpoint.clone(),
            channel: self.channel.clone(),
            clock: Arc::new(AtomicU32::new(self.get_logical_time())),
            parent_clock: Some(self.clock.clone()),
            is_multipath: false,
        }
    }

    /// As [`Self::fork_clock`], for work that is not on this communicator's critical path.
    pub fn detach_clock(&self) -> Self {
        let mut communicator = self.fork_clock();
        communicator.parent_clock = None;
        communicator
    }

    /// Returns the subchannel named `label`, with a forked clock.
    pub fn open_channel(&self, label: usize) -> Self {
        let mut communicator = self.fork_clock();
        communicator.channel.0.push(label as u32);
        communicator
    }

    /// Returns the subchannel for small messages that neither wait behind the job's rows nor count
    /// toward its bytes and its logical time.
    pub fn open_control_channel(&self) -> Self {
        self.detach_clock().open_channel(ChannelId::CONTROL_LABEL as usize)
    }

    /// Lets messages avoid a busy link to a neighbour. That helps only if the neighbour forwards none.
    pub fn with_multipath(mut self, is_multipath: bool) -> Self {
        self.is_multipath = is_multipath;
        self
    }

    pub fn get_logical_time(&self) -> u32 {
        self.clock.load(Relaxed)
    }

    pub fn advance_clock(&self, logical_time: u32) {
        self.clock.fetch_max(logical_time, Relaxed);
    }

    /// Sends to any rank of the job. Only a neighbour in a tree is one hop away.
    pub fn send_bytes(&self, destination: NodeId, payload: Bytes) {
        let sequence = {
            let mut sent_counts = self.endpoint.sent_counts.lock();
            let (sent_count, sent_bytes) =
                sent_counts.entry((self.channel.clone(), destination)).or_default();
            *sent_bytes += payload.len() as u64;
            std::mem::replace(sent_count, *sent_count + 1)
        };
        let message = Message {
            source: self.rank(),
            channel: self.channel.clone(),
            sequence,
            logical_time: self.get_logical_time(),
            payload,
            is_multipath: self.is_multipath,
        };
        record_send(destination, message.compute_key(), message.payload.len());
        self.endpoint.outbox.send_message(destination, message);
    }

    /// Returns the payload bytes that this rank has sent on this channel and its subchannels.
    pub fn count_sent_bytes(&self) -> u64 {
        let sent_counts = self.endpoint.sent_counts.lock();
        let counts =
            sent_counts.iter().filter(|((channel, _), _)| channel.0.starts_with(&self.channel.0));
        counts.map(|(_, (_, sent_bytes))| sent_bytes).sum()
    }

    pub fn send<T: Serialize + ?Sized>(&self, destination: NodeId, value: &T) {
        self.send_bytes(destination, encode_message(value));
    }

    pub async fn receive_bytes(&self, source: NodeId) -> Bytes {
        self.receive_message(Some(source)).await.payload
    }

    pub async fn receive<T: DeserializeOwned>(&self, source: NodeId) -> Result<T> {
        decode_message(&self.receive_bytes(source).await)
    }

    /// Returns the next message from any rank, with its source.
    pub async fn receive_any<T: DeserializeOwned>(&self) -> Result<(NodeId, T)> {
        let (source, payload) = self.receive_any_bytes().await;
        Ok((source, decode_message(&payload)?))
    }

    pub async fn receive_any_bytes(&self) -> (NodeId, Bytes) {
        let message = self.receive_message(None).await;
        (message.source, message.payload)
    }

    async fn receive_message(&self, source: Option<NodeId>) -> Message {
        let mailbox = &self.endpoint.mailbox;
        let mut was_awaited = false;
        let poll_message = poll_fn(|context| {
            let poll = mailbox.poll_message(&self.channel, source, context);
            was_awaited |= poll.is_pending();
            poll
        });
        let (message, arrival_time) = poll_message.await;
        record_receive(message.source, message.compute_key(), arrival_time, was_awaited);
        self.advance_clock(message.logical_time);
        message
    }
}

impl Drop for Communicator {
    fn drop(&mut self) {
        if let Some(parent_clock) = &self.parent_clock {
            parent_clock.fetch_max(self.get_logical_time(), Relaxed);
        }
    }
}
