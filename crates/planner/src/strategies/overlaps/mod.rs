//! Computes by key on the nodes that store the rows, and moves only the rows where the holders of a
//! key overlap.
//!
//! A key that has moved has its earlier rows on one node and its later rows on another. The holders
//! of each shared key exchange a summary of their rows, such as their range of times, and then only
//! the rows that the other's results depend on. Private keys need no message. Holders whose rows
//! interleave exchange all of them, so the layout affects cost only.
//!
//! journal/design/shared-keys.md has the measurements.

mod aggregate;
mod carry;
mod join;
mod percentile;
mod window;

use std::rc::Rc;

pub use aggregate::merge_overlapping_groups;
use cutwise_algebra::{
    AggregateCall, AggregateFunction, Join, JoinKey, JoinKind, KeySource, MAX_PRIVATE_HOLDER_COUNT,
    Plan,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
pub use join::deliver_overlapping_rows;
pub use percentile::select_among_holders;
pub use window::apply_window_in_place;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::planner::Planner;
use crate::strategies::holder_exchange::{send_to_other_holders, send_to_owner};
use crate::strategies::join_placement::{create_join, has_large_message};

/// The assumed share of the keys that are shared, until their index is built.
const GUESSED_SHARED_SHARE: f64 = 0.04;
/// The assumed share of a shared key's rows that another holder needs. The executor stops the exchange
/// if far more move, and the next plan knows their number.
const OVERLAP_SHARE: f64 = 0.02;
/// A scan that tests the codes of a key takes at least this share of the time of a whole scan.
const MIN_SCAN_SHARE: f64 = 0.2;

/// Rows that are on the nodes that store their key.
struct KeyedRows<'a> {
    planner: &'a Planner<'a>,
    /// May be read several times.
    rows: Rc<PlanAlternative>,
    key: Expr,
    source: KeySource,
}

/// The share of the keys of `source` that another node holds in `target`. Returns `None` if the index
/// is not built, and the statistics show no locality.
pub fn estimate_shared_share(
    planner: &Planner,
    source: &KeySource,
    target: &KeySource,
) -> Option<f64> {
    let Some(holders) = planner.context.statistics.get_holders(source, target) else {
        let is_local = planner.estimator.count_stored_keys(source).1 <= MAX_PRIVATE_HOLDER_COUNT;
        return (is_local || planner.policy.tries_all_strategies()).then_some(GUESSED_SHARED_SHARE);
    };
    let shared_count = (holders.transfer_count + holders.widespread_key_count).max(1);
    Some((shared_count as f64 / holders.key_count.max(1) as f64).min(1.0))
}

impl<'a> KeyedRows<'a> {
    /// Returns `None` unless the holder index can locate `key`.
    fn new(planner: &'a Planner<'a>, rows: &Rc<PlanAlternative>, key: &Expr) -> Option<Self> {
        let is_useful = rows.nodes.len() > 1
            && planner.options.placement_search
            && planner.has_search_budget()
            && !key.is_constant();
        let source = rows.profile.find_key_source([key].into_iter()).filter(|_| is_useful)?;
        let rows = planner.share_rows(rows);
        Some(Self { planner, rows, key: key.clone(), source })
    }

    /// As [`Self::new`] for each of `keys`, if `rows` are worth further exchanges.
    fn list_for_keys(
        planner: &'a Planner<'a>,
        rows: &Rc<PlanAlternative>,
        keys: &[Expr],
    ) -> Vec<Self> {
        if rows.is_partitioned_by(keys) || !has_large_message(planner, rows) {
            return Vec::new();
        }
        keys.iter().filter_map(|key| Self::new(planner, rows, key)).collect()
    }

    /// Returns the same plan, with the estimates that it has below a filter on `share` of its keys.
    fn restrict_estimates(&self, share: f64) -> Rc<PlanAlternative> {
        let mut rows = PlanAlternative::clone(&self.rows);
        rows.profile.sample_rows(share);
        if let Some(column) = rows.profile.find_column_mut(&self.key) {
            column.update_counts(|count| *count = count.scale(share));
        }
        rows.profile.limit_distinct_counts();
        let seconds = self.rows.get_unshared_cost().compute_seconds;
        rows.cost.add_compute(-seconds * (1.0 - share.max(MIN_SCAN_SHARE)));
        rows.lineage = compute_hash((rows.lineage, "shared keys"));
        Rc::new(rows)
    }

