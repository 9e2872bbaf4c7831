//! Merges batches of any order into time order.

use std::collections::VecDeque;
use std::sync::Arc;

use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, find_set_indexes};

use super::{Attempt, Interruption, StateMemory, TextInterner};
use crate::LocalContext;
use crate::stream::CHUNK_ROW_COUNT;

/// With this many ordered rows for each displaced one, a binary search finds where each belongs.
const MIN_ROWS_PER_SEARCH: usize = 8;

/// Holds rows until its owner knows that no earlier row follows.
pub(crate) struct RunMerger<'a> {
    context: &'a LocalContext,
    time_index: usize,
    runs: Vec<Run>,
    null_rows: Vec<Run>,
    /// One for each column.
    interners: Vec<TextInterner>,
    output: VecDeque<Batch>,
    memory: StateMemory<'a>,
}

/// Sorted rows, of which those before `start` have been released.
struct Run {
    rows: Batch,
    start: usize,
    /// The time at `start`.
    next_time: i64,
    /// The text columns whose codes are those of the interners.
    interned_columns: Vec<usize>,
    byte_count: Option<usize>,
}

impl<'a> RunMerger<'a> {
    pub fn new(time_index: usize, context: &'a LocalContext) -> Self {
        Self {
            context,
            time_index,
            runs: Vec::new(),
            null_rows: Vec::new(),
            interners: Vec::new(),
            output: VecDeque::new(),
            memory: StateMemory::new(context),
        }
    }

    pub fn count_runs(&self) -> usize {
        self.runs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.null_rows.is_empty() && self.output.is_empty()
    }

    pub fn add_rows(&mut self, mut rows: Batch) -> Attempt<()> {
        let interned_columns = self.intern_columns(&mut rows);
        let create_run = |rows, next_time| Run {
            rows,
            start: 0,
            next_time,
            interned_columns: interned_columns.clone(),
            byte_count: None,
        };
        if let Some(nulls) = &rows.columns[self.time_index].nulls {
            let null_rows = Some(rows.filter(nulls)).filter(|rows| !rows.is_empty());
            self.null_rows.extend(null_rows.map(|rows| create_run(rows, i64::MAX)));
            rows = rows.filter(&map_slice(nulls, |is_null| !is_null));
        }
        if !rows.is_empty() {
            let rows = sort_by_time(rows, self.time_index)?;
            let next_time = get_integers(&rows, self.time_index)?[0];
            self.runs.push(create_run(rows, next_time));
        }
        Ok(())
    }

    fn intern_columns(&mut self, rows: &mut Batch) -> Vec<usize> {
        self.interners.resize_with(rows.columns.len(), TextInterner::default);
        let columns = rows.columns.iter_mut().zip(&mut self.interners).enumerate();
        Vec::from_iter(columns.filter_map(|(index, (column, interner))| {
            let codes = interner.intern_texts(column)?;
            let data = ColumnData::Text { dictionary: interner.get_dictionary()?, codes };
            *column = Arc::new(Column { data, nulls: column.nulls.clone() });
            Some(index)
        }))
    }

    /// Releases the rows up to and including `time`.
    pub fn release_until(&mut self, time: i64) -> Attempt<()> {
        let mut pieces = Vec::new();
        for run in self.runs.iter_mut().filter(|run| run.next_time <= time) {
            let times = &get_integers(&run.rows, self.time_index)?[run.start..];
            let length = count_until(times, time);
            let rows = run.rows.slice(run.start..run.start + length);
            pieces.push((run.next_time, rows, run.interned_columns.clone()));
            run.next_time = times.get(length).copied().unwrap_or(i64::MAX);
            run.start += length;
        }
        self.runs.retain(|run| run.start < run.rows.row_count);
        // The first rows of a concatenation stay where they are, and others are inserted.
        let row_count: usize = pieces.iter().map(|piece| piece.1.row_count).sum();
        pieces.sort_by_key(|(time, rows, _)| (2 * rows.row_count < row_count, *time));
        let pieces = Vec::from_iter(pieces.into_iter().map(|(_, mut rows, interned_columns)| {
            interned_columns.iter().for_each(|&index| self.update_dictionary(&mut rows, index));
            rows
        }));
        if !pieces.is_empty() {
            let rows = Batch::concatenate(self.interners.len(), &pieces);
            self.queue_rows(&sort_by_time(rows, self.time_index)?);
        }
        self.reserve_runs()
    }

