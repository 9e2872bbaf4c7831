//! Applies one function to whole columns.
//!
//! The `scalar` module defines every result. A kernel here is only a faster way to the same
//! result: it returns `None` for an input that it does not handle, including any that might be an
//! error, and the call is then evaluated for each distinct value or each row.

mod approximation;
mod arithmetic;
mod array;
mod cast;
mod comparison;
mod datetime;
mod datum;
mod finalize;
mod interval;
mod numeric;
mod quotient;
mod text;

use std::cmp::Ordering;

use cutwise_types::calendar::Infinity;
use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{Column, ColumnData, DataType, NULL_INDEX, Result, Value, find_set_indexes};

pub use self::datum::Datum;
use self::datum::merge_nulls;
pub use self::text::Intermediate;
use crate::resources::{MemoryScope, reserve_bytes};
use crate::scalar::infinity::computes_with_time;
use crate::scalar::{Call, select_bucket};
use crate::splitting::check_result_size;
use crate::{Function, is_identity_cast};

pub fn evaluate_call(
    call: &Call<'_>,
    inputs: Vec<Intermediate>,
    row_count: usize,
) -> Result<Intermediate> {
    if has_infinite_input(call, &inputs) {
        let inputs: Vec<Datum> = inputs.into_iter().map(Intermediate::into_datum).collect();
        return Ok(Intermediate::Datum(apply_to_rows(call, &inputs, 0..row_count)?.into()));
    }
    if !inputs.iter().all(|input| matches!(input, Intermediate::Datum(Datum::Scalar(_)))) {
        let _scope = MemoryScope::open();
        if let Some(result) = quotient::run_quotient_kernel(call, &inputs, row_count)
            .or_else(|| text::run_text_kernel(call, &inputs, row_count))
        {
            return Ok(result);
        }
        cutwise_runtime::check_cancellation()?;
    }
    let inputs: Vec<Datum> = inputs.into_iter().map(Intermediate::into_datum).collect();
    apply_to_inputs(call, &inputs, row_count).map(Intermediate::Datum)
}

/// The kernels for dates and timestamps assume finite values.
fn has_infinite_input(call: &Call<'_>, inputs: &[Intermediate]) -> bool {
    let is_infinite = |(index, input): (usize, &Intermediate)| {
        let data_type = call.get_argument_type(index);
        let [low, high] = Infinity::BOTH.map(|infinity| infinity.to_integer(data_type));
        let values = match input.as_datum().filter(|_| data_type.is_datetime()) {
            Some(Datum::Scalar(Value::Integer(value))) => std::slice::from_ref(value),
            Some(Datum::Column(column)) if let ColumnData::Integer(values) = &column.data => values,
            _ => &[],
        };
        test_any(values, |value| (value == low) | (value == high))
    };
    computes_with_time(call.function) && inputs.iter().enumerate().any(is_infinite)
}

fn apply_to_inputs(call: &Call<'_>, inputs: &[Datum], row_count: usize) -> Result<Datum> {
    if let Some(values) =
        inputs.iter().map(|input| input.as_scalar().cloned()).collect::<Option<Vec<_>>>()
    {
        return call.apply(&values).map(Datum::Scalar);
    }
    if call.function.is_strict()
        && inputs.iter().any(|input| input.as_scalar() == Some(&Value::Null))
    {
        return Ok(Datum::Scalar(Value::Null));
    }
    if matches!(call.function, Function::Cast | Function::CheckLength)
        && is_identity_cast(call.get_argument_type(0), call.result_type)
    {
        return Ok(inputs[0].clone());
    }
    if let Some(column) = run_kernel(call, inputs, row_count) {
        return Ok(column.into());
    }
    // A kernel may have declined because of the arbitrary value in a NULL row.
    if let Some(nulls) =
        find_null_rows(inputs).filter(|nulls| call.function.is_strict() && nulls.contains(&true))
    {
        return apply_to_non_null_rows(call, inputs, &nulls);
    }
    let mut columns = inputs.iter().filter_map(Datum::as_column);
    if let (Some(column), None) = (columns.next(), columns.next())
        && let Some((classes, class_count)) = classify_rows(column)
    {
        return Ok(apply_to_classes(call, inputs, classes, class_count)?.into());
    }
    Ok(apply_to_rows(call, inputs, 0..row_count)?.into())
}

