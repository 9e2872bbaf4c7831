//! Reads the few rows of a key that a segment locates, instead of their blocks.

use std::sync::Arc;

use cutwise_segment::{Part, PartRows};
use cutwise_types::{Batch, Column, Result};

use super::key_lookup::KeyLookup;
use super::part_scanner::{PartScan, ScanState, get_segment};
use super::{ROW_ID_COLUMN, list_columns};

/// A scan is about as fast if zone maps leave it under one block in this many.
const MAX_PRUNING_RATIO: usize = 4;

impl PartScan<'_> {
    /// Returns a part in memory with a superset of the selected rows of `part`, in their order. The
    /// columns that this scan does not read are NULL. Returns `None` if `part` should be scanned.
    pub(super) fn copy_located_rows(
        &self,
        part: &Part,
        lookup: &KeyLookup<'_>,
        state: &ScanState<'_>,
    ) -> Result<Option<Part>> {
        let (Some(segment), Some((key, values))) =
            (get_segment(part), lookup.find_located_values())
        else {
            return Ok(None);
        };
        let mut ids = list_columns(self.conjuncts.iter().copied());
        let may_prune_blocks = ids.iter().any(|&id| id != key);
        ids.extend(self.filters.iter().map(|filter| filter.column));
        ids.extend(self.columns.iter().map(|&id| state.get_stored_column(id)));
        if ids.contains(&ROW_ID_COLUMN)
            || may_prune_blocks
                && MAX_PRUNING_RATIO * self.count_candidate_blocks(segment) < segment.block_count()
        {
            return Ok(None);
        }
        let Some(mut rows) = segment.locate_rows(values)? else { return Ok(None) };
        rows.retain(|&row| part.deleted.as_ref().is_none_or(|deleted| !deleted.contains(row)));
        let nulls = Arc::new(Column::nulls(rows.len()));
        let mut columns = vec![nulls; segment.column_count()];
        for (index, column) in columns.iter_mut().enumerate() {
            if index == key.0 as usize
                && values.len() == 1
                && segment.get_zone(index).is_some_and(|zone| zone.null_count == 0)
            {
                *column = Arc::new(values.take(&vec![0; rows.len()]));
            } else if ids.iter().any(|id| id.0 as usize == index) {
                *column = Arc::new(segment.take_column(index, &rows)?);
            }
        }
        Ok(Some(Part {
            first_row_id: 0,
            rows: PartRows::Memory(Batch::new(columns, rows.len())),
            deleted: None,
        }))
    }
}
