//! Builds an index in the network, one slice of the hash space at a time.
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
use crate::shared_buckets::find_shared_values;
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HashRange, HolderMap, IndexMemory, KeyCode, KeySet, Sides};

/// One rank's part in a build.
pub struct IndexBuilder {
    /// Each spans all ranks; different roots spread the load. The first coordinates.
    pub trees: Vec<Tree>,
    /// Up to this many keys in total are resolved without filters, whose round trips would cost more
    /// than they save.
    pub direct_key_count: u64,
    /// The most buckets of all ranks in one step that this rank has memory for.
    pub max_bucket_count: u64,
    pub memory: IndexMemory,
}

/// The part of an index for one range of hashes.
pub struct IndexSlice {
    pub range: HashRange,
    /// This rank's entries.
    pub holders: HolderMap,
    /// The widest range that the next slice is expected to have memory for.
    pub max_width: u64,
}

impl IndexBuilder {
    /// Builds the slice for as much of the start of `range` as fits the memory of all ranks. `keys` are this
    /// rank's in `range`. Returns `None` on every rank if too many keys are shared for an index to pay.
    pub async fn build_slice(
        &self,
        communicator: &Communicator,
        mut range: HashRange,
        keys: &KeySet,
    ) -> Result<Option<IndexSlice>> {
        let (mut keys, mut history) = (keys.clone(), Vec::<Decision>::new());
        let control_tree = &self.trees[0];
        loop {
            let channel = communicator.open_channel(history.len());
            let counts = KeyCounts::new(channel.rank(), &keys, self.max_bucket_count);
            let counts = channel.reduce(control_tree, counts, KeyCounts::merge).await?;
            let decision =
                counts.map(|counts| counts.choose_step(range, &history, self.direct_key_count));
            let decision = channel.broadcast(control_tree, decision).await?;
            history.push(decision);
            let root_tree =
                |tree: &Tree| move_root(tree, decision.dominant_rank.unwrap_or(tree.root));
            let trees = self.trees.iter().map(root_tree).collect();
            let level = Level { channel, trees, decision, memory: &self.memory };
            match decision.step {
                Step::Refuse => return Ok(None),
                Step::Narrow(narrower) => {
                    range = narrower;
                    keys = compute_keys(keys.len(), move || Ok(range.select_keys(&keys))).await?;
                    keys = keys.charge_memory(&self.memory)?;
                }
                Step::FilterByRange { .. } | Step::FilterByHash { .. } => {
                    keys = level.filter_keys(keys).await?;
                }
                Step::Resolve => {
                    let holders = level.resolve_keys(&keys).await?;
                    let max_width =
                        history.iter().map(|step| step.max_width).fold(u64::MAX, u64::min);
                    return Ok(Some(IndexSlice { range, holders, max_width }));
                }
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
            find_shared_values(
                &channel,
                tree,
                buckets,
                decision.list_refinement_bits(),
                self.memory,
            )
            .await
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
