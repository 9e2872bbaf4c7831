//! Reads the selected rows of one part, a block at a time.
//!
//! Zone maps skip blocks and conjuncts. A column of a block is decoded only when a conjunct needs
//! it or some row has passed them all.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, evaluate, evaluate_predicate};
use cutwise_segment::{
    BLOCK_ROW_COUNT, ColumnReader, Part, PartRows, ScanDictionary, Segment, TextBlock, Zone,
};
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, Result, find_set_indexes};

use super::code_filters::{Condition, ScanFilters, SegmentFilters};
use super::key_encoder::{FIRST_ENCODED_COLUMN, KeyEncoder};
use super::key_lookup::KeyLookup;
use super::pruning::simplify_conjuncts;
use super::text_chains::{TextChains, evaluate_on_block};
use super::{ROW_ID_COLUMN, list_columns};
use crate::LocalContext;
use crate::frequencies::SampledBlock;
use crate::relation::take_indexes;
use crate::runtime_filter::{RuntimeFilter, prefers_reverse_scan};
use crate::stream::{Flow, Sink, try_continue};

/// A runtime filter that passed over half of a block's rows is not tried for this many blocks.
const FILTER_BACKOFF_BLOCK_COUNT: u32 = 31;
/// Only the selected rows of a packed column are decoded if they are at most one in this many.
const SPARSE_SELECTION_RATIO: usize = 8;
/// Chunks of at most this many rows are joined, because each costs later operators a few microseconds.
const SMALL_CHUNK_ROW_COUNT: usize = 64;
const MAX_JOINED_CHUNK_COUNT: usize = BLOCK_ROW_COUNT / SMALL_CHUNK_ROW_COUNT;
/// Progress is reported after this many blocks.
const PROGRESS_BLOCK_COUNT: usize = 15;

/// What a scan keeps from one part to the next.
pub(super) struct ScanState<'a> {
    dictionaries: BTreeMap<ColumnId, ScanDictionary>,
    code_filters: ScanFilters,
    encoders: &'a [RefCell<KeyEncoder>],
    /// The chains that the scan's columns refer to.
    pub chains: TextChains,
}

impl<'a> ScanState<'a> {
    pub fn new(encoders: &'a [RefCell<KeyEncoder>]) -> Self {
        Self {
            dictionaries: BTreeMap::new(),
            code_filters: ScanFilters::default(),
            encoders,
            chains: TextChains::default(),
        }
    }

    /// Returns the stored column that is read for column `id`.
    pub fn get_stored_column(&self, id: ColumnId) -> ColumnId {
        self.get_encoder(id).and_then(|encoder| encoder.borrow().get_encoded_column()).unwrap_or(id)
    }

    pub fn replace_encoders(self, encoders: &[RefCell<KeyEncoder>]) -> ScanState<'_> {
        let Self { dictionaries, code_filters, chains, .. } = self;
        ScanState { dictionaries, code_filters, chains, encoders }
    }

    /// Returns the encoder that outputs column `id`, if there is one.
    fn get_encoder(&self, id: ColumnId) -> Option<&'a RefCell<KeyEncoder>> {
        self.encoders.get(id.0.checked_sub(FIRST_ENCODED_COLUMN)? as usize)
    }
}

/// What a scan keeps of one part while it reads blocks in any order.
pub(super) struct OpenPart<'a> {
    part: &'a Part,
    columns: Vec<OpenColumn<'a>>,
    code_filters: SegmentFilters<'a>,
    backoff_counts: Vec<u32>,
}

impl<'a> OpenPart<'a> {
    pub fn new(part: &'a Part, filter_count: usize) -> Self {
        Self {
            part,
            columns: Vec::new(),
            code_filters: SegmentFilters::default(),
            backoff_counts: vec![0; filter_count],
        }
    }
}

pub(super) struct PartScan<'a> {
    pub conjuncts: &'a [&'a Expr],
    pub filters: &'a [RuntimeFilter],
    /// The columns of the output chunks.
    pub columns: &'a [ColumnId],
    pub context: &'a LocalContext,
}

