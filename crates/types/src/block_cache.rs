//! An allocator that lets a thread reuse its freed blocks while it runs a pipeline or the node's tasks.
//!
//! A pipeline allocates the same few columns for each batch. The system's allocator splits and merges
//! them under a lock, which takes a tenth of the time. journal/design/per-key-kernels.md has the measurements.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr::null_mut;

const ALIGNMENT: usize = 16;
/// glibc's blocks have this many bytes less than a multiple of [`ALIGNMENT`].
const HEADER_BYTES: usize = 8;
/// Up to this size, the classes are glibc's own. Larger blocks are rounded up by at most a sixteenth.
const MAX_SMALL_BYTES: usize = 1 << 10;
const CLASSES_PER_DOUBLING: usize = 16;
const MAX_BLOCK_BYTES: usize = 1 << 17;
const CLASS_COUNT: usize = find_class(MAX_BLOCK_BYTES - HEADER_BYTES) + 1;
const MAX_CACHED_BYTES: usize = 4 << 20;

thread_local! {
    static CACHE: Cache = const {
        Cache { first_blocks: [const { Cell::new(null_mut()) }; CLASS_COUNT], free_bytes: Cell::new(0), is_open: Cell::new(false) }
    };
}

struct Cache {
    /// A free block starts with the address of the next one of its class.
    first_blocks: [Cell<*mut u8>; CLASS_COUNT],
    /// How many more bytes the cache may take.
    free_bytes: Cell<usize>,
    is_open: Cell<bool>,
}

/// Every block comes from the system with the size of its class, so any thread may free it.
pub struct CachingAllocator;

/// Keeps the freed blocks of this thread until it is dropped. It has no effect under another allocator.
pub struct BlockCacheScope {
    is_outermost: bool,
    _thread: PhantomData<*const ()>,
}

#[inline]
const fn find_class(byte_count: usize) -> usize {
    let last_byte = byte_count + HEADER_BYTES - 1;
    if last_byte < MAX_SMALL_BYTES {
        return last_byte / ALIGNMENT;
    }
    let doubling_count = (last_byte / MAX_SMALL_BYTES).ilog2() as usize;
    let steps = (last_byte >> doubling_count) / (MAX_SMALL_BYTES / CLASSES_PER_DOUBLING);
    MAX_SMALL_BYTES / ALIGNMENT + doubling_count * CLASSES_PER_DOUBLING + steps
        - CLASSES_PER_DOUBLING
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    let byte_count = match class.checked_sub(MAX_SMALL_BYTES / ALIGNMENT) {
        None => (class + 1) * ALIGNMENT,
        Some(index) => {
            let steps = CLASSES_PER_DOUBLING + index % CLASSES_PER_DOUBLING + 1;
            (steps * (MAX_SMALL_BYTES / CLASSES_PER_DOUBLING)) << (index / CLASSES_PER_DOUBLING)
        }
    };
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe {
        Layout::from_size_align_unchecked((byte_count - HEADER_BYTES).max(ALIGNMENT), ALIGNMENT)
    }
}

/// Returns `None` for a block that is not cached.
#[inline]
fn classify_layout(layout: Layout) -> Option<usize> {
    (layout.align() <= ALIGNMENT && layout.size() <= MAX_BLOCK_BYTES - HEADER_BYTES)
        .then(|| find_class(layout.size()))
}

