//! The tasks of a node, which a simulation can crash and pause together.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    static CURRENT_SWITCH: PauseSwitch;
}

/// Runs `task` in the background. It is never polled after `shutdown` is cancelled.
pub fn spawn_task(shutdown: &CancellationToken, task: impl Future<Output = ()> + Send + 'static) {
    let (shutdown, task) = (shutdown.clone(), Box::pin(task));
    let task = async move {
        tokio::select! {
            biased;
            () = shutdown.cancelled() => {}
            () = task => {}
        }
    };
    match CURRENT_SWITCH.try_with(PauseSwitch::clone) {
        Ok(switch) => tokio::spawn(switch.control_future(task)),
        Err(_) => tokio::spawn(task),
    };
}

/// Simulates SIGSTOP and SIGCONT: while it is paused, the clock runs and its tasks do not.
#[derive(Clone, Default)]
pub struct PauseSwitch {
    /// `Some` while paused.
    suspended_tasks: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl PauseSwitch {
    pub fn set_paused(&self, is_paused: bool) {
        let mut suspended_tasks = self.suspended_tasks.lock();
        if is_paused {
            suspended_tasks.get_or_insert_default();
        } else {
            suspended_tasks.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    /// Subjects `future`, and every task that it starts with [`spawn_task`], to this switch.
    pub fn control_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        let mut future = Box::pin(CURRENT_SWITCH.scope(self.clone(), future));
        poll_fn(move |context| {
            if let Some(wakers) = self.suspended_tasks.lock().as_mut() {
                wakers.push(context.waker().clone());
                return Poll::Pending;
            }
            future.as_mut().poll(context)
        })
    }
}
