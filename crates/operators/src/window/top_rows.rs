//! Drops rows that cannot be among the first of their partition, before anything is sorted.
//!
//! Each partition keeps its `limit` best values of the first sort key. A row whose value is worse
//! than all of them is dropped. The others wait in a buffer, where later rows may displace them.

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{Agreement, JoinKind, Plan, SortKey, Window, WindowFunction, may_vary};
use cutwise_expression::{Expr, Function, evaluate};
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Batch, Column, ColumnData, Result, Value, find_set_indexes};

use crate::collector::Collector;
use crate::keys::{ABSENT, KeyTable};
use crate::ordered::Source;
use crate::parallel::count_read_rows;
use crate::relation::evaluate_all;
use crate::relation::take_indexes;
use crate::runtime_filter::{RuntimeFilter, Threshold};
use crate::scan::ScanPipeline;
use crate::sort::{rank_float, rank_prefix};
use crate::stream::{Flow, Input};
use crate::{LocalContext, Reservation};

/// An insertion shifts up to this many values.
const MAX_LIMIT: i64 = 1024;
/// The buffer is filtered again when it has this many rows more than twice those that last remained.
const BUFFER_SLACK: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct RankLimit {
    count: usize,
    /// Whether equal values count once.
    is_dense: bool,
}

impl RankLimit {
    /// Returns `None` unless `predicate` on the output of `window` keeps only a few first rows.
    pub fn find(window: &Window, predicate: &Expr) -> Option<Self> {
        let (limit, call_index) = window.find_rank_limit(predicate)?;
        let is_dense = window.calls[call_index].1.function == WindowFunction::DenseRank;
        (limit <= MAX_LIMIT && !window.order_by.is_empty())
            .then_some(Self { count: limit.max(1) as usize, is_dense })
    }
}

/// Passes on a superset of the rows of `input` whose rank in `window` is within `limit`.
pub(super) fn stream_top_rows(
    window: &Window,
    limit: RankLimit,
    input: Input<'_>,
    context: &LocalContext,
    consume: &mut dyn FnMut(Batch) -> Result<()>,
) -> Result<()> {
    let (columns, key) = (input.get_column_ids(), &window.order_by[0]);
    let mut state = TopRows {
        context,
        limit,
        groups: KeyTable::new(window.partition_by.len()),
        best_ranks: Vec::new(),
        cutoff: Cutoff::default(),
        is_full: false,
        scale: None,
        buffer: Collector::new(columns.len() + 2, context),
        reservation: context.resources.memory.create_reservation(),
    };
    // A threshold without a value only asks a scan to start where the best rows probably are.
    let scan_hint =
        key.expr.as_column().map(|id| RuntimeFilter::from_threshold(id, Threshold::new(key)));
    let max_buffer_bytes = context.resources.limits.table_bytes / 2;
    let mut kept_count = 0;
    let periods = split_into_periods(window, input, context);
    let inputs =
        periods.as_ref().map_or(vec![input], |periods| periods.iter().map(Input::Plan).collect());
    for (index, input) in inputs.into_iter().enumerate() {
        let mut filters = Vec::from_iter(scan_hint.clone());
        if let (1.., [Expr::Column(field)]) = (index, &window.partition_by[..]) {
            filters.push(RuntimeFilter::from_excluded_keys(field.id, state.list_complete_keys()));
        }
        let _ = input.stream(context, &filters, &mut |chunk| {
            let keys = evaluate_all(&window.partition_by, &columns, &chunk)?;
            let ranks = state.rank_values(&*evaluate(&key.expr, &columns, &chunk)?, key);
            state.add_rows(&chunk, &keys, ranks)?;
            let slack = BUFFER_SLACK.min(context.resources.limits.batch_row_count);
            if state.buffer.row_count() > 2 * kept_count + slack
                || state.buffer.byte_count() > max_buffer_bytes
            {
                state.filter_buffer()?;
                if state.buffer.byte_count() > max_buffer_bytes * 2 / 3 {
                    state.flush_buffer(consume)?;
                }
                kept_count = state.buffer.row_count();
            }
            Ok(Flow::Continue(()))
        })?;
    }
    state.filter_buffer()?;
    state.flush_buffer(consume)
}

