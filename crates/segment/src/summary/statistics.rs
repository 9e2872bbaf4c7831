//! Computes the exact statistics of one column for each group.

use cutwise_types::simd::{fold_slice, map_slice, test_any};
use cutwise_types::{Column, ColumnData, decompose_float, is_negative_zero};

use super::Statistic;
use super::grouping::Grouping;

/// The sum of all rows of a segment then fits 128 bits.
const MAX_FIXED_POINT_BITS: i32 = 95;
/// A part of a sum of floats is exactly a double.
const LIMB_BITS: u32 = 52;
/// Even the last limb of a sum of squares then neither overflows nor is subnormal.
const MAX_EXPONENT_MAGNITUDE: i32 = 400;

/// The columns of one statistic, each with its [`StoredStatistic::exponent`](super::StoredStatistic).
pub(super) type StatisticColumns = (Statistic, Vec<(Column, Option<i32>)>);

pub(super) struct Measure<'a> {
    index: usize,
    column: &'a Column,
    /// The values as integers of the same order.
    ordinals: Option<Vec<i64>>,
    addends: Option<Addends>,
}

enum Addends {
    /// They are the ordinals.
    Decimals {
        scale: u16,
    },
    /// Floats in units of `2^exponent`.
    Narrow {
        values: Vec<i64>,
        exponent: i32,
    },
    Wide {
        values: Vec<i128>,
        exponent: i32,
    },
}

#[derive(Clone)]
struct Moments {
    sum: i128,
    /// Saturates.
    square_sum: u128,
}

impl<'a> Measure<'a> {
    /// A column with a NaN or a -0 has only its count, and one with an infinity has no sum.
    pub fn new(index: usize, column: &'a Column, is_number: bool) -> Self {
        let (ordinals, addends) = match &column.data {
            ColumnData::Integer(values) => {
                (Some(values.clone()), is_number.then_some(Addends::Decimals { scale: 0 }))
            }
            ColumnData::Decimal { scale, mantissas } => {
                (Some(mantissas.clone()), Some(Addends::Decimals { scale: *scale }))
            }
            ColumnData::Float(values)
                if !test_any(values, |value| value.is_nan() | is_negative_zero(value)) =>
            {
                (
                    Some(map_slice(values, |value| flip_negative_bits(value.to_bits() as i64))),
                    convert_floats(values),
                )
            }
            _ => (None, None),
        };
        Self { index, column, ordinals, addends }
    }

    pub fn compute_statistics(&self, grouping: &Grouping) -> Vec<StatisticColumns> {
        let (nulls, mut statistics) = (self.column.nulls.as_deref(), Vec::new());
        let counts = nulls.map(|nulls| {
            grouping.fold_values(nulls, None, 0, |count, is_null| *count += i64::from(!is_null))
        });
        let is_empty = counts.as_ref().map(|counts| map_slice(counts, |count| count == 0));
        if let Some(counts) = counts {
            statistics.push((
                Statistic::ValueCount(self.index),
                vec![(ColumnData::Integer(counts).into(), None)],
            ));
        }
        let mut add_statistic = |statistic, columns: Vec<(ColumnData, Option<i32>)>| {
            let add_nulls = |(data, exponent)| (Column::new(data, is_empty.clone()), exponent);
            statistics.push((statistic, columns.into_iter().map(add_nulls).collect()));
        };
        let Some(ordinals) = &self.ordinals else { return statistics };
        let ranges = grouping.fold_values(ordinals, nulls, [i64::MAX, i64::MIN], |range, value| {
            *range = [range[0].min(value), range[1].max(value)];
        });
        for (side, statistic) in
            [Statistic::Min(self.index), Statistic::Max(self.index)].into_iter().enumerate()
        {
            let extremes =
                ranges.iter().map(|range| if range[0] <= range[1] { range[side] } else { 0 });
            add_statistic(statistic, vec![(self.restore_values(extremes.collect()), None)]);
        }
        let statistics_of_sums = [Statistic::Sum(self.index), Statistic::SquareSum(self.index)];
        let compute_moments = |values| {
            let moments = grouping.fold_values(
                values,
                nulls,
                Moments { sum: 0, square_sum: 0 },
                |moments, value: i64| {
                    let magnitude = u128::from(value.unsigned_abs());
                    moments.sum += i128::from(value);
                    moments.square_sum = moments.square_sum.saturating_add(magnitude * magnitude);
                },
            );
            let squares = moments.iter().map(|moments| i128::try_from(moments.square_sum).ok());
            [Some(Vec::from_iter(moments.iter().map(|moments| moments.sum))), squares.collect()]
        };
        let sums = match &self.addends {
            Some(Addends::Decimals { .. }) => compute_moments(ordinals),
            Some(Addends::Narrow { values, .. }) => compute_moments(values),
            Some(Addends::Wide { values, .. }) => {
                [Some(grouping.fold_values(values, nulls, 0, |sum, value| *sum += value)), None]
            }
            None => [None, None],
        };
        for ((sums, statistic), power) in sums.into_iter().zip(statistics_of_sums).zip(1..) {
            if let Some(columns) = sums
                .zip(self.addends.as_ref())
                .and_then(|(sums, addends)| addends.store_sums(sums, power))
            {
                add_statistic(statistic, columns);
            }
        }
        statistics
    }

