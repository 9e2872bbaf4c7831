//! Decides which computations wait while memory is short.
//!
//! A computation may grow only if it leaves *headroom* for each larger one. So the largest never
//! waits for the others, and has room to finish however many have started. The headroom is
//! proportional to the smaller computation, so small ones pass large ones that wait.
//! See journal/design/bounded-operators.md.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cutwise_types::Result;
use parking_lot::{Condvar, Mutex};

use super::{Account, MemoryBudget, Reservation};
use crate::compute::{can_block_thread, hold_guard, run_without_core};

/// The end of a registered computation wakes the waiters at once. Other releases are polled.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The longest wait for memory that no larger computation holds, such as unsent results.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// An account of at most the limit divided by this leaves no headroom, and gets none.
const SMALL_ACCOUNT_DIVISOR: usize = 1024;
/// A computation above the limit divided by this leaves as many bytes free. If it then waits in vain,
/// small queries and messages still get memory.
const RESERVE_DIVISOR: usize = 32;
/// A computation leaves this many times its own size for each larger one.
const HEADROOM_FACTOR: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Computations {
    /// The account of each running computation that has not always been small.
    accounts: Mutex<Vec<Weak<Account>>>,
    completion: Condvar,
    /// The bytes of the accounts that are waiting for memory, and so release none.
    blocked_bytes: AtomicUsize,
}

/// Lists an account in [`Computations`] until it is dropped.
struct Registration(MemoryBudget);

impl Registration {
    fn new(budget: &MemoryBudget) -> Self {
        budget.0.pool.computations.accounts.lock().push(Arc::downgrade(&budget.0));
        Self(budget.clone())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let account = &self.0.0;
        let mut accounts = account.pool.computations.accounts.lock();
        let index = accounts.iter().position(|other| other.as_ptr() == Arc::as_ptr(account));
        accounts.swap_remove(index.expect("a registration has its own entry"));
        account.pool.computations.completion.notify_all();
    }
}

impl MemoryBudget {
    /// Returns the bytes that must stay free when this account grows by `byte_count`.
    fn compute_headroom(&self, byte_count: usize) -> usize {
        let (pool, own_bytes) = (&self.0.pool, self.get_used_bytes());
        let new_bytes = own_bytes.saturating_add(byte_count);
        // An account beyond the limit fails without waiting.
        if !(pool.limit_bytes / SMALL_ACCOUNT_DIVISOR + 1..=pool.limit_bytes).contains(&new_bytes) {
            return 0;
        }
        hold_guard(|| Registration::new(self));
        let accounts = pool.computations.accounts.lock();
        // The helpers of a computation register its account again.
        let sizes = BTreeMap::from_iter(accounts.iter().filter_map(|account| {
            Some((account.as_ptr(), account.upgrade()?.used_bytes.load(Ordering::Relaxed)))
        }));
        let sizes = sizes.into_iter().map(|(address, bytes)| (bytes, address));
        let own_address = Arc::as_ptr(&self.0);
        let larger = sizes.filter(|&size| size.1 != own_address && size > (own_bytes, own_address));
        HEADROOM_FACTOR * larger.map(|(bytes, _)| bytes.min(new_bytes)).sum::<usize>()
    }

    /// Polls `is_done` without a core. Meanwhile the account counts as blocked.
    fn wait_until(&self, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
        let Computations { accounts, completion, blocked_bytes } = &self.0.pool.computations;
        let own_bytes = self.get_used_bytes();
        blocked_bytes.fetch_add(own_bytes, Ordering::Relaxed);
        run_without_core(|| {
            let mut outcome = is_done();
            while outcome == Ok(false) {
                completion.wait_for(&mut accounts.lock(), POLL_INTERVAL);
                outcome = is_done();
            }
            blocked_bytes.fetch_sub(own_bytes, Ordering::Relaxed);
            outcome.map(drop)
        })
    }
}

impl Reservation {
    /// As [`Self::grow`], but a computation on its own thread first waits for other accounts to
    /// release memory, and leaves its core to them. It does not wait for its own account or for
    /// smaller accounts that are waiting too.
    pub fn grow_or_wait(
        &mut self,
        byte_count: usize,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        self.grow_in_queue_order(byte_count, 0, WAIT_TIMEOUT, check_cancellation)
    }