/// Divides a scan that is in the order of the first sort key into periods of growing length, from the
/// best times on. A key that has its rows after one period needs no row of the later ones.
fn split_into_periods(
    window: &Window,
    input: Input<'_>,
    context: &LocalContext,
) -> Option<Vec<Plan>> {
    /// Each period ends after this fraction of the rows.
    const END_DIVISORS: [usize; 2] = [64, 8];
    let (Input::Plan(plan), [Expr::Column(_)], key) =
        (input, &window.partition_by[..], &window.order_by[0])
    else {
        return None;
    };
    let scan = find_semijoin_scan(plan, context)?;
    let source = Source::find_large(Input::Plan(scan), key.expr.as_column()?, context)?;
    let mut times = source.summary.sample_times;
    let (mut is_within, mut is_beyond) = (Function::LessOrEqual, Function::Greater);
    if key.is_descending {
        times.reverse();
        (is_within, is_beyond) = (Function::GreaterOrEqual, Function::Less);
    }
    let (mut periods, mut remainder) = (Vec::new(), scan.clone());
    for divisor in END_DIVISORS {
        let end = Expr::literal(
            Value::Integer(*times.get(times.len().div_ceil(divisor))?),
            key.expr.get_type().clone(),
        );
        let compare = |function| Expr::predicate(function, vec![key.expr.clone(), end.clone()]);
        let is_null = Expr::predicate(Function::IsNull, vec![key.expr.clone()]);
        periods.push(remainder.clone().filter(Expr::join_disjuncts([compare(is_within), is_null])));
        remainder = remainder.filter(compare(is_beyond));
    }
    periods.push(remainder);
    Some(periods.into_iter().map(|period| replace_semijoin_scan(plan, period)).collect())
}

/// Returns the scan pipeline that `plan` is, or that it restricts by semijoins which are cheap to repeat.
fn find_semijoin_scan<'a>(plan: &'a Plan, context: &LocalContext) -> Option<&'a Plan> {
    const MAX_REPEATED_ROW_COUNT: usize = 1 << 16;
    match plan {
        Plan::Join(join) if join.kind == JoinKind::Semi => {
            let is_small = count_read_rows(&join.right, context)? <= MAX_REPEATED_ROW_COUNT;
            find_semijoin_scan(&join.left, context)
                .filter(|_| is_small && !may_vary(&join.right, Agreement::IdenticalRows))
        }
        _ => ScanPipeline::from_plan(plan, context).map(|_| plan),
    }
}

/// Replaces the result of [`find_semijoin_scan`] in `plan` with `scan`.
fn replace_semijoin_scan(plan: &Plan, scan: Plan) -> Plan {
    let Plan::Join(join) = plan else { return scan };
    let left = replace_semijoin_scan(&join.left, scan);
    left.join(join.kind, join.right.clone(), join.keys.clone(), join.residual.clone())
}

/// No row of the first `group_count` groups qualifies with more than `rank`. Rows in time order soon
/// all fail this test, which needs no random read.
#[derive(Clone, Copy, Default)]
struct Cutoff {
    rank: i64,
    group_count: u32,
    /// The rows that were added since it was computed.
    row_count: usize,
}

struct TopRows<'a> {
    context: &'a LocalContext,
    limit: RankLimit,
    groups: KeyTable,
    /// The least `limit.count` ranks of each group in ascending order, padded with `i64::MAX`.
    best_ranks: Vec<i64>,
    cutoff: Cutoff,
    /// Whether new groups are no longer tracked.
    is_full: bool,
    /// The scale of the numerics that have been ranked.
    scale: Option<u16>,
    /// Each row is followed by its rank and by its group, which may be [`ABSENT`].
    buffer: Collector<'a>,
    reservation: Reservation,
}

