//! Runs CPU-bound work off the thread that serves the links, one computation for each core.
//!
//! A [`FairQueue`](crate::FairQueue) decides which one gets the next time slice, so short jobs overtake
//! long ones without a size estimate. Preemption is cooperative: a computation that never
//! calls [`yield_if_preempted`] loses its core to the next one, but keeps running beside it.

mod cores;
mod owner;
mod preemption;
mod scope;
mod tasks;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cutwise_types::{Error, Result};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep_until;
use tokio_util::task::AbortOnDropHandle;

use self::cores::CoreQueue;
pub use self::owner::ComputeOwner;
use self::preemption::PreemptionSwitch;
pub(crate) use self::preemption::{can_block_thread, hold_guard, run_without_core};
pub use self::preemption::{run_without_preemption, yield_if_preempted};
use self::scope::ComputationScope;
pub use self::scope::{
    check_cancellation, clear_computation_state, create_scratch_reservation, get_cancellation_flag,
    get_computation_state, is_in_computation, set_scratch_budget,
};
pub use self::tasks::{count_idle_cores, run_tasks};
use crate::blocking::{join_task, runs_inline};
use crate::trace::{WorkKind, WorkTimer};

/// The longest wait of a new computation for a core that a long one has.
const TIME_SLICE: Duration = Duration::from_millis(5);
/// Bounds the started computations, each of which keeps its thread while it is preempted. At the
/// bound even a short one waits, so it is above the default number of client connections.
pub const MAX_COMPUTE_THREAD_COUNT: usize = 2048;

thread_local! {
    /// A node has one thread for asynchronous tasks, and so one scheduler.
    static SCHEDULER: Arc<Scheduler> =
        Scheduler::new(count_cores());
}

/// A simulated node has one core, so that no run depends on the machine.
pub fn count_cores() -> usize {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    if runs_inline() { 1 } else { *CORE_COUNT }
}

/// Runs CPU-bound query work on another thread. A panic fails that work only. Dropping the future
/// discards `work` if it has not started, and otherwise makes [`check_cancellation`] fail in it.
pub async fn run_compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    run_compute_unless(false, work).await
}

/// As [`run_compute`], but runs `work` on this thread if it `is_short`: under about a millisecond.
pub async fn run_compute_unless<T: Send + 'static>(
    is_short: bool,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let work = || {
        catch_unwind(AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err(Error::internal("an operator panicked")))
    };
    let scope = ComputationScope::default();
    let timer =
        WorkTimer::start(if is_short { WorkKind::ShortComputation } else { WorkKind::Computation });
    let work = WorkTimer::enclose_work(timer.as_ref(), scope.enclose_work(work));
    if is_short || runs_inline() {
        return work();
    }
    let (sender, receiver) = oneshot::channel();
    let task = SCHEDULER.with(Arc::clone).spawn_computation(Box::new(|| drop(sender.send(work()))));
    join_task(task).await;
    receiver.await.expect("a finished computation has sent its output")
}

type Work = Box<dyn FnOnce() + Send>;

struct Scheduler {
    cores: Arc<CoreQueue>,
    threads: Arc<Semaphore>,
}

impl Scheduler {
    fn new(core_count: usize) -> Arc<Self> {
        let threads = Arc::new(Semaphore::new(MAX_COMPUTE_THREAD_COUNT));
        Arc::new(Self { cores: CoreQueue::new(core_count), threads })
    }

    /// A task of its own releases the core even while the caller does not poll for the result.
    fn spawn_computation(self: Arc<Self>, work: Work) -> AbortOnDropHandle<()> {
        let owner = ComputeOwner::get_current();
        AbortOnDropHandle::new(tokio::spawn(async move { self.run_computation(owner, work).await }))
    }

