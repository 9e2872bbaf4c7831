//! Decides which key of an ordered operator is read as [`KeyIds`].

use cutwise_algebra::Plan;
use cutwise_expression::Expr;
use cutwise_types::Batch;

use super::Source;
use super::distinct_count::estimate_distinct_count;
use crate::LocalContext;
use crate::scan::KeyIds;

/// A dictionary of texts is copied when it grows while a batch refers to it.
const MAX_KEY_COUNT: u64 = 1 << 17;
/// The translation of the segments' dictionaries pays from this many rows for each key.
const MIN_ROWS_PER_KEY: u64 = 16;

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
