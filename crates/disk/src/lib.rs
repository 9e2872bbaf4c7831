//! The files of a node, behind a trait that a simulation can replace.

mod file_system;
mod mapping;
#[cfg(any(test, feature = "testing"))]
mod memory;
mod private_file;
mod stamp;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::MutexGuard;

pub use file_system::FileSystemDisk;
#[cfg(any(test, feature = "testing"))]
pub use memory::{DiskImage, MemoryDisk};
pub use private_file::{create_file_beside, persist_file, write_private_file};
pub use stamp::FileStamp;

/// The space that a file may take beyond its content.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;

/// A flat set of named files. Every method may block, so asynchronous code calls it through
/// `cutwise_runtime::run_blocking`.
///
/// Components that share a disk prefix their file names. Errors have the state `DISK_FULL` or
/// `IO_ERROR`, and name the file.
pub trait Disk: Send + Sync + 'static {
    /// Returns a copy of the content, or `None` if the file does not exist. An unreadable sector
    /// has the state `DATA_CORRUPTED`; after any other error the file may be intact.
    fn read_file(&self, name: &str) -> Result<Option<Bytes>>;

    /// Like [`read_file`](Self::read_file), for a file that can be rebuilt: one with an unreadable
    /// sector counts as absent.
    fn read_recoverable_file(&self, name: &str) -> Result<Option<Bytes>> {
        match self.read_file(name) {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                tracing::warn!(%error, "ignoring an unreadable file");
                Ok(None)
            }
            result => result,
        }
    }

    /// Like [`open_file`](Self::open_file), but holds no file descriptor. A damaged file may read as
    /// zeros, so the caller needs checksums.
    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn FileReader>>> {
        Ok(self.open_file(name)?.map(Arc::from))
    }

    /// Opens a file for reads of parts of it, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> Result<Option<Box<dyn FileReader>>>;

    /// Creates or replaces a file, atomically and durably.
    fn replace_file(&self, name: &str, content: &[u8]) -> Result<()>;

    /// Like [`replace_file`](Self::replace_file), for a file without which a full disk cannot be freed.
    /// It may use the reserve, which is released only during the write, so that other programs cannot
    /// take it.
    fn replace_essential_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let lacks_space = |result: &Result<()>| {
            result.as_ref().is_err_and(|error| error.state == SqlState::DISK_FULL)
        };
        let mut result = self.replace_file(name, content);
        if !lacks_space(&result) {
            return result;
        }
        let _guard = self.lock_reserve();
        let held_bytes = self.get_reserved_bytes();
        let spare_bytes = held_bytes.saturating_sub(content.len() as u64 + FILE_OVERHEAD_BYTES);
        for kept_bytes in [spare_bytes, 0] {
            if lacks_space(&result) && self.set_reserve(kept_bytes).is_ok() {
                result = self.replace_file(name, content);
            }
        }
        let free_bytes =
            self.get_available_bytes().unwrap_or(0).saturating_add(self.get_reserved_bytes());
        // A quota does not show in the free space.
        let _ =
            self.set_reserve(held_bytes.min(free_bytes)).or_else(|_| self.set_reserve(spare_bytes));
        result
    }

    /// Like [`replace_file`](Self::replace_file), but the file is durable only after the next call
    /// of that method. This saves one sync.
    fn stage_file(&self, name: &str, content: &[u8]) -> Result<()> {
        self.replace_file(name, content)
    }

    /// Like [`stage_file`](Self::stage_file), for data that can be recomputed.
    fn stage_derived_file(&self, name: &str, content: &[u8]) -> Result<()> {
        self.check_derived_space(name, 0, content.len() as u64)?;
        self.stage_file(name, content)
    }

    /// Fails unless a derived file of `written_bytes` can grow by `added_bytes` and leave ample space
    /// for rows: 16 times its size, within 1 to 256 MiB.
    fn check_derived_space(&self, name: &str, written_bytes: u64, added_bytes: u64) -> Result<()> {
        let required_bytes =
            added_bytes + (16 * (written_bytes + added_bytes)).clamp(1 << 20, 256 << 20);
        if self.get_available_bytes().is_ok_and(|available| available < required_bytes) {
            let message = format!("{name} is written only if {required_bytes} bytes are free");
            return Err(Error::new(SqlState::DISK_FULL, message));
        }
        Ok(())
    }

    /// Appends to an existing file. After an error, any prefix of `content` may have been appended.
    fn append_to_file(&self, name: &str, content: &[u8]) -> Result<()>;

    /// Makes earlier appends durable. After an error they may be lost even if a later sync
    /// succeeds, so the caller must replace the file.
    fn sync_file(&self, name: &str) -> Result<()>;

    /// Returns the stamp of a write that follows at once.
    fn create_stamp(&self) -> FileStamp;

    /// Whether the write of `stamp` was the last change of the file, which is then not a copy. It is
    /// also false if that write began late, or the file's owner or permissions have changed since.
    fn matches_stamp(&self, name: &str, stamp: FileStamp) -> bool;

    /// Removes a file if it exists. The file may reappear after a power loss.
    fn remove_file(&self, name: &str) -> Result<()>;

    /// Returns the names of all files in ascending order.
    fn list_files(&self) -> Result<Vec<String>>;

    /// Returns the free space outside the reserve.
    fn get_available_bytes(&self) -> Result<u64>;

    /// Withholds `byte_count` bytes from all writers, other programs included, in place of the
    /// earlier reserve. After an error the reserve is unchanged.
    fn set_reserve(&self, byte_count: u64) -> Result<()>;

    fn get_reserved_bytes(&self) -> u64;

    /// Excludes other changes of the reserve by callers that take this lock.
    fn lock_reserve(&self) -> MutexGuard<'_, ()>;
}

