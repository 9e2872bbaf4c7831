//! Guesses the holders of pending keys from the ranks nearby.
//!
//! A new key is mostly private, or has come from a neighbour. Finding that out takes a few hops,
//! whereas proving that no distant rank holds it takes at least a trip to the centre. So exchanges run on
//! this guess while [`crate::synchronize_keys`] checks it.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_types::{NodeId, Result};

use crate::wire::{EncodedKeys, compute_keys};
use crate::{HolderMap, Holders, RankKeys, Sides};

/// A longer message would delay the exchanges by over two rounds, so it is left out.
const MAX_MESSAGE_BYTES: usize = 2500;

/// Returns `keys` with further guesses, for the pending keys of the ranks within `hop_count` hops. Each
/// of `neighbours` must call this too, with this rank among its own.
pub async fn search_nearby(
    channel: &Communicator,
    neighbours: &[NodeId],
    keys: &RankKeys,
    sides: Sides,
    hop_count: usize,
) -> Result<RankKeys> {
    let mut search =
        Search { rank: channel.rank(), keys: keys.clone(), sides, entries: HolderMap::default() };
    let mut messages: Vec<EncodedKeys> = Vec::new();
    for round in 0..2 * hop_count {
        let message;
        (search, message) = compute_keys(search.count_keys(&messages), move || {
            let mut news = search.merge_messages(&messages)?;
            if round >= hop_count {
                news = news.select_shared();
            }
            let message = (!news.is_empty()).then(|| EncodedKeys::new(news.len(), &news));
            let message = message.filter(|message| message.bytes.len() <= MAX_MESSAGE_BYTES);
            Ok((search, message.unwrap_or_default()))
        })
        .await?;
        neighbours.iter().for_each(|&neighbour| channel.send(neighbour, &message));
        messages = Vec::new();
        for &neighbour in neighbours {
            messages.push(channel.receive(neighbour).await?);
        }
    }
    compute_keys(search.count_keys(&messages) + keys.guesses.len() / 4, move || {
        search.merge_messages(&messages)?;
        let held_keys = search.list_own_entries(&search.entries);
        let changes = search.entries.combine_entries(&held_keys, |entry, held| {
            held.and(entry).cloned().filter(Holders::is_shared)
        });
        let mut keys = search.keys;
        if !changes.is_empty() {
            keys.guesses = Arc::new(keys.guesses.append_changes(&changes));
        }
        Ok(keys)
    })
    .await
}

struct Search {
    rank: NodeId,
    keys: RankKeys,
    sides: Sides,
    /// The holders found so far, of every pending key that has reached this rank.
    entries: HolderMap,
}

impl Search {
    fn count_keys(&self, messages: &[EncodedKeys]) -> usize {
        let received_count: usize = messages.iter().map(|message| message.key_count).sum();
        received_count + self.entries.len() + self.keys.pending.len()
    }

    /// Returns the entries that changed.
    fn merge_messages(&mut self, messages: &[EncodedKeys]) -> Result<HolderMap> {
        let mut entries = self.entries.merge(&HolderMap::from_keys(self.rank, &self.keys.pending));
        for message in messages.iter().filter(|message| message.key_count > 0) {
            entries = entries.merge(&message.decode_value()?);
        }
        // Entries arrive on several paths, so the count of a widespread key would grow in each round.
        let entries = entries.merge(&self.list_own_entries(&entries)).map_lists(|holders| {
            Some(match *holders {
                Holders::Widespread { sides, .. } => Holders::Widespread { holder_count: 0, sides },
                Holders::Listed(_) => holders.clone(),
            })
        });
        let news = entries.find_changes(&self.entries);
        self.entries = entries;
        Ok(news)
    }

    /// Returns those of the keys of `entries` that this rank holds, with the holders that it knows of.
    fn list_own_entries(&self, entries: &HolderMap) -> HolderMap {
        let held_keys = self.keys.find_held(&entries.to_key_set(self.sides));
        let find_entry = |(code, _)| Some((code, self.keys.find_entry(code, self.sides)?));
        HolderMap::from_keys(self.rank, &held_keys)
            .merge(&held_keys.iter().filter_map(find_entry).collect())
    }
}
