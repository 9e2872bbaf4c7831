//! The runtime, signals and resource limits of this process.

use std::io;

use anyhow::Result;
use cutwise_types::BlockCacheScope;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// As deep as the main thread's stack, for the recursion of the parser and the planner.
const THREAD_STACK_BYTES: usize = 8 << 20;
const MAX_IO_THREAD_COUNT: usize = 512;
/// The ranks of concurrent jobs allocate the same few sizes. See journal/design/node-cpu.md.
const MAX_CACHED_BLOCK_BYTES: usize = 2 << 20;

/// Runs `task` on a single-threaded runtime, and abandons the blocking work that it leaves.
pub fn run_async<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(cutwise_runtime::MAX_COMPUTE_THREAD_COUNT + MAX_IO_THREAD_COUNT)
        .thread_stack_size(THREAD_STACK_BYTES)
        .build()?;
    cutwise_runtime::start_aligning_intervals();
    let _block_cache = BlockCacheScope::open_with_limit(MAX_CACHED_BLOCK_BYTES);
    let result = runtime.block_on(task);
    runtime.shutdown_background();
    result
}

/// Returns whether SIGHUP was ignored before, as it is under `nohup`.
pub fn ignore_hangup_signal() -> bool {
    // SAFETY: `SIG_IGN` installs no handler.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) == libc::SIG_IGN }
}

/// Returns a token that SIGINT or SIGTERM cancels, as does SIGHUP unless it is ignored. These
/// signals no longer end the process.
pub fn watch_termination_signals() -> io::Result<CancellationToken> {
    let token = CancellationToken::new();
    let hangup = (!ignore_hangup_signal()).then(SignalKind::hangup);
    for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
        let (mut signals, token) = (signal(kind)?, token.clone());
        tokio::spawn(async move {
            signals.recv().await;
            token.cancel();
        });
    }
    Ok(token)
}

/// Raises the soft limit on open files to the hard limit, where the system allows it.
pub fn raise_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls get a pointer to a live `rlimit`, and keep no reference to it.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}

/// On one core, asks Linux to run this thread ahead of computations, which every hop would otherwise
/// wait for. Threads that it starts keep the default. See journal/design/peak-latency.md.
#[cfg(target_os = "linux")]
pub fn prioritize_thread() {
    const NICE_VALUE: i32 = -10;
    /// From version 6.12, a waking thread preempts one with a longer slice.
    const SLICE_NANOSECONDS: u64 = 300_000;
    let set_nice_value = |sched_nice| {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: SLICE_NANOSECONDS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: `attributes` is live and states its own size, and the kernel keeps no reference to it.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
    };
    // SAFETY: neither call takes a pointer.
    let has_default_priority = unsafe {
        libc::sched_getscheduler(0) == libc::SCHED_OTHER
            && libc::getpriority(libc::PRIO_PROCESS, 0) == 0
    };
    let has_one_core = std::thread::available_parallelism().is_ok_and(|count| count.get() == 1);
    // A negative value needs `RLIMIT_NICE` or `CAP_SYS_NICE`.
    if has_one_core && has_default_priority && !set_nice_value(NICE_VALUE) {
        set_nice_value(0);
    }
}

pub fn send_signal(process_id: u32, signal: libc::c_int) {
    // SAFETY: `kill` takes no pointers.
    unsafe { libc::kill(process_id as libc::pid_t, signal) };
}
