//! The recent epochs of each holder index, for this node's rank and for those that it replicates.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cutwise_holders::IndexMemory;
use cutwise_runtime::{EvictableCache, MemoryBudget};
use cutwise_types::NodeId;
use parking_lot::Mutex;

use crate::directories::Directories;
use crate::epoch::Epoch;
use crate::epoch_copy::CopyState;
use crate::{MetadataId, Version};

/// A query names the epoch that was current when it was planned, so a few are enough. The least
/// recently used one is evicted: a refresh that fails may install an epoch that nothing ever names.
pub(crate) const RETAINED_EPOCH_COUNT: usize = 3;
/// Evicting fewer keys would cost more than it frees, unless all indexes together take more than
/// the memory limit divided by `RETAINED_MEMORY_DIVISOR`.
const MIN_EVICTED_KEY_COUNT: usize = 100_000;
const RETAINED_MEMORY_DIVISOR: usize = 32;

#[derive(Default)]
struct EpochHistory {
    epochs: VecDeque<Arc<Epoch>>,
    copy_state: Arc<CopyState>,
}

pub(crate) struct EpochStore {
    histories: Mutex<BTreeMap<(MetadataId, NodeId), EpochHistory>>,
    pub memory: IndexMemory,
    max_retained_bytes: usize,
    directories: Arc<Directories>,
}

/// Known keys and holder maps can be read again from their files. Directories are evicted last,
/// because they are filled again over the links.
impl EvictableCache for EpochStore {
    fn evict_entry(&self) -> bool {
        let count_saved_keys = |epoch: &Arc<Epoch>| {
            let keys = epoch.keys.lock();
            keys.stored
                .as_ref()
                .and(keys.loaded.as_ref())
                .map(|keys| keys.known.count_entries().max(keys.get_holder_map().len()))
        };
        let count_keys =
            |history: &&EpochHistory| history.epochs.iter().filter_map(count_saved_keys).max();
        let is_large = self.memory.get_used_bytes() > self.max_retained_bytes;
        let min_key_count = if is_large { 1 } else { MIN_EVICTED_KEY_COUNT };
        let histories = self.histories.lock();
        let largest = histories.values().max_by_key(count_keys);
        let Some(history) = largest.filter(|history| count_keys(history) >= Some(min_key_count))
        else {
            return is_large && self.directories.evict_directory();
        };
        history.copy_state.release_bases();
        for mut keys in history.epochs.iter().map(|epoch| epoch.keys.lock()) {
            if keys.stored.is_some() {
                (keys.loaded, keys.is_evicted) = (None, true);
            }
        }
        true
    }
}

impl EpochStore {
    pub fn new(budget: &MemoryBudget, directories: Arc<Directories>) -> Arc<Self> {
        let store = Arc::new(Self {
            histories: Mutex::default(),
            memory: IndexMemory::new(budget),
            max_retained_bytes: budget.get_limit_bytes() / RETAINED_MEMORY_DIVISOR,
            directories,
        });
        budget.register_cache(Arc::<Self>::downgrade(&store));
        store
    }

    pub fn find_epoch(
        &self,
        metadata_id: MetadataId,
        rank: NodeId,
        version: Version,
    ) -> Option<Arc<Epoch>> {
        let mut histories = self.histories.lock();
        let epochs = &mut histories.get_mut(&(metadata_id, rank))?.epochs;
        let epoch = epochs.remove(epochs.iter().position(|epoch| epoch.version == version)?)?;
        epochs.push_front(epoch.clone());
        Some(epoch)
    }

    /// Returns each rank's part of the epoch `version`.
    pub fn list_ranks(
        &self,
        metadata_id: MetadataId,
        version: Version,
    ) -> Vec<(NodeId, Arc<Epoch>)> {
        let keys = (metadata_id, NodeId(0))..=(metadata_id, NodeId(u16::MAX));
        let ranks = Vec::from_iter(self.histories.lock().range(keys).map(|(key, _)| key.1));
        let find_part = |rank| Some((rank, self.find_epoch(metadata_id, rank, version)?));
        ranks.into_iter().filter_map(find_part).collect()
    }

    pub fn list_epochs(&self, metadata_id: MetadataId, rank: NodeId) -> Vec<Arc<Epoch>> {
        let histories = self.histories.lock();
        histories
            .get(&(metadata_id, rank))
            .into_iter()
            .flat_map(|history| history.epochs.clone())
            .collect()
    }

    /// Replaces any epoch with the same version.
    pub fn insert_epoch(&self, metadata_id: MetadataId, rank: NodeId, epoch: Arc<Epoch>) {
        let mut histories = self.histories.lock();
        let epochs = &mut histories.entry((metadata_id, rank)).or_default().epochs;
        epochs.retain(|other| other.version != epoch.version);
        epochs.truncate(RETAINED_EPOCH_COUNT - 1);
        epochs.push_front(epoch);
    }

    pub fn remove_epochs(
        &self,
        metadata_id: MetadataId,
        rank: NodeId,
        is_removed: impl Fn(Version) -> bool,
    ) {
        if let Some(history) = self.histories.lock().get_mut(&(metadata_id, rank)) {
            history.epochs.retain(|epoch| !is_removed(epoch.version));
        }
    }

    pub fn get_copy_state(&self, metadata_id: MetadataId, rank: NodeId) -> Arc<CopyState> {
        self.histories.lock().entry((metadata_id, rank)).or_default().copy_state.clone()
    }

    pub fn remove_metadata(&self, metadata_id: MetadataId) {
        self.histories.lock().retain(|key, _| key.0 != metadata_id);
    }
}
