//! The requester's side of a lookup: keeps the rows of a remote table that its own rows join with.
//!
//! While the table and the requester's keys are unchanged, only the home's announcement of the
//! table's version crosses the mesh.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{ColumnAllocator, Lookup};
use cutwise_collective::Communicator;
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_job::{JobResult, compute_digest};
use cutwise_runtime::{encode_message, run_compute};
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, NodeId, Result, Value};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::chunks::{decode_rows, encode_rows};
use super::evaluate_keys;
use super::sizes::SizeMeter;
use super::slice_history::open_history;
use super::slice_rows::SliceLayout;
use super::slice_server::{Announcement, SliceRequest, SliceResponse, SliceServer, Stamp};
use crate::interpreter::Interpreter;
use crate::stage::{Overflow, Pipeline, Stage, StageId, StageOutputs};

const TREE_CHANNEL: usize = 0;
const REQUEST_CHANNEL: usize = 1;
const RESPONSE_CHANNEL: usize = 2;
const SLICE_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// A query waits for the fetch of another only as long as its own would take: this long, and
/// `KEY_FETCH_TIME` for each missing key of each requester.
const MIN_FETCH_TIME: Duration = Duration::from_millis(250);
const KEY_FETCH_TIME: Duration = Duration::from_micros(20);

type KeySet = HashSet<Value, foldhash::fast::FixedState>;

/// A query works on its own copy of the slice, so it depends on no other query.
#[derive(Clone)]
struct CachedSlice {
    slice: Arc<Slice>,
    /// Is cancelled when the latest query that asked the home for rows has them, or has ended.
    fetch_end: Option<CancellationToken>,
}

/// Invariant: `rows` are exactly the rows of version `stamp` whose key is in `covered_keys`.
#[derive(Clone)]
struct Slice {
    fields: Vec<Field>,
    keys: Vec<Expr>,
    layout: SliceLayout,
    stamp: Option<Stamp>,
    covered_keys: KeySet,
    rows: Batch,
}

