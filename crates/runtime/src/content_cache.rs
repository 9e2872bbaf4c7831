//! A cache of the derived data that jobs leave behind: programs, messages, stage outputs, slices.
//!
//! A value is named by a digest of its content, or of what it was computed from. Any value may be
//! missing at any time, which costs time only.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use tokio::time::Instant;

use crate::{EvictableCache, MemoryBudget, Reservation};

/// The cache takes at most this share of the node's memory, and gives way to queries.
const CAPACITY_DIVISOR: usize = 8;
/// One value takes at most this share of the cache.
const VALUE_DIVISOR: usize = 4;
const ENTRY_OVERHEAD_BYTES: usize = 256;

pub type Digest = [u8; 16];
type Key = (TypeId, Digest);

/// The hash is cryptographic, because clients choose the rows that it names.
pub fn compute_digest(bytes: &[u8]) -> Digest {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}

/// Evicts the value that would expire first, so a value that is expensive to get again is given a
/// long retention.
pub struct ContentCache {
    memory: MemoryBudget,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Key, Entry>,
    /// Invariant: has the expiry time of each entry.
    expiries: BTreeSet<(Instant, Key)>,
}

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    retention: Duration,
    expiry_time: Instant,
    _reservation: Reservation,
}

impl ContentCache {
    pub fn new(memory: &MemoryBudget) -> Arc<Self> {
        let cache = Arc::new(Self { memory: memory.open_account(), state: Mutex::default() });
        memory.register_cache(Arc::<Self>::downgrade(&cache));
        cache
    }

    /// Restarts the value's retention.
    pub fn find_value<T: Any + Send + Sync>(&self, name: Digest) -> Option<Arc<T>> {
        let key = (TypeId::of::<T>(), name);
        let State { entries, expiries } = &mut *self.state.lock();
        let entry = entries.get_mut(&key)?;
        expiries.remove(&(entry.expiry_time, key));
        entry.expiry_time = Instant::now() + entry.retention;
        expiries.insert((entry.expiry_time, key));
        entry.value.clone().downcast().ok()
    }

    /// Keeps `value`, if it fits, until it has been unused for `retention`.
    pub fn insert_value<T: Any + Send + Sync>(
        &self,
        name: Digest,
        value: Arc<T>,
        byte_count: usize,
        retention: Duration,
    ) {
        let (key, capacity) =
            ((TypeId::of::<T>(), name), self.memory.get_limit_bytes() / CAPACITY_DIVISOR);
        let fits = byte_count <= capacity / VALUE_DIVISOR;
        let reservation = fits.then(|| self.memory.reserve(byte_count + ENTRY_OVERHEAD_BYTES));
        let mut state = self.state.lock();
        if let Some(replaced) = state.entries.remove(&key) {
            state.expiries.remove(&(replaced.expiry_time, key));
        }
        if let Some(Ok(reservation)) = reservation {
            let expiry_time = Instant::now() + retention;
            state
                .entries
                .insert(key, Entry { value, retention, expiry_time, _reservation: reservation });
            state.expiries.insert((expiry_time, key));
        }
        while self.memory.get_used_bytes() > capacity && state.remove_first_entry() {}
    }

    pub fn get_used_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }

    pub fn remove_expired_values(&self) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        while state.expiries.first().is_some_and(|(expiry_time, _)| *expiry_time <= now) {
            state.remove_first_entry();
        }
    }
}

impl State {
    fn remove_first_entry(&mut self) -> bool {
        self.expiries.pop_first().and_then(|(_, key)| self.entries.remove(&key)).is_some()
    }
}

impl EvictableCache for ContentCache {
    fn evict_entry(&self) -> bool {
        self.state.lock().remove_first_entry()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn values_give_way_to_the_capacity_to_time_and_to_queries() {
        let memory = MemoryBudget::new(80_000);
        let cache = ContentCache::new(&memory);
        for seconds in [5u8, 1, 4, 2, 3] {
            cache.insert_value(
                [seconds; 16],
                Arc::new(seconds),
                2000,
                Duration::from_secs(seconds.into()),
            );
        }
        let list_values = || {
            Vec::from_iter((1..=5).filter_map(|name| Some(*cache.find_value::<u8>([name; 16])?)))
        };
        assert_eq!(list_values(), [2, 3, 4, 5]);
        tokio::time::sleep(Duration::from_secs(3)).await;
        cache.remove_expired_values();
        assert_eq!(list_values(), [4, 5]);
        let _reservation = memory.reserve(77_000).unwrap();
        assert_eq!(list_values(), [5]);
    }
}
