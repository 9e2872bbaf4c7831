//! The rewrites that PostgreSQL applies to outputs and group keys before it matches them.
//!
//! They keep each value, but decide which grouping sets make an output NULL.

use cutwise_expression::{ColumnId, ElementTest, Expr, Function, TextFunction, fold_constants};
use cutwise_types::{DataType, Value};
use itertools::Itertools;

use super::spelling::{
    NEGATED_SPELLING, ROW_NULL_TEST_SPELLING, TRUTH_TEST_SPELLINGS, add_marker, is_stable_constant,
    split_marker,
};
use crate::predicate::{build_not, count_nodes};

/// An `IN` list stays whole if the copies of its value would have more nodes than this.
const MAX_COPIED_NODES: usize = 200;

/// Keeps the markers of the calls that remain.
pub fn rewrite_for_matching(expr: &Expr) -> Expr {
    if let Some((spelling, inner)) = split_marker(expr) {
        if expr.is_constant() {
            return expr.clone();
        }
        let rewritten = match inner.as_call() {
            // PostgreSQL has no `NOT` inside `IS FALSE`.
            Some((Function::Not, [operand])) if spelling != NEGATED_SPELLING => {
                fold_root(Function::Not, vec![rewrite_for_matching(operand)], &DataType::Boolean)
            }
            _ => rewrite_for_matching(inner),
        };
        let get_function = |expr: &Expr| expr.as_call().map(|(function, _)| function);
        let is_kept = match spelling {
            NEGATED_SPELLING => false,
            // PostgreSQL tests each field by itself, unless the whole row is a constant.
            ROW_NULL_TEST_SPELLING => {
                rewritten.as_literal().is_some()
                    && (inner.get_arguments().iter()).all(|test| {
                        fold_constants(test.clone()).is_ok_and(|folded| folded.is_constant())
                    })
            }
            _ => get_function(&rewritten) == get_function(inner),
        };
        return if is_kept { add_marker(rewritten, spelling) } else { rewritten };
    }
    match expr.as_call() {
        None => expr.clone(),
        Some((Function::InList, [value, items @ ..])) if !items.iter().all(Expr::is_constant) => {
            expand_in_list(rewrite_for_matching(value), items)
        }
        Some((function, arguments)) => rewrite_call(
            function,
            arguments.iter().map(rewrite_for_matching).collect(),
            expr.get_type(),
        ),
    }
}

/// Only two or more constants stay in a list. Each other item gets a comparison of its own.
fn expand_in_list(value: Expr, items: &[Expr]) -> Expr {
    let build_test = |function, items: &[&Expr]| {
        let items = items.iter().copied().map(rewrite_for_matching);
        rewrite_call(
            function,
            [value.clone()].into_iter().chain(items).collect(),
            &DataType::Boolean,
        )
    };
    let (mut listed, mut compared): (Vec<_>, Vec<_>) =
        items.iter().partition(|item| item.is_constant());
    if (count_nodes(&value) - 1) * compared.len() > MAX_COPIED_NODES {
        return build_test(Function::InList, &items.iter().collect_vec());
    }
    if listed.len() < 2 {
        (listed, compared) = (Vec::new(), items.iter().collect());
    }
    let list_test = (!listed.is_empty()).then(|| build_test(Function::InList, &listed));
    let comparisons = compared.into_iter().map(|item| build_test(Function::Equal, &[item]));
    flatten_connective(Function::Or, list_test.into_iter().chain(comparisons).collect())
}

/// The `arguments` are already rewritten.
fn rewrite_call(function: Function, arguments: Vec<Expr>, data_type: &DataType) -> Expr {
    use Function::{And, Equal, Not, NotEqual, Or};
    match (function, &arguments[..]) {
        (And | Or, _) => flatten_connective(function, arguments),
        (Not, [operand]) => negate_condition(operand),
        // PostgreSQL represents this as the `NOT` of `IS DISTINCT FROM`.
        (Function::IsNotDistinctFrom, _) if !arguments.iter().all(Expr::is_constant) => {
            build_not(build_negated_form(Expr::predicate(function, arguments)))
        }
        (
            Equal | NotEqual,
            [Expr::Literal { value: Value::Boolean(value), .. }, operand]
            | [operand, Expr::Literal { value: Value::Boolean(value), .. }],
        ) => {
            if *value == (function == Equal) {
                operand.clone()
            } else {
                negate_condition(operand)
            }
        }
        (Function::All(ElementTest::NotEqual), _) => {
            let folded = fold_root(function, arguments, data_type);
            match folded.as_call() {
                Some((Not, [list_test])) => negate_condition(list_test),
                _ => folded,
            }
        }
        (Function::Text(TextFunction::Append), _) => {
            let convert_to_text = |operand: Expr| match operand.get_type() {
                DataType::Text | DataType::Varchar(_) | DataType::TimestampTz => operand,
                _ => fold_root(Function::Cast, vec![operand], &DataType::Text),
            };
            fold_root(function, arguments.into_iter().map(convert_to_text).collect(), data_type)
        }
        _ => fold_root(function, arguments, data_type),
    }
}

