//! Narrows the values around a percentile by rounds of counts, so that few values move.
//!
//! Each round divides a range that contains the percentile into buckets. The nodes count their rows
//! in each bucket, and the cumulative counts select the next range. Finally each value is clamped to
//! the last range. That keeps the order of the values and changes none within the range, so the
//! clamped values have the same percentile, and a small histogram.
//!
//! journal/design/percentile-narrowing.md has the measurements.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, FrameBound, FrameUnit, Join, JoinKey, JoinKind, Plan, SortKey, Window,
    WindowCall, WindowFrame, WindowFunction, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field, Function, evaluate_constant};
use cutwise_types::{DataType, Value};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::profile::ColumnProfile;
use crate::planner::Planner;

use cutwise_algebra::AggregateFunction::{Count, Max, Min, PercentileCont, PercentileDisc, Sum};

/// Each fraction costs a bucket number for each row and round.
const MAX_FRACTION_COUNT: usize = 32;
/// A bucket takes about 12 bytes on each link, but on one node only room in the cache.
const MAX_SENT_BUCKET_COUNT: f64 = 512.0;
const MAX_LOCAL_BUCKET_COUNT: f64 = 32_768.0;
/// The rows on each side of a percentile's position that its range includes. They cover
/// interpolation and the rounding of the position.
const POSITION_MARGIN: f64 = 3.0;

/// Rows that each have the least and the greatest value of their group's range for each fraction.
pub struct RangedRows {
    pub rows: Rc<PlanAlternative>,
    pub ranges: Vec<[Expr; 2]>,
}

/// Returns the fractions of a percentile `call`, each for an ascending sort.
fn list_fractions(call: &AggregateCall) -> Option<Vec<f64>> {
    let key = call
        .order_by
        .first()
        .filter(|_| matches!(call.function, PercentileCont | PercentileDisc))?;
    let data_type = key.expr.get_type();
    let has_buckets = data_type.is_number()
        || data_type.is_datetime()
        || matches!(data_type, DataType::Time | DataType::Interval);
    let argument = evaluate_constant(&call.arguments[0]).ok().filter(|_| has_buckets)?;
    let fractions =
        argument.as_array().unwrap_or(std::slice::from_ref(&argument)).iter().map(|fraction| {
            let fraction = fraction.as_float().filter(|fraction| (0.0..=1.0).contains(fraction))?;
            Some(if key.is_descending { 1.0 - fraction } else { fraction })
        });
    fractions.collect::<Option<Vec<_>>>().filter(|fractions| !fractions.is_empty())
}

/// Returns the ascending fractions of all `calls`, or `None` unless those are percentiles with few.
pub fn list_all_fractions<'a>(calls: impl Iterator<Item = &'a AggregateCall>) -> Option<Vec<f64>> {
    let mut fractions = calls.map(list_fractions).collect::<Option<Vec<_>>>()?.concat();
    fractions.sort_by(f64::total_cmp);
    fractions.dedup();
    Some(fractions).filter(|fractions| fractions.len() <= MAX_FRACTION_COUNT)
}

/// Returns a nondecreasing function of `value` that is the identity within the ascending `ranges`.
pub fn clamp_value(value: &Expr, ranges: &[[Expr; 2]]) -> Expr {
    let compare =
        |function, bound: &Expr| Expr::predicate(function, vec![value.clone(), bound.clone()]);
    let mut branches = Vec::new();
    for [low, high] in ranges {
        branches.extend([
            compare(Function::Less, low),
            low.clone(),
            compare(Function::LessOrEqual, high),
            value.clone(),
        ]);
    }
    let [_, high] = &ranges[ranges.len() - 1];
    branches.extend([
        compare(Function::Greater, high),
        high.clone(),
        Expr::null(value.get_type().clone()),
    ]);
    Expr::call(Function::Case, branches, value.get_type().clone())
}

