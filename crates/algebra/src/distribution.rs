//! Small summaries of how a column's values are distributed, which merge up a tree of nodes.
//!
//! See journal/design/value-distributions.md.

use cutwise_types::{Value, hash_value};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 24;
/// An outlier can widen the first or last bucket without limit. Its other values are assumed to
/// lie within this many widths of the next bucket.
const MAX_END_WIDTH_RATIO: f64 = 4.0;
const MAX_FREQUENT_COUNT: usize = 8;

/// Returns `None` unless `value` is a finite number or time.
pub fn convert_to_float(value: &Value) -> Option<f64> {
    let number = match value {
        Value::Integer(integer) => *integer as f64,
        Value::Float(float) => *float,
        Value::Numeric(numeric) if !numeric.is_infinite() => {
            numeric.mantissa.to_f64().value() / 10f64.powi(numeric.scale.into())
        }
        _ => return None,
    };
    (number.abs() < f32::MAX.into()).then_some(number)
}

/// Divides numbers into buckets with equal row counts, within which they are taken to be uniform.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    row_count: f32,
    /// Ascending.
    bounds: Option<[f32; BUCKET_COUNT + 1]>,
}

impl Histogram {
    /// Each bound is the mean of two values of `sample`, so none is a copy of a single row's value.
    pub fn new(mut sample: Vec<f64>, row_count: f64) -> Self {
        sample.sort_by(f64::total_cmp);
        let Some(last_index) = sample.len().checked_sub(2) else { return Self::default() };
        let get_bound = |bucket: usize| {
            let index = bucket * last_index / BUCKET_COUNT;
            sample[index].midpoint(sample[index + 1]) as f32
        };
        Self { row_count: row_count as f32, bounds: Some(std::array::from_fn(get_bound)) }
    }

    pub fn merge(&mut self, other: &Self) {
        let row_count = self.row_count + other.row_count;
        let (Some(own_bounds), Some(other_bounds)) = (self.bounds, other.bounds) else {
            *self = Self { row_count, bounds: self.bounds.or(other.bounds) };
            return;
        };
        let own_share = f64::from(self.row_count / row_count);
        let inputs = [own_bounds, other_bounds].map(|bounds| bounds.map(f64::from));
        // The rank of all rows is linear between these points. A frequent value is a step.
        let rank_value = |(value, is_inclusive): (f64, bool)| {
            let [own, other] =
                inputs.each_ref().map(|bounds| compute_rank(bounds, value, is_inclusive));
            (value, own_share * own + (1.0 - own_share) * other)
        };
        let values = inputs.into_iter().flatten().sorted_by(f64::total_cmp).dedup();
        let points = values.cartesian_product([false, true]).map(rank_value).collect_vec();
        let get_bound = |bucket: usize| {
            let rank = bucket as f64;
            // A step is rounded to whole buckets, or each merge would shorten it.
            let covers_rank = |[low, high]: &&[(f64, f64); 2]| {
                high.1 - low.1 >= 1.0 && (low.1 - 0.5..high.1 + 0.5).contains(&rank)
            };
            let step = points.as_chunks().0.iter().find(covers_rank);
            if let (Some([(value, _), _]), 1..BUCKET_COUNT) = (step, bucket) {
                return *value as f32;
            }
            let end = points.partition_point(|point| point.1 < rank).clamp(1, points.len() - 1);
            let [(low, low_rank), (high, high_rank)] = [points[end - 1], points[end]];
            let share = (rank - low_rank) / (high_rank - low_rank).max(f64::EPSILON);
            (low + (high - low) * share.clamp(0.0, 1.0)) as f32
        };
        *self = Self { row_count, bounds: Some(std::array::from_fn(get_bound)) };
    }

    /// Estimates the share of the non-NULL values that are in `low..=high`.
    pub fn estimate_share(&self, (low, high): (f64, f64)) -> Option<f64> {
        let count_buckets =
            |bounds| compute_rank(&bounds, high, true) - compute_rank(&bounds, low, false);
        let bucket_count =
            count_buckets(self.trim_bounds()?).max(count_buckets(self.bounds?.map(f64::from)));
        Some(bucket_count / BUCKET_COUNT as f64)
    }

    /// Returns the range of the values that are no outliers.
    pub fn get_trimmed_range(&self) -> Option<(f64, f64)> {
        self.trim_bounds().map(|[low, .., high]| (low, high))
    }

    fn trim_bounds(&self) -> Option<[f64; BUCKET_COUNT + 1]> {
        let mut bounds = self.bounds?.map(f64::from);
        let [first, second, third, .., third_last, second_last, last] = &mut bounds;
        *first = first.max(*second - MAX_END_WIDTH_RATIO * (*third - *second));
        *last = last.min(*second_last + MAX_END_WIDTH_RATIO * (*second_last - *third_last));
        Some(bounds)
    }
}

