//! Exact grouped sums at the speed of machine integers.
//!
//! Each group has a fixed-point sum whose unit all groups share: a decimal scale for integers and
//! numerics, and a power of two for floats. What does not fit, because of its unit or an overflow,
//! goes to the group's arbitrary-precision remainder.

use cutwise_types::{
    Column, ColumnData, DataType, ExactFloat, Numeric, Result, Value, decompose_float,
};
use dashu_base::BitTest;

use super::exact_sum::ExactSum;

/// The bits of a 128-bit float sum that lie below the top of the largest value of the first chunk.
/// Doubles down to 2^-47 of that value fit exactly, and 2^27 of the largest fit in one sum.
const FLOAT_FRACTION_BITS: i32 = 100;

#[derive(Default)]
pub(super) struct SumAccumulator {
    sums: FixedPointSums,
    /// Groups past its end have an empty remainder.
    remainders: Vec<ExactSum>,
    has_value: Vec<bool>,
    /// `has_value` is true for this many leading groups.
    leading_value_count: usize,
}

#[derive(Default)]
enum FixedPointSums {
    #[default]
    None,
    /// Every value so far has `scale`.
    Decimal {
        scale: u16,
        sums: Vec<i64>,
    },
    Binary {
        exponent: i32,
        sums: Vec<i128>,
    },
    /// The values differ in scale, and each group needs the scale of its own values.
    Disabled,
}

impl SumAccumulator {
    pub fn estimate_bytes(&self) -> usize {
        17 * self.has_value.len() + size_of_val(self.remainders.as_slice())
    }

    /// Adds the non-NULL `values`, of which there is at least one, to their `groups`.
    pub fn add_values(
        &mut self,
        groups: &[u32],
        group_count: usize,
        values: &ColumnData,
    ) -> Result<()> {
        if !self.can_keep_unit(values) {
            self.move_sums_to_remainders()?;
            self.sums = FixedPointSums::Disabled;
        }
        self.mark_groups(groups, group_count);
        let is_enabled = !matches!(self.sums, FixedPointSums::Disabled);
        match values {
            ColumnData::Integer(values) if is_enabled => self.add_decimals(groups, values, 0),
            ColumnData::Decimal { scale, mantissas } if is_enabled => {
                self.add_decimals(groups, mantissas, *scale)
            }
            ColumnData::Float(values) => self.add_floats(groups, values),
            ColumnData::Generic(values) => self.add_generic_values(groups, values),
            _ => self.add_generic_values(groups, &Column::from(values.clone()).to_values()),
        }
    }

    pub fn finish(mut self, group_count: usize, data_type: &DataType) -> Result<Column> {
        self.has_value.resize(group_count, false);
        if let FixedPointSums::Decimal { scale, sums } = &mut self.sums
            && self.remainders.is_empty()
            && matches!((data_type, *scale), (DataType::BigInt, 0) | (DataType::Numeric(_), _))
        {
            let mut mantissas = std::mem::take(sums);
            mantissas.resize(group_count, 0);
            let data = match data_type {
                DataType::BigInt => ColumnData::Integer(mantissas),
                _ => ColumnData::Decimal { scale: *scale, mantissas },
            };
            return Ok(Column::new(data, Some(self.has_value.iter().map(|flag| !flag).collect())));
        }
        self.move_sums_to_remainders()?;
        self.remainders.resize(group_count, ExactSum::Empty);
        self.remainders.into_iter().map(|sum| sum.into_value(data_type)).collect()
    }

    fn can_keep_unit(&self, values: &ColumnData) -> bool {
        let value_scale = match values {
            ColumnData::Integer(_) => Some(0),
            ColumnData::Decimal { scale, .. } => Some(*scale),
            _ => None,
        };
        match self.sums {
            FixedPointSums::None => value_scale.unwrap_or(0) == 0 || self.remainders.is_empty(),
            FixedPointSums::Decimal { scale, .. } => value_scale == Some(scale),
            FixedPointSums::Binary { .. } => value_scale.is_none(),
            FixedPointSums::Disabled => true,
        }
    }

    /// Does no work per row once every group has a value.
    fn mark_groups(&mut self, groups: &[u32], group_count: usize) {
        if self.leading_value_count < group_count {
            self.has_value.resize(group_count, false);
            groups.iter().for_each(|&group| self.has_value[group as usize] = true);
            let later_flags = &self.has_value[self.leading_value_count..];
            self.leading_value_count += later_flags.iter().take_while(|&&flag| flag).count();
        }
    }

    fn move_sums_to_remainders(&mut self) -> Result<()> {
        let sums = std::mem::take(&mut self.sums);
        for group in (0..self.has_value.len()).filter(|&group| self.has_value[group]) {
            let sum = match &sums {
                FixedPointSums::None | FixedPointSums::Disabled => None,
                FixedPointSums::Decimal { scale, sums } => {
                    sums.get(group).map(|&sum| ExactSum::Numeric(Numeric::new(sum, *scale)))
                }
                FixedPointSums::Binary { exponent, sums } => {
                    sums.get(group).map(|&sum| create_float_sum(sum, *exponent))
                }
            };
            add_remainder(&mut self.remainders, group as u32, sum.unwrap_or_default())?;
        }
        Ok(())
    }

