//! A mapped file whose damage is an error instead of the end of the process.
//!
//! The kernel reports a truncated file or an unreadable sector with SIGBUS. The handler replaces the
//! mapping that the thread is copying from with zeros, so that the copy ends. Nothing refers to the
//! mapped bytes otherwise, so they cannot change between a checksum and their use.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{Ordering, compiler_fence};
use std::{io, mem, ptr};

use bytes::Bytes;
use cutwise_runtime::trace::measure_disk_access;
use cutwise_types::{Error, Result, mix_bits};
use memmap2::{Advice, MmapOptions, MmapRaw};

use crate::FileReader;

thread_local! {
    /// The address and the length of the mapping that this thread is copying from. A fault clears it.
    static ACTIVE_MAPPING: Cell<Option<(usize, usize)>> = const { Cell::new(None) };
    /// The start addresses of the windows that this thread has requested last, by a hash of those.
    static REQUESTED_WINDOWS: [Cell<usize>; 64] = const { [const { Cell::new(0) }; 64] };
    /// The end addresses of this thread's latest long reads, the most recent first.
    static READ_ENDS: Cell<[usize; 8]> = const { Cell::new([0; 8]) };
}

/// The kernel's own read-ahead may be larger than a column of a segment, and would then read the other
/// columns too. So it is off, and a read requests the windows of this size that it touches.
const WINDOW_BYTES: usize = 512 << 10;
/// A smaller read is probably a lookup in an index, which needs only its own page.
const MIN_SEQUENTIAL_BYTES: usize = 1024;
/// A block of 4,096 values has at most about this size.
const MAX_PREFETCHED_BYTES: usize = 33 << 10;

static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// After a read has failed, the whole file reads as zeros.
pub(crate) struct MappedFile {
    mapping: MmapRaw,
    path: PathBuf,
}

impl MappedFile {
    pub fn new(file: &File, path: &Path) -> io::Result<Self> {
        PREVIOUS_ACTION.get_or_init(install_handler);
        let mapping = MmapOptions::new().map_raw_read_only(file)?;
        if mapping.len() > WINDOW_BYTES {
            // Advice affects only speed.
            let _ = mapping.advise(Advice::Random);
        }
        Ok(Self { mapping, path: path.to_owned() })
    }

    /// If `range` continues a recent read, starts loading as many further bytes into the processor's cache.
    /// The processor itself stops at each page, so a scan would wait for memory instead of decoding.
    fn prefetch_successor(&self, range: &Range<usize>) {
        let (base, mut ends) = (self.mapping.as_ptr(), READ_ENDS.get());
        let index = ends.iter().position(|&end| end == base.addr() + range.start);
        let older_ends = &mut ends[..=index.unwrap_or(7)];
        older_ends.rotate_right(1);
        older_ends[0] = base.addr() + range.end;
        READ_ENDS.set(ends);
        #[cfg(target_arch = "x86_64")]
        for offset in (range.end..range.end + index.map_or(0, |_| range.len())).step_by(64) {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            // SAFETY: a prefetch never faults, whatever its address.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(base.wrapping_add(offset).cast()) };
        }
    }

    /// Starts reading the windows of `range` from the disk, unless this thread has just done that.
    fn request_windows(&self, range: &Range<usize>) {
        let length = self.mapping.len();
        let first_offset = range.start - range.start % WINDOW_BYTES;
        for offset in
            (first_offset..range.end).step_by(WINDOW_BYTES).filter(|_| length > WINDOW_BYTES)
        {
            let address = self.mapping.as_ptr().addr() + offset;
            let replace_window = |windows: &[Cell<usize>; 64]| {
                windows[mix_bits(address as u64) as usize % 64].replace(address)
            };
            if REQUESTED_WINDOWS.with(replace_window) != address {
                let _ = self.mapping.advise_range(
                    Advice::WillNeed,
                    offset,
                    WINDOW_BYTES.min(length - offset),
                );
            }
        }
    }
}

impl FileReader for MappedFile {
    fn get_length(&self) -> usize {
        self.mapping.len()
    }

    fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        let create_error = |cause: &str| {
            let path = self.path.display();
            Error::corrupted(format!("cannot read bytes {range:?} of {path}: {cause}"))
        };
        if range.start > range.end || range.end > self.mapping.len() {
            return Err(create_error("the file ends before them"));
        }
        if range.len() >= MIN_SEQUENTIAL_BYTES {
            self.request_windows(&range);
        }
        let (start, mut content) = (self.mapping.as_ptr(), Vec::with_capacity(range.len()));
        ACTIVE_MAPPING.set(Some((start.addr(), self.mapping.len())));
        compiler_fence(Ordering::SeqCst);
        // SAFETY: `range` is inside the mapping, which the handler keeps readable, and the copy
        // initializes as many bytes of the allocation.
        measure_disk_access(|| unsafe {
            ptr::copy_nonoverlapping(start.add(range.start), content.as_mut_ptr(), range.len());
            content.set_len(range.len());
        });
        compiler_fence(Ordering::SeqCst);
        if (MIN_SEQUENTIAL_BYTES..=MAX_PREFETCHED_BYTES).contains(&range.len()) {
            self.prefetch_successor(&range);
        }
        match ACTIVE_MAPPING.take() {
            Some(_) => Ok(content.into()),
            None => Err(create_error("the file is truncated, or a sector is unreadable")),
        }
    }
}

/// Returns the previous action.
fn install_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature of `SA_SIGINFO`.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        previous
    }
}

/// The faulting instruction runs again afterwards: on zeros, or under the previous action.
extern "C" fn handle_bus_error(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`.
    let fault_address = unsafe { (*information).si_addr() }.addr();
    if let Some((start, length)) = ACTIVE_MAPPING.take()
        && (start..start + length).contains(&fault_address)
    {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        // SAFETY: the range is exactly a mapping that this thread borrows, and that is only copied from.
        let address =
            unsafe { libc::mmap(start as *mut c_void, length, libc::PROT_READ, flags, -1, 0) };
        if address != libc::MAP_FAILED {
            return;
        }
    }
    if let Some(previous) = PREVIOUS_ACTION.get() {
        // SAFETY: `previous` is what `sigaction` returned.
        unsafe { libc::sigaction(signal, previous, ptr::null_mut()) };
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::SqlState;

    use crate::{Disk, FileSystemDisk};

    #[test]
    fn read_of_a_truncated_file_is_an_error_on_every_thread() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileSystemDisk::open(directory.path()).unwrap();
        let check_file = |name: &str| {
            disk.replace_file(name, &vec![7; 1 << 20]).unwrap();
            let reader = disk.map_file(name).unwrap().unwrap();
            let copy = reader.read_range(900_000..900_100).unwrap();
            let file = std::fs::File::options().write(true).open(directory.path().join(name));
            file.unwrap().set_len(1 << 19).unwrap();
            assert_eq!(reader.read_range(5..8).unwrap(), [7; 3][..]);
            assert_eq!(reader.read_range(5..1 << 20).unwrap_err().state, SqlState::DATA_CORRUPTED);
            assert_eq!(copy, [7; 100][..]);
        };
        std::thread::scope(|scope| {
            for name in ["first", "second", "third"] {
                scope.spawn(move || check_file(name));
            }
        });
    }
}
