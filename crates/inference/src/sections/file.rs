//! A file of checksummed extents and a footer, which is written once and then mapped.

use std::ops::Range;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The last byte is the format version. A file of another version is built again.
const HEADER: &[u8] = b"CWMS\x01";
const WRITE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Extent {
    range: Range<usize>,
    checksum: u64,
}

impl Extent {
    pub fn read_bytes(&self, file: &Bytes) -> Result<Bytes> {
        let bytes = file.get(self.range.clone()).filter(|bytes| xxh3_64(bytes) == self.checksum);
        bytes.map(|bytes| file.slice_ref(bytes)).ok_or_else(|| {
            Error::corrupted(format!(
                "checksum mismatch in bytes {:?} of a section file",
                self.range
            ))
        })
    }
}

/// Nothing is synced, because the checksums reveal what a power loss damages.
pub struct FileWriter<'a> {
    disk: &'a dyn Disk,
    name: &'a str,
    buffer: Vec<u8>,
    length: usize,
}

impl<'a> FileWriter<'a> {
    pub fn create(disk: &'a dyn Disk, name: &'a str) -> Result<Self> {
        disk.stage_file(name, HEADER)?;
        Ok(Self { disk, name, buffer: Vec::new(), length: 0 })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(bytes);
        self.length += bytes.len();
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.disk.append_to_file(self.name, &self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    pub fn append_extent(&mut self, bytes: &[u8]) -> Result<Extent> {
        self.append_bytes(bytes)?;
        Ok(Extent { range: self.length - bytes.len()..self.length, checksum: xxh3_64(bytes) })
    }

    pub fn append_footer(&mut self, footer: &impl Serialize) -> Result<()> {
        let Extent { range, checksum } = self.append_extent(&encode_message(footer))?;
        self.append_bytes([range.start as u64, checksum].map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the appended bytes.
    pub fn finish_file(self) -> Result<Bytes> {
        self.disk.append_to_file(self.name, &self.buffer)?;
        map_content(self.disk, self.name)
    }
}

pub fn map_content(disk: &dyn Disk, name: &str) -> Result<Bytes> {
    let file = disk.map_file(name)?.filter(|file| file.starts_with(HEADER));
    let file =
        file.ok_or_else(|| Error::corrupted(format!("{name} is not a current section file")))?;
    Ok(file.slice(HEADER.len()..))
}

/// Returns the footer and its bytes.
pub fn read_footer<T: DeserializeOwned>(content: &Bytes) -> Result<(T, Bytes)> {
    let locate_footer = || {
        let (rest, checksum) = content.split_last_chunk()?;
        let (rest, start) = rest.split_last_chunk()?;
        let range = u64::from_le_bytes(*start) as usize..rest.len();
        Some(Extent { range, checksum: u64::from_le_bytes(*checksum) })
    };
    let extent = locate_footer().ok_or_else(|| Error::corrupted("a section file has no footer"))?;
    let bytes = extent.read_bytes(content)?;
    Ok((decode_message(&bytes)?, bytes))
}