/// A lookup whose announcement is on its way down the tree.
pub(crate) struct StartedLookup {
    home: NodeId,
    meter: Arc<SizeMeter>,
    /// The announcement and its logical arrival time.
    announcement: oneshot::Receiver<(Announcement, u32)>,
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
        let server = (self.rank.id() == home).then(|| {
            let history = open_history(&self.rank.node, home, &lookup.scan);
            Arc::new(SliceServer {
                scan: lookup.scan.clone(),
                scan_keys: lookup.scan_keys.clone(),
                layout: SliceLayout::new(lookup),
                context: self.rank.local.clone(),
                meter: meter.clone(),
                history: self.rank.is_snapshot_committed.then_some(history),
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
        Ok(StartedLookup { home, meter, announcement, _requesting: requesting })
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
        let (announcement, arrival_time) = (&mut started.announcement)
            .await
            .map_err(|_| Error::internal("a requester is not in the lookup's tree"))?;
        communicator.advance_clock(arrival_time);
        let cache = &self.rank.node.cache;
        let empty_entry = CachedSlice { slice: Arc::new(empty_slice), fetch_end: None };
        let read_entry =
            || cache.find_value(name).map_or(empty_entry.clone(), Arc::unwrap_or_clone);
        let write_entry = |entry: CachedSlice| {
            let Slice { rows, covered_keys, .. } = &*entry.slice;
            let byte_count = rows.estimate_bytes() + covered_keys.capacity() * size_of::<Value>();
            cache.insert_value(name, Arc::new(entry), byte_count, SLICE_RETENTION);
        };
        let fetch_end = CancellationToken::new();
        let _fetch_guard = fetch_end.drop_guard_ref();

        let mut slice = read_entry().slice;
        let mut is_current = slice.apply_announcement(&announcement)?;
        let mut may_wait = true;
        loop {
            let (keys, known) = (needed_keys.clone(), slice.clone());
            let missing_keys = self
                .compute_rows(keys.row_count / 8, move |_| Ok(known.find_missing_keys(&keys)))
                .await?;
            if missing_keys.is_empty() && is_current {
                break;
            }
            // Concurrent queries mostly miss the same rows.
            if std::mem::take(&mut may_wait)
                && let Some(other_fetch) = read_entry().fetch_end
            {
                let missing_count = if is_current { &missing_keys } else { &needed_keys }.row_count;
                let key_count = (missing_count * lookup.requesters.len()) as f64;
                let fetch_time = MIN_FETCH_TIME + KEY_FETCH_TIME.mul_f64(key_count);
                timeout(fetch_time, other_fetch.cancelled()).await.ok();
                slice = read_entry().slice;
                is_current = slice.apply_announcement(&announcement)?;
                continue;
            }
            write_entry(CachedSlice { fetch_end: Some(fetch_end.clone()), ..read_entry() });
            let request = SliceRequest { stamp: slice.stamp, keys: encode_rows(&missing_keys) };
            started.meter.add_routed_bytes(request.keys.len())?;
            communicator.open_channel(REQUEST_CHANNEL).send(started.home, &request);
            let response =
                communicator.open_channel(RESPONSE_CHANNEL).receive(started.home).await?;
            slice = self
                .compute_rows(missing_keys.row_count + slice.rows.row_count / 8, move |_| {
                    Arc::make_mut(&mut slice).apply_response(&request, &response).map(|()| slice)
                })
                .await?;
            is_current = true;
        }
        let rows = slice.rows.clone();
        let entry = read_entry();
        if slice.stamp.is_some() && !Arc::ptr_eq(&slice, &entry.slice) {
            write_entry(CachedSlice { slice, ..entry });
        }
        Ok(rows)
    }
}

/// Passes the announcement down `tree`. The home then serves until every member is done.
async fn relay_announcement(
    tree: Tree,
    server: Option<Arc<SliceServer>>,
    communicator: Communicator,
    announcement_sender: oneshot::Sender<(Announcement, u32)>,
    requests_done: oneshot::Receiver<()>,
) -> JobResult<()> {
    let channel = communicator.open_channel(TREE_CHANNEL);
    let announcement = match server.clone() {
        Some(server) => Some(run_compute(move || server.create_announcement()).await?),
        None => None,
    };
    let announcement = channel.broadcast(&tree, announcement).await?;
    let stamp = announcement.stamp;
    // A rank without rows does not wait for the announcement.
    announcement_sender.send((announcement, channel.get_logical_time())).ok();
    let wait_until_done = async {
        requests_done.await.ok();
        Ok(channel.reduce(&tree, (), |(), ()| {}).await.map(drop)?)
    };
    let Some(server) = server else { return wait_until_done.await };
    let channels =
        (communicator.open_channel(REQUEST_CHANNEL), communicator.open_channel(RESPONSE_CHANNEL));
    tokio::select! {
        biased;
        result = wait_until_done => result,
        result = server.serve_requests(stamp, channels.0, channels.1) => result,
    }
}

/// Returns a value for each row of `keys`, equal for keys that are equal in SQL.
fn iterate_key_forms(keys: &Batch) -> impl Iterator<Item = Value> {
    (0..keys.row_count).map(|row| match keys.columns.as_slice() {
        [column] => column.get_value(row).to_key(),
        columns => {
            Value::Array(columns.iter().map(|column| column.get_value(row).to_key()).collect())
        }
    })
}

impl Slice {
    fn new(lookup: &Lookup) -> Self {
        let renamed_fields: BTreeMap<ColumnId, Field> = (0..)
            .zip(&lookup.scan.columns)
            .map(|(position, (_, field))| {
                (field.id, Field::new(ColumnId(position), field.data_type.clone()))
            })
            .collect();
        let rename_key = |key: &Expr| {
            key.clone().substitute_columns(&|id| renamed_fields.get(&id).map(Field::to_expr))
        };
        Self {
            fields: lookup
                .scan
                .columns
                .iter()
                .map(|(_, field)| renamed_fields[&field.id].clone())
                .collect(),
            keys: lookup.scan_keys.iter().map(rename_key).collect(),
            layout: SliceLayout::new(lookup),
            stamp: None,
            covered_keys: KeySet::default(),
            rows: Batch::empty(lookup.scan.columns.len()),
        }
    }

    /// Returns the distinct rows of `keys` that the slice does not cover.
    fn find_missing_keys(&self, keys: &Batch) -> Batch {
        let mut seen_keys = KeySet::default();
        let is_missing = |key| !self.covered_keys.contains(&key) && seen_keys.insert(key);
        keys.filter(&Vec::from_iter(iterate_key_forms(keys).map(is_missing)))
    }

    /// Returns whether the announcement was enough to bring the slice to the announced version.
    fn apply_announcement(self: &mut Arc<Self>, announcement: &Announcement) -> Result<bool> {
        if let Some((previous_stamp, changed_keys)) = &announcement.changes
            && self.stamp == Some(*previous_stamp)
        {
            let slice = Arc::make_mut(self);
            slice.remove_keys(changed_keys)?;
            slice.stamp = announcement.stamp;
        }
        Ok(self.stamp.is_some() && self.stamp == announcement.stamp)
    }

    fn apply_response(&mut self, request: &SliceRequest, response: &SliceResponse) -> Result<()> {
        let requested_keys = decode_rows(&request.keys, self.keys.len())?;
        let rows = self.layout.decode_rows(&response.rows, &requested_keys)?;
        match &response.changed_keys {
            Some(changed_keys) => self.remove_keys(changed_keys)?,
            None => self.clear(),
        }
        self.rows = Batch::concatenate(self.fields.len(), &[&self.rows, &rows]);
        self.covered_keys.extend(iterate_key_forms(&requested_keys));
        self.stamp = response.stamp;
        Ok(())
    }

    fn clear(&mut self) {
        (self.covered_keys, self.rows) = (KeySet::default(), Batch::empty(self.fields.len()));
    }

    fn remove_keys(&mut self, encoded_keys: &[u8]) -> Result<()> {
        if encoded_keys.is_empty() {
            return Ok(());
        }
        let row_keys = evaluate_keys(&self.keys, &self.fields, &self.rows)?;
        for key in iterate_key_forms(&decode_rows(encoded_keys, self.keys.len())?) {
            self.covered_keys.remove(&key);
        }
        let is_covered = iterate_key_forms(&row_keys).map(|key| self.covered_keys.contains(&key));
        self.rows = self.rows.filter(&Vec::from_iter(is_covered));
        Ok(())
    }
}
