//! Merging of adjacent parts: it coalesces small inserts, flushes them and compacts segments.
//!
//! A merged segment has only live rows, sorted by time, and records their ids. A part in memory has
//! consecutive ids, so there a deleted row between two live ones is overwritten with the previous one.

use std::ops::Range;

use bytes::Bytes;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_segment::{
    Part, PartRows, SEGMENT_ROW_COUNT, Segment, SegmentEncoder, find_key_order, find_time_order,
};
use cutwise_types::simd::take_indexes;
use cutwise_types::{Batch, Result};
use roaring::RoaringBitmap;

use super::table::{StoredPart, Table, complement_offsets, count_stored_bytes};

/// A part with this many rows or bytes is stored as a segment.
const FLUSH_ROW_COUNT: usize = 4096;
const FLUSH_BYTES: usize = 256 << 10;

/// Each merge has at least this many inputs, which bounds how often a row is rewritten.
const MIN_MERGED_PART_COUNT: usize = 4;
/// Two inputs suffice for a segment of this size, which is never merged again.
pub(crate) const MIN_FINAL_ROW_COUNT: usize = SEGMENT_ROW_COUNT / 4 * 3;
/// A part this small joins a merge whatever the size of the other inputs.
const SMALL_PART_ROW_COUNT: u64 = 256;
/// The most absent row ids between two parts that a merge fills with deleted rows.
const MAX_FILLED_GAP: u64 = 4096;
const MAX_MERGED_BYTES: usize = 24 << 20;
/// A merge decodes one column at a time. That of several parts takes at most this much memory.
const MAX_DECODED_BYTES: usize = 64 << 20;
/// It also takes at most the memory limit divided by this, unless that is below `MIN_DECODED_BYTES`.
const DECODED_MEMORY_DIVISOR: usize = 12;
const MIN_DECODED_BYTES: usize = 2 << 20;
/// The column exists as the inputs, their concatenation and the encoder's scratch data.
const DECODED_COPY_COUNT: usize = 3;

fn compute_max_decoded_bytes(memory: &MemoryBudget) -> usize {
    (memory.get_limit_bytes() / DECODED_MEMORY_DIVISOR).clamp(MIN_DECODED_BYTES, MAX_DECODED_BYTES)
}

fn should_flush(batch: &Batch) -> bool {
    batch.row_count >= FLUSH_ROW_COUNT || batch.count_referenced_bytes() >= FLUSH_BYTES
}

/// Returns the indexes of the parts to merge next.
pub(crate) fn plan_merge(table: &Table, memory: &MemoryBudget) -> Option<Range<usize>> {
    (0..table.parts.len()).rev().find_map(|last_index| {
        let run = extend_run(table, last_index, compute_max_decoded_bytes(memory));
        let row_counts =
            table.parts[run.clone()].iter().map(|stored| stored.part.count_live_rows());
        if run.len() >= MIN_MERGED_PART_COUNT && !should_grow(&table.parts[run.clone()], memory)
            || run.len() > 1 && row_counts.sum::<usize>() >= MIN_FINAL_ROW_COUNT
        {
            return Some(run);
        }
        should_rewrite(&table.parts[last_index]).then_some(last_index..last_index + 1)
    })
}

/// Whether `run` should wait for more parts. Its merge would only be an input of that of a final segment.
fn should_grow(run: &[StoredPart], memory: &MemoryBudget) -> bool {
    let id_count = (run[run.len() - 1].part.next_row_id() - run[0].part.first_row_id) as usize;
    let estimate_final_bytes = |count_bytes: fn(&Part) -> usize| {
        run.iter().map(|stored| count_bytes(&stored.part)).sum::<usize>() * SEGMENT_ROW_COUNT
            / id_count
    };
    (SEGMENT_ROW_COUNT / 3..MIN_FINAL_ROW_COUNT).contains(&id_count)
        && run.len() < 2 * MIN_MERGED_PART_COUNT
        && estimate_final_bytes(count_stored_bytes) <= MAX_MERGED_BYTES
        && estimate_final_bytes(get_decoded_bytes) <= compute_max_decoded_bytes(memory)
}

