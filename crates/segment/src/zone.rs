//! Zone maps: the value range and NULL count of consecutive rows of a column.

use std::cmp::{max_by, min_by};

use cutwise_types::simd::{find_min_max, fold_slice, test_any};
use cutwise_types::{Column, ColumnData, Numeric, Value};
use serde::{Deserialize, Serialize};

/// Larger bounds are not kept, so that zone maps stay small.
const MAX_BOUND_BYTES: usize = 160;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    pub row_count: u64,
    pub null_count: u64,
    /// The least and greatest non-NULL value in SQL order. `None` if all rows are NULL or the
    /// range is unknown.
    pub range: Option<(Value, Value)>,
}

impl Zone {
    pub fn from_nulls(row_count: usize) -> Self {
        Self { row_count: row_count as u64, null_count: row_count as u64, range: None }
    }

    pub fn from_column(column: &Column) -> Self {
        let range = find_range(column)
            .filter(|(min, max)| min.estimate_bytes().max(max.estimate_bytes()) <= MAX_BOUND_BYTES);
        Self { row_count: column.len() as u64, null_count: column.count_nulls() as u64, range }
    }

    pub fn is_all_null(&self) -> bool {
        self.null_count == self.row_count
    }

    pub fn merge(&mut self, other: &Self) {
        if self.is_all_null() {
            self.range.clone_from(&other.range);
        } else if !other.is_all_null() {
            self.range = self.range.take().zip(other.range.clone()).map(|(left, right)| {
                (min_by(left.0, right.0, Value::compare), max_by(left.1, right.1, Value::compare))
            });
        }
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.null_count = self.null_count.saturating_add(other.null_count);
    }
}

fn find_range(column: &Column) -> Option<(Value, Value)> {
    match (&column.data, &column.nulls) {
        (ColumnData::Integer(values), None) => {
            find_min_max(values).map(|(min, max)| (Value::Integer(min), Value::Integer(max)))
        }
        (ColumnData::Decimal { scale, mantissas }, None) => {
            let to_value = |mantissa| Value::Numeric(Numeric::new(mantissa, *scale));
            find_min_max(mantissas).map(|(min, max)| (to_value(min), to_value(max)))
        }
        (ColumnData::Float(values), None) if !test_any(values, f64::is_nan) => {
            let widen = |(min, max): (f64, f64), value| (min.min(value), max.max(value));
            let (min, max) = fold_slice(values, (*values.first()?, values[0]), widen);
            Some((Value::Float(min), Value::Float(max)))
        }
        _ => {
            let rows = (0..column.len()).filter(|&row| !column.is_null(row));
            let compare = |left: &usize, right: &usize| column.compare_at(*left, column, *right);
            let (min_row, max_row) = (rows.clone().min_by(compare)?, rows.max_by(compare)?);
            Some((column.get_value(min_row), column.get_value(max_row)))
        }
    }
}
