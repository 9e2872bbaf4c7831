//! Reads a copy from the disk at start-up.
//!
//! Damage is not an error. A torn, corrupted or unreadable log is an older log, and the rows of a
//! corrupted segment are missing rows; reconciliation repairs both.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_disk::Disk;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, Position, Result, SqlState};

use super::derived_files::DerivedFile;
use super::log_format::{
    FORMAT_VERSION, Integrity, Record, decode_records, get_log_name, has_records_after_damage,
};
use super::log_writer::{append_stamp, renew_late_stamp};
use super::segment_files::{get_segment_name, is_segment_name};
use super::snapshots::files::read_version_files;
use super::state::{CopyState, Role};
use crate::fragment::packed_ids::{PackedIds, SetReference};

/// Fills the empty `state` from the files of `home`. Blocking.
pub(crate) fn load_copy(state: &mut CopyState, disk: &dyn Disk, home: NodeId) -> Result<()> {
    let name = get_log_name(home);
    let content = disk.read_recoverable_file(&name)?.unwrap_or_default();
    let (records, is_intact) = decode_records(&name, &content)?;
    if !is_intact {
        tracing::warn!(file = name, "discarding a torn or corrupted end of the log");
    }
    let has_checkpoint = records.iter().any(|record| matches!(record, Record::Checkpoint(_)));
    // The seeder has synced its files, and no process has appended to the log.
    let is_seed = matches!(records[..], [Record::Version(_), Record::Checkpoint(_)]);
    let (version_files, mut segment_ids) =
        (read_version_files(disk, home)?, list_segment_ids(&records));
    segment_ids.extend(version_files.iter().flat_map(|file| list_segment_ids(file.get_records())));
    let segment_names = load_segments(state, disk, home, &segment_ids)?;
    for file in version_files {
        if let Err(error) = file.restore_version(state) {
            tracing::warn!(%error, "a restore point will be fetched from another copy");
        }
    }
    // The files may have been restored without a sync. A disk that cannot sync is still readable.
    if !is_seed && let Err(error) = segment_names.iter().try_for_each(|name| disk.sync_file(name)) {
        tracing::warn!(%error, "cannot sync a segment");
    }
    // An earlier release must refuse the log before that names a segment which it cannot read.
    let has_current_format = matches!(records.first(), Some(Record::Version(FORMAT_VERSION)));
    let has_condition = records.iter().any(|record| matches!(record, Record::Condition(_)));
    if is_original_file(disk, &name, &records) {
        state.log.mark_original();
    }
    replay_records(state, records)?;
    let has_discarded_entries = discard_incomplete_entries(state);
    if !has_checkpoint || has_discarded_entries || !is_intact && has_records_after_damage(&content)
    {
        state.log.condition.integrity = Integrity::Damaged;
    } else if !has_condition && state.get_last_position() != Position::default() {
        state.log.condition.integrity = Integrity::Intact;
    }

    // The previous process may have been killed between a write and its sync, or its sync may have
    // failed, which a second sync would not report. So the log is written again.
    if is_intact
        && has_checkpoint
        && has_current_format
        && !has_discarded_entries
        && (is_seed || rewrite_file(disk, &name, &content, state.log.is_original()).is_ok())
    {
        let sequence = state.get_last_position().sequence;
        state.log.adopt_file(content.len(), sequence);
    } else {
        state.log.request_checkpoint();
    }
    Ok(())
}

/// Whether nothing has changed the file since the last write that `records` show.
fn is_original_file(disk: &dyn Disk, name: &str, records: &[Record]) -> bool {
    let last_stamp = records.iter().rev().find_map(|record| match record {
        Record::Stamp(stamp) => Some(*stamp),
        _ => None,
    });
    last_stamp.is_some_and(|stamp| {
        disk.matches_stamp(name, stamp) || is_fault_planted(PlantedFault::TrustedLogCopy)
    })
}

fn rewrite_file(disk: &dyn Disk, name: &str, content: &[u8], is_original: bool) -> Result<()> {
    let mut content = content.to_vec();
    let stamp = is_original.then(|| append_stamp(&mut content, disk));
    disk.replace_file(name, &content)?;
    stamp.map_or(Ok(()), |stamp| renew_late_stamp(disk, name, stamp))
}

/// Returns the last position of the log of `home` that `disk` has or has witnessed.
#[cfg(feature = "testing")]
pub fn read_watermark(disk: &dyn Disk, home: NodeId) -> Result<Position> {
    let name = get_log_name(home);
    let segments =
        super::segment_files::SegmentFiles::new(home, Arc::new(cutwise_disk::MemoryDisk::new()));
    let mut state = CopyState::new(segments, Role::Replica(Default::default()));
    replay_records(
        &mut state,
        decode_records(&name, &disk.read_file(&name)?.unwrap_or_default())?.0,
    )?;
    Ok(state.get_last_position().max(state.log.get_bounds().watermark))
}

fn list_segment_ids(records: &[Record]) -> BTreeSet<SegmentId> {
    let mut ids = BTreeSet::new();
    for record in records {
        match record {
            Record::Checkpoint(image) => ids.extend(image.list_segment_ids()),
            Record::Entry(entry) => ids.extend(entry.list_segment_ids()),
            _ => {}
        }
    }
    ids
}

