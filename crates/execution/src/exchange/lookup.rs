//! The requester's side of a lookup: keeps the rows of a remote table that its own rows join with.
//!
//! While the table and the requester's keys are unchanged, only the home's announcement of the
//! table's version crosses the mesh.

use std::collections::{BTreeMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use cutwise_algebra::{Lookup, ScanColumn};
use cutwise_collective::Communicator;
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_operators::Relation;
use cutwise_runtime::run_compute;
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, NodeId, Result, TableId, Value};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::chunks::{decode_rows, encode_rows};
use super::evaluate_keys;
use super::slice_rows::SliceLayout;
use super::slice_server::{Announcement, History, SliceRequest, SliceResponse, SliceServer, Stamp};
use crate::interpreter::Interpreter;

const TREE_CHANNEL: usize = 0;
const REQUEST_CHANNEL: usize = 1;
const RESPONSE_CHANNEL: usize = 2;
const SLICE_CAPACITY: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// A larger slice serves one query and is not kept.
const MAX_KEPT_ENTRY_COUNT: usize = 500_000;

type KeySet = HashSet<Value, foldhash::fast::FixedState>;

#[derive(PartialEq, Eq, Hash)]
struct SliceId {
    requester: NodeId,
    home: NodeId,
    table: TableId,
    columns: Vec<ScanColumn>,
    /// `ColumnId(i)` is `columns[i]`.
    keys: Vec<Expr>,
}

pub(crate) struct SliceCache {
    slices: Mutex<LruCache<SliceId, Arc<tokio::sync::Mutex<Slice>>>>,
    histories: Mutex<LruCache<(NodeId, TableId), History>>,
}

impl Default for SliceCache {
    fn default() -> Self {
        Self {
            slices: LruCache::new(SLICE_CAPACITY).into(),
            histories: LruCache::new(SLICE_CAPACITY).into(),
        }
    }
}

/// Invariant: `rows` are exactly the rows of version `stamp` whose key is in `covered_keys`.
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
    /// The announcement and its logical arrival time.
    announcement: oneshot::Receiver<(Announcement, u32)>,
    /// The home serves requests until this is dropped on every rank.
    _requesting: oneshot::Sender<()>,
}

impl Interpreter<'_> {
    /// Starts the part of a lookup that does not depend on the requesters' keys.
    pub fn start_lookup(
        &self,
        lookup: &Lookup,
        communicator: &Communicator,
    ) -> Result<StartedLookup> {
        let tree = self.get_route(lookup.route)?.trees[0].0.clone();
        let home = tree.root;
        let server = (self.rank.id() == home).then(|| {
            let mut histories = self.rank.node.slices.histories.lock();
            let history =
                histories.get_or_insert((home, lookup.scan.table), History::default).clone();
            Arc::new(SliceServer {
                scan: lookup.scan.clone(),
                scan_keys: lookup.scan_keys.clone(),
                layout: SliceLayout::new(lookup),
                context: self.rank.local.clone(),
                history: self.rank.snapshot_sequence.map(|_| history),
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
        Ok(StartedLookup { home, announcement, _requesting: requesting })
    }

    /// Returns a slice of the pinned table that covers the keys of `input`.
    pub async fn fetch_slice(
        &self,
        lookup: &Lookup,
        input: Relation,
        mut started: StartedLookup,
        communicator: &Communicator,
    ) -> Result<Batch> {
        if input.row_count() == 0 {
            return Ok(Batch::empty(lookup.scan.columns.len()));
        }
        let needed_keys = evaluate_keys(&lookup.keys, &input.fields, &input.batch)?;
        let empty_slice = Slice::new(lookup);
        let id = SliceId {
            requester: self.rank.id(),
            home: started.home,
            table: lookup.scan.table,
            columns: lookup.scan.columns.iter().map(|(column, _)| *column).collect(),
            keys: empty_slice.keys.clone(),
        };
        // The announcement proves that the home is serving, so the lock's holder cannot be waiting
        // for a query that waits for the lock. The lock makes concurrent queries fetch a row once.
        let (announcement, arrival_time) = (&mut started.announcement)
            .await
            .map_err(|_| Error::internal("a requester is not in the lookup's tree"))?;
        communicator.advance_clock(arrival_time);
        let entry = self
            .rank
            .node
            .slices
            .slices
            .lock()
            .get_or_insert(id, || Arc::new(empty_slice.into()))
            .clone();
        let mut slice = entry.lock_owned().await;
        let mut is_current = slice.apply_announcement(&announcement)?;
        loop {
            let keys = needed_keys.clone();
            let missing_keys;
            (missing_keys, slice) = self
                .compute_rows(keys.row_count / 8, move |_| {
                    Ok((slice.find_missing_keys(&keys), slice))
                })
                .await?;
            if missing_keys.is_empty() && is_current {
                break;
            }
            let request = SliceRequest { stamp: slice.stamp, keys: encode_rows(&missing_keys) };
            communicator.open_channel(REQUEST_CHANNEL).send(started.home, &request);
            let response =
                communicator.open_channel(RESPONSE_CHANNEL).receive(started.home).await?;
            slice = self
                .compute_rows(missing_keys.row_count, move |_| {
                    slice.apply_response(&request, &response).map(|()| slice)
                })
                .await?;
            is_current = true;
        }
        let rows = slice.rows.clone();
        if slice.covered_keys.len() + rows.row_count > MAX_KEPT_ENTRY_COUNT {
            slice.clear();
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
) -> Result<()> {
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
        channel.reduce(&tree, (), |(), ()| {}).await.map(drop)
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
    fn apply_announcement(&mut self, announcement: &Announcement) -> Result<bool> {
        if let Some((previous_stamp, changed_keys)) = &announcement.changes
            && self.stamp == Some(*previous_stamp)
        {
            self.remove_keys(changed_keys)?;
            self.stamp = announcement.stamp;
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
