//! Materialized rows with the plan's names for their columns.

use std::borrow::Borrow;

use cutwise_expression::{ColumnId, Expr, Field, evaluate};
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

/// Cloning shares the columns.
#[derive(Clone, Debug, Default)]
pub struct Relation {
    pub fields: Vec<Field>,
    pub batch: Batch,
}

impl Relation {
    pub fn new(fields: Vec<Field>, batch: Batch) -> Self {
        assert_eq!(fields.len(), batch.columns.len(), "each column needs one field");
        Self { fields, batch }
    }

    pub fn empty(fields: Vec<Field>) -> Self {
        Self { batch: Batch::empty(fields.len()), fields }
    }

    pub fn row_count(&self) -> usize {
        self.batch.row_count
    }

    pub fn get_column_ids(&self) -> Vec<ColumnId> {
        get_column_ids(&self.fields)
    }
}

pub(crate) fn get_column_ids(fields: &[Field]) -> Vec<ColumnId> {
    fields.iter().map(|field| field.id).collect()
}

/// Returns one column for each of `exprs`. `columns` names the columns of `batch`.
pub(crate) fn evaluate_all<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    columns: &[ColumnId],
    batch: &Batch,
) -> Result<Batch> {
    let results = exprs.into_iter().map(|expr| evaluate(expr, columns, batch));
    Ok(Batch::new(results.collect::<Result<_>>()?, batch.row_count))
}

pub(crate) fn take_indexes(values: &[u32], indexes: &[u32]) -> Vec<u32> {
    indexes.iter().map(|&index| values[index as usize]).collect()
}

/// Returns the rows in which none of `columns` is NULL, or `None` if no column has a NULL mask.
pub(crate) fn find_non_null_rows<C: Borrow<Column>>(columns: &[C]) -> Option<Vec<u32>> {
    let mut masks = columns.iter().filter_map(|column| column.borrow().nulls.as_ref());
    let first = map_slice(masks.next()?, |is_null| !is_null);
    let has_values =
        masks.fold(first, |flags, nulls| map_pairs(&flags, nulls, |flag, is_null| flag & !is_null));
    Some(find_set_indexes(&has_values))
}
