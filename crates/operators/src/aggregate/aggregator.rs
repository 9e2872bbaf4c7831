//! Hybrid hash aggregation.
//!
//! Groups enter one table until it is full. From then on it only updates its groups, and the rows
//! of other groups are partitioned by hash. Each partition is aggregated in the same way at the
//! end. No state is spilled or merged, so this works for every aggregate function.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function, evaluate};
use cutwise_types::simd::find_min_max;
use cutwise_types::{Batch, Column, ColumnData, DataType, Error, Result, find_set_indexes};

use super::{Aggregation, GroupStates, build_counts};
use crate::keys::{ABSENT, HashFilter, KeyTable};
use crate::relation::take_indexes;
use crate::scan::find_monotone_source;
use crate::spill::{KeyHasher, RowWriter, select_partitions};
use crate::stream::{CHUNK_ROW_COUNT, Flow, LONG_CHUNK_ROW_COUNT, Sink, try_continue};
use crate::{LocalContext, Reservation};

/// A table of composite keys that hardly repeat is full at this fraction of its limit. Filling it
/// would cost several cache misses for each row, and save little.
const UNIQUE_TABLE_FRACTION: usize = 8;
const MIN_ROWS_PER_GROUP: f64 = 1.1;

pub(crate) struct Aggregator<'a> {
    context: &'a LocalContext,
    keys: &'a [Expr],
    calls: &'a [AggregateCall],
    /// The columns that `calls` read.
    input_columns: Vec<ColumnId>,
    /// How many times the rows have been partitioned.
    depth: u32,
    groups: KeyTable,
    /// The rows that have updated `groups`.
    row_count: usize,
    states: GroupStates<'a>,
    reservation: Reservation,
    overflow: Option<Box<Overflow<'a>>>,
}

struct Overflow<'a> {
    hasher: KeyHasher,
    /// The hashes of the groups in the table. Most other rows need no lookup.
    table_hashes: HashFilter,
    writer: RowWriter<'a>,
}

impl<'a> Aggregator<'a> {
    pub fn new(aggregation: &'a Aggregation, context: &'a LocalContext) -> Self {
        let groups = KeyTable::new(aggregation.keys.len());
        Self { keys: &aggregation.keys, ..Self::from_table(groups, &aggregation.calls, context) }
    }

    /// Returns an aggregator for [`Self::add_rows`] only. `groups` is empty.
    pub(super) fn from_table(
        mut groups: KeyTable,
        calls: &'a [AggregateCall],
        context: &'a LocalContext,
    ) -> Self {
        let has_keys = groups.column_count() > 0;
        if !has_keys {
            groups.insert_keys(&Batch::new(Vec::new(), 1));
        }
        let inputs = calls.iter().flat_map(AggregateCall::list_expressions);
        Self {
            context,
            keys: &[],
            calls,
            input_columns: Vec::from_iter(BTreeSet::from_iter(inputs.flat_map(Expr::get_columns))),
            depth: 0,
            row_count: 0,
            groups,
            states: GroupStates::new(calls, has_keys, context),
            reservation: context.resources.memory.create_reservation(),
            overflow: None,
        }
    }

    /// Returns `None` once the table is full.
    pub fn count_groups(&self) -> Option<usize> {
        self.overflow.is_none().then(|| self.groups.key_count())
    }

    /// `columns` names the columns of `chunk`.
    pub fn add_chunk(&mut self, columns: &[ColumnId], chunk: &Batch) -> Result<()> {
        self.add_rows(&self.evaluate_rows(columns, chunk)?)
    }

    /// Returns the keys of `chunk`, followed by the columns that the calls read.
    pub fn evaluate_rows(&self, columns: &[ColumnId], chunk: &Batch) -> Result<Batch> {
        let keys = self.keys.iter().map(|key| {
            evaluate_constant_bucket(key, columns, chunk)
                .map_or_else(|| evaluate(key, columns, chunk), Ok)
        });
        let inputs = self.input_columns.iter().map(|id| {
            match columns.iter().position(|other| other == id) {
                Some(index) => Ok(chunk.columns[index].clone()),
                None => {
                    Err(Error::internal(format!("column {id} is not in the aggregate's input")))
                }
            }
        });
        Ok(Batch::new(keys.chain(inputs).collect::<Result<_>>()?, chunk.row_count))
    }

