//! Scans a fragment in time order, whatever its layout.
//!
//! Blocks are read in the order of their least times. The least time of the next block is then a
//! bound below which no further row comes. A block that overlaps no other passes through uncopied.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::mem::replace;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{BLOCK_ROW_COUNT, DistinctSketch, Part, PartRows, Zone};
use cutwise_types::{Batch, Result};

use super::key_lookup::KeyLookup;
use super::part_scanner::{OpenPart, PartScan, ScanState, get_segment};
use super::{KeyIds, ScanPipeline, list_columns};
use crate::LocalContext;
use crate::ordered::{
    Attempt, Cursor, EncodedKey, OrderSummary, ReadOptions, RunMerger, Source, encode_rows,
    find_time_column, project_rows,
};
use crate::runtime_filter::{RuntimeFilter, translate_filters};

/// A merge visits each open run, so it waits for a further block for this many runs.
const RUNS_PER_MERGED_BLOCK: usize = 64;
const SAMPLE_BLOCK_COUNT: usize = 128;
const PROGRESS_ROW_COUNT: usize = 16 * BLOCK_ROW_COUNT;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Block {
    /// Both are `i64::MAX` if all times are NULL.
    pub min_time: i64,
    pub max_time: i64,
    part_index: usize,
    index: usize,
    row_count: usize,
    pub null_count: usize,
}