    /// Aggregates the rows of the shared keys by `group_by`, which includes the key. Returns the groups
    /// that each node of `receiver` gets from the other holders: the keys, and then `calls`.
    fn send_summaries(
        &self,
        group_by: &[Expr],
        calls: Vec<AggregateCall>,
        receiver: &Self,
    ) -> Option<Rc<PlanAlternative>> {
        let share = estimate_shared_share(self.planner, &self.source, &receiver.source)?;
        let groups = aggregate_rows(self.planner, &self.restrict_estimates(share), group_by, calls);
        let fields = groups.profile.list_fields();
        let key = fields[group_by.iter().position(|key| *key == self.key)?].to_expr();
        let summaries = self.send_rows(&groups, &key, receiver)?;
        Some(self.planner.create_shared_value(&self.planner.select_fields(&summaries, fields)))
    }

    /// Returns, on each node of `receiver`, the key with each other holder's least `start` and
    /// greatest `end`.
    fn send_ranges(
        &self,
        [start, end]: [&Expr; 2],
        receiver: &Self,
    ) -> Option<(Rc<PlanAlternative>, [Expr; 3])> {
        let calls = vec![create_extremum(false, start.clone()), create_extremum(true, end.clone())];
        let ranges = self.send_summaries(std::slice::from_ref(&self.key), calls, receiver)?;
        let columns = list_columns(&ranges).try_into().ok()?;
        Some((ranges, columns))
    }

    /// Sends `rows`, which come from the shared keys of these rows, to the other holders of their `key`.
    fn send_rows(
        &self,
        rows: &Rc<PlanAlternative>,
        key: &Expr,
        receiver: &Self,
    ) -> Option<Rc<PlanAlternative>> {
        let sources = [&self.source, &receiver.source];
        let share = estimate_shared_share(self.planner, sources[0], sources[1])?;
        send_to_other_holders(self.planner, rows, key, &receiver.rows, sources, share)
    }

    /// Returns the rows for a reader that joins them with the summaries of shared keys, on a bound of `time`.
    /// Returns `None` unless they come from a scan, which then reads only the blocks near those bounds.
    fn search_shared_rows(&self, time: &Expr) -> Option<Rc<PlanAlternative>> {
        let (mut rows, columns) = (&self.rows, [self.key.as_column()?, time.as_column()?]);
        while let (Plan::Filter { .. } | Plan::Project { .. }, [input]) =
            (&rows.operator, &rows.inputs[..])
        {
            rows = input;
        }
        let is_stored = matches!(rows.operator, Plan::Scan(_))
            && columns.iter().all(|&id| rows.profile.find_column(id).is_some());
        let share = estimate_shared_share(self.planner, &self.source, &self.source)
            .filter(|_| is_stored)?;
        Some(self.restrict_estimates(share))
    }

    /// Returns the rows whose `keys` are in `summaries`, for several readers.
    fn hold_shared_rows(
        &self,
        keys: &[Expr],
        summaries: &Rc<PlanAlternative>,
    ) -> Option<Rc<PlanAlternative>> {
        let semijoin = create_key_join(JoinKind::Semi, keys, summaries, None);
        Some(
            self.planner
                .create_shared_value(&self.join_shared_rows(&semijoin, summaries, self, 1.0)?),
        )
    }

    /// Merges `partial`, an aggregate of shared keys, whose column `key_index` is the key.
    fn merge_shared_groups(
        &self,
        partial: &Rc<PlanAlternative>,
        key_index: usize,
    ) -> Option<Rc<PlanAlternative>> {
        let share = estimate_shared_share(self.planner, &self.source, &self.source)?;
        // Only the holder that does not own a key sends its groups.
        send_to_owner(
            self.planner,
            partial,
            &list_columns(partial)[key_index..=key_index],
            2.0 * share,
        )
    }

    /// Joins the rows of the keys that `receiver` shares with its `summaries`, which keeps
    /// `kept_share` of them.
    fn join_shared_rows(
        &self,
        join: &Join,
        summaries: &Rc<PlanAlternative>,
        receiver: &Self,
        kept_share: f64,
    ) -> Option<Rc<PlanAlternative>> {
        let share = estimate_shared_share(self.planner, &self.source, &receiver.source)?;
        Some(select_rows(
            self.planner,
            join,
            &self.restrict_estimates(share),
            summaries,
            kept_share,
        ))
    }
}

