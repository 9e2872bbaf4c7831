//! The result of every function for one row.

pub mod arithmetic;
mod array;
pub mod cast;
mod datetime;
pub mod datetime_format;
mod datetime_template;
pub mod extract;
mod finalize;
mod infinite_numeric;
pub mod infinity;
mod like;
pub mod math;
mod number_template;
mod numeric_math;
pub mod pattern;
mod regex;
mod regex_groups;
mod regex_one_pass;
mod regex_search;
pub mod text;
mod zoned;

use std::cell::OnceCell;

use cutwise_types::{DataType, Error, Result, SqlState, TimeZone, Value};

pub use self::cast::cast_value;
use crate::resources::{ELEMENT_BYTES, MemoryScope, record_work, reserve_bytes};
use crate::{ArrayFunction, Expr, Function};

/// A call whose function is applied to the values of many rows.
pub struct Call<'a> {
    pub function: Function,
    pub arguments: &'a [Expr],
    pub result_type: &'a DataType,
    /// The last argument of a [`Function::Zoned`].
    zone: OnceCell<Result<TimeZone>>,
}

impl<'a> Call<'a> {
    pub fn new(function: Function, arguments: &'a [Expr], result_type: &'a DataType) -> Self {
        Self { function, arguments, result_type, zone: OnceCell::new() }
    }

    pub fn get_argument_type(&self, index: usize) -> &DataType {
        self.arguments[index].get_type()
    }

    pub fn apply(&self, values: &[Value]) -> Result<Value> {
        use Function::{Array, Cast, CheckLength, Datetime, Math, Pattern, Text, Zoned};
        let _scope = MemoryScope::open();
        let measure = |value: &Value| match (value, self.function) {
            (
                Value::Array(_),
                Array(
                    ArrayFunction::Subscript | ArrayFunction::Cardinality | ArrayFunction::Length,
                )
                | Function::Any(_)
                | Function::All(_),
            ) => 0,
            _ => value.estimate_bytes(),
        };
        let input_bytes: usize = values.iter().map(measure).sum();
        let bytes_per_input_byte = match (self.function, values) {
            // Every second byte of an array's text may be an element.
            (Cast | Zoned(_), [Value::Text(_), ..])
                if self.result_type.get_element_type().is_some() =>
            {
                ELEMENT_BYTES / 2
            }
            // Every byte of a template may be a token.
            (Datetime(_) | Zoned(_) | Math(_), _) => 64,
            // The result, a temporary copy, and the doubling of quotes.
            (Text(_) | Pattern(_) | Array(_) | Cast | CheckLength, _) => 4,
            _ => 0,
        };
        reserve_bytes(bytes_per_input_byte * input_bytes)?;
        // Arithmetic on long numerics is superlinear, and their logarithms are slow at any length.
        let is_numeric = matches!(self.result_type, DataType::Numeric(_));
        record_work(if is_numeric { 256 } else { 4 } * input_bytes)?;
        self.apply_function(self.function, values)
    }

