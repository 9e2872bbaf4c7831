//! Percentiles of a stored column of integers, decimals or times, in two passes over its codes.
//!
//! The groups are the cells of a [`CodedPlan`], plus one. The few rows that have no codes, such as those
//! in memory, are held, and get further groups if no cell has their keys.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, has_distinguishable_equal_values};
use cutwise_encoding::IntegerMapping;
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_segment::{Part, Segment};
use cutwise_types::simd::{map_slice, take_indexes};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

use super::domain::Domain;
use super::plan::get_representation;
use super::{CodedAggregator, CodedPlan};
use crate::Reservation;
use crate::aggregate::{Aggregation, HISTOGRAM_BYTES, Histograms, is_percentile};
use crate::keys::KeyTable;
use crate::ordered::{Attempt, Interruption, require};
use crate::relation::{evaluate_all, find_non_null_rows};
use crate::scan::part_scanner::{PartScan, ScanState, get_segment};
use crate::scan::{find_monotone_source, list_columns};
use crate::stream::{Flow, Producer, Sink, emit_batch};

/// With fewer rows, the histograms cost more than they save.
const MIN_ROWS_PER_GROUP: usize = 256;
/// At most one row in this many may have no codes.
const MIN_ROWS_PER_HELD_ROW: usize = 8;
const SAMPLE_BLOCK_COUNT: usize = 16;
const SAMPLE_STRIDE: usize = 7;

pub(in crate::scan) struct Percentiles {
    table: KeyTable,
    /// A row for each key of `table`.
    results: Batch,
    _reservation: Reservation,
}

/// The value of the percentiles, a nondecreasing function of one stored column.
struct Measure<'a> {
    expr: &'a Expr,
    column: ColumnId,
    domain: Domain,
    mapping: IntegerMapping,
    origin: i64,
}

/// Returns `None` unless the calls that are not mergeable are percentiles of one value, and codes are
/// faster than values.
pub(in crate::scan) fn select_percentiles(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
) -> Result<Option<Percentiles>> {
    let calls = Vec::from_iter(aggregation.calls.iter().filter(|call| !call.is_mergeable()));
    let is_suitable = |call: &&AggregateCall| {
        is_percentile(call)
            && call.order_by == calls[0].order_by
            && call.filter.is_none()
            && call.multiplicity.is_none()
            && !call.is_distinct
    };
    let has_plain_keys =
        !aggregation.keys.iter().any(|key| has_distinguishable_equal_values(key.get_type()));
    if calls.is_empty() || !calls.iter().all(is_suitable) || !has_plain_keys {
        return Ok(None);
    }
    match run_passes(scan, &aggregation.keys, &calls, parts) {
        Ok(percentiles) => Ok(Some(percentiles)),
        Err(Interruption::Abandoned) => Ok(None),
        Err(Interruption::Failed(error)) => Err(error),
    }
}

