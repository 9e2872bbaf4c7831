//! Finds the integers that two or more ranks hold, in one round trip over a tree.

use cutwise_collective::Communicator;
use cutwise_encoding::{decode_integer_set, encode_integer_set};
use cutwise_runtime::run_compute_unless;
use cutwise_topology::Tree;
use cutwise_types::{Error, Result};

use crate::IndexMemory;

/// Work on more keys leaves the thread that serves the links.
pub(crate) const MAX_INLINE_KEY_COUNT: usize = 20_000;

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
    let (mut child_sets, mut reservations) = (Vec::new(), Vec::new());
    for child in tree.list_children(communicator.rank()) {
        let child_buckets = decode_integer_set(&communicator.receive_bytes(child).await)?;
        reservations.push(memory.reserve(2 * size_of_val(child_buckets.as_slice()))?);
        buckets.extend_from_slice(&child_buckets);
        child_sets.push((child, child_buckets));
    }
    let (buckets, mut shared) =
        run_compute_unless(buckets.len() <= MAX_INLINE_KEY_COUNT, move || {
            // The stable sort merges the sorted runs in linear time.
            buckets.sort();
            let duplicates = buckets.windows(2).filter(|pair| pair[0] == pair[1]);
            let shared: Vec<i64> = duplicates.map(|pair| pair[0]).collect();
            buckets.dedup();
            Ok((buckets, shared))
        })
        .await?;

    if let Some(parent) = tree.get_parent(communicator.rank()) {
        communicator.send_bytes(parent, encode_integer_set(&buckets).into());
        for position in decode_integer_set(&communicator.receive_bytes(parent).await)? {
            let bucket = buckets.get(position as usize);
            shared.push(*bucket.ok_or_else(|| {
                Error::corrupted(format!("position {position} exceeds {} buckets", buckets.len()))
            })?);
        }
    }
    shared.sort();
    shared.dedup();
    for (child, child_buckets) in child_sets {
        let positions = shared.iter().filter_map(|bucket| child_buckets.binary_search(bucket).ok());
        let positions: Vec<i64> = positions.map(|position| position as i64).collect();
        communicator.send_bytes(child, encode_integer_set(&positions).into());
    }
    Ok(shared)
}
