//! Kernels for flat arrays. Each works on the distinct arrays, and builds no value.

use cutwise_types::{ArrayDictionary, Column, ColumnData, NULL_INDEX, Value};

use super::Datum;
use super::comparison::compare_inputs;
use crate::{ArrayFunction, Function};

/// Returns `None` unless `inputs` are a flat array column and a constant, and `function` has a kernel.
pub fn compute_array_function(function: Function, inputs: &[Datum]) -> Option<Column> {
    let [Datum::Column(column), Datum::Scalar(argument)] = inputs else { return None };
    let ColumnData::Array { dictionary, codes } = &column.data else { return None };
    let ranges = (0..dictionary.count_arrays() as u32).map(|code| dictionary.get_range(code));
    match (function, argument) {
        (Function::Array(ArrayFunction::Subscript), &Value::Integer(subscript)) => {
            let position = usize::try_from(subscript.saturating_sub(1)).unwrap_or(usize::MAX);
            u32::try_from(dictionary.elements.len()).ok()?;
            let indexes = Vec::from_iter(
                ranges
                    .map(|mut range| range.nth(position).map_or(NULL_INDEX, |index| index as u32)),
            );
            let get_index = |(row, &code): (usize, &u32)| match column.is_null(row) {
                true => NULL_INDEX,
                false => indexes[code as usize],
            };
            let rows = Vec::from_iter(codes.iter().enumerate().map(get_index));
            Some(dictionary.elements.take_or_null(&rows))
        }
        (Function::Equal | Function::NotEqual, Value::Array(expected)) => {
            let is_equal = compare_arrays(dictionary, expected)?;
            let is_negated = function == Function::NotEqual;
            let values = codes.iter().map(|&code| is_equal[code as usize] != is_negated).collect();
            Some(Column { data: ColumnData::Boolean(values), nulls: column.nulls.clone() })
        }
        _ => None,
    }
}

/// Returns whether each array equals `expected`, or `None` if an element is NULL.
fn compare_arrays(dictionary: &ArrayDictionary, expected: &[Value]) -> Option<Vec<bool>> {
    if dictionary.elements.nulls.is_some() || expected.iter().any(Value::is_null) {
        return None;
    }
    u32::try_from(dictionary.elements.len()).ok()?;
    let mut candidates = Vec::from_iter(0..dictionary.count_arrays() as u32);
    candidates.retain(|&code| dictionary.get_range(code).len() == expected.len());
    for (position, element) in expected.iter().enumerate() {
        if candidates.is_empty() {
            break;
        }
        let get_index = |&code: &u32| (dictionary.get_range(code).start + position) as u32;
        let elements = dictionary.elements.take(&Vec::from_iter(candidates.iter().map(get_index)));
        let is_equal =
            compare_inputs(Function::Equal, &elements.into(), &Datum::Scalar(element.clone()))?;
        let mut is_equal = is_equal.into_iter();
        candidates.retain(|_| is_equal.next() == Some(true));
    }
    let mut is_equal = vec![false; dictionary.count_arrays()];
    candidates.iter().for_each(|&code| is_equal[code as usize] = true);
    Some(is_equal)
}
