//! The stored aggregates of a segment, by time and by key. crates/segment/README.md has the format.
//!
//! A summary has a few *rollups*. Each cuts the segment into *periods*, which are consecutive rows, and
//! groups each period by some key columns. Its groups are themselves stored as a segment, so they are
//! scanned like any rows. journal/stored-summaries.md has the measurements.

mod builder;
mod grouping;
mod statistics;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::{Error, Result};
use serde::{Deserialize, Serialize};

pub use self::builder::{MAX_CATEGORY_COUNT, MIN_ROWS_PER_COMBINED_GROUP, MIN_ROWS_PER_KEY};
use crate::file_slice::FileSlice;
use crate::{Segment, SegmentId};

/// A smaller segment is scanned in a fraction of a millisecond, and will probably be merged.
pub const MIN_SUMMARIZED_ROW_COUNT: usize = 1 << 15;

const HEADER: &[u8; 5] = b"CWSM\x01";
/// The footer's length and its CRC-32.
const TRAILER_BYTES: usize = 8;

pub struct Summary {
    pub time_column: usize,
    /// In ascending order of size.
    pub rollups: Vec<Rollup>,
}

pub struct Rollup {
    pub layout: RollupLayout,
    /// Its first columns are the keys.
    pub groups: Segment,
}

#[derive(Serialize, Deserialize)]
pub struct RollupLayout {
    pub key_columns: Vec<usize>,
    /// Ascending and disjoint. The rows between them have too many groups, and are not summarized.
    pub periods: Vec<Period>,
    /// The columns of the groups after the keys.
    statistics: Vec<(Statistic, StoredStatistic)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Period {
    pub rows: Range<u32>,
    pub groups: Range<u32>,
    /// The least and the greatest time, or `None` if all are NULL. Otherwise none is.
    pub times: Option<(i64, i64)>,
}

/// An aggregate over the rows of a group, deleted ones included. The number is a column index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statistic {
    RowCount,
    ValueCount(usize),
    Min(usize),
    Max(usize),
    Sum(usize),
    SquareSum(usize),
}

/// A column of the groups. An exact sum of floats has several.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredStatistic {
    pub column: usize,
    /// For a sum of floats: the column has integers below 2^53, in units of two to this power.
    /// Each such product is a finite double that is normal or zero.
    pub exponent: Option<i32>,
}

#[derive(Serialize, Deserialize)]
struct Footer {
    segment: SegmentId,
    time_column: usize,
    /// With the bytes of each rollup's groups.
    rollups: Vec<(RollupLayout, Range<usize>)>,
}

impl RollupLayout {
    /// Returns the columns whose sum is `statistic`, or none if it is not stored.
    pub fn find_columns(&self, statistic: Statistic) -> Vec<StoredStatistic> {
        self.statistics.iter().filter(|entry| entry.0 == statistic).map(|entry| entry.1).collect()
    }
}

impl Summary {
    /// Fails unless `file` is a summary of a segment with the content of `segment`. Reads only footers.
    pub fn open_file(file: Arc<dyn FileReader>, segment: &Segment) -> Result<Self> {
        let create_error =
            || Error::corrupted(format!("the summary of segment {} is invalid", segment.id()));
        let footer_end = file.get_length().checked_sub(TRAILER_BYTES).ok_or_else(create_error)?;
        let trailer = file.read_range(footer_end..file.get_length())?;
        let [length, checksum] =
            [0, 1].map(|index| u32::from_le_bytes(trailer.as_chunks().0[index]));
        let bytes = file.read_range(footer_end.saturating_sub(length as usize)..footer_end)?;
        let is_intact =
            crc32fast::hash(&bytes) == checksum && *file.read_range(0..HEADER.len())? == *HEADER;
        let footer = postcard::from_bytes::<Footer>(&bytes).ok();
        let footer = footer
            .filter(|footer| is_intact && footer.segment == segment.id())
            .ok_or_else(create_error)?;
        let open_rollup = |(layout, range)| {
            let groups = Segment::open_file(Arc::new(FileSlice { file: file.clone(), range }))?;
            Ok(Rollup { layout, groups })
        };
        let rollups = footer.rollups.into_iter().map(open_rollup).collect::<Result<_>>()?;
        Ok(Self { time_column: footer.time_column, rollups })
    }

    /// Checks every byte. Otherwise each block is checked when it is read.
    pub fn verify(&self) -> Result<()> {
        self.rollups.iter().try_for_each(|rollup| rollup.groups.verify())
    }

    fn encode_file(
        segment: &Segment,
        time_column: usize,
        mut rollups: Vec<(RollupLayout, Bytes)>,
    ) -> Bytes {
        rollups.sort_by_key(|(layout, _)| layout.periods.last().map(|period| period.groups.end));
        let mut output = HEADER.to_vec();
        let append_groups = |(layout, bytes): (RollupLayout, Bytes)| {
            output.extend_from_slice(&bytes);
            (layout, output.len() - bytes.len()..output.len())
        };
        let rollups = rollups.into_iter().map(append_groups).collect();
        let footer = Footer { segment: segment.id(), time_column, rollups };
        let footer = postcard::to_stdvec(&footer).expect("a footer has known lengths");
        output.extend_from_slice(&footer);
        output.extend(
            [footer.len() as u32, crc32fast::hash(&footer)].map(u32::to_le_bytes).as_flattened(),
        );
        output.into()
    }
}
