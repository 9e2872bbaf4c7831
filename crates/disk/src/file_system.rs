//! A [`Disk`] that is one directory of the file system.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::trace::measure_disk_access;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::mapping::MappedFile;
use crate::stamp::compute_directory_id;
use crate::{Disk, FileReader, FileStamp};

/// The error number of an unreadable sector, which has no stable `ErrorKind`.
const EIO: i32 = 5;
/// Names the product, because the directory may also hold files of other programs.
const TEMPORARY_SUFFIX: &str = ".cutwise-tmp";
/// The files hold the rows and the password verifiers.
const FILE_MODE: u32 = 0o600;

/// Smaller files are copied, because a process has a limited number of mappings.
const MIN_MAPPED_BYTES: u64 = 16 * 1024;

pub struct FileSystemDisk {
    path: PathBuf,
    /// Holds an exclusive lock, so that two processes never share a data directory.
    directory: File,
    directory_id: u64,
    append_handles: Mutex<HashMap<String, Arc<File>>>,
    reserve_lock: Mutex<()>,
}

impl FileSystemDisk {
    /// Creates the directory if necessary, and locks it until the disk is dropped.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let path = path.into();
        let directory = lock_directory(&path).map_err(convert_error("open", &path))?;
        let metadata = directory.metadata().map_err(convert_error("open", &path))?;
        Ok(Self {
            path,
            directory,
            directory_id: compute_directory_id(&metadata),
            append_handles: Mutex::default(),
            reserve_lock: Mutex::default(),
        })
    }

    fn get_reserve_path(&self) -> PathBuf {
        self.path.join(format!("reserve{TEMPORARY_SUFFIX}"))
    }

    fn get_append_handle(&self, name: &str) -> io::Result<Arc<File>> {
        if let Some(handle) = self.append_handles.lock().get(name) {
            return Ok(handle.clone());
        }
        let handle = Arc::new(File::options().append(true).open(self.path.join(name))?);
        self.append_handles.lock().insert(name.to_owned(), handle.clone());
        Ok(handle)
    }
}

impl Disk for FileSystemDisk {
    fn read_file(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.path.join(name);
        allow_missing(read_path(&path)).map_err(|error| convert_read_error(error, &path))
    }

    fn open_file(&self, name: &str) -> Result<Option<Box<dyn FileReader>>> {
        let path = self.path.join(name);
        let reader = File::open(&path).and_then(|file| {
            let length = file.metadata()?.len() as usize;
            Ok(Box::new(OpenFile { file, length, path: path.clone() }) as _)
        });
        allow_missing(reader).map_err(convert_error("open", &path))
    }

    fn map_file(&self, name: &str) -> Result<Option<Arc<dyn FileReader>>> {
        let path = self.path.join(name);
        allow_missing(map_path(&path)).map_err(|error| convert_read_error(error, &path))
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> Result<()> {
        self.stage_file(name, content)?;
        self.directory.sync_all().map_err(convert_error("write", &self.path.join(name)))
    }

    fn stage_file(&self, name: &str, content: &[u8]) -> Result<()> {
        let path = self.path.join(name);
        let temporary_path = self.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
        self.append_handles.lock().remove(name);
        let result = create_private_file(&temporary_path).and_then(|mut file| {
            file.write_all(content)?;
            file.sync_data()?;
            fs::rename(&temporary_path, &path)
        });
        if result.is_err() {
            // The first error is the one to report; `open` removes what remains.
            let _ = fs::remove_file(&temporary_path);
        }
        result.map_err(convert_error("write", &path))
    }

    fn append_to_file(&self, name: &str, content: &[u8]) -> Result<()> {
        self.get_append_handle(name)
            .and_then(|handle| handle.as_ref().write_all(content))
            .map_err(convert_error("append to", &self.path.join(name)))
    }

    fn sync_file(&self, name: &str) -> Result<()> {
        let (path, handle) = (self.path.join(name), self.append_handles.lock().get(name).cloned());
        handle
            .map_or_else(|| File::open(&path)?.sync_data(), |handle| handle.sync_data())
            .map_err(convert_error("sync", &path))
    }

    fn create_stamp(&self) -> FileStamp {
        FileStamp::from_directory(self.directory_id)
    }

    fn matches_stamp(&self, name: &str, stamp: FileStamp) -> bool {
        let metadata = fs::symlink_metadata(self.path.join(name));
        metadata.is_ok_and(|metadata| stamp.matches_file(self.directory_id, &metadata))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        self.append_handles.lock().remove(name);
        allow_missing(fs::remove_file(&path)).map(drop).map_err(convert_error("remove", &path))
    }

    fn list_files(&self) -> Result<Vec<String>> {
        let mut names = list_directory(&self.path).map_err(convert_error("list", &self.path))?;
        names.retain(|name| !name.ends_with(TEMPORARY_SUFFIX));
        names.sort();
        Ok(names)
    }

    fn get_available_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory).map_err(io::Error::from);
        let statistics = statistics.map_err(convert_error("measure", &self.path))?;
        // Some file systems report no size at all.
        let block_count = if statistics.f_blocks == 0 { u64::MAX } else { statistics.f_bavail };
        Ok(block_count.saturating_mul(statistics.f_frsize.max(1)))
    }

    fn set_reserve(&self, byte_count: u64) -> Result<()> {
        let path = self.get_reserve_path();
        allocate_file(&path, byte_count).map_err(convert_error("allocate", &path))
    }

    fn get_reserved_bytes(&self) -> u64 {
        fs::metadata(self.get_reserve_path()).map_or(0, |metadata| metadata.len())
    }

    fn lock_reserve(&self) -> MutexGuard<'_, ()> {
        self.reserve_lock.lock()
    }
}

