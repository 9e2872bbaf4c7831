//! Encodes a segment one column at a time, so that the caller need not hold all of its rows.

use bytes::Bytes;
use cutwise_encoding::encode_integer_set;
use cutwise_types::{Batch, Column};
use xxhash_rust::xxh3::xxh3_128;

use crate::column_writer::write_column;
use crate::fragment_dictionary::FragmentDictionary;
use crate::layout::Footer;
use crate::segment::{FORMAT_VERSION, MAGIC, SPARSE_FORMAT_VERSION};

pub struct SegmentEncoder {
    output: Vec<u8>,
    footer: Footer,
    footer_suffix: Vec<u8>,
}

impl SegmentEncoder {
    /// Starts a segment of at most `u32::MAX` rows with consecutive ids.
    pub fn new(row_count: usize) -> Self {
        Self::with_version(row_count, FORMAT_VERSION, Vec::new())
    }

    /// Starts a segment of rows with the ascending `row_ids`, which span under 2^32 ids.
    pub fn with_row_ids(row_ids: &[u64]) -> Self {
        let offsets = Vec::from_iter(row_ids.iter().map(|row_id| (row_id - row_ids[0]) as i64));
        if offsets.last().is_none_or(|&last| last as usize + 1 == row_ids.len()) {
            return Self::new(row_ids.len());
        }
        Self::with_version(row_ids.len(), SPARSE_FORMAT_VERSION, encode_integer_set(&offsets))
    }

    fn with_version(row_count: usize, version: u8, footer_suffix: Vec<u8>) -> Self {
        let row_count = u32::try_from(row_count).expect("a segment has under 2^32 rows");
        let (columns, is_corrupted, decoded_bytes) = Default::default();
        let footer = Footer { row_count, columns, is_corrupted, decoded_bytes };
        Self { output: [MAGIC.as_slice(), &[version]].concat(), footer, footer_suffix }
    }

    /// `column` has all rows of the segment.
    pub fn add_column(&mut self, column: &Column) {
        self.add_fragment_column(column, &mut FragmentDictionary::default());
    }

    /// As [`Self::add_column`]. `dictionary` has the state of the column after the earlier segments.
    pub(crate) fn add_fragment_column(
        &mut self,
        column: &Column,
        dictionary: &mut FragmentDictionary,
    ) {
        self.footer.columns.push(write_column(column, dictionary, &mut self.output));
    }

    pub(crate) fn encode_batch(mut self, batch: &Batch) -> Bytes {
        batch.columns.iter().for_each(|column| self.add_column(column));
        self.finish()
    }

    pub fn finish(self) -> Bytes {
        let Self { mut output, footer, footer_suffix } = self;
        let footer_start = output.len();
        output.extend(postcard::to_stdvec(&footer).expect("a footer has known lengths"));
        output.extend(footer_suffix);
        output.extend(((output.len() - footer_start) as u32).to_le_bytes());
        output.extend(xxh3_128(&output).to_le_bytes());
        output.extend(crc32fast::hash(&output[footer_start..]).to_le_bytes());
        output.into_boxed_slice().into()
    }
}
