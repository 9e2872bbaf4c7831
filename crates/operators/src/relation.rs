//! Materialized rows with the plan's names for their columns.

use std::borrow::Borrow;
use std::ops::ControlFlow;
use std::sync::Arc;

pub(crate) use cutwise_expression::evaluate_all;
use cutwise_expression::{ColumnId, Field};
pub(crate) use cutwise_types::simd::take_indexes;
use cutwise_types::simd::{map_pairs, map_slice, test_any};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

use crate::{LocalContext, MemoryBudget, Reservation};

/// Rows outside the memory. Every read yields them in the same order.
pub trait RowSource: std::any::Any + std::fmt::Debug + Send + Sync {
    fn count_rows(&self) -> usize;

    /// Pushes nonempty batches into `sink` until that returns `Break`.
    fn stream_rows(
        &self,
        context: &LocalContext,
        sink: &mut dyn FnMut(Batch) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>>;
}

/// Cloning shares the columns and the reservation.
#[derive(Clone, Debug, Default)]
pub struct Relation {
    pub fields: Vec<Field>,
    pub batch: Batch,
    /// Covers `batch` until the last clone is dropped.
    pub reservation: Option<Arc<Reservation>>,
    /// Replaces `batch`, which is then empty. Only an entry of [`LocalContext::relations`] has one.
    pub source: Option<Arc<dyn RowSource>>,
}

impl Relation {
    /// Returns a relation that no reservation covers.
    pub fn new(fields: Vec<Field>, batch: Batch) -> Self {
        assert_eq!(fields.len(), batch.columns.len(), "each column needs one field");
        Self { fields, batch, reservation: None, source: None }
    }

    /// Returns a relation whose rows are charged to `memory`.
    pub fn reserve(fields: Vec<Field>, batch: Batch, memory: &MemoryBudget) -> Result<Self> {
        let reservation = Some(Arc::new(memory.reserve(batch.estimate_bytes())?));
        Ok(Self { reservation, ..Self::new(fields, batch) })
    }

    pub fn empty(fields: Vec<Field>) -> Self {
        Self { batch: Batch::empty(fields.len()), fields, ..Self::default() }
    }

    pub fn row_count(&self) -> usize {
        self.source.as_ref().map_or(self.batch.row_count, |source| source.count_rows())
    }

    pub fn get_column_ids(&self) -> Vec<ColumnId> {
        get_column_ids(&self.fields)
    }
}

pub(crate) fn get_column_ids(fields: &[Field]) -> Vec<ColumnId> {
    fields.iter().map(|field| field.id).collect()
}

/// Returns the end of each run of equal `values`, or `None` if the runs are short.
pub(crate) fn find_long_runs<T: Copy + PartialEq>(values: &[T]) -> Option<Vec<u32>> {
    const MIN_MEAN_LENGTH: usize = 24;
    const TRIAL_LENGTH: usize = 2 * MIN_MEAN_LENGTH;
    if values.get(..TRIAL_LENGTH)?.chunk_by(T::eq).nth(TRIAL_LENGTH / 4).is_some() {
        return None;
    }
    let mut ends = Vec::new();
    let is_last = map_pairs(values, &values[1..], |value, next| value != next);
    if test_any(&is_last, |is_last| is_last) {
        ends = map_slice(&find_set_indexes(&is_last), |row| row + 1);
    }
    ends.push(values.len() as u32);
    (MIN_MEAN_LENGTH * ends.len() <= values.len()).then_some(ends)
}

pub(crate) fn replace_nulls<T: Copy>(values: &[T], nulls: &[bool], replacement: T) -> Vec<T> {
    map_pairs(values, nulls, move |value, is_null| if is_null { replacement } else { value })
}

/// Returns the rows in which none of `columns` is NULL, or `None` if no column has a NULL mask.
pub(crate) fn find_non_null_rows<C: Borrow<Column>>(columns: &[C]) -> Option<Vec<u32>> {
    let mut masks = columns.iter().filter_map(|column| column.borrow().nulls.as_ref());
    let first = map_slice(masks.next()?, |is_null| !is_null);
    let has_values =
        masks.fold(first, |flags, nulls| map_pairs(&flags, nulls, |flag, is_null| flag & !is_null));
    Some(find_set_indexes(&has_values))
}
