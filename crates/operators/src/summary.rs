//! Statistics of a table that merge up a tree of nodes.

use std::cmp::Reverse;

use cutwise_algebra::{ColumnStatistics, FrequentValues, Histogram, TableStatistics, ValueSketch};
use cutwise_encoding::encode_batch;
use cutwise_segment::{DistinctSketch, Part, PartRows, TableSnapshot, Zone};
use cutwise_types::{Batch, NodeId, Result, Value};
use serde::{Deserialize, Serialize};

use crate::frequencies::{
    EqualPairs, MIN_BLOCK_COUNT, count_stored_rows, estimate_frequencies, list_blocks,
    sample_blocks,
};

/// The rows of an in-memory part that are encoded to estimate the size of its values.
const SAMPLE_ROW_COUNT: usize = 256;
/// The entries of text dictionaries that may be decoded to estimate the skew of one column.
const MAX_TEXT_COUNT: u64 = 500_000;
/// A column is clustered if a value lies in the ranges of fewer fragments than this, on average.
const MAX_CLUSTERED_OVERLAP: f32 = 1.5;
/// The overlap of fewer values is not worth copying their sketch to every node.
const MIN_SKETCHED_COUNT: u64 = 16;

/// The statistics of one table on a set of homes. The default describes no home.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FragmentSummary {
    row_count: u64,
    fragment_row_counts: Vec<(NodeId, u64)>,
    columns: Vec<ColumnSummary>,
}

/// Except in the range, includes the deleted rows that no compaction has removed yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ColumnSummary {
    zone: Zone,
    sketch: DistinctSketch,
    fragment_distinct_sum: u64,
    /// The sum over fragments of the width of their range of integers.
    fragment_width_sum: f32,
    encoded_bytes: u64,
    equal_pairs: EqualPairs,
    histogram: Histogram,
    frequent_values: FrequentValues,
}

/// Reads only the footers of segments, a few blocks, and the rows that are in memory.
pub fn summarize_fragment(
    home: NodeId,
    column_count: usize,
    snapshot: &TableSnapshot,
) -> FragmentSummary {
    let row_count = snapshot.count_live_rows();
    let all_blocks: Vec<_> = snapshot.parts.iter().flat_map(list_blocks).collect();
    let mut blocks = sample_blocks(&all_blocks, MIN_BLOCK_COUNT);
    for block in &mut blocks {
        block.selection = block.part.find_live_rows(block.get_stored_rows());
    }
    let summarize_column = |column_index: usize| {
        let mut summary = ColumnSummary::default();
        for part in snapshot.parts.iter().filter(|part| part.count_live_rows() > 0) {
            summary.merge(&summarize_part(part, column_index).unwrap_or_else(|| ColumnSummary {
                zone: Zone::from_nulls(part.row_count()),
                ..ColumnSummary::default()
            }));
        }
        if summary.zone.range.as_ref().is_some_and(|(low, _)| is_number(low)) {
            summary.zone.range = find_live_range(snapshot, column_index).ok().flatten();
            if summary.zone.range.is_none() {
                summary.zone.null_count = summary.zone.row_count;
            }
        }
        summary.fragment_distinct_sum = summary.estimate_distinct_count(row_count);
        let stored_row_count = count_stored_rows(&all_blocks);
        if let Some(frequencies) =
            estimate_frequencies(&blocks, column_index, stored_row_count, MAX_TEXT_COUNT)
        {
            summary.equal_pairs = frequencies.equal_pairs;
            summary.histogram = frequencies.histogram;
            summary.frequent_values = frequencies.frequent_values;
        }
        summary.fragment_width_sum = summary.compute_range_width();
        summary
    };
    FragmentSummary {
        row_count,
        fragment_row_counts: (row_count > 0).then_some((home, row_count)).into_iter().collect(),
        columns: (0..column_count).map(summarize_column).collect(),
    }
}

fn is_number(value: &Value) -> bool {
    matches!(value, Value::Integer(_) | Value::Float(_) | Value::Numeric(_))
}

