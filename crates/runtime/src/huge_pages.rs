//! Huge pages for large arrays with random accesses.

/// The allocator gives a block of this size a mapping of its own, which it unmaps when it is freed.
const MIN_MAPPED_BYTES: usize = 32 << 20;

/// As [`Vec::reserve`], and asks the kernel to back a large vector with huge pages. Each access would
/// otherwise miss the TLB, and each 4 KiB take a page fault. A refusal costs only time.
#[inline]
pub fn reserve_huge_pages<T>(items: &mut Vec<T>, additional_count: usize) {
    if items.capacity() - items.len() < additional_count {
        items.reserve(additional_count);
        advise_huge_pages(items.as_ptr().addr(), items.capacity() * size_of::<T>());
    }
}

/// As `vec![value; count]`, with [`reserve_huge_pages`].
pub fn fill_huge_pages<T: Clone>(value: T, count: usize) -> Vec<T> {
    let mut items = Vec::new();
    reserve_huge_pages(&mut items, count);
    items.resize(count, value);
    items
}

fn advise_huge_pages(address: usize, byte_count: usize) {
    const PAGE_BYTES: usize = 4096;
    if byte_count >= MIN_MAPPED_BYTES {
        let (start, length) = (address - address % PAGE_BYTES, byte_count + address % PAGE_BYTES);
        #[cfg(target_os = "linux")]
        // SAFETY: the pages are mapped, and the advice does not change their content.
        unsafe {
            libc::madvise(start as *mut libc::c_void, length, libc::MADV_HUGEPAGE);
        }
    }
}
