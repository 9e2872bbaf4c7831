//! Assigns consecutive ids to tuples of values. Grouping, joins and duplicate removal all use it.
//!
//! Each column maps its values to ids, and each further column maps the pair of the prefix's id
//! and its own id to an id. So every step is a pass over integers, whatever the column types.
//! Keys with known, narrow ranges are packed into one column first.

mod filter;
mod generic_map;
mod integer_map;
mod packer;
mod pair_map;
mod text_hashes;
mod text_map;
mod value_map;
mod value_set;

use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_types::simd::test_any;
use cutwise_types::{Batch, Column, ColumnData, NULL_INDEX, Result, Value};
pub(crate) use filter::HashFilter;
pub(crate) use packer::KeyPacker;
use pair_map::PairMap;
pub(crate) use value_map::ValueMap;
pub(crate) use value_set::ValueSet;

use crate::{MemoryBudget, Reservation};

/// The id of a key that is not in a table.
pub(crate) const ABSENT: u32 = NULL_INDEX;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    Find,
    Insert,
}

pub(crate) fn contains_absent(ids: &[u32]) -> bool {
    test_any(ids, |id| id == ABSENT)
}

pub(crate) struct KeyTable {
    packer: Option<KeyPacker>,
    columns: Vec<KeyColumn>,
    key_count: usize,
}

#[derive(Default)]
struct KeyColumn {
    values: ValueMap,
    /// Unused for the first column.
    pairs: PairMap,
    /// The preferred representation for each key, once equal values may differ in representation.
    representatives: Option<Vec<Value>>,
}

impl KeyTable {
    pub fn new(column_count: usize) -> Self {
        let columns = (0..column_count).map(|_| KeyColumn::default()).collect();
        Self { packer: None, columns, key_count: 0 }
    }

    /// Each value that is inserted must be in the frame of reference of its column of `sample`.
    pub fn for_ranges(sample: &Batch) -> Self {
        match (sample.columns.len() > 1).then(|| KeyPacker::new(sample)).flatten() {
            None => Self::new(sample.columns.len()),
            packer => Self { packer, ..Self::new(1) },
        }
    }

    pub fn column_count(&self) -> usize {
        self.packer.as_ref().map_or(self.columns.len(), KeyPacker::column_count)
    }

    /// Removes all keys, and keeps the capacity for as many similar ones.
    pub fn clear(&mut self) {
        self.key_count = 0;
        let is_composite = self.columns.len() > 1;
        for column in &mut self.columns {
            // The next keys probably combine the same texts.
            if !(is_composite && column.values.has_one_dictionary()) {
                column.values.clear();
            }
            column.pairs.clear();
            column.representatives = None;
        }
    }

    /// Whether a lookup is one access to an array.
    pub fn is_dense(&self) -> bool {
        matches!(&self.columns[..], [column] if column.values.is_dense())
    }

    pub fn key_count(&self) -> usize {
        self.key_count
    }

    pub fn estimate_bytes(&self) -> usize {
        let estimate_column = |column: &KeyColumn| {
            let representative_bytes = column.representatives.as_deref().map_or(0, size_of_val);
            column.values.estimate_bytes() + column.pairs.estimate_bytes() + representative_bytes
        };
        self.columns.iter().map(estimate_column).sum()
    }

    /// Returns the id of each row of `keys`, or [`ABSENT`].
    pub fn find_ids(&mut self, keys: &Batch) -> Vec<u32> {
        if self.key_count == 0 {
            return vec![ABSENT; keys.row_count];
        }
        let packed = self.packer.as_ref().map(|packer| packer.pack_keys(keys));
        self.map_keys(packed.as_ref().unwrap_or(keys), Access::Find)
    }

    /// Returns the id of each row of `keys`, after adding those that are absent.
    pub fn insert_keys(&mut self, keys: &Batch) -> Vec<u32> {
        if keys.is_empty() {
            return Vec::new();
        }
        let packed = self.packer.as_ref().map(|packer| packer.pack_keys(keys));
        let keys = packed.as_ref().unwrap_or(keys);
        self.prepare_representatives(keys);
        let ids = self.map_keys(keys, Access::Insert);
        self.key_count = match &self.columns[..] {
            [] => 1,
            [column] => column.values.len(),
            [.., last] => last.pairs.len(),
        };
        self.update_representatives(keys, &ids);
        ids
    }

    /// Has the effect of [`Self::insert_keys`] for `keys` that are known to have `ids`.
    pub fn reinsert_keys(&mut self, keys: &Batch, ids: &[u32]) {
        if self.packer.is_none() {
            self.prepare_representatives(keys);
            self.update_representatives(keys, ids);
        }
    }

    fn prepare_representatives(&mut self, keys: &Batch) {
        for (index, column) in keys.columns.iter().enumerate() {
            let state = &self.columns[index];
            if state.representatives.is_none()
                && may_differ_in_representation(&state.values, column)
            {
                self.columns[index].representatives =
                    Some(self.build_keys().columns[index].to_values());
            }
        }
    }

