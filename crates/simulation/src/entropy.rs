//! Replaces the operating system's randomness in the simulation's process.
//!
//! Tokio wakes the receivers of a watch channel in a random order, and its stable API cannot seed
//! that order. It derives the seed from the standard library, which on Linux calls `getrandom`
//! through a symbol that a program may define.

/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    // SAFETY: the caller guarantees the validity of the buffer.
    unsafe { buffer.write_bytes(0x5a, length) };
    length as isize
}