    fn apply_function(&self, function: Function, values: &[Value]) -> Result<Value> {
        use Function::*;
        if values.iter().any(Value::is_null) && function.is_strict() {
            return Ok(Value::Null);
        }
        if let Some(result) = infinity::apply_to_infinity(function, self, values) {
            return result;
        }
        if let Some(result) = infinite_numeric::apply_to_infinite_numeric(function, self, values) {
            return result;
        }
        match (function, values) {
            (Not, [Value::Boolean(value)]) => Ok(Value::Boolean(!value)),
            (IsNull, [value]) => Ok(Value::Boolean(value.is_null())),
            (IsNotNull, [value]) => Ok(Value::Boolean(!value.is_null())),
            (
                Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual
                | IsNotDistinctFrom,
                [left, right],
            ) => Ok(Value::Boolean(function.accepts_ordering(left.compare(right)))),
            (InList, [value, list @ ..]) => self.test_elements(Equal, value, list, true),
            (Any(_) | All(_), [_, Value::Null]) => Ok(Value::Null),
            (Any(test), [value, Value::Array(elements)]) => {
                self.test_elements(test.to_function(), value, elements, true)
            }
            (All(test), [value, Value::Array(elements)]) => {
                self.test_elements(test.to_function(), value, elements, false)
            }
            (Cast, [value]) => {
                cast_value(value, self.get_argument_type(0), self.result_type, &TimeZone::UTC)
            }
            (CheckLength, [value]) if self.get_argument_type(0) == self.result_type => {
                Ok(value.clone())
            }
            (CheckLength, [value]) => cast::check_length(value, self.result_type),
            (HashBucket, [keys @ .., Value::Integer(bucket_count)]) => {
                Ok(Value::Integer(select_bucket(cutwise_types::hash_row(keys), *bucket_count)))
            }
            (RowHash, values) => Ok(Value::Integer(cutwise_types::hash_exact_row(values) as i64)),
            (RangeBucket, [value, low, high, Value::Integer(count)]) => Ok(Value::Integer(
                crate::range_bucket::compute_range_bucket([value, low, high], *count),
            )),
            (CheckPrefix, [Value::Boolean(false)]) => Ok(Value::Boolean(false)),
            (CheckPrefix, _) => {
                Err(Error::new(SqlState::PREFIX_EXHAUSTED, "a prefix join found too few rows"))
            }
            (RaiseUnsupported, [Value::Text(feature)]) => Err(Error::unsupported(feature)),
            (CheckFinite, [value]) => cast::check_finite(value),
            (CheckSingleValue, [min, max, has_null, Value::Text(name)]) => {
                check_single_value(min, max, has_null.as_boolean() == Some(true), name)
            }
            (Add | Subtract | Multiply | Divide | Modulo, [left, right]) => {
                arithmetic::apply_operator(self, left, right)
            }
            (Negate, [value]) => arithmetic::negate_value(self, value),
            (Greatest, _) => Ok(select_extreme(Greater, values)),
            (Least, _) => Ok(select_extreme(Less, values)),
            (Math(function), _) => math::apply_math(function, self, values),
            (Text(function), _) => text::apply_text(function, self, values),
            (Pattern(function), _) => pattern::apply_pattern(function, self, values),
            (Datetime(function), _) => datetime::apply_datetime(function, self, values),
            (Array(function), _) => array::apply_array(function, self, values),
            (Zoned(function), [values @ .., Value::Text(zone_name)]) => {
                let zone = self.zone.get_or_init(|| TimeZone::from_specification(zone_name));
                zoned::apply_zoned(function, self, values, zone.as_ref().map_err(Error::clone)?)
            }
            (Finalize(finalizer), _) => finalize::apply_finalizer(finalizer, self, values),
            _ => Err(self.create_mismatch_error(values)),
        }
    }

    /// Combines the results of `test` by `OR` if `deciding_value` is true, and otherwise by `AND`.
    fn test_elements(
        &self,
        test: Function,
        value: &Value,
        elements: &[Value],
        deciding_value: bool,
    ) -> Result<Value> {
        let mut outcome = Value::Boolean(!deciding_value);
        for element in elements {
            record_work(value.estimate_bytes())?;
            match self.apply_function(test, &[value.clone(), element.clone()])? {
                Value::Null => outcome = Value::Null,
                result if result == Value::Boolean(deciding_value) => return Ok(result),
                _ => {}
            }
        }
        Ok(outcome)
    }

    /// The error for a call that matches no signature, which only a bug in a rewrite can build.
    fn create_mismatch_error(&self, values: &[impl std::fmt::Debug]) -> Error {
        Error::internal(format!(
            "{:?} cannot compute type {} from {values:?}",
            self.function, self.result_type
        ))
    }
}

/// Ignores NULLs, and keeps the first of equal values.
fn select_extreme(comparison: Function, values: &[Value]) -> Value {
    let candidates = values.iter().filter(|value| !value.is_null());
    let extreme = candidates.reduce(|best, value| {
        if comparison.accepts_ordering(value.compare(best)) { value } else { best }
    });
    extreme.cloned().unwrap_or(Value::Null)
}

fn check_single_value(
    min: &Value,
    max: &Value,
    has_null: bool,
    column_name: &str,
) -> Result<Value> {
    if min.is_null() || !has_null && min.compare(max).is_eq() {
        return Ok(min.clone());
    }
    let message = format!(
        "column \"{column_name}\" must appear in the GROUP BY clause, because fragments with the \
         same primary key have different values in it"
    );
    Err(Error::new(SqlState::CARDINALITY_VIOLATION, message))
}

/// See [`Function::HashBucket`].
#[inline]
pub fn select_bucket(hash: u64, bucket_count: i64) -> i64 {
    ((u128::from(hash) * u128::from(bucket_count as u64)) >> 64) as i64
}
