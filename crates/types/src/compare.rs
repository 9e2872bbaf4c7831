//! SQL ordering and equality of values.

use std::cmp::Ordering;

use crate::{Column, ColumnData, Interval, Numeric, Value};

/// Orders floats as PostgreSQL does: NaN equals itself and exceeds every number, and -0 equals 0.
#[inline]
pub fn compare_floats(left: f64, right: f64) -> Ordering {
    left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

/// Compares bytes. Texts of 8 to 16 bytes need no call of `memcmp`.
#[inline]
pub fn compare_texts(left: &str, right: &str) -> Ordering {
    let (left, right) = (left.as_bytes(), right.as_bytes());
    let compare_words = |words: Option<(&[u8; 8], &[u8; 8])>| {
        words.map(|(left, right)| u64::from_be_bytes(*left).cmp(&u64::from_be_bytes(*right)))
    };
    match compare_words(left.first_chunk().zip(right.first_chunk())) {
        None => left.iter().cmp(right),
        Some(Ordering::Equal) if left.len() == right.len() && left.len() <= 16 => {
            compare_words(left.last_chunk().zip(right.last_chunk())).unwrap_or(Ordering::Equal)
        }
        Some(ordering) => ordering.then_with(|| left.cmp(right)),
    }
}

/// Returns the one bit pattern that represents all floats equal to `value` in SQL.
#[inline]
pub fn canonicalize_float(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value + 0.0 }
}

impl Value {
    /// The SQL order of two values of one type, with the C collation. NULL equals NULL and sorts
    /// last.
    pub fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Integer(left), Self::Integer(right)) => left.cmp(right),
            (Self::Float(left), Self::Float(right)) => compare_floats(*left, *right),
            (Self::Text(left), Self::Text(right)) => left.cmp(right),
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Numeric(left), Self::Numeric(right)) => left.compare(right),
            (Self::Numeric(left), Self::Integer(right)) => left.compare(&Numeric::from(*right)),
            (Self::Integer(left), Self::Numeric(right)) => Numeric::from(*left).compare(right),
            (Self::Interval(left), Self::Interval(right)) => {
                left.get_total_microseconds().cmp(&right.get_total_microseconds())
            }
            (Self::ExactFloat(left), Self::ExactFloat(right)) => left.compare(right),
            (Self::Array(left), Self::Array(right)) => compare_rows(left, right),
            _ => self.is_null().cmp(&other.is_null()),
        }
    }

    /// Returns the key form: two values are not distinct in SQL if and only if their key forms
    /// are `==`.
    pub fn to_key(&self) -> Self {
        match self {
            Self::Float(value) => Self::Float(canonicalize_float(*value)),
            Self::Numeric(value) => Self::Numeric(value.trim_scale()),
            Self::Interval(value) => Self::Interval(canonicalize_interval(*value)),
            Self::Array(elements) => Self::Array(elements.iter().map(Self::to_key).collect()),
            _ => self.clone(),
        }
    }
}

/// Compares lexicographically by [`Value::compare`].
pub fn compare_rows(left: &[Value], right: &[Value]) -> Ordering {
    let mut orderings = left.iter().zip(right).map(|(left, right)| left.compare(right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or_else(|| left.len().cmp(&right.len()))
}

fn canonicalize_interval(interval: Interval) -> Interval {
    let mut remainder = interval.get_total_microseconds();
    let mut take_units = |unit: i128| {
        let count = (remainder / unit).clamp(i32::MIN.into(), i32::MAX.into());
        remainder -= count * unit;
        count as i32
    };
    let day = i128::from(crate::MICROSECONDS_PER_DAY);
    let (months, days) = (take_units(30 * day), take_units(day));
    Interval { months, days, microseconds: remainder as i64 }
}

impl Column {
    /// Compares two rows as [`Value::compare`] does, without materializing them where possible.
    pub fn compare_at(&self, row: usize, other: &Self, other_row: usize) -> Ordering {
        let (is_null, is_other_null) = (self.is_null(row), other.is_null(other_row));
        if is_null || is_other_null {
            return is_null.cmp(&is_other_null);
        }
        match (&self.data, &other.data) {
            (ColumnData::Integer(left), ColumnData::Integer(right))
            | (
                ColumnData::Interval { lengths: left, .. },
                ColumnData::Interval { lengths: right, .. },
            ) => left[row].cmp(&right[other_row]),
            (ColumnData::Float(left), ColumnData::Float(right)) => {
                compare_floats(left[row], right[other_row])
            }
            (
                ColumnData::Decimal { scale, mantissas: left },
                ColumnData::Decimal { scale: other_scale, mantissas: right },
            ) if scale == other_scale => left[row].cmp(&right[other_row]),
            (
                ColumnData::Text { dictionary, codes },
                ColumnData::Text { dictionary: other_dictionary, codes: other_codes },
            ) => dictionary[codes[row] as usize]
                .cmp(&other_dictionary[other_codes[other_row] as usize]),
            (ColumnData::Generic(left), ColumnData::Generic(right)) => {
                left[row].compare(&right[other_row])
            }
            _ => self.get_value(row).compare(&other.get_value(other_row)),
        }
    }
}
