//! Computes a window for each row on its own node. That gets copies of the other holders' rows up to the
//! finite bounds of its frames: its *halo*.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, FrameBound, FrameUnit, JoinKind, Plan, SortKey, Window, WindowCall,
    WindowFunction, build_representation_key, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::calendar::Infinity;
use cutwise_types::{DataType, Value};
use itertools::Itertools;

use super::carry::{add_carries, list_carried_calls};
use super::{
    KeyedRows, OVERLAP_SHARE, compare, create_extremum, create_key_join, find_time,
    is_promising_time, list_columns, select_rows, test_range,
};
use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::planner::Planner;
use crate::strategies::window::keep_first_rows;

/// The assumed share of a shared key's rows that are in a halo. A frame is usually short.
const HALO_SHARE: f64 = OVERLAP_SHARE / 4.0;

/// The rows that the calls of a window read, in the direction of ascending times.
#[derive(Default)]
struct Reach<'a> {
    /// The most rows before and after the current row's time.
    row_counts: [u64; 2],
    /// The times at the bounds of `RANGE` frames.
    bounds: Vec<&'a Expr>,
    /// The calls that read all earlier rows, and those that read all later ones.
    carried_calls: [Vec<(ColumnId, AggregateCall)>; 2],
}

/// Divides a node's rows of the shared partitions by whether another holder needs them.
pub(super) struct Halo {
    pub keys: Vec<Expr>,
    /// Is never NULL.
    pub time: Expr,
    /// The least and the greatest time that the rows of a partition read.
    pub edge_calls: [AggregateCall; 2],
    /// The keys and those two results of each other holder.
    pub ranges: Rc<PlanAlternative>,
    pub shared_rows: Rc<PlanAlternative>,
    /// Has the columns of `ranges`, and also the times of the nearest rows outside them.
    wide_ranges: Rc<PlanAlternative>,
}

impl Halo {
    /// A semijoin selects the rows that another holder needs, and an anti join the others.
    pub fn select_rows(&self, planner: &Planner, kind: JoinKind) -> Rc<PlanAlternative> {
        let edges = list_columns(&self.ranges).split_off(self.keys.len());
        let residual = test_range(&self.time, &edges[0], &edges[1]);
        let join = create_key_join(kind, &self.keys, &self.ranges, Some(residual));
        let kept_share = if kind == JoinKind::Semi { HALO_SHARE } else { 1.0 };
        select_rows(planner, &join, &self.shared_rows, &self.wide_ranges, kept_share)
    }
}

/// Lists the ways to compute `window` without moving the rows of `input`.
pub fn apply_window_in_place(
    planner: &Planner,
    window: &Window,
    input: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let order_key = window.order_by.first().filter(|key| is_promising_time(planner, &key.expr));
    let reach = order_key.and_then(|_| compute_reach(window));
    let is_bucket =
        |key: &&Expr| is_promising_time(planner, key) && find_time(input, key).is_some();
    let buckets = window.partition_by.iter().filter(is_bucket);
    let buckets = Vec::from_iter(buckets.cloned().map(SortKey::ascending));
    if reach.is_none() && buckets.is_empty() {
        return Vec::new();
    }
    let apply_to_rows = |rows: &KeyedRows| match buckets
        .iter()
        .find(|bucket| bucket.expr != rows.key)
    {
        // A partition within a time bucket needs exactly the other holders' rows of that bucket.
        Some(bucket) => {
            apply_window(rows, window, std::slice::from_ref(&rows.key), bucket, &Reach::default())
        }
        None => apply_window(rows, window, &window.partition_by, order_key?, reach.as_ref()?),
    };
    let keyed_rows = KeyedRows::list_for_keys(planner, input, &window.partition_by);
    keyed_rows.iter().filter_map(apply_to_rows).collect()
}

