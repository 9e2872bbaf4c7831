//! A rank's guesses of the holders of new keys, and the checksum that proves them right.
//!
//! The guesses of all ranks are right if both conditions hold:
//!
//! 1. Every rank that a guess lists has the same guess.
//! 2. Each rank's guess for its own pending keys is the entry that the root finds.
//!
//! A key that is pending nowhere needs only the first, because the rank that registered it last has
//! learned all of its holders. So registered keys need not be sent again for each query. For the same
//! reason, a rank can test the second by itself once the registry has answered for its pending keys.

use std::hash::BuildHasher;
use std::sync::Arc;

use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{NodeId, NodeSet, Result, mix_bits};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use crate::{
    HolderMap, Holders, IndexMemory, KeyCode, KeySet, KnownKeys, RankKeys, RegistryLocation, Sides,
    compute_keys,
};

/// What one rank has registered, or has been told, since an epoch.
#[derive(Clone, Default)]
pub struct Registrations {
    /// Keys that the registry has recorded, and whose other holders have been told.
    pub confirmed: KnownKeys,
    /// Keys for which other ranks may already list this one, although they are not `confirmed`.
    pub unconfirmed: KeySet,
    /// Those of `unconfirmed` that the registry has recorded.
    recorded: KeySet,
    /// The holders of the shared keys that this rank, or a later holder, has registered.
    pub entries: Arc<HolderMap>,
}

impl Registrations {
    /// Takes the registry's reply `entries` for `keys`. A key stays unconfirmed if it is widespread, or
    /// if one of its holders is among `uninformed_ranks`.
    pub fn confirm_keys(
        &mut self,
        keys: &KeySet,
        entries: &HolderMap,
        uninformed_ranks: &NodeSet,
        memory: &IndexMemory,
    ) -> Result<()> {
        let select_keys = |is_selected: &dyn Fn(&Holders) -> bool| {
            entries
                .map_lists(|holders| is_selected(holders).then(|| holders.clone()))
                .to_key_set(Sides::ALL)
        };
        let widespread = select_keys(&|holders| matches!(holders, Holders::Widespread { .. }));
        let recorded = keys.intersection(&self.unconfirmed).difference(&widespread);
        let keys = recorded.difference(&select_keys(&|holders| {
            uninformed_ranks.iter().any(|rank| holders.lists_rank(rank))
        }));
        self.confirmed = self.confirmed.clone().with_keys(keys.clone(), memory)?;
        self.unconfirmed = self.unconfirmed.difference(&keys);
        self.recorded = self.recorded.union(&recorded).difference(&keys);
        Ok(())
    }

    /// Entries from the registry may arrive in any order.
    pub fn add_entries(&mut self, entries: &HolderMap) {
        let entries = entries.select_listed();
        if !entries.is_empty() {
            self.entries = Arc::new(self.entries.merge(&entries));
        }
    }
}

impl RankKeys {
    /// Replaces the registered ones of the pending keys by guesses.
    pub fn with_registrations(
        mut self,
        rank: NodeId,
        registrations: Registrations,
        registry_location: RegistryLocation,
        sides: Sides,
    ) -> Self {
        let Registrations { confirmed, unconfirmed, entries, .. } = registrations;
        self.pending =
            confirmed.find_unknown(&self.pending).union(&unconfirmed.select_sides(sides));
        self.guesses =
            Arc::new(entries.map_lists(|holders| self.derive_guess(rank, holders, sides)));
        (self.registered, self.registry_location) = (confirmed, registry_location);
        self
    }

    /// Returns `None` if `rank` shares the key of the registry's entry `holders` with no rank of the query.
    fn derive_guess(&self, rank: NodeId, holders: &Holders, sides: Sides) -> Option<Holders> {
        Some(holders.select_sides(sides).remove_ranks(&self.absent_ranks))
            .filter(|holders| holders.is_shared() && holders.lists_rank(rank))
    }

    /// Returns `None` unless the later `registrations` prove the guesses for this rank's pending keys.
    /// The guesses of all ranks are right if each has a result, and those sum to zero.
    pub fn prove_guesses(
        &self,
        rank: NodeId,
        registrations: &Registrations,
        sides: Sides,
    ) -> Option<u64> {
        let Registrations { confirmed, recorded, entries, .. } = registrations;
        let is_guessed = |(code, _)| {
            let entry =
                entries.get(code).and_then(|holders| self.derive_guess(rank, holders, sides));
            entry.is_none_or(|entry| self.guesses.get(code) == Some(&entry))
        };
        let is_proven = !self.is_reset
            && self.deleted.is_empty()
            && confirmed.find_unknown(&self.pending).difference(recorded).is_empty()
            && self.pending.iter().all(is_guessed)
            && self.guesses.iter().all(|(_, holders)| holders.get_widespread_sides().is_empty());
        is_proven.then(|| self.sum_agreement_terms(rank))
    }

    /// Writes the guesses into the map.
    pub async fn apply_guesses(mut self) -> Result<Self> {
        if self.guesses.is_empty() {
            return Ok(self);
        }
        compute_keys((self.holders.len() + self.guesses.len()) / 4, move || {
            self.holders = Arc::new(self.holders.apply_changes(&self.guesses));
            Ok(self)
        })
        .await
    }

    /// If all guesses are right, the sum over ranks is that of [`hash_entry`] over the pending holders
    /// of each shared key. The other terms cancel only if all listed ranks contribute them.
    pub(crate) fn compute_guess_checksum(&self, rank: NodeId) -> u64 {
        let pending_terms = self
            .pending
            .iter()
            .filter_map(|(code, _)| Some(hash_entry(code, self.guesses.get(code)?)));
        pending_terms.fold(self.sum_agreement_terms(rank), u64::wrapping_add)
    }

    fn sum_agreement_terms(&self, rank: NodeId) -> u64 {
        let terms = self.guesses.iter().filter_map(|(code, holders)| {
            let (first, others) = holders.get_listed_holders().split_first()?;
            let factor = if first.0 == rank { (others.len() as u64).wrapping_neg() } else { 1 };
            Some(mix_bits(hash_entry(code, holders)).wrapping_mul(factor))
        });
        let is_checked = !is_fault_planted(PlantedFault::UncheckedRegistration);
        terms.filter(|_| is_checked).fold(0, u64::wrapping_add)
    }
}

pub(crate) fn hash_entry(code: KeyCode, holders: &Holders) -> u64 {
    let entry = (code, holders.get_listed_holders(), holders.get_widespread_sides());
    Xxh3DefaultBuilder::new().hash_one(entry)
}