/// Leaves out deleted values, because the range is copied to every node. Reads a segment only if it
/// has deleted rows and might widen the range of the others.
fn find_live_range(
    snapshot: &TableSnapshot,
    column_index: usize,
) -> Result<Option<(Value, Value)>> {
    let mut parts = Vec::from_iter(snapshot.parts.iter().enumerate());
    parts.sort_by_key(|(index, part)| {
        (part.deleted.is_some(), (snapshot.parts.len() - index).min(*index))
    });
    let mut total = Zone::default();
    for (_, part) in parts {
        let stored_zone = match &part.rows {
            PartRows::Segment(segment) => segment.get_zone(column_index),
            PartRows::Memory(_) => None,
        };
        let mut widened = total.clone();
        stored_zone.inspect(|zone| widened.merge(zone));
        if stored_zone.is_some() && (part.deleted.is_none() || widened.range == total.range) {
            total = widened;
        } else {
            let rows = part.read_live(&[column_index], 0..part.row_count())?;
            total.merge(&Zone::from_column(&rows.columns[0]));
        }
    }
    Ok(total.range)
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
    /// Adds the homes of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.fragment_row_counts.extend(&other.fragment_row_counts);
        self.fragment_row_counts.sort_by_key(|&(home, row_count)| (Reverse(row_count), home));
        self.columns
            .resize_with(self.columns.len().max(other.columns.len()), ColumnSummary::default);
        self.columns.iter_mut().zip(&other.columns).for_each(|(column, other)| column.merge(other));
    }

    pub fn finish(&self) -> TableStatistics {
        let finish_column = |column: &ColumnSummary| {
            let stored_row_count = column.zone.row_count.max(1) as f64;
            let null_share = column.zone.null_count as f64 / stored_row_count;
            let distinct_count = column.estimate_distinct_count(column.fragment_distinct_sum);
            let holder_count = column.fragment_distinct_sum as f64 / distinct_count.max(1) as f64;
            ColumnStatistics {
                distinct_count,
                fragment_distinct_sum: column.fragment_distinct_sum,
                is_clustered: column.fragment_width_sum
                    < MAX_CLUSTERED_OVERLAP * column.compute_range_width(),
                null_count: (null_share * self.row_count as f64).round() as u64,
                range: column.zone.range.clone().filter(|(low, _)| is_number(low)),
                encoded_bytes: ((column.encoded_bytes as f64 / stored_row_count) as f32)
                    .max(column.estimate_text_bytes()),
                collision_probability: column
                    .equal_pairs
                    .estimate_collision_probability(self.row_count as f64, holder_count)
                    as f32,
                histogram: column.histogram.clone(),
                frequent_values: column.frequent_values.clone(),
                sketch: match column.zone.range {
                    Some((Value::Float(_) | Value::Numeric(_), _)) => ValueSketch::default(),
                    _ if distinct_count < MIN_SKETCHED_COUNT => ValueSketch::default(),
                    _ => ValueSketch::new(column.sketch.get_registers(), distinct_count),
                },
            }
        };
        TableStatistics {
            row_count: self.row_count,
            fragment_row_counts: self.fragment_row_counts.clone(),
            columns: self.columns.iter().map(finish_column).collect(),
        }
    }
}

impl ColumnSummary {
    /// Leaves out outliers, unless the histogram's bounds are too coarse to tell the values apart.
    fn compute_range_width(&self) -> f32 {
        let Some((Value::Integer(low), Value::Integer(high))) = self.zone.range else { return 0.0 };
        let trimmed_range = self.histogram.get_trimmed_range().filter(|(low, high)| low < high);
        trimmed_range
            .map_or(f32::MAX, |(low, high)| (high - low) as f32)
            .min(high.abs_diff(low) as f32)
    }

    fn merge(&mut self, other: &Self) {
        self.zone.merge(&other.zone);
        self.fragment_width_sum += other.fragment_width_sum;
        self.sketch.merge(&other.sketch);
        self.fragment_distinct_sum =
            self.fragment_distinct_sum.saturating_add(other.fragment_distinct_sum);
        self.encoded_bytes = self.encoded_bytes.saturating_add(other.encoded_bytes);
        self.equal_pairs.merge(other.equal_pairs);
        self.histogram.merge(&other.histogram);
        self.frequent_values.merge(&other.frequent_values);
    }

    /// Estimates the size of a text outside a dictionary from the least and the greatest one.
    fn estimate_text_bytes(&self) -> f32 {
        let Some((Value::Text(low), Value::Text(high))) = &self.zone.range else { return 0.0 };
        let prefix_length =
            low.bytes().zip(high.bytes()).take_while(|(low, high)| low == high).count();
        (low.len() + high.len() - 2 * prefix_length) as f32 / 4.0
    }

    /// An estimate within two standard errors of `upper_bound` becomes that bound, because unique
    /// keys and disjoint fragments are far more common than nearly unique or nearly disjoint ones.
    fn estimate_distinct_count(&self, upper_bound: u64) -> u64 {
        let estimate = self.sketch.estimate_count();
        if estimate.saturating_add(estimate / 7) >= upper_bound { upper_bound } else { estimate }
    }
}
