//! Columns of equal length.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Column, ColumnData, Error, Result, Value, find_set_indexes};

/// A batch may have rows and no columns, as the input of `count(*)` does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub columns: Vec<Arc<Column>>,
    pub row_count: usize,
}

impl Batch {
    pub fn new(columns: Vec<Arc<Column>>, row_count: usize) -> Self {
        assert!(
            columns.iter().all(|column| column.len() == row_count),
            "a column's length differs from row_count {row_count}"
        );
        Self { columns, row_count }
    }

    pub fn empty(column_count: usize) -> Self {
        let column = Arc::new(Column::nulls(0));
        Self { columns: vec![column; column_count], row_count: 0 }
    }

    /// Each of `rows` has `column_count` values.
    pub fn from_rows<R: AsRef<[Value]>>(column_count: usize, rows: &[R]) -> Self {
        let build_column =
            |index| rows.iter().map(|row| Value::clone(&row.as_ref()[index])).collect();
        let columns = (0..column_count).map(|index| Arc::new(build_column(index))).collect();
        Self { columns, row_count: rows.len() }
    }

    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    pub fn get_row(&self, row: usize) -> Vec<Value> {
        self.columns.iter().map(|column| column.get_value(row)).collect()
    }

    pub fn to_rows(&self) -> Vec<Vec<Value>> {
        (0..self.row_count).map(|row| self.get_row(row)).collect()
    }

    pub fn select_columns(&self, column_indexes: &[usize]) -> Self {
        let columns = column_indexes.iter().map(|&index| self.columns[index].clone()).collect();
        Self { columns, row_count: self.row_count }
    }

    pub fn take(&self, indexes: &[u32]) -> Self {
        self.map_columns(indexes.len(), |column| column.take(indexes))
    }

    /// See [`Column::take_or_null`].
    pub fn take_or_null(&self, indexes: &[u32]) -> Self {
        self.map_columns(indexes.len(), |column| column.take_or_null(indexes))
    }

    pub fn filter(&self, mask: &[bool]) -> Self {
        let indexes = find_set_indexes(mask);
        if indexes.len() == self.row_count { self.clone() } else { self.take(&indexes) }
    }

    pub fn slice(&self, range: Range<usize>) -> Self {
        if range == (0..self.row_count) {
            return self.clone();
        }
        self.map_columns(range.len(), |column| column.slice(range.clone()))
    }

    /// Each of `batches` has either no rows or `column_count` columns.
    pub fn concatenate<B: Borrow<Self>>(column_count: usize, batches: &[B]) -> Self {
        let batches: Vec<&Self> =
            batches.iter().map(Borrow::borrow).filter(|batch| !batch.is_empty()).collect();
        if let [batch] = batches[..] {
            return batch.clone();
        }
        let concatenate_column = |index: usize| {
            let parts: Vec<&Column> = batches.iter().map(|batch| &*batch.columns[index]).collect();
            Arc::new(Column::concatenate(&parts))
        };
        Self {
            columns: (0..column_count).map(concatenate_column).collect(),
            row_count: batches.iter().map(|batch| batch.row_count).sum(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.estimate_bytes()).sum()
    }

    /// See [`Column::count_referenced_bytes`].
    pub fn count_referenced_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.count_referenced_bytes()).sum()
    }

    /// Checks the invariants of a deserialized batch, so that no kernel panics on it.
    pub fn validate(&self) -> Result<()> {
        match self.columns.iter().position(|column| !is_valid_column(column, self.row_count)) {
            None => Ok(()),
            Some(index) => Err(Error::corrupted(format!(
                "column {index} of a batch of {} rows is malformed",
                self.row_count
            ))),
        }
    }

    fn map_columns(&self, row_count: usize, map: impl Fn(&Column) -> Column) -> Self {
        Self {
            columns: self.columns.iter().map(|column| Arc::new(map(column))).collect(),
            row_count,
        }
    }
}

fn is_valid_column(column: &Column, row_count: usize) -> bool {
    column.len() == row_count
        && column.nulls.as_ref().is_none_or(|nulls| nulls.len() == row_count)
        && match &column.data {
            ColumnData::Text { dictionary, codes } => {
                codes.iter().all(|&code| (code as usize) < dictionary.len())
            }
            ColumnData::Array { dictionary, codes } => {
                dictionary.is_valid(codes)
                    && is_valid_column(&dictionary.elements, dictionary.elements.len())
            }
            ColumnData::Generic(values) => values
                .iter()
                .enumerate()
                .all(|(row, value)| !value.is_null() || column.is_null(row)),
            ColumnData::FloatTerms(terms) => {
                !terms.is_empty() && terms.iter().all(|term| term.len() == row_count)
            }
            _ => true,
        }
}
