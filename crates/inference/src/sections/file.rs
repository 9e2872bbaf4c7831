//! A file of checksummed extents and a footer, which is written once.
//!
//! It is not mapped, because an unreadable sector would then end the process with SIGBUS.

use std::ops::Range;

use bytes::Bytes;
use cutwise_disk::{Disk, FileReader};
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::residue::get_modulus;

/// The last byte is the format version. A file of another version is built again.
const MAGIC: &[u8] = b"CWMS\x07";
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// The offset and the checksum of the footer.
const TRAILER_BYTES: usize = 16;

/// Summaries have residues, so a file with another modulus is built again too.
fn create_header() -> Vec<u8> {
    [MAGIC, &get_modulus().to_le_bytes()].concat()
}

pub type FileContent = Box<dyn FileReader>;

#[derive(Serialize, Deserialize)]
pub struct Extent {
    range: Range<usize>,
    checksum: u64,
}

impl Extent {
    pub fn get_length(&self) -> usize {
        self.range.len()
    }

    pub fn read_bytes(&self, file: &FileContent) -> Result<Bytes> {
        let bytes = file.read_range(self.range.clone())?;
        (xxh3_64(&bytes) == self.checksum).then_some(bytes).ok_or_else(|| {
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
        let header = create_header();
        disk.stage_derived_file(name, &header)?;
        Ok(Self { disk, name, buffer: Vec::new(), length: header.len() })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(bytes);
        self.length += bytes.len();
        if self.buffer.len() >= WRITE_BUFFER_BYTES { self.flush_buffer() } else { Ok(()) }
    }

    fn flush_buffer(&mut self) -> Result<()> {
        let written_bytes = (self.length - self.buffer.len()) as u64;
        self.disk.check_derived_space(self.name, written_bytes, self.buffer.len() as u64)?;
        self.disk.append_to_file(self.name, &self.buffer)?;
        self.buffer.clear();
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

    /// Returns what has been written so far.
    pub fn open_content(&mut self) -> Result<FileContent> {
        self.flush_buffer()?;
        open_content(self.disk, self.name)
    }
}

pub fn open_content(disk: &dyn Disk, name: &str) -> Result<FileContent> {
    let header = create_header();
    let has_header =
        |file: &FileContent| file.read_range(0..header.len()).is_ok_and(|bytes| bytes == header);
    (disk.open_file(name)?.filter(has_header))
        .ok_or_else(|| Error::corrupted(format!("{name} is not a current section file")))
}

/// Returns the footer and its bytes.
pub fn read_footer<T: DeserializeOwned>(content: &FileContent) -> Result<(T, Bytes)> {
    let end = content.get_length().saturating_sub(TRAILER_BYTES);
    let trailer = content.read_range(end..end + TRAILER_BYTES)?;
    let [start, checksum] = [0, 1].map(|index| u64::from_le_bytes(trailer.as_chunks().0[index]));
    let bytes = Extent { range: end.min(start as usize)..end, checksum }.read_bytes(content)?;
    Ok((decode_message(&bytes)?, bytes))
}
