//! The tasks of a node, which a simulation can crash and pause together.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Poll, Waker};

use cutwise_types::{Error, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    static CURRENT_SWITCH: PauseSwitch;
}

/// Runs `task` in the background. It is never polled after `shutdown` is cancelled.
///
/// A panic of `task` cancels `shutdown`: a node without one of its services would still answer
/// heartbeats, so no replica would take over. Work for one request uses [`catch_panic`].
pub fn spawn_task(shutdown: &CancellationToken, task: impl Future<Output = ()> + Send + 'static) {
    let (shutdown, task) = (shutdown.clone(), catch_panic(task));
    let task = async move {
        tokio::select! {
            biased;
            () = shutdown.cancelled() => {}
            result = task => {
                if result.is_err() {
                    shutdown.cancel();
                }
            }
        }
    };
    match CURRENT_SWITCH.try_with(PauseSwitch::clone) {
        Ok(switch) => tokio::spawn(switch.control_future(task)),
        Err(_) => tokio::spawn(task),
    };
}

/// Turns a panic of `future` into an internal error.
pub fn catch_panic<F: Future>(future: F) -> impl Future<Output = Result<F::Output>> {
    let mut future = Box::pin(future);
    poll_fn(move |context| {
        catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(context).map(Ok)))
            .unwrap_or_else(|_| Poll::Ready(Err(Error::internal("a task panicked"))))
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_uncaught_panic_shuts_the_node_down() {
        let shutdown = CancellationToken::new();
        let (sender, receiver) = tokio::sync::oneshot::channel::<Result<()>>();
        spawn_task(&shutdown, async {
            sender.send(catch_panic(async { panic!("planted") }).await).unwrap();
        });
        assert!(receiver.await.unwrap().is_err() && !shutdown.is_cancelled());
        spawn_task(&shutdown, async { panic!("planted") });
        tokio::task::yield_now().await;
        assert!(shutdown.is_cancelled());
    }
}
