//! Reads the rows of a factor model as runs, and validates each row.

use std::sync::Arc;

use cutwise_runtime::{check_cancellation, yield_if_preempted};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, TableSnapshot};
use cutwise_types::{Batch, Column, ColumnData, Error, NodeId, Result, SqlState, TableId, Value};
use serde::Deserialize;
use smallvec::{Array, SmallVec};

const MAX_FACTOR_VARIABLES: usize = 256;

/// One snapshot of the rows of a model that one node is the home of.
#[derive(Clone, Copy)]
pub struct ModelFragment<'a> {
    pub home: NodeId,
    pub table: TableId,
    /// The indexes of `factor_id`, `variables`, `states` and `weight` in the table.
    pub column_indexes: [usize; 4],
    pub snapshot: &'a TableSnapshot,
}

/// Rows with consecutive row ids, and equal `factor_id` and `variables`.
#[derive(Default)]
pub struct Run<'a> {
    pub first_row_id: u64,
    pub factor_id: i64,
    pub names: SmallVec<[&'a str; 4]>,
    /// Those of each row, concatenated.
    pub states: SmallVec<[i32; 24]>,
    pub weights: SmallVec<[f64; 8]>,
}

pub fn create_factor_error(id: impl std::fmt::Display, cause: impl std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_EXCEPTION, format!("malformed factor with factor_id {id}: {cause}"))
}

pub fn create_scope_error(id: i64) -> Error {
    create_factor_error(id, "its rows list different variables")
}

