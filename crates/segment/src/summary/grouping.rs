//! Cuts a segment into periods, and assigns the rows of each to groups.

use std::ops::Range;

use cutwise_encoding::{IntegerMapping, rank_integers, sort_dictionary};
use cutwise_types::simd::find_min_max;
use cutwise_types::{Column, ColumnData};

use super::Period;

/// The values of a key column, as codes in their order. NULL has the last code.
pub(super) struct KeyCodes {
    pub column_index: usize,
    pub code_count: usize,
    pub values: Column,
    codes: Vec<i64>,
}

impl KeyCodes {
    /// Returns `None` unless `values` are integers, Booleans or texts, with at most `max_count` codes.
    pub fn new(column_index: usize, values: Column, max_count: usize) -> Option<Self> {
        let (mut code_count, mut codes) = match &values.data {
            ColumnData::Text { dictionary, codes } => {
                let (texts, codes) = sort_dictionary(dictionary, codes, values.nulls.as_deref());
                (texts.len(), codes)
            }
            ColumnData::Integer(_) | ColumnData::Boolean(_) => {
                let (entries, codes) =
                    rank_integers(&IntegerMapping::map_column(&values)?.1, max_count)?;
                (entries.len(), codes)
            }
            _ => return None,
        };
        if let Some(nulls) = &values.nulls {
            let null_codes = codes.iter_mut().zip(nulls).filter(|(_, is_null)| **is_null);
            null_codes.for_each(|(code, _)| *code = code_count as i64);
            code_count += 1;
        }
        (code_count <= max_count).then_some(Self { column_index, code_count, values, codes })
    }
}

pub(super) struct Times<'a> {
    pub values: &'a [i64],
    pub nulls: Option<&'a [bool]>,
}

impl Times<'_> {
    /// Returns the runs of rows whose times are in one bucket of `width`, or all NULL. Without a
    /// width, only NULL ends a run. Returns `None` if there are over `max_count`.
    pub fn cut_runs(&self, width: Option<i64>, max_count: usize) -> Option<Vec<Range<usize>>> {
        let (mut runs, mut start) = (Vec::new(), 0);
        while start < self.values.len() {
            let bucket = width.map_or(i64::MIN..=i64::MAX, |width| {
                let (time, offset) = (self.values[start], self.values[start].rem_euclid(width));
                time.saturating_sub(offset)..=time.saturating_add(width - 1 - offset)
            });
            let is_null = |row: usize| self.nulls.is_some_and(|nulls| nulls[row]);
            let ends_run = |&row: &usize| match is_null(start) {
                true => !is_null(row),
                false => is_null(row) || !bucket.contains(&self.values[row]),
            };
            let end = (start..self.values.len()).find(ends_run).unwrap_or(self.values.len());
            runs.push(std::mem::replace(&mut start, end)..end);
            if runs.len() > max_count {
                return None;
            }
        }
        Some(runs)
    }

    fn find_range(&self, rows: Range<usize>) -> Option<(i64, i64)> {
        let is_null = self.nulls.is_some_and(|nulls| nulls[rows.start]);
        find_min_max(&self.values[rows]).filter(|_| !is_null)
    }
}

pub(super) struct Grouping {
    pub periods: Vec<Period>,
    /// The group of each row that is in a period.
    pub row_groups: Vec<u32>,
    /// One row of each group.
    pub sample_rows: Vec<u32>,
    pub row_counts: Vec<i64>,
}

impl Grouping {
    /// Each of `runs` becomes a period, whose groups are in the order of `keys`.
    pub fn new(times: &Times<'_>, runs: Vec<Range<usize>>, keys: &[&KeyCodes]) -> Self {
        let mut row_groups = vec![0; times.values.len()];
        for key in keys {
            for (group, &code) in row_groups.iter_mut().zip(&key.codes) {
                *group = *group * key.code_count as u32 + code as u32;
            }
        }
        let code_count = keys.iter().map(|key| key.code_count).product();
        let (mut periods, mut sample_rows, mut row_counts) = (Vec::new(), Vec::new(), Vec::new());
        for run in runs {
            let (rows, first_group) = (run.start as u32..run.end as u32, sample_rows.len() as u32);
            // The row count and the last row of each code.
            let mut totals = vec![(0, 0); code_count];
            for (&code, row) in row_groups[run.clone()].iter().zip(rows.clone()) {
                totals[code as usize] = (totals[code as usize].0 + 1, row);
            }
            let add_group = |(row_count, row): (u32, u32)| {
                let group = sample_rows.len() as u32;
                if row_count > 0 {
                    sample_rows.push(row);
                    row_counts.push(row_count.into());
                }
                group
            };
            let code_groups = Vec::from_iter(totals.into_iter().map(add_group));
            row_groups[run.clone()].iter_mut().for_each(|code| *code = code_groups[*code as usize]);
            let groups = first_group..sample_rows.len() as u32;
            periods.push(Period { rows, groups, times: times.find_range(run) });
        }
        Self { periods, row_groups, sample_rows, row_counts }
    }

    /// Applies `add` to the state of its group for each of `values` that is not NULL.
    pub fn fold_values<Value: Copy, State: Clone>(
        &self,
        values: &[Value],
        nulls: Option<&[bool]>,
        initial: State,
        add: impl Fn(&mut State, Value),
    ) -> Vec<State> {
        let mut states = vec![initial; self.sample_rows.len()];
        for period in &self.periods {
            let rows = period.rows.start as usize..period.rows.end as usize;
            let pairs = self.row_groups[rows.clone()].iter().zip(&values[rows.clone()]);
            match nulls {
                None if period.groups.len() == 1 => {
                    // A local state stays in registers.
                    let mut state = states[period.groups.start as usize].clone();
                    values[rows].iter().for_each(|&value| add(&mut state, value));
                    states[period.groups.start as usize] = state;
                }
                None => pairs.for_each(|(&group, &value)| add(&mut states[group as usize], value)),
                Some(nulls) => (pairs.zip(&nulls[rows]).filter(|(_, is_null)| !**is_null))
                    .for_each(|((&group, &value), _)| add(&mut states[group as usize], value)),
            }
        }
        states
    }
}
