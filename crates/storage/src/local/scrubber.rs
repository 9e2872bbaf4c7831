//! Finds segments that are damaged while the node runs, and has their rows fetched again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::run_blocking;
use cutwise_segment::Segment;
use cutwise_types::{SqlState, TableId};
use tokio::time::sleep;

use super::LocalCopy;

/// Queries seldom read a replica, so its damage would otherwise appear only at a failover.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
const DELAY_PER_SEGMENT: Duration = Duration::from_secs(1);

pub(crate) async fn run_scrubber(copy: Arc<LocalCopy>) {
    loop {
        sleep(SCRUB_INTERVAL).await;
        let ids: BTreeSet<_> = {
            let state = copy.read_state();
            let versions = state.retained_versions.values().map(|version| &version.fragment);
            versions.chain([&state.fragment]).flat_map(|rows| rows.list_segment_ids()).collect()
        };
        for id in ids {
            sleep(DELAY_PER_SEGMENT).await;
            let Some(segment) = copy.segments.hold_segment(id) else { continue };
            let files = copy.segments.clone();
            if let Err(error) = run_blocking(move || files.verify_file(id)).await {
                tracing::error!(%error, "a segment failed its periodic check");
                if error.state != SqlState::DATA_CORRUPTED {
                    continue;
                }
                segment.mark_corrupted();
                discard_all_corrupted_segments(&copy);
            }
        }
    }
}

pub(crate) fn discard_all_corrupted_segments(copy: &LocalCopy) {
    let tables: Vec<_> = copy.read_state().fragment.tables.keys().copied().collect();
    discard_corrupted_segments(copy, &tables);
}

/// Turns the rows of the corrupted segments of `tables` into missing rows.
pub(crate) fn discard_corrupted_segments(copy: &LocalCopy, tables: &[TableId]) {
    for &table_id in tables {
        let table = copy.read_state().fragment.get_table(table_id);
        for id in table.list_segments().filter(|segment| segment.is_corrupted()).map(Segment::id) {
            tracing::warn!(%id, "a corrupted segment will be fetched from another copy");
            copy.update_state(|state| state.discard_segment(table_id, id));
        }
    }
}
