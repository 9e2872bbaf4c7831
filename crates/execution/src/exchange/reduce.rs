//! Moves rows up packed trees, combining them at every hop.
//!
//! Rows travel in chunks, and a relay forwards a key as soon as all its inputs have passed it, so a
//! hop adds one chunk of delay. The last chunk on a link accounts for the senders behind it.

use bytes::Bytes;
use cutwise_algebra::Combine;
use cutwise_collective::Communicator;
use cutwise_operators::combine_batches;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_topology::{Route, Tree};
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, hash_rows, mix_bits};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::Stage;
use super::chunks::{
    decode_rows, encode_chunks, estimate_encoded_bytes, sort_rows, split_by_weight,
};
use super::merge_buffer::MergeBuffer;
use crate::job::{ExchangeSize, JobResult};

const HASH_RANGE: usize = 1 << 16;
/// Fewer rows than this wait for the children's rows and share a message with them.
const COALESCED_ROW_COUNT: usize = 100;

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
    size: ExchangeSize,
    /// Whether a rank stopped sending because it reached the byte limit.
    is_truncated: bool,
}

impl Contribution {
    fn add(&mut self, other: Self) {
        self.sender_count += other.sender_count;
        self.size.add(other.size);
        self.is_truncated |= other.is_truncated;
    }
}

