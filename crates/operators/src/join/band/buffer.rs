//! The build rows of a band join that a later probe row can still match.
//!
//! An array has the latest buffered row of each key that is within the current upper bound, and each
//! row links to the previous one of its key. So a probe row reads exactly its candidates.

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::JoinKey;
use cutwise_expression::ColumnId;
use cutwise_types::simd::{extend_indexed, map_pairs, map_slice};
use cutwise_types::{Batch, Column, Value, find_set_indexes};

use super::{Band, evaluate_times, get_non_null_times};
use crate::join::HashJoin;
use crate::join::probe::Pairs;
use crate::keys::ABSENT;
use crate::ordered::{
    Attempt, BoxedCursor, Interruption, KeyIndexes, StateMemory, count_until, get_times,
    is_ascending, require,
};
use crate::relation::{evaluate_all, replace_nulls, take_indexes};
use crate::runtime_filter::Threshold;
use crate::stream::CHUNK_ROW_COUNT;

/// Fewer probe rows follow their links one at a time.
const MIN_ROUND_LENGTH: usize = 32;
/// A join with more candidates is left to the hash join, which skips pairs and limits their time.
const MAX_PAIRS_PER_ROW: usize = 32;

pub(super) struct BuildBuffer<'a> {
    input: BoxedCursor<'a>,
    /// The first batch that is not buffered, with its upper values. `None` after the last.
    next: Option<(Batch, Arc<Column>)>,
    /// Lets the scan skip the blocks below the lower bounds.
    threshold: Threshold,
    keys: KeyIndexes,
    /// The buffered rows, with their key ids and the values that the bounds apply to.
    pub rows: Batch,
    key_ids: Vec<u32>,
    upper_values: Vec<i64>,
    /// Empty if they are `upper_values`.
    lower_values: Vec<i64>,
    /// All rows below this upper value have been read. `None` if no row is left.
    next_value: Option<i64>,
    /// The rows below this lower bound have been dropped.
    pub min_value: i64,
    /// For each key id, one more than the index of its latest linked row, or zero.
    latest_rows: Vec<u32>,
    /// The previous entry of `latest_rows`, for each row that is linked.
    links: Vec<u32>,
    memory: StateMemory<'a>,
}

impl<'a> BuildBuffer<'a> {
    pub fn new(
        input: BoxedCursor<'a>,
        threshold: Threshold,
        keys: KeyIndexes,
        band: &Band<'_>,
        hash_join: HashJoin<'a>,
    ) -> Self {
        Self {
            input,
            next: None,
            threshold,
            keys,
            rows: Batch::empty(hash_join.columns[band.build_side as usize].len()),
            key_ids: Vec::new(),
            upper_values: Vec::new(),
            lower_values: Vec::new(),
            next_value: Some(i64::MIN),
            min_value: i64::MIN,
            latest_rows: vec![0],
            links: Vec::new(),
            memory: StateMemory::new(hash_join.context),
        }
    }

    pub fn has_rows_until(&self, upper_bound: i64) -> bool {
        self.next_value.is_none_or(|value| upper_bound < value)
    }

    fn get_lower_values(&self) -> &[i64] {
        if self.lower_values.is_empty() { &self.upper_values } else { &self.lower_values }
    }

    /// Drops the rows below `bounds`, and reads all rows within them. It reads at least as many rows as
    /// it keeps, so that each is copied about twice.
    pub fn advance(
        &mut self,
        band: &Band<'_>,
        hash_join: HashJoin<'_>,
        bounds: Range<i64>,
    ) -> Attempt<()> {
        let columns = &hash_join.columns[band.build_side as usize];
        let evaluate_keys = |rows: &Batch| {
            evaluate_all(band.build_side.list_keys(&band.keys), columns, rows)
                .map_err(|_| Interruption::Abandoned)
        };
        self.min_value = bounds.start;
        self.threshold.set_value(Value::Integer(bounds.start));
        if self.latest_rows.len() <= 4 * self.links.len() {
            self.latest_rows.fill(0);
        } else {
            self.key_ids[..self.links.len()]
                .iter()
                .for_each(|&id| self.latest_rows[id as usize] = 0);
        }
        self.links.clear();
        let dropped_count = self.get_lower_values().partition_point(|&value| value < bounds.start);
        let kept_rows = self.rows.slice(dropped_count..self.rows.row_count);
        self.key_ids.drain(..dropped_count);
        self.upper_values.drain(..dropped_count);
        self.lower_values.drain(..dropped_count.min(self.lower_values.len()));
        if self.keys.clear_if_stale(self.rows.row_count) {
            self.key_ids = self.keys.insert_keys(&evaluate_keys(&kept_rows)?);
        }
        let min_new_count =
            hash_join.context.resources.limits.batch_row_count.min(CHUNK_ROW_COUNT / 2);
        let min_row_count = kept_rows.row_count + kept_rows.row_count.max(min_new_count);
        let (mut byte_count, mut pieces) = (kept_rows.estimate_bytes(), vec![kept_rows]);
        while self
            .next_value
            .is_some_and(|value| value <= bounds.end || self.key_ids.len() < min_row_count)
        {
            let Some((rows, upper_column)) = self.read_next_rows(band, columns)? else { continue };
            let has_lower_values = band.lower.value != band.upper.value;
            let lower_column = if has_lower_values {
                &evaluate_times(band.lower.value, columns, &rows)?
            } else {
                &upper_column
            };
            let lower_values = get_non_null_times(lower_column)?;
            if lower_values[rows.row_count - 1] >= bounds.start {
                self.key_ids.extend(self.keys.insert_keys(&evaluate_keys(&rows)?));
                self.upper_values.extend(get_non_null_times(&upper_column)?);
                self.lower_values.extend(if has_lower_values { lower_values } else { &[] });
                byte_count += rows.estimate_bytes() + 3 * size_of::<i64>() * rows.row_count;
                self.memory
                    .reserve_state(self.key_ids.len(), byte_count + self.keys.estimate_bytes())?;
                pieces.push(rows);
            }
        }
        self.rows = Batch::concatenate(columns.len(), &pieces);
        self.latest_rows.resize(self.keys.key_count() + 1, 0);
        Ok(())
    }

