//! Reads the rows of a factor model as runs, and validates each row.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_runtime::{check_cancellation, yield_if_preempted};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, TableSnapshot};
use cutwise_types::{
    ArrayDictionary, Batch, Column, ColumnData, Error, NodeId, Result, SqlState, TableId,
};

use crate::index_lists::IndexLists;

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
    pub names: Vec<&'a str>,
    /// Those of each row, concatenated.
    pub states: Vec<i32>,
    pub weights: Vec<f64>,
}

/// The variables of the runs of one block.
#[derive(Default)]
pub struct ScopeBlock {
    /// The `factor_id` and the row count of each run.
    pub runs: Vec<(i64, u32)>,
    /// For each run, indexes into `codes`.
    pub scopes: IndexLists,
    pub codes: Vec<KeyCode>,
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
        self.visit_blocks(&self.column_indexes, |block| block.visit_runs(&mut visit))
    }

    /// As [`Self::visit_runs`], without reading the states and weights.
    pub(crate) fn visit_scopes(
        &self,
        mut visit: impl FnMut(&ScopeBlock) -> Result<()>,
    ) -> Result<()> {
        self.visit_blocks(&self.column_indexes[..2], |block| visit(&block.list_scopes()?))
    }

    fn visit_blocks(
        &self,
        column_indexes: &[usize],
        mut visit: impl FnMut(&Block<'_>) -> Result<()>,
    ) -> Result<()> {
        for part in &self.snapshot.parts {
            if !part.has_ascending_row_ids() {
                Self::visit_sorted_segment(part, column_indexes, &mut visit)?;
                continue;
            }
            for start in (0..part.row_count()).step_by(BLOCK_ROW_COUNT) {
                let rows = start..part.row_count().min(start + BLOCK_ROW_COUNT);
                if part.count_deleted_rows(rows.clone()) == rows.len() {
                    continue;
                }
                yield_if_preempted();
                check_cancellation()?;
                let batch = part.read(column_indexes, rows.clone())?;
                let row_ids = Vec::from_iter(part.list_row_ids(rows.clone()));
                let live_rows = part.find_live_rows(rows);
                let live_rows = live_rows.unwrap_or_else(|| (0..batch.row_count as u32).collect());
                visit(&Block::new(&batch, &row_ids, &live_rows))?;
            }
        }
        Ok(())
    }

    /// Reads many rows at once, because consecutive ids may be in different blocks.
    fn visit_sorted_segment(
        part: &Part,
        column_indexes: &[usize],
        visit: &mut impl FnMut(&Block<'_>) -> Result<()>,
    ) -> Result<()> {
        const STEP_ID_COUNT: usize = 16 * BLOCK_ROW_COUNT;
        for start in (part.first_row_id..part.next_row_id()).step_by(STEP_ID_COUNT) {
            yield_if_preempted();
            check_cancellation()?;
            let row_ids = start..start + STEP_ID_COUNT as u64;
            let (batch, row_ids) = part.read_in_id_order(column_indexes, row_ids, false)?;
            visit(&Block::new(&batch, &row_ids, &Vec::from_iter(0..batch.row_count as u32)))?;
        }
        Ok(())
    }
}

/// Some rows of the model columns, or of the first two.
struct Block<'a> {
    batch: &'a Batch,
    row_ids: &'a [u64],
    /// Indexes into `batch` and `row_ids`.
    rows: &'a [u32],
    factor_ids: Cow<'a, [i64]>,
    scopes: Arc<ArrayDictionary>,
    scope_codes: Cow<'a, [u32]>,
}

impl<'a> Block<'a> {
    fn new(batch: &'a Batch, row_ids: &'a [u64], rows: &'a [u32]) -> Self {
        let (scopes, scope_codes) = batch.columns[1].flatten_arrays();
        Self {
            batch,
            row_ids,
            rows,
            factor_ids: get_integers(&batch.columns[0]),
            scopes,
            scope_codes,
        }
    }

    /// Yields the `factor_id`, the scope's code and the rows of each run.
    #[inline]
    fn iterate_runs(&self) -> impl Iterator<Item = (i64, u32, &'a [u32])> {
        let (ids, codes, row_ids) = (&*self.factor_ids, &*self.scope_codes, self.row_ids);
        let continues_run = move |&previous: &u32, &row: &u32| {
            let (previous, row) = (previous as usize, row as usize);
            (ids[row] == ids[previous])
                & (codes[row] == codes[previous])
                & (row_ids[row] == row_ids[previous] + 1)
        };
        let runs =
            self.rows.chunks(BLOCK_ROW_COUNT).flat_map(move |rows| rows.chunk_by(continues_run));
        runs.map(move |rows| (ids[rows[0] as usize], codes[rows[0] as usize], rows))
    }

