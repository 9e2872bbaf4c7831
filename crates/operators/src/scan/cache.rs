//! The partial aggregates of segments that all queries on a node share.

use std::sync::Arc;

use cutwise_expression::Expr;
use cutwise_runtime::run_without_preemption;
use cutwise_segment::SnapshotVersion;
use cutwise_types::{Batch, Result};
use lru::LruCache;
use parking_lot::Mutex;

use crate::aggregate::Aggregation;

/// The cache may grow by this much for each row of the largest fragment that has used it. Nodes
/// with little data then stay small, however many distinct queries they answer.
const CAPACITY_BYTES_PER_ROW: usize = 8;
const MIN_CAPACITY_BYTES: usize = 512 << 10;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// What a partial computes from the live rows of a part.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct PartialDefinition {
    pub conjuncts: Vec<Expr>,
    pub aggregation: Aggregation,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct PartialKey {
    /// Covers the segment's content hash and its delete markers.
    pub part: SnapshotVersion,
    pub definition: Arc<PartialDefinition>,
}

#[derive(Clone)]
pub(super) enum Partial {
    Groups(Batch),
    /// The partial has too many groups, or raises an error, so queries scan the segment.
    Unusable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    pub hit_count: u64,
    /// The number of partials that were computed.
    pub miss_count: u64,
    pub used_bytes: usize,
}

/// Evicts the least recently used partials when it is full.
pub struct PartialCache {
    max_capacity_bytes: usize,
    state: Mutex<CacheState>,
}

struct CacheState {
    entries: LruCache<PartialKey, Entry>,
    capacity_bytes: usize,
    statistics: CacheStatistics,
}

#[derive(Default)]
struct Entry {
    /// The query that computes the partial holds the lock, and other queries wait for it.
    slot: Arc<Mutex<Option<Partial>>>,
    byte_count: usize,
}

impl PartialCache {
    /// A `capacity_bytes` of zero disables the cache.
    pub fn new(capacity_bytes: usize) -> Self {
        let statistics = CacheStatistics::default();
        let state = CacheState { entries: LruCache::unbounded(), capacity_bytes: 0, statistics };
        Self { max_capacity_bytes: capacity_bytes, state: Mutex::new(state) }
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        self.state.lock().statistics
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.max_capacity_bytes > 0
    }

    pub(super) fn grow_for_fragment(&self, row_count: usize) {
        let byte_count = MIN_CAPACITY_BYTES + CAPACITY_BYTES_PER_ROW * row_count;
        let mut state = self.state.lock();
        state.capacity_bytes = byte_count.clamp(state.capacity_bytes, self.max_capacity_bytes);
    }

    pub(super) fn contains_key(&self, key: &PartialKey) -> bool {
        self.state.lock().entries.contains(key)
    }

    /// An error of `compute` is not cached: the next waiting query computes the partial itself.
    pub(super) fn get_or_compute(
        &self,
        key: &PartialKey,
        compute: impl FnOnce() -> Result<Partial>,
    ) -> Result<Partial> {
        let slot = self.state.lock().get_or_create_slot(key);
        let mut content = slot.lock();
        if let Some(partial) = &*content {
            self.state.lock().statistics.hit_count += 1;
            return Ok(partial.clone());
        }
        let partial = content.insert(run_without_preemption(compute)?).clone();
        let mut state = self.state.lock();
        state.statistics.miss_count += 1;
        if let Partial::Groups(groups) = &partial
            && state.entries.peek(key).is_some_and(|entry| Arc::ptr_eq(&entry.slot, &slot))
        {
            state.charge_entry(key, groups.estimate_bytes());
        }
        Ok(partial)
    }
}

impl CacheState {
    fn get_or_create_slot(&mut self, key: &PartialKey) -> Arc<Mutex<Option<Partial>>> {
        if let Some(entry) = self.entries.get(key) {
            return entry.slot.clone();
        }
        let slot = self.entries.get_or_insert(key.clone(), Entry::default).slot.clone();
        let PartialDefinition { conjuncts, aggregation } = &*key.definition;
        let mut byte_count = ENTRY_OVERHEAD_BYTES;
        for expr in conjuncts.iter().chain(aggregation.list_expressions()) {
            expr.visit(&mut |node| {
                byte_count +=
                    size_of::<Expr>() + node.as_literal().map_or(0, |value| value.estimate_bytes());
            });
        }
        self.charge_entry(key, byte_count);
        slot
    }

    fn charge_entry(&mut self, key: &PartialKey, byte_count: usize) {
        if let Some(entry) = self.entries.peek_mut(key) {
            entry.byte_count += byte_count;
            self.statistics.used_bytes += byte_count;
        }
        while self.statistics.used_bytes > self.capacity_bytes
            && let Some((_, evicted)) = self.entries.pop_lru()
        {
            self.statistics.used_bytes -= evicted.byte_count;
        }
    }
}
