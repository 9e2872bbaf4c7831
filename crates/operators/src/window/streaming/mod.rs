//! Evaluates a window in one pass over rows in time order, with each partition's state in an array.
//!
//! Every call is a *kernel*, which reads only the current and earlier rows of the partition, followed
//! by a *delay* of some rows. `lag` is the delay of its argument. If a call reads up to `n` following
//! rows, all columns and results are delayed by up to `n` more, and `n` rounds of padding rows at the
//! end push the last rows out. A descending order is evaluated backwards: `lag` becomes `lead`.

mod call;
mod delay;
mod frames;
mod minima;
mod sums;
mod ties;

use std::sync::Arc;

use call::{StreamingCall, WindowRows, compute_results, share_counts};
use cutwise_algebra::{Plan, Window, WindowCall, WindowFunction, has_distinguishable_equal_values};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::simd::{map_indexed, map_slice, test_any};
use cutwise_types::{Batch, Column, Result, find_set_indexes};
use delay::Delay;
use ties::TieBreaker;

use super::selection::{Selection, reads_column};
use crate::LocalContext;
use crate::aggregate::mask_failing_rows;
use crate::ordered::{
    Attempt, Cursor, EncodedKey, KeyIndexes, Outcome, ReadOptions, Source, StateMemory, TimeGroups,
    get_times, skip_emitted_rows,
};
use crate::relation::evaluate_all;
use crate::stream::{Flow, Input, Sink};

/// Evaluates `window` in time order as far as possible.
pub(super) fn stream_in_order(
    window: &Window,
    input: Input<'_>,
    selection: Option<&Selection>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Outcome> {
    let find_source = |time| Source::find_large(input, time, context);
    let Some((source, calls)) = plan_calls(window, find_source) else {
        return Ok(Outcome::DECLINED);
    };
    Outcome::from_attempt(|emitted_time| {
        let mut cursor = StreamingWindow::open(window, source, calls, context)?;
        selection.into_iter().for_each(|selection| cursor.set_selection(selection.clone()));
        while let Some(rows) = cursor.read_rows()? {
            *emitted_time = cursor.last_time;
            if sink(rows)?.is_break() {
                return Ok(Flow::Break(()));
            }
        }
        Ok(Flow::Continue(()))
    })
}

/// Outputs the rows that [`stream_in_order`] has not, by `evaluate_sorted`.
pub(super) fn resume_window(
    window: &Window,
    emitted_time: i64,
    sink: &mut Sink<'_>,
    evaluate_sorted: impl FnOnce(&Window, &mut Sink<'_>) -> Result<Flow>,
) -> Result<Flow> {
    let delay = count_delayed_rows(window);
    // A row was output when the row that is `delay` rows later had arrived.
    let key = &window.order_by[0];
    let arrival = WindowCall {
        arguments: vec![key.expr.clone(), Expr::bigint(delay as i64)],
        data_type: key.expr.get_type().clone(),
        ..WindowCall::rank_rows(if key.is_descending {
            WindowFunction::Lag
        } else {
            WindowFunction::Lead
        })
    };
    let mut window = window.clone();
    window.calls.push((ColumnId(u32::MAX), arrival));
    evaluate_sorted(&window, &mut |rows| {
        let index = rows.columns.len() - 1;
        skip_emitted_rows(rows, index, emitted_time, &mut |mut rows| {
            rows.columns.truncate(index);
            sink(rows)
        })
    })
}

/// The most following rows that a call reads, if `window` is evaluated in time order.
pub(super) fn count_delayed_rows(window: &Window) -> usize {
    let calls = window
        .calls
        .iter()
        .filter_map(|(_, call)| StreamingCall::new(call, window.order_by.first()?));
    calls.map(|call| call.get_lookahead()).max().unwrap_or(0)
}

pub(super) fn can_stream(window: &Window, context: &LocalContext) -> bool {
    plan_calls(window, |time| Source::find_large(Input::Plan(&window.input), time, context))
        .is_some()
}

/// Returns `None` unless the output of `window` is in the order of `time`.
pub(crate) fn find_window_source<'a>(
    window: &'a Window,
    time: ColumnId,
    context: &'a LocalContext,
) -> Option<Source<'a>> {
    let find_source = |key| Source::find(&window.input, time, context).filter(|_| key == time);
    let (source, calls) = plan_calls(window, find_source)?;
    calls.iter().all(|call| call.get_lookahead() == 0).then(|| {
        Source::new(source.time_index, source.summary.clone(), move |_| {
            Ok(Box::new(StreamingWindow::open(window, source, calls, context)?))
        })
    })
}

fn plan_calls<'a>(
    window: &'a Window,
    find_source: impl FnOnce(ColumnId) -> Option<Source<'a>>,
) -> Option<(Source<'a>, Vec<StreamingCall<'a>>)> {
    let key = window.order_by.first()?;
    let calls = window.calls.iter().map(|(_, call)| StreamingCall::new(call, key));
    let calls = calls.collect::<Option<_>>()?;
    let source = find_source(key.expr.as_column()?)?;
    let has_nulls_last = key.nulls_first == key.is_descending;
    (has_nulls_last || !source.summary.may_have_nulls).then_some((source, calls))
}

