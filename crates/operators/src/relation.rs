//! Materialized rows with the plan's names for their columns.

use cutwise_expression::{ColumnId, Field};
use cutwise_types::Batch;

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
