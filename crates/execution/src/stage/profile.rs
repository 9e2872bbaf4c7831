//! What each stage of a query did, for `EXPLAIN ANALYZE`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{StageId, StageOutput};

tokio::task_local! {
    static CPU_TIME: Cell<Duration>;
}

/// The work of one pipeline or collective operator, without that of its inputs, on all ranks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageProfile {
    /// The index, in the plan's preorder, of the collective operator or of the pipeline's root.
    pub operator_index: usize,
    /// The output rows, except those that were streamed into the next pipeline.
    pub row_count: u64,
    /// The number of ranks that streamed rows into the next pipeline.
    pub streamed_count: u32,
    /// The number of ranks that reused an earlier output.
    pub reused_count: u32,
    /// The payload that ranks sent. A tree counts once for each link, a routed message once.
    pub sent_bytes: u64,
    pub cpu_time: Duration,
    /// The most CPU time on one rank, and that rank.
    pub slowest: Option<(Duration, NodeId)>,
}

impl StageProfile {
    fn merge(&mut self, other: Self) {
        self.operator_index = other.operator_index;
        self.row_count += other.row_count;
        self.streamed_count += other.streamed_count;
        self.reused_count += other.reused_count;
        self.sent_bytes += other.sent_bytes;
        self.cpu_time += other.cpu_time;
        self.slowest = self.slowest.max(other.slowest);
    }
}

/// Charges `time` to the innermost [`Profiler::profile_stage`], if there is one.
pub(crate) fn add_cpu_time(time: Duration) {
    CPU_TIME.try_with(|total| total.set(total.get() + time)).ok();
}

/// The profiles of one rank.
#[derive(Default)]
pub(crate) struct Profiler(Mutex<BTreeMap<usize, StageProfile>>);

impl Profiler {
    pub fn update_profile(&self, id: StageId, update: impl FnOnce(&mut StageProfile)) {
        let profile = StageProfile { operator_index: id.0, ..StageProfile::default() };
        update(self.0.lock().entry(id.0).or_insert(profile));
    }

    pub async fn profile_stage(
        &self,
        id: StageId,
        run: impl Future<Output = JobResult<StageOutput>>,
    ) -> JobResult<StageOutput> {
        let measured_run = async {
            let output = run.await?;
            self.update_profile(id, |profile| {
                profile.row_count += output.rows.row_count() as u64;
                profile.streamed_count += u32::from(output.deferred.is_some());
                profile.cpu_time += CPU_TIME.with(Cell::get);
            });
            Ok(output)
        };
        CPU_TIME.scope(Cell::default(), measured_run).await
    }

    /// Returns the sums over all ranks on the root of `tree`.
    pub async fn gather_profiles(
        self,
        channel: &Communicator,
        tree: &Tree,
    ) -> Result<Option<Vec<StageProfile>>> {
        let mut profiles = self.0.into_inner();
        for profile in profiles.values_mut() {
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
