//! The stored aggregates of a segment, by time and by key. crates/segment/README.md has the format.
//!
//! A summary has a few *rollups*. Each cuts the segment into *periods*, which are consecutive rows, and
//! groups each period by some key columns. Its groups are themselves stored as a segment, so they are
//! scanned like any rows. The rows of groups that would be tiny are copied to its *remainder* instead.
//! journal/design/stored-summaries.md has the measurements.

mod builder;
mod choice;
mod grouping;
mod locator;
mod statistics;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::{Error, Result};
use serde::{Deserialize, Serialize};

use self::locator::{Locator, LocatorLayout};
use crate::file_slice::FileSlice;
use crate::{Segment, SegmentId};

/// A smaller segment is scanned in a fraction of a millisecond, and will probably be merged.
pub const MIN_SUMMARIZED_ROW_COUNT: usize = 1 << 15;
/// The average period has at least this many rows.
pub const MIN_ROWS_PER_PERIOD: usize = 1024;
/// A period is scanned if it has fewer rows for each *entry*, which is a group or a row of the remainder.
pub const MIN_ROWS_PER_ENTRY: usize = 8;
/// The daily rollup of the main key also has the categories if that leaves this many rows for each entry.
pub const MIN_ROWS_PER_DAILY_ENTRY: usize = 12;
/// Periods under a day, and histograms, must leave this many rows for each group.
pub const MIN_ROWS_PER_SHORT_GROUP: usize = 128;
/// In a rollup of the main key with categories, the rows of a smaller group take less space than its
/// statistics, and go to the remainder.
const MIN_GROUP_SIZE: u32 = 5;
/// A column with fewer rows for each value is no key.
pub const MIN_ROWS_PER_KEY: usize = 24;
/// The *categories* are the columns with the fewest values, up to this many combinations.
pub const MAX_CATEGORY_COUNT: usize = 256;
/// A column of decimals or floats with at most this many values gets a histogram.
pub const MAX_HISTOGRAM_VALUE_COUNT: usize = 4096;
/// Reading a group costs about as much as scanning this many rows.
pub const ROWS_PER_GROUP_COST: usize = 3;

const HEADER: &[u8; 5] = b"CWSM\x02";
/// The footer's length and its CRC-32.
const TRAILER_BYTES: usize = 8;

pub struct Summary {
    pub time_column: usize,
    /// In ascending order of size.
    pub rollups: Vec<Rollup>,
    pub(crate) locator: Option<Locator>,
}

pub struct Rollup {
    pub layout: RollupLayout,
    /// Its first columns are the keys.
    pub groups: Segment,
    /// Has all columns of the rows that are in a period but in no group.
    pub remainder: Option<Segment>,
}

struct EncodedRollup {
    layout: RollupLayout,
    groups: Bytes,
    remainder: Option<Bytes>,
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
    pub remainder_rows: Range<u32>,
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
    /// With the bytes of each rollup's groups and remainder.
    rollups: Vec<(RollupLayout, Range<usize>, Option<Range<usize>>)>,
    locator: Option<LocatorLayout>,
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
        let open_slice =
            |range| Segment::open_file(Arc::new(FileSlice { file: file.clone(), range }));
        let open_rollup = |(layout, groups, remainder): (_, _, Option<_>)| {
            let remainder = remainder.map(open_slice).transpose()?;
            Ok(Rollup { layout, groups: open_slice(groups)?, remainder })
        };
        let rollups = footer.rollups.into_iter().map(open_rollup).collect::<Result<_>>()?;
        let locator = footer.locator.map(|layout| layout.open(&file)).transpose()?;
        Ok(Self { time_column: footer.time_column, rollups, locator })
    }

    /// Checks every byte but the checksums of chunks, whose damage costs only time. Otherwise each block is checked when it is read.
    pub fn verify(&self) -> Result<()> {
        self.list_segments().try_for_each(Segment::verify)
    }

    /// Whether a read has found a damaged block.
    pub fn is_corrupted(&self) -> bool {
        self.list_segments().any(Segment::is_corrupted)
    }

    fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        let rollups = self.rollups.iter();
        let segments =
            rollups.flat_map(|rollup| [&rollup.groups].into_iter().chain(&rollup.remainder));
        segments.chain(self.locator.as_ref().map(|locator| &locator.postings))
    }

    fn encode_file(
        segment: &Segment,
        time_column: usize,
        main_key: Option<usize>,
        mut rollups: Vec<EncodedRollup>,
    ) -> Result<Bytes> {
        rollups.sort_by_key(|rollup| {
            rollup.layout.periods.last().map(|period| period.groups.end + period.remainder_rows.end)
        });
        let mut output = HEADER.to_vec();
        let mut ranges: Vec<(Bytes, Range<usize>)> = Vec::new();
        // Two rollups may share a remainder.
        let mut append_bytes = |bytes: Bytes| {
            if let Some((_, range)) = ranges.iter().find(|entry| entry.0 == bytes) {
                return range.clone();
            }
            let range = output.len()..output.len() + bytes.len();
            output.extend_from_slice(&bytes);
            ranges.push((bytes, range.clone()));
            range
        };
        let append_rollup = |EncodedRollup { layout, groups, remainder }| {
            (layout, append_bytes(groups), remainder.map(&mut append_bytes))
        };
        let rollups = rollups.into_iter().map(append_rollup).collect();
        let locator = main_key.map(|column| LocatorLayout::encode(segment, column, &mut output));
        let locator = locator.transpose()?.flatten();
        let footer = Footer { segment: segment.id(), time_column, rollups, locator };
        let footer = postcard::to_stdvec(&footer).expect("a footer has known lengths");
        output.extend_from_slice(&footer);
        output.extend(
            [footer.len() as u32, crc32fast::hash(&footer)].map(u32::to_le_bytes).as_flattened(),
        );
        Ok(output.into())
    }
}
