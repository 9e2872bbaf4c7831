//! Work that must not run on the thread that serves the links.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use cutwise_types::{Error, Result};

thread_local! {
    static RUNS_INLINE: Cell<bool> = const { Cell::new(false) };
}

/// Makes this thread run blocking work itself, as a deterministic simulation requires.
pub fn run_inline_on_this_thread() {
    RUNS_INLINE.set(true);
}

/// Runs disk I/O on another thread.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if RUNS_INLINE.get() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}

/// Runs CPU-bound query work on another thread. A panic fails that work only.
pub async fn run_compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    run_blocking(|| {
        catch_unwind(AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err(Error::internal("an operator panicked")))
    })
    .await
}
