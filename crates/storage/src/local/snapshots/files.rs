//! The file of a restore point's version: a log that has only a checkpoint. It shares the copy's segments.

use std::collections::BTreeSet;

use cutwise_disk::Disk;
use cutwise_runtime::run_blocking;
use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, Result, SnapshotId};

use super::{Lifetime, RetainedVersion, VersionFile};
use crate::context::Context;
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::log_format::{Record, decode_records, encode_checkpoint};
use crate::local::state::CopyState;

#[derive(Clone, Copy)]
pub(crate) struct FileName {
    pub home: NodeId,
    id: SnapshotId,
    creation_version: u64,
}

impl FileName {
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("restore-point-")?.strip_suffix(".log")?.split('-');
        let parsed = Self {
            home: NodeId(fields.next()?.parse().ok()?),
            creation_version: fields.next()?.parse().ok()?,
            id: SnapshotId(u64::from_str_radix(fields.next()?, 16).ok()?),
        };
        (parsed.format_name() == name).then_some(parsed)
    }

    fn format_name(self) -> String {
        format!("restore-point-{}-{}-{:016x}.log", self.home.0, self.creation_version, self.id.0)
    }
}

/// A file that has been read, and whose segments have not.
pub(crate) struct LoadedFile {
    name: FileName,
    byte_count: u64,
    records: Vec<Record>,
}

/// Reads the files of `home`, and removes the damaged ones. Blocking.
pub(crate) fn read_version_files(disk: &dyn Disk, home: NodeId) -> Result<Vec<LoadedFile>> {
    let mut files = Vec::new();
    for text in disk.list_files()? {
        let Some(name) = FileName::parse_name(&text).filter(|name| name.home == home) else {
            continue;
        };
        let content = disk.read_recoverable_file(&text)?.unwrap_or_default();
        let (records, _) = decode_records(&text, &content)?;
        if records.iter().any(|record| matches!(record, Record::Checkpoint(_))) {
            files.push(LoadedFile { name, byte_count: content.len() as u64, records });
        } else {
            tracing::warn!(file = text, "a restore point will be fetched from another copy");
            disk.remove_file(&text).ok();
        }
    }
    Ok(files)
}

impl LoadedFile {
    pub fn get_records(&self) -> &[Record] {
        &self.records
    }

    /// The rows of a segment that `state` has not loaded become missing rows.
    pub fn restore_version(self, state: &mut CopyState) -> Result<()> {
        let mut fragment = Fragment::default();
        for record in self.records {
            match record {
                Record::Lineage(lineage) => fragment.lineage = lineage,
                Record::Checkpoint(image) => {
                    let restored = image.restore_fragment(&|id| state.segments.find_segment(id))?;
                    fragment = Fragment { lineage: fragment.lineage, ..restored };
                }
                _ => {}
            }
        }
        let FileName { id, creation_version, .. } = self.name;
        let has_all_rows = fragment.count_missing_rows() == 0;
        let version = RetainedVersion {
            file: Some(VersionFile { revision: 0, byte_count: self.byte_count, has_all_rows }),
            held_segments: (fragment.list_segment_ids())
                .filter_map(|id| state.segments.hold_segment(id))
                .collect(),
            ..RetainedVersion::new(fragment, Lifetime::RestorePoint { creation_version })
        };
        state.retained_versions.insert(id, version);
        Ok(())
    }
}

impl RetainedVersion {
    pub(super) fn needs_write(&self) -> bool {
        matches!(self.lifetime, Lifetime::RestorePoint { .. })
            && self.file.is_none_or(|file| file.revision != self.revision)
    }

    /// Lets the copy remove the segments that only the outdated file names.
    pub(super) fn release_unused_segments(&mut self) {
        let ids: BTreeSet<SegmentId> = self.fragment.list_segment_ids().collect();
        self.held_segments.retain(|segment| ids.contains(&segment.id()));
    }

    fn get_file_name(&self, home: NodeId, id: SnapshotId) -> Option<String> {
        let Lifetime::RestorePoint { creation_version } = self.lifetime else { return None };
        Some(FileName { home, id, creation_version }.format_name())
    }
}

/// Brings the file of each restore point up to date. A failure delays no other file.
pub(crate) async fn write_version_files(context: &Context, copy: &LocalCopy) -> Result<()> {
    let _guard = copy.version_file_lock.lock().await;
    let (ids, mut result) =
        (Vec::from_iter(copy.read_state().retained_versions.keys().copied()), Ok(()));
    for id in ids {
        result = result.and(write_version_file(context, copy, id).await);
    }
    result
}

async fn write_version_file(context: &Context, copy: &LocalCopy, id: SnapshotId) -> Result<()> {
    let describe_write = |version: &RetainedVersion| {
        let name = version.get_file_name(copy.home, id).filter(|_| version.needs_write())?;
        Some((name, version.fragment.clone(), version.revision))
    };
    let write = copy.read_state().retained_versions.get(&id).and_then(describe_write);
    let Some((name, fragment, revision)) = write else { return Ok(()) };
    let mut held_segments = Vec::new();
    for segment in Vec::from_iter(fragment.tables.values().flat_map(|table| table.list_segments()))
    {
        held_segments.push(match copy.segments.hold_segment(segment.id()) {
            Some(held) => held,
            // The file was removed after the pin, which still maps it.
            None => {
                let segment = segment.clone();
                copy.segments
                    .store_segment(run_blocking(move || segment.read_bytes()).await?)
                    .await?
            }
        });
    }
    let (disk, has_all_rows) = (context.disk.clone(), fragment.count_missing_rows() == 0);
    let byte_count = run_blocking(move || {
        let content = encode_checkpoint(&fragment);
        disk.replace_file(&name, &content).map(|()| content.len() as u64)
    })
    .await;
    copy.update_state(|state| {
        let Some(version) = state.retained_versions.get_mut(&id) else { return Ok(()) };
        // After a failure, the disk may have either file.
        if byte_count.is_ok() {
            version.held_segments.clear();
        }
        version.held_segments.extend(held_segments);
        version.held_segments.sort_by_key(|segment| segment.id());
        version.held_segments.dedup_by_key(|segment| segment.id());
        version.file = Some(VersionFile { revision, byte_count: byte_count?, has_all_rows });
        Ok(())
    })
}

/// Forgets the version `id`. Its segments go with the next checkpoint.
pub(super) async fn remove_version(context: &Context, copy: &LocalCopy, id: SnapshotId) {
    let _guard = copy.version_file_lock.lock().await;
    let version = copy.update_state(|state| state.retained_versions.remove(&id));
    if let Some(name) = version.and_then(|version| version.get_file_name(copy.home, id)) {
        let disk = context.disk.clone();
        if let Err(error) = run_blocking(move || disk.remove_file(&name)).await {
            tracing::warn!(%error, "cannot remove the file of a restore point");
        }
    }
}