/// Returns `None` if a call needs neither a halo nor a carry, but all rows.
fn compute_reach(window: &Window) -> Option<Reach<'_>> {
    use WindowFunction::{Aggregate, FirstValue, Lag, LastValue, Lead, NthValue, Rank, RowNumber};
    let (key, mut reach, mut offsets) = (window.order_by.first()?, Reach::default(), Vec::new());
    for (id, call) in &window.calls {
        for (is_end, carried) in [false, true].into_iter().zip(list_carried_calls(call)?) {
            let calls = &mut reach.carried_calls[usize::from(is_end != key.is_descending)];
            calls.extend(carried.map(|carried| (*id, carried)));
        }
        match call.function {
            RowNumber | Rank => {}
            Lag | Lead => {
                let get_offset = |offset: &Expr| offset.as_literal()?.as_integer();
                let offset = call.arguments.get(1).map_or(Some(1), get_offset)?;
                offsets.push(if call.function == Lag { offset.checked_neg()? } else { offset });
            }
            FirstValue | LastValue | NthValue | Aggregate(_) => {
                for bound in [&call.frame.start, &call.frame.end] {
                    match (bound, call.frame.unit) {
                        (FrameBound::CurrentRow | FrameBound::Unbounded, _) => {}
                        (FrameBound::Offset(offset), FrameUnit::Rows) => offsets.push(*offset),
                        (FrameBound::KeyValue(time), _)
                            if time.get_type() == key.expr.get_type() =>
                        {
                            reach.bounds.push(time)
                        }
                        _ => return None,
                    }
                }
            }
            _ => return None,
        }
    }
    for offset in offsets {
        let count = &mut reach.row_counts[usize::from((offset > 0) != key.is_descending)];
        *count = offset.unsigned_abs().max(*count);
    }
    Some(reach)
}

/// The holders compare their ranges of `order_key` for each value of `keys`.
fn apply_window(
    rows: &KeyedRows,
    window: &Window,
    keys: &[Expr],
    order_key: &SortKey,
    reach: &Reach<'_>,
) -> Option<Rc<PlanAlternative>> {
    let (planner, fields) = (rows.planner, rows.rows.profile.list_fields());
    let tie_breakers = list_tie_breakers(window, &fields)?;
    let halo = find_halo(rows, keys, order_key, reach)?;
    let foreign_rows =
        rows.send_rows(&halo.select_rows(planner, JoinKind::Semi), &rows.key, rows)?;
    let offset_column = foreign_rows.profile.columns.last()?.clone();
    let offset = offset_column.field.to_expr();
    // As the last column, the offset orders the identical rows of two nodes alike on both.
    let mut columns = pass_fields(fields);
    columns.push((offset_column.field.id, Expr::bigint(0)));
    let own_rows = planner.apply_project(&rows.rows, columns);
    let mut profile = rows.rows.profile.clone();
    profile.columns.push(offset_column);
    let all_rows = planner.unite_parts(vec![own_rows, foreign_rows], profile, rows.rows.lineage);
    let window = Window { tie_breakers, ..window.clone() };
    let results = planner.apply_operator(Plan::Window(Box::new(window)), &all_rows);
    let is_own_row = compare(&offset, Function::Equal, &Expr::bigint(0));
    let mut own_results = planner.derive_alternative(Plan::default().filter(is_own_row), &results);
    (own_results.profile, own_results.lineage) = (results.profile.clone(), results.lineage);
    let mut output_fields = results.profile.list_fields();
    output_fields.retain(|field| Some(field.id) != offset.as_column());
    let results = planner.select_fields(&Rc::new(own_results), output_fields);
    let sides = [false, true].into_iter().zip(&reach.carried_calls);
    (sides.filter(|(_, calls)| !calls.is_empty()))
        .try_fold(results, |results, (is_later, calls)| {
            add_carries(rows, &halo, is_later, calls, &results)
        })
}

/// Ties are ordered by the values of all columns, and then by their representations. Returns the keys
/// that put those of `fields` before the value of a further column, or `None` if no expression can.
fn list_tie_breakers(window: &Window, fields: &[Field]) -> Option<Vec<SortKey>> {
    let representations = fields.iter().filter_map(|field| {
        let key = SortKey::ascending(build_representation_key(&field.to_expr())?);
        Some(match field.data_type {
            DataType::Numeric(_) => Some(key),
            // The text `0` is greater than `-0`.
            DataType::Real | DataType::Double => Some(SortKey { is_descending: true, ..key }),
            _ => None,
        })
    });
    let representations = representations.collect::<Option<Vec<_>>>()?;
    let mut keys = window.tie_breakers.clone();
    if !representations.is_empty() && window.observes_peer_order() {
        let values = fields.iter().map(Field::to_expr);
        keys.extend(
            values.filter(|value| !window.partition_by.contains(value)).map(SortKey::ascending),
        );
        keys.extend(representations);
    }
    Some(keys)
}

