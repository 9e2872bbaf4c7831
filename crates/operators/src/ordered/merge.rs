//! Merges batches of any order into time order.

use std::collections::VecDeque;
use std::sync::Arc;

use cutwise_types::simd::{map_slice, run_vectorized};
use cutwise_types::{Batch, Column, ColumnData, find_set_indexes};

use super::splice::{Piece, splice_rows};
use super::{Attempt, Interruption, StateMemory, TextInterner, get_times};
use crate::LocalContext;
use crate::stream::CHUNK_ROW_COUNT;

/// With this many ordered rows for each displaced one, a binary search finds where each belongs.
const MIN_ROWS_PER_SEARCH: usize = 8;

/// Holds rows until its owner knows that no earlier row follows.
pub(crate) struct RunMerger<'a> {
    context: &'a LocalContext,
    time_index: usize,
    /// Whether the released rows of one time stay in one batch.
    pub prefers_whole_times: bool,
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
    pub fn new(time_index: usize, prefers_whole_times: bool, context: &'a LocalContext) -> Self {
        Self {
            context,
            time_index,
            prefers_whole_times,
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

    /// If `is_sorted`, the times that are not NULL ascend.
    pub fn add_rows(&mut self, mut rows: Batch, is_sorted: bool) -> Attempt<()> {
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
            let rows = if is_sorted { rows } else { sort_by_time(rows, self.time_index)? };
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
        let mut runs = std::mem::take(&mut self.runs);
        let (mut sources, mut times) = (Vec::new(), Vec::new());
        for run in runs.iter_mut().filter(|run| run.next_time <= time) {
            self.update_dictionaries(run);
            let Run { rows, start, next_time, .. } = run;
            let run_times = get_integers(rows, self.time_index)?;
            let end = *start + count_until(&run_times[*start..], time);
            times.push((*start, &run_times[*start..end]));
            sources.push(&*rows);
            (*start, *next_time) = (end, run_times.get(end).copied().unwrap_or(i64::MAX));
        }
        if !sources.is_empty() {
            let (pieces, is_sorted) = order_pieces(&times);
            let rows = splice_rows(&sources, &pieces);
            self.queue_rows(&if is_sorted { rows } else { sort_by_time(rows, self.time_index)? });
        }
        runs.retain(|run| run.start < run.rows.row_count);
        self.runs = runs;
        self.reserve_runs()
    }

    pub fn release_all(&mut self) -> Attempt<()> {
        self.release_until(i64::MAX)?;
        for mut run in std::mem::take(&mut self.null_rows) {
            self.update_dictionaries(&mut run);
            self.queue_rows(&run.rows);
        }
        Ok(())
    }

    pub fn take_released_rows(&mut self) -> Option<Batch> {
        self.output.pop_front()
    }

    fn queue_rows(&mut self, rows: &Batch) {
        let length = self.context.resources.limits.batch_row_count.min(4 * CHUNK_ROW_COUNT);
        let times = get_times(&rows.columns[self.time_index]).ok().flatten();
        let mut start = 0;
        while start < rows.row_count {
            let mut end = rows.row_count.min(start + length);
            if let Some(times) = times.filter(|_| self.prefers_whole_times) {
                end += count_until(&times[end..], times[end - 1]);
            }
            self.output.push_back(rows.slice(std::mem::replace(&mut start, end)..end));
        }
    }

    /// An earlier dictionary of an interner is a prefix of its current one.
    fn update_dictionaries(&self, run: &mut Run) {
        for &index in &run.interned_columns {
            let column = &mut run.rows.columns[index];
            if let Some(current) = self.interners[index].get_dictionary()
                && matches!(&column.data, ColumnData::Text { dictionary, .. } if !Arc::ptr_eq(dictionary, &current))
                && let ColumnData::Text { dictionary, .. } = &mut Arc::make_mut(column).data
            {
                *dictionary = current;
            }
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

/// Each of `runs` has its first row and its ascending times. Returns pieces that cover them, and whether
/// those are in order. Long runs usually follow each other, and the rows of short ones lie between.
fn order_pieces(runs: &[(usize, &[i64])]) -> (Vec<Piece>, bool) {
    let mut indexes = Vec::from_iter(0..runs.len());
    indexes.sort_by_key(|&index| std::cmp::Reverse(runs[index].1.len()));
    let (mut chain, mut displaced): (Vec<usize>, Vec<usize>) = (Vec::new(), Vec::new());
    let get_bounds = |index: usize| (runs[index].1[0], runs[index].1[runs[index].1.len() - 1]);
    for index in indexes {
        let (min, max) = get_bounds(index);
        let position = chain.partition_point(|&other| get_bounds(other).1 <= min);
        match chain.get(position).is_none_or(|&other| max <= get_bounds(other).0) {
            true => chain.insert(position, index),
            false => displaced.push(index),
        }
    }
    let count_rows =
        |indexes: &[usize]| indexes.iter().map(|&index| runs[index].1.len()).sum::<usize>();
    if MIN_ROWS_PER_SEARCH * count_rows(&displaced) > count_rows(&chain) {
        let create_piece =
            |&index: &usize| (index, runs[index].0..runs[index].0 + runs[index].1.len());
        return (chain.iter().chain(&displaced).map(create_piece).collect(), false);
    }
    let mut rows = Vec::from_iter(displaced.into_iter().flat_map(|index| {
        runs[index].1.iter().zip(runs[index].0..).map(move |(&time, row)| (time, index, row))
    }));
    rows.sort_unstable();
    let (mut pieces, mut rows) =
        (Vec::with_capacity(2 * rows.len() + chain.len()), rows.into_iter().peekable());
    let add_row =
        |pieces: &mut Vec<Piece>, (_, source, row): (i64, usize, usize)| match pieces.last_mut() {
            Some((last_source, rows)) if *last_source == source && rows.end == row => rows.end += 1,
            _ => pieces.push((source, row..row + 1)),
        };
    for index in chain {
        let (mut start, mut times) = runs[index];
        while let Some(row) = rows.next_if(|row| row.0 < get_bounds(index).1) {
            let count = count_until(times, row.0);
            pieces.extend((count > 0).then_some((index, start..start + count)));
            (start, times) = (start + count, &times[count..]);
            add_row(&mut pieces, row);
        }
        pieces.push((index, start..start + times.len()));
    }
    rows.for_each(|row| add_row(&mut pieces, row));
    (pieces, true)
}

/// No time of `rows` is NULL.
pub(super) fn sort_by_time(rows: Batch, time_index: usize) -> Attempt<Batch> {
    let times = get_integers(&rows, time_index)?;
    Ok(if is_ascending(times) { rows } else { rows.take(&order_times(times)) })
}

/// As `is_sorted`, without an early exit, so that it is vectorized.
pub(crate) fn is_ascending(times: &[i64]) -> bool {
    let later_times = times.get(1..).unwrap_or_default();
    run_vectorized(
        #[inline(always)]
        || {
            times
                .iter()
                .zip(later_times)
                .fold(0, |flags, (time, next)| flags | -i64::from(time > next))
                == 0
        },
    )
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