    async fn run_computation(self: &Arc<Self>, owner: ComputeOwner, work: Work) {
        let thread = self.threads.clone().acquire_owned().await;
        let claim = self.cores.create_claim(owner.clone());
        let mut core = self.cores.acquire_core(&claim).await;
        let switch = PreemptionSwitch::new(self, owner);
        let work = switch.control_work(work);
        let completion = join_task(tokio::task::spawn_blocking(|| {
            work();
            drop(thread);
        }));
        let share_core = async {
            loop {
                let start_time = core.slice_start;
                let wait_for_slice_end = async {
                    // A timer costs a system call, so none is set while no computation waits.
                    self.cores.wait_for_contention().await;
                    sleep_until(start_time + TIME_SLICE).await;
                };
                let is_blocked = tokio::select! {
                    biased;
                    () = switch.wait_for_blocking_state(true) => true,
                    () = wait_for_slice_end => false,
                };
                if is_blocked || !core.renew_slice() {
                    switch.set_preempted(true);
                    drop(core);
                    switch.wait_for_blocking_state(false).await;
                    core = self.cores.acquire_core(&claim).await;
                    switch.set_preempted(false);
                }
            }
        };
        tokio::select! {
            biased;
            () = completion => {}
            () = share_core => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

    use parking_lot::Mutex;

    use super::*;

    fn spin_until(flag: &AtomicBool) {
        while !flag.load(SeqCst) {
            yield_if_preempted();
        }
    }

    #[tokio::test]
    async fn a_short_computation_overtakes_long_ones_on_one_core() {
        static HAS_SHORT_RUN: AtomicBool = AtomicBool::new(false);
        static FINISHED_COUNT: AtomicUsize = AtomicUsize::new(0);
        let scheduler = Scheduler::new(1);
        let run_long = || {
            spin_until(&HAS_SHORT_RUN);
            FINISHED_COUNT.fetch_add(1, SeqCst);
        };
        let mut tasks: Vec<_> =
            (0..80).map(|_| scheduler.clone().spawn_computation(Box::new(run_long))).collect();
        tasks.push(scheduler.spawn_computation(Box::new(|| HAS_SHORT_RUN.store(true, SeqCst))));
        for task in tasks {
            task.await.unwrap();
        }
        assert_eq!(FINISHED_COUNT.load(SeqCst), 80);
    }

    #[tokio::test]
    async fn a_preempted_lock_holder_gets_the_core_back_from_a_blocked_computation() {
        static LOG: Mutex<Vec<&str>> = Mutex::new(Vec::new());
        static HAS_WAITER: AtomicBool = AtomicBool::new(false);
        let scheduler = Scheduler::new(1);
        let (locked, is_locked) = oneshot::channel();
        let holder = scheduler.clone().spawn_computation(Box::new(|| {
            let mut log = LOG.lock();
            locked.send(()).unwrap();
            spin_until(&HAS_WAITER);
            yield_if_preempted();
            log.push("holder");
        }));
        is_locked.await.unwrap();
        let waiter = scheduler.spawn_computation(Box::new(|| {
            HAS_WAITER.store(true, SeqCst);
            LOG.lock().push("waiter");
        }));
        tokio::try_join!(holder, waiter).unwrap();
        assert_eq!(*LOG.lock(), ["holder", "waiter"]);
    }

    /// The clock is paused, so no time slice ends.
    #[tokio::test(start_paused = true)]
    async fn a_computation_that_waits_for_memory_gives_up_its_core() {
        let (scheduler, budget) = (Scheduler::new(1), crate::MemoryBudget::new(100));
        let reservation = budget.open_subaccount().reserve(60).unwrap();
        let (sender, outcome) = oneshot::channel();
        let waiter = scheduler.clone().spawn_computation(Box::new(move || {
            let mut reservation = budget.open_subaccount().create_reservation();
            sender.send(reservation.grow_or_wait(70, &|| Ok(()))).unwrap();
        }));
        let holder = scheduler.spawn_computation(Box::new(|| drop(reservation)));
        tokio::try_join!(waiter, holder).unwrap();
        assert_eq!(outcome.await.unwrap(), Ok(()));
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_computation() {
        for is_short in [false, true] {
            let error = run_compute_unless::<()>(is_short, || panic!("planted")).await.unwrap_err();
            assert!(error.message.contains("panicked"), "{error}");
            assert_eq!(run_compute(|| Ok(7)).await.unwrap(), 7);
        }
    }
}
