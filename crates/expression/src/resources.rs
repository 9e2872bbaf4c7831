//! Subjects evaluation to the node's memory limit and to cancellation.
//!
//! A function calls [`reserve_bytes`] before an allocation that may be much larger than its input,
//! and [`record_work`] in a loop that may run much longer than its input is.

use std::cell::{Cell, RefCell};

use cutwise_runtime::{
    Reservation, check_cancellation, create_scratch_reservation, yield_if_preempted,
};
use cutwise_types::{Result, Value};

/// The budget is charged in whole units, so an ordinary batch never touches it.
const RESERVATION_UNIT_BYTES: usize = 2 << 20;
/// About a millisecond.
const WORK_BETWEEN_CHECKS: usize = 1 << 20;
/// An array element with a short text, and its copy while the array is built.
pub const ELEMENT_BYTES: usize = 2 * size_of::<Value>() + 32;

thread_local! {
    static HELD_BYTES: Cell<usize> = const { Cell::new(0) };
    /// Covers the whole units of `HELD_BYTES`.
    static RESERVATION: RefCell<Option<Reservation>> = const { RefCell::new(None) };
    static UNCHECKED_WORK: Cell<usize> = const { Cell::new(0) };
}

/// Dropping it releases the bytes that were reserved since it was opened.
pub struct MemoryScope {
    start_bytes: usize,
}

impl MemoryScope {
    #[inline]
    pub fn open() -> Self {
        Self { start_bytes: HELD_BYTES.get() }
    }
}

impl Drop for MemoryScope {
    #[inline]
    fn drop(&mut self) {
        set_held_bytes(self.start_bytes).expect("shrinking a reservation cannot fail");
    }
}

/// Reserves until the innermost [`MemoryScope`] ends.
#[inline]
pub fn reserve_bytes(byte_count: usize) -> Result<()> {
    set_held_bytes(HELD_BYTES.get().saturating_add(byte_count))
}

#[inline]
fn set_held_bytes(byte_count: usize) -> Result<()> {
    let unit_count = byte_count / RESERVATION_UNIT_BYTES;
    if unit_count != HELD_BYTES.get() / RESERVATION_UNIT_BYTES {
        resize_reservation(unit_count * RESERVATION_UNIT_BYTES)?;
    }
    HELD_BYTES.set(byte_count);
    Ok(())
}

#[cold]
fn resize_reservation(byte_count: usize) -> Result<()> {
    if byte_count == 0 {
        RESERVATION.set(None);
        return Ok(());
    }
    // A reservation that failed to grow may be of an earlier computation's budget.
    RESERVATION.with_borrow_mut(|reservation| {
        reservation.take_if(|reservation| reservation.get_byte_count() == 0)
    });
    RESERVATION.with_borrow_mut(|reservation| {
        reservation.get_or_insert_with(create_scratch_reservation).resize(byte_count)
    })
}

/// Counts `work`, whose unit is about a nanosecond. After enough of it, lets shorter computations
/// run, and fails if this one was cancelled.
#[inline]
pub fn record_work(work: usize) -> Result<()> {
    let total = UNCHECKED_WORK.get().saturating_add(work);
    if total < WORK_BETWEEN_CHECKS {
        UNCHECKED_WORK.set(total);
        return Ok(());
    }
    UNCHECKED_WORK.set(0);
    yield_if_preempted();
    check_cancellation()
}