/// Returns the number of buckets below `value`. With `is_inclusive`, it includes those at `value`.
fn compute_rank(bounds: &[f64; BUCKET_COUNT + 1], value: f64, is_inclusive: bool) -> f64 {
    match bounds.partition_point(|&bound| bound < value || is_inclusive && bound == value) {
        0 => 0.0,
        end @ 1..=BUCKET_COUNT => {
            end as f64 - (bounds[end] - value) / (bounds[end] - bounds[end - 1])
        }
        _ => BUCKET_COUNT as f64,
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FrequentValues {
    row_count: f32,
    /// Each is 16 bits of a value's hash, and a low estimate of its row count.
    entries: Vec<(u16, f32)>,
}

impl FrequentValues {
    /// `counts` has the [`hash_value`] and the row count of values among `row_count` non-NULL rows.
    pub fn new(counts: impl Iterator<Item = (u64, f32)>, row_count: f32) -> Self {
        let counts = counts.map(|(hash, row_count)| (hash as u16, row_count));
        let entries =
            counts.k_largest_by_key(MAX_FREQUENT_COUNT, |entry| (entry.1.to_bits(), entry.0));
        Self { row_count, entries: entries.collect() }
    }

    pub fn merge(&mut self, other: &Self) {
        let hashes = self.entries.iter().chain(&other.entries).map(|entry| entry.0).unique();
        let counts =
            hashes.map(|hash| (hash.into(), self.get_row_count(hash) + other.get_row_count(hash)));
        *self = Self::new(counts, self.row_count + other.row_count);
    }

    fn get_row_count(&self, hash: u16) -> f32 {
        self.entries.iter().find(|entry| entry.0 == hash).map_or(0.0, |entry| entry.1)
    }

    /// Estimates the share of the non-NULL rows that equal `value`.
    pub fn estimate_share(&self, value: &Value, distinct_count: u64) -> f64 {
        let row_count = self.row_count.max(1.0);
        let listed_count: f32 = self.entries.iter().map(|entry| entry.1).sum();
        // The samples may have missed some rows with other values.
        let other_count = (row_count - listed_count).max(row_count.sqrt());
        let mean_count = other_count / (distinct_count as f32 - self.entries.len() as f32).max(1.0);
        let mean_count = mean_count.min(row_count / distinct_count.max(1) as f32);
        (mean_count.max(self.get_row_count(hash_value(value) as u16)) / row_count).into()
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::mix_bits;

    use super::*;

    /// Merges 640 fragments one by one, as on a line, where errors add up the most.
    fn merge_fragments(draw_value: impl Fn(u64, f64) -> f64) -> Histogram {
        let mut total = Histogram::default();
        for node in 0..640 {
            let draw = |row| draw_value(node, mix_bits(1000 * node + row) as f64 / u64::MAX as f64);
            total.merge(&Histogram::new((1..=500).map(draw).collect(), 500.0));
        }
        total
    }

    fn assert_share(histogram: &Histogram, range: (f64, f64), expected: f64) {
        let share = histogram.estimate_share(range).unwrap();
        assert!(
            (0.7..1.4).contains(&(share / expected)),
            "{share} in {range:?}, expected {expected}"
        );
    }

    #[test]
    fn skew_and_outliers_leave_a_narrow_range_accurate() {
        let histogram =
            merge_fragments(|_, random| if random > 0.995 { 1e9 } else { random.powi(3) });
        assert_share(&histogram, (0.001, 0.008), 0.1);
        assert_share(&histogram, (0.125, 0.126), 0.00133);
        assert!(histogram.get_trimmed_range().unwrap().1 < 2.0);
    }

    #[test]
    fn fragments_with_disjoint_ranges_merge() {
        let histogram = merge_fragments(|node, random| node as f64 + random);
        assert_share(&histogram, (100.0, 164.0), 0.1);
    }

    #[test]
    fn a_frequent_value_counts_only_in_ranges_that_include_it() {
        let histogram = merge_fragments(|_, random| (random - 0.8).max(0.0));
        assert_share(&histogram, (0.0, 0.0), 0.8);
        assert_share(&histogram, (1e-9, 1.0), 0.2);
    }

    #[test]
    fn a_value_that_is_not_listed_shares_the_remaining_rows() {
        let count_value = |value: i64| {
            (hash_value(&Value::Integer(value)), if value == 0 { 9000.0 } else { 10.0 })
        };
        let mut values = FrequentValues::new((0..=100).map(count_value), 10_000.0);
        values.merge(&values.clone());
        let estimate =
            |value| (20_000.0 * values.estimate_share(&Value::Integer(value), 101)).round();
        assert_eq!([0, 1, 50].map(estimate), [18_000.0, 20.0, 20.0]);
    }
}
