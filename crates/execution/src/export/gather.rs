//! Moves the rows of an export to its coordinator.
//!
//! Each sender writes its rows to a file, and lists their blocks. The coordinator requests those that
//! its store lacks, each with a path. So it bounds the bytes in transit, and knows the progress.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cutwise_algebra::{Combine, Exchange, ExchangeKind, Plan};
use cutwise_collective::Communicator;
use cutwise_job::{Failure, JobResult};
use cutwise_operators::Relation;
use cutwise_runtime::Digest;
use cutwise_topology::Route;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::paths::{PIECE_BYTES, Path, PathScheduler};
use super::store::RowCounts;
use super::{ExportStore, ResultStorage};
use crate::interpreter::Interpreter;
use crate::stage::{Overflow, Pipeline, SpilledBlock, Stage, StageId, StageOutput, StageOutputs};

const MANIFEST_CHANNEL: usize = 0;
const REQUEST_CHANNEL: usize = 1;
const PIECE_CHANNEL: usize = 2;
const END_CHANNEL: usize = 3;

/// All blocks of one sender.
#[derive(Serialize, Deserialize)]
struct Manifest {
    host: NodeId,
    blocks: Vec<ListedBlock>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ListedBlock {
    digest: Digest,
    row_count: usize,
    byte_count: usize,
}

#[derive(Serialize, Deserialize)]
struct Request {
    /// The index in the sender's manifest.
    block_index: usize,
    /// Is unique in the exchange.
    number: usize,
    /// The ranks that the block passes, last first.
    waypoints: Vec<NodeId>,
}

/// The pieces of a block take one path, so they arrive in order.
#[derive(Serialize, Deserialize)]
struct Piece {
    request_number: usize,
    waypoints: Vec<NodeId>,
    bytes: Bytes,
}

/// Whether an export pulls the rows of `exchange`, which it does if they go to the `coordinator` and
/// relays would merge few of them.
pub fn is_gather(exchange: &Exchange, routes: &[Route], coordinator: NodeId) -> bool {
    let is_unmerged = exchange.limit.expected_bytes <= 2 * exchange.limit.merged_bytes;
    match &exchange.kind {
        ExchangeKind::Reduce { route, combine, is_streamed } => {
            let tree = routes.get(*route).and_then(|route| route.trees.first());
            tree.is_some_and(|(tree, _)| tree.root == coordinator)
                && match combine {
                    Combine::Concatenate => true,
                    Combine::Merge { key_count: 0, .. } => false,
                    Combine::Merge { .. } | Combine::Top { .. } => *is_streamed || is_unmerged,
                }
        }
        ExchangeKind::Shuffle(shuffle) => {
            shuffle.partitions.receivers == NodeSet::single(coordinator)
        }
        _ => false,
    }
}

impl Interpreter<'_> {
    pub fn is_pulled(&self, stage: &Stage<'_>, exchange: &Exchange) -> bool {
        // A stage with a `broadcast_route` has output on every rank.
        self.program.result_storage.is_export()
            && stage.broadcast_route.is_none()
            && !self.is_recursive
            && is_gather(exchange, &self.routes, self.rank.control_tree.root)
    }

    /// Returns what the `exchange` would, which [`Self::is_pulled`].
    pub async fn pull_rows(
        &self,
        stage: &Stage<'_>,
        exchange: &Exchange,
        inputs: StageOutputs,
        channel: &Communicator,
    ) -> JobResult<StageOutput> {
        let (tree, end_channel) = (&self.rank.control_tree, channel.open_channel(END_CHANNEL));
        let output = StageOutput::from(Relation::empty(stage.root.get_fields()));
        if self.rank.id() != tree.root {
            return tokio::select! {
                biased;
                end = end_channel.broadcast_bytes(tree, None) => Ok(end.map(|_| output)?),
                error = forward_pieces(channel) => error,
                error = self.serve_blocks(stage, exchange, inputs, channel) => error,
            };
        }
        let (own_blocks, mut blocks) = futures::try_join!(
            self.compute_blocks(stage, inputs),
            self.receive_blocks(stage.id, &exchange.senders, channel)
        )?;
        end_channel.broadcast_bytes(tree, Some(Bytes::new())).await?;
        blocks.extend_from_slice(own_blocks.list_blocks());
        let output = self.add_spilled_blocks(stage.id, &exchange.kind, output, blocks).await?;
        let ExchangeKind::Reduce { combine: Combine::Top { keys, limit }, .. } = &exchange.kind
        else {
            return Ok(output);
        };
        let (id, fields) = (stage.id.to_output_id(), output.rows.fields.clone());
        let plan = Plan::Reference { id, fields }.sort(keys.clone(), 0, Some(*limit));
        let pipeline = Pipeline::bind_inputs(plan, &[(stage.id, output)].into());
        let output = self.compute_pipeline(stage.id, pipeline, Overflow::Defer).await?;
        Ok(output.defer_spilled_rows(stage.id))
    }

