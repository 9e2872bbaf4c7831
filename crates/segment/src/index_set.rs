//! The key indexes and the summary of one segment, and the decision that it needs another index.
//!
//! An index is requested once the scans that it would have saved have cost as much as its build.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::{Result, hash_rows};
use parking_lot::Mutex;

use crate::key_index::MAX_INDEXED_BLOCK_COUNT;
use crate::layout::ColumnFormat;
use crate::{KeyHashes, KeyIndex, Segment, Summary};

/// Building an index on packed integers takes as long as this many scans. Other formats are so slow
/// to decode that it takes about one.
const PACKED_BUILD_SCAN_COUNT: usize = 8;
/// Reading fewer blocks of packed integers costs too little to repay an index's disk space.
const MIN_PACKED_BLOCK_COUNT: usize = 4;
/// Zone maps suffice if the key range of a block overlaps fewer blocks than this on average.
const MIN_OVERLAP_COUNT: usize = 8;
/// Decoding a larger dictionary of texts takes longer than scanning its indexes.
const MAX_PACKED_TEXT_COUNT: u64 = 8192;
const SAMPLE_BLOCK_COUNT: usize = 4;

/// Is called, on any thread, when a segment requests an index or loses its summary.
pub type IndexListener = Arc<dyn Fn() + Send + Sync>;

#[derive(Default)]
pub(crate) struct IndexSet {
    /// Keyed by the indexed columns.
    states: Mutex<BTreeMap<Vec<usize>, IndexState>>,
    summary: Mutex<Option<Arc<Summary>>>,
    listener: Mutex<Option<IndexListener>>,
}

enum IndexState {
    Absent { scanned_block_count: usize },
    Requested,
    Present(KeyIndex),
}

impl Segment {
    /// Makes `summary` available to this segment and its clones.
    pub fn attach_summary(&self, summary: Summary) {
        *self.indexes.summary.lock() = Some(Arc::new(summary));
    }

    pub fn get_summary(&self) -> Option<Arc<Summary>> {
        self.indexes.summary.lock().clone()
    }

    /// Has a damaged summary built again.
    pub fn discard_summary(&self) {
        *self.indexes.summary.lock() = None;
        self.notify_listener();
    }

    pub fn can_index(&self, columns: &[usize]) -> bool {
        (1..=MAX_INDEXED_BLOCK_COUNT).contains(&self.block_count())
            && columns.iter().max().is_some_and(|&column| column < self.column_count())
    }

    /// Makes `index` available to this segment and its clones.
    pub fn attach_index(&self, columns: &[usize], index: KeyIndex) {
        self.indexes.states.lock().insert(columns.to_vec(), IndexState::Present(index));
    }

    pub fn list_indexed_columns(&self) -> Vec<Vec<usize>> {
        let states = self.indexes.states.lock();
        let present = states.iter().filter(|(_, state)| matches!(state, IndexState::Present(_)));
        present.map(|(columns, _)| columns.clone()).collect()
    }

