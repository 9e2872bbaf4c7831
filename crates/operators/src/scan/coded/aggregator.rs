//! Runs a [`CodedPlan`] on segments, a block at a time.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{BLOCK_ROW_COUNT, ColumnReader, Part, Segment};
use cutwise_types::simd::{fold_slice, map_pairs, map_slice, take_indexes, test_any};
use cutwise_types::{Batch, Column, Result, find_set_indexes};

use super::digit::{DROPPED, DigitSource, add_mapped};
use super::domain::DomainReader;
use super::pass::Addends;
use super::plan::{CodedPlan, list_scanned_blocks};
use super::time_digit::{BlockTimes, TimeAddends, TimeKeyTable};
use crate::aggregate::{AlignedWords, GroupStates, mask_failing_rows};
use crate::relation::evaluate_all;
use crate::scan::list_columns;
use crate::scan::part_scanner::{PartScan, get_segment};
use crate::scan::partials::list_positions;
use crate::scan::pruning::{PruningResult, decide_predicate, simplify_conjuncts};
use crate::{LocalContext, Reservation};

/// With few cells for each time, an addition would wait for an earlier one's store. So each cell then
/// has this many *slots*, which the rows use in turn. The first slots of a pass get the dropped rows.
const SLOTS_PER_CELL: usize = 8;
const MAX_REPLICATED_STRIDE: usize = 16;
/// Dropped rows are removed from a block if under one row in this many remains.
const MAX_ROWS_PER_SELECTED_ROW: usize = 3;
const ROW_OFFSETS: [u32; BLOCK_ROW_COUNT] = {
    let (mut offsets, mut row) = ([0; BLOCK_ROW_COUNT], 0);
    while row < BLOCK_ROW_COUNT {
        offsets[row] = (row % SLOTS_PER_CELL) as u32;
        row += 1;
    }
    offsets
};

type VisitCells<'a> = dyn FnMut(usize, &[u32], usize) -> Result<bool> + 'a;

pub(in crate::scan) struct CodedAggregator<'a> {
    plan: &'a CodedPlan,
    context: &'a LocalContext,
    times: Option<TimeKeyTable>,
    slots_per_cell: usize,
    /// The cells that `states` has.
    cell_count: usize,
    /// The lanes of each pass.
    states: Vec<AlignedWords>,
    /// Group zero gets the dropped rows.
    general_states: Option<GroupStates<'a>>,
    reservation: Reservation,
}

struct OpenSegment<'a> {
    part: &'a Part,
    segment: &'a Segment,
    /// One for each domain.
    readers: Vec<DomainReader<'a>>,
    value_readers: Vec<(ColumnId, ColumnReader<'a>)>,
    /// The conjuncts that neither a digit nor the segment's zone map decides.
    conjuncts: Vec<&'a Expr>,
    max_cell_count: usize,
    /// For each filter on a time, an entry for each block from the current one on, in descending order.
    /// It is empty if all rows of the segment pass.
    filter_times: Vec<Vec<Option<BlockTimes>>>,
    /// The same for the keys.
    key_times: Vec<Option<BlockTimes>>,
    /// The addends of each filter on a time in the current block.
    filter_addends: Vec<TimeAddends>,
}

impl<'a> CodedAggregator<'a> {
    pub fn new(plan: &'a CodedPlan, context: &'a LocalContext) -> Self {
        let calls = &plan.general.calls;
        Self {
            plan,
            context,
            times: plan.time_keys.as_ref().map(|(_, keys)| TimeKeyTable::new(keys)),
            slots_per_cell: if plan.time_stride <= MAX_REPLICATED_STRIDE {
                SLOTS_PER_CELL
            } else {
                1
            },
            cell_count: 0,
            states: plan.passes.iter().map(|_| AlignedWords::default()).collect(),
            general_states: (!calls.is_empty()).then(|| GroupStates::new(calls, true, context)),
            reservation: context.resources.memory.create_reservation(),
        }
    }

    pub fn count_slots(&self) -> usize {
        self.cell_count * self.slots_per_cell
    }

