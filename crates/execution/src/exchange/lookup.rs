//! The requester's side of a lookup: keeps the rows of a remote table that its own rows join with.
//!
//! While the table and the requester's keys are unchanged, only the home's announcement of the
//! table's version crosses the mesh.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{ColumnAllocator, Lookup};
use cutwise_collective::{Communicator, FlowControl};
use cutwise_expression::{ColumnId, Field};
use cutwise_job::JobResult;
use cutwise_metadata::SLICE_RETENTION;
use cutwise_operators::LocalContext;
use cutwise_runtime::compute_digest;
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_segment::{Part, PartRows};
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, NodeId, Result};
use futures::future::OptionFuture;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::chunks::{encode_rows, sort_rows};
use super::evaluate_keys;
use super::sizes::SizeMeter;
use super::slice::Slice;
use super::slice_history::open_history;
use super::slice_rows::SliceLayout;
use super::slice_server::{Announcement, SliceRequest, SliceResponse, SliceServer, Stamp};
use crate::interpreter::Interpreter;
use crate::stage::{Overflow, Pipeline, Stage, StageId, StageOutputs};

const TREE_CHANNEL: usize = 0;
const REQUEST_CHANNEL: usize = 1;
const RESPONSE_CHANNEL: usize = 2;
/// A query waits for the fetch of another only as long as its own would take: this long, and
/// `KEY_FETCH_TIME` for each missing key of each requester.
const MIN_FETCH_TIME: Duration = Duration::from_millis(250);
const KEY_FETCH_TIME: Duration = Duration::from_micros(20);
/// The keys of all requesters are divided into about this many requests, so that the first rows return
/// while later keys are still on their way. The home may scan its table for each.
const MAX_REQUEST_COUNT: usize = 8;
/// Bounds a request and its response, which flow control does not divide.
const MAX_REQUEST_KEY_COUNT: usize = 1 << 16;

/// A query works on its own copy of the slice, so it depends on no other query.
#[derive(Clone)]
struct CachedSlice {
    slice: Arc<Slice>,
    /// Is cancelled when the latest query that asked the home for rows has them, or has ended.
    fetch_end: Option<CancellationToken>,
}

/// A lookup whose announcement is on its way down the tree.
pub(crate) struct StartedLookup {
    home: NodeId,
    /// The home, unless the announcement names a replica.
    server_rank: NodeId,
    meter: Arc<SizeMeter>,
    /// Of the requests and of the responses.
    windows: [FlowControl; 2],
    /// The announcement, the rank that serves this one, and the logical arrival time.
    announcement: oneshot::Receiver<(Announcement, NodeId, u32)>,
    /// The home serves requests until this is dropped on every rank.
    _requesting: oneshot::Sender<()>,
}

