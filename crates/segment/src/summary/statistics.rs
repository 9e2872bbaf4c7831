//! Computes the exact statistics of one column for each group.

use std::borrow::Cow;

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
    ordinals: Option<Cow<'a, [i64]>>,
    addends: Option<Addends>,
}

enum Addends {
    /// They are the ordinals.
    Decimals {
        scale: u16,
    },
    /// The ordinals are floats in units of `2^exponent`.
    Narrow {
        exponent: i32,
    },
    Wide {
        values: Vec<i128>,
        exponent: i32,
    },
}

/// Of the ordinals of a group that are not NULL.
#[derive(Clone)]
struct Totals {
    count: i64,
    min: i64,
    max: i64,
    sum: i128,
    /// Saturates.
    square_sum: u128,
}

impl Totals {
    const EMPTY: Self = Self { count: 0, min: i64::MAX, max: i64::MIN, sum: 0, square_sum: 0 };

    #[inline(always)]
    fn add_to_range(&mut self, value: i64) {
        self.count += 1;
        (self.min, self.max) = (self.min.min(value), self.max.max(value));
    }

    #[inline(always)]
    fn add_value(&mut self, value: i64) {
        let magnitude = u128::from(value.unsigned_abs());
        self.add_to_range(value);
        self.sum += i128::from(value);
        self.square_sum = self.square_sum.saturating_add(magnitude * magnitude);
    }
}

impl<'a> Measure<'a> {
    /// A column with a NaN or a -0 has only its count, and one with an infinity has no sum.
    pub fn new(index: usize, column: &'a Column, is_number: bool) -> Self {
        let (ordinals, addends) = match &column.data {
            ColumnData::Integer(values) => {
                (Some(values.into()), is_number.then_some(Addends::Decimals { scale: 0 }))
            }
            ColumnData::Decimal { scale, mantissas } => {
                (Some(mantissas.into()), Some(Addends::Decimals { scale: *scale }))
            }
            ColumnData::Float(values)
                if !test_any(values, |value| value.is_nan() | is_negative_zero(value)) =>
            {
                let (ordinals, addends) = convert_floats(values);
                (Some(ordinals.into()), addends)
            }
            _ => (None, None),
        };
        Self { index, column, ordinals, addends }
    }

    pub fn compute_statistics(&self, grouping: &Grouping) -> Vec<StatisticColumns> {
        let (nulls, mut statistics) = (self.column.nulls.as_deref(), Vec::new());
        let totals = match (&self.ordinals, &self.addends, nulls) {
            (Some(ordinals), Some(Addends::Decimals { .. } | Addends::Narrow { .. }), _) => {
                grouping.fold_values(ordinals, nulls, Totals::EMPTY, Totals::add_value)
            }
            (Some(ordinals), ..) => {
                grouping.fold_values(ordinals, nulls, Totals::EMPTY, Totals::add_to_range)
            }
            (None, _, Some(flags)) => {
                grouping.fold_values(flags, nulls, Totals::EMPTY, |totals, _| totals.count += 1)
            }
            (None, _, None) => return statistics,
        };
        let list_totals = |get_total: fn(&Totals) -> i64| {
            Vec::from_iter(
                totals.iter().map(|totals| if totals.count > 0 { get_total(totals) } else { 0 }),
            )
        };
        let counts = list_totals(|totals| totals.count);
        let is_empty = nulls.map(|_| map_slice(&counts, |count| count == 0));
        if nulls.is_some() {
            statistics.push((
                Statistic::ValueCount(self.index),
                vec![(ColumnData::Integer(counts).into(), None)],
            ));
        }
        let mut add_statistic = |statistic, columns: Vec<(ColumnData, Option<i32>)>| {
            let add_nulls = |(data, exponent)| (Column::new(data, is_empty.clone()), exponent);
            statistics.push((statistic, columns.into_iter().map(add_nulls).collect()));
        };
        if self.ordinals.is_some() {
            let [minima, maxima] =
                [list_totals(|totals| totals.min), list_totals(|totals| totals.max)];
            add_statistic(Statistic::Min(self.index), vec![(self.restore_values(minima), None)]);
            add_statistic(Statistic::Max(self.index), vec![(self.restore_values(maxima), None)]);
        }
        let Some(addends) = &self.addends else { return statistics };
        let sums = match addends {
            Addends::Wide { values, .. } => {
                [Some(grouping.fold_values(values, nulls, 0, |sum, value| *sum += value)), None]
            }
            _ => [
                Some(totals.iter().map(|totals| totals.sum).collect()),
                totals.iter().map(|totals| i128::try_from(totals.square_sum).ok()).collect(),
            ],
        };
        let statistics_of_sums = [Statistic::Sum(self.index), Statistic::SquareSum(self.index)];
        for ((sums, statistic), power) in sums.into_iter().zip(statistics_of_sums).zip(1..) {
            if let Some(columns) = sums.and_then(|sums| addends.store_sums(sums, power)) {
                add_statistic(statistic, columns);
            }
        }
        statistics
    }

    fn restore_values(&self, ordinals: Vec<i64>) -> ColumnData {
        match (&self.column.data, &self.addends) {
            (&ColumnData::Decimal { scale, .. }, _) => {
                ColumnData::Decimal { scale, mantissas: ordinals }
            }
            (_, &Some(Addends::Narrow { exponent })) => {
                let unit = compute_power_of_two(exponent);
                ColumnData::Float(map_slice(&ordinals, move |ordinal| ordinal as f64 * unit))
            }
            (ColumnData::Float(_), _) => ColumnData::Float(map_slice(&ordinals, |ordinal| {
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
            Self::Narrow { exponent } | Self::Wide { exponent, .. } => exponent * i32::from(power),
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

fn compute_power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

/// Returns the ordinals, and no addends if the magnitudes of `values` differ too much, or one is extreme
/// or infinite.
fn convert_floats(values: &[f64]) -> (Vec<i64>, Option<Addends>) {
    let widen_range = |(low, high): (i32, i32), value: f64| {
        let (mantissa, exponent) = decompose_float(value);
        let (lowest_bit, end_bit) = (exponent + mantissa.trailing_zeros() as i32, exponent + 53);
        if mantissa == 0 { (low, high) } else { (low.min(lowest_bit), high.max(end_bit)) }
    };
    let (low, high) = fold_slice(values, (i32::MAX, i32::MIN), widen_range);
    let (exponent, high) = if low <= high { (low, high) } else { (0, 0) };
    let order_by_bits = || map_slice(values, |value| flip_negative_bits(value.to_bits() as i64));
    if exponent.abs().max(high.abs()) > MAX_EXPONENT_MAGNITUDE
        || high - exponent > MAX_FIXED_POINT_BITS
    {
        return (order_by_bits(), None);
    }
    let factor = compute_power_of_two(-exponent);
    if high - exponent <= 63 {
        return (
            map_slice(values, move |value| (value * factor) as i64),
            Some(Addends::Narrow { exponent }),
        );
    }
    let addends = map_slice(values, move |value| (value * factor) as i128);
    (order_by_bits(), Some(Addends::Wide { values: addends, exponent }))
}