    /// Splits the result of [`Self::evaluate_rows`] into the keys and the calls' columns.
    pub(super) fn split_rows(&self, rows: &Batch) -> [Batch; 2] {
        let (keys, inputs) = rows.columns.split_at(self.groups.column_count());
        [keys, inputs].map(|columns| Batch { columns: columns.to_vec(), row_count: rows.row_count })
    }

    /// Returns the output for `rows` as if each were a group of its own.
    pub fn aggregate_singly(&self, rows: &Batch) -> Result<Batch> {
        let [mut output, inputs] = self.split_rows(rows);
        let results =
            self.calls.iter().map(|call| copy_argument(call, &self.input_columns, &inputs));
        if let Some(results) = results.collect::<Option<Vec<_>>>() {
            output.columns.extend(results);
            return Ok(output);
        }
        let groups = Vec::from_iter(0..rows.row_count as u32);
        let mut states = GroupStates::new(self.calls, true, self.context);
        states.add_chunk(&groups, groups.len(), &self.input_columns, &inputs)?;
        output.columns.extend(states.finish(groups.len())?);
        Ok(output)
    }

    /// `rows` is a result of [`Self::evaluate_rows`].
    pub(super) fn add_rows(&mut self, rows: &Batch) -> Result<()> {
        let is_long = rows.row_count <= LONG_CHUNK_ROW_COUNT;
        let length = if is_long { LONG_CHUNK_ROW_COUNT } else { CHUNK_ROW_COUNT };
        let length = length.min(self.context.resources.limits.batch_row_count);
        for start in (0..rows.row_count).step_by(length) {
            let rows = rows.slice(start..rows.row_count.min(start + length));
            let [keys, inputs] = self.split_rows(&rows);
            let (groups, inputs) = match &mut self.overflow {
                None => (self.groups.insert_keys(&keys), inputs),
                Some(overflow) => {
                    let hashes = overflow.hasher.hash_keys(&keys);
                    let (table_rows, groups) =
                        overflow.find_table_rows(&mut self.groups, &keys, &hashes);
                    self.groups.reinsert_keys(&keys.take(&table_rows), &groups);
                    let mut is_new = vec![true; rows.row_count];
                    table_rows.iter().for_each(|&row| is_new[row as usize] = false);
                    let new_rows = find_set_indexes(&is_new);
                    let partitions = select_partitions(&hashes, self.depth, self.context);
                    match table_rows.is_empty() {
                        true => overflow.writer.add_rows(&rows, &partitions)?,
                        false => overflow.writer.add_rows(
                            &rows.take(&new_rows),
                            &take_indexes(&partitions, &new_rows),
                        )?,
                    }
                    (groups, inputs.take(&table_rows))
                }
            };
            self.update_groups(&groups, &inputs)?;
        }
        Ok(())
    }

    fn update_groups(&mut self, groups: &[u32], inputs: &Batch) -> Result<()> {
        let group_count = self.groups.key_count();
        self.states.add_chunk(groups, group_count, &self.input_columns, inputs)?;
        let state_bytes = self.groups.estimate_bytes() + self.states.estimate_bytes();
        // The second half covers the next growth of the table.
        let limits = &self.context.resources.limits;
        let can_overflow = self.overflow.is_none() && self.groups.column_count() > 0;
        self.row_count += groups.len();
        let is_unique = self.depth == 0
            && self.groups.column_count() > 1
            && (self.row_count as f64) < MIN_ROWS_PER_GROUP * group_count as f64;
        let max_group_count = match (is_unique, self.groups.is_dense()) {
            (true, _) => limits.table_key_count / UNIQUE_TABLE_FRACTION,
            (false, true) => limits.dense_key_count,
            (false, false) => limits.table_key_count,
        };
        if can_overflow
            && group_count < max_group_count
            && self.context.try_resize_table(&mut self.reservation, 2 * state_bytes)
        {
            return Ok(());
        }
        self.context.resize_reservation(&mut self.reservation, state_bytes)?;
        if can_overflow {
            let mut hasher = KeyHasher::default();
            let table_hashes = HashFilter::new(&hasher.hash_keys(&self.groups.build_keys()));
            let column_count = self.groups.column_count() + self.input_columns.len();
            let writer = RowWriter::new(column_count, limits.partition_count, self.context);
            self.overflow = Some(Box::new(Overflow { hasher, table_hashes, writer }));
        }
        Ok(())
    }

