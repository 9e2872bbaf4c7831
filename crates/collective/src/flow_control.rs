//! Bounds the bytes that a rank has sent on a channel and that the receiver has not consumed.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwise_types::NodeId;

use crate::Communicator;

/// One credit stands for this many bytes, so a shorter stream causes no extra message.
const CREDIT_BYTES: usize = 64 << 10;
/// One second of a 2 Mbit/s link.
const WINDOW_BYTES: usize = 4 * CREDIT_BYTES;

/// One rank's windows on one channel. Both ends of a stream must count the same bytes.
#[derive(Default)]
pub struct FlowControl {
    /// By destination, the sent bytes whose credit this rank has not taken back.
    outstanding_bytes: BTreeMap<NodeId, usize>,
    /// By source, the consumed bytes whose credit this rank has not returned.
    consumed_bytes: BTreeMap<NodeId, usize>,
}

impl FlowControl {
    /// Waits until the window to `destination` is open, and counts `byte_count` bytes against it.
    pub async fn acquire_credit(
        &mut self,
        channel: &Communicator,
        destination: NodeId,
        byte_count: usize,
    ) {
        let outstanding_bytes = self.outstanding_bytes.entry(destination).or_default();
        while *outstanding_bytes >= WINDOW_BYTES {
            channel.open_control_channel().receive_bytes(destination).await;
            *outstanding_bytes -= CREDIT_BYTES;
        }
        *outstanding_bytes += byte_count;
    }

    /// Records that this rank has consumed `byte_count` bytes from `source`.
    pub fn return_credit(&mut self, channel: &Communicator, source: NodeId, byte_count: usize) {
        let consumed_bytes = self.consumed_bytes.entry(source).or_default();
        *consumed_bytes += byte_count;
        while *consumed_bytes >= CREDIT_BYTES {
            channel.open_control_channel().send_bytes(source, Bytes::new());
            *consumed_bytes -= CREDIT_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::LocalNetwork;

    #[test]
    fn a_sender_stays_one_window_ahead_of_its_receiver() {
        let network = LocalNetwork::new(2);
        let [sender, receiver] = [0, 1].map(|rank| network.create_communicator(NodeId(rank)));
        let (mut sending, mut receiving) = (FlowControl::default(), FlowControl::default());
        let mut count_sendable_bytes = || {
            let send = || sending.acquire_credit(&sender, NodeId(1), 1024).now_or_never();
            std::iter::from_fn(send).count() * 1024
        };
        assert_eq!(count_sendable_bytes(), WINDOW_BYTES);
        receiving.return_credit(&receiver, NodeId(0), CREDIT_BYTES - 1);
        assert_eq!(count_sendable_bytes(), 0);
        receiving.return_credit(&receiver, NodeId(0), CREDIT_BYTES + 1);
        assert_eq!(count_sendable_bytes(), 2 * CREDIT_BYTES);
    }
}
