//! Keys with their holders.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_types::{Batch, Column, ColumnData, Error, NodeId, NodeSet, mix_bits};
use serde::{Deserialize, Serialize, Serializer};

use crate::{KeyCode, NULL_CODE, Side, Sides};

/// Above this many holders, messages between each pair cost more than a trip through the tree.
const MAX_LISTED_HOLDERS: usize = 16;
/// An entry in a half-full B-tree node, and the allocation of a short list.
const ENTRY_BYTES: usize = 96;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Holders {
    /// Every holder, in ascending order.
    Listed(Vec<(NodeId, Sides)>),
    /// Any rank may hold the key on `sides`. `holder_count` serves only the statistics.
    Widespread { holder_count: u32, sides: Sides },
}

impl Holders {
    pub(crate) fn single(rank: NodeId, sides: Sides) -> Self {
        Self::Listed(vec![(rank, sides)])
    }

    pub fn count_holders(&self) -> usize {
        match self {
            Self::Listed(holders) => holders.len(),
            Self::Widespread { holder_count, .. } => *holder_count as usize,
        }
    }

    pub fn is_widespread(&self) -> bool {
        matches!(self, Self::Widespread { .. })
    }

    pub fn is_widespread_on(&self, side: Side) -> bool {
        matches!(self, Self::Widespread { sides, .. } if sides.contains(side))
    }

    /// Returns the sides on which some rank holds the key.
    pub(crate) fn collect_sides(&self) -> Sides {
        match self {
            Self::Listed(holders) => {
                Sides(holders.iter().fold(0, |bits, (_, sides)| bits | sides.0))
            }
            Self::Widespread { sides, .. } => *sides,
        }
    }

    pub(crate) fn is_shared(&self) -> bool {
        self.is_widespread() || self.count_holders() > 1
    }

