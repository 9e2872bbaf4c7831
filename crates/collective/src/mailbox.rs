//! The messages that a rank has received and not yet consumed.

use std::collections::{BTreeMap, HashMap};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use cutwise_runtime::trace::MessageKey;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::{Error, NodeId, Result, combine_hashes};
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use tokio::time::Instant;

/// The labels that lead from a job's root channel to a stage, stripe or iteration.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(from = "Vec<u32>")]
pub struct ChannelId(pub(crate) SmallVec<[u32; 6]>);

impl From<Vec<u32>> for ChannelId {
    fn from(labels: Vec<u32>) -> Self {
        Self(SmallVec::from_slice(&labels))
    }
}

impl Serialize for ChannelId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(&self.0)
    }
}

impl ChannelId {
    pub(crate) const CONTROL_LABEL: u32 = u32::MAX;

    pub fn is_control_channel(&self) -> bool {
        self.0.last() == Some(&Self::CONTROL_LABEL)
    }

    pub fn starts_with(&self, label: usize) -> bool {
        self.0.first() == Some(&(label as u32))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub source: NodeId,
    pub channel: ChannelId,
    /// Counts the messages from `source` to one destination on `channel`.
    pub sequence: u32,
    /// The logical time of the message: when it was sent, and after the [`Outbox`](crate::Outbox)
    /// has added the path's cost, when it arrives.
    pub logical_time: u32,
    pub payload: Bytes,
    /// Whether the message may avoid a busy link to a neighbour.
    #[serde(skip)]
    pub is_multipath: bool,
}

impl Message {
    pub(crate) fn compute_key(&self) -> MessageKey {
        let hash = self.channel.0.iter().fold(1, |hash, &label| combine_hashes(hash, label.into()));
        MessageKey { channel: hash as u32, sequence: self.sequence }
    }
}

/// Yields each source's messages on a channel in sequence order, and each at most once.
#[derive(Default)]
pub struct Mailbox(Mutex<State>);

/// A job has many channels with a few messages each, so they share the maps.
#[derive(Default)]
struct State {
    channels: HashMap<ChannelId, Channel, FixedState>,
    /// By the channel's index, the source and the sequence number.
    messages: BTreeMap<(u32, NodeId, u32), (Message, Instant, Reservation)>,
    next_sequences: HashMap<(u32, NodeId), u32, FixedState>,
}

struct Channel {
    index: u32,
    wakers: SmallVec<[Waker; 1]>,
}

impl State {
    fn open_channel(&mut self, id: &ChannelId) -> &mut Channel {
        let index = self.channels.len() as u32;
        self.channels.entry(id.clone()).or_insert(Channel { index, wakers: SmallVec::new() })
    }

    fn get_next_sequence(&self, channel_index: u32, source: NodeId) -> u32 {
        self.next_sequences.get(&(channel_index, source)).copied().unwrap_or(0)
    }

    fn take_message(&mut self, index: u32, source: Option<NodeId>) -> Option<(Message, Instant)> {
        let [first, last] = source.map_or([NodeId(0), NodeId(u16::MAX)], |source| [source; 2]);
        let mut keys = self.messages.range((index, first, 0)..=(index, last, u32::MAX));
        let (&key, _) = keys.find(|(key, _)| key.2 == self.get_next_sequence(index, key.1))?;
        let (message, arrival_time, _) = self.messages.remove(&key)?;
        self.next_sequences.insert((index, message.source), message.sequence + 1);
        Some((message, arrival_time))
    }
}

impl Mailbox {
    /// Charges `memory` until the message is consumed. After an error, the job cannot finish.
    pub fn deliver_message(&self, message: Message, memory: &MemoryBudget) -> Result<()> {
        let reservation = memory.reserve(size_of::<Message>() + message.payload.len())?;
        let mut state = self.0.lock();
        let channel = state.open_channel(&message.channel);
        let (index, wakers) = (channel.index, std::mem::take(&mut channel.wakers));
        let key = (index, message.source, message.sequence);
        // Ranks are not deterministic, so the messages of two runs must never be mixed.
        if state.messages.get(&key).is_some_and(|(first, ..)| first.payload != message.payload) {
            return Err(Error::internal(format!(
                "rank {} sent two different messages with sequence number {} on {:?}",
                message.source.0, message.sequence, message.channel
            )));
        }
        if message.sequence >= state.get_next_sequence(index, message.source) {
            state.messages.insert(key, (message, Instant::now(), reservation));
        }
        wakers.into_iter().for_each(Waker::wake);
        Ok(())
    }

