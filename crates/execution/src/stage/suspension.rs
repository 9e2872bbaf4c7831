//! Saves the work of a long pipeline for the job's next generation.
//!
//! A running pipeline continues while a fault interrupts its job. The small output of a finished one
//! goes to the replicas. Otherwise each crash would repeat a whole rank, however long ago it finished.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_job::Rank;
use cutwise_operators::Relation;
use cutwise_runtime::{Digest, run_compute};
use cutwise_types::Result;
use futures::future::BoxFuture;

use super::computation::TimedOutput;
use super::reuse::{compute_output_name, justifies_name};
use super::{CacheMode, Overflow, Pipeline, StageId, StageOutput};
use crate::exchange::estimate_sorted_bytes;

const MIN_REPLICATED_CPU_TIME: Duration = Duration::from_millis(500);
/// For each second of CPU time, a replicated output may take a tenth of a second of a 2 Mbit/s link.
const REPLICATED_BYTES_PER_SECOND: f64 = 25e3;

#[derive(Clone)]
pub(crate) struct PipelineTask {
    pub id: StageId,
    pub pipeline: Arc<Pipeline>,
    pub overflow: Overflow,
    pub cache_mode: CacheMode,
}

/// A started computation. Dropping it cancels that.
struct PipelineRun {
    task: PipelineTask,
    output: BoxFuture<'static, Result<TimedOutput>>,
}

/// Passes an unfinished run to its rank when it is dropped.
struct RunGuard<'a> {
    rank: &'a Rank,
    run: Option<PipelineRun>,
}

impl Drop for RunGuard<'_> {
    fn drop(&mut self) {
        if let Some(run) = self.run.take() {
            self.rank.suspend_work(run);
        }
    }
}

impl PipelineTask {
    /// Returns `output`, or that of the same computation of an earlier generation.
    pub async fn run(
        self,
        rank: &Rank,
        output: BoxFuture<'static, Result<TimedOutput>>,
    ) -> Result<TimedOutput> {
        let is_same_stage =
            |run: &PipelineRun| (run.task.id, run.task.overflow) == (self.id, self.overflow);
        let mut guard = RunGuard { rank, run: rank.take_suspended_work(is_same_stage) };
        if let Some(run) = &guard.run {
            let pipelines = (run.task.pipeline.clone(), self.pipeline.clone());
            let compute_names = move || {
                Ok([pipelines.0, pipelines.1].map(|pipeline| compute_output_name(&pipeline)))
            };
            let [earlier_name, name] = run_compute(compute_names).await?;
            if name.is_none() || name != earlier_name {
                guard.run = None;
            }
        }
        if guard.run.is_none()
            && let Some(output) = self.find_replicated_output(rank).await?
        {
            return Ok((output, None));
        }
        let is_adopted = guard.run.is_some();
        let run = guard.run.get_or_insert(PipelineRun { task: self, output });
        let (result, task) = ((&mut run.output).await, run.task.clone());
        guard.run = None;
        let (output, cpu_time) = result?;
        if let Some(cpu_time) = cpu_time
            && let Some((name, bytes)) = task.encode_output(&output, cpu_time).await?
        {
            rank.replicate_result(name, bytes);
        }
        Ok((output, cpu_time.filter(|_| !is_adopted)))
    }

    async fn find_replicated_output(&self, rank: &Rank) -> Result<Option<StageOutput>> {
        if !rank.has_replicated_results() {
            return Ok(None);
        }
        let pipeline = self.pipeline.clone();
        let name = run_compute(move || Ok(compute_output_name(&pipeline))).await?;
        let Some(bytes) = name.and_then(|name| rank.find_replicated_result(&name)) else {
            return Ok(None);
        };
        let rows = run_compute(move || decode_batch(&bytes)).await?;
        let memory = &rank.local.resources.memory;
        Ok(Some(Relation::reserve(self.pipeline.plan.get_fields(), rows, memory)?.into()))
    }

    /// Returns the name and the bytes of `output`, if `cpu_time` justifies sending it to the replicas.
    async fn encode_output(
        self,
        output: &StageOutput,
        cpu_time: Duration,
    ) -> Result<Option<(Digest, Bytes)>> {
        let is_forced = self.cache_mode == CacheMode::All;
        let is_long =
            cpu_time >= MIN_REPLICATED_CPU_TIME && justifies_name(&self.pipeline, cpu_time);
        if !(output.is_held() && (is_long || is_forced)) {
            return Ok(None);
        }
        let max_bytes =
            cpu_time.max(MIN_REPLICATED_CPU_TIME).as_secs_f64() * REPLICATED_BYTES_PER_SECOND;
        let rows = output.rows.batch.clone();
        run_compute(move || {
            let is_small = estimate_sorted_bytes(&rows) as f64 <= max_bytes;
            let name = is_small.then(|| compute_output_name(&self.pipeline)).flatten();
            Ok(name.map(|name| (name, encode_batch(&rows).into())))
        })
        .await
    }
}
