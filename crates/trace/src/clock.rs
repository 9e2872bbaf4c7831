//! Finds when a job arrived at a child, on its parent's clock.
//!
//! A message arrives no sooner than the link's latency after it was sent. So each message downward
//! gives a lower bound, and each message upward an upper bound. As in NTP, the estimate is the middle of
//! the tightest bounds, in which the latency cancels. The job's own messages serve as probes, so drift
//! matters only for the job's duration.

use cutwise_runtime::trace::{Event, EventKind, MessageKey, Microseconds};
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::stalls::Stall;

/// A child reports this many of its first messages, and of its last.
const SAMPLE_COUNT: usize = 6;

/// A message between a rank and its parent, on the rank's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClockSample {
    key: MessageKey,
    is_sent: bool,
    time: Microseconds,
}

/// Leaves out the arrivals that one of `stalls` has delayed.
fn list_messages(events: &[Event], other_rank: NodeId, stalls: &[Stall]) -> Vec<ClockSample> {
    let convert_event = |&Event { time, kind, .. }: &Event| match kind {
        EventKind::Send { peer, key, .. } if peer == other_rank => {
            Some(ClockSample { key, is_sent: true, time })
        }
        EventKind::Receive { peer, key, .. } if peer == other_rank => {
            let is_delayed = stalls.iter().any(|stall| stall.delays_arrival(time));
            (!is_delayed).then_some(ClockSample { key, is_sent: false, time })
        }
        _ => None,
    };
    events.iter().filter_map(convert_event).collect()
}

pub(crate) fn select_samples(
    events: &[Event],
    parent: NodeId,
    stalls: &[Stall],
) -> Vec<ClockSample> {
    let mut samples = list_messages(events, parent, stalls);
    if samples.len() > 2 * SAMPLE_COUNT {
        samples.drain(SAMPLE_COUNT..samples.len() - SAMPLE_COUNT);
    }
    samples
}

/// `events` and `stalls` are the parent's, and `latency` is that of the path to `child`.
pub(crate) fn estimate_arrival_time(
    events: &[Event],
    stalls: &[Stall],
    child: NodeId,
    child_samples: &[ClockSample],
    latency: Microseconds,
) -> Microseconds {
    let messages = list_messages(events, child, stalls);
    let list_offsets = |is_downward: bool| {
        let samples = child_samples.iter().filter(move |sample| sample.is_sent != is_downward);
        samples.filter_map(|sample| {
            let is_same =
                |other: &&ClockSample| other.key == sample.key && other.is_sent != sample.is_sent;
            Some(messages.iter().find(is_same)?.time - sample.time)
        })
    };
    let lower_bound = list_offsets(true).max().map(|offset| offset + latency);
    let upper_bound = list_offsets(false).min().map(|offset| offset - latency);
    let start_time = messages.first().map_or(0, |start| start.time + latency);
    match (lower_bound, upper_bound) {
        (Some(lower), Some(upper)) => lower.midpoint(upper),
        (lower, upper) => lower.or(upper).unwrap_or(start_time),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARENT: NodeId = NodeId(0);
    const CHILD: NodeId = NodeId(1);

    /// Each message has its direction, its send time and its arrival time, on the parent's clock.
    fn estimate(messages: &[(bool, i64, i64)], child_stalls: &[Stall]) -> Microseconds {
        let (mut parent_events, mut child_events) = (Vec::new(), Vec::new());
        let arrival_time = messages[0].2;
        for (sequence, &(is_downward, send_time, receive_time)) in (0..).zip(messages) {
            let key = MessageKey { channel: 1, sequence };
            let create_event = |peer, is_sent, offset| Event {
                number: sequence,
                stage: None,
                time: if is_sent { send_time } else { receive_time } - offset,
                kind: match is_sent {
                    true => EventKind::Send { peer, key, byte_count: 1 },
                    false => EventKind::Receive { peer, key, was_awaited: true },
                },
            };
            parent_events.push(create_event(CHILD, is_downward, 0));
            child_events.push(create_event(PARENT, !is_downward, arrival_time));
        }
        let samples = select_samples(&child_events, PARENT, child_stalls);
        estimate_arrival_time(&parent_events, &[], CHILD, &samples, 5_000)
    }

    #[test]
    fn the_fastest_message_of_each_direction_decides_whatever_the_configured_latency() {
        let messages = [
            (true, 0, 90_000),
            (false, 91_000, 111_000),
            (true, 200_000, 220_000),
            (false, 230_000, 900_000),
        ];
        assert_eq!(estimate(&messages, &[]), 90_000);
    }

    #[test]
    fn an_arrival_after_a_stall_is_no_probe() {
        let messages = [(true, 0, 400_000), (false, 401_000, 406_000)];
        let stall = Stall { start_time: -200_000, end_time: 100 };
        assert_eq!(estimate(&messages, &[stall]), 400_000);
    }
}