impl Interpreter<'_> {
    /// Starts the part of a lookup that does not depend on the requesters' keys.
    pub fn start_lookup(
        &self,
        stage: StageId,
        lookup: &Lookup,
        communicator: &Communicator,
    ) -> Result<StartedLookup> {
        let tree = self.get_route(lookup.route)?.trees[0].0.clone();
        let home = tree.root;
        let meter = Arc::new(self.create_meter(stage, lookup.limit, lookup.requesters.len()));
        let server = self.find_served_rows(lookup, home).map(|context| {
            let is_committed = self.rank.id() != home || self.rank.is_snapshot_committed;
            Arc::new(SliceServer {
                scan: lookup.scan.clone(),
                scan_keys: lookup.scan_keys.clone(),
                layout: SliceLayout::new(lookup),
                context,
                meter: meter.clone(),
                history: is_committed.then(|| open_history(&self.rank.node, home, &lookup.scan)),
            })
        });
        let (announcement_sender, announcement) = oneshot::channel();
        let (requesting, requests_done) = oneshot::channel();
        if tree.contains(self.rank.id()) {
            self.start_service(relay_announcement(
                tree,
                server,
                communicator.detach_clock(),
                announcement_sender,
                requests_done,
            ))?;
        }
        Ok(StartedLookup {
            home,
            server_rank: home,
            meter,
            windows: Default::default(),
            announcement,
            _requesting: requesting,
        })
    }

    /// Returns a context with this rank's copy of the table, which on a replica is not pinned.
    fn find_served_rows(&self, lookup: &Lookup, home: NodeId) -> Option<LocalContext> {
        let (rank, table) = (self.rank, lookup.scan.table);
        if rank.id() == home {
            return Some(rank.local.clone());
        }
        if lookup.requesters.len() == 1 || !rank.catalog.get_candidates(home).contains(&rank.id()) {
            return None;
        }
        let snapshot = rank.node.store.get_local_snapshot(home, table)?;
        let is_corrupted = |part: &Part| matches!(&part.rows, PartRows::Segment(segment) if segment.is_corrupted());
        (!snapshot.parts.iter().any(is_corrupted)).then(|| LocalContext {
            rank: home,
            rank_name: rank.catalog.topology.get_name(home).into(),
            tables: [(table, Arc::new(snapshot))].into(),
            ..rank.local.clone()
        })
    }

    /// Returns the keys of the lookup's input. They are distinct if the input is large.
    async fn list_needed_keys(
        &self,
        stage: &Stage<'_>,
        lookup: &Lookup,
        inputs: StageOutputs,
    ) -> JobResult<Batch> {
        let input = self.run_pipeline(stage, inputs, Overflow::Defer).await?;
        let Some(pipeline) = input.deferred else {
            return Ok(match input.rows.row_count() {
                0 => Batch::default(),
                _ => evaluate_keys(&lookup.keys, &input.rows.fields, &input.rows.batch)?,
            });
        };
        let Pipeline { plan, relations } = Arc::unwrap_or_clone(pipeline);
        let mut columns = ColumnAllocator::start_above(&plan);
        let keys = lookup.keys.iter().map(|key| (columns.allocate_id(), key.clone())).collect();
        let pipeline = Pipeline { plan: plan.aggregate(keys, Vec::new()), relations };
        Ok(self.compute_pipeline(stage.id, pipeline, Overflow::Hold).await?.rows.batch)
    }

    /// Returns a slice of the pinned table that covers the keys of the lookup's input.
    pub async fn run_lookup(
        &self,
        stage: &Stage<'_>,
        lookup: &Lookup,
        mut started: StartedLookup,
        inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let needed_keys = self.list_needed_keys(stage, lookup, inputs).await?;
        if needed_keys.is_empty() {
            return Ok(Batch::empty(lookup.scan.columns.len()));
        }
        let empty_slice = Slice::new(lookup);
        let columns = Vec::from_iter(lookup.scan.columns.iter().map(|(column, _)| column));
        let definition =
            (self.rank.id(), started.home, lookup.scan.table, columns, &empty_slice.keys);
        let name = compute_digest(&encode_message(&definition));
        let cache = &self.rank.node.cache;
        let empty_entry = CachedSlice { slice: Arc::new(empty_slice), fetch_end: None };
        let read_entry =
            || cache.find_value(name).map_or(empty_entry.clone(), Arc::unwrap_or_clone);
        let write_entry = |entry: CachedSlice| {
            let byte_count = entry.slice.estimate_bytes();
            cache.insert_value(name, Arc::new(entry), byte_count, SLICE_RETENTION);
        };
        let fetch_end = CancellationToken::new();
        let _fetch_guard = fetch_end.drop_guard_ref();

        let mut slice = read_entry().slice;
        // One broadcast of the changed keys replaces a copy in each response. A single requester
        // saves nothing by that, and waits for the announcement only if it has no request.
        let has_other_requesters = lookup.requesters.len() > 1;
        let (mut announcement, mut needs_announcement) = (None, has_other_requesters);
        let mut may_wait = has_other_requesters;
        let mut is_current = false;
        loop {
            if needs_announcement && announcement.is_none() {
                let (received, server_rank, arrival_time) = (&mut started.announcement)
                    .await
                    .map_err(|_| Error::internal("a requester is not in the lookup's tree"))?;
                communicator.advance_clock(arrival_time);
                started.server_rank = server_rank;
                is_current = slice.apply_announcement(announcement.insert(received))?;
            }
            let (keys, known) = (needed_keys.clone(), slice.clone());
            let missing_keys = self
                .compute_rows(keys.row_count / 8, move |_| Ok(known.find_missing_keys(&keys)))
                .await?;
            if missing_keys.is_empty() && is_current {
                break;
            }
            if missing_keys.is_empty() && !std::mem::replace(&mut needs_announcement, true) {
                continue;
            }
            // Concurrent queries mostly miss the same rows of a fragment.
            if std::mem::take(&mut may_wait)
                && let Some((other_fetch, announcement)) =
                    read_entry().fetch_end.zip(announcement.as_ref())
            {
                let missing_count = if is_current { &missing_keys } else { &needed_keys }.row_count;
                let key_count = (missing_count * lookup.requesters.len()) as f64;
                let fetch_time = MIN_FETCH_TIME + KEY_FETCH_TIME.mul_f64(key_count);
                timeout(fetch_time, other_fetch.cancelled()).await.ok();
                slice = read_entry().slice;
                is_current = slice.apply_announcement(announcement)?;
                continue;
            }
            write_entry(CachedSlice { fetch_end: Some(fetch_end.clone()), ..read_entry() });
            let row_count = missing_keys.row_count + slice.rows.row_count / 8;
            let replies = self
                .fetch_rows(lookup, &mut started, slice.stamp, missing_keys, communicator)
                .await?;
            let has_lost_keys;
            (slice, has_lost_keys) = self
                .compute_rows(row_count, move |_| {
                    let has_lost_keys =
                        Arc::make_mut(&mut slice).apply_responses(&replies, is_current)?;
                    Ok((slice, has_lost_keys))
                })
                .await?;
            is_current = true;
            if !has_lost_keys {
                break;
            }
        }
        let rows = slice.rows.clone();
        let entry = read_entry();
        if slice.stamp.is_some() && !Arc::ptr_eq(&slice, &entry.slice) {
            write_entry(CachedSlice { slice, ..entry });
        }
        Ok(rows)
    }

    /// Requests the rows of `keys`, and the changes since `stamp`. Returns each request with its response.
    async fn fetch_rows(
        &self,
        lookup: &Lookup,
        started: &mut StartedLookup,
        mut stamp: Option<Stamp>,
        keys: Batch,
        communicator: &Communicator,
    ) -> JobResult<Vec<(SliceRequest, SliceResponse)>> {
        let max_count = MAX_REQUEST_COUNT.div_ceil(lookup.requesters.len());
        let fields = (0..).zip(&lookup.keys);
        let fields = Vec::from_iter(
            fields.map(|(id, key)| Field::new(ColumnId(id), key.get_type().clone())),
        );
        let encode_requests = self.compute_rows(keys.row_count, move |context| {
            let keys = sort_rows(keys, &fields, 1, context)?;
            let count = (keys.row_count / Lookup::MIN_REQUEST_KEY_COUNT).clamp(1, max_count);
            let count = count.max(keys.row_count.div_ceil(MAX_REQUEST_KEY_COUNT));
            let create_request = |index| {
                let [start, end] = [index, index + 1].map(|index| keys.row_count * index / count);
                SliceRequest { stamp: stamp.take(), keys: encode_rows(&keys.slice(start..end)) }
            };
            Ok(Vec::from_iter((0..count).map(create_request)))
        });
        let requests = encode_requests.await?;
        started.meter.add_routed_bytes(requests.iter().map(|request| request.keys.len()).sum())?;
        let (server, [request_window, response_window]) =
            (started.server_rank, &mut started.windows);
        let send_requests = async {
            let channel = communicator.open_channel(REQUEST_CHANNEL);
            for message in requests.iter().map(encode_message) {
                request_window.acquire_credit(&channel, server, message.len()).await;
                channel.send_bytes(server, message);
            }
            JobResult::Ok(())
        };
        let receive_responses = async {
            let (channel, mut responses) =
                (communicator.open_channel(RESPONSE_CHANNEL), Vec::new());
            let mut reservation = self.rank.local.reserve_memory(0)?;
            for _ in &requests {
                let message = channel.receive_bytes(server).await;
                reservation.grow(message.len())?;
                response_window.return_credit(&channel, server, message.len());
                responses.push(decode_message(&message)?);
            }
            JobResult::Ok(responses)
        };
        let ((), responses) = tokio::try_join!(biased; send_requests, receive_responses)?;
        Ok(requests.into_iter().zip(responses).collect())
    }
}