    fn check_nulls(&self) -> Result<()> {
        for (index, column) in self.batch.columns.iter().enumerate() {
            if let Some(nulls) = &column.nulls
                && let Some(&row) = self.rows.iter().find(|&&row| nulls[row as usize])
            {
                return Err(match index {
                    0 => create_factor_error("NULL", "factor_id must not be NULL"),
                    _ => create_factor_error(
                        self.factor_ids[row as usize],
                        "variables, states and weight must not be NULL",
                    ),
                });
            }
        }
        Ok(())
    }

    #[inline]
    fn get_name(&self, factor_id: i64, index: usize) -> Result<&str> {
        let elements = &self.scopes.elements;
        match &elements.data {
            ColumnData::Text { dictionary, codes } if !elements.is_null(index) => {
                Ok(&dictionary[codes[index] as usize])
            }
            _ => Err(create_factor_error(factor_id, "a variable is NULL")),
        }
    }

    fn list_scopes(&self) -> Result<ScopeBlock> {
        const UNSEEN: u32 = u32::MAX;
        self.check_nulls()?;
        let (name_codes, name_count) = match &self.scopes.elements.data {
            ColumnData::Text { dictionary, codes } => (&codes[..], dictionary.len()),
            _ => (&[][..], 0),
        };
        let (mut block, mut code_indexes) = (ScopeBlock::default(), vec![UNSEEN; name_count]);
        for (factor_id, scope, rows) in self.iterate_runs() {
            let range = self.scopes.get_range(scope);
            for index in range.clone() {
                let name = self.get_name(factor_id, index)?;
                let code_index = &mut code_indexes[name_codes[index] as usize];
                if *code_index == UNSEEN {
                    *code_index = block.codes.len() as u32;
                    block.codes.push(compute_text_code(name));
                }
            }
            block.runs.push((factor_id, rows.len() as u32));
            block.scopes.add_list(range.map(|index| code_indexes[name_codes[index] as usize]));
        }
        Ok(block)
    }

    fn visit_runs(&self, mut visit: impl FnMut(&Run<'_>) -> Result<()>) -> Result<()> {
        self.check_nulls()?;
        let (state_lists, state_codes) = self.batch.columns[2].flatten_arrays();
        let convert_state = |(index, &state): (usize, &i64)| {
            i32::try_from(state).ok().filter(|_| !state_lists.elements.is_null(index))
        };
        let states = Vec::from_iter(
            get_integers(&state_lists.elements).iter().enumerate().map(convert_state),
        );
        let weights = match &self.batch.columns[3].data {
            ColumnData::Float(weights) => weights,
            _ => &Vec::from_iter(
                self.batch.columns[3].iter().map(|weight| weight.as_float().unwrap_or(0.0)),
            ),
        };
        let mut run = Run::default();
        for (factor_id, scope, rows) in self.iterate_runs() {
            (run.first_row_id, run.factor_id) = (self.row_ids[rows[0] as usize], factor_id);
            run.clear_lists();
            for index in self.scopes.get_range(scope) {
                run.names.push(self.get_name(factor_id, index)?);
            }
            let mut rows = rows.iter().map(|&row| row as usize);
            let outcome = run.check_names().and_then(|()| {
                rows.try_for_each(|row| {
                    run.add_row(&states[state_lists.get_range(state_codes[row])], weights[row])
                })
            });
            outcome.map_err(|cause| create_factor_error(factor_id, cause))?;
            visit(&run)?;
        }
        Ok(())
    }
}

/// The integer of a NULL is arbitrary.
fn get_integers(column: &Column) -> Cow<'_, [i64]> {
    match &column.data {
        ColumnData::Integer(integers) => integers.into(),
        _ => column.iter().map(|value| value.as_integer().unwrap_or(i64::MAX)).collect(),
    }
}

impl<'a> Run<'a> {
    #[inline]
    fn check_names(&self) -> Result<(), String> {
        let count = self.names.len();
        if count > MAX_FACTOR_VARIABLES {
            return Err(format!("{count} variables exceed the limit of {MAX_FACTOR_VARIABLES}"));
        }
        match (1..count).find(|&index| self.names[..index].contains(&self.names[index])) {
            Some(index) => Err(format!("duplicate variable \"{}\"", self.names[index])),
            None => Ok(()),
        }
    }

