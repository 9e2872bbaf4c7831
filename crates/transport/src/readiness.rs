//! Lets one task poll only those of its event sources that have woken it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

/// The waker of one event source. It starts as woken.
pub(crate) struct Readiness {
    flag: Arc<Flag>,
    waker: Waker,
}

struct Flag {
    is_woken: AtomicBool,
    task_waker: Arc<AtomicWaker>,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        self.task_waker.wake();
    }
}

impl Readiness {
    pub fn new(task_waker: &Arc<AtomicWaker>) -> Self {
        let flag = Arc::new(Flag { is_woken: true.into(), task_waker: task_waker.clone() });
        Self { waker: flag.clone().into(), flag }
    }

    pub fn wake(&self) {
        self.waker.wake_by_ref();
    }

    /// Returns the context to poll the source with, if it was woken since the last call.
    pub fn take_context(&self) -> Option<Context<'_>> {
        self.flag.is_woken.swap(false, Ordering::Acquire).then(|| Context::from_waker(&self.waker))
    }
}
