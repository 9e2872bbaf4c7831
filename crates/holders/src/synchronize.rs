//! Corrects the maps of an epoch for the keys that ranks have gained or lost since.
//!
//! The changed keys go up the tree. If there are any, their codes come down, and every rank reports
//! which of them it held before, with a checksum of its entries for them. If the checksums match the
//! true holders, the maps are valid as they are. Otherwise each entry comes down toward its holders.
//!
//! A root that has the epoch's [`KeyDirectory`] needs no reports. It compares the checksums of the
//! ranks' guesses, which come up with the keys, and broadcasts the entries if those differ. For a new
//! epoch, it sends down only the codes that may have several holders.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, NodeSet, Result};
use serde::{Deserialize, Serialize};

use crate::directory_changes::{DirectoryChanges, DirectoryState};
use crate::guesses::hash_entry;
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HolderMap, Holders, KeyCode, KeyDirectory, KeySet, KnownKeys, Sides, WidespreadKeys};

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
    /// The rank's confirmed keys, if it relies on the registry of the root's directory.
    pub registered: Option<KnownKeys>,
    /// The entries that the rank presumes for pending and registered keys, on the synchronized sides.
    pub guesses: Arc<HolderMap>,
    /// Used on the root.
    pub directory: Option<Arc<KeyDirectory>>,
}

/// The most changed keys of all ranks together, and the most bytes of their encoding.
#[derive(Clone, Copy)]
pub struct PendingLimit {
    pub key_count: usize,
    pub byte_count: usize,
}

pub struct Synchronization {
    /// Valid for the snapshot, on the synchronized sides.
    pub holders: Arc<HolderMap>,
    /// Whether the map of any rank had to be corrected.
    pub is_patched: bool,
    /// Whether ranks relied on a registry that the root no longer has. Then all else is void.
    pub is_registry_lost: bool,
    /// Whether any changed key has several holders.
    pub has_shared_keys: bool,
    /// Among the changed keys of all ranks.
    pub widespread_keys: WidespreadKeys,
    /// Over all ranks.
    pub pending_count: usize,
    /// The holders of every changed key. Only on a root that extends its directory, if no rank is reset.
    pub changed_entries: Option<HolderMap>,
}

/// What the ranks of a subtree hold.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Report {
    entries: HolderMap,
    /// Ranks whose earlier holdings are void.
    reset_ranks: NodeSet,
    /// The sum over ranks of a checksum of their entries for the changed keys.
    checksum: u64,
    needs_registry: bool,
    directory_changes: Vec<DirectoryChanges>,
    has_deleted_keys: bool,
    is_oversize: bool,
}

#[derive(Serialize, Deserialize)]
struct Patch {
    /// False if every holder of each changed key already has its true entry.
    is_needed: bool,
    has_shared_keys: bool,
    reset_ranks: NodeSet,
    /// The shared ones of the changed keys that the receiver's subtree holds.
    entries: HolderMap,
    widespread_keys: WidespreadKeys,
}

#[derive(Serialize, Deserialize)]
enum Announcement {
    Unchanged,
    Oversize,
    RegistryLost,
    ChangedCodes(EncodedKeys),
    /// The patch for all ranks, and the number of pending keys.
    Resolved(EncodedKeys, usize),
}

