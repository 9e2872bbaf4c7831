//! Chooses the segments of time-ordered tables that are rewritten only to make scans faster.
//!
//! These are the unsorted segments of earlier releases, and segments with a few deleted rows, whose
//! summaries are partly unusable.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cutwise_segment::{MIN_SUMMARIZED_ROW_COUNT, PartRows, SegmentId};
use cutwise_types::TableId;
use tokio::time::Instant;

use crate::StoreConfiguration;
use crate::fragment::Fragment;

/// A segment is rewritten once it has lost no row between two checks.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Deletions cause the rewriting of at most this many rows at once, and this many a second after that.
const MAX_BURST_ROW_COUNT: f64 = (1 << 27) as f64;
const ROWS_PER_SECOND: f64 = 10_000.0;

pub(super) struct RewritePlanner {
    /// `None` while no table has changed since a check that left nothing to do.
    pub check_time: Option<Instant>,
    /// The numbers of deleted rows at the last check.
    deleted_counts: BTreeMap<SegmentId, usize>,
    due_segments: VecDeque<(TableId, SegmentId)>,
    /// The rows that deletions could cause to be rewritten at `budget_time`.
    budget_row_count: f64,
    budget_time: Instant,
}

impl RewritePlanner {
    pub fn new() -> Self {
        Self {
            check_time: None,
            deleted_counts: BTreeMap::new(),
            due_segments: VecDeque::new(),
            budget_row_count: MAX_BURST_ROW_COUNT,
            budget_time: Instant::now(),
        }
    }

    pub fn schedule_check(&mut self) {
        self.check_time.get_or_insert_with(|| Instant::now() + CHECK_INTERVAL);
    }

    /// Returns the table and the index of the part to rewrite next.
    pub fn find_rewrite(
        &mut self,
        configuration: &StoreConfiguration,
        fragment: &Fragment,
    ) -> Option<(TableId, usize)> {
        if self.due_segments.is_empty()
            && self.check_time.take_if(|time| *time <= Instant::now()).is_some()
        {
            self.check_segments(configuration, fragment);
        }
        std::iter::from_fn(|| self.due_segments.pop_front()).find_map(|(table, id)| {
            let index = fragment.tables.get(&table)?.parts.iter().position(
                |stored| matches!(&stored.part.rows, PartRows::Segment(segment) if segment.id() == id),
            );
            Some((table, index?))
        })
    }

    fn check_segments(&mut self, configuration: &StoreConfiguration, fragment: &Fragment) {
        let elapsed = std::mem::replace(&mut self.budget_time, Instant::now()).elapsed();
        self.budget_row_count = MAX_BURST_ROW_COUNT
            .min(self.budget_row_count + elapsed.as_secs_f64() * ROWS_PER_SECOND);
        let previous_counts = std::mem::take(&mut self.deleted_counts);
        for (&table_id, table) in &fragment.tables {
            let Some(time_column) = configuration.find_time_column(table_id) else { continue };
            // Recent rows are read most.
            for part in table.parts.iter().rev().map(|stored| &stored.part) {
                let PartRows::Segment(segment) = &part.rows else { continue };
                let (id, row_count) = (segment.id(), segment.row_count());
                let deleted_count = row_count - part.count_live_rows();
                if !segment.has_ordered_blocks(time_column) {
                    self.due_segments.push_back((table_id, id));
                } else if deleted_count > 0 && row_count >= MIN_SUMMARIZED_ROW_COUNT {
                    self.deleted_counts.insert(id, deleted_count);
                    if previous_counts.get(&id) == Some(&deleted_count)
                        && self.budget_row_count >= row_count as f64
                    {
                        self.budget_row_count -= row_count as f64;
                        self.due_segments.push_back((table_id, id));
                    }
                }
            }
        }
        if !self.deleted_counts.is_empty() || !self.due_segments.is_empty() {
            self.schedule_check();
        }
    }
}
