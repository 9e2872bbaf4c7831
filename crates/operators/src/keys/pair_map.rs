//! Assigns consecutive ids to pairs of a key prefix's id and the id of the next column's value.
//!
//! A key often starts with a column that determines the others, as in `GROUP BY id, name`. While
//! that holds, a pair has the id of its prefix, and needs no hashing.

use cutwise_types::simd::{gather_clamped, map_pairs};

use super::integer_map::IntegerMap;
use super::{ABSENT, Access};

#[derive(Default)]
pub(super) struct PairMap {
    /// The value id of each prefix id, while `pairs` is empty.
    dependent_ids: Vec<u32>,
    /// Maps `value_id << prefix_bits | prefix_id` to an id.
    pairs: IntegerMap,
    prefix_bits: u32,
}

impl PairMap {
    pub fn len(&self) -> usize {
        self.dependent_ids.len() + self.pairs.keys().len()
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of_val(self.dependent_ids.as_slice()) + self.pairs.estimate_bytes()
    }

    pub fn clear(&mut self) {
        self.dependent_ids.clear();
        self.pairs.clear();
    }

    /// Returns the prefix id and the value id of `id`.
    pub fn split_id(&self, id: u32) -> (u32, u32) {
        if let Some(&value_id) = self.dependent_ids.get(id as usize) {
            return (id, value_id);
        }
        let pair = self.pairs.keys()[id as usize];
        ((pair & ((1 << self.prefix_bits) - 1)) as u32, (pair >> self.prefix_bits) as u32)
    }

    /// Each prefix id is below `prefix_count`. With [`Access::Find`], any id may be [`ABSENT`].
    pub fn map_pairs(
        &mut self,
        prefix_ids: &[u32],
        prefix_count: usize,
        value_ids: &[u32],
        access: Access,
    ) -> Vec<u32> {
        if access == Access::Find && !self.dependent_ids.is_empty() {
            return self.find_dependent_ids(prefix_ids, value_ids);
        }
        if access == Access::Insert
            && self.pairs.keys().is_empty()
            && self.try_insert_dependent_ids(prefix_ids, prefix_count, value_ids)
        {
            return prefix_ids.to_vec();
        }
        self.widen_prefix(prefix_count);
        if access == Access::Find {
            return self.pairs.find_ids(&self.pack_pairs(prefix_ids, value_ids));
        }
        let old_value_ids = std::mem::take(&mut self.dependent_ids);
        let old_ids = Vec::from_iter(0..old_value_ids.len() as u32);
        self.pairs.insert_keys(&self.pack_pairs(&old_ids, &old_value_ids));
        self.pairs.insert_keys(&self.pack_pairs(prefix_ids, value_ids))
    }

    fn find_dependent_ids(&self, prefix_ids: &[u32], value_ids: &[u32]) -> Vec<u32> {
        let stored_ids = gather_clamped(&self.dependent_ids, prefix_ids, |id| id as usize);
        let is_equal = map_pairs(&stored_ids, value_ids, |stored_id, id| stored_id == id);
        let count = self.dependent_ids.len() as u32;
        map_pairs(
            prefix_ids,
            &is_equal,
            move |id, is_equal| if is_equal & (id < count) { id } else { ABSENT },
        )
    }

    /// Returns false, and adds nothing, unless every prefix then has exactly one value.
    fn try_insert_dependent_ids(
        &mut self,
        prefix_ids: &[u32],
        prefix_count: usize,
        value_ids: &[u32],
    ) -> bool {
        let old_count = self.dependent_ids.len();
        if prefix_count == old_count && old_count > 0 {
            return gather_clamped(&self.dependent_ids, prefix_ids, |id| id as usize) == value_ids;
        }
        self.dependent_ids.resize(prefix_count, ABSENT);
        let (stored_ids, mut is_dependent) = (self.dependent_ids.as_mut_slice(), true);
        for (&prefix_id, &value_id) in prefix_ids.iter().zip(value_ids) {
            let stored_id = &mut stored_ids[prefix_id as usize];
            *stored_id = if *stored_id == ABSENT { value_id } else { *stored_id };
            is_dependent &= *stored_id == value_id;
        }
        is_dependent &= !stored_ids[old_count..].contains(&ABSENT);
        if !is_dependent {
            self.dependent_ids.truncate(old_count);
        }
        is_dependent
    }

    fn pack_pairs(&self, prefix_ids: &[u32], value_ids: &[u32]) -> Vec<i64> {
        // Sign extension makes a pair with an absent id negative, and no stored pair is.
        let (widen, shift) = (|id: u32| i64::from(id as i32), self.prefix_bits);
        map_pairs(prefix_ids, value_ids, move |id, value_id| widen(value_id) << shift | widen(id))
    }

    fn widen_prefix(&mut self, prefix_count: usize) {
        let (old_bits, new_bits) = (self.prefix_bits, prefix_count.next_power_of_two().ilog2());
        if new_bits > old_bits {
            self.pairs.map_keys(|pair| pair >> old_bits << new_bits | pair & ((1 << old_bits) - 1));
            self.prefix_bits = new_bits;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_keep_their_ids_when_a_prefix_gets_a_second_value() {
        let mut map = PairMap::default();
        assert_eq!(map.map_pairs(&[1, 0, 1], 2, &[7, 5, 7], Access::Insert), [1, 0, 1]);
        let find_ids =
            |map: &mut PairMap| map.map_pairs(&[0, 1, 0, ABSENT], 3, &[5, 7, 7, 7], Access::Find);
        assert_eq!(find_ids(&mut map), [0, 1, ABSENT, ABSENT]);
        assert_eq!(map.map_pairs(&[2, 0], 3, &[5, 7], Access::Insert), [2, 3]);
        assert_eq!(find_ids(&mut map), [0, 1, 3, ABSENT]);
        assert_eq!([0, 1, 2, 3].map(|id| map.split_id(id)), [(0, 5), (1, 7), (2, 5), (0, 7)]);
    }
}