impl<'a> PartScan<'a> {
    pub fn stream_with_state<'p>(
        &self,
        parts: impl IntoIterator<Item = &'p Part>,
        state: &mut ScanState<'_>,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        for part in parts {
            try_continue!(self.stream_part(part, state, sink));
        }
        Ok(Flow::Continue(()))
    }

    fn stream_part(
        &self,
        part: &Part,
        state: &mut ScanState<'_>,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let segment = get_segment(part);
        let Some(conjuncts) = self.simplify_conjuncts(&|id| segment?.get_zone(id.0 as usize))
        else {
            self.context.report_progress(part.row_count());
            return Ok(Flow::Continue(()));
        };
        let scan = PartScan { conjuncts: &conjuncts, ..*self };
        let mut lookup = segment.map(|segment| KeyLookup::new(segment, &conjuncts, self.filters));
        if let Some(lookup) = &lookup
            && let Some(rows) = scan.copy_located_rows(part, lookup, state)?
        {
            self.context.report_progress(part.row_count());
            return scan.stream_part(&rows, state, sink);
        }
        let mut reader = BlockReader::new(part, state);
        let mut backoff_counts = vec![0; self.filters.len()];
        let block_count = part.row_count().div_ceil(BLOCK_ROW_COUNT);
        let mut blocks =
            lookup.as_mut().map_or_else(|| (0..block_count).collect(), KeyLookup::list_blocks);
        if let Some(segment) = segment.filter(|_| part.deleted.is_some()) {
            let get_rows = |index| segment.get_block_rows(index);
            blocks
                .retain(|&index| part.count_deleted_rows(get_rows(index)) < get_rows(index).len());
        }
        if prefers_reverse_scan(self.filters) {
            blocks.reverse();
        }
        self.context.report_progress(block_count.saturating_sub(blocks.len()) * BLOCK_ROW_COUNT);
        let (mut scanned_blocks, mut small_chunks) = (Vec::new(), Vec::new());
        let flush_chunks = |chunks: &mut Vec<Batch>, sink: &mut Sink<'_>| {
            sink(Batch::concatenate(self.columns.len(), &std::mem::take(chunks)))
        };
        for (index, block_index) in blocks.into_iter().enumerate() {
            if index > 0 && index % PROGRESS_BLOCK_COUNT == 0 {
                self.context.report_progress(PROGRESS_BLOCK_COUNT * BLOCK_ROW_COUNT);
            }
            self.context.check_cancellation()?;
            let Some(conjuncts) = scan.simplify_block_conjuncts(segment, block_index) else {
                continue;
            };
            scanned_blocks.push(block_index);
            match reader.read_block(block_index, &conjuncts, self, &mut backoff_counts).transpose()
            {
                None => {}
                Some(Ok(chunk))
                    if chunk.row_count <= SMALL_CHUNK_ROW_COUNT
                        && small_chunks.len() < MAX_JOINED_CHUNK_COUNT =>
                {
                    small_chunks.push(chunk)
                }
                Some(chunk) => {
                    if !small_chunks.is_empty() {
                        try_continue!(flush_chunks(&mut small_chunks, sink));
                    }
                    try_continue!(sink(chunk?));
                }
            }
        }
        if !small_chunks.is_empty() {
            try_continue!(flush_chunks(&mut small_chunks, sink));
        }
        lookup.map_or(Ok(()), |lookup| lookup.record_scan(&scanned_blocks)).map(Flow::Continue)
    }

    /// Returns the selected rows of one block, if it has any.
    pub fn read_block(
        &self,
        open: &mut OpenPart<'_>,
        block_index: usize,
        state: &mut ScanState<'_>,
    ) -> Result<Option<Batch>> {
        let Some(conjuncts) = self.simplify_block_conjuncts(get_segment(open.part), block_index)
        else {
            return Ok(None);
        };
        let mut reader = BlockReader::new(open.part, state);
        reader.columns = std::mem::take(&mut open.columns);
        reader.code_filters = std::mem::take(&mut open.code_filters);
        let rows = reader.read_block(block_index, &conjuncts, self, &mut open.backoff_counts);
        (open.columns, open.code_filters) = (reader.columns, reader.code_filters);
        rows
    }

    /// Returns the fraction of the rows of one block that satisfy the conjuncts.
    pub fn measure_selectivity(&self, part: &Part, block_index: usize) -> Result<f64> {
        let Some(conjuncts) = self.simplify_block_conjuncts(get_segment(part), block_index) else {
            return Ok(0.0);
        };
        let mut state = ScanState::new(&[]);
        let mut reader = BlockReader::new(part, &mut state);
        reader.start_block(block_index);
        reader.apply_conjuncts(&conjuncts)?;
        Ok(reader.count_selected_rows() as f64 / reader.rows.len() as f64)
    }

    /// Restricts each of `blocks` to its live rows that satisfy the conjuncts.
    pub fn select_rows(&self, blocks: &mut [SampledBlock]) -> Result<()> {
        for blocks in blocks.chunk_by_mut(|left, right| std::ptr::eq(left.part, right.part)) {
            let mut state = ScanState::new(&[]);
            let mut reader = BlockReader::new(blocks[0].part, &mut state);
            for block in blocks {
                self.context.check_cancellation()?;
                reader.start_block(block.block_index);
                reader.apply_conjuncts(self.conjuncts)?;
                block.selection = reader.selection.take();
            }
        }
        Ok(())
    }

    /// Counts the blocks of `segment` that zone maps do not exclude.
    pub fn count_candidate_blocks(&self, segment: &Segment) -> usize {
        let is_candidate =
            |&index: &usize| self.simplify_block_conjuncts(Some(segment), index).is_some();
        (0..segment.block_count()).filter(is_candidate).count()
    }

    /// Returns the conjuncts that the zones leave undecided, or `None` if no row can be output.
    pub fn simplify_conjuncts<'z>(
        &self,
        get_zone: &dyn Fn(ColumnId) -> Option<&'z Zone>,
    ) -> Option<Vec<&'a Expr>> {
        let may_pass = |filter: &RuntimeFilter| {
            get_zone(filter.column).is_none_or(|zone| filter.may_pass_zone(zone))
        };
        simplify_conjuncts(self.conjuncts.iter().copied(), get_zone)
            .filter(|_| self.filters.iter().all(may_pass))
    }

    pub fn simplify_block_conjuncts(
        &self,
        segment: Option<&Segment>,
        block_index: usize,
    ) -> Option<Vec<&'a Expr>> {
        self.simplify_conjuncts(&|id| segment?.get_block_zone(id.0 as usize, block_index))
    }
}

