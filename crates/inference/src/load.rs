//! Assembles runs of rows into flat arrays of factors, and validates each factor.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::{Result, Text};
use foldhash::HashMap;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use itertools::Itertools;
use smallvec::{SmallVec, smallvec};

use crate::allocation::{Allocation, GROWTH_FACTOR};
use crate::index_lists::{IndexLists, Interner};
use crate::model::{Model, VARIABLE_BYTES, Variable, Variables};
use crate::runs::{Run, create_factor_error, create_scope_error};
use crate::table::{Axes, Axis, Indexes, Table};
use crate::weight::Weight;

/// The memory charged for a row besides its states, and for a factor besides its rows.
const ROW_BYTES: usize = GROWTH_FACTOR * size_of::<f64>();
const FACTOR_BYTES: usize = 400;
const RESERVATION_STEP_BYTES: usize = 16 << 10;

pub struct Loader {
    /// Its `rows` have the runs in their order of arrival.
    factors: FactorList,
    /// Indexes into `factors.variables`.
    variable_indexes: HashTable<u32>,
    /// For each variable, its states from 0 to 63. The others are in its `states`.
    state_masks: Vec<u64>,
    factor_ids: Interner,
    run_factors: Vec<u32>,
    byte_count: usize,
}

/// The rows of some factors, without an allocation for each.
pub struct FactorList {
    pub variables: Vec<Variable>,
    pub scopes: IndexLists,
    rows: RowLists,
    reservation: Reservation,
}

struct RowLists {
    /// For each list and for the end, the offsets into `states` and `weights`.
    starts: Vec<(usize, usize)>,
    states: Vec<i32>,
    weights: Vec<f64>,
}

impl RowLists {
    fn new() -> Self {
        Self { starts: vec![(0, 0)], states: Vec::new(), weights: Vec::new() }
    }

    #[inline]
    fn append_rows(&mut self, (states, weights): (&[i32], &[f64])) {
        self.states.extend_from_slice(states);
        self.weights.extend_from_slice(weights);
    }

    #[inline]
    fn finish_list(&mut self) {
        self.starts.push((self.states.len(), self.weights.len()));
    }

    #[inline]
    fn get_rows(&self, index: usize) -> (&[i32], &[f64]) {
        let (start, end) = (self.starts[index], self.starts[index + 1]);
        (&self.states[start.0..end.0], &self.weights[start.1..end.1])
    }
}

impl Loader {
    pub fn new(memory: &MemoryBudget) -> Self {
        let (variables, scopes, reservation) =
            (Vec::new(), IndexLists::default(), memory.create_reservation());
        let (variable_indexes, state_masks, factor_ids, run_factors) = Default::default();
        let factors = FactorList { variables, scopes, rows: RowLists::new(), reservation };
        Self { factors, variable_indexes, state_masks, factor_ids, run_factors, byte_count: 0 }
    }

    /// Precedes the first run. Makes room for about as many factors as `byte_count` bytes of small encoded runs have.
    pub fn reserve_capacity(&mut self, byte_count: usize) {
        const RUN_BYTES: usize = 80;
        let (run_count, rows) = (byte_count / RUN_BYTES + 1, &mut self.factors.rows);
        self.variable_indexes = HashTable::with_capacity(run_count);
        self.factors.variables.reserve(run_count);
        rows.starts.reserve(run_count);
        rows.weights.reserve(byte_count / 16);
        rows.states.reserve(byte_count / 8);
    }

    /// Leaves out the rows with the ascending `deleted_row_ids`.
    pub fn add_run(&mut self, run: &Run<'_>, deleted_row_ids: &[u64]) -> Result<()> {
        let first_index = deleted_row_ids.partition_point(|&row_id| row_id < run.first_row_id);
        let offsets = deleted_row_ids[first_index..].iter().map(|row_id| row_id - run.first_row_id);
        let mut start = 0;
        for offset in offsets.take_while(|&offset| offset < run.weights.len() as u64) {
            self.add_rows(run, start..offset as usize)?;
            start = offset as usize + 1;
        }
        self.add_rows(run, start..run.weights.len())
    }

    fn add_rows(&mut self, run: &Run<'_>, rows: Range<usize>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (factor, width) = (self.find_factor(run)?, run.names.len());
        let states = &run.states[rows.start * width..rows.end * width];
        for (position, &variable) in self.factors.scopes.get_list(factor).iter().enumerate() {
            let mut mask = 0;
            for &state in states[position..].iter().step_by(width) {
                if let Some(bit) = 1u64.checked_shl(state as u32) {
                    mask |= bit;
                } else {
                    // Skipping recent repeats keeps the list short; `finish_list` removes the others.
                    let known_states = &mut self.factors.variables[variable as usize].states;
                    if !known_states.iter().rev().take(8).contains(&state) {
                        known_states.push(state);
                    }
                }
            }
            self.state_masks[variable as usize] |= mask;
        }
        self.byte_count += rows.len() * (ROW_BYTES + 8 * width);
        self.factors.rows.append_rows((states, &run.weights[rows]));
        self.factors.rows.finish_list();
        self.run_factors.push(factor);
        if self.byte_count > self.factors.reservation.get_byte_count() {
            self.factors.reservation.resize(self.byte_count + RESERVATION_STEP_BYTES)?;
        }
        Ok(())
    }

