//! Divides a join among many nodes if its condition tests that two periods overlap.
//!
//! The values are divided into *buckets*, and a period is copied to each bucket that it touches. A pair is
//! output only in the bucket of its later start. A single value is a period that needs no copy.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan, RangeCondition};
use cutwise_expression::{ArrayFunction, Expr, Function};
use cutwise_topology::Partitions;
use cutwise_types::{DataType, Value};
use itertools::iproduct;

use crate::alternative::PlanAlternative;
use crate::estimation::profile::{ColumnProfile, Profile};
use crate::planner::Planner;
use crate::strategies::percentile::append_column;

/// Several buckets for each receiver balance uneven values.
const BUCKETS_PER_RECEIVER: f64 = 16.0;
/// A bucket is at least this many times as wide as the mean period, so one period in as many is copied.
const BUCKET_WIDTH_FACTOR: f64 = 8.0;

/// The ends of a period of one input.
#[derive(Clone, Copy)]
struct Period<'a> {
    start: &'a Expr,
    end: &'a Expr,
    /// Whether a NULL start, or a NULL end, leaves the period open. Otherwise it matches nothing.
    accepts_null: [bool; 2],
}

struct Buckets {
    low: Expr,
    high: Expr,
    count: i64,
    width: f64,
}

impl Period<'_> {
    fn is_point(&self) -> bool {
        self.start == self.end && self.accepts_null == [false; 2]
    }

    /// Estimates the mean length from the least and the greatest ends.
    fn estimate_length(&self, rows: &Profile) -> f64 {
        let ranges = [self.start, self.end].map(|expr| rows.estimate_expr(expr).range);
        let [Some(starts), Some(ends)] = ranges else { return 0.0 };
        // A remote end stands for an open period.
        let differences = [ends.0 - starts.0, ends.1 - starts.1];
        let is_closed = differences[1] <= starts.1 - starts.0;
        differences[0].midpoint(differences[usize::from(is_closed)]).max(0.0)
    }
}

impl Buckets {
    fn build_index(&self, value: &Expr, is_null_last: bool) -> Expr {
        let null_bucket = if is_null_last { self.count + 1 } else { -1 };
        let arguments =
            vec![value.clone(), self.low.clone(), self.high.clone(), Expr::bigint(self.count)];
        let bucket = Expr::call(Function::RangeBucket, arguments, DataType::BigInt);
        Expr::call(Function::Coalesce, vec![bucket, Expr::bigint(null_bucket)], DataType::BigInt)
    }

    fn build_first_index(&self, period: Period) -> Expr {
        self.build_index(period.start, !period.accepts_null[0])
    }

    /// Returns `rows` once for each bucket of `period`, and the index of that bucket.
    fn copy_rows(
        &self,
        planner: &Planner,
        rows: &Rc<PlanAlternative>,
        period: Period,
    ) -> (Rc<PlanAlternative>, Expr) {
        let (first, count) = (self.build_first_index(period), self.count as f64);
        if period.is_point() {
            let (rows, bucket) = append_column(planner, rows, first, count);
            return (rows, bucket.to_expr());
        }
        let last =
            build_greatest(first.clone(), self.build_index(period.end, period.accepts_null[1]));
        let function = Function::Array(ArrayFunction::GenerateSeries);
        let series =
            Expr::call(function, vec![first, last], DataType::Array(DataType::BigInt.into()));
        let bucket = planner.allocate_field(DataType::BigInt);
        let arrays = vec![(bucket.id, series)];
        let unnest = Plan::Unnest { input: Box::default(), arrays, ordinality: None };
        let mut copies = planner.derive_alternative(unnest, rows);
        let copy_count = 1.0 + (period.estimate_length(&rows.profile) / self.width).min(count);
        copies.profile = rows.profile.clone();
        copies.profile.columns.push(ColumnProfile::guess(bucket.clone(), count));
        (copies.profile.row_count, copies.profile.scanned_table) =
            (copy_count * rows.profile.row_count, None);
        (planner.estimator.apply_feedback(copies), bucket.to_expr())
    }
}

fn build_greatest(first: Expr, second: Expr) -> Expr {
    Expr::call(Function::Greatest, vec![first, second], DataType::BigInt)
}