/// The content of a file, which stays readable after the file is replaced or removed.
pub trait FileReader: Send + Sync {
    fn get_length(&self) -> usize;

    /// An unreadable sector and a `range` past the end have the state `DATA_CORRUPTED`.
    fn read_range(&self, range: Range<usize>) -> Result<Bytes>;

    fn read_all(&self) -> Result<Bytes> {
        self.read_range(0..self.get_length())
    }
}

impl FileReader for Bytes {
    fn get_length(&self) -> usize {
        self.len()
    }

    fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        self.get(range.clone()).map(|bytes| self.slice_ref(bytes)).ok_or_else(|| {
            Error::corrupted(format!("bytes {range:?} exceed a file of {} bytes", self.len()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_file_operations(disk: &dyn Disk) {
        assert_eq!(disk.read_file("log").unwrap(), None);
        assert!(disk.map_file("log").unwrap().is_none());
        assert!(disk.append_to_file("log", b"a").is_err());
        disk.replace_file("log", b"ab").unwrap();
        disk.append_to_file("log", b"c").unwrap();
        disk.sync_file("log").unwrap();
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "abc");

        disk.replace_file("log", b"x").unwrap();
        disk.append_to_file("log", b"y").unwrap();
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "xy");

        disk.set_reserve(1 << 16).unwrap();
        assert_eq!(disk.get_reserved_bytes(), 1 << 16);
        assert!(disk.get_available_bytes().unwrap() > 1 << 20);
        let content = vec![7; 1 << 20];
        disk.stage_file("data", &content).unwrap();
        assert_eq!(disk.list_files().unwrap(), ["data", "log"]);
        let mapped = disk.map_file("data").unwrap().unwrap();
        let reader = disk.open_file("data").unwrap().unwrap();
        disk.remove_file("data").unwrap();
        disk.remove_file("data").unwrap();
        assert_eq!(mapped.read_all().unwrap(), content);
        assert_eq!(mapped.read_range(5..2 << 20).unwrap_err().state, SqlState::DATA_CORRUPTED);
        assert_eq!(reader.read_range(5..reader.get_length()).unwrap(), content[5..]);
        assert_eq!(reader.read_range(5..2 << 20).unwrap_err().state, SqlState::DATA_CORRUPTED);
        assert_eq!(disk.list_files().unwrap(), ["log"]);
    }

    #[test]
    fn file_system_disk_implements_the_contract() {
        let directory = tempfile::tempdir().unwrap();
        check_file_operations(&FileSystemDisk::open(directory.path().join("node")).unwrap());
    }

    #[test]
    fn memory_disk_implements_the_contract() {
        check_file_operations(&MemoryDisk::new());
    }
}