    pub fn release_all(&mut self) -> Attempt<()> {
        self.release_until(i64::MAX)?;
        for mut run in std::mem::take(&mut self.null_rows) {
            for &index in &run.interned_columns {
                self.update_dictionary(&mut run.rows, index);
            }
            self.queue_rows(&run.rows);
        }
        Ok(())
    }

    pub fn take_released_rows(&mut self) -> Option<Batch> {
        self.output.pop_front()
    }

    fn queue_rows(&mut self, rows: &Batch) {
        let length = self.context.resources.limits.batch_row_count.min(4 * CHUNK_ROW_COUNT);
        let starts = (0..rows.row_count).step_by(length);
        self.output
            .extend(starts.map(|start| rows.slice(start..rows.row_count.min(start + length))));
    }

    /// An earlier dictionary of an interner is a prefix of its current one.
    fn update_dictionary(&self, rows: &mut Batch, index: usize) {
        if let Some(current) = self.interners[index].get_dictionary()
            && matches!(&rows.columns[index].data, ColumnData::Text { dictionary, .. } if !Arc::ptr_eq(dictionary, &current))
            && let ColumnData::Text { dictionary, .. } =
                &mut Arc::make_mut(&mut rows.columns[index]).data
        {
            *dictionary = current;
        }
    }

    fn reserve_runs(&mut self) -> Attempt<()> {
        let mut byte_count = self.interners.iter().map(TextInterner::estimate_bytes).sum();
        let mut row_count = 0;
        for run in self.runs.iter_mut().chain(&mut self.null_rows) {
            row_count += run.rows.row_count - run.start;
            byte_count += *run.byte_count.get_or_insert_with(|| {
                let sizes = run.rows.columns.iter().enumerate().map(|(index, column)| {
                    match run.interned_columns.contains(&index) {
                        true => size_of::<u32>() * column.len(),
                        false => column.estimate_bytes(),
                    }
                });
                sizes.sum()
            });
        }
        self.memory.reserve_state(row_count, byte_count)
    }
}

fn get_integers(rows: &Batch, index: usize) -> Attempt<&[i64]> {
    match &rows.columns[index].data {
        ColumnData::Integer(times) => Ok(times),
        _ => Err(Interruption::Abandoned),
    }
}

/// Counts the ascending `times` up to and including `limit`, in time logarithmic in the result.
#[inline]
pub(crate) fn count_until(times: &[i64], limit: i64) -> usize {
    let mut end = 4;
    while end < times.len() && times[end] <= limit {
        end *= 4;
    }
    times[..end.min(times.len())].partition_point(|&time| time <= limit)
}

/// No time of `rows` is NULL.
pub(super) fn sort_by_time(rows: Batch, time_index: usize) -> Attempt<Batch> {
    let times = get_integers(&rows, time_index)?;
    Ok(if is_ascending(times) { rows } else { rows.take(&order_times(times)) })
}

/// As `is_sorted`, without an early exit, so that it is vectorized.
pub(crate) fn is_ascending(times: &[i64]) -> bool {
    let later_times = times.get(1..).unwrap_or_default();
    cutwise_types::simd::map_checked_pairs(times, later_times, |time, next| ((), time > next))
        .is_some()
}

/// Returns the permutation that sorts `times`. Only the times below an earlier one are sorted, and
/// then merged with the others.
fn order_times(times: &[i64]) -> Vec<u32> {
    let mut max_time = i64::MIN;
    let is_displaced = map_slice(times, move |time| {
        max_time = max_time.max(time);
        time < max_time
    });
    let ordered = find_set_indexes(&map_slice(&is_displaced, |is_displaced| !is_displaced));
    let mut displaced =
        map_slice(&find_set_indexes(&is_displaced), |row| (times[row as usize], row));
    displaced.sort_unstable_by_key(|entry| entry.0);
    let (mut order, mut remaining) = (Vec::with_capacity(times.len()), ordered.as_slice());
    let is_sparse = ordered.len() >= MIN_ROWS_PER_SEARCH * displaced.len();
    for (time, row) in displaced {
        let precedes = |row: &u32| times[*row as usize] <= time;
        let count = match (remaining.first(), is_sparse) {
            (Some(first), true) if precedes(first) => remaining.partition_point(precedes),
            _ => remaining.iter().take_while(|row| precedes(row)).count(),
        };
        order.extend_from_slice(&remaining[..count]);
        order.push(row);
        remaining = &remaining[count..];
    }
    order.extend_from_slice(remaining);
    order
}
