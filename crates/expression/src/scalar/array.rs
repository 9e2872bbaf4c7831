//! Functions of one-dimensional arrays, whose subscripts start at one.

use std::cmp::Ordering;

use cutwise_types::{Error, Result, SqlState, TimeZone, Value, format_value};

use foldhash::HashSet;

use super::Call;
use super::text::reserve_text;
use super::zoned::add_interval_in_zone;
use crate::ArrayFunction::{self, *};
use crate::resources::{ELEMENT_BYTES, record_work, reserve_bytes};

const MAX_SERIES_LENGTH: usize = 10_000_000;

pub fn apply_array(function: ArrayFunction, call: &Call<'_>, values: &[Value]) -> Result<Value> {
    let get_elements = |index: usize| values[index].as_array().unwrap_or_default();
    let concatenate = |left: &[Value], right: &[Value]| Value::Array([left, right].concat().into());
    Ok(match (function, values) {
        (Construct, _) => Value::Array(values.into()),
        (GenerateSeries, [start, stop]) => {
            generate_series(call, start, stop, &Value::Integer(1), &TimeZone::UTC)?
        }
        (GenerateSeries, [start, stop, step]) => {
            generate_series(call, start, stop, step, &TimeZone::UTC)?
        }
        (Concatenate, [Value::Null, Value::Null]) => Value::Null,
        (Concatenate, [_, _]) => concatenate(get_elements(0), get_elements(1)),
        (Append, [_, _]) => concatenate(get_elements(0), &values[1..]),
        (Prepend, [_, _]) => concatenate(&values[..1], get_elements(1)),
        (_, [Value::Null, ..]) | (ToString, [_, Value::Null, ..]) => Value::Null,
        (Position, [_, _, Value::Null]) => {
            return Err(Error::unsupported("a NULL initial position"));
        }
        (ToString, [Value::Array(elements), Value::Text(delimiter), null_text @ ..]) => {
            let null_bytes = null_text.first().and_then(Value::as_text).map_or(0, str::len);
            let null_count = elements.iter().filter(|element| element.is_null()).count();
            reserve_text(delimiter.len() * elements.len() + null_bytes * null_count)?;
            let array_type = call.get_argument_type(0);
            let element_type = array_type.get_element_type().unwrap_or(array_type);
            let format_element = |element: &Value| match element {
                Value::Null => null_text.first()?.as_text().map(String::from),
                _ => Some(format_value(element, element_type)),
            };
            elements.iter().filter_map(format_element).collect::<Vec<_>>().join(delimiter).into()
        }
        (_, [Value::Array(elements), others @ ..]) => apply_to_elements(function, elements, others)
            .ok_or_else(|| call.create_mismatch_error(values))?,
        _ => return Err(call.create_mismatch_error(values)),
    })
}

fn apply_to_elements(
    function: ArrayFunction,
    elements: &[Value],
    others: &[Value],
) -> Option<Value> {
    use Value::{Array, Boolean, Integer, Null};
    let length = elements.len() as i64;
    Some(match (function, others) {
        (Subscript, [Integer(index)]) if (1..=length).contains(index) => {
            elements[*index as usize - 1].clone()
        }
        (Slice, [Integer(lower), Integer(upper)]) => {
            let range = (*lower).max(1) as usize - 1..(*upper).clamp(0, length) as usize;
            Array(elements.get(range).unwrap_or_default().into())
        }
        (Contains, [Array(others)]) => {
            Boolean(others.iter().all(build_membership_test(elements, others)))
        }
        (ContainedBy, [Array(others)]) => {
            Boolean(elements.iter().all(build_membership_test(others, elements)))
        }
        (Overlaps, [Array(others)]) => {
            Boolean(others.iter().any(build_membership_test(elements, others)))
        }
        (Cardinality, []) => Integer(length),
        (Length, [Integer(1)]) if length > 0 => Integer(length),
        (Lower, [Integer(1)]) | (Dimensions, []) if length > 0 => Integer(1),
        (Subscript | Length | Lower | Dimensions, _) => Null,
        (Position, [target, start @ ..]) => {
            let start = start.first().and_then(Value::as_integer).unwrap_or(1);
            find_positions(elements, target)
                .find(|&position| position >= start)
                .map_or(Null, Integer)
        }
        (Positions, [target]) => Array(find_positions(elements, target).map(Integer).collect()),
        (Remove, [target]) => Array(
            elements.iter().filter(|element| element.compare(target).is_ne()).cloned().collect(),
        ),
        (Replace, [target, replacement]) => {
            let replace = |element: &Value| {
                if element.compare(target).is_eq() { replacement } else { element }.clone()
            };
            Array(elements.iter().map(replace).collect())
        }
        _ => return None,
    })
}

