//! Finds the rows of a batch in time order that equal another in their key and their time.

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::simd::{count_set_flags, map_indexed, map_pairs, map_slice, take_indexes};
use cutwise_types::{Batch, find_set_indexes};

use super::{Attempt, Cursor, KeyIndexes, StateMemory, TimeGroups, count_until, get_times};
use crate::relation::evaluate_all;

/// Runs of equal times are handled one by one if they have this many rows on average.
const MIN_MEAN_RUN_LENGTH: usize = 64;

#[derive(Default)]
pub(crate) struct RepeatFinder {
    /// The number of each key's latest row, or zero.
    latest_rows: Vec<u32>,
    /// The number of the latest row.
    row_count: u32,
}

impl RepeatFinder {
    /// Returns the rows in ascending order. `times` is `None` if they are NULL.
    pub fn find_rows(&mut self, keys: &[u32], key_count: usize, times: Option<&[i64]>) -> Vec<u32> {
        self.latest_rows.resize(key_count, 0);
        let Some(times) = times else { return self.find_in_runs(keys, &[keys.len()]) };
        if let Some(ends) = list_run_ends(times, times.len() / MIN_MEAN_RUN_LENGTH + 1) {
            return self.find_in_runs(keys, &ends);
        }
        let mut is_tied = map_pairs(times, &times[1..], |time, next_time| time == next_time);
        is_tied.insert(0, false);
        is_tied.push(false);
        let rows =
            find_set_indexes(&map_pairs(&is_tied, &is_tied[1..], |left, right| left | right));
        let (keys, times) = (take_indexes(keys, &rows), take_indexes(times, &rows));
        let (first_number, numbers) = self.link_rows(&keys);
        let is_repeat = map_indexed(&numbers, |row, number| {
            times
                .get(number.wrapping_sub(first_number as usize))
                .is_some_and(|&time| time == times[row])
        });
        take_indexes(&rows, &add_first_rows(is_repeat, first_number, &numbers))
    }

    fn find_in_runs(&mut self, keys: &[u32], ends: &[usize]) -> Vec<u32> {
        let (mut rows, mut start) = (Vec::new(), 0);
        for &end in ends {
            let (first_number, numbers) = self.link_rows(&keys[start..end]);
            let is_repeat = map_slice(&numbers, move |number| number >= first_number);
            rows.extend(
                add_first_rows(is_repeat, first_number, &numbers)
                    .iter()
                    .map(|row| start as u32 + row),
            );
            start = end;
        }
        rows
    }

    /// Returns the number of the first row, and for each row that of the previous one with its key.
    fn link_rows(&mut self, keys: &[u32]) -> (u32, Vec<u32>) {
        if self.row_count.checked_add(keys.len() as u32 + 1).is_none() {
            self.latest_rows.fill(0);
            self.row_count = 0;
        }
        let (first_number, latest_rows) = (self.row_count + 1, self.latest_rows.as_mut_slice());
        self.row_count += keys.len() as u32;
        let link_row = move |row, key: usize| {
            std::mem::replace(&mut latest_rows[key], first_number + row as u32)
        };
        (first_number, map_indexed(keys, link_row))
    }
}

/// Returns `None` if the ascending `times` have over `max_count` runs.
fn list_run_ends(times: &[i64], max_count: usize) -> Option<Vec<usize>> {
    let (mut ends, mut end) = (Vec::new(), 0);
    while let Some(&time) = times.get(end) {
        (ends.len() < max_count).then_some(())?;
        end += count_until(&times[end..], time);
        ends.push(end);
    }
    Some(ends)
}

/// Returns the rows that repeat an earlier one, and those that they repeat.
fn add_first_rows(
    mut is_repeat: Vec<bool>,
    first_number: u32,
    previous_numbers: &[u32],
) -> Vec<u32> {
    if count_set_flags(&is_repeat) == 0 {
        return Vec::new();
    }
    for row in find_set_indexes(&is_repeat) {
        is_repeat[(previous_numbers[row as usize] - first_number) as usize] = true;
    }
    find_set_indexes(&is_repeat)
}

/// Outputs only the rows that equal another in the values of `keys` and in the time.
pub(super) struct RepeatedRows<'a> {
    pub input: TimeGroups<'a>,
    pub time_index: usize,
    pub columns: Vec<ColumnId>,
    pub keys: Vec<&'a Expr>,
    pub key_indexes: KeyIndexes,
    pub finder: RepeatFinder,
    pub memory: StateMemory<'a>,
}

impl Cursor for RepeatedRows<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        while let Some(rows) = self.input.read_rows()? {
            self.key_indexes.clear_if_stale(rows.row_count);
            let keys = evaluate_all(self.keys.iter().copied(), &self.columns, &rows)?;
            let (ids, key_count) =
                (self.key_indexes.insert_keys(&keys), self.key_indexes.key_count());
            let byte_count = self.key_indexes.estimate_bytes() + size_of::<u32>() * key_count;
            self.memory.reserve_state(0, byte_count)?;
            let times = get_times(&rows.columns[self.time_index])?;
            let repeated_rows = self.finder.find_rows(&ids, key_count, times);
            if !repeated_rows.is_empty() {
                return Ok(Some(rows.take(&repeated_rows)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::mix_bits;

    use super::*;

    #[test]
    fn repeats_are_found_in_short_and_long_runs_and_after_the_numbers_wrap() {
        let mut finder = RepeatFinder { row_count: u32::MAX - 2000, ..RepeatFinder::default() };
        for seed in 0..40u64 {
            let keys = Vec::from_iter(
                (0..400).map(|row| (mix_bits(seed << 16 | row) % (5 + 9 * seed)) as u32),
            );
            let times =
                Vec::from_iter((0..400).map(|row| row * 2 / [1, 3, 9, 300][seed as usize % 4]));
            let is_repeated = |&row: &u32| {
                let get_values = |row: usize| (keys[row], times[row]);
                (0..400).filter(|&other| get_values(other) == get_values(row as usize)).count() > 1
            };
            let expected = Vec::from_iter((0..400).filter(is_repeated));
            assert_eq!(finder.find_rows(&keys, 400, Some(&times)), expected, "seed {seed}");
        }
    }
}