/// Opens the segments in `ids` and returns their names. Removes the other segment files of `home`,
/// and the derived files that are unused or damaged.
fn load_segments(
    state: &CopyState,
    disk: &dyn Disk,
    home: NodeId,
    ids: &BTreeSet<SegmentId>,
) -> Result<BTreeSet<String>> {
    let mut loaded_names = BTreeSet::new();
    for &id in ids {
        match state.segments.load_segment(id) {
            Ok(()) => drop(loaded_names.insert(get_segment_name(home, id))),
            Err(error) if error.state != SqlState::DATA_CORRUPTED => return Err(error),
            Err(error) => tracing::warn!(%error, "a segment will be fetched from another copy"),
        }
    }
    for name in disk.list_files()? {
        if is_segment_name(home, &name) && !loaded_names.contains(&name) {
            state.segments.remove_file(&name);
        } else if let Some((id, file)) = DerivedFile::parse_name(home, &name) {
            let segment = state.segments.find_segment(id);
            if segment.is_none_or(|segment| file.load_file(disk, &name, &segment).is_err()) {
                state.segments.remove_file(&name);
            }
        }
    }
    Ok(loaded_names)
}

fn replay_records(state: &mut CopyState, records: Vec<Record>) -> Result<()> {
    let is_home = matches!(state.role, Role::Home(_));
    let (mut lineage, mut intents, mut id_sets) = (Arc::default(), Vec::new(), BTreeMap::new());
    let attach_content = |set: &SetReference, id_sets: &BTreeMap<_, Arc<PackedIds>>| {
        id_sets.get(&set.hash).inspect(|&content| set.attach_content(content.clone()));
    };
    for record in records {
        match record {
            Record::Version(_) | Record::Stamp(_) => {}
            Record::Vicinity(vicinity) => state.log.vicinity = vicinity,
            Record::Lineage(next_lineage) => lineage = next_lineage,
            Record::Condition(condition) => state.log.condition = condition,
            Record::Checkpoint(image) => {
                state.fragment = image.restore_fragment(&|id| state.segments.find_segment(id))?;
                state.fragment.lineage = Arc::clone(&lineage);
                state.fragment.intents = std::mem::take(&mut intents);
            }
            Record::Intent(intent) => {
                intent.list_set_references().for_each(|set| attach_content(set, &id_sets));
                intents.push(intent);
            }
            Record::IdSet(set) => drop(id_sets.insert(set.compute_hash(), set)),
            Record::Entry(entry) => {
                entry.list_set_references().for_each(|set| attach_content(set, &id_sets));
                let is_confirmed = !is_home || entry.is_configuration();
                let position = state.append_pending(entry);
                if is_confirmed {
                    state.confirm_entries(position.sequence)?;
                }
            }
            Record::Confirmation(sequence) => state.confirm_entries(sequence)?,
            Record::Bounds(bounds) => state.log.add_bounds(bounds),
        }
    }
    Ok(())
}

/// Discards the unconfirmed entries from the first that has lost a segment, because no other node
/// may have that segment. Returns whether there was one.
fn discard_incomplete_entries(state: &mut CopyState) -> bool {
    let first_index = state.pending.iter().position(|pending| {
        pending.entry.list_segment_ids().any(|id| state.segments.hold_segment(id).is_none())
    });
    first_index.inspect(|&index| state.pending.truncate(index)).is_some()
}

#[cfg(test)]
mod tests {
    use cutwise_disk::MemoryDisk;
    use cutwise_runtime::{decode_message, encode_message};
    use cutwise_segment::PartRows;
    use cutwise_types::{Batch, TableId, Value};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::fragment::Fragment;
    use crate::fragment::compaction::{merge_parts, plan_merge};
    use crate::fragment::entry::{Change, Entry, RowsReference, TableChange};
    use crate::fragment::image::FragmentImage;
    use crate::fragment::row_ids::RowIdSet;
    use crate::local::segment_files::SegmentFiles;

    fn create_entry(index: u64) -> Entry {
        let rows = [0, 1, 2].map(|key| [Value::Integer(key), Value::Text("meter".into())]);
        Entry::from(Change::Write(vec![TableChange {
            table: TableId(1),
            deleted: RowIdSet::from_span(index * 2..index * 2 + 1, None),
            inserted: vec![RowsReference::from_rows(&PartRows::Memory(Batch::from_rows(2, &rows)))],
        }]))
    }

    fn replay_and_compact(bytes: &[u8]) -> Result<()> {
        let segments = SegmentFiles::new(NodeId(0), Arc::new(MemoryDisk::new()));
        let mut state = CopyState::new(segments, Role::Replica(Default::default()));
        replay_records(&mut state, decode_message(bytes)?)?;
        state.fragment.strip_rows().reuse_rows(&state.fragment);
        for table in state.fragment.tables.values() {
            assert!(table.has_valid_layout());
            let memory = cutwise_runtime::MemoryBudget::unlimited();
            plan_merge(table, &memory)
                .map(|run| merge_parts(&table.parts[run], None, &memory))
                .transpose()?;
        }
        Ok(())
    }

    /// Bypasses the checksums. Peers send the same entries and images.
    #[test]
    fn mutated_records_give_an_error_or_a_valid_fragment() {
        let apply_entry =
            |fragment: Fragment, index| fragment.apply_entry(&create_entry(index), &|_| None);
        let fragment = (0..3).try_fold(Fragment::default(), apply_entry).unwrap();
        let mut records = vec![Record::Checkpoint(FragmentImage::from_fragment(&fragment))];
        records.extend((3..5).map(|index| Record::Entry(Arc::new(create_entry(index)))));
        let (bytes, mut random) = (encode_message(&records), ChaCha8Rng::seed_from_u64(1));
        let mut accepted_count = 0;
        for _ in 0..20_000 {
            let mut mutated = bytes.to_vec();
            for _ in 0..random.random_range(1..4) {
                mutated[random.random_range(0..bytes.len())] = random.random();
            }
            accepted_count += usize::from(replay_and_compact(&mutated).is_ok());
        }
        assert!((100..19_900).contains(&accepted_count), "{accepted_count}");
    }
}