impl Stage<'_> {
    /// Returns all senders' rows, combined, on the root of `route`, and no rows elsewhere.
    pub(super) async fn reduce(
        &self,
        rows: Batch,
        route: &Route,
        combine: &Combine,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let rank = communicator.rank();
        let is_root = rank == route.trees[0].0.root;
        let rows = if matches!(combine, Combine::Concatenate) || is_root || rows.row_count < 2 {
            rows
        } else {
            self.combine_batches(combine, vec![rows]).await?
        };
        let byte_count = estimate_encoded_bytes(&rows);
        let contribution = Contribution {
            sender_count: usize::from(self.senders.contains(rank)),
            size: ExchangeSize {
                row_count: rows.row_count as u64,
                byte_count,
                max_link_bytes: byte_count,
            },
            is_truncated: !is_root && byte_count > self.byte_limit,
        };
        // Rows from a single sender meet no others on the way.
        let relay_combine = if self.senders.len() == 1 { &Combine::Concatenate } else { combine };
        let limits = split_by_weight(route, self.byte_limit.min(1 << 48) as usize, 0);
        let stripes =
            route.trees.iter().zip(limits).enumerate().map(|(index, ((tree, _), limit))| Stripe {
                stage: self,
                tree,
                combine: relay_combine,
                channel: communicator.open_channel(index),
                pending_children: tree.list_children(rank).into_iter().collect(),
                contribution,
                sent_bytes: 0,
                byte_limit: limit.len() as u64,
            });
        let stripes: Vec<Stripe> = stripes.collect();
        if is_root {
            let mut batches =
                try_join_all(stripes.into_iter().map(Stripe::collect_rows).collect::<Vec<_>>())
                    .await?
                    .concat();
            if is_fault_planted(PlantedFault::DuplicatePartial) {
                batches.extend(batches.first().cloned());
            }
            if is_fault_planted(PlantedFault::DroppedPartial) {
                batches.pop();
            }
            batches.push(rows);
            return Ok(self.combine_batches(combine, batches).await?);
        }
        let rows = if contribution.is_truncated { Batch::empty(self.fields.len()) } else { rows };
        let shares = self.split_rows(rows, route, relay_combine, rank).await?;
        let (leaves, relays): (Vec<_>, Vec<_>) = stripes
            .into_iter()
            .zip(shares)
            .partition(|(stripe, _)| stripe.pending_children.is_empty());
        let groups = relays.into_iter().map(|relay| vec![relay]).chain([leaves]);
        try_join_all(groups.map(relay_stripes).collect::<Vec<_>>()).await?;
        Ok(Batch::empty(self.fields.len()))
    }

    /// Returns each tree's share of `rows`, sorted. Rows that may merge take the same tree.
    async fn split_rows(
        &self,
        rows: Batch,
        route: &Route,
        combine: &Combine,
        rank: NodeId,
    ) -> Result<Vec<Batch>> {
        let merge_key_count =
            if let Combine::Merge { key_count, .. } = combine { Some(*key_count) } else { None };
        let ranges = match merge_key_count {
            Some(_) => split_by_weight(route, HASH_RANGE, 0),
            None => split_by_weight(route, rows.row_count, mix_bits(rank.0.into())),
        };
        let fields = self.fields.to_vec();
        self.interpreter
            .compute_rows(rows.row_count, move |context| {
                let rows = sort_rows(rows, &fields, merge_key_count.unwrap_or(1), context)?;
                if ranges.len() == 1 {
                    return Ok(vec![rows]);
                }
                let Some(key_count) = merge_key_count else {
                    return Ok(ranges.into_iter().map(|range| rows.slice(range)).collect());
                };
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

/// Sends the last chunks of `stripes` interleaved. If one stripe waited for another on a shared
/// link, the other links of its tree would be idle meanwhile.
async fn relay_stripes(mut stripes: Vec<(Stripe<'_>, Batch)>) -> Result<()> {
    let mut queue = Vec::new();
    for (index, (stripe, rows)) in stripes.iter_mut().enumerate() {
        let Some(parent) = stripe.tree.get_parent(stripe.channel.rank()) else { continue };
        let chunks = stripe.relay_rows(parent, std::mem::take(rows)).await?;
        let chunk_count = chunks.len() as f64;
        queue.extend(
            (1..)
                .zip(chunks)
                .map(|(number, rows)| (f64::from(number) / chunk_count, index, parent, rows)),
        );
    }
    queue.sort_by(|left, right| left.0.total_cmp(&right.0));
    for (progress, index, parent, rows) in queue {
        stripes[index].0.send_chunk(parent, rows, progress == 1.0);
    }
    Ok(())
}

/// A rank's part in one tree of a reduction.
struct Stripe<'a> {
    stage: &'a Stage<'a>,
    tree: &'a Tree,
    combine: &'a Combine,
    channel: Communicator,
    /// Invariant: `contribution` includes a child exactly once if and only if it has left this set.
    pending_children: NodeSet,
    contribution: Contribution,
    sent_bytes: u64,
    byte_limit: u64,
}

impl Stripe<'_> {
    /// Returns the next chunk's sender and rows, and whether it is that sender's last.
    async fn receive_chunk(&mut self) -> Result<(NodeId, Bytes, bool)> {
        let (child, chunk) = self.channel.receive_any::<Chunk>().await?;
        if !self.pending_children.contains(child) {
            return Err(Error::internal(format!("node {} sent a chunk out of turn", child.0)));
        }
        if let Some(contribution) = chunk.contribution {
            self.pending_children.remove(child);
            self.contribution.add(contribution);
        }
        Ok((child, chunk.rows, chunk.contribution.is_some()))
    }

    /// Runs on the root.
    async fn collect_rows(mut self) -> JobResult<Vec<Batch>> {
        let mut reservation =
            self.stage.interpreter.rank.local.resources.memory.create_reservation();
        let mut batches = Vec::new();
        while !self.pending_children.is_empty() {
            let rows = decode_rows(&self.receive_chunk().await?.1, self.stage.fields.len())?;
            reservation.grow(rows.estimate_bytes())?;
            batches.push(rows);
        }
        let (sender_count, expected_count) =
            (self.contribution.sender_count, self.stage.senders.len());
        if sender_count != expected_count {
            return Err(Error::internal(format!(
                "{sender_count} of {expected_count} senders contributed"
            ))
            .into());
        }
        if self.contribution.is_truncated {
            return Err(self.stage.create_oversize_failure(self.contribution.size));
        }
        Ok(batches)
    }

    /// Returns the chunks that remain to be sent when all children have finished: at least one.
    async fn relay_rows(&mut self, parent: NodeId, own_rows: Batch) -> Result<Vec<Bytes>> {
        let last_batches = match self.combine {
            Combine::Merge { key_count, .. } => {
                self.merge_runs(parent, own_rows, *key_count).await?
            }
            Combine::Concatenate => self.forward_chunks(parent, own_rows, true).await?,
            Combine::Top { .. } => self.forward_chunks(parent, own_rows, false).await?,
        };
        let mut chunks = self.encode_batches(last_batches).await?;
        chunks.resize(chunks.len().max(1), Bytes::new());
        Ok(chunks)
    }

    /// Sends merged keys as they become complete. Returns the rows that remain at the end.
    async fn merge_runs(
        &mut self,
        parent: NodeId,
        own_rows: Batch,
        key_count: usize,
    ) -> Result<Vec<Batch>> {
        let mut buffer = MergeBuffer::new(key_count, self.pending_children.iter());
        buffer.push_run(self.channel.rank(), own_rows, true);
        let mut complete_rows = Vec::new();
        let mut unsent_chunk_count = 0;
        while !self.pending_children.is_empty() {
            // One output for one chunk of each child keeps chunks from shrinking toward the root.
            if unsent_chunk_count >= self.pending_children.len() && !complete_rows.is_empty() {
                self.send_batches(parent, std::mem::take(&mut complete_rows)).await?;
                unsent_chunk_count = 0;
            }
            let (child, rows, is_last) = self.receive_chunk().await?;
            buffer.push_run(child, decode_rows(&rows, self.stage.fields.len())?, is_last);
            complete_rows.extend(buffer.take_complete_rows());
            unsent_chunk_count += 1;
        }
        complete_rows.extend(buffer.take_complete_rows());
        Ok(complete_rows)
    }

    /// Returns the rows that were not forwarded: all of them, unless `is_streaming`.
    async fn forward_chunks(
        &mut self,
        parent: NodeId,
        own_rows: Batch,
        is_streaming: bool,
    ) -> Result<Vec<Batch>> {
        let mut held_rows = vec![own_rows];
        if is_streaming
            && held_rows[0].row_count > COALESCED_ROW_COUNT
            && !self.pending_children.is_empty()
        {
            self.send_batches(parent, std::mem::take(&mut held_rows)).await?;
        }
        while !self.pending_children.is_empty() {
            match self.receive_chunk().await? {
                (_, rows, false) if is_streaming => self.send_chunk(parent, rows, false),
                (_, rows, _) => held_rows.push(decode_rows(&rows, self.stage.fields.len())?),
            }
        }
        Ok(held_rows)
    }

    async fn send_batches(&mut self, parent: NodeId, batches: Vec<Batch>) -> Result<()> {
        self.encode_batches(batches)
            .await?
            .into_iter()
            .for_each(|rows| self.send_chunk(parent, rows, false));
        Ok(())
    }

    /// Each of `batches` is combined and sorted already.
    async fn encode_batches(&self, mut batches: Vec<Batch>) -> Result<Vec<Bytes>> {
        batches.retain(|batch| !batch.is_empty());
        if batches.is_empty() || self.contribution.is_truncated {
            return Ok(Vec::new());
        }
        let (combine, fields) = (self.combine.clone(), self.stage.fields.to_vec());
        let row_count = batches.iter().map(|batch| batch.row_count).sum();
        self.stage
            .interpreter
            .compute_rows(row_count, move |context| {
                if let [rows] = batches.as_slice() {
                    return Ok(encode_chunks(rows));
                }
                let key_count =
                    if let Combine::Merge { key_count, .. } = combine { key_count } else { 1 };
                let rows = combine_batches(&combine, &fields, &batches, context)?;
                Ok(encode_chunks(&sort_rows(rows, &fields, key_count, context)?))
            })
            .await
    }

    fn send_chunk(&mut self, parent: NodeId, mut rows: Bytes, is_last: bool) {
        self.sent_bytes += rows.len() as u64;
        let contribution = &mut self.contribution;
        contribution.size.max_link_bytes = contribution.size.max_link_bytes.max(self.sent_bytes);
        contribution.is_truncated |= self.sent_bytes > self.byte_limit;
        if contribution.is_truncated {
            rows.clear();
        }
        if is_last || !rows.is_empty() {
            self.channel
                .send(parent, &Chunk { rows, contribution: is_last.then_some(*contribution) });
        }
    }
}
