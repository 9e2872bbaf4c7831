//! The memory pages of a node on Linux with glibc. journal/design/node-cpu.md has the measurements.

use std::ffi::c_void;
use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(20);
/// glibc's default is eight for each core. Work moves between threads, so each arena would grow to
/// the size of the largest computation, and trimming does not shrink the top of a thread's arena.
const MAX_ARENA_COUNT: libc::c_int = 2;
/// Up to this memory limit, the freed blocks of up to 32 MiB that glibc keeps are a large share of it.
const MAX_LOW_LIMIT_BYTES: usize = 512 << 20;
/// Under such a limit, a block above the limit divided by this is unmapped as soon as it is freed.
const MAPPING_THRESHOLD_DIVISOR: usize = 128;

/// Call this before the first thread starts.
pub fn configure_pages(memory_limit_bytes: usize) {
    // SAFETY: `mallopt` takes no pointers, and no other thread allocates yet.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, MAX_ARENA_COUNT) };
    // Each allocation of a column would first merge the fast bins, which takes a twentieth of a scan's time.
    // SAFETY: as above.
    unsafe { libc::mallopt(libc::M_MXFAST, 0) };
    if memory_limit_bytes <= MAX_LOW_LIMIT_BYTES {
        let threshold_bytes = (memory_limit_bytes / MAPPING_THRESHOLD_DIVISOR) as libc::c_int;
        // SAFETY: as above.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, threshold_bytes);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 4 * threshold_bytes);
        }
    }
    map_code_with_huge_pages();
}

/// Asks the kernel to map this program's code with huge pages, which all nodes on a machine share.
///
/// A node runs for about 0.1 ms after each wake-up, and spends much of that on TLB misses. A kernel
/// or file system without huge file pages refuses, which costs only time.
pub fn map_code_with_huge_pages() {
    let code_address = map_code_with_huge_pages as *const () as usize;
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let parse_range = |line: &str| {
        let mut addresses = line.split(['-', ' ']).map(|text| usize::from_str_radix(text, 16).ok());
        Some(addresses.next()??..addresses.next()??)
    };
    let mut ranges = mappings.lines().filter_map(parse_range);
    let Some(code) = ranges.find(|range| range.contains(&code_address)) else { return };
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
        // SAFETY: `code` is one mapping of this process, and neither advice changes its content.
        unsafe { libc::madvise(code.start as *mut c_void, code.len(), advice) };
    }
}

/// Returns freed pages to the kernel. Never completes.
///
/// glibc returns only the top of a heap by itself. A node that relays an index build frees its keys
/// below live allocations, and would keep those pages for good.
pub async fn trim_heap_periodically() {
    // Nodes that start together on one machine must not all trim at once.
    tokio::time::sleep(TRIM_INTERVAL.mul_f64(rand::random())).await;
    loop {
        cutwise_types::free_cached_blocks();
        // SAFETY: `malloc_trim` takes no pointers and is thread-safe.
        tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await.ok();
        tokio::time::sleep(TRIM_INTERVAL).await;
    }
}
