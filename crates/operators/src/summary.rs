//! Statistics of a table that merge up a tree of nodes.

use std::cmp::Reverse;

use cutwise_algebra::{ColumnStatistics, Majority, TableStatistics};
use cutwise_encoding::encode_batch;
use cutwise_segment::{DistinctSketch, Part, PartRows, TableSnapshot, Zone};
use cutwise_types::{Batch, NodeId, hash_rows};
use serde::{Deserialize, Serialize};

const LARGEST_FRAGMENT_COUNT: usize = 8;
/// The rows of an in-memory part that are encoded to estimate the size of its values.
const SAMPLE_ROW_COUNT: usize = 256;
/// Only a column with at most this many distinct values is sampled for its majority value.
const MAX_SAMPLED_DISTINCT_COUNT: u64 = 256;
/// That sample has this many evenly spaced runs of this many rows.
const SAMPLE_RUN_COUNT: usize = 32;
const SAMPLE_RUN_ROW_COUNT: usize = 64;

/// The statistics of one table on a set of homes. The default describes no home.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FragmentSummary {
    row_count: u64,
    nonempty_fragment_count: u32,
    largest_fragments: Vec<(NodeId, u64)>,
    columns: Vec<ColumnSummary>,
}

/// Includes the deleted rows that no compaction has removed yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ColumnSummary {
    zone: Zone,
    sketch: DistinctSketch,
    fragment_distinct_sum: u64,
    encoded_bytes: u64,
    /// Counts the rows of only some homes, if they differ in their majority value.
    majority: Option<Majority>,
}

/// Reads only the footers of segments, a small sample, and the rows that are in memory.
pub fn summarize_fragment(
    home: NodeId,
    column_count: usize,
    snapshot: &TableSnapshot,
) -> FragmentSummary {
    let row_count = snapshot.count_live_rows();
    let summarize_column = |column_index: usize| {
        let mut summary = ColumnSummary::default();
        for part in snapshot.parts.iter().filter(|part| part.count_live_rows() > 0) {
            summary.merge(&summarize_part(part, column_index).unwrap_or_else(|| ColumnSummary {
                zone: Zone::from_nulls(part.row_count()),
                ..ColumnSummary::default()
            }));
        }
        summary.fragment_distinct_sum = summary.estimate_distinct_count(row_count);
        if summary.fragment_distinct_sum <= MAX_SAMPLED_DISTINCT_COUNT {
            summary.majority = sample_majority(snapshot, column_index);
        }
        summary
    };
    FragmentSummary {
        row_count,
        nonempty_fragment_count: (row_count > 0).into(),
        largest_fragments: (row_count > 0).then_some((home, row_count)).into_iter().collect(),
        columns: (0..column_count).map(summarize_column).collect(),
    }
}

/// Also returns `None` for an unreadable block, which a scan will report.
fn sample_majority(snapshot: &TableSnapshot, column_index: usize) -> Option<Majority> {
    let stored_row_count: usize = snapshot.parts.iter().map(Part::row_count).sum();
    let stride = (stored_row_count / SAMPLE_RUN_COUNT).max(SAMPLE_RUN_ROW_COUNT);
    let (mut hashes, mut sample_row_count, mut start) = (Vec::new(), 0, 0);
    for part in &snapshot.parts {
        while start < part.row_count() {
            let end = part.row_count().min(start + SAMPLE_RUN_ROW_COUNT);
            let run = part.read_live(&[column_index], start..end).ok()?;
            let run_hashes = hash_rows(&run.columns, run.row_count).into_iter().enumerate();
            hashes.extend(
                run_hashes.filter(|(row, _)| !run.columns[0].is_null(*row)).map(|(_, hash)| hash),
            );
            sample_row_count += run.row_count as u64;
            start += stride;
        }
        start -= part.row_count();
    }
    hashes.sort_unstable();
    let equal_hashes = hashes.chunk_by(PartialEq::eq).find(|run| 2 * run.len() > hashes.len())?;
    let row_count = snapshot.count_live_rows() * equal_hashes.len() as u64 / sample_row_count;
    Some(Majority { value_hash: equal_hashes[0], row_count })
}

