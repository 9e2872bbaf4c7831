//! Finds the integers that two or more ranks hold, in one round trip over a tree.

use cutwise_collective::Communicator;
use cutwise_encoding::{decode_integer_set, encode_integer_set};
use cutwise_topology::Tree;
use cutwise_types::{Error, Result};

use crate::IndexMemory;
use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};

/// Returns, in ascending order, a superset of those of `buckets` that another rank holds too, with
/// no other member of `buckets`, which must be strictly ascending.
///
/// Each link carries the union of its subtree's buckets up, and the positions of the shared ones
/// down. A collision is noticed where the two holders meet, so it need not be reported upward.
pub(crate) async fn find_shared_buckets(
    communicator: &Communicator,
    tree: &Tree,
    mut buckets: Vec<i64>,
    memory: &IndexMemory,
) -> Result<Vec<i64>> {
    let parent = tree.get_parent(communicator.rank());
    let (messages, child_count) = receive_child_keys(communicator, tree).await?;
    let _reservation = memory.reserve(2 * child_count * size_of::<i64>())?;
    let bucket_count = buckets.len() + child_count;
    let (buckets, mut shared, child_sets, message) = compute_keys(bucket_count, move || {
        let mut child_sets = Vec::new();
        for (child, message) in messages {
            let child_buckets = decode_integer_set(&message.bytes)?;
            buckets.extend_from_slice(&child_buckets);
            child_sets.push((child, child_buckets));
        }
        // The stable sort merges the sorted runs in linear time.
        buckets.sort();
        let duplicates = buckets.windows(2).filter(|pair| pair[0] == pair[1]);
        let shared: Vec<i64> = duplicates.map(|pair| pair[0]).collect();
        buckets.dedup();
        let bytes = parent.map(|_| encode_integer_set(&buckets).into()).unwrap_or_default();
        let message = EncodedKeys { key_count: buckets.len(), bytes };
        Ok((buckets, shared, child_sets, message))
    })
    .await?;

    let mut positions = None;
    if let Some(parent) = parent {
        communicator.send(parent, &message);
        positions = Some(communicator.receive_bytes(parent).await);
    }
    let (shared, messages) = compute_keys(bucket_count, move || {
        for position in positions.map_or(Ok(Vec::new()), |bytes| decode_integer_set(&bytes))? {
            let bucket = buckets.get(position as usize);
            shared.push(*bucket.ok_or_else(|| {
                Error::corrupted(format!("position {position} exceeds {} buckets", buckets.len()))
            })?);
        }
        shared.sort();
        shared.dedup();
        let encode_positions = |(child, buckets): (_, Vec<i64>)| {
            let positions = shared.iter().filter_map(|bucket| buckets.binary_search(bucket).ok());
            (child, encode_integer_set(&Vec::from_iter(positions.map(|position| position as i64))))
        };
        let messages: Vec<_> = child_sets.into_iter().map(encode_positions).collect();
        Ok((shared, messages))
    })
    .await?;
    messages.into_iter().for_each(|(child, bytes)| communicator.send_bytes(child, bytes.into()));
    Ok(shared)
}
