//! Keeps a reader's expressions away from the rows that a view omits.
//!
//! A view is *restricted* if it reads a relation that the current role may not. An error from an
//! omitted row would reveal that row, so a restricted view is evaluated first whenever the statement
//! has an expression that can fail and could move into the view. Its inner views and subqueries are
//! guarded from its own conditions in the same way.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{
    AggregateCall, AggregateFunction, Agreement, JoinKind, Plan, RelationId,
    distinguishes_equal_values, may_vary,
};
use cutwise_expression::{Expr, Field};
use cutwise_types::{DataType, Result, TableId};
use sqlparser::ast;

use super::local_scope::check_local_scope;
use super::scope::Relation;
use super::{Binder, Parameters};
use crate::predicate::{ColumnSet, references_any};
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
    /// The relations that stand for restricted views, with the indexes of the columns whose
    /// expression can fail.
    placeholders: BTreeMap<RelationId, Vec<usize>>,
    is_required: bool,
    /// The tables of which local scope has left out a fragment.
    pub narrowed_tables: BTreeSet<TableId>,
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
        let plan = &mark_computed_times(plan.clone());
        let mut fallible_columns = ColumnSet::new();
        plan.visit_operators(&mut |operator| {
            if let Plan::Reference { id, fields } = operator {
                let indexes = self.placeholders.get(id).into_iter().flatten();
                fallible_columns.extend(indexes.map(|&index| fields[index].id));
            }
        });
        collect_derived_columns(plan, &|_| false, &mut fallible_columns);
        self.is_required |= has_movable_failure(plan, &fallible_columns) || can_hit_limit(plan);
        true
    }

    /// Keeps the date functions in the last operators of `plan` out of its inlined restricted views.
    pub fn mark_calendar_overflows(&self, plan: Plan) -> Plan {
        if self.mode != ViewMode::Inlined {
            return plan;
        }
        mark_computed_times(plan)
    }
}

fn mark_computed_times(plan: Plan) -> Plan {
    plan.rewrite_bottom_up(&mut |operator| match operator {
        Plan::Project { .. } | Plan::Sort { .. } | Plan::Aggregate(_) | Plan::Window(_) => {
            operator.map_expressions(Expr::mark_calendar_overflows)
        }
        _ => operator,
    })
}

/// Adds the columns that `plan` computes from `columns`, or with an expression that `is_source`.
fn collect_derived_columns(
    plan: &Plan,
    is_source: &impl Fn(&Expr) -> bool,
    columns: &mut ColumnSet,
) {
    propagate_columns(
        plan,
        &|expr, columns| references_any(expr, columns) || is_source(expr),
        columns,
    );
}

/// Adds each column of `plan` that corresponds to one of `columns`, or whose definition `is_derived` from them.
pub(super) fn propagate_columns(
    plan: &Plan,
    is_derived: &impl Fn(&Expr, &ColumnSet) -> bool,
    columns: &mut ColumnSet,
) {
    let add_matching = |input: &Plan, outputs: &[Field], columns: &mut ColumnSet| {
        for (id, output) in input.get_column_ids().iter().zip(outputs) {
            if columns.contains(id) {
                columns.insert(output.id);
            }
        }
    };
    if let Plan::Let { id: relation, value, body } = plan {
        propagate_columns(value, is_derived, columns);
        body.visit_operators(&mut |operator| match operator {
            Plan::Reference { id, fields } if id == relation => {
                add_matching(value, fields, columns)
            }
            _ => {}
        });
        return propagate_columns(body, is_derived, columns);
    }
    for child in plan.list_children() {
        propagate_columns(child, is_derived, columns);
    }
    let definitions = match plan {
        Plan::UnionAll { inputs, fields } => {
            return inputs.iter().for_each(|input| add_matching(input, fields, columns));
        }
        Plan::Project { columns, .. } => columns,
        Plan::Aggregate(aggregate) => &aggregate.group_by,
        _ => return,
    };
    for (id, expr) in definitions {
        if is_derived(expr, columns) {
            columns.insert(*id);
        }
    }
}

