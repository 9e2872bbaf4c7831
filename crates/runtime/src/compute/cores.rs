//! A semaphore of cores whose waiters are ordered by priority.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// The least value runs first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    pub level: u32,
    pub sequence: u64,
}

pub(super) struct CoreQueue {
    state: Mutex<State>,
    contention: Notify,
}

struct State {
    /// Invariant: zero while there are waiters.
    idle_core_count: usize,
    waiters: BTreeMap<Priority, oneshot::Sender<Core>>,
    next_sequence: u64,
}

/// The right to run. Dropping it passes it to the first waiter.
pub(super) struct Core(Arc<CoreQueue>);

impl CoreQueue {
    pub fn new(core_count: usize) -> Arc<Self> {
        let state =
            State { idle_core_count: core_count, waiters: BTreeMap::new(), next_sequence: 0 };
        Arc::new(Self { state: Mutex::new(state), contention: Notify::new() })
    }

    pub fn allocate_sequence(&self) -> u64 {
        let mut state = self.state.lock();
        state.next_sequence += 1;
        state.next_sequence
    }

    pub async fn acquire_core(self: &Arc<Self>, priority: Priority) -> Core {
        let receiver = {
            let mut state = self.state.lock();
            if state.idle_core_count > 0 {
                state.idle_core_count -= 1;
                return Core(self.clone());
            }
            let (sender, receiver) = oneshot::channel();
            state.waiters.insert(priority, sender);
            receiver
        };
        self.contention.notify_waiters();
        receiver.await.expect("a waiter is removed only to receive a core")
    }

    pub fn count_idle_cores(&self) -> usize {
        self.state.lock().idle_core_count
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    pub fn has_waiter_before(&self, priority: Priority) -> bool {
        self.state.lock().waiters.range(..priority).next().is_some()
    }

    pub async fn wait_for_contention(&self) {
        let notified = self.contention.notified();
        if self.state.lock().waiters.is_empty() {
            notified.await;
        }
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let Some((_, waiter)) = state.waiters.pop_first() else {
            state.idle_core_count += 1;
            return;
        };
        drop(state);
        // If the waiter is gone, the returned core is dropped and passes to the next one.
        drop(waiter.send(Self(self.0.clone())));
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[tokio::test]
    async fn a_core_passes_to_one_live_waiter_at_a_time_by_level_and_then_by_age() {
        let queue = CoreQueue::new(1);
        let acquire = |level, sequence| Box::pin(queue.acquire_core(Priority { level, sequence }));
        let mut core = acquire(0, 0).await;
        let mut waiters = vec![acquire(2, 1), acquire(1, 3), acquire(1, 2), acquire(0, 4)];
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