/// Appends to `input` a column that can replace `value` in `calls`, and has few values in each
/// group of `keys`. Returns `None` unless all `calls` are percentiles and narrowing can pay.
pub fn narrow_percentiles<'a>(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
    value: &Expr,
    multiplicity: Option<&Expr>,
    calls: impl Iterator<Item = &'a AggregateCall>,
) -> Option<(Rc<PlanAlternative>, Field)> {
    let fractions = list_all_fractions(calls)?;
    let count_distinct = |expr: &Expr| input.profile.estimate_expr(expr).distinct_count;
    let group_size = input.profile.row_count / keys.iter().map(count_distinct).product::<f64>();
    let value_count = count_distinct(value).min(group_size).max(4.0);
    // A histogram with fewer values than a round has buckets costs less than that round.
    if input.nodes.is_empty()
        || !planner.policy.make_choice(value_count > MAX_SENT_BUCKET_COUNT, input.lineage)
    {
        return None;
    }
    let rows = &planner.share_rows(input);
    let max_bucket_count =
        if rows.nodes.len() > 1 { MAX_SENT_BUCKET_COUNT } else { MAX_LOCAL_BUCKET_COUNT };
    let level_count = value_count.log(max_bucket_count).ceil().max(2.0);
    let bucket_count = value_count.powf(1.0 / level_count).ceil();
    // The first level has one bucket, which gives the range of all values.
    let mut ranged = RangedRows { rows: rows.clone(), ranges: Vec::new() };
    for level in 0..level_count as usize {
        let buckets =
            count_buckets(planner, &ranged, keys, value, multiplicity, bucket_count as i64);
        let fractions = if level == 0 { &fractions[..1] } else { &fractions };
        let ranges = select_ranges(planner, &buckets, keys.len(), fractions);
        ranged = join_ranges(planner, rows, keys, &planner.broadcast_rows(&ranges, &rows.nodes)[0]);
    }
    let clamped_count = 2.0 * bucket_count * fractions.len() as f64;
    Some(append_column(planner, &ranged.rows, clamp_value(value, &ranged.ranges), clamped_count))
}

/// Appends `expr`, which has about `value_count` values in each group.
pub fn append_column(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    expr: Expr,
    value_count: f64,
) -> (Rc<PlanAlternative>, Field) {
    let field = planner.allocate_field(expr.get_type().clone());
    let mut columns = pass_fields(input.profile.list_fields());
    columns.push((field.id, expr));
    let mut output = planner.derive_alternative(Plan::default().project(columns), input);
    if let Some(column) = output.profile.find_column_mut(&field.to_expr()) {
        *column = ColumnProfile::guess(field.clone(), value_count);
    }
    (planner.estimator.apply_feedback(output), field)
}

/// Outputs, on one node, the keys, the buckets, and the count, least and greatest of `value`.
fn count_buckets(
    planner: &Planner,
    input: &RangedRows,
    keys: &[Expr],
    value: &Expr,
    multiplicity: Option<&Expr>,
    bucket_count: i64,
) -> Rc<PlanAlternative> {
    let buckets = input.ranges.iter().map(|[low, high]| {
        let arguments = vec![value.clone(), low.clone(), high.clone(), Expr::bigint(bucket_count)];
        Expr::call(Function::RangeBucket, arguments, DataType::BigInt)
    });
    // Each bucket number is nondecreasing in the value, so their sum tells all buckets apart.
    let bucket = buckets
        .reduce(|left, right| Expr::call(Function::Add, vec![left, right], DataType::BigInt));
    let total_count = (bucket_count + 2) as f64 * input.ranges.len() as f64;
    let (rows, bucket) =
        bucket.map(|bucket| append_column(planner, &input.rows, bucket, total_count)).unzip();
    let group_by = keys
        .iter()
        .cloned()
        .chain(bucket.map(Expr::Column))
        .map(|key| (planner.allocate_field(key.get_type().clone()).id, key));
    let calls = [(Count, &DataType::BigInt), (Min, value.get_type()), (Max, value.get_type())];
    let mut calls = calls.map(|(function, data_type)| {
        name_call(planner, AggregateCall::new(function, vec![value.clone()], data_type.clone()))
    });
    if let Some(multiplicity) = multiplicity {
        let is_null = Expr::predicate(Function::IsNull, vec![value.clone()]);
        let branches = vec![is_null, Expr::bigint(0), multiplicity.clone()];
        let count = Expr::call(Function::Case, branches, DataType::BigInt);
        calls[0].1 = AggregateCall::new(Sum, vec![count], DataType::BigInt);
    }
    let partials = planner.aggregate_partially(
        rows.as_ref().unwrap_or(&input.rows),
        group_by.collect(),
        calls.into(),
    );
    let lineage = compute_hash((partials.lineage, "buckets"));
    let partials = planner
        .estimator
        .apply_feedback(PlanAlternative { lineage, ..Rc::unwrap_or_clone(partials) });
    planner
        .gather_rows(&partials, input.rows.get_only_node().unwrap_or(planner.context.coordinator))
}