pub(super) fn get_segment(part: &Part) -> Option<&Segment> {
    if let PartRows::Segment(segment) = &part.rows { Some(segment) } else { None }
}

/// The lazily decoded columns and the selected rows of the current block.
struct BlockReader<'a, 'r, 's> {
    part: &'a Part,
    state: &'r mut ScanState<'s>,
    columns: Vec<OpenColumn<'a>>,
    code_filters: SegmentFilters<'a>,
    rows: Range<usize>,
    /// Ascending offsets from `rows.start`, or `None` for all rows.
    selection: Option<Vec<u32>>,
}

struct OpenColumn<'a> {
    id: ColumnId,
    reader: Option<ColumnReader<'a>>,
    /// All rows of the current block.
    decoded: Option<Block>,
}

#[derive(Clone)]
enum Block {
    Values(Arc<Column>),
    /// Building a text costs more than decoding it, so only the selected rows become values.
    Texts(Rc<TextBlock>),
    /// Only the selected rows, so it is not kept.
    SelectedValues(Arc<Column>),
}

impl<'a, 'r, 's> BlockReader<'a, 'r, 's> {
    fn new(part: &'a Part, state: &'r mut ScanState<'s>) -> Self {
        Self {
            part,
            state,
            columns: Vec::new(),
            code_filters: SegmentFilters::default(),
            rows: 0..0,
            selection: None,
        }
    }

    /// Returns the rows of a block that pass `conjuncts` and the filters of `scan`, if there are any.
    fn read_block(
        &mut self,
        block_index: usize,
        conjuncts: &[&Expr],
        scan: &PartScan<'_>,
        backoff_counts: &mut [u32],
    ) -> Result<Option<Batch>> {
        self.start_block(block_index);
        self.apply_conjuncts(conjuncts)?;
        self.apply_filters(scan.filters, backoff_counts)?;
        (self.count_selected_rows() > 0).then(|| self.finish_block(scan.columns)).transpose()
    }

