//! The files of a diverged copy: a log, a backup of that log, and segments. All I/O is blocking.

use cutwise_disk::Disk;
use cutwise_segment::{Segment, SegmentId};
use cutwise_types::{Error, NodeId, Result};

use crate::fragment::Fragment;
use crate::local::log_format::{Record, append_record, decode_records, encode_checkpoint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DivergenceKind {
    /// Rows that the current history never had.
    Insertions,
    /// Rows that only the abandoned history has deleted. The log has the ids of all its live rows.
    Deletions,
}

/// Names the files with the diverged rows of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DivergedCopy {
    pub home: NodeId,
    /// A hash of the node that had the copy, its position and, for insertions, their row counts.
    pub id: u64,
    pub kind: DivergenceKind,
}

impl DivergedCopy {
    pub(super) fn parse_name(name: &str) -> Option<Self> {
        let (home, id) = name.strip_prefix("diverged-")?.split_once('.')?.0.split_once('-')?;
        let (home, id) = (NodeId(home.parse().ok()?), u64::from_str_radix(id, 16).ok()?);
        let kinds = [DivergenceKind::Insertions, DivergenceKind::Deletions].into_iter();
        kinds.map(|kind| Self { home, id, kind }).find(|copy| copy.get_log_name() == name)
    }

    fn get_name_prefix(self) -> String {
        format!("diverged-{}-{:016x}", self.home.0, self.id)
    }

    fn get_log_name(self) -> String {
        match self.kind {
            DivergenceKind::Insertions => self.get_name_prefix() + ".log",
            DivergenceKind::Deletions => self.get_name_prefix() + ".deletions",
        }
    }

    fn get_backup_name(self) -> String {
        self.get_name_prefix() + ".backup"
    }

    fn get_segment_name(self, id: SegmentId) -> String {
        format!("{}-{id}.segment", self.get_name_prefix())
    }

    /// The log comes last, so the rows are saved whole or not at all. Leaves the files of an intact
    /// log alone, because an import may be removing them.
    pub(super) fn write_files(self, disk: &dyn Disk, rows: &Fragment) -> Result<()> {
        if rows.tables.is_empty() || matches!(read_log(disk, &self.get_log_name()), Ok(Some(_))) {
            return Ok(());
        }
        for segment in rows.tables.values().flat_map(|table| table.list_segments()) {
            disk.replace_essential_file(
                &self.get_segment_name(segment.id()),
                &segment.read_bytes()?,
            )?;
        }
        self.write_log(disk, &encode_checkpoint(rows))
    }

    /// A full disk gets no backup.
    fn write_log(self, disk: &dyn Disk, content: &[u8]) -> Result<()> {
        let backup_name = self.get_backup_name();
        disk.replace_file(&backup_name, content).or_else(|_| disk.remove_file(&backup_name))?;
        disk.replace_essential_file(&self.get_log_name(), content)
    }

    fn read_records(self, disk: &dyn Disk) -> Result<Vec<Record>> {
        match read_log(disk, &self.get_log_name())? {
            Some(records) => Ok(records),
            None => read_log(disk, &self.get_backup_name())?
                .ok_or_else(|| self.create_damage_error(&[self.get_log_name()])),
        }
    }

    fn create_damage_error(self, names: &[String]) -> Error {
        Error::corrupted(format!(
            "damaged files hold diverged rows: {}; restore them, or remove {}* to discard the rows",
            names.join(", "),
            self.get_name_prefix()
        ))
    }

    /// Also returns the damaged segments, whose rows are missing.
    pub(super) fn read_files(self, disk: &dyn Disk) -> Result<(Fragment, Vec<SegmentId>)> {
        let (mut rows, mut segments, mut damaged_ids) = (Fragment::default(), vec![], vec![]);
        for record in self.read_records(disk)? {
            match record {
                Record::Lineage(lineage) => rows.lineage = lineage,
                Record::Checkpoint(image) => {
                    for id in image.list_segment_ids() {
                        match open_intact_segment(disk, &self.get_segment_name(id))? {
                            Some(segment) if segment.id() == id => segments.push(segment),
                            _ => damaged_ids.push(id),
                        }
                    }
                    let find_segment = |id| segments.iter().find(|found| found.id() == id).cloned();
                    rows = Fragment {
                        lineage: rows.lineage,
                        ..image.restore_fragment(&find_segment)?
                    };
                }
                _ => {}
            }
        }
        Ok((rows, damaged_ids))
    }

