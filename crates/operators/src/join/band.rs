//! Joins two inputs in time order, on equal times or on a band between two bounds.
//!
//! The build side passes through a buffer that holds the rows which a later probe row can still match.
//! An array has the latest buffered row of each key that is within the current upper bound, and each
//! row links to the previous one of its key. So a probe row reads exactly its candidates.

use std::ops::Range;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan, RangeCondition, SortKey};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{Batch, Result, Value};

use super::probe::{Pairs, Prober};
use super::{HashJoin, Side};
use crate::keys::{ABSENT, KeyTable};
use crate::ordered::{
    Attempt, BoxedCursor, Cursor, Interruption, Outcome, Source, StateMemory, TimeGroups,
    collect_state, count_until, find_time_column, get_times, is_ascending, is_repeatable,
    open_rows, require,
};
use crate::relation::{evaluate_all, replace_nulls};
use crate::runtime_filter::{RuntimeFilter, Threshold};
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink};

/// An input with up to this many times the least ordered rows is collected, and its keys filter the
/// other. On equal times, a hash join is then as fast.
const SMALL_INPUT_FACTOR: u64 = 4;
/// A join with more candidates is left to the hash join, which skips pairs and limits their time.
const MAX_PAIRS_PER_ROW: usize = 32;
/// Keys that have left the buffer are forgotten when the table is this large.
const MIN_CLEARED_KEY_COUNT: usize = 1 << 16;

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
            let source = (!is_small[side as usize])
                .then(|| Source::find_large(inputs[side as usize], time, context));
            Some((index, source.map_or(Some(None), |source| source.map(Some))?))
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
}

