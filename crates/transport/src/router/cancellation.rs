//! Drops the frames of cancelled flows, also at relays that know nothing of the flow's job.
//!
//! A cancellation follows the flow's routed frames. It overtakes those that this node has sent, and
//! goes back to a neighbour that sends more. It crosses a link at most once in each direction.

use std::time::Duration;

use bytes::Bytes;
use cutwise_types::{NodeId, NodeSet};
use tokio::time::Instant;

use super::{OutgoingMessage, Router};
use crate::Class;
use crate::frame::{Envelope, Frame};

/// How long the frames of a cancelled flow are recognized.
const CANCELLATION_RETENTION: Duration = Duration::from_secs(60);
/// A shorter direct frame is no part of a long stream of rows.
const MIN_BULK_FRAME_BYTES: usize = 512;

pub(super) struct CancelledFlow {
    expiry_time: Instant,
    notified_neighbours: NodeSet,
}

impl Router {
    pub(super) fn is_cancelled(&self, class: Class) -> bool {
        class.get_scheduled_flow().is_some_and(|flow| self.cancelled_flows.contains_key(&flow))
    }

    /// `sender` is the neighbour that the cancellation came from.
    pub fn cancel_flow(&mut self, flow: u64, sender: Option<NodeId>, now: Instant) {
        if self.cancelled_flows.contains_key(&flow) {
            return;
        }
        let expiry_time = now + CANCELLATION_RETENTION;
        let notified_neighbours = sender.into_iter().collect();
        self.cancelled_flows.insert(flow, CancelledFlow { expiry_time, notified_neighbours });
        self.reassembler.drop_flow(flow);
        let mut next_hops = NodeSet::new();
        for (&neighbour, link) in &mut self.links {
            link.cancel_flow(flow);
            next_hops.extend(link.scheduler.has_routed_flow(flow).then_some(neighbour));
        }
        next_hops.iter().for_each(|neighbour| self.send_cancellation(neighbour, flow, now));
    }

    /// The source of a direct frame takes part in the job. But its rank ends once it has queued its last
    /// rows, and then gets no abort.
    pub(super) fn reject_cancelled_frame(&mut self, sender: NodeId, frame: &Frame, now: Instant) {
        let may_have_backlog = frame.route.is_some() || frame.payload.len() >= MIN_BULK_FRAME_BYTES;
        if let Some(flow) = frame.class.get_scheduled_flow().filter(|_| may_have_backlog) {
            self.send_cancellation(sender, flow, now);
        }
    }

    pub(super) fn expire_cancelled_flows(&mut self, now: Instant) {
        self.cancelled_flows.retain(|_, flow| flow.expiry_time > now);
    }

    fn send_cancellation(&mut self, destination: NodeId, flow: u64, now: Instant) {
        let Some(state) = self.cancelled_flows.get_mut(&flow) else { return };
        if self.links[&destination].is_up() && state.notified_neighbours.insert(destination) {
            let message = OutgoingMessage {
                destination,
                envelope: Envelope::Cancellation { flow },
                class: Class::Control,
                payload: Bytes::new(),
                is_multipath: false,
            };
            // Without the cancellation, the frames only use links until they arrive.
            self.send_message(message, now).ok();
        }
    }
}
