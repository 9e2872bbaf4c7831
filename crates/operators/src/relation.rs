//! Materialized rows with the plan's names for their columns.

use cutwise_expression::{ColumnId, Expr, Field, evaluate};
use cutwise_types::{Batch, Result};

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