    /// Returns the first row of `part` that was not added, because it needs the general operators.
    pub fn add_part(&mut self, part: &Part) -> Result<usize> {
        self.visit_blocks(part, |aggregator, open, block_index, cells| {
            aggregator.add_block(open, block_index, cells).map(|()| true)
        })
    }

    /// As [`Self::add_part`], but passes each block's index, its cells and the number of all cells to
    /// `visit` instead, until that returns false.
    pub(super) fn visit_cells(&mut self, part: &Part, visit: &mut VisitCells<'_>) -> Result<usize> {
        self.visit_blocks(part, |aggregator, _, block_index, cells| {
            Ok(cells.is_empty() || visit(block_index, cells, aggregator.cell_count)?)
        })
    }

    fn visit_blocks(
        &mut self,
        part: &Part,
        mut visit: impl FnMut(&mut Self, &mut OpenSegment<'_>, usize, &[u32]) -> Result<bool>,
    ) -> Result<usize> {
        let (plan, context) = (self.plan, self.context);
        let Some(segment) = get_segment(part) else { return Ok(0) };
        let conjuncts = &Vec::from_iter(plan.conjuncts.iter().map(|(conjunct, _)| conjunct));
        let scan = PartScan { conjuncts, filters: &[], columns: &[], context };
        let blocks = list_scanned_blocks(&scan, part, segment);
        if blocks.is_empty() {
            context.report_progress(part.row_count());
            return Ok(part.row_count());
        }
        let Some(mut open) = self.open_segment(part, segment)? else { return Ok(0) };
        if self.describe_times(&mut open, &blocks).is_none() {
            return Ok(0);
        }
        let mut cells = Vec::new();
        for block_index in blocks {
            context.check_cancellation()?;
            if !self.compute_cells(&mut open, block_index, &mut cells)?
                || !visit(self, &mut open, block_index, &cells)?
            {
                return Ok(block_index * BLOCK_ROW_COUNT);
            }
        }
        context.report_progress(part.row_count());
        Ok(part.row_count())
    }

    fn open_segment<'s>(
        &self,
        part: &'s Part,
        segment: &'s Segment,
    ) -> Result<Option<OpenSegment<'s>>>
    where
        'a: 's,
    {
        let (plan, limits) = (self.plan, &self.context.resources.limits);
        let readers = plan.domains.iter().map(|domain| domain.open_segment(segment));
        let Some(readers) = readers.collect::<Result<_>>()? else { return Ok(None) };
        let conjuncts = plan.conjuncts.iter().filter(|(_, is_coded)| !is_coded);
        let get_zone = |id: ColumnId| segment.get_zone(id.0 as usize);
        let conjuncts = simplify_conjuncts(conjuncts.map(|(conjunct, _)| conjunct), &get_zone);
        let Some(conjuncts) = conjuncts else { return Ok(None) };
        let mut value_readers = Vec::new();
        let stored_columns =
            plan.general.columns.iter().copied().filter(|&id| plan.general.get_table(id).is_none());
        for id in list_columns(conjuncts.iter().copied()).into_iter().chain(stored_columns) {
            let Some(reader) = segment.open_column(id.0 as usize)? else { return Ok(None) };
            value_readers.push((id, reader));
        }
        // With more cells than rows, clearing and reading them would cost more than a hash table.
        let new_cell_count = match limits.min_coded_row_count {
            0 => limits.coded_cell_count,
            _ => plan.time_stride + segment.row_count() / self.slots_per_cell,
        };
        let max_cell_count = limits.coded_cell_count.min(self.cell_count + new_cell_count);
        Ok(Some(OpenSegment {
            part,
            segment,
            readers,
            value_readers,
            conjuncts,
            max_cell_count,
            filter_times: Vec::new(),
            key_times: Vec::new(),
            filter_addends: Vec::new(),
        }))
    }

    /// Returns `None` if the segment needs the general operators.
    fn describe_times(&mut self, open: &mut OpenSegment<'_>, blocks: &[usize]) -> Option<()> {
        let (plan, segment, blocks) =
            (self.plan, open.segment, Vec::from_iter(blocks.iter().rev().copied()));
        for filter in &plan.time_filters {
            let outcome = decide_predicate(&filter.exprs[0], &|id| segment.get_zone(id.0 as usize));
            open.filter_times.push(match outcome {
                PruningResult::AllRows => Vec::new(),
                _ => filter
                    .describe_blocks(segment, &blocks, &mut |times| filter.test_times(times))?,
            });
        }
        if let Some((times, (_, keys))) = self.times.as_mut().zip(plan.time_keys.as_ref()) {
            let map_times = &mut |values: &Batch| times.map_times(keys, plan.time_stride, values);
            open.key_times = keys.describe_blocks(segment, &blocks, map_times)?;
        }
        Some(())
    }