    /// Grows only if `spare_bytes` stay free, for memory that the caller can do without. It waits
    /// only for larger computations.
    pub fn try_grow(
        &mut self,
        byte_count: usize,
        spare_bytes: usize,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> bool {
        self.grow_in_queue_order(byte_count, spare_bytes, Duration::ZERO, check_cancellation)
            .is_ok()
    }

    /// `timeout` counts only while the headroom for larger computations is within `spare_bytes`.
    fn grow_in_queue_order(
        &mut self,
        byte_count: usize,
        spare_bytes: usize,
        timeout: Duration,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        if !can_block_thread() {
            return self.grow_leaving(byte_count, spare_bytes);
        }
        let reserve_bytes = self.budget.get_limit_bytes() / RESERVE_DIVISOR;
        let is_large = self.budget.get_used_bytes().saturating_add(byte_count) > reserve_bytes;
        let spare_bytes = if is_large { spare_bytes.max(reserve_bytes) } else { spare_bytes };
        let headroom_bytes = self.budget.compute_headroom(byte_count);
        let mut result = self.grow_leaving(byte_count, headroom_bytes.max(spare_bytes));
        if result.is_ok() || headroom_bytes <= spare_bytes && timeout.is_zero() {
            return result;
        }
        let (budget, mut start_time) = (self.budget.clone(), Instant::now());
        let pool = &budget.0.pool;
        budget.wait_until(|| {
            let headroom_bytes = budget.compute_headroom(byte_count);
            result = self.grow_leaving(byte_count, headroom_bytes.max(spare_bytes));
            let blocked_bytes = pool.computations.blocked_bytes.load(Ordering::Relaxed);
            if result.is_ok() {
                return Ok(true);
            } else if headroom_bytes > spare_bytes {
                start_time = Instant::now();
            } else if start_time.elapsed() >= timeout
                || blocked_bytes.saturating_add(byte_count)
                    > pool.limit_bytes.saturating_sub(spare_bytes)
            {
                return Ok(true);
            }
            check_cancellation().map(|()| false)
        })?;
        result
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::SqlState;
    use tokio::task::JoinSet;

    use super::*;
    use crate::{run_compute, yield_if_preempted};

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

    #[tokio::test]
    async fn a_computation_without_a_bound_leaves_memory_for_small_queries() {
        let budget = MemoryBudget::new(3200);
        let mut reservation = budget.open_subaccount().create_reservation();
        let fill_budget = move || {
            while reservation.grow_or_wait(10, &|| Ok(())).is_ok() {}
            Ok(reservation.get_byte_count())
        };
        assert_eq!(run_compute(fill_budget).await, Ok(3100));
    }

    /// None grows beyond its first step until every other one has taken that step or waits for it.
    #[tokio::test]
    async fn computations_that_start_together_all_get_a_third_of_the_limit() {
        const COUNT: usize = 40;
        static STARTED_COUNT: AtomicUsize = AtomicUsize::new(0);
        let (budget, mut tasks) = (MemoryBudget::new(30_000), JoinSet::new());
        for _ in 0..COUNT {
            let mut reservation = budget.open_subaccount().create_reservation();
            tasks.spawn(run_compute(move || {
                let start = std::sync::Once::new();
                let record_start = || {
                    start.call_once(|| _ = STARTED_COUNT.fetch_add(1, Ordering::SeqCst));
                    Ok(())
                };
                reservation.grow_or_wait(200, &record_start).and(record_start())?;
                for _ in 1..50 {
                    loop {
                        std::thread::sleep(Duration::from_micros(100));
                        yield_if_preempted();
                        if STARTED_COUNT.load(Ordering::SeqCst) == COUNT {
                            break;
                        }
                    }
                    reservation.grow_or_wait(200, &|| Ok(()))?;
                }
                Ok(())
            }));
        }
        assert_eq!(tasks.join_all().await, vec![Ok(()); COUNT]);
    }

    #[test]
    fn a_small_computation_needs_less_headroom_than_a_large_one() {
        let budget = MemoryBudget::new(1000);
        let accounts = [400, 100].map(|bytes| budget.open_subaccount().reserve(bytes).unwrap());
        let _registrations = accounts.each_ref().map(|account| Registration::new(&account.budget));
        assert_eq!(
            accounts.each_ref().map(|account| account.budget.compute_headroom(50)),
            [0, 600]
        );
        assert_eq!(budget.open_subaccount().compute_headroom(10), 80);
    }
}