struct StreamingWindow<'a> {
    window: &'a Window,
    columns: Vec<ColumnId>,
    time_index: usize,
    input: TimeGroups<'a>,
    /// The partition key that has ids until the output.
    encoded_key: Option<EncodedKey>,
    selection: Option<Selection>,
    /// Whether a delayed time is NULL exactly if its row is not to be output.
    marks_due_rows: bool,
    /// The input columns that nothing reads after the delay. Their output is arbitrary.
    unread_columns: Vec<usize>,
    /// The conjuncts of the selection that are evaluated before the delay. They make a time NULL.
    input_predicate: Option<Expr>,
    partitions: KeyIndexes,
    ties: TieBreaker<'a>,
    /// The rows of each partition so far, if anything reads them.
    row_counts: Option<Vec<i64>>,
    calls: Vec<StreamingCall<'a>>,
    /// The most following rows that a call reads.
    lookahead: usize,
    /// One for each input column, unless `lookahead` is zero. A partition's key is constant, and has
    /// none. Neither has a column that nothing reads.
    column_delays: Vec<Option<Delay>>,
    /// The rounds of padding that are still due, once the input has ended.
    padding_count: Option<usize>,
    last_time: Option<i64>,
    memory: StateMemory<'a>,
}

impl<'a> StreamingWindow<'a> {
    fn open(
        window: &'a Window,
        source: Source<'a>,
        mut calls: Vec<StreamingCall<'a>>,
        context: &'a LocalContext,
    ) -> Attempt<Self> {
        let lookahead = calls.iter().map(StreamingCall::get_lookahead).max().unwrap_or(0);
        calls.iter_mut().for_each(|call| call.set_lookahead(lookahead));
        share_counts(&mut calls);
        let (columns, time_index) = (window.input.get_column_ids(), source.time_index);
        let fields = window.input.get_fields().into_iter().filter(|_| lookahead > 0);
        let column_delays = Vec::from_iter(fields.map(|field| {
            let is_constant = window.partition_by.contains(&field.to_expr())
                && !has_distinguishable_equal_values(&field.data_type);
            (!is_constant).then(|| Delay::new(lookahead))
        }));
        let marks_due_rows = !source.summary.may_have_nulls
            && column_delays.get(time_index).is_some_and(Option::is_some);
        let operator = Plan::Window(Box::new(window.clone()));
        let exprs = operator.list_expressions();
        let encoded_key = (window.partition_by.iter())
            .find_map(|key| EncodedKey::new(key, &exprs, &window.input, &source, context));
        let options = ReadOptions {
            filters: Vec::new(),
            key: encoded_key.clone(),
            prefers_whole_times: true,
        };
        Ok(Self {
            window,
            time_index,
            input: TimeGroups::new(source.open_with_options(options)?, time_index, context),
            partitions: KeyIndexes::new(window.partition_by.len(), encoded_key.as_ref()),
            encoded_key,
            ties: TieBreaker::new(window),
            row_counts: (lookahead > 0 && !marks_due_rows
                || calls.iter().any(StreamingCall::reads_row_numbers))
            .then(Vec::new),
            calls,
            lookahead,
            column_delays,
            selection: None,
            marks_due_rows,
            input_predicate: None,
            unread_columns: Vec::new(),
            columns,
            padding_count: None,
            last_time: None,
            memory: StateMemory::new(context),
        })
    }

    fn set_selection(&mut self, mut selection: Selection) {
        if self.marks_due_rows {
            let mut columns = self.columns.clone();
            self.encoded_key.iter().for_each(|key| _ = columns.remove(key.index));
            self.input_predicate = selection.take_conjuncts(&columns);
            let defaults = Vec::from_iter(
                self.window.calls.iter().filter_map(|(_, call)| call.arguments.get(2)),
            );
            for (index, delay) in self.column_delays.iter_mut().enumerate() {
                let is_read = index == self.time_index
                    || selection.reads_column(index)
                    || defaults.iter().any(|default| reads_column(default, self.columns[index]));
                self.unread_columns.extend(delay.take_if(|_| !is_read).map(|_| index));
            }
        }
        self.selection = Some(selection);
    }

