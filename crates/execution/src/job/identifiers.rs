//! Names each attempt of a job, in a way that orders queries by age.

use cutwise_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The timestamp of refresh jobs. They go first, because every query gets cheaper when one finishes.
const REFRESH_TIMESTAMP: u16 = 0;

/// A query's position in the order of submission anywhere in the mesh. It affects scheduling only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    /// A Lamport timestamp. When it wraps around, the queries in flight count as the youngest.
    timestamp: u16,
    coordinator: NodeId,
}

/// Identifies one attempt, and is its flow on the links: its priority in the top 32 bits, and a
/// sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct JobId([u8; 8]);

impl JobId {
    pub fn from_flow(flow: u64) -> Self {
        Self(flow.to_le_bytes())
    }

    pub fn to_flow(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    pub fn get_coordinator(self) -> NodeId {
        NodeId((self.to_flow() >> 32) as u16)
    }

    pub fn get_priority(self) -> Priority {
        Priority { timestamp: (self.to_flow() >> 48) as u16, coordinator: self.get_coordinator() }
    }
}

pub(crate) struct JobIdGenerator {
    coordinator: NodeId,
    latest_timestamp: Mutex<u16>,
    sequence: Mutex<u32>,
}

impl JobIdGenerator {
    /// `first_sequence` must be random, so that a restarted node reuses no identifier.
    pub fn new(coordinator: NodeId, first_sequence: u32) -> Self {
        let latest_timestamp = REFRESH_TIMESTAMP.into();
        Self { coordinator, latest_timestamp, sequence: first_sequence.into() }
    }

    /// Returns a priority behind that of every job that this node has seen.
    pub fn assign_priority(&self) -> Priority {
        let mut timestamp = self.latest_timestamp.lock();
        *timestamp = timestamp.wrapping_add(1);
        Priority { timestamp: *timestamp, coordinator: self.coordinator }
    }

    pub fn get_refresh_priority(&self) -> Priority {
        Priority { timestamp: REFRESH_TIMESTAMP, coordinator: self.coordinator }
    }

    pub fn observe_job(&self, job: JobId) {
        let (timestamp, mut latest) = (job.get_priority().timestamp, self.latest_timestamp.lock());
        let is_later = timestamp.wrapping_sub(*latest).cast_signed() > 0;
        if timestamp != REFRESH_TIMESTAMP && (is_later || *latest == REFRESH_TIMESTAMP) {
            *latest = timestamp;
        }
    }

    pub fn generate_id(&self, priority: Priority) -> JobId {
        let mut sequence = self.sequence.lock();
        *sequence = sequence.wrapping_add(1);
        let prefix = u64::from(priority.timestamp) << 16 | u64::from(self.coordinator.0);
        JobId::from_flow(prefix << 32 | u64::from(*sequence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_id(generator: &JobIdGenerator, timestamp: u16) -> JobId {
        generator.generate_id(Priority { timestamp, coordinator: generator.coordinator })
    }

    #[test]
    fn retry_precedes_a_query_that_another_node_received_later() {
        let [first, second] = [9, 2].map(|index| JobIdGenerator::new(NodeId(index), u32::MAX));
        second.observe_job(generate_id(&first, 40_000));
        let later_job = second.generate_id(second.assign_priority());
        let retry = generate_id(&first, 40_000);
        assert!(retry.to_flow() < later_job.to_flow());
        assert_eq!([retry, later_job].map(JobId::get_coordinator), [NodeId(9), NodeId(2)]);
    }

    #[test]
    fn timestamps_continue_after_they_wrap_around() {
        let generator = JobIdGenerator::new(NodeId(0), 0);
        for timestamp in [65_530, 3, 65_535] {
            generator.observe_job(generate_id(&generator, timestamp));
        }
        assert_eq!(generator.assign_priority().timestamp, 4);
    }
}
