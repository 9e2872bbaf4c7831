//! Immutable column segments, and the snapshots of a fragment that are made of them.
//!
//! This crate performs no I/O. crates/segment/README.md describes the bytes.

mod bit_block;
mod builder;
mod code_filter;
mod codes;
mod column_reader;
mod column_writer;
mod digest;
mod encoder;
mod file_slice;
mod fragment_dictionary;
mod index_set;
mod key_index;
mod layout;
mod packing;
mod permutation;
mod recent_dictionaries;
mod row_ids;
mod scan_dictionary;
mod segment;
mod shared_dictionary;
mod sketch;
mod snapshot;
mod sparse_reader;
mod stored_dictionary;
mod summary;
mod text_block;
mod time_order;
mod tokens;
mod zone;

pub use builder::SegmentBuilder;
pub use code_filter::{CodeFilter, CodedColumn};
pub use codes::{CodeDictionary, CodeReader};
pub use column_reader::ColumnReader;
pub use column_writer::MAX_TEXT_DICTIONARY_LENGTH;
pub use digest::{DigestCache, PrefixVersion, RowDigest};
pub use encoder::SegmentEncoder;
pub use index_set::IndexListener;
pub use key_index::{KeyHashes, KeyIndex};
pub use scan_dictionary::ScanDictionary;
pub use segment::{BLOCK_ROW_COUNT, SEGMENT_ROW_COUNT, Segment, SegmentId};
pub use sketch::DistinctSketch;
pub use snapshot::{FIRST_PROVISIONAL_ROW_ID, Part, PartRows, SnapshotVersion, TableSnapshot};
pub use summary::{
    MAX_CATEGORY_COUNT, MAX_HISTOGRAM_VALUE_COUNT, MIN_ROWS_PER_DAILY_ENTRY, MIN_ROWS_PER_ENTRY,
    MIN_ROWS_PER_KEY, MIN_ROWS_PER_PERIOD, MIN_ROWS_PER_SHORT_GROUP, MIN_SUMMARIZED_ROW_COUNT,
    Period, ROWS_PER_GROUP_COST, Rollup, RollupLayout, Statistic, StoredStatistic, Summary,
};
pub use text_block::{ConcatenatedTexts, TextBlock};
pub use time_order::{find_key_order, find_time_order};
pub use zone::Zone;

/// The partial aggregate of a segment is cached only if it has at least this many rows per group.
pub const MIN_PARTIAL_ROWS_PER_GROUP: usize = 8;
