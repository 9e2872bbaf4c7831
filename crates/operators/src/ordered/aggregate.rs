//! Groups rows in time order by a time bucket and other keys. A bucket's groups are output as soon
//! as the next bucket starts, so the table has only the other keys, and stays in the cache.

use std::sync::Arc;

use cutwise_algebra::{Aggregate, Plan, has_distinguishable_equal_values};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::{map_indexed, map_slice};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

use super::distinct_count::estimate_distinct_count;
use super::repeats::RepeatedRows;
use super::unique_groups::NearlyUniqueGroups;
use super::{
    Attempt, BoxedCursor, Cursor, EncodedKey, KeyIndexes, Outcome, ReadOptions, Source,
    StateMemory, TimeGroups, find_time_column, get_times, project_rows,
};
use crate::LocalContext;
use crate::aggregate::{GroupStates, excludes_single_rows, filter_groups};
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::scan::{ScanPipeline, may_join_on_codes};
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink};

/// A scan with more rows for each group is left to the partial aggregates of its segments.
const MAX_SCANNED_ROWS_PER_GROUP: u64 = 12;
/// With at most this many rows for each group, many groups probably have a single row.
const MAX_ROWS_PER_UNIQUE_GROUP: u64 = 3;
/// After groups that had about one row each, an optional aggregate passes this many batches through.
const BYPASSED_BATCH_COUNT: u32 = 31;

/// Outputs the groups of `aggregate`, if they are many and its input is in the order of a key. Also
/// returns the index of that key.
pub(crate) fn aggregate_in_order(
    aggregate: &Aggregate,
    input: Input<'_>,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<(Outcome, usize)> {
    let Some(OrderedKey { time_index, source, .. }) = find_ordered_key(aggregate, input, context)
    else {
        return Ok((Outcome::DECLINED, 0));
    };
    let outcome = Outcome::from_attempt(|emitted_time| {
        let mut groups =
            OrderedAggregate::open(aggregate, time_index, source, filters, false, context)?;
        while let Some(rows) = groups.read_rows()? {
            *emitted_time = get_times(&rows.columns[time_index])?.and_then(<[i64]>::last).copied();
            if sink(rows)?.is_break() {
                return Ok(Flow::Break(()));
            }
        }
        Ok(Flow::Continue(()))
    });
    Ok((outcome?, time_index))
}

/// A group key in whose order the input can be read.
pub(super) struct OrderedKey<'a> {
    time_index: usize,
    source: Source<'a>,
    pub group_count: u64,
}

pub(super) fn find_ordered_key<'a>(
    aggregate: &Aggregate,
    input: Input<'a>,
    context: &'a LocalContext,
) -> Option<OrderedKey<'a>> {
    let mut keys = aggregate.group_by.iter().enumerate().filter(|_| has_plain_keys(aggregate));
    keys.find_map(|(time_index, (_, key))| {
        let source = Source::find_large(input, find_time_column(key)?, context)?;
        let group_count = estimate_group_count(aggregate, time_index, &source, context)?;
        Some(OrderedKey { time_index, source, group_count })
    })
}

pub(crate) fn find_aggregate_source<'a>(
    aggregate: &'a Aggregate,
    time_index: usize,
    context: &'a LocalContext,
) -> Option<Source<'a>> {
    let (_, key) = aggregate.group_by.get(time_index).filter(|_| has_plain_keys(aggregate))?;
    let time = find_time_column(key)?;
    let source = Source::find(&aggregate.input, time, context)
        .filter(|source| estimate_group_count(aggregate, time_index, source, context).is_some())?;
    let summary = source.summary.clone().map_times(key, time)?;
    Some(Source::new(time_index, summary, move |filters| {
        let may_bypass = aggregate.is_optional;
        let groups =
            OrderedAggregate::open(aggregate, time_index, source, &filters, may_bypass, context)?;
        if aggregate.calls.is_empty() {
            return Ok(groups);
        }
        Ok(super::map_rows(groups, time_index, move |groups, sink| {
            sink(filter_groups(aggregate, &filters, groups)?)
        }))
    }))
}

/// Whether any row of a group can represent its keys.
fn has_plain_keys(aggregate: &Aggregate) -> bool {
    !aggregate.group_by.iter().any(|(_, key)| has_distinguishable_equal_values(key.get_type()))
}

fn list_other_keys(aggregate: &Aggregate, time_index: usize) -> impl Iterator<Item = &Expr> {
    let keys = aggregate.group_by.iter().enumerate();
    keys.filter(move |(index, _)| *index != time_index).map(|(_, (_, key))| key)
}

