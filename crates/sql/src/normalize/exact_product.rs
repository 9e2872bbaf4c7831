//! Defines a `SUM` over a product of floating-point factors from different tables as the exact sum
//! of exact products. The planner may then factor it without changing the result.

use cutwise_algebra::{AggregateFunction, Plan};
use cutwise_expression::{Expr, Function};
use cutwise_types::DataType;

use crate::predicate::{ColumnSet, references_any};
use crate::properties::get_column_set;

pub fn make_products_exact(mut plan: Plan) -> Plan {
    if let Plan::Aggregate(aggregate) = &mut plan {
        let relations = list_joined_relations(&aggregate.input);
        for (_, call) in &mut aggregate.calls {
            if call.function == AggregateFunction::Sum && !call.is_distinct {
                rewrite_summand(&mut call.arguments[0], &relations);
            }
        }
    }
    plan
}

/// Returns the columns of each leaf of the join tree at the root of `plan`.
fn list_joined_relations(plan: &Plan) -> Vec<ColumnSet> {
    match plan {
        Plan::Join(_) | Plan::Filter { .. } => {
            plan.list_children().into_iter().flat_map(list_joined_relations).collect()
        }
        _ => vec![get_column_set(plan)],
    }
}

fn rewrite_summand(summand: &mut Expr, relations: &[ColumnSet]) {
    let relation_count =
        relations.iter().filter(|columns| references_any(summand, columns)).count();
    match summand {
        // The square in a variance must use the same value as the sum beside it.
        Expr::Call { function: Function::Multiply, arguments, data_type: DataType::ExactFloat } => {
            arguments.iter_mut().for_each(|factor| rewrite_summand(factor, relations));
        }
        _ if relation_count > 1 => remove_rounding(summand),
        _ => {}
    }
}

fn remove_rounding(product: &mut Expr) {
    if let Expr::Call { function: Function::Multiply, arguments, data_type } = product
        && data_type.is_float()
    {
        *data_type = DataType::ExactFloat;
        arguments.iter_mut().for_each(remove_rounding);
    }
}