    fn restore_values(&self, ordinals: Vec<i64>) -> ColumnData {
        match self.column.data {
            ColumnData::Decimal { scale, .. } => ColumnData::Decimal { scale, mantissas: ordinals },
            ColumnData::Float(_) => ColumnData::Float(map_slice(&ordinals, |ordinal| {
                f64::from_bits(flip_negative_bits(ordinal) as u64)
            })),
            _ => ColumnData::Integer(ordinals),
        }
    }
}

impl Addends {
    /// `sums` add the values raised to `power`. Returns `None` if a decimal exceeds 64 bits.
    fn store_sums(
        &self,
        mut sums: Vec<i128>,
        power: u16,
    ) -> Option<Vec<(ColumnData, Option<i32>)>> {
        let mut exponent = match *self {
            Self::Decimals { scale } => {
                let mantissas =
                    sums.into_iter().map(|sum| sum.try_into().ok()).collect::<Option<_>>()?;
                // A product of numerics with a greater scale is rounded.
                let scale = scale.checked_mul(power).filter(|&scale| scale <= 1000)?;
                return Some(vec![(ColumnData::Decimal { scale, mantissas }, None)]);
            }
            Self::Narrow { exponent, .. } | Self::Wide { exponent, .. } => {
                exponent * i32::from(power)
            }
        };
        let mut limbs = Vec::new();
        loop {
            let is_last = sums.iter().all(|sum| sum.unsigned_abs() <= 1 << LIMB_BITS);
            let mask = if is_last { -1 } else { (1 << LIMB_BITS) - 1 };
            limbs.push((
                ColumnData::Integer(map_slice(&sums, move |sum| (sum & mask) as i64)),
                Some(exponent),
            ));
            if is_last {
                return Some(limbs);
            }
            sums.iter_mut().for_each(|sum| *sum >>= LIMB_BITS);
            exponent += LIMB_BITS as i32;
        }
    }
}

/// Converts between the bits of a double and an integer of the same order.
fn flip_negative_bits(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// Returns `None` if the magnitudes of `values` differ too much, or one is extreme or infinite.
fn convert_floats(values: &[f64]) -> Option<Addends> {
    let widen_range = |(low, high): (i32, i32), value: f64| {
        let (mantissa, exponent) = decompose_float(value);
        let (lowest_bit, end_bit) = (exponent + mantissa.trailing_zeros() as i32, exponent + 53);
        if mantissa == 0 { (low, high) } else { (low.min(lowest_bit), high.max(end_bit)) }
    };
    let (low, high) = fold_slice(values, (i32::MAX, i32::MIN), widen_range);
    let (exponent, high) = if low <= high { (low, high) } else { (0, 0) };
    if exponent.abs().max(high.abs()) > MAX_EXPONENT_MAGNITUDE
        || high - exponent > MAX_FIXED_POINT_BITS
    {
        return None;
    }
    let factor = f64::from_bits(((1023 - exponent) as u64) << 52);
    Some(match high - exponent {
        ..=63 => Addends::Narrow {
            values: map_slice(values, move |value| (value * factor) as i64),
            exponent,
        },
        _ => Addends::Wide {
            values: map_slice(values, move |value| (value * factor) as i128),
            exponent,
        },
    })
}
