//! Rewrites that are beneficial whatever the data and its placement.
//!
//! In a normalized plan, a predicate over one table is in a `Filter` directly above its `Scan`,
//! equalities between two sides of a join are its keys, and no operator computes an unused column.
//! A `Project` remains only where columns correspond by position, where an outer join must
//! NULL-extend a computed value, or where inlining would copy a large expression. Join order and
//! the placement of aggregates are left to the planner.

mod array_prefixes;
mod bounds;
mod calendar_joins;
mod constant_errors;
mod constraints;
mod differences;
mod disjunctive_joins;
mod exact_product;
mod existential_ranges;
mod inline_projections;
mod node_lists;
mod null_rejection;
mod prune_columns;
mod prune_homes;
mod push_filters;
mod relation_homes;
mod simplify;

use cutwise_algebra::Plan;
use cutwise_types::Result;

use crate::BindContext;
use crate::decorrelate::decorrelate_plan;
use crate::plan_factory::PlanFactory;
use crate::properties::{NotNullColumns, check_expression_depth, get_column_set};
use crate::row_order::remove_inner_declarations;
use constant_errors::ConstantErrors;
use inline_projections::inline_projections;
pub use node_lists::{evaluate_node_list, is_constant_relation};
use prune_columns::prune_columns;
pub(crate) use prune_homes::filter_homes;

/// Preserves the output columns and their order.
pub fn normalize_plan(
    mut plan: Plan,
    factory: &mut PlanFactory,
    not_null: &NotNullColumns,
    context: &dyn BindContext,
) -> Result<Plan> {
    let (fields, columns) = (plan.get_fields(), get_column_set(&plan));
    plan = remove_inner_declarations(check_expression_depth(plan)?);
    plan = decorrelate_plan(factory, plan, Vec::new())?;
    // An error in an unused expression is not raised.
    let (mut plan, errors) = ConstantErrors::fold_written_constants(prune_columns(plan, &columns));
    // The second pass transfers the predicates that the first one placed, and merges the
    // projections below outer joins that the first one made inner.
    for pass_index in 0..2 {
        plan = simplify::simplify_plan(inline_projections(plan), not_null, errors)?;
        if pass_index == 1 {
            plan = null_rejection::propagate_null_rejection(plan);
            plan = node_lists::filter_joined_homes(plan, context);
            plan = relation_homes::filter_relation_homes(plan, factory, context);
            plan = disjunctive_joins::expand_disjunctive_joins(factory, plan)?;
            plan = bounds::derive_bounds(plan)
                .rewrite_bottom_up(&mut calendar_joins::derive_calendar_key)
                .rewrite_bottom_up(&mut bounds::derive_range_conditions);
            plan = existential_ranges::reduce_existential_ranges(factory, plan);
        }
        plan = push_filters::push_filters(plan, Vec::new(), factory);
    }
    plan = prune_homes::prune_homes(plan, context)?;
    plan = array_prefixes::limit_array_inputs(factory, plan)?;
    plan = simplify::simplify_plan(inline_projections(plan), not_null, errors)?;
    plan = prune_columns(inline_projections(plan), &columns);
    plan = plan.rewrite_bottom_up(&mut exact_product::make_products_exact);
    check_expression_depth(plan.select_fields(fields))
}