/// Returns the index of a segment that has lost an eighth of its rows, and whose live rows take at
/// most about `max_bytes`.
pub(crate) fn plan_shrink(table: &Table, max_bytes: u64) -> Option<usize> {
    table.parts.iter().position(|stored| {
        let (live_count, stored_count) = (stored.part.count_live_rows(), stored.part.row_count());
        matches!(stored.part.rows, PartRows::Segment(_))
            && live_count * 8 < stored_count * 7
            && (count_stored_bytes(&stored.part) * live_count / stored_count) as u64 <= max_bytes
    })
}

/// Adds earlier parts while each is at most as large as the later ones together.
fn extend_run(table: &Table, last_index: usize, max_decoded_bytes: usize) -> Range<usize> {
    let last = &table.parts[last_index].part;
    let (mut byte_count, mut decoded_bytes) = (count_stored_bytes(last), get_decoded_bytes(last));
    let mut first_index = last_index;
    while first_index > 0 {
        let previous = &table.parts[first_index - 1].part;
        let gap = previous.next_row_id()..table.parts[first_index].part.first_row_id;
        let run_row_count = last.next_row_id() - gap.end;
        byte_count += count_stored_bytes(previous);
        decoded_bytes += get_decoded_bytes(previous);
        if gap.start - previous.first_row_id > run_row_count.max(SMALL_PART_ROW_COUNT) * 5 / 4
            || gap.end - gap.start > MAX_FILLED_GAP
            || last.next_row_id() - previous.first_row_id > SEGMENT_ROW_COUNT as u64
            || byte_count > MAX_MERGED_BYTES
            || decoded_bytes > max_decoded_bytes
            || table.missing.intersect_span(gap).next().is_some()
        {
            break;
        }
        first_index -= 1;
    }
    first_index..last_index + 1
}

/// Returns the size of the largest column of a segment that an earlier merge has decoded.
fn get_decoded_bytes(part: &Part) -> usize {
    if let PartRows::Segment(segment) = &part.rows { segment.get_decoded_bytes() } else { 0 }
}

fn should_rewrite(stored: &StoredPart) -> bool {
    match &stored.part.rows {
        PartRows::Memory(batch) => should_flush(batch),
        PartRows::Segment(_) => stored.part.count_live_rows() * 2 < stored.part.row_count(),
    }
}

pub(crate) fn count_columns(part: &Part) -> usize {
    match &part.rows {
        PartRows::Segment(segment) => segment.column_count(),
        PartRows::Memory(batch) => batch.columns.len(),
    }
}

/// Rows and their ascending ids.
pub(crate) struct MergedRows {
    pub batch: Batch,
    pub row_ids: Vec<u64>,
}

pub(crate) enum MergedPart {
    Memory(StoredPart),
    Segment { first_row_id: u64, bytes: Bytes },
}

