//! Encodes a sender's rows as the blocks of an export.

use std::ops::ControlFlow;

use cutwise_algebra::Plan;
use cutwise_encoding::encode_unordered_batch;
use cutwise_job::{JobResult, Rank};
use cutwise_operators::{LocalContext, stream_local};
use cutwise_runtime::Digest;
use cutwise_types::{Batch, Result};

use crate::interpreter::Interpreter;
use crate::stage::{
    Overflow, Pipeline, SpillWriter, SpilledBlock, SpilledRows, Stage, StageId, StageOutputs,
    compute_block_bytes, compute_output_name,
};

/// The decoded size of a block. Readings then take about 100 kB on a link.
const MAX_BLOCK_BYTES: usize = 1 << 20;

/// Writes the output of `plan` to a spill file. The same chunks give the same blocks, and further
/// chunks at the end change only the last block. Blocking.
pub(crate) fn write_blocks(plan: &Plan, context: &LocalContext) -> Result<SpilledRows> {
    let block_bytes = MAX_BLOCK_BYTES.min(compute_block_bytes(context));
    let _reservation = context.reserve_memory(4 * block_bytes)?;
    let (mut writer, mut pending, mut pending_bytes) = (SpillWriter::default(), Vec::new(), 0);
    let mut write_block = |chunks: Vec<Batch>| {
        let Some(first) = chunks.first() else { return Ok(()) };
        let rows = Batch::concatenate(first.columns.len(), &chunks);
        writer.append_block(&encode_unordered_batch(&rows), rows.row_count, context)
    };
    let _ = stream_local(plan, context, &mut |chunk| {
        let mut unwritten = vec![chunk];
        while let Some(rows) = unwritten.pop() {
            let (row_count, byte_count) = (rows.row_count, rows.count_referenced_bytes());
            if row_count > 1 && byte_count > block_bytes {
                let halves = [row_count / 2..row_count, 0..row_count / 2];
                unwritten.extend(halves.map(|range| rows.slice(range)));
                continue;
            }
            pending_bytes += byte_count.max(row_count);
            pending.push(rows);
            if pending_bytes >= block_bytes {
                write_block(std::mem::take(&mut pending))?;
                pending_bytes = 0;
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    write_block(pending)?;
    Ok(SpilledRows { blocks: writer.finish(), ..SpilledRows::default() })
}

/// The blocks of a finished pipeline, and a name that covers its inputs.
struct NamedBlocks {
    stage: StageId,
    name: Option<Digest>,
    blocks: Vec<SpilledBlock>,
}

/// A sender's blocks. They pass to the job's next generation if a fault ends this one.
pub(super) struct OwnBlocks<'a> {
    rank: &'a Rank,
    named: Option<NamedBlocks>,
}

impl OwnBlocks<'_> {
    pub fn list_blocks(&self) -> &[SpilledBlock] {
        self.named.as_ref().map_or(&[], |named| &named.blocks)
    }
}

impl Drop for OwnBlocks<'_> {
    fn drop(&mut self) {
        if let Some(named) = self.named.take().filter(|named| named.name.is_some()) {
            self.rank.suspend_work(named);
        }
    }
}

impl Interpreter<'_> {
    /// Runs the pipeline of `stage`, unless an earlier generation has finished the same one.
    pub(super) async fn compute_blocks(
        &self,
        stage: &Stage<'_>,
        inputs: StageOutputs,
    ) -> JobResult<OwnBlocks<'_>> {
        let rank = self.rank;
        let Some((_, plan)) = &stage.pipeline else { return Ok(OwnBlocks { rank, named: None }) };
        let pipeline = Pipeline::bind_inputs(plan.clone(), &inputs);
        let name = self.compute_rows(usize::MAX, move |_| Ok(compute_output_name(&pipeline)));
        let name = name.await?;
        let is_same = |named: &NamedBlocks| (named.stage, named.name) == (stage.id, name);
        if let Some(named) = rank.take_suspended_work(is_same) {
            return Ok(OwnBlocks { rank, named: Some(named) });
        }
        let output = self.run_pipeline(stage, inputs, Overflow::Export).await?;
        let rows = match output.spilled {
            Some(rows) => rows,
            // Another host has replicated the small output of an equal pipeline.
            None => {
                let id = stage.id.to_output_id();
                let plan = Plan::Reference { id, fields: output.rows.fields.clone() };
                let pipeline = Pipeline { plan, relations: [(id, output.rows)].into() };
                let write = move |context: &LocalContext| {
                    write_blocks(&pipeline.plan, &pipeline.create_context(context))
                };
                self.compute_rows(usize::MAX, write).await?
            }
        };
        let named = NamedBlocks { stage: stage.id, name, blocks: rows.blocks };
        Ok(OwnBlocks { rank, named: Some(named) })
    }
}
