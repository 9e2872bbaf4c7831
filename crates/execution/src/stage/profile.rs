//! What each stage of a query did, for `EXPLAIN ANALYZE`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_operators::{OperatorKey, OperatorProfile, OperatorProfiler};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{StageId, StageOutput};

tokio::task_local! {
    static CPU_TIME: Cell<Duration>;
    static OPERATOR_PROFILER: Option<Arc<OperatorProfiler>>;
}

/// The work of one pipeline or collective operator, without that of its inputs, on all ranks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageProfile {
    /// The index, in the plan's preorder, of the collective operator or of the pipeline's root.
    pub operator_index: usize,
    /// The output rows, except those that were streamed into the next pipeline.
    pub row_count: u64,
    /// The most output rows on one rank.
    pub max_row_count: u64,
    /// Whether a first run of the plan was discarded. The other fields leave it out.
    pub is_second_run: bool,
    /// The number of ranks that streamed rows into the next pipeline.
    pub streamed_count: u32,
    /// The number of ranks that reused an earlier output.
    pub reused_count: u32,
    /// The payload that ranks sent. A tree counts once for each link, a routed message once.
    pub sent_bytes: u64,
    pub cpu_time: Duration,
    /// The most CPU time on one rank, and that rank.
    pub slowest: Option<(Duration, NodeId)>,
    /// Of a local operator. Below a pipeline's root, it is the only measurement.
    pub operator: Option<OperatorProfile>,
}

impl StageProfile {
    fn merge(&mut self, other: Self) {
        self.operator_index = other.operator_index;
        self.row_count += other.row_count;
        self.max_row_count = self.max_row_count.max(other.max_row_count);
        self.is_second_run |= other.is_second_run;
        self.streamed_count += other.streamed_count;
        self.reused_count += other.reused_count;
        self.sent_bytes += other.sent_bytes;
        self.cpu_time += other.cpu_time;
        self.slowest = self.slowest.max(other.slowest);
        if let Some(operator) = other.operator {
            self.operator.get_or_insert_default().merge(operator);
        }
    }
}

/// Charges `time` to the innermost [`Profiler::profile_stage`], if there is one.
pub(crate) fn add_cpu_time(time: Duration) {
    CPU_TIME.try_with(|total| total.set(total.get() + time)).ok();
}

/// Returns the profiler of the innermost [`Profiler::profile_stage`], if operators are profiled.
pub(crate) fn get_operator_profiler() -> Option<Arc<OperatorProfiler>> {
    OPERATOR_PROFILER.try_with(Option::clone).ok()?
}

/// The profiles of one rank.
pub(crate) struct Profiler {
    profiles: Mutex<BTreeMap<usize, StageProfile>>,
    /// In the plan's preorder.
    operator_keys: Vec<OperatorKey>,
}

impl Profiler {
    /// Also profiles each operator of `root`, if it is given.
    pub fn new(root: Option<&Plan>) -> Self {
        let mut operator_keys = Vec::new();
        if let Some(root) = root {
            root.visit_operators(&mut |operator| operator_keys.push(OperatorKey::new(operator)));
        }
        Self { profiles: Mutex::default(), operator_keys }
    }

    /// Of several equal operators, a profile belongs to the first at or below the stage's root.
    fn add_operator_profiles(&self, id: StageId, profiler: &OperatorProfiler) {
        for (key, operator) in profiler.take_profiles() {
            let mut indexes = (id.0..self.operator_keys.len()).chain(0..id.0);
            if let Some(index) = indexes.find(|&index| self.operator_keys.get(index) == Some(&key))
            {
                self.update_profile(StageId(index), |profile| {
                    profile.operator.get_or_insert_default().merge(operator)
                });
            }
        }
    }

    pub fn start_second_run(&self) {
        self.profiles.lock().clear();
        self.update_profile(StageId(0), |profile| profile.is_second_run = true);
    }

    pub fn update_profile(&self, id: StageId, update: impl FnOnce(&mut StageProfile)) {
        let profile = StageProfile { operator_index: id.0, ..StageProfile::default() };
        update(self.profiles.lock().entry(id.0).or_insert(profile));
    }

    pub async fn profile_stage(
        &self,
        id: StageId,
        run: impl Future<Output = JobResult<StageOutput>>,
    ) -> JobResult<StageOutput> {
        let measured_run = async {
            let output = run.await?;
            if let Some(profiler) = get_operator_profiler() {
                self.add_operator_profiles(id, &profiler);
            }
            self.update_profile(id, |profile| {
                profile.row_count += output.rows.row_count() as u64;
                profile.streamed_count += u32::from(output.deferred.is_some());
                profile.cpu_time += CPU_TIME.with(Cell::get);
            });
            Ok(output)
        };
        let profiler = (!self.operator_keys.is_empty()).then(Arc::default);
        CPU_TIME.scope(Cell::default(), OPERATOR_PROFILER.scope(profiler, measured_run)).await
    }

    /// Returns the sums over all ranks on the root of `tree`.
    pub async fn gather_profiles(
        self,
        channel: &Communicator,
        tree: &Tree,
    ) -> Result<Option<Vec<StageProfile>>> {
        let mut profiles = self.profiles.into_inner();
        for profile in profiles.values_mut() {
            profile.max_row_count = profile.row_count;
            profile.slowest = Some((profile.cpu_time, channel.rank()));
        }
        let merge = |total: &mut BTreeMap<usize, StageProfile>, other: BTreeMap<_, _>| {
            other
                .into_iter()
                .for_each(|(index, profile)| total.entry(index).or_default().merge(profile));
        };
        Ok(channel.reduce(tree, profiles, merge).await?.map(|total| total.into_values().collect()))
    }
}
