//! The footer of a segment, which locates and describes every block.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cutwise_encoding::IntegerMapping;
use cutwise_types::{Error, Result, Text};
use serde::{Deserialize, Serialize};

use crate::packing::Packing;
use crate::permutation::Permutation;
use crate::tokens::TokenDictionary;
use crate::{DistinctSketch, Segment, Zone};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Footer {
    pub row_count: u32,
    pub columns: Vec<ColumnLayout>,
    /// Set when an extent does not match its checksum.
    #[serde(skip)]
    pub is_corrupted: AtomicBool,
    #[serde(skip)]
    pub decoded_bytes: AtomicUsize,
}

/// Follows the footer. Both fields are `None` if each row's id is the first one plus its index.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowIdLayout {
    /// The encoded set of the ids minus the lowest, if they have gaps.
    pub offsets: Option<Vec<u8>>,
    pub permutation: Option<Permutation>,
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
    /// Each block has the tokens of long texts.
    Tokens(TokenDictionary),
}

impl ColumnFormat {
    /// Whether a block holds one integer for each row.
    pub fn is_packed(&self) -> bool {
        !matches!(self, Self::Batches | Self::Tokens(_))
    }

    pub fn has_dictionary(&self) -> bool {
        matches!(self, Self::IntegerDictionary(..) | Self::TextDictionary(_))
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Dictionary {
    Integers(Arc<Vec<i64>>),
    Texts(Arc<Vec<Text>>),
    /// The ids that a reader outputs instead of the entries.
    Ids {
        ids: Arc<Vec<u32>>,
        first_index: i64,
    },
    /// As `Ids`, if they count from zero to `last_id`.
    ConsecutiveIds {
        last_id: u32,
        first_index: i64,
    },
    /// Entry `i` is `texts[codes[i]]`.
    CommonTexts {
        texts: Arc<Vec<Text>>,
        codes: Arc<Vec<u32>>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BlockLayout {
    pub zone: Zone,
    /// `None` unless the column [is packed](ColumnFormat::is_packed).
    pub packing: Option<Packing>,
    pub extent: Extent,
}

/// A checksummed range of the bytes of a segment.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    range: Range<usize>,
    checksum: u32,
}

impl Extent {
    /// Describes `output[start..]`.
    pub fn from_suffix(output: &[u8], start: usize) -> Self {
        let checksum = crc32fast::hash(&output[start..]);
        Self { range: start..output.len(), checksum }
    }

    pub fn get_range(&self) -> Range<usize> {
        self.range.clone()
    }

    /// Returns the bytes of the extent. Every call verifies their checksum, because the kernel may
    /// have read the pages of a mapped file again.
    pub fn read(&self, segment: &Segment) -> Result<Bytes> {
        let bytes = Some(segment.read_range(self.range.clone())?);
        bytes.filter(|bytes| crc32fast::hash(bytes) == self.checksum).ok_or_else(|| {
            segment.mark_corrupted();
            Error::corrupted(format!(
                "checksum mismatch in bytes {:?} of segment {}",
                self.range,
                segment.id()
            ))
        })
    }
}
