//! The task that gives each large segment of a time-ordered table its summary.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::{MIN_SUMMARIZED_ROW_COUNT, Segment, SegmentId};
use cutwise_types::TableSchema;
use tokio::time::{Instant, sleep, timeout};

use super::LocalCopy;
use crate::context::Context;
use crate::fragment::compaction::MIN_FINAL_ROW_COUNT;

/// A segment that is rewritten within this time is not summarized.
const MIN_SEGMENT_AGE: Duration = Duration::from_secs(1);
/// The same for a segment that is small enough to be merged again. So a fast load pays once for each row,
/// while a query scans at most about a million rows more.
const MIN_SMALL_SEGMENT_AGE: Duration = Duration::from_secs(20);
/// The delay after a failure, and the longest time until a change of the catalog is noticed.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) async fn run_summarizer(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let mut due_times: BTreeMap<SegmentId, Instant> = BTreeMap::new();
    loop {
        let delay = if due_times.is_empty() { RETRY_INTERVAL } else { MIN_SEGMENT_AGE };
        let _ = timeout(delay, copy.segments.summary_requests.notified()).await;
        // A new segment needs a moment to join its table.
        sleep(MIN_SEGMENT_AGE / 4).await;
        let earlier_times = std::mem::take(&mut due_times);
        for (schema, segment) in list_unsummarized_segments(&context, &copy) {
            let is_final = segment.row_count() >= MIN_FINAL_ROW_COUNT;
            let min_age = if is_final { MIN_SEGMENT_AGE } else { MIN_SMALL_SEGMENT_AGE };
            let mut due_time =
                earlier_times.get(&segment.id()).copied().unwrap_or(Instant::now() + min_age);
            if due_time <= Instant::now() {
                let _guard = context.merge_lock.lock().await;
                copy.segments.build_summary(&segment, schema).await;
                due_time = Instant::now() + RETRY_INTERVAL;
            }
            due_times.extend(segment.get_summary().is_none().then_some((segment.id(), due_time)));
        }
    }
}

/// Recent segments come first, because they are read most.
fn list_unsummarized_segments(
    context: &Context,
    copy: &LocalCopy,
) -> Vec<(Arc<TableSchema>, Segment)> {
    let (configuration, tables) =
        (context.get_configuration(), copy.read_state().fragment.tables.clone());
    let mut segments = Vec::new();
    for (id, table) in &tables {
        let Some(schema) = configuration.schemas.get(id) else { continue };
        let needs_summary = |segment: &&Segment| {
            segment.row_count() >= MIN_SUMMARIZED_ROW_COUNT
                && segment.get_summary().is_none()
                // Otherwise the compactor is about to sort it.
                && schema.find_time_column().is_some_and(|column| column < segment.column_count() && segment.has_ordered_blocks(column))
        };
        segments.extend(
            table
                .list_segments()
                .filter(needs_summary)
                .map(|segment| (schema.clone(), segment.clone())),
        );
    }
    segments.reverse();
    segments
}
