//! Operators that read their input in time order, and keep state only for the open times.
//!
//! A [`Source`] tells that the rows of a plan can be produced cheaply in the order of a column, and
//! opens a [`Cursor`] on them. Order is no property of the plan: each node decides from its own zone
//! maps. A time is any integer, date or timestamp.
//!
//! An ordered operator is an attempt. It is abandoned if its state outgrows memory, or if it meets a
//! value that its kernels lack. The general operator then runs, and [`skip_emitted_rows`] removes what
//! the attempt has already output.

mod aggregate;
mod distinct_count;
mod encoded_key;
mod merge;
mod months;
mod repeats;
mod source;
mod splice;
mod streaming;
mod text_interner;
mod time_groups;
mod unique_groups;

pub(crate) use aggregate::{
    aggregate_in_order, estimate_bucket_count, find_aggregate_source, has_nearly_unique_groups,
};
pub(crate) use cutwise_algebra::find_time_column;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, Error, Result};
pub(crate) use encoded_key::{EncodedKey, KeyIndexes};
pub(crate) use merge::{RunMerger, count_until, is_ascending};
pub(crate) use repeats::RepeatFinder;
pub(crate) use source::{
    OrderSummary, ReadOptions, Source, collect_state, encode_rows, is_repeatable, map_rows,
    open_rows, project_rows,
};
pub(crate) use splice::remove_rows;
pub use streaming::{estimate_streamed_row_count, streams_in_time_order};
pub(crate) use text_interner::TextInterner;
pub(crate) use time_groups::TimeGroups;

use crate::stream::{Flow, Sink, emit_batch};
use crate::{LocalContext, Reservation};

pub(crate) enum Interruption {
    Failed(Error),
    Abandoned,
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub(crate) type Attempt<T> = Result<T, Interruption>;

/// Abandons the attempt unless `condition` holds.
pub(crate) fn require(condition: bool) -> Attempt<()> {
    if condition { Ok(()) } else { Err(Interruption::Abandoned) }
}

/// Returns nonempty batches whose times never decrease. Those with NULL times come last, and have no
/// other time.
pub(crate) trait Cursor {
    fn read_rows(&mut self) -> Attempt<Option<Batch>>;
}

pub(crate) type BoxedCursor<'a> = Box<dyn Cursor + 'a>;

pub(crate) enum Outcome {
    Finished(Flow),
    /// Exactly the rows up to this time were output, and none with a NULL time.
    Abandoned(Option<i64>),
}

impl Outcome {
    pub const DECLINED: Self = Self::Abandoned(None);

    /// Calls `run`, which keeps the time of [`Self::Abandoned`] up to date.
    pub fn from_attempt(run: impl FnOnce(&mut Option<i64>) -> Attempt<Flow>) -> Result<Self> {
        let mut emitted_time = None;
        match run(&mut emitted_time) {
            Ok(flow) => Ok(Self::Finished(flow)),
            Err(Interruption::Abandoned) => Ok(Self::Abandoned(emitted_time)),
            Err(Interruption::Failed(error)) => Err(error),
        }
    }
}

/// Pushes those `rows` into `sink` whose column `time_index` is NULL or after `emitted_time`.
pub(crate) fn skip_emitted_rows(
    rows: Batch,
    time_index: usize,
    emitted_time: i64,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let times = &rows.columns[time_index];
    let is_later = match (&times.data, &times.nulls) {
        (ColumnData::Integer(times), None) => map_slice(times, move |time| time > emitted_time),
        _ => Vec::from_iter(
            times.iter().map(|time| time.as_integer().is_none_or(|time| time > emitted_time)),
        ),
    };
    emit_batch(rows.filter(&is_later), sink)
}

/// Returns the times of a cursor's batch, or `None` if they are NULL.
pub(crate) fn get_times(column: &Column) -> Attempt<Option<&[i64]>> {
    match (&column.data, column.count_nulls()) {
        (ColumnData::Integer(times), 0) => Ok(Some(times)),
        (_, null_count) => require(null_count == column.len()).map(|()| None),
    }
}

/// The memory of an ordered operator's state, which is limited as a hash table's is.
pub(crate) struct StateMemory<'a> {
    context: &'a LocalContext,
    reservation: Reservation,
}

impl<'a> StateMemory<'a> {
    pub fn new(context: &'a LocalContext) -> Self {
        Self { context, reservation: context.resources.memory.create_reservation() }
    }

    pub fn into_reservation(self) -> Reservation {
        self.reservation
    }

    /// The second half of the reservation covers copies and the growth of vectors.
    pub fn reserve_state(&mut self, row_count: usize, byte_count: usize) -> Attempt<()> {
        require(row_count <= self.context.resources.limits.ordered_state_row_count)?;
        require(
            2 * byte_count <= self.reservation.get_byte_count()
                || self.context.try_resize_table(&mut self.reservation, 5 * byte_count / 2),
        )
    }
}
