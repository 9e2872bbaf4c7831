//! Grouped counts: the rows, which all counts with one filter share, less those with a NULL.

use cutwise_types::simd::map_slice;
use cutwise_types::{Column, ColumnData, DataType};

use super::row_mask::merge_masks;
use super::words::{Adder, WordTable};

pub(super) struct Counter {
    row_word: usize,
    null_word: Option<usize>,
}

impl Counter {
    pub fn new(row_word: usize) -> Self {
        Self { row_word, null_word: None }
    }

    /// Counters that share their rows have the same `is_skipped`.
    pub fn add_rows(&self, adder: &mut Adder<'_>, is_skipped: Option<&[bool]>) {
        if !adder.has_term(self.row_word) {
            adder.count_rows(self.row_word, is_skipped);
        }
    }

    /// Subtracts each row that `nulls` marks, unless it `is_skipped`.
    pub fn add_nulls(
        &mut self,
        adder: &mut Adder<'_>,
        nulls: &[bool],
        is_skipped: Option<&[bool]>,
    ) {
        let word = *self.null_word.get_or_insert_with(|| adder.table.allocate_word());
        let has_value = map_slice(nulls, |is_null| !is_null);
        adder.count_rows(word, merge_masks(Some(&has_value), is_skipped).as_deref());
    }

    pub fn finish(&self, table: &WordTable, data_type: &DataType) -> Column {
        let list_counts = |word| table.list_totals(word).expect("a count is under 2^61");
        let mut counts = list_counts(self.row_word);
        for (count, null_count) in
            counts.iter_mut().zip(self.null_word.map_or(Vec::new(), list_counts))
        {
            *count -= null_count;
        }
        build_counts(counts, data_type)
    }
}

pub(crate) fn build_counts(counts: Vec<i64>, data_type: &DataType) -> Column {
    match data_type {
        DataType::Numeric(_) => ColumnData::Decimal { scale: 0, mantissas: counts }.into(),
        _ => ColumnData::Integer(counts).into(),
    }
}