    /// Takes the next message from `source`, or from any source if it is `None`, with its arrival time.
    pub(crate) fn poll_message(
        &self,
        channel: &ChannelId,
        source: Option<NodeId>,
        context: &Context<'_>,
    ) -> Poll<(Message, Instant)> {
        let mut state = self.0.lock();
        let Channel { index, wakers } = &*state.open_channel(channel);
        let (index, has_waker) =
            (*index, wakers.iter().any(|waker| waker.will_wake(context.waker())));
        if let Some(message) = state.take_message(index, source) {
            return Poll::Ready(message);
        }
        if !has_waker {
            state.open_channel(channel).wakers.push(context.waker().clone());
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deliver_sequence(mailbox: &Mailbox, sequence: u32) {
        mailbox.deliver_message(create_message(sequence), &MemoryBudget::unlimited()).unwrap();
    }

    fn create_message(sequence: u32) -> Message {
        Message {
            is_multipath: false,
            source: NodeId(1),
            channel: ChannelId::default(),
            sequence,
            logical_time: 0,
            payload: Bytes::from_static(&[0; 1000]),
        }
    }

    fn poll_sequence(mailbox: &Mailbox) -> Poll<u32> {
        let context = Context::from_waker(Waker::noop());
        mailbox
            .poll_message(&ChannelId::default(), None, &context)
            .map(|(message, _)| message.sequence)
    }

    #[test]
    fn message_after_a_gap_is_withheld_until_the_gap_is_filled() {
        let mailbox = Mailbox::default();
        deliver_sequence(&mailbox, 1);
        assert_eq!(poll_sequence(&mailbox), Poll::Pending);
        deliver_sequence(&mailbox, 0);
        assert_eq!(poll_sequence(&mailbox), Poll::Ready(0));
        assert_eq!(poll_sequence(&mailbox), Poll::Ready(1));
    }

    #[test]
    fn a_message_is_charged_until_it_is_consumed_or_the_mailbox_is_dropped() {
        let (mailbox, memory) = (Mailbox::default(), MemoryBudget::new(1500));
        mailbox.deliver_message(create_message(0), &memory).unwrap();
        let error = mailbox.deliver_message(create_message(1), &memory).unwrap_err();
        assert_eq!(error.state, cutwise_types::SqlState::OUT_OF_MEMORY);
        assert_eq!(poll_sequence(&mailbox), Poll::Ready(0));
        mailbox.deliver_message(create_message(1), &memory).unwrap();
        drop(mailbox);
        assert_eq!(memory.get_used_bytes(), 0);
    }

    #[test]
    fn a_duplicate_with_another_payload_is_an_error() {
        let mailbox = Mailbox::default();
        deliver_sequence(&mailbox, 0);
        let other = Message { payload: Bytes::from_static(&[1; 1000]), ..create_message(0) };
        let error = mailbox.deliver_message(other, &MemoryBudget::unlimited()).unwrap_err();
        assert_eq!(error.state, cutwise_types::SqlState::INTERNAL);
    }

    #[test]
    fn duplicate_message_is_consumed_once() {
        let mailbox = Mailbox::default();
        deliver_sequence(&mailbox, 0);
        deliver_sequence(&mailbox, 0);
        assert_eq!(poll_sequence(&mailbox), Poll::Ready(0));
        deliver_sequence(&mailbox, 0);
        assert_eq!(poll_sequence(&mailbox), Poll::Pending);
    }
}
