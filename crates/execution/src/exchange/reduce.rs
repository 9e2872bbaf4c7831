//! Moves rows up packed trees, combining them at every hop.
//!
//! Rows travel in chunks, and a relay forwards a key as soon as all its inputs have passed it, so a
//! hop adds one chunk of delay. The last chunk on a link accounts for the senders behind it.
//!
//! Rows that need not meet are streamed: the near senders' rows then cross the root's links while
//! the far senders are still receiving the plan.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use cutwise_algebra::Combine;
use cutwise_collective::{Communicator, FlowControl};
use cutwise_job::JobResult;
use cutwise_operators::{Reservation, combine_batches};
use cutwise_runtime::{PlantedFault, decode_message, encode_message, is_fault_planted};
use cutwise_topology::{Route, Tree};
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, hash_rows, mix_bits};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::broadcast::BroadcastBatch;
use super::chunks::{
    decode_rows, encode_chunks, estimate_encoded_bytes, list_ascending_keys, sort_rows,
    split_by_weight,
};
use super::delivered_chunks::{omit_delivered_chunks, take_delivered_chunks};
use super::merge_buffer::MergeBuffer;
use super::received_rows::ReceivedRows;
use super::{ExchangeRun, MovedRows};
use crate::stage::SpilledBlock;

const HASH_RANGE: usize = 1 << 16;
/// A streaming relay holds rows until they have this many bytes, so that they share a message.
const COALESCED_BYTES: usize = 400;
/// A root forwards the expected rows in about this many batches, of at most `MAX_FORWARDED_BYTES`.
const FORWARDED_BATCH_COUNT: u64 = 12;
const MAX_FORWARDED_BYTES: u64 = 64 << 10;

/// Takes the root's rows as they are merged, each batch with its logical time.
type Forwarder = mpsc::Sender<(BroadcastBatch, u32)>;

#[derive(Serialize, Deserialize)]
struct Chunk {
    rows: Bytes,
    /// Only in the last chunk.
    contribution: Option<Contribution>,
}

/// Accounts for the senders of a subtree.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Contribution {
    sender_count: usize,
    /// Whether a rank stopped sending because it reached the byte limit.
    is_truncated: bool,
}

impl Contribution {
    fn add(&mut self, other: Self) {
        self.sender_count += other.sender_count;
        self.is_truncated |= other.is_truncated;
    }
}

