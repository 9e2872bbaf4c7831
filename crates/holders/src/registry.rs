//! The keys that ranks have registered with the directory's node since an epoch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cutwise_runtime::Reservation;
use cutwise_types::NodeId;

use crate::{HolderMap, IndexMemory, KeyCode, KeySet};

/// A correction sends every shared key to all ranks.
const MAX_SHARED_KEY_COUNT: usize = 100_000;
const MAX_KEY_COUNT: usize = 1_000_000;
/// The memory of one key in its call and in a layer.
const KEY_BYTES: usize = 24;

/// The holders of each registered key, with those at the epoch. Cloning is cheap.
///
/// Invariant: holders are only added, and no entry is widespread.
#[derive(Clone, Default)]
pub(crate) struct RegisteredEntries {
    /// Each overrides those before it, and is less than half their size.
    layers: Vec<Arc<HolderMap>>,
}

#[derive(Default)]
pub(crate) struct KeyRegistry {
    pub entries: RegisteredEntries,
    /// The keys of each accepted call of each rank, in order.
    calls: BTreeMap<NodeId, Vec<KeySet>>,
    key_count: usize,
    shared_key_count: usize,
    reservation: Option<Reservation>,
}

impl RegisteredEntries {
    /// `published` has the entries of `codes` at the epoch.
    pub fn find_holders(&self, codes: &[KeyCode], published: HolderMap) -> HolderMap {
        let maps = self.layers.iter().map(|layer| layer.select_codes(codes));
        maps.filter(|map| !map.is_empty()).fold(published, |total, map| total.append_changes(&map))
    }

    pub fn select_shared(&self) -> HolderMap {
        let maps = self.layers.iter().map(|layer| layer.select_shared());
        maps.fold(HolderMap::default(), |total, map| total.append_changes(&map))
    }

    fn add_layer(&mut self, mut map: HolderMap) {
        while let Some(last) = self.layers.pop_if(|last| last.len() <= 2 * map.len()) {
            map = last.append_changes(&map);
        }
        self.layers.push(Arc::new(map));
    }
}

impl KeyRegistry {
    pub fn list_calls(&self, rank: NodeId, calls: Range<usize>) -> Option<Vec<KeySet>> {
        Some(self.calls.get(&rank)?.get(calls)?.to_vec())
    }

    /// See [`crate::KeyDirectory::register_keys`].
    pub fn add_keys(
        &mut self,
        rank: NodeId,
        keys: &KeySet,
        find_published: impl FnOnce(&[KeyCode]) -> Option<HolderMap>,
        memory: &IndexMemory,
    ) -> Option<HolderMap> {
        let added = HolderMap::from_keys(rank, keys);
        let published = find_published(added.get_codes())?;
        let key_count = self.key_count + keys.len();
        if key_count > MAX_KEY_COUNT || self.shared_key_count > MAX_SHARED_KEY_COUNT {
            return None;
        }
        self.reservation = Some(memory.reserve(key_count * KEY_BYTES).ok()?);
        let entries = self.entries.find_holders(added.get_codes(), published).merge(&added);
        let shared_entries = entries.select_shared();
        self.entries.add_layer(entries.select_listed());
        self.calls.entry(rank).or_default().push(keys.clone());
        self.key_count = key_count;
        self.shared_key_count += shared_entries.len();
        Some(shared_entries)
    }
}