    /// Returns `next`, and replaces it. Rows with a NULL time match nothing, and end the input.
    fn read_next_rows(
        &mut self,
        band: &Band<'_>,
        columns: &[ColumnId],
    ) -> Attempt<Option<(Batch, Arc<Column>)>> {
        let previous = self.next.take();
        self.next_value = None;
        if let Some(rows) = self.input.read_rows()? {
            let values = evaluate_times(band.upper.value, columns, &rows)?;
            self.next_value = get_times(&values)?.map(|values| values[0]);
            self.next = Some((rows, values));
        }
        Ok(previous)
    }

    /// A key that has no match gets the last entry of `latest_rows`, which stays zero.
    pub fn find_key_ids(&mut self, keys: &Batch, join_keys: &[JoinKey]) -> Vec<u32> {
        let mut ids = self.keys.find_ids(keys);
        for (column, _) in keys.columns.iter().zip(join_keys).filter(|(_, key)| !key.nulls_equal) {
            ids = column
                .nulls
                .as_ref()
                .map(|nulls| replace_nulls(&ids, nulls, ABSENT))
                .unwrap_or(ids);
        }
        let last_index = self.latest_rows.len() as u32 - 1;
        map_slice(&ids, move |id| id.min(last_index))
    }

    /// Returns the buffered rows within each probe row's inclusive bounds. `upper_bounds` ascend.
    pub fn list_pairs(
        &mut self,
        key_ids: &[u32],
        lower_bounds: &[i64],
        upper_bounds: &[i64],
        needs_one_pair: bool,
    ) -> Attempt<Pairs> {
        let max_pair_count = MAX_PAIRS_PER_ROW * key_ids.len() + 4 * self.rows.row_count;
        let mut numbers = self.link_rows(key_ids, upper_bounds);
        let mut excluded_counts = self.count_rows_below(lower_bounds);
        let (mut pairs, mut round_start) = (Pairs::default(), None);
        // Each round keeps its candidates that are within the lower bound, and follows their links.
        loop {
            let kept = find_set_indexes(&map_pairs(&numbers, &excluded_counts, |number, count| {
                number > count
            }));
            let build_rows = map_slice(&take_indexes(&numbers, &kept), |number| number - 1);
            let start = pairs.probe_rows.len();
            if !needs_one_pair {
                numbers = take_indexes(&self.links, &build_rows);
                excluded_counts = take_indexes(&excluded_counts, &kept);
            }
            match round_start.replace(start) {
                None => pairs = Pairs { probe_rows: kept, build_rows },
                Some(previous_start) => {
                    pairs
                        .probe_rows
                        .extend(take_indexes(&pairs.probe_rows[previous_start..], &kept));
                    pairs.build_rows.extend(build_rows);
                }
            }
            require(pairs.probe_rows.len() <= max_pair_count)?;
            if needs_one_pair {
                return Ok(pairs);
            }
            if numbers.len() < MIN_ROUND_LENGTH {
                for ((index, mut number), excluded_count) in
                    (start..).zip(numbers).zip(excluded_counts)
                {
                    while number > excluded_count {
                        pairs.probe_rows.push(pairs.probe_rows[index]);
                        pairs.build_rows.push(number - 1);
                        number = self.links[number as usize - 1];
                    }
                    require(pairs.probe_rows.len() <= max_pair_count)?;
                }
                return Ok(pairs);
            }
        }
    }

    /// Counts the buffered rows below each of `lower_bounds`.
    fn count_rows_below(&self, lower_bounds: &[i64]) -> Vec<u32> {
        let values = self.get_lower_values();
        if !is_ascending(lower_bounds) {
            return map_slice(lower_bounds, |bound| {
                values.partition_point(|&value| value < bound) as u32
            });
        }
        let (mut counts, mut count) = (Vec::with_capacity(lower_bounds.len()), 0);
        while let Some(&bound) = lower_bounds.get(counts.len()) {
            count += bound.checked_sub(1).map_or(0, |limit| count_until(&values[count..], limit));
            counts.resize(
                counts.len() + count_until(&lower_bounds[counts.len()..], bound),
                count as u32,
            );
        }
        counts
    }

    /// Links the rows up to each of `upper_bounds`, and returns its key's entry of `latest_rows` then.
    fn link_rows(&mut self, key_ids: &[u32], upper_bounds: &[i64]) -> Vec<u32> {
        let (mut numbers, latest_rows) =
            (Vec::with_capacity(key_ids.len()), self.latest_rows.as_mut_slice());
        while let Some(&upper_bound) = upper_bounds.get(numbers.len()) {
            let (start, linked_count) = (numbers.len(), self.links.len());
            let new_rows = linked_count
                ..linked_count + count_until(&self.upper_values[linked_count..], upper_bound);
            extend_indexed(&mut self.links, &self.key_ids[new_rows], |row, id| {
                std::mem::replace(&mut latest_rows[id], (linked_count + row + 1) as u32)
            });
            let ids = &key_ids[start..start + count_until(&upper_bounds[start..], upper_bound)];
            extend_indexed(&mut numbers, ids, |_, id| latest_rows[id]);
        }
        numbers
    }
}