    fn start_block(&mut self, block_index: usize) {
        let start = block_index * BLOCK_ROW_COUNT;
        self.rows = start..self.part.row_count().min(start + BLOCK_ROW_COUNT);
        self.selection = self.part.find_live_rows(self.rows.clone());
        self.columns.iter_mut().for_each(|column| column.decoded = None);
    }

    /// Returns the selected rows, and frees the decoded columns so that their memory is reused
    /// while it is in the processor's cache.
    fn finish_block(&mut self, ids: &[ColumnId]) -> Result<Batch> {
        let output = self.read_columns(ids);
        self.columns.iter_mut().for_each(|column| column.decoded = None);
        output
    }

    fn count_selected_rows(&self) -> usize {
        self.selection.as_ref().map_or(self.rows.len(), Vec::len)
    }

    fn apply_conjuncts(&mut self, conjuncts: &[&Expr]) -> Result<()> {
        for &conjunct in conjuncts {
            if self.count_selected_rows() > 0
                && !self.apply_to_codes(Condition::Conjunct(conjunct))?
            {
                let mut conjunct = Cow::Borrowed(conjunct);
                if let Some(segment) = get_segment(self.part)
                    && !conjunct.references_only(&|id| !segment.has_long_texts(id.0 as usize))
                {
                    self.state.chains.extract_chains(conjunct.to_mut(), false, &[segment]);
                }
                let ids = list_columns([&*conjunct]);
                let positions = evaluate_predicate(&conjunct, &ids, &self.read_columns(&ids)?)?;
                self.narrow_selection(positions);
            }
        }
        Ok(())
    }

    /// A threshold is left to its owner, which tests it as cheaply.
    fn apply_filters(
        &mut self,
        filters: &[RuntimeFilter],
        backoff_counts: &mut [u32],
    ) -> Result<()> {
        for (filter, backoff_count) in filters.iter().zip(backoff_counts) {
            let row_count = self.count_selected_rows();
            if *backoff_count > 0 {
                *backoff_count -= 1;
            } else if row_count > 0
                && !filter.is_threshold()
                && self.apply_to_codes(Condition::Keys(filter))?
            {
                if 2 * self.count_selected_rows() > row_count {
                    *backoff_count = FILTER_BACKOFF_BLOCK_COUNT;
                }
            } else if row_count > 0 && !filter.is_threshold() {
                let positions = match self.decode_block(filter.column, true)? {
                    Block::Texts(texts) => {
                        filter.select_text_hashes(&texts.hash_rows(&self.list_selected_rows())?)
                    }
                    Block::SelectedValues(values) => filter.select_candidates(&values)?,
                    Block::Values(_) => {
                        filter.select_candidates(&self.read_column(filter.column)?)?
                    }
                };
                match positions {
                    Some(positions) if 2 * positions.len() <= row_count => {
                        self.narrow_selection(positions)
                    }
                    _ => *backoff_count = FILTER_BACKOFF_BLOCK_COUNT,
                }
            }
        }
        Ok(())
    }

    /// Returns false, and does nothing, if `condition` must be evaluated on values.
    fn apply_to_codes(&mut self, condition: Condition<'_>) -> Result<bool> {
        let Some(segment) = get_segment(self.part).filter(|_| !self.has_few_selected_rows()) else {
            return Ok(false);
        };
        let (block_index, row_count) =
            (self.rows.start / BLOCK_ROW_COUNT, self.count_selected_rows());
        let rows = self.code_filters.find_rows(
            segment,
            block_index,
            condition,
            row_count,
            &mut self.state.code_filters,
        )?;
        let Some(mut rows) = rows else { return Ok(false) };
        if let Some(selection) = &self.selection {
            let mut is_selected = [false; BLOCK_ROW_COUNT];
            selection.iter().for_each(|&row| is_selected[row as usize] = true);
            rows = take_indexes(
                &rows,
                &find_set_indexes(&map_slice(&rows, |row| is_selected[row as usize])),
            );
        }
        self.selection = Some(rows).filter(|rows| rows.len() < self.rows.len());
        Ok(true)
    }

    fn has_few_selected_rows(&self) -> bool {
        SPARSE_SELECTION_RATIO * self.count_selected_rows() <= self.rows.len()
    }

    /// `positions` are indexes into the current selection.
    fn narrow_selection(&mut self, positions: Vec<u32>) {
        if positions.len() < self.count_selected_rows() {
            self.selection = Some(match &self.selection {
                Some(selection) => take_indexes(selection, &positions),
                None => positions,
            });
        }
    }

