//! Uses the fact that a join discards the rows in which its condition reads a NULL.
//!
//! An outer join below it need not produce such rows, and no filter need remove them.

use cutwise_algebra::{JoinKind, Plan};
use cutwise_expression::{Expr, Function};

use super::push_filters::remove_null_extension;
use crate::predicate::apply_filters;

/// Preserves the output columns and their order.
pub fn propagate_null_rejection(plan: Plan) -> Plan {
    rewrite_below(plan, &[])
}

/// An enclosing join discards the rows of `plan` that fail one of `conditions`.
fn rewrite_below(plan: Plan, conditions: &[Expr]) -> Plan {
    let fields = plan.get_fields();
    match plan {
        Plan::Filter { input, predicate } => {
            let is_implied = |conjunct: &Expr| {
                matches!(conjunct.as_call(), Some((Function::IsNotNull, [Expr::Column(field)]))
                    if conditions.iter().any(|condition| condition.rejects_nulls(&|id| id == field.id)))
            };
            let may_be_guard = predicate.can_fail();
            let mut conjuncts = predicate.split_conjuncts();
            conjuncts.retain(|conjunct| may_be_guard || !is_implied(conjunct));
            apply_filters(rewrite_below(*input, conditions), conjuncts)
        }
        Plan::Join(mut join) => {
            remove_null_extension(&mut join, conditions);
            let keys = join.keys.iter().filter(|key| !key.nulls_equal);
            let key_tests = (keys.flat_map(|key| [&key.left, &key.right]))
                .map(|key| Expr::predicate(Function::IsNotNull, vec![key.clone()]));
            let own_conditions = Vec::from_iter(key_tests.chain(join.residual.clone()));
            let has_failing_key =
                join.keys.iter().any(|key| key.left.can_fail() || key.right.can_fail());
            let all_conditions = [conditions, &own_conditions].concat();
            let [left_conditions, right_conditions]: [&[Expr]; 2] = match join.kind {
                _ if has_failing_key => [&[], &[]],
                JoinKind::Inner => [&all_conditions, &all_conditions],
                JoinKind::Semi => [&all_conditions, &own_conditions],
                // A second match is an error even for a row that is discarded later.
                JoinKind::Full | JoinKind::Single => [&[], &[]],
                _ => [conditions, &own_conditions],
            };
            join.left = rewrite_below(join.left, left_conditions);
            join.right = rewrite_below(join.right, right_conditions);
            Plan::Join(join).select_fields(fields)
        }
        _ => plan.map_children(propagate_null_rejection),
    }
}
