//! The footer of a segment, which locates and describes every block.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cutwise_encoding::IntegerMapping;
use cutwise_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::packing::Packing;
use crate::{DistinctSketch, Zone};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Footer {
    pub row_count: u32,
    pub columns: Vec<ColumnLayout>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ColumnLayout {
    pub format: ColumnFormat,
    pub zone: Zone,
    pub sketch: DistinctSketch,
    pub encoded_bytes: u64,
    pub blocks: Vec<BlockLayout>,
    #[serde(skip)]
    pub cached_dictionary: OnceLock<Dictionary>,
}

/// What the integers in the blocks of a column mean.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ColumnFormat {
    Direct(IntegerMapping),
    /// Indexes into a sorted set of integers.
    IntegerDictionary(IntegerMapping, Extent),
    /// Indexes into a sorted list of strings.
    TextDictionary(Extent),
    /// Each block is a one-column batch in the link encoding.
    Batches,
}

#[derive(Clone, Debug)]
pub(crate) enum Dictionary {
    Integers(Arc<Vec<i64>>),
    Texts(Arc<Vec<Arc<str>>>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BlockLayout {
    pub zone: Zone,
    /// `None` in a column of [`ColumnFormat::Batches`].
    pub packing: Option<Packing>,
    pub extent: Extent,
}

/// A checksummed range of the bytes of a segment.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    range: Range<usize>,
    checksum: u32,
    #[serde(skip)]
    is_verified: AtomicBool,
}

impl Extent {
    /// Describes `output[start..]`.
    pub fn from_suffix(output: &[u8], start: usize) -> Self {
        let checksum = crc32fast::hash(&output[start..]);
        Self { range: start..output.len(), checksum, is_verified: AtomicBool::new(false) }
    }

    /// Returns the bytes of the extent. The first call verifies their checksum.
    pub fn read<'a>(&self, segment_bytes: &'a [u8]) -> Result<&'a [u8]> {
        match segment_bytes.get(self.range.clone()) {
            Some(bytes) if self.is_verified.load(Ordering::Relaxed) => Ok(bytes),
            Some(bytes) if crc32fast::hash(bytes) == self.checksum => {
                self.is_verified.store(true, Ordering::Relaxed);
                Ok(bytes)
            }
            _ => Err(Error::corrupted(format!(
                "checksum mismatch in bytes {:?} of a segment",
                self.range
            ))),
        }
    }
}
