//! The fused message pass: a scan finds a message's row by one key, and aggregates by another.
//!
//! Both keys are translated once for each distinct dictionary, so a row costs two or three array
//! accesses whatever their types. The ordinary accumulators evaluate the calls, so every semiring is
//! covered. If the groups have no such key, only the join uses the codes. journal/design/message-pass.md has the measurements.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::sync::Arc;

use cutwise_algebra::{Aggregate, JoinKind, Plan};
use cutwise_encoding::IntegerMapping;
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{DistinctSketch, Part, Segment};
use cutwise_types::simd::{find_min_max, map_slice};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

use super::dense_key::DenseKey;
use super::key_encoder::{KEY_BYTES, KeyEncoder, StoredKey};
use super::part_scanner::{PartScan, ScanState, get_segment};
use super::{ROW_ID_COLUMN, ScanPipeline, list_columns};
use crate::aggregate::{Aggregation, GroupStates, aggregate_rows};
use crate::execute::stream_batches;
use crate::keys::{ABSENT, contains_absent};
use crate::relation::{evaluate_all, take_indexes};
use crate::runtime_filter::find_source_column;
use crate::stream::{Flow, Input, Sink, emit_batch};
use crate::{LocalContext, Relation, execute_local};

/// Smaller hash tables than this fraction of the limit stay in the cache, and are as fast.
const MIN_TABLE_FRACTION: usize = 128;
/// Translating whole dictionaries pays if at least one row in this many is selected, and one key in
/// this many is in the message. Otherwise a hash join skips more work.
const MAX_SELECTIVITY_RATIO: usize = 4;
/// The memory for a group's state of one call.
const STATE_BYTES: usize = 32;

pub(crate) struct MessagePass<'a> {
    aggregate: &'a Aggregate,
    pipeline: ScanPipeline<'a>,
    message: &'a Plan,
    message_keys: Vec<&'a Expr>,
    join_key: StoredKey,
    /// `None` if an ordinary aggregate groups the joined rows.
    group_key: Option<StoredKey>,
    /// Of the join key and the group key.
    key_counts: [usize; 2],
    context: &'a LocalContext,
}

impl<'a> MessagePass<'a> {
    /// Returns `None` unless `aggregate` groups the join of a scan and a message of a bounded size.
    pub fn from_aggregate(aggregate: &'a Aggregate, context: &'a LocalContext) -> Option<Self> {
        let Plan::Join(join) = &aggregate.input else { return None };
        let side_count = match join.kind {
            _ if join.keys.iter().any(|key| key.nulls_equal) => 0,
            JoinKind::Inner if join.residual.is_none() => 2,
            JoinKind::Semi if join.residual.is_none() => 1,
            _ => 0,
        };
        let (left, right): (Vec<_>, Vec<_>) =
            join.keys.iter().map(|key| (&key.left, &key.right)).unzip();
        let sides = [(&join.left, &left), (&join.right, &right)];
        let max_key_count = context.resources.limits.table_key_count;
        (0..side_count).find_map(|side| {
            let ((scan, scan_keys), (message, message_keys)) = (sides[side], sides[1 - side]);
            let pipeline = ScanPipeline::from_plan(scan, context)?;
            let (join_key, key_count) = describe_key(&pipeline, scan_keys, context)?;
            let is_mergeable = aggregate.calls.iter().all(|(_, call)| call.is_mergeable());
            let group = describe_key(&pipeline, &list_group_keys(aggregate), context).filter(
                |(_, count)| {
                    is_mergeable
                        && (max_key_count / MIN_TABLE_FRACTION..max_key_count)
                            .contains(&key_count.max(*count))
                },
            );
            let parts = pipeline.get_parts(context).ok()?;
            let is_suitable = (group.is_some() || has_sparse_codes(&join_key, key_count, parts))
                && key_count.max(bound_row_count(message, context)?) < max_key_count;
            let (group_key, group_count) = group.unzip();
            is_suitable.then(|| Self {
                aggregate,
                pipeline,
                message,
                message_keys: message_keys.clone(),
                join_key,
                group_key,
                key_counts: [key_count, group_count.unwrap_or(0)],
                context,
            })
        })
    }