    /// Returns the index of the factor of `run`, which is added if it is new.
    fn find_factor(&mut self, run: &Run<'_>) -> Result<u32> {
        let FactorList { variables, scopes, .. } = &mut self.factors;
        let hash_name = |name: &Text| foldhash::fast::FixedState::default().hash_one(name);
        let intern_name = |&name: &&str| {
            let (name, get_name) =
                (Text::from(name), |&index: &u32| &variables[index as usize].name);
            let is_match = |index: &u32| *get_name(index) == name;
            match (self.variable_indexes)
                .entry(hash_name(&name), is_match, |index| hash_name(get_name(index)))
            {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    let index = *entry.insert(variables.len() as u32).get();
                    self.byte_count += VARIABLE_BYTES + name.len();
                    self.state_masks.push(0);
                    variables.push(Variable { name, states: SmallVec::new(), meeting_rank: None });
                    index
                }
            }
        };
        let (factor, scope) =
            (self.factor_ids.intern_key(run.factor_id), run.names.iter().map(intern_name));
        if factor as usize == scopes.count_lists() {
            scopes.add_list(scope);
            self.byte_count += FACTOR_BYTES;
        } else if !scope.eq(scopes.get_list(factor).iter().copied()) {
            return Err(create_scope_error(run.factor_id));
        }
        Ok(factor)
    }

    pub fn finish_list(self) -> Result<FactorList> {
        let Self { mut factors, state_masks, factor_ids, run_factors, .. } = self;
        for (Variable { states, .. }, mut mask) in factors.variables.iter_mut().zip(state_masks) {
            let has_other_states = !states.is_empty();
            while mask != 0 {
                states.push(mask.trailing_zeros() as i32);
                mask &= mask - 1;
            }
            if has_other_states {
                states.sort_unstable();
                states.dedup();
            }
        }
        if run_factors.len() > factor_ids.keys.len() {
            let runs = std::mem::replace(&mut factors.rows, RowLists::new());
            let order = run_factors.into_iter().zip(0..).sorted_unstable().collect_vec();
            for group in order.chunk_by(|left, right| left.0 == right.0) {
                group.iter().for_each(|&(_, run)| factors.rows.append_rows(runs.get_rows(run)));
                factors.rows.finish_list();
            }
        }
        for (factor, &id) in (0..).zip(&factor_ids.keys) {
            if let Some(states) = factors.find_duplicate_row(factor) {
                let cause = format_args!("duplicate rows for states {states:?}");
                return Err(create_factor_error(id, cause));
            }
        }
        Ok(factors)
    }
}

impl FactorList {
    pub fn count_rows(&self, factor: u32) -> usize {
        self.rows.get_rows(factor as usize).1.len()
    }

    #[inline]
    pub fn get_axis(&self, variable: u32) -> Axis {
        Axis { variable, state_count: self.variables[variable as usize].states.len() as u32 }
    }

    #[inline]
    fn iterate_rows(&self, factor: u32) -> impl Iterator<Item = (&[i32], f64)> + Clone {
        let (width, (states, weights)) =
            (self.scopes.get_list(factor).len(), self.rows.get_rows(factor as usize));
        weights
            .iter()
            .enumerate()
            .map(move |(row, &weight)| (&states[row * width..][..width], weight))
    }

    fn find_duplicate_row(&self, factor: u32) -> Option<&[i32]> {
        let rows = self.iterate_rows(factor).map(|(states, _)| states);
        if rows.clone().is_sorted_by(|left, right| left.iter().lt(*right)) {
            return None;
        }
        Some(rows.sorted_unstable().tuple_windows().find(|(left, right)| left == right)?.0)
    }

    #[inline]
    fn find_state_index(&self, variable: u32, state: i32) -> u32 {
        let states = &self.variables[variable as usize].states;
        match states.get(state as usize) == Some(&state) {
            true => state as u32,
            false => states.partition_point(|&known_state| known_state < state) as u32,
        }
    }

    /// `entries` are the variables of a row with their states.
    #[inline]
    fn convert_weight<W: Weight>(
        &self,
        entries: impl Iterator<Item = (u32, i32)>,
        weight: f64,
        precision: usize,
    ) -> W {
        let get_name = |(variable, state)| (&*self.variables[variable as usize].name, state);
        W::from_double(weight, precision).assign_states(entries.map(get_name))
    }

