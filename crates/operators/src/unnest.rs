//! Expands arrays into rows.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, ColumnData, Result, Value};

use crate::LocalContext;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink, evaluate_in_slices, try_continue};

pub(crate) fn stream_unnest(
    input: Input<'_>,
    arrays: &[(ColumnId, Expr)],
    has_ordinality: bool,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let columns = input.get_column_ids();
    input.stream(context, &[], &mut |chunk| {
        evaluate_in_slices(arrays, &columns, &chunk, context, &mut |chunk, arrays| {
            emit_elements(chunk, &arrays, has_ordinality, context, sink)
        })
    })
}

fn emit_elements(
    chunk: &Batch,
    arrays: &Batch,
    has_ordinality: bool,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let arrays: Vec<Vec<Value>> = arrays.columns.iter().map(|column| column.to_values()).collect();
    let byte_count = arrays.iter().map(|values| estimate_distinct_bytes(values)).sum();
    let _reservation = context.reserve_memory(byte_count)?;
    let mut positions = (0..chunk.row_count).flat_map(|row| {
        let lengths = arrays.iter().map(|values| get_elements(&values[row]).len());
        (0..lengths.max().unwrap_or(0)).map(move |index| (row as u32, index))
    });
    loop {
        let (rows, indexes): (Vec<u32>, Vec<usize>) =
            positions.by_ref().take(CHUNK_ROW_COUNT).unzip();
        if rows.is_empty() {
            return Ok(Flow::Continue(()));
        }
        let mut output = chunk.take(&rows);
        for values in &arrays {
            let get_element = |(&row, &index): (&u32, &usize)| {
                get_elements(&values[row as usize]).get(index).cloned().unwrap_or(Value::Null)
            };
            output.columns.push(Arc::new(rows.iter().zip(&indexes).map(get_element).collect()));
        }
        if has_ordinality {
            let ordinals = indexes.iter().map(|&index| index as i64 + 1).collect();
            output.columns.push(Arc::new(ColumnData::Integer(ordinals).into()));
        }
        context.check_cancellation()?;
        try_continue!(sink(output));
    }
}

/// Counts an array once if consecutive rows share it, as they share a constant.
fn estimate_distinct_bytes(arrays: &[Value]) -> usize {
    let runs = arrays.chunk_by(|left, right| std::ptr::eq(get_elements(left), get_elements(right)));
    runs.map(|run| run[0].estimate_bytes()).sum()
}

/// A NULL array has no elements.
fn get_elements(array: &Value) -> &[Value] {
    array.as_array().unwrap_or_default()
}
