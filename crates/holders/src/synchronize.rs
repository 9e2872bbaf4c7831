//! Corrects the maps of an epoch for the keys that ranks have gained since.
//!
//! Pending keys go up the tree. If there are any, their codes come down, and every rank that
//! already holds one says so. Usually none does, and the epoch's maps are valid as they are.
//! Otherwise each corrected entry comes down toward its holders.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_encoding::{decode_integer_set, encode_integer_set};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, NodeSet, Result};
use serde::{Deserialize, Serialize};

use crate::{HolderMap, Holders, KeyCode, KeySet, KnownKeys, WidespreadKeys};

/// A rank's part of an index at one snapshot. The default is that of a rank without fragments.
#[derive(Clone, Default)]
pub struct RankKeys {
    pub holders: Arc<HolderMap>,
    /// Keys that the rank has published up to the epoch.
    pub known: KnownKeys,
    /// Includes every key of the snapshot that is not in `known`.
    pub pending: KeySet,
    /// Whether the rank lacks the epoch. Then `holders` and `known` are empty.
    pub is_reset: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Synchronization {
    /// Every pending key is private.
    Unchanged {
        pending_count: usize,
    },
    Patched(Patch),
    TooManyPendingKeys,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// Ranks whose earlier holdings are void.
    reset_ranks: NodeSet,
    /// A rank receives only the entries of the keys that its subtree holds.
    entries: HolderMap,
    /// Of all entries.
    pub widespread_keys: WidespreadKeys,
}

impl Synchronization {
    fn select_codes<'a>(&self, codes: impl Iterator<Item = &'a KeyCode>) -> Self {
        let Self::Patched(patch) = self else { return self.clone() };
        let entries = codes.filter_map(|&code| Some((code, patch.entries.get(code)?.clone())));
        Self::Patched(Patch {
            reset_ranks: patch.reset_ranks.clone(),
            entries: entries.collect(),
            ..*patch
        })
    }
}

impl RankKeys {
    pub fn apply_patch(&mut self, patch: &Patch) {
        // A key that is in `holders` only has been deleted here, but other ranks still list it.
        let own_entries = patch.entries.select_entries(|code, _| {
            self.holders.get(code).is_some()
                || !self.known.get_sides(code).is_empty()
                || !self.pending.get_sides(code).is_empty()
        });
        if !own_entries.is_empty() || !patch.reset_ranks.is_empty() {
            let holders = Arc::make_mut(&mut self.holders);
            holders.remove_ranks(&patch.reset_ranks);
            holders.overwrite(own_entries);
        }
    }

    fn report_pending_keys(&self, rank: NodeId) -> Patch {
        let entries = self.pending.iter().map(|(code, sides)| (code, Holders::single(rank, sides)));
        let reset_ranks = self.is_reset.then_some(rank).into_iter().collect();
        Patch { reset_ranks, entries: entries.collect(), ..Patch::default() }
    }

    /// Returns what this rank knew about `code` at the epoch, if it held it.
    fn report_holders(&self, rank: NodeId, code: KeyCode) -> Option<Holders> {
        match self.holders.get(code) {
            Some(&Holders::Widespread { sides, .. }) => {
                Some(Holders::Widespread { holder_count: 1, sides })
            }
            Some(listed) => Some(listed.clone()),
            None => Some(self.known.get_sides(code))
                .filter(|sides| !sides.is_empty())
                .map(|sides| Holders::single(rank, sides)),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Announcement {
    Finished(Synchronization),
    PendingCodes(Bytes),
}

/// Returns the same kind of outcome on every member of `tree`. The root has it after one round trip
/// if no key is pending, and otherwise after two.
pub async fn synchronize_keys(
    communicator: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    max_pending_count: usize,
) -> Result<Synchronization> {
    let (rank, children) = (communicator.rank(), tree.list_children(communicator.rank()));
    // The codes that each child's subtree has gained, and then those that it held before.
    let mut child_codes: Vec<Vec<KeyCode>> = Vec::new();
    let own_keys =
        (keys.pending.len() <= max_pending_count).then(|| keys.report_pending_keys(rank));
    let merge_pending = |total: &mut Option<Patch>, other: Option<Patch>| {
        child_codes
            .push(other.as_ref().map(|other| other.entries.list_codes()).unwrap_or_default());
        *total = total.take().zip(other).and_then(|(mut total, other)| {
            total.reset_ranks = total.reset_ranks.union(&other.reset_ranks);
            total.entries.merge(other.entries);
            (total.entries.len() <= max_pending_count).then_some(total)
        });
    };
    let pending = communicator.reduce(tree, own_keys, merge_pending).await?;
    let announcement = pending.as_ref().map(|pending| match pending {
        None => Announcement::Finished(Synchronization::TooManyPendingKeys),
        Some(patch) if patch.entries.is_empty() => {
            Announcement::Finished(finish_patch(patch.clone()))
        }
        Some(patch) => {
            Announcement::PendingCodes(encode_integer_set(&patch.entries.list_codes()).into())
        }
    });
    let codes = match communicator.broadcast(tree, announcement).await? {
        Announcement::Finished(outcome) => return Ok(outcome),
        Announcement::PendingCodes(bytes) => decode_integer_set(&bytes)?,
    };

    let report = |code| Some((code, keys.report_holders(rank, code)?));
    let reports: HolderMap = codes.into_iter().filter_map(report).collect();
    let merge_reports = |total: &mut HolderMap, other: HolderMap| {
        child_codes.push(other.list_codes());
        total.merge(other);
    };
    let reports = communicator.reduce(tree, reports, merge_reports).await?;
    let outcome = match tree.get_parent(rank) {
        Some(parent) => communicator.receive(parent).await?,
        None => {
            let (mut patch, mut reports) =
                pending.flatten().zip(reports).expect("the root has both totals");
            reports.remove_ranks(&patch.reset_ranks);
            patch.entries.merge(reports);
            finish_patch(patch)
        }
    };
    let (gained_codes, held_codes) = child_codes.split_at(children.len());
    for ((child, gained), held) in children.into_iter().zip(gained_codes).zip(held_codes) {
        communicator.send(child, &outcome.select_codes(gained.iter().chain(held)));
    }
    Ok(outcome)
}

fn finish_patch(mut patch: Patch) -> Synchronization {
    let pending_count = patch.entries.len();
    patch.entries = patch.entries.select_entries(|_, holders| holders.is_shared());
    patch.widespread_keys = WidespreadKeys::from_map(&patch.entries);
    if patch == Patch::default() {
        Synchronization::Unchanged { pending_count }
    } else {
        Synchronization::Patched(patch)
    }
}
