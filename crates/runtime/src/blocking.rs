//! Work that must not run on the thread that serves the links.

use std::cell::Cell;
use std::panic::resume_unwind;

use tokio::task::JoinError;

thread_local! {
    pub(crate) static RUNS_INLINE: Cell<bool> = const { Cell::new(false) };
}

/// Makes this thread run blocking work itself, as a deterministic simulation requires.
pub fn run_inline_on_this_thread() {
    RUNS_INLINE.set(true);
}

pub(crate) fn runs_inline() -> bool {
    RUNS_INLINE.get()
}

/// Runs disk I/O on another thread.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if runs_inline() {
        return work();
    }
    join_task(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await {
        Ok(output) => output,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}
