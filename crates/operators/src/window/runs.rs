//! Consecutive runs of sorted rows: partitions or peer groups.

use std::ops::Range;

use cutwise_types::find_set_indexes;

/// Takes 1.5 bits per row, so it stays in memory when the rows do not.
#[derive(Default)]
pub(super) struct Runs {
    /// A bit for each row, which is set if the row starts a run.
    words: Vec<u64>,
    /// The number of runs that start before each word.
    earlier_counts: Vec<u32>,
    run_count: u32,
    row_count: usize,
}

impl Runs {
    pub fn append_rows(&mut self, is_start: &[bool]) {
        let first_word = self.row_count / 64;
        self.run_count = self.earlier_counts.get(first_word).copied().unwrap_or(self.run_count);
        self.words.resize((self.row_count + is_start.len()).div_ceil(64), 0);
        for offset in find_set_indexes(is_start) {
            let row = self.row_count + offset as usize;
            self.words[row / 64] |= 1 << (row % 64);
        }
        self.earlier_counts.truncate(first_word);
        for word in &self.words[first_word..] {
            self.earlier_counts.push(self.run_count);
            self.run_count += word.count_ones();
        }
        self.row_count += is_start.len();
    }

    pub fn get_index(&self, row: usize) -> u32 {
        self.earlier_counts[row / 64] + (self.words[row / 64] << (63 - row % 64)).count_ones() - 1
    }

    /// For each of `rows`, returns the first row of the run that is `offset` runs after its own,
    /// clamped to all rows.
    pub fn list_starts(&self, rows: Range<usize>, offset: i64) -> Vec<u32> {
        let first_index = i64::from(self.get_index(rows.start));
        let ends = self.iterate_starts(first_index + 1);
        let mut starts = Vec::with_capacity(rows.len());
        for (start, end) in self.iterate_starts(first_index.saturating_add(offset)).zip(ends) {
            starts.resize(end.min(rows.end) - rows.start, start as u32);
            if end >= rows.end {
                break;
            }
        }
        starts
    }

    /// Endlessly returns the first row of each run from `first_index` on, clamped to all rows.
    fn iterate_starts(&self, first_index: i64) -> impl Iterator<Item = usize> {
        let index = first_index.clamp(0, self.run_count.into()) as u32;
        let mut word_index = self.earlier_counts.partition_point(|&count| count <= index) - 1;
        let mut word = self.words[word_index];
        (self.earlier_counts[word_index]..index).for_each(|_| word &= word - 1);
        let starts = std::iter::repeat_with(move || {
            while word == 0 {
                let Some(&next_word) = self.words.get(word_index + 1) else {
                    return self.row_count;
                };
                (word_index, word) = (word_index + 1, next_word);
            }
            let row = 64 * word_index + word.trailing_zeros() as usize;
            word &= word - 1;
            row
        });
        std::iter::repeat_n(0, first_index.min(0).unsigned_abs() as usize).chain(starts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_match_a_list_across_word_boundaries() {
        let (starts, row_count) = ([0, 1, 2, 63, 64, 65, 300, 319], 320);
        let is_start = Vec::from_iter((0..row_count).map(|row| starts.contains(&row)));
        for length in [1, 7, 64, 320] {
            let mut runs = Runs::default();
            is_start.chunks(length).for_each(|flags| runs.append_rows(flags));
            for (first_row, offset) in (0..row_count).zip((-9..10).cycle()) {
                let find_start = |row| {
                    let index = starts.partition_point(|&start| start <= row) as i64 - 1 + offset;
                    starts.get(index.max(0) as usize).copied().unwrap_or(row_count) as u32
                };
                let expected = Vec::from_iter((first_row..row_count).map(find_start));
                assert_eq!(runs.list_starts(first_row..row_count, offset), expected);
            }
        }
    }
}
