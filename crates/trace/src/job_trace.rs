//! The merged trace of one job, with its phases and the shares of each activity.

use std::collections::BTreeMap;

use cutwise_runtime::trace::Microseconds;
use cutwise_types::NodeId;

use crate::{Activity, PathStep, RankSummary, StageSummary};

/// Times count from the statement's start, on the coordinator's clock.
#[derive(Debug)]
pub struct JobTrace {
    pub start_time: Microseconds,
    /// The coordinator's rank is the first, and a parent precedes its children.
    pub ranks: Vec<RankSummary>,
    /// By the index, in the plan's preorder, of the collective operator or of the pipeline's root.
    pub stages: BTreeMap<u32, StageSummary>,
    /// Whether a first run of the plan was discarded. `stages` leaves it out.
    pub is_second_run: bool,
    /// The ranks that did not answer or had no record. Their subtrees are missing too.
    pub missing_ranks: Vec<NodeId>,
    /// Empty if the job has not answered.
    pub path: Vec<PathStep>,
}

#[derive(Clone, Debug)]
pub struct Phase {
    pub name: String,
    /// The ranks that the phase applies to.
    pub rank_count: usize,
    /// When half, 90% and all of them had finished it, if they did.
    pub end_times: [Option<Microseconds>; 3],
    pub last_rank: Option<NodeId>,
}

impl Phase {
    fn new(
        name: String,
        rank_count: usize,
        mut times: Vec<Microseconds>,
        last_rank: Option<NodeId>,
    ) -> Self {
        times.sort_unstable();
        let find_time = |percent: usize| {
            times.get((rank_count * percent).div_ceil(100).checked_sub(1)?).copied()
        };
        Self { name, rank_count, end_times: [50, 90, 100].map(find_time), last_rank }
    }
}

/// How all ranks together spent the time from the job's start until 90% of them had computed.
pub struct Shares {
    pub end_time: Microseconds,
    times: BTreeMap<Activity, Microseconds>,
}

impl Shares {
    /// Their shares add up to 1.
    pub const ACTIVITIES: [Activity; 9] = [
        Activity::Computing,
        Activity::Sending,
        Activity::Disk,
        Activity::CoreWait,
        Activity::MemoryWait,
        Activity::Stall,
        Activity::PinWait,
        Activity::JobWait,
        Activity::PeerWait,
    ];

    pub fn get_share(&self, activity: Activity) -> f64 {
        let total: Microseconds = self.times.values().sum();
        self.times.get(&activity).map_or(0.0, |&time| time as f64 / total as f64)
    }
}

impl JobTrace {
    /// Relays neither pin nor compute, so such a phase applies only to the ranks that reached it,
    /// unless it `is_required`.
    fn build_phase(
        &self,
        name: &str,
        is_required: bool,
        get_time: impl Fn(&RankSummary) -> Option<Microseconds>,
    ) -> Phase {
        let get_end = |rank: &RankSummary| Some((rank.arrival_time + get_time(rank)?, rank.host));
        let ends = Vec::from_iter(self.ranks.iter().filter_map(get_end));
        let rank_count = if is_required { self.ranks.len() } else { ends.len() };
        let last_rank = ends.iter().max().map(|(_, rank)| *rank);
        Phase::new(
            name.to_owned(),
            rank_count,
            ends.iter().map(|(time, _)| *time).collect(),
            last_rank,
        )
    }

    /// Returns the phases `arrived`, `pinned`, `computed` and `finished`.
    pub fn list_rank_phases(&self) -> [Phase; 4] {
        [
            self.build_phase("arrived", true, |_| Some(0)),
            self.build_phase("pinned", false, |rank| rank.pin_time),
            self.build_phase("computed", false, |rank| rank.computation_end_time),
            self.build_phase("finished", true, |rank| rank.end_time.filter(|_| rank.is_complete)),
        ]
    }

    /// Returns the phases of the ranks, and then the stages in the order in which they ended.
    pub fn list_phases(&self) -> Vec<Phase> {
        let mut stages =
            Vec::from_iter(self.stages.iter().filter(|(_, stage)| stage.started_count > 0));
        stages.sort_by_key(|&(index, stage)| {
            (stage.last_end.map_or(Microseconds::MAX, |end| end.0), !index)
        });
        let build_phase = |(index, stage): (&u32, &StageSummary)| {
            let last_rank = stage.last_end.map(|(_, rank)| rank);
            Phase::new(
                format!("stage {index}"),
                stage.started_count as usize,
                stage.end_times.clone(),
                last_rank,
            )
        };
        self.list_rank_phases().into_iter().chain(stages.into_iter().map(build_phase)).collect()
    }

    pub fn compute_shares(&self) -> Shares {
        let [arrived, _, computed, _] = self.list_rank_phases();
        let end_time = computed.end_times[1].max(arrived.end_times[1]).unwrap_or(self.start_time);
        let mut times = BTreeMap::new();
        for span in
            self.ranks.iter().flat_map(|rank| rank.build_timeline(self.start_time, end_time))
        {
            *times.entry(span.activity).or_default() += span.duration;
        }
        Shares { end_time, times }
    }

    pub fn count_sent_bytes(&self) -> u64 {
        self.ranks.iter().map(|rank| rank.sent_bytes).sum()
    }

    /// Returns the bytes, the sender and the receiver.
    pub fn find_busiest_link(&self) -> Option<(u64, NodeId, NodeId)> {
        let get_link = |rank: &RankSummary| {
            rank.busiest_link.map(|(byte_count, neighbour)| (byte_count, rank.host, neighbour))
        };
        self.ranks.iter().filter_map(get_link).max()
    }

    /// Returns the mean and the maximum over the ranks that have pinned a fragment.
    pub fn compute_cpu_times(&self) -> (Microseconds, Microseconds) {
        let times =
            self.ranks.iter().filter(|rank| rank.pin_time.is_some()).map(|rank| rank.times.cpu);
        let count = times.clone().count().max(1) as Microseconds;
        (times.clone().sum::<Microseconds>() / count, times.max().unwrap_or(0))
    }
}
