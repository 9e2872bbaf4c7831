//! Row order as a property of bound plans.
//!
//! PostgreSQL programs rely on the order of a sorted subquery, a set-returning function, `VALUES`
//! and `UNION ALL`, but exchanges, joins and caches treat rows as a bag. So the binder gives each
//! operator that observes the order of its input explicit sort keys, which [`expose`] derives. No
//! later rewrite has to preserve an order, except that of the `Sort` at the root.
//!
//! Below the root, a `Sort` without a limit or an offset only declares an order to the operators
//! that are not yet bound, and is never executed.

mod expose;
mod iteration;
mod ranked_recursion;

use cutwise_algebra::{AggregateCall, JoinKind, Plan, SortKey, Window, build_representation_key};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Result;
use itertools::Itertools;

use crate::plan_factory::PlanFactory;
use crate::predicate::{ColumnSet, build_conjunction};
use crate::properties::check_depth;
pub use ranked_recursion::needs_ranked_rows;

/// What a consumer needs to know about the order of its input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OrderDemand {
    /// Keys that break the ties of the consumer's own sort. No window gets a call only for them.
    TieBreakers,
    Partial,
    /// The partial order, followed by keys in which any two rows differ.
    Total,
}

impl OrderDemand {
    fn from_own_keys(has_own_keys: bool) -> Self {
        if has_own_keys { Self::TieBreakers } else { Self::Partial }
    }
}

impl PlanFactory {
    /// Returns `keys`, followed by the order of `input`.
    pub fn extend_order(&mut self, input: &mut Plan, keys: Vec<SortKey>) -> Vec<SortKey> {
        let input_keys = self.expose_order(input, OrderDemand::from_own_keys(!keys.is_empty()));
        concatenate_keys(keys, input_keys)
    }

    /// Makes all order-sensitive `calls` read the rows of `input` in one order, apart from their own
    /// `ORDER BY` clauses, so that their elements correspond by position.
    pub fn order_aggregate_calls(
        &mut self,
        input: &mut Plan,
        calls: &mut [(ColumnId, AggregateCall)],
    ) {
        let calls = calls.iter_mut().map(|(_, call)| call);
        let calls = calls.filter(|call| call.function.is_order_sensitive() && !call.is_distinct);
        let calls = calls.collect_vec();
        if calls.is_empty() {
            return;
        }
        let demand = OrderDemand::from_own_keys(calls.iter().all(|call| !call.order_by.is_empty()));
        let mut keys = self.expose_order(input, demand);
        if calls.len() > 1 {
            // An argument itself may fail on a row that only another call's `FILTER` accepts.
            let arguments = calls.iter().flat_map(|call| &call.arguments);
            let columns: ColumnSet = arguments.flat_map(Expr::get_columns).collect();
            for field in input.get_fields().iter().filter(|field| columns.contains(&field.id)) {
                keys.push(SortKey::ascending(field.to_expr()));
                keys.extend(build_representation_key(&field.to_expr()).map(SortKey::ascending));
            }
        }
        for call in calls {
            call.order_by = concatenate_keys(std::mem::take(&mut call.order_by), keys.clone());
        }
    }

    /// Returns the order of `input`, if one of the `windows` of a query breaks its ties by it.
    pub fn expose_window_tie_breakers(
        &mut self,
        input: &mut Plan,
        windows: &[Plan],
    ) -> Vec<SortKey> {
        let is_needed = windows.iter().any(|operator| {
            matches!(operator, Plan::Window(window) if has_keys(window) && window.observes_peer_order())
        });
        if is_needed { self.expose_order(input, OrderDemand::TieBreakers) } else { Vec::new() }
    }

    /// Makes `window` read peers in the order `tie_breakers`, or without keys in that of its input.
    pub fn order_window_peers(&mut self, window: &mut Window, tie_breakers: &[SortKey]) {
        if !window.observes_peer_order() {
            return;
        }
        let mut keys = match has_keys(window) {
            true => tie_breakers.to_vec(),
            false => self.expose_order(&mut window.input, OrderDemand::Partial),
        };
        keys.retain(|key| {
            !window.partition_by.contains(&key.expr)
                && window.order_by.iter().all(|own_key| own_key.expr != key.expr)
        });
        if window.calls.iter().any(|(_, call)| call.reads_peers()) {
            window.tie_breakers = keys;
        } else {
            window.order_by.extend(keys);
        }
    }

    /// Makes the result `plan` deliver its rows in their order.
    pub fn sort_result(&mut self, mut plan: Plan) -> Plan {
        if streams_in_order(&plan) {
            return plan;
        }
        let fields = plan.get_fields();
        let keys = self.expose_order(&mut plan, OrderDemand::Partial);
        declare_order(plan, keys).select_fields(fields)
    }
}

/// Whether `plan` runs on the coordinator alone, in operators that keep their input's order.
fn streams_in_order(plan: &Plan) -> bool {
    match plan {
        Plan::Values { .. } => true,
        Plan::Project { input, .. } if matches!(**input, Plan::Sort { .. }) => true,
        Plan::Project { input, .. } | Plan::Filter { input, .. } | Plan::Unnest { input, .. } => {
            !input.contains_operator(&|operator| matches!(operator, Plan::Sort { .. }))
                && streams_in_order(input)
        }
        _ => false,
    }
}

fn has_keys(window: &Window) -> bool {
    !window.partition_by.is_empty() || !window.order_by.is_empty()
}

/// Leaves out each key whose expression an earlier key has.
pub fn concatenate_keys(first: Vec<SortKey>, second: Vec<SortKey>) -> Vec<SortKey> {
    first.into_iter().chain(second).unique_by(|key| key.expr.clone()).collect()
}

pub fn declare_order(plan: Plan, keys: Vec<SortKey>) -> Plan {
    if keys.is_empty() { plan } else { plan.sort(keys, 0, None) }
}

/// Returns a join with the order `keys`. `right` may reference the columns of `left`.
pub fn join_in_order(
    kind: JoinKind,
    [left, right]: [Plan; 2],
    conditions: Vec<Expr>,
    keys: Vec<SortKey>,
) -> Result<Plan> {
    let [left, right] = [left, right].map(remove_declarations);
    check_depth(declare_order(
        left.join(kind, right, Vec::new(), build_conjunction(conditions)),
        keys,
    ))
}

/// Removes every `Sort` that only declares an order.
fn remove_declarations(plan: Plan) -> Plan {
    plan.rewrite_bottom_up(&mut |operator| match operator {
        Plan::Sort { input, offset: 0, limit: None, .. } => *input,
        _ => operator,
    })
}

/// As [`remove_declarations`], but keeps the `Sort` that orders the output of `plan`.
pub fn remove_inner_declarations(plan: Plan) -> Plan {
    match plan {
        Plan::Project { .. } | Plan::Filter { .. } => plan.map_children(remove_inner_declarations),
        Plan::Let { id, value, body } => Plan::Let {
            id,
            value: Box::new(remove_declarations(*value)),
            body: Box::new(remove_inner_declarations(*body)),
        },
        _ => plan.map_children(remove_declarations),
    }
}
