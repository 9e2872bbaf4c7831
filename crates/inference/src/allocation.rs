//! Charges the memory of a table to the budget before it is allocated.

use cutwise_runtime::{MemoryBudget, Reservation, check_cancellation};
use cutwise_types::Result;

/// Most tables are smaller, and the stage that keeps them reserves their total.
const RESERVATION_STEP_BYTES: usize = 16 << 10;
/// A vector or a hash table that doubles has about this many slots for each item, at most.
pub const GROWTH_FACTOR: usize = 2;

/// The memory of one table, or of the scratch data that builds it.
pub struct Allocation<'a> {
    memory: &'a MemoryBudget,
    reservation: Option<Box<Reservation>>,
    /// Invariant: below `RESERVATION_STEP_BYTES`.
    unreserved_bytes: usize,
}

impl<'a> Allocation<'a> {
    pub fn new(memory: &'a MemoryBudget) -> Self {
        Self { memory, reservation: None, unreserved_bytes: 0 }
    }

    /// Fails if `byte_count` more bytes do not fit, or if the computation was cancelled.
    #[inline]
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.unreserved_bytes += byte_count;
        if self.unreserved_bytes < RESERVATION_STEP_BYTES {
            return Ok(());
        }
        let reservation =
            self.reservation.get_or_insert_with(|| Box::new(self.memory.create_reservation()));
        reservation.grow(std::mem::take(&mut self.unreserved_bytes))?;
        check_cancellation()
    }

    pub fn into_reservation(self) -> Option<Box<Reservation>> {
        self.reservation
    }
}
