//! The compiled stages and received residuals that a node keeps between queries.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use cutwise_types::{Result, SqlState};
use lru::LruCache;
use parking_lot::Mutex;

use crate::wire::Version;

const MAX_CACHED_BYTES: usize = 1 << 30;
const MAX_SLOT_COUNT: usize = 512;

/// A node's derived state for `marginals`. Losing it costs time, and changes no answer.
///
/// A *slot* names a role, such as the local stage of one table, and holds one version of its value.
pub struct InferenceCache {
    slots: Mutex<LruCache<Version, Entry>>,
}

struct Entry {
    version: Version,
    /// A [`Cell`].
    cell: Arc<dyn Any + Send + Sync>,
    byte_count: usize,
}

type Cell<T> = OnceLock<Result<Arc<T>>>;

pub(crate) trait Cached: Send + Sync + 'static {
    fn estimate_bytes(&self) -> usize;
}

impl Default for InferenceCache {
    fn default() -> Self {
        Self { slots: Mutex::new(LruCache::unbounded()) }
    }
}

impl InferenceCache {
    pub(crate) fn get_latest<T: Cached>(&self, slot: Version) -> Option<(Version, Arc<T>)> {
        let mut slots = self.slots.lock();
        let entry = slots.get(&slot)?;
        Some((entry.version, entry.cell.downcast_ref::<Cell<T>>()?.get()?.clone().ok()?))
    }

    pub(crate) fn get_version<T: Cached>(&self, slot: Version, version: Version) -> Option<Arc<T>> {
        self.get_latest(slot).filter(|(latest, _)| *latest == version).map(|(_, value)| value)
    }

    /// Concurrent calls for one version block while one of them builds it. Of the errors, only a
    /// refusal is cached, because it is costly to find and follows from the version.
    pub(crate) fn get_or_build<T: Cached>(
        &self,
        slot: Version,
        version: Version,
        build: impl FnOnce() -> Result<Arc<T>>,
    ) -> Result<Arc<T>> {
        let cell = self.open_cell::<T>(slot, version);
        let outcome = cell.get_or_init(|| {
            let outcome = build();
            match &outcome {
                Ok(value) => self.record_size(slot, version, value.estimate_bytes()),
                Err(error) if error.state == SqlState::LIMIT_EXCEEDED => {
                    self.record_size(slot, version, 0)
                }
                Err(_) => _ = self.slots.lock().pop(&slot),
            }
            outcome
        });
        outcome.clone()
    }

    fn open_cell<T: Cached>(&self, slot: Version, version: Version) -> Arc<Cell<T>> {
        let mut slots = self.slots.lock();
        let current = slots.get(&slot).filter(|entry| entry.version == version);
        if let Some(cell) = current.and_then(|entry| entry.cell.clone().downcast().ok()) {
            return cell;
        }
        let cell = Arc::new(Cell::new());
        let _replaced = slots.put(slot, Entry { version, cell: cell.clone(), byte_count: 0 });
        // Freeing a large forest is slow, so the lock is released first.
        drop(slots);
        cell
    }

    fn record_size(&self, slot: Version, version: Version, byte_count: usize) {
        let mut evicted = Vec::new();
        let mut slots = self.slots.lock();
        if let Some(entry) = slots.get_mut(&slot).filter(|entry| entry.version == version) {
            // One entry never fills the cache, so that the stages of a query do not evict each other.
            entry.byte_count = byte_count.min(MAX_CACHED_BYTES * 3 / 4);
        }
        while slots.len() > MAX_SLOT_COUNT
            || slots.iter().map(|(_, entry)| entry.byte_count).sum::<usize>() > MAX_CACHED_BYTES
        {
            evicted.push(slots.pop_lru());
        }
    }
}
