//! Names rows by their content.
//!
//! Row ids cannot do that: after a restore from backups or a forced recovery, an id may belong to
//! another row, and a deleted row may be live again.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cutwise_segment::{Part, PartRows, SegmentId, TableSnapshot};
use cutwise_types::{Batch, Column};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

type ExcludedRows = Option<Arc<RoaringBitmap>>;

/// Parts of one table, each with the rows that are left out. Cloning is cheap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Coverage(Option<Arc<CoveredParts>>);

#[derive(Default, Serialize, Deserialize)]
struct CoveredParts {
    segments: BTreeMap<SegmentId, ExcludedRows>,
    /// Columns are immutable, and a weak reference keeps their address from being used again.
    #[serde(skip)]
    batches: Vec<(Vec<Weak<Column>>, ExcludedRows)>,
}

impl Coverage {
    pub fn from_snapshot(snapshot: &TableSnapshot) -> Self {
        let mut parts = CoveredParts::default();
        for Part { rows, deleted, .. } in &snapshot.parts {
            match rows {
                PartRows::Segment(segment) => {
                    parts.segments.extend([(segment.id(), deleted.clone())])
                }
                PartRows::Memory(batch) => {
                    let columns = batch.columns.iter().map(Arc::downgrade).collect();
                    parts.batches.push((columns, deleted.clone()));
                }
            }
        }
        Self(Some(Arc::new(parts)))
    }

    /// Returns the live rows of `snapshot` that are outside this coverage.
    pub fn select_uncovered(&self, snapshot: &TableSnapshot) -> TableSnapshot {
        let select_rows = |part: &Part| match self.find_excluded_rows(part) {
            Some(excluded) => part.select_live_rows(excluded.as_deref()?),
            None => Some(part.clone()),
        };
        TableSnapshot { parts: snapshot.parts.iter().filter_map(select_rows).collect() }
    }

    pub fn has_segments_of(&self, other: &Self) -> bool {
        let mut ids = other.0.iter().flat_map(|parts| parts.segments.keys());
        ids.all(|id| self.0.as_ref().is_some_and(|parts| parts.segments.contains_key(id)))
    }

    fn find_excluded_rows(&self, part: &Part) -> Option<&ExcludedRows> {
        let parts = self.0.as_ref()?;
        let has_columns = |columns: &[Weak<Column>], batch: &Batch| {
            columns.iter().map(Weak::as_ptr).eq(batch.columns.iter().map(Arc::as_ptr))
        };
        match &part.rows {
            PartRows::Segment(segment) => parts.segments.get(&segment.id()),
            PartRows::Memory(batch) => parts
                .batches
                .iter()
                .find(|entry| has_columns(&entry.0, batch))
                .map(|entry| &entry.1),
        }
    }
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
