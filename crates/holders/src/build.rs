//! Builds an index in the network.
//!
//! Most keys are private, and proving that takes far fewer bits than naming them. Each *filter*
//! maps the remaining keys to buckets and discards those whose bucket no other rank has. Only the
//! keys that pass every filter travel with their full codes and holders.

use cutwise_collective::Communicator;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use futures::future::try_join_all;
use itertools::Itertools;

use crate::key_counts::{Decision, KeyCounts, Step};
use crate::shared_buckets::find_shared_buckets;
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HolderMap, IndexMemory, KeyCode, KeySet, Sides};

/// Returns this rank's map, or `None` on every rank if the index is too large to build.
///
/// All `trees` span all ranks; different roots spread the load. Up to `direct_key_count` keys in
/// total are resolved without filters, whose round trips would cost more than they save.
pub async fn build_index(
    communicator: &Communicator,
    trees: &[Tree],
    keys: &KeySet,
    direct_key_count: u64,
    memory: &IndexMemory,
) -> Result<Option<HolderMap>> {
    let (mut keys, mut history) = (keys.clone(), Vec::new());
    loop {
        let channel = communicator.open_channel(history.len());
        let counts = KeyCounts::new(channel.rank(), &keys);
        let counts = channel.reduce(&trees[0], counts, KeyCounts::merge).await?;
        let decision = counts.map(|counts| counts.choose_step(&history, direct_key_count));
        let decision = channel.broadcast(&trees[0], decision).await?;
        history.push(decision);
        let root_tree = |tree: &Tree| move_root(tree, decision.dominant_rank.unwrap_or(tree.root));
        let level =
            Level { channel, trees: trees.iter().map(root_tree).collect(), decision, memory };
        match decision.step {
            Step::Refuse => return Ok(None),
            Step::Resolve => return level.resolve_keys(&keys).await.map(Some),
            Step::FilterByRange { .. } | Step::FilterByHash { .. } => {
                keys = level.filter_keys(keys).await?;
            }
        }
    }
}

/// Returns the tree with the same edges whose root is the member `root`.
fn move_root(tree: &Tree, root: NodeId) -> Tree {
    let (mut parents, mut new_parent) = (tree.parents.clone(), None);
    for node in std::iter::successors(Some(root), |&node| tree.get_parent(node)) {
        parents[node.index()] = new_parent.replace(node);
    }
    Tree { root, parents }
}

/// One step of a build. Its stripes run concurrently, each on one of the trees.
struct Level<'a> {
    channel: Communicator,
    trees: Vec<Tree>,
    decision: Decision,
    memory: &'a IndexMemory,
}

impl Level<'_> {
    fn open_stripe(&self, index: usize) -> (Communicator, &Tree) {
        (self.channel.open_channel(index), &self.trees[index % self.trees.len()])
    }

    async fn filter_keys(&self, keys: KeySet) -> Result<KeySet> {
        let (decision, key_count) = (self.decision, keys.len());
        let _reservation = self.memory.reserve(keys.len() * size_of::<i64>())?;
        let (stripes, keys) = compute_keys(key_count, move || {
            let mut stripes = split_buckets(decision, &keys);
            for buckets in &mut stripes {
                buckets.sort_unstable();
                buckets.dedup();
            }
            Ok((stripes, keys))
        })
        .await?;
        let filters = stripes.into_iter().enumerate().map(|(index, buckets)| async move {
            let (channel, tree) = self.open_stripe(index);
            find_shared_buckets(&channel, tree, buckets, self.memory).await
        });
        let shared_buckets = try_join_all(filters).await?;
        let select_shared = move || {
            Ok(KeySet::from_sorted(keys.iter().filter(|key| {
                let (stripe, bucket) = decision.assign_bucket(key.0);
                shared_buckets[stripe].binary_search(&bucket).is_ok()
            })))
        };
        compute_keys(key_count, select_shared).await?.charge_memory(self.memory)
    }

    async fn resolve_keys(&self, keys: &KeySet) -> Result<HolderMap> {
        let is_dominant = self.decision.dominant_rank == Some(self.channel.rank());
        let sent_keys = if is_dominant { KeySet::default() } else { keys.clone() };
        let decision = self.decision;
        let stripes =
            compute_keys(sent_keys.len(), move || Ok(split_buckets(decision, &sent_keys))).await?;
        let stripes = stripes.into_iter().enumerate();
        let maps = stripes.map(|(index, codes)| self.resolve_stripe(index, codes, keys.clone()));
        let maps = try_join_all(maps).await?;
        compute_keys(maps.iter().map(HolderMap::len).sum(), move || Ok(HolderMap::merge_all(maps)))
            .await
    }

    /// Merges holder lists up the stripe's tree, and sends down the lists that grew above each
    /// link. The root ignores `codes`, and looks up those of its children in `keys` instead.
    async fn resolve_stripe(
        &self,
        index: usize,
        codes: Vec<KeyCode>,
        keys: KeySet,
    ) -> Result<HolderMap> {
        let (channel, tree) = self.open_stripe(index);
        let (rank, parent) = (channel.rank(), tree.get_parent(channel.rank()));
        let (messages, child_key_count) = receive_child_keys(&channel, tree).await?;
        let key_count = codes.len() + child_key_count;
        let (own_map, child_maps, merged, message) = compute_keys(key_count, move || {
            let decode_map =
                |(child, message): (_, EncodedKeys)| Ok((child, message.decode_value()?));
            let child_maps: Vec<(NodeId, HolderMap)> =
                messages.into_iter().map(decode_map).collect::<Result<_>>()?;
            let merged =
                child_maps.iter().fold(HolderMap::default(), |total, (_, map)| total.merge(map));
            let codes = if parent.is_some() { &codes } else { merged.get_codes() };
            let codes = KeySet::from_sorted(codes.iter().map(|&code| (code, Sides::ALL)));
            let own_map = HolderMap::from_keys(rank, &codes.intersection(&keys));
            let merged = merged.merge(&own_map);
            let message = parent.map(|_| EncodedKeys::new(merged.len(), &merged));
            Ok((own_map, child_maps, merged, message))
        })
        .await?;
        let _reservation = self.memory.reserve(3 * merged.estimate_bytes())?;
        let mut grown_lists = None;
        if let Some((parent, message)) = parent.zip(message) {
            channel.send(parent, &message);
            grown_lists = Some(channel.receive_bytes(parent).await);
        }
        let (own_map, messages) = compute_keys(key_count, move || {
            let grown_lists = grown_lists.map(|bytes| decode_message(&bytes)).transpose()?;
            let shared = merged.apply_changes(&grown_lists.unwrap_or_default());
            let select_grown = |reported: &HolderMap| {
                shared.combine_entries(reported, |new, old| {
                    new.filter(|new| old.is_some_and(|old| old != *new)).cloned()
                })
            };
            let encode_lists = |(child, map): &(_, _)| (*child, encode_message(&select_grown(map)));
            Ok((select_grown(&own_map), child_maps.iter().map(encode_lists).collect_vec()))
        })
        .await?;
        messages.into_iter().for_each(|(child, bytes)| channel.send_bytes(child, bytes));
        Ok(own_map)
    }
}

/// Returns the buckets of `keys` in each stripe. Without a filter, a bucket is a code.
fn split_buckets(decision: Decision, keys: &KeySet) -> Vec<Vec<i64>> {
    let mut stripes = vec![Vec::new(); decision.stripe_count as usize];
    for (stripe, bucket) in keys.iter().map(|key| decision.assign_bucket(key.0)) {
        stripes[stripe].push(bucket);
    }
    stripes
}
