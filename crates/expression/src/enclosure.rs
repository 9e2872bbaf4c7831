//! Decides comparisons of quotients and statistics in double precision, with a bound on the error.
//!
//! An exact numeric quotient or a correctly rounded deviation costs up to hundreds of nanoseconds. A
//! comparison needs it only in the rows where its operands are close. A row that is NULL, or in which
//! an operation might fail, is left undecided too.

use std::cmp::Ordering;

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, DataType, Value, find_set_indexes};

use crate::vector::Datum;
use crate::{Expr, Finalizer, Function, MathFunction};

/// Far above the relative error that one operation adds, here or in its exact definition.
const OPERATION_ERROR: f64 = 1.0 / (1u64 << 46) as f64;
/// No product or quotient of two such magnitudes overflows or underflows.
const MIN_MAGNITUDE: f64 = 1e-100;
const MAX_MAGNITUDE: f64 = 1e100;
const MAX_SCALE: u16 = 64;

/// Each row's exact result is within its error of its value. The error of an unknown result is NaN.
#[derive(Clone)]
struct Enclosures {
    values: Vec<f64>,
    errors: Vec<f64>,
}

/// Whether [`decide_comparison`] can spare the comparison of `operands` an expensive call.
pub fn has_enclosable_operands(operands: &[Expr]) -> bool {
    operands.iter().any(has_expensive_call) && operands.iter().all(is_enclosable)
}

/// Returns a result for each row, and the rows whose result is undecided. `evaluate` computes the parts
/// of `operands` that have no expensive call.
pub fn decide_comparison(
    comparison: Function,
    operands: &[Expr],
    row_count: usize,
    evaluate: &dyn Fn(&Expr) -> Option<Datum>,
) -> Option<(Vec<bool>, Vec<u32>)> {
    let [left, right] = operands else { return None };
    let enclose = |expr| Enclosures::from_expression(expr, row_count, evaluate);
    let Enclosures { values, errors } = enclose(left)?.subtract(&enclose(right)?);
    let [accepts_less, accepts_greater] =
        [Ordering::Less, Ordering::Greater].map(|ordering| comparison.accepts_ordering(ordering));
    let results = map_slice(&values, move |difference| {
        (difference < 0.0) & accepts_less | (difference > 0.0) & accepts_greater
    });
    let is_undecided = map_pairs(&values, &errors, |difference, error| {
        let is_decided = difference.abs() > error;
        !is_decided
    });
    Some((results, find_set_indexes(&is_undecided)))
}

fn has_expensive_call(expr: &Expr) -> bool {
    expr.as_call().is_some_and(|(function, arguments)| match function {
        Function::Finalize(_) => true,
        Function::Divide if matches!(expr.get_type(), DataType::Numeric(_)) => true,
        _ => arguments.iter().any(has_expensive_call),
    })
}

fn is_enclosable(expr: &Expr) -> bool {
    use Finalizer::{Average, StddevPopulation, StddevSample, VariancePopulation, VarianceSample};
    use Function::{Add, Cast, Divide, Finalize, Math, Multiply, Negate, Subtract};
    let data_type = expr.get_type();
    let Some((function, arguments)) = expr.as_call().filter(|_| has_expensive_call(expr)) else {
        return data_type.is_number() || *data_type == DataType::ExactFloat;
    };
    let has_rule = match function {
        Add | Subtract | Multiply | Divide | Negate | Math(MathFunction::Abs) => true,
        Finalize(Average | VariancePopulation | VarianceSample) => true,
        Finalize(StddevPopulation | StddevSample) => true,
        Cast => *data_type == DataType::Double,
        _ => false,
    };
    has_rule
        && matches!(data_type, DataType::Double | DataType::Numeric(None))
        && arguments.iter().all(is_enclosable)
}

impl Enclosures {
    fn from_expression(
        expr: &Expr,
        row_count: usize,
        evaluate: &dyn Fn(&Expr) -> Option<Datum>,
    ) -> Option<Self> {
        use Finalizer::{Average, StddevPopulation, StddevSample, VarianceSample};
        let Some((function, arguments)) = expr.as_call().filter(|_| has_expensive_call(expr))
        else {
            return Some(match evaluate(expr)? {
                Datum::Scalar(value) => Self::repeat_value(approximate_value(&value), row_count),
                Datum::Column(column) => Self::from_column(&column),
            });
        };
        let enclose = |argument| Self::from_expression(argument, row_count, evaluate);
        let inputs = arguments.iter().map(enclose).collect::<Option<Vec<_>>>()?;
        Some(match (function, &inputs[..]) {
            (Function::Add, [left, right]) => left.add(right),
            (Function::Subtract, [left, right]) => left.subtract(right),
            (Function::Multiply, [left, right]) => left.multiply(right),
            (Function::Divide, [left, right]) | (Function::Finalize(Average), [right, left]) => {
                left.divide(right)
            }
            (Function::Negate, [input]) => input.map_values(|value| -value),
            (Function::Math(MathFunction::Abs), [input]) => input.map_values(f64::abs),
            (Function::Cast, [input]) => input.clone().add_rounding_errors().check_magnitudes(),
            (Function::Finalize(finalizer), [count, sum, square_sum]) => {
                let is_sample = matches!(finalizer, VarianceSample | StddevSample);
                let degrees_of_freedom = count.map_values(|count| count - f64::from(is_sample));
                let spread = count.multiply(square_sum).subtract(&sum.multiply(sum));
                let variance = spread.divide(&count.multiply(&degrees_of_freedom));
                match finalizer {
                    StddevPopulation | StddevSample => variance.compute_square_roots(),
                    _ => variance,
                }
            }
            _ => return None,
        })
    }

