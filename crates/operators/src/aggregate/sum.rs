//! Exact grouped sums at the speed of machine integers.
//!
//! Each group has fixed-point sums whose units all groups share: one for each decimal scale, or a
//! power of two for floats. What does not fit, because of its unit or an overflow, goes to the
//! group's arbitrary-precision remainder.

use std::borrow::Cow;

use cutwise_types::simd::{fold_slice, map_pairs, map_slice, test_any};
use cutwise_types::{
    Column, ColumnData, DataType, ExactFloat, Numeric, Result, Value, decompose_float,
    is_negative_zero,
};
use dashu_base::BitTest;

use super::exact_sum::ExactSum;
use super::fixed_point::{FixedPointSums, FloatSplitter, Remainders, shift_exactly};
use super::lanes::{MAX_LANE_ADDEND, has_few_groups, sum_in_lanes};

/// Numerics with further scales, such as quotients, are added in arbitrary precision.
const MAX_SCALE_COUNT: usize = 4;
/// A chunk with fewer rows for each group adds them directly, instead of a total for every group.
const MIN_ROWS_PER_TOTAL: usize = 4;

#[derive(Default)]
pub(super) struct SumAccumulator {
    /// The unit of each is a decimal scale.
    decimal_sums: Vec<FixedPointSums<i64>>,
    /// The unit of each is a binary exponent. The second has the rounding errors of products.
    binary_sums: [Option<FixedPointSums<i128>>; 2],
    remainders: Remainders,
}

impl SumAccumulator {
    pub fn estimate_bytes(&self) -> usize {
        let decimal_bytes = self.decimal_sums.iter().map(FixedPointSums::estimate_bytes);
        let binary_bytes = self.binary_sums.iter().flatten().map(FixedPointSums::estimate_bytes);
        decimal_bytes.chain(binary_bytes).sum::<usize>() + self.remainders.estimate_bytes()
    }

    /// Adds `values`, none of which is NULL, to their `groups`.
    pub fn add_values(
        &mut self,
        groups: &[u32],
        group_count: usize,
        values: &Column,
    ) -> Result<()> {
        if let Some(is_other) = mark_all_but_negative_zeros(values) {
            // A fixed-point sum has no -0.
            let mut other_groups = Vec::new();
            for (&group, &is_other) in groups.iter().zip(&is_other) {
                match is_other {
                    true => other_groups.push(group),
                    false => self
                        .remainders
                        .add_sum(group, ExactSum::Float(ExactFloat::NEGATIVE_ZERO))?,
                }
            }
            if other_groups.is_empty() {
                return Ok(());
            }
            return self.add_values(&other_groups, group_count, &values.filter(&is_other));
        }
        let values = match &values.data {
            ColumnData::Integer(values) => {
                return self.add_decimals(groups, group_count, values, 0);
            }
            ColumnData::Decimal { scale, mantissas } => {
                return self.add_decimals(groups, group_count, mantissas, *scale);
            }
            ColumnData::Float(values) => return self.add_floats(0, groups, group_count, values),
            ColumnData::Generic(values) => Cow::Borrowed(values),
            _ => Cow::Owned(values.to_values()),
        };
        if let Some(floats) = values.iter().map(Value::as_exact_float).collect::<Option<Vec<_>>>() {
            return self.add_exact_floats(groups, group_count, &floats);
        }
        for (&group, value) in groups.iter().zip(values.iter()) {
            self.remainders.add_sum(group, ExactSum::from_value(value.clone())?)?;
        }
        Ok(())
    }

    /// Adds decimals with zeros for their NULLs, which is faster than removing those rows. Returns
    /// false, and adds nothing, unless every group already has a value with their scale.
    pub fn try_add_nullable(
        &mut self,
        groups: &[u32],
        group_count: usize,
        values: &Column,
    ) -> Result<bool> {
        let (mantissas, scale, nulls) = match (&values.data, &values.nulls) {
            (ColumnData::Integer(values), Some(nulls)) => (values, 0, nulls),
            (ColumnData::Decimal { scale, mantissas }, Some(nulls)) => (mantissas, *scale, nulls),
            _ => return Ok(false),
        };
        let is_full = |sums: &FixedPointSums<i64>| {
            sums.unit == i32::from(scale) && sums.has_all_groups(group_count)
        };
        if !self.decimal_sums.iter().any(is_full) {
            return Ok(false);
        }
        let addends =
            map_pairs(mantissas, nulls, |mantissa, is_null| if is_null { 0 } else { mantissa });
        self.add_decimals(groups, group_count, &addends, scale).map(|()| true)
    }