fn find_null_rows(inputs: &[Datum]) -> Option<Vec<bool>> {
    merge_nulls(inputs.iter().filter_map(|input| input.as_column()?.nulls.as_deref()))
}

fn apply_to_non_null_rows(call: &Call<'_>, inputs: &[Datum], nulls: &[bool]) -> Result<Datum> {
    let rows = find_set_indexes(&Vec::from_iter(nulls.iter().map(|is_null| !is_null)));
    if rows.is_empty() {
        return Ok(Datum::Scalar(Value::Null));
    }
    let take_rows = |input: &Datum| {
        input.as_column().map_or_else(|| input.clone(), |column| column.take(&rows).into())
    };
    let results = apply_to_inputs(call, &Vec::from_iter(inputs.iter().map(take_rows)), rows.len())?;
    let mut indexes = vec![NULL_INDEX; nulls.len()];
    rows.iter().zip(0..).for_each(|(&row, index)| indexes[row as usize] = index);
    Ok(results.into_column(rows.len()).take_or_null(&indexes).into())
}

fn run_kernel(call: &Call<'_>, inputs: &[Datum], row_count: usize) -> Option<Column> {
    use Function::*;
    if let Some(column) = array::compute_array_function(call.function, inputs) {
        return Some(column);
    }
    let data = match (call.function, inputs) {
        (IsNull | IsNotNull, [input]) => {
            let is_negated = call.function == IsNotNull;
            let values = match input.get_nulls(row_count) {
                Some(nulls) => map_slice(&nulls, move |is_null| is_null != is_negated),
                None => vec![is_negated; row_count],
            };
            return Some(ColumnData::Boolean(values).into());
        }
        (IsNotDistinctFrom, [left, right]) => {
            return Some(
                ColumnData::Boolean(comparison::test_identity(left, right, row_count)?).into(),
            );
        }
        (InList, [Datum::Column(column), list @ ..]) => {
            return comparison::test_membership(column, list);
        }
        (RangeBucket, [value, low, high, Datum::Scalar(Value::Integer(count))]) => {
            let columns = [value.as_column()?, low.as_column()?, high.as_column()?];
            ColumnData::Integer(crate::range_bucket::compute_range_buckets(columns, *count))
        }
        (HashBucket, [keys @ .., Datum::Scalar(Value::Integer(bucket_count))]) => {
            let columns = keys.iter().map(Datum::as_column).collect::<Option<Vec<_>>>()?;
            let hashes = cutwise_types::hash_rows(&columns, row_count).into_iter();
            ColumnData::Integer(hashes.map(|hash| select_bucket(hash, *bucket_count)).collect())
        }
        (RowHash, inputs) => {
            let columns = inputs.iter().map(|input| input.clone().into_column(row_count));
            let rows = cutwise_types::Batch::new(columns.collect(), row_count);
            let hashes = cutwise_types::hash_exact_rows(&rows).into_iter();
            return Some(ColumnData::Integer(hashes.map(|hash| hash as i64).collect()).into());
        }
        (Not, [input]) => ColumnData::Boolean(input.find_equal(false, row_count).into_owned()),
        (function, [left, right]) if function.is_comparison() => {
            (comparison::compare_inputs(function, left, right).map(ColumnData::Boolean))
                .or_else(|| numeric::combine_numerics(function, left, right, row_count))?
        }
        (Add | Subtract | Multiply | Divide | Modulo, [left, right]) => {
            match arithmetic::compute_binary(call, left, right) {
                None if matches!(call.result_type, DataType::Numeric(_)) => {
                    numeric::combine_numerics(call.function, left, right, row_count)?
                }
                data => data?,
            }
        }
        (Greatest | Least, [left, right])
            if inputs.iter().all(|input| input.get_nulls(row_count).is_none()) =>
        {
            comparison::select_extremes(
                if call.function == Greatest { Ordering::Greater } else { Ordering::Less },
                left,
                right,
            )?
        }
        (CheckFinite, [Datum::Column(column)])
            if matches!(column.data, ColumnData::Decimal { .. }) =>
        {
            column.data.clone()
        }
        (Negate, [Datum::Column(column)]) => arithmetic::compute_unary(call, &column.data)?,
        (Math(function), _) => {
            numeric::round_numerics(function, inputs, row_count).or_else(|| match inputs {
                [Datum::Column(column)] => arithmetic::compute_unary(call, &column.data),
                [left, right] => arithmetic::compute_binary_math(function, left, right),
                _ => None,
            })?
        }
        (Finalize(crate::Finalizer::Average), [Datum::Column(counts), Datum::Column(sums)])
            if *call.result_type == DataType::Double =>
        {
            finalize::compute_averages(counts, sums)?
        }
        (Finalize(finalizer), _) if *call.result_type == DataType::Double => {
            return finalize::compute_statistics(call, finalizer, inputs);
        }
        (Cast, [Datum::Column(column)])
            if (call.get_argument_type(0), call.result_type)
                == (&DataType::ExactFloat, &DataType::Double) =>
        {
            finalize::divide_exact_floats(column, &vec![1; row_count])?
        }
        (Cast, [Datum::Column(column)]) => {
            let (source, target) = (call.get_argument_type(0), call.result_type);
            cast::cast_data(&column.data, source, target)
                .or_else(|| numeric::cast_numerics(&column.data, source, target, row_count))?
        }
        (Datetime(_) | Zoned(_), _) => datetime::compute_datetime(call, inputs)?,
        _ => return None,
    };
    Some(Column { data, nulls: find_null_rows(inputs) })
}

