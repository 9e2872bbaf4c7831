//! The fences that queries hold on one copy.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{NodeId, TableId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Position;

/// The counters of both nodes start again when their process does. Using both means that a late
/// release cannot match a new fence after either node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FenceId {
    pub number: u64,
    /// The pinning candidate and the number of its own fence, if it is another node.
    pub requester: Option<(NodeId, u64)>,
}

pub(crate) struct Fences {
    fences: BTreeMap<FenceId, FenceRecord>,
    next_number: u64,
    /// When the untracked fences expire: those that an earlier process or another node granted.
    pub untracked_expiry: Instant,
}

struct FenceRecord {
    /// `None` fences every table.
    tables: Option<Vec<TableId>>,
    pinned_position: Position,
    expiry: Instant,
}

impl Fences {
    pub fn new(untracked_expiry: Instant) -> Self {
        Self { fences: BTreeMap::new(), next_number: 0, untracked_expiry }
    }

    pub fn add_fence(
        &mut self,
        requester: Option<(NodeId, u64)>,
        tables: Option<&[TableId]>,
        pinned_position: Position,
        lease: Duration,
    ) -> FenceId {
        let now = Instant::now();
        self.fences.retain(|_, fence| fence.expiry > now);
        self.next_number += 1;
        let id = FenceId { number: self.next_number, requester };
        if !is_fault_planted(PlantedFault::MissingFence) {
            let tables = tables.map(<[_]>::to_vec);
            self.fences.insert(id, FenceRecord { tables, pinned_position, expiry: now + lease });
        }
        id
    }

    pub fn add_untracked_fences(&mut self, remaining_lease: Duration) {
        self.untracked_expiry = self.untracked_expiry.max(Instant::now() + remaining_lease);
    }

    pub fn remove_fence(&mut self, id: FenceId) {
        self.fences.remove(&id);
    }

    pub fn compute_remaining_lease(&self) -> Duration {
        let expiries = self.fences.values().map(|fence| fence.expiry);
        expiries.fold(self.untracked_expiry, Instant::max).saturating_duration_since(Instant::now())
    }

    /// Returns when the last fence expires that leaves out the entry at `position`, which touches
    /// `tables` (`None` for all). A fence whose pin includes the entry does not delay it, so later
    /// queries cannot starve a write.
    pub fn find_blocking_expiry(
        &self,
        position: Position,
        tables: Option<&[TableId]>,
    ) -> Option<Instant> {
        let is_blocking = |fence: &&FenceRecord| {
            let both_sets = fence.tables.as_ref().zip(tables);
            fence.pinned_position < position
                && both_sets.is_none_or(|(fenced, touched)| {
                    touched.iter().any(|table| fenced.contains(table))
                })
        };
        let expiry = self.fences.values().filter(is_blocking).map(|fence| fence.expiry).max()?;
        (expiry > Instant::now()).then_some(expiry)
    }
}
