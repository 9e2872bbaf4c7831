//! Streams rows between pairs of ranks, within the windows of flow control.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use cutwise_collective::{Communicator, FlowControl};
use cutwise_job::JobResult;
use cutwise_runtime::run_compute_unless;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result};
use futures::future::join_all;

use super::ExchangeRun;
use super::chunks::{
    append_end_flag, decode_rows, encode_rows, sort_rows, split_end_flag, split_into_pieces,
};
use super::received_rows::ReceivedRows;

/// Decoding a larger message would stall the links.
const MAX_INLINE_DECODED_BYTES: usize = 16 << 10;

/// Each receiver's rows.
pub(super) type PeerRows = BTreeMap<NodeId, Batch>;

/// One rank's streams to its receivers, which must consume them while they send their own.
pub(super) struct PeerSender<'a> {
    run: ExchangeRun<'a>,
    channel: Communicator,
    windows: BTreeMap<NodeId, FlowControl>,
}

impl<'a> PeerSender<'a> {
    /// Each of `receivers` gets a stream even if it gets no row.
    pub fn new(run: ExchangeRun<'a>, channel: &Communicator, receivers: &NodeSet) -> Self {
        let windows = receivers.iter().map(|receiver| (receiver, FlowControl::default())).collect();
        Self { run, channel: channel.fork_clock().with_multipath(true), windows }
    }

    /// With `is_last`, also ends every stream.
    pub async fn send_rows(&mut self, rows: PeerRows, is_last: bool) -> JobResult<()> {
        let (fields, row_count) =
            (self.run.fields.to_vec(), rows.values().map(|rows| rows.row_count).sum());
        let encode_pieces = self.run.interpreter.compute_rows(row_count, move |context| {
            let encode_batch = |(receiver, rows): (NodeId, Batch)| {
                let mut pieces = split_into_pieces(&rows);
                if pieces.len() > 1 {
                    // The keys of each piece are then as dense as all together.
                    pieces = split_into_pieces(&sort_rows(rows, &fields, 1, context)?);
                }
                Ok((receiver, Vec::from_iter(pieces.iter().map(encode_rows))))
            };
            rows.into_iter().map(encode_batch).collect::<Result<BTreeMap<_, _>>>()
        });
        let mut payloads = encode_pieces.await?;
        self.run.meter.add_routed_bytes(payloads.values().flatten().map(Bytes::len).sum())?;
        for &receiver in payloads.keys() {
            self.windows.entry(receiver).or_default();
        }
        let channel = &self.channel;
        let sends = self.windows.iter_mut().map(|(&receiver, window)| {
            let mut pieces = payloads.remove(&receiver).unwrap_or_default();
            pieces.resize(pieces.len().max(is_last.into()), Bytes::new());
            async move {
                let piece_count = pieces.len();
                for (number, piece) in (1..).zip(pieces) {
                    let message = append_end_flag(piece, is_last && number == piece_count);
                    window.acquire_credit(channel, receiver, message.len()).await;
                    channel.send_bytes(receiver, message);
                }
            }
        });
        join_all(Vec::from_iter(sends)).await;
        Ok(())
    }
}

impl ExchangeRun<'_> {
    /// Consumes the streams of all `senders`, which may become known after their first messages.
    pub(super) async fn receive_from_peers(
        &self,
        channel: &Communicator,
        senders: impl Future<Output = Result<NodeSet>>,
    ) -> JobResult<ReceivedRows<'_>> {
        let (mut received, mut flow_control) = (ReceivedRows::new(self, 2), FlowControl::default());
        let (mut senders, mut expected_senders) = (pin!(senders), None);
        let mut finished_senders = NodeSet::new();
        while expected_senders.as_ref() != Some(&finished_senders) {
            let (sender, message) = tokio::select! {
                biased;
                senders = &mut senders, if expected_senders.is_none() => {
                    expected_senders = Some(senders?);
                    continue;
                }
                message = channel.receive_any_bytes() => message,
            };
            // The sender guessed other holders than this rank, and the holder check repeats the run.
            if expected_senders.as_ref().is_some_and(|senders| !senders.contains(sender)) {
                flow_control.return_credit(channel, sender, message.len());
                continue;
            }
            if finished_senders.contains(sender) {
                let message = format!("node {} sent rows after the end of its stream", sender.0);
                return Err(Error::internal(message).into());
            }
            flow_control.return_credit(channel, sender, message.len());
            let ((bytes, is_last), column_count) = (split_end_flag(message), self.fields.len());
            finished_senders.extend(is_last.then_some(sender));
            let is_short = bytes.len() < MAX_INLINE_DECODED_BYTES;
            let rows = run_compute_unless(is_short, move || decode_rows(&bytes, column_count));
            received.add_sent_rows(sender, rows.await?).await?;
        }
        Ok(received)
    }
}