    /// Returns only an error.
    async fn serve_blocks<T>(
        &self,
        stage: &Stage<'_>,
        exchange: &Exchange,
        inputs: StageOutputs,
        channel: &Communicator,
    ) -> JobResult<T> {
        let (root, own_blocks) =
            (self.rank.control_tree.root, self.compute_blocks(stage, inputs).await?);
        let blocks = own_blocks.list_blocks();
        if exchange.senders.contains(self.rank.id()) {
            let list_block = |SpilledBlock { header, .. }: &SpilledBlock| ListedBlock {
                digest: header.digest,
                row_count: header.row_count,
                byte_count: header.byte_count,
            };
            let manifest = Manifest {
                host: self.rank.node.id,
                blocks: blocks.iter().map(list_block).collect(),
            };
            channel.open_channel(MANIFEST_CHANNEL).send(root, &manifest);
        }
        let [requests, pieces] =
            [REQUEST_CHANNEL, PIECE_CHANNEL].map(|label| channel.open_channel(label));
        loop {
            let Request { block_index, number, waypoints } = requests.receive(root).await?;
            let block = blocks.get(block_index).cloned().ok_or_else(|| {
                Error::internal(format!("block {block_index} of {} is requested", blocks.len()))
            })?;
            let mut bytes =
                Bytes::from(self.compute_rows(usize::MAX, move |_| block.read_bytes()).await?);
            while !bytes.is_empty() {
                let bytes = bytes.split_to(bytes.len().min(PIECE_BYTES));
                send_piece(
                    Piece { request_number: number, waypoints: waypoints.clone(), bytes },
                    &pieces,
                )?;
            }
        }
    }

    /// Runs on the coordinator. Returns the blocks of all other `senders`.
    async fn receive_blocks(
        &self,
        stage: StageId,
        senders: &NodeSet,
        channel: &Communicator,
    ) -> JobResult<Vec<SpilledBlock>> {
        let (rank, store) = (self.rank, self.find_export_store()?);
        let list_blocks = || {
            let store = store.clone();
            self.compute_rows(usize::MAX, move |_| Ok(store.list_blocks()))
        };
        let earlier_blocks = list_blocks().await?;
        let [manifests, requests, pieces] = [MANIFEST_CHANNEL, REQUEST_CHANNEL, PIECE_CHANNEL]
            .map(|label| channel.open_channel(label));
        let mut transfer = Transfer {
            unlisted_senders: senders.difference(&NodeSet::single(rank.id())),
            paths: PathScheduler::new(
                &rank.catalog.topology,
                rank.id(),
                rank.control_tree.list_members(),
            ),
            listed_blocks: Vec::new(),
            queues: BTreeMap::new(),
            requested_blocks: BTreeMap::new(),
            request_count: 0,
            row_counts: RowCounts::default(),
        };
        while !(transfer.unlisted_senders.is_empty() && transfer.requested_blocks.is_empty()) {
            tokio::select! {
                biased;
                manifest = manifests.receive_any::<Manifest>() => {
                    let (sender, manifest) = manifest?;
                    transfer.add_manifest(sender, manifest, &earlier_blocks)?;
                    self.check_disk_space(transfer.queues.values().map(|queue| queue.byte_count).sum())?;
                }
                piece = pieces.receive_any::<Piece>() => {
                    let Some((bytes, row_count)) = transfer.add_piece(piece?.1)? else { continue };
                    let store = store.clone();
                    self.compute_rows(usize::MAX, move |context| store.add_block(&bytes, row_count, context)).await?;
                }
            }
            let link_state = rank.node.mesh.get_link_state();
            while let Some((sender, request)) =
                transfer.create_request(|first, second| link_state.is_link_up(first, second))
            {
                requests.send(sender, &request);
            }
            if transfer.unlisted_senders.is_empty() {
                store.report_rows(self.program.attempt_id, stage, transfer.row_counts);
            }
        }
        let blocks = list_blocks().await?;
        let find_block = |digest: &Digest| {
            let block = blocks.get(digest).cloned();
            block.ok_or_else(|| Error::corrupted("a received block lacks its listed digest").into())
        };
        transfer.listed_blocks.iter().map(find_block).collect()
    }

    fn find_export_store(&self) -> JobResult<Arc<ExportStore>> {
        match self.program.result_storage {
            // The store is gone if the query was cancelled.
            ResultStorage::Export { id } => self.executor.export_stores.find_store(id),
            _ => None,
        }
        .ok_or(Failure::DISCONNECTED)
    }

