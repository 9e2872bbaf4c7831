//! Shared state whose every change wakes the tasks that wait for it.

use std::ops::Deref;
use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

pub(crate) struct Monitor<T> {
    value: Mutex<T>,
    change: Notify,
}

/// The result of evaluating a condition.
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

impl<T> Monitor<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), change: Notify::new() }
    }

    pub fn read_value(&self) -> impl Deref<Target = T> {
        self.value.lock()
    }

    pub fn update_value<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        let output = update(&mut self.value.lock());
        self.notify_waiters();
        output
    }

    /// Makes the waiters evaluate conditions that depend on more than the value.
    pub fn notify_waiters(&self) {
        self.change.notify_waiters();
    }

    pub async fn wait_until<R>(&self, mut check: impl FnMut(&T) -> Readiness<R>) -> R {
        loop {
            let change = pin!(self.change.notified());
            let readiness = check(&self.value.lock());
            match readiness {
                Readiness::Ready(output) => return output,
                Readiness::Pending => change.await,
                Readiness::PendingUntil(time) => drop(timeout_at(time, change).await),
            }
        }
    }
}
