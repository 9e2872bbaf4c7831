//! Scans only the rows that are nearest in time to some *probes*, each of which has a key and a time.
//!
//! Blocks are read from the latest to the earliest, or the reverse. A key is *pending* from the first
//! block that reaches a probe's time until no later block can have a nearer row. A block is skipped
//! while no key is pending, and otherwise only the rows of those keys are decoded.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::sync::Arc;

use cutwise_types::simd::{map_slice, take_indexes};
use cutwise_types::{Batch, Column, ColumnData, find_set_indexes};

use super::key_encoder::FIRST_ENCODED_COLUMN;
use super::ordered_scan::{Block, BlockSource};
use super::{KeyIds, ROW_ID_COLUMN, ScanPipeline, list_columns};
use crate::LocalContext;
use crate::ordered::{Attempt, Interruption, StateMemory, require};
use crate::relation::evaluate_all;
use crate::runtime_filter::{KeySelection, RuntimeFilter};

/// The memory for the search of one key.
const KEY_STATE_BYTES: usize = 96;

pub(crate) struct Probes {
    /// Has no NULL.
    pub keys: Arc<Column>,
    pub times: Vec<i64>,
    /// Whether the nearest later rows are needed instead of the nearest earlier ones.
    pub looks_ahead: bool,
    /// How many of the nearest distinct times are needed.
    pub time_count: usize,
    /// Whether a row with a NULL time may be needed, which abandons the search.
    pub reads_null_times: bool,
}

/// All times are mirrored if the probes look ahead.
#[derive(Default)]
struct Search {
    time_count: usize,
    /// For each key id, the time of its earliest probe so far, and the least time that this may need.
    times: Vec<(i64, i64)>,
    /// For each key id, the latest times before that probe's, in descending order.
    latest_times: Vec<Vec<i64>>,
    is_pending: Rc<RefCell<Vec<bool>>>,
    pending_count: usize,
    /// Each least time that a key has had, with that key.
    least_times: BinaryHeap<(i64, usize)>,
}

impl ScanPipeline<'_> {
    /// Whether [`Self::select_nearest_rows`] accepts these indexes of the key and the time.
    pub fn can_select_nearest_rows(&self, indexes: [usize; 2]) -> bool {
        indexes
            .iter()
            .all(|&index| self.outputs[index].1.as_column().is_some_and(|id| id != ROW_ID_COLUMN))
    }

    /// Returns some of the output. For each probe, that has all rows of its key at its time, and all
    /// at the nearest other times.
    pub fn select_nearest_rows<'c>(
        &self,
        [key_index, time_index]: [usize; 2],
        probes: &Probes,
        context: &'c LocalContext,
    ) -> Attempt<(Batch, StateMemory<'c>)> {
        let [Some(key), Some(time)] =
            [key_index, time_index].map(|index| self.outputs[index].1.as_column())
        else {
            return Err(Interruption::Abandoned);
        };
        let key_count = self.estimate_distinct_count(key_index, context).unwrap_or(0) as usize;
        let ids =
            KeyIds::new(key_count + probes.times.len(), context).ok_or(Interruption::Abandoned)?;
        let mirror = -i64::from(probes.looks_ahead);
        let extents = self.find_extents(
            [key_index, time_index].map(|index| &self.outputs[index].1),
            &probes.keys,
            context,
        )?;
        let extents =
            extents.unwrap_or_else(|| vec![Some([i64::MIN, i64::MAX]); probes.times.len()]);
        let mut search = Search { time_count: probes.time_count, ..Search::default() };
        let (reads_null_times, key_bytes) =
            (probes.reads_null_times, KEY_STATE_BYTES + 16 * probes.time_count);
        // Each has the time from which its key is pending, its own time, its key's least time, and its key.
        let mut probes = Vec::from_iter(
            ids.map_values(&probes.keys).into_iter().zip(&probes.times).zip(extents).filter_map(
                |((id, time), extent)| {
                    let [first, last] = extent?.map(|time| time ^ mirror);
                    let (time, min_time) = (time ^ mirror, first.min(last));
                    (time >= min_time).then_some((
                        time.min(first.max(last)),
                        time,
                        min_time,
                        id as usize,
                    ))
                },
            ),
        );
        probes.sort_unstable();
        search.times.resize(ids.count_ids(), (i64::MAX, i64::MIN));
        search.latest_times.resize(ids.count_ids(), Vec::new());
        // The last entry is for the keys without a probe.
        search.is_pending.borrow_mut().resize(ids.count_ids() + 1, false);

        let mut outputs = self.outputs.clone();
        outputs[key_index].1 = KeyIds::create_scanned_column();
        let columns = list_columns(outputs.iter().map(|(_, expr)| expr));
        let (parts, conjuncts) = (self.get_parts(context)?, self.conjuncts.clone());
        let mut source = BlockSource::new(
            parts,
            conjuncts,
            Vec::new(),
            columns.clone(),
            Some((key, ids.clone())),
            context,
        );
        let get_bounds = |block: &Block| {
            let (first, last) = (block.min_time ^ mirror, block.max_time ^ mirror);
            (first.min(last), first.max(last))
        };
        let mut blocks = source.list_blocks(time)?;
        require(!reads_null_times || blocks.iter().all(|block| block.null_count == 0))?;
        blocks.sort_by_key(|block| Reverse(get_bounds(block).1));
        source.filters.push(search.create_filter());

        let (mut memory, mut chunks, mut row_count, mut byte_count) =
            (StateMemory::new(context), Vec::new(), 0, 0);
        for block in blocks {
            let (min_time, max_time) = get_bounds(&block);
            while let Some((_, time, least_time, id)) = probes.pop_if(|probe| probe.0 >= min_time) {
                search.add_probe(id, time, least_time);
            }
            search.finish_keys(max_time);
            if search.pending_count == 0 {
                source.report_progress(block);
                continue;
            }
            let Some(rows) = source.read_block(block)? else { continue };
            let times = &rows.columns[columns.partition_point(|&id| id < time)];
            let keys = &rows.columns[columns.len() - 1];
            let rows = rows.take(&search.add_rows(keys, times, mirror));
            let rows = evaluate_all(outputs.iter().map(|(_, expr)| expr), &columns, &rows)?;
            (row_count, byte_count) =
                (row_count + rows.row_count, byte_count + rows.estimate_bytes());
            memory.reserve_state(
                row_count.max(ids.count_ids()),
                byte_count + key_bytes * search.times.len(),
            )?;
            chunks.push(rows);
        }
        let rows = Batch::concatenate(outputs.len(), &chunks);
        Ok((if rows.is_empty() { rows } else { ids.restore_keys(rows, key_index) }, memory))
    }
}

