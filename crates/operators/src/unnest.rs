//! Expands arrays into rows.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{ColumnData, Result, Value};

use crate::LocalContext;
use crate::relation::evaluate_all;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink, try_continue};

pub(crate) fn stream_unnest(
    input: Input<'_>,
    arrays: &[(ColumnId, Expr)],
    has_ordinality: bool,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let columns = input.get_column_ids();
    input.stream(context, &[], &mut |chunk| {
        let arrays = evaluate_all(arrays.iter().map(|(_, expr)| expr), &columns, &chunk)?;
        let arrays: Vec<Vec<Value>> =
            arrays.columns.iter().map(|column| column.to_values()).collect();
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
    })
}

/// A NULL array has no elements.
fn get_elements(array: &Value) -> &[Value] {
    array.as_array().unwrap_or_default()
}