    /// Returns `None`, and outputs nothing, if a hash join should run instead.
    pub fn stream_groups(&self, sink: &mut Sink<'_>) -> Result<Option<Flow>> {
        let (context, [key_count, group_count]) = (self.context, self.key_counts);
        let parts = self.pipeline.get_parts(context)?;
        let row_count: usize = parts.iter().map(Part::row_count).sum();
        let mut reservation = context.resources.memory.create_reservation();
        let key_bytes = KEY_BYTES * (key_count + group_count);
        let state_bytes = STATE_BYTES * group_count * self.aggregate.calls.len();
        let selected_count = self.pipeline.sample_row_count(context).unwrap_or(0) as usize;
        if MAX_SELECTIVITY_RATIO * selected_count < row_count
            || selected_count < 2 * group_count
            || !context.try_resize_table(&mut reservation, key_bytes + state_bytes)
        {
            return Ok(None);
        }
        let message = execute_local(self.message, context)?;
        let message_columns = message.get_column_ids();
        let mut aggregation = Aggregation::from(self.aggregate);
        aggregation.keys.retain(|_| self.group_key.is_none());
        let input_ids = list_columns(aggregation.list_expressions());
        let outputs = self.pipeline.outputs.iter().filter(|(id, _)| input_ids.contains(id));
        let weight_indexes = Vec::from_iter(
            (0..message_columns.len()).filter(|&index| input_ids.contains(&message_columns[index])),
        );
        let weights = message.batch.select_columns(&weight_indexes);
        let weight_ids = weight_indexes.iter().map(|&index| message_columns[index]);
        let columns = Vec::from_iter(outputs.clone().map(|(id, _)| *id).chain(weight_ids));
        let outputs = outputs.map(|(_, expr)| expr);

        let (narrow_weight, offsets) = NarrowWeight::encode(&weights).unzip();
        let row_outputs = offsets.unwrap_or_else(|| (0..message.row_count() as u32).collect());
        let message_keys =
            evaluate_all(self.message_keys.iter().copied(), &message_columns, &message.batch)?;
        let Some(join_encoder) = (MAX_SELECTIVITY_RATIO * message.row_count() >= key_count)
            .then(|| KeyEncoder::for_message(self.join_key.clone(), &message_keys, row_outputs))
            .flatten()
        else {
            drop(reservation);
            return self.run_hash_join(&message, sink).map(Some);
        };
        let group_encoder = self.group_key.clone().map(KeyEncoder::for_groups);
        let mut scanned_columns = join_encoder.list_scanned_columns(0);
        let first_group_column = scanned_columns.len();
        scanned_columns
            .extend(group_encoder.iter().flat_map(|encoder| encoder.list_scanned_columns(1)));
        scanned_columns.extend(list_columns(outputs.clone()));
        let encoders =
            Vec::from_iter([join_encoder].into_iter().chain(group_encoder).map(RefCell::new));
        let conjuncts = &Vec::from_iter(&self.pipeline.conjuncts);
        let scan = PartScan { conjuncts, filters: &[], columns: &scanned_columns, context };
        // `consume` gets the scanned columns from the group key on, and the aggregate's inputs.
        let join_rows =
            |parts: Vec<&Part>, consume: &mut dyn FnMut(&Batch, Batch) -> Result<Flow>| {
                scan.stream_with_state(parts, &mut ScanState::new(&encoders), &mut |mut chunk| {
                    let mut message_rows = encoders[0].borrow_mut().list_ids(&chunk.columns);
                    chunk.columns.drain(..first_group_column);
                    if contains_absent(&message_rows) {
                        let rows = find_set_indexes(&map_slice(&message_rows, |row| row != ABSENT));
                        (chunk, message_rows) =
                            (chunk.take(&rows), take_indexes(&message_rows, &rows));
                    }
                    let mut inputs = evaluate_all(
                        outputs.clone(),
                        &scanned_columns[first_group_column..],
                        &chunk,
                    )?;
                    match &narrow_weight {
                        Some(weight) => inputs.columns.push(weight.decode(&message_rows)),
                        None => inputs.columns.extend(weights.take(&message_rows).columns),
                    }
                    consume(&chunk, inputs)
                })
            };
        let Some(group_encoder) = encoders.get(1) else {
            let produce_rows = |sink: &mut Sink<'_>| {
                join_rows(parts.iter().collect(), &mut |_, inputs| emit_batch(inputs, sink))
            };
            return aggregate_rows(
                &aggregation,
                self.aggregate.is_optional,
                &columns,
                produce_rows,
                context,
                sink,
            )
            .map(Some);
        };

