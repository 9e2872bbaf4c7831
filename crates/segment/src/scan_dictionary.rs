//! What a scan keeps of one column's dictionary from one segment to the next.
//!
//! An identical dictionary is neither decoded nor translated again. Other text dictionaries get
//! common codes, so that the operators above the scan hash each text once, instead of once for each
//! segment. See journal/design/message-pass.md.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cutwise_encoding::TextMerger;
use cutwise_types::Result;

use crate::layout::Dictionary;

/// Decoding and hashing a smaller dictionary for each segment takes a negligible time.
pub(crate) const MIN_COMMON_ENTRY_COUNT: u64 = 8192;
/// The common codes start anew at this many times the entries of a segment, or at the second limit.
const MAX_GROWTH_FACTOR: usize = 4;
const MAX_ENTRY_COUNT: usize = 1 << 19;

/// A scan either translates all dictionaries of the column with one function, or none.
#[derive(Default)]
pub struct ScanDictionary {
    merger: TextMerger,
    last_entry_count: usize,
    last: Option<(DictionaryId, Dictionary)>,
}

#[derive(PartialEq)]
pub(crate) enum DictionaryId {
    /// The hash of the encoded entries.
    Stored(u128),
    Range(RangeInclusive<i64>),
}

impl ScanDictionary {
    /// Calls `decode` unless the last call had the same `id`.
    pub(crate) fn get_or_decode(
        &mut self,
        id: DictionaryId,
        decode: impl FnOnce(&mut Self) -> Result<Dictionary>,
    ) -> Result<Dictionary> {
        let dictionary = match self.last.take().filter(|last| last.0 == id) {
            Some((_, dictionary)) => dictionary,
            None => decode(self)?,
        };
        Ok(self.last.insert((id, dictionary)).1.clone())
    }

    /// `bytes` is the encoded text dictionary of a segment.
    pub(crate) fn merge_texts(&mut self, bytes: &[u8]) -> Result<Dictionary> {
        let max_entry_count = MAX_ENTRY_COUNT.min(MAX_GROWTH_FACTOR * self.last_entry_count);
        if self.merger.get_dictionary().len() > max_entry_count {
            self.merger = TextMerger::default();
        }
        let codes = Arc::new(self.merger.merge_column(bytes)?);
        self.last_entry_count = codes.len();
        Ok(Dictionary::CommonTexts { texts: self.merger.get_dictionary().clone(), codes })
    }
}
