//! The segment files of one copy, named by their content hash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_runtime::{check_cancellation, run_blocking, run_compute, yield_if_preempted};
use cutwise_segment::{KeyIndex, Segment, SegmentId, Summary};
use cutwise_types::{Error, NodeId, Result, SqlState, TableSchema};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard};

use super::derived_files::DerivedFile;

/// Keeps the file of a segment that the log does not reference yet.
pub(crate) type HeldSegment = Arc<Segment>;

/// A method of [`Disk`] that creates a file.
pub(crate) type WriteFile = fn(&dyn Disk, &str, &[u8]) -> Result<()>;

#[derive(Clone)]
pub(crate) struct SegmentFiles {
    home: NodeId,
    disk: Arc<dyn Disk>,
    registry: Arc<Mutex<BTreeMap<SegmentId, HeldSegment>>>,
    /// Orders the creation and the removal of files, which may have the same name.
    file_lock: Arc<tokio::sync::Mutex<()>>,
    /// Prevents two tasks from downloading the same segment.
    pub download_lock: Arc<tokio::sync::Mutex<()>>,
    /// Notified when a segment is registered or requests an index.
    pub index_requests: Arc<Notify>,
    /// Notified at the same times.
    pub summary_requests: Arc<Notify>,
}

pub(crate) fn get_segment_name(home: NodeId, id: SegmentId) -> String {
    format!("fragment-{}-{id}.segment", home.0)
}

pub(crate) fn is_segment_name(home: NodeId, name: &str) -> bool {
    parse_segment_id(home, name).is_some_and(|id| name == get_segment_name(home, id))
}

/// Returns the segment of `home` to which the file `name` belongs, if any.
fn parse_segment_id(home: NodeId, name: &str) -> Option<SegmentId> {
    let id = SegmentId(u128::from_str_radix(name.split(['-', '.']).nth(2)?, 16).ok()?);
    (name == get_segment_name(home, id) || DerivedFile::parse_name(home, name).is_some())
        .then_some(id)
}

/// Writes an encoded segment, and returns it backed by its file. Blocking.
pub(crate) fn write_segment(
    disk: &dyn Disk,
    write_file: WriteFile,
    home: NodeId,
    bytes: Bytes,
) -> Result<Segment> {
    let segment = Segment::open(bytes.clone())?;
    segment.verify()?;
    let name = get_segment_name(home, segment.id());
    write_file(disk, &name, &bytes)?;
    open_segment(disk, &name)
}

fn open_segment(disk: &dyn Disk, name: &str) -> Result<Segment> {
    Segment::open_file(disk.map_file(name)?.ok_or_else(|| create_absence_error(name))?)
}

fn create_absence_error(name: &str) -> Error {
    Error::corrupted(format!("{name} does not exist"))
}

fn check_progress() -> Result<()> {
    yield_if_preempted();
    check_cancellation()
}

fn is_unused(segment: &HeldSegment, used_ids: &BTreeSet<SegmentId>) -> bool {
    !used_ids.contains(&segment.id()) && Arc::strong_count(segment) == 1
}

impl SegmentFiles {
    pub fn new(home: NodeId, disk: Arc<dyn Disk>) -> Self {
        let (registry, file_lock, download_lock, index_requests, summary_requests) =
            Default::default();
        Self { home, disk, registry, file_lock, download_lock, index_requests, summary_requests }
    }

    pub fn find_segment(&self, id: SegmentId) -> Option<Segment> {
        self.hold_segment(id).map(Arc::unwrap_or_clone)
    }

    pub fn hold_segment(&self, id: SegmentId) -> Option<HeldSegment> {
        self.registry.lock().get(&id).cloned()
    }

    /// As [`Self::hold_segment`], for new rows: a damaged segment counts as absent.
    pub async fn hold_intact_segment(&self, id: SegmentId) -> Result<Option<HeldSegment>> {
        let Some(segment) = self.hold_segment(id) else { return Ok(None) };
        let files = self.clone();
        run_blocking(move || files.detect_damage(id)).await?;
        Ok(Some(segment).filter(|segment| !segment.is_corrupted()))
    }

    /// Marks a registered segment as corrupted if its file or its mapping is damaged. Blocking.
    fn detect_damage(&self, id: SegmentId) -> Result<()> {
        let Some(segment) = self.hold_segment(id) else { return Ok(()) };
        match self.verify_file(id).and_then(|()| segment.verify()) {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => segment.mark_corrupted(),
            result => result?,
        }
        Ok(())
    }

    /// Checks every byte of a file. Blocking.
    pub fn verify_file(&self, id: SegmentId) -> Result<()> {
        let name = get_segment_name(self.home, id);
        let content = self.disk.read_file(&name)?.ok_or_else(|| create_absence_error(&name))?;
        Segment::open(content)?.verify()
    }

    /// Verifies an existing file and registers it. Blocking.
    pub fn load_segment(&self, id: SegmentId) -> Result<()> {
        let name = get_segment_name(self.home, id);
        self.verify_file(id)?;
        self.register_segment(open_segment(&*self.disk, &name)?);
        Ok(())
    }

    /// Verifies an encoded segment and makes it durable.
    pub async fn store_segment(&self, bytes: Bytes) -> Result<HeldSegment> {
        self.store_segment_with(Disk::replace_file, bytes).await
    }

