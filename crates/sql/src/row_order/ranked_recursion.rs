//! A recursion whose step reads or changes the order of its rows. An additional last column has the
//! rank of each row among those of all iterations.

use cutwise_algebra::{Plan, Recursive, SortKey, Window, WindowCall, WindowFunction, pass_fields};
use cutwise_expression::{Expr, Function};
use cutwise_types::DataType;

use super::iteration::reads_working_table;
use super::{OrderDemand, declare_order};
use crate::plan_factory::PlanFactory;

/// False for `UNION`, where ranks would make duplicate rows distinct.
pub fn needs_ranked_rows(recursive: &Recursive) -> bool {
    let uses_order = |operator: &Plan| match operator {
        Plan::Sort { .. } | Plan::Window(_) | Plan::UnionAll { .. } | Plan::Unnest { .. } => true,
        Plan::Aggregate(aggregate) => {
            aggregate.calls.iter().any(|(_, call)| call.function.is_order_sensitive())
        }
        Plan::Let { value, .. } => reads_working_table(value, recursive),
        _ => false,
    };
    !recursive.is_distinct
        && recursive.step.contains_operator(&|operator| {
            uses_order(operator) && reads_working_table(operator, recursive)
        })
}

impl PlanFactory {
    /// Appends the rank to the fields and the base. Returns the working table for a new step.
    pub fn rank_base_rows(&mut self, recursive: &mut Recursive) -> Plan {
        let mut columns = pass_fields(recursive.base.get_fields());
        let rank = self.expose_rank(&mut recursive.base);
        columns.push((self.columns.allocate_id(), rank));
        recursive.base = std::mem::take(&mut recursive.base).project(columns);
        recursive.fields.push(self.columns.allocate_field(DataType::BigInt));
        hide_rank(Plan::Reference { id: recursive.id, fields: self.copy_fields(&recursive.fields) })
    }

    /// Appends the rank to the step, and returns the recursion's rows in their order.
    pub fn rank_step_rows(&mut self, mut recursive: Recursive) -> Plan {
        let mut step = std::mem::take(&mut recursive.step);
        let mut columns = pass_fields(step.get_fields());
        let rank = self.expose_rank(&mut step);
        let operands = vec![self.join_previous_index(&mut step, &recursive).to_expr(), rank];
        columns.extend(self.assign_ids([Expr::call(Function::Add, operands, DataType::BigInt)]));
        recursive.step = step.project(columns);
        hide_rank(Plan::Recursive(Box::new(recursive)))
    }

    fn expose_rank(&mut self, plan: &mut Plan) -> Expr {
        let order_by = self.expose_order(plan, OrderDemand::Partial);
        if order_by.is_empty() {
            return Expr::bigint(1);
        }
        let rank = self.columns.allocate_field(DataType::BigInt);
        let calls = vec![(rank.id, WindowCall::rank_rows(WindowFunction::Rank))];
        let window = Window { input: std::mem::take(plan), order_by, calls, ..Window::default() };
        *plan = Plan::Window(Box::new(window));
        rank.to_expr()
    }
}

/// Turns the last column of `plan` into its declared order.
fn hide_rank(plan: Plan) -> Plan {
    let mut fields = plan.get_fields();
    let keys = Vec::from_iter(fields.pop().map(|rank| SortKey::ascending(rank.to_expr())));
    declare_order(plan, keys).select_fields(fields)
}