/// The operators above the last filter or join fail only on rows of their logical input.
fn has_movable_failure(plan: &Plan, fallible_columns: &ColumnSet) -> bool {
    match plan {
        Plan::Project { .. } | Plan::Sort { .. } | Plan::Aggregate(_) | Plan::Window(_) => plan
            .list_children()
            .into_iter()
            .any(|child| has_movable_failure(child, fallible_columns)),
        _ => plan.contains_operator(&|operator| {
            let mut exprs = operator.list_expressions().into_iter();
            let is_projection = matches!(operator, Plan::Project { .. });
            exprs.any(|expr| {
                expr.can_fail()
                    || distinguishes_equal_values(expr)
                    || !is_projection && references_any(expr, fallible_columns)
            }) || has_failing_subquery(operator)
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
fn can_hit_limit(plan: &Plan) -> bool {
    let mut source = plan;
    while let Plan::Project { .. } | Plan::Sort { .. } | Plan::Window(_) = source {
        source = source.list_children()[0];
    }
    let plan = if let Plan::Aggregate(_) = source { source } else { plan };
    plan.contains_operator(&|operator| {
        operator.list_expressions().into_iter().any(Expr::can_hit_limit)
    })
}

fn is_fallible(expr: &Expr) -> bool {
    !expr.is_constant() && (expr.can_fail() || expr.can_hit_limit())
}

impl Binder<'_> {
    /// Keeps the `plan` of the restricted view `name` from revealing omitted rows by itself.
    pub(super) fn guard_restricted_view(
        &mut self,
        name: &ast::ObjectName,
        plan: Plan,
    ) -> Result<Plan> {
        check_local_scope(name, &plan, &self.barrier.narrowed_tables)?;
        let is_subquery =
            |operator: &Plan| matches!(operator, Plan::Project { .. } | Plan::Aggregate(_));
        self.factory.add_subquery_barriers(plan, &is_subquery, is_fallible, &|| true)
    }

    pub(super) fn bind_guarded_relation(&mut self, name: &ast::ObjectName) -> Result<Relation> {
        let mut relation = self.bind_named_relation(name)?;
        let omits_rows = |operator: &Plan| match operator {
            Plan::Sort { offset, limit, .. } => *offset > 0 || limit.is_some(),
            Plan::Aggregate(_) => may_vary(operator, Agreement::IdenticalRows),
            _ => matches!(operator, Plan::Filter { .. } | Plan::Join(_) | Plan::Unnest { .. }),
        };
        if self.is_in_view || !std::mem::take(&mut self.barrier.is_restricted) {
            return Ok(relation);
        }
        relation.plan = self.guard_restricted_view(name, relation.plan)?;
        if self.barrier.mode == ViewMode::Inlined || !relation.plan.contains_operator(&omits_rows) {
            return Ok(relation);
        }
        let mut fallible_columns = ColumnSet::new();
        collect_derived_columns(&relation.plan, &is_fallible, &mut fallible_columns);
        let (id, value) = self.factory.extract_relation(&mut relation.plan)?;
        if self.barrier.mode == ViewMode::Materialized {
            // A condition that cannot fail would enter the view, where it reads these expressions.
            let reference = self.factory.copy_plan(&relation.plan)?;
            let sources = reference.get_fields().into_iter().map(Expr::Column);
            let columns =
                relation.plan.get_column_ids().into_iter().zip(sources).map(|(id, source)| {
                    (
                        id,
                        if fallible_columns.contains(&id) {
                            source.mark_fallible()
                        } else {
                            source
                        },
                    )
                });
            relation.plan = reference.project(columns.collect());
            relation.plan = Plan::Let { id, value: Box::new(value), body: Box::new(relation.plan) };
        } else {
            let mut indexes = Vec::new();
            relation.plan.visit_operators(&mut |operator| {
                if let Plan::Reference { fields, .. } = operator {
                    indexes.extend(
                        (0..fields.len())
                            .filter(|&index| fallible_columns.contains(&fields[index].id)),
                    );
                }
            });
            self.barrier.placeholders.insert(id, indexes);
        }
        Ok(relation)
    }
}