/// Returns `time` with the least or the greatest value for NULL, whichever keeps the order of `key`.
fn replace_null(time: &Expr, key: &SortKey) -> Option<Expr> {
    let infinity =
        if key.nulls_first == key.is_descending { Infinity::Positive } else { Infinity::Negative };
    let data_type = match time.get_type() {
        data_type if data_type.is_datetime() => data_type.clone(),
        DataType::SmallInt | DataType::Integer | DataType::BigInt => DataType::BigInt,
        _ => return None,
    };
    let limit = Expr::literal(Value::Integer(infinity.to_integer(&data_type)), data_type.clone());
    Some(Expr::call(
        Function::Coalesce,
        vec![time.clone().cast_to(data_type.clone()), limit],
        data_type,
    ))
}

/// Another holder needs the rows within its range, and the nearest ones on each side of it.
fn find_halo(
    rows: &KeyedRows,
    keys: &[Expr],
    order_key: &SortKey,
    reach: &Reach<'_>,
) -> Option<Halo> {
    let planner = rows.planner;
    let time = replace_null(&order_key.expr, order_key)?;
    let bounds = reach.bounds.iter().map(|bound| replace_null(bound, order_key));
    let times = bounds.chain([Some(time.clone())]).collect::<Option<Vec<_>>>()?;
    let edge_calls =
        [(false, Function::Least), (true, Function::Greatest)].map(|(is_greatest, function)| {
            create_extremum(
                is_greatest,
                match &times[..] {
                    [time] => time.clone(),
                    _ => Expr::call(function, times.clone(), time.get_type().clone()),
                },
            )
        });
    let ranges = rows.send_summaries(keys, edge_calls.to_vec(), rows)?;
    let [first_time, last_time] =
        <[Expr; 2]>::try_from(list_columns(&ranges).split_off(keys.len())).ok()?;
    let has_carries = reach.carried_calls.iter().any(|calls| !calls.is_empty());
    let shared_rows =
        match keys.len() == 1 && !has_carries && order_key.expr.get_type().is_datetime() {
            true => rows.search_shared_rows(&order_key.expr),
            false => None,
        };
    let shared_rows = shared_rows.or_else(|| rows.hold_shared_rows(keys, &ranges))?;
    // Each side yields the time of the farthest row that the holder reads, which widens its range.
    let mut wide_ranges = vec![ranges.clone()];
    for (is_later, row_count) in [false, true].into_iter().zip(reach.row_counts) {
        if row_count == 0 {
            continue;
        }
        let (comparison, edge) =
            if is_later { (Function::Greater, &last_time) } else { (Function::Less, &first_time) };
        let join =
            create_key_join(JoinKind::Inner, keys, &ranges, Some(compare(&time, comparison, edge)));
        let outside_rows = select_rows(planner, &join, &shared_rows, &ranges, 0.5);
        let range_columns = list_columns(&ranges);
        let rank_id = planner.allocate_field(DataType::BigInt).id;
        // A row occurs once for each holder with this edge, so only distinct times count.
        let ranking = Window {
            partition_by: range_columns[..keys.len()].iter().chain([edge]).cloned().collect_vec(),
            order_by: vec![SortKey {
                is_descending: !is_later,
                ..SortKey::ascending(time.clone())
            }],
            calls: vec![(rank_id, WindowCall::rank_rows(WindowFunction::DenseRank))],
            ..Window::default()
        };
        let nearest_rows =
            keep_first_rows(planner, &outside_rows, &ranking, 0, row_count.try_into().ok()?);
        let ids = ranges.profile.list_fields().into_iter().map(|field| field.id);
        let values = range_columns[..keys.len()].iter().chain([&time, &time]).cloned();
        wide_ranges.push(planner.apply_project(&nearest_rows, ids.zip(values).collect()));
    }
    let wide_ranges = planner.unite_parts(wide_ranges, ranges.profile.clone(), ranges.lineage);
    let wide_ranges = planner.create_shared_value(&wide_ranges);
    Some(Halo { keys: keys.to_vec(), time, edge_calls, ranges, shared_rows, wide_ranges })
}