/// Passes the announcement down `tree`. The home then serves until every member is done, and a
/// replica of the same version serves its subtree, whose requests then avoid the home's links.
async fn relay_announcement(
    tree: Tree,
    server: Option<Arc<SliceServer>>,
    communicator: Communicator,
    announcement_sender: oneshot::Sender<(Announcement, NodeId, u32)>,
    requests_done: oneshot::Receiver<()>,
) -> JobResult<()> {
    let channel = communicator.open_channel(TREE_CHANNEL);
    let rank = communicator.rank();
    let create_announcement =
        |server: Arc<SliceServer>| run_compute(move || server.create_announcement());
    let own_announcement = OptionFuture::from(server.clone().map(create_announcement)).await;
    let (announcement, server_rank) = match tree.get_parent(rank) {
        None => (own_announcement.expect("the home has a server")?, rank),
        Some(parent) => {
            let (announcement, server_rank): (Announcement, _) = channel.receive(parent).await?;
            // A replica that is stale or unreadable leaves the requests to the home.
            let own_stamp = own_announcement.and_then(|result| result.ok()?.stamp);
            let is_current = own_stamp.is_some() && own_stamp == announcement.stamp;
            (announcement, if is_current { rank } else { server_rank })
        }
    };
    for child in tree.list_children(rank) {
        channel.send(child, &(&announcement, server_rank));
    }
    let stamp = announcement.stamp;
    // A rank without rows does not wait for the announcement.
    announcement_sender.send((announcement, server_rank, channel.get_logical_time())).ok();
    let wait_until_done = async {
        requests_done.await.ok();
        Ok(channel.reduce(&tree, (), |(), ()| {}).await.map(drop)?)
    };
    let Some(server) = server.filter(|_| server_rank == rank) else { return wait_until_done.await };
    let channels =
        (communicator.open_channel(REQUEST_CHANNEL), communicator.open_channel(RESPONSE_CHANNEL));
    tokio::select! {
        biased;
        result = wait_until_done => result,
        result = server.serve_requests(stamp, channels.0, channels.1) => result,
    }
}
