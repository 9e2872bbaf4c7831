//! Exact grouped sums at the speed of machine integers.
//!
//! A sum is spread over words of the [`WordTable`], each with a unit that all groups share. What
//! fits no unit goes to the group's arbitrary-precision remainder.

use std::borrow::Cow;
use std::sync::Arc;

use cutwise_types::simd::{fold_slice, map_pairs, map_slice};
use cutwise_types::{
    Column, ColumnData, DataType, ExactFloat, Interval, LIMB_BIT_COUNT, Numeric, Quotients, Result,
    Value, compute_power_of_ten, find_set_indexes,
};
use dashu_int::IBig;

use super::exact_sum::ExactSum;
use super::group_scales::GroupScales;
use super::limbs::{
    BitRange, MAX_LIMB, Window, clear_rows, extract_limb, get_floats, split_floats,
};
use super::row_mask::merge_masks;
use super::words::{Adder, WordTable, write_pairs};
use crate::relation::replace_nulls;
use crate::stream::CHUNK_ROW_COUNT;

/// A sum with this many words gets none for a further scale or window.
const MAX_WORD_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct SumAccumulator {
    limbs: Vec<Limb>,
    /// The limbs for floats, once one is not zero.
    window: Option<Window>,
    /// The number of ordinary floats that were outside `window`.
    outlier_count: usize,
    scales: GroupScales,
    /// The arbitrary-precision part of each group's sum. It is empty for most queries.
    remainders: Vec<ExactSum>,
    /// The sums of the days and of the microseconds of intervals without months.
    interval_parts: Option<Box<[Self; 2]>>,
}

/// `word` counts multiples of `2^exponent / 10^scale`.
struct Limb {
    scale: u16,
    exponent: i32,
    word: usize,
}

impl SumAccumulator {
    /// Excludes the words.
    pub fn estimate_bytes(&self) -> usize {
        let parts =
            self.interval_parts.iter().flat_map(|parts| parts.iter().map(Self::estimate_bytes));
        self.scales.estimate_bytes()
            + size_of_val(self.remainders.as_slice())
            + parts.sum::<usize>()
    }

    /// Skips the rows in `nulls`, which include those that are NULL.
    pub fn add_values(
        &mut self,
        adder: &mut Adder<'_>,
        values: &Arc<Column>,
        nulls: Option<&[bool]>,
    ) -> Result<()> {
        let values = match &values.data {
            ColumnData::Integer(_) | ColumnData::Decimal { .. }
                if self.try_add_decimals(adder, values, nulls) =>
            {
                return Ok(());
            }
            ColumnData::Interval { has_days, lengths } => {
                let has_days = *has_days;
                let intervals =
                    map_slice(lengths, move |length| Interval::from_length(length, has_days));
                let parts = [
                    map_slice(&intervals, |interval| interval.days.into()),
                    map_slice(&intervals, |interval| interval.microseconds),
                ];
                let mut sums = self.interval_parts.get_or_insert_default().iter_mut().zip(parts);
                return sums.try_for_each(|(sums, part)| {
                    sums.add_values(adder, &Arc::new(ColumnData::Integer(part).into()), nulls)
                });
            }
            ColumnData::Float(_) => return self.add_floats(adder, vec![values.clone()], nulls),
            ColumnData::Generic(values) => Cow::Borrowed(values),
            _ => Cow::Owned(values.to_values()),
        };
        let is_null = |row: usize| nulls.is_some_and(|nulls| nulls[row]);
        let rows = || (0..values.len()).map(|row| Some(&values[row]).filter(|_| !is_null(row)));
        let zero = ExactFloat::ZERO;
        let floats = rows().map(|value| value.map_or(Some(&zero), Value::as_exact_float));
        if let Some(floats) = floats.collect::<Option<Vec<_>>>() {
            return self.add_exact_floats(adder, &floats, nulls);
        }
        let numerics = rows().map(|value| value?.as_numeric()?.to_small());
        let (mantissas, levels): (Vec<i128>, Vec<u16>) = numerics
            .map(|value| value.map_or((0, 0), |value| (value.mantissa, value.scale + 1)))
            .unzip();
        let limbs = [2, 1, 0].map(|index| {
            let extract = move |mantissa: i128| {
                let magnitude = mantissa.unsigned_abs() >> (index * LIMB_BIT_COUNT);
                (magnitude as u64 % MAX_LIMB) as i64 * mantissa.signum() as i64
            };
            (index * LIMB_BIT_COUNT, map_slice(&mantissas, extract))
        });
        let is_added = self.try_add_scaled(adder, &limbs, &levels);
        for (row, value) in rows().enumerate().filter(|&(row, _)| !is_added || levels[row] == 0) {
            if let Some(value) = value {
                self.add_remainder(adder.groups[row], ExactSum::from_value(value.clone())?)?;
            }
        }
        Ok(())
    }

