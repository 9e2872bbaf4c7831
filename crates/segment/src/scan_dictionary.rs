//! Gives the segments of one scan a common text dictionary.
//!
//! Segments mostly have the same keys, but rarely all of them. With common codes, the operators
//! above a scan hash each text once, instead of once for each segment. See journal/message-pass.md.

use std::sync::Arc;

use cutwise_encoding::TextMerger;
use cutwise_types::Result;
use xxhash_rust::xxh3::xxh3_128;

use crate::layout::Dictionary;

/// The dictionary starts anew at this many times the entries of a segment, or at the second limit.
const MAX_GROWTH_FACTOR: usize = 4;
const MAX_ENTRY_COUNT: usize = 1 << 19;

/// The state for one column.
#[derive(Default)]
pub struct ScanDictionary {
    merger: TextMerger,
    /// The hash of the last segment's encoded dictionary, and the common code of each entry.
    last_hash: Option<u128>,
    last_codes: Arc<Vec<u32>>,
}

impl ScanDictionary {
    /// `bytes` is the encoded dictionary of a segment.
    pub(crate) fn add_segment(&mut self, bytes: &[u8]) -> Result<Dictionary> {
        let hash = Some(xxh3_128(bytes));
        if self.last_hash.take() != hash {
            let max_entry_count = MAX_ENTRY_COUNT.min(MAX_GROWTH_FACTOR * self.last_codes.len());
            if self.merger.get_dictionary().len() > max_entry_count {
                self.merger = TextMerger::default();
            }
            self.last_codes = Arc::new(self.merger.merge_column(bytes)?);
        }
        self.last_hash = hash;
        let texts = self.merger.get_dictionary().clone();
        Ok(Dictionary::CommonTexts { texts, codes: self.last_codes.clone() })
    }
}
