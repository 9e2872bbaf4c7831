//! The memory that a node's queries, uncommitted writes and queued messages share.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use cutwise_types::{Error, Result, SqlState};

/// One account of a limit that several accounts may share. Clones are the same account.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<Account>);

#[derive(Debug)]
struct Account {
    pool: Arc<Pool>,
    used_bytes: AtomicUsize,
}

#[derive(Debug)]
struct Pool {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    cache: OnceLock<Weak<dyn EvictableCache>>,
}

/// A cache whose entries hold reservations, and give way to other uses of the budget.
pub trait EvictableCache: Send + Sync {
    /// Returns false if the cache is empty. Any reservation may call this, so the cache must not
    /// reserve memory while it holds its own lock.
    fn evict_entry(&self) -> bool;
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        let pool = Arc::new(Pool { limit_bytes, used_bytes: 0.into(), cache: OnceLock::new() });
        Self(Arc::new(Account { pool, used_bytes: 0.into() }))
    }

    /// Returns a budget that shares this one's limit, and counts its own bytes.
    pub fn open_account(&self) -> Self {
        Self(Arc::new(Account { pool: self.0.pool.clone(), used_bytes: 0.into() }))
    }

    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    /// # Panics
    /// If the budget already has a cache.
    pub fn register_cache(&self, cache: Weak<dyn EvictableCache>) {
        self.0.pool.cache.set(cache).expect("a budget has one cache");
    }

    /// Returns the bytes of this account only.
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
}

/// Bytes of a [`MemoryBudget`], which are released on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    byte_count: usize,
}

impl Reservation {
    pub fn grow(&mut self, byte_count: usize) -> Result<()> {
        let Pool { limit_bytes, used_bytes, cache } = &*self.budget.0.pool;
        let add = |used: usize| used.checked_add(byte_count).filter(|total| total <= limit_bytes);
        while let Err(used) = used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add) {
            let cache = cache.get().and_then(Weak::upgrade);
            if byte_count <= *limit_bytes && cache.is_some_and(|cache| cache.evict_entry()) {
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
        self.budget.0.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count += byte_count;
    }

    pub fn shrink(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.budget.0.pool.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        self.budget.0.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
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