    /// Skips the rows in `nulls`. Returns false, and adds nothing, if there are too many scales.
    pub fn try_add_quotients(
        &mut self,
        adder: &mut Adder<'_>,
        quotients: Quotients,
        nulls: Option<&[bool]>,
    ) -> bool {
        let levels = map_slice(&quotients.scales, |scale| scale + 1);
        let levels = nulls.map(|nulls| replace_nulls(&levels, nulls, 0)).unwrap_or(levels);
        self.try_add_scaled(adder, &[(LIMB_BIT_COUNT, quotients.high), (0, quotients.low)], &levels)
    }

    /// Adds one factor, or the exact product of two, for each row that is not in `nulls`.
    pub fn add_floats(
        &mut self,
        adder: &mut Adder<'_>,
        mut factors: Vec<Arc<Column>>,
        nulls: Option<&[bool]>,
    ) -> Result<()> {
        let is_zero_signed = factors.len() == 1;
        let factor_ranges = factors
            .iter_mut()
            .map(|factor| adder.factors.prepare_factor(factor, nulls, is_zero_signed));
        let mut range = factor_ranges.reduce(BitRange::multiply).expect("there is a factor");
        self.window = self.window.or_else(|| range.is_ordinary().then(|| Window::new(range)));
        if self.can_add(range) {
            self.scales.mark_rows(adder, 1, nulls);
        } else {
            let measure_row = |row: usize| {
                let values = factors.iter().map(|factor| get_floats(factor)[row]);
                values
                    .map(|value| BitRange::from_float(value, is_zero_signed))
                    .reduce(BitRange::multiply)
            };
            let ranges = Vec::from_iter((0..adder.groups.len()).filter_map(measure_row));
            let get_value = |row: usize| {
                let values = factors.iter().map(|factor| ExactFloat::from(get_floats(factor)[row]));
                values.reduce(|left, right| &left * &right).expect("there is a factor")
            };
            let is_outlier;
            (range, is_outlier) = self.add_outliers(adder, &ranges, nulls, get_value)?;
            factors.iter_mut().for_each(|factor| *factor = clear_rows(factor, &is_outlier));
        }
        let exponents = self.list_exponents(range);
        if !exponents.is_empty() {
            let words = exponents.iter().map(|&exponent| self.get_word(adder.table, 0, exponent));
            let words = words.collect();
            adder.add_term(words, MAX_LIMB, move |rows, blocks| {
                let factors =
                    (get_floats(&factors[0]), factors.get(1).map(|right| get_floats(right)));
                split_floats(factors, rows, &exponents, blocks);
            });
        }
        Ok(())
    }

