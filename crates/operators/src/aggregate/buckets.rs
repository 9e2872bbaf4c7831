//! Percentiles of 32-bit *codes* in two passes, without keeping all values.
//!
//! The first pass counts each group's codes in a few ranges, the *buckets*. That tells which buckets have
//! the needed ranks. The second pass keeps only their codes. Code zero stands for NULL, and has bucket zero.

use cutwise_algebra::AggregateCall;
use cutwise_types::simd::{map_indexed, map_pairs, map_slice, prefetch_value, take_indexes};
use cutwise_types::{Column, Result, Value, find_set_indexes};

use super::distribution::PercentileFold;
use super::selection::{finish_folds, list_ranks, select_keys};

/// The 16-bit counts of a group fill a cache line.
const BUCKET_COUNT: usize = 32;
const PREFETCH_DISTANCE: usize = 32;
const TABLE_LENGTH: usize = 1 << 12;
/// The memory for one group, without its kept codes.
pub(crate) const HISTOGRAM_BYTES: usize = 256;

/// Maps codes to buckets, without changing their order.
struct Buckets {
    first_code: u32,
    shift: u32,
    /// Entry zero is for NULL.
    table: Vec<u8>,
}

pub(crate) struct Histograms {
    buckets: Buckets,
    /// Has [`BUCKET_COUNT`] entries for each group, which wrap.
    counts: Vec<u16>,
    /// An index into `counts` for each time that it has wrapped.
    carries: Vec<u32>,
}

pub(crate) struct BucketSelection {
    buckets: Buckets,
    folds: Vec<PercentileFold>,
    is_descending: bool,
    value_counts: Vec<usize>,
    /// For each group, a bit for each bucket that is kept.
    masks: Vec<u32>,
    /// The needed ranks of each group among its kept codes.
    ranks: Vec<Vec<usize>>,
    /// For each group, the index of its next code in `keys`, and the end of its codes.
    ranges: Vec<(u32, u32)>,
    keys: Vec<i32>,
}

impl Buckets {
    /// The buckets have equal shares of `sample`.
    fn new(mut sample: Vec<u32>) -> Self {
        sample.retain(|&code| code > 0);
        sample.sort_unstable();
        let get_bound = |bucket: usize| {
            sample.get(bucket * sample.len() / (BUCKET_COUNT - 1)).map_or(1, |&code| code)
        };
        let bounds = Vec::from_iter((1..BUCKET_COUNT - 1).map(get_bound));
        let first_code = bounds[0] - 1;
        let shift = (u32::BITS
            - ((bounds[BUCKET_COUNT - 3] - first_code) / (TABLE_LENGTH as u32 - 2))
                .leading_zeros())
        .min(u32::BITS - 1);
        let find_bucket = |index: u64| {
            1 + bounds.partition_point(|&bound| u64::from(bound - first_code) <= index << shift)
                as u8
        };
        let table = [0].into_iter().chain((0..TABLE_LENGTH as u64 - 1).map(find_bucket)).collect();
        Self { first_code, shift, table }
    }

    fn map_codes(&self, codes: &[u32]) -> Vec<u8> {
        let Self { first_code, shift, .. } = *self;
        let get_index = move |code: u32| {
            (code.saturating_sub(first_code) >> shift).min(TABLE_LENGTH as u32 - 2)
                + u32::from(code > 0)
        };
        take_indexes(&self.table, &map_slice(codes, get_index))
    }
}

impl Histograms {
    pub fn new(sample: Vec<u32>) -> Self {
        Self { buckets: Buckets::new(sample), counts: Vec::new(), carries: Vec::new() }
    }

    pub fn count_groups(&self) -> usize {
        self.counts.len() / BUCKET_COUNT
    }

    /// `group_count` does not decrease, and is under 2^27.
    pub fn add_codes(&mut self, groups: &[u32], group_count: usize, codes: &[u32]) {
        self.counts.resize(group_count * BUCKET_COUNT, 0);
        let get_slot =
            |group: u32, bucket: u8| group.wrapping_mul(BUCKET_COUNT as u32) | u32::from(bucket);
        let slots = map_pairs(groups, &self.buckets.map_codes(codes), get_slot);
        let (counts, carries) = (self.counts.as_mut_slice(), &mut self.carries);
        let slots = slots.as_slice();
        map_indexed(slots, move |row, slot| {
            prefetch_value(counts, *slots.get(row + PREFETCH_DISTANCE).unwrap_or(&0) as usize);
            counts[slot] = counts[slot].wrapping_add(1);
            if counts[slot] == 0 {
                std::hint::cold_path();
                carries.push(slot as u32);
            }
        });
    }

    /// Marks the groups that have a row.
    pub fn mark_used_groups(&self) -> Vec<bool> {
        let mut is_used = map_slice(self.counts.as_chunks::<BUCKET_COUNT>().0, |counts| {
            counts != [0; BUCKET_COUNT]
        });
        self.carries.iter().for_each(|&slot| is_used[slot as usize / BUCKET_COUNT] = true);
        is_used
    }