impl Cache {
    #[inline]
    fn take_block(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.first_blocks[class].get()).filter(|block| !block.is_null())?;
        // SAFETY: `try_keep_block` wrote an address there.
        self.first_blocks[class].set(unsafe { block.cast::<*mut u8>().read() });
        self.free_bytes.set(self.free_bytes.get() + get_class_layout(class).size());
        Some(block)
    }

    /// # Safety
    ///
    /// `block` has the layout of `class`, and is not used any more.
    #[inline]
    unsafe fn try_keep_block(&self, class: usize, block: *mut u8) -> bool {
        let Some(free_bytes) = self.free_bytes.get().checked_sub(get_class_layout(class).size())
        else {
            // The cached sizes may be those of an earlier operator.
            if self.is_open.get() {
                self.free_blocks();
            }
            return false;
        };
        self.free_bytes.set(free_bytes);
        // SAFETY: every class is large and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.first_blocks[class].replace(block)) };
        true
    }

    #[cold]
    fn free_blocks(&self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.take_block(class) {
                // SAFETY: the system allocated `block` with this layout.
                unsafe { System.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

// SAFETY: a block is at least as large and aligned as its layout, and is in at most one list while it is
// free. The system gets the same layout for a block in each call.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = classify_layout(layout);
        let block = class.and_then(|class| CACHE.with(|cache| cache.take_block(class)));
        // SAFETY: neither size is zero.
        block.unwrap_or_else(|| unsafe { System.alloc(class.map_or(layout, get_class_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero, and a block has that many bytes.
        unsafe {
            if classify_layout(layout).is_none() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = classify_layout(layout);
        // SAFETY: `alloc` chose the same class, and the caller gives up `block`.
        unsafe {
            if !class.is_some_and(|class| CACHE.with(|cache| cache.try_keep_block(class, block))) {
                System.dealloc(block, class.map_or(layout, get_class_layout));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, byte_count: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and that `block` has the old one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(byte_count, layout.align());
            match [layout, new_layout].map(classify_layout) {
                [None, None] => System.realloc(block, layout, byte_count),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(byte_count));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Returns the cached blocks of this thread to the system. Its scope stays open.
pub fn free_cached_blocks() {
    CACHE.with(Cache::free_blocks);
}

impl BlockCacheScope {
    pub fn open() -> Self {
        Self::open_with_limit(MAX_CACHED_BYTES)
    }

    /// Inside another scope, the limit of that applies instead of `max_bytes`.
    pub fn open_with_limit(max_bytes: usize) -> Self {
        let is_outermost = CACHE.with(|cache| !cache.is_open.replace(true));
        if is_outermost {
            CACHE.with(|cache| cache.free_bytes.set(max_bytes));
        }
        Self { is_outermost, _thread: PhantomData }
    }
}

impl Drop for BlockCacheScope {
    fn drop(&mut self) {
        if self.is_outermost {
            CACHE.with(|cache| {
                cache.free_blocks();
                cache.free_bytes.set(0);
                cache.is_open.set(false);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_least_class_that_holds_it() {
        for byte_count in ALIGNMENT + 1..=MAX_BLOCK_BYTES - HEADER_BYTES {
            let class = find_class(byte_count);
            assert!(get_class_layout(class).size() >= byte_count, "{byte_count}");
            assert!(get_class_layout(class - 1).size() < byte_count, "{byte_count}");
        }
    }

    #[test]
    fn blocks_keep_their_bytes_and_are_freed_with_the_scope() {
        let (scope, mut blocks) = (BlockCacheScope::open(), Vec::new());
        for seed in 0..3000u64 {
            let draw_size = |seed| 1 + (crate::mix_bits(seed) >> (46 + seed % 16)) as usize;
            let layout = Layout::from_size_align(draw_size(seed), 1 << (seed % 7)).unwrap();
            let new_layout = Layout::from_size_align(draw_size(seed + 1), layout.align()).unwrap();
            // SAFETY: each block is used within its layout, and freed once.
            unsafe {
                let block = CachingAllocator.alloc_zeroed(layout);
                assert!(block.addr().is_multiple_of(layout.align()));
                assert_eq!(*block.add(layout.size() - 1), 0);
                block.write_bytes(seed as u8, layout.size());
                let block = CachingAllocator.realloc(block, layout, new_layout.size());
                blocks.push((block, new_layout, layout.size().min(new_layout.size()), seed as u8));
                for (block, layout, length, byte) in
                    blocks.drain(..if seed % 500 == 499 { 500 } else { 0 })
                {
                    assert_eq!([*block, *block.add(length - 1)], [byte; 2]);
                    CachingAllocator.dealloc(block, layout);
                }
            }
        }
        let is_empty =
            || CACHE.with(|cache| cache.first_blocks.iter().all(|block| block.get().is_null()));
        drop(BlockCacheScope::open());
        assert!(!is_empty());
        drop(scope);
        assert!(is_empty());
    }
}
