//! Turns an aggregate of `CASE WHEN condition THEN value ELSE constant END` into filtered calls.
//!
//! The condition and the value then read one column each, so that passes can compute them.

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{DataType, Numeric, Value};

/// Returns other calls, and an expression for each of the partial `calls` in which `ColumnId(i)` is the
/// result of call `i` of those.
pub(super) fn split_branches(calls: &[AggregateCall]) -> (Vec<AggregateCall>, Vec<Expr>) {
    let mut new_calls: Vec<AggregateCall> = Vec::new();
    let mut add_call = |call: AggregateCall| {
        let data_type = call.data_type.clone();
        let index = new_calls.iter().position(|other| *other == call).unwrap_or_else(|| {
            new_calls.push(call);
            new_calls.len() - 1
        });
        Expr::column(ColumnId(index as u32), data_type)
    };
    let outputs = calls
        .iter()
        .map(|call| split_call(call, &mut add_call).unwrap_or_else(|| add_call(call.clone())));
    let outputs = outputs.collect();
    (new_calls, outputs)
}

fn split_call(
    call: &AggregateCall,
    add_call: &mut impl FnMut(AggregateCall) -> Expr,
) -> Option<Expr> {
    const NUMERIC: DataType = DataType::Numeric(None);
    let argument = call.arguments.first().filter(|argument| argument.get_columns().len() > 1)?;
    let (Function::Case, [condition, value, default @ ..]) = argument.as_call()? else {
        return None;
    };
    let default = match default {
        [] => &Value::Null,
        [default] => default.as_literal()?,
        _ => return None,
    };
    // A filter's conjuncts may be evaluated in any order.
    let conjuncts = call.filter.iter().chain([condition]).cloned();
    let filter = Some(Expr::join_conjuncts(conjuncts)).filter(|filter| !filter.can_fail())?;
    let branch =
        AggregateCall { arguments: vec![value.clone()], filter: Some(filter), ..call.clone() };
    let constant = match default {
        Value::Null => return Some(add_call(branch)),
        _ if (call.function, &call.data_type) != (AggregateFunction::Sum, &NUMERIC) => return None,
        Value::Integer(value) => Numeric::from(*value),
        value => value.as_numeric().filter(|value| value.to_small().is_some())?.clone(),
    };
    let counts = [&call.filter, &branch.filter].map(|filter| {
        add_call(AggregateCall {
            filter: filter.clone(),
            data_type: NUMERIC,
            ..AggregateCall::count_rows()
        })
    });
    let (sum, has_default) =
        (add_call(branch), Expr::predicate(Function::Greater, counts.to_vec()));
    let apply = |function, arguments| Expr::call(function, arguments, NUMERIC);
    let factors = vec![
        apply(Function::Subtract, counts.into()),
        Expr::literal(Value::Numeric(constant), NUMERIC),
    ];
    let default_sum = apply(Function::Multiply, factors);
    let total = apply(Function::Add, vec![sum.clone(), default_sum.clone()]);
    Some(apply(
        Function::Case,
        vec![has_default, apply(Function::Coalesce, vec![total, default_sum]), sum],
    ))
}
