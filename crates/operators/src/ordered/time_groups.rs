//! Regroups the batches of a cursor so that all rows of one time are in one batch.

use cutwise_types::Batch;

use super::{Attempt, BoxedCursor, Cursor, StateMemory, get_times};
use crate::LocalContext;

pub(crate) struct TimeGroups<'a> {
    input: BoxedCursor<'a>,
    time_index: usize,
    /// The rows that follow the last result.
    next_rows: Option<Batch>,
    memory: StateMemory<'a>,
}

impl<'a> TimeGroups<'a> {
    pub fn new(input: BoxedCursor<'a>, time_index: usize, context: &'a LocalContext) -> Self {
        Self { input, time_index, next_rows: None, memory: StateMemory::new(context) }
    }
}

impl Cursor for TimeGroups<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        let first =
            self.next_rows.take().map_or_else(|| self.input.read_rows(), |rows| Ok(Some(rows)));
        let Some(first) = first? else { return Ok(None) };
        let last_time =
            get_times(&first.columns[self.time_index])?.and_then(<[i64]>::last).copied();
        let (column_count, mut pieces) = (first.columns.len(), vec![first]);
        let (mut row_count, mut byte_count) = (0, 0);
        while let Some(rows) = self.input.read_rows()? {
            let tied_count = match (get_times(&rows.columns[self.time_index])?, last_time) {
                (Some(times), _) => times.partition_point(|&time| Some(time) <= last_time),
                (None, Some(_)) => 0,
                (None, None) => rows.row_count,
            };
            if tied_count < rows.row_count {
                pieces.push(rows.slice(0..tied_count));
                self.next_rows = Some(rows.slice(tied_count..rows.row_count));
                break;
            }
            (row_count, byte_count) =
                (row_count + rows.row_count, byte_count + rows.estimate_bytes());
            self.memory.reserve_state(row_count, byte_count)?;
            pieces.push(rows);
        }
        Ok(Some(Batch::concatenate(column_count, &pieces)))
    }
}
