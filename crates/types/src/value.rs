//! A single SQL value.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ExactFloat, Numeric, Text};

/// The physical form of a value. Its [`DataType`](crate::DataType) is known from the plan.
///
/// `Eq` and `Hash` compare representations, so `1.0` differs from `1.00` and `-0` from `0`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    Null,
    Boolean(bool),
    /// Any integer type, a date in days or a timestamp in microseconds since 1970-01-01, or a time
    /// in microseconds since midnight.
    Integer(i64),
    /// `DOUBLE PRECISION`, or a `REAL` widened without loss.
    Float(f64),
    Numeric(Numeric),
    Text(Text),
    Interval(Interval),
    Array(Arc<[Value]>),
    ExactFloat(ExactFloat),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

pub const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

impl Interval {
    /// With `has_days`, whole days of `length` go to the field `days`, as in a difference of
    /// timestamps. Without, all of it is time, as in a multiple of `15 minutes`.
    #[inline]
    pub fn from_length(length: i64, has_days: bool) -> Self {
        let days = if has_days { length / MICROSECONDS_PER_DAY } else { 0 };
        Self { months: 0, days: days as i32, microseconds: length - days * MICROSECONDS_PER_DAY }
    }

    /// The inverse of [`Self::from_length`], if this interval is one of its results.
    #[inline]
    pub fn to_length(self, has_days: bool) -> Option<i64> {
        let length = self.get_total_microseconds().try_into().ok()?;
        (Self::from_length(length, has_days) == self).then_some(length)
    }

    /// The length by which intervals are ordered, with 30-day months and 24-hour days.
    pub fn get_total_microseconds(self) -> i128 {
        let days = 30 * i128::from(self.months) + i128::from(self.days);
        days * i128::from(MICROSECONDS_PER_DAY) + i128::from(self.microseconds)
    }
}

impl Value {
    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    #[inline]
    pub fn as_boolean(&self) -> Option<bool> {
        if let Self::Boolean(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_float(&self) -> Option<f64> {
        if let Self::Float(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_numeric(&self) -> Option<&Numeric> {
        if let Self::Numeric(value) = self { Some(value) } else { None }
    }

    #[inline]
    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(value) = self { Some(value) } else { None }
    }

    #[inline]
    pub fn as_interval(&self) -> Option<Interval> {
        if let Self::Interval(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(value) = self { Some(value) } else { None }
    }

    #[inline]
    pub fn as_exact_float(&self) -> Option<&ExactFloat> {
        if let Self::ExactFloat(value) = self { Some(value) } else { None }
    }

    /// The approximate size in memory.
    pub fn estimate_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) => text.estimate_heap_bytes(),
                Self::Numeric(numeric) => match numeric.mantissa.as_sign_words().1 {
                    // Two words are stored inline.
                    words @ [_, _, _, ..] => size_of_val(words),
                    _ => 0,
                },
                Self::Array(elements) => {
                    16 + elements.iter().map(Self::estimate_bytes).sum::<usize>()
                }
                _ => 0,
            }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Boolean(left), Self::Boolean(right)) => left == right,
            (Self::Integer(left), Self::Integer(right)) => left == right,
            (Self::Float(left), Self::Float(right)) => left.to_bits() == right.to_bits(),
            (Self::Numeric(left), Self::Numeric(right)) => left == right,
            (Self::Text(left), Self::Text(right)) => left == right,
            (Self::Interval(left), Self::Interval(right)) => left == right,
            (Self::Array(left), Self::Array(right)) => left == right,
            (Self::ExactFloat(left), Self::ExactFloat(right)) => left == right,
            _ => false,
        }
    }
}

impl Eq for Value {}

impl std::hash::Hash for Value {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        std::mem::discriminant(self).hash(hasher);
        match self {
            Self::Null => {}
            Self::Boolean(value) => value.hash(hasher),
            Self::Integer(value) => value.hash(hasher),
            Self::Float(value) => value.to_bits().hash(hasher),
            Self::Numeric(value) => value.hash(hasher),
            Self::Text(value) => value.hash(hasher),
            Self::Interval(value) => value.hash(hasher),
            Self::Array(value) => value.hash(hasher),
            Self::ExactFloat(value) => value.hash(hasher),
        }
    }
}