impl Search {
    /// Passes the rows of the keys that are pending when it is applied.
    fn create_filter(&self) -> RuntimeFilter {
        let is_pending = self.is_pending.clone();
        let test_ids = move |ids: &Arc<Column>| {
            let ColumnData::Integer(ids) = &ids.data else { return vec![true; ids.len()] };
            let is_pending = is_pending.borrow();
            let last_index = is_pending.len() as u32 - 1;
            take_indexes(&is_pending, &map_slice(ids, move |id| (id as u32).min(last_index)))
        };
        let column = cutwise_expression::ColumnId(FIRST_ENCODED_COLUMN);
        RuntimeFilter::from_selection(column, KeySelection::Test(Rc::new(test_ids)))
    }

    /// No earlier probe was added before.
    fn add_probe(&mut self, id: usize, time: i64, least_time: i64) {
        self.times[id] = (time, least_time);
        self.latest_times[id].clear();
        self.least_times.push((least_time, id));
        self.pending_count +=
            usize::from(!std::mem::replace(&mut self.is_pending.borrow_mut()[id], true));
    }

    /// Ends the search for each key whose least time is after `max_time`.
    fn finish_keys(&mut self, max_time: i64) {
        while let Some(&(time, id)) = self.least_times.peek().filter(|entry| entry.0 > max_time) {
            self.least_times.pop();
            if self.times[id].1 == time {
                self.pending_count -=
                    usize::from(std::mem::take(&mut self.is_pending.borrow_mut()[id]));
            }
        }
    }

    /// Returns the rows that a probe may need.
    fn add_rows(&mut self, ids: &Column, times: &Column, mirror: i64) -> Vec<u32> {
        let is_pending = self.is_pending.borrow();
        let entries = Vec::from_iter(ids.iter().zip(times.iter()).map(|(id, time)| {
            let id = id
                .as_integer()
                .map(|id| id as usize)
                .filter(|&id| is_pending.get(id) == Some(&true))?;
            Some((id, time.as_integer()? ^ mirror))
        }));
        for &(id, time) in entries.iter().flatten() {
            let ((probe_time, least_time), latest_times) =
                (&mut self.times[id], &mut self.latest_times[id]);
            if (*least_time..*probe_time).contains(&time)
                && let Err(index) = latest_times.binary_search_by(|other| time.cmp(other))
            {
                latest_times.insert(index, time);
                latest_times.truncate(self.time_count);
                if let Some(&time) = latest_times.get(self.time_count - 1) {
                    *least_time = time;
                    self.least_times.push((time, id));
                }
            }
        }
        find_set_indexes(&map_slice(&entries, |entry| {
            entry.is_some_and(|(id, time)| time >= self.times[id].1)
        }))
    }
}
