//! The earlier versions of a table, from which the home of a lookup computes changes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cutwise_job::{JobNode, compute_digest};
use cutwise_runtime::encode_message;
use cutwise_segment::{PartRows, SegmentId, TableSnapshot};
use cutwise_types::{NodeId, TableId};
use parking_lot::Mutex;

use super::slice_server::Stamp;

const RETENTION: Duration = Duration::from_secs(3600);
/// An estimate. The versions share nearly all their rows with the table.
const HISTORY_BYTES: usize = 256 << 10;
/// A version keeps a deleted segment on the disk for at most this long.
const PRUNING_INTERVAL: Duration = Duration::from_secs(30);

/// Newest first.
pub(super) type History = Arc<Mutex<VecDeque<(Stamp, Arc<TableSnapshot>)>>>;

pub(super) fn open_history(node: &JobNode, home: NodeId, table: TableId) -> History {
    let name = compute_digest(&encode_message(&(home, table)));
    if let Some(history) = node.cache.find_value(name) {
        return history;
    }
    let history = History::default();
    node.cache.insert_value(name, history.clone(), HISTORY_BYTES, RETENTION);
    let (store, weak_history) = (node.store.clone(), Arc::downgrade(&history));
    node.spawn_task(async move {
        loop {
            tokio::time::sleep(PRUNING_INTERVAL).await;
            let Some(history) = weak_history.upgrade() else { return };
            let current = list_segments(&store.get_local_snapshot(home, table).unwrap_or_default());
            history.lock().retain(|(_, version)| list_segments(version).is_subset(&current));
        }
    });
    history
}

fn list_segments(snapshot: &TableSnapshot) -> BTreeSet<SegmentId> {
    let segments = snapshot.parts.iter().filter_map(|part| match &part.rows {
        PartRows::Segment(segment) => Some(segment.id()),
        PartRows::Memory(_) => None,
    });
    segments.collect()
}
