//! The earlier versions of a table, from which the home of a lookup computes changes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Scan;
use cutwise_job::JobNode;
use cutwise_runtime::compute_digest;
use cutwise_runtime::encode_message;
use cutwise_segment::{DigestCache, PartRows, SegmentId, TableSnapshot};
use cutwise_types::NodeId;
use parking_lot::Mutex;

use super::slice_server::Stamp;

const RETENTION: Duration = Duration::from_secs(3600);
/// An estimate. The versions share nearly all their rows with the table.
const HISTORY_BYTES: usize = 256 << 10;
/// A version keeps a deleted segment on the disk for at most this long.
const PRUNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct TableVersions {
    /// Newest first.
    pub versions: VecDeque<(Stamp, Arc<TableSnapshot>)>,
    pub digests: DigestCache,
}

pub(super) type History = Arc<Mutex<TableVersions>>;

pub(super) fn open_history(node: &JobNode, home: NodeId, scan: &Scan) -> History {
    let table = scan.table;
    let name = compute_digest(&encode_message(&(home, table, scan.list_stored_columns())));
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
            history
                .lock()
                .versions
                .retain(|(_, version)| list_segments(version).is_subset(&current));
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