struct OpenFile {
    file: File,
    length: usize,
    path: PathBuf,
}

impl FileReader for OpenFile {
    fn get_length(&self) -> usize {
        self.length
    }

    fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        let mut content = vec![0; range.len()];
        let outcome =
            measure_disk_access(|| self.file.read_exact_at(&mut content, range.start as u64));
        outcome.map(|()| content.into()).map_err(|error| convert_read_error(error, &self.path))
    }
}

fn convert_read_error(error: io::Error, path: &Path) -> Error {
    if error.raw_os_error() == Some(EIO) || error.kind() == ErrorKind::UnexpectedEof {
        return Error::corrupted(format!("cannot read {}: {error}", path.display()));
    }
    convert_error("read", path)(error)
}

/// Opens and locks the directory, and removes the temporary files of an earlier process.
fn lock_directory(path: &Path) -> io::Result<File> {
    create_directory(&std::path::absolute(path)?)?;
    let directory = File::open(path)?;
    directory.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another process is using this directory"),
        TryLockError::Error(error) => error,
    })?;
    for name in list_directory(path)?.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX)) {
        fs::remove_file(path.join(name))?;
    }
    // The previous process may have been killed between a rename and the directory's sync.
    directory.sync_all()?;
    Ok(directory)
}

/// Creates `path` and its missing ancestors. A directory is durable once its parent is synced.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // Whoever created an existing directory may not have synced its parent.
    let mut parents = path.ancestors().skip(1).take(missing_count.max(1));
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

fn list_directory(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(FILE_MODE).open(path)
}

fn allocate_file(path: &Path, byte_count: u64) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).mode(FILE_MODE).open(path)?;
    let previous_bytes = file.metadata()?.len();
    if byte_count <= previous_bytes {
        return file.set_len(byte_count);
    }
    let result = match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, byte_count) {
        Err(Errno::OPNOTSUPP) => {
            io::copy(&mut io::repeat(0).take(byte_count - previous_bytes), &mut file).map(drop)
        }
        result => result.map_err(io::Error::from),
    };
    result.or_else(|error| file.set_len(previous_bytes).and(Err(error)))
}

/// A starting node reads each of its files, so this also restricts the mode of restored files.
fn read_path(path: &Path) -> io::Result<Bytes> {
    let content = fs::read(path)?;
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        // This fails for a file of another user, which is readable nevertheless.
        let _ = fs::set_permissions(path, Permissions::from_mode(FILE_MODE));
    }
    Ok(content.into())
}

fn map_path(path: &Path) -> io::Result<Arc<dyn FileReader>> {
    let mut file = File::open(path)?;
    if file.metadata()?.len() < MIN_MAPPED_BYTES {
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        return Ok(Arc::new(Bytes::from(content)));
    }
    Ok(Arc::new(MappedFile::new(&file, path)?))
}

fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub(crate) fn convert_error(action: &str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| {
        let state = match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => SqlState::DISK_FULL,
            _ => SqlState::IO_ERROR,
        };
        Error::new(state, format!("cannot {action} {}: {error}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_directory_is_accessible_to_its_owner_only() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster/node");
        FileSystemDisk::open(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }

    #[test]
    fn interrupted_replacement_leaves_the_old_content_and_no_temporary_file() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("log"), "old").unwrap();
        fs::write(directory.path().join("log.cutwise-tmp"), "ne").unwrap();
        let disk = FileSystemDisk::open(directory.path()).unwrap();
        assert_eq!(disk.read_file("log").unwrap().unwrap(), "old");
        assert_eq!(list_directory(directory.path()).unwrap(), ["log"]);
    }

    #[test]
    fn files_of_other_programs_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("notes.tmp"), "text").unwrap();
        FileSystemDisk::open(directory.path()).unwrap().replace_file("notes", b"").unwrap();
        assert_eq!(fs::read(directory.path().join("notes.tmp")).unwrap(), b"text");
    }

    #[test]
    fn written_and_restored_files_are_accessible_to_their_owner_only() {
        let directory = tempfile::tempdir().unwrap();
        let [written, restored] = ["written", "restored"].map(|name| directory.path().join(name));
        fs::write(&restored, "rows").unwrap();
        fs::set_permissions(&restored, Permissions::from_mode(0o644)).unwrap();
        let disk = FileSystemDisk::open(directory.path()).unwrap();
        disk.replace_file("written", b"rows").unwrap();
        disk.read_file("restored").unwrap();
        for path in [written, restored] {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }

    #[test]
    fn directory_in_use_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let _disk = FileSystemDisk::open(directory.path()).unwrap();
        let error = FileSystemDisk::open(directory.path()).err().unwrap();
        assert!(error.message.contains("another process"), "{error}");
    }
}
