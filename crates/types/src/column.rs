//! A vector of values of one type.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::simd::{count_set_flags, has_set_flag, map_pairs, map_slice, take_indexes};
use crate::{ArrayDictionary, ExactFloat, Interval, Numeric, Text, Value, find_set_indexes};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub data: ColumnData,
    /// `true` marks a NULL row, whose slot in `data` is arbitrary but in bounds. `None` means that
    /// no row is NULL. A `Value::Null` in `Generic` data must be marked too.
    pub nulls: Option<Vec<bool>>,
}

/// A column of any type may use `Generic`; the other variants are fast representations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ColumnData {
    Boolean(Vec<bool>),
    /// See [`Value::Integer`].
    Integer(Vec<i64>),
    Float(Vec<f64>),
    /// Numerics that share one scale and fit 64 bits.
    Decimal {
        scale: u16,
        mantissas: Vec<i64>,
    },
    /// `dictionary` may be unsorted, and may have duplicate or unused entries.
    Text {
        dictionary: Arc<Vec<Text>>,
        codes: Vec<u32>,
    },
    Generic(Vec<Value>),
    /// Intervals without months, each given by its length in microseconds. See
    /// [`Interval::from_length`] for `has_days`.
    Interval {
        has_days: bool,
        lengths: Vec<i64>,
    },
    /// Arrays of integers or of texts, as they are decoded. `dictionary` may have duplicate or unused
    /// entries.
    Array {
        dictionary: Arc<ArrayDictionary>,
        codes: Vec<u32>,
    },
    /// Each [`Value::ExactFloat`] is the exact sum of its row's doubles in one or more vectors of equal
    /// length. All are finite, and no sum is -0.
    FloatTerms(Vec<Vec<f64>>),
}

/// The index that makes [`Column::take_or_null`] output NULL.
pub const NULL_INDEX: u32 = u32::MAX;

/// Applies one expression to the row vector of any representation.
macro_rules! map_rows {
    ($data:expr, |$rows:ident| $body:expr) => {
        match $data {
            ColumnData::Boolean($rows) => ColumnData::Boolean($body),
            ColumnData::Integer($rows) => ColumnData::Integer($body),
            ColumnData::Float($rows) => ColumnData::Float($body),
            ColumnData::Decimal { scale, mantissas: $rows } => {
                ColumnData::Decimal { scale: *scale, mantissas: $body }
            }
            ColumnData::Text { dictionary, codes: $rows } => {
                ColumnData::Text { dictionary: dictionary.clone(), codes: $body }
            }
            ColumnData::Generic($rows) => ColumnData::Generic($body),
            ColumnData::Array { dictionary, codes: $rows } => dictionary.select_arrays($body),
            ColumnData::Interval { has_days, lengths: $rows } => {
                ColumnData::Interval { has_days: *has_days, lengths: $body }
            }
            ColumnData::FloatTerms(terms) => {
                ColumnData::FloatTerms(terms.iter().map(|$rows| $body).collect())
            }
        }
    };
}

/// Applies one expression to both the row vector and the NULL mask.
macro_rules! map_column {
    ($column:expr, |$rows:ident| $body:expr) => {
        Column::new(
            map_rows!(&$column.data, |$rows| $body),
            $column.nulls.as_ref().map(|$rows| $body),
        )
    };
}

impl From<ColumnData> for Column {
    fn from(data: ColumnData) -> Self {
        Self { data, nulls: None }
    }
}

impl ColumnData {
    pub fn take(&self, indexes: &[u32]) -> Self {
        map_rows!(self, |rows| take_indexes(rows, indexes))
    }
}

impl Column {
    /// Drops `nulls` if it marks no row.
    pub fn new(data: ColumnData, nulls: Option<Vec<bool>>) -> Self {
        Self { data, nulls: nulls.filter(|nulls| has_set_flag(nulls)) }
    }

    /// A column of any type in which every row is NULL.
    pub fn nulls(row_count: usize) -> Self {
        Self::new(ColumnData::Generic(vec![Value::Null; row_count]), Some(vec![true; row_count]))
    }

    pub fn repeat(value: &Value, row_count: usize) -> Self {
        let single = Self::from_values([value.clone()]);
        map_column!(single, |rows| std::iter::repeat_n(&rows[0], row_count).cloned().collect())
    }

