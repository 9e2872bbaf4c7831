//! Keys with their holders.

use bytes::Bytes;
use cutwise_types::{Error, NodeId, NodeSet, Result};
use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};

use crate::key_set::search_exponentially;
use crate::wire::{decode_columns, encode_columns};
use crate::{Holders, KeyCode, KeySet, NULL_CODE, Side, Sides};

/// Keys share few distinct holder lists, so a key takes 12 bytes, and most work is done once for
/// each list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "[Bytes; 2]")]
pub struct HolderMap {
    /// Strictly ascending.
    codes: Vec<KeyCode>,
    /// For each code, its index in `lists`.
    list_indexes: Vec<u32>,
    /// Distinct, in the order of their first use, each with its number of non-NULL keys.
    lists: Vec<(Holders, u64)>,
}

#[derive(Default)]
struct MapBuilder {
    map: HolderMap,
    list_indexes: HashMap<Holders, u32>,
}

impl MapBuilder {
    fn intern_list(&mut self, holders: Holders) -> u32 {
        *self.list_indexes.entry(holders).or_insert_with_key(|holders| {
            self.map.lists.push((holders.clone(), 0));
            self.map.lists.len() as u32 - 1
        })
    }

    #[inline]
    fn push_keys(&mut self, codes: &[KeyCode], list_index: u32) {
        match codes {
            [code] => self.map.codes.push(*code),
            _ => self.map.codes.extend_from_slice(codes),
        }
        self.map.list_indexes.resize(self.map.codes.len(), list_index);
        self.map.lists[list_index as usize].1 += codes.len() as u64;
    }

    fn finish_map(mut self) -> HolderMap {
        if let Ok(position) = self.map.codes.binary_search(&NULL_CODE) {
            self.map.lists[self.map.list_indexes[position] as usize].1 -= 1;
        }
        self.map.codes.shrink_to_fit();
        self.map.list_indexes.shrink_to_fit();
        self.map
    }
}

impl HolderMap {
    /// Lists `rank` as the holder of each of `keys`, and no holder for a key without sides.
    pub fn from_keys(rank: NodeId, keys: &KeySet) -> Self {
        Self::from_classes(keys.iter(), |sides| Some(Holders::single(rank, sides)))
    }

    /// Returns `None` for a private key.
    pub fn get(&self, code: KeyCode) -> Option<&Holders> {
        let index = self.codes.binary_search(&code).ok()?;
        Some(self.get_list(self.list_indexes[index]))
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.codes.is_empty()
    }

    pub fn estimate_bytes(&self) -> usize {
        const LIST_BYTES: usize = 80;
        self.len() * (size_of::<KeyCode>() + size_of::<u32>()) + self.lists.len() * LIST_BYTES
    }

    /// Iterates in ascending order of codes.
    pub fn iter(&self) -> impl Iterator<Item = (KeyCode, &Holders)> {
        self.iterate_indexes().map(|(code, index)| (code, self.get_list(index)))
    }

    pub fn get_codes(&self) -> &[KeyCode] {
        &self.codes
    }

    /// Returns the other ranks that hold on `partner_side` a non-NULL key that `rank` holds on
    /// `own_side`. The relation is symmetric, so a rank knows whose messages to wait for.
    pub fn find_partners(&self, rank: NodeId, own_side: Side, partner_side: Side) -> NodeSet {
        self.iterate_lists()
            .filter(|(holders, _)| holders.iterate_side(own_side).contains(&rank))
            .flat_map(|(holders, _)| holders.iterate_side(partner_side))
            .filter(|&partner| partner != rank)
            .collect()
    }

    /// As [`Self::find_partners`] within one `side`, on which NULL is a key too.
    pub fn find_partners_with_null(&self, rank: NodeId, side: Side) -> NodeSet {
        let mut partners = self.find_partners(rank, side, side);
        let null_holders = self.get(NULL_CODE).map(|holders| holders.iterate_side(side));
        let null_holders: NodeSet = null_holders.into_iter().flatten().collect();
        // `rank` may hold NULL on another side only.
        if null_holders.contains(rank) {
            partners = partners.union(&null_holders);
            partners.remove(rank);
        }
        partners
    }

    /// Returns the listed holders of all non-NULL keys.
    pub fn list_ranks(&self) -> NodeSet {
        let lists = self.iterate_lists();
        lists.flat_map(|(holders, _)| holders.get_listed_holders()).map(|holder| holder.0).collect()
    }

    pub fn filter_codes(&self, is_kept: impl Fn(KeyCode) -> bool) -> Self {
        let keys = self.iterate_indexes().filter(|key| is_kept(key.0));
        Self::from_classes(keys, |index| Some(self.get_list(index).clone()))
    }

    /// Keeps the entries that list one of `ranks`, and the widespread ones, which list no holder.
    pub(crate) fn select_ranks(&self, ranks: &NodeSet) -> Self {
        let is_kept = |holders: &Holders| {
            !holders.get_widespread_sides().is_empty()
                || holders.get_listed_holders().iter().any(|(rank, _)| ranks.contains(*rank))
        };
        self.map_lists(|holders| is_kept(holders).then(|| holders.clone()))
    }

