//! Expresses "the nearest rows within a bound" as a join on periods.
//!
//! Sorted away from the bound, the rows within it are a suffix of their partition. A row is among the
//! first `n` of them exactly if it is within the bound and the row `n` positions earlier is not. That
//! earlier value does not depend on the bound, so it is computed once, by `lag`.

use cutwise_algebra::{Plan, RangeCondition, SortKey, Window, WindowCall, WindowFunction};
use cutwise_expression::Expr;

use crate::plan_factory::PlanFactory;

/// Returns `input` with one more column, and a predicate that completes `condition` so that it selects
/// the `row_count` nearest rows of each partition.
pub fn select_nearest_rows(
    factory: &mut PlanFactory,
    input: Plan,
    partition_by: Vec<Expr>,
    condition: &RangeCondition,
    tie_breakers: &[SortKey],
    row_count: i64,
) -> (Plan, Expr) {
    let value = condition.value;
    let nearer_value = factory.columns.allocate_field(value.get_type().clone());
    let call = WindowCall {
        arguments: vec![value.clone(), Expr::bigint(row_count)],
        data_type: nearer_value.data_type.clone(),
        ..WindowCall::rank_rows(WindowFunction::Lag)
    };
    let key = SortKey {
        expr: value.clone(),
        is_descending: condition.is_upper_bound,
        nulls_first: false,
    };
    let window = Window {
        input,
        partition_by,
        order_by: [&[key], tie_breakers].concat(),
        calls: vec![(nearer_value.id, call)],
        ..Window::default()
    };
    (Plan::Window(Box::new(window)), condition.build_violation(nearer_value.to_expr()))
}
