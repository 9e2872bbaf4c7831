//! Guesses the holders of pending keys by asking the directory.
//!
//! That takes a round trip to the root of the tree. Unlike [`crate::search_nearby`], it uses only the
//! links of that tree, so it is faster where some links are slow or down. [`crate::synchronize_keys`]
//! checks the guess in the same way.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_topology::Tree;
use cutwise_types::Result;

use crate::wire::{EncodedKeys, compute_keys, receive_child_keys};
use crate::{HolderMap, RankKeys, Sides};

/// Keys beyond a message of this size are left out, so that a load does not cross the tree twice.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// Returns `keys` with further guesses, for the pending keys of all members of `tree`.
pub async fn search_directory(
    channel: &Communicator,
    tree: &Tree,
    keys: &RankKeys,
    sides: Sides,
) -> Result<RankKeys> {
    let (rank, mut keys) = (channel.rank(), keys.clone());
    let (messages, key_count) = receive_child_keys(channel, tree).await?;
    let (pending, parent) = (keys.pending.clone(), tree.get_parent(rank));
    let root_keys = parent.is_none().then(|| keys.clone());
    let mut message = compute_keys(key_count + pending.len(), move || {
        let mut entries = HolderMap::from_keys(rank, &pending);
        for (_, message) in messages.iter().filter(|(_, message)| message.key_count > 0) {
            entries = entries.merge(&message.decode_value()?);
        }
        if let Some(keys) = root_keys {
            entries = find_shared_entries(&keys, &entries, sides).unwrap_or_default();
        }
        Ok(encode_entries(&entries))
    })
    .await?;
    if let Some(parent) = parent {
        channel.send(parent, &message);
        message = channel.receive(parent).await?;
    }
    let children = tree.list_children(rank);
    if message.key_count == 0 {
        children.into_iter().for_each(|child| channel.send(child, &message));
        return Ok(keys);
    }
    let subtrees = Vec::from_iter(children.iter().map(|&child| tree.list_subtree(child)));
    let (keys, messages) = compute_keys(message.key_count + keys.guesses.len() / 4, move || {
        let entries: HolderMap = message.decode_value()?;
        let messages = subtrees.iter().map(|ranks| encode_entries(&entries.select_ranks(ranks)));
        keys.guesses = Arc::new(keys.guesses.append_changes(&entries.select_rank(rank)));
        Ok((keys, Vec::from_iter(messages)))
    })
    .await?;
    children.into_iter().zip(messages).for_each(|(child, message)| channel.send(child, &message));
    Ok(keys)
}

/// Returns `None` if the root has no complete directory. Widespread keys are left to the check.
fn find_shared_entries(keys: &RankKeys, pending: &HolderMap, sides: Sides) -> Option<HolderMap> {
    let (directory, codes) = (keys.directory.as_deref()?, pending.get_codes());
    let registered = directory.get_registered_entries().unwrap_or_default();
    let known = registered.find_holders(codes, directory.find_holders(codes)?);
    let entries = known.select_sides(sides).remove_ranks(&keys.absent_ranks).merge(pending);
    Some(entries.select_shared().select_listed())
}

fn encode_entries(entries: &HolderMap) -> EncodedKeys {
    let message = (!entries.is_empty()).then(|| EncodedKeys::new(entries.len(), entries));
    message.filter(|message| message.bytes.len() <= MAX_MESSAGE_BYTES).unwrap_or_default()
}
