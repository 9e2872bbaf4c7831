//! Returns freed heap memory to the operating system.
//!
//! glibc returns only the top of a heap. A node that relays an index build frees its keys below
//! live allocations, and would keep those pages for good (journal/node-cpu.md).

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(20);

/// Never returns.
pub async fn trim_heap_periodically() {
    // Nodes that start together on one machine must not all trim at once.
    tokio::time::sleep(TRIM_INTERVAL.mul_f64(rand::random())).await;
    loop {
        // SAFETY: `malloc_trim` takes no pointers and is thread-safe.
        tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await.ok();
        tokio::time::sleep(TRIM_INTERVAL).await;
    }
}