impl ExchangeRun<'_> {
    /// Returns all senders' rows, combined, on the root of `route`, and no rows elsewhere. The rows
    /// of the returned blocks are not yet combined with the others.
    pub(super) async fn reduce(
        &self,
        rows: Batch,
        route: &Route,
        combine: &Combine,
        forwarder: Option<Forwarder>,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        let rank = communicator.rank();
        let is_root = rank == route.trees[0].0.root;
        let rows = if matches!(combine, Combine::Concatenate) || is_root || rows.row_count < 2 {
            rows
        } else {
            self.combine_batches(combine, vec![rows]).await?
        };
        let contribution = Contribution {
            sender_count: usize::from(self.senders.contains(rank)),
            is_truncated: self.is_oversize,
        };
        // Rows from a single sender meet no others on the way.
        let is_streamed =
            self.is_streamed || self.senders.len() == 1 || *combine == Combine::Concatenate;
        let limits = split_by_weight(route, self.meter.limit.sender_bytes.min(1 << 48) as usize, 0);
        let stripes =
            route.trees.iter().zip(limits).enumerate().map(|(index, ((tree, _), limit))| Stripe {
                run: self,
                index,
                tree,
                tree_count: route.trees.len(),
                combine,
                is_streamed,
                flow_control: FlowControl::default(),
                channel: (communicator.open_channel(index))
                    .with_multipath(tree.get_parent(rank) == Some(tree.root)),
                pending_children: tree.list_children(rank).into_iter().collect(),
                contribution,
                sent_bytes: 0,
                remaining_row_count: match combine {
                    Combine::Top { limit, .. } => (*limit).try_into().unwrap_or(usize::MAX),
                    _ => usize::MAX,
                },
                byte_limit: limit.len() as u64,
            });
        let mut stripes: Vec<Stripe> = stripes.collect();
        let own_blocks = self.spilled_blocks.unwrap_or_default();
        if let Some(forwarder) = forwarder.filter(|_| is_root) {
            return self.forward_merged_rows(rows, stripes, combine, forwarder).await;
        }
        if is_root {
            let collections = stripes.into_iter().map(Stripe::collect_rows).collect::<Vec<_>>();
            let (mut batches, mut blocks) = (Vec::new(), own_blocks.to_vec());
            for (stripe_batches, stripe_blocks) in try_join_all(collections).await? {
                batches.extend(stripe_batches);
                blocks.extend(stripe_blocks);
            }
            if is_fault_planted(PlantedFault::DuplicatePartial) {
                batches.extend(batches.first().cloned());
            }
            if is_fault_planted(PlantedFault::DroppedPartial) {
                batches.pop();
            }
            batches.push(rows);
            return Ok((self.combine_batches(combine, batches).await?, blocks));
        }
        let rows = if contribution.is_truncated { Batch::empty(self.fields.len()) } else { rows };
        if *self.senders == NodeSet::single(rank)
            && stripes.iter().all(|stripe| stripe.pending_children.is_empty())
        {
            let _reservation = self.send_blocks(own_blocks, route, &mut stripes).await?;
            self.send_as_only_sender(rows, route, stripes).await?;
            return Ok((Batch::empty(self.fields.len()), Vec::new()));
        }
        let shares =
            self.split_rows(rows, route, combine, is_streamed, count_sort_keys(combine)).await?;
        let (leaves, relays): (Vec<_>, Vec<_>) = stripes
            .into_iter()
            .zip(shares)
            .partition(|(stripe, _)| stripe.pending_children.is_empty());
        let groups = relays.into_iter().map(|relay| vec![relay]).chain([leaves]);
        // Invariant: a relay waits for credit only on its own tree. Two ranks can be each other's
        // parent on different trees, and would otherwise deadlock.
        let run_group = |group: Vec<_>| async move {
            let (mut stripes, shares): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let reservation = self.send_blocks(own_blocks, route, &mut stripes).await?;
            relay_stripes(stripes.into_iter().zip(shares).collect()).await.map(|()| reservation)
        };
        try_join_all(groups.map(run_group).collect::<Vec<_>>()).await?;
        Ok((Batch::empty(self.fields.len()), Vec::new()))
    }

    /// Runs on the root. A key is forwarded more than once only if a sender has spilled.
    async fn forward_merged_rows(
        &self,
        own_rows: Batch,
        mut stripes: Vec<Stripe<'_>>,
        combine: &Combine,
        forwarder: Forwarder,
    ) -> JobResult<MovedRows> {
        let (rank, key_count) = (self.interpreter.rank, count_sort_keys(combine));
        let mut received = ReceivedRows::new(self, 1);
        for block in self.spilled_blocks.unwrap_or_default() {
            let rows = self.read_block(block).await?;
            forwarder.send(((rows.clone(), false), 0)).await.ok();
            received.add_rows(rows).await?;
        }
        let mut inputs = Vec::new();
        for stripe in &stripes {
            inputs.extend(stripe.pending_children.iter().map(|child| (stripe.index, child)));
        }
        let (keys, fields) = (list_ascending_keys(self.fields, key_count), self.fields.to_vec());
        let mut buffer = MergeBuffer::new(&keys, self.fields, inputs.into_iter());
        let sort = self.interpreter.compute_rows(own_rows.row_count, move |context| {
            sort_rows(own_rows, &fields, key_count, context)
        });
        buffer.push_run((0, rank.id()), sort.await?, true)?;
        let batch_bytes =
            (self.meter.limit.merged_bytes / FORWARDED_BATCH_COUNT).min(MAX_FORWARDED_BYTES);
        let mut reservation = rank.local.reserve_memory(0)?;
        loop {
            let mut byte_count = 0;
            while byte_count <= batch_bytes
                && let Some((index, child)) = buffer.find_lagging_input()
            {
                let chunk = stripes[index].channel.receive::<Chunk>(child).await?;
                let is_last = stripes[index].account_for_chunk(child, &chunk)?;
                buffer.push_run(
                    (index, child),
                    decode_rows(&chunk.rows, self.fields.len())?,
                    is_last,
                )?;
                reservation.resize(buffer.byte_count)?;
                byte_count += chunk.rows.len() as u64;
            }
            let is_last = buffer.count_unfinished_inputs() == 0;
            if is_last {
                stripes.iter().try_for_each(Stripe::check_contribution)?;
            }
            let rows = self.combine_batches(combine, buffer.take_complete_rows()).await?;
            if is_last || !rows.is_empty() {
                let time = stripes.iter().map(|stripe| stripe.channel.get_logical_time()).max();
                forwarder.send(((rows.clone(), is_last), time.unwrap_or(0))).await.ok();
                received.add_rows(rows).await?;
            }
            if is_last {
                let (batches, blocks) = received.finish();
                return Ok((self.combine_batches(combine, batches).await?, blocks));
            }
        }
    }

    /// Sends each of `blocks` as a sorted run of its own. Relays then merge fewer rows, and the root
    /// merges the rest. The result covers the chunks for the root, which no flow control bounds.
    async fn send_blocks(
        &self,
        blocks: &[SpilledBlock],
        route: &Route,
        stripes: &mut [Stripe<'_>],
    ) -> Result<Reservation> {
        let rank = self.interpreter.rank;
        let mut reservation = rank.local.reserve_memory(0)?;
        for block in blocks {
            if stripes.is_empty() || stripes.iter().any(|stripe| stripe.contribution.is_truncated) {
                break;
            }
            let (combine, is_streamed) = (stripes[0].combine, stripes[0].is_streamed);
            let rows = self.read_block(block).await?;
            // Each group of stripes divides the stored order, because sorts may break ties differently.
            let shares = self.split_rows(rows, route, combine, is_streamed, 0).await?;
            let shares =
                Vec::from_iter(stripes.iter().map(move |stripe| shares[stripe.index].clone()));
            for (stripe, rows) in stripes.iter_mut().zip(shares) {
                let (fields, key_count) = (self.fields.to_vec(), count_sort_keys(combine));
                let sort = self.interpreter.compute_rows(rows.row_count, move |context| {
                    sort_rows(rows, &fields, key_count, context)
                });
                let rows = sort.await?;
                let Some(parent) = stripe.tree.get_parent(rank.id()) else { continue };
                let earlier_bytes = stripe.sent_bytes;
                stripe.send_batches(parent, vec![rows]).await?;
                if parent == stripe.tree.root {
                    reservation.grow((stripe.sent_bytes - earlier_bytes) as usize)?;
                }
            }
        }
        Ok(reservation)
    }

    /// Deals whole chunks to the trees, so that the chunks of equal rows are equal on any route.
    async fn send_as_only_sender(
        &self,
        rows: Batch,
        route: &Route,
        stripes: Vec<Stripe<'_>>,
    ) -> Result<()> {
        let (fields, key_count) = (self.fields.to_vec(), count_sort_keys(stripes[0].combine));
        let hop_count = stripes.iter().map(Stripe::count_hops).max().unwrap_or(1);
        let encode = self.interpreter.compute_rows(rows.row_count, move |context| {
            Ok(encode_chunks(&sort_rows(rows, &fields, key_count, context)?, hop_count))
        });
        let chunks = encode.await?;
        let shares =
            split_by_weight(route, chunks.len(), 0).into_iter().map(|range| chunks[range].to_vec());
        let omissions = stripes.iter().zip(shares).map(|(stripe, share)| stripe.omit_chunks(share));
        let shares = try_join_all(Vec::from_iter(omissions)).await?;
        send_last_chunks(stripes.into_iter().zip(shares).collect()).await;
        Ok(())
    }

    /// Returns each tree's share of `rows`, sorted by `sort_key_count` columns. Rows that may merge
    /// take the same tree.
    async fn split_rows(
        &self,
        rows: Batch,
        route: &Route,
        combine: &Combine,
        is_streamed: bool,
        sort_key_count: usize,
    ) -> Result<Vec<Batch>> {
        let (key_count, rank) = (count_sort_keys(combine), self.interpreter.rank.id());
        let is_hashed = !is_streamed && matches!(combine, Combine::Merge { .. });
        let ranges = match is_hashed {
            true => split_by_weight(route, HASH_RANGE, 0),
            false => split_by_weight(route, rows.row_count, mix_bits(rank.0.into())),
        };
        let fields = self.fields.to_vec();
        self.interpreter
            .compute_rows(rows.row_count, move |context| {
                let rows = sort_rows(rows, &fields, sort_key_count, context)?;
                if ranges.len() == 1 {
                    return Ok(vec![rows]);
                }
                if !is_hashed {
                    return Ok(ranges.into_iter().map(|range| rows.slice(range)).collect());
                }
                let hashes = hash_rows(&rows.columns[..key_count], rows.row_count);
                let select_share = |range: std::ops::Range<usize>| {
                    rows.filter(&Vec::from_iter(
                        hashes.iter().map(|&hash| range.contains(&(hash as usize % HASH_RANGE))),
                    ))
                };
                Ok(ranges.into_iter().map(select_share).collect())
            })
            .await
    }
}

