//! Log entries.

use bytes::Bytes;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::encode_message;
use cutwise_segment::{PartRows, Segment, SegmentId};
use cutwise_types::{Error, NodeId, Position, Result, TableId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::packed_ids::SetReference;
use super::row_ids::RowIdSet;

/// Serialized as its change alone.
#[derive(Debug, Deserialize, Serialize)]
#[serde(from = "Change")]
pub(crate) struct Entry {
    pub change: Change,
    #[serde(skip)]
    pub encoded_bytes: usize,
    #[serde(skip)]
    checksum: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Confirmed by a member of the previous candidate list.
    Configure {
        incarnation: u64,
        candidates: Vec<NodeId>,
    },
    Write(Vec<TableChange>),
    /// The configuration that starts an incarnation. A home that has lost entries may reuse the
    /// number of one, so `nonce` differs between processes.
    Start {
        incarnation: u64,
        candidates: Vec<NodeId>,
        nonce: u64,
    },
    /// A write that first deletes large sets of rows, whose ids replicate outside the log.
    BulkWrite {
        deletions: Vec<(TableId, SetReference)>,
        changes: Vec<TableChange>,
    },
    /// This home's part of a write to several homes. It becomes an [intent](super::intents).
    Prepare {
        number: u64,
        deletions: Vec<(TableId, SetReference)>,
        changes: Vec<TableChange>,
    },
    /// Ends an intent. It changes no read, because each applies the same outcome by itself.
    Resolve {
        number: u64,
        is_committed: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TableChange {
    pub table: TableId,
    pub deleted: RowIdSet,
    pub inserted: Vec<RowsReference>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RowsReference {
    Inline(Bytes),
    Segment {
        id: SegmentId,
        row_count: u32,
    },
    /// A segment whose row ids are not consecutive. Only an image has one.
    SparseSegment {
        id: SegmentId,
        live_offsets: RoaringBitmap,
    },
}

pub(crate) enum ResolvedRows {
    Present(PartRows),
    Absent { row_count: u32 },
}

pub(crate) type FindSegment<'a> = &'a dyn Fn(SegmentId) -> Option<Segment>;

impl From<Change> for Entry {
    fn from(change: Change) -> Self {
        let encoded = encode_message(&change);
        Self { change, encoded_bytes: encoded.len(), checksum: xxh3_64(&encoded) }
    }
}

impl Entry {
    pub fn compute_position(&self, previous: Position) -> Position {
        Position {
            incarnation: match self.change {
                Change::Configure { incarnation, .. } | Change::Start { incarnation, .. } => {
                    incarnation
                }
                _ => previous.incarnation,
            },
            sequence: previous.sequence.saturating_add(1),
            checksum: xxh3_64_with_seed(&self.checksum.to_le_bytes(), previous.checksum),
        }
    }

    pub fn is_configuration(&self) -> bool {
        matches!(self.change, Change::Configure { .. } | Change::Start { .. })
    }

    /// Whether the entry is a write that needs no download.
    pub fn is_inline_write(&self) -> bool {
        matches!(self.change, Change::Write(_)) && self.list_segment_ids().next().is_none()
    }

    pub fn resolves(&self, write_number: u64) -> bool {
        matches!(self.change, Change::Resolve { number, .. } if number == write_number)
    }

    pub fn inserts_rows(&self) -> bool {
        self.get_table_changes().iter().any(|change| !change.inserted.is_empty())
    }

    pub fn changes_any_table(&self, tables: &[TableId]) -> bool {
        self.get_table_changes().iter().any(|change| tables.contains(&change.table))
    }

    pub fn list_segment_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.list_table_segments().map(|(_, id)| id)
    }

    pub fn list_table_segments(&self) -> impl Iterator<Item = (TableId, SegmentId)> {
        self.get_table_changes().iter().flat_map(|change| {
            change.inserted.iter().filter_map(|rows| Some((change.table, rows.get_segment_id()?)))
        })
    }

    pub fn get_staged_deletions(&self) -> &[(TableId, SetReference)] {
        match &self.change {
            Change::BulkWrite { deletions, .. } | Change::Prepare { deletions, .. } => deletions,
            _ => &[],
        }
    }

    pub fn list_set_references(&self) -> impl Iterator<Item = &SetReference> {
        self.get_staged_deletions().iter().map(|(_, set)| set)
    }

    pub fn get_table_changes(&self) -> &[TableChange] {
        match &self.change {
            Change::Configure { .. } | Change::Start { .. } | Change::Resolve { .. } => &[],
            Change::Write(changes)
            | Change::BulkWrite { changes, .. }
            | Change::Prepare { changes, .. } => changes,
        }
    }
}

impl RowsReference {
    pub fn from_rows(rows: &PartRows) -> Self {
        match rows {
            PartRows::Memory(batch) => Self::Inline(encode_batch(batch).into()),
            PartRows::Segment(segment) => {
                Self::Segment { id: segment.id(), row_count: segment.row_count() as u32 }
            }
        }
    }

    pub fn get_segment_id(&self) -> Option<SegmentId> {
        match self {
            Self::Inline(_) => None,
            Self::Segment { id, .. } | Self::SparseSegment { id, .. } => Some(*id),
        }
    }

    pub fn resolve(&self, find_segment: FindSegment) -> Result<ResolvedRows> {
        Ok(match *self {
            Self::SparseSegment { id, .. } => {
                return Err(Error::corrupted(format!("an entry inserts the sparse segment {id}")));
            }
            Self::Inline(ref bytes) => {
                ResolvedRows::Present(PartRows::Memory(decode_batch(bytes)?))
            }
            Self::Segment { id, row_count } => match find_segment(id) {
                Some(segment) => ResolvedRows::Present(PartRows::Segment(segment)),
                None => ResolvedRows::Absent { row_count },
            },
        })
    }
}