    /// Stores the rows of `factor` in its dense `cells`, which must be zero.
    #[inline]
    pub fn fill_cells<W: Weight>(&self, factor: u32, precision: usize, cells: &mut [W]) {
        let scope = self.scopes.get_list(factor);
        for (states, weight) in self.iterate_rows(factor) {
            let entries = scope.iter().copied().zip(states.iter().copied());
            let cell = entries.clone().fold(0, |cell, (variable, state)| {
                cell * self.get_axis(variable).state_count + self.find_state_index(variable, state)
            });
            cells[cell as usize] = self.convert_weight(entries, weight, precision);
        }
    }

    /// Each variable of `evidence` leaves its factors, which keep the rows with its observed state,
    /// and gets a factor of its own.
    pub fn build_model<W: Weight>(
        &self,
        precision: usize,
        evidence: &[(String, i32)],
        memory: &MemoryBudget,
    ) -> Result<Model<W>> {
        let mut variables = Variables::from_iter(self.variables.iter().cloned());
        let observations = (evidence.iter())
            .filter_map(|(name, state)| Some((variables.find_index(name)?, *state)))
            .sorted_unstable()
            .dedup_by(|left, right| left.0 == right.0)
            .collect_vec();
        let observed_states = HashMap::from_iter(observations.iter().copied());
        let mut allocation = Allocation::new(memory);
        let build_table = |factor| {
            self.build_table(factor, &observed_states, precision, &mut allocation).map(Arc::new)
        };
        let mut factors: Vec<_> =
            (0..self.scopes.count_lists() as u32).map(build_table).collect::<Result<_>>()?;
        for (variable, state) in observations {
            variables.list[variable as usize].states = smallvec![state];
            let weight = self.convert_weight([(variable, state)].into_iter(), 1.0, precision);
            let axes = smallvec![variables.get_axis(variable)];
            factors.push(Arc::new(Table::from_entries(axes, &[0], [weight])));
        }
        Ok(Model { factors, variables })
    }

    fn build_table<W: Weight>(
        &self,
        factor: u32,
        observed_states: &HashMap<u32, i32>,
        precision: usize,
        allocation: &mut Allocation,
    ) -> Result<Table<W>> {
        let scope = self.scopes.get_list(factor);
        let is_free = |variable: &u32| !observed_states.contains_key(variable);
        let axes: Axes =
            scope.iter().copied().filter(is_free).map(|variable| self.get_axis(variable)).collect();
        allocation
            .reserve_bytes(Table::<W>::estimate_entry_bytes(&axes, self.count_rows(factor)))?;
        let (mut state_indexes, mut weights) = (Indexes::new(), Vec::new());
        for (states, weight) in self.iterate_rows(factor) {
            let entries = scope.iter().copied().zip(states.iter().copied());
            let is_consistent = |(variable, state)| {
                observed_states.get(&variable).is_none_or(|&observed_state| observed_state == state)
            };
            if entries.clone().all(is_consistent) {
                let entries = entries.filter(|(variable, _)| is_free(variable));
                state_indexes.extend(
                    entries.clone().map(|(variable, state)| self.find_state_index(variable, state)),
                );
                weights.push(self.convert_weight(entries, weight, precision));
            }
        }
        Ok(Table::from_entries(axes, &state_indexes, weights))
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::SqlState;

    use super::*;
    use crate::max_weight::MaxWeight;
    use crate::weight::FastWeight;

    #[test]
    fn empty_cells_and_variable_names_are_charged_to_the_budget() {
        // A quarter of the cells have a row, and all 40,000 are allocated.
        let cells = (0..200 * 200).filter(|cell| (cell / 200 + cell) % 4 == 0);
        let states: Vec<_> = cells.flat_map(|cell| [cell / 200, cell % 200]).collect();
        let long_name = "a".repeat(4 << 20);
        for (name, limit_bytes, expected) in [
            ("a", 4 << 20, Ok(())),
            ("a", 1 << 20, Err(SqlState::OUT_OF_MEMORY)),
            (&long_name, 4 << 20, Err(SqlState::OUT_OF_MEMORY)),
        ] {
            let (names, weights) = (vec![name, "b"], vec![1.0; 10_000]);
            let run = Run { names, states: states.clone(), weights, ..Run::default() };
            let memory = MemoryBudget::new(limit_bytes);
            let mut loader = Loader::new(&memory);
            let model = loader.add_run(&run, &[]).and_then(|()| {
                loader.finish_list()?.build_model::<MaxWeight<FastWeight>>(128, &[], &memory)
            });
            assert_eq!(model.map(drop).map_err(|error| error.state), expected);
        }
    }
}
