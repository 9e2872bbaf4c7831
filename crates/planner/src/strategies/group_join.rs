//! Aggregates the matches of an outer join as those of an inner join, and adds the groups without a
//! match afterwards.
//!
//! This is valid if every call ignores NULL-extended rows, as `sum(r.x)` and `count(r.x)` do. The
//! inner join may then be reordered, and run on the nodes of either input.

use std::collections::BTreeSet;

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Agreement, Join, JoinKind, Plan,
    may_vary_in_representatives, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Function};

use crate::joins::filter_passes::has_limit;
use crate::joins::measure::coalesce_count;
use crate::planner::Planner;
use crate::strategies::aggregate::{join_groups, list_key_fields};

/// Returns a plan that is equivalent to `aggregate`, if one of its outer joins can be inner.
pub fn defer_unmatched_groups(planner: &Planner, aggregate: &Aggregate) -> Option<Plan> {
    let Aggregate { input, group_by, calls, .. } = aggregate;
    let agreement = Agreement::from_readers(group_by.iter().map(|(_, key)| key));
    // Both copies of a window have the same columns, by which it breaks ties.
    if calls.is_empty() || has_limit(input) || may_vary_in_representatives(input, agreement) {
        return None;
    }
    let mut splitter = Splitter { calls, has_deferred_join: false };
    let key_columns = group_by.iter().flat_map(|(_, key)| key.get_columns()).collect();
    let [matches, group_rows] = splitter.split_plan(input, Vec::new(), key_columns);
    if !splitter.has_deferred_join {
        return None;
    }
    if group_by.is_empty() {
        return Some(matches.aggregate(Vec::new(), calls.clone()));
    }
    let keys = list_key_fields(group_by);
    let (mut results, mut match_calls) = (pass_fields(keys.clone()), Vec::new());
    for (id, call) in calls {
        let value = planner.allocate_field(call.data_type.clone());
        let is_count = call.function == AggregateFunction::Count;
        results.push((
            *id,
            if is_count { coalesce_count(value.to_expr(), 0) } else { value.to_expr() },
        ));
        match_calls.push((value.id, call.clone()));
    }
    let all_groups = group_rows.aggregate(group_by.clone(), Vec::new());
    let matched_groups = matches.aggregate(group_by.clone(), match_calls);
    Some(join_groups(planner, JoinKind::Left, all_groups, matched_groups, &keys).project(results))
}

struct Splitter<'a> {
    calls: &'a [(ColumnId, AggregateCall)],
    /// Whether an outer join became inner for the calls, and does not affect the set of groups.
    has_deferred_join: bool,
}

impl Splitter<'_> {
    /// Returns two variants of `plan`. The first has all rows that satisfy `conditions` and affect a
    /// call. The second has the same distinct values of `key_columns`.
    fn split_plan(
        &mut self,
        plan: &Plan,
        mut conditions: Vec<Expr>,
        mut key_columns: BTreeSet<ColumnId>,
    ) -> [Plan; 2] {
        let join = match plan {
            Plan::Join(join) if join.kind != JoinKind::Full => join,
            Plan::Filter { input, predicate } => {
                key_columns.extend(predicate.get_columns());
                let inputs = self.split_plan(input, conditions, key_columns);
                return inputs.map(|input| input.filter(predicate.clone()));
            }
            Plan::Project { input, columns } if *columns == pass_fields(plan.get_fields()) => {
                let [matches, group_rows] = self.split_plan(input, conditions, key_columns);
                return [matches.project(columns.clone()), group_rows];
            }
            _ => return [plan.clone(), plan.clone()],
        };
        let right_columns = BTreeSet::from_iter(join.right.get_column_ids());
        let is_right_column = |id| right_columns.contains(&id);
        let is_outer = join.kind == JoinKind::Left;
        let becomes_inner = is_outer
            && (self.calls.iter().all(|(_, call)| ignores_nulls(call, &is_right_column))
                || conditions.iter().any(|condition| condition.rejects_nulls(&is_right_column)));
        let affects_groups = !is_outer || !right_columns.is_disjoint(&key_columns);
        self.has_deferred_join |= becomes_inner && !affects_groups;
        if becomes_inner {
            let strict_keys = join.keys.iter().filter(|key| !key.nulls_equal);
            conditions.extend(
                strict_keys.map(|key| Expr::predicate(Function::IsNotNull, vec![key.left.clone()])),
            );
            conditions.extend(join.residual.clone());
        }
        if affects_groups {
            key_columns.extend(plan.list_expressions().into_iter().flat_map(Expr::get_columns));
        }
        let [right_matches, right_groups] = match join.kind {
            JoinKind::Inner => {
                self.split_plan(&join.right, conditions.clone(), key_columns.clone())
            }
            _ => [join.right.clone(), join.right.clone()],
        };
        let [left_matches, left_groups] = self.split_plan(&join.left, conditions, key_columns);
        let Join { kind, keys, residual, .. } = &**join;
        let join_sides =
            |kind, left: Plan, right| left.join(kind, right, keys.clone(), residual.clone());
        [
            join_sides(
                if becomes_inner { JoinKind::Inner } else { *kind },
                left_matches,
                right_matches,
            ),
            if affects_groups { join_sides(*kind, left_groups, right_groups) } else { left_groups },
        ]
    }
}

/// Whether `call` ignores every row in which the columns that `is_null` selects are NULL.
fn ignores_nulls(call: &AggregateCall, is_null: &impl Fn(ColumnId) -> bool) -> bool {
    use AggregateFunction::{ArrayAgg, Mode, PercentileCont, PercentileDisc};
    let value = match call.function {
        ArrayAgg => None,
        PercentileCont | PercentileDisc | Mode => call.order_by.first().map(|key| &key.expr),
        _ => call.arguments.first(),
    };
    value.is_some_and(|value| value.is_strict_in(is_null))
        || call.filter.as_ref().is_some_and(|filter| filter.rejects_nulls(is_null))
}
