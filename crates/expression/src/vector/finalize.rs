//! Kernels that turn the exact counts and sums of many groups into results.

use cutwise_types::{Column, ColumnData, DataType, ExactFloat};

use super::datum::Datum;
use super::numeric::divide_mantissas;

pub fn compute_averages(
    counts: &Column,
    sums: &Datum,
    result_type: &DataType,
) -> Option<ColumnData> {
    let (ColumnData::Integer(counts) | ColumnData::Decimal { scale: 0, mantissas: counts }) =
        &counts.data
    else {
        return None;
    };
    match (&sums.as_column()?.data, result_type) {
        (ColumnData::Decimal { scale, mantissas }, DataType::Numeric(_)) => {
            divide_mantissas((mantissas, *scale), (counts, 0))
        }
        (sums, DataType::Double) => {
            divide_exact_floats(sums, |row| u64::try_from(counts[row]).ok())
        }
        _ => None,
    }
}

/// Returns `None` unless [`ExactFloat::divide_in_words`] has a result for each row.
pub fn divide_exact_floats(
    data: &ColumnData,
    get_divisor: impl Fn(usize) -> Option<u64>,
) -> Option<ColumnData> {
    let ColumnData::Generic(values) = data else { return None };
    let mut quotients = Vec::with_capacity(values.len());
    for (row, value) in values.iter().enumerate() {
        quotients.push(ExactFloat::divide_in_words(value.as_exact_float()?, get_divisor(row)?)?);
    }
    Some(ColumnData::Float(quotients))
}