    fn add_rows(&mut self, mut rows: Batch) -> Attempt<Batch> {
        let keys = self.partitions.insert_keys(&evaluate_all(
            &self.window.partition_by,
            &self.columns,
            &rows,
        )?);
        let key_count = self.partitions.key_count();
        let call_bytes = self.calls.iter().map(|call| call.estimate_bytes(key_count));
        let column_bytes =
            self.column_delays.iter().flatten().map(|delay| delay.estimate_bytes(key_count));
        let key_bytes = self.partitions.estimate_bytes() + 3 * size_of::<i64>() * key_count;
        self.memory
            .reserve_state(key_count, key_bytes + call_bytes.chain(column_bytes).sum::<usize>())?;
        let time_column = rows.columns[self.time_index].clone();
        let times = get_times(&time_column)?;
        let peers = self.ties.order_ties(&mut rows, &keys, key_count, times)?;
        self.last_time = times.and_then(<[i64]>::last).copied();
        let row_numbers = self.number_rows(&keys);
        let inputs = WindowRows {
            columns: &self.columns,
            rows: Some(&rows),
            marked_index: self.marks_due_rows.then_some(self.time_index),
            times,
            keys: &keys,
            key_count,
            row_numbers: &row_numbers,
            peers: peers.as_ref(),
        };
        let mut output = rows.clone();
        if let Some(predicate) = &self.input_predicate {
            let nulls = mask_failing_rows(predicate, &self.columns, &rows, None)?;
            output.columns[self.time_index] =
                Arc::new(Column::new(time_column.data.clone(), Some(nulls)));
        }
        compute_output(
            output,
            &mut self.calls,
            &mut self.column_delays,
            &self.unread_columns,
            self.lookahead,
            &inputs,
        )
    }

    /// Adds a row without values to each partition.
    fn add_padding(&mut self) -> Attempt<Batch> {
        let keys = Vec::from_iter(0..self.partitions.key_count() as u32);
        let row_numbers = self.number_rows(&keys);
        let inputs = WindowRows {
            columns: &self.columns,
            rows: None,
            marked_index: self.marks_due_rows.then_some(self.time_index),
            times: None,
            keys: &keys,
            key_count: keys.len(),
            row_numbers: &row_numbers,
            peers: None,
        };
        let mut padding = Batch::empty(self.columns.len()).take_or_null(&keys);
        for (key, values) in
            self.window.partition_by.iter().zip(self.partitions.build_keys().columns)
        {
            let index = self.columns.iter().position(|&id| key.as_column() == Some(id));
            if let Some(index) = index.filter(|&index| self.column_delays[index].is_none()) {
                padding.columns[index] = values;
            }
        }
        compute_output(
            padding,
            &mut self.calls,
            &mut self.column_delays,
            &self.unread_columns,
            self.lookahead,
            &inputs,
        )
    }

    fn number_rows(&mut self, keys: &[u32]) -> Vec<i64> {
        let Some(counts) = &mut self.row_counts else { return Vec::new() };
        counts.resize(self.partitions.key_count(), 0);
        let counts = counts.as_mut_slice();
        map_indexed(keys, move |_, key| {
            counts[key] += 1;
            counts[key]
        })
    }
}

/// Delays `output`, the rows of `inputs` or their padding, and appends the results.
fn compute_output(
    mut output: Batch,
    calls: &mut [StreamingCall<'_>],
    column_delays: &mut [Option<Delay>],
    unread_columns: &[usize],
    lookahead: usize,
    inputs: &WindowRows<'_>,
) -> Attempt<Batch> {
    for (column, delay) in output.columns.iter_mut().zip(column_delays) {
        if let Some(delay) = delay {
            *column = Arc::new(delay.shift_values(inputs.keys, inputs.key_count, column));
        }
    }
    let mut results = compute_results(calls, inputs)?;
    let first_number = lookahead as i64 + 1;
    let is_due = match inputs.marked_index.map(|index| &output.columns[index].nulls) {
        Some(nulls) => map_slice(nulls.as_deref().unwrap_or_default(), |is_null| !is_null),
        None => map_slice(inputs.row_numbers, move |number| number >= first_number),
    };
    if test_any(&is_due, |is_due| !is_due) {
        let rows = find_set_indexes(&is_due);
        let read_columns = Vec::from_iter(
            (0..output.columns.len()).filter(|index| !unread_columns.contains(index)),
        );
        output = output.select_columns(&read_columns).take(&rows);
        unread_columns
            .iter()
            .for_each(|&index| output.columns.insert(index, output.columns[0].clone()));
        results = results.iter().map(|results| results.take(&rows)).collect();
    }
    for (call, results) in calls.iter().zip(results) {
        let column = call.finish_results(results, inputs.columns, &output)?;
        output.columns.push(column);
    }
    Ok(output)
}

impl Cursor for StreamingWindow<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        loop {
            let output = match self.padding_count {
                Some(0) => return Ok(None),
                Some(count) => {
                    self.padding_count = Some(count - 1);
                    self.add_padding()?
                }
                None => match self.input.read_rows()? {
                    Some(rows) => self.add_rows(rows)?,
                    None => {
                        self.padding_count = Some(self.lookahead);
                        continue;
                    }
                },
            };
            let output = match (&self.selection, self.encoded_key.as_ref()) {
                _ if output.is_empty() => continue,
                (Some(selection), key) => selection.apply(output, key)?,
                (None, key) => key.into_iter().fold(output, |rows, key| key.restore_keys(rows)),
            };
            if !output.is_empty() {
                return Ok(Some(output));
            }
        }
    }
}
