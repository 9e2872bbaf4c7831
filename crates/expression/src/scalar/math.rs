//! Mathematical functions and bitwise operators.

use std::f64::consts::PI;

use cutwise_types::{
    DataType, Error, Numeric, Result, Rounding, SqlState, Value, create_float_overflow_error,
};
use dashu_base::Gcd as _;
use dashu_int::IBig;

use super::Call;
use super::arithmetic::{check_float, check_integer};
use super::number_template::format_number;
use super::numeric_math::{
    check_logarithm_argument, check_power_arguments, compute_exponential, compute_logarithm,
    compute_power, compute_square_root, create_negative_root_error, select_root_scale,
};
use crate::MathFunction::{self, *};
use crate::resources::record_work;

/// The largest number whose factorial fits a numeric.
const MAX_FACTORIAL_ARGUMENT: i64 = 32_177;

pub fn apply_math(function: MathFunction, call: &Call<'_>, values: &[Value]) -> Result<Value> {
    let result = match (function, values) {
        (Pi, []) => Some(Value::Float(PI)),
        (ToChar, [value, Value::Text(template)]) => {
            Some(format_number(value, call.get_argument_type(0), template)?.into())
        }
        (WidthBucket, [value, start, end, Value::Integer(count)]) => {
            find_bucket(value, start, end, *count)?
                .map(|bucket| check_integer(Some(bucket), call.result_type))
                .transpose()?
        }
        (Power, [Value::Float(base), Value::Float(exponent)]) => {
            Some(compute_float_power(*base, *exponent)?)
        }
        (Atan2, [Value::Float(y), Value::Float(x)]) => Some(Value::Float(pxfm::f_atan2(*y, *x))),
        (_, [Value::Float(value)]) => apply_to_float(function, *value)?,
        (Factorial, [Value::Integer(value)]) => Some(compute_factorial(*value)?),
        (Abs, [Value::Integer(value)]) => {
            Some(check_integer(value.checked_abs(), call.result_type)?)
        }
        (BitNot, [Value::Integer(value)]) => Some(Value::Integer(!value)),
        (_, [Value::Integer(left), Value::Integer(right)]) => {
            apply_to_integers(function, *left, *right, call.result_type)?
        }
        (Scale, [Value::Numeric(value)]) => Some(Value::Integer(value.scale.into())),
        (MinScale, [Value::Numeric(value)]) => {
            Some(Value::Integer(value.trim_scale().scale.into()))
        }
        (_, [Value::Numeric(value), others @ ..]) => apply_to_numeric(function, value, others)?,
        _ => None,
    };
    result.ok_or_else(|| call.create_mismatch_error(values))
}

/// Returns the function without its checks, none of which fails if the result is a normal float.
///
/// The methods of `f64` call the C library, whose last digit depends on its version and on the
/// processor. `pxfm` rounds correctly, so all nodes agree.
pub fn get_float_function(function: MathFunction) -> Option<fn(f64) -> f64> {
    Some(match function {
        Abs => f64::abs,
        Sign => |value| f64::from(value > 0.0) - f64::from(value < 0.0),
        Ceil => f64::ceil,
        Floor => f64::floor,
        Round => f64::round_ties_even,
        Trunc => f64::trunc,
        Sqrt => f64::sqrt,
        Cbrt => pxfm::f_cbrt,
        Exp => pxfm::f_exp,
        Ln => pxfm::f_log,
        Log => pxfm::f_log10,
        Degrees => |value| value / (PI / 180.0),
        Radians => f64::to_radians,
        Sin => pxfm::f_sin,
        Cos => pxfm::f_cos,
        Tan => pxfm::f_tan,
        Cot => |value| 1.0 / pxfm::f_tan(value),
        Asin => pxfm::f_asin,
        Acos => pxfm::f_acos,
        Atan => pxfm::f_atan,
        Sinh => pxfm::f_sinh,
        Cosh => pxfm::f_cosh,
        Tanh => pxfm::f_tanh,
        _ => return None,
    })
}

fn apply_to_float(function: MathFunction, value: f64) -> Result<Option<Value>> {
    if matches!(function, Ln | Log) {
        check_logarithm_argument(value == 0.0, value < 0.0)?;
    }
    let result = match (function, get_float_function(function)) {
        (Sqrt, _) if value < 0.0 => return Err(create_negative_root_error()),
        (_, Some(compute)) => compute(value),
        _ => return Ok(None),
    };
    if result.is_nan() && !value.is_nan() {
        return Err(Error::out_of_range(format_args!("input {value} is")));
    }
    let is_infinity_allowed = value.is_infinite() || matches!(function, Cot | Sinh | Cosh);
    let is_zero_allowed = value == 0.0 || value.is_infinite() || !matches!(function, Exp | Radians);
    check_float(result, &DataType::Double, is_infinity_allowed, is_zero_allowed).map(Some)
}

fn compute_float_power(base: f64, exponent: f64) -> Result<Value> {
    check_power_arguments(
        base == 0.0 && exponent < 0.0,
        base < 0.0 && exponent.floor() < exponent,
    )?;
    let has_infinity = base.is_infinite() || exponent.is_infinite();
    let power = pxfm::f_pow(base, exponent);
    check_float(power, &DataType::Double, has_infinity, has_infinity || base == 0.0)
}

