//! What code inside a computation can reach without a parameter: the computation's cancellation,
//! the node's memory budget, and state that ends with the computation.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cutwise_types::{Error, Result, SqlState};

use crate::{MemoryBudget, Reservation};

thread_local! {
    static BUDGET: RefCell<MemoryBudget> = RefCell::new(MemoryBudget::unlimited());
    static IS_CANCELLED: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
    static STATE: RefCell<Vec<Rc<dyn Any>>> = const { RefCell::new(Vec::new()) };
}

/// Sets the budget of [`create_scratch_reservation`] for this thread and the computations that it
/// starts. Simulated nodes share a thread, and so the budget of the last one that started.
pub fn set_scratch_budget(budget: MemoryBudget) {
    BUDGET.set(budget);
}

/// Returns an empty reservation for memory that does not outlive the current computation.
pub fn create_scratch_reservation() -> Reservation {
    BUDGET.with_borrow(MemoryBudget::create_reservation)
}

/// Fails with SQLSTATE 57014 if the future of the current [`run_compute`](crate::run_compute) was
/// dropped.
#[inline]
pub fn check_cancellation() -> Result<()> {
    if IS_CANCELLED
        .with_borrow(|flag| flag.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed)))
    {
        return Err(Error::new(SqlState::CANCELLED, "the query was cancelled"));
    }
    Ok(())
}

/// Returns the flag that [`check_cancellation`] reads.
pub fn get_cancellation_flag() -> Arc<AtomicBool> {
    IS_CANCELLED.with_borrow(Clone::clone).unwrap_or_default()
}

pub fn is_in_computation() -> bool {
    IS_CANCELLED.with_borrow(Option::is_some)
}

/// Returns the current computation's value of type `T`, which is dropped when the computation ends.
/// Outside a computation, the value belongs to the thread.
pub fn get_computation_state<T: Default + 'static>() -> Rc<T> {
    STATE.with_borrow_mut(|values| {
        values.iter().find_map(|value| value.clone().downcast().ok()).unwrap_or_else(|| {
            let value = Rc::<T>::default();
            values.push(value.clone());
            value
        })
    })
}

/// Drops the values of [`get_computation_state`].
pub fn clear_computation_state() {
    STATE.take();
}

/// Dropping it cancels the computation.
#[derive(Default)]
pub(super) struct ComputationScope(Arc<AtomicBool>);

impl ComputationScope {
    /// `work` must not panic.
    pub fn enclose_work<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> T + use<T, F> {
        enclose_with_flag(self.0.clone(), work)
    }
}

/// Gives `work`, which must not panic, the budget and the cancellation of the current computation.
pub(super) fn enclose_in_current_scope<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    enclose_with_flag(get_cancellation_flag(), work)
}

fn enclose_with_flag<T>(
    is_cancelled: Arc<AtomicBool>,
    work: impl FnOnce() -> T,
) -> impl FnOnce() -> T {
    let budget = BUDGET.with_borrow(MemoryBudget::clone);
    move || {
        let previous =
            (BUDGET.replace(budget), IS_CANCELLED.replace(Some(is_cancelled)), STATE.take());
        let output = work();
        BUDGET.set(previous.0);
        IS_CANCELLED.set(previous.1);
        STATE.replace(previous.2);
        output
    }
}

impl Drop for ComputationScope {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