    #[inline]
    pub fn len(&self) -> usize {
        match &self.data {
            ColumnData::Boolean(values) => values.len(),
            ColumnData::Integer(values) => values.len(),
            ColumnData::Float(values) => values.len(),
            ColumnData::Decimal { mantissas, .. } => mantissas.len(),
            ColumnData::Text { codes, .. } | ColumnData::Array { codes, .. } => codes.len(),
            ColumnData::Generic(values) => values.len(),
            ColumnData::Interval { lengths, .. } => lengths.len(),
            ColumnData::FloatTerms(terms) => terms.first().map_or(0, Vec::len),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls[row])
    }

    pub fn count_nulls(&self) -> usize {
        self.nulls.as_deref().map_or(0, count_set_flags)
    }

    #[inline]
    pub fn get_value(&self, row: usize) -> Value {
        if self.is_null(row) {
            return Value::Null;
        }
        match &self.data {
            ColumnData::Boolean(values) => Value::Boolean(values[row]),
            ColumnData::Integer(values) => Value::Integer(values[row]),
            ColumnData::Float(values) => Value::Float(values[row]),
            ColumnData::Decimal { scale, mantissas } => {
                Value::Numeric(Numeric::new(mantissas[row], *scale))
            }
            ColumnData::Text { dictionary, codes } => {
                Value::Text(dictionary[codes[row] as usize].clone())
            }
            ColumnData::Generic(values) => values[row].clone(),
            ColumnData::Array { dictionary, codes } => {
                dictionary.get_values()[codes[row] as usize].clone()
            }
            ColumnData::Interval { has_days, lengths } => {
                Value::Interval(Interval::from_length(lengths[row], *has_days))
            }
            ColumnData::FloatTerms(terms) => Value::ExactFloat(
                terms.iter().fold(ExactFloat::ZERO, |sum, term| &sum + &term[row].into()),
            ),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Value> + '_ {
        (0..self.len()).map(|row| self.get_value(row))
    }

    pub fn to_values(&self) -> Vec<Value> {
        self.iter().collect()
    }

    pub fn take(&self, indexes: &[u32]) -> Self {
        map_column!(self, |rows| take_indexes(rows, indexes))
    }

    /// As `take`, but outputs NULL for each [`NULL_INDEX`].
    pub fn take_or_null(&self, indexes: &[u32]) -> Self {
        if self.is_empty() {
            return Self::nulls(indexes.len());
        }
        let valid_indexes = map_slice(indexes, |index| if index == NULL_INDEX { 0 } else { index });
        let nulls = match &self.nulls {
            None => map_slice(indexes, |index| index == NULL_INDEX),
            Some(nulls) => {
                map_pairs(&take_indexes(nulls, &valid_indexes), indexes, |is_null, index| {
                    is_null | (index == NULL_INDEX)
                })
            }
        };
        Self::new(self.data.take(&valid_indexes), Some(nulls))
    }

    pub fn filter(&self, mask: &[bool]) -> Self {
        self.take(&find_set_indexes(mask))
    }

    pub fn slice(&self, range: Range<usize>) -> Self {
        map_column!(self, |rows| rows[range.clone()].to_vec())
    }

    /// The approximate heap size. A shared dictionary counts only up to one entry per row.
    pub fn estimate_bytes(&self) -> usize {
        let data_bytes = match &self.data {
            ColumnData::Boolean(values) => values.len(),
            ColumnData::Text { dictionary, codes } => {
                let entries = dictionary.iter().take(codes.len());
                4 * codes.len() + entries.map(Text::estimate_bytes).sum::<usize>()
            }
            ColumnData::Generic(values) => values.iter().map(Value::estimate_bytes).sum(),
            ColumnData::Array { dictionary, codes } => {
                size_of::<Value>() * codes.len() + dictionary.estimate_bytes()
            }
            ColumnData::FloatTerms(terms) => 8 * terms.len() * self.len(),
            _ => 8 * self.len(),
        };
        data_bytes + self.nulls.as_ref().map_or(0, Vec::len)
    }

    /// As [`Self::estimate_bytes`], but counts every dictionary entry that a row uses. It is slower,
    /// and bounds what an encoding of the column holds.
    pub fn count_referenced_bytes(&self) -> usize {
        match &self.data {
            ColumnData::Text { dictionary, codes } if dictionary.len() > codes.len() => {
                let mut used_codes = codes.clone();
                used_codes.sort_unstable();
                used_codes.dedup();
                let entries = used_codes.iter().map(|&code| &dictionary[code as usize]);
                4 * codes.len()
                    + entries.map(Text::estimate_bytes).sum::<usize>()
                    + self.nulls.as_ref().map_or(0, Vec::len)
            }
            _ => self.estimate_bytes(),
        }
    }
}
