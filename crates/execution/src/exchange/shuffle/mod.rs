//! Moves rows by key from many ranks to many, up one load-balanced tree for each partition.
//!
//! All trees run in the same steps. In each, a rank combines its own rows and those of its neighbours, and
//! sends one message on each link, for all trees together. So frames are full, a relay holds only the rows
//! of a few steps, and no message depends on timing. See journal/design/shuffle.md.

mod relay;
mod schedule;
mod slots;

use std::sync::Arc;

use cutwise_algebra::{Combine, Shuffle};
use cutwise_collective::{Communicator, FlowControl};
use cutwise_job::JobResult;
use cutwise_runtime::{Reservation, decode_message, encode_message};
use cutwise_topology::{ShuffleDemand, Tree};
use cutwise_types::{Batch, Error, NodeId, Result};
use futures::future::{try_join, try_join_all};
use tokio::sync::mpsc;

use self::relay::{Piece, Relay};
use self::schedule::{Link, Schedule};
use super::ExchangeRun;
use super::received_rows::ReceivedRows;
use crate::stage::{SpillWriter, SpilledBlock};

/// A step's further pieces take another message.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

const CHECK_CHANNEL: usize = 0;

/// The pieces of one step on one link, and their memory.
type StepInput = (Vec<Piece>, Reservation);

/// A sender's rows, by the index of the step in which they leave.
struct OwnRows {
    rows: Batch,
    indexes: Vec<Vec<u32>>,
    blocks: Vec<Vec<SpilledBlock>>,
}

impl ExchangeRun<'_> {
    pub(super) async fn shuffle(
        &self,
        rows: Batch,
        shuffle: &Shuffle,
        channel: &Communicator,
    ) -> JobResult<(Batch, Vec<SpilledBlock>)> {
        let (schedule, digest) = self.build_schedule(shuffle).await?;
        let (tree, check_channel) =
            (&self.interpreter.rank.control_tree, channel.open_channel(CHECK_CHANNEL));
        let check = check_trees(Tree::clone(tree), digest, check_channel.open_control_channel());
        let move_rows = self.follow_schedule(rows, schedule, shuffle, channel);
        // The answer waits for every stage of the coordinator. No other rank needs to wait.
        if channel.rank() == tree.root {
            return Ok(try_join(check, move_rows).await?.1);
        }
        self.interpreter.start_service(check)?;
        move_rows.await
    }

    async fn follow_schedule(
        &self,
        rows: Batch,
        schedule: Schedule,
        shuffle: &Shuffle,
        channel: &Communicator,
    ) -> JobResult<(Batch, Vec<SpilledBlock>)> {
        let relay = Arc::new(Relay::new(schedule, shuffle, self.fields, channel.rank())?);
        let own_rows = self.divide_own_rows(&relay, rows).await?;
        // While a rank waits for credit, it must take its neighbours' messages up to its own step. The
        // rank with the earliest step then gets all its credit, so the cycles of links cannot deadlock.
        let (readers, queues): (Vec<_>, Vec<_>) = (relay.schedule.inputs.iter())
            .map(|link| {
                let (sender, queue) = mpsc::channel(link.delay as usize + 1);
                (self.read_link(&relay.schedule, link, sender, channel), queue)
            })
            .unzip();
        let steps = self.run_steps(&relay, own_rows, queues, channel);
        let (batches, blocks) = try_join(try_join_all(readers), steps).await?.1.finish();
        Ok((self.combine_batches(&Combine::Concatenate, batches).await?, blocks))
    }

    /// Also returns the digest of all ranks' schedules.
    async fn build_schedule(&self, shuffle: &Shuffle) -> Result<(Schedule, u64)> {
        let (shuffle, senders) = (shuffle.clone(), self.senders.clone());
        let topology = self.interpreter.rank.catalog.topology.clone();
        let build_schedule = self.interpreter.compute_rows(usize::MAX, move |context| {
            let Shuffle { changes, partitions, .. } = &shuffle;
            let trees = ShuffleDemand { changes, senders: &senders, partitions }
                .compute_trees(&topology)
                .filter(|trees| !trees.trees.is_empty())
                .ok_or_else(|| Error::internal("a sender of a shuffle reaches no receiver"))?;
            Ok((Schedule::new(&trees, &shuffle, context.rank), trees.digest))
        });
        build_schedule.await
    }

    /// Writes the spilled rows again, in blocks of one step each.
    async fn divide_own_rows(&self, relay: &Arc<Relay>, rows: Batch) -> Result<OwnRows> {
        let (relay, input_blocks) =
            (relay.clone(), self.spilled_blocks.unwrap_or_default().to_vec());
        let row_count = if input_blocks.is_empty() { rows.row_count } else { usize::MAX };
        let divide_rows = self.interpreter.compute_rows(row_count, move |context| {
            let (mut writer, mut step_indexes) = (SpillWriter::default(), Vec::new());
            for block in input_blocks {
                let (rows, indexes) = relay.assign_steps(block.read_rows()?)?;
                let _reservation = context.reserve_memory(rows.estimate_bytes())?;
                for (step_index, indexes) in indexes.iter().enumerate() {
                    writer.write_batches(vec![rows.take(indexes)], context)?;
                    step_indexes.resize(writer.count_blocks(), step_index);
                }
            }
            let (rows, indexes) = relay.assign_steps(rows)?;
            let mut blocks = vec![Vec::new(); indexes.len()];
            for (step_index, block) in step_indexes.into_iter().zip(writer.finish()) {
                blocks[step_index].push(block);
            }
            Ok(OwnRows { rows, indexes, blocks })
        });
        divide_rows.await
    }

    async fn read_link(
        &self,
        schedule: &Schedule,
        link: &Link,
        queue: mpsc::Sender<StepInput>,
        channel: &Communicator,
    ) -> Result<()> {
        let mut flow_control = FlowControl::default();
        let is_active = |&step: &_| !schedule.find_active_partitions(link, step).is_empty();
        for _ in schedule.list_steps().filter(is_active) {
            let (mut pieces, mut is_last) = (Vec::new(), false);
            let mut reservation = self.interpreter.rank.local.reserve_memory(0)?;
            while !is_last {
                let message = channel.receive_bytes(link.neighbour).await;
                reservation.grow(message.len())?;
                flow_control.return_credit(channel, link.neighbour, message.len());
                let message: (Vec<Piece>, bool) = decode_message(&message)?;
                pieces.extend(message.0);
                is_last = message.1;
            }
            queue.send((pieces, reservation)).await.ok();
        }
        Ok(())
    }

    async fn run_steps(
        &self,
        relay: &Arc<Relay>,
        own_rows: OwnRows,
        mut queues: Vec<mpsc::Receiver<StepInput>>,
        channel: &Communicator,
    ) -> Result<ReceivedRows<'_>> {
        let (schedule, mut flow_control) = (&relay.schedule, FlowControl::default());
        let mut received = ReceivedRows::new(self, 1);
        let own_parts = own_rows.indexes.into_iter().zip(own_rows.blocks);
        for (step, (indexes, blocks)) in schedule.list_steps().zip(own_parts) {
            let (mut inputs, mut reservations) = (Vec::new(), Vec::new());
            for (link_index, (link, queue)) in schedule.inputs.iter().zip(&mut queues).enumerate() {
                if !schedule.find_active_partitions(link, step).is_empty() {
                    let (pieces, reservation) = (queue.recv().await)
                        .ok_or_else(|| Error::internal("a link of a shuffle ended early"))?;
                    inputs.extend(pieces.into_iter().map(|piece| (link_index, piece)));
                    reservations.push(reservation);
                }
            }
            let input_bytes: usize = inputs.iter().map(|(_, piece)| piece.rows.len()).sum();
            let row_count =
                if blocks.is_empty() { indexes.len() + input_bytes } else { usize::MAX };
            let (relay, rows) = (relay.clone(), own_rows.rows.clone());
            let run_step = self.interpreter.compute_rows(row_count, move |context| {
                let batches = blocks.iter().map(SpilledBlock::read_rows);
                let batches = batches.chain([Ok(rows.take(&indexes))]).collect::<Result<_>>()?;
                relay.run_step(step, batches, inputs, context)
            });
            let output = run_step.await?;
            for (link, pieces) in schedule.outputs.iter().zip(output.pieces) {
                let Some(pieces) = pieces else { continue };
                send_pieces(&pieces, link.neighbour, &mut flow_control, channel).await;
            }
            if !output.rows.is_empty() {
                received.add_rows(output.rows).await?;
            }
        }
        Ok(received)
    }
}

