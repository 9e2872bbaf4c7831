//! Grouped minimum and maximum.

use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, Finalizer, Function, evaluate};
use cutwise_types::simd::{fold_slice, map_pairs, test_any};
use cutwise_types::{Batch, Column, ColumnData, DataType, Result, Text, Value, compare_floats};

use super::pairs::PairExtrema;
use super::sum_evaluator::merge_nulls;
use crate::keys::{ABSENT, compare_representations};
use crate::relation::take_indexes;

/// With fewer rows for each group, so many change an extremum that a branch would be mispredicted.
const MIN_ROWS_PER_SETTLED_GROUP: usize = 256;
/// Exceeds the relative error of a quotient's estimate plus that of its rounding to 16 digits.
const QUOTIENT_TOLERANCE: f64 = 1e-12;
/// With scales up to this, the estimate of a quotient neither overflows nor underflows.
const MAX_ESTIMATED_SCALE: u16 = 100;

pub(super) struct ExtremumAccumulator {
    /// `Less` for the minimum and `Greater` for the maximum.
    direction: Ordering,
    /// Has the fixed-width representation of the input while that stays the same.
    extrema: ColumnData,
    is_empty: Vec<bool>,
    row_count: usize,
    /// The size of the generic values that have been stored, less that of the replaced ones.
    value_bytes: usize,
    compared_texts: ComparedTexts,
    /// For each group, a quotient is not the extremum if its product with `direction` is less.
    quotient_bounds: Vec<f64>,
    pairs: PairExtrema,
}

/// For each entry of a dictionary that several chunks share, the group that it was last compared in.
#[derive(Default)]
struct ComparedTexts {
    dictionary: Option<Arc<Vec<Text>>>,
    last_groups: Vec<u32>,
}

impl ComparedTexts {
    /// Returns the codes of `values` and `last_groups`, if the previous chunk had the same dictionary.
    fn select_dictionary<'a>(
        &'a mut self,
        values: &'a Column,
    ) -> Option<(&'a [u32], &'a mut [u32])> {
        let ColumnData::Text { dictionary, codes } = &values.data else { return None };
        if !self
            .dictionary
            .replace(dictionary.clone())
            .is_some_and(|last| Arc::ptr_eq(&last, dictionary))
        {
            self.last_groups.clear();
            return None;
        }
        self.last_groups.resize(dictionary.len(), ABSENT);
        Some((codes, &mut self.last_groups))
    }
}

