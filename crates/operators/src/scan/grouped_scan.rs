//! Groups a scan by the dictionary codes of its integer keys.
//!
//! The scan translates each dictionary once, and outputs dense ids that an aggregate looks up in an
//! array. So no row's key is expanded or hashed. The keys of the groups are restored at the end.

use std::cell::RefCell;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{BLOCK_ROW_COUNT, DistinctSketch, Part};
use cutwise_types::{Batch, DataType, Result};

use super::key_encoder::{KEY_BYTES, KeyEncoder, StoredKey};
use super::list_columns;
use super::part_scanner::{PartScan, ScanState, get_segment};
use super::text_chains::TextChains;
use crate::Reservation;
use crate::aggregate::Aggregation;
use crate::stream::{Flow, Sink};

/// Translating a dictionary pays if the scan reads this many rows for each entry.
const MIN_ROWS_PER_ENTRY: usize = 8;

pub(super) struct GroupedScan<'a> {
    scan: &'a PartScan<'a>,
    parts: Vec<&'a Part>,
    /// Has ids in place of the encoded keys.
    pub aggregation: Aggregation,
    /// The columns of the scanned chunks.
    pub columns: Vec<ColumnId>,
    encoders: Vec<RefCell<KeyEncoder>>,
    /// The index of each encoder's key.
    key_indexes: Vec<usize>,
    chains: TextChains,
    _reservation: Reservation,
}

impl<'a> GroupedScan<'a> {
    /// Ignores the columns of `scan`.
    pub fn new(scan: &'a PartScan<'a>, aggregation: &Aggregation, parts: Vec<&'a Part>) -> Self {
        let (context, mut aggregation) = (scan.context, aggregation.clone());
        let mut reservation = context.resources.memory.create_reservation();
        let (mut encoders, mut key_indexes) = (Vec::new(), Vec::new());
        for (index, key) in aggregation.keys.iter_mut().enumerate() {
            let byte_count = reservation.get_byte_count();
            if let Some(column) = key.as_column().filter(|_| key.get_type().is_integer())
                && let Some(key_count) = estimate_encoded_keys(scan, column, &parts)
                && context.try_resize_table(&mut reservation, byte_count + KEY_BYTES * key_count)
            {
                let encoder = KeyEncoder::for_groups(StoredKey::Single(column));
                *key = Expr::column(
                    encoder.list_scanned_columns(encoders.len() as u32)[0],
                    DataType::BigInt,
                );
                encoders.push(RefCell::new(encoder));
                key_indexes.push(index);
            }
        }
        let segments = Vec::from_iter(parts.iter().filter_map(|part| get_segment(part)));
        let mut chains = TextChains::default();
        aggregation.keys.iter_mut().for_each(|key| chains.extract_chains(key, false, &segments));
        for call in &mut aggregation.calls {
            let is_conditional = call.filter.is_some();
            call.list_expressions_mut()
                .for_each(|expr| chains.extract_chains(expr, is_conditional, &segments));
        }
        let columns = list_columns(aggregation.list_expressions());
        Self {
            scan,
            parts,
            aggregation,
            columns,
            encoders,
            key_indexes,
            chains,
            _reservation: reservation,
        }
    }

    pub fn stream_rows(&self, sink: &mut Sink<'_>) -> Result<Flow> {
        let scan = PartScan { columns: &self.columns, ..*self.scan };
        let mut state = ScanState::new(&self.encoders);
        state.chains = self.chains.clone();
        scan.stream_with_state(self.parts.iter().copied(), &mut state, sink)
    }

    /// `groups` is an output of `self.aggregation`.
    pub fn restore_keys(&self, mut groups: Batch) -> Batch {
        for (encoder, &index) in self.encoders.iter().zip(&self.key_indexes) {
            groups.columns[index] =
                Arc::new(encoder.borrow().decode_column(&groups.columns[index]));
        }
        groups
    }
}

/// Returns about how many values `column` has in `parts`, or `None` if encoding them does not pay.
fn estimate_encoded_keys(scan: &PartScan<'_>, column: ColumnId, parts: &[&Part]) -> Option<usize> {
    let (mut sketch, mut other_count) = (DistinctSketch::default(), 0);
    let (mut entry_count, mut encoded_row_count) = (0, 0);
    for part in parts {
        let Some(segment) = get_segment(part) else {
            other_count += part.row_count();
            continue;
        };
        let Some(conjuncts) = scan.simplify_conjuncts(&|id| segment.get_zone(id.0 as usize)) else {
            continue;
        };
        let segment_sketch = segment.get_sketch(column.0 as usize)?;
        sketch.merge(segment_sketch);
        if segment.has_integer_dictionary(column.0 as usize) {
            let scan = PartScan { conjuncts: &conjuncts, ..*scan };
            let block_count = match conjuncts.is_empty() {
                true => segment.block_count(),
                false => scan.count_candidate_blocks(segment),
            };
            entry_count += segment_sketch.estimate_count() as usize;
            encoded_row_count += block_count * BLOCK_ROW_COUNT;
        }
    }
    let key_count = sketch.estimate_count() as usize + other_count;
    (encoded_row_count > MIN_ROWS_PER_ENTRY * entry_count.max(key_count)
        && key_count < scan.context.resources.limits.table_key_count)
        .then_some(key_count)
}
