//! Takes disk space back from temporary files when the tables need it.
//!
//! A temporary file stops growing well before the disk is full, but a cursor or a slow client can keep
//! it while new rows use up the rest.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_operators::{SpillFile, SpillStorage};
use cutwise_runtime::{align_interval, run_blocking};
use parking_lot::{Mutex, RwLock};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct ReclaimableStorage {
    storage: Box<dyn SpillStorage>,
    files: Mutex<Vec<Weak<RwLock<FileState>>>>,
}

struct FileState {
    /// `None` once its space is reclaimed.
    file: Option<Box<dyn SpillFile>>,
    byte_count: u64,
}

struct ReclaimableFile(Arc<RwLock<FileState>>);

impl ReclaimableStorage {
    pub fn new(storage: impl SpillStorage + 'static) -> Arc<Self> {
        Arc::new(Self { storage: Box::new(storage), files: Mutex::default() })
    }

    pub async fn reclaim_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(align_interval(POLL_INTERVAL)).await;
            if !self.list_files().is_empty() {
                let storage = self.clone();
                run_blocking(move || storage.reclaim_space()).await;
            }
        }
    }

    fn list_files(&self) -> Vec<Arc<RwLock<FileState>>> {
        let mut files = self.files.lock();
        files.retain(|file| file.strong_count() > 0);
        files.iter().filter_map(Weak::upgrade).collect()
    }

    /// Frees the largest file if the disk has less free space than temporary files must leave. Blocking.
    fn reclaim_space(&self) {
        if self.storage.get_available_bytes() == 0
            && let Some(state) = self.list_files().iter().max_by_key(|file| file.read().byte_count)
        {
            *state.write() = FileState { file: None, byte_count: 0 };
        }
    }
}

impl SpillStorage for ReclaimableStorage {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        let state = FileState { file: Some(self.storage.create_file()?), byte_count: 0 };
        let state = Arc::new(RwLock::new(state));
        self.files.lock().push(Arc::downgrade(&state));
        Ok(Box::new(ReclaimableFile(state)))
    }

    fn get_available_bytes(&self) -> u64 {
        self.storage.get_available_bytes()
    }
}

fn create_reclaimed_error() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, "it was freed, because the disk is nearly full")
}

impl SpillFile for ReclaimableFile {
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let FileState { file, byte_count } = &mut *self.0.write();
        file.as_mut().ok_or_else(create_reclaimed_error)?.write_bytes(offset, bytes)?;
        *byte_count = (offset + bytes.len() as u64).max(*byte_count);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read().file.as_ref().ok_or_else(create_reclaimed_error)?.read_bytes(offset, bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use cutwise_operators::SpillDirectory;

    use super::*;

    struct MeasuredStorage(Arc<AtomicU64>);

    impl SpillStorage for MeasuredStorage {
        fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
            SpillDirectory(std::env::temp_dir()).create_file()
        }

        fn get_available_bytes(&self) -> u64 {
            self.0.load(Relaxed)
        }
    }

    #[test]
    fn a_nearly_full_disk_frees_only_the_largest_file() {
        let available_bytes = Arc::new(AtomicU64::new(1));
        let storage = ReclaimableStorage::new(MeasuredStorage(available_bytes.clone()));
        let files = [10, 20, 5].map(|byte_count| {
            let mut file = storage.create_file().unwrap();
            file.write_bytes(0, &vec![7; byte_count]).unwrap();
            file
        });
        let list_errors = || {
            files
                .each_ref()
                .map(|file| file.read_bytes(0, &mut [0]).err().map(|error| error.kind()))
        };
        storage.reclaim_space();
        assert_eq!(list_errors(), [None; 3]);
        available_bytes.store(0, Relaxed);
        storage.reclaim_space();
        assert_eq!(list_errors(), [None, Some(io::ErrorKind::StorageFull), None]);
    }
}
