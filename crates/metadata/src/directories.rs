//! Keeps, on the leader, a directory of each holder index that is small enough.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cutwise_holders::KeyDirectory;
use cutwise_runtime::align_interval;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::epochs::RETAINED_EPOCH_COUNT;
use crate::refresh_jobs::RefreshJobs;
use crate::{Metadata, MetadataId, RefreshPriority, RefreshRequest, Version};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// Sending this many bytes of keys to the leader takes about a minute at 2 Mbit/s.
pub(crate) const MAX_SENT_BYTES: u64 = 24 << 20;
const CHUNK_BYTES: u64 = 128 << 10;
/// All directories together take at most this share of the node's memory.
const MEMORY_DIVISOR: u64 = 8;
/// The memory for each key while the changes are merged.
const KEY_BYTES: u64 = 24;

type DirectoryHistory = VecDeque<(Version, Arc<KeyDirectory>)>;

#[derive(Default)]
pub(crate) struct Directories {
    histories: Mutex<BTreeMap<MetadataId, DirectoryHistory>>,
    /// Whether a directory was evicted since the last check for missing ones.
    has_evicted: AtomicBool,
}

impl Directories {
    pub fn find_directory(
        &self,
        metadata_id: MetadataId,
        version: Version,
    ) -> Option<Arc<KeyDirectory>> {
        Some(
            self.histories
                .lock()
                .get(&metadata_id)?
                .iter()
                .find(|entry| entry.0 == version)?
                .1
                .clone(),
        )
    }

    pub fn insert_directory(
        &self,
        metadata_id: MetadataId,
        version: Version,
        directory: KeyDirectory,
    ) {
        let mut histories = self.histories.lock();
        let history = histories.entry(metadata_id).or_default();
        history.truncate(RETAINED_EPOCH_COUNT - 1);
        history.push_front((version, Arc::new(directory)));
    }

    /// Frees the directories of one index. Returns false if there are none.
    pub fn evict_directory(&self) -> bool {
        let is_evicted = self.histories.lock().pop_first().is_some();
        self.has_evicted.fetch_or(is_evicted, Ordering::Relaxed);
        is_evicted
    }
}

/// Fills one missing directory at a time, smallest first.
pub(crate) async fn maintain_directories(metadata: Arc<Metadata>) {
    loop {
        sleep(align_interval(CHECK_INTERVAL)).await;
        if metadata.directories.has_evicted.swap(false, Ordering::Relaxed) {
            sleep(RETRY_DELAY).await;
        }
        let metadata_ids = choose_indexes(&metadata);
        metadata.directories.histories.lock().retain(|id, _| metadata_ids.contains(id));
        let mut has_failed = false;
        for id in metadata_ids {
            // A fold that is already running would not extend the new directory.
            metadata.refreshes.wait_until_idle(id).await;
            let Some(entry) = metadata.entries.lock().get(&id).cloned() else { continue };
            let Some((_, summary)) = entry.get_index() else { continue };
            let version = entry.publication.version;
            if metadata.directories.find_directory(id, version).is_some() {
                continue;
            }
            metadata.directories.insert_directory(id, version, KeyDirectory::default());
            let chunk_count = summary.encoded_bytes.div_ceil(CHUNK_BYTES).max(1) as usize;
            let (metadata_key, priority) =
                ((*entry.metadata_key).clone(), RefreshPriority::Background);
            let jobs = RefreshJobs {
                metadata: &metadata,
                request: &RefreshRequest { metadata_key, stale: None, priority },
            };
            if let Err(error) = jobs.fill_directory(version, chunk_count).await {
                tracing::debug!(?error, "cannot fill the directory of a holder index");
                metadata.directories.histories.lock().remove(&id);
                has_failed = true;
            }
        }
        if has_failed {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the domains, and the other indexes that have gained keys, as far as they fit the limits.
fn choose_indexes(metadata: &Metadata) -> Vec<MetadataId> {
    if metadata.find_leader() != metadata.node.id || !*metadata.node.store.watch_readable().borrow()
    {
        return Vec::new();
    }
    let entries = metadata.entries.lock();
    let sizes = entries.iter().filter_map(|(&id, entry)| {
        let (definition, summary) = entry.get_index()?;
        let is_useful = entry.publication.version.generation > 0 || definition.is_domain();
        (is_useful && summary.encoded_bytes <= MAX_SENT_BYTES).then_some((summary.entry_count, id))
    });
    let mut free_bytes = metadata.node.resources.memory.get_limit_bytes() as u64 / MEMORY_DIVISOR;
    let take_memory = |(key_count, id)| {
        free_bytes = free_bytes.checked_sub(key_count * KEY_BYTES)?;
        Some(id)
    };
    itertools::sorted(sizes).map_while(take_memory).collect()
}