/// Joins `rows` with `summaries`, which keeps `kept_share` of them.
fn select_rows(
    planner: &Planner,
    join: &Join,
    rows: &Rc<PlanAlternative>,
    summaries: &Rc<PlanAlternative>,
    kept_share: f64,
) -> Rc<PlanAlternative> {
    let mut profile = rows.profile.clone();
    profile.sample_rows(kept_share);
    if join.kind.outputs_right_columns() {
        profile.columns.extend(summaries.profile.columns.iter().cloned());
    }
    let selected = planner.create_join_alternative(join, rows, summaries, profile);
    let lineage = compute_hash((rows.lineage, join.kind));
    planner.estimator.apply_feedback(PlanAlternative { lineage, ..selected })
}

/// Groups on each node. The output has new columns.
fn aggregate_rows(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    keys: &[Expr],
    calls: Vec<AggregateCall>,
) -> Rc<PlanAlternative> {
    let keys =
        keys.iter().map(|key| (planner.allocate_field(key.get_type().clone()).id, key.clone()));
    let calls =
        calls.into_iter().map(|call| (planner.allocate_field(call.data_type.clone()).id, call));
    planner.apply_operator(Plan::default().aggregate(keys.collect(), calls.collect()), rows)
}

/// Unites `private_groups` and `merged_groups`, which together are the merged rows of `partial`.
fn unite_groups(
    planner: &Planner,
    partial: &PlanAlternative,
    group_by: &[(ColumnId, Expr)],
    [private_groups, merged_groups]: [Rc<PlanAlternative>; 2],
) -> Rc<PlanAlternative> {
    let mut profile = partial.profile.clone();
    profile.partition_keys = Some(group_by.iter().map(|(id, _)| *id).collect());
    profile.partitioner = None;
    for column in &mut profile.columns {
        let merged = merged_groups.profile.find_column(column.field.id);
        column.origin = merged.map(|merged| merged.origin.clone()).unwrap_or_default();
    }
    profile.row_count = partial.count_combined_rows();
    profile.limit_distinct_counts();
    let groups = planner.unite_parts(vec![private_groups, merged_groups], profile, partial.lineage);
    Rc::new(PlanAlternative { combine: partial.combine.clone(), ..Rc::unwrap_or_clone(groups) })
}

/// A join on `keys` and the first columns of `summaries`, in which NULLs are equal.
fn create_key_join(
    kind: JoinKind,
    keys: &[Expr],
    summaries: &PlanAlternative,
    residual: Option<Expr>,
) -> Join {
    let pairs = keys.iter().cloned().zip(list_columns(summaries));
    let keys = pairs.map(|(left, right)| JoinKey { left, right, nulls_equal: true });
    create_join(kind, keys.collect(), residual)
}

fn list_columns(rows: &PlanAlternative) -> Vec<Expr> {
    rows.profile.list_fields().iter().map(Field::to_expr).collect()
}

fn create_extremum(is_greatest: bool, value: Expr) -> AggregateCall {
    let function = if is_greatest { AggregateFunction::Max } else { AggregateFunction::Min };
    let data_type = value.get_type().clone();
    AggregateCall::new(function, vec![value], data_type)
}

fn compare(left: &Expr, function: Function, right: &Expr) -> Expr {
    Expr::predicate(function, vec![left.clone(), right.clone()])
}

fn test_range(value: &Expr, low: &Expr, high: &Expr) -> Expr {
    Expr::join_conjuncts([
        compare(value, Function::GreaterOrEqual, low),
        compare(value, Function::LessOrEqual, high),
    ])
}

/// Applies `expr`, a function of one column, to `value`.
fn substitute_time(expr: &Expr, value: &Expr) -> Expr {
    expr.clone().substitute_columns(&|_| Some(value.clone()))
}

/// Returns the column of `rows` of which `expr` is a nondecreasing function.
fn find_time(rows: &PlanAlternative, expr: &Expr) -> Option<Expr> {
    Some(rows.profile.find_column(cutwise_algebra::find_time_column(expr)?)?.field.to_expr())
}

/// Whether the holders of a key probably have different ranges of `time`.
fn is_promising_time(planner: &Planner, time: &Expr) -> bool {
    time.get_type().is_datetime() || planner.policy.tries_all_strategies()
}
