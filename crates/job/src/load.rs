//! What the ranks on a node tell its admission control.

use std::sync::Arc;

use cutwise_runtime::count_cores;
use cutwise_runtime::trace::WorkTimes;
use serde::{Deserialize, Serialize};

use crate::{JobId, Rank};

/// A job's time on its busiest link or core, on a logarithmic scale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CostClass(u8);

impl CostClass {
    /// That of a job which admission does not count.
    pub const NONE: Self = Self(0);
    const UNIT_SECONDS: f64 = 1e-4;
    const CLASSES_PER_DOUBLING: f64 = 8.0;

    /// Whether a job of this cost hardly delays the others.
    pub fn is_cheap(self) -> bool {
        self <= Self::from_seconds(0.1)
    }

    pub fn from_seconds(seconds: f64) -> Self {
        let class = (seconds / Self::UNIT_SECONDS).log2() * Self::CLASSES_PER_DOUBLING;
        Self((class.round() as u8).max(1))
    }

    pub fn get_seconds(self) -> f64 {
        Self::UNIT_SECONDS * (f64::from(self.0) / Self::CLASSES_PER_DOUBLING).exp2()
    }

    /// Returns the cost of `job` so far on the host of `rank`, whose computations took `times`.
    pub(crate) fn measure_rank(rank: &Rank, job: JobId, times: WorkTimes) -> Self {
        let core_seconds = (times.cpu + times.disk) as f64 * 1e-6 / count_cores() as f64;
        let link_bytes = rank.node.mesh.get_flow_bytes(job.to_flow()).into_iter();
        let link_seconds = link_bytes.filter_map(|(neighbour, byte_count)| {
            let link = rank.catalog.topology.find_link(rank.node.id, neighbour)?;
            Some(byte_count as f64 / link.get_bytes_per_second())
        });
        Self::from_seconds(link_seconds.fold(core_seconds, f64::max))
    }
}

pub trait LoadRecorder: Send + Sync {
    /// Counts a running rank until the result is dropped. `cost` is the coordinator's estimate.
    fn record_rank(
        self: Arc<Self>,
        job: JobId,
        cost: CostClass,
        is_fenced: bool,
    ) -> Box<dyn RankLoad>;
}

pub trait RankLoad: Send + Sync {
    /// Every rank of the job has pinned.
    fn record_release(&self);
    /// Is called on the coordinator's rank with the measured cost, once all ranks have finished.
    fn record_cost(&self, cost: CostClass);
}
