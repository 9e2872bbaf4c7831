//! Lets one computation use the idle cores of its node.
//!
//! A *helper* is an ordinary computation, so it is preempted as any other. It starts only on an idle
//! core, and takes no further task while another computation waits. A simulated node has no
//! scheduler and so no helpers, which keeps it deterministic.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};

use cutwise_types::{Error, Result};

use super::preemption::{get_scheduler, run_without_core};
use super::scope::enclose_in_current_scope;

/// A helper waits once the outputs that are not consumed yet reach this many for each helper.
const OUTPUTS_PER_HELPER: usize = 2;

type Consumer<'a, T> = dyn FnMut(T) -> Result<ControlFlow<()>> + 'a;

/// Returns the cores that helpers of the current computation could start on.
pub fn count_idle_cores() -> usize {
    get_scheduler().map_or(0, |scheduler| {
        scheduler.cores.count_idle_cores().min(scheduler.threads.available_permits())
    })
}

/// Calls `run_task(index, emit)` for each index below `task_count`, on this thread and on up to
/// `max_helper_count` others. This thread passes all that they emit to `consume`, in any order,
/// until that returns `Break` or a task fails. No task is running when it returns.
pub fn run_tasks<T: Send + 'static>(
    task_count: usize,
    max_helper_count: usize,
    run_task: impl Fn(usize, &mut Consumer<'_, T>) -> Result<ControlFlow<()>> + Send + Sync + 'static,
    consume: &mut Consumer<'_, T>,
) -> Result<ControlFlow<()>> {
    let tasks = Arc::new(Tasks { task_count, next_index: AtomicUsize::new(0), run_task });
    let helper_count = max_helper_count.min(count_idle_cores()).min(task_count.saturating_sub(1));
    let (sender, receiver) = sync_channel(OUTPUTS_PER_HELPER * helper_count);
    let mut helpers = Vec::new();
    if let Some(scheduler) = get_scheduler() {
        for _ in 0..helper_count {
            let (tasks, sender, cores) = (tasks.clone(), sender.clone(), scheduler.cores.clone());
            let work = enclose_in_current_scope(move || {
                tasks.run_helper(&sender, &|| cores.has_waiters())
            });
            helpers.push(scheduler.clone().spawn_computation(Box::new(work)));
        }
    }
    drop(sender);
    let outcome = tasks.run_and_consume(&receiver, consume);
    tasks.next_index.fetch_max(task_count, Ordering::Relaxed);
    while receive_output(&receiver).is_some() {}
    outcome
}

struct Tasks<F> {
    task_count: usize,
    next_index: AtomicUsize,
    run_task: F,
}

impl<F> Tasks<F> {
    fn claim_task(&self) -> Option<usize> {
        Some(self.next_index.fetch_add(1, Ordering::Relaxed))
            .filter(|&index| index < self.task_count)
    }

