//! The holders of every key of an epoch, on one node.
//!
//! With it, the root of a query's tree checks the pending keys alone, instead of asking every rank.
//! Ranks also register their new keys with it, before any query needs them.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cutwise_collective::Communicator;
use cutwise_runtime::Reservation;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result, mix_bits};
use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::registry::{KeyRegistry, RegisteredEntries};
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{DirectoryState, HolderMap, IndexMemory, KeyCode, KeySet, KnownKeys};

/// The changes are merged into the base once they have this share of its keys.
const MERGE_DIVISOR: usize = 8;

struct ChargedMap {
    map: HolderMap,
    _reservation: Reservation,
}

impl ChargedMap {
    fn new(map: HolderMap, memory: &IndexMemory) -> Result<Self> {
        Ok(Self { _reservation: memory.reserve(map.estimate_bytes())?, map })
    }
}

/// Invariant: once complete, it lists exactly the known keys of all ranks at its epoch.
#[derive(Default)]
pub struct KeyDirectory {
    /// The keys of an earlier epoch. They may still be on their way while later epochs are made.
    base: Arc<OnceLock<ChargedMap>>,
    changes: Option<ChargedMap>,
    /// Only the root of the refresh that made the epoch has one, so an epoch never has two.
    registry: Option<Mutex<KeyRegistry>>,
}

impl KeyDirectory {
    /// Returns the directory of the next epoch, in which the keys of `entries` have those holders.
    pub fn with_changes(&self, entries: &HolderMap, memory: &IndexMemory) -> Result<Self> {
        let changes = match &self.changes {
            Some(changes) => changes.map.append_changes(entries),
            None => entries.clone(),
        };
        let (base, changes) =
            match self.base.get().filter(|base| changes.len() > base.map.len() / MERGE_DIVISOR) {
                Some(base) => {
                    let map = base.map.combine_entries(&changes, |old, new| {
                        new.or(old).filter(|holders| holders.count_holders() > 0).cloned()
                    });
                    (Arc::new(ChargedMap::new(map, memory)?.into()), None)
                }
                None => (self.base.clone(), Some(ChargedMap::new(changes, memory)?)),
            };
        Ok(Self { base, changes, registry: Some(Mutex::default()) })
    }

    /// Adds `rank` to the holders of `keys`, and returns the entries of those that are then shared.
    /// A key whose returned entry is widespread was not added. Returns `None` if the directory is
    /// incomplete, or its registry is missing or full.
    pub fn register_keys(
        &self,
        rank: NodeId,
        keys: &KeySet,
        memory: &IndexMemory,
    ) -> Option<HolderMap> {
        self.registry.as_ref()?.lock().add_keys(
            rank,
            keys,
            |codes| self.find_holders(codes),
            memory,
        )
    }

    /// Returns `None` until the directory is complete.
    pub(crate) fn find_holders(&self, codes: &[KeyCode]) -> Option<HolderMap> {
        let entries = self.base.get()?.map.select_codes(codes);
        let changes = self.changes.as_ref().map(|changes| changes.map.select_codes(codes));
        Some(entries.append_changes(&changes.unwrap_or_default()))
    }

    pub(crate) fn get_registered_entries(&self) -> Option<RegisteredEntries> {
        Some(self.registry.as_ref()?.lock().entries.clone())
    }

    /// Returns the keys that `rank` has registered in its `calls`, which are numbered from zero.
    pub fn find_call_keys(&self, rank: NodeId, calls: Range<usize>) -> Option<KeySet> {
        if calls.is_empty() {
            return Some(KeySet::default());
        }
        let calls = self.registry.as_ref()?.lock().list_calls(rank, calls)?;
        Some(KeySet::union_all(calls))
    }

    pub fn get_state(&self) -> DirectoryState {
        match self.base.get() {
            Some(_) => DirectoryState::Complete { has_registry: self.registry.is_some() },
            None => DirectoryState::Incomplete,
        }
    }

    /// Returns the ascending codes that only each of `ranks` holds. Reads all entries, if there is a rank.
    pub(crate) fn list_private_codes(
        &self,
        ranks: impl Iterator<Item = NodeId>,
    ) -> HashMap<NodeId, Vec<KeyCode>> {
        let mut codes = HashMap::from_iter(ranks.map(|rank| (rank, Vec::new())));
        let Some(base) = self.base.get().filter(|_| !codes.is_empty()) else { return codes };
        let changes = self.changes.iter().flat_map(|changes| changes.map.iter());
        for entry in changes.merge_join_by(base.map.iter(), |new, old| new.0.cmp(&old.0)) {
            let (code, holders) = entry.into_left();
            if let [(rank, _)] = holders.get_listed_holders()
                && let Some(codes) = codes.get_mut(rank)
            {
                codes.push(code);
            }
        }
        codes
    }
}

/// Sends the `known` keys of every member of `tree` to the root, whose `directory` they complete,
/// with those made from it. A relay holds one of `chunk_count` chunks at a time.
pub async fn fill_directory(
    channel: &Communicator,
    tree: &Tree,
    known: KnownKeys,
    chunk_count: usize,
    directory: Option<Arc<KeyDirectory>>,
    memory: &IndexMemory,
) -> Result<()> {
    let (rank, parent) = (channel.rank(), tree.get_parent(channel.rank()));
    let chunks = compute_keys(known.count_entries(), move || {
        let mut chunks = vec![Vec::new(); chunk_count];
        for key in known.iterate_keys() {
            // Neighbouring codes share a chunk, so that their runs still compress.
            chunks[mix_bits((key.0 >> 10) as u64) as usize % chunk_count].push(key);
        }
        Ok(chunks)
    })
    .await?;
    let mut maps = Vec::new();
    for keys in chunks {
        let (messages, key_count) = receive_child_keys(channel, tree).await?;
        let (map, message) = compute_keys(key_count + keys.len(), move || {
            let mut map = HolderMap::from_keys(rank, &KeySet::from_sorted(keys.into_iter()));
            for (_, message) in messages {
                map = map.merge(&message.decode_value()?);
            }
            let message = parent.map(|_| EncodedKeys::new(map.len(), &map));
            Ok((map, message))
        })
        .await?;
        match parent.zip(message) {
            Some((parent, message)) => channel.send(parent, &message),
            None => maps.push(map),
        }
    }
    let Some(directory) = directory.filter(|_| parent.is_none()) else { return Ok(()) };
    let memory = memory.clone();
    compute_keys(maps.iter().map(HolderMap::len).sum(), move || {
        directory.base.set(ChargedMap::new(HolderMap::merge_all(maps), &memory)?).ok();
        Ok(())
    })
    .await
}
