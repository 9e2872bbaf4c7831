//! The memory that a node's queries, uncommitted writes and queued messages share.

mod waiting;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;

use self::waiting::Computations;

/// One account of a limit that several accounts may share. Clones are the same account.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<Account>);

#[derive(Debug)]
struct Account {
    pool: Arc<Pool>,
    /// Also counts this account's bytes.
    parent: Option<MemoryBudget>,
    used_bytes: AtomicUsize,
}

#[derive(Debug)]
struct Pool {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    computations: Computations,
    caches: Mutex<Vec<Weak<dyn EvictableCache>>>,
}

impl Pool {
    /// Evicts from the caches in turn. Returns false if all are empty.
    fn evict_entry(&self) -> bool {
        let caches: Vec<_> = {
            let mut caches = self.caches.lock();
            let shift = caches.len().min(1);
            caches.rotate_left(shift);
            caches.iter().filter_map(Weak::upgrade).collect()
        };
        caches.iter().any(|cache| cache.evict_entry())
    }
}

/// A cache whose entries hold reservations, and give way to other uses of the budget.
pub trait EvictableCache: Send + Sync {
    /// Returns false if the cache is empty. Any reservation may call this, so the cache must not
    /// reserve memory while it holds its own lock.
    fn evict_entry(&self) -> bool;
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let pool = Pool {
            limit_bytes,
            used_bytes: 0.into(),
            computations: Computations::default(),
            caches: Mutex::default(),
        };
        Self(Arc::new(Account { pool: Arc::new(pool), parent: None, used_bytes: 0.into() }))
    }

    /// Returns an account whose bytes also count as this one's, such as that of one query.
    pub fn open_subaccount(&self) -> Self {
        let (pool, parent) = (self.0.pool.clone(), Some(self.clone()));
        Self(Arc::new(Account { pool, parent, used_bytes: 0.into() }))
    }

    /// Returns a budget that shares this one's limit, and counts its own bytes.
    pub fn open_account(&self) -> Self {
        Self(Arc::new(Account { pool: self.0.pool.clone(), parent: None, used_bytes: 0.into() }))
    }

    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    pub fn register_cache(&self, cache: Weak<dyn EvictableCache>) {
        self.0.pool.caches.lock().push(cache);
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.0.pool.limit_bytes
    }

    /// Returns the bytes of this account and its subaccounts.
    pub fn get_used_bytes(&self) -> usize {
        self.0.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns a reservation of zero bytes.
    pub fn create_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), byte_count: 0 }
    }

    /// Fails with SQLSTATE 53200 if `byte_count` more bytes would exceed the limit.
    pub fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        let mut reservation = self.create_reservation();
        reservation.grow(byte_count)?;
        Ok(reservation)
    }

    fn list_counters(&self) -> impl Iterator<Item = &AtomicUsize> {
        std::iter::successors(Some(self), |budget| budget.0.parent.as_ref())
            .map(|budget| &budget.0.used_bytes)
    }
}

/// Bytes of a [`MemoryBudget`], which are released on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    byte_count: usize,
}

impl Reservation {
    pub fn grow(&mut self, byte_count: usize) -> Result<()> {
        self.grow_leaving(byte_count, 0)
    }

    fn grow_leaving(&mut self, byte_count: usize, free_bytes: usize) -> Result<()> {
        let Pool { limit_bytes, used_bytes, .. } = &*self.budget.0.pool;
        let max_bytes = limit_bytes.saturating_sub(free_bytes);
        let add = |used: usize| used.checked_add(byte_count).filter(|&total| total <= max_bytes);
        while let Err(used) = used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add) {
            if byte_count <= max_bytes && self.budget.0.pool.evict_entry() {
                continue;
            }
            let message = format!(
                "out of query memory: {byte_count} more bytes are needed while {used} of \
                 {limit_bytes} bytes are in use"
            );
            return Err(Error::new(SqlState::OUT_OF_MEMORY, message));
        }
        self.record_growth(byte_count);
        Ok(())
    }

    /// Grows even beyond the limit, for memory that has a bound of its own and must not fail because
    /// of a query. Other reservations then fail sooner.
    pub fn grow_unconditionally(&mut self, byte_count: usize) {
        self.budget.0.pool.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.record_growth(byte_count);
    }

    fn record_growth(&mut self, byte_count: usize) {
        for counter in self.budget.list_counters() {
            counter.fetch_add(byte_count, Ordering::Relaxed);
        }
        self.byte_count += byte_count;
    }

    pub fn shrink(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.budget.0.pool.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        for counter in self.budget.list_counters() {
            counter.fetch_sub(byte_count, Ordering::Relaxed);
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        if byte_count > self.byte_count {
            return self.grow(byte_count - self.byte_count);
        }
        self.shrink(self.byte_count - byte_count);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl EvictableCache for Mutex<Vec<Reservation>> {
        fn evict_entry(&self) -> bool {
            self.lock().pop().is_some()
        }
    }

    #[test]
    fn a_reservation_evicts_from_every_cache() {
        let budget = MemoryBudget::new(100);
        let caches =
            [40, 40].map(|bytes| Arc::new(Mutex::new(vec![budget.reserve(bytes).unwrap()])));
        caches.iter().for_each(|cache| budget.register_cache(Arc::downgrade(cache) as _));
        let _reservation = budget.open_subaccount().reserve(90).unwrap();
        assert_eq!(budget.get_used_bytes(), 90);
    }
}
