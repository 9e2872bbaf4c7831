//! The messages of a synchronization, and what the root concludes from them.

use cutwise_types::NodeSet;
use serde::{Deserialize, Serialize};

use crate::directory_changes::{DirectoryChanges, DirectoryState};
use crate::guesses::hash_entry;
use crate::{
    EncodedKeys, HolderMap, Holders, KeyCode, KeyDirectory, KeySet, RankKeys, Sides, WidespreadKeys,
};

/// What the ranks of a subtree hold.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub entries: HolderMap,
    /// Ranks whose earlier holdings are void.
    pub reset_ranks: NodeSet,
    /// The sum over ranks of a checksum of their entries for the changed keys.
    pub checksum: u64,
    pub needs_registry: bool,
    pub directory_changes: Vec<DirectoryChanges>,
    pub has_pending_keys: bool,
    pub has_deleted_keys: bool,
    pub is_oversize: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Patch {
    /// False if every holder of each changed key already has its true entry.
    pub is_needed: bool,
    pub has_shared_keys: bool,
    pub reset_ranks: NodeSet,
    /// The shared ones of the changed keys that the receiver's subtree holds.
    pub entries: HolderMap,
    pub widespread_keys: WidespreadKeys,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Announcement {
    Unchanged,
    Oversize,
    RegistryLost,
    ChangedCodes(EncodedKeys),
    /// The patch for the receiver's subtree, and the number of pending keys.
    Resolved(EncodedKeys, usize),
}

impl Report {
    pub fn merge(&mut self, other: &Self) {
        self.entries = self.entries.merge(&other.entries);
        self.reset_ranks = self.reset_ranks.union(&other.reset_ranks);
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.needs_registry |= other.needs_registry;
        self.directory_changes.extend_from_slice(&other.directory_changes);
        self.has_pending_keys |= other.has_pending_keys;
        self.has_deleted_keys |= other.has_deleted_keys;
        self.is_oversize |= other.is_oversize;
    }

    /// If the root can extend its directory, also returns the holders of the keys that it does not announce.
    pub fn create_announcement(
        &self,
        sides: Sides,
        root_keys: &RankKeys,
    ) -> (Announcement, Option<HolderMap>) {
        let is_unchanged = !(self.has_pending_keys || self.has_deleted_keys)
            && self.reset_ranks.is_empty()
            && self.directory_changes.is_empty()
            && self.checksum == 0;
        let consult_directory = |directory| match root_keys.directory_state {
            DirectoryState::Missing => {
                Some((self.check_guesses(directory, sides, &root_keys.absent_ranks)?, None))
            }
            _ => self.announce_shared_keys(directory),
        };
        let announcement = if self.is_oversize {
            Announcement::Oversize
        } else if is_unchanged {
            Announcement::Unchanged
        } else if let Some(decision) = root_keys.directory.as_deref().and_then(consult_directory) {
            return decision;
        } else if self.needs_registry || !self.directory_changes.is_empty() {
            Announcement::RegistryLost
        } else {
            Announcement::from_codes(&self.entries.to_key_set(sides))
        };
        (announcement, None)
    }

    fn announce_shared_keys(
        &self,
        directory: &KeyDirectory,
    ) -> Option<(Announcement, Option<HolderMap>)> {
        let added = directory.collect_calls(&self.directory_changes)?.merge(&self.entries);
        let deletions = directory.collect_deletions(&self.directory_changes);
        let (is_exact, deletions) = (deletions.is_some(), deletions.unwrap_or_default());
        let changed = added.merge(&deletions);
        let (announced, entries) = match directory.find_holders(changed.get_codes()) {
            Some(known) => {
                let entries = known.merge(&added);
                // A reported key without holders was deleted from a map.
                let deleted = self
                    .entries
                    .map_lists(|holders| (holders.count_holders() == 0).then(Holders::default));
                (entries.select_shared().merge(&deleted), entries.remove_holdings(&deletions))
            }
            None => (changed, HolderMap::default()),
        };
        Some((
            Announcement::from_codes(&announced.to_key_set(Sides::ALL)),
            is_exact.then_some(entries),
        ))
    }

    fn check_guesses(
        &self,
        directory: &KeyDirectory,
        sides: Sides,
        absent_ranks: &NodeSet,
    ) -> Option<Announcement> {
        let registered = match self.needs_registry {
            _ if self.has_deleted_keys => return None,
            true => directory.get_registered_entries()?,
            false => Default::default(),
        };
        let codes = self.entries.get_codes();
        let known = registered.find_holders(codes, directory.find_holders(codes)?);
        let known = known.select_sides(sides);
        let void_ranks = self.reset_ranks.union(absent_ranks);
        let entries = known.remove_ranks(&void_ranks).merge(&self.entries);
        // If the key has only now become widespread on a side, its earlier holders need a patch.
        let count_guesses = |code, holders: &Holders| match holders.get_widespread_sides() {
            sides if !sides.is_empty() && known.get(code)?.get_widespread_sides() != sides => None,
            _ => Some(self.entries.get(code)?.count_holders()),
        };
        let mut patch = create_patch(self, &entries, self.checksum, count_guesses);
        if patch.is_needed && self.needs_registry {
            // The checksum does not tell which guess was wrong.
            let registered =
                registered.select_shared().select_sides(sides).remove_ranks(&void_ranks);
            patch.entries = registered.apply_changes(&patch.entries);
        }
        Some(Announcement::Resolved(
            EncodedKeys::new(patch.entries.len(), &patch),
            self.entries.len(),
        ))
    }
}

impl Announcement {
    fn from_codes(codes: &KeySet) -> Self {
        Self::ChangedCodes(EncodedKeys::new(codes.len(), codes))
    }
}

/// `entries` has the true holders of the changed keys, and `checksum` is of those in the maps.
/// `count_terms` returns how many ranks should have added an entry to it, or `None` if a patch is needed anyway.
pub(crate) fn create_patch(
    changes: &Report,
    entries: &HolderMap,
    checksum: u64,
    count_terms: impl Fn(KeyCode, &Holders) -> Option<usize>,
) -> Patch {
    let entries = entries.select_shared();
    let expected_checksum = entries.iter().try_fold(0u64, |sum, (code, holders)| {
        let term_count = count_terms(code, holders)? as u64;
        Some(sum.wrapping_add(hash_entry(code, holders).wrapping_mul(term_count)))
    });
    let has_void_entries = changes.has_deleted_keys || !changes.reset_ranks.is_empty();
    let is_needed = expected_checksum != Some(checksum) || has_void_entries;
    Patch {
        is_needed,
        has_shared_keys: !entries.is_empty(),
        reset_ranks: changes.reset_ranks.clone(),
        widespread_keys: WidespreadKeys::from_map(&entries),
        entries: if is_needed { entries } else { HolderMap::default() },
    }
}

impl Patch {
    pub fn select_ranks(&self, ranks: &NodeSet) -> Self {
        Self {
            reset_ranks: self.reset_ranks.clone(),
            entries: self.entries.select_ranks(ranks),
            widespread_keys: self.widespread_keys.clone(),
            ..*self
        }
    }

    pub fn select_keys(&self, keys: &HolderMap) -> Self {
        Self {
            reset_ranks: self.reset_ranks.clone(),
            entries: self.entries.combine_entries(keys, |entry, key| key.and(entry).cloned()),
            widespread_keys: self.widespread_keys.clone(),
            ..*self
        }
    }
}