/// Returns the left and the right period of `join`.
fn find_periods<'a>(join: &'a Join, right: &Profile) -> Option<[Period<'a>; 2]> {
    let conditions = RangeCondition::list_conditions(join.residual.as_ref()?, &|id| {
        right.find_column(id).is_some()
    });
    let create_periods = |(upper, lower): (&RangeCondition<'a>, &RangeCondition<'a>)| {
        let data_type = upper.value.get_type();
        let is_supported = |expr: &Expr| {
            let has_unit = match data_type {
                DataType::Date | DataType::Timestamp | DataType::TimestampTz => {
                    expr.get_type() == data_type
                }
                _ => data_type.is_integer() && expr.get_type().is_integer(),
            };
            // Only the join may decide for which rows an error is raised.
            has_unit && !expr.can_fail()
        };
        let is_overlap = upper.is_upper_bound
            && !lower.is_upper_bound
            && [upper.value, upper.bound, lower.value, lower.bound].into_iter().all(is_supported);
        let accepts_null = [lower.accepts_null_bound, upper.accepts_null_bound];
        let left = Period { start: lower.bound, end: upper.bound, accepts_null };
        let accepts_null = [upper.accepts_null, lower.accepts_null];
        is_overlap.then_some([left, Period { start: upper.value, end: lower.value, accepts_null }])
    };
    let periods = iproduct!(&conditions, &conditions).filter_map(create_periods);
    periods.max_by_key(|periods| periods.map(|period| period.is_point()))
}

fn choose_buckets(
    periods: [(Period, &Profile); 2],
    partitions: &Partitions,
    is_forced: bool,
) -> Option<Buckets> {
    let (period, rows) = periods[usize::from(periods[1].1.row_count > periods[0].1.row_count)];
    let (low, high) = rows.estimate_expr(period.start).range.or(is_forced.then_some((0.0, 8.0)))?;
    let length: f64 = periods.iter().map(|(period, rows)| period.estimate_length(rows)).sum();
    let width = ((high - low) / (BUCKETS_PER_RECEIVER * partitions.receivers.len() as f64))
        .max(BUCKET_WIDTH_FACTOR * length * f64::from(!is_forced))
        .max(1.0);
    let data_type = match period.start.get_type() {
        data_type if data_type.is_integer() => DataType::BigInt,
        data_type => data_type.clone(),
    };
    let create_bound = |value: f64| Expr::literal(Value::Integer(value as i64), data_type.clone());
    let count = (((high - low) / width) as i64).max(1);
    Some(Buckets { low: create_bound(low), high: create_bound(high), count, width })
}

/// Returns `None` unless the condition of `join` bounds two periods. Only an inner join may copy its left rows.
pub fn join_by_periods(
    planner: &Planner,
    join: &Join,
    inputs: [&Rc<PlanAlternative>; 2],
    partitions: &Rc<Partitions>,
) -> Option<Rc<PlanAlternative>> {
    let periods = find_periods(join, &inputs[1].profile)?;
    if join.kind == JoinKind::Full || join.kind != JoinKind::Inner && !periods[0].is_point() {
        return None;
    }
    let profiles = [0, 1].map(|side| (periods[side], &inputs[side].profile));
    let buckets = choose_buckets(profiles, partitions, planner.policy.tries_all_strategies())?;
    let [(left, left_bucket), (right, right_bucket)] = [0, 1].map(|side| {
        let (rows, bucket) = buckets.copy_rows(planner, inputs[side], periods[side]);
        (planner.shuffle_rows(&rows, std::slice::from_ref(&bucket), partitions), bucket)
    });
    let mut divided_join = join.clone();
    if periods.iter().all(|period| !period.is_point()) {
        let [first, second] = periods.map(|period| buckets.build_first_index(period));
        let is_first_bucket = Expr::predicate(
            Function::Equal,
            vec![left_bucket.clone(), build_greatest(first, second)],
        );
        let conjuncts = divided_join.residual.into_iter().chain([is_first_bucket]);
        divided_join.residual = Some(Expr::join_conjuncts(conjuncts));
    }
    divided_join.keys.push(JoinKey { left: left_bucket, right: right_bucket, nulls_equal: false });
    // The buckets change no pair, so the estimate must not depend on them.
    let [mut left_profile, mut right_profile] = inputs.map(|input| input.profile.clone());
    for profile in [&mut left_profile, &mut right_profile] {
        profile.redistribute(left.profile.node_count);
        profile.largest_share = left.profile.largest_share;
    }
    let profile = left_profile.join(&right_profile, join);
    let mut joined_profile = left.profile.join(&right.profile, &divided_join);
    joined_profile.correct_row_count(profile.row_count);
    let rows =
        Rc::new(planner.create_join_alternative(&divided_join, &left, &right, joined_profile));
    let rows = Rc::unwrap_or_clone(planner.select_fields(&rows, profile.list_fields()));
    let lineage = inputs[0].lineage.wrapping_add(inputs[1].lineage);
    Some(planner.estimator.apply_feedback(PlanAlternative { profile, lineage, ..rows }))
}
