//! Quotients of decimals that are the arguments of further calls, without a value for each row.
//!
//! A rounding is decided in doubles, and exactly only for the rows that are close.

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{
    Column, ColumnData, DataType, Quotients, Rounding, divide_decimals, find_set_indexes,
};

use super::datum::merge_nulls;
use super::finalize::get_counts;
use super::numeric::{Reader, collect_rows, combine_rows};
use super::text::Intermediate;
use crate::scalar::Call;
use crate::{Finalizer, Function, MathFunction};

/// Far above the relative error of an approximate value.
const TOLERANCE: f64 = 1e-14;

pub struct QuotientColumn {
    pub values: Quotients,
    pub nulls: Option<Vec<bool>>,
}

impl QuotientColumn {
    pub fn into_column(self) -> Column {
        let data = collect_rows(self.values.scales.len(), |row| Some(self.values.get_value(row)));
        Column { data: data.expect("each row has a value"), nulls: self.nulls }
    }
}

/// Returns `None` unless `call` divides decimals, or has a kernel for its quotients.
pub fn run_quotient_kernel(
    call: &Call<'_>,
    inputs: &[Intermediate],
    row_count: usize,
) -> Option<Intermediate> {
    let is_average = call.function == Function::Finalize(Finalizer::Average);
    let is_division = (is_average || call.function == Function::Divide)
        && matches!(call.result_type, DataType::Numeric(_));
    if !is_division && !inputs.iter().any(|input| matches!(input, Intermediate::Quotients(_))) {
        return None;
    }
    let nulls = merge_nulls(inputs.iter().filter_map(Intermediate::get_nulls));
    let data = match (call.function, inputs) {
        (Function::Math(MathFunction::Round), [Intermediate::Quotients(input), scale @ ..]) => {
            let scale = scale.first().map_or(Some(0), |scale| scale.as_scalar()?.as_integer())?;
            round_quotients(&input.values, u8::try_from(scale).ok()?.into())?
        }
        (_, [counts, sums]) if is_average => {
            let counts = get_counts(counts.as_datum()?.as_column()?)?;
            let (sums, counts) = (Reader::new(sums.as_datum()?)?, Reader::Decimals(counts, 0));
            let values = divide_rows(sums, counts, nulls.as_deref(), row_count)?;
            return Some(Intermediate::Quotients(QuotientColumn { values, nulls }));
        }
        (function, [left, right]) => {
            let [left, right] = [left, right].map(|input| match input {
                Intermediate::Quotients(input) => Some(Reader::Quotients(&input.values)),
                _ => Reader::new(input.as_datum()?),
            });
            let (left, right) = (left?, right?);
            if is_division
                && let Some(values) = divide_rows(left, right, nulls.as_deref(), row_count)
            {
                return Some(Intermediate::Quotients(QuotientColumn { values, nulls }));
            }
            let is_arithmetic =
                matches!(function, Function::Add | Function::Subtract | Function::Multiply);
            (is_arithmetic || function.is_comparison()).then_some(())?;
            combine_rows(function, left, right, row_count)?
        }
        _ => return None,
    };
    Some(Intermediate::Datum(Column { data, nulls }.into()))
}

fn divide_rows(
    left: Reader<'_>,
    right: Reader<'_>,
    nulls: Option<&[bool]>,
    row_count: usize,
) -> Option<Quotients> {
    let ((dividends, dividend_scale), (mut divisors, divisor_scale)) =
        (left.list_mantissas(row_count)?, right.list_mantissas(row_count)?);
    if let Some(nulls) = nulls {
        divisors =
            map_pairs(&divisors, nulls, |divisor, is_null| if is_null { 1 } else { divisor })
                .into();
    }
    divide_decimals((&dividends, dividend_scale), (&divisors, divisor_scale))
}

/// Rounds half away from zero.
fn round_quotients(quotients: &Quotients, scale: u16) -> Option<ColumnData> {
    let power = 10u64.checked_pow(scale.into())? as f64;
    let values = map_slice(&quotients.approximate_values(), move |value| value * power);
    // A value too large for `round_small_float` counts as close to a tie.
    let is_close = map_slice(&values, |value| {
        0.5 - (value - value.round_ties_even()).abs() <= TOLERANCE * value.abs()
    });
    let mut mantissas = map_slice(&values, super::arithmetic::round_small_float);
    for row in find_set_indexes(&is_close).into_iter().map(|row| row as usize) {
        let rounded = quotients.get_value(row).rescale(scale, Rounding::HalfAwayFromZero)?;
        mantissas[row] = rounded.mantissa.try_into().ok()?;
    }
    Some(ColumnData::Decimal { scale, mantissas })
}
