//! Builds an index in the network.
//!
//! Most keys are private, and proving that takes far fewer bits than naming them. Each *filter*
//! maps the remaining keys to buckets and discards those whose bucket no other rank has. Only the
//! keys that pass every filter travel with their full codes and holders.

use cutwise_collective::Communicator;
use cutwise_runtime::run_compute_unless;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use futures::future::try_join_all;

use crate::census::{Census, Decision, Step};
use crate::shared_buckets::{MAX_INLINE_KEY_COUNT, find_shared_buckets};
use crate::{HolderMap, Holders, IndexMemory, KeyCode, KeySet};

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
        let census = Census::new(channel.rank(), &keys);
        let census = channel.reduce(&trees[0], census, Census::merge).await?;
        let decision = census.map(|census| census.choose_step(&history, direct_key_count));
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
        let (decision, is_short) = (self.decision, keys.len() <= MAX_INLINE_KEY_COUNT);
        let _reservation = self.memory.reserve(keys.len() * size_of::<i64>())?;
        let (stripes, keys) = run_compute_unless(is_short, move || {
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
        run_compute_unless(is_short, select_shared).await?.charge_memory(self.memory)
    }

    async fn resolve_keys(&self, keys: &KeySet) -> Result<HolderMap> {
        let is_dominant = self.decision.dominant_rank == Some(self.channel.rank());
        let sent_keys = if is_dominant { KeySet::default() } else { keys.clone() };
        let stripes = split_buckets(self.decision, &sent_keys).into_iter().enumerate();
        let maps = stripes.map(|(index, codes)| self.resolve_stripe(index, codes, keys));
        let mut holders = HolderMap::default();
        try_join_all(maps).await?.into_iter().for_each(|map| holders.overwrite(map));
        Ok(holders)
    }

    /// Merges holder lists up the stripe's tree, and sends down the lists that grew above each
    /// link. The root ignores `codes`, and looks up those of its children in `keys` instead.
    async fn resolve_stripe(
        &self,
        index: usize,
        codes: Vec<KeyCode>,
        keys: &KeySet,
    ) -> Result<HolderMap> {
        let (channel, tree) = self.open_stripe(index);
        let rank = channel.rank();
        let child_maps = channel.receive_from_children::<HolderMap>(tree).await?;
        let mut merged = HolderMap::default();
        child_maps.iter().for_each(|(_, map)| merged.merge(map.clone()));
        let codes = if rank == tree.root { merged.list_codes() } else { codes };
        let own_entries = codes.into_iter().filter_map(|code| {
            let sides = Some(keys.get_sides(code)).filter(|sides| !sides.is_empty())?;
            Some((code, Holders::single(rank, sides)))
        });
        merged.merge(own_entries.collect());
        let _reservation = self.memory.reserve(2 * merged.estimate_bytes())?;
        if let Some(parent) = tree.get_parent(rank) {
            channel.send(parent, &merged);
            merged.overwrite(channel.receive(parent).await?);
        }
        for (child, reported) in child_maps {
            let has_grown =
                |code, holders: &Holders| reported.get(code).is_some_and(|old| old != holders);
            channel.send(child, &merged.select_entries(has_grown));
        }
        Ok(merged.select_entries(|code, holders| {
            holders.is_shared() && !keys.get_sides(code).is_empty()
        }))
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
