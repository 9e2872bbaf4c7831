//! What the ranks of a subtree did, in the form that merges up the control tree.

use std::collections::BTreeMap;

use cutwise_runtime::trace::{
    Event, EventKind, Microseconds, RankLog, StageRecord, Work, WorkKind, WorkTimes,
};
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::stalls::Stall;
use crate::store::RankRecord;

/// A rank reports at most about this many spans of each activity.
const MAX_SPAN_COUNT: Microseconds = 32;
/// The headers of a message: the envelope, the frame, TLS and TCP/IP.
const MESSAGE_OVERHEAD_BYTES: f64 = 100.0;

/// Of several activities at one time, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    Computing,
    Disk,
    /// The process did not run.
    Stall,
    MemoryWait,
    /// Other work had the core.
    CoreWait,
    PinWait,
    Sending,
    /// The job had not arrived.
    JobWait,
    PeerWait,
    /// A message was in a queue or on its way.
    Link,
    /// An attempt was lost.
    Failure,
    /// Between the recorded events of a rank.
    Other,
}

impl Activity {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Computing => "computing",
            Self::Disk => "disk",
            Self::Stall => "stall",
            Self::MemoryWait => "memory wait",
            Self::CoreWait => "core wait",
            Self::PinWait => "pin wait",
            Self::Sending => "sending",
            Self::JobWait => "job wait",
            Self::PeerWait => "peer wait",
            Self::Link => "link",
            Self::Failure => "failure",
            Self::Other => "other",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub start_time: Microseconds,
    pub duration: Microseconds,
    pub activity: Activity,
}

impl Span {
    pub fn get_end_time(&self) -> Microseconds {
        self.start_time + self.duration
    }
}

/// Only the totals of a computation are measured, so its waits are taken to come first.
pub(crate) fn list_work_spans(work: &Work, end_time: Microseconds) -> Vec<Span> {
    let times = work.get_times(end_time);
    let pin_time = if work.kind == WorkKind::Pin { end_time - work.start_time } else { 0 };
    let parts = [
        (Activity::PinWait, pin_time),
        (Activity::CoreWait, times.core_wait),
        (Activity::MemoryWait, times.memory_wait),
        (Activity::Disk, times.disk),
        (Activity::Computing, times.cpu),
    ];
    let create_span = |time: &mut Microseconds, (activity, duration)| {
        *time += duration;
        Some(Span { start_time: *time - duration, duration, activity })
    };
    parts.into_iter().filter(|part| part.1 > 0).scan(work.start_time, create_span).collect()
}

/// Unites the spans of each activity that overlap or start within `resolution` of each other. The
/// covered time stays the same.
fn coarsen_spans(mut spans: Vec<Span>, resolution: Microseconds) -> Vec<Span> {
    spans.sort_by_key(|span| (span.activity, span.start_time));
    let (mut joined, mut covered_time) = (Vec::<Span>::new(), Microseconds::MIN);
    for span in spans {
        match joined.last_mut().filter(|last| last.activity == span.activity) {
            Some(last) if span.start_time <= covered_time.max(last.start_time + resolution) => {
                last.duration += (span.get_end_time() - span.start_time.max(covered_time)).max(0);
                covered_time = covered_time.max(span.get_end_time());
            }
            _ => {
                covered_time = span.get_end_time();
                joined.push(span);
            }
        }
    }
    joined
}

/// Every time but `arrival_time` counts from the job's arrival at this rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankSummary {
    pub rank: NodeId,
    pub host: NodeId,
    pub parent: Option<NodeId>,
    /// On the clock of the subtree's root. In a `JobTrace`, since the statement's start.
    pub arrival_time: Microseconds,
    pub pin_time: Option<Microseconds>,
    /// The end of the last computation. Short ones count only if there was no other.
    pub computation_end_time: Option<Microseconds>,
    /// `None` while the rank runs.
    pub end_time: Option<Microseconds>,
    pub is_complete: bool,
    pub times: WorkTimes,
    /// The live rows of the pinned fragments.
    pub row_count: u64,
    /// With headers and relayed frames, but without control messages.
    pub sent_bytes: u64,
    /// The bytes and the neighbour.
    pub busiest_link: Option<(u64, NodeId)>,
    pub(crate) spans: Vec<Span>,
    pub(crate) stalls: Vec<Stall>,
}