/// Rows without keys are sorted by their first column, which then encodes in fewer bits. The first rows
/// of an order stay in that order.
fn count_sort_keys(combine: &Combine) -> usize {
    match combine {
        Combine::Merge { key_count, .. } => *key_count,
        Combine::Concatenate => 1,
        Combine::Top { .. } => 0,
    }
}

async fn relay_stripes(stripes: Vec<(Stripe<'_>, Batch)>) -> Result<()> {
    let mut last_chunks = Vec::new();
    for (mut stripe, rows) in stripes {
        let Some(parent) = stripe.tree.get_parent(stripe.channel.rank()) else { continue };
        let chunks = stripe.relay_rows(parent, rows).await?;
        last_chunks.push((stripe, chunks));
    }
    send_last_chunks(last_chunks).await;
    Ok(())
}

/// Ends each of `stripes` with its chunks, interleaved. If one stripe waited for another on a shared
/// link, the other links of its tree would be idle meanwhile.
async fn send_last_chunks(mut stripes: Vec<(Stripe<'_>, Vec<Bytes>)>) {
    let mut queue = Vec::new();
    for (index, (stripe, chunks)) in stripes.iter_mut().enumerate() {
        let Some(parent) = stripe.tree.get_parent(stripe.channel.rank()) else { continue };
        chunks.resize(chunks.len().max(1), Bytes::new());
        let chunk_count = chunks.len() as f64;
        queue.extend(
            (1..)
                .zip(chunks.drain(..))
                .map(|(number, rows)| (f64::from(number) / chunk_count, index, parent, rows)),
        );
    }
    queue.sort_by(|left, right| left.0.total_cmp(&right.0));
    for (progress, index, parent, rows) in queue {
        stripes[index].0.send_chunk(parent, rows, progress == 1.0).await;
    }
}

/// A rank's part in one tree of a reduction.
struct Stripe<'a> {
    run: &'a ExchangeRun<'a>,
    /// The index of `tree` in the route.
    index: usize,
    tree: &'a Tree,
    tree_count: usize,
    combine: &'a Combine,
    is_streamed: bool,
    channel: Communicator,
    /// Is not used on the links to the root, which stores all rows anyway.
    flow_control: FlowControl,
    /// Invariant: `contribution` includes a child exactly once if and only if it has left this set.
    pending_children: NodeSet,
    contribution: Contribution,
    sent_bytes: u64,
    /// How many more rows can be among the first of a `Top`.
    remaining_row_count: usize,
    byte_limit: u64,
}

impl Stripe<'_> {
    fn count_hops(&self) -> usize {
        self.tree.count_hops(self.channel.rank())
    }

    /// Returns the next chunk's sender and rows, and whether it is that sender's last.
    async fn receive_chunk(&mut self) -> Result<(NodeId, Bytes, bool)> {
        let (child, chunk) = self.channel.receive_any::<Chunk>().await?;
        let is_last = self.account_for_chunk(child, &chunk)?;
        Ok((child, chunk.rows, is_last))
    }

    /// Returns whether `chunk` is the last of `child`.
    fn account_for_chunk(&mut self, child: NodeId, chunk: &Chunk) -> Result<bool> {
        if !self.pending_children.contains(child) {
            return Err(Error::internal(format!("node {} sent a chunk out of turn", child.0)));
        }
        if self.channel.rank() != self.tree.root {
            self.flow_control.return_credit(&self.channel, child, chunk.rows.len());
        }
        if let Some(contribution) = chunk.contribution {
            self.pending_children.remove(child);
            self.contribution.add(contribution);
        }
        Ok(chunk.contribution.is_some())
    }

    /// Runs on the root.
    async fn collect_rows(mut self) -> JobResult<(Vec<Batch>, Vec<SpilledBlock>)> {
        let mut received = ReceivedRows::new(self.run, self.tree_count);
        while !self.pending_children.is_empty() {
            let rank = self.run.interpreter.rank;
            let offer = take_delivered_chunks(rank, self.channel.fork_clock());
            let chunks = tokio::select! {
                biased;
                payloads = offer, if rank.is_resumption => {
                    let decode_chunk = |payload| Ok(decode_message::<Chunk>(payload)?.rows);
                    payloads?.iter().map(|payload| decode_chunk(payload)).collect::<Result<_>>()?
                }
                chunk = self.receive_chunk() => vec![chunk?.1],
            };
            for chunk in chunks {
                received.add_rows(decode_rows(&chunk, self.run.fields.len())?).await?;
            }
        }
        self.check_contribution()?;
        Ok(received.finish())
    }

    /// Runs on the root, once all children have finished.
    fn check_contribution(&self) -> JobResult<()> {
        let (sender_count, expected_count) =
            (self.contribution.sender_count, self.run.senders.len());
        if sender_count != expected_count {
            return Err(Error::internal(format!(
                "{sender_count} of {expected_count} senders contributed"
            ))
            .into());
        }
        if self.contribution.is_truncated {
            return Err(self.run.meter.create_failure());
        }
        Ok(())
    }

    /// Returns the chunks that remain to be sent when all children have finished.
    async fn relay_rows(&mut self, parent: NodeId, own_rows: Batch) -> Result<Vec<Bytes>> {
        let last_batches = match self.is_streamed {
            true => self.forward_chunks(parent, own_rows).await?,
            false => self.merge_runs(parent, own_rows).await?,
        };
        self.encode_batches(last_batches).await
    }

    /// Sends merged keys as they become complete. Returns the rows that remain at the end.
    async fn merge_runs(&mut self, parent: NodeId, own_rows: Batch) -> Result<Vec<Batch>> {
        let keys = match self.combine {
            Combine::Top { keys, .. } => keys.clone(),
            other => list_ascending_keys(self.run.fields, count_sort_keys(other)),
        };
        let mut buffer = MergeBuffer::new(&keys, self.run.fields, self.pending_children.iter());
        buffer.push_run(self.channel.rank(), own_rows, true)?;
        let mut complete_rows = Vec::new();
        let mut reservation = self.run.interpreter.rank.local.reserve_memory(0)?;
        let mut unsent_chunk_count = 0;
        let mut arrived_chunks: BTreeMap<NodeId, VecDeque<(Bytes, bool)>> = BTreeMap::new();
        let mut arrived_bytes = 0;
        // The keys decide whose chunk is next, so the chunks that leave do not depend on arrival times,
        // and the message cache recognizes them in a later attempt.
        while let Some(child) = buffer.find_lagging_input() {
            // One output for one chunk of each child keeps chunks from shrinking toward the root.
            if unsent_chunk_count >= buffer.count_unfinished_inputs() && !complete_rows.is_empty() {
                self.send_batches(parent, std::mem::take(&mut complete_rows)).await?;
                unsent_chunk_count = 0;
            }
            // Every child gets its credit at once, because it may be holding up another tree.
            let (rows, is_last) = loop {
                if let Some(chunk) = arrived_chunks.entry(child).or_default().pop_front() {
                    break chunk;
                }
                let (sender, rows, is_last) = self.receive_chunk().await?;
                arrived_bytes += rows.len();
                reservation.resize(buffer.byte_count + arrived_bytes)?;
                arrived_chunks.entry(sender).or_default().push_back((rows, is_last));
            };
            arrived_bytes -= rows.len();
            buffer.push_run(child, decode_rows(&rows, self.run.fields.len())?, is_last)?;
            complete_rows.extend(buffer.take_complete_rows());
            reservation.resize(buffer.byte_count + arrived_bytes)?;
            unsent_chunk_count += 1;
        }
        complete_rows.extend(buffer.take_complete_rows());
        Ok(complete_rows)
    }

    /// Returns the rows that were not forwarded.
    async fn forward_chunks(&mut self, parent: NodeId, own_rows: Batch) -> Result<Vec<Batch>> {
        let may_forward = !self.pending_children.is_empty();
        let mut held_bytes =
            if may_forward { estimate_encoded_bytes(&own_rows) as usize } else { 0 };
        let mut held_rows = vec![own_rows];
        while !self.pending_children.is_empty() {
            if held_bytes >= COALESCED_BYTES {
                self.send_batches(parent, std::mem::take(&mut held_rows)).await?;
                held_bytes = 0;
            }
            match self.receive_chunk().await? {
                (_, rows, false) => self.send_chunk(parent, rows, false).await,
                (_, rows, _) => {
                    held_bytes += rows.len();
                    held_rows.push(decode_rows(&rows, self.run.fields.len())?);
                }
            }
        }
        Ok(held_rows)
    }

    async fn send_batches(&mut self, parent: NodeId, batches: Vec<Batch>) -> Result<()> {
        for rows in self.encode_batches(batches).await? {
            self.send_chunk(parent, rows, false).await;
        }
        Ok(())
    }

    /// Each of `batches` is combined and sorted already.
    async fn encode_batches(&mut self, mut batches: Vec<Batch>) -> Result<Vec<Bytes>> {
        batches.retain(|batch| !batch.is_empty());
        if batches.is_empty() || self.remaining_row_count == 0 || self.contribution.is_truncated {
            return Ok(Vec::new());
        }
        let (combine, fields) = (self.combine.clone(), self.run.fields.to_vec());
        // The trees may share their busiest link, which then carries the headers of all of them.
        let hop_count = self.count_hops().div_ceil(self.tree_count);
        let row_count = batches.iter().map(|batch| batch.row_count).sum();
        let max_row_count = self.remaining_row_count;
        self.remaining_row_count = max_row_count.saturating_sub(row_count);
        let chunks = self.run.interpreter.compute_rows(row_count, move |context| {
            let mut rows = match batches.as_slice() {
                [rows] => rows.clone(),
                _ => {
                    let rows = combine_batches(&combine, &fields, &batches, context)?;
                    sort_rows(rows, &fields, count_sort_keys(&combine), context)?
                }
            };
            if rows.row_count > max_row_count {
                rows = rows.slice(0..max_row_count);
            }
            Ok(encode_chunks(&rows, hop_count))
        });
        self.omit_chunks(chunks.await?).await
    }

    /// Removes the chunks that the root has from an earlier job. Only streamed ones reach it unchanged.
    async fn omit_chunks(&self, chunks: Vec<Bytes>) -> Result<Vec<Bytes>> {
        if !(self.is_streamed && self.run.interpreter.rank.is_resumption) || chunks.len() < 2 {
            return Ok(chunks);
        }
        let encode_payload =
            |rows: &Bytes| encode_message(&Chunk { rows: rows.clone(), contribution: None });
        omit_delivered_chunks(&self.channel, self.tree.root, chunks, encode_payload).await
    }

    async fn send_chunk(&mut self, parent: NodeId, mut rows: Bytes, is_last: bool) {
        self.sent_bytes += rows.len() as u64;
        let contribution = &mut self.contribution;
        contribution.is_truncated |= self.sent_bytes > self.byte_limit;
        if contribution.is_truncated {
            self.run.meter.record_merged_bytes(self.sent_bytes);
            rows.clear();
        }
        if parent != self.tree.root {
            self.flow_control.acquire_credit(&self.channel, parent, rows.len()).await;
        }
        if is_last || !rows.is_empty() {
            self.channel
                .send(parent, &Chunk { rows, contribution: is_last.then_some(*contribution) });
        }
    }
}