/// Estimates the distinct values of `bucket` in `source`, which reads `input` in the order of its time.
pub(crate) fn estimate_bucket_count(
    input: &Plan,
    bucket: &Expr,
    source: &Source<'_>,
    context: &LocalContext,
) -> u64 {
    let count =
        find_time_column(bucket).and_then(|time| source.summary.count_buckets(bucket, time));
    count.unwrap_or(1).min(estimate_distinct_count(input, [bucket], context))
}

/// Whether many rows of `input` are probably alone with their values of `bucket` and `keys`.
pub(crate) fn has_nearly_unique_groups<'k>(
    input: &Plan,
    bucket: &Expr,
    keys: impl IntoIterator<Item = &'k Expr>,
    source: &Source<'_>,
    context: &LocalContext,
) -> bool {
    let group_count = estimate_distinct_count(input, keys, context)
        .saturating_mul(estimate_bucket_count(input, bucket, source, context));
    group_count >= source.summary.row_count / MAX_ROWS_PER_UNIQUE_GROUP
}

/// Returns `None` if a hash table or the partial aggregates of segments are faster.
fn estimate_group_count(
    aggregate: &Aggregate,
    time_index: usize,
    source: &Source<'_>,
    context: &LocalContext,
) -> Option<u64> {
    let (input, key): (&Plan, _) = (&aggregate.input, &aggregate.group_by[time_index].1);
    let bucket_count = estimate_bucket_count(input, key, source, context);
    let other_keys = list_other_keys(aggregate, time_index).filter(|other| {
        find_time_column(other).is_none_or(|time| Some(time) != find_time_column(key))
    });
    let row_count = source.summary.row_count;
    let group_count = estimate_distinct_count(input, other_keys, context)
        .saturating_mul(bucket_count)
        .min(row_count);
    let has_partials = aggregate.calls.iter().all(|(_, call)| call.is_mergeable())
        && ScanPipeline::from_plan(input, context).is_some()
        || may_join_on_codes(aggregate, context);
    let min_group_count = context.resources.limits.min_ordered_row_count as u64;
    let is_worthwhile = min_group_count == 0
        || bucket_count > 1
            && group_count >= min_group_count
            && !(has_partials && row_count >= MAX_SCANNED_ROWS_PER_GROUP * group_count);
    is_worthwhile.then_some(group_count)
}

struct OrderedAggregate<'a> {
    aggregate: &'a Aggregate,
    time_index: usize,
    context: &'a LocalContext,
    input: BoxedCursor<'a>,
    columns: Vec<ColumnId>,
    /// The group key that has ids, with its index in the output.
    encoded_key: Option<EncodedKey>,
    /// The keys other than the bucket.
    keys: KeyIndexes,
    /// For each of `keys`, the number of its latest group. The first group has number one.
    latest_groups: Vec<u64>,
    /// The time of the open bucket, and the number of its first group.
    bucket: (Option<i64>, u64),
    /// The numbers of the groups in `states`.
    groups: std::ops::Range<u64>,
    group_keys: Vec<Batch>,
    key_bytes: usize,
    states: GroupStates<'a>,
    /// The rows in `states`.
    row_count: usize,
    /// Whether the consumer accepts several rows for a group.
    may_bypass: bool,
    bypass_count: u32,
    memory: StateMemory<'a>,
}

