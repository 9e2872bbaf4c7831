//! Kernels for casts between numbers and between datetimes.

use cutwise_types::{ColumnData, DataType, MICROSECONDS_PER_DAY, Rounding};

use super::arithmetic::{SMALL_LIMIT, check_range, divide_by_constant, round_small_float};
use super::datetime::count_periods;
use super::datum::map_checked;

pub fn cast_data(data: &ColumnData, source: &DataType, target: &DataType) -> Option<ColumnData> {
    use DataType::*;
    match (data, source, target) {
        (ColumnData::Integer(days), Date, Timestamp | TimestampTz) => check_range(
            map_checked(days, |days| days.overflowing_mul(MICROSECONDS_PER_DAY))?,
            target,
        ),
        (ColumnData::Integer(timestamps), Timestamp | TimestampTz, Date) => {
            Some(ColumnData::Integer(count_periods(timestamps, MICROSECONDS_PER_DAY)))
        }
        (ColumnData::Integer(values), SmallInt | Integer | BigInt, _) => {
            cast_decimals(values, 0, target)
        }
        (ColumnData::Decimal { scale, mantissas }, ..) => cast_decimals(mantissas, *scale, target),
        (ColumnData::Float(values), _, SmallInt | Integer | BigInt) => {
            let round = |value: f64| {
                (round_small_float(value), value.is_nan() | (value.abs() >= SMALL_LIMIT as f64))
            };
            check_range(map_checked(values, round)?, target)
        }
        _ => None,
    }
}

fn cast_decimals(mantissas: &[i64], scale: u16, target: &DataType) -> Option<ColumnData> {
    match *target {
        DataType::Numeric(None) => {
            Some(ColumnData::Decimal { scale, mantissas: mantissas.to_vec() })
        }
        DataType::Numeric(Some((precision, target_scale))) => {
            let mantissas =
                rescale_mantissas(mantissas, scale, target_scale, Rounding::HalfAwayFromZero)?;
            let limit = 10u64.saturating_pow(precision.into());
            let fits = mantissas.iter().all(|mantissa| mantissa.unsigned_abs() < limit);
            fits.then_some(ColumnData::Decimal { scale: target_scale, mantissas })
        }
        DataType::Double => {
            // A quotient of exact operands is rounded once.
            let divisor = 10i64.checked_pow(scale.into())? as f64;
            let divide =
                |mantissa: i64| (mantissa as f64 / divisor, mantissa.unsigned_abs() > 1 << 53);
            map_checked(mantissas, divide).map(ColumnData::Float)
        }
        _ if target.is_integer() => {
            check_range(rescale_mantissas(mantissas, scale, 0, Rounding::HalfAwayFromZero)?, target)
        }
        _ => None,
    }
}

pub fn rescale_mantissas(
    mantissas: &[i64],
    scale: u16,
    target_scale: u16,
    rounding: Rounding,
) -> Option<Vec<i64>> {
    let factor = 10i64.checked_pow(scale.abs_diff(target_scale).into())?;
    if target_scale >= scale {
        return map_checked(mantissas, |mantissa| mantissa.overflowing_mul(factor));
    }
    let (negative_bias, positive_bias) = match rounding {
        Rounding::HalfAwayFromZero => (-factor / 2, factor / 2),
        Rounding::TowardZero => (0, 0),
        Rounding::Floor => (1 - factor, 0),
        Rounding::Ceiling => (0, factor - 1),
    };
    let biased = map_checked(mantissas, |mantissa| {
        let biased =
            mantissa.wrapping_add(if mantissa < 0 { negative_bias } else { positive_bias });
        (biased, (biased ^ mantissa) < 0)
    })?;
    Some(divide_by_constant(&biased, factor, |_, quotient| quotient))
}