    /// Adds the exact products of `left` and `right`. Returns false, and adds nothing, if a product
    /// is not the sum of two doubles.
    pub fn add_products(
        &mut self,
        groups: &[u32],
        group_count: usize,
        left: &[f64],
        right: &[f64],
    ) -> Result<bool> {
        /// The rounding error of a smaller product may underflow.
        const MIN_PRODUCT: f64 = 1e-270;
        let errors = map_pairs(left, right, |left, right| {
            let product = left * right;
            let is_exact = (product.abs() >= MIN_PRODUCT) | (left == 0.0) | (right == 0.0);
            if is_exact { left.mul_add(right, -product) } else { f64::NAN }
        });
        if test_any(&errors, |error| !error.is_finite()) {
            return Ok(false);
        }
        self.add_floats(
            0,
            groups,
            group_count,
            &map_pairs(left, right, |left, right| left * right),
        )?;
        if test_any(&errors, |error| error != 0.0) {
            self.add_floats(1, groups, group_count, &errors)?;
        }
        Ok(true)
    }

    pub fn finish(mut self, group_count: usize, data_type: &DataType) -> Result<Column> {
        if let ([sums], [None, None]) = (&mut self.decimal_sums[..], &self.binary_sums)
            && self.remainders.is_empty()
            && matches!((data_type, sums.unit), (DataType::BigInt, 0) | (DataType::Numeric(_), _))
        {
            let (mantissas, nulls) = sums.take_sums_and_nulls(group_count);
            let data = match data_type {
                DataType::BigInt => ColumnData::Integer(mantissas),
                _ => ColumnData::Decimal { scale: sums.unit as u16, mantissas },
            };
            return Ok(Column::new(data, Some(nulls)));
        }
        if let ([], [Some(sums), None]) = (&self.decimal_sums[..], &mut self.binary_sums)
            && self.remainders.is_empty()
            && *data_type == DataType::ExactFloat
        {
            let (mantissas, nulls) = sums.take_sums_and_nulls(group_count);
            let values =
                mantissas.into_iter().zip(&nulls).map(|(mantissa, is_null)| match is_null {
                    true => Value::Null,
                    false => Value::ExactFloat(ExactFloat::new(mantissa.into(), sums.unit)),
                });
            return Ok(Column::new(ColumnData::Generic(values.collect()), Some(nulls)));
        }
        for sums in self.decimal_sums {
            sums.move_to_remainders(&mut self.remainders)?;
        }
        for sums in self.binary_sums.into_iter().flatten() {
            sums.move_to_remainders(&mut self.remainders)?;
        }
        self.remainders.into_sums(group_count).map(|sum| sum.into_value(data_type)).collect()
    }

    fn add_decimals(
        &mut self,
        groups: &[u32],
        group_count: usize,
        mantissas: &[i64],
        scale: u16,
    ) -> Result<()> {
        let has_scale = |sums: &FixedPointSums<i64>| sums.unit == i32::from(scale);
        if self.decimal_sums.len() < MAX_SCALE_COUNT && !self.decimal_sums.iter().any(has_scale) {
            self.decimal_sums.push(FixedPointSums::new(scale.into()));
        }
        let to_sum = |row: usize| ExactSum::Numeric(Numeric::new(mantissas[row], scale));
        let Some(sums) = self.decimal_sums.iter_mut().find(|sums| has_scale(sums)) else {
            return (0..groups.len())
                .try_for_each(|row| self.remainders.add_sum(groups[row], to_sum(row)));
        };
        if let Some(totals) = sum_few_groups(groups, group_count, mantissas) {
            return sums.add_totals(groups, totals, &mut self.remainders);
        }
        let addends = mantissas.iter().copied().map(Some);
        sums.add_rows(groups, group_count, addends, to_sum, &mut self.remainders)
    }

    fn add_floats(
        &mut self,
        index: usize,
        groups: &[u32],
        group_count: usize,
        values: &[f64],
    ) -> Result<()> {
        let top_exponents = values
            .iter()
            .filter(|value| value.is_normal())
            .map(|&value| decompose_float(value).1 + 53);
        let sums =
            prepare_binary_sums(&mut self.binary_sums[index], top_exponents, &mut self.remainders)?;
        let (unit, splitter) = (sums.unit, FloatSplitter::new(sums.unit));
        if group_count == 1
            && let Some(total) = splitter.sum_values(values)
        {
            return sums.add_totals(groups, vec![total], &mut self.remainders);
        }
        let halves = map_slice(values, move |value| splitter.split_value(value));
        if has_few_groups(groups, group_count)
            && !test_any(&halves, |halves| FloatSplitter::join_halves(halves).is_none())
        {
            let totals = sum_in_lanes(groups, group_count, &halves, |halves| halves).into_iter();
            let totals = totals.map(|[high, low]| (high << FloatSplitter::LOW_BIT_COUNT) + low);
            return sums.add_totals(groups, totals.collect(), &mut self.remainders);
        }
        let addends = halves.iter().zip(values).map(|(&halves, &value)| {
            FloatSplitter::join_halves(halves).or_else(|| {
                let (mantissa, exponent) = decompose_float(value);
                shift_exactly(mantissa.into(), exponent, unit).filter(|_| value.is_finite())
            })
        });
        sums.add_rows(
            groups,
            group_count,
            addends,
            |row| ExactSum::Float(values[row].into()),
            &mut self.remainders,
        )
    }

