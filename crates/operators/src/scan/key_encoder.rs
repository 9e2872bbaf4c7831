//! Gives an aggregate or a message pass the id of each row's key instead of its values.
//!
//! In a segment with a dictionary, each entry is looked up once, and each row reads an array.

use std::sync::Arc;

use cutwise_expression::ColumnId;
use cutwise_types::simd::{gather_clamped, map_slice};
use cutwise_types::{Batch, Column, ColumnData};

use super::dense_key::DenseKey;
use crate::keys::{ABSENT, Access, ValueMap};
use crate::relation::replace_nulls;

/// Encoder `i` of a scan outputs the column with this id plus `i`.
pub(super) const FIRST_ENCODED_COLUMN: u32 = 1 << 31;
/// The memory for a key with its translations.
pub(super) const KEY_BYTES: usize = 128;

#[derive(Clone)]
pub(super) enum StoredKey {
    /// A column of integers or texts, which the scan encodes.
    Single(ColumnId),
    Composite(DenseKey),
}

pub(super) struct KeyEncoder {
    key: StoredKey,
    /// With [`Access::Insert`], it also gets the keys of rows that are not selected.
    values: ValueMap,
    access: Access,
    /// With [`Access::Find`]: the value to output instead of each id, and a last [`ABSENT`].
    outputs: Vec<u32>,
}

impl KeyEncoder {
    pub fn for_groups(key: StoredKey) -> Self {
        Self { key, values: ValueMap::default(), access: Access::Insert, outputs: Vec::new() }
    }

    /// Maps each row of `message_keys` to its entry of `outputs`, and any other key or NULL to
    /// [`ABSENT`]. Returns `None` if a key repeats.
    pub fn for_message(key: StoredKey, message_keys: &Batch, outputs: Vec<u32>) -> Option<Self> {
        let mut encoder = Self { access: Access::Find, ..Self::for_groups(key) };
        let ids = match &encoder.key {
            StoredKey::Single(_) => {
                encoder.values.map_values(&message_keys.columns[0], Access::Insert)
            }
            StoredKey::Composite(key) => key.compute_ids(&message_keys.columns, false),
        };
        encoder.outputs = vec![ABSENT; encoder.count_ids() + 1];
        let mut entries = ids.into_iter().zip(outputs).filter(|&(id, _)| id != ABSENT);
        entries
            .all(|(id, output)| {
                std::mem::replace(&mut encoder.outputs[id as usize], output) == ABSENT
            })
            .then_some(encoder)
    }

    /// Returns the stored column that the scan encodes, if there is one.
    pub fn get_encoded_column(&self) -> Option<ColumnId> {
        if let StoredKey::Single(column) = self.key { Some(column) } else { None }
    }

    pub fn set_encoded_column(&mut self, column: ColumnId) {
        self.key = StoredKey::Single(column);
    }

    /// Returns the columns to scan for [`Self::list_ids`], if this is the scan's encoder `index`.
    pub fn list_scanned_columns(&self, index: u32) -> Vec<ColumnId> {
        match &self.key {
            StoredKey::Single(_) => vec![ColumnId(FIRST_ENCODED_COLUMN + index)],
            StoredKey::Composite(key) => key.list_columns(),
        }
    }

    pub fn count_ids(&self) -> usize {
        match &self.key {
            StoredKey::Single(_) => self.values.len(),
            StoredKey::Composite(key) => key.count_ids(),
        }
    }

    pub fn build_keys(&self, ids: &[u32]) -> Vec<Arc<Column>> {
        match &self.key {
            StoredKey::Single(_) => vec![Arc::new(self.values.take_values(ids))],
            StoredKey::Composite(key) => key.build_columns(ids),
        }
    }

    pub fn map_values(&mut self, values: &Column) -> Vec<u32> {
        let ids = self.values.map_values(values, self.access);
        self.select_outputs(ids)
    }

    pub fn encode_column(&mut self, values: &Column) -> Column {
        let ids = map_slice(&self.map_values(values), i64::from);
        Column { data: ColumnData::Integer(ids), nulls: values.nulls.clone() }
    }

    /// The inverse of [`Self::encode_column`], for an encoder of groups.
    pub fn decode_column(&self, ids: &Column) -> Column {
        let ColumnData::Integer(values) = &ids.data else { return Column::nulls(ids.len()) };
        let indexes = map_slice(values, |id| id as u32);
        let Some(nulls) = &ids.nulls else { return self.values.take_values(&indexes) };
        let Some(first_row) = nulls.iter().position(|is_null| !is_null) else {
            return Column::nulls(ids.len());
        };
        let values = self.values.take_values(&replace_nulls(&indexes, nulls, indexes[first_row]));
        Column { nulls: Some(nulls.clone()), ..values }
    }

    /// `columns` starts with those of [`Self::list_scanned_columns`].
    pub fn list_ids(&mut self, columns: &[Arc<Column>]) -> Vec<u32> {
        if let StoredKey::Composite(key) = &self.key {
            return self.select_outputs(key.compute_ids(columns, self.access == Access::Insert));
        }
        let ColumnData::Integer(ids) = &columns[0].data else { unreachable!("ids are integers") };
        let ids = map_slice(ids, |id| id as u32);
        let Some(nulls) = &columns[0].nulls else { return ids };
        let null_id = match self.access {
            Access::Find => ABSENT,
            Access::Insert => self.map_values(&Column::nulls(1))[0],
        };
        replace_nulls(&ids, nulls, null_id)
    }

    fn select_outputs(&self, ids: Vec<u32>) -> Vec<u32> {
        match self.access {
            Access::Find => gather_clamped(&self.outputs, &ids, |id| id as usize),
            Access::Insert => ids,
        }
    }
}