        let mut states = GroupStates::new(&aggregation.calls, true, context);
        let mut groups = GroupSet::default();
        // The last full segment of a load has the keys of all earlier ones. If it comes first, its
        // codes are the group ids, and need no translation.
        let mut parts = Vec::from_iter(parts.iter().rev());
        parts.sort_by_key(|part| Reverse(part.row_count()));
        let _ = join_rows(parts, &mut |chunk, inputs| {
            let group_ids = group_encoder.borrow_mut().list_ids(&chunk.columns);
            let group_count = group_encoder.borrow().count_ids();
            groups.insert_ids(&group_ids, group_count);
            states.add_chunk(&group_ids, group_count, &columns, &inputs)?;
            let state_bytes = state_bytes.max(states.estimate_bytes());
            context
                .resize_reservation(&mut reservation, key_bytes + state_bytes)
                .map(Flow::Continue)
        })?;

        let (keys, ids) = (group_encoder.borrow(), find_set_indexes(&groups.is_present));
        let mut output = keys.build_keys(&ids);
        output.extend(
            states.finish(keys.count_ids())?.iter().map(|column| Arc::new(column.take(&ids))),
        );
        emit_batch(Batch::new(output, ids.len()), sink).map(Some)
    }

    /// Continues without the kernel, so that `message` is not computed again.
    fn run_hash_join(&self, message: &Relation, sink: &mut Sink<'_>) -> Result<Flow> {
        let (plan, context) = (&self.aggregate.input, self.context);
        let inputs = Vec::from_iter(plan.list_children().into_iter().map(|child| {
            if std::ptr::eq(child, self.message) {
                Input::Computed(message)
            } else {
                Input::Plan(child)
            }
        }));
        let produce_rows = |sink: &mut Sink<'_>| stream_batches(plan, &inputs, context, &[], sink);
        let (aggregation, is_optional) = (self.aggregate.into(), self.aggregate.is_optional);
        aggregate_rows(
            &aggregation,
            is_optional,
            &plan.get_column_ids(),
            produce_rows,
            context,
            sink,
        )
    }
}

/// A message's only weight, as a 32-bit offset. It replaces the row index, which saves an access.
struct NarrowWeight {
    mapping: IntegerMapping,
    base: i64,
}

impl NarrowWeight {
    /// Also returns the offset of each row.
    fn encode(weights: &Batch) -> Option<(Self, Vec<u32>)> {
        let [column] = &weights.columns[..] else { return None };
        let (mapping, values) = IntegerMapping::map_column(column)?;
        let (base, max) = find_min_max(&values)?;
        (column.nulls.is_none() && max.abs_diff(base) < ABSENT.into())
            .then(|| (Self { mapping, base }, map_slice(&values, |value| (value - base) as u32)))
    }