    fn update_representatives(&mut self, keys: &Batch, ids: &[u32]) {
        for (state, column) in self.columns.iter_mut().zip(&keys.columns) {
            let Some(representatives) = &mut state.representatives else { continue };
            representatives.resize(self.key_count, Value::Null);
            for (&id, value) in ids.iter().zip(column.iter()) {
                let current = &mut representatives[id as usize];
                if current.is_null() || compare_representations(&value, current).is_lt() {
                    *current = value;
                }
            }
        }
    }

    /// Returns the keys in the order of their ids.
    pub fn build_keys(&self) -> Batch {
        let mut ids: Vec<u32> = (0..self.key_count as u32).collect();
        let mut columns = Vec::with_capacity(self.columns.len());
        for (index, state) in self.columns.iter().enumerate().rev() {
            let split_pair = |id: &mut u32| {
                let value_id;
                (*id, value_id) = state.pairs.split_id(*id);
                value_id
            };
            let value_ids = if index == 0 {
                std::mem::take(&mut ids)
            } else {
                ids.iter_mut().map(split_pair).collect()
            };
            columns.push(Arc::new(match &state.representatives {
                Some(values) => values.iter().cloned().collect(),
                None => state.values.take_values(&value_ids),
            }));
        }
        if let Some(packer) = &self.packer {
            let ColumnData::Integer(packed) = &columns[0].data else {
                return packer.unpack_keys(&[]);
            };
            return packer.unpack_keys(packed);
        }
        columns.reverse();
        Batch::new(columns, self.key_count)
    }

    fn map_keys(&mut self, keys: &Batch, access: Access) -> Vec<u32> {
        let Some((first, others)) = self.columns.split_first_mut() else {
            return vec![0; keys.row_count];
        };
        let mut ids = first.values.map_values(&keys.columns[0], access);
        let mut prefix_count = first.values.len();
        for (state, column) in others.iter_mut().zip(&keys.columns[1..]) {
            let value_ids = state.values.map_values(column, access);
            ids = state.pairs.map_pairs(&ids, prefix_count, &value_ids, access);
            prefix_count = state.pairs.len();
        }
        ids
    }
}

/// Whether `values` could return another representation than a row of `column` has.
fn may_differ_in_representation(values: &ValueMap, column: &Column) -> bool {
    match &column.data {
        ColumnData::Boolean(_) | ColumnData::Integer(_) | ColumnData::Text { .. } => false,
        ColumnData::Float(floats) => test_any(floats, is_negative_zero),
        ColumnData::Decimal { scale, .. } => !values.accepts_scale(*scale),
        ColumnData::Interval { .. } | ColumnData::Array { .. } | ColumnData::FloatTerms(_) => true,
        ColumnData::Generic(values) => values.iter().any(|value| match value {
            Value::Float(float) => is_negative_zero(*float),
            _ => matches!(value, Value::Numeric(_) | Value::Interval(_) | Value::Array(_)),
        }),
    }
}

fn is_negative_zero(float: f64) -> bool {
    float.to_bits() == (-0f64).to_bits()
}

/// Orders values that are equal in SQL, such as 1.0 and 1.00. The least one represents them all in
/// a result, so that the result does not depend on the order of the rows.
pub(crate) fn compare_representations(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::Float(left), Value::Float(right)) => {
            is_negative_zero(*left).cmp(&is_negative_zero(*right))
        }
        (Value::Numeric(left), Value::Numeric(right)) => left.scale.cmp(&right.scale),
        (Value::Interval(left), Value::Interval(right)) => {
            (right.months, right.days).cmp(&(left.months, left.days))
        }
        (Value::Array(left), Value::Array(right)) => (left.iter().zip(right.iter()))
            .map(|(left, right)| compare_representations(left, right))
            .fold(Ordering::Equal, Ordering::then),
        _ => Ordering::Equal,
    }
}

/// A set of rows under `IS NOT DISTINCT FROM`.
pub struct RowSet {
    rows: KeyTable,
    reservation: Reservation,
}

impl RowSet {
    pub fn new(column_count: usize, memory: &MemoryBudget) -> Self {
        Self { rows: KeyTable::new(column_count), reservation: memory.create_reservation() }
    }

    /// Adds the rows of `batch`, and returns those that were absent, once each.
    pub fn insert_rows(&mut self, batch: &Batch) -> Result<Batch> {
        self.reservation.resize(2 * (self.rows.estimate_bytes() + batch.estimate_bytes()))?;
        let mut distinct_rows = KeyTable::new(self.rows.columns.len());
        distinct_rows.insert_keys(batch);
        let candidates = distinct_rows.build_keys();
        let old_count = self.rows.key_count() as u32;
        let ids = self.rows.insert_keys(&candidates);
        Ok(candidates.filter(&ids.iter().map(|&id| id >= old_count).collect::<Vec<_>>()))
    }
}