    /// Iterates over the listed ranks that hold the key on `side`. A widespread key lists none.
    pub fn iterate_side(&self, side: Side) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let holders = match self {
            Self::Listed(holders) => holders.as_slice(),
            Self::Widespread { .. } => &[],
        };
        holders.iter().filter(move |(_, sides)| sides.contains(side)).map(|(rank, _)| *rank)
    }

    /// Chooses one listed holder among `ranks`, evenly over codes.
    pub fn choose_owner(&self, code: KeyCode, side: Side, ranks: &NodeSet) -> Option<NodeId> {
        let mut candidates = self.iterate_side(side).filter(|&rank| ranks.contains(rank));
        let index = mix_bits(code as u64).checked_rem(candidates.clone().count() as u64)?;
        candidates.nth(index as usize)
    }

    fn merge(&mut self, other: Self) {
        let sides = Sides(self.collect_sides().0 | other.collect_sides().0);
        let holder_count = match (&mut *self, other) {
            (Self::Listed(holders), Self::Listed(others)) => {
                for (rank, sides) in others {
                    match holders.binary_search_by_key(&rank, |holder| holder.0) {
                        Ok(index) => holders[index].1.0 |= sides.0,
                        Err(index) => holders.insert(index, (rank, sides)),
                    }
                }
                if holders.len() <= MAX_LISTED_HOLDERS {
                    return;
                }
                holders.len()
            }
            (holders, other) => holders.count_holders() + other.count_holders(),
        };
        *self = Self::Widespread { holder_count: holder_count as u32, sides };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct HolderMap(BTreeMap<KeyCode, Holders>);

impl HolderMap {
    /// Returns `None` for a private key.
    pub fn get(&self, code: KeyCode) -> Option<&Holders> {
        self.0.get(&code)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn estimate_bytes(&self) -> usize {
        self.len() * ENTRY_BYTES
    }

    /// Iterates in ascending order of codes.
    pub fn iter(&self) -> impl Iterator<Item = (KeyCode, &Holders)> {
        self.0.iter().map(|(code, holders)| (*code, holders))
    }

    /// Returns the other ranks that hold on `partner_side` a non-NULL key that `rank` holds on
    /// `own_side`. The relation is symmetric, so a rank knows whose messages to wait for.
    pub fn find_partners(&self, rank: NodeId, own_side: Side, partner_side: Side) -> NodeSet {
        self.iterate_transfers(rank, own_side, partner_side).collect()
    }

    /// Yields each partner once for each key that it shares.
    pub(crate) fn iterate_transfers(
        &self,
        rank: NodeId,
        own_side: Side,
        partner_side: Side,
    ) -> impl Iterator<Item = NodeId> + '_ {
        self.iter()
            .filter(move |(code, holders)| {
                *code != NULL_CODE && holders.iterate_side(own_side).any(|holder| holder == rank)
            })
            .flat_map(move |(_, holders)| holders.iterate_side(partner_side))
            .filter(move |&partner| partner != rank)
    }

    /// Adds the holders in `other` to those of each key.
    pub(crate) fn merge(&mut self, other: Self) {
        for (code, holders) in other.0 {
            self.merge_entry(code, holders);
        }
    }

    /// Replaces the holders of each key in `other`.
    pub(crate) fn overwrite(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub(crate) fn list_codes(&self) -> Vec<KeyCode> {
        self.0.keys().copied().collect()
    }

    pub(crate) fn select_entries(&self, select: impl Fn(KeyCode, &Holders) -> bool) -> Self {
        let selected = self.iter().filter(|(code, holders)| select(*code, holders));
        selected.map(|(code, holders)| (code, holders.clone())).collect()
    }

    pub(crate) fn remove_ranks(&mut self, ranks: &NodeSet) {
        if ranks.is_empty() {
            return;
        }
        self.0.retain(|_, holders| {
            if let Holders::Listed(holders) = holders {
                holders.retain(|(rank, _)| !ranks.contains(*rank));
            }
            holders.count_holders() > 0
        });
    }

    fn merge_entry(&mut self, code: KeyCode, holders: Holders) {
        self.0.entry(code).or_insert(Holders::Listed(Vec::new())).merge(holders);
    }
}

/// The difference between two maps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderChanges {
    changed_entries: HolderMap,
    removed_codes: Vec<KeyCode>,
}

impl HolderChanges {
    pub fn compute(base: &Arc<HolderMap>, current: &Arc<HolderMap>) -> Self {
        if Arc::ptr_eq(base, current) {
            return Self::default();
        }
        let codes = base.iter().map(|(code, _)| code);
        Self {
            changed_entries: current
                .select_entries(|code, holders| base.get(code) != Some(holders)),
            removed_codes: codes.filter(|&code| current.get(code).is_none()).collect(),
        }
    }

    /// Shares `base` if nothing changed.
    pub fn apply_to(self, base: &Arc<HolderMap>) -> Arc<HolderMap> {
        let mut map = base.clone();
        for code in &self.removed_codes {
            Arc::make_mut(&mut map).0.remove(code);
        }
        if !self.changed_entries.is_empty() {
            Arc::make_mut(&mut map).overwrite(self.changed_entries);
        }
        map
    }
}

impl FromIterator<(KeyCode, Holders)> for HolderMap {
    fn from_iter<I: IntoIterator<Item = (KeyCode, Holders)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

/// The wire form is a batch with a row of code, rank and sides for each holder. A widespread key
/// has one row, with its holder count and its negated sides.
impl Serialize for HolderMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_empty() {
            return serializer.serialize_bytes(&[]);
        }
        let mut rows: Vec<[i64; 3]> = Vec::new();
        for (code, holders) in self.iter() {
            match holders {
                Holders::Listed(holders) => rows.extend(
                    holders.iter().map(|(rank, sides)| [code, rank.0.into(), sides.0.into()]),
                ),
                Holders::Widespread { holder_count, sides } => {
                    rows.push([code, (*holder_count).into(), -i64::from(sides.0)])
                }
            }
        }
        let build_column = |index: usize| {
            Column::new(ColumnData::Integer(rows.iter().map(|row| row[index]).collect()), None)
                .into()
        };
        let batch = Batch::new((0..3).map(build_column).collect(), rows.len());
        serializer.serialize_bytes(&encode_batch(&batch))
    }
}

impl TryFrom<Bytes> for HolderMap {
    type Error = Error;

    fn try_from(bytes: Bytes) -> Result<Self, Error> {
        let mut map = Self::default();
        if bytes.is_empty() {
            return Ok(map);
        }
        let batch = decode_batch(&bytes)?;
        for row in 0..batch.row_count {
            let read_integer = |index: usize| {
                let integer =
                    batch.columns.get(index).and_then(|column| column.get_value(row).as_integer());
                integer
                    .ok_or_else(|| Error::corrupted(format!("holder column {index} is malformed")))
            };
            let holders = match (read_integer(1)?, read_integer(2)?) {
                (holder_count, sides @ ..=0) => Holders::Widespread {
                    holder_count: holder_count as u32,
                    sides: Sides(sides.unsigned_abs() as u8),
                },
                (rank, sides) => Holders::single(NodeId(rank as u16), Sides(sides as u8)),
            };
            map.merge_entry(read_integer(0)?, holders);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_map(entries: &[(KeyCode, u16)]) -> Arc<HolderMap> {
        let create_entry = |&(code, rank)| (code, Holders::single(NodeId(rank), Sides(1)));
        Arc::new(entries.iter().map(create_entry).collect())
    }

    #[test]
    fn changes_hold_only_the_difference_and_restore_the_map() {
        let base = build_map(&[(1, 0), (2, 0), (3, 0)]);
        let current = build_map(&[(1, 0), (2, 5), (4, 0)]);
        let changes = HolderChanges::compute(&base, &current);
        assert_eq!((changes.changed_entries.len(), &changes.removed_codes[..]), (2, &[3][..]));
        assert_eq!(changes.apply_to(&base), current);
    }
}
