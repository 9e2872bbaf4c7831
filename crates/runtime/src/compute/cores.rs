//! A semaphore of cores whose waiters are in a [`FairQueue`].

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::TIME_SLICE;
use super::owner::ComputeOwner;
use crate::{FairQueue, ServiceScale};

/// In microseconds.
const SCALE: ServiceScale = ServiceScale {
    first_level_amount: TIME_SLICE.as_micros() as u64,
    level_growth: 4,
    long_amount: 320_000,
    max_surplus: 2_000_000,
    max_turn: 2 * TIME_SLICE.as_micros() as u64,
};

/// The age of the owner, and a sequence number.
type Key = (u64, u64);

/// One computation's claim to a core.
#[derive(Clone)]
pub(super) struct Claim {
    owner: ComputeOwner,
    key: Key,
}

pub(super) struct CoreQueue {
    state: Mutex<State>,
    contention: Notify,
}

struct State {
    /// Invariant: zero while there are waiters.
    idle_core_count: usize,
    /// Invariant: has the keys of `waiters`.
    queue: FairQueue<Key>,
    waiters: BTreeMap<Key, (Claim, oneshot::Sender<Core>)>,
    next_sequence: u64,
}

/// The right to run. Dropping it passes it to the next waiter.
pub(super) struct Core {
    queue: Arc<CoreQueue>,
    claim: Claim,
    pub slice_start: Instant,
}

impl CoreQueue {
    pub fn new(core_count: usize) -> Arc<Self> {
        let state = State {
            idle_core_count: core_count,
            queue: FairQueue::new(&SCALE),
            waiters: BTreeMap::new(),
            next_sequence: 0,
        };
        Arc::new(Self { state: Mutex::new(state), contention: Notify::new() })
    }

    pub fn create_claim(&self, owner: ComputeOwner) -> Claim {
        let mut state = self.state.lock();
        state.next_sequence += 1;
        Claim { key: (owner.age, state.next_sequence), owner }
    }

    pub async fn acquire_core(self: &Arc<Self>, claim: &Claim) -> Core {
        let receiver = {
            let mut state = self.state.lock();
            if state.idle_core_count > 0 {
                state.idle_core_count -= 1;
                return self.create_core(claim.clone());
            }
            let (sender, receiver) = oneshot::channel();
            state.queue.insert_job(claim.owner.share, claim.key, *claim.owner.service.lock());
            state.waiters.insert(claim.key, (claim.clone(), sender));
            receiver
        };
        self.contention.notify_waiters();
        receiver.await.expect("a waiter is removed only to receive a core")
    }

    fn create_core(self: &Arc<Self>, claim: Claim) -> Core {
        Core { queue: self.clone(), claim, slice_start: Instant::now() }
    }

    pub fn count_idle_cores(&self) -> usize {
        self.state.lock().idle_core_count
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    pub async fn wait_for_contention(&self) {
        let notified = self.contention.notified();
        if !self.has_waiters() {
            notified.await;
        }
    }
}

impl Core {
    /// Charges the slice that has ended. Returns whether the next belongs to this computation too.
    pub fn renew_slice(&mut self) -> bool {
        self.charge_slice();
        let (Claim { owner, key }, queue) = (&self.claim, &mut self.queue.state.lock().queue);
        queue.insert_job(owner.share, *key, *owner.service.lock());
        let is_next = queue.find_next_job() == Some((owner.share, *key));
        queue.remove_job(owner.share, *key);
        is_next
    }

    fn charge_slice(&mut self) {
        let start_time = std::mem::replace(&mut self.slice_start, Instant::now());
        let microseconds = (self.slice_start - start_time).as_micros() as u64;
        let (Claim { owner, key }, queue) = (&self.claim, &mut self.queue.state.lock().queue);
        queue.charge_job(owner.share, *key, &mut owner.service.lock(), microseconds);
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        self.charge_slice();
        let mut state = self.queue.state.lock();
        while let Some((share, key)) = state.queue.find_next_job() {
            let service = state.queue.remove_job(share, key).expect("the job is in the queue");
            let (claim, waiter) = state.waiters.remove(&key).expect("a job has a waiter");
            if !waiter.is_closed() {
                claim.owner.service.lock().merge_debt(service);
                drop(state);
                // If the waiter is gone by now, the returned core is dropped and passes on.
                drop(waiter.send(self.queue.create_core(claim)));
                return;
            }
        }
        state.idle_core_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;
    use crate::Share;

    #[tokio::test(start_paused = true)]
    async fn a_core_passes_to_one_live_waiter_at_a_time_by_level_and_then_by_age() {
        let queue = CoreQueue::new(1);
        let acquire = |milliseconds: u64, age| {
            let owner = ComputeOwner::new(Share::SYSTEM, age);
            FairQueue::new(&SCALE).charge_job(
                owner.share,
                (),
                &mut owner.service.lock(),
                1000 * milliseconds,
            );
            let (queue, claim) = (queue.clone(), queue.create_claim(owner));
            Box::pin(async move { queue.acquire_core(&claim).await })
        };
        let mut core = acquire(0, 0).await;
        let mut waiters = vec![acquire(30, 1), acquire(10, 3), acquire(10, 2), acquire(0, 4)];
        let context = &mut Context::from_waker(Waker::noop());
        assert!(waiters.iter_mut().all(|waiter| waiter.as_mut().poll(context).is_pending()));
        drop(waiters.pop());
        while let Some(mut expected) = waiters.pop() {
            drop(core);
            assert!(waiters.iter_mut().all(|waiter| waiter.as_mut().poll(context).is_pending()));
            let Poll::Ready(next) = expected.as_mut().poll(context) else { panic!("no core") };
            core = next;
        }
    }
}
