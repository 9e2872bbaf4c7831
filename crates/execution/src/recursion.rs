//! Recursive queries whose step crosses nodes.

use cutwise_algebra::{Combine, Recursive};
use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_operators::{Relation, RowSet, combine_batches};
use cutwise_types::Batch;

use crate::interpreter::Interpreter;
use crate::stage::{Overflow, Stage, StageGraph, StageOutputs};

impl Interpreter<'_> {
    /// Applies the step until no rank has new rows. The ranks agree on
    /// that only after iterations 4, 8, 16, ...: an iteration waits for a few neighbours, but an
    /// agreement waits for the whole tree, and iterations without rows change nothing.
    pub async fn iterate_to_fixpoint(
        &self,
        stage: &Stage<'_>,
        recursive: &Recursive,
        step: &StageGraph<'_>,
        mut inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let mut rows = self.run_pipeline(stage, inputs.clone(), Overflow::Hold).await?.rows.batch;
        let (column_count, memory) = (recursive.fields.len(), &self.rank.local.resources.memory);
        let mut seen_rows = recursive.is_distinct.then(|| RowSet::new(column_count, memory));
        let mut reservation = memory.create_reservation();
        let mut outputs = Vec::new();
        for iteration in 0usize.. {
            if let Some(mut row_set) = seen_rows {
                let insert_rows = self.compute_rows(rows.row_count, move |_| {
                    Ok((row_set.insert_rows(&rows)?, Some(row_set)))
                });
                (rows, seen_rows) = insert_rows.await?;
            }
            let has_rows = if iteration >= 4 && iteration.is_power_of_two() {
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
            inputs.insert(stage.id, Relation::new(recursive.fields.clone(), rows).into());
            let channel = communicator.open_channel(iteration);
            rows = self.run_graph(step, &inputs, true, &channel).await?.rows.batch;
            tokio::task::yield_now().await;
        }
        let (fields, row_count) =
            (recursive.fields.clone(), outputs.iter().map(|rows| rows.row_count).sum());
        let concatenate = self.compute_rows(row_count, move |context| {
            combine_batches(&Combine::Concatenate, &fields, &outputs, context)
        });
        Ok(concatenate.await?)
    }
}
