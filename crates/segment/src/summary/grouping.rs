//! Cuts a segment into periods, and assigns the rows of each to groups.

use std::ops::{Range, RangeInclusive};

use cutwise_encoding::rank_integers;
use cutwise_types::calendar::CivilDate;
use cutwise_types::simd::{extend_with_pairs, find_min_max, map_slice};
use cutwise_types::{Result, find_set_indexes};

use super::{MIN_GROUP_SIZE, MIN_ROWS_PER_ENTRY, MIN_ROWS_PER_PERIOD, Period};
use crate::Segment;
use crate::column_reader::{create_format_error, read_packed_block};
use crate::packing::unpack_integers;

/// Grouping counts the rows of every combination of codes in every period. It is not tried with more
/// combinations than this for each row.
const MAX_CODES_PER_ROW: usize = 4;

/// The values of a key column, as codes. NULL has the last code.
pub(super) struct KeyCodes {
    pub column_index: usize,
    pub code_count: usize,
    codes: Vec<u32>,
}

impl KeyCodes {
    /// Returns `None` if the packed column has over `max_count` codes. Floats that are equal but
    /// distinguishable have different codes.
    pub fn new(segment: &Segment, column_index: usize, max_count: usize) -> Result<Option<Self>> {
        let layout = segment.get_layout(column_index).ok_or_else(create_format_error)?;
        let (mut integers, mut null_rows) = (Vec::with_capacity(segment.row_count()), Vec::new());
        for block_index in 0..segment.block_count() {
            let block = read_packed_block(segment, layout, block_index)?;
            let rows = find_set_indexes(block.nulls.as_deref().unwrap_or_default());
            null_rows.extend(rows.into_iter().map(|row| integers.len() + row as usize));
            integers.extend(unpack_integers(
                block.packing,
                &block.bytes,
                block.row_count,
                |value| value,
            )?);
        }
        let Some((entries, ranks)) = rank_integers(&integers, max_count) else { return Ok(None) };
        let (value_count, mut codes) = (entries.len(), map_slice(&ranks, |rank| rank as u32));
        null_rows.iter().for_each(|&row| codes[row] = value_count as u32);
        let code_count = value_count + usize::from(!null_rows.is_empty());
        Ok((code_count <= max_count).then_some(Self { column_index, code_count, codes }))
    }
}

/// What the times of a period have in common.
#[derive(Clone, Copy)]
pub(super) enum Width {
    /// In the unit of the time column.
    Fixed(i64),
    Month,
    Unlimited,
}

pub(super) struct Times<'a> {
    pub values: &'a [i64],
    pub nulls: Option<&'a [bool]>,
    pub units_per_day: i64,
}

impl Times<'_> {
    /// Returns the runs of rows whose times are in one bucket of `width`, or all NULL. Returns `None`
    /// if they would be short on average.
    fn cut_runs(&self, width: Width) -> Option<Vec<Range<usize>>> {
        let max_count = (self.values.len() / MIN_ROWS_PER_PERIOD).max(32);
        let (mut runs, mut start) = (Vec::new(), 0);
        while start < self.values.len() {
            let bucket = self.find_bucket(self.values[start], width);
            let is_null = |row: usize| self.nulls.is_some_and(|nulls| nulls[row]);
            let ends_run = |&row: &usize| match is_null(start) {
                true => !is_null(row),
                false => is_null(row) || !bucket.contains(&self.values[row]),
            };
            let end = (start + 1..self.values.len()).find(ends_run).unwrap_or(self.values.len());
            runs.push(std::mem::replace(&mut start, end)..end);
            if runs.len() > max_count {
                return None;
            }
        }
        Some(runs)
    }

    fn find_bucket(&self, time: i64, width: Width) -> RangeInclusive<i64> {
        let (offset, length) = match width {
            Width::Fixed(length) => (time.rem_euclid(length), length),
            Width::Month => {
                // The clamp affects only infinite dates.
                let days = time.div_euclid(self.units_per_day).clamp(-1 << 32, 1 << 32);
                let date = CivilDate::from_days(days);
                let offset =
                    (date.day - 1) * self.units_per_day + time.rem_euclid(self.units_per_day);
                (offset, date.count_days_in_month() * self.units_per_day)
            }
            Width::Unlimited => return i64::MIN..=i64::MAX,
        };
        time.saturating_sub(offset)..=time.saturating_add(length - 1 - offset)
    }

    fn find_range(&self, rows: Range<usize>) -> Option<(i64, i64)> {
        let is_null = self.nulls.is_some_and(|nulls| nulls[rows.start]);
        find_min_max(&self.values[rows]).filter(|_| !is_null)
    }
}

/// Which rows of a rollup's periods are in no group.
#[derive(Clone, Copy)]
pub(super) enum Remainder<'a> {
    None,
    /// The rows of the groups that are smaller than [`MIN_GROUP_SIZE`].
    SmallGroups,
    /// The ascending rows of another rollup's remainder, which is then stored once.
    Shared(&'a [u32]),
}

#[derive(Default)]
pub(super) struct Grouping {
    pub periods: Vec<Period>,
    /// The group of each row that is in a period. The rows of the remainder have `u32::MAX`.
    row_groups: Vec<u32>,
    /// One row of each group.
    pub sample_rows: Vec<u32>,
    pub row_counts: Vec<i64>,
    /// Ascending. It has all rows of the periods that are in no group.
    pub remainder_rows: Vec<u32>,
}