    /// Pushes the keys and the results into `sink`, in batches that may be longer than a chunk.
    pub fn finish(mut self, sink: &mut Sink<'_>) -> Result<Flow> {
        self.emit_groups(sink)
    }

    /// Leaves the aggregator empty. The table keeps its capacity unless it was full.
    pub(super) fn emit_groups(&mut self, sink: &mut Sink<'_>) -> Result<Flow> {
        let store = self.overflow.take().map(|overflow| overflow.writer.finish()).transpose()?;
        let mut output = self.groups.build_keys();
        self.row_count = 0;
        match store.as_ref().map(|store| store.find_ranges(output.columns.len())) {
            Some(Some(ranges)) => self.groups = KeyTable::for_ranges(&ranges),
            Some(None) => self.groups = KeyTable::new(output.columns.len()),
            None => self.groups.clear(),
        }
        let states =
            std::mem::replace(&mut self.states, GroupStates::new(self.calls, true, self.context));
        output.columns.extend(states.finish(output.row_count)?);
        let byte_count = self.groups.estimate_bytes() + output.estimate_bytes();
        self.context.resize_reservation(&mut self.reservation, byte_count)?;
        if !output.is_empty() {
            try_continue!(sink(output));
        }
        let Some(store) = store else { return Ok(Flow::Continue(())) };
        self.depth += 1;
        for partition in store.list_nonempty_partitions() {
            let _ = store.stream_partition(partition, &mut |rows| {
                self.add_rows(&rows).map(Flow::Continue)
            })?;
            try_continue!(self.emit_groups(sink));
        }
        // The next partition of the caller may have keys outside this store's ranges.
        self.groups = KeyTable::new(self.groups.column_count());
        self.depth -= 1;
        Ok(Flow::Continue(()))
    }
}

impl Overflow<'_> {
    /// Returns the rows of `keys` that are in `table`, and their groups.
    fn find_table_rows(
        &self,
        table: &mut KeyTable,
        keys: &Batch,
        hashes: &[u64],
    ) -> (Vec<u32>, Vec<u32>) {
        let candidates = find_set_indexes(&self.table_hashes.test_hashes(hashes));
        let groups = table.find_ids(&keys.take(&candidates));
        candidates.into_iter().zip(groups).filter(|&(_, group)| group != ABSENT).unzip()
    }
}

/// Returns the result of `call` for each of `rows` alone, if that needs no accumulator.
fn copy_argument(call: &AggregateCall, columns: &[ColumnId], rows: &Batch) -> Option<Arc<Column>> {
    use AggregateFunction::{Count, Max, Min, Sum};
    let argument = match (call.function, &call.arguments[..], &call.filter) {
        (Count, [], None) => {
            return Some(Arc::new(build_counts(vec![1; rows.row_count], &call.data_type)));
        }
        (Min | Max, [argument], None) => return evaluate(argument, columns, rows).ok(),
        (Sum, [argument], None) if call.data_type == DataType::Numeric(None) => argument,
        _ => return None,
    };
    // A quotient is summed faster than it is evaluated.
    (!matches!(argument.as_call(), Some((Function::Divide, _)))).then_some(())?;
    let values = evaluate(&argument.clone().cast_to(DataType::Numeric(None)), columns, rows).ok();
    values.filter(|values| matches!(values.data, ColumnData::Decimal { .. }))
}

/// Evaluates a time bucket such as `date_trunc('day', time)` only on the least and the greatest
/// time of a chunk. Returns `None` unless both are in one bucket, as they mostly are.
fn evaluate_constant_bucket(
    key: &Expr,
    columns: &[ColumnId],
    chunk: &Batch,
) -> Option<Arc<Column>> {
    let source = find_monotone_source(key).filter(|_| key.as_column().is_none())?;
    let times = &chunk.columns[columns.iter().position(|&id| id == source)?];
    let (ColumnData::Integer(values), None) = (&times.data, &times.nulls) else { return None };
    let bounds = ColumnData::Integer(<[i64; 2]>::from(find_min_max(values)?).to_vec());
    let buckets = evaluate(key, &[source], &Batch::new(vec![Arc::new(bounds.into())], 2)).ok()?;
    let bucket = buckets.get_value(0);
    (bucket == buckets.get_value(1)).then(|| Arc::new(Column::repeat(&bucket, chunk.row_count)))
}