    fn read_columns(&mut self, ids: &[ColumnId]) -> Result<Batch> {
        let columns = ids.iter().map(|&id| self.read_column(id)).collect::<Result<_>>()?;
        Ok(Batch::new(columns, self.count_selected_rows()))
    }

    /// Returns the selected rows of a column.
    fn read_column(&mut self, id: ColumnId) -> Result<Arc<Column>> {
        if let Some((chain, source)) = self.state.chains.get_chain(id).cloned() {
            if let Block::Texts(texts) = self.decode_block(source, true)?
                && let Some(values) = evaluate_on_block(&chain, &texts, &self.list_selected_rows())?
            {
                return Ok(values);
            }
            return evaluate(&chain, &[source], &self.read_columns(&[source])?);
        }
        Ok(match (self.decode_block(id, self.selection.is_some())?, &self.selection) {
            (Block::Values(values), None) | (Block::SelectedValues(values), _) => values,
            (Block::Values(values), Some(rows)) => Arc::new(values.take(rows)),
            (Block::Texts(texts), _) => Arc::new(texts.take_rows(&self.list_selected_rows())?),
        })
    }

    fn list_selected_rows(&self) -> Vec<u32> {
        self.selection.clone().unwrap_or_else(|| (0..self.rows.len() as u32).collect())
    }

    /// Decodes a column of the current block, once. The first call decides whether it `is_lazy`.
    fn decode_block(&mut self, id: ColumnId, is_lazy: bool) -> Result<Block> {
        let (encoder, stored_id) = (self.state.get_encoder(id), self.state.get_stored_column(id));
        let index = match self.columns.iter().position(|column| column.id == id) {
            Some(index) => index,
            None => {
                let (column_index, dictionary) =
                    (stored_id.0 as usize, self.state.dictionaries.entry(id).or_default());
                let reader = match (get_segment(self.part), encoder) {
                    (None, _) => None,
                    (Some(segment), None) => {
                        segment.open_scanned_column(column_index, dictionary)?
                    }
                    (Some(segment), Some(encoder)) => {
                        segment.open_translated_column(column_index, dictionary, |entries| {
                            encoder.borrow_mut().map_values(entries)
                        })?
                    }
                };
                self.columns.push(OpenColumn { id, reader, decoded: None });
                self.columns.len() - 1
            }
        };
        let column = &self.columns[index];
        let block = if let Some(block) = &column.decoded {
            block.clone()
        } else if let Some(encoder) = encoder
            && !column.reader.as_ref().is_some_and(ColumnReader::has_dictionary)
        {
            let values = self.decode_column(stored_id, column.reader.as_ref())?;
            Block::Values(Arc::new(encoder.borrow_mut().encode_column(&values)))
        } else if let Some(reader) = column.reader.as_ref().filter(|reader| reader.is_packed())
            && self.has_few_selected_rows()
        {
            let values =
                reader.read_rows(self.rows.start / BLOCK_ROW_COUNT, self.selection.as_deref())?;
            return Ok(Block::SelectedValues(Arc::new(values)));
        } else if let Some(reader) = column.reader.as_ref().filter(|_| is_lazy)
            && let Some(texts) = reader.read_lazy_texts(self.rows.start / BLOCK_ROW_COUNT)?
        {
            Block::Texts(Rc::new(texts))
        } else {
            Block::Values(self.decode_column(stored_id, column.reader.as_ref())?)
        };
        Ok(self.columns[index].decoded.insert(block).clone())
    }

    fn decode_column(
        &self,
        id: ColumnId,
        reader: Option<&ColumnReader<'_>>,
    ) -> Result<Arc<Column>> {
        if id == ROW_ID_COLUMN {
            let row_ids = self.part.list_row_ids(self.rows.clone()).map(|row_id| row_id as i64);
            return Ok(Arc::new(ColumnData::Integer(row_ids.collect()).into()));
        }
        match reader {
            Some(reader) => reader.read_block(self.rows.start / BLOCK_ROW_COUNT).map(Arc::new),
            None => Ok(self.part.read(&[id.0 as usize], self.rows.clone())?.columns.remove(0)),
        }
    }
}