fn run_passes(
    scan: &PartScan<'_>,
    keys: &[Expr],
    calls: &[&AggregateCall],
    parts: &[Part],
) -> Attempt<Percentiles> {
    let (context, limits) = (scan.context, &scan.context.resources.limits);
    let is_candidate = |part: &&Part| {
        scan.simplify_conjuncts(&|id| get_segment(part)?.get_zone(id.0 as usize)).is_some()
    };
    let parts = Vec::from_iter(parts.iter().filter(is_candidate));
    let grouping = Aggregation { keys: keys.to_vec(), calls: Vec::new() };
    let plan = CodedPlan::new(scan, &grouping, &parts, &[])?.ok_or(Interruption::Abandoned)?;
    let segments = Vec::from_iter(parts.iter().filter_map(|part| get_segment(part)));
    let measure = Measure::new(&calls[0].order_by[0].expr, &segments)?;
    let row_count: usize = parts.iter().map(|part| part.count_live_rows()).sum();
    let [max_cell_count, max_held_count] = match limits.min_coded_row_count {
        0 => [usize::MAX; 2],
        _ => [row_count / MIN_ROWS_PER_GROUP, row_count / MIN_ROWS_PER_HELD_ROW],
    };
    require(plan.time_stride <= max_cell_count && row_count < 1 << 31)?;

    let mut reservation = context.resources.memory.create_reservation();
    let mut reserve_bytes = |group_count: usize, byte_count: usize| {
        let byte_count =
            group_count * (HISTOGRAM_BYTES + 64 * (calls.len() + keys.len())) + byte_count;
        require(
            byte_count <= reservation.get_byte_count()
                || context.try_resize_table(&mut reservation, byte_count),
        )
    };
    let (mut aggregator, mut histograms) =
        (CodedAggregator::new(&plan, context), Histograms::new(measure.draw_sample(&segments)?));
    let (mut coded_parts, mut held_parts) = (Vec::new(), Vec::new());
    for &part in &parts {
        let is_added =
            measure.visit_codes(&mut aggregator, part, &mut |groups, group_count, codes| {
                require(group_count - 1 <= max_cell_count)?;
                reserve_bytes(group_count, 0)
                    .map(|()| histograms.add_codes(groups, group_count, codes))
            })?;
        if is_added { &mut coded_parts } else { &mut held_parts }.push(part);
    }
    require(held_parts.iter().map(|part| part.count_live_rows()).sum::<usize>() <= max_held_count)?;

    // Each group of `table` has an entry in `groups`.
    let mut groups = find_set_indexes(&histograms.mark_used_groups());
    groups.retain(|&group| group > 0);
    let mut table = KeyTable::new(keys.len());
    let cell_keys = aggregator.build_keys(&map_slice(&groups, |group| group - 1));
    let ids = table.insert_keys(&Batch::new(cell_keys, groups.len()));
    let mut groups = ids.iter().zip(groups).fold(vec![0; ids.len()], |mut groups, (&id, group)| {
        groups[id as usize] = group;
        groups
    });
    let (mut group_count, mut held_groups, mut held_codes) =
        (histograms.count_groups().max(1), Vec::new(), Vec::new());
    let (columns, mut outcome) = (&list_columns(keys.iter().chain([measure.expr])), Ok(()));
    let _ = PartScan { columns, ..*scan }.stream_with_state(
        held_parts,
        &mut ScanState::new(&[]),
        &mut |rows| {
            let ids = table.insert_keys(&evaluate_all(keys, columns, &rows)?);
            while groups.len() < table.key_count() {
                groups.push(group_count as u32);
                group_count += 1;
            }
            let values = &rows.columns[columns.partition_point(|&id| id < measure.column)];
            outcome = measure.encode_values(values).and_then(|(rows, codes)| {
                held_groups.extend(take_indexes(&groups, &take_indexes(&ids, &rows)));
                held_codes.extend(codes);
                reserve_bytes(group_count, 32 * held_codes.len())
            });
            Ok(if outcome.is_ok() { Flow::Continue(()) } else { Flow::Break(()) })
        },
    )?;
    outcome.and(require(!groups.is_empty()))?;

    // A key is a code minus `middle`, so a held value may be outside the domain.
    let middle = i64::from(measure.domain.max_code / 2 + 1);
    let held_keys =
        held_codes.iter().map(|&code: &i64| i32::try_from(code.checked_sub(middle)?).ok());
    let held_keys = held_keys.collect::<Option<Vec<_>>>().ok_or(Interruption::Abandoned)?;
    let held_codes = map_slice(&held_codes, |code| code.clamp(1, u32::MAX.into()) as u32);
    histograms.add_codes(&held_groups, group_count, &held_codes);
    let mut selection = histograms.choose_buckets(calls)?;
    reserve_bytes(
        group_count,
        32 * held_codes.len() + size_of::<i32>() * selection.count_kept_codes(),
    )?;
    selection.add_codes(&held_groups, &held_codes, |row| held_keys[row]);
    for part in coded_parts {
        require(measure.visit_codes(&mut aggregator, part, &mut |groups, _, codes| {
            selection.add_codes(groups, codes, |row| (i64::from(codes[row]) - middle) as i32);
            Ok(())
        })?)?;
    }
    let columns = selection
        .finish(|keys| measure.decode_codes(&map_slice(keys, |key| i64::from(key) + middle)))?;
    let results =
        Batch::new(columns.into_iter().map(Arc::new).collect(), group_count).take(&groups);
    Ok(Percentiles { table, results, _reservation: reservation })
}

type VisitCodes<'a> = dyn FnMut(&[u32], usize, &[u32]) -> Attempt<()> + 'a;

impl<'a> Measure<'a> {
    fn new(expr: &'a Expr, segments: &[&Segment]) -> Attempt<Self> {
        use IntegerMapping::{Decimal, DecimalDouble, Integer};
        let column = find_monotone_source(expr).ok_or(Interruption::Abandoned)?;
        let domain = Domain::new(column, segments, 0)?.ok_or(Interruption::Abandoned)?;
        let (
            Some(mapping @ (Integer | Decimal { scale: ..=30 } | DecimalDouble { .. })),
            Some(origin),
        ) = (domain.mapping, domain.get_origin())
        else {
            return Err(Interruption::Abandoned);
        };
        let measure = Self { expr, column, domain, mapping, origin };
        measure.check_codes([1, measure.domain.max_code.into()])?;
        Ok(measure)
    }