    /// Returns the entries that list `rank`.
    pub fn select_rank(&self, rank: NodeId) -> Self {
        self.map_lists(|holders| holders.lists_rank(rank).then(|| holders.clone()))
    }

    /// Returns the entries that differ from those of `base`. A removed key has no holders.
    pub fn find_changes(&self, base: &Self) -> Self {
        self.combine_entries(base, |current, base| {
            (current != base).then(|| current.cloned().unwrap_or_default())
        })
    }

    /// Replaces the holders of each key in `changes`, and removes the keys that are then private.
    pub fn apply_changes(&self, changes: &Self) -> Self {
        self.combine_entries(changes, |old, new| new.or(old).cloned().filter(Holders::is_shared))
    }

    /// Returns the entries of the ascending `codes`, in a time that depends little on the map's size.
    pub(crate) fn select_codes(&self, codes: &[KeyCode]) -> Self {
        let mut start = 0;
        let keys = codes.iter().filter_map(|&code| {
            start += search_exponentially(&self.codes[start..], |&other| other < code);
            (*self.codes.get(start)? == code).then(|| (code, self.list_indexes[start]))
        });
        Self::from_classes(keys, |index| Some(self.get_list(index).clone()))
    }

    pub(crate) fn select_sides(&self, sides: Sides) -> Self {
        self.map_lists(|holders| Some(holders.select_sides(sides)))
    }

    pub(crate) fn select_listed(&self) -> Self {
        self.map_lists(|holders| matches!(holders, Holders::Listed(_)).then(|| holders.clone()))
    }

    pub(crate) fn select_shared(&self) -> Self {
        self.map_lists(|holders| holders.is_shared().then(|| holders.clone()))
    }

    pub(crate) fn remove_holdings(&self, other: &Self) -> Self {
        self.combine_entries(other, |own, other| {
            Some(own?.clone().remove_holdings(other.unwrap_or(&Holders::default())))
        })
    }

    pub(crate) fn remove_ranks(&self, ranks: &NodeSet) -> Self {
        self.map_lists(|holders| Some(holders.clone().remove_ranks(ranks)))
    }

    /// Returns the changes that have the effect of these and then `later_changes`.
    pub fn append_changes(&self, later_changes: &Self) -> Self {
        self.combine_entries(later_changes, |old, new| new.or(old).cloned())
    }

    /// Adds the holders in `other` to those of each key.
    pub fn merge(&self, other: &Self) -> Self {
        self.combine_entries(other, |own, other| {
            own.into_iter().chain(other).cloned().reduce(|own, other| own.merge(&other))
        })
    }

    pub(crate) fn merge_all(maps: Vec<Self>) -> Self {
        maps.into_iter().tree_reduce(|left, right| left.merge(&right)).unwrap_or_default()
    }

    pub(crate) fn to_key_set(&self, sides: Sides) -> KeySet {
        KeySet::from_sorted(self.codes.iter().map(|&code| (code, sides)))
    }

    /// Yields each distinct list of the non-NULL keys, with its number of keys.
    pub(crate) fn iterate_lists(&self) -> impl Iterator<Item = &(Holders, u64)> {
        self.lists.iter().filter(|(_, key_count)| *key_count > 0)
    }

    pub(crate) fn map_lists(&self, map_list: impl Fn(&Holders) -> Option<Holders>) -> Self {
        Self::from_classes(self.iterate_indexes(), |index| map_list(self.get_list(index)))
    }

    /// Gives each key of either map the holders that `combine` returns for its two entries.
    pub(crate) fn combine_entries(
        &self,
        other: &Self,
        combine: impl Fn(Option<&Holders>, Option<&Holders>) -> Option<Holders>,
    ) -> Self {
        let (mut own_position, mut other_position) = (0, 0);
        let runs = std::iter::from_fn(|| {
            let (own_code, other_code) =
                (self.codes.get(own_position), other.codes.get(other_position));
            let code = own_code.into_iter().chain(other_code).min()?;
            let own_index = (own_code == Some(code)).then(|| self.list_indexes[own_position]);
            let other_index =
                (other_code == Some(code)).then(|| other.list_indexes[other_position]);
            let codes = match (own_index, other_index) {
                (Some(_), None) => self.find_run(own_position, other_code),
                (None, Some(_)) => other.find_run(other_position, own_code),
                _ => std::slice::from_ref(code),
            };
            own_position += own_index.map_or(0, |_| codes.len());
            other_position += other_index.map_or(0, |_| codes.len());
            Some((codes, (own_index, other_index)))
        });
        Self::from_runs(runs, |(own_index, other_index)| {
            combine(
                own_index.map(|index| self.get_list(index)),
                other_index.map(|index| other.get_list(index)),
            )
        })
    }

    /// Takes strictly ascending codes, and calls `create_list` once for each distinct class.
    fn from_classes<Class: Copy + Eq + std::hash::Hash>(
        keys: impl Iterator<Item = (KeyCode, Class)>,
        create_list: impl Fn(Class) -> Option<Holders>,
    ) -> Self {
        Self::from_runs(keys.map(|(code, class)| ([code], class)), create_list)
    }

