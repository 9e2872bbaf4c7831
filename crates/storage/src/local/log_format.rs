//! The bytes of a log file: a version, a checkpoint, and the entries after the checkpoint.
//!
//! Each record is its length and its CRC-32, both as 4 little-endian bytes, and its payload.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_disk::FileStamp;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, NodeId, Position, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::fragment::Fragment;
use crate::fragment::entry::Entry;
use crate::fragment::image::FragmentImage;
use crate::fragment::intents::Intent;
use crate::fragment::lineage::Lineage;
use crate::fragment::packed_ids::PackedIds;

pub(super) const FORMAT_VERSION: u32 = 5;
/// The length, the checksum, the tag and a variable-length integer.
const MAX_CONFIRMATION_BYTES: usize = 19;

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Version(u32),
    Checkpoint(FragmentImage),
    Entry(Arc<Entry>),
    /// A candidate has the entries up to this sequence number. Only a home reads it.
    Confirmation(u64),
    Bounds(DurableLogBounds),
    /// Precedes the checkpoint that it belongs to.
    Lineage(Arc<Lineage>),
    Condition(Condition),
    /// Precedes the entry or the intent that names it.
    IdSet(Arc<PackedIds>),
    /// Ends each write to a log that is [original](super::log_writer::LogState::is_original).
    Stamp(FileStamp),
    Vicinity(Vicinity),
    /// Precedes the checkpoint that it belongs to.
    Intent(Arc<Intent>),
}

/// What the nodes around a home know of it. The last record counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vicinity {
    /// Whether the home has been confirming entries that no third node has recorded. No other disk
    /// would then reveal the rollback of this one to a snapshot.
    pub is_unwitnessed: bool,
    /// On the home, its neighbours in the last topology that a candidate is known to have.
    pub announced_neighbours: Vec<NodeId>,
    /// On a home that has pulled entries and not reconciled since, where its own log had ended.
    pub unpulled_position: Option<Position>,
    /// On a witness, the last entry that each candidate is known to have synced. A candidate may
    /// lag, so only this reveals the rollback of its disk.
    pub acknowledged_positions: BTreeMap<NodeId, Position>,
}

/// What a copy knows about the loss of entries. The last record counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub integrity: Integrity,
    /// On a candidate, the last entry that was durable on the home when it sent a transfer.
    pub home_position: Position,
    /// Identifies the diverged rows that were last saved, so that they are saved only once.
    pub saved_rows_id: Option<u64>,
}

/// Whether a log still has every entry that it synced. Only a reconciliation makes it intact again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Integrity {
    /// The home has sent nothing to this copy.
    #[default]
    Unused,
    /// Nothing indicates a loss. The disk may still have been replaced by an older copy.
    Intact,
    /// The disk was empty, the log was corrupted, or another node knew of a later synced entry.
    Damaged,
}

/// Facts that a process may trust although its disk may be old.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DurableLogBounds {
    /// This candidate was reconciled when it stored the seal of this catalog version. While that
    /// seal holds, the earlier records therefore have every entry that it has confirmed.
    pub seal_version: Option<u64>,
    /// The fragment's log once reached this position.
    pub watermark: Position,
}

impl DurableLogBounds {
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            seal_version: self.seal_version.max(other.seal_version),
            watermark: self.watermark.max(other.watermark),
        }
    }
}

pub(crate) fn get_log_name(home: NodeId) -> String {
    format!("fragment-{}.log", home.0)
}

pub(crate) fn parse_log_name(name: &str) -> Option<NodeId> {
    name.strip_prefix("fragment-")?.strip_suffix(".log")?.parse().ok().map(NodeId)
}

pub(crate) fn append_record(output: &mut Vec<u8>, record: &Record) {
    let payload = encode_message(record);
    output.extend((payload.len() as u32).to_le_bytes());
    output.extend(crc32fast::hash(&payload).to_le_bytes());
    output.extend_from_slice(&payload);
}

/// Returns the start of a new log file.
pub(crate) fn encode_checkpoint(fragment: &Fragment) -> Vec<u8> {
    let mut output = Vec::new();
    append_record(&mut output, &Record::Version(FORMAT_VERSION));
    if fragment.position.incarnation > 0 {
        append_record(&mut output, &Record::Lineage(fragment.lineage.clone()));
    }
    for intent in &fragment.intents {
        for set in intent.list_set_references().flat_map(|set| set.get_content()) {
            append_record(&mut output, &Record::IdSet(set.clone()));
        }
        append_record(&mut output, &Record::Intent(intent.clone()));
    }
    append_record(&mut output, &Record::Checkpoint(FragmentImage::from_fragment(fragment)));
    output
}

/// Returns the records before the first torn or corrupted one, and whether there was none such.
/// An intact record that this version cannot read is an error, so that it is not overwritten.
pub(crate) fn decode_records(name: &str, mut bytes: &[u8]) -> Result<(Vec<Record>, bool)> {
    let create_error = |cause: String| {
        Error::new(SqlState::CONFIGURATION_ERROR, format!("cannot read {name}: {cause}"))
    };
    let mut records = Vec::new();
    while let Some((payload, remainder)) = split_record(bytes) {
        match decode_message(payload).map_err(|error| create_error(error.message))? {
            Record::Version(version) if !(1..=FORMAT_VERSION).contains(&version) => {
                let cause =
                    format!("its format version is {version}, expected 1 to {FORMAT_VERSION}");
                return Err(create_error(cause));
            }
            record => records.push(record),
        }
        bytes = remainder;
    }
    Ok((records, bytes.is_empty()))
}

/// Whether the damage in a log is not just a torn last write. Each write ends with short records.
pub(crate) fn has_records_after_damage(mut bytes: &[u8]) -> bool {
    while let Some((_, remainder)) = split_record(bytes) {
        bytes = remainder;
    }
    (1..bytes.len()).any(|start| {
        split_record(&bytes[start..bytes.len().min(start + MAX_CONFIRMATION_BYTES)]).is_some()
    })
}

fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (payload, remainder) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    // A power loss can leave zeros, which would pass as an empty record.
    let is_intact =
        !payload.is_empty() && crc32fast::hash(payload) == u32::from_le_bytes(*checksum);
    is_intact.then_some((payload, remainder))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupted_byte_or_zero_filled_tail_ends_the_log() {
        let mut log = encode_checkpoint(&Fragment::default());
        append_record(&mut log, &Record::Confirmation(7));
        for index in 0..log.len() {
            let mut corrupted = log.clone();
            corrupted[index] ^= 0x10;
            let (records, is_intact) = decode_records("log", &corrupted).unwrap();
            assert!(records.len() < 3 && !is_intact, "byte {index}");
            assert_eq!(has_records_after_damage(&corrupted), records.len() < 2, "byte {index}");
            assert!(!has_records_after_damage(&[&log[..index], &[0; 64]].concat()), "byte {index}");
        }
        log.extend([0; 64]);
        let (records, is_intact) = decode_records("log", &log).unwrap();
        assert_eq!((records.len(), is_intact), (3, false));
    }

    #[test]
    fn unknown_format_version_is_an_error() {
        let mut log = Vec::new();
        append_record(&mut log, &Record::Version(9));
        let error = decode_records("fragment-3.log", &log).err().unwrap();
        assert_eq!(
            error.message,
            "cannot read fragment-3.log: its format version is 9, expected 1 to 5"
        );
    }
}