/// Merges the live rows of `parts`. Returns `None` if that takes too much memory, and then
/// [`plan_merge`] no longer returns these parts.
pub(crate) fn merge_parts(
    parts: &[StoredPart],
    time_column: Option<usize>,
    memory: &MemoryBudget,
) -> Result<Option<MergedPart>> {
    let column_count = parts.iter().map(|stored| count_columns(&stored.part)).max().unwrap_or(0);
    // The ids of the live rows, and their indexes among the rows of all parts.
    let (mut row_ids, mut live_rows, mut stored_count) = (Vec::new(), Vec::new(), 0);
    for StoredPart { part, .. } in parts {
        let mut deleted = part.deleted.iter().flat_map(|rows| rows.iter()).peekable();
        let rows = (0..).zip(part.list_row_ids(0..part.row_count()));
        for (row, row_id) in rows.filter(|(row, _)| deleted.next_if_eq(row).is_none()) {
            live_rows.push(stored_count + row);
            row_ids.push(row_id);
        }
        stored_count += part.row_count() as u32;
    }
    let (Some(&first_row_id), Some(&last_row_id)) = (row_ids.iter().min(), row_ids.iter().max())
    else {
        return Ok(None);
    };
    let id_count = (last_row_id + 1 - first_row_id) as usize;
    // A smaller output may stay in memory.
    let order = match time_column.filter(|_| id_count >= FLUSH_ROW_COUNT) {
        Some(index) => merge_column(parts, index, usize::MAX, &mut memory.create_reservation())?
            .and_then(|times| find_time_order(&times.columns[0].take(&live_rows))),
        None => find_key_order(&row_ids),
    };
    if let Some(order) = &order {
        (row_ids, live_rows) = (take_indexes(&row_ids, order), take_indexes(&live_rows, order));
    }
    let keeps_rows = order.is_none() && live_rows.len() == stored_count as usize;
    let (mut columns, mut byte_count, mut encoder) = (Vec::new(), 0, None);
    for index in 0..column_count {
        let mut reservation = memory.create_reservation();
        let Some(mut rows) =
            merge_column(parts, index, compute_max_decoded_bytes(memory), &mut reservation)?
        else {
            return Ok(None);
        };
        if !keeps_rows {
            rows = rows.take(&live_rows);
        }
        if encoder.is_none() {
            byte_count += rows.count_referenced_bytes();
            if id_count >= FLUSH_ROW_COUNT || byte_count >= FLUSH_BYTES {
                encoder = Some(SegmentEncoder::with_row_ids(&row_ids));
            }
        }
        columns.append(&mut rows.columns);
        if let Some(encoder) = &mut encoder {
            columns.drain(..).for_each(|column| encoder.add_column(&column));
        }
    }
    if let Some(encoder) = encoder {
        return Ok(Some(MergedPart::Segment { first_row_id, bytes: encoder.finish() }));
    }
    let rows = MergedRows { batch: Batch::new(columns, row_ids.len()), row_ids };
    let stored = rows.fill_gaps();
    Ok(Some(match &stored.part.rows {
        PartRows::Memory(batch) if should_flush(batch) => {
            let bytes = Segment::encode_with_row_ids(&rows.batch, &rows.row_ids);
            MergedPart::Segment { first_row_id, bytes }
        }
        _ => MergedPart::Memory(stored),
    }))
}

/// Returns all rows of the column `index`, or `None` above `max_decoded_bytes`.
fn merge_column(
    parts: &[StoredPart],
    index: usize,
    max_decoded_bytes: usize,
    reservation: &mut Reservation,
) -> Result<Option<Batch>> {
    let (mut batches, mut decoded_bytes) = (Vec::new(), 0);
    for StoredPart { part, .. } in parts {
        let batch = part.read(&[index], 0..part.row_count())?;
        if let PartRows::Segment(segment) = &part.rows {
            segment.record_decoded_bytes(batch.estimate_bytes());
        }
        decoded_bytes += get_decoded_bytes(part);
        if parts.len() > 1 && decoded_bytes > max_decoded_bytes {
            return Ok(None);
        }
        // A merge that failed while queries hold the budget would leave its rows in memory.
        let byte_count = DECODED_COPY_COUNT * batch.count_referenced_bytes();
        if reservation.grow(byte_count).is_err() {
            reservation.grow_unconditionally(byte_count);
        }
        batches.push(batch);
    }
    Ok(Some(Batch::concatenate(1, &batches)))
}

