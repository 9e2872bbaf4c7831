//! A [`Disk`] in memory, with fault injection.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::trace::measure_disk_access;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::{Mutex, MutexGuard};

use crate::{Disk, FileReader, FileStamp};

#[derive(Default)]
pub struct MemoryDisk {
    state: Mutex<State>,
    reserve_lock: Mutex<()>,
    /// Shared with the readers.
    read_delay: Arc<Mutex<Duration>>,
}

/// A copy of all files of a [`MemoryDisk`]. The default image is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    files: BTreeMap<String, MemoryFile>,
    directory_id: u64,
}

#[derive(Default)]
struct State {
    image: DiskImage,
    max_directory_id: u64,
    is_full: bool,
    capacity: Option<u64>,
    reserved_bytes: u64,
    fails_syncs: bool,
    failing_read_name: Option<String>,
}

#[derive(Clone, Default)]
struct MemoryFile {
    content: Vec<u8>,
    synced_length: usize,
    /// The offset of the bytes whose sync failed. As on Linux, they stay readable, a later sync
    /// succeeds without writing them, and a power loss discards them.
    failed_offset: Option<usize>,
    /// Shared with the readers and the images of the file.
    has_unreadable_sector: Arc<AtomicBool>,
}

struct MemoryReader {
    content: Bytes,
    read_delay: Arc<Mutex<Duration>>,
    has_unreadable_sector: Arc<AtomicBool>,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Simulates a power loss.
    pub fn lose_unsynced_writes(&self) {
        self.tear_unsynced_writes(|_| 0);
    }

    /// Simulates a power loss that keeps a prefix of each file's unsynced bytes.
    /// `choose_kept_length` maps the number of unsynced bytes to the length of that prefix.
    pub fn tear_unsynced_writes(&self, mut choose_kept_length: impl FnMut(usize) -> usize) {
        for file in self.state.lock().image.files.values_mut() {
            let kept_length = choose_kept_length(file.content.len() - file.synced_length);
            let length = file.failed_offset.take().unwrap_or(file.synced_length + kept_length);
            file.content.truncate(length);
            file.synced_length = file.content.len();
        }
    }

    /// Inverts the byte at `offset` modulo the file's length. Ignores missing and empty files.
    pub fn corrupt_file(&self, name: &str, offset: usize) {
        if let Some(file) = self.state.lock().image.files.get_mut(name)
            && let Some(index) = offset.checked_rem(file.content.len())
        {
            file.content[index] ^= 0xff;
        }
    }

    /// Makes reads of the file fail until it is replaced, also those of open readers. Ignores a missing file.
    pub fn damage_sector(&self, name: &str) {
        if let Some(file) = self.state.lock().image.files.get_mut(name) {
            file.has_unreadable_sector.store(true, Ordering::Relaxed);
        }
    }

    /// While the disk is full, an append writes half of its bytes and fails, and a replacement
    /// fails.
    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
    }

    /// Limits the bytes of all files and the reserve. A replacement needs room for both versions.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.state.lock().capacity = capacity;
    }

    /// While syncs fail, the file's unsynced bytes never become durable, and a replacement fails.
    pub fn set_sync_failure(&self, fails_syncs: bool) {
        self.state.lock().fails_syncs = fails_syncs;
    }

    /// Makes reads of the intact file `name` fail, as a lack of file descriptors does.
    pub fn set_read_failure(&self, name: Option<&str>) {
        self.state.lock().failing_read_name = name.map(str::to_owned);
    }

    /// Makes each read of an open file block its thread for `delay` of real time.
    pub fn set_read_delay(&self, delay: Duration) {
        *self.read_delay.lock() = delay;
    }

    pub fn take_image(&self) -> DiskImage {
        self.state.lock().image.clone()
    }

    /// Simulates a copy of the files into an empty directory, so that none matches its stamp.
    pub fn restore_image(&self, image: DiskImage) {
        let mut state = self.state.lock();
        state.max_directory_id = state.max_directory_id.max(image.directory_id) + 1;
        state.image = DiskImage { directory_id: state.max_directory_id, ..image };
    }

    /// Simulates the rollback of the block device to `image`, which no file shows.
    pub fn restore_snapshot(&self, image: DiskImage) {
        self.state.lock().image = image;
    }

    pub fn count_bytes(&self) -> usize {
        self.state.lock().count_bytes()
    }
}

impl State {
    fn find_file(&mut self, name: &str) -> Result<&mut MemoryFile> {
        let file = self.image.files.get_mut(name);
        file.ok_or_else(|| Error::new(SqlState::IO_ERROR, format!("{name} does not exist")))
    }

    fn count_bytes(&self) -> usize {
        self.image.files.values().map(|file| file.content.len()).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        let capacity = if self.is_full { 0 } else { self.capacity.unwrap_or(u64::MAX) };
        capacity.saturating_sub(self.count_bytes() as u64 + self.reserved_bytes)
    }

