//! Decides in which order the ranks of a job pin, and how long their fences may last.
//!
//! A fence lasts until the last rank has pinned, so one slow rank would delay the writes of all. The few
//! ranks behind a slow link therefore pin *early*, and the others only after those have reported. The
//! lease of the others follows the measured time of their pins. See journal/design/pin-order.md.

use std::iter::successors;
use std::time::Duration;

use cutwise_topology::Tree;
use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Below this delay of a link, a second round of pins costs queries more than it saves writes.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(60);
/// So it does unless the early ranks are this many times as far away as all others.
const MIN_DISTANCE_RATIO: u32 = 3;
/// Outlasts the suspicion of a paused node, and a replica's wait before it may be read.
const BASE_LEASE: Duration = Duration::from_secs(1);
const LEASE_PER_PIN_TIME: u32 = 3;
/// The average moves by the difference to a new measurement, divided by this.
const SMOOTHING_DIVISOR: u32 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PinSchedule {
    /// The ranks that pin early, together with their descendants in the control tree.
    pub early_roots: NodeSet,
    lease_milliseconds: u32,
    early_lease_milliseconds: Option<u32>,
}

/// The average time from the start of the pins, other than the early ones, to their last report.
#[derive(Default)]
pub(crate) struct PinTime(Mutex<Duration>);

impl PinTime {
    pub fn record_time(&self, time: Duration) {
        let mut average = self.0.lock();
        *average = (*average * (SMOOTHING_DIVISOR - 1) + time) / SMOOTHING_DIVISOR;
    }

    pub fn get_average(&self) -> Duration {
        *self.0.lock()
    }
}

impl PinSchedule {
    /// `get_delay` returns the one-way delay between a child and its parent. `expected_time` is that of
    /// earlier pins; with `max_lease`, all ranks get that lease.
    pub fn new(
        tree: &Tree,
        homes: &NodeSet,
        get_delay: impl Fn(NodeId, NodeId) -> Duration,
        expected_time: Duration,
        max_lease: Duration,
    ) -> Self {
        let delays = Vec::from_iter((0..).map(NodeId).zip(&tree.parents).map(|(child, parent)| {
            parent.map_or(Duration::ZERO, |parent| get_delay(child, parent))
        }));
        let (mut early_roots, mut early_count) = (NodeSet::new(), 0);
        // Of the homes that are behind no slow link, and of the others.
        let (mut near_distance, mut far_distance) = (Duration::ZERO, Duration::ZERO);
        for home in homes.iter() {
            let distance = iterate_path(tree, home).map(|rank| delays[rank.index()]).sum();
            match iterate_path(tree, home)
                .filter(|rank| delays[rank.index()] >= MIN_SLOW_DELAY)
                .last()
            {
                Some(root) => {
                    early_roots.insert(root);
                    (early_count, far_distance) = (early_count + 1, far_distance.max(distance));
                }
                None => near_distance = near_distance.max(distance),
            }
        }
        if 2 * early_count >= homes.len() || far_distance < MIN_DISTANCE_RATIO * near_distance {
            (early_roots, near_distance) = (NodeSet::new(), near_distance.max(far_distance));
        }
        let lease = BASE_LEASE + LEASE_PER_PIN_TIME * expected_time.max(2 * near_distance);
        Self {
            lease_milliseconds: lease.min(max_lease).as_millis() as u32,
            early_lease_milliseconds: (!early_roots.is_empty())
                .then_some(max_lease.as_millis() as u32),
            early_roots,
        }
    }

    pub fn is_early(&self, tree: &Tree, rank: NodeId) -> bool {
        iterate_path(tree, rank).any(|rank| self.early_roots.contains(rank))
    }

    /// Whether the subtree of `rank`, which must not be early, has early ranks.
    pub fn has_early_descendants(&self, tree: &Tree, rank: NodeId) -> bool {
        let mut ancestors = self.early_roots.iter().flat_map(|root| iterate_path(tree, root));
        ancestors.any(|ancestor| ancestor == rank)
    }

    pub fn get_lease(&self, is_early: bool) -> Duration {
        let milliseconds = self.early_lease_milliseconds.filter(|_| is_early);
        Duration::from_millis(milliseconds.unwrap_or(self.lease_milliseconds).into())
    }
}

/// Yields `rank` and its ancestors.
fn iterate_path(tree: &Tree, rank: NodeId) -> impl Iterator<Item = NodeId> {
    successors(Some(rank), |&rank| tree.get_parent(rank))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_LEASE: Duration = Duration::from_secs(9);

    /// Returns the schedule of a line of ten ranks whose root is rank 0.
    fn schedule_line(
        slow_rank: u16,
        delay_ms: u64,
        expected_time: Duration,
    ) -> (Tree, PinSchedule) {
        let parents = (0..10u16).map(|rank| rank.checked_sub(1).map(NodeId)).collect();
        let tree = Tree { root: NodeId(0), parents };
        let get_delay = |child: NodeId, _| {
            Duration::from_millis(if child.0 == slow_rank { delay_ms } else { 5 })
        };
        let schedule =
            PinSchedule::new(&tree, &tree.list_members(), get_delay, expected_time, MAX_LEASE);
        (tree, schedule)
    }

    #[test]
    fn only_a_minority_behind_a_slow_link_pins_early() {
        for (slow_rank, delay_ms, expected_count, expected_lease_ms) in
            [(8, 600, 2, 1210), (8, 40, 0, 1480), (3, 600, 0, 4840)]
        {
            let (tree, schedule) = schedule_line(slow_rank, delay_ms, Duration::ZERO);
            let ranks = tree.list_members();
            assert_eq!(
                ranks.iter().filter(|&rank| schedule.is_early(&tree, rank)).count(),
                expected_count
            );
            assert_eq!(schedule.get_lease(false).as_millis(), expected_lease_ms);
            assert_eq!(schedule.get_lease(true) == MAX_LEASE, expected_count > 0);
        }
    }

    #[test]
    fn the_lease_follows_the_measured_time_up_to_the_maximum() {
        let get_lease =
            |seconds| schedule_line(0, 0, Duration::from_secs(seconds)).1.get_lease(false);
        assert_eq!([1, 5].map(get_lease), [Duration::from_secs(4), MAX_LEASE]);
    }
}