impl ModelFragment<'_> {
    /// Visits the live rows in ascending order of their row ids.
    pub(crate) fn visit_runs(&self, mut visit: impl FnMut(&Run<'_>) -> Result<()>) -> Result<()> {
        for part in &self.snapshot.parts {
            if !part.has_ascending_row_ids() {
                self.visit_sorted_segment(part, &mut visit)?;
                continue;
            }
            for start in (0..part.row_count()).step_by(BLOCK_ROW_COUNT) {
                let rows = start..part.row_count().min(start + BLOCK_ROW_COUNT);
                if part.count_deleted_rows(rows.clone()) == rows.len() {
                    continue;
                }
                yield_if_preempted();
                check_cancellation()?;
                let batch = part.read(&self.column_indexes, rows.clone())?;
                let row_ids = Vec::from_iter(part.list_row_ids(rows.clone()));
                let live_rows = part.find_live_rows(rows);
                let live_rows = live_rows.unwrap_or_else(|| (0..batch.row_count as u32).collect());
                visit_block(&batch, &row_ids, &live_rows, &mut visit)?;
            }
        }
        Ok(())
    }

    /// Reads many rows at once, because consecutive ids may be in different blocks.
    fn visit_sorted_segment(
        &self,
        part: &Part,
        visit: &mut impl FnMut(&Run<'_>) -> Result<()>,
    ) -> Result<()> {
        const STEP_ID_COUNT: usize = 16 * BLOCK_ROW_COUNT;
        for start in (part.first_row_id..part.next_row_id()).step_by(STEP_ID_COUNT) {
            yield_if_preempted();
            check_cancellation()?;
            let row_ids = start..start + STEP_ID_COUNT as u64;
            let (batch, row_ids) = part.read_in_id_order(&self.column_indexes, row_ids, false)?;
            visit_block(&batch, &row_ids, &Vec::from_iter(0..batch.row_count as u32), visit)?;
        }
        Ok(())
    }
}

fn visit_block(
    batch: &Batch,
    row_ids: &[u64],
    rows: &[u32],
    visit: &mut impl FnMut(&Run<'_>) -> Result<()>,
) -> Result<()> {
    let [ids, names, states, weights] = std::array::from_fn(|index| &*batch.columns[index]);
    let ids: Vec<Option<i64>> = ids.iter().map(|id| id.as_integer()).collect();
    let continues_run = |&previous: &u32, &row: &u32| {
        row_ids[row as usize] == row_ids[previous as usize] + 1
            && ids[row as usize] == ids[previous as usize]
            && (get_array(names, row).zip(get_array(names, previous)))
                .is_some_and(|(left, right)| Arc::ptr_eq(left, right) || left == right)
    };
    for rows in rows.chunk_by(continues_run) {
        let factor_id = ids[rows[0] as usize]
            .ok_or_else(|| create_factor_error("NULL", "factor_id must not be NULL"))?;
        let first_row_id = row_ids[rows[0] as usize];
        let mut run = Run { first_row_id, factor_id, ..Run::default() };
        for &row in rows {
            let weight = weights.get_value(row as usize).as_float();
            let outcome = match (get_array(names, row), get_array(states, row), weight) {
                (Some(names), Some(states), Some(weight)) => run.add_row(names, states, weight),
                _ => Err("variables, states and weight must not be NULL".into()),
            };
            outcome.map_err(|cause| create_factor_error(factor_id, cause))?;
        }
        visit(&run)?;
    }
    Ok(())
}

fn get_array(column: &Column, row: u32) -> Option<&Arc<[Value]>> {
    let ColumnData::Generic(values) = &column.data else { return None };
    let Value::Array(elements) = &values[row as usize] else { return None };
    (!column.is_null(row as usize)).then_some(elements)
}

impl<'a> Run<'a> {
    fn add_row(&mut self, names: &'a [Value], states: &[Value], weight: f64) -> Result<(), String> {
        if weight < 0.0 || !weight.is_finite() {
            let problem = if weight < 0.0 { "negative" } else { "non-finite" };
            return Err(format!("{problem} weight {weight:?}"));
        }
        let (name_count, state_count) = (names.len(), states.len());
        if name_count != state_count {
            return Err(format!(
                "variables has length {name_count} but states has length {state_count}"
            ));
        }
        if name_count > MAX_FACTOR_VARIABLES {
            return Err(format!(
                "{name_count} variables exceed the limit of {MAX_FACTOR_VARIABLES}"
            ));
        }
        for name in &names[self.names.len()..] {
            let name = name.as_text().ok_or("a variable is NULL")?;
            if self.names.contains(&name) {
                return Err(format!("duplicate variable \"{name}\""));
            }
            self.names.push(name);
        }
        for state in states {
            let state = state.as_integer().and_then(|state| i32::try_from(state).ok());
            self.states.push(state.ok_or("a state is NULL or not an INTEGER")?);
        }
        self.weights.push(weight);
        Ok(())
    }

    /// The encoding starts with that of `first_row_id`.
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        let fields = (
            self.first_row_id,
            self.factor_id,
            &self.names[..],
            &self.states[..],
            &self.weights[..],
        );
        postcard::to_io(&fields, output).expect("writing to a vector cannot fail");
    }

    /// Overwrites this run with the first one of `bytes`, and returns the remaining bytes.
    fn decode_from(&mut self, mut bytes: &'a [u8]) -> postcard::Result<&'a [u8]> {
        ((self.first_row_id, self.factor_id), bytes) = postcard::take_from_bytes(bytes)?;
        bytes = decode_list(bytes, &mut self.names)?;
        bytes = decode_list(bytes, &mut self.states)?;
        decode_list(bytes, &mut self.weights)
    }
}

fn decode_list<'a, A: Array<Item: Deserialize<'a>>>(
    bytes: &'a [u8],
    list: &mut SmallVec<A>,
) -> postcard::Result<&'a [u8]> {
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    list.clear();
    for _ in 0..usize::deserialize(&mut deserializer)? {
        list.push(Deserialize::deserialize(&mut deserializer)?);
    }
    deserializer.finalize()
}

/// Visits the concatenated outputs of [`Run::encode_into`].
pub fn decode_runs(mut bytes: &[u8], mut visit: impl FnMut(&Run<'_>) -> Result<()>) -> Result<()> {
    let mut run = Run::default();
    while !bytes.is_empty() {
        bytes = (run.decode_from(bytes)).map_err(|error| {
            Error::corrupted(format!("a run of factor rows is malformed: {error}"))
        })?;
        visit(&run)?;
    }
    Ok(())
}
