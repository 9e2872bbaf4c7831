//! Construction and simplification of predicates.

use std::collections::BTreeSet;

use cutwise_algebra::{Join, JoinKey, Plan};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::Value;
use itertools::Itertools;

pub type ColumnSet = BTreeSet<ColumnId>;

pub fn build_not(expr: Expr) -> Expr {
    Expr::predicate(Function::Not, vec![expr])
}

pub fn negate_if(is_negated: bool, expr: Expr) -> Expr {
    if is_negated { build_not(expr) } else { expr }
}

pub fn build_is_null(expr: Expr) -> Expr {
    Expr::predicate(Function::IsNull, vec![expr])
}

pub fn build_coalesce(expr: Expr, default: Expr) -> Expr {
    let data_type = expr.get_type().clone();
    Expr::call(Function::Coalesce, vec![expr, default], data_type)
}

pub fn build_is_true(expr: Expr) -> Expr {
    build_coalesce(expr, Expr::boolean(false))
}

pub fn references_any(expr: &Expr, columns: &ColumnSet) -> bool {
    !expr.references_only(&|id| !columns.contains(&id))
}

pub fn references_only(expr: &Expr, columns: &ColumnSet) -> bool {
    expr.references_only(&|id| columns.contains(&id))
}

pub fn count_nodes(expr: &Expr) -> usize {
    1 + expr.get_arguments().iter().map(count_nodes).sum::<usize>()
}

/// Replaces each outermost subexpression for which `get_replacement` returns an expression.
pub fn replace_subexpressions(expr: &mut Expr, get_replacement: &impl Fn(&Expr) -> Option<Expr>) {
    if let Some(replacement) = get_replacement(expr) {
        *expr = replacement;
    } else if let Expr::Call { arguments, .. } = expr {
        arguments.iter_mut().for_each(|argument| replace_subexpressions(argument, get_replacement));
    }
}

/// Returns the conjunction without duplicates, or `None` if it is `TRUE`.
pub fn build_conjunction(conjuncts: Vec<Expr>) -> Option<Expr> {
    Some(Expr::join_conjuncts(conjuncts.into_iter().unique())).filter(|expr| !expr.is_true())
}

pub fn apply_filters(plan: Plan, conjuncts: Vec<Expr>) -> Plan {
    match build_conjunction(conjuncts) {
        Some(predicate) => plan.filter(predicate),
        None => plan,
    }
}

/// Equates the fields by position, with NULL equal to NULL.
pub fn build_null_safe_keys(left: &[Field], right: &[Field]) -> Vec<JoinKey> {
    let build_key = |(left, right): (&Field, &Field)| JoinKey {
        left: left.to_expr(),
        right: right.to_expr(),
        nulls_equal: true,
    };
    left.iter().zip(right).map(build_key).collect()
}

/// Removes the keys and the residual of `join`, and returns them as conjuncts.
pub fn take_join_conditions(join: &mut Join) -> Vec<Expr> {
    let equalities = join.keys.drain(..).map(|key| {
        let function = if key.nulls_equal { Function::IsNotDistinctFrom } else { Function::Equal };
        Expr::predicate(function, vec![key.left, key.right])
    });
    equalities.chain(join.residual.take().into_iter().flat_map(Expr::split_conjuncts)).collect()
}

/// Matches an equality between an expression over `left_columns` and one over other columns.
pub fn match_join_key(conjunct: &Expr, left_columns: &ColumnSet) -> Option<JoinKey> {
    let (function @ (Function::Equal | Function::IsNotDistinctFrom), [first, second]) =
        conjunct.as_call()?
    else {
        return None;
    };
    let (left, right) = [(first, second), (second, first)].into_iter().find(|(left, right)| {
        references_only(left, left_columns) && !references_any(right, left_columns)
    })?;
    (!left.is_constant() && !right.is_constant()).then(|| JoinKey {
        left: left.clone(),
        right: right.clone(),
        nulls_equal: function == Function::IsNotDistinctFrom,
    })
}

/// Returns a predicate that is true for the same rows, but may be false where `expr` is NULL.
/// Negations move to the leaves, and conjuncts common to all branches of an `OR` move out of it.
pub fn simplify_predicate(expr: Expr) -> Expr {
    simplify_negated(expr, false)
}

fn simplify_negated(expr: Expr, is_negated: bool) -> Expr {
    match expr {
        Expr::Literal { value, .. } => Expr::boolean(value == Value::Boolean(!is_negated)),
        Expr::Call { function: Function::Not, mut arguments, .. } => {
            simplify_negated(arguments.remove(0), !is_negated)
        }
        Expr::Call { function: Function::Coalesce, mut arguments, .. }
            if arguments[1..] == [Expr::boolean(is_negated)] =>
        {
            simplify_negated(arguments.remove(0), is_negated)
        }
        Expr::Call { function: function @ (Function::And | Function::Or), arguments, .. } => {
            let is_conjunction = (function == Function::And) != is_negated;
            let operands: Vec<Expr> = arguments
                .into_iter()
                .map(|operand| simplify_negated(operand, is_negated))
                .collect();
            if operands.contains(&Expr::boolean(!is_conjunction)) {
                Expr::boolean(!is_conjunction)
            } else if is_conjunction {
                Expr::join_conjuncts(operands)
            } else {
                factor_disjunction(Expr::join_disjuncts(operands).split_disjuncts())
            }
        }
        Expr::Call { function, arguments, data_type } if is_negated => {
            match negate_function(function) {
                Some(negation) => Expr::predicate(negation, arguments),
                None => build_not(Expr::call(function, arguments, data_type)),
            }
        }
        _ => negate_if(is_negated, expr),
    }
}

fn negate_function(function: Function) -> Option<Function> {
    match function {
        Function::IsNull => Some(Function::IsNotNull),
        Function::IsNotNull => Some(Function::IsNull),
        _ => function.negate_comparison(),
    }
}

fn factor_disjunction(disjuncts: Vec<Expr>) -> Expr {
    let mut branches: Vec<Vec<Expr>> = disjuncts.into_iter().map(Expr::split_conjuncts).collect();
    let mut common = branches.first().cloned().unwrap_or_default();
    common.retain(|conjunct| branches.iter().all(|branch| branch.contains(conjunct)));
    // The conjuncts before one that can fail may guard it.
    common.retain(|conjunct| !conjunct.can_fail() || branches[0][0] == *conjunct);
    for branch in &mut branches {
        branch.retain(|conjunct| !common.contains(conjunct));
    }
    if !branches.iter().any(Vec::is_empty) {
        common.push(Expr::join_disjuncts(branches.into_iter().map(Expr::join_conjuncts)));
    }
    Expr::join_conjuncts(common)
}

/// Returns a predicate over `columns` that `predicate` implies and that cannot fail.
pub fn derive_implied_predicate(predicate: &Expr, columns: &ColumnSet) -> Option<Expr> {
    let derive = |operand| derive_implied_predicate(operand, columns);
    match predicate.as_call() {
        Some((Function::And, operands)) => {
            build_conjunction(operands.iter().filter_map(derive).collect())
        }
        Some((Function::Or, operands)) => {
            let disjuncts: Vec<Expr> = operands.iter().map(derive).collect::<Option<_>>()?;
            Some(Expr::join_disjuncts(disjuncts.into_iter().unique()))
        }
        _ => (references_only(predicate, columns) && !predicate.can_fail())
            .then(|| predicate.clone()),
    }
}
