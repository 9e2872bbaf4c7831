//! Keeps large dictionaries decoded until the current computation ends, within the memory budget.
//!
//! An upsert reads one row at a time, and would otherwise decode a whole dictionary for each.

use std::cell::RefCell;

use cutwise_runtime::{
    Reservation, create_scratch_reservation, get_computation_state, is_in_computation,
};

use crate::layout::Dictionary;

const MAX_RETAINED_BYTES: usize = 32 << 20;

#[derive(Default)]
struct RecentDictionaries(RefCell<Vec<(u128, Dictionary, Reservation)>>);

/// `hash` is that of the encoded dictionary.
pub(crate) fn find_dictionary(hash: u128) -> Option<Dictionary> {
    let recent = get_computation_state::<RecentDictionaries>();
    recent.0.borrow().iter().find(|entry| entry.0 == hash).map(|entry| entry.1.clone())
}

/// Does nothing outside a computation, or if the budget lacks `byte_count` bytes.
pub(crate) fn retain_dictionary(hash: u128, dictionary: &Dictionary, byte_count: usize) {
    let recent = get_computation_state::<RecentDictionaries>();
    let mut entries = recent.0.borrow_mut();
    let mut total_bytes = byte_count;
    entries.retain(|(.., reservation)| {
        total_bytes += reservation.get_byte_count();
        total_bytes <= MAX_RETAINED_BYTES
    });
    let mut reservation = create_scratch_reservation();
    if is_in_computation() && reservation.resize(byte_count).is_ok() {
        entries.insert(0, (hash, dictionary.clone(), reservation));
    }
}
