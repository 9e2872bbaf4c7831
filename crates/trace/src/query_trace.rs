//! The trace of one query, and the node or link that delayed it most.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_runtime::trace::Microseconds;
use cutwise_topology::Topology;
use cutwise_types::NodeId;

use crate::{Activity, JobTrace, PathStep, RankSummary, Step};

pub struct QueryTrace {
    pub duration: Microseconds,
    /// By their start. Each has a duration.
    pub steps: Vec<Step>,
    /// For each step, the trace of its job. Only the last attempt and other long jobs have one.
    pub(crate) jobs: Vec<Option<JobTrace>>,
    pub(crate) topology: Arc<Topology>,
}

/// The time by which a node, or with `peer` a link, has delayed a query.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delay {
    /// Of a link, the end that is farther from the coordinator.
    pub node: NodeId,
    pub peer: Option<NodeId>,
    /// The activity that took most of `duration`.
    pub cause: Activity,
    pub duration: Microseconds,
}

impl JobTrace {
    fn count_ancestors(&self, node: NodeId) -> usize {
        let find_parent = |node: &NodeId| self.ranks.iter().find(|rank| rank.rank == *node)?.parent;
        std::iter::successors(Some(node), find_parent).take(self.ranks.len()).count()
    }

    fn convert_to_delay(&self, step: &PathStep) -> Delay {
        let (mut node, mut peer) = (step.node, step.peer.filter(|&peer| peer != step.node));
        if let Some(peer) = &mut peer
            && (self.count_ancestors(*peer), *peer) > (self.count_ancestors(node), node)
        {
            std::mem::swap(&mut node, peer);
        }
        Delay { node, peer, cause: step.span.activity, duration: step.span.duration - step.latency }
    }

    /// A job without an answer has no critical path, so its delay is that of the busiest rank.
    fn list_delays(&self) -> Vec<Delay> {
        if !self.path.is_empty() {
            return self.path.iter().map(|step| self.convert_to_delay(step)).collect();
        }
        let list_rank_delays = |rank: &RankSummary| {
            let times = [
                (Activity::Computing, rank.times.cpu),
                (Activity::Disk, rank.times.disk),
                (Activity::CoreWait, rank.times.core_wait),
                (Activity::MemoryWait, rank.times.memory_wait),
                (Activity::PinWait, rank.pin_time.unwrap_or(0)),
                (Activity::Stall, rank.compute_stall_time()),
            ];
            times.map(|(cause, duration)| Delay { node: rank.host, peer: None, cause, duration })
        };
        let delays = self.ranks.iter().map(list_rank_delays);
        let longest = delays.max_by_key(|delays| sum_delays(delays));
        longest.into_iter().flatten().collect()
    }
}

fn sum_delays(delays: &[Delay]) -> Microseconds {
    delays.iter().map(|delay| delay.duration).sum()
}

impl QueryTrace {
    /// Returns `None` if the query started no attempt, or the coordinator's record had expired.
    pub fn get_last_attempt(&self) -> Option<&JobTrace> {
        self.jobs[self.steps.iter().rposition(|step| step.is_attempt)?].as_ref()
    }

    /// Returns the critical paths of the gathered jobs, in their order.
    pub fn list_path_steps(&self) -> impl Iterator<Item = &PathStep> {
        self.jobs.iter().flatten().flat_map(|job| &job.path)
    }

    pub fn get_node_name(&self, node: NodeId) -> &str {
        match node.index() < self.topology.get_index_count() {
            true => self.topology.get_name(node),
            false => "unknown",
        }
    }

    /// Returns the node or the link with the most time on the critical path, apart from the configured
    /// latency. A lost attempt counts for each of its suspects.
    pub fn find_longest_delay(&self) -> Option<Delay> {
        let mut delays = Vec::new();
        for (step, job) in self.steps.iter().zip(&self.jobs) {
            let duration = step.duration.unwrap_or(0);
            let create_delay =
                |node, peer| Delay { node, peer, cause: Activity::Failure, duration };
            delays.extend(
                step.suspects.iter().map(|suspect| create_delay(suspect.node, suspect.peer)),
            );
            let Some(job) = job.as_ref().filter(|_| step.suspects.is_empty()) else { continue };
            match job.missing_ranks.first().filter(|_| job.path.is_empty()) {
                Some(&rank) => delays.push(create_delay(rank, None)),
                None => delays.extend(job.list_delays()),
            }
        }
        let mut totals: BTreeMap<_, BTreeMap<Activity, Microseconds>> = BTreeMap::new();
        for Delay { node, peer, cause, duration } in delays {
            *totals.entry((node, peer)).or_default().entry(cause).or_default() += duration;
        }
        let combine_causes = |((node, peer), times): (_, BTreeMap<Activity, Microseconds>)| {
            let (&cause, _) = times.iter().max_by_key(|(_, duration)| **duration)?;
            Some(Delay { node, peer, cause, duration: times.values().sum() })
        };
        totals.into_iter().filter_map(combine_causes).max_by_key(|delay| delay.duration)
    }
}