    /// Prepares the second pass for the percentiles `calls`, which have one order. Group zero is ignored.
    pub fn choose_buckets(self, calls: &[&AggregateCall]) -> Result<BucketSelection> {
        let mut counts = map_slice(&self.counts, u32::from);
        self.carries.iter().for_each(|&slot| counts[slot as usize] += 1 << u16::BITS);
        counts.iter_mut().take(BUCKET_COUNT).for_each(|count| *count = 0);
        let mut folds =
            calls.iter().map(|call| PercentileFold::new(call)).collect::<Result<Vec<_>>>()?;
        let is_descending = calls[0].order_by[0].is_descending;
        let (mut value_counts, mut masks, mut all_ranks, mut ranges, mut end) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new(), 0);
        for counts in counts.as_chunks::<BUCKET_COUNT>().0 {
            let value_count = counts[1..].iter().sum::<u32>() as usize;
            let ranks = if value_count > 0 {
                list_ranks(&mut folds, is_descending, value_count)?
            } else {
                Vec::new()
            };
            let (start, mut mask, mut first_rank, mut kept_ranks) = (end, 0, 0, Vec::new());
            for (bucket, &count) in counts.iter().enumerate().skip(1) {
                let bucket_ranks = ranks[kept_ranks.len()..]
                    .iter()
                    .take_while(|&&rank| rank < first_rank + count as usize);
                let rank_count = kept_ranks.len();
                kept_ranks
                    .extend(bucket_ranks.map(|rank| rank - first_rank + (end - start) as usize));
                if kept_ranks.len() > rank_count {
                    (mask, end) = (mask | 1 << bucket, end + count);
                }
                first_rank += count as usize;
            }
            value_counts.push(value_count);
            masks.push(mask);
            all_ranks.push(kept_ranks);
            ranges.push((start, end));
        }
        Ok(BucketSelection {
            buckets: self.buckets,
            folds,
            is_descending,
            value_counts,
            masks,
            ranks: all_ranks,
            ranges,
            keys: Vec::new(),
        })
    }
}

impl BucketSelection {
    pub fn count_kept_codes(&self) -> usize {
        self.ranges.last().map_or(0, |range| range.1 as usize)
    }

    /// Gets the same rows as the first pass. `get_key` returns an integer for a row that orders as its value.
    pub fn add_codes(&mut self, groups: &[u32], codes: &[u32], get_key: impl Fn(usize) -> i32) {
        self.keys.resize(self.count_kept_codes(), 0);
        let (masks, buckets) = (take_indexes(&self.masks, groups), self.buckets.map_codes(codes));
        let rows = find_set_indexes(&map_pairs(&masks, &buckets, |mask, bucket| {
            mask.wrapping_shr(bucket.into()) & 1 == 1
        }));
        let (ranges, keys) = (self.ranges.as_mut_slice(), self.keys.as_mut_slice());
        let indexes = map_indexed(&take_indexes(groups, &rows), move |_, group| {
            ranges[group].0 += 1;
            ranges[group].0 - 1
        });
        let row_keys = map_indexed(&rows, |_, row| get_key(row));
        map_indexed(&indexes, |row, index| keys[index] = row_keys[row]);
    }

    /// Returns each call's result for each group. `decode_keys` returns the values of some keys.
    pub fn finish(
        mut self,
        decode_keys: impl FnOnce(&[i32]) -> Result<std::sync::Arc<Column>>,
    ) -> Result<Vec<Column>> {
        let (mut selected, mut start) = (Vec::new(), 0);
        for (&(next, end), ranks) in self.ranges.iter().zip(&self.ranks) {
            assert_eq!(next, end, "the passes had different rows");
            cutwise_runtime::check_cancellation()?;
            select_keys(&mut self.keys[start..end as usize], 0, ranks, &mut selected);
            start = end as usize;
        }
        let (values, mut start) = (decode_keys(&selected)?, 0);
        let mut results = vec![vec![Value::Null; self.ranges.len()]; self.folds.len()];
        for (group, &value_count) in
            self.value_counts.iter().enumerate().filter(|(_, count)| **count > 0)
        {
            let ranks = list_ranks(&mut self.folds, self.is_descending, value_count)?;
            let values = values.slice(start..start + ranks.len());
            let results = results.iter_mut().map(|results| &mut results[group]);
            finish_folds(
                &mut self.folds,
                self.is_descending,
                value_count,
                (&ranks, &values),
                results,
            )?;
            start += ranks.len();
        }
        Ok(results.into_iter().map(Column::from_values).collect())
    }
}

#[cfg(test)]
mod tests {
    use cutwise_algebra::{AggregateFunction, SortKey};
    use cutwise_expression::Expr;
    use cutwise_types::{ColumnData, DataType, mix_bits};

    use super::*;

    #[test]
    fn medians_are_exact_for_any_sample_and_when_counts_wrap() {
        let call = AggregateCall {
            order_by: vec![SortKey::ascending(Expr::bigint(0))],
            ..AggregateCall::new(
                AggregateFunction::PercentileDisc,
                vec![Expr::literal(Value::Float(0.5), DataType::Double)],
                DataType::BigInt,
            )
        };
        for (max_code, sample_length) in [(2, 100), (1000, 0), (1 << 30, 3), (1 << 30, 5000)] {
            let codes =
                Vec::from_iter((0..3 << 16).map(|row| (mix_bits(row) % (max_code + 1)) as u32));
            let groups = vec![1; codes.len()];
            let mut histograms = Histograms::new(codes[..sample_length].to_vec());
            histograms.add_codes(&groups, 2, &codes);
            let mut selection = histograms.choose_buckets(&[&call]).unwrap();
            assert!(sample_length < 5000 || selection.count_kept_codes() < codes.len() / 16);
            selection.add_codes(&groups, &codes, |row| codes[row] as i32);
            let results = selection.finish(|keys| {
                Ok(Column::from(ColumnData::Integer(map_slice(keys, i64::from))).into())
            });
            let mut values = Vec::from_iter(codes.iter().copied().filter(|&code| code > 0));
            let rank = (values.len() - 1) / 2;
            let expected = Value::Integer((*values.select_nth_unstable(rank).1).into());
            assert_eq!(results.unwrap()[0].to_values(), [Value::Null, expected]);
        }
    }
}
