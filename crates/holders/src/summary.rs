//! What every node knows about an epoch.

use cutwise_algebra::HolderStatistics;
use cutwise_collective::Communicator;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::{HolderMap, Holders, KnownKeys, NULL_CODE, Side};

/// Which kinds of key are widespread on some rank. Exchanges skip their tree phase if none is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidespreadKeys {
    pub has_null: bool,
    pub has_non_null: bool,
    /// Whether a non-NULL one is on both sides. A dangling reference is not, and joins nothing.
    pub has_two_sided: bool,
}

fn count_widespread_keys(map: &HolderMap, sides: [Side; 2]) -> u64 {
    let keys = map.iter().filter(|(code, _)| *code != NULL_CODE);
    keys.filter(|(_, holders)| sides.iter().all(|&side| holders.is_widespread_on(side))).count()
        as u64
}

impl WidespreadKeys {
    pub(crate) fn from_map(map: &HolderMap) -> Self {
        Self {
            has_null: map.get(NULL_CODE).is_some_and(Holders::is_widespread),
            has_non_null: map
                .iter()
                .any(|(code, holders)| code != NULL_CODE && holders.is_widespread()),
            has_two_sided: count_widespread_keys(map, [Side::First, Side::Second]) > 0,
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.has_null |= other.has_null;
        self.has_non_null |= other.has_non_null;
        self.has_two_sided |= other.has_two_sided;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSummary {
    pub widespread_keys: WidespreadKeys,
    /// Indexed by the sending side, then the receiving side.
    statistics: [[HolderStatistics; 2]; 2],
}

impl IndexSummary {
    pub fn get_statistics(&self, source: Side, target: Side) -> HolderStatistics {
        self.statistics[source as usize][target as usize]
    }

    fn merge(&mut self, other: Self) {
        self.widespread_keys.merge(other.widespread_keys);
        let totals = self.statistics.as_flattened_mut().iter_mut();
        for (total, other) in totals.zip(other.statistics.as_flattened()) {
            total.key_count += other.key_count;
            total.transfer_count += other.transfer_count;
            total.pair_count += other.pair_count;
            total.max_hop_count = total.max_hop_count.max(other.max_hop_count);
            total.widespread_key_count += other.widespread_key_count;
        }
    }
}

/// Returns the summary of all ranks' maps on every member of `tree`, after all have called it.
pub async fn summarize_index(
    communicator: &Communicator,
    tree: &Tree,
    known: &KnownKeys,
    map: &HolderMap,
    count_hops: impl Fn(NodeId) -> u32,
) -> Result<IndexSummary> {
    let rank = communicator.rank();

    let sides = [Side::First, Side::Second];
    let statistics = sides.map(|source| {
        sides.map(|target| {
            let partners = map.find_partners(rank, source, target);
            HolderStatistics {
                key_count: known.count_keys(source),
                transfer_count: map.iterate_transfers(rank, source, target).count() as u64,
                pair_count: partners.len() as u64,
                max_hop_count: partners.iter().map(&count_hops).max().unwrap_or(0),
                widespread_key_count: count_widespread_keys(map, [source, target]),
            }
        })
    });
    let summary = IndexSummary { widespread_keys: WidespreadKeys::from_map(map), statistics };
    communicator.all_reduce(tree, summary, IndexSummary::merge).await
}
