//! Keeps entries off dead links.
//!
//! An entry that is sent over a silently failed link makes its tables unreadable on this home for
//! the rest of a partition. So an entry is first sent only just after a reply from a candidate.
//! Without one, the write waits for a ping. Devices report periodically, so the home predicts their
//! writes and pings ahead of them. A wrong prediction costs only pings. See journal/design/early-pings.md.

use std::collections::VecDeque;
use std::time::Duration;

use cutwise_transport::Class;
use cutwise_types::{NodeId, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use crate::context::{CALL_TIMEOUT, Context};
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::monitor::Readiness;
use crate::protocol::Request;

/// An entry needs no ping for this long after a reply.
const MAX_REPLY_AGE: Duration = Duration::from_millis(20);
/// The interval between the pings for one predicted write.
const PING_INTERVAL: Duration = Duration::from_millis(15);
/// The first reply is due at least this long before the predicted time.
const MIN_MARGIN: Duration = Duration::from_millis(5);
/// A periodic write may be early or late by this time, or by a tenth of its period if that is less.
const MAX_DEVIATION: Duration = Duration::from_millis(50);
/// A period is recognized after four writes, so this suffices for about ten writers.
const HISTORY_LENGTH: usize = 32;

/// Performs no I/O.
#[derive(Default)]
pub(crate) struct PingSchedule {
    /// When a candidate that can confirm entries last replied.
    reply_time: Option<Instant>,
    /// The same, not counting pings.
    append_reply_time: Option<Instant>,
    /// The candidate that last answered a ping, and its round-trip time.
    target: Option<(NodeId, Duration)>,
    /// The last writes that found the home idle, newest first.
    write_times: VecDeque<Instant>,
    /// The moving average of the periodic writes' deviations.
    mean_deviation: Duration,
    predictions: Vec<Prediction>,
}

struct Prediction {
    write_time: Instant,
    /// When the reply to the next ping should arrive.
    reply_time: Instant,
    /// No reply is needed after this time.
    end_time: Instant,
}

fn is_recent(reply_time: Option<Instant>, now: Instant) -> bool {
    reply_time.is_some_and(|time| now.duration_since(time) <= MAX_REPLY_AGE)
}

impl PingSchedule {
    pub fn has_recent_reply(&self, now: Instant) -> bool {
        is_recent(self.reply_time, now)
    }

    pub fn handle_append_reply(&mut self, now: Instant) {
        (self.reply_time, self.append_reply_time) = (Some(now), Some(now));
    }

    pub fn handle_ping_reply(&mut self, node: NodeId, send_time: Instant, now: Instant) {
        // One delayed reply must not make the next ping much too early.
        let previous = self.target.filter(|&(target, _)| target == node);
        let limit = previous.map_or(Duration::MAX, |(_, time)| time + MIN_MARGIN);
        self.target = Some((node, limit.min(now - send_time)));
        self.reply_time = Some(now);
    }

    /// Records a write that found no pending entry, and predicts its writer's next one.
    pub fn handle_write(&mut self, now: Instant) {
        if is_recent(self.append_reply_time, now) {
            return;
        }
        self.predictions.retain(|prediction| prediction.write_time > now + PING_INTERVAL);
        if let Some((period, deviation)) = self.find_period(now) {
            self.mean_deviation = (self.mean_deviation * 3 + deviation) / 4;
            let margin = (MIN_MARGIN + self.mean_deviation * 3 / 2).min(period / 2);
            let write_time = now + period;
            let (reply_time, end_time) = (write_time - margin, write_time + margin);
            self.predictions.push(Prediction { write_time, reply_time, end_time });
            self.predictions.sort_by_key(|prediction| prediction.reply_time);
            self.predictions.truncate(HISTORY_LENGTH);
        }
        self.write_times.push_front(now);
        self.write_times.truncate(HISTORY_LENGTH);
    }

    /// Returns the shortest period at which three writes preceded `now`, and a deviation from it.
    fn find_period(&self, now: Instant) -> Option<(Duration, Duration)> {
        let ages = || self.write_times.iter().map(|&time| now - time);
        ages().find_map(|first_age| {
            let find_age = |expected: Duration| {
                let nearest = ages().min_by_key(|age| age.abs_diff(expected))?;
                (nearest.abs_diff(expected) < MAX_DEVIATION.min(first_age / 10)).then_some(nearest)
            };
            let second_age = find_age(first_age * 2)?;
            let third_age = find_age(second_age * 3 / 2)?;
            Some((third_age / 3, second_age.abs_diff(first_age * 2)))
        })
    }

    /// Returns when the next ping is due.
    fn find_ping_time(&self) -> Option<Instant> {
        self.predictions.first()?.reply_time.checked_sub(self.target?.1)
    }

    /// Advances the schedule past `now`, and returns the candidate to ping, if a reply is still of use.
    pub fn take_due_ping(&mut self, now: Instant) -> Option<NodeId> {
        let (node, round_trip_time) = self.target?;
        let (reply_time, mut is_needed) = (now + round_trip_time, false);
        self.predictions.retain_mut(|prediction| {
            if prediction.reply_time <= reply_time {
                is_needed |= now < prediction.end_time;
                prediction.reply_time = reply_time + PING_INTERVAL;
            }
            prediction.reply_time < prediction.end_time
        });
        self.predictions.sort_by_key(|prediction| prediction.reply_time);
        is_needed.then_some(node)
    }
}

/// Pings one candidate ahead of each predicted write.
pub(super) async fn send_early_pings(context: &Context, copy: &LocalCopy) {
    let check_schedule = |state: &CopyState| match state.get_home().pings.find_ping_time() {
        Some(time) if time <= Instant::now() => Readiness::Ready(()),
        time => time.map_or(Readiness::Pending, Readiness::PendingUntil),
    };
    let mut pings = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            // After a failure, the write waits for pings of its own, which report the error.
            Some(_) = pings.next() => {}
            () = copy.wait_until(check_schedule) => {
                let node = copy.update_state(CopyState::handle_due_ping);
                pings.extend(node.map(|node| exchange_ping(context, copy, node)));
            }
        }
    }
}

