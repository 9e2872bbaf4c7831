//! Adds each stage's rows, and for `EXPLAIN ANALYZE` each operator's, to the rank's trace.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_job::JobResult;
use cutwise_operators::{OperatorKey, OperatorProfiler};
use cutwise_runtime::trace::{StageRecord, convert_to_microseconds, record_stage, update_log};

use super::{StageId, StageOutput};

tokio::task_local! {
    static OPERATOR_PROFILER: Option<Arc<OperatorProfiler>>;
}

/// Returns the profiler of the innermost [`Profiler::profile_stage`], if operators are profiled.
pub(crate) fn get_operator_profiler() -> Option<Arc<OperatorProfiler>> {
    OPERATOR_PROFILER.try_with(Option::clone).ok()?
}

pub(crate) fn update_stage_record(id: StageId, update: impl FnOnce(&mut StageRecord)) {
    update_log(|log, _| update(log.open_stage(id.0 as u32)));
}

/// Removes the stages of a discarded run from the trace.
pub(crate) fn record_second_run() {
    update_log(|log, _| (log.stages, log.is_second_run) = (Vec::new(), true));
}

pub(crate) struct Profiler {
    /// In the plan's preorder. Empty unless operators are profiled.
    operator_keys: Vec<OperatorKey>,
}

impl Profiler {
    /// Also profiles each operator of `root`, if it is given.
    pub fn new(root: Option<&Plan>) -> Self {
        let mut operator_keys = Vec::new();
        if let Some(root) = root {
            root.visit_operators(&mut |operator| operator_keys.push(OperatorKey::new(operator)));
        }
        Self { operator_keys }
    }

    /// Of several equal operators, a profile belongs to the first at or below the stage's root.
    fn add_operator_profiles(&self, id: StageId, profiler: &OperatorProfiler) {
        for (key, operator) in profiler.take_profiles() {
            let mut indexes = (id.0..self.operator_keys.len()).chain(0..id.0);
            if let Some(index) = indexes.find(|&index| self.operator_keys.get(index) == Some(&key))
            {
                update_stage_record(StageId(index), |record| {
                    let (row_count, cpu_time) = record.operator.get_or_insert_default();
                    *row_count += operator.row_count;
                    *cpu_time += convert_to_microseconds(operator.cpu_time);
                });
            }
        }
    }

    pub async fn profile_stage(
        &self,
        id: StageId,
        run: impl Future<Output = JobResult<StageOutput>>,
    ) -> JobResult<StageOutput> {
        let profiler: Option<Arc<OperatorProfiler>> =
            (!self.operator_keys.is_empty()).then(Arc::default);
        let output =
            record_stage(id.0 as u32, OPERATOR_PROFILER.scope(profiler.clone(), run)).await?;
        if let Some(profiler) = profiler {
            self.add_operator_profiles(id, &profiler);
        }
        update_stage_record(id, |record| {
            record.row_count += output.rows.row_count() as u64;
            record.streamed_count += u32::from(output.deferred.is_some());
        });
        Ok(output)
    }
}
