//! Which factors have which variables, in a few bytes for each.

use std::hash::BuildHasher;

use cutwise_holders::compute_text_code;
use cutwise_types::{Error, Result, SqlState};
use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::runs::{Run, create_scope_error};
use crate::table::Indexes;

/// Lists of indexes in one allocation.
pub struct IndexLists {
    /// List `i` is `items[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    items: Vec<u32>,
}

impl IndexLists {
    pub fn count_lists(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get_list(&self, index: u32) -> &[u32] {
        &self.items
            [self.offsets[index as usize] as usize..self.offsets[index as usize + 1] as usize]
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of::<u32>() * (self.offsets.len() + self.items.len())
    }

    /// Returns, for each item below `item_count`, the lists that have it.
    pub fn transpose(&self, item_count: usize) -> Self {
        let mut offsets = vec![0; item_count + 1];
        self.items.iter().for_each(|&item| offsets[item as usize] += 1);
        (1..=item_count).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut items = vec![0; self.items.len()];
        for list in (0..self.count_lists() as u32).rev() {
            for &item in self.get_list(list) {
                offsets[item as usize] -= 1;
                items[offsets[item as usize] as usize] = list;
            }
        }
        Self { offsets, items }
    }
}

/// Numbers keys in the order of their first occurrence.
#[derive(Default)]
struct Interner {
    keys: Vec<i64>,
    /// Empty for as long as the keys arrive in ascending order.
    indexes: HashTable<u32>,
}

impl Interner {
    fn intern_key(&mut self, key: i64) -> u32 {
        let Self { keys, indexes } = self;
        let new_index = keys.len() as u32;
        // Adjacent factors often share a variable, and the hash table is far larger than the CPU cache.
        if let Some(distance) = keys.iter().rev().take(4).position(|&other| other == key) {
            return new_index - 1 - distance as u32;
        }
        if !indexes.is_empty() || keys.last() > Some(&key) {
            let hash_key = |key: i64| FixedState::default().hash_one(key);
            let hash_index = |&index: &u32| hash_key(keys[index as usize]);
            if indexes.len() == indexes.capacity() {
                // Unlike a resize, this reads the keys in order and never holds two tables.
                *indexes = HashTable::new();
                indexes.reserve(keys.len() + 1, hash_index);
                (0..new_index).for_each(|index| {
                    _ = indexes.insert_unique(hash_index(&index), index, hash_index)
                });
            }
            let entry =
                indexes.entry(hash_key(key), |&index| keys[index as usize] == key, hash_index);
            let index = *entry.or_insert(new_index).get();
            if index != new_index {
                return index;
            }
        }
        keys.push(key);
        new_index
    }

    fn estimate_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + self.indexes.allocation_size()
    }
}

/// Variables with equal codes count as one. That can only enlarge a boundary.
pub struct FactorGraph {
    pub variable_codes: Vec<i64>,
    pub factor_ids: Vec<i64>,
    /// The variables of each factor.
    pub scopes: IndexLists,
    /// For each factor, saturated.
    pub row_counts: Vec<u16>,
}

impl FactorGraph {
    pub fn estimate_bytes(&self) -> usize {
        size_of::<i64>() * (self.variable_codes.len() + self.factor_ids.len())
            + self.scopes.estimate_bytes()
            + size_of_val(&self.row_counts[..])
    }
}

pub struct GraphBuilder {
    variables: Interner,
    factors: Interner,
    scopes: IndexLists,
    row_counts: Vec<u16>,
}

impl GraphBuilder {
    pub fn new() -> Self {
        let (variables, factors, row_counts) = Default::default();
        Self {
            variables,
            factors,
            row_counts,
            scopes: IndexLists { offsets: vec![0], items: Vec::new() },
        }
    }

    /// Returns the index of the run's factor.
    pub fn add_run(&mut self, run: &Run<'_>) -> Result<u32> {
        let intern_name = |name: &&str| self.variables.intern_key(compute_text_code(name));
        let scope: Indexes = run.names.iter().map(intern_name).collect();
        let factor = self.factors.intern_key(run.factor_id);
        if factor as usize == self.row_counts.len() {
            self.scopes.items.extend_from_slice(&scope);
            if self.scopes.items.len().max(self.row_counts.len()) >= i32::MAX as usize {
                let message = format!(
                    "the factors of one node exceed the limit of {} variables in all",
                    i32::MAX
                );
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
            }
            self.scopes.offsets.push(self.scopes.items.len() as u32);
            self.row_counts.push(0);
        } else if self.scopes.get_list(factor) != &scope[..] {
            return Err(create_scope_error(run.factor_id));
        }
        let row_count = &mut self.row_counts[factor as usize];
        *row_count = row_count.saturating_add(run.weights.len() as u16);
        Ok(factor)
    }

    pub fn estimate_bytes(&self) -> usize {
        self.variables.estimate_bytes()
            + self.factors.estimate_bytes()
            + self.scopes.estimate_bytes()
            + size_of_val(&self.row_counts[..])
    }

    pub fn into_graph(self) -> FactorGraph {
        let Self { variables, factors, scopes, row_counts } = self;
        FactorGraph { variable_codes: variables.keys, factor_ids: factors.keys, scopes, row_counts }
    }
}