impl MergedRows {
    /// Returns an in-memory part that spans the first to the last row.
    pub fn fill_gaps(&self) -> StoredPart {
        let (mut batch, row_ids) = (self.batch.clone(), &self.row_ids);
        let first_row_id = row_ids.first().copied().unwrap_or(0);
        let mut source_rows: Vec<u32> = Vec::new();
        for (source_row, row_id) in (0u32..).zip(row_ids) {
            source_rows.resize((row_id - first_row_id) as usize, source_row.saturating_sub(1));
            source_rows.push(source_row);
        }
        let erased_row_count = (source_rows.len() - row_ids.len()) as u32;
        let mut deleted = None;
        if erased_row_count > 0 {
            batch = batch.take(&source_rows);
            let live: RoaringBitmap = row_ids.iter().map(|id| (id - first_row_id) as u32).collect();
            deleted = complement_offsets(&live, batch.row_count);
        }
        let part = Part { first_row_id, rows: PartRows::Memory(batch), deleted };
        StoredPart { part, erased_row_count }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cutwise_types::{Value, mix_bits};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::fragment::entry::ResolvedRows;
    use crate::fragment::image::PartImage;
    use crate::fragment::packed_ids::PackedIds;
    use crate::fragment::row_ids::RowIdSet;

    /// Appends rows that have their row id and a time, which is often tied, and sometimes late or NULL.
    fn append_rows(table: &mut Table, row_count: u64) -> Range<u64> {
        let row_ids = table.next_row_id..table.next_row_id + row_count;
        let create_time = |id: u64| match mix_bits(id) % 100 {
            0 => Value::Null,
            1..4 => Value::Integer((mix_bits(id) % (id + 1) / 50) as i64),
            _ => Value::Integer(id as i64 / 50),
        };
        let rows =
            Vec::from_iter(row_ids.clone().map(|id| [Value::Integer(id as i64), create_time(id)]));
        table.append_rows(0, ResolvedRows::Present(PartRows::Memory(Batch::from_rows(2, &rows))));
        row_ids
    }

    fn merge_into_part(parts: &[StoredPart]) -> StoredPart {
        match merge_parts(parts, Some(1), &MemoryBudget::unlimited()).unwrap().unwrap() {
            MergedPart::Memory(stored) => stored,
            MergedPart::Segment { first_row_id, bytes } => create_segment_part(first_row_id, bytes),
        }
    }

    fn create_segment_part(first_row_id: u64, bytes: Bytes) -> StoredPart {
        let rows = PartRows::Segment(Segment::open(bytes).unwrap());
        StoredPart { part: Part { first_row_id, rows, deleted: None }, erased_row_count: 0 }
    }

    fn read_checked_row_ids(table: &Table) -> BTreeSet<u64> {
        let mut row_ids = BTreeSet::new();
        for StoredPart { part, .. } in &table.parts {
            let batch = part.read(&[0], 0..part.row_count()).unwrap();
            let rows = part.list_row_ids(0..part.row_count()).enumerate();
            for (row, row_id) in rows.filter(|&(row, _)| part.count_deleted_rows(row..row + 1) == 0)
            {
                assert_eq!(batch.get_row(row), [Value::Integer(row_id as i64)]);
                row_ids.insert(row_id);
            }
        }
        row_ids
    }

    #[test]
    fn merges_keep_row_ids_and_few_parts_while_deletes_race_with_them() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (Table::default(), BTreeSet::new());
        for _ in 0..400 {
            expected.extend(append_rows(&mut table, random.random_range(1..10)));
            let merged = plan_merge(&table, &MemoryBudget::unlimited())
                .map(|run| merge_into_part(&table.parts[run]));
            let start =
                random.random_range(table.next_row_id.saturating_sub(30)..table.next_row_id);
            table.delete_rows(&RowIdSet::from_span(start..start + 4, None));
            expected.retain(|id| !(start..start + 4).contains(id));
            if let Some(merged) = merged {
                table.install_part(merged);
            }
            assert_eq!(read_checked_row_ids(&table), expected);
            assert!(table.parts.len() <= 10, "{} parts", table.parts.len());
        }
    }

    fn compact_parts(parts: &[StoredPart]) -> StoredPart {
        let part = merge_into_part(parts).part;
        if let PartRows::Segment(_) = part.rows {
            return StoredPart { part, erased_row_count: 0 };
        }
        let offsets = part.list_live_offsets().into_iter();
        let row_ids = Vec::from_iter(offsets.map(|offset| part.first_row_id + u64::from(offset)));
        let batch = part.read_live(&[0], 0..part.row_count()).unwrap();
        create_segment_part(row_ids[0], Segment::encode_with_row_ids(&batch, &row_ids))
    }

    /// Returns four segments, each with `row_count` compressible texts of 1 MiB.
    fn create_text_table(row_count: usize) -> Table {
        let mut table = Table::default();
        for part_index in 0..4 {
            let create_row = |row| {
                [Value::Text(format!("{}{part_index}{row}", "a".repeat(1 << 20)).as_str().into())]
            };
            let batch = Batch::from_rows(1, &Vec::from_iter((0..row_count).map(create_row)));
            let segment = Segment::open(Segment::encode(&batch)).unwrap();
            table.append_rows(0, ResolvedRows::Present(PartRows::Segment(segment)));
        }
        table
    }

