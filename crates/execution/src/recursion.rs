//! Recursive queries whose base or step crosses nodes.

use cutwise_algebra::Recursive;
use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_operators::{Relation, RowSet};
use cutwise_types::Batch;

use crate::interpreter::{Interpreter, Scope};

impl Interpreter<'_> {
    /// Applies the step until no rank has new rows. If `is_step_collective`, the ranks agree on
    /// that only after iterations 4, 8, 16, ...: an iteration waits for a few neighbours, but an
    /// agreement waits for the whole tree, and iterations without rows change nothing.
    pub async fn iterate_to_fixpoint(
        &self,
        recursive: &Recursive,
        mut rows: Batch,
        mut scope: Scope,
        is_step_collective: bool,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let (column_count, memory) = (recursive.fields.len(), &self.rank.local.resources.memory);
        let mut seen_rows = recursive.is_distinct.then(|| RowSet::new(column_count, memory));
        let mut reservation = memory.create_reservation();
        let mut outputs = Vec::new();
        for iteration in 0usize.. {
            if let Some(seen_rows) = &mut seen_rows {
                rows = seen_rows.insert_rows(&rows)?;
            }
            let has_rows = if !is_step_collective {
                !rows.is_empty()
            } else if iteration >= 4 && iteration.is_power_of_two() {
                communicator
                    .all_reduce(self.central_tree, !rows.is_empty(), |any, other| *any |= other)
                    .await?
            } else {
                true
            };
            if !has_rows {
                break;
            }
            reservation.grow(rows.estimate_bytes() + size_of::<Batch>())?;
            outputs.push(rows.clone());
            scope.relations.insert(recursive.id, Relation::new(recursive.fields.clone(), rows));
            rows = self
                .evaluate(&recursive.step, scope.clone(), &communicator.open_channel(iteration))
                .await?
                .batch;
            tokio::task::yield_now().await;
        }
        Ok(Batch::concatenate(column_count, &outputs))
    }
}
