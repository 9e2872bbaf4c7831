//! The critical path: the chain of work and messages that ends with the answer.
//!
//! A rank is one task, which runs when work ends or an awaited message arrives. So the cause of an event
//! is the latest such wake-up before it. The walk goes backward from cause to cause, and passes to the
//! sender at each message.

use cutwise_runtime::trace::{Event, EventKind, MessageKey, Microseconds, Position, RankLog};
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::summary::{Activity, RankSummary, Span, list_work_spans};

/// Bounds a visit's size. Later work of a visit is joined by activity.
const MAX_SPAN_COUNT: usize = 16;

/// Where the walk enters a rank.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Cursor {
    Answer,
    Message { destination: NodeId, key: MessageKey },
}

/// The part of the path that is on one rank, on that rank's clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Visit {
    pub rank: NodeId,
    /// When the message that began the visit arrived.
    pub start_time: Microseconds,
    /// The least time that this message needed.
    pub latency: Microseconds,
    /// When the message that ended the visit was sent.
    pub end_time: Microseconds,
    /// The payload and the stage of that message.
    pub byte_count: u32,
    pub stage: Option<u32>,
    /// The latest first, with their stages.
    pub spans: Vec<(Span, Option<u32>)>,
}

impl Visit {
    /// Also returns the message that began the visit, if there is one.
    pub fn find(
        rank: NodeId,
        log: &RankLog,
        cursor: Cursor,
    ) -> Option<(Self, Option<(NodeId, MessageKey)>)> {
        let (mut position, byte_count, stage) = match cursor {
            Cursor::Answer => (log.answer?, 0, None),
            Cursor::Message { destination, key: expected } => {
                log.events.iter().find_map(|&Event { number, stage, time, kind }| match kind {
                    EventKind::Send { peer, key, byte_count }
                        if (peer, key) == (destination, expected) =>
                    {
                        Some((Position { number, time }, byte_count, stage))
                    }
                    _ => None,
                })?
            }
        };
        let (end_time, spans) = (position.time, Vec::new());
        let mut visit =
            Self { rank, start_time: 0, latency: 0, end_time, byte_count, stage, spans };
        while let Some(cause) = find_cause(log, position) {
            // The true cause may be among the dropped events.
            if (cause.number + 1..=position.number).contains(&log.resumption_number) {
                visit.start_time = position.time;
                break;
            }
            match cause.kind {
                EventKind::Work(work) => {
                    let spans = list_work_spans(&work, cause.time).into_iter().rev();
                    spans.for_each(|span| visit.add_span(span, cause.stage));
                    position = Position { number: work.start_number, time: work.start_time };
                }
                EventKind::Receive { peer, key, .. } | EventKind::Send { peer, key, .. } => {
                    visit.start_time = cause.time;
                    return Some((visit, Some((peer, key))));
                }
            }
        }
        Some((visit, None))
    }

    fn add_span(&mut self, span: Span, stage: Option<u32>) {
        let is_full = self.spans.len() >= MAX_SPAN_COUNT;
        let last_index = self.spans.len().wrapping_sub(1);
        let similar = self.spans.iter_mut().enumerate().rfind(|(index, (other, other_stage))| {
            other.activity == span.activity
                && (is_full || (*index, *other_stage) == (last_index, stage))
        });
        match similar {
            Some((_, (other, _))) => {
                other.start_time -= span.duration;
                other.duration += span.duration;
            }
            None => self.spans.push((span, stage)),
        }
    }
}

fn find_cause(log: &RankLog, position: Position) -> Option<&Event> {
    let earlier = &log.events[..log.events.partition_point(|event| event.number < position.number)];
    // Events are logged in about the order of their times, so the latest is near the end.
    let wake_ups = earlier.iter().rev().filter(|event| {
        matches!(event.kind, EventKind::Work(_) | EventKind::Receive { was_awaited: true, .. })
    });
    wake_ups.take(64).max_by_key(|event| (event.time, event.number))
}

#[derive(Clone, Copy, Debug)]
pub struct PathStep {
    /// Since the statement's start.
    pub span: Span,
    /// For [`Activity::Link`], the sender.
    pub node: NodeId,
    /// For [`Activity::Link`], the receiver.
    pub peer: Option<NodeId>,
    pub stage: Option<u32>,
    /// The payload of the message.
    pub byte_count: Option<u32>,
    /// The part of the step that the configured latency of its links explains.
    pub latency: Microseconds,
}

