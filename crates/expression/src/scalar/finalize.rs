//! Statistical aggregates from exact counts and sums.
//!
//! The textbook formulas, such as `n * sum(x * x) - sum(x)^2`, cancel catastrophically in floating
//! point. Here their terms are exact, so the only rounding is that of the result.

use cutwise_types::{DataType, Error, ExactFloat, FloatFormat, Numeric, Result, Value};
use dashu_base::{BitTest, DivRem, SquareRootRem, UnsignedAbs};

use super::Call;
use super::arithmetic::{check_float, scale_interval};
use super::cast::{convert_to_exact_float, convert_to_numeric};
use super::numeric_math::compute_square_root;
use crate::Finalizer::{self, *};
use crate::Function;

/// The square of a numeric with more fractional digits is rounded.
const MAX_VARIANCE_SCALE: u16 = 8191;

pub fn apply_finalizer(finalizer: Finalizer, call: &Call<'_>, values: &[Value]) -> Result<Value> {
    let create_error = || call.create_mismatch_error(values);
    let convert = |value| convert_to_numeric(value, &DataType::BigInt);
    let (count, sums) = values.split_first().ok_or_else(create_error)?;
    let count = convert(count)?.round(0);
    let is_sample = matches!(finalizer, VarianceSample | StddevSample | CovarianceSample);
    let degrees_of_freedom = &count - &i64::from(is_sample).into();
    let divisor = &count * &degrees_of_freedom;
    if divisor.is_zero() {
        return Ok(Value::Null);
    }
    match (finalizer, sums, call.result_type) {
        (Average, [Value::Interval(sum)], _) => {
            scale_interval(Function::Divide, *sum, count.to_f64()).map(Value::Interval)
        }
        (Average, [sum], DataType::Numeric(_)) => convert(sum)?.divide(&count).map(Value::Numeric),
        (_, [sum, square_sum], DataType::Numeric(_)) => {
            let sum = convert(sum)?;
            if sum.scale > MAX_VARIANCE_SCALE {
                return Err(Error::unsupported(format_args!(
                    "the variance of numerics with a scale above {MAX_VARIANCE_SCALE}"
                )));
            }
            let spread = &(&count * &convert(square_sum)?) - &(&sum * &sum);
            let variance =
                if spread.is_zero() { Numeric::from(0) } else { spread.divide(&divisor)? };
            Ok(Value::Numeric(match finalizer {
                StddevPopulation | StddevSample => compute_square_root(&variance, variance.scale)?,
                _ => variance,
            }))
        }
        _ => {
            let sums: Vec<ExactFloat> =
                sums.iter().map(convert_to_exact_float).collect::<Result<_>>()?;
            let [count, divisor] =
                [count, divisor].map(|integer| ExactFloat::new(integer.mantissa, 0));
            finalize_floats(finalizer, &count, &divisor, &sums).ok_or_else(create_error)?
        }
    }
}

/// `divisor` is `count` times the degrees of freedom. Returns `None` for a wrong number of `sums`.
fn finalize_floats(
    finalizer: Finalizer,
    count: &ExactFloat,
    divisor: &ExactFloat,
    sums: &[ExactFloat],
) -> Option<Result<Value>> {
    let center = |product_sum, left_sum: &ExactFloat, right_sum: &ExactFloat| {
        &(count * product_sum) - &(left_sum * right_sum)
    };
    let is_constant = |square_sum, sum| center(square_sum, sum, sum) == ExactFloat::ZERO;
    Some(match (finalizer, sums) {
        (Average, [x]) => divide(x, count),
        (
            Correlation | RegressionSlope | RegressionIntercept | RegressionRSquared,
            [x, _, _, xx, _],
        ) if is_constant(xx, x) => Ok(Value::Null),
        (Correlation, [_, y, _, _, yy]) if is_constant(yy, y) => Ok(Value::Null),
        (RegressionRSquared, [_, y, _, _, yy]) if is_constant(yy, y) => Ok(Value::Float(1.0)),
        _ if !sums.iter().all(ExactFloat::is_finite) => Ok(Value::Float(f64::NAN)),
        (VariancePopulation | VarianceSample, [x, xx]) => divide(&center(xx, x, x), divisor),
        (StddevPopulation | StddevSample, [x, xx]) => check_float(
            compute_quotient_root(&center(xx, x, x), divisor)?,
            &DataType::Double,
            false,
            true,
        ),
        (CovariancePopulation | CovarianceSample, [x, y, xy]) => divide(&center(xy, x, y), divisor),
        (CenteredProductSum, [x, y, xy]) => divide(&center(xy, x, y), count),
        (RegressionSlope, [x, y, xy, xx, _]) => divide(&center(xy, x, y), &center(xx, x, x)),
        (RegressionIntercept, [x, y, xy, xx, _]) => {
            divide(&(&(y * xx) - &(x * xy)), &center(xx, x, x))
        }
        (Correlation | RegressionRSquared, [x, y, xy, xx, yy]) => {
            let covariance = center(xy, x, y);
            let (square, variances) =
                (&covariance * &covariance, &center(xx, x, x) * &center(yy, y, y));
            if finalizer == RegressionRSquared {
                return Some(divide(&square, &variances));
            }
            Ok(Value::Float(
                compute_quotient_root(&square, &variances)?.copysign(covariance.round_to_double()),
            ))
        }
        _ => return None,
    })
}

fn divide(dividend: &ExactFloat, divisor: &ExactFloat) -> Result<Value> {
    dividend.divide(divisor, FloatFormat::DOUBLE).map(Value::Float)
}

/// Rounds `sqrt(dividend / divisor)` once. Returns `None` unless both are finite.
fn compute_quotient_root(dividend: &ExactFloat, divisor: &ExactFloat) -> Option<f64> {
    let ((dividend, dividend_exponent), (divisor, divisor_exponent)) =
        (dividend.get_parts()?, divisor.get_parts()?);
    let exponent = i64::from(dividend_exponent) - i64::from(divisor_exponent);
    // The shift leaves an even exponent, and a root with more bits than a double has.
    let min_shift = divisor.bit_len() as i64 + 112;
    let shift = min_shift + ((exponent - min_shift) & 1);
    let (quotient, division_remainder) =
        (dividend.unsigned_abs() << shift as usize).div_rem(divisor.unsigned_abs());
    let (root, root_remainder) = quotient.sqrt_rem();
    let sticky_bit = u8::from(!division_remainder.is_zero() || !root_remainder.is_zero());
    Some(
        FloatFormat::DOUBLE
            .round_magnitude(&((root << 1) + sticky_bit), (exponent - shift) / 2 - 1),
    )
}
