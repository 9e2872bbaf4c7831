//! Dense ids in place of a key column's values, for an operator that reads its input in time order.
//!
//! A scan translates each dictionary once, so no row's key is expanded, hashed or interned on its way
//! through the merges. The operator treats the ids as its key, and restores the values in its output.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, Column, ColumnData, DataType};

use super::key_encoder::{FIRST_ENCODED_COLUMN, KEY_BYTES, KeyEncoder, StoredKey};
use crate::{LocalContext, Reservation};

/// Clones assign the same ids.
#[derive(Clone)]
pub(crate) struct KeyIds(Rc<(RefCell<KeyEncoder>, Reservation)>);

impl KeyIds {
    /// Returns `None` if there is no memory for `key_count` keys.
    pub fn new(key_count: usize, context: &LocalContext) -> Option<Self> {
        let mut reservation = context.resources.memory.create_reservation();
        let encoder = KeyEncoder::for_groups(StoredKey::Single(ColumnId(0)));
        (context.try_resize_table(&mut reservation, KEY_BYTES * key_count))
            .then(|| Self(Rc::new((RefCell::new(encoder), reservation))))
    }

    /// Returns the encoders of a scan whose stored `column` has the key.
    pub(super) fn prepare_scan(&self, column: ColumnId) -> &[RefCell<KeyEncoder>] {
        self.0.0.borrow_mut().set_encoded_column(column);
        std::slice::from_ref(&self.0.0)
    }

    /// Replaces the values in column `index` by their ids.
    pub fn encode_keys(&self, mut rows: Batch, index: usize) -> Batch {
        rows.columns[index] = Arc::new(self.0.0.borrow_mut().encode_column(&rows.columns[index]));
        rows
    }

    /// The column in which a scan outputs the ids.
    pub(super) fn create_scanned_column() -> Expr {
        Expr::column(ColumnId(FIRST_ENCODED_COLUMN), DataType::BigInt)
    }

    pub(super) fn map_values(&self, values: &Column) -> Vec<u32> {
        self.0.0.borrow_mut().map_values(values)
    }

    pub fn count_ids(&self) -> usize {
        self.0.0.borrow().count_ids()
    }

    /// Returns the ids in the only column of `keys`, where NULL also gets one.
    pub fn list_ids(&self, keys: &Batch) -> Vec<u32> {
        let mut encoder = self.0.0.borrow_mut();
        match keys.columns[0].data {
            ColumnData::Integer(_) => encoder.list_ids(&keys.columns),
            // Only NULLs lose that representation.
            _ => encoder.map_values(&keys.columns[0]),
        }
    }

    /// The inverse of [`Self::encode_keys`].
    pub fn restore_keys(&self, mut rows: Batch, index: usize) -> Batch {
        rows.columns[index] = Arc::new(self.0.0.borrow().decode_column(&rows.columns[index]));
        rows
    }
}
