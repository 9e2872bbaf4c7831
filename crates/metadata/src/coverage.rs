//! Names, by their content, the rows whose keys a rank has published.
//!
//! Row ids cannot do that across a restart: after a restore from backups, an id may belong to
//! another row, and a deleted row may be live again.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_segment::{Part, PartRows, SegmentId, TableSnapshot};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Segments of one side of an index, each with the rows that are left out.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Coverage(BTreeMap<SegmentId, Option<Arc<RoaringBitmap>>>);

impl Coverage {
    pub fn from_snapshot(snapshot: &TableSnapshot) -> Self {
        let describe_part = |part: &Part| Some((get_segment_id(part)?, part.deleted.clone()));
        Self(snapshot.parts.iter().filter_map(describe_part).collect())
    }

    /// Returns the parts of `snapshot` that have a live row outside this coverage.
    pub fn select_uncovered(&self, snapshot: &TableSnapshot) -> TableSnapshot {
        let is_covered = |part: &Part| match get_segment_id(part).and_then(|id| self.0.get(&id)) {
            Some(Some(excluded)) => {
                part.deleted.as_ref().is_some_and(|deleted| excluded.is_subset(deleted))
            }
            Some(None) => true,
            None => false,
        };
        let parts = snapshot.parts.iter().filter(|part| !is_covered(part));
        TableSnapshot { parts: parts.cloned().collect() }
    }

    pub fn has_segments_of(&self, other: &Self) -> bool {
        other.0.keys().all(|id| self.0.contains_key(id))
    }
}

fn get_segment_id(part: &Part) -> Option<SegmentId> {
    if let PartRows::Segment(segment) = &part.rows { Some(segment.id()) } else { None }
}

#[cfg(test)]
mod tests {
    use cutwise_segment::Segment;
    use cutwise_types::{Batch, Value};

    use super::*;

    fn create_snapshot(first_key: i64, deleted: &[u32]) -> TableSnapshot {
        let rows = [0, 1, 2].map(|offset| [Value::Integer(first_key + offset)]);
        let segment = Segment::open(Segment::encode(&Batch::from_rows(1, &rows))).unwrap();
        let deleted = (!deleted.is_empty()).then(|| Arc::new(deleted.iter().collect()));
        let part = Part { first_row_id: 0, rows: PartRows::Segment(segment), deleted };
        TableSnapshot { parts: vec![part] }
    }

    #[test]
    fn only_further_deletions_keep_a_segment_covered() {
        let coverage = Coverage::from_snapshot(&create_snapshot(0, &[1]));
        let is_covered = |first_key, deleted: &[u32]| {
            coverage.select_uncovered(&create_snapshot(first_key, deleted)).parts.is_empty()
        };
        assert!(is_covered(0, &[1]) && is_covered(0, &[1, 2]));
        assert!(!is_covered(0, &[]) && !is_covered(0, &[2]) && !is_covered(5, &[1]));
    }
}
