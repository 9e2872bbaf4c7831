//! Numbers the values of the keys that are functions of a time.
//!
//! Rows are stored in time order. So most blocks need no evaluation, and the others one for each run.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::Segment;
use cutwise_types::{Batch, ColumnData, Result};

use super::digit::add_mapped;
use super::plan::{KeyRepresentation, get_representation};
use crate::keys::KeyTable;
use crate::relation::evaluate_all;
use crate::scan::summaries::TimeTests;

pub(super) struct TimeKeys {
    pub column: ColumnId,
    /// With the index of each among all keys.
    pub keys: Vec<(usize, Expr)>,
    tests: TimeTests,
}

pub(super) struct TimeTable<'a> {
    pub keys: &'a TimeKeys,
    pub table: KeyTable,
    representations: Vec<Option<KeyRepresentation>>,
}

/// What the zone map of a block tells about its ids.
#[derive(Clone, Copy)]
pub(super) struct BlockTimes {
    /// The least and the greatest time, each with its id.
    bounds: [(i64, u32); 2],
    is_constant: bool,
}

impl TimeKeys {
    pub fn new(column: ColumnId, keys: Vec<(usize, Expr)>) -> Self {
        let mut tests = TimeTests::new(column);
        keys.iter().for_each(|(_, key)| tests.add_expression(key));
        Self { column, keys, tests }
    }
}

impl<'a> TimeTable<'a> {
    pub fn new(keys: &'a TimeKeys) -> Self {
        let key_count = keys.keys.len();
        Self { keys, table: KeyTable::new(key_count), representations: vec![None; key_count] }
    }

    /// Returns an entry for each of `blocks`, or `None` if a key cannot be evaluated on codes.
    pub fn describe_blocks(
        &mut self,
        segment: &Segment,
        blocks: &[usize],
    ) -> Option<Vec<Option<BlockTimes>>> {
        let column = self.keys.column;
        let get_bounds = |&block_index: &usize| {
            let zone = segment.get_block_zone(column.0 as usize, block_index)?;
            let (min, max) = zone.range.as_ref().filter(|_| zone.null_count == 0)?;
            Some([min.as_integer()?, max.as_integer()?])
        };
        let bounds = Vec::from_iter(blocks.iter().map(get_bounds));
        let times = Vec::from_iter(bounds.iter().flatten().flatten().copied());
        let times = Batch {
            row_count: times.len(),
            columns: vec![Arc::new(ColumnData::Integer(times).into())],
        };
        let ids = self.map_times(&times)?;
        let ranges = Vec::from_iter(bounds.iter().flatten().map(|&[min, max]| (min, max)));
        let mut results = ids.chunks_exact(2).zip(self.keys.tests.test_ranges(&ranges)?);
        let mut describe_block = |[min, max]: [i64; 2]| {
            let (ids, is_constant) = results.next()?;
            Some(BlockTimes { bounds: [(min, ids[0]), (max, ids[1])], is_constant })
        };
        Some(bounds.into_iter().map(|bounds| describe_block(bounds?)).collect())
    }

    /// Adds `stride` times each row's id to its entry of `cells`. Returns false if a key cannot be
    /// evaluated on codes.
    pub fn add_to_cells(
        &mut self,
        segment: &Segment,
        (block_index, times): (usize, Option<BlockTimes>),
        stride: u32,
        mut cells: &mut [u32],
    ) -> Result<bool> {
        let mut add_run = |id: u32, length: usize| {
            let (run, addend) = (cells.split_off_mut(..length), id.saturating_mul(stride));
            run.into_iter().flatten().for_each(|cell| *cell = cell.saturating_add(addend));
        };
        let (index, rows) = (self.keys.column.0 as usize, segment.get_block_rows(block_index));
        if let Some(BlockTimes { bounds: [(_, id), _], is_constant: true }) = times {
            add_run(id, rows.len());
            return Ok(true);
        }
        let runs = segment.open_codes(index).map(|reader| reader.read_runs(block_index));
        let Some((values, lengths)) = runs.transpose()?.flatten() else {
            let ids = self.map_times(&segment.read(&[index], rows)?);
            return Ok(ids
                .map(|ids| add_mapped(&ids, cells, move |id| id.wrapping_mul(stride)))
                .is_some());
        };
        let find_id = |&value: &i64| Some(times?.bounds.iter().find(|bound| bound.0 == value)?.1);
        let ids = values.iter().map(find_id).collect::<Option<Vec<u32>>>().or_else(|| {
            let times = Arc::new(ColumnData::Integer(values).into());
            self.map_times(&Batch::new(vec![times], lengths.len()))
        });
        Ok(ids
            .map(|ids| ids.into_iter().zip(lengths).for_each(|(id, length)| add_run(id, length)))
            .is_some())
    }

    fn map_times(&mut self, times: &Batch) -> Option<Vec<u32>> {
        let keys = self.keys.keys.iter().map(|(_, key)| key);
        let keys = evaluate_all(keys, &[self.keys.column], times).ok()?;
        for (known, values) in self.representations.iter_mut().zip(&keys.columns) {
            if values.count_nulls() < values.len() {
                let representation = get_representation(values)?;
                (*known.get_or_insert(representation) == representation).then_some(())?;
            }
        }
        Some(self.table.insert_keys(&keys))
    }
}