impl RankSummary {
    /// `get_rate` returns the bytes per second of the link toward a rank.
    pub(crate) fn new(
        record: &RankRecord,
        log: &RankLog,
        host: NodeId,
        stalls: Vec<Stall>,
        get_rate: impl Fn(NodeId) -> Option<f64>,
    ) -> Self {
        let find_end = |kind| {
            let is_kind =
                |event: &&Event| matches!(event.kind, EventKind::Work(work) if work.kind == kind);
            log.events.iter().rfind(is_kind).map(|event| event.time)
        };
        let (mut spans, mut busy_times) = (Vec::new(), BTreeMap::new());
        for event in &log.events {
            match event.kind {
                EventKind::Work(work) => spans.extend(list_work_spans(&work, event.time)),
                EventKind::Send { peer, byte_count, .. } => {
                    let Some(rate) = get_rate(peer) else { continue };
                    let duration =
                        ((f64::from(byte_count) + MESSAGE_OVERHEAD_BYTES) / rate * 1e6) as _;
                    let busy_time = busy_times.entry(peer).or_insert(event.time);
                    let start_time = event.time.max(*busy_time);
                    spans.push(Span { start_time, duration, activity: Activity::Sending });
                    *busy_time = start_time + duration;
                }
                EventKind::Receive { .. } => {}
            }
        }
        let end = record.end.get();
        let link_bytes = end.iter().flat_map(|end| &end.link_bytes);
        let duration = log.events.last().map_or(0, |event| event.time);
        Self {
            rank: record.key.1,
            host,
            parent: record.peers.get().and_then(|peers| peers.parent),
            arrival_time: 0,
            pin_time: find_end(WorkKind::Pin),
            computation_end_time: find_end(WorkKind::Computation)
                .or_else(|| find_end(WorkKind::ShortComputation)),
            end_time: end.map(|end| end.time),
            is_complete: end.is_some_and(|end| end.is_complete),
            times: log.times,
            row_count: log.pinned_row_count,
            sent_bytes: link_bytes.clone().map(|(_, byte_count)| byte_count).sum(),
            busiest_link: link_bytes.map(|&(neighbour, bytes)| (bytes, neighbour)).max(),
            spans: coarsen_spans(spans, duration / MAX_SPAN_COUNT),
            stalls,
        }
    }

    /// Returns a lower bound on the time in which the node did not run.
    pub fn compute_stall_time(&self) -> Microseconds {
        self.stalls.iter().map(|stall| stall.end_time - stall.start_time).sum()
    }

    /// Returns what the rank did from `start_time` to `end_time`, without gaps or overlaps. All times
    /// are on the clock of `arrival_time`.
    pub fn build_timeline(&self, start_time: Microseconds, end_time: Microseconds) -> Vec<Span> {
        let stalls =
            self.stalls.iter().map(|stall| (stall.start_time, stall.end_time, Activity::Stall));
        let spans =
            self.spans.iter().map(|span| (span.start_time, span.get_end_time(), span.activity));
        let mut intervals = Vec::from_iter(spans.chain(stalls).map(|(start, end, activity)| {
            (start + self.arrival_time, end + self.arrival_time, activity)
        }));
        intervals.push((start_time, self.arrival_time, Activity::JobWait));
        intervals.push((start_time, end_time, Activity::PeerWait));
        let bounds = intervals.iter().flat_map(|&(start, end, _)| [start, end]);
        let mut bounds =
            Vec::from_iter(bounds.filter(|time| (start_time..=end_time).contains(time)));
        bounds.sort_unstable();
        bounds.dedup();
        let mut timeline = Vec::<Span>::new();
        for pair in bounds.windows(2) {
            let covering =
                intervals.iter().filter(|(start, end, _)| (*start..*end).contains(&pair[0]));
            let activity = covering.map(|interval| interval.2).min().unwrap_or(Activity::PeerWait);
            match timeline.last_mut().filter(|last| last.activity == activity) {
                Some(last) => last.duration += pair[1] - pair[0],
                None => timeline.push(Span {
                    start_time: pair[0],
                    duration: pair[1] - pair[0],
                    activity,
                }),
            }
        }
        timeline
    }
}

