//! Joins two inputs in time order, on equal times or on a band between two bounds.
//!
//! Both inputs advance together, and only the build rows near the current band are in memory.

mod buffer;

use std::sync::Arc;

use buffer::BuildBuffer;
use cutwise_algebra::{Join, JoinKey, JoinKind, Plan, RangeCondition, SortKey};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{Batch, Column, ColumnData, Result};

use super::probe::{Pairs, Prober};
use super::{HashJoin, Side};
use crate::ordered::{
    Attempt, Cursor, EncodedKey, Interruption, KeyIndexes, Outcome, ReadOptions, Source,
    TimeGroups, collect_state, encode_rows, find_time_column, get_times, is_ascending,
    is_repeatable, open_rows, require,
};
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, Threshold};
use crate::stream::{Flow, Input, Sink};

/// An input with up to this many times the least ordered rows is collected, and its keys filter the
/// other. On equal times, a hash join is then as fast.
const SMALL_INPUT_FACTOR: u64 = 4;
/// An input of a band that has no order is sorted if the other has this many rows for each of its own.
const ROWS_PER_SORTED_ROW: u64 = 4;
const MAX_SORTED_ROW_COUNT: u64 = 1 << 22;

/// `value`, over the build side, is at most or at least `bound`, over the probe side.
#[derive(Clone, Copy)]
struct Limit<'a> {
    value: &'a Expr,
    bound: &'a Expr,
    is_strict: bool,
}

struct Band<'a> {
    build_side: Side,
    upper: Limit<'a>,
    lower: Limit<'a>,
    /// The join's other keys.
    keys: Vec<JoinKey>,
    /// The join without inputs, and without the conjuncts of `upper` and `lower`.
    remainder: Join,
}

