//! Keeps a reader's expressions away from the rows that a view omits.
//!
//! A view is *restricted* if it reads a relation that the current role may not. An error from an
//! omitted row would reveal that row, so a restricted view is evaluated first whenever the statement
//! has an expression that can fail and could move into the view.

use cutwise_algebra::Plan;
use cutwise_expression::Expr;
use cutwise_types::Result;
use sqlparser::ast;

use super::scope::Relation;
use super::{Binder, Parameters};
use crate::{BindContext, Parameter, ParsedStatement, Statement};

/// What a restricted view binds to.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ViewMode {
    #[default]
    Inlined,
    /// An opaque relation, which leaves only the reader's own expressions in the plan.
    Placeholder,
    Materialized,
}

#[derive(Default)]
pub(super) struct ViewBarrier {
    mode: ViewMode,
    /// Whether the view that is being bound is restricted.
    pub is_restricted: bool,
    has_placeholder: bool,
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
        (result, ViewBarrier { has_placeholder: false, .. }) => result,
        (Ok(_), ViewBarrier { is_required: false, .. }) => bind_in_mode(ViewMode::Inlined).0,
        _ => bind_in_mode(ViewMode::Materialized).0,
    }
}

impl ViewBarrier {
    /// Returns whether `plan` may have a placeholder, and so will not be run.
    pub fn inspect_plan(&mut self, plan: &Plan) -> bool {
        self.is_required |= self.has_placeholder && has_movable_failure(plan);
        self.has_placeholder
    }
}

/// The operators above the last filter or join fail only on rows of their logical input.
fn has_movable_failure(plan: &Plan) -> bool {
    match plan {
        Plan::Project { .. } | Plan::Sort { .. } | Plan::Aggregate(_) | Plan::Window(_) => {
            plan.list_children().into_iter().any(has_movable_failure)
        }
        _ => plan.contains_operator(&|operator| {
            operator.list_expressions().into_iter().any(Expr::can_fail)
        }),
    }
}

impl Binder<'_> {
    pub(super) fn bind_guarded_relation(&mut self, name: &ast::ObjectName) -> Result<Relation> {
        let mut relation = self.bind_named_relation(name)?;
        let omits_rows = |operator: &Plan| {
            matches!(operator, Plan::Filter { .. } | Plan::Join(_) | Plan::Unnest { .. })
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
            self.barrier.has_placeholder = true;
        }
        Ok(relation)
    }
}