impl<'a> OrderedAggregate<'a> {
    fn open(
        aggregate: &'a Aggregate,
        time_index: usize,
        source: Source<'a>,
        filters: &[RuntimeFilter],
        may_bypass: bool,
        context: &'a LocalContext,
    ) -> Attempt<BoxedCursor<'a>> {
        let keys = aggregate.group_by.iter().map(|(_, key)| key);
        let arguments = aggregate.calls.iter().flat_map(|(_, call)| call.list_expressions());
        let exprs = Vec::from_iter(keys.clone().chain(arguments));
        let (key, encoded_key) = (keys.enumerate().filter(|(index, _)| *index != time_index))
            .find_map(|(index, key)| {
                let key = EncodedKey::new(key, &exprs, &aggregate.input, &source, context)?;
                Some((key.clone(), EncodedKey { index, ..key }))
            })
            .unzip();
        let (bucket, is_forced) = (
            &aggregate.group_by[time_index].1,
            context.resources.limits.min_ordered_row_count == 0,
        );
        let is_nearly_unique = |keys: &mut dyn Iterator<Item = &Expr>| {
            has_nearly_unique_groups(&aggregate.input, bucket, keys, &source, context)
        };
        let drops_single_rows = excludes_single_rows(aggregate, filters)
            && (is_forced || is_nearly_unique(&mut list_other_keys(aggregate, time_index)));
        let unique_key = encoded_key.clone().filter(|key| {
            let mut keys = std::iter::once(&aggregate.group_by[key.index].1);
            aggregate.group_by.len() > 2
                && (is_nearly_unique(&mut keys) || is_forced && bucket.as_column().is_some())
        });
        let filters = translate_filters(filters, &aggregate.group_by);
        let mut input = source.open_with_options(ReadOptions {
            filters,
            key,
            prefers_whole_times: drops_single_rows || unique_key.is_some(),
        })?;
        if let Some(encoded_key) = unique_key {
            let (input, finder) =
                (group_buckets(aggregate, time_index, input, context), Default::default());
            return Ok(Box::new(NearlyUniqueGroups {
                aggregate,
                time_index,
                encoded_key,
                input,
                finder,
                context,
            }));
        }
        if drops_single_rows {
            input =
                select_repeated_rows(aggregate, time_index, input, encoded_key.as_ref(), context);
        }
        Ok(Box::new(Self {
            aggregate,
            time_index,
            context,
            input,
            columns: aggregate.input.get_column_ids(),
            keys: KeyIndexes::new(aggregate.group_by.len() - 1, encoded_key.as_ref()),
            encoded_key,
            latest_groups: Vec::new(),
            bucket: (None, 1),
            groups: 1..1,
            group_keys: Vec::new(),
            key_bytes: 0,
            states: create_states(aggregate, context),
            row_count: 0,
            may_bypass,
            bypass_count: 0,
            memory: StateMemory::new(context),
        }))
    }

    fn count_groups(&self) -> usize {
        (self.groups.end - self.groups.start) as usize
    }

    /// Evaluates the bucket only for the first and the last row, if they have the same.
    fn evaluate_keys(&self, rows: &Batch) -> Result<Batch> {
        let bucket = &self.aggregate.group_by[self.time_index].1;
        let mut buckets = None;
        if bucket.as_column().is_none() {
            let ends =
                evaluate(bucket, &self.columns, &rows.take(&[0, rows.row_count as u32 - 1]))?;
            let first = ends.get_value(0);
            buckets = (first == ends.get_value(1))
                .then(|| Arc::new(Column::repeat(&first, rows.row_count)));
        }
        let mut keys =
            evaluate_all(list_other_keys(self.aggregate, self.time_index), &self.columns, rows)?;
        let buckets = buckets.map_or_else(|| evaluate(bucket, &self.columns, rows), Ok)?;
        keys.columns.insert(self.time_index, buckets);
        Ok(keys)
    }

    fn add_rows(&mut self, rows: &Batch, keys: &Batch) -> Attempt<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let mut other_keys = keys.clone();
        let buckets = other_keys.columns.remove(self.time_index);
        let key_ids = self.keys.insert_keys(&other_keys);
        self.latest_groups.resize(self.keys.key_count(), 0);
        let (groups, first_rows) = match get_times(&buckets)? {
            Some(&[first, .., last]) if first == last => {
                self.assign_groups(&key_ids, move |_| Some(first))
            }
            Some(times) => self.assign_groups(&key_ids, move |row| Some(times[row])),
            None => self.assign_groups(&key_ids, |_| None),
        };
        if !first_rows.is_empty() {
            let new_keys = if first_rows.len() == keys.row_count {
                keys.clone()
            } else {
                keys.take(&first_rows)
            };
            self.key_bytes += new_keys.estimate_bytes();
            self.group_keys.push(new_keys);
        }
        self.update_states(&groups, rows)?;
        let state_bytes = self.states.estimate_bytes();
        let table_bytes = self.keys.estimate_bytes() + size_of_val(self.latest_groups.as_slice());
        self.memory.reserve_state(self.count_groups(), table_bytes + self.key_bytes + state_bytes)
    }

    fn update_states(&mut self, groups: &[u32], rows: &Batch) -> Result<()> {
        let group_count = self.count_groups();
        self.row_count += rows.row_count;
        self.states.add_chunk(groups, group_count, &self.columns, rows)
    }

    /// Returns each row's index in `states`, and the rows that start a group.
    #[inline(always)]
    fn assign_groups(
        &mut self,
        key_ids: &[u32],
        get_time: impl Fn(usize) -> Option<i64>,
    ) -> (Vec<u32>, Vec<u32>) {
        let ((mut bucket, mut bucket_start), start) = (self.bucket, self.groups.start);
        let (mut end, latest_groups) = (self.groups.end, self.latest_groups.as_mut_slice());
        // The lowest bit marks the first row of a group.
        let entries = map_indexed(key_ids, |row, key| {
            let time = get_time(row);
            bucket_start = std::hint::select_unpredictable(time == bucket, bucket_start, end);
            bucket = time;
            let latest = &mut latest_groups[key];
            let is_new = *latest < bucket_start;
            *latest = std::hint::select_unpredictable(is_new, end, *latest);
            end += u64::from(is_new);
            ((*latest - start) as u32) << 1 | u32::from(is_new)
        });
        let groups = map_slice(&entries, |entry| entry >> 1);
        let first_rows = find_set_indexes(&map_slice(&entries, |entry| entry & 1 == 1));
        (self.bucket, self.groups.end) = ((bucket, bucket_start), end);
        (groups, first_rows)
    }

    /// Removes and returns all groups, if there are any.
    fn take_groups(&mut self) -> Result<Option<Batch>> {
        let group_count = self.count_groups();
        if group_count == 0 {
            return Ok(None);
        }
        let mut output = Batch::concatenate(
            self.aggregate.group_by.len(),
            &std::mem::take(&mut self.group_keys),
        );
        let states =
            std::mem::replace(&mut self.states, create_states(self.aggregate, self.context));
        output.columns.extend(states.finish(group_count)?);
        if self.keys.clear_if_stale(group_count) {
            self.latest_groups.clear();
        }
        (self.groups.start, self.bucket.1) = (self.groups.end, self.groups.end);
        (self.row_count, self.key_bytes) = (0, 0);
        Ok(Some(self.encoded_key.iter().fold(output, |output, key| key.restore_keys(output))))
    }

    /// Returns a row of `keys` that starts a bucket, if the buckets before it should be output.
    fn find_output_boundary(&self, keys: &Batch) -> Attempt<Option<usize>> {
        let Some(times) = get_times(&keys.columns[self.time_index])? else {
            return Ok(self.bucket.0.map(|_| 0));
        };
        let min_row_count = self.context.resources.limits.batch_row_count.min(CHUNK_ROW_COUNT / 2);
        if Some(times[0]) != self.bucket.0 && self.row_count >= min_row_count {
            return Ok(Some(0));
        }
        // Dividing a batch copies it, so that waits for a larger output.
        let last_time = times[times.len() - 1];
        let boundary = times.partition_point(|&time| time < last_time);
        let is_due = Some(last_time) != self.bucket.0 && self.row_count >= 4 * min_row_count;
        Ok(is_due.then_some(boundary))
    }
}

