//! Lists of factors with their own numbering of variables and states.

use std::sync::Arc;

use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::{Error, NodeId, Result, SqlState, Text};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::allocation::{Allocation, GROWTH_FACTOR};
use crate::table::{Axes, Axis, Table};
use crate::weight::Weight;

/// A variable's record, its index entry and the headers of its allocations.
pub const VARIABLE_BYTES: usize = 160;

#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    pub name: Text,
    /// In ascending order. Every other state has probability zero.
    pub states: SmallVec<[i32; 4]>,
    /// The lowest rank of the tree whose subtree has all holders. `None` in the local stage.
    pub meeting_rank: Option<NodeId>,
}

#[derive(Default)]
pub struct Variables {
    pub list: Vec<Variable>,
    indexes: HashMap<Text, u32>,
}

pub struct Model<W> {
    pub variables: Variables,
    pub factors: Vec<Arc<Table<W>>>,
}

impl<W> Default for Model<W> {
    fn default() -> Self {
        Self { variables: Variables::default(), factors: Vec::new() }
    }
}

impl<W: Weight> Model<W> {
    /// Returns the factors of all `models`, in order.
    pub fn concatenate<'a>(
        models: impl Iterator<Item = &'a Arc<Self>> + Clone,
        import_variable: impl Fn(&Variable) -> Variable,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let _reservation =
            memory.reserve(models.clone().map(|model| model.estimate_bytes()).sum())?;
        let variables: Variables =
            models.clone().flat_map(|model| &model.variables.list).map(import_variable).collect();
        let factors = models.flat_map(|model| {
            model.factors.iter().map(|factor| {
                variables.import_table(factor, &model.variables.list, memory).map(Arc::new)
            })
        });
        Ok(Self { factors: factors.collect::<Result<_>>()?, variables })
    }

    /// Omits the bytes that the factors have reserved themselves.
    pub fn estimate_bytes(&self) -> usize {
        let variable_bytes = (self.variables.list.iter()).map(|variable| {
            VARIABLE_BYTES + variable.name.len() + size_of_val(&variable.states[..])
        });
        self.factors
            .iter()
            .map(|factor| factor.estimate_unreserved_bytes())
            .chain(variable_bytes)
            .sum()
    }
}

/// A model that is charged to the memory budget by itself, and not as part of a forest.
pub struct ReservedModel<W> {
    pub model: Arc<Model<W>>,
    reservation: Reservation,
}

impl<W: Weight> ReservedModel<W> {
    pub fn new(model: Arc<Model<W>>, memory: &MemoryBudget) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { reservation: memory.reserve(model.estimate_bytes())?, model }))
    }

    pub fn get_byte_count(&self) -> usize {
        self.reservation.get_byte_count()
    }
}

/// Applies `predicate` to the code of each variable.
pub fn test_codes(variables: &[Variable], predicate: impl Fn(KeyCode) -> bool) -> Vec<bool> {
    variables.iter().map(|variable| predicate(compute_text_code(&variable.name))).collect()
}

/// Tables that each refer to one factor of a model, by its index.
pub type IndexedTables<W> = Vec<(u32, Arc<Table<W>>)>;

pub fn create_zero_model_error() -> Error {
    Error::new(
        SqlState::DATA_EXCEPTION,
        "the factors contradict each other: every joint state has probability zero",
    )
}

impl FromIterator<Variable> for Variables {
    /// A variable that occurs more than once keeps the states that all occurrences have.
    fn from_iter<I: IntoIterator<Item = Variable>>(occurrences: I) -> Self {
        let mut variables = Self::default();
        for occurrence in occurrences {
            match variables.find_index(&occurrence.name) {
                Some(index) => variables.list[index as usize]
                    .states
                    .retain(|state| occurrence.states.binary_search(state).is_ok()),
                None => _ = variables.add_variable(occurrence),
            }
        }
        variables
    }
}

impl Variables {
    /// Adds a variable with a new name, and returns its index.
    pub fn add_variable(&mut self, variable: Variable) -> u32 {
        let index = self.list.len() as u32;
        self.indexes.insert(variable.name.clone(), index);
        self.list.push(variable);
        index
    }

    pub fn find_index(&self, name: &str) -> Option<u32> {
        self.indexes.get(name).copied()
    }

    pub fn get_variable(&self, index: u32) -> &Variable {
        &self.list[index as usize]
    }

    pub fn get_axis(&self, variable: u32) -> Axis {
        Axis { variable, state_count: self.get_variable(variable).states.len() as u32 }
    }

    /// Returns `axes` of `source` in this numbering, if each of their variables has the same states here.
    pub fn find_equal_axes(&self, axes: &[Axis], source: &Self) -> Option<Axes> {
        let find_axis = |axis: &Axis| {
            let variable = source.get_variable(axis.variable);
            let index = self.find_index(&variable.name)?;
            (self.get_variable(index).states == variable.states).then(|| self.get_axis(index))
        };
        axes.iter().map(find_axis).collect()
    }

    /// Renumbers `table` from `source` to these variables, and drops the states that they lack.
    pub fn import_table<W: Weight>(
        &self,
        table: &Table<W>,
        source: &[Variable],
        memory: &MemoryBudget,
    ) -> Result<Table<W>> {
        let import_axis = |axis: &Axis| {
            let name = &source[axis.variable as usize].name;
            let index = self.find_index(name).ok_or_else(|| {
                Error::internal(format!("variable \"{name}\" is not in the receiving stage"))
            })?;
            Ok(self.get_axis(index))
        };
        let axes: Axes = table.axes.iter().map(import_axis).collect::<Result<_>>()?;
        let get_states = |position: usize| {
            (
                &source[table.axes[position].variable as usize].states,
                &self.get_variable(axes[position].variable).states,
            )
        };
        if (0..axes.len()).map(get_states).all(|(old_states, new_states)| old_states == new_states)
        {
            return Ok(Table { axes, ..table.copy_table(memory)? });
        }
        let unpacked = table.packed.as_ref().map(|_| table.copy_table(memory)).transpose()?;
        let (mut joint_states, mut weights) = (Vec::new(), Vec::new());
        let (mut scratch, mut allocation) = (Allocation::new(memory), Allocation::new(memory));
        let entry_bytes = GROWTH_FACTOR * (size_of::<u32>() * axes.len() + size_of::<W>());
        unpacked.as_ref().unwrap_or(table).try_visit_entries::<Error>(|states, weight| {
            let import_state = |(position, &state): (usize, &u32)| {
                let (old_states, new_states) = get_states(position);
                new_states.binary_search(&old_states[state as usize]).ok().map(|index| index as u32)
            };
            if let Some(states) =
                states.iter().enumerate().map(import_state).collect::<Option<Vec<_>>>()
            {
                scratch.reserve_bytes(entry_bytes)?;
                allocation.reserve_bytes(weight.estimate_heap_bytes())?;
                joint_states.extend(states);
                weights.push(weight.clone());
            }
            Ok(())
        })?;
        Table::allocate_from_entries(axes, &joint_states, weights, allocation)
    }
}