    /// Fails before a long transfer of `byte_count` bytes, if it could only fill the disk.
    fn check_disk_space(&self, byte_count: usize) -> Result<()> {
        let available_bytes = self.rank.local.resources.spill_storage.get_available_bytes();
        if byte_count as u64 <= available_bytes {
            return Ok(());
        }
        let message = format!(
            "the result needs at least {byte_count} more bytes on the disk of node {}, which has \
             {available_bytes} for temporary files",
            self.rank.local.rank_name
        );
        Err(Error::new(SqlState::DISK_FULL, message))
    }
}

/// Returns only an error.
async fn forward_pieces<T>(channel: &Communicator) -> JobResult<T> {
    let pieces = channel.open_channel(PIECE_CHANNEL);
    loop {
        send_piece(pieces.receive_any().await?.1, &pieces)?;
    }
}

fn send_piece(mut piece: Piece, channel: &Communicator) -> Result<()> {
    let waypoint = piece.waypoints.pop();
    channel.send(waypoint.ok_or_else(|| Error::internal("a piece has no waypoint"))?, &piece);
    Ok(())
}

/// The coordinator's state of one exchange. Performs no I/O.
struct Transfer<'a> {
    /// Invariant: `listed_blocks` has the blocks of a sender exactly once if and only if it has left this set.
    unlisted_senders: NodeSet,
    listed_blocks: Vec<Digest>,
    paths: PathScheduler<'a>,
    queues: BTreeMap<NodeId, BlockQueue>,
    /// By the number of the request, with the bytes that have arrived.
    requested_blocks: BTreeMap<usize, (ListedBlock, Path, Vec<u8>)>,
    request_count: usize,
    row_counts: RowCounts,
}

/// The blocks of one sender that remain to be requested, with their indexes.
struct BlockQueue {
    host: NodeId,
    blocks: VecDeque<(usize, ListedBlock)>,
    byte_count: usize,
}

impl Transfer<'_> {
    fn add_manifest(
        &mut self,
        sender: NodeId,
        Manifest { host, blocks }: Manifest,
        earlier_blocks: &BTreeMap<Digest, SpilledBlock>,
    ) -> Result<()> {
        if !self.unlisted_senders.contains(sender) {
            return Err(Error::internal(format!("node {} sent a manifest out of turn", sender.0)));
        }
        self.unlisted_senders.remove(sender);
        if host != sender {
            self.paths.relays.remove(sender);
        }
        let mut queue = BlockQueue { host, blocks: VecDeque::new(), byte_count: 0 };
        for (index, block) in blocks.into_iter().enumerate() {
            self.listed_blocks.push(block.digest);
            self.row_counts.listed += block.row_count as u64;
            if earlier_blocks.contains_key(&block.digest) {
                self.row_counts.received += block.row_count as u64;
            } else {
                queue.blocks.push_back((index, block));
                queue.byte_count += block.byte_count;
            }
        }
        self.queues.insert(sender, queue);
        Ok(())
    }

    fn create_request(
        &mut self,
        is_link_up: impl Fn(NodeId, NodeId) -> bool,
    ) -> Option<(NodeId, Request)> {
        let hosts =
            self.queues.iter().map(|(&sender, queue)| (sender, queue.host, queue.byte_count));
        let (sender, path) = self.paths.choose_sender(hosts, is_link_up)?;
        let queue = self.queues.get_mut(&sender)?;
        let (block_index, block) = queue.blocks.pop_front()?;
        queue.byte_count -= block.byte_count;
        self.paths.record_request(&path, block.byte_count);
        self.request_count += 1;
        let waypoints = self.paths.list_waypoints(&path);
        self.requested_blocks.insert(self.request_count, (block, path, Vec::new()));
        Some((sender, Request { block_index, number: self.request_count, waypoints }))
    }

    /// Returns the bytes and the row count of the block that `piece` completes.
    fn add_piece(&mut self, piece: Piece) -> Result<Option<(Vec<u8>, usize)>> {
        let number = piece.request_number;
        let (block, path, bytes) = (self.requested_blocks.get_mut(&number))
            .ok_or_else(|| Error::internal(format!("request {number} is not outstanding")))?;
        bytes.extend_from_slice(&piece.bytes);
        if bytes.len() < block.byte_count {
            return Ok(None);
        }
        self.paths.record_arrival(path, block.byte_count);
        self.row_counts.received += block.row_count as u64;
        Ok(self.requested_blocks.remove(&number).map(|(block, _, bytes)| (bytes, block.row_count)))
    }
}
