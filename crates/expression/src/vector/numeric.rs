//! Kernels for numerics that differ in scale or exceed 64 bits, as quotients do.

use std::borrow::Cow;

use cutwise_types::{ColumnData, DataType, Quotients, Rounding, SmallNumeric, Value};

use super::cast::{cast_data, rescale_mantissas};
use super::datum::Datum;
use crate::scalar::cast::count_float_digits;
use crate::{Function, MathFunction};

/// Reads the rows of a [`Datum`].
#[derive(Clone, Copy)]
pub enum Reader<'a> {
    Constant(SmallNumeric),
    Decimals(&'a [i64], u16),
    Values(&'a [Value]),
    Quotients(&'a Quotients),
    /// Floats with the number of digits to keep.
    Floats(&'a [f64], i32),
}

impl<'a> Reader<'a> {
    pub fn new(input: &'a Datum) -> Option<Self> {
        match input {
            Datum::Scalar(value) => value.as_numeric()?.to_small().map(Self::Constant),
            Datum::Column(column) => match &column.data {
                ColumnData::Decimal { scale, mantissas } => Some(Self::Decimals(mantissas, *scale)),
                ColumnData::Generic(values) => Some(Self::Values(values)),
                _ => None,
            },
        }
    }

    #[inline(always)]
    pub fn read_row(self, row: usize) -> Option<SmallNumeric> {
        match self {
            Self::Constant(value) => Some(value),
            Self::Decimals(mantissas, scale) => Some(SmallNumeric::new(mantissas[row], scale)),
            Self::Values(values) => values[row].as_numeric()?.to_small(),
            Self::Quotients(quotients) => Some(quotients.get_value(row)),
            Self::Floats(values, digit_count) => SmallNumeric::from_float(values[row], digit_count),
        }
    }

    /// Returns the mantissas and their scale, if they have one.
    pub fn list_mantissas(self, row_count: usize) -> Option<(Cow<'a, [i64]>, u16)> {
        match self {
            Self::Constant(value) => {
                Some((vec![value.mantissa.try_into().ok()?; row_count].into(), value.scale))
            }
            Self::Decimals(mantissas, scale) => Some((mantissas.into(), scale)),
            Self::Values(_) | Self::Quotients(_) | Self::Floats(..) => None,
        }
    }

    fn rescale_rows(self, row_count: usize, scale: u16, rounding: Rounding) -> Option<ColumnData> {
        if let Self::Decimals(mantissas, source_scale) = self {
            return Some(ColumnData::Decimal {
                scale,
                mantissas: rescale_mantissas(mantissas, source_scale, scale, rounding)?,
            });
        }
        collect_rows(row_count, |row| self.read_row(row)?.rescale(scale, rounding))
    }
}

/// Returns `Decimal` data if the results allow it.
#[inline(always)]
pub fn collect_rows(
    row_count: usize,
    compute: impl Fn(usize) -> Option<SmallNumeric>,
) -> Option<ColumnData> {
    let (mut mantissas, mut values, mut scale) = (Vec::with_capacity(row_count), Vec::new(), 0);
    let box_numeric = |value: SmallNumeric| Value::Numeric(value.into());
    for row in 0..row_count {
        let result = compute(row)?;
        if values.is_empty() {
            scale = if row == 0 { result.scale } else { scale };
            if let (Ok(mantissa), true) = (i64::try_from(result.mantissa), result.scale == scale) {
                mantissas.push(mantissa);
                continue;
            }
            values.reserve(row_count);
            values.extend(
                mantissas.iter().map(|&mantissa| box_numeric(SmallNumeric::new(mantissa, scale))),
            );
        }
        values.push(box_numeric(result));
    }
    Some(if values.is_empty() {
        ColumnData::Decimal { scale, mantissas }
    } else {
        ColumnData::Generic(values)
    })
}

/// `function` is an arithmetic operator or a comparison.
pub fn combine_numerics(
    function: Function,
    left: &Datum,
    right: &Datum,
    row_count: usize,
) -> Option<ColumnData> {
    combine_rows(function, Reader::new(left)?, Reader::new(right)?, row_count)
}

pub fn combine_rows(
    function: Function,
    left: Reader<'_>,
    right: Reader<'_>,
    row_count: usize,
) -> Option<ColumnData> {
    macro_rules! combine {
        ($method:ident) => {
            collect_rows(row_count, |row| left.read_row(row)?.$method(right.read_row(row)?))
        };
    }
    match function {
        Function::Add => combine!(checked_add),
        Function::Subtract => combine!(checked_sub),
        Function::Multiply => combine!(checked_mul),
        Function::Divide => combine!(checked_div),
        Function::Modulo => None,
        _ => {
            let orderings =
                (0..row_count).map(|row| left.read_row(row)?.compare(right.read_row(row)?));
            orderings
                .map(|ordering| Some(function.accepts_ordering(ordering?)))
                .collect::<Option<_>>()
                .map(ColumnData::Boolean)
        }
    }
}

/// `inputs` are the numerics and an optional scale.
pub fn round_numerics(
    function: MathFunction,
    inputs: &[Datum],
    row_count: usize,
) -> Option<ColumnData> {
    let rounding = match function {
        MathFunction::Round => Rounding::HalfAwayFromZero,
        MathFunction::Trunc => Rounding::TowardZero,
        MathFunction::Floor => Rounding::Floor,
        MathFunction::Ceil => Rounding::Ceiling,
        _ => return None,
    };
    let scale = inputs.get(1).map_or(Some(0), |scale| scale.as_scalar()?.as_integer())?;
    Reader::new(&inputs[0])?.rescale_rows(row_count, u8::try_from(scale).ok()?.into(), rounding)
}

pub fn cast_numerics(
    data: &ColumnData,
    source: &DataType,
    target: &DataType,
    row_count: usize,
) -> Option<ColumnData> {
    let reader = match (data, target) {
        (ColumnData::Float(values), DataType::Numeric(_)) => {
            Reader::Floats(values, count_float_digits(source))
        }
        (ColumnData::Generic(values), _) => Reader::Values(values),
        _ => return None,
    };
    let scale = match *target {
        DataType::Numeric(None) => return collect_rows(row_count, |row| reader.read_row(row)),
        DataType::Numeric(Some((_, scale))) => scale,
        _ => target.is_integer().then_some(0)?,
    };
    cast_data(&reader.rescale_rows(row_count, scale, Rounding::HalfAwayFromZero)?, source, target)
}