    fn check_space(&self, name: &str, byte_count: usize) -> Result<()> {
        if self.get_available_bytes() < byte_count.max(1) as u64 {
            return Err(Error::new(SqlState::DISK_FULL, format!("cannot write {name}: disk full")));
        }
        Ok(())
    }

    fn check_sync(&self, name: &str) -> Result<()> {
        if self.fails_syncs {
            return Err(Error::new(SqlState::IO_ERROR, format!("cannot sync {name}: I/O error")));
        }
        Ok(())
    }
}

impl FileReader for MemoryReader {
    fn get_length(&self) -> usize {
        self.content.len()
    }

    fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        if self.has_unreadable_sector.load(Ordering::Relaxed) {
            return Err(Error::corrupted(format!("cannot read bytes {range:?}: I/O error")));
        }
        let delay = *self.read_delay.lock();
        measure_disk_access(|| std::thread::sleep(delay));
        self.content.read_range(range)
    }
}

impl Disk for MemoryDisk {
    fn read_file(&self, name: &str) -> Result<Option<Bytes>> {
        self.open_file(name)?.map(|reader| reader.read_all()).transpose()
    }

    fn open_file(&self, name: &str) -> Result<Option<Box<dyn FileReader>>> {
        let state = self.state.lock();
        if state.failing_read_name.as_deref() == Some(name) {
            return Err(Error::new(SqlState::IO_ERROR, format!("cannot read {name}")));
        }
        Ok(state.image.files.get(name).map(|file| {
            let has_unreadable_sector = file.has_unreadable_sector.clone();
            Box::new(MemoryReader {
                content: file.content.clone().into(),
                read_delay: self.read_delay.clone(),
                has_unreadable_sector,
            }) as _
        }))
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let mut state = self.state.lock();
        state.check_space(name, content.len())?;
        state.check_sync(name)?;
        let file = MemoryFile {
            content: content.to_vec(),
            synced_length: content.len(),
            ..MemoryFile::default()
        };
        state.image.files.insert(name.to_owned(), file);
        Ok(())
    }

    fn append_to_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let mut state = self.state.lock();
        let result = state.check_space(name, content.len());
        let written_length = if result.is_err() { content.len() / 2 } else { content.len() };
        state.find_file(name)?.content.extend_from_slice(&content[..written_length]);
        result
    }

    fn sync_file(&self, name: &str) -> Result<()> {
        let mut state = self.state.lock();
        let result = state.check_sync(name);
        let file = state.find_file(name)?;
        if result.is_err() && file.synced_length < file.content.len() {
            file.failed_offset.get_or_insert(file.synced_length);
        }
        file.synced_length = file.content.len();
        result
    }

    fn create_stamp(&self) -> FileStamp {
        FileStamp { directory_id: self.state.lock().image.directory_id, unix_time_ms: 0 }
    }

    fn matches_stamp(&self, _name: &str, stamp: FileStamp) -> bool {
        stamp == self.create_stamp()
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.state.lock().image.files.remove(name);
        Ok(())
    }

    fn list_files(&self) -> Result<Vec<String>> {
        Ok(self.state.lock().image.files.keys().cloned().collect())
    }

    fn get_available_bytes(&self) -> Result<u64> {
        Ok(self.state.lock().get_available_bytes())
    }

    fn set_reserve(&self, byte_count: u64) -> Result<()> {
        let mut state = self.state.lock();
        if byte_count > state.reserved_bytes {
            state.check_space("the reserve", (byte_count - state.reserved_bytes) as usize)?;
        }
        state.reserved_bytes = byte_count;
        Ok(())
    }

    fn get_reserved_bytes(&self) -> u64 {
        self.state.lock().reserved_bytes
    }

    fn lock_reserve(&self) -> MutexGuard<'_, ()> {
        self.reserve_lock.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_disk_with_unsynced_tail() -> MemoryDisk {
        let disk = MemoryDisk::new();
        disk.replace_file("log", b"synced").unwrap();
        disk.append_to_file("log", b"tail").unwrap();
        disk
    }

    #[test]
    fn power_loss_keeps_synced_bytes_and_a_prefix_of_the_rest() {
        let disk = create_disk_with_unsynced_tail();
        disk.tear_unsynced_writes(|length| length / 2);
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "syncedta");
    }

    #[test]
    fn failed_sync_loses_the_tail_although_a_later_sync_succeeds() {
        let disk = create_disk_with_unsynced_tail();
        disk.set_sync_failure(true);
        assert_eq!(disk.sync_file("log").unwrap_err().state, SqlState::IO_ERROR);
        disk.set_sync_failure(false);
        disk.sync_file("log").unwrap();
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "syncedtail");
        disk.lose_unsynced_writes();
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "synced");
    }
}