/// Returns `None` if the part lacks the column.
fn summarize_part(part: &Part, column_index: usize) -> Option<ColumnSummary> {
    let (zone, sketch, encoded_bytes) = match &part.rows {
        PartRows::Segment(segment) => (
            segment.get_zone(column_index)?.clone(),
            segment.get_sketch(column_index)?.clone(),
            segment.get_encoded_bytes(column_index)?,
        ),
        PartRows::Memory(batch) => {
            let column = batch.columns.get(column_index)?;
            let sample_count = batch.row_count.min(SAMPLE_ROW_COUNT);
            let sample = Batch::new(vec![column.slice(0..sample_count).into()], sample_count);
            let byte_count = encode_batch(&sample).len() * batch.row_count / sample_count.max(1);
            (Zone::from_column(column), DistinctSketch::from_column(column), byte_count as u64)
        }
    };
    Some(ColumnSummary { zone, sketch, encoded_bytes, ..ColumnSummary::default() })
}

impl FragmentSummary {
    /// Adds the homes of `other`. Only the majority values depend on the order of merging.
    pub fn merge(&mut self, other: &Self) {
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.nonempty_fragment_count =
            self.nonempty_fragment_count.saturating_add(other.nonempty_fragment_count);
        self.largest_fragments.extend(&other.largest_fragments);
        self.largest_fragments.sort_by_key(|&(home, row_count)| (Reverse(row_count), home));
        self.largest_fragments.truncate(LARGEST_FRAGMENT_COUNT);
        self.columns
            .resize_with(self.columns.len().max(other.columns.len()), ColumnSummary::default);
        self.columns.iter_mut().zip(&other.columns).for_each(|(column, other)| column.merge(other));
    }

    pub fn finish(&self) -> TableStatistics {
        let finish_column = |column: &ColumnSummary| {
            let stored_row_count = column.zone.row_count.max(1) as f64;
            let null_share = column.zone.null_count as f64 / stored_row_count;
            let value_count = (1.0 - null_share) * self.row_count as f64;
            ColumnStatistics {
                distinct_count: column.estimate_distinct_count(column.fragment_distinct_sum),
                fragment_distinct_sum: column.fragment_distinct_sum,
                null_count: (null_share * self.row_count as f64).round() as u64,
                range: column.zone.range.clone(),
                encoded_bytes: (column.encoded_bytes as f64 / stored_row_count) as f32,
                majority: column
                    .majority
                    .filter(|majority| 2.0 * majority.row_count as f64 > value_count),
            }
        };
        TableStatistics {
            row_count: self.row_count,
            nonempty_fragment_count: self.nonempty_fragment_count,
            largest_fragments: self.largest_fragments.clone(),
            columns: self.columns.iter().map(finish_column).collect(),
        }
    }
}

impl ColumnSummary {
    fn merge(&mut self, other: &Self) {
        self.zone.merge(&other.zone);
        self.sketch.merge(&other.sketch);
        self.fragment_distinct_sum =
            self.fragment_distinct_sum.saturating_add(other.fragment_distinct_sum);
        self.encoded_bytes = self.encoded_bytes.saturating_add(other.encoded_bytes);
        self.majority = self.majority.into_iter().chain(other.majority).reduce(|own, other| {
            match own.value_hash == other.value_hash {
                true => {
                    Majority { row_count: own.row_count.saturating_add(other.row_count), ..own }
                }
                false => std::cmp::max_by_key(own, other, |majority| majority.row_count),
            }
        });
    }

    /// An estimate within two standard errors of `upper_bound` becomes that bound, because unique
    /// keys and disjoint fragments are far more common than nearly unique or nearly disjoint ones.
    fn estimate_distinct_count(&self, upper_bound: u64) -> u64 {
        let estimate = self.sketch.estimate_count();
        if estimate.saturating_add(estimate / 7) >= upper_bound { upper_bound } else { estimate }
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::Value;

    use super::*;

    fn summarize_flags(true_count: usize, false_count: usize) -> FragmentSummary {
        let flags = (0..true_count + false_count).map(|row| Value::Boolean(row < true_count));
        let rows = Vec::from_iter(flags.chain(vec![Value::Null; 500]).map(|value| [value]));
        let rows = PartRows::Memory(Batch::from_rows(1, &rows));
        let parts = vec![Part { first_row_id: 0, rows, deleted: None }];
        summarize_fragment(NodeId(0), 1, &TableSnapshot { parts })
    }

    #[test]
    fn majority_has_over_half_of_the_non_null_rows_of_all_homes() {
        for (true_count, false_count, expected) in
            [(80, 20, Some(170)), (10, 90, None), (0, 900, Some(900))]
        {
            let mut summary = summarize_flags(90, 10);
            summary.merge(&summarize_flags(true_count, false_count));
            let majority = summary.finish().columns[0].majority;
            assert_eq!(majority.map(|majority| majority.row_count), expected);
        }
    }
}
