//! The keys that ranks have registered with the directory's node since an epoch.

use std::ops::Range;

use cutwise_runtime::Reservation;
use cutwise_types::NodeId;
use foldhash::HashMap;

use crate::{HolderMap, Holders, IndexMemory, KeyCode, KeySet, Sides};

/// A correction sends every shared key to all ranks.
const MAX_SHARED_KEY_COUNT: usize = 100_000;
const MAX_KEY_COUNT: usize = 1_000_000;
/// The memory of one key in its call and in a hash table that is two thirds full.
const KEY_BYTES: usize = 38;
const SHARED_KEY_BYTES: usize = 80;

/// Invariant: holders are only added, and no entry is widespread.
#[derive(Default)]
pub(crate) struct KeyRegistry {
    private_keys: HashMap<KeyCode, (NodeId, Sides)>,
    shared_keys: HashMap<KeyCode, Holders>,
    /// The keys of each accepted call of each rank, in order.
    calls: HashMap<NodeId, Vec<KeySet>>,
    call_key_count: usize,
    reservation: Option<Reservation>,
}

impl KeyRegistry {
    /// Includes the holders at the epoch.
    pub fn find_holders(&self, code: KeyCode) -> Option<Holders> {
        let find_private =
            || self.private_keys.get(&code).map(|&(rank, sides)| Holders::single(rank, sides));
        self.shared_keys.get(&code).cloned().or_else(find_private)
    }

    pub fn list_shared_keys(&self, sides: Sides) -> HolderMap {
        let entries = self.shared_keys.iter();
        entries.map(|(&code, holders)| (code, holders.select_sides(sides))).collect()
    }

    pub fn list_calls(&self, rank: NodeId, calls: Range<usize>) -> Option<Vec<KeySet>> {
        Some(self.calls.get(&rank)?.get(calls)?.to_vec())
    }

    /// See [`crate::KeyDirectory::register_keys`].
    pub fn add_keys<'a>(
        &mut self,
        rank: NodeId,
        keys: &KeySet,
        find_published: impl Fn(KeyCode) -> Option<&'a Holders>,
        memory: &IndexMemory,
    ) -> Option<HolderMap> {
        let (key_count, shared_count) = (self.call_key_count + keys.len(), self.shared_keys.len());
        if key_count > MAX_KEY_COUNT || shared_count > MAX_SHARED_KEY_COUNT {
            return None;
        }
        let byte_count = key_count * KEY_BYTES + shared_count * SHARED_KEY_BYTES;
        self.reservation = Some(memory.reserve(byte_count).ok()?);
        self.call_key_count = key_count;
        self.calls.entry(rank).or_default().push(keys.clone());
        let mut entries = Vec::new();
        for (code, sides) in keys.iter() {
            let holders = self.find_holders(code).or_else(|| find_published(code).cloned());
            let holders = holders.unwrap_or_default().merge(&Holders::single(rank, sides));
            match *holders.get_listed_holders() {
                [holder] => self.private_keys.extend([(code, holder)]),
                [] => entries.push((code, holders)),
                _ => {
                    self.shared_keys.insert(code, holders.clone());
                    entries.push((code, holders));
                }
            }
        }
        Some(entries.into_iter().collect())
    }
}