    pub fn finish(
        mut self,
        table: &WordTable,
        group_count: usize,
        data_type: &DataType,
    ) -> Result<Column> {
        for (field, sums) in
            (1..).zip(self.interval_parts.take().into_iter().flat_map(|parts| *parts))
        {
            let totals = sums.finish(table, group_count, &DataType::Numeric(None))?;
            for (group, total) in (0..).zip(totals.iter()) {
                if let Some(total) = total.as_numeric().and_then(Numeric::to_small) {
                    let fields =
                        std::array::from_fn(
                            |index| if index == field { total.mantissa } else { 0 },
                        );
                    self.add_remainder(group, ExactSum::Interval(Box::new(fields)))?;
                }
            }
        }
        let levels = self.scales.into_levels(table, group_count);
        if let ([Limb { scale, exponent: 0, word }], []) = (&self.limbs[..], &self.remainders[..])
            && matches!((data_type, scale), (DataType::BigInt, 0) | (DataType::Numeric(_), _))
            && levels.iter().all(|&level| level == 0 || level == scale + 1)
            && let Some(mantissas) = table.list_totals(*word)
        {
            let data = match data_type {
                DataType::BigInt => ColumnData::Integer(mantissas),
                _ => ColumnData::Decimal { scale: *scale, mantissas },
            };
            return Ok(Column::new(data, Some(map_slice(&levels, |level| level == 0))));
        }
        let is_float = *data_type == DataType::ExactFloat;
        let min_exponent = self.limbs.iter().map(|limb| limb.exponent).min().filter(|_| is_float);
        let min_exponent = min_exponent.unwrap_or(0);
        if is_float
            && self.remainders.is_empty()
            && let Some(mantissas) = join_short_limbs(&self.limbs, min_exponent, table, group_count)
        {
            let values = mantissas.into_iter().zip(&levels).map(|(mantissa, level)| match level {
                0 => Value::Null,
                _ => Value::ExactFloat(ExactFloat::from_small(mantissa, min_exponent)),
            });
            return Ok(Column::new(
                ColumnData::Generic(values.collect()),
                Some(map_slice(&levels, |level| level == 0)),
            ));
        }
        self.limbs.sort_by_key(|limb| limb.scale);
        let list_totals = |group: usize, limbs: &[Limb], totals: &mut Vec<(i128, u32)>| {
            totals.clear();
            totals.extend(limbs.iter().map(|limb| {
                (table.get_total(group, limb.word), (limb.exponent - min_exponent) as u32)
            }));
        };
        let totals = &mut Vec::new();
        let mut compute_sum = |(group, &level): (usize, &u16)| {
            let mut sum = match level.checked_sub(1) {
                None => ExactSum::Empty,
                Some(_) if is_float => {
                    list_totals(group, &self.limbs, totals);
                    ExactSum::Float(ExactFloat::new(join_totals(totals), min_exponent))
                }
                Some(scale) => {
                    let parts = self.limbs.chunk_by(|left, right| left.scale == right.scale);
                    let parts = parts.filter(|limbs| limbs[0].scale <= scale).map(|limbs| {
                        list_totals(group, limbs, totals);
                        join_totals(totals) * compute_power_of_ten((scale - limbs[0].scale).into())
                    });
                    ExactSum::Numeric(Numeric::new(parts.sum::<IBig>(), scale))
                }
            };
            if let Some(remainder) = self.remainders.get(group) {
                sum.merge(remainder)?;
            }
            sum.into_value(data_type)
        };
        let mut values = Vec::with_capacity(group_count);
        for entry in levels.iter().enumerate() {
            values.push(compute_sum(entry)?);
        }
        Ok(Column::from_values(values))
    }

