//! How rows pass between operators: a producer pushes chunks into its consumer's sink.

use std::ops::{ControlFlow, Range};

use cutwise_algebra::{Plan, Ranking};
use cutwise_expression::{ColumnId, Expr, split_failed_batch};
use cutwise_segment::BLOCK_ROW_COUNT;
use cutwise_types::{Batch, Result};

use crate::execute::{list_inputs, stream_batches};
use crate::join::stream_nearest;
use crate::relation::evaluate_all;
use crate::runtime_filter::RuntimeFilter;
use crate::spill::RowStore;
use crate::{LocalContext, Relation};

/// The rows of a chunk. A few columns of this length stay in the processor's L2 cache.
pub(crate) const CHUNK_ROW_COUNT: usize = BLOCK_ROW_COUNT;

/// An operator that needs no shorter chunks accepts this many rows, because cutting a batch copies it.
pub(crate) const LONG_CHUNK_ROW_COUNT: usize = 4 * CHUNK_ROW_COUNT;

/// `Break` means that the consumer needs no more rows.
pub(crate) type Flow = ControlFlow<()>;
/// Receives nonempty chunks.
pub(crate) type Sink<'a> = dyn FnMut(Batch) -> Result<Flow> + 'a;

/// Pushes rows into a sink.
pub(crate) trait Producer: FnOnce(&mut Sink<'_>) -> Result<Flow> {}

impl<F: FnOnce(&mut Sink<'_>) -> Result<Flow>> Producer for F {}

/// Returns from the enclosing function if a `Result<Flow>` is an error or `Break`.
macro_rules! try_continue {
    ($result:expr) => {
        if $result?.is_break() {
            return Ok($crate::stream::Flow::Break(()));
        }
    };
}
pub(crate) use try_continue;

/// The input of an operator.
#[derive(Clone, Copy)]
pub(crate) enum Input<'a> {
    Plan(&'a Plan),
    Computed(&'a Relation),
    /// See [`crate::join::select_nearest`].
    Nearest(&'a Plan, &'a Ranking),
    Partition {
        columns: &'a [ColumnId],
        store: &'a RowStore<'a>,
        index: usize,
    },
}

impl Input<'_> {
    pub fn get_column_ids(self) -> Vec<ColumnId> {
        match self {
            Self::Plan(plan) | Self::Nearest(plan, _) => plan.get_column_ids(),
            Self::Computed(relation) => relation.get_column_ids(),
            Self::Partition { columns, .. } => columns.to_vec(),
        }
    }

    /// Pushes the rows into `sink`. Rows that fail one of `filters` may be left out.
    pub fn stream(
        self,
        context: &LocalContext,
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        self.stream_batches(context, filters, &mut |rows| match rows.row_count {
            ..=CHUNK_ROW_COUNT => sink(rows),
            _ => emit_chunks(&rows, context, sink),
        })
    }

    /// As [`Self::stream`], through [`emit_long_chunks`].
    pub fn stream_long_chunks(
        self,
        context: &LocalContext,
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        self.stream_batches(context, filters, &mut |rows| emit_long_chunks(rows, context, sink))
    }

    /// As [`Self::stream`], but does not cut materialized rows into chunks.
    pub fn stream_batches(
        self,
        context: &LocalContext,
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        match self {
            Self::Plan(plan) => stream_batches(plan, &list_inputs(plan), context, filters, sink),
            Self::Nearest(plan, ranking) => stream_nearest(plan, ranking, context, filters, sink),
            Self::Computed(relation) => emit_batch(relation.batch.clone(), sink),
            Self::Partition { store, index, .. } => store.stream_partition(index, sink),
        }
    }
}

pub(crate) fn emit_batch(batch: Batch, sink: &mut Sink<'_>) -> Result<Flow> {
    if batch.is_empty() { Ok(Flow::Continue(())) } else { sink(batch) }
}

/// Does not cut a `batch` of a few chunks, such as all rows of one time, because that copies it.
pub(crate) fn emit_long_chunks(
    batch: Batch,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    if batch.row_count <= LONG_CHUNK_ROW_COUNT {
        emit_batch(batch, sink)
    } else {
        emit_chunks(&batch, context, sink)
    }
}

pub(crate) fn emit_chunks(
    batch: &Batch,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    for start in (0..batch.row_count).step_by(CHUNK_ROW_COUNT) {
        context.check_cancellation()?;
        try_continue!(sink(batch.slice(start..batch.row_count.min(start + CHUNK_ROW_COUNT))));
    }
    Ok(Flow::Continue(()))
}

/// Passes `chunk` and the values of `outputs` to `consume`, in slices if the values are very large.
pub(crate) fn evaluate_in_slices(
    outputs: &[(ColumnId, Expr)],
    columns: &[ColumnId],
    chunk: &Batch,
    context: &LocalContext,
    consume: &mut dyn FnMut(&Batch, Batch) -> Result<Flow>,
) -> Result<Flow> {
    let slices = match evaluate_all(outputs.iter().map(|(_, expr)| expr), columns, chunk) {
        Ok(values) => return consume(chunk, values),
        Err(error) => split_failed_batch(error, chunk.row_count)?,
    };
    for rows in slices {
        context.check_cancellation()?;
        try_continue!(evaluate_in_slices(outputs, columns, &chunk.slice(rows), context, consume));
    }
    Ok(Flow::Continue(()))
}

/// Pushes the `rows` of `producer` into `sink`, and stops `producer` after the last of them.
pub(crate) fn slice_stream(
    mut rows: Range<usize>,
    sink: &mut Sink<'_>,
    producer: impl Producer,
) -> Result<Flow> {
    // Reaching the limit does not stop the other producers of `sink`.
    let mut flow = Flow::Continue(());
    if !rows.is_empty() {
        let _ = producer(&mut |chunk| {
            let row_count = chunk.row_count;
            if rows.start < row_count {
                flow = sink(chunk.slice(rows.start..rows.end.min(row_count)))?;
            }
            rows = rows.start.saturating_sub(row_count)..rows.end.saturating_sub(row_count);
            Ok(if rows.is_empty() { Flow::Break(()) } else { flow })
        })?;
    }
    Ok(flow)
}
