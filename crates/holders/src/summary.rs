//! What every node knows about an epoch.

use std::collections::BTreeSet;

use cutwise_algebra::HolderStatistics;
use cutwise_types::{NodeId, NodeSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{HolderMap, Holders, KnownKeys, NULL_CODE, Side, Sides};

/// Which kinds of key are widespread on some rank. Exchanges skip their tree phase if none is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidespreadKeys {
    null_sides: Sides,
    /// The sides of each widespread non-NULL key.
    key_sides: BTreeSet<Sides>,
}

impl WidespreadKeys {
    pub(crate) fn from_map(map: &HolderMap) -> Self {
        let key_sides = map.iterate_lists().map(|(holders, _)| holders.get_widespread_sides());
        Self {
            null_sides: map.get(NULL_CODE).map(Holders::get_widespread_sides).unwrap_or_default(),
            key_sides: key_sides.filter(|sides| !sides.is_empty()).collect(),
        }
    }

    pub fn has_null(&self, side: Side) -> bool {
        self.null_sides.contains(side)
    }

    /// Whether a non-NULL key is on both sides. A dangling reference is not, and joins nothing.
    pub fn has_key(&self, source: Side, target: Side) -> bool {
        self.key_sides.iter().any(|sides| sides.contains(source) && sides.contains(target))
    }

    pub fn select_sides(&self, selected_sides: Sides) -> Self {
        Self {
            null_sides: self.null_sides & selected_sides,
            key_sides: self.key_sides.iter().map(|&sides| sides & selected_sides).collect(),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.null_sides = self.null_sides | other.null_sides;
        self.key_sides.extend(&other.key_sides);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSummary {
    pub widespread_keys: WidespreadKeys,
    /// The sum over ranks of their keys, and an estimate of the size of those on a link.
    pub entry_count: u64,
    pub encoded_bytes: u64,
    /// Indexed by the sending side, then the receiving side.
    statistics: Vec<Vec<HolderStatistics>>,
}

impl IndexSummary {
    /// Describes the keys of `rank` alone.
    pub fn new(
        rank: NodeId,
        side_count: usize,
        known: &KnownKeys,
        map: &HolderMap,
        count_hops: impl Fn(NodeId) -> u32,
    ) -> Self {
        // The rank may hold a widespread key on fewer sides than its entry has.
        let widespread = map.map_lists(|holders| {
            (!holders.get_widespread_sides().is_empty()).then(|| holders.clone())
        });
        let widespread_counts = (known.find_known(&widespread.to_key_set(Sides::ALL)).iter())
            .filter_map(|(code, sides)| Some((sides, widespread.get(code)?.get_widespread_sides())))
            .counts();
        let summarize_source = |source: Side| {
            let key_count = known.count_keys(source);
            let mut row = vec![HolderStatistics { key_count, ..Default::default() }; side_count];
            let mut partners = vec![NodeSet::new(); side_count];
            for (&(own_sides, sides), &key_count) in &widespread_counts {
                for target in sides.iter().filter(|_| own_sides.contains(source)) {
                    row[target.0].widespread_key_count += key_count as u64;
                }
            }
            for (holders, key_count) in map.iterate_lists() {
                if holders.iterate_side(source).any(|holder| holder == rank) {
                    for &(partner, sides) in holders.get_listed_holders() {
                        for target in sides.iter().filter(|_| partner != rank) {
                            row[target.0].transfer_count += key_count;
                            partners[target.0].insert(partner);
                        }
                    }
                }
            }
            for (statistics, partners) in row.iter_mut().zip(partners) {
                statistics.pair_count = partners.len() as u64;
                statistics.max_hop_count = partners.iter().map(&count_hops).max().unwrap_or(0);
            }
            row
        };
        Self {
            widespread_keys: WidespreadKeys::from_map(map),
            entry_count: known.count_entries() as u64,
            encoded_bytes: known.estimate_encoded_bytes() as u64,
            statistics: (0..side_count).map(Side).map(summarize_source).collect(),
        }
    }

    pub fn get_statistics(&self, source: Side, target: Side) -> HolderStatistics {
        self.statistics[source.0][target.0]
    }

    /// Returns the sum over ranks and sides of their distinct keys.
    pub fn count_keys(&self) -> u64 {
        self.statistics.iter().map(|row| row[0].key_count).sum()
    }

    /// Returns the sides whose number of keys differs from that in `other`.
    pub fn find_changed_sides(&self, other: &Self) -> Sides {
        let pairs = self.statistics.iter().zip(&other.statistics).enumerate();
        let changed = pairs.filter(|(_, (own, other))| own[0].key_count != other[0].key_count);
        changed.fold(Sides::default(), |sides, (index, _)| sides | Side(index).into())
    }

    /// Adds the ranks of `other`.
    pub fn merge(&mut self, other: Self) {
        self.widespread_keys.merge(&other.widespread_keys);
        self.entry_count += other.entry_count;
        self.encoded_bytes += other.encoded_bytes;
        let totals = self.statistics.iter_mut().flatten();
        for (total, other) in totals.zip(other.statistics.iter().flatten()) {
            total.key_count += other.key_count;
            total.transfer_count += other.transfer_count;
            total.pair_count += other.pair_count;
            total.max_hop_count = total.max_hop_count.max(other.max_hop_count);
            total.widespread_key_count += other.widespread_key_count;
        }
    }
}
