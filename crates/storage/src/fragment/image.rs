//! The serializable form of a fragment, for checkpoints and for catching up another copy.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_segment::{Part, PartRows, SegmentId};
use cutwise_types::{Error, NodeId, Position, Result, TableId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Fragment;
use super::entry::{FindSegment, ResolvedRows, RowsReference};
use super::row_ids::{RowIdSet, list_id_ranges};
use super::table::{StoredPart, Table, set_live_offsets};

/// An upper bound on the fixed fields of a table or a part in an image.
const MAX_HEADER_BYTES: usize = 64;

/// Returns about the size of the image of `fragment`, and rather more, without encoding its rows.
pub(crate) fn estimate_image_bytes(fragment: &Fragment) -> usize {
    let estimate_table_bytes = |table: &Arc<Table>| {
        let row_bytes = table.parts.iter().map(|stored| match &stored.part.rows {
            PartRows::Memory(batch) => batch.count_referenced_bytes(),
            PartRows::Segment(_) => 0,
        });
        MAX_HEADER_BYTES * (1 + table.parts.len())
            + row_bytes.sum::<usize>()
            + count_bitmap_bytes(table)
            + table.missing.count_encoded_bytes()
    };
    let intent_bytes = fragment.intents.iter().map(|intent| intent.count_encoded_bytes());
    fragment.tables.values().map(estimate_table_bytes).chain(intent_bytes).sum()
}

/// Returns the bytes in which an image records the live rows of the parts of `table`.
pub(crate) fn count_bitmap_bytes(table: &Table) -> usize {
    let bitmaps = table.parts.iter().flat_map(|StoredPart { part, .. }| {
        part.get_row_offsets().into_iter().chain(part.deleted.as_deref())
    });
    bitmaps.map(RoaringBitmap::serialized_size).sum()
}

/// Has neither the lineage nor the intents.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FragmentImage {
    position: Position,
    seed_checksum: u64,
    candidates: Vec<NodeId>,
    tables: Vec<(TableId, TableImage)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct TableImage {
    parts: Vec<PartImage>,
    missing: RowIdSet,
    next_row_id: u64,
    is_dropped: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PartImage {
    first_row_id: u64,
    pub rows: RowsReference,
    deleted: Option<Arc<RoaringBitmap>>,
    erased_row_count: u32,
}

impl FragmentImage {
    pub fn from_fragment(fragment: &Fragment) -> Self {
        let describe_table = |table: &Table| TableImage {
            parts: table.parts.iter().map(PartImage::from_part).collect(),
            missing: table.missing.clone(),
            next_row_id: table.next_row_id,
            is_dropped: table.is_dropped,
        };
        Self {
            position: fragment.position,
            seed_checksum: fragment.seed_checksum,
            candidates: fragment.candidates.clone(),
            tables: fragment
                .tables
                .iter()
                .map(|(&id, table)| (id, describe_table(table)))
                .collect(),
        }
    }

    pub fn list_segment_ids(&self) -> impl Iterator<Item = SegmentId> {
        let parts = self.tables.iter().flat_map(|(_, table)| &table.parts);
        parts.filter_map(|part| part.rows.get_segment_id())
    }

    pub fn list_dropped_tables(&self) -> BTreeSet<TableId> {
        self.tables.iter().filter(|(_, table)| table.is_dropped).map(|(id, _)| *id).collect()
    }

    /// Keeps only the rows of the segments `ids`.
    pub fn retain_segments(&mut self, ids: &[SegmentId]) {
        self.tables.retain_mut(|(_, table)| {
            table
                .parts
                .retain(|part| part.rows.get_segment_id().is_some_and(|id| ids.contains(&id)));
            !table.parts.is_empty()
        });
    }

    pub fn list_missing_rows(&mut self) -> impl Iterator<Item = (TableId, &mut RowIdSet)> {
        self.tables.iter_mut().map(|(id, table)| (*id, &mut table.missing))
    }

    /// The rows of an absent segment become missing rows.
    pub fn restore_fragment(self, find_segment: FindSegment) -> Result<Fragment> {
        let Self { position, seed_checksum, candidates, tables } = self;
        let mut fragment = Fragment { position, seed_checksum, candidates, ..Fragment::default() };
        for (id, TableImage { parts, missing, next_row_id, is_dropped }) in tables {
            let mut table = Table { parts: Vec::new(), missing, next_row_id, is_dropped };
            for part in parts {
                match part.restore_part(find_segment)? {
                    Ok(part) => table.parts.push(part),
                    Err(row_ids) => table.missing.insert_set(row_ids),
                }
            }
            if !table.has_valid_layout() {
                return Err(Error::corrupted(format!("the row ids of table {} overlap", id.0)));
            }
            fragment.tables.insert(id, Arc::new(table));
        }
        Ok(fragment)
    }
}

impl PartImage {
    pub fn from_part(stored: &StoredPart) -> Self {
        let StoredPart { ref part, erased_row_count } = *stored;
        let (rows, deleted) = match RowsReference::from_rows(&part.rows) {
            // The live row ids must be known even if the segment is lost.
            RowsReference::Segment { id, .. } if !part.has_consecutive_row_ids() => {
                (RowsReference::SparseSegment { id, live_offsets: part.list_live_offsets() }, None)
            }
            rows => (rows, part.deleted.clone()),
        };
        Self { first_row_id: part.first_row_id, rows, deleted, erased_row_count }
    }

    /// Returns the part, or the ids of its live rows if its segment is absent.
    pub fn restore_part(self, find_segment: FindSegment) -> Result<Result<StoredPart, RowIdSet>> {
        let Self { first_row_id, rows, deleted, erased_row_count } = self;
        if let RowsReference::SparseSegment { id, live_offsets } = rows {
            let Some(segment) = find_segment(id) else {
                return Ok(Err(list_id_ranges(first_row_id, live_offsets).collect()));
            };
            let mut part = Part { first_row_id, rows: PartRows::Segment(segment), deleted };
            if !set_live_offsets(&mut part, live_offsets) {
                return Err(Error::corrupted(format!("segment {id} lacks a live row")));
            }
            return Ok(Ok(StoredPart { part, erased_row_count }));
        }
        Ok(match rows.resolve(find_segment)? {
            ResolvedRows::Present(rows) => {
                Ok(StoredPart { part: Part { first_row_id, rows, deleted }, erased_row_count })
            }
            ResolvedRows::Absent { row_count } => {
                let span = first_row_id..first_row_id.saturating_add(u64::from(row_count));
                Err(RowIdSet::from_span(span, deleted.as_deref()))
            }
        })
    }
}
