//! Work that must not run on the thread that serves the links.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::time::Duration;

use tokio::task::JoinError;

use crate::trace::{WorkKind, WorkTimer};

thread_local! {
    static RUNS_INLINE: Cell<bool> = const { Cell::new(false) };
    static SIMULATED_DISK_LATENCY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Makes this thread run blocking work itself, as a deterministic simulation requires.
pub fn run_inline_on_this_thread() {
    RUNS_INLINE.set(true);
}

/// Makes each inline [`run_blocking`] on this thread take `latency` on Tokio's clock.
pub fn set_simulated_disk_latency(latency: Duration) {
    SIMULATED_DISK_LATENCY.set(latency);
}

pub(crate) fn runs_inline() -> bool {
    RUNS_INLINE.get()
}

/// Runs disk I/O on another thread.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let _timer = WorkTimer::start(WorkKind::FileOperation);
    if runs_inline() {
        // A simulated crash can come before the operation, or before its result is seen.
        sleep_half_of_disk_latency().await;
        let output = work();
        sleep_half_of_disk_latency().await;
        return output;
    }
    join_task(tokio::task::spawn_blocking(work)).await
}

async fn sleep_half_of_disk_latency() {
    let latency = SIMULATED_DISK_LATENCY.get();
    if !latency.is_zero() {
        tokio::time::sleep(latency / 2).await;
    }
}

pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await {
        Ok(output) => output,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}
