//! Suspends the thread of a computation at the points that the computation chooses.

use std::any::Any;
use std::cell::RefCell;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::{ComputeOwner, Scheduler};

use crate::trace::{ThreadWait, measure_thread_wait};

thread_local! {
    static CURRENT_STATE: RefCell<Option<Arc<State>>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct State {
    scheduler: Weak<Scheduler>,
    owner: ComputeOwner,
    is_preempted: Mutex<bool>,
    resumption: Condvar,
    /// Whether the computation is in [`run_without_core`].
    is_blocked: watch::Sender<bool>,
    /// See [`hold_guard`].
    guard: OnceLock<Box<dyn Any + Send + Sync>>,
}

/// Dropping it resumes the computation, so that a cancelled one can end.
pub(super) struct PreemptionSwitch(Arc<State>);

impl PreemptionSwitch {
    pub fn new(scheduler: &Arc<Scheduler>, owner: ComputeOwner) -> Self {
        Self(Arc::new(State { scheduler: Arc::downgrade(scheduler), owner, ..State::default() }))
    }

    pub fn set_preempted(&self, is_preempted: bool) {
        *self.0.is_preempted.lock() = is_preempted;
        self.0.resumption.notify_one();
    }

    pub async fn wait_for_blocking_state(&self, is_blocked: bool) {
        // The sender outlives this borrow of it, so the wait cannot fail.
        let _ = self.0.is_blocked.subscribe().wait_for(|&state| state == is_blocked).await;
    }

    /// Subjects `work` to this switch.
    pub fn control_work<F: FnOnce()>(&self, work: F) -> impl FnOnce() + use<F> {
        let state = self.0.clone();
        || run_with_state(Some(state), work)
    }
}

impl Drop for PreemptionSwitch {
    fn drop(&mut self) {
        self.set_preempted(false);
    }
}

/// Blocks while shorter computations have this one's core. Does nothing outside
/// [`run_compute`](crate::run_compute).
pub fn yield_if_preempted() {
    CURRENT_STATE.with_borrow(|state| {
        if let Some(state) = state {
            state
                .resumption
                .wait_while(&mut state.is_preempted.lock(), |is_preempted| *is_preempted);
        }
    });
}

/// Whether this thread runs only one computation, which holds no lock that others wait for.
pub(crate) fn can_block_thread() -> bool {
    CURRENT_STATE.with_borrow(Option::is_some)
}

/// Returns the scheduler of this computation, if it can block its thread.
pub(super) fn get_scheduler() -> Option<Arc<Scheduler>> {
    CURRENT_STATE.with_borrow(|state| state.as_ref()?.scheduler.upgrade())
}

pub(super) fn get_owner() -> Option<ComputeOwner> {
    CURRENT_STATE.with_borrow(|state| Some(state.as_ref()?.owner.clone()))
}

/// Keeps the result of `create` until this computation ends. Does nothing if it has one already,
/// or cannot block its thread.
pub(crate) fn hold_guard<T: Any + Send + Sync>(create: impl FnOnce() -> T) {
    CURRENT_STATE.with_borrow(|state| {
        if let Some(state) = state {
            state.guard.get_or_init(|| Box::new(create()));
        }
    });
}

/// Runs `wait`, which mostly sleeps, while other computations have this one's core.
pub(crate) fn run_without_core<T>(wait: impl FnOnce() -> T) -> T {
    let Some(state) = CURRENT_STATE.with_borrow(Clone::clone) else { return wait() };
    state.is_blocked.send_replace(true);
    let output = measure_thread_wait(ThreadWait::Memory, || run_with_state(None, wait));
    state.is_blocked.send_replace(false);
    yield_if_preempted();
    output
}

/// Runs `work`, which holds a lock that other computations may wait for, without yielding.
pub fn run_without_preemption<T>(work: impl FnOnce() -> T) -> T {
    run_with_state(None, work)
}

fn run_with_state<T>(state: Option<Arc<State>>, work: impl FnOnce() -> T) -> T {
    let previous_state = CURRENT_STATE.replace(state);
    let output = work();
    CURRENT_STATE.set(previous_state);
    output
}
