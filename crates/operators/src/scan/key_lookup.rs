//! Narrows the scan of a segment to the blocks that its key indexes or dictionaries allow.
//!
//! The keys come from `=` and `IN` with literals, and from the build sides of joins.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_segment::{KeyHashes, Segment};
use cutwise_types::{Column, ColumnData, Result, Value, combine_hashes, hash_column};

use super::pruning::is_excluded_by_dictionary;
use crate::runtime_filter::{RuntimeFilter, find_source_column};

/// Looking up one key takes as long as scanning this many rows of packed integers.
const PACKED_ROWS_PER_LOOKUP: usize = 256;
/// The same for the other column formats.
const UNPACKED_ROWS_PER_LOOKUP: usize = 8;
/// No index is requested for keys that occur in more than one of this many blocks.
const MIN_BLOCKS_PER_MATCH: usize = 4;

pub(super) struct KeyLookup<'a> {
    segment: &'a Segment,
    conjuncts: &'a [&'a Expr],
    /// For some columns, a superset of the values that the selected rows have.
    values: BTreeMap<usize, Arc<Column>>,
    has_used_index: bool,
}

impl<'a> KeyLookup<'a> {
    pub fn new(segment: &'a Segment, conjuncts: &'a [&'a Expr], filters: &[RuntimeFilter]) -> Self {
        let literals = conjuncts.iter().filter_map(|conjunct| {
            let mut values = Vec::new();
            let column = collect_literals(conjunct, &mut values)?;
            Some((column, Arc::new(Column::from_values(values))))
        });
        let join_keys =
            filters.iter().filter_map(|filter| Some((filter.column, filter.get_keys()?.clone())));
        let mut sets: Vec<_> = literals
            .chain(join_keys)
            .map(|(id, values)| (id.0 as usize, values))
            .filter(|(column, values)| has_comparable_hashes(segment, *column, values))
            .collect();
        // The smallest set of a column replaces the others.
        sets.sort_by_key(|(_, values)| std::cmp::Reverse(values.len()));
        Self { segment, conjuncts, values: sets.into_iter().collect(), has_used_index: false }
    }

    /// Returns the column by which the segment may locate the selected rows, and its values.
    pub fn find_located_values(&self) -> Option<(ColumnId, &Column)> {
        let mut sets = self.values.iter();
        let (&column, values) =
            sets.find(|(column, values)| self.segment.can_locate(**column, values.len()))?;
        Some((ColumnId(column as u32), values))
    }

    /// Returns, in ascending order, a superset of the blocks that have a selected row.
    pub fn list_blocks(&mut self) -> Vec<usize> {
        let indexes = self.segment.list_indexed_columns();
        let usable = indexes.iter().filter(|columns| self.is_cheaper_than_scan(columns));
        let lists = usable.filter_map(|columns| {
            let hashes = LazyCell::new(|| self.hash_keys(columns));
            self.segment.find_key_blocks(columns, || &hashes)
        });
        let shortest = lists.min_by_key(Vec::len);
        self.has_used_index = shortest.is_some();
        let is_excluded = |conjunct: &&Expr| is_excluded_by_dictionary(conjunct, self.segment);
        match shortest {
            Some(blocks) => blocks,
            None if self.conjuncts.iter().any(is_excluded) => Vec::new(),
            None => (0..self.segment.block_count()).collect(),
        }
    }

    /// Charges the scan of `blocks` to the index that would have narrowed it most.
    pub fn record_scan(&self, blocks: &[usize]) -> Result<()> {
        if self.has_used_index || blocks.is_empty() {
            return Ok(());
        }
        let Some(columns) = self.choose_columns() else { return Ok(()) };
        let hashes = LazyCell::new(|| self.hash_keys(&columns));
        self.segment.record_key_scan(&columns, blocks, || &hashes)
    }

    /// Adds columns, those with the most distinct values first, until one key is in few blocks.
    fn choose_columns(&self) -> Option<Vec<usize>> {
        let estimate_column =
            |&column: &usize| Some((self.segment.get_sketch(column)?.estimate_count(), column));
        let usable = self.values.keys().filter(|&&column| self.is_cheaper_than_scan(&[column]));
        let mut candidates: Vec<_> = usable.filter_map(estimate_column).collect();
        candidates.sort_unstable();
        let max_rows_per_key = (self.segment.block_count() / MIN_BLOCKS_PER_MATCH).max(2);
        let (mut columns, mut key_count) = (Vec::new(), 1u64);
        while columns.is_empty() || key_count < (self.segment.row_count() / max_rows_per_key) as u64
        {
            let (distinct_count, column) = candidates.pop()?;
            key_count = key_count.saturating_mul(distinct_count);
            columns.push(column);
        }
        columns.sort_unstable();
        self.is_cheaper_than_scan(&columns).then_some(columns)
    }

    /// Whether all `columns` have sets of values, with few enough combinations.
    fn is_cheaper_than_scan(&self, columns: &[usize]) -> bool {
        let is_packed = self.segment.are_columns_packed(columns);
        let rows_per_lookup =
            if is_packed { PACKED_ROWS_PER_LOOKUP } else { UNPACKED_ROWS_PER_LOOKUP };
        let multiply =
            |cost: usize, column| cost.checked_mul(self.values.get(column)?.len().max(1));
        let cost = columns.iter().try_fold(rows_per_lookup, multiply);
        cost.is_some_and(|cost| cost <= self.segment.row_count())
    }

    /// Hashes every combination of the non-NULL values of `columns`.
    fn hash_keys(&self, columns: &[usize]) -> KeyHashes {
        let extend_prefixes = |prefixes: Vec<u64>, hashes: Vec<u64>| {
            let extend = |prefix| hashes.iter().map(move |&hash| combine_hashes(prefix, hash));
            prefixes.into_iter().flat_map(extend).collect()
        };
        let hashes = columns.iter().map(|column| {
            let values = &self.values[column];
            let hashes = hash_column(values).into_iter().enumerate();
            hashes.filter(|&(row, _)| !values.is_null(row)).map(|(_, hash)| hash).collect()
        });
        KeyHashes::new(hashes.reduce(extend_prefixes).unwrap_or_default())
    }
}

/// Returns the column that `predicate` requires to equal a literal, and appends those to `values`.
fn collect_literals(predicate: &Expr, values: &mut Vec<Value>) -> Option<ColumnId> {
    let (operand, items) = match predicate.as_call()? {
        (Function::Or, [first, others @ ..]) => {
            let column = collect_literals(first, values)?;
            let has_column = |other| collect_literals(other, values) == Some(column);
            return others.iter().all(has_column).then_some(column);
        }
        (Function::Equal, [item @ Expr::Literal { .. }, operand]) => {
            (operand, std::slice::from_ref(item))
        }
        (Function::Equal | Function::InList, [operand, items @ ..]) => (operand, items),
        _ => return None,
    };
    let column = find_source_column(operand)?;
    for item in items {
        values.push(item.as_literal()?.clone());
    }
    Some(column)
}

/// Whether `values` have the representation of the stored column. Only then do equal values have
/// equal hashes.
fn has_comparable_hashes(segment: &Segment, column: usize, values: &Column) -> bool {
    let Some(zone) = segment.get_zone(column) else { return false };
    let is_comparable = |value: Value| match (&value, &zone.range) {
        (Value::Array(_), _) => false,
        (_, Some((min, _))) => discriminant(min) == discriminant(&value),
        (_, None) => matches!(value, Value::Text(_)),
    };
    let checked_count =
        if matches!(values.data, ColumnData::Generic(_)) { values.len() } else { 1 };
    values.len() <= segment.row_count()
        && values.iter().filter(|value| !value.is_null()).take(checked_count).all(is_comparable)
}