/// Returns `None` on every member of `tree` if the changes exceed `limit`. The root has the outcome
/// after one pass over the tree if it has a directory or no key has changed, and otherwise after three.
pub async fn synchronize_keys(
    communicator: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    sides: Sides,
    limit: PendingLimit,
) -> Result<Option<Synchronization>> {
    let rank = communicator.rank();
    let mut outcome = Synchronization {
        holders: keys.holders.clone(),
        is_patched: false,
        is_registry_lost: false,
        has_shared_keys: false,
        widespread_keys: WidespreadKeys::default(),
        pending_count: 0,
        changed_entries: None,
    };
    let Changes { announcement, report: changes, child_reports: child_changes, private_entries } =
        announce_changes(communicator, tree, keys, sides, limit).await?;
    let codes = match announcement {
        Announcement::Unchanged => {
            outcome.changed_entries = (rank == tree.root).then(HolderMap::default);
            return Ok(Some(outcome));
        }
        Announcement::Oversize => return Ok(None),
        Announcement::RegistryLost => {
            return Ok(Some(Synchronization { is_registry_lost: true, ..outcome }));
        }
        Announcement::Resolved(patch, pending_count) => {
            outcome.pending_count = pending_count;
            let (codes, patch) = compute_keys(patch.key_count, move || {
                let patch: Patch = patch.decode_value()?;
                Ok((patch.entries.to_key_set(sides), patch))
            })
            .await?;
            return outcome.apply_patch(rank, keys, codes, patch).await.map(Some);
        }
        Announcement::ChangedCodes(codes) => codes,
    };
    outcome.pending_count = codes.key_count;

    let own_keys = keys.clone();
    let (holdings, codes) = compute_keys(codes.key_count, move || {
        let codes: KeySet = codes.decode_value()?;
        Ok((own_keys.report_holdings(rank, &codes, sides), codes))
    })
    .await?;
    let (holdings, child_holdings) = merge_reports(communicator, tree, holdings, None).await?;
    let parent_patch: Option<Bytes> = match tree.get_parent(rank) {
        Some(parent) => Some(communicator.receive_bytes(parent).await),
        None => None,
    };
    let key_count =
        codes.len() + changes.entries.len() + private_entries.as_ref().map_or(0, HolderMap::len);
    let own_codes = codes.clone();
    let (patch, child_patches, changed_entries) = compute_keys(key_count, move || {
        let (patch, entries): (Patch, _) = match parent_patch {
            Some(patch) => (decode_message(&patch)?, None),
            None => {
                let entries = changes.entries.merge(&holdings.entries);
                let patch = create_patch(&changes, &entries, holdings.checksum, |_, holders| {
                    Some(holders.count_holders())
                });
                let announced = HolderMap::from_keys(rank, &own_codes.with_sides(Sides::default()));
                let announced = announced.merge(&entries.select_codes(announced.get_codes()));
                let private_entries = private_entries.filter(|_| changes.reset_ranks.is_empty());
                (patch, private_entries.map(|entries| entries.append_changes(&announced)))
            }
        };
        let encode_patch = |(changes, holdings): (&Report, &Report)| match patch.is_needed {
            true => encode_message(&patch.select_keys(&changes.entries.merge(&holdings.entries))),
            false => encode_message(&patch),
        };
        let patches: Vec<_> = child_changes.iter().zip(&child_holdings).map(encode_patch).collect();
        Ok((patch, patches, entries))
    })
    .await?;
    for (child, patch) in tree.list_children(rank).into_iter().zip(child_patches) {
        communicator.send_bytes(child, patch);
    }
    outcome.changed_entries = changed_entries;
    outcome.apply_patch(rank, keys, codes, patch).await.map(Some)
}

impl Synchronization {
    /// Replaces the entries of `codes`, if the patch is needed.
    async fn apply_patch(
        mut self,
        rank: NodeId,
        keys: &RankKeys,
        codes: KeySet,
        patch: Patch,
    ) -> Result<Self> {
        (self.is_patched, self.has_shared_keys) = (patch.is_needed, patch.has_shared_keys);
        self.widespread_keys = patch.widespread_keys.clone();
        if patch.is_needed {
            let (keys, key_count) = (keys.clone(), keys.holders.len() / 4 + codes.len());
            self.holders =
                compute_keys(key_count, move || Ok(keys.apply_patch(rank, &codes, &patch))).await?;
        }
        Ok(self)
    }
}

/// What a rank knows after the first two passes.
struct Changes {
    announcement: Announcement,
    /// Of the rank's subtree, and of each child's.
    report: Report,
    child_reports: Vec<Report>,
    /// On a root that can extend its directory, the holders of the changed keys that were not announced.
    private_entries: Option<HolderMap>,
}

async fn announce_changes(
    communicator: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    sides: Sides,
    limit: PendingLimit,
) -> Result<Changes> {
    let rank = communicator.rank();
    let own_count = keys.pending.len() + keys.deleted.len() + keys.guesses.len();
    let own_keys = keys.clone();
    let report = compute_keys(own_count, move || Ok(own_keys.report_changes(rank, limit))).await?;
    let (mut report, child_reports) =
        merge_reports(communicator, tree, report, Some(limit)).await?;
    let mut decision = None;
    if rank == tree.root {
        let key_count =
            if report.directory_changes.is_empty() { report.entries.len() } else { usize::MAX };
        let keys = keys.clone();
        let decide = move || Ok((Some(report.create_announcement(sides, &keys)), report));
        (decision, report) = compute_keys(key_count, decide).await?;
    }
    let (announcement, private_entries) = decision.unzip();
    let announcement = communicator.broadcast(tree, announcement).await?;
    Ok(Changes { announcement, report, child_reports, private_entries: private_entries.flatten() })
}

/// Returns the report of this rank's subtree, which it sends to its parent, and those of its children.
async fn merge_reports(
    channel: &Communicator,
    tree: &Tree,
    mut total: Report,
    limit: Option<PendingLimit>,
) -> Result<(Report, Vec<Report>)> {
    let (messages, key_count) = receive_child_keys(channel, tree).await?;
    let (total, reports, message) = compute_keys(key_count + total.entries.len(), move || {
        let reports = messages.iter().map(|(_, message)| message.decode_value());
        let reports: Vec<Report> = reports.collect::<Result<_>>()?;
        for report in &reports {
            total.entries = total.entries.merge(&report.entries);
            total.reset_ranks = total.reset_ranks.union(&report.reset_ranks);
            total.checksum = total.checksum.wrapping_add(report.checksum);
            total.needs_registry |= report.needs_registry;
            total.directory_changes.extend_from_slice(&report.directory_changes);
            total.has_deleted_keys |= report.has_deleted_keys;
            total.is_oversize |= report.is_oversize;
        }
        let mut message = EncodedKeys::new(total.entries.len(), &total);
        let exceeds_limit = |limit: PendingLimit| {
            message.key_count > limit.key_count || message.bytes.len() > limit.byte_count
        };
        if total.is_oversize || limit.is_some_and(exceeds_limit) {
            total = Report { is_oversize: true, ..Report::default() };
            message = EncodedKeys::new(0, &total);
        }
        Ok((total, reports, message))
    })
    .await?;
    if let Some(parent) = tree.get_parent(channel.rank()) {
        channel.send(parent, &message);
    }
    Ok((total, reports))
}