impl Cursor for OrderedAggregate<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        while let Some(rows) = self.input.read_rows()? {
            let keys = self.evaluate_keys(&rows)?;
            if self.bypass_count > 0 {
                self.bypass_count -= 1;
                self.groups.end += rows.row_count as u64;
                self.group_keys.push(keys);
                self.update_states(&Vec::from_iter(0..rows.row_count as u32), &rows)?;
                return Ok(self.take_groups()?);
            }
            let Some(boundary) = self.find_output_boundary(&keys)? else {
                self.add_rows(&rows, &keys)?;
                continue;
            };
            self.add_rows(&rows.slice(0..boundary), &keys.slice(0..boundary))?;
            let later_rows = boundary..rows.row_count;
            let (rows, keys) = (rows.slice(later_rows.clone()), keys.slice(later_rows));
            let is_nearly_unique = 3 * self.count_groups() > 2 * self.row_count;
            if self.may_bypass && is_nearly_unique && !keys.columns[self.time_index].is_null(0) {
                self.bypass_count = BYPASSED_BATCH_COUNT;
                self.add_rows(&rows, &keys)?;
                return Ok(self.take_groups()?);
            }
            let output = self.take_groups()?;
            self.add_rows(&rows, &keys)?;
            if output.is_some() {
                return Ok(output);
            }
        }
        Ok(self.take_groups()?)
    }
}

/// Appends the time bucket to the rows of `input`, and outputs whole buckets.
fn group_buckets<'a>(
    aggregate: &Aggregate,
    time_index: usize,
    input: BoxedCursor<'a>,
    context: &'a LocalContext,
) -> TimeGroups<'a> {
    let mut outputs = cutwise_algebra::pass_fields(aggregate.input.get_fields());
    let bucket_index = outputs.len();
    outputs.push(aggregate.group_by[time_index].clone());
    let input = project_rows(input, outputs, aggregate.input.get_column_ids(), context);
    TimeGroups::new(input, bucket_index, context)
}

/// Drops each row of `input` that is alone in its group. The output ends with a further column.
fn select_repeated_rows<'a>(
    aggregate: &'a Aggregate,
    time_index: usize,
    input: BoxedCursor<'a>,
    encoded_key: Option<&EncodedKey>,
    context: &'a LocalContext,
) -> BoxedCursor<'a> {
    let columns = aggregate.input.get_column_ids();
    Box::new(RepeatedRows {
        input: group_buckets(aggregate, time_index, input, context),
        time_index: columns.len(),
        columns,
        keys: list_other_keys(aggregate, time_index).collect(),
        key_indexes: KeyIndexes::new(aggregate.group_by.len() - 1, encoded_key),
        finder: Default::default(),
        memory: StateMemory::new(context),
    })
}

fn create_states<'a>(aggregate: &'a Aggregate, context: &'a LocalContext) -> GroupStates<'a> {
    GroupStates::new(aggregate.calls.iter().map(|(_, call)| call), true, context)
}
