//! The inputs of kernels. A constant stays a single value, and is never repeated for each row.

use std::borrow::Cow;
use std::sync::Arc;

use cutwise_types::simd::{map_checked_pairs, map_pairs, map_slice, test_any};
use cutwise_types::{Column, ColumnData, MICROSECONDS_PER_DAY, Value};

#[derive(Clone, Debug)]
pub enum Datum {
    Scalar(Value),
    Column(Arc<Column>),
}

impl From<Column> for Datum {
    fn from(column: Column) -> Self {
        Self::Column(Arc::new(column))
    }
}

impl Datum {
    pub fn as_scalar(&self) -> Option<&Value> {
        if let Self::Scalar(value) = self { Some(value) } else { None }
    }

    pub fn as_column(&self) -> Option<&Column> {
        if let Self::Column(column) = self { Some(column) } else { None }
    }

    pub fn into_column(self, row_count: usize) -> Arc<Column> {
        match self {
            Self::Scalar(value) => Arc::new(Column::repeat(&value, row_count)),
            Self::Column(column) => column,
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        match self {
            Self::Scalar(value) => value.estimate_bytes(),
            Self::Column(column) => column.estimate_bytes(),
        }
    }

    pub fn get_value(&self, row: usize) -> Value {
        match self {
            Self::Scalar(value) => value.clone(),
            Self::Column(column) => column.get_value(row),
        }
    }

    pub fn get_nulls(&self, row_count: usize) -> Option<Cow<'_, [bool]>> {
        match self {
            Self::Scalar(value) => value.is_null().then(|| vec![true; row_count].into()),
            Self::Column(column) => column.nulls.as_deref().map(Cow::Borrowed),
        }
    }

    /// Marks the rows that are not NULL and equal `expected`.
    pub fn find_equal(&self, expected: bool, row_count: usize) -> Cow<'_, [bool]> {
        let column = match self {
            Self::Scalar(value) => {
                return vec![*value == Value::Boolean(expected); row_count].into();
            }
            Self::Column(column) => column,
        };
        match (&column.data, &column.nulls) {
            (ColumnData::Boolean(values), None) if expected => values.into(),
            (ColumnData::Boolean(values), None) => map_slice(values, |value| !value).into(),
            (ColumnData::Boolean(values), Some(nulls)) => {
                map_pairs(values, nulls, move |value, is_null| (value == expected) & !is_null)
                    .into()
            }
            _ => column.iter().map(|value| value == Value::Boolean(expected)).collect(),
        }
    }

    pub(super) fn as_integers(&self) -> Option<Primitives<'_, i64>> {
        match self {
            Self::Scalar(value) => value.as_integer().map(Primitives::Scalar),
            Self::Column(column) => match &column.data {
                ColumnData::Integer(values) => Some(Primitives::Vector(values.into())),
                _ => None,
            },
        }
    }

    pub(super) fn as_booleans(&self) -> Option<Primitives<'_, bool>> {
        match self {
            Self::Scalar(value) => value.as_boolean().map(Primitives::Scalar),
            Self::Column(column) => match &column.data {
                ColumnData::Boolean(values) => Some(Primitives::Vector(values.into())),
                _ => None,
            },
        }
    }

    pub(super) fn as_floats(&self) -> Option<Primitives<'_, f64>> {
        match self {
            Self::Scalar(value) => value.as_float().map(Primitives::Scalar),
            Self::Column(column) => match &column.data {
                ColumnData::Float(values) => Some(Primitives::Vector(values.into())),
                _ => None,
            },
        }
    }

    /// Returns the lengths by which intervals compare.
    pub(super) fn as_lengths(&self) -> Option<Primitives<'_, i64>> {
        match self {
            Self::Scalar(value) => value
                .as_interval()?
                .get_total_microseconds()
                .try_into()
                .ok()
                .map(Primitives::Scalar),
            Self::Column(column) => match &column.data {
                ColumnData::Interval { lengths, .. } => Some(Primitives::Vector(lengths.into())),
                _ => None,
            },
        }
    }

    /// As [`Self::as_lengths`], for intervals that have neither months nor days.
    pub(super) fn as_time_lengths(&self) -> Option<Primitives<'_, i64>> {
        let has_days = |length: i64| length.unsigned_abs() >= MICROSECONDS_PER_DAY as u64;
        match self {
            Self::Scalar(value) => value.as_interval()?.to_length(false).map(Primitives::Scalar),
            Self::Column(column) => match &column.data {
                ColumnData::Interval { has_days: true, lengths } if test_any(lengths, has_days) => {
                    None
                }
                _ => self.as_lengths(),
            },
        }
    }

    /// Returns the mantissas and the scale.
    pub(super) fn as_decimals(&self) -> Option<(Primitives<'_, i64>, u16)> {
        match self {
            Self::Scalar(value) => {
                let numeric = value.as_numeric()?;
                Some((Primitives::Scalar(i64::try_from(&numeric.mantissa).ok()?), numeric.scale))
            }
            Self::Column(column) => match &column.data {
                ColumnData::Decimal { scale, mantissas } => {
                    Some((Primitives::Vector(mantissas.into()), *scale))
                }
                _ => None,
            },
        }
    }
}

