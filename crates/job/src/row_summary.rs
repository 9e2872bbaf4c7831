//! Tells whether a fragment has changed between two reads.

use std::collections::BTreeMap;

use cutwise_segment::TableSnapshot;
use cutwise_types::{NodeId, TableId};
use serde::{Deserialize, Serialize};

/// Two snapshots of a fragment have equal summaries only if they have the same rows: a new row has
/// a higher id than all earlier ones, and without one a change lowers the count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSummary {
    row_count: u64,
    max_row_id: u64,
}

/// By table and home. A message omits the empty fragments.
pub type RowSummaries = BTreeMap<(TableId, NodeId), RowSummary>;

impl RowSummary {
    /// Returns `None` if `snapshot` has no live row.
    pub fn from_snapshot(snapshot: &TableSnapshot) -> Option<Self> {
        let max_row_id = snapshot.parts.iter().rev().find_map(|part| {
            Some(part.first_row_id + u64::from(part.list_live_offsets().max()?))
        })?;
        Some(Self { row_count: snapshot.count_live_rows(), max_row_id })
    }
}
