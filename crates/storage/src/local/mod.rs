//! One copy of a fragment on this node, whether the node is its home or a candidate.

pub(crate) mod compactor;
pub(crate) mod fences;
pub(crate) mod fetcher;
pub(crate) mod loader;
pub(crate) mod log_format;
pub(crate) mod log_writer;
pub(crate) mod scrubber;
pub(crate) mod segment_files;
pub(crate) mod sources;
pub(crate) mod state;

use std::pin::pin;

use cutwise_types::{NodeId, Result};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use segment_files::SegmentFiles;
use state::CopyState;

pub(crate) struct LocalCopy {
    pub home: NodeId,
    pub segments: SegmentFiles,
    state: Mutex<CopyState>,
    state_changed: Notify,
}

/// The result of evaluating a condition on a copy.
pub(crate) enum Readiness<T> {
    Ready(T),
    /// Evaluate again after the next change.
    Pending,
    /// Evaluate again after the next change or at this time.
    PendingUntil(Instant),
}

impl<T> From<Option<T>> for Readiness<T> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Pending, Self::Ready)
    }
}

impl From<bool> for Readiness<()> {
    fn from(is_ready: bool) -> Self {
        is_ready.then_some(()).into()
    }
}

impl LocalCopy {
    pub fn new(home: NodeId, state: CopyState) -> Self {
        let segments = state.segments.clone();
        Self { home, segments, state: Mutex::new(state), state_changed: Notify::new() }
    }

    /// A change that a task may be waiting for must use [`update_state`](Self::update_state).
    pub fn lock_state(&self) -> MutexGuard<'_, CopyState> {
        self.state.lock()
    }

    pub fn update_state<T>(&self, update: impl FnOnce(&mut CopyState) -> T) -> T {
        let output = update(&mut self.state.lock());
        self.notify_waiters();
        output
    }

    pub fn notify_waiters(&self) {
        self.state_changed.notify_waiters();
    }

    pub async fn wait_until<T>(&self, mut check: impl FnMut(&mut CopyState) -> Readiness<T>) -> T {
        loop {
            let state_changed = pin!(self.state_changed.notified());
            let readiness = check(&mut self.state.lock());
            match readiness {
                Readiness::Ready(output) => return output,
                Readiness::Pending => state_changed.await,
                Readiness::PendingUntil(time) => drop(timeout_at(time, state_changed).await),
            }
        }
    }

    /// Waits until everything that the copy has now is durable, or the disk fails.
    pub async fn wait_for_sync(&self) -> Result<()> {
        let generation = self.lock_state().log.generation;
        self.wait_until(|state| state.log.poll_sync(generation).into()).await
    }
}
