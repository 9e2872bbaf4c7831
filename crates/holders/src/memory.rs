//! The share of a node's memory limit that holder indexes take.

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;

/// One account for all indexes of a node. Clones are the same account.
#[derive(Clone)]
pub struct IndexMemory(MemoryBudget);

impl IndexMemory {
    pub fn new(budget: &MemoryBudget) -> Self {
        Self(budget.open_account())
    }

    pub fn get_used_bytes(&self) -> usize {
        self.0.get_used_bytes()
    }

    /// Up to a quarter of the limit, this succeeds even while queries hold all memory: they spill
    /// or end soon, whereas an index that failed stays unavailable for minutes.
    pub fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        let mut reservation = self.0.create_reservation();
        if let Err(error) = reservation.grow(byte_count) {
            if self.0.get_used_bytes() + byte_count > self.0.get_limit_bytes() / 4 {
                return Err(error);
            }
            reservation.grow_unconditionally(byte_count);
        }
        Ok(reservation)
    }
}