    fn add_decimals(&mut self, groups: &[u32], mantissas: &[i64], scale: u16) -> Result<()> {
        if let FixedPointSums::None = self.sums {
            self.sums = FixedPointSums::Decimal { scale, sums: Vec::new() };
        }
        let FixedPointSums::Decimal { sums, .. } = &mut self.sums else {
            unreachable!("add_values flushed the sums of another unit");
        };
        sums.resize(self.has_value.len(), 0);
        let sums = sums.as_mut_slice();
        let to_sum = |mantissa: i64| ExactSum::Numeric(Numeric::new(mantissa, scale));
        if let [sum] = sums {
            let total =
                mantissas.iter().fold(i128::from(*sum), |total, &next| total + i128::from(next));
            if let Ok(total) = total.try_into() {
                *sum = total;
                return Ok(());
            }
        }
        for (&group, &mantissa) in groups.iter().zip(mantissas) {
            let sum = &mut sums[group as usize];
            match sum.checked_add(mantissa) {
                Some(total) => *sum = total,
                None => {
                    let full_sum = to_sum(std::mem::replace(sum, mantissa));
                    add_remainder(&mut self.remainders, group, full_sum)?;
                }
            }
        }
        Ok(())
    }

    fn add_floats(&mut self, groups: &[u32], values: &[f64]) -> Result<()> {
        let get_top_exponent =
            |value: &f64| value.is_normal().then(|| decompose_float(*value).1 + 53);
        let to_fixed_point = |&value: &f64, unit_exponent: i32| {
            let (mantissa, exponent) = decompose_float(value);
            let shift = exponent.wrapping_sub(unit_exponent) as u32;
            let is_exact = (shift <= 127 - 53) & value.is_finite() | (mantissa == 0);
            is_exact.then(|| i128::from(mantissa).wrapping_shl(shift))
        };
        self.add_binary(groups, values, get_top_exponent, to_fixed_point, |&value| {
            Value::Float(value)
        })
    }

    fn add_generic_values(&mut self, groups: &[u32], values: &[Value]) -> Result<()> {
        let get_top_exponent = |value: &Value| {
            let (mantissa, exponent) = value.as_exact_float()?.get_parts()?;
            (!mantissa.is_zero()).then(|| exponent.saturating_add(mantissa.bit_len() as i32))
        };
        let to_fixed_point = |value: &Value, unit_exponent: i32| {
            let (mantissa, exponent) = value.as_exact_float()?.get_parts()?;
            let mantissa = i128::try_from(mantissa).ok()?;
            let shift = u32::try_from(exponent.checked_sub(unit_exponent)?).ok()?;
            mantissa.checked_shl(shift).filter(|shifted| shifted >> shift == mantissa)
        };
        self.add_binary(groups, values, get_top_exponent, to_fixed_point, Value::clone)
    }

    /// `get_top_exponent` returns the least power of two above a value that should set the unit.
    /// `to_fixed_point` returns a value as a multiple of the unit, if that is exact.
    #[inline]
    fn add_binary<T>(
        &mut self,
        groups: &[u32],
        values: &[T],
        get_top_exponent: impl Fn(&T) -> Option<i32>,
        to_fixed_point: impl Fn(&T, i32) -> Option<i128>,
        to_value: impl Fn(&T) -> Value,
    ) -> Result<()> {
        if let FixedPointSums::None = self.sums
            && let Some(top_exponent) = values.iter().filter_map(get_top_exponent).max()
        {
            let exponent = top_exponent.saturating_sub(FLOAT_FRACTION_BITS);
            self.sums = FixedPointSums::Binary { exponent, sums: Vec::new() };
        }
        let remainders = &mut self.remainders;
        let to_sum = |value: &T| ExactSum::from_value(to_value(value));
        let FixedPointSums::Binary { exponent, sums } = &mut self.sums else {
            let mut rows = groups.iter().zip(values);
            return rows
                .try_for_each(|(&group, value)| add_remainder(remainders, group, to_sum(value)?));
        };
        sums.resize(self.has_value.len(), 0);
        let (exponent, sums) = (*exponent, sums.as_mut_slice());
        for (&group, value) in groups.iter().zip(values) {
            let sum = &mut sums[group as usize];
            let Some(addend) = to_fixed_point(value, exponent) else {
                add_remainder(remainders, group, to_sum(value)?)?;
                continue;
            };
            match sum.checked_add(addend) {
                Some(total) => *sum = total,
                None => {
                    let full_sum = create_float_sum(std::mem::replace(sum, addend), exponent);
                    add_remainder(remainders, group, full_sum)?;
                }
            }
        }
        Ok(())
    }
}

fn create_float_sum(mantissa: i128, exponent: i32) -> ExactSum {
    ExactSum::Float(ExactFloat::new(mantissa.into(), exponent))
}

#[cold]
fn add_remainder(remainders: &mut Vec<ExactSum>, group: u32, addend: ExactSum) -> Result<()> {
    match remainders.get_mut(group as usize) {
        Some(remainder) => remainder.merge(&addend),
        None => {
            remainders.resize(group as usize, ExactSum::Empty);
            remainders.push(addend);
            Ok(())
        }
    }
}
