//! Copies rows down packed trees, once for each link.
//!
//! The root sends a sequence of batches, each in one or more *turns*. In a turn, every tree carries a *share* of
//! the encoded bytes. So trees that use one link all start at once, and no tree waits for another on a relay.

use std::pin::pin;

use bytes::Bytes;
use cutwise_algebra::Combine;
use cutwise_collective::{Communicator, FlowControl};
use cutwise_job::JobResult;
use cutwise_topology::{Route, Tree};
use cutwise_types::{Batch, Error, Result};
use futures::future::{try_join, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::yield_now;

use super::chunks::{decode_rows, encode_rows, split_by_weight};
use super::received_rows::ReceivedRows;
use super::{ExchangeRun, MovedRows};
use crate::stage::SpilledBlock;

/// A batch takes one turn for this many bytes, if its route has several trees.
const TURN_BYTES: usize = 32 << 10;
const MAX_TURN_COUNT: usize = 16;
/// A tree gets at most this many turns ahead of the others on a member.
const MAX_QUEUED_SHARE_COUNT: usize = 16;
const REDUCE_CHANNEL: usize = 0;
const BROADCAST_CHANNEL: usize = 1;

/// What a share ends. It is the share's last byte, unless the last share is empty.
#[derive(Clone, Copy, PartialEq)]
enum Boundary {
    Turn,
    Batch,
    Broadcast,
}

/// Rows, and whether they are the last of their broadcast.
pub(super) type BroadcastBatch = (Batch, bool);

impl Boundary {
    fn append_to(self, share: &[u8]) -> Bytes {
        match (self, share) {
            (Self::Broadcast, []) => Bytes::new(),
            _ => [share, &[self as u8]].concat().into(),
        }
    }

    fn split_from(message: &Bytes) -> (Bytes, Self) {
        let boundary = match message.last() {
            Some(0) => Self::Turn,
            Some(1) => Self::Batch,
            _ => Self::Broadcast,
        };
        (message.slice(..message.len().saturating_sub(1)), boundary)
    }
}

impl ExchangeRun<'_> {
    /// Returns the root's `rows` and spilled rows on the ranks that all trees of `route` contain.
    pub(super) async fn broadcast(
        &self,
        rows: Batch,
        route: &Route,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        if communicator.rank() != route.trees[0].0.root {
            return self.receive_batches(route, &Combine::Concatenate, communicator).await;
        }
        let blocks = self.spilled_blocks.unwrap_or_default();
        let batches = stream::iter(0..blocks.len())
            .then(|index| self.read_block(&blocks[index]))
            .map_ok(|rows| (rows, false))
            .chain(stream::iter([Ok((rows.clone(), true))]));
        self.send_batches(batches, route, self.meter.limit.sender_bytes, communicator).await?;
        Ok((rows, blocks.to_vec()))
    }

    /// Reduces `rows` over the first of `routes`, and meanwhile broadcasts the result over the second.
    pub(super) async fn reduce_into_broadcast(
        &self,
        rows: Batch,
        [reduce_route, route]: [&Route; 2],
        combine: &Combine,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        let (sender, mut queue) = mpsc::channel(1);
        let [reduce_channel, channel] =
            [REDUCE_CHANNEL, BROADCAST_CHANNEL].map(|label| communicator.open_channel(label));
        let reduce = self.reduce(rows, reduce_route, combine, Some(sender), &reduce_channel);
        if channel.rank() != route.trees[0].0.root {
            return Ok(try_join(reduce, self.receive_batches(route, combine, &channel)).await?.1);
        }
        let batches = stream::poll_fn(|context| queue.poll_recv(context)).map(|(batch, time)| {
            channel.advance_clock(time);
            Ok(batch)
        });
        Ok(try_join(reduce, self.send_batches(batches, route, u64::MAX, &channel)).await?.0)
    }

    /// Runs on the root. Fails if one of `batches` has over `max_bytes`.
    async fn send_batches(
        &self,
        batches: impl Stream<Item = Result<BroadcastBatch>>,
        route: &Route,
        max_bytes: u64,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let mut batches = pin!(batches);
        let mut windows = Vec::from_iter(route.trees.iter().map(|_| FlowControl::default()));
        while let Some((rows, is_last)) = batches.try_next().await? {
            let encode =
                self.interpreter.compute_rows(rows.row_count, move |_| Ok(encode_rows(&rows)));
            let payload = encode.await?;
            if payload.len() as u64 > max_bytes {
                return Err(self.meter.create_failure());
            }
            let max_turn_count = if route.trees.len() > 1 { MAX_TURN_COUNT } else { 1 };
            let turn_count = (payload.len() / TURN_BYTES).clamp(1, max_turn_count);
            for turn in 0..turn_count {
                let [start, end] = [turn, turn + 1].map(|turn| payload.len() * turn / turn_count);
                let boundary = match (turn + 1 == turn_count, is_last) {
                    (false, _) => Boundary::Turn,
                    (true, false) => Boundary::Batch,
                    (true, true) => Boundary::Broadcast,
                };
                let mut sends = Vec::new();
                let ranges = split_by_weight(route, end - start, 0);
                for (index, (window, range)) in windows.iter_mut().zip(ranges).enumerate() {
                    let share = boundary.append_to(&payload[start..end][range]);
                    sends.push(async move {
                        let (channel, tree) =
                            (communicator.open_channel(index), &route.trees[index].0);
                        channel.continue_broadcast(tree, Some(share), Some(window)).await
                    });
                }
                try_join_all(sends).await?;
                if boundary == Boundary::Turn {
                    yield_now().await;
                }
            }
        }
        Ok(())
    }

    /// Runs on every rank but the root.
    async fn receive_batches(
        &self,
        route: &Route,
        combine: &Combine,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        let (mut relays, mut queues) = (Vec::new(), Vec::new());
        for (index, (tree, _)) in route.trees.iter().enumerate() {
            if tree.contains(communicator.rank()) {
                let (sender, queue) = mpsc::channel(MAX_QUEUED_SHARE_COUNT);
                relays.push(relay_shares(tree, sender, communicator.open_channel(index)));
                queues.push(queue);
            }
        }
        if queues.len() < route.trees.len() {
            queues.clear();
        }
        let (mut batches, blocks) =
            try_join(try_join_all(relays), self.join_shares(queues)).await?.1;
        let rows = match batches.len() {
            1 => batches.remove(0),
            _ => self.combine_batches(combine, batches).await?,
        };
        Ok((rows, blocks))
    }

    /// `queues` has the shares of each tree, or is empty.
    async fn join_shares(
        &self,
        mut queues: Vec<mpsc::Receiver<(Bytes, Boundary)>>,
    ) -> Result<(Vec<Batch>, Vec<SpilledBlock>)> {
        let (mut received, mut payload) = (ReceivedRows::new(self, 1), Vec::new());
        let mut boundary = if queues.is_empty() { Boundary::Broadcast } else { Boundary::Turn };
        while boundary != Boundary::Broadcast {
            for queue in &mut queues {
                let share;
                (share, boundary) = (queue.recv().await)
                    .ok_or_else(|| Error::internal("a tree of a broadcast ended early"))?;
                payload.extend_from_slice(&share);
            }
            if boundary != Boundary::Turn {
                let (bytes, column_count) = (std::mem::take(&mut payload), self.fields.len());
                let decode = self
                    .interpreter
                    .compute_rows(bytes.len() / 16, move |_| decode_rows(&bytes, column_count));
                received.add_rows(decode.await?).await?;
            }
        }
        Ok(received.finish())
    }
}

async fn relay_shares(
    tree: &Tree,
    queue: mpsc::Sender<(Bytes, Boundary)>,
    channel: Communicator,
) -> Result<()> {
    let mut window = FlowControl::default();
    loop {
        let message = channel.continue_broadcast(tree, None, Some(&mut window)).await?;
        let (share, boundary) = Boundary::split_from(&message);
        // A relay that is not on all trees has closed the queue.
        queue.send((share, boundary)).await.ok();
        if boundary == Boundary::Broadcast {
            return Ok(());
        }
    }
}
