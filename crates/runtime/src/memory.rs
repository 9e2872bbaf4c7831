//! The memory that a node's queries, uncommitted writes and queued messages share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cutwise_types::{Error, Result, SqlState};

/// Clones share one budget.
#[derive(Clone, Debug)]
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns a reservation of zero bytes.
    pub fn create_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), byte_count: 0 }
    }

    /// Fails with SQLSTATE 53200 if `byte_count` more bytes would exceed the limit.
    pub fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        let mut reservation = self.create_reservation();
        reservation.grow(byte_count)?;
        Ok(reservation)
    }
}

/// Bytes of a [`MemoryBudget`], which are released on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    byte_count: usize,
}

impl Reservation {
    pub fn grow(&mut self, byte_count: usize) -> Result<()> {
        let MemoryBudget { limit_bytes, used_bytes } = &self.budget;
        let add = |used: usize| used.checked_add(byte_count).filter(|total| total <= limit_bytes);
        if let Err(used) = used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add) {
            let message = format!(
                "out of query memory: {byte_count} more bytes are needed while {used} of \
                 {limit_bytes} bytes are in use"
            );
            return Err(Error::new(SqlState::OUT_OF_MEMORY, message));
        }
        self.byte_count += byte_count;
        Ok(())
    }

    /// Grows even beyond the limit, for memory that has a bound of its own and must not fail because
    /// of a query. Other reservations then fail sooner.
    pub fn grow_unconditionally(&mut self, byte_count: usize) {
        self.budget.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count += byte_count;
    }

    pub fn shrink(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.budget.used_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        if byte_count > self.byte_count {
            return self.grow(byte_count - self.byte_count);
        }
        self.shrink(self.byte_count - byte_count);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
