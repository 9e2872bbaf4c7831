//! Constant folding and local simplification.

use cutwise_types::calendar::split_timestamp;
use cutwise_types::{DataType, Result, Value};

use crate::zoned::localize_operands;
use crate::{ArrayFunction, ElementTest, Expr, Function, evaluate_constant};

/// Evaluates constant subexpressions, and removes branches that constants decide.
///
/// As in PostgreSQL, an error in a constant subexpression is raised here unless a constant
/// condition makes it unreachable.
pub fn fold_constants(expr: Expr) -> Result<Expr> {
    if expr
        .as_call()
        .is_some_and(|(function, _)| function != Function::Array(ArrayFunction::GenerateSeries))
        && expr.is_constant()
    {
        return fold_call(expr);
    }
    let Expr::Call { function, arguments, data_type } = expr else { return Ok(expr) };
    let arguments: Vec<Expr> = match function {
        Function::And | Function::Or => return fold_connective(function, arguments),
        Function::Case => return fold_case(arguments, data_type),
        Function::Coalesce => return fold_coalesce(arguments, data_type),
        _ => arguments.into_iter().map(fold_constants).collect::<Result<_>>()?,
    };
    if function.is_strict() && arguments.iter().any(is_null_literal) {
        return Ok(Expr::null(data_type));
    }
    // A series is much larger than the call that generates it, and plans cross links.
    let is_foldable = function != Function::Array(ArrayFunction::GenerateSeries)
        && arguments.iter().all(|argument| argument.as_literal().is_some());
    let call = Expr::call(function, arguments, data_type);
    if is_foldable {
        return fold_call(call);
    }
    Ok(simplify_call(function, call.get_arguments()).unwrap_or(call))
}

/// Keeps a call whose value is much larger than its literals, such as a long `repeat`. A plan is
/// copied without a reservation, and crosses links.
fn fold_call(call: Expr) -> Result<Expr> {
    /// Allows the text of an array to become its elements.
    const MAX_GROWTH: usize = 32;
    let (value, mut literal_bytes) = (evaluate_constant(&call)?, size_of::<Value>());
    call.visit(&mut |expr| literal_bytes += expr.as_literal().map_or(0, Value::estimate_bytes));
    let growth = if value.as_array().is_some() || literal_bytes < 1024 { MAX_GROWTH } else { 2 };
    if value.estimate_bytes() > growth * literal_bytes {
        return Ok(call);
    }
    Ok(Expr::literal(value, call.get_type().clone()))
}

fn is_null_literal(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(Value::is_null)
}

fn fold_connective(connective: Function, arguments: Vec<Expr>) -> Result<Expr> {
    let deciding_value = Expr::boolean(connective == Function::Or);
    let mut operands = Vec::new();
    for argument in arguments {
        match fold_constants(argument)? {
            operand if operand == deciding_value => return Ok(operand),
            operand => operands.push(operand),
        }
    }
    operands.retain(|operand| !matches!(operand.as_literal(), Some(Value::Boolean(_))));
    operands.dedup();
    Ok(Expr::join_operands(connective, operands))
}

fn fold_case(arguments: Vec<Expr>, data_type: DataType) -> Result<Expr> {
    let mut folded = Vec::new();
    let mut arguments = arguments.into_iter();
    while let Some(first) = arguments.next() {
        match (fold_constants(first)?, arguments.next()) {
            (default, None) => folded.push(default),
            (condition, Some(result)) if condition.is_true() => {
                folded.push(fold_constants(result)?);
                break;
            }
            (Expr::Literal { .. }, _) => {}
            (condition, Some(result)) => folded.extend([condition, fold_constants(result)?]),
        }
    }
    build_conditional(Function::Case, folded, data_type)
}

fn fold_coalesce(arguments: Vec<Expr>, data_type: DataType) -> Result<Expr> {
    let mut folded: Vec<Expr> = Vec::new();
    for argument in arguments {
        folded
            .extend(Some(fold_constants(argument)?).filter(|argument| !is_null_literal(argument)));
        if matches!(folded.last(), Some(Expr::Literal { .. })) {
            break;
        }
    }
    build_conditional(Function::Coalesce, folded, data_type)
}

fn build_conditional(
    function: Function,
    mut arguments: Vec<Expr>,
    data_type: DataType,
) -> Result<Expr> {
    match &arguments[..] {
        [] => Ok(Expr::null(data_type)),
        [Expr::Literal { .. }] => fold_constants(arguments.remove(0).cast_to(data_type)),
        [_] => Ok(arguments.remove(0).cast_to(data_type)),
        _ => Ok(Expr::call(function, arguments, data_type)),
    }
}

/// Rewrites a predicate to the forms that fragment and segment pruning recognize.
fn simplify_call(function: Function, arguments: &[Expr]) -> Option<Expr> {
    match (function, arguments) {
        (Function::Not, [Expr::Call { function, arguments, .. }]) => {
            let negated = match function {
                Function::Not => return arguments.first().cloned(),
                Function::IsNull => Function::IsNotNull,
                Function::IsNotNull => Function::IsNull,
                _ => function.negate_comparison()?,
            };
            Some(Expr::predicate(negated, arguments.clone()))
        }
        (Function::Any(ElementTest::Equal), [value, array]) => convert_to_in_list(value, array),
        (Function::All(ElementTest::NotEqual), [value, array]) => {
            Some(Expr::predicate(Function::Not, vec![convert_to_in_list(value, array)?]))
        }
        (
            _,
            [
                Expr::Call { function: Function::Cast, arguments, data_type },
                Expr::Literal { value: Value::Integer(timestamp), .. },
            ],
        ) if function.is_comparison()
            && *arguments[0].get_type() == DataType::Date
            && matches!(data_type, DataType::Timestamp | DataType::TimestampTz) =>
        {
            let (days, time) = split_timestamp(*timestamp);
            let date = Expr::literal(Value::Integer(days), DataType::Date);
            (time == 0).then(|| Expr::predicate(function, vec![arguments[0].clone(), date]))
        }
        (_, [left, right]) if function.is_comparison() => {
            let operands = localize_operands(left, right)?;
            simplify_call(function, &operands).or(Some(Expr::predicate(function, operands.into())))
        }
        _ => None,
    }
}

fn convert_to_in_list(value: &Expr, array: &Expr) -> Option<Expr> {
    let elements = array.as_literal()?.as_array().filter(|elements| !elements.is_empty())?;
    let element_type = array.get_type().get_element_type()?;
    let list = elements.iter().map(|element| Expr::literal(element.clone(), element_type.clone()));
    Some(Expr::predicate(Function::InList, std::iter::once(value.clone()).chain(list).collect()))
}