/// The work of one pipeline or collective operator, without that of its inputs, on all ranks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageSummary {
    /// The output rows, except those that were streamed into the next pipeline.
    pub row_count: u64,
    /// The most output rows on one rank.
    pub max_row_count: u64,
    /// The number of ranks that streamed rows into the next pipeline.
    pub streamed_count: u32,
    /// The number of ranks that reused an earlier output.
    pub reused_count: u32,
    /// The payload that ranks sent. A tree counts once for each link, a routed message once.
    pub sent_bytes: u64,
    pub cpu_time: Microseconds,
    pub disk_time: Microseconds,
    /// The most CPU time on one rank, and that rank.
    pub slowest: Option<(Microseconds, NodeId)>,
    /// The output rows and the CPU time of a local operator. Below a pipeline's root, they are the
    /// only measurements.
    pub operator: Option<(u64, Microseconds)>,
    /// When the first rank started the stage.
    pub start_time: Option<Microseconds>,
    pub(crate) started_count: u32,
    pub(crate) end_times: Vec<Microseconds>,
    pub(crate) last_end: Option<(Microseconds, NodeId)>,
}

impl StageSummary {
    pub(crate) fn new(stage: &StageRecord, rank: NodeId) -> Self {
        Self {
            row_count: stage.row_count,
            max_row_count: stage.row_count,
            streamed_count: stage.streamed_count,
            reused_count: stage.reused_count,
            sent_bytes: stage.sent_bytes,
            cpu_time: stage.times.cpu,
            disk_time: stage.times.disk,
            slowest: Some((stage.times.cpu, rank)),
            operator: stage.operator,
            start_time: stage.start_time,
            started_count: stage.start_time.is_some().into(),
            end_times: Vec::from_iter(stage.end_time),
            last_end: stage.end_time.map(|time| (time, rank)),
        }
    }

    fn merge(&mut self, other: Self, offset: Microseconds) {
        self.row_count += other.row_count;
        self.max_row_count = self.max_row_count.max(other.max_row_count);
        self.streamed_count += other.streamed_count;
        self.reused_count += other.reused_count;
        self.sent_bytes += other.sent_bytes;
        self.cpu_time += other.cpu_time;
        self.disk_time += other.disk_time;
        self.slowest = self.slowest.max(other.slowest);
        if let Some((row_count, cpu_time)) = other.operator {
            let total = self.operator.get_or_insert_default();
            *total = (total.0 + row_count, total.1 + cpu_time);
        }
        let other_start_time = other.start_time.map(|time| time + offset);
        self.start_time = self.start_time.into_iter().chain(other_start_time).min();
        self.started_count += other.started_count;
        self.end_times.extend(other.end_times.iter().map(|time| time + offset));
        self.last_end = self.last_end.max(other.last_end.map(|(time, rank)| (time + offset, rank)));
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SubtreeSummary {
    /// A parent precedes its children.
    pub ranks: Vec<RankSummary>,
    /// By the operator's index in the plan's preorder.
    pub stages: BTreeMap<u32, StageSummary>,
    pub is_second_run: bool,
    /// The ranks that did not answer or have no record. Their subtrees are missing too.
    pub missing_ranks: Vec<NodeId>,
}

impl SubtreeSummary {
    /// `offset` is the time on this summary's clock at which that of `other` is zero.
    pub fn merge(&mut self, other: Self, offset: Microseconds) {
        let shift_rank =
            |rank: RankSummary| RankSummary { arrival_time: rank.arrival_time + offset, ..rank };
        self.ranks.extend(other.ranks.into_iter().map(shift_rank));
        for (index, stage) in other.stages {
            self.stages.entry(index).or_default().merge(stage, offset);
        }
        self.is_second_run |= other.is_second_run;
        self.missing_ranks.extend(other.missing_ranks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_span(start_time: Microseconds, duration: Microseconds) -> Span {
        Span { start_time, duration, activity: Activity::Computing }
    }

    #[test]
    fn coarsening_keeps_the_covered_time_and_moves_no_span_far() {
        let spans = [(0, 1), (10, 2), (500, 100), (550, 100), (560, 10), (900, 3), (950, 1)];
        let spans = spans.map(|(start_time, duration)| create_span(start_time, duration));
        assert_eq!(
            coarsen_spans(spans.into(), 20),
            [create_span(0, 3), create_span(500, 150), create_span(900, 3), create_span(950, 1)]
        );
    }
}
