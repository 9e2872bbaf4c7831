//! Gives the texts of many batches one dictionary, so that batches are concatenated without hashing.

use std::sync::Arc;

use cutwise_types::{Column, ColumnData, Text};

use crate::keys::{Access, ValueMap};

/// A dictionary that is in use is copied when it grows, so the texts must soon start to repeat.
const MAX_TEXT_COUNT: usize = 1 << 17;
const MAX_COPIED_ENTRIES_PER_ROW: usize = 16;

#[derive(Default)]
pub(crate) struct TextInterner {
    texts: ValueMap,
    row_count: usize,
    copied_entry_count: usize,
    is_full: bool,
}

impl TextInterner {
    /// Returns the codes of `column`. Returns `None` if it has no dictionary, and from then on once
    /// the texts are too many.
    pub fn intern_texts(&mut self, column: &Column) -> Option<Vec<u32>> {
        if self.is_full || !matches!(column.data, ColumnData::Text { .. }) {
            return None;
        }
        let old_count = self.texts.len();
        let codes = self.texts.map_values(column, Access::Insert);
        self.row_count += codes.len();
        self.copied_entry_count += if self.texts.len() > old_count { old_count } else { 0 };
        self.is_full = self.texts.len() > MAX_TEXT_COUNT
            || self.copied_entry_count > MAX_COPIED_ENTRIES_PER_ROW * self.row_count;
        Some(codes)
    }

    /// Returns a dictionary for all codes so far, or `None` if there is no text.
    pub fn get_dictionary(&self) -> Option<Arc<Vec<Text>>> {
        match self.texts.take_values(&[]).data {
            ColumnData::Text { dictionary, .. } => Some(dictionary),
            _ => None,
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.texts.estimate_bytes()
    }
}