/// Runs the join in time order, if that is cheap. Also returns the index of the output column whose
/// times [`Outcome::Abandoned`] refers to.
pub(super) fn join_in_order(
    hash_join: HashJoin<'_>,
    inputs: [Input<'_>; 2],
    estimates: [u64; 2],
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<(Outcome, usize)> {
    let HashJoin { join, columns, context, .. } = hash_join;
    let min_row_count = context.resources.limits.min_ordered_row_count as u64;
    if estimates[0].max(estimates[1]) < min_row_count || !inputs.into_iter().all(is_repeatable) {
        return Ok((Outcome::DECLINED, 0));
    }
    let is_small = estimates.map(|count| count <= SMALL_INPUT_FACTOR * min_row_count.max(1));
    // A probe row costs more than a build row.
    let build_sides = match join.kind {
        JoinKind::Full => vec![],
        JoinKind::Inner if estimates[0] > estimates[1] => vec![Side::Left, Side::Right],
        JoinKind::Inner => vec![Side::Right, Side::Left],
        _ => vec![Side::Right],
    };
    let uses_equality = min_row_count == 0 || !is_small.contains(&true);
    for band in build_sides
        .into_iter()
        .flat_map(|side| list_bands(join, side, &columns[side as usize], uses_equality))
    {
        let sides = [band.build_side, band.build_side.get_opposite()];
        let [Some(build_time), Some(probe_time)] =
            [band.upper.value, band.upper.bound].map(find_time_column)
        else {
            continue;
        };
        let find_input = |side: Side, time| {
            let index = columns[side as usize].iter().position(|&id| id == time)?;
            let [count, other_count] =
                [side, side.get_opposite()].map(|side| estimates[side as usize]);
            let source = (!is_small[side as usize])
                .then(|| Source::find_large(inputs[side as usize], time, context));
            let is_inequality = band.keys.len() == join.keys.len();
            let is_sortable = is_inequality
                && count <= MAX_SORTED_ROW_COUNT.min(other_count / ROWS_PER_SORTED_ROW);
            match source {
                Some(None) if !is_sortable => None,
                source => Some((index, source.flatten())),
            }
        };
        let (Some(build), Some(probe)) =
            (find_input(sides[0], build_time), find_input(sides[1], probe_time))
        else {
            continue;
        };
        let time_index = probe.0;
        let outcome = Outcome::from_attempt(|emitted_time| {
            let mut band_join = BandJoin::open(hash_join, &band, inputs, [build, probe], filters)?;
            band_join.join_rows(emitted_time, sink)
        })?;
        return Ok((
            outcome,
            time_index + if sides[1] == Side::Right { columns[0].len() } else { 0 },
        ));
    }
    Ok((Outcome::DECLINED, 0))
}

fn list_bands<'a>(
    join: &'a Join,
    build_side: Side,
    build_columns: &[ColumnId],
    uses_equality: bool,
) -> Vec<Band<'a>> {
    let create_band = |upper, lower, keys, residual| {
        let (left, right) = (Plan::default(), Plan::default());
        let remainder = Join { kind: join.kind, left, right, keys: join.keys.clone(), residual };
        Band { build_side, upper, lower, keys, remainder }
    };
    let mut bands = Vec::new();
    for (index, key) in
        join.keys.iter().enumerate().filter(|(_, key)| uses_equality && !key.nulls_equal)
    {
        let (value, bound) = if build_side == Side::Left {
            (&key.left, &key.right)
        } else {
            (&key.right, &key.left)
        };
        let (limit, mut keys) = (Limit { value, bound, is_strict: false }, join.keys.clone());
        keys.remove(index);
        bands.push(create_band(limit, limit, keys, join.residual.clone()));
    }
    let Some(residual) = &join.residual else { return bands };
    let mut conditions =
        RangeCondition::list_conditions(residual, &|id| build_columns.contains(&id));
    conditions.retain(|condition| {
        let types = [condition.value.get_type(), condition.bound.get_type()];
        let is_comparable = types.iter().all(|data_type| data_type.is_integer())
            || types[0] == types[1] && types[0].is_datetime();
        is_comparable && condition.rejects_nulls()
    });
    let (uppers, lowers): (Vec<_>, Vec<_>) =
        conditions.into_iter().partition(|condition| condition.is_upper_bound);
    for (upper, lower) in
        uppers.iter().flat_map(|upper| lowers.iter().map(move |lower| (upper, lower)))
    {
        // The rows of a period may end in any order.
        if find_time_column(upper.value) == find_time_column(lower.value) {
            let mut conjuncts = residual.clone().split_conjuncts();
            conjuncts.retain(|conjunct| conjunct != upper.conjunct && conjunct != lower.conjunct);
            let residual = (!conjuncts.is_empty()).then(|| Expr::join_conjuncts(conjuncts));
            let [upper, lower] =
                [upper, lower].map(|&RangeCondition { value, bound, is_strict, .. }| Limit {
                    value,
                    bound,
                    is_strict,
                });
            bands.push(create_band(upper, lower, join.keys.clone(), residual));
        }
    }
    bands
}

/// The index of an input's time, and its source unless it is to be collected.
type OrderedInput<'a> = (usize, Option<Source<'a>>);

struct BandJoin<'a> {
    band: &'a Band<'a>,
    hash_join: HashJoin<'a>,
    probe: TimeGroups<'a>,
    probe_time_index: usize,
    buffer: BuildBuffer<'a>,
    prober: Prober<'a>,
    /// The output columns that have ids.
    encoded_outputs: Vec<EncodedKey>,
}

