//! Assembles runs of rows into a model, and validates each factor.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::allocation::{Allocation, GROWTH_FACTOR};
use crate::model::{Model, VARIABLE_BYTES, Variable, Variables};
use crate::runs::{Run, create_factor_error, create_scope_error};
use crate::table::{Axes, Indexes, Table};
use crate::weight::Weight;

/// The memory charged for a row besides its states, and for a factor besides its rows.
const ROW_BYTES: usize = GROWTH_FACTOR * size_of::<f64>();
const FACTOR_BYTES: usize = 400;
const RESERVATION_STEP_BYTES: usize = 16 << 10;

pub struct Loader {
    variables: Variables,
    factors: Vec<FactorRows>,
    factor_indexes: HashMap<i64, usize>,
    byte_count: usize,
    reservation: Reservation,
    memory: MemoryBudget,
}

#[derive(Default)]
struct FactorRows {
    id: i64,
    scope: Indexes,
    states: SmallVec<[i32; 8]>,
    weights: SmallVec<[f64; 4]>,
}

impl Loader {
    pub fn new(memory: &MemoryBudget) -> Self {
        let (variables, factors, factor_indexes) = Default::default();
        Self {
            variables,
            factors,
            factor_indexes,
            byte_count: 0,
            reservation: memory.create_reservation(),
            memory: memory.clone(),
        }
    }

    /// Leaves out the rows with the ascending `deleted_row_ids`.
    pub fn add_run(&mut self, run: &Run<'_>, deleted_row_ids: &[u64]) -> Result<()> {
        let is_live =
            |&row: &usize| deleted_row_ids.binary_search(&(run.first_row_id + row as u64)).is_err();
        let (width, mut rows) =
            (run.names.len(), (0..run.weights.len()).filter(is_live).peekable());
        if rows.peek().is_none() {
            return Ok(());
        }
        let index = self.find_factor(run)?;
        let factor = &mut self.factors[index];
        for row in rows {
            let states = &run.states[row * width..][..width];
            for (&variable, &state) in factor.scope.iter().zip(states) {
                // Skipping recent repeats keeps the list short; `build_model` removes the others.
                let known_states = &mut self.variables.list[variable as usize].states;
                if !known_states.iter().rev().take(8).contains(&state) {
                    known_states.push(state);
                }
                factor.states.push(state);
            }
            factor.weights.push(run.weights[row]);
            self.byte_count += ROW_BYTES + 8 * width;
        }
        if self.byte_count > self.reservation.get_byte_count() {
            self.reservation.resize(self.byte_count + RESERVATION_STEP_BYTES)?;
        }
        Ok(())
    }

    /// Returns the index of the factor of `run`, which is added if it is new.
    fn find_factor(&mut self, run: &Run<'_>) -> Result<usize> {
        let intern_name = |&name: &&str| {
            self.variables.find_index(name).unwrap_or_else(|| {
                let variable =
                    Variable { name: name.into(), states: SmallVec::new(), meeting_rank: None };
                self.byte_count += VARIABLE_BYTES + name.len();
                self.variables.add_variable(variable)
            })
        };
        let (id, scope) = (run.factor_id, run.names.iter().map(intern_name).collect());
        let index = *self.factor_indexes.entry(id).or_insert(self.factors.len());
        match self.factors.get(index) {
            Some(factor) if factor.scope != scope => return Err(create_scope_error(id)),
            Some(_) => {}
            None => {
                self.byte_count += FACTOR_BYTES;
                self.factors.push(FactorRows { id, scope, ..FactorRows::default() });
            }
        }
        Ok(index)
    }