    fn from_runs<Class: Copy + Eq + std::hash::Hash>(
        runs: impl Iterator<Item = (impl AsRef<[KeyCode]>, Class)>,
        create_list: impl Fn(Class) -> Option<Holders>,
    ) -> Self {
        let (mut builder, mut indexes, mut previous) =
            (MapBuilder::default(), HashMap::default(), None);
        for (codes, class) in runs {
            let index = match previous {
                Some((previous_class, index)) if previous_class == class => index,
                _ => *indexes
                    .entry(class)
                    .or_insert_with(|| create_list(class).map(|list| builder.intern_list(list))),
            };
            previous = Some((class, index));
            if let Some(index) = index {
                builder.push_keys(codes.as_ref(), index);
            }
        }
        builder.finish_map()
    }

    /// Returns the codes from the position `start` that have the same list, and are below `end_code`.
    fn find_run(&self, start: usize, end_code: Option<&KeyCode>) -> &[KeyCode] {
        let (codes, indexes) = (&self.codes[start..], &self.list_indexes[start..]);
        let is_in_run = |&(code, index): &(&KeyCode, &u32)| {
            *index == indexes[0] && end_code.is_none_or(|end| code < end)
        };
        &codes[..codes.iter().zip(indexes).take_while(is_in_run).count()]
    }

    pub(crate) fn iterate_indexes(&self) -> impl Iterator<Item = (KeyCode, u32)> {
        self.codes.iter().copied().zip(self.list_indexes.iter().copied())
    }

    pub(crate) fn get_list(&self, index: u32) -> &Holders {
        &self.lists[index as usize].0
    }
}

/// Merges the holders of entries with equal codes.
impl FromIterator<(KeyCode, Holders)> for HolderMap {
    fn from_iter<I: IntoIterator<Item = (KeyCode, Holders)>>(entries: I) -> Self {
        let mut builder = MapBuilder::default();
        let entries = entries.into_iter().sorted_by_key(|entry| entry.0);
        for (code, entries) in &entries.chunk_by(|entry| entry.0) {
            let holders = entries.fold(Holders::default(), |total, entry| total.merge(&entry.1));
            let index = builder.intern_list(holders);
            builder.push_keys(&[code], index);
        }
        builder.finish_map()
    }
}

/// The wire form is a table of codes and list indexes, and a table with a row of list index, rank and
/// sides for each holder. A widespread list has one row, with its holder count and negated sides, and
/// an empty list has one without sides.
impl Serialize for HolderMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let mut rows: Vec<[i64; 3]> = Vec::new();
        for (index, (holders, _)) in (0..).zip(&self.lists) {
            match holders {
                Holders::Listed(holders) if holders.is_empty() => rows.push([index, 0, 0]),
                Holders::Listed(holders) => rows.extend(
                    holders.iter().map(|(rank, sides)| [index, rank.0.into(), sides.0.into()]),
                ),
                Holders::Widespread { holder_count, sides } => {
                    rows.push([index, (*holder_count).into(), -i64::from(sides.0)])
                }
            }
        }
        let keys = self.iterate_indexes().map(|(code, index)| [code, index.into()]);
        [encode_columns(keys), encode_columns(rows.into_iter())].serialize(serializer)
    }
}

impl TryFrom<[Bytes; 2]> for HolderMap {
    type Error = Error;

    fn try_from([keys, holders]: [Bytes; 2]) -> Result<Self> {
        let decode_holder = |[_, rank, sides]: [i64; 3]| match Sides(sides.unsigned_abs() as u32) {
            bits if sides < 0 => Holders::Widespread { holder_count: rank as u32, sides: bits },
            bits => Holders::single(NodeId(rank as u16), bits),
        };
        let lists: Vec<Holders> = (decode_columns(&holders)?.chunk_by(|row| row[0]).into_iter())
            .map(|(_, rows)| {
                rows.fold(Holders::default(), |total, row| total.merge(&decode_holder(row)))
            })
            .collect();
        let keys = decode_columns(&keys)?.map(|[code, index]| (code, index as usize));
        let key_count = keys.len();
        let map = Self::from_classes(keys, |index| lists.get(index).cloned());
        if map.len() != key_count || !map.codes.is_sorted_by(|left, right| left < right) {
            return Err(Error::corrupted(format!("a holder map of {key_count} keys is malformed")));
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::{decode_message, encode_message};

    use super::*;

    fn build_map(entries: &[(KeyCode, u16)]) -> HolderMap {
        let create_entries =
            |&(code, rank)| [rank, 9].map(|rank| (code, Holders::single(NodeId(rank), Sides(1))));
        entries.iter().flat_map(create_entries).collect()
    }

    #[test]
    fn changes_hold_only_the_difference_and_restore_the_map() {
        let base = build_map(&[(1, 0), (2, 0), (3, 0)]);
        let current = build_map(&[(1, 0), (2, 5), (4, 0)]);
        let changes: HolderMap =
            decode_message(&encode_message(&current.find_changes(&base))).unwrap();
        assert_eq!(changes.get_codes(), [2, 3, 4]);
        assert_eq!(base.apply_changes(&changes), current);
    }
}