    /// Keeps only the rows of the segments `damaged_ids`, and fails if there are any. After a power loss,
    /// the log names no removed segment, and no segment outlasts the log.
    pub(super) fn remove_files_except(
        self,
        disk: &dyn Disk,
        damaged_ids: &[SegmentId],
    ) -> Result<()> {
        let mut content = Vec::new();
        for mut record in self.read_records(disk)? {
            if let Record::Checkpoint(image) = &mut record {
                image.retain_segments(damaged_ids);
            }
            append_record(&mut content, &record);
        }
        if disk.read_recoverable_file(&self.get_log_name())?.as_deref() != Some(&content[..]) {
            self.write_log(disk, &content)?;
        }
        let damaged_names = Vec::from_iter(damaged_ids.iter().map(|&id| self.get_segment_name(id)));
        let (prefix, mut names) = (self.get_name_prefix(), disk.list_files()?);
        names.retain(|name| {
            name.starts_with(&prefix) && name.ends_with(".segment") && !damaged_names.contains(name)
        });
        names.iter().try_for_each(|name| disk.remove_file(name))?;
        if !damaged_names.is_empty() {
            return Err(self.create_damage_error(&damaged_names));
        }
        disk.remove_file(&self.get_backup_name())?;
        // This syncs the directory. If the log reappears, it has no rows and is removed again.
        disk.replace_essential_file(&self.get_log_name(), &content)?;
        disk.remove_file(&self.get_log_name())
    }
}

fn get_part_ids_name(home: NodeId) -> String {
    format!("saved-{}.ids", home.0)
}

/// Returns the hashes that identify the deletions, and each table's insertions, that were last saved
/// from the copy of `home`. A damaged hash matches nothing, so its rows are saved again.
pub(super) fn read_saved_part_ids(disk: &dyn Disk, home: NodeId) -> Result<Vec<u64>> {
    let content = disk.read_recoverable_file(&get_part_ids_name(home))?.unwrap_or_default();
    Ok(content.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)).collect())
}

/// Must follow the files of those parts. After a failure they may be saved a second time.
pub(super) fn write_saved_part_ids(disk: &dyn Disk, home: NodeId, ids: impl Iterator<Item = u64>) {
    let content = Vec::from_iter(ids.flat_map(u64::to_le_bytes));
    if let Err(error) = disk.replace_file(&get_part_ids_name(home), &content) {
        tracing::warn!(%error, "cannot record which diverged rows were saved");
    }
}

/// Returns `None` for an absent or damaged file.
fn read_log(disk: &dyn Disk, name: &str) -> Result<Option<Vec<Record>>> {
    let (records, _) =
        decode_records(name, &disk.read_recoverable_file(name)?.unwrap_or_default())?;
    Ok(matches!(records.last(), Some(Record::Checkpoint(_))).then_some(records))
}

/// Returns `None` for an absent or damaged file.
fn open_intact_segment(disk: &dyn Disk, name: &str) -> Result<Option<Segment>> {
    let content = disk.read_recoverable_file(name)?.unwrap_or_default();
    if Segment::open(content).and_then(|segment| segment.verify()).is_err() {
        return Ok(None);
    }
    disk.map_file(name)?.map(Segment::open_file).transpose()
}

#[cfg(test)]
mod tests {
    use cutwise_disk::MemoryDisk;
    use cutwise_segment::PartRows;
    use cutwise_types::{Batch, TableId, Value};

    use super::*;
    use crate::fragment::entry::ResolvedRows;

    #[test]
    fn no_file_is_removed_before_the_log_has_durably_released_it() {
        let batch = Batch::from_rows(1, &[[Value::Integer(7)]]);
        let segment = PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap());
        let (disk, mut rows) = (MemoryDisk::new(), Fragment::default());
        rows.get_table_mut(TableId(1)).append_rows(1, ResolvedRows::Present(segment));
        let copy = DivergedCopy { home: NodeId(0), id: 1, kind: DivergenceKind::Insertions };
        copy.write_files(&disk, &rows).unwrap();
        disk.set_sync_failure(true);
        assert!(copy.remove_files_except(&disk, &[]).is_err());
        assert_eq!(copy.read_files(&disk).unwrap().0.get_table(TableId(1)).parts.len(), 1);
        disk.set_sync_failure(false);
        copy.remove_files_except(&disk, &[]).unwrap();
        assert_eq!(disk.list_files().unwrap(), [""; 0]);
    }
}