    #[inline]
    fn add_row(&mut self, states: &[Option<i32>], weight: f64) -> Result<(), String> {
        if !(0.0..=f64::MAX).contains(&weight) {
            let problem = if weight < 0.0 { "negative" } else { "non-finite" };
            return Err(format!("{problem} weight {weight:?}"));
        }
        let (name_count, state_count) = (self.names.len(), states.len());
        if name_count != state_count {
            return Err(format!(
                "variables has length {name_count} but states has length {state_count}"
            ));
        }
        for state in states {
            self.states.push(state.ok_or("a state is NULL or not an INTEGER")?);
        }
        self.weights.push(weight);
        Ok(())
    }

    /// Appends the run, and returns the number of its bytes.
    #[inline]
    pub fn encode_into(&self, output: &mut Vec<u8>) -> usize {
        let has_short_items = self.states.iter().fold(0, |bits, &state| bits | state as u32) <= 255
            && self.names.iter().all(|name| name.len() <= 255);
        let (start, width) = (output.len(), self.names.len() as u16);
        output.extend_from_slice(&self.first_row_id.to_le_bytes());
        output.extend_from_slice(&self.factor_id.to_le_bytes());
        let counts = [self.weights.len() as u16, width << 1 | u16::from(has_short_items)];
        output.extend_from_slice(counts.map(u16::to_le_bytes).as_flattened());
        for name in &self.names {
            match has_short_items {
                true => output.push(name.len() as u8),
                false => output.extend_from_slice(&(name.len() as u32).to_le_bytes()),
            }
            output.extend_from_slice(name.as_bytes());
        }
        match has_short_items {
            true => output.extend(self.states.iter().map(|&state| state as u8)),
            false => output.extend(self.states.iter().flat_map(|state| state.to_le_bytes())),
        }
        self.weights.iter().for_each(|weight| output.extend_from_slice(&weight.to_le_bytes()));
        output.len() - start
    }

    /// Overwrites this run with the first one of `bytes`, which it removes.
    #[inline]
    fn decode_from(&mut self, bytes: &mut &'a [u8]) -> Option<()> {
        self.first_row_id = u64::from_le_bytes(take_array(bytes)?);
        self.factor_id = i64::from_le_bytes(take_array(bytes)?);
        let row_count = usize::from(u16::from_le_bytes(take_array(bytes)?));
        let shape = usize::from(u16::from_le_bytes(take_array(bytes)?));
        let (width, has_short_items) = (shape >> 1, shape & 1 == 1);
        self.clear_lists();
        for _ in 0..width {
            let length = match has_short_items {
                true => u8::from_le_bytes(take_array(bytes)?).into(),
                false => u32::from_le_bytes(take_array(bytes)?),
            };
            let name = bytes.split_off(..length as usize)?;
            self.names.push(match name.is_ascii() {
                // SAFETY: ASCII is UTF-8. The general validation is slow for short texts.
                true => unsafe { str::from_utf8_unchecked(name) },
                false => str::from_utf8(name).ok()?,
            });
        }
        if has_short_items {
            let states = bytes.split_off(..row_count * width)?;
            self.states.extend(states.iter().map(|&state| i32::from(state)));
        } else {
            let states = bytes.split_off(..4 * row_count * width)?.as_chunks().0;
            self.states.extend(states.iter().map(|&state| i32::from_le_bytes(state)));
        }
        let weights = bytes.split_off(..8 * row_count)?.as_chunks().0;
        self.weights.extend(weights.iter().map(|&weight| f64::from_le_bytes(weight)));
        Some(())
    }

    pub fn list_row_ids(&self) -> Range<u64> {
        self.first_row_id..self.first_row_id + self.weights.len() as u64
    }

    fn clear_lists(&mut self) {
        self.names.clear();
        self.states.clear();
        self.weights.clear();
    }
}

#[inline]
fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}

/// Visits the concatenated outputs of [`Run::encode_into`].
pub fn decode_runs(mut bytes: &[u8], mut visit: impl FnMut(&Run<'_>) -> Result<()>) -> Result<()> {
    let mut run = Run::default();
    while !bytes.is_empty() {
        (run.decode_from(&mut bytes))
            .ok_or_else(|| Error::corrupted("a run of factor rows is malformed"))?;
        visit(&run)?;
    }
    Ok(())
}
