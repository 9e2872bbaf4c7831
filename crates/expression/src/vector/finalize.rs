//! Kernels that turn the exact counts and sums of many groups into results.

use cutwise_types::{Column, ColumnData, DataType, ExactFloat, Value, divide_decimals};

use super::approximation::Approximation;
use super::datum::Datum;
use super::find_null_rows;
use super::quotient::QuotientColumn;
use crate::Finalizer;
use crate::scalar::Call;

pub fn compute_averages(
    counts: &Column,
    sums: &Datum,
    result_type: &DataType,
) -> Option<ColumnData> {
    let counts = get_counts(counts)?;
    match (&sums.as_column()?.data, result_type) {
        (ColumnData::Decimal { scale, mantissas }, DataType::Numeric(_)) => {
            let values = divide_decimals((mantissas, *scale), (counts, 0))?;
            Some(QuotientColumn { values, nulls: None }.into_column().data)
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

/// `inputs` are a count and the exact sums of doubles that `finalizer` takes.
pub fn compute_statistics(
    call: &Call<'_>,
    finalizer: Finalizer,
    inputs: &[Datum],
) -> Option<Column> {
    let (counts, sums) = inputs.split_first()?;
    let counts = get_counts(counts.as_column()?)?;
    let sums = sums.iter().map(|sums| match &sums.as_column()?.data {
        ColumnData::Generic(values) => Some(values.as_slice()),
        _ => None,
    });
    let sums: Vec<&[Value]> = sums.collect::<Option<_>>()?;
    let nulls = find_null_rows(inputs);
    let (mut results, mut terms) = (Vec::with_capacity(counts.len()), Vec::new());
    for (row, &count) in counts.iter().enumerate() {
        terms.clear();
        terms.extend(sums.iter().map_while(|sums| Approximation::new(sums[row].as_exact_float()?)));
        let is_null = nulls.as_ref().is_some_and(|nulls| nulls[row]);
        let estimate =
            (terms.len() == sums.len()).then(|| estimate_statistic(finalizer, count, &terms));
        results.push(match estimate.flatten().and_then(Approximation::round_to_double) {
            _ if is_null => Value::Null,
            Some(result) => Value::Float(result),
            None => {
                call.apply(&Vec::from_iter(inputs.iter().map(|input| input.get_value(row)))).ok()?
            }
        });
    }
    Some(Column::from_values(results))
}

/// Has the formulas of `scalar::finalize`.
fn estimate_statistic(
    finalizer: Finalizer,
    count: i64,
    sums: &[Approximation],
) -> Option<Approximation> {
    use Finalizer::*;
    let is_sample = matches!(finalizer, VarianceSample | StddevSample | CovarianceSample);
    let degrees_of_freedom = Approximation::from_count(count.checked_sub(is_sample.into())?)?;
    let count = Approximation::from_count(count)?;
    let divisor = count * degrees_of_freedom;
    let center = |product_sum, left_sum: Approximation, right_sum| {
        count * product_sum - left_sum * right_sum
    };
    match (finalizer, sums) {
        (VariancePopulation | VarianceSample, &[x, xx]) => center(xx, x, x).divide(divisor),
        (StddevPopulation | StddevSample, &[x, xx]) => {
            center(xx, x, x).divide(divisor)?.compute_square_root()
        }
        (CovariancePopulation | CovarianceSample, &[x, y, xy]) => center(xy, x, y).divide(divisor),
        (RegressionSlope, &[x, y, xy, xx, _]) => center(xy, x, y).divide(center(xx, x, x)),
        (Correlation, &[x, y, xy, xx, yy]) => {
            let [left, right] =
                [center(xx, x, x), center(yy, y, y)].map(Approximation::compute_square_root);
            center(xy, x, y).divide(left? * right?)
        }
        _ => None,
    }
}

fn get_counts(column: &Column) -> Option<&[i64]> {
    match &column.data {
        ColumnData::Integer(counts) | ColumnData::Decimal { scale: 0, mantissas: counts } => {
            Some(counts)
        }
        _ => None,
    }
}
