//! Corrects the maps of an epoch for the keys that ranks have gained since.
//!
//! Pending keys go up the tree. If there are any, their codes come down, and every rank that
//! already holds one says so. Usually none does, and the epoch's maps are valid as they are.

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
    pub pending: Arc<KeySet>,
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
    entries: HolderMap,
}

impl Patch {
    pub fn find_widespread_keys(&self) -> WidespreadKeys {
        WidespreadKeys::from_map(&self.entries)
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

/// Returns the same outcome on every member of `tree`. The root has it after one round trip if no
/// key is pending, and otherwise after two.
pub async fn synchronize_keys(
    communicator: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    max_pending_count: usize,
) -> Result<Synchronization> {
    let rank = communicator.rank();
    let pending = collect_pending_keys(communicator, tree, keys, max_pending_count).await?;
    let announcement = pending.as_ref().map(|pending| match pending {
        None => Announcement::Finished(Synchronization::TooManyPendingKeys),
        Some(patch) if patch.entries.is_empty() => {
            Announcement::Finished(finish_patch(patch.clone()))
        }
        Some(patch) => {
            let codes: Vec<KeyCode> = patch.entries.iter().map(|(code, _)| code).collect();
            Announcement::PendingCodes(encode_integer_set(&codes).into())
        }
    });
    let codes = match communicator.broadcast(tree, announcement).await? {
        Announcement::Finished(outcome) => return Ok(outcome),
        Announcement::PendingCodes(bytes) => decode_integer_set(&bytes)?,
    };
    let report = |code| Some((code, keys.report_holders(rank, code)?));
    let reports: HolderMap = codes.into_iter().filter_map(report).collect();
    let reports = communicator.reduce(tree, reports, HolderMap::merge).await?;
    let outcome = pending.flatten().zip(reports).map(|(mut patch, mut reports)| {
        reports.remove_ranks(&patch.reset_ranks);
        patch.entries.merge(reports);
        finish_patch(patch)
    });
    communicator.broadcast(tree, outcome).await
}

/// On the root, returns all pending keys with the ranks that gained them, or `Some(None)` if there
/// are more than `max_pending_count`.
async fn collect_pending_keys(
    communicator: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    max_pending_count: usize,
) -> Result<Option<Option<Patch>>> {
    let rank = communicator.rank();
    let own_keys = (keys.pending.len() <= max_pending_count).then(|| Patch {
        reset_ranks: keys.is_reset.then_some(rank).into_iter().collect(),
        entries: keys
            .pending
            .iter()
            .map(|(code, sides)| (code, Holders::single(rank, sides)))
            .collect(),
    });
    let merge = |total: &mut Option<Patch>, other: Option<Patch>| {
        *total = total.take().zip(other).and_then(|(mut total, other)| {
            total.reset_ranks = total.reset_ranks.union(&other.reset_ranks);
            total.entries.merge(other.entries);
            (total.entries.len() <= max_pending_count).then_some(total)
        });
    };
    communicator.reduce(tree, own_keys, merge).await
}

fn finish_patch(mut patch: Patch) -> Synchronization {
    let pending_count = patch.entries.len();
    patch.entries = patch.entries.select_entries(|_, holders| holders.is_shared());
    if patch == Patch::default() {
        Synchronization::Unchanged { pending_count }
    } else {
        Synchronization::Patched(patch)
    }
}