pub(super) async fn exchange_ping(context: &Context, copy: &LocalCopy, node: NodeId) -> Result<()> {
    let send_time = Instant::now();
    context.call_peer::<()>(node, copy.home, Request::Ping, Class::Control, CALL_TIMEOUT).await?;
    copy.update_state(|state| state.handle_ping_reply(node, send_time));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(10);

    /// Writes at `write_times`, in milliseconds. Returns the number of writes that had to wait for
    /// a ping, and the number of early pings.
    fn count_waits_and_pings(write_times: &[u64]) -> (usize, usize) {
        let (mut schedule, start_time) = (PingSchedule::default(), Instant::now());
        let (mut send_times, mut wait_count, mut ping_count) = (VecDeque::new(), 0, 0);
        for tick in 0..write_times.iter().max().unwrap() + 5_000 {
            let now = start_time + Duration::from_millis(tick);
            while let Some(time) = send_times.pop_front_if(|time| *time + ROUND_TRIP_TIME <= now) {
                schedule.handle_ping_reply(NodeId(1), time, now);
            }
            if write_times.contains(&tick) {
                schedule.handle_write(now);
                if !schedule.has_recent_reply(now) {
                    wait_count += 1;
                    send_times.push_back(now);
                }
            }
            if schedule.find_ping_time().is_some_and(|time| time <= now)
                && schedule.take_due_ping(now).is_some()
            {
                ping_count += 1;
                send_times.push_back(now);
            }
        }
        assert!(schedule.predictions.is_empty(), "pings continue after the last write");
        (wait_count, ping_count)
    }

    /// Returns a pseudorandom number below `bound`.
    fn draw_number(index: u64, bound: u64) -> u64 {
        (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).pow(2) / 1_000 % bound
    }

    #[test]
    fn each_periodic_writer_waits_only_for_its_first_four_pings() {
        let first = Vec::from_iter((0..50).map(|index| index * 1_000));
        assert_eq!(count_waits_and_pings(&first), (4, 47));
        let second = (0..25).map(|index| 317 + index * 2_000);
        assert_eq!(count_waits_and_pings(&Vec::from_iter(second.chain(first))), (8, 69));
    }

    #[test]
    fn writer_with_jitter_rarely_waits() {
        let times = Vec::from_iter((0..100).map(|index| index * 1_000 + draw_number(index, 20)));
        let (wait_count, ping_count) = count_waits_and_pings(&times);
        assert!(wait_count < 25 && ping_count < 400, "{wait_count} waits, {ping_count} pings");
    }

    #[test]
    fn aperiodic_writer_causes_few_early_pings() {
        let times = Vec::from_iter((0..100).map(|index| draw_number(index, 100_000)));
        let (_, ping_count) = count_waits_and_pings(&times);
        assert!(ping_count < 100, "{ping_count} pings");
    }
}