impl TopRows<'_> {
    fn add_rows(&mut self, rows: &Batch, keys: &Batch, ranks: Option<Vec<i64>>) -> Result<()> {
        let (groups, ranks) = match ranks {
            Some(ranks) => (self.find_groups(keys)?, ranks),
            None => (vec![ABSENT; rows.row_count], vec![0; rows.row_count]),
        };
        self.refresh_cutoff(rows.row_count);
        let Cutoff { rank: max_rank, group_count, .. } = self.cutoff;
        let mut candidates = find_set_indexes(&map_pairs(&groups, &ranks, move |group, rank| {
            (rank <= max_rank) | (group >= group_count)
        }));
        let qualifies = map_slice(&candidates, |row| {
            self.can_qualify(groups[row as usize], ranks[row as usize])
        });
        candidates = take_indexes(&candidates, &find_set_indexes(&qualifies));
        for &row in &candidates {
            self.insert_rank(groups[row as usize], ranks[row as usize]);
        }
        let mut rows = rows.take(&candidates);
        let ranks = map_slice(&candidates, |row| ranks[row as usize]);
        let groups = map_slice(&candidates, |row| groups[row as usize].into());
        rows.columns
            .extend([ranks, groups].map(|values| Arc::new(ColumnData::Integer(values).into())));
        self.buffer.add_rows(rows)
    }

    /// Returns the keys that have `limit.count` ranks. The partition has one key.
    fn list_complete_keys(&self) -> Arc<Column> {
        let worst_ranks =
            self.best_ranks.iter().skip(self.limit.count - 1).step_by(self.limit.count);
        self.groups
            .build_keys()
            .filter(&Vec::from_iter(worst_ranks.map(|&rank| rank < i64::MAX)))
            .columns
            .remove(0)
    }

    fn refresh_cutoff(&mut self, new_row_count: usize) {
        self.cutoff.row_count += new_row_count;
        if self.cutoff.row_count > 2 * self.groups.key_count() {
            let worst_ranks =
                self.best_ranks.iter().skip(self.limit.count - 1).step_by(self.limit.count);
            let rank = worst_ranks.copied().max().unwrap_or(0);
            self.cutoff =
                Cutoff { rank, group_count: self.groups.key_count() as u32, row_count: 0 };
        }
    }

    fn find_groups(&mut self, keys: &Batch) -> Result<Vec<u32>> {
        let max_group_count = self.groups.key_count() + keys.row_count;
        let max_bytes =
            self.groups.estimate_bytes() + size_of::<i64>() * self.limit.count * max_group_count;
        self.is_full |= !self.context.try_resize_table(&mut self.reservation, 2 * max_bytes);
        if self.is_full {
            return Ok(self.groups.find_ids(keys));
        }
        let groups = self.groups.insert_keys(keys);
        self.best_ranks.resize(self.groups.key_count() * self.limit.count, i64::MAX);
        Ok(groups)
    }

    /// Returns a nondecreasing function of the sort order, or `None` if `values` has none.
    fn rank_values(&mut self, values: &Column, key: &SortKey) -> Option<Vec<i64>> {
        let inversion = -i64::from(key.is_descending);
        let ranks = match &values.data {
            ColumnData::Decimal { scale, .. } if scale != self.scale.get_or_insert(*scale) => {
                return None;
            }
            ColumnData::Integer(values)
            | ColumnData::Decimal { mantissas: values, .. }
            | ColumnData::Interval { lengths: values, .. } => {
                map_slice(values, move |value| value ^ inversion)
            }
            ColumnData::Boolean(values) => {
                map_slice(values, move |value| i64::from(value) ^ inversion)
            }
            ColumnData::Float(values) => {
                map_slice(values, move |value| rank_float(value) ^ inversion)
            }
            ColumnData::Text { dictionary, codes } => map_slice(codes, |code| {
                rank_prefix(dictionary[code as usize].as_bytes()) ^ inversion
            }),
            ColumnData::Generic(_) | ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
                return None;
            }
        };
        let Some(nulls) = &values.nulls else { return Some(ranks) };
        let null_rank = if key.nulls_first { i64::MIN } else { i64::MAX };
        Some(map_pairs(&ranks, nulls, move |rank, is_null| if is_null { null_rank } else { rank }))
    }

    #[inline(always)]
    fn locate_ranks(&self, group: u32) -> Range<usize> {
        group as usize * self.limit.count..(group as usize + 1) * self.limit.count
    }

    #[inline(always)]
    fn can_qualify(&self, group: u32, rank: i64) -> bool {
        self.best_ranks.get(self.locate_ranks(group).end - 1).is_none_or(|&worst| rank <= worst)
    }

    fn insert_rank(&mut self, group: u32, rank: i64) {
        let range = self.locate_ranks(group);
        let Some(ranks) = self.best_ranks.get_mut(range) else { return };
        let index = ranks.partition_point(|&other| other <= rank);
        if index < ranks.len() && !(self.limit.is_dense && index > 0 && ranks[index - 1] == rank) {
            ranks.copy_within(index..ranks.len() - 1, index + 1);
            ranks[index] = rank;
        }
    }

    fn filter_buffer(&mut self) -> Result<()> {
        let (chunks, _reservation) = self.buffer.take_chunks();
        for chunk in chunks {
            let columns =
                chunk.columns.last_chunk().map(|[ranks, groups]| (&ranks.data, &groups.data));
            let Some((ColumnData::Integer(ranks), ColumnData::Integer(groups))) = columns else {
                unreachable!("add_rows appends two integer columns");
            };
            let is_kept =
                map_pairs(groups, ranks, |group, rank| self.can_qualify(group as u32, rank));
            self.buffer.add_rows(chunk.filter(&is_kept))?;
        }
        Ok(())
    }

    fn flush_buffer(&mut self, consume: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        let (chunks, _reservation) = self.buffer.take_chunks();
        chunks.into_iter().try_for_each(|mut chunk| {
            chunk.columns.truncate(chunk.columns.len() - 2);
            consume(chunk)
        })
    }
}