    /// Returns false, and adds nothing, if the scale gets no word.
    fn try_add_decimals(
        &mut self,
        adder: &mut Adder<'_>,
        values: &Arc<Column>,
        nulls: Option<&[bool]>,
    ) -> bool {
        let (mantissas, scale) = get_decimals(values);
        if !self.accepts_scale(scale) {
            return false;
        }
        self.scales.mark_rows(adder, scale + 1, nulls);
        let max_addend = bound_magnitudes(mantissas);
        if max_addend > MAX_LIMB {
            let cleared = nulls.map(|nulls| replace_nulls(mantissas, nulls, 0));
            let mantissas = cleared.as_deref().unwrap_or(mantissas);
            let high = map_slice(mantissas, |mantissa| mantissa >> LIMB_BIT_COUNT);
            let low = map_slice(mantissas, |mantissa| mantissa & (MAX_LIMB as i64 - 1));
            self.add_limb(adder, scale, LIMB_BIT_COUNT, high);
            self.add_limb(adder, scale, 0, low);
        } else if max_addend > 0 {
            let (word, values) = (self.get_word(adder.table, scale, 0), values.clone());
            let nulls = nulls.map(<[bool]>::to_vec);
            adder.add_term(vec![word], max_addend, move |rows, blocks| {
                let mantissas = &get_decimals(&values).0[rows.clone()];
                match &nulls {
                    Some(nulls) => {
                        write_pairs(&mut blocks[0], mantissas, &nulls[rows], |mantissa, is_null| {
                            if is_null { 0 } else { mantissa }
                        })
                    }
                    None => {
                        write_pairs(&mut blocks[0], mantissas, mantissas, |mantissa, _| mantissa)
                    }
                }
            });
        }
        true
    }

    /// Adds numerics, given as the exponent and the values of each limb. A row's level is its scale
    /// plus one, or zero if it is skipped. Returns false, and adds nothing, if a scale gets no word.
    fn try_add_scaled(
        &mut self,
        adder: &mut Adder<'_>,
        limbs: &[(i32, Vec<i64>)],
        levels: &[u16],
    ) -> bool {
        const LAST_BIT: u16 = u64::BITS as u16 - 1;
        let level_bits = fold_slice(levels, 0, |bits, level| bits | 1u64 << level.min(LAST_BIT));
        let distinct_levels =
            Vec::from_iter((1..=LAST_BIT).filter(|level| level_bits >> level & 1 == 1));
        if distinct_levels.len() > MAX_WORD_COUNT / 2
            || distinct_levels
                .iter()
                .any(|&level| level == LAST_BIT || !self.accepts_scale(level - 1))
        {
            return false;
        }
        let Some(&max_level) = distinct_levels.last() else { return true };
        self.scales.mark_levels(adder, max_level, levels.iter().copied());
        for level in distinct_levels {
            for (exponent, values) in limbs {
                let select = move |value, row_level| if row_level == level { value } else { 0 };
                self.add_limb(adder, level - 1, *exponent, map_pairs(values, levels, select));
            }
        }
        true
    }

    fn add_exact_floats(
        &mut self,
        adder: &mut Adder<'_>,
        values: &[&ExactFloat],
        nulls: Option<&[bool]>,
    ) -> Result<()> {
        let ranges = Vec::from_iter(values.iter().map(|value| BitRange::from_exact_float(value)));
        let (range, is_outlier) =
            self.add_outliers(adder, &ranges, nulls, |row| values[row].clone())?;
        for exponent in self.list_exponents(range) {
            let rows = values.iter().zip(&is_outlier);
            let limbs = rows.map(|(value, &is_outlier)| match is_outlier {
                true => 0,
                false => extract_limb(value, exponent),
            });
            self.add_limb(adder, 0, exponent, limbs.collect());
        }
        Ok(())
    }

    /// Adds the rows whose `ranges` are outside the window to the remainders, and marks the groups
    /// of the others. Returns the range of those, and whether each row was outside.
    fn add_outliers(
        &mut self,
        adder: &mut Adder<'_>,
        ranges: &[BitRange],
        nulls: Option<&[bool]>,
        get_value: impl Fn(usize) -> ExactFloat,
    ) -> Result<(BitRange, Vec<bool>)> {
        let is_unsuitable =
            self.outlier_count > CHUNK_ROW_COUNT && self.limbs.len() < MAX_WORD_COUNT;
        if self.window.is_none() || is_unsuitable {
            (self.window, self.outlier_count) =
                (BitRange::find_typical(ranges).map(Window::new), 0);
        }
        let is_outlier = map_slice(ranges, |range| !self.can_add(range));
        for row in find_set_indexes(&is_outlier).into_iter().map(|row| row as usize) {
            self.outlier_count += usize::from(ranges[row].is_ordinary());
            self.add_remainder(adder.groups[row], ExactSum::Float(get_value(row)))?;
        }
        self.scales.mark_rows(adder, 1, merge_masks(nulls, Some(&is_outlier)).as_deref());
        let others = ranges.iter().zip(&is_outlier).filter(|(_, is_outlier)| !**is_outlier);
        Ok((others.fold(BitRange::ZERO, |union, (&range, _)| union.unite(range)), is_outlier))
    }

