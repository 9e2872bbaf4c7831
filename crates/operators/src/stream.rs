//! How rows pass between operators: a producer pushes chunks into its consumer's sink.

use std::ops::ControlFlow;

use cutwise_algebra::Plan;
use cutwise_expression::{ColumnId, Expr, split_failed_batch};
use cutwise_segment::BLOCK_ROW_COUNT;
use cutwise_types::{Batch, Result};

use crate::execute::{compute_operator, list_inputs, stream_operator};
use crate::relation::evaluate_all;
use crate::runtime_filter::RuntimeFilter;
use crate::{LocalContext, MemoryBudget, Relation, Reservation};

/// The rows of a chunk. A few columns of this length stay in the processor's L2 cache.
pub(crate) const CHUNK_ROW_COUNT: usize = BLOCK_ROW_COUNT;

/// `Break` means that the consumer needs no more rows.
pub(crate) type Flow = ControlFlow<()>;
/// Receives nonempty chunks.
pub(crate) type Sink<'a> = dyn FnMut(Batch) -> Result<Flow> + 'a;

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
}

impl Input<'_> {
    pub fn get_column_ids(self) -> Vec<ColumnId> {
        match self {
            Self::Plan(plan) => plan.get_column_ids(),
            Self::Computed(relation) => relation.get_column_ids(),
        }
    }

    /// Pushes the rows into `sink`. Rows that fail one of `filters` may be left out.
    pub fn stream(
        self,
        context: &LocalContext,
        filters: &[RuntimeFilter],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        match self {
            Self::Plan(plan) => stream_operator(plan, &list_inputs(plan), context, filters, sink),
            Self::Computed(relation) => emit_chunks(&relation.batch, context, sink),
        }
    }

    /// Materializes the rows. Rows that fail one of `filters` may be left out.
    pub fn compute(self, context: &LocalContext, filters: &[RuntimeFilter]) -> Result<Batch> {
        match self {
            Self::Plan(plan) => compute_operator(plan, &list_inputs(plan), context, filters),
            Self::Computed(relation) => Ok(relation.batch.clone()),
        }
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

/// Buffers rows within the memory budget.
pub(crate) struct Collector {
    column_count: usize,
    chunks: Vec<Batch>,
    row_count: usize,
    memory: MemoryBudget,
    reservation: Reservation,
}

impl Collector {
    pub fn new(column_count: usize, context: &LocalContext) -> Self {
        let memory = context.resources.memory.clone();
        let reservation = memory.create_reservation();
        Self { column_count, chunks: Vec::new(), row_count: 0, memory, reservation }
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn add_rows(&mut self, chunk: Batch) -> Result<()> {
        const COLUMN_OVERHEAD_BYTES: usize = 128;
        if !chunk.is_empty() {
            // The chunks and their concatenation exist at the same time. Charging rows without
            // columns too keeps every materialized row count below 2^32.
            let data_bytes = 2 * chunk.estimate_bytes().max(chunk.row_count);
            self.reservation.grow(data_bytes + COLUMN_OVERHEAD_BYTES * (self.column_count + 1))?;
            self.row_count += chunk.row_count;
            self.chunks.push(chunk);
        }
        Ok(())
    }

    /// Empties the buffer, and returns its rows with the reservation that covers them.
    pub fn take_rows(&mut self) -> Result<(Batch, Reservation)> {
        let rows = Batch::concatenate(self.column_count, &std::mem::take(&mut self.chunks));
        self.row_count = 0;
        let mut reservation =
            std::mem::replace(&mut self.reservation, self.memory.create_reservation());
        reservation.resize(rows.estimate_bytes())?;
        Ok((rows, reservation))
    }
}