struct BuildBuffer<'a> {
    /// `None` after the last row.
    input: Option<BoxedCursor<'a>>,
    /// Lets the scan skip the blocks below the lower bounds.
    threshold: Threshold,
    keys: KeyTable,
    /// The buffered rows, with their key ids and the values that the bounds apply to.
    rows: Batch,
    key_ids: Vec<u32>,
    upper_values: Vec<i64>,
    /// Empty if they are `upper_values`.
    lower_values: Vec<i64>,
    /// The greatest upper value that was read. Further rows may have it too.
    last_value: i64,
    /// The rows below this lower bound have been dropped.
    min_value: i64,
    /// For each key id, one more than the index of its latest linked row, or zero.
    latest_rows: Vec<u32>,
    /// The previous entry of `latest_rows`, for each row that is linked.
    links: Vec<u32>,
    memory: StateMemory<'a>,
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
        let mut cursors = Vec::new();
        for (((_, source), collected), filters) in ordered.into_iter().zip(collected).zip(filters) {
            cursors.extend(collected);
            cursors.extend(source.map(|source| source.open_cursor(filters)).transpose()?);
        }
        let rows = Batch::empty(columns[band.build_side as usize].len());
        Ok(Self {
            band,
            hash_join,
            probe: TimeGroups::new(cursors.remove(1), probe_time_index, context),
            probe_time_index,
            prober: Prober::new(&band.remainder, band.build_side, &rows, columns, context),
            buffer: BuildBuffer {
                input: cursors.pop(),
                threshold,
                keys: KeyTable::new(band.keys.len()),
                rows,
                key_ids: Vec::new(),
                upper_values: Vec::new(),
                lower_values: Vec::new(),
                last_value: i64::MIN,
                min_value: i64::MIN,
                latest_rows: vec![0],
                links: Vec::new(),
                memory: StateMemory::new(context),
            },
        })
    }

    fn join_rows(&mut self, emitted_time: &mut Option<i64>, sink: &mut Sink<'_>) -> Attempt<Flow> {
        let Self { band, hash_join: HashJoin { columns, context, .. }, .. } = *self;
        let probe_side = band.build_side.get_opposite();
        let probe_columns = &columns[probe_side as usize];
        while let Some(rows) = self.probe.read_rows()? {
            let Some(times) = get_times(&rows.columns[self.probe_time_index])? else {
                return Ok(self.prober.probe_pairs(&rows, Pairs::default(), sink)?);
            };
            let upper_bounds = compute_bounds(band.upper, -1, probe_columns, &rows)?;
            let lower_bounds = match band.lower.bound == band.upper.bound
                && !band.lower.is_strict
                && !band.upper.is_strict
            {
                true => &upper_bounds,
                false => &compute_bounds(band.lower, 1, probe_columns, &rows)?,
            };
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
fn evaluate_times(expr: &Expr, columns: &[ColumnId], rows: &Batch) -> Attempt<Option<Vec<i64>>> {
    let times = evaluate(expr, columns, rows).map_err(|_| Interruption::Abandoned)?;
    Ok(get_times(&times)?.map(<[i64]>::to_vec))
}

/// Returns inclusive bounds. A strict one moves by `step`.
fn compute_bounds(
    limit: Limit<'_>,
    step: i64,
    columns: &[ColumnId],
    rows: &Batch,
) -> Attempt<Vec<i64>> {
    let bounds = evaluate_times(limit.bound, columns, rows)?.ok_or(Interruption::Abandoned)?;
    if !limit.is_strict {
        return Ok(bounds);
    }
    require(!test_any(&bounds, move |bound| bound.checked_add(step).is_none()))?;
    Ok(map_slice(&bounds, move |bound| bound.wrapping_add(step)))
}

fn compute_suffix_minima(values: &[i64]) -> Vec<i64> {
    let mut minima = values.to_vec();
    (1..minima.len())
        .rev()
        .for_each(|index| minima[index - 1] = minima[index - 1].min(minima[index]));
    minima
}

impl BuildBuffer<'_> {
    fn has_rows_until(&self, upper_bound: i64) -> bool {
        upper_bound < self.last_value || self.input.is_none()
    }

    fn get_lower_values(&self) -> &[i64] {
        if self.lower_values.is_empty() { &self.upper_values } else { &self.lower_values }
    }

    /// Drops the rows below `bounds`, and reads all rows within them. It reads at least as many rows as
    /// it keeps, so that each is copied about twice.
    fn advance(
        &mut self,
        band: &Band<'_>,
        hash_join: HashJoin<'_>,
        bounds: Range<i64>,
    ) -> Attempt<()> {
        let columns = &hash_join.columns[band.build_side as usize];
        let evaluate_keys = |rows: &Batch| {
            evaluate_all(band.build_side.list_keys(&band.keys), columns, rows)
                .map_err(|_| Interruption::Abandoned)
        };
        self.min_value = bounds.start;
        self.threshold.set_value(Value::Integer(bounds.start));
        if self.latest_rows.len() <= 4 * self.links.len() {
            self.latest_rows.fill(0);
        } else {
            self.key_ids[..self.links.len()]
                .iter()
                .for_each(|&id| self.latest_rows[id as usize] = 0);
        }
        self.links.clear();
        let dropped_count = self.get_lower_values().partition_point(|&value| value < bounds.start);
        let kept_rows = self.rows.slice(dropped_count..self.rows.row_count);
        self.key_ids.drain(..dropped_count);
        self.upper_values.drain(..dropped_count);
        self.lower_values.drain(..dropped_count.min(self.lower_values.len()));
        if self.keys.key_count() > MIN_CLEARED_KEY_COUNT.max(4 * self.rows.row_count) {
            self.keys.clear();
            self.key_ids = self.keys.insert_keys(&evaluate_keys(&kept_rows)?);
        }
        let min_new_count =
            hash_join.context.resources.limits.batch_row_count.min(2 * CHUNK_ROW_COUNT);
        let min_row_count = kept_rows.row_count + kept_rows.row_count.max(min_new_count);
        let (mut byte_count, mut pieces) = (kept_rows.estimate_bytes(), vec![kept_rows]);
        while (self.key_ids.len() < min_row_count || self.last_value <= bounds.end)
            && let Some(input) = &mut self.input
        {
            let rows = input.read_rows()?.unwrap_or_default();
            let upper_values = if rows.is_empty() {
                None
            } else {
                evaluate_times(band.upper.value, columns, &rows)?
            };
            let Some(upper_values) = upper_values else {
                self.input = None;
                break;
            };
            let lower_values = match band.lower.value == band.upper.value {
                true => Vec::new(),
                false => evaluate_times(band.lower.value, columns, &rows)?
                    .ok_or(Interruption::Abandoned)?,
            };
            self.last_value = upper_values[rows.row_count - 1];
            if *lower_values.last().unwrap_or(&self.last_value) >= bounds.start {
                self.key_ids.extend(self.keys.insert_keys(&evaluate_keys(&rows)?));
                self.upper_values.extend(upper_values);
                self.lower_values.extend(lower_values);
                byte_count += rows.estimate_bytes() + 3 * size_of::<i64>() * rows.row_count;
                self.memory
                    .reserve_state(self.key_ids.len(), byte_count + self.keys.estimate_bytes())?;
                pieces.push(rows);
            }
        }
        self.rows = Batch::concatenate(columns.len(), &pieces);
        self.latest_rows.resize(self.keys.key_count() + 1, 0);
        Ok(())
    }

    /// A key that has no match gets the last entry of `latest_rows`, which stays zero.
    fn find_key_ids(&mut self, keys: &Batch, join_keys: &[JoinKey]) -> Vec<u32> {
        let mut ids = self.keys.find_ids(keys);
        for (column, _) in keys.columns.iter().zip(join_keys).filter(|(_, key)| !key.nulls_equal) {
            ids = column
                .nulls
                .as_ref()
                .map(|nulls| replace_nulls(&ids, nulls, ABSENT))
                .unwrap_or(ids);
        }
        let last_index = self.latest_rows.len() as u32 - 1;
        map_slice(&ids, move |id| id.min(last_index))
    }

    /// Returns the buffered rows within each probe row's inclusive bounds. `upper_bounds` ascend.
    fn list_pairs(
        &mut self,
        key_ids: &[u32],
        lower_bounds: &[i64],
        upper_bounds: &[i64],
        needs_one_pair: bool,
    ) -> Attempt<Pairs> {
        let max_pair_count = MAX_PAIRS_PER_ROW * key_ids.len() + 4 * self.rows.row_count;
        let (mut links, mut latest_rows) =
            (std::mem::take(&mut self.links), std::mem::take(&mut self.latest_rows));
        let mut pairs = Pairs {
            probe_rows: Vec::with_capacity(key_ids.len()),
            build_rows: Vec::with_capacity(key_ids.len()),
        };
        let (lower_values, mut start) = (self.get_lower_values(), 0);
        while start < key_ids.len() {
            let upper_bound = upper_bounds[start];
            let end = start + count_until(&upper_bounds[start..], upper_bound);
            let new_rows = links.len()
                ..links.len() + count_until(&self.upper_values[links.len()..], upper_bound);
            let numbered_ids = (new_rows.start as u32 + 1..).zip(&self.key_ids[new_rows]);
            links.extend(
                numbered_ids
                    .map(|(number, &id)| std::mem::replace(&mut latest_rows[id as usize], number)),
            );
            for (row, (&id, &lower_bound)) in
                (start as u32..).zip(key_ids[start..end].iter().zip(&lower_bounds[start..end]))
            {
                let mut build_row = latest_rows[id as usize].wrapping_sub(1);
                while lower_values
                    .get(build_row as usize)
                    .is_some_and(|&value| value >= lower_bound)
                {
                    pairs.probe_rows.push(row);
                    pairs.build_rows.push(build_row);
                    if needs_one_pair {
                        break;
                    }
                    build_row = links[build_row as usize].wrapping_sub(1);
                }
                require(pairs.probe_rows.len() <= max_pair_count)?;
            }
            start = end;
        }
        (self.links, self.latest_rows) = (links, latest_rows);
        Ok(pairs)
    }
}