    fn add_exact_floats(
        &mut self,
        groups: &[u32],
        group_count: usize,
        values: &[&ExactFloat],
    ) -> Result<()> {
        let parts = values.iter().map(|value| value.get_parts());
        let top_exponents = (parts.clone().flatten().filter(|(mantissa, _)| !mantissa.is_zero()))
            .map(|(mantissa, exponent)| exponent.saturating_add(mantissa.bit_len() as i32));
        let sums =
            prepare_binary_sums(&mut self.binary_sums[0], top_exponents, &mut self.remainders)?;
        let unit = sums.unit;
        let addends = parts.map(|parts| shift_exactly(parts?.0.try_into().ok()?, parts?.1, unit));
        sums.add_rows(
            groups,
            group_count,
            addends,
            |row| ExactSum::Float(values[row].clone()),
            &mut self.remainders,
        )
    }
}

/// Returns whether each of `values` differs from -0, or `None` if all do.
fn mark_all_but_negative_zeros(values: &Column) -> Option<Vec<bool>> {
    let is_other = |value: &Value| match value {
        Value::Float(value) => !is_negative_zero(*value),
        _ => !value.as_exact_float().is_some_and(ExactFloat::is_negative_zero),
    };
    match &values.data {
        ColumnData::Float(values) if test_any(values, is_negative_zero) => {
            Some(map_slice(values, |value| !is_negative_zero(value)))
        }
        ColumnData::Generic(values) if !values.iter().all(is_other) => {
            Some(values.iter().map(is_other).collect())
        }
        _ => None,
    }
}

/// Chooses a unit for values below `2^top_exponents` if `slot` has none, or one that fits badly.
fn prepare_binary_sums<'a>(
    slot: &'a mut Option<FixedPointSums<i128>>,
    top_exponents: impl Iterator<Item = i32>,
    remainders: &mut Remainders,
) -> Result<&'a mut FixedPointSums<i128>> {
    if let Some(sums) = slot.take_if(|sums| sums.has_unsuitable_unit()) {
        sums.move_to_remainders(remainders)?;
    }
    Ok(slot.get_or_insert_with(|| {
        FixedPointSums::new(FloatSplitter::choose_unit(top_exponents.max().unwrap_or(0)))
    }))
}

/// Returns the sum of each group, or `None` if the groups are many or the values large.
fn sum_few_groups(groups: &[u32], group_count: usize, values: &[i64]) -> Option<Vec<i64>> {
    if group_count == 1 {
        return Some(vec![sum_integers(values)?]);
    }
    if MIN_ROWS_PER_TOTAL * group_count > groups.len() {
        return None;
    }
    // Rows in time order use only the groups of their period, which have neighbouring ids.
    let widen_range = |(min, max): (u32, u32), group: u32| (min.min(group), max.max(group));
    let (first_group, last_group) = fold_slice(groups, (u32::MAX, 0), widen_range);
    let mut totals = vec![0; group_count];
    match totals.get_mut(first_group as usize..=last_group as usize)? {
        [total] => *total = sum_integers(values)?,
        totals
            if has_few_groups(groups, totals.len())
                && !test_any(values, |value| value.unsigned_abs() > MAX_LANE_ADDEND) =>
        {
            let offsets = map_slice(groups, move |group| group - first_group);
            let sums = sum_in_lanes(&offsets, totals.len(), values, |value| [value]);
            for (total, [sum]) in totals.iter_mut().zip(sums) {
                *total = sum.try_into().ok()?;
            }
        }
        _ => return None,
    }
    Some(totals)
}

/// Returns `None` on overflow. The halves of under 2^31 values cannot overflow separately.
fn sum_integers(values: &[i64]) -> Option<i64> {
    let add_halves =
        |(high, low): (i64, i64), value: i64| (high + (value >> 32), low + (value & 0xffff_ffff));
    let (high, low) = fold_slice(values, (0, 0), add_halves);
    ((i128::from(high) << 32) + i128::from(low)).try_into().ok()
}