/// Returns a negation that does not contain the key `test`, as with PostgreSQL's opposite operator.
pub fn build_negated_form(test: Expr) -> Expr {
    build_not(add_marker(test, NEGATED_SPELLING))
}

fn negate_condition(condition: &Expr) -> Expr {
    use Function::{All, And, Any, InList, IsNotDistinctFrom, IsNotNull, IsNull, Not, Or, Pattern};
    let Some((function, arguments)) = condition.as_call() else {
        return fold_root(Not, vec![condition.clone()], &DataType::Boolean);
    };
    let is_truth_test = split_marker(condition)
        .is_some_and(|(spelling, _)| TRUTH_TEST_SPELLINGS.contains(&spelling));
    match function {
        And => flatten_connective(Or, arguments.iter().map(negate_condition).collect()),
        Or => flatten_connective(And, arguments.iter().map(negate_condition).collect()),
        Not => match split_marker(&arguments[0]) {
            Some((NEGATED_SPELLING, Expr::Call { function: IsNotDistinctFrom, .. })) => {
                build_not(condition.clone())
            }
            Some((NEGATED_SPELLING, test)) => test.clone(),
            _ => arguments[0].clone(),
        },
        IsNull => Expr::predicate(IsNotNull, arguments.into()),
        IsNotNull => Expr::predicate(IsNull, arguments.into()),
        Any(test) if let Some(opposite) = negate_element_test(test) => {
            rewrite_call(All(opposite), arguments.into(), &DataType::Boolean)
        }
        All(test) if let Some(opposite) = negate_element_test(test) => {
            rewrite_call(Any(opposite), arguments.into(), &DataType::Boolean)
        }
        InList | Any(_) | All(_) | Pattern(_) => build_negated_form(condition.clone()),
        _ if is_truth_test => build_negated_form(condition.clone()),
        _ => match function.negate_comparison() {
            Some(opposite) => Expr::predicate(opposite, arguments.into()),
            None => build_not(condition.clone()),
        },
    }
}

fn negate_element_test(test: ElementTest) -> Option<ElementTest> {
    use ElementTest::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let opposite = test.to_function().negate_comparison()?;
    [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]
        .into_iter()
        .find(|other| other.to_function() == opposite)
}

/// Unlike [`fold_constants`], keeps repeated operands.
fn flatten_connective(connective: Function, arguments: Vec<Expr>) -> Expr {
    let mut operands = Vec::new();
    for argument in arguments {
        match argument {
            _ if argument == Expr::boolean(connective == Function::Or) => return argument,
            Expr::Literal { value: Value::Boolean(_), .. } => {}
            Expr::Call { function, arguments, .. } if function == connective => {
                operands.extend(arguments)
            }
            _ => operands.push(argument),
        }
    }
    match connective {
        Function::Or => Expr::join_disjuncts(operands),
        _ => Expr::join_conjuncts(operands),
    }
}

/// Folds only the call itself, because folding its `arguments` would remove their markers. A call
/// that fails stays as it is.
fn fold_root(function: Function, arguments: Vec<Expr>, data_type: &DataType) -> Expr {
    let placeholders = (0..).zip(&arguments).map(|(index, argument)| match argument {
        Expr::Literal { .. } => argument.clone(),
        _ => Expr::column(ColumnId(index), argument.get_type().clone()),
    });
    let call = Expr::call(function, placeholders.collect(), data_type.clone());
    match fold_constants(call.clone()) {
        Ok(folded) if folded != call && !is_stable_constant(&call) => {
            folded.substitute_columns(&|id| Some(arguments[id.0 as usize].clone()))
        }
        _ => Expr::call(function, arguments, data_type.clone()),
    }
}
