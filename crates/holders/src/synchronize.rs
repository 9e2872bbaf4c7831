//! Corrects the maps of an epoch for the keys that ranks have gained or lost since.
//!
//! The changed keys go up the tree. If there are any, their codes come down, and every rank reports
//! which of them it held before, with a checksum of its entries for them. If the checksums match the
//! true holders, the maps are valid as they are. Otherwise each entry comes down toward its holders.
//!
//! A root that has the epoch's [`crate::KeyDirectory`] needs no reports. It compares the checksums of the
//! ranks' guesses, which come up with the keys, and sends each entry toward its holders if those differ. For a new
//! epoch, it sends down only the codes that may have several holders.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, NodeSet, Result};

use crate::report::{Announcement, Patch, Report, create_patch};
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HolderMap, KeySet, RankKeys, Sides, WidespreadKeys};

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
    /// Whether a rank lacked the epoch, so that all its keys were pending.
    pub has_reset_ranks: bool,
    /// Among the changed keys of all ranks.
    pub widespread_keys: WidespreadKeys,
    /// Over all ranks.
    pub pending_count: usize,
    /// The holders of every changed key. Only on a root that extends its directory, if no rank is reset.
    pub changed_entries: Option<HolderMap>,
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
        has_reset_ranks: false,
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
        self.has_reset_ranks = !patch.reset_ranks.is_empty();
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
    /// See [`Report::create_announcement`].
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
    let report =
        compute_keys(own_count, move || Ok(own_keys.report_changes(rank, sides, limit))).await?;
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
    let announcement = match tree.get_parent(rank) {
        Some(parent) => communicator.receive(parent).await?,
        None => announcement.expect("the root has decided"),
    };
    forward_announcement(communicator, tree, &announcement).await?;
    Ok(Changes { announcement, report, child_reports, private_entries: private_entries.flatten() })
}

/// A correction has every shared key that was registered since the epoch, so a child gets only the
/// entries of its subtree.
async fn forward_announcement(
    channel: &Communicator,
    tree: &Tree,
    announcement: &Announcement,
) -> Result<()> {
    let children = tree.list_children(channel.rank());
    let messages = match announcement {
        Announcement::Resolved(patch, pending_count) if patch.key_count > 0 => {
            let subtrees = Vec::from_iter(children.iter().map(|&child| tree.list_subtree(child)));
            let (patch, pending_count) = (patch.clone(), *pending_count);
            compute_keys(patch.key_count, move || {
                let patch: Patch = patch.decode_value()?;
                let encode_part = |ranks: &NodeSet| {
                    let part = patch.select_ranks(ranks);
                    let part = EncodedKeys::new(part.entries.len(), &part);
                    encode_message(&Announcement::Resolved(part, pending_count))
                };
                Ok(subtrees.iter().map(encode_part).collect())
            })
            .await?
        }
        _ => vec![encode_message(announcement); children.len()],
    };
    children.into_iter().zip(messages).for_each(|(child, bytes)| channel.send_bytes(child, bytes));
    Ok(())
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
        reports.iter().for_each(|report| total.merge(report));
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