    /// Returns false if the block needs the general operators. An error of an expression may come from
    /// a row that those would not evaluate, so it is left to them.
    fn compute_cells(
        &mut self,
        open: &mut OpenSegment<'_>,
        block_index: usize,
        cells: &mut Vec<u32>,
    ) -> Result<bool> {
        let (plan, segment, key_times) = (self.plan, open.segment, open.key_times.pop().flatten());
        let rows = segment.get_block_rows(block_index);
        cells.clear();
        open.filter_addends.clear();
        for (filter, times) in plan.time_filters.iter().zip(&mut open.filter_times) {
            let addends = match times.pop() {
                Some(times) => filter.read_addends(segment, block_index, times, &mut |times| {
                    filter.test_times(times)
                })?,
                None => Some(TimeAddends::Constant(0)),
            };
            let Some(addends) = addends else { return Ok(false) };
            open.filter_addends.push(addends);
        }
        let drops_all_rows = |digit: &DigitSource| matches!(*digit, DigitSource::Time(index) if open.filter_addends[index].drops_all_rows());
        if plan.digits.iter().any(drops_all_rows) {
            return Ok(true);
        }
        let get_zone = |id: ColumnId| segment.get_block_zone(id.0 as usize, block_index);
        let Some(conjuncts) = simplify_conjuncts(open.conjuncts.iter().copied(), &get_zone) else {
            return Ok(true);
        };
        let live_rows = open.part.find_live_rows(rows.clone());
        cells.resize(rows.len(), if live_rows.is_some() { DROPPED } else { 0 });
        live_rows.into_iter().flatten().for_each(|row| cells[row as usize] = 0);
        open.apply_digits(&plan.digits, block_index, cells)?;
        for conjunct in conjuncts {
            let ids = list_columns([conjunct]);
            let values = open.read_values(plan, &ids, block_index, None)?;
            let is_dropped = map_slice(cells, |cell| cell == DROPPED);
            let Ok(is_dropped) = mask_failing_rows(conjunct, &ids, &values, Some(&is_dropped))
            else {
                return Ok(false);
            };
            add_mapped(&is_dropped, cells, |is_dropped| if is_dropped { DROPPED } else { 0 });
        }
        let mut cell_count = plan.time_stride;
        if let Some((times, (_, keys))) = self.times.as_mut().zip(plan.time_keys.as_ref()) {
            let map_times = &mut |values: &Batch| times.map_times(keys, plan.time_stride, values);
            let Some(addends) = keys.read_addends(segment, block_index, key_times, map_times)?
            else {
                return Ok(false);
            };
            addends.add_to_cells(cells);
            cell_count *= times.table.key_count();
        }
        Ok(cell_count <= self.cell_count
            || cell_count <= open.max_cell_count && self.grow_states(cell_count))
    }

    /// Returns false if there is not enough memory.
    fn grow_states(&mut self, cell_count: usize) -> bool {
        /// The size of a general call's state, and of a key or a result in the output.
        const VALUE_BYTES: usize = 32;
        let plan = self.plan;
        let width: usize = plan.passes.iter().map(|pass| pass.addends.get_width()).sum();
        let cell_bytes = self.slots_per_cell * width * size_of::<i64>()
            + VALUE_BYTES * (plan.key_count + plan.calls.len());
        let has_memory =
            self.context.try_resize_table(&mut self.reservation, cell_count * cell_bytes);
        if has_memory {
            self.resize_states(cell_count);
        }
        has_memory
    }

    fn resize_states(&mut self, cell_count: usize) {
        self.cell_count = cell_count;
        let slot_count = SLOTS_PER_CELL + self.count_slots();
        for (state, pass) in self.states.iter_mut().zip(&self.plan.passes) {
            state.resize(slot_count * pass.addends.get_width());
        }
    }

