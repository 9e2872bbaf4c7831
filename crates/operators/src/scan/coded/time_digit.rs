//! Computes digits that are functions of a time: the id of some keys, or the outcome of a filter.
//!
//! Rows are stored in time order. So most blocks need no evaluation, and the others one for each run.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::Segment;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, ColumnData, Result};

use super::digit::{DROPPED, add_mapped};
use super::plan::{KeyRepresentation, get_representation};
use crate::aggregate::mask_failing_rows;
use crate::keys::KeyTable;
use crate::relation::evaluate_all;
use crate::scan::list_columns;
use crate::scan::summaries::TimeTests;

/// Returns the addend of each time, or `None` if it cannot be computed without the general operators.
pub(super) type MapTimes<'a> = dyn FnMut(&Batch) -> Option<Vec<u32>> + 'a;

/// Expressions of one time column.
pub(super) struct TimeDigit {
    pub column: ColumnId,
    pub exprs: Vec<Expr>,
    tests: TimeTests,
}

/// What the zone map of a block tells about its addends.
#[derive(Clone, Copy)]
pub(super) struct BlockTimes {
    /// The least and the greatest time, each with its addend.
    bounds: [(i64, u32); 2],
    is_constant: bool,
}

/// The addends of a block.
pub(super) enum TimeAddends {
    Constant(u32),
    /// With the length of each run.
    Runs(Vec<u32>, Vec<usize>),
    Rows(Vec<u32>),
}

/// Numbers the values of the keys of a [`TimeDigit`].
pub(super) struct TimeKeyTable {
    pub table: KeyTable,
    representations: Vec<Option<KeyRepresentation>>,
}

pub(super) fn reads_time(expr: &Expr) -> bool {
    expr.as_column().is_some() && expr.get_type().is_datetime()
        || expr.get_arguments().iter().any(reads_time)
}

impl TimeDigit {
    /// Returns `None` unless `exprs` read one column, which is a time.
    pub fn new(exprs: Vec<Expr>) -> Option<Self> {
        let [column] = list_columns(&exprs)[..] else { return None };
        let mut tests = TimeTests::new(column);
        exprs.iter().for_each(|expr| tests.add_expression(expr));
        exprs.iter().any(reads_time).then_some(Self { column, exprs, tests })
    }

    /// The [`MapTimes`] of a filter.
    pub fn test_times(&self, times: &Batch) -> Option<Vec<u32>> {
        let is_dropped = mask_failing_rows(&self.exprs[0], &[self.column], times, None).ok()?;
        Some(map_slice(&is_dropped, |is_dropped| if is_dropped { DROPPED } else { 0 }))
    }

    /// Returns an entry for each of `blocks`.
    pub fn describe_blocks(
        &self,
        segment: &Segment,
        blocks: &[usize],
        map_times: &mut MapTimes<'_>,
    ) -> Option<Vec<Option<BlockTimes>>> {
        let get_bounds = |&block_index: &usize| {
            let zone = segment.get_block_zone(self.column.0 as usize, block_index)?;
            let (min, max) = zone.range.as_ref().filter(|_| zone.null_count == 0)?;
            Some((min.as_integer()?, max.as_integer()?))
        };
        let bounds = Vec::from_iter(blocks.iter().map(get_bounds));
        let ranges = Vec::from_iter(bounds.iter().flatten().copied());
        let addends =
            map_times(&create_times(ranges.iter().flat_map(|&(min, max)| [min, max]).collect()))?;
        let mut results = addends.chunks_exact(2).zip(self.tests.test_ranges(&ranges)?);
        let mut describe_block = |(min, max)| {
            let (addends, is_constant) = results.next()?;
            Some(BlockTimes { bounds: [(min, addends[0]), (max, addends[1])], is_constant })
        };
        Some(bounds.into_iter().map(|bounds| describe_block(bounds?)).collect())
    }

    pub fn read_addends(
        &self,
        segment: &Segment,
        block_index: usize,
        times: Option<BlockTimes>,
        map_times: &mut MapTimes<'_>,
    ) -> Result<Option<TimeAddends>> {
        if let Some(BlockTimes { bounds: [(_, addend), _], is_constant: true }) = times {
            return Ok(Some(TimeAddends::Constant(addend)));
        }
        let index = self.column.0 as usize;
        let runs = segment.open_codes(index).map(|reader| reader.read_runs(block_index));
        let Some((values, lengths)) = runs.transpose()?.flatten() else {
            let times = segment.read(&[index], segment.get_block_rows(block_index))?;
            return Ok(map_times(&times).map(TimeAddends::Rows));
        };
        let find_addend =
            |&value: &i64| Some(times?.bounds.iter().find(|bound| bound.0 == value)?.1);
        let addends = values.iter().map(find_addend).collect::<Option<_>>();
        Ok(addends
            .or_else(|| map_times(&create_times(values)))
            .map(|addends| TimeAddends::Runs(addends, lengths)))
    }
}

fn create_times(times: Vec<i64>) -> Batch {
    Batch { row_count: times.len(), columns: vec![Arc::new(ColumnData::Integer(times).into())] }
}

impl TimeAddends {
    pub fn drops_all_rows(&self) -> bool {
        match self {
            Self::Constant(addend) => *addend == DROPPED,
            Self::Runs(addends, _) | Self::Rows(addends) => {
                addends.iter().all(|&addend| addend == DROPPED)
            }
        }
    }

    pub fn add_to_cells(&self, mut cells: &mut [u32]) {
        let add_constant = |cells: &mut [u32], addend: u32| {
            if addend > 0 {
                add_mapped(&vec![(); cells.len()], cells, move |()| addend);
            }
        };
        match self {
            Self::Constant(addend) => add_constant(cells, *addend),
            Self::Runs(addends, lengths) => {
                for (&addend, &length) in addends.iter().zip(lengths) {
                    add_constant(cells.split_off_mut(..length).unwrap_or_default(), addend);
                }
            }
            Self::Rows(addends) => add_mapped(addends, cells, |addend| addend),
        }
    }
}

impl TimeKeyTable {
    pub fn new(keys: &TimeDigit) -> Self {
        let key_count = keys.exprs.len();
        Self { table: KeyTable::new(key_count), representations: vec![None; key_count] }
    }

    /// The [`MapTimes`] of `keys`. An addend is arbitrary if the cells exceed 32 bits.
    pub fn map_times(
        &mut self,
        keys: &TimeDigit,
        stride: usize,
        times: &Batch,
    ) -> Option<Vec<u32>> {
        let keys = evaluate_all(&keys.exprs, &[keys.column], times).ok()?;
        for (known, values) in self.representations.iter_mut().zip(&keys.columns) {
            if values.count_nulls() < values.len() {
                let representation = get_representation(values)?;
                (*known.get_or_insert(representation) == representation).then_some(())?;
            }
        }
        Some(map_slice(&self.table.insert_keys(&keys), move |id| id.wrapping_mul(stride as u32)))
    }
}
