//! One call of a streaming window: a kernel and a delay.

use std::sync::Arc;

use cutwise_algebra::{
    AggregateFunction, FrameBound, FrameUnit, SortKey, WindowCall, WindowFunction,
};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::simd::{map_indexed, map_pairs};
use cutwise_types::{Batch, Column, ColumnData, Value};

use super::delay::Delay;
use super::frames::{FrameAggregate, FrameStart};
use super::ties::Peers;
use crate::aggregate::build_counts;
use crate::ordered::{Attempt, Interruption};
use crate::relation::take_indexes;

/// A greater offset is left to a sort, because every partition would have a ring of that length.
const MAX_OFFSET: u64 = 1 << 16;

/// A batch in time order, with all rows of its times.
pub(super) struct WindowRows<'a> {
    pub columns: &'a [ColumnId],
    /// `None` for padding.
    pub rows: Option<&'a Batch>,
    /// The index of a column whose delayed value is NULL exactly if its row is not to be output.
    pub marked_index: Option<usize>,
    /// `None` if the times are NULL.
    pub times: Option<&'a [i64]>,
    /// The partition of each row.
    pub keys: &'a [u32],
    pub key_count: usize,
    /// Each row's position in its partition, from one. Empty unless something reads it.
    pub row_numbers: &'a [i64],
    pub peers: Option<&'a Peers>,
}

impl WindowRows<'_> {
    /// An error abandons the attempt, because a sort may evaluate `expr` for fewer rows.
    pub fn evaluate(&self, expr: &Expr) -> Attempt<Arc<Column>> {
        match self.rows {
            Some(rows) => evaluate(expr, self.columns, rows).map_err(|_| Interruption::Abandoned),
            None => Ok(Arc::new(Column::nulls(self.keys.len()))),
        }
    }
}

pub(super) struct StreamingCall<'a> {
    call: &'a WindowCall,
    kernel: Kernel<'a>,
    /// The result of a row is that of the kernel this many rows later.
    offset: i64,
    delay: Option<Delay>,
    /// The default of `lag` or `lead`, and the delay of a flag that is NULL where it applies.
    default: Option<(&'a Expr, Option<Delay>)>,
}

enum Kernel<'a> {
    Value(&'a Expr),
    RowNumber,
    Rank,
    /// Has each partition's latest result.
    DenseRank(Vec<i64>),
    Aggregate {
        frames: Box<FrameAggregate<'a>>,
        includes_peers: bool,
    },
    /// A count that is a by-product of the sum in the call with this index.
    SharedCount {
        index: usize,
        includes_peers: bool,
    },
}

/// The results of a call, before defaults are filled in.
pub(super) struct Results {
    values: Arc<Column>,
    uses_default: Option<Vec<bool>>,
}

impl Results {
    pub fn take(&self, rows: &[u32]) -> Self {
        let uses_default = self.uses_default.as_ref().map(|flags| take_indexes(flags, rows));
        Self { values: Arc::new(self.values.take(rows)), uses_default }
    }
}

