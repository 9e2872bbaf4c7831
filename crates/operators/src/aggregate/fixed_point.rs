//! Per-group integer sums of multiples of one unit, and the conversion of doubles to them.

use cutwise_types::simd::fold_slice;
use cutwise_types::{ExactFloat, Numeric, Result};

use super::exact_sum::ExactSum;

/// The arbitrary-precision part of each group's sum. It is empty for most queries.
#[derive(Default)]
pub(super) struct Remainders(Vec<ExactSum>);

impl Remainders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }

    #[cold]
    pub fn add_sum(&mut self, group: u32, addend: ExactSum) -> Result<()> {
        if let Some(remainder) = self.0.get_mut(group as usize) {
            return remainder.merge(&addend);
        }
        self.0.resize(group as usize, ExactSum::Empty);
        self.0.push(addend);
        Ok(())
    }

    pub fn into_sums(mut self, group_count: usize) -> impl Iterator<Item = ExactSum> {
        self.0.resize(group_count, ExactSum::Empty);
        self.0.into_iter()
    }
}

pub(super) trait Mantissa: Copy + Default {
    fn try_add(self, other: Self) -> Option<Self>;
    fn to_exact_sum(self, unit: i32) -> ExactSum;
}

/// A multiple of `10^-unit`.
impl Mantissa for i64 {
    #[inline]
    fn try_add(self, other: Self) -> Option<Self> {
        self.checked_add(other)
    }

    fn to_exact_sum(self, unit: i32) -> ExactSum {
        ExactSum::Numeric(Numeric::new(self, unit as u16))
    }
}

/// A multiple of `2^unit`.
impl Mantissa for i128 {
    #[inline]
    fn try_add(self, other: Self) -> Option<Self> {
        self.checked_add(other)
    }

    fn to_exact_sum(self, unit: i32) -> ExactSum {
        ExactSum::Float(ExactFloat::new(self.into(), unit))
    }
}

#[derive(Default)]
pub(super) struct FixedPointSums<T> {
    pub unit: i32,
    sums: Vec<T>,
    is_empty: Vec<bool>,
    /// No earlier group is empty.
    first_empty_group: usize,
    /// The number of values that were not multiples of the unit.
    misfit_count: usize,
}

impl<T: Mantissa> FixedPointSums<T> {
    pub fn new(unit: i32) -> Self {
        Self { unit, ..Self::default() }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.sums.len() * (size_of::<T>() + 1)
    }

    /// Whether misfits have cost more than moving every sum to its remainder would.
    pub fn has_unsuitable_unit(&self) -> bool {
        self.misfit_count > self.sums.len()
    }

    /// Adds each of `addends` to its group, or for `None` adds `get_misfit(row)` to its remainder.
    #[inline]
    pub fn add_rows(
        &mut self,
        groups: &[u32],
        group_count: usize,
        addends: impl Iterator<Item = Option<T>>,
        get_misfit: impl Fn(usize) -> ExactSum,
        remainders: &mut Remainders,
    ) -> Result<()> {
        self.mark_groups(groups, group_count);
        let sums = self.sums.as_mut_slice();
        for (row, (&group, addend)) in groups.iter().zip(addends).enumerate() {
            let sum = &mut sums[group as usize];
            let Some(addend) = addend else {
                self.misfit_count += 1;
                remainders.add_sum(group, get_misfit(row))?;
                continue;
            };
            match sum.try_add(addend) {
                Some(total) => *sum = total,
                None => remainders
                    .add_sum(group, std::mem::replace(sum, addend).to_exact_sum(self.unit))?,
            }
        }
        Ok(())
    }

    /// Adds the total of each group, which is zero unless the group is one of `groups`.
    pub fn add_totals(
        &mut self,
        groups: &[u32],
        totals: Vec<T>,
        remainders: &mut Remainders,
    ) -> Result<()> {
        self.mark_groups(groups, totals.len());
        for ((group, sum), total) in (0..).zip(&mut self.sums).zip(totals) {
            match sum.try_add(total) {
                Some(total) => *sum = total,
                None => remainders
                    .add_sum(group, std::mem::replace(sum, total).to_exact_sum(self.unit))?,
            }
        }
        Ok(())
    }

    pub fn has_all_groups(&self, group_count: usize) -> bool {
        self.first_empty_group >= group_count
    }