/// Outputs the keys, and for each fraction the bounds of the `buckets` around its position.
fn select_ranges(
    planner: &Planner,
    buckets: &Rc<PlanAlternative>,
    key_count: usize,
    fractions: &[f64],
) -> Rc<PlanAlternative> {
    let fields = buckets.profile.list_fields();
    let [count, least, greatest] =
        std::array::from_fn(|index| fields[fields.len() - 3 + index].to_expr());
    let sum = AggregateCall::new(Sum, vec![count.clone()], DataType::BigInt);
    let calls = [FrameBound::CurrentRow, FrameBound::Unbounded].map(|end| {
        let frame = WindowFrame { unit: FrameUnit::Rows, start: FrameBound::Unbounded, end };
        let function = WindowFunction::Aggregate(Box::new(sum.clone()));
        let call =
            WindowCall { function, arguments: Vec::new(), frame, data_type: DataType::BigInt };
        (planner.allocate_field(DataType::BigInt).id, call)
    });
    let [end, total] = calls
        .each_ref()
        .map(|(id, _)| Expr::column(*id, DataType::BigInt).cast_to(DataType::Double));
    let window = Window {
        input: Plan::default(),
        partition_by: fields[..key_count].iter().map(Field::to_expr).collect(),
        order_by: vec![SortKey { expr: least.clone(), is_descending: false, nulls_first: false }],
        tie_breakers: Vec::new(),
        calls: calls.into(),
    };

    let apply = |function, left: &Expr, right| {
        Expr::call(function, vec![left.clone(), right], DataType::Double)
    };
    let create_literal = |number| Expr::literal(Value::Float(number), DataType::Double);
    let start = apply(Function::Subtract, &end, count.cast_to(DataType::Double));
    let bounds = [
        (Min, &least, Function::GreaterOrEqual, &end, -POSITION_MARGIN),
        (Max, &greatest, Function::LessOrEqual, &start, POSITION_MARGIN),
    ];
    let calls = fractions.iter().cartesian_product(bounds).map(
        |(&fraction, (function, value, comparison, edge, margin))| {
            let position = apply(Function::Multiply, &total, create_literal(fraction));
            let operands =
                vec![edge.clone(), apply(Function::Add, &position, create_literal(margin))];
            let call = AggregateCall::new(function, vec![value.clone()], value.get_type().clone());
            name_call(
                planner,
                AggregateCall { filter: Some(Expr::predicate(comparison, operands)), ..call },
            )
        },
    );
    let ranges =
        Plan::default().aggregate(pass_fields(fields[..key_count].to_vec()), calls.collect());
    planner.apply_operator(ranges, &planner.apply_operator(Plan::Window(Box::new(window)), buckets))
}

/// `ranges` has, on the nodes of `rows`, the keys and then the bounds of each range.
pub fn join_ranges(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    keys: &[Expr],
    ranges: &Rc<PlanAlternative>,
) -> RangedRows {
    let columns = ranges.profile.list_fields().iter().map(Field::to_expr).collect_vec();
    let keys = keys.iter().zip(&columns).map(|(left, right)| JoinKey {
        left: left.clone(),
        right: right.clone(),
        nulls_equal: true,
    });
    // Every row has one match. A left join tells the estimates so.
    let join = Join {
        kind: JoinKind::Left,
        left: Plan::default(),
        right: Plan::default(),
        keys: keys.collect(),
        residual: None,
    };
    let rows = planner.apply_join(&join, rows, ranges);
    RangedRows { rows, ranges: columns[join.keys.len()..].as_chunks().0.to_vec() }
}

fn name_call(planner: &Planner, call: AggregateCall) -> (ColumnId, AggregateCall) {
    (planner.allocate_field(call.data_type.clone()).id, call)
}