impl<'a> StreamingCall<'a> {
    /// `key` is the window's first sort key. Returns `None` if `call` reads unboundedly many later rows,
    /// or has no kernel.
    pub fn new(call: &'a WindowCall, key: &SortKey) -> Option<Self> {
        let direction = if key.is_descending { -1 } else { 1 };
        let orient =
            |offset: i64| (offset.unsigned_abs() <= MAX_OFFSET).then(|| direction * offset);
        let mut default = None;
        let (kernel, offset) = match &call.function {
            WindowFunction::Lag | WindowFunction::Lead => {
                let offset = call
                    .arguments
                    .get(1)
                    .map_or(Some(1), |offset| offset.as_literal()?.as_integer())?;
                default = call
                    .arguments
                    .get(2)
                    .filter(|default| default.as_literal() != Some(&Value::Null));
                let sign = if call.function == WindowFunction::Lag { -1 } else { 1 };
                (Kernel::Value(&call.arguments[0]), sign * orient(offset)?)
            }
            WindowFunction::RowNumber if direction > 0 => (Kernel::RowNumber, 0),
            WindowFunction::Rank if direction > 0 => (Kernel::Rank, 0),
            WindowFunction::DenseRank if direction > 0 => (Kernel::DenseRank(Vec::new()), 0),
            WindowFunction::Aggregate(aggregate) => {
                let frame = &call.frame;
                let (start, end) = if direction > 0 {
                    (&frame.start, &frame.end)
                } else {
                    (&frame.end, &frame.start)
                };
                let count_rows = |bound: &FrameBound| match (bound, frame.unit) {
                    (FrameBound::CurrentRow, _) => Some(0),
                    (&FrameBound::Offset(offset), FrameUnit::Rows) => orient(offset),
                    _ => None,
                };
                let end_time = find_time(end, key).filter(|_| find_time(start, key).is_some());
                let offset = if end_time.is_some() { 0 } else { count_rows(end)? };
                let start = match (start, frame.unit) {
                    (FrameBound::Unbounded, _) => FrameStart::Unbounded,
                    (_, FrameUnit::Rows) => {
                        FrameStart::EarlierRows(usize::try_from(offset - count_rows(start)?).ok()?)
                    }
                    _ => FrameStart::Time(find_time(start, key)?, end_time),
                };
                let frames = Box::new(FrameAggregate::new(aggregate, start)?);
                (
                    Kernel::Aggregate { frames, includes_peers: frame.unit != FrameUnit::Rows },
                    offset,
                )
            }
            _ => return None,
        };
        let default = default.filter(|_| offset != 0).map(|default| (default, None));
        Some(Self { call, kernel, offset, delay: None, default })
    }

    pub fn get_lookahead(&self) -> usize {
        self.offset.max(0) as usize
    }

    /// Makes the results those of the rows that are `lookahead` rows earlier.
    pub fn set_lookahead(&mut self, lookahead: usize) {
        let length = (lookahead as i64 - self.offset) as usize;
        if let (1, Kernel::Aggregate { frames, .. }) = (length, &mut self.kernel)
            && frames.try_delay_results()
        {
            return;
        }
        self.delay = (length > 0).then(|| Delay::new(length));
        if let Some((_, delay)) = &mut self.default {
            *delay = (length > 0).then(|| Delay::new(length));
        }
    }

    pub fn reads_row_numbers(&self) -> bool {
        matches!(self.kernel, Kernel::RowNumber | Kernel::Rank)
    }

    pub fn estimate_bytes(&self, key_count: usize) -> usize {
        let delays = self.delay.iter().chain(self.default.iter().flat_map(|(_, delay)| delay));
        delays.map(|delay| delay.estimate_bytes(key_count)).sum::<usize>()
            + match &self.kernel {
                Kernel::Aggregate { frames, .. } => frames.estimate_bytes(key_count),
                _ => size_of::<i64>() * key_count,
            }
    }

    /// `values` are the results of the kernel.
    fn delay_results(&mut self, values: Arc<Column>, inputs: &WindowRows<'_>) -> Results {
        let shift_values = |delay: &mut Option<Delay>, values: Arc<Column>| match delay {
            Some(delay) => Arc::new(delay.shift_values(inputs.keys, inputs.key_count, &values)),
            None => values,
        };
        let values = shift_values(&mut self.delay, values);
        let mut uses_default = None;
        if let Some((_, delay)) = &mut self.default {
            let flag = inputs.rows.map_or(Value::Null, |_| Value::Boolean(true));
            uses_default.clone_from(
                &shift_values(delay, Column::repeat(&flag, inputs.keys.len()).into()).nulls,
            );
        }
        Results { values, uses_default }
    }

