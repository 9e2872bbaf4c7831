//! Lets a long pipeline keep running while a fault interrupts its job, for the job's next generation.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cutwise_job::Rank;
use cutwise_operators::LocalContext;
use cutwise_runtime::run_compute;
use cutwise_types::Result;
use futures::FutureExt;
use futures::future::BoxFuture;

use super::reuse::have_equal_outputs;
use super::{Overflow, Pipeline, StageId, StageOutput};

/// The CPU time is `None` if the output was reused.
pub(crate) type TimedOutput = (StageOutput, Option<Duration>);

pub(crate) struct PipelineTask {
    pub id: StageId,
    pub pipeline: Arc<Pipeline>,
    pub overflow: Overflow,
}

/// A started computation. Dropping it cancels that.
struct PipelineRun {
    task: PipelineTask,
    is_cancelled: Arc<AtomicBool>,
    output: BoxFuture<'static, Result<TimedOutput>>,
}

impl Drop for PipelineRun {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
    }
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
    /// Returns the output of `compute_output`, or of the same computation of an earlier generation.
    pub async fn run(
        self,
        rank: &Rank,
        context: LocalContext,
        compute_output: impl FnOnce(&LocalContext) -> Result<TimedOutput> + Send + 'static,
    ) -> Result<TimedOutput> {
        let is_same_stage =
            |run: &PipelineRun| (run.task.id, run.task.overflow) == (self.id, self.overflow);
        let mut guard = RunGuard { rank, run: rank.take_suspended_work(is_same_stage) };
        if let Some(run) = &guard.run {
            let pipelines = (run.task.pipeline.clone(), self.pipeline.clone());
            if !run_compute(move || Ok(have_equal_outputs(&pipelines.0, &pipelines.1))).await? {
                guard.run = None;
            }
        }
        let is_adopted = guard.run.is_some();
        let run = guard.run.get_or_insert_with(|| {
            let is_cancelled = Arc::<AtomicBool>::default();
            let context = LocalContext { is_cancelled: is_cancelled.clone(), ..context };
            let output = run_compute(move || compute_output(&context)).boxed();
            PipelineRun { task: self, is_cancelled, output }
        });
        let result = (&mut run.output).await;
        guard.run = None;
        result.map(|(output, cpu_time)| (output, cpu_time.filter(|_| !is_adopted)))
    }
}
