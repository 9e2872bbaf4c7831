//! The memory that a node's queries, uncommitted writes and queued messages share.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;

use crate::compute::{can_block_thread, hold_token, run_without_core};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// An account is large above the limit divided by this. Memory is short above a third of the limit.
const LARGE_ACCOUNT_DIVISOR: usize = 256;
const SHORTAGE_DIVISOR: usize = 3;
const MAX_LARGE_COMPUTATION_COUNT: usize = 3;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);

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
    /// The bytes of the accounts that are waiting for memory, and so release none.
    blocked_bytes: AtomicUsize,
    /// Each large computation holds a clone.
    large_token: Mutex<Arc<()>>,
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
            blocked_bytes: 0.into(),
            large_token: Mutex::default(),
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

    /// Call this before the account grows by `byte_count`. While memory is short, a computation that
    /// thereby becomes large waits until few others are, so that they do not all fail half done.
    pub fn wait_for_admission(
        &self,
        byte_count: usize,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        let pool = &self.0.pool;
        if self.get_used_bytes().saturating_add(byte_count)
            <= pool.limit_bytes / LARGE_ACCOUNT_DIVISOR
        {
            return Ok(());
        }
        let try_acquire = || {
            let token = pool.large_token.lock();
            (Arc::strong_count(&token) <= MAX_LARGE_COMPUTATION_COUNT
                || pool.used_bytes.load(Ordering::Relaxed) <= pool.limit_bytes / SHORTAGE_DIVISOR)
                .then(|| token.clone())
        };
        hold_token(|| {
            let mut token = try_acquire();
            if token.is_none() {
                self.wait_until(ADMISSION_TIMEOUT, || {
                    token = try_acquire();
                    check_cancellation().map(|()| token.is_some())
                })?;
            }
            Ok(token.unwrap_or_else(|| pool.large_token.lock().clone()))
        })
    }

    /// Polls `is_done` without a core, for at most `timeout`. Meanwhile the account counts as blocked.
    fn wait_until(
        &self,
        timeout: Duration,
        mut is_done: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let (blocked_bytes, own_bytes) = (&self.0.pool.blocked_bytes, self.get_used_bytes());
        blocked_bytes.fetch_add(own_bytes, Ordering::Relaxed);
        run_without_core(|| {
            let (mut outcome, mut waiting_time) = (is_done(), Duration::ZERO);
            while outcome == Ok(false) && waiting_time < timeout {
                std::thread::sleep(POLL_INTERVAL);
                (outcome, waiting_time) = (is_done(), waiting_time + POLL_INTERVAL);
            }
            blocked_bytes.fetch_sub(own_bytes, Ordering::Relaxed);
            outcome.map(drop)
        })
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
        let Pool { limit_bytes, used_bytes, .. } = &*self.budget.0.pool;
        let add = |used: usize| used.checked_add(byte_count).filter(|total| total <= limit_bytes);
        while let Err(used) = used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add) {
            if byte_count <= *limit_bytes && self.budget.0.pool.evict_entry() {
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

    /// As [`Self::grow`], but a computation on its own thread first waits for other accounts to
    /// release memory, and leaves its core to them. It does not wait for its own account or for
    /// accounts that are waiting too.
    pub fn grow_or_wait(
        &mut self,
        byte_count: usize,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        self.budget.wait_for_admission(byte_count, check_cancellation)?;
        let mut result = self.grow(byte_count);
        if result.is_ok() || !can_block_thread() {
            return result;
        }
        let budget = self.budget.clone();
        let Pool { blocked_bytes, limit_bytes, .. } = &*budget.0.pool;
        budget.wait_until(WAIT_TIMEOUT, || {
            if blocked_bytes.load(Ordering::Relaxed).saturating_add(byte_count) > *limit_bytes {
                return Ok(true);
            }
            check_cancellation()?;
            result = self.grow(byte_count);
            Ok(result.is_ok())
        })?;
        result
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
    use crate::run_compute;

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

    #[tokio::test]
    async fn a_computation_waits_only_for_memory_of_other_accounts() {
        let budget = MemoryBudget::new(100);
        let other = Mutex::new(Some(budget.open_subaccount().reserve(60).unwrap()));
        let result = run_compute(move || {
            let mut reservation = budget.open_subaccount().create_reservation();
            reservation.grow_or_wait(70, &|| {
                other.lock().take();
                Ok(())
            })?;
            Ok(reservation.grow_or_wait(70, &|| panic!("waited for its own account")))
        });
        assert_eq!(result.await.unwrap().unwrap_err().state, SqlState::OUT_OF_MEMORY);
    }
}
