//! Skips an optional aggregate while its keys are nearly unique.
//!
//! A join above the aggregate multiplies the rows that share a key, so the decision cannot rest on
//! a prefix of the input. A sample of the keys, chosen by hash, measures the rows per key
//! throughout, and grouping resumes when there are too many. One frequent key would still make that
//! join quadratic, so a row whose key has occurred recently is always grouped.

use cutwise_expression::ColumnId;
use cutwise_types::{Batch, Result};
use hashbrown::HashSet;

use super::Aggregator;
use crate::LocalContext;
use crate::ordered::remove_rows;
use crate::spill::KeyHasher;
use crate::stream::{Flow, Sink, emit_batch, try_continue};

/// The decision is made when the table has this fraction of its limit, and leaves the L2 cache. That
/// is before a table of unique composite keys counts as full.
const TRIAL_TABLE_FRACTION: usize = 16;
const RECENT_HASH_COUNT: usize = 1 << 16;
const MAX_ROWS_PER_KEY: f64 = 1.5;
const SAMPLING_RATIO: u64 = 1024;
/// Fewer sampled keys say too little about the key count.
const MIN_SAMPLE_COUNT: usize = 32;

pub(super) struct Bypass {
    phase: Phase,
    hasher: KeyHasher,
    /// The rows of the current phase.
    row_count: usize,
    sampled_hashes: HashSet<u64>,
    /// The low bits of recent hashes, each in the slot of its other bits.
    recent_hashes: Vec<u32>,
}

enum Phase {
    Trial { group_limit: usize },
    PassThrough,
    Grouping,
}

impl Bypass {
    pub fn new(is_optional: bool, context: &LocalContext) -> Self {
        let group_limit = context.resources.limits.table_key_count / TRIAL_TABLE_FRACTION;
        let phase = if is_optional { Phase::Trial { group_limit } } else { Phase::Grouping };
        Self {
            phase,
            hasher: KeyHasher::default(),
            row_count: 0,
            sampled_hashes: HashSet::new(),
            recent_hashes: Vec::new(),
        }
    }

    /// Adds `chunk` to `aggregator`, or pushes it into `sink` with a group for each row.
    pub fn route_chunk(
        &mut self,
        aggregator: &mut Aggregator<'_>,
        columns: &[ColumnId],
        chunk: &Batch,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let rows = aggregator.evaluate_rows(columns, chunk)?;
        self.row_count += rows.row_count;
        match self.phase {
            Phase::Grouping => aggregator.add_rows(&rows)?,
            Phase::Trial { group_limit } => {
                aggregator.add_rows(&rows)?;
                match aggregator.count_groups() {
                    Some(group_count) if group_count < group_limit => {}
                    Some(group_count) if !self.has_repeated_keys(group_count) => {
                        (self.phase, self.row_count) = (Phase::PassThrough, 0);
                        self.recent_hashes = vec![0; RECENT_HASH_COUNT];
                        try_continue!(aggregator.emit_groups(sink));
                    }
                    _ => self.phase = Phase::Grouping,
                }
            }
            Phase::PassThrough => {
                let [keys, _] = aggregator.split_rows(&rows);
                let mut is_recent = vec![false; rows.row_count];
                for (hash, is_recent) in
                    self.hasher.hash_keys(&keys).into_iter().zip(&mut is_recent)
                {
                    let slot = &mut self.recent_hashes[(hash >> 36) as usize % RECENT_HASH_COUNT];
                    *is_recent = std::mem::replace(slot, hash as u32) == hash as u32;
                    // Exchanges divide keys by the lowest or the highest bits.
                    if (hash >> 24).is_multiple_of(SAMPLING_RATIO) {
                        self.sampled_hashes.insert(hash);
                    }
                }
                let sample_count = self.sampled_hashes.len().max(MIN_SAMPLE_COUNT);
                if self.has_repeated_keys(sample_count * SAMPLING_RATIO as usize) {
                    self.phase = Phase::Grouping;
                }
                if !is_recent.contains(&true) {
                    return sink(aggregator.aggregate_singly(&rows)?);
                }
                aggregator.add_rows(&rows.filter(&is_recent))?;
                return emit_batch(
                    aggregator.aggregate_singly(&remove_rows(&rows, &is_recent))?,
                    sink,
                );
            }
        }
        Ok(Flow::Continue(()))
    }

    fn has_repeated_keys(&self, key_count: usize) -> bool {
        self.row_count as f64 > MAX_ROWS_PER_KEY * key_count as f64
    }
}
