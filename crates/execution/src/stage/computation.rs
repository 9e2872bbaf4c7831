//! Computes the output of one pipeline on this node, or takes it from the cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cutwise_operators::LocalContext;
use cutwise_runtime::{ContentCache, measure_cpu_time, run_compute};
use cutwise_types::Result;

use super::{BacklogEntry, CacheMode, OutputEntry, Overflow, Pipeline, StageOutput};

/// The CPU time is `None` if the output was reused.
pub(crate) type TimedOutput = (StageOutput, Option<Duration>);

#[derive(Clone)]
pub(crate) struct Computation {
    pub pipeline: Arc<Pipeline>,
    pub overflow: Overflow,
    pub max_held_bytes: usize,
    pub cache: Arc<ContentCache>,
    pub cache_mode: CacheMode,
    pub context: LocalContext,
}

/// Cancels the operators of one context when it is dropped.
pub(super) struct CancellationGuard(Arc<AtomicBool>);

impl CancellationGuard {
    pub fn attach(context: &mut LocalContext) -> Self {
        context.is_cancelled = Arc::default();
        Self(context.is_cancelled.clone())
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Computation {
    /// Runs on a compute thread, until the future is dropped. It may outlast its rank.
    pub fn run(
        &self,
        entry: Option<BacklogEntry>,
    ) -> impl Future<Output = Result<TimedOutput>> + use<> {
        let mut computation = self.clone();
        async move {
            let _guard = CancellationGuard::attach(&mut computation.context);
            run_compute(move || computation.compute_output(entry)).await
        }
    }

    pub fn compute_output(&self, backlog_entry: Option<BacklogEntry>) -> Result<TimedOutput> {
        let cache_entry = self.open_cache_entry();
        if let Some(entry) = &cache_entry
            && let Some(rows) = entry.find_output()?
        {
            return Ok((StageOutput::from(rows), None));
        }
        let progress_listener = backlog_entry.as_ref().map(BacklogEntry::create_listener);
        let context = &LocalContext { progress_listener, ..self.context.clone() };
        let (output, cpu_time) = measure_cpu_time(|| {
            self.pipeline.compute_output(self.overflow, self.max_held_bytes, context)
        });
        let output = output?;
        if let Some(entry) = cache_entry.filter(|_| output.is_held()) {
            entry.store_output(&output.rows.batch, cpu_time)?;
        }
        backlog_entry.into_iter().for_each(|entry| entry.record_cpu_time(cpu_time));
        Ok((output, Some(cpu_time)))
    }

    pub(super) fn open_cache_entry(&self) -> Option<OutputEntry<'_>> {
        OutputEntry::open(&self.cache, self.cache_mode, &self.pipeline, &self.context)
    }
}
