//! What one rank reports in a synchronization, and how it applies the outcome.

use std::sync::Arc;

use cutwise_types::{NodeId, NodeSet, Result};

use crate::directory_changes::{DirectoryChanges, DirectoryState};
use crate::guesses::hash_entry;
use crate::report::{Patch, Report};
use crate::{
    HolderMap, Holders, IndexMemory, KeyCode, KeyDirectory, KeySet, KnownKeys, PendingLimit, Sides,
};

/// A rank's part of an index at one snapshot. The default is that of a rank without fragments.
#[derive(Clone, Default)]
pub struct RankKeys {
    pub holders: Arc<HolderMap>,
    /// The keys that the rank has published up to the epoch, without `deleted`.
    pub known: KnownKeys,
    /// Includes every key of the snapshot, on the synchronized sides, that is not known or registered.
    pub pending: KeySet,
    /// Published keys that the rank withdraws.
    pub deleted: KeySet,
    /// Whether the rank lacks the epoch. Then `holders` and `known` are empty.
    pub is_reset: bool,
    /// `Missing` unless the root extends its directory to a new epoch.
    pub directory_state: DirectoryState,
    /// The keys that such a directory has for the rank.
    pub published: KnownKeys,
    /// How many of the rank's calls to the root's registry have their keys in `known` already.
    pub folded_call_count: usize,
    /// The rank's confirmed registrations.
    pub registered: KnownKeys,
    pub registry_location: RegistryLocation,
    /// Ranks that take no part with their keys. They are left out of the entries of new keys.
    pub absent_ranks: NodeSet,
    /// The entries that the rank presumes for pending and registered keys, on the synchronized sides.
    pub guesses: Arc<HolderMap>,
    /// Used on the root.
    pub directory: Option<Arc<KeyDirectory>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RegistryLocation {
    /// The rank has no registrations.
    #[default]
    None,
    Root,
    /// The root is sent the registered keys too. It needs them if any key is pending.
    Elsewhere,
}

impl RankKeys {
    /// Returns those of `keys` that the rank holds, each with the sides on which it does.
    pub fn find_held(&self, keys: &KeySet) -> KeySet {
        let sets = [&self.registered, &self.known].into_iter();
        sets.fold(keys.intersection(&self.pending), |held, set| held.union(&set.find_known(keys)))
    }

    /// Returns the holders on `sides` that the rank presumes, without the absent ones.
    pub(crate) fn find_entry(&self, code: KeyCode, sides: Sides) -> Option<Holders> {
        let holders = self.guesses.get(code).or_else(|| self.holders.get(code))?;
        Some(holders.select_sides(sides).remove_ranks(&self.absent_ranks))
    }

    /// Makes the keys of `calls` known. The root finds them in its registry, so they are not sent.
    pub fn fold_calls(&mut self, calls: Vec<KeySet>, memory: &IndexMemory) -> Result<()> {
        (self.folded_call_count, self.published) = (calls.len(), self.known.clone());
        let keys = self.known.find_unknown(&KeySet::union_all(calls)).charge_memory(memory)?;
        self.pending = self.pending.difference(&keys);
        self.known = std::mem::take(&mut self.known).with_keys(keys, memory)?;
        Ok(())
    }

    /// Returns those of `keys` that have an entry in the map, without sides.
    pub(crate) fn find_mapped(&self, keys: &KeySet) -> KeySet {
        let codes = keys.iter().filter(|(code, _)| self.holders.get(*code).is_some());
        KeySet::from_sorted(codes.map(|(code, _)| (code, Sides::default())))
    }

    pub(crate) fn report_changes(&self, rank: NodeId, sides: Sides, limit: PendingLimit) -> Report {
        if self.pending.len() > limit.key_count {
            return Report { is_oversize: true, ..Report::default() };
        }
        let deleted_keys = self.find_mapped(&self.deleted);
        let mut keys = self.pending.union(&deleted_keys);
        if self.registry_location == RegistryLocation::Elsewhere {
            let registered =
                KeySet::from_sorted(self.registered.iterate_keys()).select_sides(sides);
            keys = keys.union(&registered).union(&self.find_held(&self.guesses.to_key_set(sides)));
        }
        Report {
            entries: HolderMap::from_keys(rank, &keys),
            has_pending_keys: !self.pending.is_empty(),
            checksum: self.compute_guess_checksum(rank),
            needs_registry: self.registry_location == RegistryLocation::Root,
            directory_changes: Vec::from_iter(DirectoryChanges::new(rank, self)),
            has_deleted_keys: !deleted_keys.is_empty(),
            reset_ranks: self.is_reset.then_some(rank).into_iter().collect(),
            ..Report::default()
        }
    }

    pub(crate) fn report_holdings(&self, rank: NodeId, codes: &KeySet, sides: Sides) -> Report {
        let known_keys = self.known.find_known(codes);
        let (mut checksum, mut widespread_entries) = (0u64, Vec::new());
        for (code, _) in self.find_held(codes).iter() {
            let Some(holders) = self.find_entry(code, sides).filter(Holders::is_shared) else {
                continue;
            };
            checksum = checksum.wrapping_add(hash_entry(code, &holders));
            // Only a new epoch counts the holders again, so that queries need no patch for that.
            if let Holders::Widespread { sides: key_sides, .. } = holders
                && sides != Sides::ALL
            {
                widespread_entries
                    .push((code, Holders::Widespread { holder_count: 0, sides: key_sides }));
            }
        }
        let entries = HolderMap::from_keys(rank, &known_keys)
            .merge(&HolderMap::from_iter(widespread_entries));
        Report { entries, checksum, ..Report::default() }
    }

    pub(crate) fn apply_patch(
        &self,
        rank: NodeId,
        codes: &KeySet,
        patch: &Patch,
    ) -> Arc<HolderMap> {
        let held_keys = HolderMap::from_keys(rank, &self.find_held(codes));
        let replaced_keys =
            self.find_mapped(codes).union(&self.guesses.to_key_set(Sides::default()));
        // The registry may list this rank for a key that it gained after its snapshot.
        let changes = HolderMap::from_keys(rank, &replaced_keys)
            .append_changes(&patch.entries.select_rank(rank))
            .append_changes(&patch.select_keys(&held_keys).entries);
        let mut holders = self.holders.clone();
        if !patch.reset_ranks.is_empty() {
            holders = Arc::new(holders.remove_ranks(&patch.reset_ranks).select_shared());
        }
        if changes.is_empty() { holders } else { Arc::new(holders.apply_changes(&changes)) }
    }
}
