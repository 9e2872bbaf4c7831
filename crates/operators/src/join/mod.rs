//! The hash join, for every join kind and with either side as the build side.
//!
//! The smaller input is materialized and indexed, and the other streams past it. Candidate pairs
//! exist one chunk at a time. A join without keys is the case of one key that all rows share.
//! If the smaller input is too large, both are partitioned by hash, and each pair is joined.

mod as_of;
mod band;
mod batch_search;
mod cyclic;
mod estimate;
mod key_ranges;
mod nearest;
mod ordered_probe;
mod payload;
mod probe;
mod range_index;
mod residual;
mod table;
mod time_limit;

pub(crate) use as_of::reduce_history;
use cutwise_algebra::{Join, JoinKey, JoinKind, Ranking};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, Result};
pub(crate) use cyclic::stream_cyclic_join;
pub(crate) use estimate::estimate_row_count;
use estimate::estimate_row_counts;
pub(crate) use nearest::{select_nearest, stream_nearest};
pub(crate) use ordered_probe::find_join_source;
use probe::Prober;
use table::JoinTable;
use time_limit::LimitedProbe;

use crate::LocalContext;
use crate::keys::ValueSet;
use crate::ordered::{Outcome, skip_emitted_rows};
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, apply_selective_filters, find_source_column};
use crate::spill::{BufferedRows, PartitionBuffer, RowStore};
use crate::stream::{Flow, Input, Sink, emit_chunks, try_continue};

/// A runtime filter pays for its construction when the probe side is this many times larger.
const MIN_FILTER_SIZE_RATIO: u64 = 4;
/// A partition that is still too large after this many divisions has a key that is frequent on both
/// sides, which no hash divides.
const MAX_PARTITION_DEPTH: u32 = 3;
/// Partitioning both sides pays only for a table this many times larger than an aggregate's.
const BUILD_TABLE_RATIO: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left = 0,
    Right = 1,
}

impl Side {
    fn get_opposite(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }

    fn list_keys(self, keys: &[JoinKey]) -> impl Iterator<Item = &Expr> {
        keys.iter().map(move |key| if self == Self::Left { &key.left } else { &key.right })
    }

    /// Whether a row of this side can be output without a match.
    fn is_preserved(self, kind: JoinKind) -> bool {
        match self {
            Self::Left => !matches!(kind, JoinKind::Inner | JoinKind::Semi),
            Self::Right => kind == JoinKind::Full,
        }
    }

    /// Returns those `filters` on the join's output that may be applied to this input instead.
    fn select_filters(
        self,
        kind: JoinKind,
        columns: &[ColumnId],
        filters: &[RuntimeFilter],
    ) -> Vec<RuntimeFilter> {
        let is_valid = kind == JoinKind::Inner || self == Self::Left && kind != JoinKind::Full;
        filters
            .iter()
            .filter(|filter| is_valid && columns.contains(&filter.column))
            .cloned()
            .collect()
    }
}