    /// Each variable of `evidence` leaves its factors, which keep the rows with its observed state,
    /// and gets a factor of its own.
    pub fn build_model<W: Weight>(
        self,
        precision: usize,
        evidence: &[(String, i32)],
    ) -> Result<Model<W>> {
        let Self { mut variables, mut factors, memory, .. } = self;
        factors.iter().try_for_each(FactorRows::check_duplicates)?;
        for variable in &mut variables.list {
            variable.states.sort_unstable();
            variable.states.dedup();
        }
        let observations = (evidence.iter())
            .filter_map(|(name, state)| Some((variables.find_index(name)?, *state)))
            .sorted_unstable()
            .dedup_by(|left, right| left.0 == right.0)
            .collect_vec();
        if !observations.is_empty() {
            let observed_states = observations.iter().copied().collect();
            factors
                .iter_mut()
                .for_each(|factor| factor.remove_observed_variables(&observed_states));
        }
        for (variable, state) in observations {
            variables.list[variable as usize].states = SmallVec::from_slice(&[state]);
            factors.push(FactorRows {
                id: 0,
                scope: SmallVec::from_slice(&[variable]),
                states: SmallVec::from_slice(&[state]),
                weights: SmallVec::from_slice(&[1.0]),
            });
        }
        let mut allocation = Allocation::new(&memory);
        let factors = factors
            .into_iter()
            .map(|rows| rows.build_table(&variables, precision, &mut allocation).map(Arc::new));
        Ok(Model { factors: factors.collect::<Result<_>>()?, variables })
    }
}

impl FactorRows {
    fn iterate_states(&self) -> impl Iterator<Item = &[i32]> {
        let width = self.scope.len();
        (0..self.weights.len()).map(move |row| &self.states[row * width..][..width])
    }

    fn check_duplicates(&self) -> Result<()> {
        if self.iterate_states().is_sorted_by(|left, right| left < right) {
            return Ok(());
        }
        match self
            .iterate_states()
            .sorted_unstable()
            .tuple_windows()
            .find(|(left, right)| left == right)
        {
            Some((states, _)) => Err(create_factor_error(
                self.id,
                format_args!("duplicate rows for states {states:?}"),
            )),
            None => Ok(()),
        }
    }

    fn remove_observed_variables(&mut self, observed_states: &HashMap<u32, i32>) {
        for position in (0..self.scope.len()).rev() {
            let Some(&observed_state) = observed_states.get(&self.scope[position]) else {
                continue;
            };
            let mut remainder = Self { id: self.id, scope: self.scope.clone(), ..Self::default() };
            remainder.scope.remove(position);
            for (states, &weight) in self.iterate_states().zip(&self.weights) {
                if states[position] == observed_state {
                    remainder.states.extend_from_slice(&states[..position]);
                    remainder.states.extend_from_slice(&states[position + 1..]);
                    remainder.weights.push(weight);
                }
            }
            *self = remainder;
        }
    }

    fn build_table<W: Weight>(
        &self,
        variables: &Variables,
        precision: usize,
        allocation: &mut Allocation,
    ) -> Result<Table<W>> {
        let axes: Axes = self.scope.iter().map(|&variable| variables.get_axis(variable)).collect();
        allocation.reserve_bytes(Table::<W>::estimate_entry_bytes(&axes, self.weights.len()))?;
        let find_state_index = |(state, &variable): (&i32, &u32)| {
            variables
                .get_variable(variable)
                .states
                .partition_point(|known_state| known_state < state) as u32
        };
        let state_indexes: SmallVec<[u32; 32]> =
            self.states.iter().zip(self.scope.iter().cycle()).map(find_state_index).collect();
        let convert_weight = |(row, &weight): (usize, &f64)| {
            let names = self.scope.iter().map(|&variable| &*variables.get_variable(variable).name);
            let states = self.states[row * self.scope.len()..].iter().copied();
            W::from_double(weight, precision).assign_states(names.zip(states))
        };
        Ok(Table::from_entries(
            axes,
            &state_indexes,
            self.weights.iter().enumerate().map(convert_weight),
        ))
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
        let states: SmallVec<_> = cells.flat_map(|cell| [cell / 200, cell % 200]).collect();
        let long_name = "a".repeat(4 << 20);
        for (name, limit_bytes, expected) in [
            ("a", 4 << 20, Ok(())),
            ("a", 1 << 20, Err(SqlState::OUT_OF_MEMORY)),
            (&long_name, 4 << 20, Err(SqlState::OUT_OF_MEMORY)),
        ] {
            let (names, weights) = (vec![name, "b"].into(), vec![1.0; 10_000].into());
            let run = Run { names, states: states.clone(), weights, ..Run::default() };
            let mut loader = Loader::new(&MemoryBudget::new(limit_bytes));
            let model = (loader.add_run(&run, &[]))
                .and_then(|()| loader.build_model::<MaxWeight<FastWeight>>(128, &[]));
            assert_eq!(model.map(drop).map_err(|error| error.state), expected);
        }
    }
}