    /// As [`Self::store_segment`], with another method of the disk.
    pub async fn store_segment_with(
        &self,
        write_file: WriteFile,
        bytes: Bytes,
    ) -> Result<HeldSegment> {
        let (files, guard) = (self.clone(), self.lock_files().await);
        run_blocking(move || {
            let _guard = guard;
            let segment = write_segment(&*files.disk, write_file, files.home, bytes)?;
            // An earlier segment with this content still maps the replaced file.
            files.detect_damage(segment.id())?;
            files.unregister_corrupted_segment(segment.id());
            Ok(files.register_segment(segment))
        })
        .await
    }

    /// Gives a registered segment an index on `columns`, unless it has one. A failure is logged.
    pub async fn build_index(&self, segment: &Segment, columns: &[usize]) {
        if segment.can_index(columns) && !segment.has_index(columns) {
            let (file, columns) = (DerivedFile::KeyIndex(columns.to_vec()), columns.to_vec());
            let encode = move |segment: &Segment| {
                KeyIndex::encode(segment, &columns, check_progress).map(Some)
            };
            self.build_derived_file(segment, file, encode).await;
        }
    }

    /// As [`Self::build_index`].
    pub async fn build_summary(&self, segment: &Segment, schema: Arc<TableSchema>) {
        let encode = move |segment: &Segment| Summary::encode(segment, &schema, check_progress);
        self.build_derived_file(segment, DerivedFile::Summary, encode).await;
    }

    async fn build_derived_file(
        &self,
        segment: &Segment,
        file: DerivedFile,
        encode: impl FnOnce(&Segment) -> Result<Option<Bytes>> + Send + 'static,
    ) {
        let (source, id, written_file) = (segment.clone(), segment.id(), file.clone());
        let store_file = async {
            let Some(bytes) = run_compute(move || encode(&source)).await? else { return Ok(()) };
            let (files, guard) = (self.clone(), self.lock_files().await);
            run_blocking(move || {
                let _guard = guard;
                match files.find_segment(id) {
                    Some(segment) => {
                        written_file.write_file(&*files.disk, files.home, &segment, &bytes)
                    }
                    None => Ok(()),
                }
            })
            .await
        };
        if let Err(error) = store_file.await {
            tracing::warn!(%error, ?segment, ?file, "cannot build a derived file");
        }
    }

    pub async fn lock_files(&self) -> OwnedMutexGuard<()> {
        self.file_lock.clone().lock_owned().await
    }

    /// Leaves the file, which a download of the same segment replaces.
    pub fn unregister_corrupted_segment(&self, id: SegmentId) {
        let mut registry = self.registry.lock();
        if registry.get(&id).is_some_and(|segment| segment.is_corrupted()) {
            registry.remove(&id);
        }
    }

    /// Forgets and returns the segments that are neither held nor in `used_ids`.
    pub fn unregister_unused(&self, used_ids: &BTreeSet<SegmentId>) -> Vec<SegmentId> {
        let mut registry = self.registry.lock();
        registry
            .extract_if(.., |_, segment| is_unused(segment, used_ids))
            .map(|(id, _)| id)
            .collect()
    }

    pub fn list_unused(&self, used_ids: &BTreeSet<SegmentId>) -> Vec<SegmentId> {
        let registry = self.registry.lock();
        registry
            .values()
            .filter(|segment| is_unused(segment, used_ids))
            .map(|segment| segment.id())
            .collect()
    }

    /// Removes the files of the segments that are not registered, such as damaged ones.
    pub async fn remove_unregistered_files(&self, guard: OwnedMutexGuard<()>) -> Result<()> {
        let files = self.clone();
        run_blocking(move || {
            let _guard = guard;
            let mut names = files.disk.list_files()?;
            names.retain(|name| {
                parse_segment_id(files.home, name)
                    .is_some_and(|id| files.hold_segment(id).is_none())
            });
            names.iter().try_for_each(|name| files.disk.remove_file(name))
        })
        .await
    }

    pub async fn remove_files(&self, ids: Vec<SegmentId>, guard: OwnedMutexGuard<()>) {
        if ids.is_empty() {
            return;
        }
        let files = self.clone();
        run_blocking(move || {
            let _guard = guard;
            ids.iter().for_each(|&id| files.remove_file(&get_segment_name(files.home, id)));
            for name in files.disk.list_files().unwrap_or_default() {
                if DerivedFile::parse_name(files.home, &name)
                    .is_some_and(|(id, _)| ids.contains(&id))
                {
                    files.remove_file(&name);
                }
            }
        })
        .await;
    }

    /// A failure wastes space until the next start. Blocking.
    pub fn remove_file(&self, name: &str) {
        if let Err(error) = self.disk.remove_file(name) {
            tracing::warn!(%error, "cannot remove an unused segment");
        }
    }

    fn register_segment(&self, segment: Segment) -> HeldSegment {
        let requests = [self.index_requests.clone(), self.summary_requests.clone()];
        let notify_tasks = move || requests.iter().for_each(|requests| requests.notify_one());
        notify_tasks();
        segment.set_index_listener(Arc::new(notify_tasks));
        self.registry.lock().entry(segment.id()).or_insert_with(|| Arc::new(segment)).clone()
    }
}
