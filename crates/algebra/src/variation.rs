//! Whether two evaluations of a plan can differ. Such a plan must be evaluated once.
//!
//! A sort breaks ties by the columns that remain after pruning, and a grouping outputs any one of
//! several equal but distinguishable values, such as `1.0` and `1.00`.

use cutwise_expression::{Expr, Function};

use crate::{
    AggregateCall, AggregateFunction, Plan, WindowFunction, has_distinguishable_equal_values,
};

/// What the readers of a plan's copies must agree on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Agreement {
    /// The rows compare equal.
    EqualRows,
    /// No expression can distinguish the rows.
    IdenticalRows,
}

impl Agreement {
    /// Returns what copies must agree on if only `readers` read them.
    pub fn from_readers<'a>(readers: impl IntoIterator<Item = &'a Expr>) -> Self {
        if readers.into_iter().any(distinguishes_equal_values) {
            Self::IdenticalRows
        } else {
            Self::EqualRows
        }
    }
}

/// Whether two evaluations of `plan` may violate `agreement`.
pub fn may_vary(plan: &Plan, agreement: Agreement) -> bool {
    plan.contains_operator(&breaks_ties) || may_vary_in_representatives(plan, agreement)
}

/// Whether two evaluations of `plan` that break ties alike may violate `agreement`.
pub fn may_vary_in_representatives(plan: &Plan, agreement: Agreement) -> bool {
    let distinguishes_values =
        |operator: &Plan| operator.list_expressions().into_iter().any(distinguishes_equal_values);
    agreement == Agreement::IdenticalRows && plan.contains_operator(&chooses_representatives)
        || plan.contains_operator(&|operator| {
            let mut inputs = operator.list_children().into_iter();
            distinguishes_values(operator)
                && inputs.any(|input| input.contains_operator(&chooses_representatives))
        })
}

fn breaks_ties(operator: &Plan) -> bool {
    match operator {
        Plan::Sort { offset, limit, .. } => *offset > 0 || limit.is_some(),
        Plan::Window(window) => window.observes_peer_order(),
        Plan::Aggregate(aggregate) => {
            aggregate.calls.iter().any(|(_, call)| call.function.is_order_sensitive())
        }
        _ => false,
    }
}

/// Whether `operator` outputs any one of several equal but distinguishable values.
fn chooses_representatives(operator: &Plan) -> bool {
    let chooses_argument = |call: &AggregateCall| {
        has_distinguishable_equal_values(&call.data_type)
            && (call.is_distinct || call.function.get_merge_function() != AggregateFunction::Sum)
    };
    match operator {
        Plan::Aggregate(aggregate) => {
            let mut key_types = aggregate.group_by.iter().map(|(_, key)| key.get_type());
            key_types.any(has_distinguishable_equal_values)
                || aggregate.calls.iter().any(|(_, call)| chooses_argument(call))
        }
        Plan::Window(window) => window.calls.iter().any(|(_, call)| {
            matches!(&call.function, WindowFunction::Aggregate(call) if chooses_argument(call))
        }),
        Plan::Recursive(recursive) => {
            let mut types = recursive.fields.iter().map(|field| &field.data_type);
            recursive.is_distinct && types.any(has_distinguishable_equal_values)
        }
        _ => false,
    }
}

/// Whether `expr` may have unequal values in two rows that compare equal.
pub fn distinguishes_equal_values(expr: &Expr) -> bool {
    use Function::*;
    let Some((function, arguments)) = expr.as_call() else { return false };
    let preserves_equality = match function {
        IsNull | IsNotNull | IsNotDistinctFrom | InList | Any(_) | All(_) => true,
        Case | Coalesce | Greatest | Least | Negate => true,
        Add | Subtract | Multiply | Cast => expr.get_type().is_number(),
        _ => function.is_comparison(),
    };
    arguments.iter().any(|argument| {
        !preserves_equality
            && has_distinguishable_equal_values(argument.get_type())
            && !argument.is_constant()
            || distinguishes_equal_values(argument)
    })
}
