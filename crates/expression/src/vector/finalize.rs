//! Kernels that turn the exact counts and sums of many groups into results.

use cutwise_types::simd::{map_slice, run_vectorized};
use cutwise_types::{Column, ColumnData, ExactFloat, FloatFormat, Value, find_set_indexes};

use super::approximation::{Approximation, add_exactly};
use super::datum::Datum;
use super::find_null_rows;
use crate::Finalizer;
use crate::scalar::Call;

/// Returns the averages of doubles.
pub fn compute_averages(counts: &Column, sums: &Column) -> Option<ColumnData> {
    divide_exact_floats(sums, get_counts(counts)?)
}

/// Rounds each quotient once. Returns `None` for a special value, or unless `divisors` are positive.
pub fn divide_exact_floats(sums: &Column, divisors: &[i64]) -> Option<ColumnData> {
    let quotients = match &sums.data {
        ColumnData::Generic(values) => {
            let mut quotients = Vec::with_capacity(values.len());
            for (value, &divisor) in values.iter().zip(divisors) {
                quotients.push(value.as_exact_float()?.divide_in_words(divisor.try_into().ok()?)?);
            }
            quotients
        }
        ColumnData::FloatTerms(terms) => {
            let mut quotients = divide_terms(terms, divisors);
            for row in find_set_indexes(&map_slice(&quotients, f64::is_nan)) {
                let (row, sum) = (row as usize, sums.get_value(row as usize));
                if !sum.is_null() {
                    let divisor = Some(divisors[row]).filter(|&divisor| divisor > 0)?;
                    let divisor = ExactFloat::from_small(divisor.into(), 0);
                    quotients[row] =
                        sum.as_exact_float()?.divide(&divisor, FloatFormat::DOUBLE).ok()?;
                }
            }
            quotients
        }
        _ => return None,
    };
    Some(ColumnData::Float(quotients))
}

/// Returns NaN for each quotient whose rounding two doubles leave undecided. The residuals are exact,
/// so a tie is decided too.
fn divide_terms(terms: &[Vec<f64>], divisors: &[i64]) -> Vec<f64> {
    let count = divisors.len();
    let (mut results, mut lows, mut errors) =
        (terms[0].clone(), vec![0.0; count], vec![0.0; count]);
    let (highs, lows, errors) = (&mut results[..count], &mut lows[..], &mut errors[..]);
    run_vectorized(
        #[inline(always)]
        move || {
            for term in &terms[1..] {
                for (((high, low), error), &term) in
                    highs.iter_mut().zip(&mut *lows).zip(&mut *errors).zip(term)
                {
                    let (sum, remainder) = add_exactly(*high, term);
                    let (remainder, residual) = add_exactly(*low, remainder);
                    (*high, *low) = add_exactly(sum, remainder);
                    *error += residual.abs();
                }
            }
            for (((high, low), error), &count) in
                highs.iter_mut().zip(&*lows).zip(&*errors).zip(divisors)
            {
                let divisor = count as f64;
                let quotient = *high / divisor;
                let (remainder, residual) = add_exactly(quotient.mul_add(-divisor, *high), *low);
                let correction = remainder / divisor;
                let error = error + residual.abs() + correction.mul_add(-divisor, remainder).abs();
                let margin =
                    if error > 0.0 { 4.0 * (error + f64::EPSILON * correction.abs()) } else { 0.0 };
                let result = quotient + (correction + margin);
                let is_ordinary =
                    (high.abs() > 1e-200) & (high.abs() < 1e200) | (*high == 0.0) & (error == 0.0);
                let is_decided = (result == quotient + (correction - margin))
                    & is_ordinary
                    & (count > 0)
                    & (count < 1 << f64::MANTISSA_DIGITS);
                *high = if is_decided { result + 0.0 } else { f64::NAN };
            }
        },
    );
    results
}

/// `inputs` are a count and the exact sums of doubles that `finalizer` takes.
pub fn compute_statistics(
    call: &Call<'_>,
    finalizer: Finalizer,
    inputs: &[Datum],
) -> Option<Column> {
    let (counts, sums) = inputs.split_first()?;
    let counts = get_counts(counts.as_column()?)?;
    let sums: Vec<&Column> = sums.iter().map(Datum::as_column).collect::<Option<_>>()?;
    let approximate_sum = |sums: &Column, row: usize| match &sums.data {
        ColumnData::Generic(values) => Approximation::new(values[row].as_exact_float()?),
        ColumnData::FloatTerms(terms) => {
            Approximation::from_terms(terms.iter().map(|term| term[row]))
        }
        _ => None,
    };
    let nulls = find_null_rows(inputs);
    let (mut results, mut terms) = (Vec::with_capacity(counts.len()), Vec::new());
    for (row, &count) in counts.iter().enumerate() {
        terms.clear();
        terms.extend(sums.iter().map_while(|sums| approximate_sum(sums, row)));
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

pub fn get_counts(column: &Column) -> Option<&[i64]> {
    match &column.data {
        ColumnData::Integer(counts) | ColumnData::Decimal { scale: 0, mantissas: counts } => {
            Some(counts)
        }
        _ => None,
    }
}
