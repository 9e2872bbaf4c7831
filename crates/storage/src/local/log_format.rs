//! The bytes of a log file: a version, a checkpoint, and the entries after the checkpoint.
//!
//! Each record is its length and its CRC-32, both as 4 little-endian bytes, and its payload.

use std::sync::Arc;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, NodeId, Position, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::fragment::Fragment;
use crate::fragment::entry::Entry;
use crate::fragment::image::FragmentImage;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Version(u32),
    Checkpoint(FragmentImage),
    Entry(Arc<Entry>),
    /// A candidate has the entries up to this sequence number. Only a home reads it.
    Confirmation(u64),
    Evidence(Evidence),
}

/// Facts that a process may trust although its disk may be old.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// This candidate was reconciled when it stored the seal of this catalog version. While that
    /// seal holds, the earlier records therefore have every entry that it has confirmed.
    pub seal_version: Option<u64>,
    /// The fragment's log once reached this position.
    pub watermark: Position,
}

impl Evidence {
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
            Record::Version(version) if version != FORMAT_VERSION => {
                let cause = format!("its format version is {version}, expected {FORMAT_VERSION}");
                return Err(create_error(cause));
            }
            record => records.push(record),
        }
        bytes = remainder;
    }
    Ok((records, bytes.is_empty()))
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
            "cannot read fragment-3.log: its format version is 9, expected 1"
        );
    }
}