/// Fails on some member of `tree` unless all pass the same `digest`, and then never ends on the root.
/// Ranks with different trees would lose rows, or restore wrong keys.
async fn check_trees(tree: Tree, digest: u64, channel: Communicator) -> JobResult<()> {
    let digests = channel.receive_from_children::<u64>(&tree).await?;
    if let Some((child, _)) = digests.into_iter().find(|&(_, other)| other != digest) {
        let nodes = [child, channel.rank()].map(|node| node.0);
        let message = format!("the nodes {nodes:?} computed different trees for a shuffle");
        return Err(Error::internal(message).into());
    }
    if let Some(parent) = tree.get_parent(channel.rank()) {
        channel.send(parent, &digest);
    }
    Ok(())
}

async fn send_pieces(
    mut pieces: &[Piece],
    neighbour: NodeId,
    flow_control: &mut FlowControl,
    channel: &Communicator,
) {
    loop {
        let mut byte_count = 0;
        let has_room = |piece: &&Piece| {
            byte_count += piece.rows.len();
            byte_count - piece.rows.len() < MAX_MESSAGE_BYTES
        };
        let (first_pieces, remainder) = pieces.split_at(pieces.iter().take_while(has_room).count());
        let message = encode_message(&(first_pieces, remainder.is_empty()));
        flow_control.acquire_credit(channel, neighbour, message.len()).await;
        channel.send_bytes(neighbour, message);
        if remainder.is_empty() {
            return;
        }
        pieces = remainder;
    }
}

#[cfg(test)]
mod tests {
    use cutwise_collective::LocalNetwork;

    use super::*;

    #[tokio::test]
    async fn one_different_digest_fails_the_check() {
        let parents = (0..7u16).map(|index| index.checked_sub(1).map(|index| NodeId(index / 2)));
        let tree = Tree { root: NodeId(0), parents: parents.collect() };
        for different_rank in 0..8 {
            let network = LocalNetwork::new(7);
            let checks = (0..7).map(|rank| {
                let channel = network.create_communicator(NodeId(rank));
                check_trees(tree.clone(), (rank == different_rank).into(), channel)
            });
            assert_eq!(try_join_all(checks).await.is_ok(), different_rank == 7);
        }
    }
}
