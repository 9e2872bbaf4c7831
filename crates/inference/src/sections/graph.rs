//! Which factors have which variables, in a few bytes for each.

use std::hash::BuildHasher;

use cutwise_holders::compute_text_code;
use cutwise_types::{Error, Result, SqlState};
use foldhash::quality::FixedState;

use crate::runs::{Run, create_scope_error};

/// The runs whose variables are looked up together, so that their cache misses overlap.
const BATCH_RUN_COUNT: usize = 256;

/// Loads the items at `indexes` into the CPU's cache. The loads are independent, so they overlap.
pub fn prefetch_items<T: Copy>(items: &[T], indexes: &[u32]) {
    for &index in indexes {
        std::hint::black_box(
            items.get((index as usize).min(items.len().saturating_sub(1))).copied(),
        );
    }
}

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

    /// Concatenates the lists at `indexes`, after prefetching them.
    pub fn gather_lists(&self, indexes: &[u32]) -> Vec<u32> {
        for &index in indexes {
            prefetch_items(&self.items, &[self.offsets[index as usize]]);
        }
        indexes.iter().flat_map(|&index| self.get_list(index)).copied().collect()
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

/// Numbers keys in the order of their first occurrence. Unlike a library's hash table, it lets its
/// slots be prefetched.
#[derive(Default)]
struct Interner {
    keys: Vec<i64>,
    /// Indexes into `keys`, or `u32::MAX`, with linear probing. Empty for as long as the keys ascend.
    slots: Vec<u32>,
}

impl Interner {
    fn get_first_slot(&self, key: i64) -> usize {
        FixedState::default().hash_one(key) as usize & self.slots.len().saturating_sub(1)
    }

    fn prefetch_keys(&self, keys: &[i64]) {
        let indexes: Vec<u32> = keys
            .iter()
            .filter_map(|&key| self.slots.get(self.get_first_slot(key)))
            .copied()
            .collect();
        prefetch_items(&self.keys, &indexes);
    }

    /// Returns the first slot for `key` that is free or whose index satisfies `is_match`.
    fn find_slot(&self, key: i64, is_match: impl Fn(u32) -> bool) -> usize {
        let mut slot = self.get_first_slot(key);
        while self.slots[slot] != u32::MAX && !is_match(self.slots[slot]) {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    fn intern_key(&mut self, key: i64) -> u32 {
        let new_index = self.keys.len() as u32;
        if self.keys.last() == Some(&key) {
            return new_index - 1;
        }
        if !self.slots.is_empty() || self.keys.last() > Some(&key) {
            if 2 * self.keys.len() >= self.slots.len() {
                self.grow_slots();
            }
            let slot = self.find_slot(key, |index| self.keys[index as usize] == key);
            if self.slots[slot] != u32::MAX {
                return self.slots[slot];
            }
            self.slots[slot] = new_index;
        }
        self.keys.push(key);
        new_index
    }

    fn grow_slots(&mut self) {
        // The old slots are freed first.
        self.slots = Vec::new();
        self.slots.resize((2 * self.keys.len() + 1).next_power_of_two(), u32::MAX);
        for index in 0..self.keys.len() {
            let slot = self.find_slot(self.keys[index], |_| false);
            self.slots[slot] = index as u32;
        }
    }

    fn estimate_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + size_of_val(&self.slots[..])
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
    /// The factor and the number of variables of each run that is not in `scopes` yet.
    pending_runs: Vec<(u32, usize)>,
    pending_codes: Vec<i64>,
}

impl GraphBuilder {
    pub fn new() -> Self {
        let (variables, factors, row_counts, pending_runs, pending_codes) = Default::default();
        let scopes = IndexLists { offsets: vec![0], items: Vec::new() };
        Self { variables, factors, scopes, row_counts, pending_runs, pending_codes }
    }

    /// Returns the index of the run's factor.
    pub fn add_run(&mut self, run: &Run<'_>) -> Result<u32> {
        let factor = self.factors.intern_key(run.factor_id);
        self.row_counts.resize(self.factors.keys.len(), 0);
        let row_count = &mut self.row_counts[factor as usize];
        *row_count = row_count.saturating_add(run.weights.len() as u16);
        self.pending_codes.extend(run.names.iter().map(|name| compute_text_code(name)));
        self.pending_runs.push((factor, run.names.len()));
        if self.pending_runs.len() == BATCH_RUN_COUNT {
            self.add_pending_scopes()?;
        }
        Ok(factor)
    }

    fn add_pending_scopes(&mut self) -> Result<()> {
        if (self.scopes.items.len() + self.pending_codes.len()).max(self.row_counts.len())
            >= i32::MAX as usize
        {
            let message = format!(
                "the factors of one node exceed the limit of {} variables in all",
                i32::MAX
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        self.variables.prefetch_keys(&self.pending_codes);
        let mut variables =
            self.pending_codes.drain(..).map(|code| self.variables.intern_key(code));
        for (factor, variable_count) in self.pending_runs.drain(..) {
            let scope = variables.by_ref().take(variable_count);
            if factor as usize == self.scopes.count_lists() {
                self.scopes.items.extend(scope);
                self.scopes.offsets.push(self.scopes.items.len() as u32);
            } else if !scope.eq(self.scopes.get_list(factor).iter().copied()) {
                return Err(create_scope_error(self.factors.keys[factor as usize]));
            }
        }
        Ok(())
    }

    pub fn estimate_bytes(&self) -> usize {
        self.variables.estimate_bytes()
            + self.factors.estimate_bytes()
            + self.scopes.estimate_bytes()
            + size_of_val(&self.row_counts[..])
    }

    pub fn finish_graph(mut self) -> Result<FactorGraph> {
        self.add_pending_scopes()?;
        let Self { variables, factors, scopes, row_counts, .. } = self;
        Ok(FactorGraph {
            variable_codes: variables.keys,
            factor_ids: factors.keys,
            scopes,
            row_counts,
        })
    }
}