    /// Does no work per row once every group has a value.
    fn mark_groups(&mut self, groups: &[u32], group_count: usize) {
        if !self.has_all_groups(group_count) {
            self.resize_groups(group_count);
            let is_empty = self.is_empty.as_mut_slice();
            groups.iter().for_each(|&group| is_empty[group as usize] = false);
            let later_flags = &is_empty[self.first_empty_group..];
            self.first_empty_group += later_flags.iter().take_while(|&&flag| !flag).count();
        }
    }

    fn resize_groups(&mut self, group_count: usize) {
        self.sums.resize(group_count, T::default());
        self.is_empty.resize(group_count, true);
    }

    pub fn take_sums_and_nulls(&mut self, group_count: usize) -> (Vec<T>, Vec<bool>) {
        self.resize_groups(group_count);
        (std::mem::take(&mut self.sums), std::mem::take(&mut self.is_empty))
    }

    pub fn move_to_remainders(self, remainders: &mut Remainders) -> Result<()> {
        let groups = (0..).zip(self.sums).zip(self.is_empty).filter(|(_, is_empty)| !is_empty);
        for ((group, sum), _) in groups {
            remainders.add_sum(group, sum.to_exact_sum(self.unit))?;
        }
        Ok(())
    }
}

/// Returns `mantissa * 2^(exponent - unit)` if `exponent >= unit` and the result fits.
#[inline]
pub(super) fn shift_exactly(mantissa: i128, exponent: i32, unit: i32) -> Option<i128> {
    let shift = u32::try_from(exponent.checked_sub(unit)?).ok()?;
    mantissa.checked_shl(shift).filter(|shifted| shifted >> shift == mantissa)
}

/// Converts doubles to 101-bit multiples of `2^unit` with only vectorizable operations.
///
/// Adding `1.5 * 2^(52 + n)` to a value below `2^(51 + n)` rounds it to a multiple of `2^n`, and
/// leaves that multiple in the low bits of the sum. The rounding error is a double, and is split
/// the same way.
#[derive(Clone, Copy)]
pub(super) struct FloatSplitter {
    high_offset: f64,
    low_offset: f64,
    value_limit: f64,
}

impl FloatSplitter {
    pub const LOW_BIT_COUNT: i32 = 50;
    const MISFIT: i64 = i64::MIN;

    /// Doubles from 2^-41 to 2^7 times `2^top_exponent` are multiples of the result and fit.
    pub fn choose_unit(top_exponent: i32) -> i32 {
        top_exponent.saturating_sub(94).clamp(-1074, 900)
    }

    /// `unit` is a result of [`Self::choose_unit`].
    pub fn new(unit: i32) -> Self {
        let get_power = |exponent: i32| f64::from_bits(((unit + exponent + 1023) as u64) << 52);
        Self {
            high_offset: 1.5 * get_power(52 + Self::LOW_BIT_COUNT),
            low_offset: 1.5 * get_power(52),
            value_limit: get_power(51 + Self::LOW_BIT_COUNT),
        }
    }

    #[inline(always)]
    pub fn split_value(self, value: f64) -> [i64; 2] {
        let round_to_multiple = |value: f64, offset: f64| {
            let sum = value + offset;
            (sum.to_bits().wrapping_sub(offset.to_bits()) as i64, value - (sum - offset))
        };
        let (high, high_error) = round_to_multiple(value, self.high_offset);
        let (low, low_error) = round_to_multiple(high_error, self.low_offset);
        let is_exact = (value.abs() < self.value_limit) & (low_error == 0.0);
        [if is_exact { high } else { Self::MISFIT }, low]
    }

    /// Returns the sum as a multiple of the unit, or `None` if it or a value does not fit.
    pub fn sum_values(self, values: &[f64]) -> Option<i128> {
        /// This many halves of 52 bits cannot overflow.
        const BLOCK_LENGTH: usize = 1024;
        values.chunks(BLOCK_LENGTH).try_fold(0i128, |total, block| {
            let [high, low, misfit_count] = fold_slice(block, [0i64; 3], move |sums, value| {
                let [high, low] = self.split_value(value);
                [
                    sums[0].wrapping_add(high),
                    sums[1].wrapping_add(low),
                    sums[2] + i64::from(high == Self::MISFIT),
                ]
            });
            total.checked_add(Self::join_halves([high, low]).filter(|_| misfit_count == 0)?)
        })
    }

    /// Returns the multiple of the unit, or `None` if the value did not fit.
    #[inline(always)]
    pub fn join_halves([high, low]: [i64; 2]) -> Option<i128> {
        (high != Self::MISFIT).then(|| (i128::from(high) << Self::LOW_BIT_COUNT) + i128::from(low))
    }
}