impl ExtremumAccumulator {
    pub fn new(direction: Ordering) -> Self {
        Self {
            direction,
            extrema: ColumnData::Generic(Vec::new()),
            is_empty: Vec::new(),
            row_count: 0,
            compared_texts: ComparedTexts::default(),
            value_bytes: 0,
            quotient_bounds: Vec::new(),
            pairs: PairExtrema::default(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        let is_generic = matches!(self.extrema, ColumnData::Generic(_));
        self.is_empty.len() * if is_generic { size_of::<Value>() } else { 9 }
            + self.value_bytes
            + self.pairs.estimate_bytes()
            + size_of_val(self.quotient_bounds.as_slice())
    }

    /// Divides the numeric `operands` in the rows whose quotient may be the extremum of its group.
    /// Returns the groups and the quotients of those rows, which the caller must then add.
    pub fn divide_candidates(
        &mut self,
        groups: &[u32],
        group_count: usize,
        operands: Batch,
    ) -> Result<(Vec<u32>, Batch)> {
        let (groups, operands) = match self.list_candidate_rows(groups, group_count, &operands) {
            Some(rows) => (take_indexes(groups, &rows), operands.take(&rows)),
            None => (groups.to_vec(), operands),
        };
        let columns = [ColumnId(0), ColumnId(1)];
        let arguments = columns.map(|id| Expr::column(id, DataType::Numeric(None)));
        let quotient = Expr::call(Function::Divide, arguments.into(), DataType::Numeric(None));
        let quotients = evaluate(&quotient, &columns, &operands)?;
        Ok((groups, Batch::new(vec![quotients], operands.row_count)))
    }

    /// Includes each row whose divisor is zero. Returns `None` unless `operands` are short decimals.
    fn list_candidate_rows(
        &mut self,
        groups: &[u32],
        group_count: usize,
        operands: &Batch,
    ) -> Option<Vec<u32>> {
        let [(dividends, dividend_scale), (divisors, divisor_scale)] =
            match [0, 1].map(|index| &operands.columns[index].data) {
                [
                    ColumnData::Decimal { scale: left_scale, mantissas: left },
                    ColumnData::Decimal { scale: right_scale, mantissas: right },
                ] if *left_scale.max(right_scale) <= MAX_ESTIMATED_SCALE => {
                    [(left, i32::from(*left_scale)), (right, i32::from(*right_scale))]
                }
                _ => return None,
            };
        let factor = f64::from(self.direction as i8) * 10f64.powi(divisor_scale - dividend_scale);
        let estimates =
            map_pairs(dividends, divisors, |left, right| factor * left as f64 / right as f64);
        let (nulls, mut rows) = (merge_nulls(operands), Vec::new());
        self.quotient_bounds.resize(group_count, f64::NEG_INFINITY);
        for (row, (&group, estimate)) in groups.iter().zip(estimates).enumerate() {
            let bound = &mut self.quotient_bounds[group as usize];
            if (estimate >= *bound || divisors[row] == 0)
                && !nulls.as_ref().is_some_and(|nulls| nulls[row])
            {
                *bound = bound.max(estimate - QUOTIENT_TOLERANCE * estimate.abs());
                rows.push(row as u32);
            }
        }
        Some(rows)
    }

    /// Adds `values`, none of which is NULL, to their `groups`.
    pub fn add_values(&mut self, groups: &[u32], group_count: usize, values: &Column) {
        use ColumnData::{Boolean, Decimal, Float, Integer, Interval, Text};
        if self.is_empty.is_empty() && !matches!(values.data, Text { .. }) {
            self.extrema = values.slice(0..0).data;
        }
        let direction = self.direction;
        self.row_count += groups.len();
        let changes_often =
            group_count > 1 && self.row_count < MIN_ROWS_PER_SETTLED_GROUP * group_count;
        let mut update = Update { groups, group_count, is_empty: &mut self.is_empty };
        match (&mut self.extrema, &values.data) {
            (Decimal { scale, .. }, Decimal { scale: new_scale, .. }) if scale != new_scale => {
                self.add_generic_values(groups, group_count, values);
            }
            (Interval { has_days, .. }, Interval { has_days: new_has_days, .. })
                if has_days != new_has_days =>
            {
                self.add_generic_values(groups, group_count, values);
            }
            (Integer(extrema), Integer(values))
            | (Interval { lengths: extrema, .. }, Interval { lengths: values, .. })
            | (Decimal { mantissas: extrema, .. }, Decimal { mantissas: values, .. }) => {
                match direction {
                    Ordering::Less if changes_often => {
                        update.apply(extrema, values, i64::MAX, |_, _| false, i64::min)
                    }
                    _ if changes_often => {
                        update.apply(extrema, values, i64::MIN, |_, _| false, i64::max)
                    }
                    Ordering::Less => {
                        update.apply(extrema, values, i64::MAX, |old, new| new > old, i64::min)
                    }
                    _ => update.apply(extrema, values, i64::MIN, |old, new| new < old, i64::max),
                }
            }
            (Boolean(extrema), Boolean(values)) => match direction {
                Ordering::Less => update.apply(extrema, values, true, |old, _| !old, bool::min),
                _ => update.apply(extrema, values, false, |old, _| old, bool::max),
            },
            (Float(extrema), Float(values))
                if changes_often && !test_any(values, |value| value.is_nan() | (value == 0.0)) =>
            {
                let select_less = |old: f64, new| if old <= new { old } else { new };
                let select_greater = |old: f64, new| if new > old { new } else { old };
                match direction {
                    Ordering::Less => {
                        update.apply(extrema, values, f64::NAN, |_, _| false, select_less)
                    }
                    _ => update.apply(
                        extrema,
                        values,
                        f64::NEG_INFINITY,
                        |_, _| false,
                        select_greater,
                    ),
                }
            }
            (Float(extrema), Float(values)) => {
                let identity = if direction.is_lt() { f64::NAN } else { f64::NEG_INFINITY };
                let sign = f64::from(direction as i8);
                let is_settled = move |old: f64, new: f64| {
                    (sign * new < sign * old) | (new.to_bits() == old.to_bits()) & old.is_finite()
                };
                update.apply(
                    extrema,
                    values,
                    identity,
                    is_settled,
                    |old, new| match compare_floats(new, old) {
                        Ordering::Equal if new.to_bits() == 0 => new,
                        ordering if ordering == direction => new,
                        _ => old,
                    },
                );
            }
            (_, Text { dictionary, codes }) if group_count == 1 && !codes.is_empty() => {
                let mut best_code = codes[0];
                for &code in codes {
                    if dictionary[code as usize].cmp(&dictionary[best_code as usize]) == direction {
                        best_code = code;
                    }
                }
                let best = Text { dictionary: dictionary.clone(), codes: vec![best_code] };
                self.add_generic_values(&[0], 1, &best.into());
            }
            _ => self.add_generic_values(groups, group_count, values),
        }
    }

    /// Adds the arrays of the two columns of `elements`. Returns false, and adds nothing, unless the
    /// first has only integers.
    pub fn add_pairs(&mut self, groups: &[u32], group_count: usize, elements: &Batch) -> bool {
        let Column { data: ColumnData::Integer(keys), nulls } = &*elements.columns[0] else {
            return false;
        };
        if nulls.as_ref().is_some_and(|nulls| test_any(nulls, |is_null| is_null)) {
            return false;
        }
        self.pairs.add_rows(self.direction, (groups, group_count), keys, &elements.columns[1]);
        true
    }

    pub fn finish(mut self, group_count: usize) -> Column {
        let (groups, pairs) = std::mem::take(&mut self.pairs).finish(self.direction);
        if !groups.is_empty() {
            self.add_generic_values(&groups, group_count, &ColumnData::Generic(pairs).into());
        }
        let empty_groups = Column::nulls(group_count - self.is_empty.len());
        Column::concatenate(&[Column::new(self.extrema, Some(self.is_empty)), empty_groups])
    }

    fn add_generic_values(&mut self, groups: &[u32], group_count: usize, values: &Column) {
        let mut extrema =
            match std::mem::replace(&mut self.extrema, ColumnData::Boolean(Vec::new())) {
                ColumnData::Generic(extrema) => extrema,
                data => Column::new(data, Some(self.is_empty.clone())).to_values(),
            };
        extrema.resize(group_count, Value::Null);
        self.is_empty.resize(group_count, true);
        let mut compared = self.compared_texts.select_dictionary(values);
        for (row, &group) in groups.iter().enumerate() {
            if let Some((codes, last_groups)) = &mut compared
                && std::mem::replace(&mut last_groups[codes[row] as usize], group) == group
            {
                continue;
            }
            let extremum = &mut extrema[group as usize];
            let is_better = match (&values.data, &*extremum) {
                (_, Value::Null) => true,
                (ColumnData::Text { dictionary, codes }, Value::Text(text)) => {
                    dictionary[codes[row] as usize].cmp(text) == self.direction
                }
                (ColumnData::Generic(values), _) => {
                    is_further(&values[row], extremum, self.direction)
                }
                _ => is_further(&values.get_value(row), extremum, self.direction),
            };
            if is_better {
                self.value_bytes = self.value_bytes.saturating_sub(extremum.estimate_bytes());
                *extremum = values.get_value(row);
                self.value_bytes += extremum.estimate_bytes();
                self.is_empty[group as usize] = false;
            }
        }
        self.extrema = ColumnData::Generic(extrema);
    }
}

/// Returns the dividend and the divisor, if `expr` is a quotient or an average of numerics.
pub(super) fn list_quotient_operands(expr: &Expr) -> Option<[Expr; 2]> {
    let is_numeric = |expr: &Expr| matches!(expr.get_type(), DataType::Numeric(_));
    match expr.as_call()? {
        (Function::Divide, [dividend, divisor]) if is_numeric(dividend) && is_numeric(divisor) => {
            Some([dividend.clone(), divisor.clone()])
        }
        // The sum of no value is NULL, so a count of zero divides nothing.
        (Function::Finalize(Finalizer::Average), [count, sum])
            if is_numeric(sum) && count.get_type().is_integer() =>
        {
            Some([sum.clone(), count.clone().cast_to(DataType::Numeric(None))])
        }
        _ => None,
    }
}

struct Update<'a> {
    groups: &'a [u32],
    group_count: usize,
    is_empty: &'a mut Vec<bool>,
}

impl Update<'_> {
    /// `is_settled(old, new)` may hold only if `old` is a value and stays. Such a row needs no store.
    fn apply<T: Copy>(
        &mut self,
        extrema: &mut Vec<T>,
        values: &[T],
        identity: T,
        is_settled: impl Fn(T, T) -> bool,
        select: impl Fn(T, T) -> T,
    ) {
        extrema.resize(self.group_count, identity);
        self.is_empty.resize(self.group_count, true);
        let (extrema, is_empty) = (extrema.as_mut_slice(), self.is_empty.as_mut_slice());
        if let [extremum] = extrema {
            let old = *extremum;
            if test_any(values, move |value| !is_settled(old, value)) {
                *extremum = fold_slice(values, old, select);
            }
            is_empty[0] &= values.is_empty();
            return;
        }
        for (&group, &value) in self.groups.iter().zip(values) {
            let extremum = &mut extrema[group as usize];
            if !is_settled(*extremum, value) {
                *extremum = select(*extremum, value);
                is_empty[group as usize] = false;
            }
        }
    }
}

/// Of equal values, the one with the least representation is the furthest in either `direction`.
pub(super) fn is_further(value: &Value, extremum: &Value, direction: Ordering) -> bool {
    match value.compare(extremum) {
        Ordering::Equal => compare_representations(value, extremum).is_lt(),
        ordering => ordering == direction,
    }
}
