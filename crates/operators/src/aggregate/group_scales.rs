//! The greatest scale among the values in each group's words, and whether there are any.
//!
//! A *level* is a scale plus one, or zero for no value.

use super::words::{Adder, WordTable};

/// A group that lacks the greatest level after this many rows for each group may never get it.
const MAX_MARKED_ROWS_PER_GROUP: usize = 32;

#[derive(Default)]
pub(super) struct GroupScales {
    levels: Vec<u16>,
    max_level: u16,
    /// Every earlier group has `max_level`. Once all groups have, rows need no work.
    first_lower_group: usize,
    marked_row_count: usize,
    /// Each is a level, and a word that counts later rows with it. That is faster than a pass.
    counted_levels: Vec<(u16, usize)>,
}

impl GroupScales {
    pub fn estimate_bytes(&self) -> usize {
        size_of_val(self.levels.as_slice())
    }

    /// Raises the group of each row to `level`, unless the row `is_skipped`.
    pub fn mark_rows(&mut self, adder: &mut Adder<'_>, level: u16, is_skipped: Option<&[bool]>) {
        if level <= self.max_level
            && self.first_lower_group < adder.group_count
            && self.marked_row_count > MAX_MARKED_ROWS_PER_GROUP * adder.group_count
        {
            let index = self.counted_levels.iter().position(|counted| counted.0 == level);
            let index = index.unwrap_or_else(|| {
                self.counted_levels.push((level, adder.table.allocate_word()));
                self.counted_levels.len() - 1
            });
            return adder.count_rows(self.counted_levels[index].1, is_skipped);
        }
        match is_skipped {
            None => self.mark_levels(adder, level, std::iter::repeat(level)),
            Some(flags) => {
                self.mark_levels(adder, level, flags.iter().map(|&flag| level * u16::from(!flag)))
            }
        }
    }

    /// `row_levels` are at most `max_level`.
    pub fn mark_levels(
        &mut self,
        adder: &Adder<'_>,
        max_level: u16,
        row_levels: impl Iterator<Item = u16>,
    ) {
        if max_level > self.max_level {
            (self.max_level, self.first_lower_group) = (max_level, 0);
        }
        if self.first_lower_group < adder.group_count {
            self.marked_row_count += adder.groups.len();
            self.levels.resize(adder.group_count, 0);
            let levels = self.levels.as_mut_slice();
            for (&group, row_level) in adder.groups.iter().zip(row_levels) {
                if levels[group as usize] < row_level {
                    levels[group as usize] = row_level;
                }
            }
            let later_levels = levels[self.first_lower_group..].iter();
            self.first_lower_group +=
                later_levels.take_while(|&&level| level == self.max_level).count();
        }
    }

    pub fn into_levels(mut self, table: &WordTable, group_count: usize) -> Vec<u16> {
        self.levels.resize(group_count, 0);
        for (counted_level, word) in self.counted_levels {
            for (group, level) in self.levels.iter_mut().enumerate() {
                *level = (*level).max(counted_level * u16::from(table.get_total(group, word) > 0));
            }
        }
        self.levels
    }
}
