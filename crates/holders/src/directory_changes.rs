//! What a rank tells the root during a refresh, so that the directory stays exact.
//!
//! The root already has the rank's registered and deleted keys, so the rank only refers to them.

use cutwise_runtime::encode_message;
use cutwise_types::{NodeId, mix_bits};
use serde::{Deserialize, Serialize};

use crate::{EncodedKeys, HolderMap, KeyCode, KeyDirectory, KeySet, RankKeys, Sides};

/// Indexes make the root read its whole directory, which pays only if the codes take more bytes.
const MAX_CODE_BYTES: usize = 4096;

/// What the root of a refresh has for the base epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryState {
    #[default]
    Missing,
    Incomplete,
    Complete {
        has_registry: bool,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DirectoryChanges {
    rank: NodeId,
    /// The keys of this many calls to the registry are now known.
    call_count: usize,
    /// The `KeySet` of the deleted keys that the rank's map lacks. Relays do not decode it.
    deleted_keys: EncodedKeys,
    /// A further one, with indexes into the rank's private keys instead of codes.
    deleted_indexes: EncodedKeys,
    /// Of the codes that `deleted_indexes` stands for.
    checksum: u64,
}

fn compute_checksum(keys: &KeySet) -> u64 {
    keys.iter().fold(0, |sum, (code, _)| sum.wrapping_add(mix_bits(!code as u64)))
}

impl DirectoryChanges {
    /// Returns `None` if there is nothing to tell.
    pub fn new(rank: NodeId, keys: &RankKeys) -> Option<Self> {
        let call_count = keys.folded_call_count;
        if keys.directory_state == DirectoryState::Missing
            || (call_count == 0 && keys.deleted.is_empty())
        {
            return None;
        }
        let is_private = |key: &(KeyCode, Sides)| keys.holders.get(key.0).is_none();
        let deleted = KeySet::from_sorted(keys.deleted.iter().filter(is_private));
        let mut private_codes = Vec::new();
        if keys.directory_state != DirectoryState::Incomplete
            && encode_message(&deleted).len() > MAX_CODE_BYTES.max(deleted.len())
        {
            private_codes.extend(keys.published.iterate_keys().filter(is_private).map(|key| key.0));
            private_codes.dedup();
        }
        let find_index = |key: (KeyCode, Sides)| {
            Some((key, (private_codes.binary_search(&key.0).ok()? as KeyCode, key.1)))
        };
        let (indexed, indexes): (Vec<_>, Vec<_>) = deleted.iter().filter_map(find_index).unzip();
        let [indexed, indexes] =
            [indexed, indexes].map(|keys| KeySet::from_sorted(keys.into_iter()));
        let [deleted_keys, deleted_indexes] =
            [deleted.difference(&indexed), indexes].map(|keys| EncodedKeys::new(keys.len(), &keys));
        let checksum = compute_checksum(&indexed);
        Some(Self { rank, call_count, deleted_keys, deleted_indexes, checksum })
    }
}

impl KeyDirectory {
    /// Returns the holdings that the ranks have registered, or `None` if the registry lacks some.
    pub(crate) fn collect_calls(&self, changes: &[DirectoryChanges]) -> Option<HolderMap> {
        let collect_keys = |&DirectoryChanges { rank, call_count, .. }| {
            Some(HolderMap::from_keys(rank, &self.find_call_keys(rank, 0..call_count)?))
        };
        changes.iter().map(collect_keys).collect::<Option<_>>().map(HolderMap::merge_all)
    }

    /// Returns the holdings that the ranks withdraw. Returns `None` if a rank counts other keys as
    /// private than the directory does, as when a widespread key has lost its other holders.
    pub(crate) fn collect_deletions(&self, changes: &[DirectoryChanges]) -> Option<HolderMap> {
        let indexing_ranks = changes.iter().filter(|changes| changes.deleted_indexes.key_count > 0);
        let private_codes = self.list_private_codes(indexing_ranks.map(|changes| changes.rank));
        let collect_keys = |changes: &DirectoryChanges| {
            let indexes: KeySet = changes.deleted_indexes.decode_value().ok()?;
            let find_key = |(index, sides)| {
                Some((*private_codes.get(&changes.rank)?.get(index as usize)?, sides))
            };
            let indexed = KeySet::from_sorted(indexes.iter().filter_map(find_key));
            let keys = indexed.union(&changes.deleted_keys.decode_value().ok()?);
            (compute_checksum(&indexed) == changes.checksum)
                .then(|| HolderMap::from_keys(changes.rank, &keys))
        };
        changes.iter().map(collect_keys).collect::<Option<_>>().map(HolderMap::merge_all)
    }
}