    /// `rows` are those that `results` belong to.
    pub fn finish_results(
        &self,
        results: Results,
        columns: &[ColumnId],
        rows: &Batch,
    ) -> Attempt<Arc<Column>> {
        let Results { values, uses_default } = results;
        if let WindowFunction::Aggregate(aggregate) = &self.call.function
            && aggregate.function == AggregateFunction::Count
        {
            let counts = match Arc::unwrap_or_clone(values) {
                Column { data: ColumnData::Integer(counts), nulls: None } => counts,
                counts => counts.iter().map(|count| count.as_integer().unwrap_or(0)).collect(),
            };
            return Ok(Arc::new(build_counts(counts, &aggregate.data_type)));
        }
        let Some((default, _)) = &self.default else { return Ok(values) };
        if uses_default.is_none() && !default.can_fail() {
            return Ok(values);
        }
        let defaults =
            evaluate(default, columns, &rows.select_columns(&Vec::from_iter(0..columns.len())))?;
        let Some(uses_default) = uses_default else { return Ok(values) };
        let row_count = rows.row_count as u32;
        let sources =
            map_pairs(&Vec::from_iter(0..row_count), &uses_default, move |row, uses_default| {
                row + u32::from(uses_default) * row_count
            });
        Ok(Arc::new(Column::concatenate(&[values, defaults]).take(&sources)))
    }
}

/// Returns the time at `bound`, if that is of the type of `key`.
fn find_time<'a>(bound: &'a FrameBound, key: &SortKey) -> Option<&'a Expr> {
    let FrameBound::KeyValue(time) = bound else { return None };
    (time.get_type() == key.expr.get_type()).then_some(time)
}

/// Makes each count use the state of a sum that has the same values and frame, as in an average.
pub(super) fn share_counts<'a>(calls: &mut [StreamingCall<'a>]) {
    for count_index in 0..calls.len() {
        let Kernel::Aggregate { frames: ref count, includes_peers } = calls[count_index].kernel
        else {
            continue;
        };
        let has_counts = |call: &StreamingCall<'a>| matches!(&call.kernel, Kernel::Aggregate { frames, .. } if frames.has_counts_of(count));
        if let Some(index) = calls.iter().position(has_counts) {
            calls[count_index].kernel = Kernel::SharedCount { index, includes_peers };
        }
    }
}

pub(super) fn compute_results(
    calls: &mut [StreamingCall<'_>],
    inputs: &WindowRows<'_>,
) -> Attempt<Vec<Results>> {
    let values = calls.iter_mut().map(|call| call.kernel.compute_values(inputs));
    let mut values = values.collect::<Attempt<Vec<_>>>()?;
    for (call, values) in calls.iter().zip(&mut values) {
        if let Kernel::SharedCount { index, includes_peers } = call.kernel
            && let Kernel::Aggregate { frames, .. } = &calls[index].kernel
        {
            let counts = ColumnData::Integer(frames.value_counts.clone()).into();
            *values = select_last_peers(counts, inputs.peers.filter(|_| includes_peers));
        }
    }
    Ok(calls
        .iter_mut()
        .zip(values)
        .map(|(call, values)| call.delay_results(values, inputs))
        .collect())
}

fn select_last_peers(values: Column, peers: Option<&Peers>) -> Arc<Column> {
    Arc::new(peers.map(|peers| values.take(&peers.last_rows)).unwrap_or(values))
}

impl Kernel<'_> {
    /// The values of a shared count are left to [`compute_results`].
    fn compute_values(&mut self, inputs: &WindowRows<'_>) -> Attempt<Arc<Column>> {
        let ranks = match (self, inputs.peers) {
            (Self::Value(expr), _) => return inputs.evaluate(expr),
            (Self::Aggregate { frames, includes_peers }, peers) => {
                let peers = peers.filter(|_| *includes_peers);
                return Ok(select_last_peers(frames.add_rows(inputs)?, peers));
            }
            (Self::SharedCount { .. }, _) => Vec::new(),
            (Self::RowNumber, _) | (Self::Rank, None) => inputs.row_numbers.to_vec(),
            (Self::Rank, Some(peers)) => take_indexes(inputs.row_numbers, &peers.first_rows),
            (Self::DenseRank(ranks), peers) => {
                ranks.resize(inputs.key_count, 0);
                map_indexed(inputs.keys, move |row, key| {
                    ranks[key] +=
                        i64::from(peers.is_none_or(|peers| peers.first_rows[row] as usize == row));
                    ranks[key]
                })
            }
        };
        Ok(Arc::new(ColumnData::Integer(ranks).into()))
    }
}
