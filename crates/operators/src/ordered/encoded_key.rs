//! Numbers the keys of an ordered operator, if possible by the [`KeyIds`] that a scan outputs.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::Expr;
use cutwise_types::{Batch, ColumnData};

use super::Source;
use super::distinct_count::estimate_distinct_count;
use crate::LocalContext;
use crate::keys::KeyTable;
use crate::scan::KeyIds;

/// A dictionary of texts is copied when it grows while a batch refers to it.
const MAX_KEY_COUNT: u64 = 1 << 17;
/// The translation of the segments' dictionaries pays from this many rows for each key.
const MIN_ROWS_PER_KEY: u64 = 16;
/// Keys without state are forgotten when a table is this large.
const MIN_CLEARED_KEY_COUNT: usize = 1 << 16;

/// A column of a cursor's rows that has ids instead of values.
#[derive(Clone)]
pub(crate) struct EncodedKey {
    pub index: usize,
    pub ids: KeyIds,
}

impl EncodedKey {
    /// Returns `None` unless ids are faster than the values of `key` in `source`, which reads `input`.
    /// `exprs` are all expressions of the operator, including `key`.
    pub fn new(
        key: &Expr,
        exprs: &[&Expr],
        input: &Plan,
        source: &Source<'_>,
        context: &LocalContext,
    ) -> Option<Self> {
        let index = Self::find_index(key, exprs, input).filter(|_| source.reads_codes)?;
        let key_count = estimate_distinct_count(input, [key], context);
        let is_forced = context.resources.limits.min_ordered_row_count == 0;
        let has_few_keys =
            key_count <= MAX_KEY_COUNT.min(source.summary.row_count / MIN_ROWS_PER_KEY);
        (has_few_keys || is_forced).then_some(())?;
        Some(Self { index, ids: KeyIds::new(key_count.min(MAX_KEY_COUNT) as usize, context)? })
    }

    /// Returns the index of `key` in `input`, if it is a column of integers or texts that no other of
    /// `exprs` reads.
    pub fn find_index(key: &Expr, exprs: &[&Expr], input: &Plan) -> Option<usize> {
        let id =
            key.as_column().filter(|_| key.get_type().is_integer() || key.get_type().is_text())?;
        let reader_count = exprs.iter().filter(|expr| expr.get_columns().contains(&id)).count();
        input.get_column_ids().iter().position(|&other| other == id && reader_count == 1)
    }

    pub fn encode_keys(&self, rows: Batch) -> Batch {
        self.ids.encode_keys(rows, self.index)
    }

    pub fn restore_keys(&self, rows: Batch) -> Batch {
        self.ids.restore_keys(rows, self.index)
    }
}

/// Gives each key an index into the arrays of an operator's state.
pub(crate) enum KeyIndexes {
    /// The only key column has ids, which are the indexes. Some belong to keys without a row.
    Ids(KeyIds),
    Table(KeyTable),
}

impl KeyIndexes {
    /// `encoded_key` is one of the `column_count` columns.
    pub fn new(column_count: usize, encoded_key: Option<&EncodedKey>) -> Self {
        match encoded_key.filter(|_| column_count == 1) {
            Some(key) => Self::Ids(key.ids.clone()),
            None => Self::Table(KeyTable::new(column_count)),
        }
    }

    /// For ids, the count grows whenever a cursor reads rows.
    pub fn key_count(&self) -> usize {
        match self {
            Self::Ids(ids) => ids.count_ids(),
            Self::Table(table) => table.key_count(),
        }
    }

    /// Ids have a reservation of their own.
    pub fn estimate_bytes(&self) -> usize {
        if let Self::Table(table) = self { table.estimate_bytes() } else { 0 }
    }

    pub fn insert_keys(&mut self, keys: &Batch) -> Vec<u32> {
        match self {
            Self::Ids(_) if keys.is_empty() => Vec::new(),
            Self::Ids(ids) => ids.list_ids(keys),
            Self::Table(table) => table.insert_keys(keys),
        }
    }

    /// A key that was not inserted gets `ABSENT`, or an index without state.
    pub fn find_ids(&mut self, keys: &Batch) -> Vec<u32> {
        if let Self::Table(table) = self { table.find_ids(keys) } else { self.insert_keys(keys) }
    }

    /// Returns the key of each index.
    pub fn build_keys(&self) -> Batch {
        if let Self::Table(table) = self {
            return table.build_keys();
        }
        let ids = ColumnData::Integer((0..self.key_count() as i64).collect());
        Batch::new(vec![Arc::new(ids.into())], self.key_count())
    }

    /// Removes all keys and returns true, if they are far more than the `live_count` that have state.
    pub fn clear_if_stale(&mut self, live_count: usize) -> bool {
        let Self::Table(table) = self else { return false };
        let is_stale = table.key_count() > MIN_CLEARED_KEY_COUNT.max(4 * live_count);
        if is_stale {
            table.clear();
        }
        is_stale
    }
}