    /// Abandons the attempt unless every code within `bounds` has a value with only one representation.
    fn check_codes(&self, bounds: [i64; 2]) -> Attempt<()> {
        let has_negative_values = self.origin.saturating_add(bounds[0]) < 0;
        let values = self.decode_codes(&bounds).map_err(|_| Interruption::Abandoned)?;
        // Rounding a negative double to another floating-point type may give -0.
        let may_round = self.expr.as_call().is_some()
            && matches!(self.mapping, IntegerMapping::DecimalDouble { .. });
        require(
            get_representation(&values).is_some()
                && !(may_round && (has_negative_values || !self.expr.get_type().is_float())),
        )
    }

    fn decode_codes(&self, codes: &[i64]) -> Result<Arc<Column>> {
        let values =
            self.mapping.restore_values(map_slice(codes, |code| code.wrapping_add(self.origin)));
        evaluate(self.expr, &[self.column], &Batch::new(vec![Arc::new(values.into())], codes.len()))
    }

    /// Returns the rows of the stored `values` that are not NULL, and their codes, which may be any integers.
    fn encode_values(&self, values: &Arc<Column>) -> Attempt<(Vec<u32>, Vec<i64>)> {
        let rows = find_non_null_rows(std::slice::from_ref(values))
            .unwrap_or_else(|| (0..values.len() as u32).collect());
        if rows.is_empty() {
            return Ok(Default::default());
        }
        let integers =
            self.mapping.try_map_values(&values.take(&rows).data).ok_or(Interruption::Abandoned)?;
        let codes = map_slice(&integers, |integer| integer.saturating_sub(self.origin));
        self.check_codes(cutwise_types::simd::find_min_max(&codes).unwrap_or_default().into())?;
        Ok((rows, codes))
    }

    fn draw_sample(&self, segments: &[&Segment]) -> Result<Vec<u32>> {
        let mut sample = Vec::new();
        for index in 0..SAMPLE_BLOCK_COUNT {
            let segment = segments[index * segments.len() / SAMPLE_BLOCK_COUNT];
            if let Some(mut reader) =
                self.domain.open_segment(segment)?.filter(|_| segment.block_count() > 0)
            {
                let block_index =
                    cutwise_types::mix_bits(index as u64) as usize % segment.block_count();
                sample.extend(reader.read_codes(block_index)?.iter().step_by(SAMPLE_STRIDE));
            }
        }
        Ok(sample)
    }

    /// Calls `visit` with the groups of each block, their number and its codes. A dropped row has group
    /// zero. Returns false, and visits nothing, if `part` has no codes.
    fn visit_codes(
        &self,
        aggregator: &mut CodedAggregator<'_>,
        part: &Part,
        visit: &mut VisitCodes<'_>,
    ) -> Attempt<bool> {
        let reader =
            get_segment(part).map(|segment| self.domain.open_segment(segment)).transpose()?;
        let Some(mut reader) = reader.flatten() else { return Ok(false) };
        let mut outcome = Ok(());
        let end = aggregator.visit_cells(part, &mut |block_index, cells, cell_count| {
            let groups = map_slice(cells, |cell| cell.wrapping_add(1));
            outcome = visit(&groups, 1 + cell_count, reader.read_codes(block_index)?);
            Ok(outcome.is_ok())
        })?;
        outcome.and(require(end == 0 || end == part.row_count())).map(|()| end > 0)
    }
}

impl Percentiles {
    /// Outputs the groups of `aggregation`. `aggregate_others` outputs them with its mergeable calls.
    pub fn stream_groups(
        mut self,
        aggregation: &Aggregation,
        sink: &mut Sink<'_>,
        aggregate_others: impl Producer,
    ) -> Result<Flow> {
        let key_count = aggregation.keys.len();
        if !aggregation.calls.iter().any(AggregateCall::is_mergeable) {
            let keys = self.table.build_keys().columns.into_iter();
            return emit_batch(
                Batch::new(keys.chain(self.results.columns).collect(), self.results.row_count),
                sink,
            );
        }
        aggregate_others(&mut |mut groups| {
            let ids = self.table.find_ids(&groups.select_columns(&Vec::from_iter(0..key_count)));
            let mut results = self.results.take_or_null(&ids).columns.into_iter();
            for (index, _) in
                (key_count..).zip(&aggregation.calls).filter(|(_, call)| !call.is_mergeable())
            {
                groups.columns.splice(index..index, results.next());
            }
            sink(groups)
        })
    }
}