impl<'a> ScanPipeline<'a> {
    /// Returns `None` unless output `time_index` keeps the order of a stored column.
    pub fn find_source(self, time_index: usize, context: &'a LocalContext) -> Option<Source<'a>> {
        let time = find_time_column(&self.outputs[time_index].1)
            .filter(|&id| id != super::ROW_ID_COLUMN)?;
        let parts = self.get_parts(context).ok()?;
        let scan = PartScan {
            conjuncts: &Vec::from_iter(&self.conjuncts),
            filters: &[],
            columns: &[],
            context,
        };
        let summary = summarize_order(&scan, parts, time)
            .ok()?
            .map_times(&self.outputs[time_index].1, time)?;
        Some(Source::with_options(time_index, summary, move |options| {
            let Self { conjuncts, mut outputs, .. } = self;
            let ReadOptions { filters, mut key, prefers_whole_times } = options;
            let filters = translate_filters(&filters, &outputs);
            let stored_key = key.as_ref().and_then(|key| outputs[key.index].1.as_column());
            let stored_key = stored_key.filter(|&id| id != super::ROW_ID_COLUMN).and_then(|id| {
                let EncodedKey { index, ids } = key.take()?;
                outputs[index].1 = KeyIds::create_scanned_column();
                Some((id, ids))
            });
            let columns = list_columns(outputs.iter().map(|(_, expr)| expr));
            let source =
                BlockSource::new(parts, conjuncts, filters, columns.clone(), stored_key, context);
            let mut blocks = source.list_blocks(time)?;
            blocks.reverse();
            let merger = RunMerger::new(
                columns.partition_point(|&id| id < time),
                prefers_whole_times,
                context,
            );
            let scan = OrderedScan { source, blocks, merger };
            Ok(encode_rows(project_rows(Box::new(scan), outputs, columns, context), key))
        }))
    }

    /// Returns `None` unless output `index` is a stored column of which some segment has a sketch.
    pub fn estimate_distinct_count(&self, index: usize, context: &LocalContext) -> Option<u64> {
        let column = self.outputs[index].1.as_column()?.0 as usize;
        let segments = self.get_parts(context).ok()?.iter().filter_map(get_segment);
        let mut sketch = DistinctSketch::default();
        segments
            .filter_map(|segment| segment.get_sketch(column))
            .for_each(|other| sketch.merge(other));
        Some(sketch.estimate_count()).filter(|&count| count > 0)
    }
}

fn count_blocks(part: &Part) -> usize {
    part.row_count().div_ceil(BLOCK_ROW_COUNT)
}

/// Returns those results of `list_indexes` that may have a selected row, in the order of their least
/// `time`. That function gets each part, with the conjuncts that its zone maps leave undecided.
fn list_blocks(
    scan: &PartScan<'_>,
    parts: &[Part],
    time: ColumnId,
    list_indexes: &mut dyn FnMut(&Part, &[&Expr]) -> Vec<usize>,
) -> Result<Vec<Block>> {
    let (mut blocks, column) = (Vec::new(), time.0 as usize);
    for (part_index, part) in parts.iter().enumerate() {
        let segment = get_segment(part);
        let Some(conjuncts) = scan.simplify_conjuncts(&|id| segment?.get_zone(id.0 as usize))
        else {
            continue;
        };
        let (scan, indexes) =
            (PartScan { conjuncts: &conjuncts, ..*scan }, list_indexes(part, &conjuncts));
        for index in indexes
            .into_iter()
            .filter(|&index| scan.simplify_block_conjuncts(segment, index).is_some())
        {
            let rows = index * BLOCK_ROW_COUNT..part.row_count().min((index + 1) * BLOCK_ROW_COUNT);
            let zone = match segment.and_then(|segment| segment.get_block_zone(column, index)) {
                Some(zone) => zone,
                None => &Zone::from_column(&part.read(&[column], rows.clone())?.columns[0]),
            };
            let range =
                zone.range.as_ref().and_then(|(min, max)| min.as_integer().zip(max.as_integer()));
            let unknown_min = if zone.is_all_null() { i64::MAX } else { i64::MIN };
            let (min_time, max_time) = range.unwrap_or((unknown_min, i64::MAX));
            let (row_count, null_count) = (rows.len(), zone.null_count as usize);
            blocks.push(Block { min_time, max_time, part_index, index, row_count, null_count });
        }
    }
    blocks.sort();
    Ok(blocks)
}

/// Reads the zone maps of a sample of the blocks.
fn summarize_order(scan: &PartScan<'_>, parts: &[Part], time: ColumnId) -> Result<OrderSummary> {
    let (mut block_count, mut summary) = (0, OrderSummary::default());
    list_blocks(scan, parts, time, &mut |part, _| {
        block_count += count_blocks(part);
        summary.may_have_nulls |= match &part.rows {
            PartRows::Segment(segment) => {
                segment.get_zone(time.0 as usize).is_none_or(|zone| zone.null_count > 0)
            }
            PartRows::Memory(rows) => {
                rows.columns.get(time.0 as usize).is_none_or(|times| times.nulls.is_some())
            }
        };
        Vec::new()
    })?;
    let (stride, mut offset) = (block_count / SAMPLE_BLOCK_COUNT + 1, 0);
    let blocks = list_blocks(scan, parts, time, &mut |part, _| {
        let indexes = Vec::from_iter((offset..count_blocks(part)).step_by(stride));
        offset = offset + indexes.len() * stride - count_blocks(part);
        indexes
    })?;
    let (mut open_blocks, mut open_row_count, mut null_count) = (BinaryHeap::new(), 0, 0);
    for block in blocks {
        while let Some(&Reverse((max_time, row_count))) = open_blocks.peek()
            && max_time <= block.min_time
        {
            open_blocks.pop();
            open_row_count -= row_count;
        }
        // The rows of a block that overlaps no other are not held.
        summary.sorted_row_count = summary.sorted_row_count.max(open_row_count + null_count);
        let row_count = (stride * block.row_count) as u64;
        open_blocks.push(Reverse((block.max_time, row_count)));
        open_row_count += row_count;
        summary.row_count += row_count;
        null_count += (stride * block.null_count) as u64;
        summary.sample_times.extend((block.null_count < block.row_count).then_some(block.min_time));
    }
    Ok(summary)
}

/// Reads the blocks of several parts in any order.
pub(super) struct BlockSource<'a> {
    context: &'a LocalContext,
    parts: &'a [Part],
    conjuncts: Vec<Expr>,
    /// Must not change once a block has been read.
    pub filters: Vec<RuntimeFilter>,
    columns: Vec<ColumnId>,
    state: ScanState<'static>,
    /// For the last few parts that were read.
    open_parts: BTreeMap<usize, OpenPart<'a>>,
    unreported_row_count: usize,
    /// The column that is read as ids.
    stored_key: Option<(ColumnId, KeyIds)>,
}

struct OrderedScan<'a> {
    source: BlockSource<'a>,
    /// The unread blocks, of which the last is the next.
    blocks: Vec<Block>,
    merger: RunMerger<'a>,
}

