//! Keeps the time order through a shift by months.
//!
//! Such a shift keeps the order of days, but moves the last days of a long month to one day of a shorter
//! month. A result is therefore never a whole day before an earlier one.

use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{Batch, DataType, MICROSECONDS_PER_DAY};

use super::{Attempt, BoxedCursor, Cursor, RunMerger, find_time_column, get_times};
use crate::LocalContext;

/// Returns the column of which `expr` shifts a nondecreasing function by a constant interval.
pub(super) fn find_shifted_column(expr: &Expr) -> Option<ColumnId> {
    let (Function::Add | Function::Subtract, [time, shift]) = expr.as_call()? else { return None };
    shift.as_literal()?.as_interval()?;
    find_time_column(time).filter(|_| *expr.get_type() == DataType::Timestamp)
}

/// Sorts rows whose column `time_index` is such a shift of their order.
pub(super) fn restore_order<'a>(
    input: BoxedCursor<'a>,
    time_index: usize,
    context: &'a LocalContext,
) -> BoxedCursor<'a> {
    let merger = RunMerger::new(time_index, true, context);
    Box::new(ShiftedRows { input: Some(input), time_index, merger })
}

struct ShiftedRows<'a> {
    /// `None` once it has ended.
    input: Option<BoxedCursor<'a>>,
    time_index: usize,
    merger: RunMerger<'a>,
}

impl Cursor for ShiftedRows<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        loop {
            let rows = self.merger.take_released_rows();
            let Some(input) = self.input.as_mut().filter(|_| rows.is_none()) else {
                return Ok(rows);
            };
            let Some(rows) = input.read_rows()? else {
                self.input = None;
                self.merger.release_all()?;
                continue;
            };
            let last_time =
                get_times(&rows.columns[self.time_index])?.and_then(<[i64]>::last).copied();
            self.merger.add_rows(rows, false)?;
            let last_time = last_time.unwrap_or(i64::MAX);
            self.merger.release_until(last_time.saturating_sub(MICROSECONDS_PER_DAY))?;
        }
    }
}