impl Grouping {
    /// The groups of a period are in the order of `keys`. Returns `None` unless the periods that have
    /// enough rows for each entry cover most rows.
    pub fn new(
        times: &Times<'_>,
        width: Width,
        keys: &[&KeyCodes],
        remainder: Remainder<'_>,
    ) -> Option<Self> {
        let (row_count, code_count) =
            (times.values.len(), keys.iter().map(|key| key.code_count).product::<usize>());
        let runs = times.cut_runs(width)?;
        let max_key_count = keys.iter().map(|key| key.code_count).max().unwrap_or(0);
        // A few late rows of another day have no period.
        let runs = Vec::from_iter(runs.into_iter().filter(|run| run.len() >= max_key_count));
        if runs.len().max(1) * code_count > MAX_CODES_PER_ROW * row_count {
            return None;
        }
        let mut grouping = Self { row_groups: vec![0; row_count], ..Self::default() };
        for key in keys {
            let (earlier, factor) =
                (std::mem::take(&mut grouping.row_groups), key.code_count as u32);
            let append_code = move |earlier: u32, code: u32| earlier * factor + code;
            extend_with_pairs(&mut grouping.row_groups, &earlier, &key.codes, append_code);
        }
        if let Remainder::Shared(rows) = remainder {
            rows.iter().for_each(|&row| grouping.row_groups[row as usize] = code_count as u32);
            grouping.remainder_rows = rows.to_vec();
        }
        for run in runs {
            grouping.add_period(times, run, code_count, remainder);
        }
        let covered_count: usize = grouping.periods.iter().map(|period| period.rows.len()).sum();
        (4 * covered_count >= 3 * row_count).then_some(grouping)
    }

    /// The rows that a query reads instead of those of the periods.
    pub fn count_entries(&self) -> usize {
        self.sample_rows.len() + self.remainder_rows.len()
    }

    /// Replaces the codes of the rows of `run` with their groups, unless it has too many entries.
    fn add_period(
        &mut self,
        times: &Times<'_>,
        run: Range<usize>,
        code_count: usize,
        remainder: Remainder<'_>,
    ) {
        let rows = run.start as u32..run.end as u32;
        // The row count and the last row of each code. The rows of a shared remainder have a further one.
        let mut totals = vec![(0, 0); code_count + 1];
        if code_count == 1 && !matches!(remainder, Remainder::Shared(_)) {
            totals[0] = (rows.len() as u32, rows.start);
        } else {
            for (&code, row) in self.row_groups[run.clone()].iter().zip(rows.clone()) {
                totals[code as usize] = (totals[code as usize].0 + 1, row);
            }
        }
        let shared_count = std::mem::take(&mut totals[code_count]).0;
        let min_group_size =
            if let Remainder::SmallGroups = remainder { MIN_GROUP_SIZE } else { 1 };
        let count_entries =
            |&(count, _): &(u32, u32)| if count < min_group_size { count } else { 1 };
        let entry_count = shared_count + totals.iter().map(count_entries).sum::<u32>();
        if code_count > 1 && entry_count as usize * MIN_ROWS_PER_ENTRY > run.len() {
            return;
        }
        let first_group = self.sample_rows.len() as u32;
        let add_group = |(row_count, row): (u32, u32)| {
            if row_count < min_group_size {
                return u32::MAX;
            }
            self.sample_rows.push(row);
            self.row_counts.push(row_count.into());
            self.sample_rows.len() as u32 - 1
        };
        let code_groups = Vec::from_iter(totals.into_iter().map(add_group));
        for (code, row) in self.row_groups[run.clone()].iter_mut().zip(rows.clone()) {
            *code = code_groups[*code as usize];
            if *code == u32::MAX && min_group_size > 1 {
                self.remainder_rows.push(row);
            }
        }
        let find_index = |end| self.remainder_rows.partition_point(|&row| row < end) as u32;
        self.periods.push(Period {
            remainder_rows: find_index(rows.start)..find_index(rows.end),
            rows,
            groups: first_group..self.sample_rows.len() as u32,

            times: times.find_range(run),
        });
    }

    /// Applies `add` to the state of its group for each of `values` that is not NULL.
    pub fn fold_values<Value: Copy, State: Clone>(
        &self,
        values: &[Value],
        nulls: Option<&[bool]>,
        initial: State,
        add: impl Fn(&mut State, Value),
    ) -> Vec<State> {
        // The last state gets the remainder and the NULLs.
        let group_count = self.sample_rows.len();
        let mut states = vec![initial; group_count + 1];
        for period in &self.periods {
            let rows = period.rows.start as usize..period.rows.end as usize;
            let groups = self.row_groups[rows.clone()].iter();
            let groups = groups.map(|&group| group_count.min(group as usize));
            let pairs = groups.zip(&values[rows.clone()]);
            match nulls {
                None if period.groups.len() == 1 && period.remainder_rows.is_empty() => {
                    // A local state stays in registers.
                    let mut state = states[period.groups.start as usize].clone();
                    values[rows].iter().for_each(|&value| add(&mut state, value));
                    states[period.groups.start as usize] = state;
                }
                None => pairs.for_each(|(group, &value)| add(&mut states[group], value)),
                Some(nulls) => pairs.zip(&nulls[rows]).for_each(|((group, &value), &is_null)| {
                    add(&mut states[if is_null { group_count } else { group }], value)
                }),
            }
        }
        states.truncate(group_count);
        states
    }
}
