//! [`Function::RangeBucket`](crate::Function::RangeBucket).
//!
//! Each step is nondecreasing in the value, also where it rounds, and a value gives the same double
//! in every representation.

use std::borrow::Cow;

use cutwise_types::simd::{map_pairs, map_slice, test_any};
use cutwise_types::{Column, ColumnData, Value};

pub(crate) fn compute_range_bucket([value, low, high]: [&Value; 3], bucket_count: i64) -> i64 {
    let [value, low, high] = [value, low, high].map(convert_value);
    select_bucket(subtract_finitely(value, low), subtract_finitely(high, low), bucket_count)
}

pub(crate) fn compute_range_buckets(columns: [&Column; 3], bucket_count: i64) -> Vec<i64> {
    let [values, lows, highs] = columns.map(convert_column);
    let [offsets, widths] =
        [values, highs].map(|values| map_pairs(&values, &lows, subtract_finitely));
    map_pairs(&offsets, &widths, move |offset, width| select_bucket(offset, width, bucket_count))
}

fn convert_value(value: &Value) -> f64 {
    match value {
        Value::Integer(integer) => *integer as f64,
        Value::Numeric(numeric) => numeric.to_f64(),
        Value::Interval(interval) => interval.get_total_microseconds() as f64,
        _ => value.as_float().unwrap_or(0.0),
    }
}

fn convert_column(column: &Column) -> Cow<'_, [f64]> {
    match &column.data {
        ColumnData::Float(values) => values.into(),
        ColumnData::Integer(values) => map_slice(values, |value| value as f64).into(),
        ColumnData::Decimal { scale: scale @ ..=18, mantissas }
            if !test_any(mantissas, |value| value.unsigned_abs() >> f64::MANTISSA_DIGITS != 0) =>
        {
            let divisor = 10i64.pow((*scale).into()) as f64;
            map_slice(mantissas, move |mantissa| mantissa as f64 / divisor).into()
        }
        _ => column.iter().map(|value| convert_value(&value)).collect(),
    }
}

/// `min` replaces NaN, which is the greatest value in SQL, by the limit.
#[inline(always)]
#[expect(clippy::manual_clamp)]
fn subtract_finitely(left: f64, right: f64) -> f64 {
    const LIMIT: f64 = f64::MAX / 2.0;
    left.min(LIMIT).max(-LIMIT) - right.min(LIMIT).max(-LIMIT)
}

#[inline(always)]
fn select_bucket(offset: f64, width: f64, bucket_count: i64) -> i64 {
    /// Adding this leaves a small number, rounded to an integer, in the low bits.
    const ROUNDING_OFFSET: f64 = (1u64 << 52) as f64;
    let position = offset / width.max(f64::MIN_POSITIVE) * bucket_count as f64;
    let bucket =
        (position + ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64;
    let bucket = if offset > width { bucket_count + 1 } else { bucket };
    if offset < 0.0 { -1 } else { bucket }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_nondecreasing_for_any_range() {
        let values = [
            f64::NEG_INFINITY,
            f64::MIN,
            -1.5,
            -0.0,
            0.0,
            5e-324,
            1.0,
            7.0,
            f64::MAX,
            f64::INFINITY,
            f64::NAN,
        ]
        .map(Value::Float);
        for (index, low) in values.iter().enumerate() {
            for high in &values[index..] {
                let buckets =
                    values.each_ref().map(|value| compute_range_bucket([value, low, high], 10));
                assert!(
                    buckets.is_sorted() && buckets[0] >= -1 && buckets[10] <= 11,
                    "{buckets:?}"
                );
                let [lows, highs] = [low, high].map(|bound| Column::repeat(bound, values.len()));
                assert_eq!(
                    compute_range_buckets(
                        [&Column::from_values(values.clone()), &lows, &highs],
                        10
                    ),
                    buckets
                );
            }
        }
    }
}