pub(super) fn merge_nulls<'a>(mut masks: impl Iterator<Item = &'a [bool]>) -> Option<Vec<bool>> {
    let first = masks.next()?.to_vec();
    Some(masks.fold(first, |union, mask| map_pairs(&union, mask, |left, right| left | right)))
}

/// The unboxed values of a [`Datum`], with arbitrary values in NULL rows.
pub(super) enum Primitives<'a, T: Copy> {
    Scalar(T),
    Vector(Cow<'a, [T]>),
}

impl<T: Copy> Primitives<'_, T> {
    /// Generates one loop for each combination of scalar and vector.
    #[inline]
    pub fn zip_with<U>(&self, other: &Self, mut combine: impl FnMut(T, T) -> U) -> Vec<U> {
        match (self, other) {
            (Self::Vector(left), Self::Vector(right)) => map_pairs(left, right, combine),
            (Self::Vector(left), &Self::Scalar(right)) => {
                map_slice(left, move |left| combine(left, right))
            }
            (&Self::Scalar(left), Self::Vector(right)) => {
                map_slice(right, move |right| combine(left, right))
            }
            (&Self::Scalar(left), &Self::Scalar(right)) => vec![combine(left, right)],
        }
    }

    /// `combine` also returns whether it failed. The loop has no early exit, so it has no branch.
    #[inline]
    pub fn zip_checked<U>(
        &self,
        other: &Self,
        combine: impl Fn(T, T) -> (U, bool),
    ) -> Option<Vec<U>> {
        match (self, other) {
            (Self::Vector(left), Self::Vector(right)) => map_checked_pairs(left, right, combine),
            (Self::Vector(left), &Self::Scalar(right)) => {
                map_checked(left, move |left| combine(left, right))
            }
            (&Self::Scalar(left), Self::Vector(right)) => {
                map_checked(right, move |right| combine(left, right))
            }
            (&Self::Scalar(left), &Self::Scalar(right)) => {
                map_checked_pairs(&[left], &[right], combine)
            }
        }
    }
}

/// The unary form of [`Primitives::zip_checked`].
#[inline]
pub(super) fn map_checked<T: Copy, U>(
    values: &[T],
    map: impl Fn(T) -> (U, bool),
) -> Option<Vec<U>> {
    map_checked_pairs(values, values, move |value, _| map(value))
}

/// Returns both inputs' mantissas at the larger scale, and that scale.
pub(super) fn align_decimals<'a>(
    left: &'a Datum,
    right: &'a Datum,
) -> Option<(Primitives<'a, i64>, Primitives<'a, i64>, u16)> {
    let (left, right) = (left.as_decimals()?, right.as_decimals()?);
    let common_scale = left.1.max(right.1);
    let rescale = |(mantissas, scale): (Primitives<'a, i64>, u16)| {
        let factor = 10i64.checked_pow((common_scale - scale).into())?;
        Some(match mantissas {
            _ if factor == 1 => mantissas,
            Primitives::Scalar(mantissa) => Primitives::Scalar(mantissa.checked_mul(factor)?),
            Primitives::Vector(mantissas) => {
                let limit = (i64::MAX / factor) as u64;
                let multiply = move |mantissa: i64| {
                    (mantissa.wrapping_mul(factor), mantissa.unsigned_abs() > limit)
                };
                Primitives::Vector(map_checked(&mantissas, multiply)?.into())
            }
        })
    };
    Some((rescale(left)?, rescale(right)?, common_scale))
}