    fn add_block(
        &mut self,
        open: &mut OpenSegment<'_>,
        block_index: usize,
        cells: &[u32],
    ) -> Result<()> {
        let plan = self.plan;
        let selected_count =
            fold_slice(cells, 0, |count, cell| count + u32::from(cell != DROPPED)) as usize;
        if selected_count == 0 {
            return Ok(());
        }

        let rows = (MAX_ROWS_PER_SELECTED_ROW * selected_count < cells.len())
            .then(|| list_selected_rows(cells));
        let slots_per_cell = self.slots_per_cell as u32;
        let list_slots = |cells: &[u32]| {
            let selected_cells = rows.as_ref().map(|rows| take_indexes(cells, rows));
            map_pairs(
                selected_cells.as_deref().unwrap_or(cells),
                &ROW_OFFSETS,
                move |cell, offset| {
                    let slot =
                        cell.wrapping_mul(slots_per_cell).wrapping_add(SLOTS_PER_CELL as u32);
                    if cell == DROPPED { offset } else { slot | offset & (slots_per_cell - 1) }
                },
            )
        };
        let slots = list_slots(cells);
        for (pass, state) in plan.passes.iter().zip(&mut self.states) {
            let mut filtered_slots = None;
            if !pass.filters.is_empty() {
                let mut cells = cells.to_vec();
                open.apply_digits(&pass.filters, block_index, &mut cells)?;
                filtered_slots = Some(list_slots(&cells));
            }
            let slots = filtered_slots.as_ref().unwrap_or(&slots);
            match pass.addends {
                Addends::Rows => pass.addends.add_codes(state, slots, &[]),
                Addends::Nulls => {
                    open.readers[pass.domain].stored.visit_null_rows(block_index, |row| {
                        if cells[row] != DROPPED {
                            state[SLOTS_PER_CELL + (cells[row] * slots_per_cell) as usize] += 1;
                        }
                    })?
                }
                _ => {
                    let codes = open.readers[pass.domain].read_codes(block_index)?;
                    let selected_codes = rows.as_ref().map(|rows| take_indexes(codes, rows));
                    pass.addends.add_codes(
                        state,
                        slots,
                        selected_codes.as_deref().unwrap_or(codes),
                    );
                }
            }
        }
        let Some(states) = &mut self.general_states else { return Ok(()) };
        let (general, cells) = (&plan.general, &mut cells.to_vec()[..]);
        open.apply_digits(&general.filters, block_index, cells)?;
        let is_compacted =
            rows.is_some() || !general.is_total && test_any(cells, |cell| cell == DROPPED);
        let rows = is_compacted.then(|| list_selected_rows(cells));
        let values = open.read_values(plan, &general.columns, block_index, rows.as_deref())?;
        let selected_cells = rows.map(|rows| take_indexes(cells, &rows));
        let groups =
            map_slice(selected_cells.as_deref().unwrap_or(cells), |cell| cell.wrapping_add(1));
        states.add_chunk(&groups, 1 + self.cell_count, &general.columns, &values)
    }

