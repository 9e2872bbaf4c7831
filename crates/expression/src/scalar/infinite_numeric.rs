//! The results of functions for the numerics `Infinity` and `-Infinity`. Comparisons, arithmetic
//! and rounding need no special case. Other mathematical functions refuse them.

use cutwise_types::{DataType, Error, Result, Value};

use super::Call;
use crate::{ArrayFunction, Finalizer, Function, MathFunction};

/// Returns `None` if the ordinary implementation of `function` applies to `values`.
pub fn apply_to_infinite_numeric(
    function: Function,
    call: &Call<'_>,
    values: &[Value],
) -> Option<Result<Value>> {
    use Function::{Array, Cast, Finalize, Math};
    use MathFunction::{Abs, Ceil, Floor, Round, Sign, TrimScale, Trunc};
    let infinity = values.iter().filter_map(Value::as_numeric).find(|value| value.is_infinite())?;
    let result = match (function, call.result_type) {
        (Math(Abs | Ceil | Floor | Round | Sign | TrimScale | Trunc), _) => return None,
        (Cast, DataType::Real | DataType::Double) => Some(Ok(Value::Float(infinity.to_f64()))),
        (Cast, target) if target.is_integer() || *target == DataType::ExactFloat => None,
        (Finalize(Finalizer::Average), _) => return None,
        (Math(_) | Finalize(_) | Array(ArrayFunction::GenerateSeries), _) => None,
        _ => return None,
    };
    Some(result.unwrap_or_else(|| {
        Err(Error::unsupported(format_args!("\"{function}\" with the numeric {infinity}")))
    }))
}
