//! Reads the distinct key codes of a fragment, with memory for the codes and one part only.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use cutwise_algebra::{KeySource, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr};
use cutwise_holders::{KeyCode, NULL_CODE, compute_codes, compute_text_code};
use cutwise_operators::{LocalContext, stream_local};
use cutwise_segment::{PartRows, SEGMENT_ROW_COUNT, TableSnapshot};
use cutwise_types::{Column, NodeSet, Result};

/// Above the index of every stored column.
const FIRST_DERIVED_COLUMN: u32 = 1 << 20;

/// Returns the codes of the live rows of `snapshot` in ascending order. May stop once it has more
/// than `max_count`. With `has_element_keys`, the keys are the elements of the source's only array.
pub(crate) fn read_codes(
    context: &LocalContext,
    source: &KeySource,
    has_element_keys: bool,
    snapshot: &TableSnapshot,
    max_count: usize,
) -> Result<Vec<KeyCode>> {
    if !has_element_keys && let Some(indexes) = find_memory_columns(source, snapshot) {
        let mut codes = Vec::new();
        for part in &snapshot.parts {
            codes.extend(compute_codes(&part.read_live(&indexes, 0..part.row_count())?));
        }
        deduplicate_codes(&mut codes);
        return Ok(codes);
    }
    let keys = (FIRST_DERIVED_COLUMN..).map(ColumnId).zip(source.keys.clone()).collect();
    let scan = build_scan(context, source);
    let plan = if has_element_keys { scan.project(keys) } else { scan.aggregate(keys, Vec::new()) };
    let (mut context, mut codes, mut distinct_count) = (context.clone(), Vec::new(), 0);
    let mut reservation = context.reserve_memory(0)?;
    let is_small = snapshot.count_live_rows() <= SEGMENT_ROW_COUNT as u64;
    for parts in snapshot.parts.chunks(if is_small { usize::MAX } else { 1 }) {
        context.tables.insert(source.table, Arc::new(TableSnapshot { parts: parts.to_vec() }));
        let mut part_codes = Vec::new();
        let _ = stream_local(&plan, &context, &mut |chunk| {
            if has_element_keys {
                append_element_codes(&chunk.columns[0], &mut part_codes);
            } else {
                part_codes.extend(compute_codes(&chunk));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        deduplicate_codes(&mut part_codes);
        let byte_count = (codes.len() + part_codes.len()) * size_of::<KeyCode>();
        context.resize_reservation(&mut reservation, byte_count)?;
        codes.extend(part_codes);
        if codes.len() > 2 * distinct_count {
            distinct_count = deduplicate_codes(&mut codes);
            if distinct_count > max_count {
                break;
            }
        }
    }
    deduplicate_codes(&mut codes);
    Ok(codes)
}

/// Returns the indexes of the keys, if they are plain columns of rows in memory. Each write reads
/// such keys, for which running a plan would take longer than reading them.
fn find_memory_columns(source: &KeySource, snapshot: &TableSnapshot) -> Option<Vec<usize>> {
    let is_in_memory = |&index: &usize| {
        let mut parts = snapshot.parts.iter();
        parts.all(|part| matches!(&part.rows, PartRows::Memory(rows) if index < rows.columns.len()))
    };
    source.keys.iter().map(|key| Some(key.as_column()?.0 as usize).filter(is_in_memory)).collect()
}

/// Returns the new length.
fn deduplicate_codes(codes: &mut Vec<KeyCode>) -> usize {
    codes.sort_unstable();
    codes.dedup();
    codes.len()
}

fn build_scan(context: &LocalContext, source: &KeySource) -> Plan {
    let mut fields = BTreeMap::new();
    for key in &source.keys {
        key.visit(&mut |expr| {
            if let Expr::Column(field) = expr {
                fields.insert(field.id, field.clone());
            }
        });
    }
    let columns =
        fields.into_values().map(|field| (ScanColumn::Stored(field.id.0 as usize), field));
    let homes = NodeSet::single(context.rank);
    Plan::Scan(Scan { table: source.table, columns: columns.collect(), homes })
}

/// Hashes an array once if consecutive rows share it, as the rows of one factor do.
fn append_element_codes(arrays: &Column, codes: &mut Vec<KeyCode>) {
    let ((dictionary, array_codes), mut previous) = (arrays.flatten_arrays(), None);
    for (row, &code) in array_codes.iter().enumerate() {
        if !arrays.is_null(row) && previous.replace(code) != Some(code) {
            let elements =
                dictionary.get_range(code).map(|index| dictionary.elements.get_value(index));
            codes.extend(
                elements.map(|element| element.as_text().map_or(NULL_CODE, compute_text_code)),
            );
        }
    }
}