pub(crate) fn stream_join(
    join: &Join,
    inputs: [Input<'_>; 2],
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let columns = &inputs.map(Input::get_column_ids);
    let hash_join = HashJoin { join, columns, context, depth: 0, nearest: None };
    let estimates = estimate_row_counts(inputs, context);
    let sink: &mut Sink<'_> =
        match band::join_in_order(hash_join, inputs, estimates, filters, sink)? {
            (Outcome::Finished(flow), _) => return Ok(flow),
            (Outcome::Abandoned(None), _) => sink,
            (Outcome::Abandoned(Some(time)), index) => {
                &mut move |rows| skip_emitted_rows(rows, index, time, sink)
            }
        };
    hash_join.join_inputs(inputs, estimates, filters, sink)
}

#[derive(Clone, Copy)]
struct HashJoin<'a> {
    join: &'a Join,
    /// The columns of the left and of the right input.
    columns: &'a [Vec<ColumnId>; 2],
    context: &'a LocalContext,
    /// How many times the inputs have been partitioned.
    depth: u32,
    /// For an as-of join: the side of which a row of the other needs only its first matches.
    nearest: Option<(Side, &'a Ranking)>,
}

impl<'a> HashJoin<'a> {
    fn join_inputs(
        self,
        inputs: [Input<'_>; 2],
        estimates: [u64; 2],
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let Self { join, columns, context, .. } = self;
        let smaller_side = if estimates[0] < estimates[1] { Side::Left } else { Side::Right };
        let build_side = self.nearest.map_or(smaller_side, |(side, _)| side);
        let probe_side = build_side.get_opposite();
        let [build_filters, mut probe_filters] = [build_side, probe_side]
            .map(|side| side.select_filters(join.kind, &columns[side as usize], filters));
        let probe_input = inputs[probe_side as usize];

        let (mut build_rows, mut reservation) = match self.buffer_input(
            build_side,
            inputs[build_side as usize],
            &build_filters,
            false,
        )? {
            BufferedRows::Collected(mut rows) => rows.take_rows()?,
            BufferedRows::Partitioned(build_store) => {
                let BufferedRows::Partitioned(probe_store) =
                    self.buffer_input(probe_side, probe_input, &probe_filters, true)?
                else {
                    unreachable!("the probe side is partitioned from its first row");
                };
                let mut stores = [build_store, probe_store];
                stores.rotate_left(build_side as usize);
                return self.join_partitions(&stores, sink);
            }
        };
        build_rows =
            apply_selective_filters(&build_filters, &columns[build_side as usize], build_rows)?;
        if build_rows.is_empty() && !probe_side.is_preserved(join.kind) {
            return Ok(Flow::Continue(()));
        }
        let _table_reservation = context
            .reserve_memory(JoinTable::estimate_bytes(build_rows.row_count, join.keys.len()))?;
        let build_keys = self.evaluate_keys(build_side, &build_rows)?;
        if estimates[probe_side as usize] >= MIN_FILTER_SIZE_RATIO * build_rows.row_count as u64 {
            probe_filters.extend(self.create_filters(probe_side, &build_keys));
        }
        if build_rows.is_empty() && join.kind == JoinKind::Anti {
            return probe_input.stream_batches(context, &probe_filters, sink);
        }

        let restricted_context =
            self.restrict_probe_scan(probe_side, probe_input, &build_rows, &build_keys)?;
        let context = restricted_context.as_ref().unwrap_or(context);
        if build_side == Side::Right && tests_membership(join, &build_keys) {
            let prober = Prober::new(join, build_side, &build_rows, columns, context);
            let mut members = ValueSet::new(build_keys.columns[0].clone());
            return probe_input.stream_long_chunks(context, &probe_filters, &mut |chunk| {
                let is_matched =
                    members.test_values(&self.evaluate_keys(probe_side, &chunk)?.columns[0], true);
                prober.emit_unpaired_rows(probe_side, &chunk, &is_matched, sink)
            });
        }
        let movable_rows = (!build_side.is_preserved(join.kind)).then_some(&mut build_rows);
        let mut table = JoinTable::new(&build_keys, movable_rows);
        context.resize_reservation(&mut reservation, build_rows.estimate_bytes())?;
        let mut prober = Prober::new(join, build_side, &build_rows, columns, context);
        let (mut ranges, _range_reservation) =
            prober.build_range_index(&table, self.nearest.map(|(_, ranking)| ranking)).unzip();
        if let Some(max_time) = context.max_join_time
            && table.get_repeated_keys().is_some()
            && (join.kind.outputs_right_columns() || join.residual.is_some())
        {
            let (side, input, filters) = (probe_side, probe_input, &probe_filters);
            return LimitedProbe {
                hash_join: HashJoin { context, ..self },
                side,
                input,
                filters,
                table,
                prober,
                ranges,
            }
            .probe_rows(max_time, sink);
        }
        try_continue!(probe_input.stream_long_chunks(context, &probe_filters, &mut |chunk| {
            let key_ids = table.find_key_ids(&self.evaluate_keys(probe_side, &chunk)?, &join.keys);
            prober.probe_chunk(&table, ranges.as_mut(), &chunk, &key_ids, sink)
        }));
        prober.finish(sink)
    }

    /// Returns filters that drop probe rows without an output.
    fn create_filters(self, probe_side: Side, build_keys: &Batch) -> Vec<RuntimeFilter> {
        let join = self.join;
        let create_filter = match join.kind {
            kind if !probe_side.is_preserved(kind) => RuntimeFilter::from_keys,
            // The anti join of a directory, whose NULLs are equal, removes too few rows for a filter.
            JoinKind::Anti if tests_membership(join, build_keys) && !join.keys[0].nulls_equal => {
                RuntimeFilter::from_excluded_keys
            }
            _ => return Vec::new(),
        };
        let keys = join.keys.iter().zip(probe_side.list_keys(&join.keys)).zip(&build_keys.columns);
        Vec::from_iter(keys.filter_map(|((key, probe_key), values)| {
            let column = find_source_column(probe_key)
                .filter(|_| !key.nulls_equal || values.nulls.is_none())?;
            Some(create_filter(column, values.clone()))
        }))
    }

    fn evaluate_keys(self, side: Side, rows: &Batch) -> Result<Batch> {
        evaluate_all(side.list_keys(&self.join.keys), &self.columns[side as usize], rows)
    }

    /// Collects `input`, and partitions it at once if it `is_partitioned`, or else when a table of
    /// its rows would be too large.
    fn buffer_input(
        self,
        side: Side,
        input: Input<'_>,
        filters: &[RuntimeFilter],
        mut is_partitioned: bool,
    ) -> Result<BufferedRows<'a>> {
        let Self { join, columns, context, depth, .. } = self;
        let evaluate_keys = move |rows: &Batch| self.evaluate_keys(side, rows);
        let mut buffer =
            PartitionBuffer::new(columns[side as usize].len(), depth, context, evaluate_keys);
        let can_partition = !join.keys.is_empty() && depth < MAX_PARTITION_DEPTH;
        let mut table_reservation = context.resources.memory.create_reservation();
        if is_partitioned {
            buffer.start_partitioning()?;
        }
        let _ = input.stream_batches(context, filters, &mut |rows| {
            if can_partition && !is_partitioned {
                let row_count = buffer.collector.row_count() + rows.row_count;
                let table_bytes = JoinTable::estimate_bytes(row_count, join.keys.len());
                is_partitioned = row_count
                    > BUILD_TABLE_RATIO * context.resources.limits.table_key_count
                    || !context.try_resize_table(
                        &mut table_reservation,
                        table_bytes + buffer.collector.byte_count(),
                    );
                if is_partitioned {
                    table_reservation.resize(0)?;
                    buffer.start_partitioning()?;
                }
            }
            let mut add_rows = |rows| buffer.add_rows(rows).map(Flow::Continue);
            if is_partitioned { emit_chunks(&rows, context, &mut add_rows) } else { add_rows(rows) }
        })?;
        buffer.finish()
    }

    fn join_partitions(self, stores: &[RowStore<'_>; 2], sink: &mut Sink<'_>) -> Result<Flow> {
        for index in 0..self.context.resources.limits.partition_count {
            let inputs = [0, 1].map(|side| Input::Partition {
                columns: &self.columns[side],
                store: &stores[side],
                index,
            });
            let estimates = estimate_row_counts(inputs, self.context);
            try_continue!(Self { depth: self.depth + 1, ..self }.join_inputs(
                inputs,
                estimates,
                &[],
                sink
            ));
        }
        Ok(Flow::Continue(()))
    }
}

/// Whether `join` only asks if the right side has a left row's value.
fn tests_membership(join: &Join, build_keys: &Batch) -> bool {
    !join.kind.outputs_right_columns()
        && join.residual.is_none()
        && matches!(&join.keys[..], [key] if !key.nulls_equal || build_keys.columns[0].nulls.is_none())
}