    fn repeat_value(value: f64, row_count: usize) -> Self {
        let Self { values, errors } = Self::from_rounded_values(vec![value]);
        Self { values: vec![values[0]; row_count], errors: vec![errors[0]; row_count] }
    }

    fn from_column(column: &Column) -> Self {
        let mut enclosures = match &column.data {
            ColumnData::FloatTerms(terms) => (terms.iter().cloned().map(Self::from_rounded_values))
                .reduce(|sum, term| sum.add(&term))
                .expect("a sum has a term"),
            ColumnData::Float(values) => Self::from_rounded_values(values.clone()),
            ColumnData::Integer(values) => {
                Self::from_rounded_values(map_slice(values, |value| value as f64))
            }
            &ColumnData::Decimal { scale, ref mantissas } => {
                let unit = compute_unit(scale);
                Self::from_rounded_values(map_slice(mantissas, move |value| value as f64 * unit))
            }
            ColumnData::Generic(values) => {
                Self::from_rounded_values(values.iter().map(approximate_value).collect())
            }
            _ => Self::repeat_value(f64::NAN, column.len()),
        };
        if let Some(nulls) = &column.nulls {
            let mark_null = |error, is_null| if is_null { f64::NAN } else { error };
            enclosures.errors = map_pairs(&enclosures.errors, nulls, mark_null);
        }
        enclosures
    }

    fn from_rounded_values(values: Vec<f64>) -> Self {
        let bound_error = |value: f64| check_magnitude(value, OPERATION_ERROR * value.abs());
        Self { errors: map_slice(&values, bound_error), values }
    }

    fn add_rounding_errors(self) -> Self {
        Self { errors: map_pairs(&self.values, &self.errors, add_rounding_error), ..self }
    }

    fn check_magnitudes(self) -> Self {
        Self { errors: map_pairs(&self.values, &self.errors, check_magnitude), ..self }
    }

    /// `map` must not increase the distance of two values.
    fn map_values(&self, map: impl Fn(f64) -> f64) -> Self {
        Self { values: map_slice(&self.values, map), errors: self.errors.clone() }
    }

    /// `combine` gets and returns pairs of a value and its error.
    #[inline(always)]
    fn combine_rows(&self, other: &Self, combine: impl Fn([f64; 2], [f64; 2]) -> [f64; 2]) -> Self {
        let mut results = self.clone();
        let (values, errors) = (results.values.iter_mut(), results.errors.iter_mut());
        let rows = values.zip(errors).zip(other.values.iter().zip(&other.errors));
        cutwise_types::simd::run_vectorized(
            #[inline(always)]
            move || {
                for ((value, error), (&other_value, &other_error)) in rows {
                    [*value, *error] = combine([*value, *error], [other_value, other_error]);
                }
            },
        );
        results
    }

    fn add(&self, other: &Self) -> Self {
        self.combine_rows(other, |[left, left_error], [right, right_error]| {
            [left + right, add_rounding_error(left + right, left_error + right_error)]
        })
    }

    fn subtract(&self, other: &Self) -> Self {
        self.combine_rows(other, |[left, left_error], [right, right_error]| {
            [left - right, add_rounding_error(left - right, left_error + right_error)]
        })
    }

    fn multiply(&self, other: &Self) -> Self {
        self.combine_rows(other, |[left, left_error], [right, right_error]| {
            let error = left.abs() * right_error + (right.abs() + right_error) * left_error;
            let product = left * right;
            [product, check_magnitude(product, add_rounding_error(product, error))]
        })
    }

    fn divide(&self, other: &Self) -> Self {
        self.combine_rows(other, |[left, left_error], [right, right_error]| {
            // With an error under half of it, the divisor is at least half of its value.
            let reciprocal = if right.abs() > 2.0 * right_error { 1.0 / right } else { f64::NAN };
            let quotient = left * reciprocal;
            let error = 2.0 * (left_error + quotient.abs() * right_error) * reciprocal.abs();
            [quotient, check_magnitude(quotient, add_rounding_error(quotient, error))]
        })
    }

    /// The root of a numeric variance is rounded at the scale of that variance.
    fn compute_square_roots(&self) -> Self {
        self.combine_rows(self, |[variance, error], _| {
            let root = variance.sqrt();
            [root, add_rounding_error(root + variance, error / root)]
        })
    }
}

#[inline(always)]
fn add_rounding_error(value: f64, error: f64) -> f64 {
    error + OPERATION_ERROR * (value.abs() + error)
}

/// Returns NaN instead of `error`, unless the result is exactly zero or far from the limits of a double.
#[inline(always)]
fn check_magnitude(value: f64, error: f64) -> f64 {
    let is_ordinary = (value.abs() - error > MIN_MAGNITUDE) & (value.abs() + error < MAX_MAGNITUDE);
    if is_ordinary | (value == 0.0) & (error == 0.0) { error } else { f64::NAN }
}

fn compute_unit(scale: u16) -> f64 {
    if scale <= MAX_SCALE { 1.0 / 10f64.powi(scale.into()) } else { f64::NAN }
}

/// Returns NaN unless `value` is a number that is cheap to convert.
fn approximate_value(value: &Value) -> f64 {
    let approximation = match value {
        &Value::Integer(value) => Some(value as f64),
        &Value::Float(value) => Some(value),
        Value::Numeric(value) => {
            value.to_small().map(|value| value.mantissa as f64 * compute_unit(value.scale))
        }
        Value::ExactFloat(value) => value.split_into_doubles().map(|[high, low]| high + low),
        _ => None,
    };
    approximation.unwrap_or(f64::NAN)
}
