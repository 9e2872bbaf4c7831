//! Keeps a reader's expressions away from the rows that a view omits.
//!
//! A view is *restricted* if it reads a relation that the current role may not. An error from an
//! omitted row would reveal that row, so a restricted view is evaluated first whenever the statement
//! has an expression that can fail and could move into the view.

use std::collections::BTreeSet;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, Agreement, JoinKind, Plan, RelationId,
    distinguishes_equal_values, may_vary,
};
use cutwise_expression::Expr;
use cutwise_types::{DataType, Result};
use sqlparser::ast;

use super::scope::Relation;
use super::{Binder, Parameters};
use crate::predicate::ColumnSet;
use crate::properties::{has_exactly_one_row, is_correlated};
use crate::{BindContext, Parameter, ParsedStatement, Statement};

/// What a restricted view binds to.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ViewMode {
    Inlined,
    /// An opaque relation, which leaves only the reader's own expressions in the plan.
    Placeholder,
    #[default]
    Materialized,
}

#[derive(Default)]
pub(super) struct ViewBarrier {
    mode: ViewMode,
    /// Whether the view that is being bound is restricted.
    pub is_restricted: bool,
    /// The relations that stand for restricted views.
    placeholders: BTreeSet<RelationId>,
    is_required: bool,
}

pub(super) fn bind_with_barriers(
    statement: &ParsedStatement,
    context: &dyn BindContext,
    parameters: &[Parameter],
) -> Result<Statement> {
    let bind_in_mode = |mode| {
        let mut binder = Binder::new(context, Parameters::Values(parameters));
        binder.barrier.mode = mode;
        (binder.bind_parsed_statement(statement), binder.barrier)
    };
    match bind_in_mode(ViewMode::Placeholder) {
        (result, barrier) if barrier.placeholders.is_empty() => result,
        (Ok(_), ViewBarrier { is_required: false, .. }) => bind_in_mode(ViewMode::Inlined).0,
        _ => bind_in_mode(ViewMode::Materialized).0,
    }
}

impl ViewBarrier {
    /// Returns whether `plan` may have a placeholder, and so will not be run.
    pub fn inspect_plan(&mut self, plan: &Plan) -> bool {
        if self.placeholders.is_empty() {
            return false;
        }
        let mut view_columns = ColumnSet::new();
        self.collect_view_columns(plan, &mut view_columns);
        self.is_required |= has_movable_failure(plan) || can_hit_limit(plan, &view_columns);
        true
    }

    /// Adds the columns of `plan` that hold unchanged values of a restricted view.
    fn collect_view_columns(&self, plan: &Plan, view_columns: &mut ColumnSet) {
        for child in plan.list_children() {
            self.collect_view_columns(child, view_columns);
        }
        let definitions = match plan {
            Plan::Reference { id, .. } if self.placeholders.contains(id) => {
                return view_columns.extend(plan.get_column_ids());
            }
            Plan::Project { columns, .. } => columns,
            Plan::Aggregate(aggregate) => &aggregate.group_by,
            _ => return,
        };
        for (id, expr) in definitions {
            if expr.as_column().is_some_and(|source| view_columns.contains(&source)) {
                view_columns.insert(*id);
            }
        }
    }
}

/// The operators above the last filter or join fail only on rows of their logical input.
fn has_movable_failure(plan: &Plan) -> bool {
    match plan {
        Plan::Project { .. } | Plan::Sort { .. } | Plan::Aggregate(_) | Plan::Window(_) => {
            plan.list_children().into_iter().any(has_movable_failure)
        }
        _ => plan.contains_operator(&|operator| {
            let mut exprs = operator.list_expressions().into_iter();
            exprs.any(|expr| expr.can_fail() || distinguishes_equal_values(expr))
                || has_failing_subquery(operator)
        }),
    }
}

/// Whether `operator` joins a subquery that can fail for some outer rows, although no expression does.
fn has_failing_subquery(operator: &Plan) -> bool {
    let Plan::Join(join) = operator else { return false };
    let is_total = |call: &AggregateCall| match call.function {
        AggregateFunction::Sum => {
            !matches!(call.arguments[0].get_type(), DataType::Interval | DataType::Numeric(None))
        }
        function => function == AggregateFunction::Count || function.is_idempotent(),
    };
    let can_fail = |operator: &Plan| match operator {
        Plan::Aggregate(aggregate) => !aggregate.calls.iter().all(|(_, call)| is_total(call)),
        _ => matches!(operator, Plan::Window(_) | Plan::Recursive(_) | Plan::Unnest { .. }),
    };
    is_correlated(&join.right)
        && (join.kind == JoinKind::Single && !has_exactly_one_row(&join.right)
            || join.right.contains_operator(&can_fail))
}

/// The planner takes an expression that can only hit a limit for harmless, and so may move even one
/// of the last operators, unless it follows the last aggregate.
fn can_hit_limit(plan: &Plan, view_columns: &ColumnSet) -> bool {
    let mut source = plan;
    while let Plan::Project { .. } | Plan::Sort { .. } | Plan::Window(_) = source {
        source = source.list_children()[0];
    }
    let plan = if let Plan::Aggregate(_) = source { source } else { plan };
    let has_limit = |expr: &Expr| expr.can_hit_limit(&|id| view_columns.contains(&id));
    plan.contains_operator(&|operator| operator.list_expressions().into_iter().any(has_limit))
}

impl Binder<'_> {
    pub(super) fn bind_guarded_relation(&mut self, name: &ast::ObjectName) -> Result<Relation> {
        let mut relation = self.bind_named_relation(name)?;
        let omits_rows = |operator: &Plan| match operator {
            Plan::Sort { offset, limit, .. } => *offset > 0 || limit.is_some(),
            Plan::Aggregate(_) => may_vary(operator, Agreement::IdenticalRows),
            _ => matches!(operator, Plan::Filter { .. } | Plan::Join(_) | Plan::Unnest { .. }),
        };
        if self.is_in_view
            || !std::mem::take(&mut self.barrier.is_restricted)
            || self.barrier.mode == ViewMode::Inlined
            || !relation.plan.contains_operator(&omits_rows)
        {
            return Ok(relation);
        }
        let (id, value) = self.factory.extract_relation(&mut relation.plan)?;
        if self.barrier.mode == ViewMode::Materialized {
            relation.plan = Plan::Let { id, value: Box::new(value), body: Box::new(relation.plan) };
        } else {
            self.barrier.placeholders.insert(id);
        }
        Ok(relation)
    }
}
