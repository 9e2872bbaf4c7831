//! Blocking work, CPU scheduling, memory budgets, a content cache and message serialization.
//!
//! Protocol code reads time only from `tokio::time` and leaves its thread only through
//! [`run_blocking`] and [`run_compute`], so that a simulation can run it deterministically on one
//! thread with a paused clock.

mod blocking;
mod compute;
mod content_cache;
mod fair_queue;
mod huge_pages;
mod memory;
mod message;
mod planted_fault;
mod poll_interval;
mod stopwatch;
mod task;
pub mod trace;

pub use blocking::{run_blocking, run_inline_on_this_thread, set_simulated_disk_latency};
pub use compute::{
    ComputeOwner, MAX_COMPUTE_THREAD_COUNT, check_cancellation, clear_computation_state,
    count_cores, count_idle_cores, create_scratch_reservation, get_cancellation_flag,
    get_computation_state, is_in_computation, run_compute, run_compute_unless, run_tasks,
    run_without_preemption, set_scratch_budget, yield_if_preempted,
};
pub use content_cache::{ContentCache, Digest, compute_digest};
pub use fair_queue::{FairQueue, JobService, ServiceScale, Share, SharePriority};
pub use huge_pages::{fill_huge_pages, reserve_huge_pages};
pub use memory::{EvictableCache, MemoryBudget, Reservation};
pub use message::{decode_message, encode_message};
pub use planted_fault::{PlantedFault, is_fault_planted};
pub use poll_interval::{POLL_RESOLUTION, align_interval, start_aligning_intervals};
pub use stopwatch::{Stopwatch, measure_cpu_time, read_thread_cpu_time, sleep_excluding_pauses};
pub use task::{PauseSwitch, catch_panic, spawn_task};
