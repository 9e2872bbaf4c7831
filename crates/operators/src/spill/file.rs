//! Temporary files for rows that do not fit in memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use cutwise_runtime::trace::measure_disk_access;
use cutwise_types::{Error, SqlState};

/// Spilling leaves this much of the disk, or a twentieth of a small one, to the tables and the log.
const MIN_FREE_BYTES: u64 = 256 << 20;

pub trait SpillStorage: Send + Sync {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>>;

    /// Returns how many more bytes the files may take, or `u64::MAX` if that is unknown.
    fn get_available_bytes(&self) -> u64 {
        u64::MAX
    }
}

/// Dropping it frees its bytes.
pub trait SpillFile: Send + Sync {
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// Creates files without a name, which the kernel frees also when the process crashes.
pub struct SpillDirectory(pub PathBuf);

impl SpillStorage for SpillDirectory {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        Ok(Box::new(tempfile::tempfile_in(&self.0)?))
    }

    fn get_available_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.0).map_or(u64::MAX, |disk| count_available_bytes(&disk))
    }
}

fn count_available_bytes(disk: &rustix::fs::StatVfs) -> u64 {
    let min_free_bytes = MIN_FREE_BYTES.min(disk.f_blocks.saturating_mul(disk.f_frsize) / 20);
    disk.f_bavail.saturating_mul(disk.f_frsize).saturating_sub(min_free_bytes)
}

impl SpillFile for File {
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if count_available_bytes(&rustix::fs::fstatvfs(&*self)?) < bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        measure_disk_access(|| self.write_all_at(bytes, offset))
    }

    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        measure_disk_access(|| self.read_exact_at(bytes, offset))
    }
}

/// Describes a failed operation on a spill file.
pub fn convert_io_error(error: io::Error) -> Error {
    let state = match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => SqlState::DISK_FULL,
        _ => SqlState::IO_ERROR,
    };
    Error::new(state, format!("the query exceeds memory and cannot use a spill file: {error}"))
}
