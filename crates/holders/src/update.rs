//! Brings a large index up to date by building again only the entries of the changed keys.
//!
//! [`crate::synchronize_keys`] sends each changed code whole, and each hop waits for all of them. Here a
//! changed key is a bucket of about 12 bits, and the buckets are pipelined over the trees of a build.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_encoding::{decode_integer_set, encode_integer_set};
use cutwise_topology::Tree;
use cutwise_types::{NodeSet, Result};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::key_counts::{assign_hashed_bucket, count_stripes};
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HashRange, HolderMap, IndexBuilder, KeyCode, KeySet, RankKeys};

/// If over one key in this many has changed, a build sends fewer bytes over its busiest link.
const MAX_CHANGED_DIVISOR: u64 = 16;
/// For each changed key, the inverse of this many unchanged ones share a bucket with one.
const BUCKETS_PER_KEY: u64 = 4;
/// A changed key takes the memory of this many buckets of a build.
const CHANGED_KEY_BUCKET_COUNT: u64 = 4;
const CHANGED_KEY_BYTES: u64 = 2;

#[derive(Serialize, Deserialize)]
struct ChangeCounts {
    key_count: u64,
    changed_count: u64,
    max_bucket_count: u64,
    reset_ranks: NodeSet,
}

impl ChangeCounts {
    fn merge(&mut self, other: Self) {
        self.key_count += other.key_count;
        self.changed_count += other.changed_count;
        self.max_bucket_count = self.max_bucket_count.min(other.max_bucket_count);
        self.reset_ranks = self.reset_ranks.union(&other.reset_ranks);
    }
}

/// The codes whose entries are built again. Equal on all ranks.
struct Selection {
    range: HashRange,
    bucket_count: u64,
    /// The ascending buckets of each stripe that have a changed key.
    stripes: Vec<Vec<i64>>,
}

impl Selection {
    fn assign_bucket(&self, code: KeyCode) -> Option<(usize, i64)> {
        let stripe_count = self.stripes.len() as u64;
        (self.range.contains_code(code))
            .then(|| assign_hashed_bucket(code, stripe_count, self.bucket_count))
    }

    fn contains_code(&self, code: KeyCode) -> bool {
        self.assign_bucket(code)
            .is_some_and(|(stripe, bucket)| self.stripes[stripe].binary_search(&bucket).is_ok())
    }
}

impl IndexBuilder {
    /// Returns this rank's map with the pending and deleted `keys` of all ranks applied, or `None` on
    /// every rank if a build is the better way.
    pub async fn update_index(
        &self,
        communicator: &Communicator,
        keys: &RankKeys,
    ) -> Result<Option<Arc<HolderMap>>> {
        let own_keys = keys.clone();
        let changed = compute_keys(keys.pending.len() + keys.deleted.len(), move || {
            Ok(own_keys.pending.union(&own_keys.find_mapped(&own_keys.deleted)))
        })
        .await?;
        let counts = ChangeCounts {
            key_count: (keys.known.count_entries() + keys.pending.len()) as u64,
            changed_count: changed.len() as u64,
            max_bucket_count: self.max_bucket_count,
            reset_ranks: keys.is_reset.then_some(communicator.rank()).into_iter().collect(),
        };
        let ChangeCounts { key_count, changed_count, max_bucket_count, reset_ranks } =
            communicator.all_reduce(&self.trees[0], counts, ChangeCounts::merge).await?;
        if changed_count > key_count / MAX_CHANGED_DIVISOR {
            return Ok(None);
        }
        let mut holders = keys.holders.clone();
        if !reset_ranks.is_empty() {
            let remove_ranks = move || Ok(holders.remove_ranks(&reset_ranks).select_shared());
            holders = Arc::new(compute_keys(keys.holders.len(), remove_ranks).await?);
        }
        let pass_count =
            (changed_count * CHANGED_KEY_BUCKET_COUNT).div_ceil(max_bucket_count).max(1);
        let pass_key_count = changed_count / pass_count;
        let stripe_count = count_stripes(pass_key_count, pass_key_count * CHANGED_KEY_BYTES);
        let mut remainder = Some(HashRange::FULL);
        let mut channels = (0..).map(|label| communicator.open_channel(label));
        while let Some(remaining) = remainder {
            let range = remaining.select_first_part(HashRange::FULL.end.div_ceil(pass_count));
            let selection = Selection {
                range,
                bucket_count: (BUCKETS_PER_KEY * key_count).div_ceil(pass_count * stripe_count),
                stripes: vec![Vec::new(); stripe_count as usize],
            };
            let _reservation = self.memory.reserve(pass_key_count as usize * size_of::<i64>())?;
            let channel = channels.next().expect("the labels are unbounded");
            let selection = self.gather_changes(&channel, selection, changed.clone()).await?;
            let (own_keys, own_count) = (keys.clone(), keys.known.count_entries() + changed.len());
            let (selected, selection) = compute_keys(own_count, move || {
                let held_keys =
                    itertools::merge(own_keys.known.iterate_keys(), own_keys.pending.iter());
                let keys =
                    KeySet::from_sorted(held_keys.filter(|key| selection.contains_code(key.0)));
                Ok((keys, selection))
            })
            .await?;
            let channel = channels.next().expect("the labels are unbounded");
            let selected = selected.charge_memory(&self.memory)?;
            let Some(slice) = self.build_slice(&channel, range, &selected).await? else {
                return Ok(None);
            };
            holders = compute_keys(holders.len() + slice.holders.len(), move || {
                let is_replaced =
                    |code| slice.range.contains_code(code) && selection.contains_code(code);
                Ok(Arc::new(holders.filter_codes(|code| !is_replaced(code)).merge(&slice.holders)))
            })
            .await?;
            remainder = slice.range.get_remainder();
        }
        Ok(Some(holders))
    }

    /// Adds the buckets of all ranks' `changed` keys to the empty `selection`.
    async fn gather_changes(
        &self,
        channel: &Communicator,
        mut selection: Selection,
        changed: KeySet,
    ) -> Result<Selection> {
        selection = compute_keys(changed.len(), move || {
            for (code, _) in changed.iter() {
                if let Some((stripe, bucket)) = selection.assign_bucket(code) {
                    selection.stripes[stripe].push(bucket);
                }
            }
            Ok(selection)
        })
        .await?;

        let stripes = selection.stripes.into_iter().enumerate().map(|(index, buckets)| {
            let tree = &self.trees[index % self.trees.len()];
            gather_union(channel.open_channel(index), tree, buckets)
        });
        Ok(Selection { stripes: try_join_all(stripes).await?, ..selection })
    }
}

/// Returns the distinct `buckets` of all members of `tree`, in ascending order.
async fn gather_union(
    channel: Communicator,
    tree: &Tree,
    mut buckets: Vec<i64>,
) -> Result<Vec<i64>> {
    let (messages, child_count) = receive_child_keys(&channel, tree).await?;
    let union = compute_keys(buckets.len() + child_count, move || {
        for (_, message) in messages {
            buckets.extend(decode_integer_set(&message.bytes)?);
        }
        buckets.sort();
        buckets.dedup();
        Ok(EncodedKeys { key_count: buckets.len(), bytes: encode_integer_set(&buckets).into() })
    })
    .await?;
    let parent = tree.get_parent(channel.rank()).inspect(|&parent| channel.send(parent, &union));
    let union = channel.broadcast(tree, parent.is_none().then_some(union)).await?;
    compute_keys(union.key_count, move || decode_integer_set(&union.bytes)).await
}
