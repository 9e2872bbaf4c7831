//! Subqueries that list nodes. They are evaluated during binding, so that they prune fragments.

use cutwise_algebra::Plan;
use cutwise_expression::Expr;
use cutwise_types::{DataType, Value};

use super::Binder;
use crate::normalize::{evaluate_node_list, is_constant_relation, normalize_plan};

impl Binder<'_> {
    /// Returns the only column of `plan` as an array literal, if it could be a constant node list.
    pub(super) fn fold_node_list(&mut self, plan: &Plan) -> Option<Expr> {
        let [field] = &plan.get_fields()[..] else { return None };
        if self.is_describing() || field.data_type != DataType::Text || !is_constant_relation(plan)
        {
            return None;
        }
        let plan =
            normalize_plan(plan.clone(), &mut self.factory, &self.not_null, self.context).ok()?;
        let names = evaluate_node_list(&plan, &field.to_expr(), self.context)?;
        Some(Expr::literal(Value::Array(names.into()), DataType::Text.to_array()))
    }
}
