//! Hands messages, replies and events to the components of this node.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{Class, Message, Service};

/// A service's messages are dropped while it has this many unread bytes.
const MAX_UNREAD_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeshEvent {
    LinkUp {
        neighbour: NodeId,
    },
    /// Unreliable frames to and from `neighbour` may be lost. A reset is `LinkDown` followed by `LinkUp`.
    LinkDown {
        neighbour: NodeId,
    },
    /// This node dropped reliable frames of `flow`, or passed some to a relay that is now lost.
    /// The flow may have finished already.
    FlowLost {
        flow: u64,
    },
}

/// The messages of one service.
pub struct Subscription {
    receiver: mpsc::UnboundedReceiver<Message>,
    unread_memory: Arc<Mutex<Reservation>>,
}

impl Subscription {
    /// Returns the next message, or `None` after shutdown. Cancellation safe.
    pub async fn recv(&mut self) -> Option<Message> {
        let message = self.receiver.recv().await?;
        self.unread_memory.lock().shrink(get_memory_bytes(&message));
        Some(message)
    }
}

fn get_memory_bytes(message: &Message) -> usize {
    size_of::<Message>() + message.payload.len()
}

struct ServiceQueue {
    sender: mpsc::UnboundedSender<Message>,
    unread_memory: Arc<Mutex<Reservation>>,
    /// Holds the messages that arrive before the service subscribes.
    subscription: Option<Subscription>,
}

impl ServiceQueue {
    fn new(memory: &MemoryBudget) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let unread_memory = Arc::new(Mutex::new(memory.create_reservation()));
        let subscription = Subscription { receiver, unread_memory: unread_memory.clone() };
        Self { sender, unread_memory, subscription: Some(subscription) }
    }
}

pub(crate) struct PendingCall {
    pub destination: NodeId,
    pub first_hop: NodeId,
    /// The link state that the call was routed with, unless it uses the direct link.
    pub routing_state: Option<Arc<crate::LinkState>>,
    pub reply: oneshot::Sender<Bytes>,
}

pub(crate) struct Delivery {
    services: BTreeMap<Service, ServiceQueue>,
    pub calls: BTreeMap<u64, PendingCall>,
    event_subscribers: Vec<mpsc::UnboundedSender<MeshEvent>>,
    memory: MemoryBudget,
    is_closed: bool,
}

impl Delivery {
    pub fn new(memory: MemoryBudget) -> Self {
        let (services, calls) = Default::default();
        Self { services, calls, event_subscribers: Vec::new(), memory, is_closed: false }
    }

    fn get_queue(&mut self, service: Service) -> &mut ServiceQueue {
        self.services.entry(service).or_insert_with(|| ServiceQueue::new(&self.memory))
    }

    pub fn subscribe_service(&mut self, service: Service) -> Subscription {
        let subscription = match self.is_closed {
            true => ServiceQueue::new(&self.memory).subscription,
            false => self.get_queue(service).subscription.take(),
        };
        subscription.unwrap_or_else(|| panic!("{service:?} already has a subscriber"))
    }

    pub fn subscribe_events(&mut self) -> mpsc::UnboundedReceiver<MeshEvent> {
        let (sender, receiver) = mpsc::unbounded_channel();
        if !self.is_closed {
            self.event_subscribers.push(sender);
        }
        receiver
    }

    pub fn deliver_message(&mut self, service: Service, message: Message) {
        let class = message.class;
        let (queue, byte_count) = (self.get_queue(service), get_memory_bytes(&message));
        let mut unread_memory = queue.unread_memory.lock();
        if unread_memory.get_byte_count() < MAX_UNREAD_BYTES && queue.sender.send(message).is_ok() {
            return unread_memory.grow_unconditionally(byte_count);
        }
        drop(unread_memory);
        self.report_loss(class);
    }

    pub fn deliver_reply(&mut self, source: NodeId, call_id: u64, payload: Bytes) {
        let is_from_callee = |_: &u64, call: &mut PendingCall| call.destination == source;
        if let Some((_, call)) = self.calls.extract_if(call_id..=call_id, is_from_callee).next() {
            let _ = call.reply.send(payload);
        }
    }

    pub fn report_loss(&mut self, class: Class) {
        if let Some(flow) = class.get_reliable_flow() {
            self.emit_event(MeshEvent::FlowLost { flow });
        }
    }

    pub fn emit_event(&mut self, event: MeshEvent) {
        self.event_subscribers.retain(|subscriber| subscriber.send(event).is_ok());
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Ends every subscription and fails every call.
    pub fn close(&mut self) {
        *self = Self { is_closed: true, ..Self::new(self.memory.clone()) };
    }
}