    /// Returns, in ascending order, a superset of the blocks in which `columns` have one of the
    /// keys, or `None` without an index. A damaged index is discarded.
    pub fn find_key_blocks<'a>(
        &self,
        columns: &[usize],
        get_hashes: impl FnOnce() -> &'a KeyHashes,
    ) -> Option<Vec<usize>> {
        let index = match self.indexes.states.lock().get(columns)? {
            IndexState::Present(index) => index.clone(),
            IndexState::Absent { .. } | IndexState::Requested => return None,
        };
        index.find_blocks(get_hashes()).inspect_err(|_| self.request_index(columns)).ok()
    }

    /// Records that a search for keys of `columns` had to read `blocks` for lack of an index.
    pub fn record_key_scan<'a>(
        &self,
        columns: &[usize],
        blocks: &[usize],
        get_hashes: impl FnOnce() -> &'a KeyHashes,
    ) -> Result<()> {
        if !self.can_index(columns) || !self.add_scan_cost(columns, blocks.len()) {
            return Ok(());
        }
        let (hashes, sample) = (get_hashes(), sample_blocks(blocks));
        let mut match_count = 0;
        for &block_index in &sample {
            let keys = self.read(columns, self.get_block_rows(block_index))?;
            let mut block_hashes = hash_rows(&keys.columns, keys.row_count).into_iter();
            match_count += usize::from(block_hashes.any(|hash| hashes.contains(hash)));
        }
        if 2 * match_count <= sample.len() && !self.has_index(columns) {
            self.request_index(columns);
        }
        Ok(())
    }

    pub fn has_index(&self, columns: &[usize]) -> bool {
        matches!(self.indexes.states.lock().get(columns), Some(IndexState::Present(_)))
    }

    /// Whether `columns` can be indexed, and their zone maps leave many blocks for one key.
    pub fn has_unordered_keys(&self, columns: &[usize]) -> bool {
        let get_range = |column, block| self.get_block_zone(column, block)?.range.as_ref();
        let have_overlap = |left, right| {
            columns.iter().all(|&column| {
                get_range(column, left).zip(get_range(column, right)).is_none_or(|(left, right)| {
                    left.0.compare(&right.1).is_le() && right.0.compare(&left.1).is_le()
                })
            })
        };
        let blocks: Vec<usize> = (0..self.block_count()).collect();
        let count_overlaps =
            |&left: &usize| blocks.iter().filter(|&&right| have_overlap(left, right)).count();
        let sample = sample_blocks(&blocks);
        self.can_index(columns)
            && sample.iter().map(count_overlaps).sum::<usize>() >= MIN_OVERLAP_COUNT * sample.len()
    }

    /// Whether all `columns` are stored as packed integers, which decode in about 1 ns a row.
    pub fn are_columns_packed(&self, columns: &[usize]) -> bool {
        let mut layouts = columns.iter().filter_map(|&column| self.get_layout(column));
        layouts.all(|layout| match layout.format {
            ColumnFormat::Direct(_) | ColumnFormat::IntegerDictionary(..) => true,
            ColumnFormat::TextDictionary(_) => {
                layout.sketch.estimate_count() <= MAX_PACKED_TEXT_COUNT
            }
            ColumnFormat::Batches | ColumnFormat::Tokens(_) => false,
        })
    }

    pub fn set_index_listener(&self, listener: IndexListener) {
        *self.indexes.listener.lock() = Some(listener);
    }

    /// Returns the columns of each requested index. One that is not built will be requested again.
    pub fn take_index_requests(&self) -> Vec<Vec<usize>> {
        let mut states = self.indexes.states.lock();
        let requests = states.extract_if(.., |_, state| matches!(state, IndexState::Requested));
        requests.map(|(columns, _)| columns).collect()
    }

    /// Returns true, and starts a new count, if the scans have now cost as much as a build.
    fn add_scan_cost(&self, columns: &[usize], block_count: usize) -> bool {
        let (min_block_count, build_scan_count) = if self.are_columns_packed(columns) {
            (MIN_PACKED_BLOCK_COUNT, PACKED_BUILD_SCAN_COUNT)
        } else {
            (1, 1)
        };
        if block_count < min_block_count {
            return false;
        }
        let mut states = self.indexes.states.lock();
        let state =
            states.entry(columns.to_vec()).or_insert(IndexState::Absent { scanned_block_count: 0 });
        let IndexState::Absent { scanned_block_count } = state else { return false };
        *scanned_block_count += block_count;
        // Zone maps exclude a few blocks even of random keys.
        let is_repaid = *scanned_block_count >= build_scan_count * self.block_count() * 7 / 8;
        if is_repaid {
            *scanned_block_count = 0;
        }
        is_repaid
    }

    fn request_index(&self, columns: &[usize]) {
        self.indexes.states.lock().insert(columns.to_vec(), IndexState::Requested);
        self.notify_listener();
    }

    fn notify_listener(&self) {
        if let Some(listener) = &*self.indexes.listener.lock() {
            listener();
        }
    }
}

fn sample_blocks(blocks: &[usize]) -> Vec<usize> {
    let groups = blocks.chunks(blocks.len().div_ceil(SAMPLE_BLOCK_COUNT).max(1));
    groups.map(|group| group[group.len() / 2]).collect()
}