    #[test]
    fn merge_of_long_compressible_texts_is_abandoned_and_not_planned_again() {
        for (row_count, limit_bytes) in [(17, usize::MAX), (3, 96 << 20)] {
            let (table, memory) = (create_text_table(row_count), MemoryBudget::new(limit_bytes));
            assert_eq!(plan_merge(&table, &memory), Some(0..4));
            assert!(merge_parts(&table.parts, None, &memory).unwrap().is_none());
            assert_eq!(plan_merge(&table, &memory), None);
        }
    }

    #[test]
    #[should_panic(expected = "the rewrite exceeds the memory limit")]
    fn known_bug_rewrite_of_one_segment_decodes_a_whole_column() {
        let (mut table, memory) = (create_text_table(9), MemoryBudget::new(3 << 20));
        table.delete_rows(&RowIdSet::from_span(0..5, None));
        merge_parts(&table.parts[..1], None, &memory).unwrap().unwrap();
        let decoded_bytes = get_decoded_bytes(&table.parts[0].part);
        assert!(decoded_bytes <= memory.get_limit_bytes(), "the rewrite exceeds the memory limit");
    }

    #[test]
    fn compacted_segments_keep_row_ids_through_deletions_and_checkpoints() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut table = Table { next_row_id: 60_000, ..Table::default() };
        let mut expected = BTreeSet::from_iter(append_rows(&mut table, 80_000));
        for probability in [0.0005, 0.1, 0.0005, 0.5, 0.9, 0.01, 0.99] {
            let compacted = compact_parts(&table.parts);
            assert_eq!(compacted.part.row_count(), expected.len());
            if let PartRows::Segment(segment) = &compacted.part.rows {
                let times = segment.read(&[1], 0..expected.len()).unwrap();
                assert!(
                    segment.has_ordered_blocks(1) && find_time_order(&times.columns[0]).is_none()
                );
            }
            let deleted = expected.extract_if(.., |_| random.random_bool(probability));
            let deleted: RowIdSet = deleted.map(|id| id..id + 1).collect();
            assert_eq!(PackedIds::from_set(&deleted).unpack_ids().unwrap(), deleted);
            table.delete_rows(&deleted);
            assert_eq!(read_checked_row_ids(&table), expected);

            assert!(table.install_part(compacted));
            let segment = table.list_segments().next().cloned();
            let create_image = || PartImage::from_part(&table.parts[0]);
            let missing = create_image().restore_part(&|_| None).unwrap().unwrap_err();
            assert_eq!(missing, expected.iter().map(|&id| id..id + 1).collect());
            table.parts = vec![create_image().restore_part(&|_| segment.clone()).unwrap().unwrap()];
            assert_eq!(read_checked_row_ids(&table), expected);
            let view = table.create_snapshot().select_row_range(70_000..130_000);
            assert!(view.list_live_row_ids().iter().eq(expected.range(70_000..130_000).copied()));
            let (rows, row_ids) =
                table.parts[0].part.read_in_id_order(&[0], 70_000..130_000, false).unwrap();
            assert!(row_ids.iter().eq(expected.range(70_000..130_000)));
            assert!(rows.columns[0].iter().eq(row_ids.iter().map(|&id| Value::Integer(id as i64))));
        }
    }

    #[test]
    fn erased_row_is_not_supplied_to_a_copy_in_which_it_is_live() {
        let mut table = Table::default();
        append_rows(&mut table, 3);
        let mut lagging_table = table.strip_rows();
        table.delete_rows(&RowIdSet::from_span(1..2, None));

        assert!(!lagging_table.install_part(merge_into_part(&table.parts)));
        assert!(!lagging_table.install_part(compact_parts(&table.parts)));
        assert!(lagging_table.install_part(table.parts[0].clone()));
        assert_eq!(read_checked_row_ids(&lagging_table), BTreeSet::from([0, 1, 2]));
    }
}