    /// Returns the keys and the results of each cell that has a row, or of the only cell if there is no
    /// key. Leaves the aggregator empty.
    pub fn take_groups(&mut self) -> Result<Batch> {
        let (plan, has_keys) = (self.plan, self.plan.key_count > 0);
        if !has_keys {
            self.resize_states(1);
        }
        let read_lane = |cells: &[u32], pass: usize, lane: usize| {
            let (addends, state) = (&plan.passes[pass].addends, &*self.states[pass]);
            let (width, is_maximum) = (addends.get_width(), addends.is_maximum(lane));
            let get_word = |slot: usize| state[(SLOTS_PER_CELL + slot) * width + lane];
            Vec::from_iter(cells.iter().map(|&cell| match self.slots_per_cell {
                1 => get_word(cell as usize),
                count => {
                    (0..count).map(|offset| get_word(cell as usize * count + offset)).fold(
                        0,
                        |total, word| if is_maximum { word.max(total) } else { total + word },
                    )
                }
            }))
        };
        let all_cells = Vec::from_iter(0..self.cell_count as u32);
        let row_counts = read_lane(&all_cells, plan.row_lane.0, plan.row_lane.1);
        let cells = find_set_indexes(&map_slice(&row_counts, |count| count != 0 || !has_keys));
        let row_counts =
            map_slice(&take_indexes(&row_counts, &cells), |count| i64::from(count as u32));
        let general_results =
            self.general_states.take().map(|states| states.finish(1 + self.cell_count));
        let (mut general_results, groups) = (
            general_results.transpose()?.into_iter().flatten(),
            map_slice(&cells, |cell| cell + 1),
        );
        let results = plan.calls.iter().filter_map(|(call, output)| {
            let column =
                output.build_column(call, &row_counts, |pass, lane| read_lane(&cells, pass, lane));
            column.or_else(|| Some(Arc::new(general_results.next()?.take(&groups))))
        });
        let results = Batch::new(results.collect(), cells.len());
        let results = evaluate_all(&plan.outputs, &list_positions(0..plan.calls.len()), &results)?;
        let columns = self.build_keys(&cells).into_iter().chain(results.columns).collect();
        // The lanes keep their pages, and the reservation covers the output.
        let mut states = std::mem::take(&mut self.states);
        states.iter_mut().for_each(|state| state.resize(0));
        let old = std::mem::replace(self, Self { states, ..Self::new(plan, self.context) });
        self.reservation = old.reservation;
        Ok(Batch::new(columns, cells.len()))
    }

    pub(super) fn build_keys(&self, cells: &[u32]) -> Vec<Arc<Column>> {
        let (mut keys, mut remainders) = (Vec::new(), cells.to_vec());
        for digit in &self.plan.key_digits {
            let radix = digit.get_radix() as u32;
            // A quotient of 32-bit integers is exact in double precision, and that division is vectorized.
            let quotients = map_slice(&remainders, move |cell| {
                ((f64::from(cell) / f64::from(radix)).floor() + (1u64 << 52) as f64).to_bits()
                    as u32
            });
            let ids =
                map_pairs(&remainders, &quotients, move |cell, quotient| cell - quotient * radix);
            keys.extend(digit.indexes.iter().copied().zip(digit.values.take(&ids).columns));
            remainders = quotients;
        }
        if let Some((times, (indexes, _))) = self.times.as_ref().zip(self.plan.time_keys.as_ref()) {
            keys.extend(
                indexes.iter().copied().zip(times.table.build_keys().take(&remainders).columns),
            );
        }
        keys.sort_by_key(|(index, _)| *index);
        keys.into_iter().map(|(_, column)| column).collect()
    }
}

fn list_selected_rows(cells: &[u32]) -> Vec<u32> {
    find_set_indexes(&map_slice(cells, |cell| cell != DROPPED))
}

impl OpenSegment<'_> {
    fn apply_digits(
        &mut self,
        digits: &[DigitSource],
        block_index: usize,
        cells: &mut [u32],
    ) -> Result<()> {
        for source in digits {
            match source {
                DigitSource::Codes { domain, digit } => {
                    digit.add_to_cells(self.readers[*domain].read_codes(block_index)?, cells)
                }
                DigitSource::Time(index) => self.filter_addends[*index].add_to_cells(cells),
            }
        }
        Ok(())
    }

    /// Returns the `rows` of a block, or all.
    fn read_values(
        &mut self,
        plan: &CodedPlan,
        ids: &[ColumnId],
        block_index: usize,
        rows: Option<&[u32]>,
    ) -> Result<Batch> {
        let mut columns = Vec::with_capacity(ids.len());
        for &id in ids {
            let column = match plan.general.get_table(id) {
                Some((domain, values)) => {
                    values.take(self.readers[domain].read_codes(block_index)?)
                }
                None => {
                    let entry = self.value_readers.iter().find(|(other, _)| *other == id);
                    entry.expect("each stored column has a reader").1.read_block(block_index)?
                }
            };
            columns.push(Arc::new(rows.map(|rows| column.take(rows)).unwrap_or(column)));
        }
        let row_count = self.segment.get_block_rows(block_index).len();
        Ok(Batch::new(columns, rows.map_or(row_count, <[u32]>::len)))
    }
}
