//! Decodes the dictionary of a segment's column.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_encoding::decode_integer_set;
use cutwise_types::{ColumnData, Result, Text};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::column_reader::{create_format_error, decode_single_column};
use crate::layout::{ColumnFormat, ColumnLayout, Dictionary};
use crate::recent_dictionaries::{find_dictionary, retain_dictionary};
use crate::shared_dictionary::share_dictionary;
use crate::{ScanDictionary, Segment};

/// A larger dictionary does not stay with its segment, so that open segments hold little memory.
const MAX_CACHED_DICTIONARY_BYTES: usize = 512 << 10;
/// The next segment probably has the same dictionary, and a smaller one decodes in microseconds.
const MIN_RETAINED_DICTIONARY_BYTES: usize = 16 << 10;
/// The texts of a larger dictionary hardly repeat, so common codes would cost more than they save.
const MAX_MERGED_ENTRY_COUNT: u64 = 1 << 18;

pub(crate) struct StoredDictionary<'a> {
    layout: &'a ColumnLayout,
    bytes: Bytes,
    is_text: bool,
    /// Covers `bytes` and `is_text`.
    pub hash: u128,
}

impl<'a> StoredDictionary<'a> {
    /// Returns `None` if the column has no dictionary.
    pub fn read(layout: &'a ColumnLayout, segment: &'a Segment) -> Result<Option<Self>> {
        let (bytes, is_text) = match &layout.format {
            ColumnFormat::IntegerDictionary(_, extent) => (extent.read(segment)?, false),
            ColumnFormat::TextDictionary(extent) => (extent.read(segment)?, true),
            ColumnFormat::Direct(_) | ColumnFormat::Batches | ColumnFormat::Tokens(_) => {
                return Ok(None);
            }
        };
        let hash = xxh3_128_with_seed(&bytes, is_text.into());
        Ok(Some(Self { layout, bytes, is_text, hash }))
    }

    pub fn decode_for_scan(&self, scan: &mut ScanDictionary) -> Result<Dictionary> {
        if !self.is_text {
            return Ok(self.decode_entries()?.0);
        }
        if self.layout.sketch.estimate_count() <= MAX_MERGED_ENTRY_COUNT {
            return scan.merge_texts(&self.bytes);
        }
        let (texts, codes) = decode_texts(&self.bytes)?;
        Ok(Dictionary::CommonTexts { texts, codes: Arc::new(codes) })
    }

    pub fn decode_with_caches(&self) -> Result<Dictionary> {
        if let Some(dictionary) = find_dictionary(self.hash) {
            return Ok(dictionary);
        }
        let (dictionary, byte_count) = self.decode_entries()?;
        if byte_count >= MIN_RETAINED_DICTIONARY_BYTES {
            retain_dictionary(self.hash, &dictionary, byte_count);
        }
        if byte_count <= MAX_CACHED_DICTIONARY_BYTES {
            return Ok(self.layout.cached_dictionary.get_or_init(|| dictionary).clone());
        }
        Ok(dictionary)
    }

    /// Also returns the size in memory.
    fn decode_entries(&self) -> Result<(Dictionary, usize)> {
        if !self.is_text {
            let entries = decode_integer_set(&self.bytes)?;
            let byte_count = size_of_val(entries.as_slice());
            return Ok((Dictionary::Integers(Arc::new(entries)), byte_count));
        }
        let texts = share_dictionary(&self.bytes, |bytes| {
            let (dictionary, codes) = decode_texts(bytes)?;
            Ok(codes.iter().map(|&code| dictionary[code as usize].clone()).collect())
        })?;
        let byte_count = texts.iter().map(Text::estimate_bytes).sum();
        Ok((Dictionary::Texts(texts), byte_count))
    }
}

/// Entry `i` is `texts[codes[i]]`.
fn decode_texts(bytes: &[u8]) -> Result<(Arc<Vec<Text>>, Vec<u32>)> {
    match decode_single_column(bytes)?.data {
        ColumnData::Text { dictionary, codes } => Ok((dictionary, codes)),
        _ => Err(create_format_error()),
    }
}