fn apply_to_integers(
    function: MathFunction,
    left: i64,
    right: i64,
    data_type: &DataType,
) -> Result<Option<Value>> {
    let result = match (function, data_type) {
        (BitAnd, _) => left & right,
        (BitOr, _) => left | right,
        (BitXor, _) => left ^ right,
        (ShiftLeft, DataType::BigInt) => left.wrapping_shl(right as u32),
        (ShiftLeft, DataType::Integer) => (left as i32).wrapping_shl(right as u32).into(),
        (ShiftLeft, _) => ((left as i32).wrapping_shl(right as u32) as i16).into(),
        (ShiftRight, DataType::BigInt) => left.wrapping_shr(right as u32),
        (ShiftRight, _) => (left as i32).wrapping_shr(right as u32).into(),
        (Gcd | Lcm, _) => {
            let result = compute_gcd_or_lcm(function, &left.into(), &right.into());
            return check_integer(result.to_i64(), data_type).map(Some);
        }
        _ => return Ok(None),
    };
    Ok(Some(Value::Integer(result)))
}

fn apply_to_numeric(
    function: MathFunction,
    value: &Numeric,
    others: &[Value],
) -> Result<Option<Value>> {
    let get_scale = || {
        others
            .first()
            .and_then(Value::as_integer)
            .map_or(0, |scale| scale.clamp(-131_073, 16_383) as i32)
    };
    let result = match (function, others) {
        (Abs, []) => value.abs(),
        (TrimScale, []) => value.trim_scale(),
        (Sign, []) => Numeric::new(value.mantissa.signum(), 0),
        (Ceil, []) => value.rescale(0, Rounding::Ceiling),
        (Floor, []) => value.rescale(0, Rounding::Floor),
        (Round, _) => value.round(get_scale()),
        (Trunc, _) => value.rescale(get_scale(), Rounding::TowardZero),
        (Sqrt, []) => compute_square_root(value, select_root_scale(value))?,
        (Exp, []) => compute_exponential(value)?,
        (Ln, []) => compute_logarithm(None, value)?,
        (Log, []) => compute_logarithm(Some(&10.into()), value)?,
        (Log, [Value::Numeric(other)]) => compute_logarithm(Some(value), other)?,
        (Power, [Value::Numeric(other)]) => compute_power(value, other)?,
        (Div, [Value::Numeric(other)]) => value.divide_to_scale(other, 0, Rounding::TowardZero)?,
        (Gcd | Lcm, [Value::Numeric(other)]) => compute_gcd_or_lcm(function, value, other),
        _ => return Ok(None),
    };
    Ok(Some(Value::Numeric(result.check_limits()?)))
}

fn compute_gcd_or_lcm(function: MathFunction, left: &Numeric, right: &Numeric) -> Numeric {
    let (left, right, scale) = left.abs().align_mantissas(&right.abs());
    if left.is_zero() && right.is_zero() {
        return Numeric::new(0, scale);
    }
    let divisor = IBig::from((&left).gcd(&right));
    Numeric::new(if function == Lcm { left / divisor * right } else { divisor }, scale)
}

fn compute_factorial(value: i64) -> Result<Value> {
    if !(0..=MAX_FACTORIAL_ARGUMENT).contains(&value) {
        return Err(Error::out_of_range(format_args!("factorial argument {value} is")));
    }
    let mut product = IBig::ONE;
    for factor in 1..=value as usize {
        record_work(factor)?;
        product *= factor;
    }
    Ok(Value::Numeric(Numeric::new(product, 0)))
}

fn find_bucket(value: &Value, start: &Value, end: &Value, count: i64) -> Result<Option<i64>> {
    let direction = start.compare(end);
    let has_finite_bounds =
        [start, end].iter().all(|bound| bound.as_float().is_none_or(f64::is_finite));
    if count <= 0
        || direction.is_eq()
        || !has_finite_bounds
        || value.as_float().is_some_and(f64::is_nan)
    {
        let message = "width_bucket requires a positive count, distinct finite bounds and no NaN";
        return Err(Error::new(SqlState::INVALID_WIDTH_BUCKET_ARGUMENT, message));
    }
    Ok(match (value, start, end) {
        _ if value.compare(start) == direction => Some(0),
        _ if value.compare(end) != direction => Some(count + 1),
        (Value::Float(value), Value::Float(start), Value::Float(end)) => {
            let (offset, width) = (count as f64 * (value - start), end - start);
            if offset.is_infinite() || width.is_infinite() {
                return Err(create_float_overflow_error());
            }
            Some((offset / width + 1.0) as i64)
        }
        (Value::Numeric(value), Value::Numeric(start), Value::Numeric(end)) => {
            let offset = &(value - start) * &count.into();
            offset
                .divide(&(end - start))?
                .rescale(0, Rounding::Floor)
                .to_i64()
                .map(|index| index + 1)
        }
        _ => None,
    })
}