    fn decode(&self, offsets: &[u32]) -> Arc<Column> {
        let base = self.base;
        let values = map_slice(offsets, move |offset| base + i64::from(offset));
        Arc::new(self.mapping.restore_values(values).into())
    }
}

/// The group ids that have a row.
#[derive(Default)]
struct GroupSet {
    is_present: Vec<bool>,
    first_absent_id: usize,
}

impl GroupSet {
    /// Does no work for each row once all `group_count` ids are present.
    fn insert_ids(&mut self, ids: &[u32], group_count: usize) {
        if self.first_absent_id < group_count {
            self.is_present.resize(group_count, false);
            let flags = self.is_present.as_mut_slice();
            ids.iter().for_each(|&id| flags[id as usize] = true);
            let later_flags = flags[self.first_absent_id..].iter();
            self.first_absent_id += later_flags.take_while(|&&flag| flag).count();
        }
    }
}

/// Whether `key` has a dictionary of integers in many rows, which a hash join would expand and hash.
fn has_sparse_codes(key: &StoredKey, key_count: usize, parts: &[Part]) -> bool {
    let StoredKey::Single(column) = key else { return false };
    let segments = parts.iter().filter_map(get_segment);
    let segments = segments.filter(|segment| segment.has_integer_dictionary(column.0 as usize));
    segments.map(Segment::row_count).sum::<usize>() > MAX_SELECTIVITY_RATIO * key_count
}

fn list_group_keys(aggregate: &Aggregate) -> Vec<&Expr> {
    aggregate.group_by.iter().map(|(_, key)| key).collect()
}

/// Returns the stored form of `keys`, which are one text or any number of integers, and about how
/// many ids it has.
fn describe_key(
    pipeline: &ScanPipeline<'_>,
    keys: &[&Expr],
    context: &LocalContext,
) -> Option<(StoredKey, usize)> {
    let find_stored_column = |key: &&Expr| {
        let id = find_source_column(key)?;
        let (_, output) = pipeline.outputs.iter().find(|output| output.0 == id)?;
        let is_supported =
            key.get_type().is_integer() || key.get_type().is_text() && keys.len() == 1;
        find_source_column(output).filter(|&column| is_supported && column != ROW_ID_COLUMN)
    };
    let columns: Vec<ColumnId> = keys.iter().map(find_stored_column).collect::<Option<_>>()?;
    let (column, parts) = (*columns.first()?, pipeline.get_parts(context).ok()?);
    if columns.len() > 1 {
        let key = DenseKey::new(&columns, parts)?;
        let id_count = key.count_ids();
        return Some((StoredKey::Composite(key), id_count));
    }
    let (mut sketch, mut other_count) = (DistinctSketch::default(), 0);
    for part in parts {
        match get_segment(part).and_then(|segment| segment.get_sketch(column.0 as usize)) {
            Some(segment_sketch) => sketch.merge(segment_sketch),
            None => other_count += part.row_count(),
        }
    }
    Some((StoredKey::Single(column), sketch.estimate_count() as usize + other_count))
}

/// Returns about the most rows that `plan` can have, if that is known before it runs.
fn bound_row_count(plan: &Plan, context: &LocalContext) -> Option<usize> {
    match plan {
        Plan::Reference { id, .. } => context.relations.get(id).map(Relation::row_count),
        Plan::Values { rows, .. } => Some(rows.len()),
        Plan::Scan(scan) => Some(context.tables.get(&scan.table)?.count_live_rows() as usize),
        Plan::Filter { input, .. } | Plan::Project { input, .. } => bound_row_count(input, context),
        Plan::Aggregate(aggregate) => {
            let keys = list_group_keys(aggregate);
            let inputs = match &aggregate.input {
                Plan::Join(join) => [&join.left, &join.right],
                input => [input; 2],
            };
            inputs.into_iter().find_map(|input| {
                Some(describe_key(&ScanPipeline::from_plan(input, context)?, &keys, context)?.1)
            })
        }
        _ => None,
    }
}
