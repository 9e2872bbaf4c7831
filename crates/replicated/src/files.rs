//! Obtains the files of runs from the disk or from other nodes, and serves them in pieces.
//!
//! A node serves the pieces that it has while it receives the next ones, so a file crosses a path of
//! links in little more than the time of one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::RunFile;
use cutwise_runtime::run_blocking;
use cutwise_types::{Error, NodeId, Result, SqlState};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::ReplicatedStore;
use crate::content::RunContent;
use crate::distribution::ReplicatedRequest;

const FILE_PREFIX: &str = "replicated-";
const PIECE_BYTES: usize = 8 << 10;
const CONCURRENT_PIECE_COUNT: usize = 3;
/// How long a node that is receiving a file delays its reply for a piece that it lacks.
const PIECE_WAIT_TIME: Duration = Duration::from_secs(2);
/// A download fails if no piece arrives for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct FileEntry {
    pub file: RunFile,
    /// A prefix of the file. The whole file is here only if it has the right checksum.
    bytes: watch::Sender<Vec<u8>>,
    /// Held while the file is read, downloaded or written.
    transfer_lock: tokio::sync::Mutex<()>,
    is_durable: AtomicBool,
    pub content: Mutex<Weak<RunContent>>,
    /// When the file was last needed by the catalog, a read or a write.
    pub use_time: Mutex<Instant>,
}

/// The nodes to ask for a file, apart from the neighbours.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Neighbours,
    /// This neighbour has the file or is receiving it, and is asked first.
    Sender(NodeId),
    /// This node has the file, and is asked last.
    Holder(NodeId),
}

pub(crate) fn format_file_name(file: RunFile) -> String {
    format!("{FILE_PREFIX}{:x}-{:x}-{:x}", file.staged_version, file.checksum, file.byte_count)
}

fn parse_file_name(name: &str) -> Option<RunFile> {
    let parts = name.strip_prefix(FILE_PREFIX)?.split('-');
    let numbers: Vec<u64> =
        parts.map(|part| u64::from_str_radix(part, 16).ok()).collect::<Option<_>>()?;
    let [staged_version, checksum, byte_count] = numbers.try_into().ok()?;
    Some(RunFile { staged_version, checksum, byte_count: byte_count as usize })
}

impl FileEntry {
    pub fn is_complete(&self) -> bool {
        self.bytes.borrow().len() == self.file.byte_count
    }

    pub fn is_durable(&self) -> bool {
        self.is_durable.load(Ordering::Relaxed)
    }

    pub fn copy_bytes(&self) -> Vec<u8> {
        self.bytes.borrow().clone()
    }

    /// Has no effect unless `bytes` are the whole file.
    pub fn accept_bytes(&self, bytes: &[u8]) -> bool {
        let is_valid = bytes.len() == self.file.byte_count && xxh3_64(bytes) == self.file.checksum;
        if is_valid {
            self.bytes.send_replace(bytes.to_vec());
        }
        is_valid
    }

    /// Returns false if `piece` does not continue the file, or completes it with another checksum.
    fn append_piece(&self, offset: usize, piece: &[u8]) -> bool {
        self.bytes.send_if_modified(|bytes| {
            if bytes.len() != offset
                || piece.len() != PIECE_BYTES.min(self.file.byte_count - offset)
            {
                return false;
            }
            bytes.extend_from_slice(piece);
            if bytes.len() == self.file.byte_count && xxh3_64(bytes) != self.file.checksum {
                bytes.clear();
            }
            !bytes.is_empty()
        })
    }

    fn read_piece(&self, offset: usize) -> Option<Bytes> {
        let end = self.file.byte_count.min(offset.saturating_add(PIECE_BYTES));
        self.bytes.borrow().get(offset..end).map(Bytes::copy_from_slice)
    }
}

impl ReplicatedStore {
    pub(crate) async fn register_stored_files(&self) -> Result<()> {
        let disk = self.disk.clone();
        let names = run_blocking(move || disk.list_files()).await?;
        for file in names.iter().filter_map(|name| parse_file_name(name)) {
            self.open_entry(file);
        }
        Ok(())
    }

    pub fn has_files(&self) -> bool {
        !self.files.lock().is_empty()
    }

