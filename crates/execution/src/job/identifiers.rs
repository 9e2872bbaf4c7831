//! Names each attempt of a job, so that links can serve older queries first.

use cutwise_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A query's position in the order in which queries were submitted anywhere in the mesh. It is a
/// Lamport timestamp that wraps around, and it affects scheduling only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Priority(u16);

impl Priority {
    /// For refresh jobs: every query gets cheaper when one finishes.
    pub const HIGHEST: Self = Self(0);
}

/// Identifies one attempt, and is its flow on the links. From the top, it has the priority and the
/// coordinator in 16 bits each, and a sequence number in 32.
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
}

pub(crate) struct JobIdGenerator {
    coordinator: NodeId,
    latest_priority: Mutex<Priority>,
    sequence: Mutex<u32>,
}

impl JobIdGenerator {
    /// `first_sequence` must be random, so that a restarted node reuses no identifier.
    pub fn new(coordinator: NodeId, first_sequence: u32) -> Self {
        Self { coordinator, latest_priority: Mutex::default(), sequence: first_sequence.into() }
    }

    /// Returns a priority behind that of every job that this node has seen.
    pub fn assign_priority(&self) -> Priority {
        let mut latest = self.latest_priority.lock();
        latest.0 = latest.0.wrapping_add(1);
        *latest
    }

    pub fn observe_job(&self, job: JobId) {
        let priority = Priority((job.to_flow() >> 48) as u16);
        let mut latest = self.latest_priority.lock();
        let is_later = priority.0.wrapping_sub(latest.0).cast_signed() > 0;
        if priority != Priority::HIGHEST && (is_later || *latest == Priority::default()) {
            *latest = priority;
        }
    }

    pub fn generate_id(&self, priority: Priority) -> JobId {
        let mut sequence = self.sequence.lock();
        *sequence = sequence.wrapping_add(1);
        let prefix = u64::from(priority.0) << 16 | u64::from(self.coordinator.0);
        JobId::from_flow(prefix << 32 | u64::from(*sequence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_precedes_a_query_that_another_node_received_later() {
        let [first, second] = [9, 2].map(|index| JobIdGenerator::new(NodeId(index), u32::MAX));
        let priority = Priority(40_000);
        second.observe_job(first.generate_id(priority));
        let later_job = second.generate_id(second.assign_priority());
        let retry = first.generate_id(priority);
        assert!(retry.to_flow() < later_job.to_flow());
        assert_eq!([retry, later_job].map(JobId::get_coordinator), [NodeId(9), NodeId(2)]);
    }

    #[test]
    fn priorities_continue_after_they_wrap_around() {
        let generator = JobIdGenerator::new(NodeId(0), 0);
        for priority in [65_530, 3, 65_535] {
            generator.observe_job(generator.generate_id(Priority(priority)));
        }
        assert_eq!(generator.assign_priority(), Priority(4));
    }
}
