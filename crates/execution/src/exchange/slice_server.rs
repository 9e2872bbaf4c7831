//! The serving side of a lookup: announces its table's version and answers requests for rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_algebra::{JoinKey, JoinKind, Plan, RelationId, Scan};
use cutwise_collective::{Communicator, FlowControl};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_job::JobResult;
use cutwise_operators::{LocalContext, Relation, execute_local};
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_segment::{RowDigest, TableSnapshot};
use cutwise_types::{Batch, Column, DataType, Error, NodeSet, Result, Value};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::chunks::{decode_rows, encode_rows};
use super::evaluate_keys;
use super::sizes::SizeMeter;
use super::slice_history::History;
use super::slice_rows::{SliceLayout, SliceRows};

/// How many earlier versions of a table the home can compute changes from.
const HISTORY_LENGTH: usize = 64;
/// Changes up to this size travel with the announcement, which saves each requester a round trip.
const MAX_ANNOUNCED_BYTES: usize = 2000;

/// Identifies the values of a fragment's live rows in the columns of a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stamp {
    last_row_id: u64,
    row_count: u64,
    digest: RowDigest,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// `None` if the home's snapshot includes uncommitted writes.
    pub(super) stamp: Option<Stamp>,
    /// The version before, and the keys of the rows that changed since.
    pub(super) changes: Option<(Stamp, Bytes)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SliceRequest {
    pub stamp: Option<Stamp>,
    pub keys: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SliceResponse {
    pub stamp: Option<Stamp>,
    /// The keys of the rows that differ from the request's version, or `None` if that is unknown.
    pub changed_keys: Option<Bytes>,
    /// The rows of the requested keys.
    pub rows: SliceRows,
}

pub(super) struct SliceServer {
    pub scan: Scan,
    pub scan_keys: Vec<Expr>,
    pub layout: SliceLayout,
    pub context: LocalContext,
    pub meter: Arc<SizeMeter>,
    /// `None` if the snapshot includes uncommitted writes.
    pub history: Option<History>,
}

impl SliceServer {
    /// Records the pinned version in the history, and describes it.
    pub fn create_announcement(&self) -> Result<Announcement> {
        let Some(history) = &self.history else {
            return Ok(Announcement { stamp: None, changes: None });
        };
        let snapshot = self.get_snapshot()?;
        let stamp = self.compute_stamp(history, snapshot)?;
        let previous_stamp = {
            let history = &mut history.lock().versions;
            history.retain(|(other, _)| *other != stamp);
            history.truncate(HISTORY_LENGTH);
            history.push_front((stamp, snapshot.clone()));
            history.get(1).map(|(stamp, _)| *stamp)
        };
        let is_similar = |previous: &Stamp| {
            previous.last_row_id.abs_diff(stamp.last_row_id)
                + previous.row_count.abs_diff(stamp.row_count)
                <= MAX_ANNOUNCED_BYTES as u64
        };
        let changed_keys = self.find_changed_keys(previous_stamp.filter(is_similar))?;
        let changes =
            previous_stamp.zip(changed_keys.filter(|keys| keys.len() <= MAX_ANNOUNCED_BYTES));
        Ok(Announcement { stamp: Some(stamp), changes })
    }

    /// Answers requests until it is dropped. Requests that arrive together share one scan.
    pub async fn serve_requests(
        self: Arc<Self>,
        stamp: Option<Stamp>,
        requests: Communicator,
        responses: Communicator,
    ) -> JobResult<()> {
        let (mut request_windows, mut response_windows) =
            (FlowControl::default(), FlowControl::default());
        loop {
            let mut messages = vec![requests.receive_any_bytes().await];
            messages.extend(std::iter::from_fn(|| requests.receive_any_bytes().now_or_never()));
            let (mut requesters, mut batch) = (Vec::new(), Vec::new());
            for (requester, message) in messages {
                request_windows.return_credit(&requests, requester, message.len());
                requesters.push(requester);
                batch.push(decode_message(&message)?);
            }
            let server = self.clone();
            let answers = run_compute(move || server.answer_requests(stamp, &batch)).await?;
            responses.advance_clock(requests.get_logical_time());
            let payloads = Vec::from_iter(answers.iter().map(encode_message));
            self.meter.add_routed_bytes(payloads.iter().map(Bytes::len).sum())?;
            for (requester, payload) in requesters.into_iter().zip(payloads) {
                response_windows.acquire_credit(&responses, requester, payload.len()).await;
                responses.send_bytes(requester, payload);
            }
        }
    }

    fn answer_requests(
        &self,
        stamp: Option<Stamp>,
        requests: &[SliceRequest],
    ) -> Result<Vec<SliceResponse>> {
        let mut changes = BTreeMap::new();
        for request in requests {
            if let std::collections::btree_map::Entry::Vacant(entry) = changes.entry(request.stamp)
            {
                entry.insert(self.find_changed_keys(request.stamp)?);
            }
        }
        let create_response = |(request, rows): (&SliceRequest, SliceRows)| SliceResponse {
            stamp,
            changed_keys: changes[&request.stamp].clone(),
            rows,
        };
        Ok(requests.iter().zip(self.find_requested_rows(requests)?).map(create_response).collect())
    }

    fn find_requested_rows(&self, requests: &[SliceRequest]) -> Result<Vec<SliceRows>> {
        let key_count = self.scan_keys.len();
        let keys = requests.iter().map(|request| decode_rows(&request.keys, key_count));
        let keys: Vec<Batch> = keys.collect::<Result<_>>()?;
        let all_keys = Batch::concatenate(key_count, &keys);
        let mut match_counts = vec![0; all_keys.row_count];
        let (rows, key_indexes) = self.join_keys(all_keys)?;
        key_indexes.iter().for_each(|&index| match_counts[index] += 1);
        let mut row_indexes = Vec::from_iter(0..rows.row_count as u32);
        row_indexes.sort_by_key(|&row| key_indexes[row as usize]);

        let (mut match_counts, mut row_indexes) =
            (match_counts.into_iter(), row_indexes.into_iter());
        let encode_response = |keys: &Batch| {
            let counts: Vec<u32> = match_counts.by_ref().take(keys.row_count).collect();
            let row_count = counts.iter().sum::<u32>() as usize;
            let indexes: Vec<u32> = row_indexes.by_ref().take(row_count).collect();
            self.layout.encode_rows(&rows.take(&indexes), &counts)
        };
        Ok(keys.iter().map(encode_response).collect())
    }

    /// Returns the table's rows that match `keys`, and for each the index of its key.
    fn join_keys(&self, mut keys: Batch) -> Result<(Batch, Vec<usize>)> {
        let (key_count, column_count) = (self.scan_keys.len(), self.scan.columns.len());
        keys.columns.push(Column::from_iter((0..keys.row_count as i64).map(Value::Integer)).into());
        let first_id = self.scan.columns.iter().map(|(_, field)| field.id.0 + 1).max().unwrap_or(0);
        let types =
            self.scan_keys.iter().map(|key| key.get_type().clone()).chain([DataType::BigInt]);
        let fields: Vec<Field> = (first_id..)
            .zip(types)
            .map(|(id, data_type)| Field::new(ColumnId(id), data_type))
            .collect();
        let create_key = |(left, field): (&Expr, &Field)| JoinKey {
            left: left.clone(),
            right: field.to_expr(),
            nulls_equal: false,
        };
        let join_keys = self.scan_keys.iter().zip(&fields).map(create_key).collect();

        let mut context = self.context.clone();
        let id = RelationId(0);
        context.relations.insert(id, Relation::new(fields.clone(), keys));
        let scan = Scan { homes: NodeSet::single(context.rank), ..self.scan.clone() };
        let plan =
            Plan::Scan(scan).join(JoinKind::Inner, Plan::Reference { id, fields }, join_keys, None);
        let joined = execute_local(&plan, &context)?.batch;
        let key_indexes = joined.columns[column_count + key_count].iter();
        Ok((
            joined.select_columns(&Vec::from_iter(0..column_count)),
            key_indexes.map(|index| index.as_integer().unwrap_or(0) as usize).collect(),
        ))
    }

    fn compute_stamp(&self, history: &History, snapshot: &TableSnapshot) -> Result<Stamp> {
        let (row_ids, mut digests) = (snapshot.list_live_row_ids(), history.lock().digests.clone());
        let digest = digests.compute_digest(snapshot, &self.scan.list_stored_columns())?;
        history.lock().digests = digests;
        Ok(Stamp { last_row_id: row_ids.max().unwrap_or(0), row_count: row_ids.len(), digest })
    }

    /// Returns the version `stamp` of the table. After a failover or a restart the history is empty,
    /// but a version that has only gained rows since is a prefix of the pinned one.
    fn find_version(&self, stamp: Option<Stamp>) -> Result<Option<Arc<TableSnapshot>>> {
        let Some((history, stamp)) = self.history.as_ref().zip(stamp) else { return Ok(None) };
        if let Some((_, snapshot)) = history.lock().versions.iter().find(|entry| entry.0 == stamp) {
            return Ok(Some(snapshot.clone()));
        }
        let prefix = self.get_snapshot()?.select_row_range(0..stamp.last_row_id.saturating_add(1));
        let is_equal = prefix.count_live_rows() == stamp.row_count
            && self.compute_stamp(history, &prefix)? == stamp;
        Ok(is_equal.then(|| Arc::new(prefix)))
    }

    /// Returns the keys of the rows in which the pinned version and `stamp` differ, or `None`
    /// if that version is unknown.
    fn find_changed_keys(&self, stamp: Option<Stamp>) -> Result<Option<Bytes>> {
        let Some(other) = self.find_version(stamp)? else { return Ok(None) };
        let snapshots = [self.get_snapshot()?, &other];
        let changed_rows =
            snapshots[0].find_changed_rows(&other, &self.scan.list_stored_columns())?;
        let mut keys = Vec::new();
        for snapshot in snapshots.into_iter().filter(|_| !changed_rows.is_empty()) {
            let mut context = self.context.clone();
            context
                .tables
                .insert(self.scan.table, Arc::new(snapshot.select_row_ids(&changed_rows)));
            let rows = execute_local(&Plan::Scan(self.scan.clone()), &context)?;
            keys.push(evaluate_keys(&self.scan_keys, &rows.fields, &rows.batch)?);
        }
        Ok(Some(encode_rows(&Batch::concatenate(self.scan_keys.len(), &keys))))
    }

    fn get_snapshot(&self) -> Result<&Arc<TableSnapshot>> {
        self.context
            .tables
            .get(&self.scan.table)
            .ok_or_else(|| Error::internal("the home of a lookup did not pin"))
    }
}