    /// Removes from the disk each file that the catalog of `version` neither names nor can name later.
    /// An open transaction keeps its rows in memory.
    pub async fn erase_unreferenced_files(&self, version: u64) -> Result<()> {
        let catalog = self.catalog.wait_for_version(version).await?;
        let referenced_files = catalog.list_referenced_files();
        let mut entries = Vec::from_iter(self.files.lock().values().cloned());
        entries.retain(|entry| {
            entry.file.staged_version < catalog.replicated.min_staged_version
                && !referenced_files.contains(&entry.file)
        });
        for entry in entries {
            let _guard = entry.transfer_lock.lock().await;
            let (disk, name) = (self.disk.clone(), format_file_name(entry.file));
            run_blocking(move || disk.remove_file(&name)).await?;
            entry.is_durable.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The file is not removed while the result exists.
    pub(crate) fn open_entry(&self, file: RunFile) -> Arc<FileEntry> {
        let create_entry = || {
            Arc::new(FileEntry {
                file,
                bytes: watch::Sender::default(),
                transfer_lock: tokio::sync::Mutex::default(),
                is_durable: AtomicBool::new(false),
                content: Mutex::default(),
                use_time: Mutex::new(Instant::now()),
            })
        };
        let entry = self.files.lock().entry(file).or_insert_with(create_entry).clone();
        *entry.use_time.lock() = Instant::now();
        entry
    }

    /// Brings the whole file into memory. Fails with 57P03.
    pub(crate) async fn obtain_file(&self, entry: &FileEntry, source: Source) -> Result<()> {
        if entry.is_complete() {
            return Ok(());
        }
        let _guard = entry.transfer_lock.lock().await;
        if !entry.is_complete() {
            let (disk, name) = (self.disk.clone(), format_file_name(entry.file));
            match run_blocking(move || disk.read_recoverable_file(&name)).await {
                Ok(Some(bytes)) if entry.accept_bytes(&bytes) => {
                    entry.is_durable.store(true, Ordering::Relaxed)
                }
                _ => self.download_file(entry, source).await?,
            }
        }
        Ok(())
    }

    /// As [`Self::obtain_file`], and also makes the file durable.
    pub(crate) async fn store_file(&self, entry: &FileEntry, source: Source) -> Result<()> {
        self.obtain_file(entry, source).await?;
        let _guard = entry.transfer_lock.lock().await;
        if !entry.is_durable() {
            let (disk, name) = (self.disk.clone(), format_file_name(entry.file));
            let bytes = entry.copy_bytes();
            run_blocking(move || disk.replace_file(&name, &bytes)).await?;
            entry.is_durable.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn download_file(&self, entry: &FileEntry, source: Source) -> Result<()> {
        let mut progress_time = Instant::now();
        loop {
            let (node, topology) = (self.mesh.get_node(), self.mesh.get_topology());
            let neighbours = topology.get_neighbours(node).iter();
            let neighbours = neighbours.filter(|&&neighbour| self.mesh.is_neighbour_up(neighbour));
            let mut targets = Vec::from_iter(neighbours.map(|&neighbour| (neighbour, false)));
            match source {
                Source::Sender(sender) => targets.insert(0, (sender, true)),
                Source::Holder(holder) if holder != node => targets.push((holder, false)),
                _ => {}
            }
            for (target, may_wait) in targets {
                if self.download_pieces(entry, target, may_wait).await {
                    progress_time = Instant::now();
                }
                if entry.is_complete() {
                    return Ok(());
                }
            }
            if progress_time.elapsed() >= STALL_TIMEOUT {
                let message = format!(
                    "node {} lacks the file {}, and no neighbour supplied it for {STALL_TIMEOUT:?}",
                    topology.get_name(node),
                    format_file_name(entry.file)
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Continues the file from `target` until that lacks a piece. Returns whether any piece arrived.
    async fn download_pieces(&self, entry: &FileEntry, target: NodeId, may_wait: bool) -> bool {
        let (file, first_offset) = (entry.file, entry.bytes.borrow().len());
        let request_piece = |offset| async move {
            let request = ReplicatedRequest::ReadPiece { file, offset, may_wait };
            let reply = self.mesh.send_request(target, &request, STALL_TIMEOUT).await;
            (offset, reply.unwrap_or(None::<Bytes>))
        };
        let offsets = stream::iter((first_offset..file.byte_count).step_by(PIECE_BYTES));
        let mut replies = offsets.map(request_piece).buffered(CONCURRENT_PIECE_COUNT);
        while let Some((offset, Some(piece))) = replies.next().await
            && entry.append_piece(offset, &piece)
        {}
        entry.bytes.borrow().len() > first_offset
    }

    pub(crate) async fn serve_piece(
        &self,
        file: RunFile,
        offset: usize,
        may_wait: bool,
    ) -> Option<Bytes> {
        let entry = self.files.lock().get(&file)?.clone();
        if may_wait {
            let mut prefixes = entry.bytes.subscribe();
            let _ = timeout(PIECE_WAIT_TIME, prefixes.wait_for(|bytes| bytes.len() > offset)).await;
        }
        entry.read_piece(offset)
    }
}
