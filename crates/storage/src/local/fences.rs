//! The fences that queries hold on one copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{NodeId, TableId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::CopyState;
use crate::Position;
use crate::fragment::entry::Change;
use crate::read_filter::{ChangedRows, ReadFilter};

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
    /// The query has the same answer at this entry as at its pin.
    pinned_position: Position,
    /// Present until an entry is found that may change the answer.
    filter: Option<Arc<ReadFilter>>,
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
            let fence = FenceRecord { tables, pinned_position, filter: None, expiry: now + lease };
            self.fences.insert(id, fence);
        }
        id
    }

    pub fn narrow_fence(&mut self, id: FenceId, filter: Arc<ReadFilter>) {
        self.fences.entry(id).and_modify(|fence| fence.filter = Some(filter));
    }

    /// Moves the pin of each narrow fence over the plain writes up to `position` that cannot change its
    /// query's answer. A pin stays before the first other entry, because later ones may depend on that.
    pub fn advance_pins(&mut self, state: &CopyState, position: Position) {
        let mut decoded_entries = BTreeMap::new();
        for fence in self.fences.values_mut() {
            let (Some(filter), Some(tables)) = (fence.filter.clone(), &fence.tables) else {
                continue;
            };
            for entry in state.list_entries_after(fence.pinned_position).into_iter().flatten() {
                let next_position = entry.compute_position(fence.pinned_position);
                if next_position > position {
                    break;
                }
                let may_change_answer = match &entry.change {
                    Change::Write(changes) => {
                        let decode_rows = || ChangedRows::from_changes(changes);
                        let rows = decoded_entries.entry(next_position).or_insert_with(decode_rows);
                        filter.may_accept_rows(tables, rows)
                    }
                    _ => true,
                };
                if may_change_answer {
                    fence.filter = None;
                    break;
                }
                fence.pinned_position = next_position;
            }
        }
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