impl Report {
    /// Also returns [`Changes::private_entries`].
    fn create_announcement(
        &self,
        sides: Sides,
        root_keys: &RankKeys,
    ) -> (Announcement, Option<HolderMap>) {
        let is_unchanged = self.entries.is_empty()
            && self.reset_ranks.is_empty()
            && self.directory_changes.is_empty()
            && self.checksum == 0;
        let consult_directory = |directory| match root_keys.directory_state {
            DirectoryState::Missing => Some((self.check_guesses(directory, sides)?, None)),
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

    fn check_guesses(&self, directory: &KeyDirectory, sides: Sides) -> Option<Announcement> {
        let registered = match self.needs_registry {
            _ if self.has_deleted_keys => return None,
            true => directory.get_registered_entries()?,
            false => Default::default(),
        };
        let codes = self.entries.get_codes();
        let known = registered.find_holders(codes, directory.find_holders(codes)?);
        let known = known.select_sides(sides);
        let entries = known.remove_ranks(&self.reset_ranks).merge(&self.entries);
        // If the key has only now become widespread on a side, its earlier holders need a patch.
        let count_guesses = |code, holders: &Holders| match holders.get_widespread_sides() {
            sides if !sides.is_empty() && known.get(code)?.get_widespread_sides() != sides => None,
            _ => Some(self.entries.get(code)?.count_holders()),
        };
        let mut patch = create_patch(self, &entries, self.checksum, count_guesses);
        if patch.is_needed && self.needs_registry {
            // The checksum does not tell which guess was wrong.
            let registered = registered.select_shared().select_sides(sides).remove_ranks(&self.reset_ranks);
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
fn create_patch(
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
    fn select_keys(&self, keys: &HolderMap) -> Self {
        Self {
            reset_ranks: self.reset_ranks.clone(),
            entries: self.entries.combine_entries(keys, |entry, key| key.and(entry).cloned()),
            widespread_keys: self.widespread_keys.clone(),
            ..*self
        }
    }
}

impl RankKeys {
    /// Returns those of `keys` that the rank holds, each with the sides on which it does.
    pub fn find_held(&self, keys: &KeySet) -> KeySet {
        let sets = self.registered.iter().chain([&self.known]);
        sets.fold(keys.intersection(&self.pending), |held, set| held.union(&set.find_known(keys)))
    }

    /// Returns those of `keys` that have an entry in the map, without sides.
    fn find_mapped(&self, keys: &KeySet) -> KeySet {
        let codes = keys.iter().filter(|(code, _)| self.holders.get(*code).is_some());
        KeySet::from_sorted(codes.map(|(code, _)| (code, Sides::default())))
    }

    fn report_changes(&self, rank: NodeId, limit: PendingLimit) -> Report {
        if self.pending.len() > limit.key_count {
            return Report { is_oversize: true, ..Report::default() };
        }
        let deleted_keys = self.find_mapped(&self.deleted);
        Report {
            entries: HolderMap::from_keys(rank, &self.pending.union(&deleted_keys)),
            checksum: self.compute_guess_checksum(rank),
            needs_registry: self.registered.is_some(),
            directory_changes: Vec::from_iter(DirectoryChanges::new(rank, self)),
            has_deleted_keys: !deleted_keys.is_empty(),
            reset_ranks: self.is_reset.then_some(rank).into_iter().collect(),
            ..Report::default()
        }
    }

    fn report_holdings(&self, rank: NodeId, codes: &KeySet, sides: Sides) -> Report {
        let known_keys = self.known.find_known(codes);
        let (mut checksum, mut widespread_entries) = (0u64, Vec::new());
        for (code, _) in known_keys.union(&self.pending).iter() {
            let entry = self.holders.get(code).map(|holders| holders.select_sides(sides));
            let Some(holders) = entry.filter(Holders::is_shared) else { continue };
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

    fn apply_patch(&self, rank: NodeId, codes: &KeySet, patch: &Patch) -> Arc<HolderMap> {
        let held_keys = HolderMap::from_keys(rank, &self.find_held(codes));
        // The registry may list this rank for a key that it gained after its snapshot.
        let changes = HolderMap::from_keys(rank, &self.find_mapped(codes))
            .append_changes(&patch.entries.select_rank(rank))
            .append_changes(&patch.select_keys(&held_keys).entries);
        let mut holders = self.holders.clone();
        if !patch.reset_ranks.is_empty() {
            holders = Arc::new(holders.remove_ranks(&patch.reset_ranks).select_shared());
        }
        if changes.is_empty() { holders } else { Arc::new(holders.apply_changes(&changes)) }
    }
}
