//! Reduces the history of an as-of join before it moves, to the rows that are nearest to a probe on their node.
//!
//! Such a join pairs each row of the history with the time of its successor, by a window, and tests that a
//! probe lies between the two. A row that passes this test among all rows also passes it among those of its
//! node. And among any rows that include those, exactly the same ones pass it.

use std::rc::Rc;

use cutwise_algebra::ExchangeKind::{Reduce, Shuffle, ToOwner};
use cutwise_algebra::{
    Agreement, Combine, Join, JoinKey, JoinKind, Plan, RangeCondition, Window, WindowFunction,
    may_vary, pass_fields,
};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Value;
use itertools::{Itertools, iproduct};

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::planner::Planner;
use crate::strategies::join_placement::{create_join, has_large_message};

/// A reduction that may keep more of the rows is not tried.
const MAX_KEPT_SHARE: f64 = 0.5;

/// A window that appends the time of each row's successor, with the filters above it.
struct History<'a> {
    filters: Vec<&'a Plan>,
    window: &'a Window,
    successor: ColumnId,
    /// The input of the window before its exchange.
    rows: &'a Rc<PlanAlternative>,
}

fn find_history(mut rows: &PlanAlternative) -> Option<History<'_>> {
    let mut filters = Vec::new();
    let window = loop {
        match &rows.operator {
            Plan::Window(window) => break window,
            Plan::Filter { .. } => filters.push(&rows.operator),
            Plan::Project { columns, .. }
                if columns.iter().all(|(id, expr)| expr.as_column() == Some(*id)) => {}
            _ => _ = rows.as_shared_value()?,
        }
        rows = rows.inputs.first()?;
    };
    let ([(successor, call)], [order, ..]) = (&window.calls[..], &window.order_by[..]) else {
        return None;
    };
    let function = if order.is_descending { WindowFunction::Lag } else { WindowFunction::Lead };
    let has_offset_one = match &call.arguments[..] {
        [_] => true,
        [_, offset, default @ ..] => {
            offset.as_literal() == Some(&Value::Integer(1))
                && default.iter().all(|value| value.as_literal() == Some(&Value::Null))
        }
        _ => false,
    };
    let reads_successor = |filter: &&Plan| matches!(filter, Plan::Filter { predicate, .. } if predicate.get_columns().contains(successor));
    let exchange = &rows.inputs[0];
    let is_history = call.function == function
        && has_offset_one
        && call.arguments[0] == order.expr
        && !filters.iter().any(reads_successor)
        && matches!(&exchange.operator, Plan::Exchange(exchange) if matches!(exchange.kind, Reduce { .. } | Shuffle(_) | ToOwner { .. }));
    is_history.then(|| History {
        filters,
        window,
        successor: *successor,
        rows: &exchange.inputs[0],
    })
}

/// Returns the two conjuncts of `join` that put a probe between a row of `history` and its successor.
fn find_period_test(join: &Join, right: &PlanAlternative, history: &History) -> Option<Expr> {
    let residual = join.residual.as_ref()?;
    let conditions =
        RangeCondition::list_conditions(residual, &|id| right.profile.find_column(id).is_some());
    let (start, end) = iproduct!(&conditions, &conditions).find(|(start, end)| {
        *start.value == history.window.order_by[0].expr
            && end.value.as_column() == Some(history.successor)
            && (start.is_upper_bound && start.rejects_nulls())
            && (!end.is_upper_bound && end.accepts_null)
            && start.is_strict != end.is_strict
            && start.bound == end.bound
    })?;
    let readers = residual.clone().split_conjuncts().into_iter();
    let readers = readers.chain(join.keys.iter().map(|key| key.right.clone()));
    let reader_count =
        readers.filter(|expr| expr.get_columns().contains(&history.successor)).count();
    let test = Expr::join_conjuncts([start.conjunct.clone(), end.conjunct.clone()]);
    (reader_count == 1 && !test.can_fail()).then_some(test)
}

/// Whether `plan` is one window over rows that a second evaluation would repeat.
pub fn is_repeatable_history(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { input, .. } | Plan::Project { input, .. } => is_repeatable_history(input),
        Plan::Window(window) => {
            !may_vary(&window.input, Agreement::IdenticalRows)
                && !plan.contains_operator(&|plan| matches!(plan, Plan::Reference { .. }))
        }
        _ => false,
    }
}

/// Returns `left`, shared, and replacements for `right` that give `join` the same pairs. `is_needed` tells
/// whether an operator above the join reads a column.
pub fn keep_nearest_rows(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
    is_needed: &dyn Fn(ColumnId) -> bool,
) -> Option<(Rc<PlanAlternative>, PlanAlternatives)> {
    let history = find_history(right).filter(|history| !is_needed(history.successor))?;
    let (rows, window) = (history.rows, history.window);
    let test = find_period_test(join, right, &history)?;
    let find_key = |expr: &Expr| {
        let key = join.keys.iter().find(|key| key.right == *expr && !key.left.can_fail())?;
        Some(JoinKey { left: key.right.clone(), right: key.left.clone(), ..key.clone() })
    };
    let keys = window.partition_by.iter().map(find_key).collect::<Option<Vec<_>>>()?;
    let kept_share = left.profile.row_count * rows.profile.node_count / rows.profile.row_count;
    let is_useful = kept_share < MAX_KEPT_SHARE && has_large_message(planner, rows);
    // The exchange of merged groups changes their values.
    if join.kind == JoinKind::Full
        || rows.nodes.len() == 1
        || rows.combine != Combine::Concatenate
        || !(is_useful || planner.policy.tries_all_strategies())
    {
        return None;
    }
    let left = planner.share_rows(left);
    let ids =
        keys.iter().flat_map(|key| key.right.get_columns()).chain(test.get_columns()).collect_vec();
    let mut fields = left.profile.list_fields();
    fields.retain(|field| ids.contains(&field.id));
    let probes = planner.apply_project(&left, pass_fields(fields));
    let probes =
        planner.prune_alternatives(planner.broadcast_rows(&probes, &rows.nodes)).swap_remove(0);
    let operator = Plan::Window(Box::new(window.clone()));
    let periods = Rc::new(planner.derive_alternative(operator.clone(), rows));
    let mut profile = periods.profile.clone();
    profile.sample_rows(kept_share.min(1.0));
    let semijoin = create_join(JoinKind::Semi, keys, Some(test));
    let nearest = planner.create_join_alternative(&semijoin, &periods, &probes, profile);
    let lineage = compute_hash((rows.lineage, left.lineage));
    let nearest = planner.estimator.apply_feedback(PlanAlternative { lineage, ..nearest });
    let nearest = planner.select_fields(&nearest, rows.profile.list_fields());
    let restore_operators = |mut rows: Rc<PlanAlternative>| {
        for &filter in history.filters.iter().rev() {
            rows = Rc::new(planner.derive_alternative(filter.clone(), &rows));
        }
        let mut rows =
            Rc::unwrap_or_clone(planner.select_fields(&rows, right.profile.list_fields()));
        (rows.lineage, rows.profile.reductions) = (right.lineage, right.profile.reductions.clone());
        Rc::new(rows)
    };
    let histories = planner.apply_to_partitions(&operator, &[nearest], &window.partition_by);
    Some((left, planner.prune_alternatives(histories).into_iter().map(restore_operators).collect()))
}