/// Returns the build side's and the probe side's column of a key of `band` that both read as ids.
fn choose_encoded_keys(
    HashJoin { join, context, .. }: HashJoin<'_>,
    band: &Band<'_>,
    ordered: &[OrderedInput<'_>; 2],
) -> Option<[EncodedKey; 2]> {
    let keys = join.keys.iter().flat_map(|key| [&key.left, &key.right]);
    let exprs = Vec::from_iter(keys.chain(&join.residual));
    let sides = [band.build_side, band.build_side.get_opposite()].map(|side| side as usize);
    band.keys.iter().find_map(|key| {
        let [build, probe] =
            sides.map(|side| ([&key.left, &key.right][side], [&join.left, &join.right][side]));
        let indexes = [
            EncodedKey::find_index(build.0, &exprs, build.1)?,
            EncodedKey::find_index(probe.0, &exprs, probe.1)?,
        ];
        let keys =
            [build, probe].into_iter().zip(ordered).filter_map(|((key, input), (_, source))| {
                Some(EncodedKey::new(key, &exprs, input, source.as_ref()?, context))
            });
        let EncodedKey { ids, .. } = keys.collect::<Option<Vec<_>>>()?.pop()?;
        Some(indexes.map(|index| EncodedKey { index, ids: ids.clone() }))
    })
}

impl<'a> BandJoin<'a> {
    /// `ordered` has the build side and then the probe side.
    fn open(
        hash_join: HashJoin<'a>,
        band: &'a Band<'a>,
        inputs: [Input<'_>; 2],
        ordered: [OrderedInput<'a>; 2],
        filters: &[RuntimeFilter],
    ) -> Attempt<Self> {
        let HashJoin { join, columns, context, .. } = hash_join;
        let sides = [band.build_side, band.build_side.get_opposite()];
        let mut filters =
            sides.map(|side| side.select_filters(join.kind, &columns[side as usize], filters));
        let key =
            SortKey { expr: band.lower.value.clone(), is_descending: true, nulls_first: false };
        let threshold = Threshold::new(&key);
        let mut collected = [None, None];
        for index in (0..2).filter(|&index| ordered[index].1.is_none()) {
            let (rows, memory) =
                collect_state(inputs[sides[index] as usize], &filters[index], context)?;
            let keys = hash_join
                .evaluate_keys(sides[index], &rows)
                .map_err(|_| Interruption::Abandoned)?;
            filters[1 - index].extend(hash_join.create_filters(sides[1 - index], &keys));
            collected[index] = Some(open_rows((rows, memory), ordered[index].0)?);
        }
        filters[0].extend(
            key.expr.as_column().map(|id| RuntimeFilter::from_threshold(id, threshold.clone())),
        );
        let probe_time_index = ordered[1].0;
        let keys = choose_encoded_keys(hash_join, band, &ordered)
            .map_or([None, None], |keys| keys.map(Some));
        let encoded_outputs =
            sides.into_iter().zip(keys.clone()).filter_map(|(side, key)| match side {
                Side::Left => key,
                Side::Right => key
                    .filter(|_| join.kind.outputs_right_columns())
                    .map(|key| EncodedKey { index: columns[0].len() + key.index, ..key }),
            });
        let encoded_outputs = encoded_outputs.collect();
        let key_indexes = KeyIndexes::new(band.keys.len(), keys[0].as_ref());
        let mut cursors = Vec::new();
        for ((((_, source), collected), filters), key) in
            ordered.into_iter().zip(collected).zip(filters).zip(keys)
        {
            cursors.extend(collected.map(|rows| encode_rows(rows, key.clone())));
            let options = ReadOptions { filters, key, prefers_whole_times: true };
            cursors.extend(source.map(|source| source.open_with_options(options)).transpose()?);
        }
        let probe = TimeGroups::new(cursors.remove(1), probe_time_index, context);
        let buffer = BuildBuffer::new(cursors.remove(0), threshold, key_indexes, band, hash_join);
        Ok(Self {
            band,
            hash_join,
            probe,
            probe_time_index,
            prober: Prober::new(&band.remainder, band.build_side, &buffer.rows, columns, context),
            buffer,
            encoded_outputs,
        })
    }

    fn join_rows(&mut self, emitted_time: &mut Option<i64>, sink: &mut Sink<'_>) -> Attempt<Flow> {
        let Self { band, hash_join: HashJoin { columns, context, .. }, .. } = *self;
        let probe_side = band.build_side.get_opposite();
        let probe_columns = &columns[probe_side as usize];
        let encoded_outputs = std::mem::take(&mut self.encoded_outputs);
        let sink =
            &mut |rows| sink(encoded_outputs.iter().fold(rows, |rows, key| key.restore_keys(rows)));
        while let Some(rows) = self.probe.read_rows()? {
            let Some(times) = get_times(&rows.columns[self.probe_time_index])? else {
                return Ok(self.prober.probe_pairs(&rows, Pairs::default(), sink)?);
            };
            let upper_bounds = compute_bounds(band.upper, -1, probe_columns, &rows)?;
            let lower_bounds = compute_bounds(band.lower, 1, probe_columns, &rows)?;
            let [lower_bounds, upper_bounds] =
                [get_non_null_times(&lower_bounds)?, get_non_null_times(&upper_bounds)?];
            let least_bounds = if is_ascending(lower_bounds) {
                lower_bounds
            } else {
                &compute_suffix_minima(lower_bounds)
            };
            require(least_bounds[0] >= self.buffer.min_value)?;
            let keys = evaluate_all(probe_side.list_keys(&band.keys), probe_columns, &rows)
                .map_err(|_| Interruption::Abandoned)?;
            let mut start = 0;
            while start < rows.row_count {
                if !self.buffer.has_rows_until(upper_bounds[start]) {
                    self.buffer.advance(
                        band,
                        self.hash_join,
                        least_bounds[start]..upper_bounds[start],
                    )?;
                    self.prober = Prober::new(
                        &band.remainder,
                        band.build_side,
                        &self.buffer.rows,
                        columns,
                        context,
                    );
                }
                let piece = start
                    ..start
                        + upper_bounds[start..]
                            .partition_point(|&bound| self.buffer.has_rows_until(bound));
                let key_ids = self.buffer.find_key_ids(&keys.slice(piece.clone()), &band.keys);
                let needs_one_pair = !band.remainder.kind.outputs_right_columns()
                    && band.remainder.residual.is_none();
                let pairs = self.buffer.list_pairs(
                    &key_ids,
                    &lower_bounds[piece.clone()],
                    &upper_bounds[piece.clone()],
                    needs_one_pair,
                )?;
                if self.prober.probe_pairs(&rows.slice(piece.clone()), pairs, sink)?.is_break() {
                    return Ok(Flow::Break(()));
                }
                (*emitted_time, start) = (Some(times[piece.end - 1]), piece.end);
            }
        }
        Ok(Flow::Continue(()))
    }
}

/// An error abandons the attempt, because the hash join evaluates `expr` only for pairs.
fn evaluate_times(expr: &Expr, columns: &[ColumnId], rows: &Batch) -> Attempt<Arc<Column>> {
    evaluate(expr, columns, rows).map_err(|_| Interruption::Abandoned)
}

fn get_non_null_times(times: &Column) -> Attempt<&[i64]> {
    get_times(times)?.ok_or(Interruption::Abandoned)
}

/// Returns inclusive bounds. A strict one moves by `step`.
fn compute_bounds(
    limit: Limit<'_>,
    step: i64,
    columns: &[ColumnId],
    rows: &Batch,
) -> Attempt<Arc<Column>> {
    let column = evaluate_times(limit.bound, columns, rows)?;
    if !limit.is_strict {
        return Ok(column);
    }
    let bounds = get_non_null_times(&column)?;
    require(!test_any(bounds, move |bound| bound.checked_add(step).is_none()))?;
    Ok(Arc::new(
        ColumnData::Integer(map_slice(bounds, move |bound| bound.wrapping_add(step))).into(),
    ))
}

fn compute_suffix_minima(values: &[i64]) -> Vec<i64> {
    let mut minima = values.to_vec();
    (1..minima.len())
        .rev()
        .for_each(|index| minima[index - 1] = minima[index - 1].min(minima[index]));
    minima
}
