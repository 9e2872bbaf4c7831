//! Measures each operator's output and CPU time, for `EXPLAIN ANALYZE`.

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_expression::ColumnId;
use cutwise_runtime::measure_cpu_time;
use cutwise_types::Result;
use parking_lot::Mutex;

use crate::stream::{Flow, Producer, Sink};

/// Identifies an operator, also after its inputs were replaced with references.
#[derive(PartialEq, Eq)]
pub struct OperatorKey(String, Vec<ColumnId>);

impl OperatorKey {
    pub fn new(plan: &Plan) -> Self {
        Self(plan.describe_operator(), plan.get_column_ids())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct OperatorProfile {
    /// After the filters that joins above have pushed down.
    pub row_count: u64,
    /// Includes the operator's inputs in the same pipeline.
    pub cpu_time: Duration,
}

impl OperatorProfile {
    pub fn merge(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.cpu_time += other.cpu_time;
    }
}

/// An operator that is fused into its consumer gets no profile.
#[derive(Default)]
pub struct OperatorProfiler(Mutex<Vec<(OperatorKey, OperatorProfile)>>);

impl OperatorProfiler {
    pub fn take_profiles(&self) -> Vec<(OperatorKey, OperatorProfile)> {
        std::mem::take(&mut self.0.lock())
    }

    pub(crate) fn profile_operator(
        &self,
        plan: &Plan,
        sink: &mut Sink<'_>,
        producer: impl Producer,
    ) -> Result<Flow> {
        let (mut row_count, mut consumer_time) = (0, Duration::ZERO);
        let (flow, total_time) = measure_cpu_time(|| {
            producer(&mut |rows| {
                row_count += rows.row_count as u64;
                let (flow, time) = measure_cpu_time(|| sink(rows));
                consumer_time += time;
                flow
            })
        });
        let profile =
            OperatorProfile { row_count, cpu_time: total_time.saturating_sub(consumer_time) };
        let (key, mut profiles) = (OperatorKey::new(plan), self.0.lock());
        match profiles.iter_mut().find(|(other, _)| *other == key) {
            Some((_, total)) => total.merge(profile),
            None => profiles.push((key, profile)),
        }
        flow
    }
}