    fn can_add(&self, range: BitRange) -> bool {
        self.window.map_or(range.is_zero(), |window| window.contains(range))
    }

    fn list_exponents(&self, range: BitRange) -> Vec<i32> {
        let window = self.window.filter(|_| !range.is_zero());
        window.map_or(Vec::new(), |window| window.list_exponents(range))
    }

    fn accepts_scale(&self, scale: u16) -> bool {
        self.limbs.len() < MAX_WORD_COUNT || self.limbs.iter().any(|limb| limb.scale == scale)
    }

    /// Allocates no word for `addends` that are all zero.
    fn add_limb(&mut self, adder: &mut Adder<'_>, scale: u16, exponent: i32, addends: Vec<i64>) {
        let max_addend = bound_magnitudes(&addends);
        if max_addend > 0 {
            let word = self.get_word(adder.table, scale, exponent);
            adder.add_integers(word, max_addend, addends);
        }
    }

    fn get_word(&mut self, table: &mut WordTable, scale: u16, exponent: i32) -> usize {
        if let Some(limb) =
            self.limbs.iter().find(|limb| (limb.scale, limb.exponent) == (scale, exponent))
        {
            return limb.word;
        }
        let word = table.allocate_word();
        self.limbs.push(Limb { scale, exponent, word });
        word
    }

    #[cold]
    fn add_remainder(&mut self, group: u32, addend: ExactSum) -> Result<()> {
        if self.remainders.len() <= group as usize {
            self.remainders.resize(group as usize + 1, ExactSum::Empty);
        }
        self.remainders[group as usize].merge(&addend)
    }
}

/// Returns the mantissas and the scale.
fn get_decimals(column: &Column) -> (&[i64], u16) {
    match &column.data {
        ColumnData::Integer(values) => (values, 0),
        ColumnData::Decimal { scale, mantissas } => (mantissas, *scale),
        _ => unreachable!("the column has integers or decimals"),
    }
}

/// Returns at least the greatest magnitude, and less than twice that.
fn bound_magnitudes(values: &[i64]) -> u64 {
    fold_slice(values, 0, |union, value| union | value.unsigned_abs())
}

/// Returns each group's sum as a multiple of `2^min_exponent`, or `None` if one may exceed 128 bits.
fn join_short_limbs(
    limbs: &[Limb],
    min_exponent: i32,
    table: &WordTable,
    group_count: usize,
) -> Option<Vec<i128>> {
    // With this many bits, the totals of all limbs add up without overflow.
    const MAX_BIT_COUNT: u32 = 120;
    let mut sums = vec![0; group_count];
    for limb in limbs {
        let (totals, shift) =
            (table.list_totals(limb.word)?, (limb.exponent - min_exponent) as u32);
        if shift + u64::BITS - bound_magnitudes(&totals).leading_zeros() > MAX_BIT_COUNT {
            return None;
        }
        sums.iter_mut().zip(totals).for_each(|(sum, total)| *sum += i128::from(total) << shift);
    }
    Some(sums)
}

/// Returns the sum of each total shifted left by its bit count.
fn join_totals(totals: &[(i128, u32)]) -> IBig {
    totals.iter().map(|&(total, shift)| IBig::from(total) << shift as usize).sum()
}
