//! The compiled stages and received residuals that a node keeps between queries.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use cutwise_disk::Disk;
use cutwise_runtime::{EvictableCache, MemoryBudget};
use cutwise_types::{Result, SqlState};
use lru::LruCache;
use parking_lot::Mutex;

use crate::SectionStore;
use crate::wire::Version;

const MAX_SLOT_COUNT: usize = 512;

/// A node's derived state for `marginals`. Losing it costs time, and changes no answer.
///
/// A *slot* names a role, such as the local stage of one table, and holds one version of its value.
/// Each value holds a reservation of `memory`, and is evicted when other work needs those bytes.
pub struct InferenceCache {
    slots: Mutex<LruCache<Version, Entry>>,
    pub sections: SectionStore,
    pub(crate) memory: MemoryBudget,
    /// The account of what a query frees when it ends.
    pub(crate) query_memory: MemoryBudget,
}

struct Entry {
    version: Version,
    /// A [`Cell`].
    cell: Arc<dyn Any + Send + Sync>,
}

type Cell<T> = OnceLock<Result<Arc<T>>>;

impl EvictableCache for InferenceCache {
    fn evict_entry(&self) -> bool {
        let entry = self.slots.lock().pop_lru();
        entry.is_some()
    }
}

impl InferenceCache {
    pub fn new(
        query_memory: MemoryBudget,
        disk: Arc<dyn Disk>,
        section_row_count: u32,
    ) -> Arc<Self> {
        let memory = query_memory.open_account();
        let sections = SectionStore::new(disk, memory.clone(), section_row_count);
        let cache = Arc::new(Self {
            slots: Mutex::new(LruCache::unbounded()),
            sections,
            memory,
            query_memory,
        });
        cache.memory.register_cache(Arc::<Self>::downgrade(&cache));
        cache
    }

    pub fn get_used_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }

    pub(crate) fn get_latest<T: Any + Send + Sync>(
        &self,
        slot: Version,
    ) -> Option<(Version, Arc<T>)> {
        let mut slots = self.slots.lock();
        let entry = slots.get(&slot)?;
        Some((entry.version, entry.cell.downcast_ref::<Cell<T>>()?.get()?.clone().ok()?))
    }

    pub(crate) fn get_version<T: Any + Send + Sync>(
        &self,
        slot: Version,
        version: Version,
    ) -> Option<Arc<T>> {
        self.get_latest(slot).filter(|(latest, _)| *latest == version).map(|(_, value)| value)
    }

    /// Concurrent calls for one version block while one of them builds it. Of the errors, only a
    /// refusal is cached, because it is costly to find and follows from the version.
    pub(crate) fn get_or_build<T: Any + Send + Sync>(
        &self,
        slot: Version,
        version: Version,
        build: impl FnOnce() -> Result<Arc<T>>,
    ) -> Result<Arc<T>> {
        let mut build = Some(build);
        loop {
            let cell = self.open_cell::<T>(slot, version);
            let outcome = cell.get_or_init(|| {
                let outcome = build.take().expect("a call that has built returns")();
                if outcome.as_ref().is_err_and(|error| error.state != SqlState::LIMIT_EXCEEDED) {
                    self.clear_slot(slot);
                }
                outcome
            });
            // The cancellation of another query does not fail this one.
            if build.is_none()
                || !outcome.as_ref().is_err_and(|error| error.state == SqlState::CANCELLED)
            {
                return outcome.clone();
            }
        }
    }

    pub(crate) fn clear_slot(&self, slot: Version) {
        let _entry = self.slots.lock().pop(&slot);
    }

    fn open_cell<T: Any + Send + Sync>(&self, slot: Version, version: Version) -> Arc<Cell<T>> {
        let mut slots = self.slots.lock();
        let current = slots.get(&slot).filter(|entry| entry.version == version);
        if let Some(cell) = current.and_then(|entry| entry.cell.clone().downcast().ok()) {
            return cell;
        }
        let cell = Arc::new(Cell::new());
        let _replaced = slots.put(slot, Entry { version, cell: cell.clone() });
        let _evicted = (slots.len() > MAX_SLOT_COUNT).then(|| slots.pop_lru());
        // Freeing a large forest is slow, so the lock is released first.
        drop(slots);
        cell
    }
}