fn apply_to_rows(
    call: &Call<'_>,
    inputs: &[Datum],
    rows: impl ExactSizeIterator<Item = usize>,
) -> Result<Column> {
    let mut values: Vec<Value> =
        inputs.iter().map(|input| input.as_scalar().cloned().unwrap_or(Value::Null)).collect();
    let (row_count, mut byte_count) = (rows.len(), 0);
    let mut results = Vec::with_capacity(row_count);
    for row in rows {
        for (value, input) in values.iter_mut().zip(inputs) {
            if let Datum::Column(column) = input {
                *value = column.get_value(row);
            }
        }
        let result = call.apply(&values)?;
        let result_bytes = result.estimate_bytes();
        byte_count += result_bytes;
        check_result_size(byte_count, row_count)?;
        reserve_bytes(result_bytes)?;
        results.push(result);
    }
    Ok(Column::from_values(results))
}

/// Numbers the rows so that rows with one number have one result, if that takes few numbers.
/// Returns the numbers and their exclusive upper bound.
fn classify_rows(column: &Column) -> Option<(Vec<u32>, usize)> {
    let (mut classes, null_class) = match &column.data {
        ColumnData::Text { dictionary, codes } if dictionary.len() <= 4 * codes.len() => {
            (codes.clone(), dictionary.len())
        }
        ColumnData::Array { dictionary, codes } => (codes.clone(), dictionary.count_arrays()),
        ColumnData::Boolean(values) => (values.iter().map(|&value| value.into()).collect(), 2),
        ColumnData::Integer(values) => classify_integers(values)?,
        ColumnData::Decimal { mantissas, .. } => classify_integers(mantissas)?,
        _ => return None,
    };
    for (class, &is_null) in classes.iter_mut().zip(column.nulls.as_deref().unwrap_or_default()) {
        *class = if is_null { null_class as u32 } else { *class };
    }
    Some((classes, null_class + 1))
}

fn classify_integers(values: &[i64]) -> Option<(Vec<u32>, usize)> {
    let (min, max) = values
        .iter()
        .fold((i64::MAX, i64::MIN), |(min, max), &value| (min.min(value), max.max(value)));
    let span = usize::try_from(max.checked_sub(min)?).ok().filter(|&span| span < values.len())?;
    Some((values.iter().map(|&value| (value - min) as u32).collect(), span + 1))
}

/// Evaluates the first row of each class. Unused dictionary entries therefore raise no error.
fn apply_to_classes(
    call: &Call<'_>,
    inputs: &[Datum],
    mut classes: Vec<u32>,
    class_count: usize,
) -> Result<Column> {
    let mut result_indexes = vec![NULL_INDEX; class_count];
    let mut first_rows = Vec::new();
    for (row, class) in classes.iter_mut().enumerate() {
        let result_index = &mut result_indexes[*class as usize];
        if *result_index == NULL_INDEX {
            *result_index = first_rows.len() as u32;
            first_rows.push(row);
        }
        *class = *result_index;
    }
    Ok(apply_to_rows(call, inputs, first_rows.into_iter())?.take(&classes))
}
