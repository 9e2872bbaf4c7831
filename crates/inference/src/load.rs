//! Reads and validates the factors of one fragment.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_segment::{BLOCK_ROW_COUNT, Part};
use cutwise_types::{Error, Result, SqlState, Value};
use foldhash::HashMap;
use itertools::Itertools;

use crate::model::{Model, Variable, Variables};
use crate::table::Table;
use crate::weight::{Weight, WideWeight};

const MAX_FACTOR_VARIABLES: usize = 256;
/// The memory charged for a row besides its states, and for a factor besides its rows.
const ROW_BYTES: usize = 48;
const FACTOR_BYTES: usize = 400;

/// The values of `factor_id`, `variables`, `states` and `weight`.
pub type Row = [Value; 4];
/// The indexes of the columns of a [`Row`] in the table.
pub type ColumnIndexes = [usize; 4];
/// The position of each `factor_id` in a model.
pub type FactorIndexes = HashMap<i64, usize>;

/// Visits the rows of `part` at the ascending `offsets`, and reads only their blocks.
pub fn visit_rows(
    part: &Part,
    column_indexes: &ColumnIndexes,
    offsets: impl Iterator<Item = usize>,
    mut visit: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    for (block_index, offsets) in &offsets.chunk_by(|offset| offset / BLOCK_ROW_COUNT) {
        let start = block_index * BLOCK_ROW_COUNT;
        let batch =
            part.read(column_indexes, start..part.row_count().min(start + BLOCK_ROW_COUNT))?;
        for offset in offsets {
            visit(std::array::from_fn(|index| batch.columns[index].get_value(offset - start)))?;
        }
    }
    Ok(())
}

pub fn iterate_live_offsets(part: &Part) -> impl Iterator<Item = usize> {
    let is_deleted = |offset: usize| {
        part.deleted.as_ref().is_some_and(|deleted| deleted.contains(offset as u32))
    };
    (0..part.row_count()).filter(move |&offset| !is_deleted(offset))
}

pub fn get_factor_id(row: &Row) -> Result<i64> {
    row[0].as_integer().ok_or_else(|| create_factor_error("NULL", "factor_id must not be NULL"))
}

pub struct Loader {
    variables: Variables,
    factors: Vec<FactorRows>,
    factor_indexes: FactorIndexes,
    reservation: Reservation,
}

struct FactorRows {
    id: i64,
    scope: Vec<u32>,
    states: Vec<i32>,
    weights: Vec<f64>,
}

fn create_factor_error(id: impl std::fmt::Display, cause: impl std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_EXCEPTION, format!("malformed factor with factor_id {id}: {cause}"))
}

impl Loader {
    pub fn new(memory: &MemoryBudget) -> Self {
        let (variables, factors, factor_indexes) = Default::default();
        Self { variables, factors, factor_indexes, reservation: memory.create_reservation() }
    }

    pub fn build_model<W: Weight>(self, precision: usize) -> Result<(Model<W>, FactorIndexes)> {
        let Self { mut variables, factors, factor_indexes, .. } = self;
        for variable in &mut variables.list {
            variable.states.sort_unstable();
            variable.states.dedup();
        }
        let factors =
            factors.into_iter().map(|rows| rows.build_table(&variables, precision).map(Arc::new));
        Ok((Model { factors: factors.collect::<Result<_>>()?, variables }, factor_indexes))
    }

    pub fn add_row(&mut self, row: &Row) -> Result<()> {
        let (id, [_, names, states, weight]) = (get_factor_id(row)?, row);
        let (Some(names), Some(states), Some(weight)) =
            (names.as_array(), states.as_array(), weight.as_float())
        else {
            return Err(create_factor_error(id, "variables, states and weight must not be NULL"));
        };
        if weight < 0.0 || !weight.is_finite() {
            let problem = if weight < 0.0 { "negative" } else { "non-finite" };
            return Err(create_factor_error(id, format_args!("{problem} weight {weight:?}")));
        }
        if names.len() != states.len() {
            let cause = format!(
                "variables has length {} but states has length {}",
                names.len(),
                states.len()
            );
            return Err(create_factor_error(id, cause));
        }
        self.reservation.grow(ROW_BYTES + 8 * states.len())?;
        let index = self.find_factor(id, names)?;
        let factor = &mut self.factors[index];
        for (&variable, state) in factor.scope.iter().zip(states) {
            let state = state.as_integer().and_then(|state| i32::try_from(state).ok());
            let state = state
                .ok_or_else(|| create_factor_error(id, "a state is NULL or not an INTEGER"))?;
            factor.states.push(state);
            // Skipping recent repeats keeps the list short; `load_model` removes the others.
            let known_states = &mut self.variables.list[variable as usize].states;
            if !known_states.iter().rev().take(8).contains(&state) {
                known_states.push(state);
            }
        }
        factor.weights.push(weight);
        Ok(())
    }

    /// Returns the index of factor `id`, which is added if it is new.
    fn find_factor(&mut self, id: i64, names: &[Value]) -> Result<usize> {
        let index = *self.factor_indexes.entry(id).or_insert(self.factors.len());
        if index == self.factors.len() {
            self.reservation.grow(FACTOR_BYTES)?;
            let scope = self.intern_scope(names).map_err(|cause| create_factor_error(id, cause))?;
            self.factors.push(FactorRows { id, scope, states: Vec::new(), weights: Vec::new() });
        }
        let expected_names = self.factors[index]
            .scope
            .iter()
            .map(|&variable| Some(&*self.variables.get_variable(variable).name));
        if !expected_names.eq(names.iter().map(Value::as_text)) {
            return Err(create_factor_error(id, "its rows list different variables"));
        }
        Ok(index)
    }

    fn intern_scope(&mut self, names: &[Value]) -> Result<Vec<u32>, String> {
        if names.len() > MAX_FACTOR_VARIABLES {
            return Err(format!(
                "{} variables exceed the limit of {MAX_FACTOR_VARIABLES}",
                names.len()
            ));
        }
        let mut scope = Vec::with_capacity(names.len());
        for name in names {
            let Value::Text(name) = name else { return Err("a variable is NULL".into()) };
            let index = self.variables.find_index(name).unwrap_or_else(|| {
                self.variables.add_variable(Variable {
                    name: name.clone(),
                    states: Vec::new(),
                    meeting_rank: None,
                })
            });
            if scope.contains(&index) {
                return Err(format!("duplicate variable \"{name}\""));
            }
            scope.push(index);
        }
        Ok(scope)
    }
}

impl FactorRows {
    fn build_table<W: Weight>(self, variables: &Variables, precision: usize) -> Result<Table<W>> {
        let width = self.scope.len();
        let rows = (0..self.weights.len()).map(|row| &self.states[row * width..][..width]);
        if let Some((states, _)) =
            rows.sorted_unstable().tuple_windows().find(|(left, right)| left == right)
        {
            return Err(create_factor_error(
                self.id,
                format_args!("duplicate rows for states {states:?}"),
            ));
        }
        let find_state_index = |(state, &variable): (&i32, &u32)| {
            variables
                .get_variable(variable)
                .states
                .partition_point(|known_state| known_state < state) as u32
        };
        Ok(Table::from_entries(
            self.scope.iter().map(|&variable| variables.get_axis(variable)).collect(),
            self.states.iter().zip(self.scope.iter().cycle()).map(find_state_index).collect(),
            self.weights
                .iter()
                .map(|&weight| W::from_wide(WideWeight::from_double(weight, precision)))
                .collect(),
        ))
    }
}