/// A NULL `target` matches NULL elements.
fn find_positions(elements: &[Value], target: &Value) -> impl Iterator<Item = i64> {
    (1..)
        .zip(elements)
        .filter(|(_, element)| element.compare(target).is_eq())
        .map(|(position, _)| position)
}

/// Hashes `elements` if comparing them with each of `targets` would take long.
fn build_membership_test(elements: &[Value], targets: &[Value]) -> impl Fn(&Value) -> bool {
    let keys = (elements.len().min(targets.len()) > 16)
        .then(|| HashSet::from_iter(elements.iter().map(Value::to_key)));
    move |target| match &keys {
        _ if target.is_null() => false,
        Some(keys) => keys.contains(&target.to_key()),
        None => find_positions(elements, target).next().is_some(),
    }
}

pub fn generate_series(
    call: &Call<'_>,
    start: &Value,
    stop: &Value,
    step: &Value,
    zone: &TimeZone,
) -> Result<Value> {
    let direction = match step {
        Value::Interval(step) => step.get_total_microseconds().cmp(&0),
        _ => step.compare(&Value::Integer(0)),
    };
    if direction == Ordering::Equal {
        return Err(Error::invalid_parameter("step size cannot equal zero"));
    }
    let create_limit_error = || {
        Error::new(
            SqlState::LIMIT_EXCEEDED,
            format!("generate_series exceeds the limit of {MAX_SERIES_LENGTH} rows"),
        )
    };
    if let (Value::Integer(start), Value::Integer(stop), Value::Integer(step)) = (start, stop, step)
    {
        let [start, stop, step] = [*start, *stop, *step].map(i128::from);
        let length = usize::try_from(((stop - start + step) / step).max(0)).ok();
        let length =
            length.filter(|&length| length <= MAX_SERIES_LENGTH).ok_or_else(create_limit_error)?;
        reserve_bytes(length * size_of::<Value>())?;
        record_work(length * size_of::<Value>())?;
        return Ok(Value::Array(
            (0..length)
                .map(|index| Value::Integer((start + index as i128 * step) as i64))
                .collect(),
        ));
    }
    let (mut series, mut current) = (Vec::new(), start.clone());
    while current.compare(stop) != direction {
        if series.len() == MAX_SERIES_LENGTH {
            return Err(create_limit_error());
        }
        reserve_bytes(ELEMENT_BYTES.max(current.estimate_bytes()))?;
        record_work(current.estimate_bytes())?;
        let next = match (&current, step) {
            (Value::Integer(timestamp), Value::Interval(step)) => {
                Value::Integer(add_interval_in_zone(*timestamp, *step, zone)?)
            }
            (Value::Numeric(value), Value::Numeric(step)) => Value::Numeric(value + step),
            (Value::Numeric(value), Value::Integer(step)) => {
                Value::Numeric(value + &(*step).into())
            }
            _ => return Err(call.create_mismatch_error(&[start, stop, step])),
        };
        series.push(std::mem::replace(&mut current, next));
    }
    Ok(Value::Array(series.into()))
}