    fn run_helper<T>(&self, sender: &SyncSender<Result<T>>, should_end: &dyn Fn() -> bool)
    where
        F: Fn(usize, &mut Consumer<'_, T>) -> Result<ControlFlow<()>>,
    {
        let send = |message| match sender.try_send(message) {
            Err(TrySendError::Full(message)) => run_without_core(|| sender.send(message).is_ok()),
            result => result.is_ok(),
        };
        while let Some(index) = self.claim_task() {
            let emit = &mut |output| {
                Ok(if send(Ok(output)) {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                })
            };
            let outcome = catch_unwind(AssertUnwindSafe(|| (self.run_task)(index, emit)));
            match outcome.unwrap_or_else(|_| Err(Error::internal("an operator panicked"))) {
                Ok(ControlFlow::Continue(())) if !should_end() => {}
                Ok(_) => return,
                Err(error) => {
                    send(Err(error));
                    return;
                }
            }
        }
    }

    fn run_and_consume<T>(
        &self,
        receiver: &Receiver<Result<T>>,
        consume: &mut Consumer<'_, T>,
    ) -> Result<ControlFlow<()>>
    where
        F: Fn(usize, &mut Consumer<'_, T>) -> Result<ControlFlow<()>>,
    {
        while let Some(index) = self.claim_task() {
            let flow = (self.run_task)(index, &mut |output| {
                consume_outputs(std::iter::once(Ok(output)).chain(receiver.try_iter()), consume)
            })?;
            if flow.is_break() || consume_outputs(receiver.try_iter(), consume)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        consume_outputs(std::iter::from_fn(|| receive_output(receiver)), consume)
    }
}

fn consume_outputs<T>(
    outputs: impl Iterator<Item = Result<T>>,
    consume: &mut Consumer<'_, T>,
) -> Result<ControlFlow<()>> {
    for output in outputs {
        if consume(output?)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// Returns `None` once all helpers have ended.
fn receive_output<T>(receiver: &Receiver<T>) -> Option<T> {
    receiver.try_recv().ok().or_else(|| run_without_core(|| receiver.recv().ok()))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use tokio::sync::oneshot;

    use super::super::{Scheduler, yield_if_preempted};
    use super::*;

    const CONTINUE: Result<ControlFlow<()>> = Ok(ControlFlow::Continue(()));

    async fn run_on_cores<T: Send + 'static>(core_count: usize, work: fn() -> T) -> T {
        let (sender, receiver) = oneshot::channel();
        let work = Box::new(move || drop(sender.send(work())));
        Scheduler::new(core_count).spawn_computation(work).await.unwrap();
        receiver.await.unwrap()
    }

    #[tokio::test]
    async fn each_task_runs_once_and_each_idle_core_gets_a_helper() {
        let outputs = run_on_cores(3, || {
            let (barrier, mut outputs) = (Barrier::new(3), Vec::new());
            let run_task = move |index, emit: &mut Consumer<'_, _>| {
                if index < 3 {
                    barrier.wait();
                }
                (0..10).try_for_each(|_| emit((index, std::thread::current().id())).map(drop))?;
                CONTINUE
            };
            let flow = run_tasks(50, 8, run_task, &mut |output| {
                outputs.push(output);
                CONTINUE
            });
            assert_eq!(flow, CONTINUE);
            outputs
        });
        let (mut indexes, threads): (Vec<_>, HashSet<_>) = outputs.await.into_iter().unzip();
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq((0..500).map(|output| output / 10)));
        assert_eq!(threads.len(), 3);
    }

    #[tokio::test]
    async fn a_panic_of_a_helper_fails_the_caller_after_all_tasks_have_ended() {
        static RUNNING_COUNT: AtomicUsize = AtomicUsize::new(0);
        let outcome = run_on_cores(4, || {
            let (barrier, caller) = (Barrier::new(4), std::thread::current().id());
            let run_task = move |index, emit: &mut Consumer<'_, ()>| {
                barrier.wait();
                assert!(index < 2 || std::thread::current().id() == caller, "planted");
                RUNNING_COUNT.fetch_add(1, Ordering::SeqCst);
                let outcome = (0..100).try_for_each(|_| emit(()).map(drop));
                RUNNING_COUNT.fetch_sub(1, Ordering::SeqCst);
                outcome.and(CONTINUE)
            };
            (run_tasks(4, 3, run_task, &mut |()| CONTINUE), RUNNING_COUNT.load(Ordering::SeqCst))
        });
        let (outcome, running_count) = outcome.await;
        assert!(outcome.unwrap_err().message.contains("panicked"));
        assert_eq!(running_count, 0);
    }

    #[tokio::test]
    async fn a_short_computation_overtakes_one_that_has_all_cores() {
        static STARTED_COUNT: AtomicUsize = AtomicUsize::new(0);
        let scheduler = Scheduler::new(2);
        let run_task = |_, _: &mut Consumer<'_, ()>| {
            STARTED_COUNT.fetch_add(1, Ordering::SeqCst);
            while STARTED_COUNT.load(Ordering::SeqCst) < 100 {
                yield_if_preempted();
            }
            CONTINUE
        };
        let run_long = move || assert_eq!(run_tasks(8, 1, run_task, &mut |()| CONTINUE), CONTINUE);
        let long = scheduler.clone().spawn_computation(Box::new(run_long));
        while STARTED_COUNT.load(Ordering::SeqCst) < 2 {
            tokio::task::yield_now().await;
        }
        let run_short = || _ = STARTED_COUNT.fetch_add(100, Ordering::SeqCst);
        tokio::try_join!(long, scheduler.spawn_computation(Box::new(run_short))).unwrap();
        assert_eq!(STARTED_COUNT.load(Ordering::SeqCst), 108);
    }
}
