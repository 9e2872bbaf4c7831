//! Names each attempt of a job, in a way that orders queries by age.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cutwise_runtime::{ComputeOwner, Share};
use cutwise_transport::{
    Class, FIRST_BACKGROUND_FLOW, FLOW_SEQUENCE_BITS, FLOW_SHARE_SHIFT, get_flow_share,
};
use cutwise_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const TIMESTAMP_BITS: u32 = u64::BITS - u16::BITS - FLOW_SEQUENCE_BITS;
const BACKGROUND_TIMESTAMP: u32 = (FIRST_BACKGROUND_FLOW >> (u64::BITS - TIMESTAMP_BITS)) as u32;

/// A query's position in the order of submission anywhere in the mesh. It affects scheduling only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    /// Wall-clock milliseconds. When they wrap around, every 70 minutes, the queries in flight count
    /// as the youngest.
    timestamp: u32,
    coordinator: NodeId,
    share: Share,
}

impl Priority {
    pub fn get_share(self) -> Share {
        self.share
    }

    pub fn get_coordinator(self) -> NodeId {
        self.coordinator
    }

    /// Returns a new owner for this node's computations of the query.
    pub fn create_compute_owner(self) -> ComputeOwner {
        ComputeOwner::new(self.share, self.get_flow_prefix())
    }

    fn get_flow_prefix(self) -> u64 {
        u64::from(self.timestamp) << u16::BITS | u64::from(self.coordinator.0)
    }
}

/// Identifies one attempt, and is its flow on the links: its priority, and then a sequence
/// number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId([u8; 8]);

impl JobId {
    pub fn from_flow(flow: u64) -> Self {
        Self(flow.to_le_bytes())
    }

    pub fn to_flow(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// Returns the class of the job's messages.
    pub(crate) fn get_class(self, is_control: bool) -> Class {
        Class::Reliable { flow: self.to_flow(), is_control }
    }

    pub fn get_coordinator(self) -> NodeId {
        self.get_priority().coordinator
    }

    pub fn get_priority(self) -> Priority {
        let prefix = self.to_flow() >> FLOW_SEQUENCE_BITS;
        Priority {
            timestamp: (prefix >> u16::BITS) as u32,
            coordinator: NodeId(prefix as u16),
            share: get_flow_share(self.to_flow()),
        }
    }
}

pub struct JobIdGenerator {
    coordinator: NodeId,
    latest_milliseconds: Mutex<i64>,
    sequence: AtomicU64,
}

impl JobIdGenerator {
    /// `first_sequence` must be random, so that a restarted node reuses no identifier.
    pub fn new(coordinator: NodeId, first_sequence: u64) -> Self {
        Self { coordinator, latest_milliseconds: 0.into(), sequence: first_sequence.into() }
    }

    /// `submission_time` is in microseconds. Simultaneous queries get distinct priorities.
    pub fn assign_priority(&self, submission_time: i64, share: Share) -> Priority {
        let (milliseconds, mut latest) = (submission_time / 1000, self.latest_milliseconds.lock());
        let is_in_use = (milliseconds..milliseconds + 1000).contains(&*latest);
        *latest = if is_in_use { *latest + 1 } else { milliseconds };
        let timestamp = 1 + latest.rem_euclid((BACKGROUND_TIMESTAMP - 1).into()) as u32;
        Priority { timestamp, coordinator: self.coordinator, share }
    }

    /// Refresh jobs go first, because every query gets cheaper when one finishes.
    pub fn get_refresh_priority(&self) -> Priority {
        Priority { timestamp: 0, coordinator: self.coordinator, share: Share::SYSTEM }
    }

    pub fn get_background_priority(&self) -> Priority {
        Priority {
            timestamp: BACKGROUND_TIMESTAMP,
            coordinator: self.coordinator,
            share: Share::BACKGROUND,
        }
    }

    /// Returns an id of this node, which is scheduled as another coordinator's job of `priority`.
    pub fn generate_local_id(&self, priority: Priority) -> JobId {
        self.generate_id(Priority { coordinator: self.coordinator, ..priority })
    }

    pub fn generate_id(&self, priority: Priority) -> JobId {
        let sequence = self.sequence.fetch_add(1, Relaxed);
        let suffix = match priority.timestamp {
            // These imply their share, and only the sequence number tells their jobs apart.
            0 | BACKGROUND_TIMESTAMP => sequence % (1 << FLOW_SEQUENCE_BITS),
            _ => {
                u64::from(priority.share.0) << FLOW_SHARE_SHIFT
                    | (sequence % (1 << FLOW_SHARE_SHIFT))
            }
        };
        JobId::from_flow(priority.get_flow_prefix() << FLOW_SEQUENCE_BITS | suffix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_precedes_a_query_that_another_node_received_later() {
        let [first, second] = [9, 2].map(|index| JobIdGenerator::new(NodeId(index), u64::MAX));
        let priority = first.assign_priority(7_000_000, Share(200));
        let later_job = second.generate_id(second.assign_priority(7_001_000, Share(1)));
        let retry = first.generate_id(priority);
        assert!(retry.to_flow() < later_job.to_flow());
        assert_eq!(retry.get_priority(), priority);
        assert_eq!([retry, later_job].map(JobId::get_coordinator), [NodeId(9), NodeId(2)]);
    }

    #[test]
    fn timestamps_are_distinct_and_follow_a_clock_that_is_set_back() {
        let generator = JobIdGenerator::new(NodeId(0), 0);
        let times = [60_000_000, 60_000_000, 60_000_500, 5_000_000];
        let timestamps = times.map(|time| generator.assign_priority(time, Share::SYSTEM).timestamp);
        assert_eq!(timestamps, [60_001, 60_002, 60_003, 5_001]);
    }
}
