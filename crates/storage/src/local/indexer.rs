//! The task that builds the indexes that primary keys need and that scans have requested.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_types::TableId;

use super::LocalCopy;
use crate::context::Context;

/// Gives a new segment time to join its table, and bounds the rate of passes over all segments.
const REQUEST_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn run_indexer(context: Arc<Context>, copy: Arc<LocalCopy>) {
    // The segments whose primary keys the last pass has considered.
    let mut checked: BTreeSet<(TableId, SegmentId)> = BTreeSet::new();
    loop {
        copy.segments.index_requests.notified().await;
        tokio::time::sleep(REQUEST_DELAY).await;
        let configuration = context.get_configuration();
        let tables = copy.read_state().fragment.tables.clone();
        let previously_checked = std::mem::take(&mut checked);
        for (&table_id, table) in tables.iter() {
            // Only the home checks primary keys.
            let schema = configuration.schemas.get(&table_id).filter(|_| copy.home == context.node);
            let primary_key = schema.map(|schema| &schema.primary_key);
            for segment in table.list_segments() {
                let mut requests = segment.take_index_requests();
                if let Some(columns) = primary_key
                    && checked.insert((table_id, segment.id()))
                    && !previously_checked.contains(&(table_id, segment.id()))
                    && segment.has_unordered_keys(columns)
                {
                    requests.push(columns.clone());
                }
                for columns in requests {
                    copy.segments.build_index(segment, &columns).await;
                }
            }
        }
    }
}