impl<'a> BlockSource<'a> {
    pub fn new(
        parts: &'a [Part],
        conjuncts: Vec<Expr>,
        filters: Vec<RuntimeFilter>,
        columns: Vec<ColumnId>,
        stored_key: Option<(ColumnId, KeyIds)>,
        context: &'a LocalContext,
    ) -> Self {
        let (state, open_parts) = (ScanState::new(&[]), BTreeMap::new());
        Self {
            context,
            parts,
            conjuncts,
            filters,
            columns,
            state,
            open_parts,
            unreported_row_count: 0,
            stored_key,
        }
    }

    /// Returns the blocks that may have a selected row, in the order of their least `time`. The others
    /// count as progress.
    pub fn list_blocks(&self, time: ColumnId) -> Result<Vec<Block>> {
        let (Self { context, parts, filters, .. }, conjuncts) =
            (self, &Vec::from_iter(&self.conjuncts));
        let scan = PartScan { conjuncts, filters, columns: &[], context };
        let blocks =
            list_blocks(&scan, parts, time, &mut |part, conjuncts| match get_segment(part) {
                Some(segment) => KeyLookup::new(segment, conjuncts, filters).list_blocks(),
                None => (0..count_blocks(part)).collect(),
            })?;
        let row_count: usize = parts.iter().map(Part::row_count).sum();
        context
            .report_progress(row_count - blocks.iter().map(|block| block.row_count).sum::<usize>());
        Ok(blocks)
    }

    pub fn report_progress(&mut self, block: Block) {
        self.unreported_row_count += block.row_count;
        if self.unreported_row_count >= PROGRESS_ROW_COUNT {
            self.context.report_progress(std::mem::take(&mut self.unreported_row_count));
        }
    }

    /// Returns the selected rows of `block`, if it has any.
    pub fn read_block(&mut self, block: Block) -> Result<Option<Batch>> {
        const MAX_OPEN_PART_COUNT: usize = 4;
        self.context.check_cancellation()?;
        self.report_progress(block);
        let mut open_part = self
            .open_parts
            .remove(&block.part_index)
            .unwrap_or_else(|| OpenPart::new(&self.parts[block.part_index], self.filters.len()));
        let conjuncts = Vec::from_iter(&self.conjuncts);
        let scan = PartScan {
            conjuncts: &conjuncts,
            filters: &self.filters,
            columns: &self.columns,
            context: self.context,
        };
        let encoders = self.stored_key.as_ref().map_or(&[][..], |(id, ids)| ids.prepare_scan(*id));
        let mut state = replace(&mut self.state, ScanState::new(&[])).replace_encoders(encoders);
        let rows = scan.read_block(&mut open_part, block.index, &mut state)?;
        self.state = state.replace_encoders(&[]);
        if self.open_parts.len() == MAX_OPEN_PART_COUNT {
            let distances =
                self.open_parts.keys().map(|&index| (index.abs_diff(block.part_index), index));
            let farthest = distances.max().unwrap_or_default().1;
            self.open_parts.remove(&farthest);
        }
        self.open_parts.insert(block.part_index, open_part);
        Ok(rows)
    }
}

impl Cursor for OrderedScan<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        loop {
            if let Some(rows) = self.merger.take_released_rows() {
                return Ok(Some(rows));
            }
            let block_count = self.merger.count_runs() / RUNS_PER_MERGED_BLOCK;
            let min_row_count =
                self.source.context.resources.limits.batch_row_count.min(BLOCK_ROW_COUNT / 2);
            let (mut row_count, mut last_min_time) = (0, i64::MAX);
            while row_count < min_row_count + block_count * BLOCK_ROW_COUNT
                && let Some(block) = self.blocks.pop()
            {
                if let Some(rows) = self.source.read_block(block)? {
                    row_count += rows.row_count;
                    self.merger.add_rows(rows, block.min_time == block.max_time)?;
                }
                last_min_time = block.min_time;
            }
            match self.blocks.last() {
                // Any consumer prefers all rows of a time in one batch, unless they fill several.
                Some(block) => {
                    let waits_for_time =
                        self.merger.prefers_whole_times || last_min_time < block.min_time;
                    self.merger
                        .release_until(block.min_time.saturating_sub(waits_for_time.into()))?
                }
                None if self.merger.is_empty() => return Ok(None),
                None => self.merger.release_all()?,
            }
        }
    }
}
