//! Tells a file that its writer left in place from a copy of it.
//!
//! A writer stores a stamp in the file with each write. Copying, linking, moving or overwriting a file
//! sets its status change time, which no program can choose. A copied directory has another inode and
//! birth time. A snapshot of the block device or of the file system preserves all three.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// The kernel's timestamps lag the wall clock by up to 10 ms, and a write follows its stamp.
const TIME_TOLERANCE_MS: u64 = 100;

/// The directory and the time of one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStamp {
    pub(crate) directory_id: u64,
    pub(crate) unix_time_ms: u64,
}

impl FileStamp {
    pub(crate) fn from_directory(directory_id: u64) -> Self {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { directory_id, unix_time_ms: time.as_millis() as u64 }
    }

    pub(crate) fn matches_file(self, directory_id: u64, file: &Metadata) -> bool {
        let change_time_ms = file.ctime().saturating_mul(1000) + file.ctime_nsec() / 1_000_000;
        self.directory_id == directory_id
            && change_time_ms.abs_diff(self.unix_time_ms as i64) <= TIME_TOLERANCE_MS
    }
}

/// Leaves out the device number, which may change at a reboot. Some file systems have no birth time.
pub(crate) fn compute_directory_id(directory: &Metadata) -> u64 {
    let birth_time = directory.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    directory.ino().rotate_left(32) ^ birth_time.unwrap_or_default().as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;
    use std::time::Duration;

    use super::*;
    use crate::{Disk, FileSystemDisk};

    /// Repeats a write that the machine delays beyond the tolerance, as the log writer does.
    fn write_stamped_file(directory: &Path) -> FileStamp {
        let disk = FileSystemDisk::open(directory).unwrap();
        disk.replace_file("log", b"entries").unwrap();
        loop {
            let stamp = disk.create_stamp();
            disk.append_to_file("log", b"stamp").unwrap();
            if disk.matches_stamp("log", stamp) {
                return stamp;
            }
        }
    }

    fn matches_stamp(directory: &Path, stamp: FileStamp) -> bool {
        FileSystemDisk::open(directory).unwrap().matches_stamp("log", stamp)
    }

    #[test]
    fn only_the_file_that_stayed_in_place_matches_its_stamp() {
        let root = tempfile::tempdir().unwrap();
        let get_path = |name: &str| root.path().join(name);
        let stamps =
            ["original", "overwritten", "moved"].map(|name| write_stamped_file(&get_path(name)));
        fs::create_dir(get_path("backup")).unwrap();
        fs::copy(get_path("original/log"), get_path("backup/log")).unwrap();
        assert!(!matches_stamp(&get_path("backup"), stamps[0]));

        std::thread::sleep(Duration::from_millis(3 * TIME_TOLERANCE_MS));
        fs::rename(get_path("original"), get_path("renamed")).unwrap();
        assert!(matches_stamp(&get_path("renamed"), stamps[0]));
        fs::copy(get_path("backup/log"), get_path("overwritten/log")).unwrap();
        assert!(!matches_stamp(&get_path("overwritten"), stamps[1]));
        fs::hard_link(get_path("moved/log"), get_path("link")).unwrap();
        fs::remove_file(get_path("moved/log")).unwrap();
        assert!(!matches_stamp(&get_path("moved"), stamps[2]));
        fs::rename(get_path("link"), get_path("moved/log")).unwrap();
        assert!(!matches_stamp(&get_path("moved"), stamps[2]));
    }
}