/// Appends steps without gaps or overlaps.
struct PathBuilder {
    steps: Vec<PathStep>,
    time: Microseconds,
}

impl PathBuilder {
    fn add_step(
        &mut self,
        rank: &RankSummary,
        activity: Activity,
        duration: Microseconds,
        stage: Option<u32>,
    ) -> Option<&mut PathStep> {
        if duration <= 0 {
            return None;
        }
        let span = Span { start_time: self.time, duration, activity };
        self.time += duration;
        self.steps.push(PathStep {
            span,
            node: rank.host,
            peer: None,
            stage,
            byte_count: None,
            latency: 0,
        });
        self.steps.last_mut()
    }

    /// Returns how long `rank` was stalled from now until `end_time`.
    fn compute_stall_time(&self, rank: &RankSummary, end_time: Microseconds) -> Microseconds {
        let [start, end] = [self.time, end_time].map(|time| time - rank.arrival_time);
        let overlaps = rank.stalls.iter().map(|stall| stall.compute_overlap(start, end));
        overlaps.sum::<Microseconds>().min(end - start).max(0)
    }

    /// Adds a wait until `end_time`, which a stall may explain.
    fn add_wait(
        &mut self,
        rank: &RankSummary,
        activity: Activity,
        end_time: Microseconds,
        stage: Option<u32>,
    ) {
        self.add_step(rank, Activity::Stall, self.compute_stall_time(rank, end_time), None);
        self.add_step(rank, activity, end_time - self.time, stage);
    }

    fn add_visit(&mut self, rank: &RankSummary, visit: &Visit) {
        let end_time = rank.arrival_time + visit.end_time;
        for &(span, stage) in visit.spans.iter().rev() {
            self.add_wait(rank, Activity::Other, rank.arrival_time + span.start_time, None);
            let duration = span.duration.min(end_time - self.time);
            if span.activity == Activity::Computing {
                self.add_step(rank, span.activity, duration, stage);
            } else {
                self.add_wait(rank, span.activity, self.time + duration, stage);
            }
        }
        self.add_wait(rank, Activity::Other, end_time, None);
    }

    fn add_message(
        &mut self,
        (sender, sent): (&RankSummary, &Visit),
        (receiver, received): (&RankSummary, &Visit),
    ) {
        let arrival_time = receiver.arrival_time + received.start_time;
        let excess = (arrival_time - self.time - received.latency).max(0);
        let is_read_late =
            receiver.stalls.iter().any(|stall| stall.delays_arrival(received.start_time));
        let receiver_stall = match is_read_late {
            true => self.compute_stall_time(receiver, arrival_time).min(excess),
            false => 0,
        };
        let sender_stall =
            self.compute_stall_time(sender, arrival_time).min(excess - receiver_stall);
        self.add_step(sender, Activity::Stall, sender_stall, None);
        let duration = arrival_time - self.time - receiver_stall;
        if let Some(step) = self.add_step(sender, Activity::Link, duration, sent.stage) {
            (step.peer, step.byte_count) = (Some(receiver.host), Some(sent.byte_count));
            step.latency = received.latency.min(duration);
        }
        self.add_step(receiver, Activity::Stall, receiver_stall, None);
    }
}

/// `visits` start with the answer. The path lacks its beginning if some rank's record is missing.
pub(crate) fn build_path(visits: &[Visit], ranks: &[RankSummary]) -> Vec<PathStep> {
    let find_rank = |visit: &Visit| ranks.iter().find(|rank| rank.rank == visit.rank);
    let mut visits =
        Vec::from_iter(visits.iter().map_while(|visit| Some((find_rank(visit)?, visit))));
    visits.reverse();
    let time = visits.first().map_or(0, |(rank, visit)| rank.arrival_time + visit.start_time);
    let mut builder = PathBuilder { steps: Vec::new(), time };
    for (index, &(rank, visit)) in visits.iter().enumerate() {
        builder.add_visit(rank, visit);
        if let Some(&next) = visits.get(index + 1) {
            builder.add_message((rank, visit), next);
        }
    }
    builder.steps
}
