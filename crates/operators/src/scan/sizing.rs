//! Measures a filtered scan on zone maps and a sample of blocks, in a few milliseconds.

use cutwise_algebra::{ColumnSize, Plan, ScanSize};
use cutwise_expression::Expr;
use cutwise_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::part_scanner::{PartScan, get_segment};
use super::{ROW_ID_COLUMN, ScanPipeline};
use crate::LocalContext;
use crate::frequencies::{
    EqualPairs, Frequencies, MIN_BLOCK_COUNT, SampledBlock, count_stored_rows,
    estimate_frequencies, list_blocks, sample_blocks,
};

/// A selective filter is evaluated on more blocks, until about this many rows pass it.
const TARGET_ROW_COUNT: usize = 16_384;
const MAX_BLOCK_COUNT: usize = 256;
/// Decoding this many entries of text dictionaries takes a few milliseconds.
const MAX_TEXT_COUNT: u64 = 50_000;
const MAX_LISTED_HOME_COUNT: usize = 4;
const MAX_HASH_COUNT: usize = 24;

/// The measurements of one scan on a set of homes. The default describes no home.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanSummary {
    row_count: f32,
    max_row_weight: f32,
    node_count: u32,
    largest_homes: Vec<(NodeId, f32)>,
    /// Empty if `node_count` is zero.
    columns: Vec<Option<KeySummary>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeySummary {
    distinct_sum: f32,
    max_distinct_count: f32,
    /// The sum over the homes of their sampled values.
    sampled_sum: f32,
    equal_pairs: EqualPairs,
    /// The least hashes of the sampled values, ascending, each with the homes that sampled it.
    least_hashes: Vec<(u32, u32)>,
}

/// `plan` is a chain of filters and projections over a scan. Its output columns are measured.
pub fn measure_scan(plan: &Plan, context: &LocalContext) -> Result<ScanSummary> {
    let pipeline = ScanPipeline::from_plan(plan, context)
        .ok_or_else(|| Error::internal("the sizing pass measures only filtered scans"))?;
    let conjuncts: Vec<&Expr> = pipeline.conjuncts.iter().collect();
    let scan = PartScan { conjuncts: &conjuncts, filters: &[], columns: &[], context };
    let mut candidates = Vec::new();
    for part in pipeline.get_parts(context)? {
        let segment = get_segment(part);
        if let Some(conjuncts) = scan.simplify_conjuncts(&|id| segment?.get_zone(id.0 as usize)) {
            let scan = PartScan { conjuncts: &conjuncts, ..scan };
            candidates.extend(list_blocks(part).filter(|block| {
                scan.simplify_block_conjuncts(segment, block.block_index).is_some()
            }));
        }
    }
    let evaluate_sample = |block_count| {
        let mut blocks = sample_blocks(&candidates, block_count);
        scan.select_rows(&mut blocks)?;
        Result::Ok((blocks.iter().map(SampledBlock::count_selected_rows).sum::<usize>(), blocks))
    };
    let (mut match_count, mut blocks) = evaluate_sample(MIN_BLOCK_COUNT)?;
    if 2 * match_count < TARGET_ROW_COUNT && blocks.len() < candidates.len() {
        let block_count = MIN_BLOCK_COUNT * TARGET_ROW_COUNT / match_count.max(1);
        (match_count, blocks) = evaluate_sample(block_count.min(MAX_BLOCK_COUNT))?;
    }
    let stored_row_count = count_stored_rows(&candidates);
    let max_row_weight = stored_row_count as f32 / count_stored_rows(&blocks).max(1) as f32;
    if match_count == 0 {
        return Ok(ScanSummary { max_row_weight, ..ScanSummary::default() });
    }
    let measure_column = |(_, expr): &(_, Expr)| {
        let id = expr.as_column().filter(|&id| id != ROW_ID_COLUMN)?;
        estimate_frequencies(&blocks, id.0 as usize, stored_row_count, MAX_TEXT_COUNT)
            .map(|frequencies| KeySummary::new(frequencies, pipeline.scan.homes.len()))
    };
    let row_count = match_count as f32 * max_row_weight;
    Ok(ScanSummary {
        row_count,
        max_row_weight,
        node_count: 1,
        largest_homes: vec![(context.rank, row_count)],
        columns: pipeline.outputs.iter().map(measure_column).collect(),
    })
}

impl ScanSummary {
    /// Adds the homes of `other`.
    pub fn merge(&mut self, other: Self) {
        if self.node_count == 0 {
            self.columns = other.columns;
        } else {
            for (column, other) in self.columns.iter_mut().zip(other.columns) {
                *column = column.take().zip(other).map(|(column, other)| column.merge(other));
            }
        }
        self.row_count += other.row_count;
        self.max_row_weight = self.max_row_weight.max(other.max_row_weight);
        self.node_count += other.node_count;
        self.largest_homes.extend(other.largest_homes);
        self.largest_homes
            .sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        self.largest_homes.truncate(MAX_LISTED_HOME_COUNT);
    }

    pub fn finish(self) -> ScanSize {
        let row_count = f64::from(self.row_count);
        ScanSize {
            row_count,
            max_row_weight: self.max_row_weight.max(1.0).into(),
            node_count: self.node_count,
            largest_homes: self.largest_homes,
            columns: self
                .columns
                .iter()
                .map(|column| Some(column.as_ref()?.finish(row_count)))
                .collect(),
        }
    }
}

impl KeySummary {
    fn new(frequencies: Frequencies, home_count: usize) -> Self {
        let Frequencies { distinct_count, equal_pairs, mut hashes, .. } = frequencies;
        let sampled_sum = hashes.len() as f32;
        let hash_count = if home_count > 1 { MAX_HASH_COUNT } else { 0 };
        if hashes.len() > hash_count {
            hashes.select_nth_unstable(hash_count);
            hashes.truncate(hash_count);
        }
        hashes.sort_unstable();
        Self {
            distinct_sum: distinct_count as f32,
            max_distinct_count: distinct_count as f32,
            sampled_sum,
            equal_pairs,
            least_hashes: hashes.iter().map(|hash| ((hash >> 32) as u32, 1)).collect(),
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.distinct_sum += other.distinct_sum;
        self.max_distinct_count = self.max_distinct_count.max(other.max_distinct_count);
        self.sampled_sum += other.sampled_sum;
        self.equal_pairs.merge(other.equal_pairs);
        self.least_hashes.extend(other.least_hashes);
        self.least_hashes.sort_unstable();
        self.least_hashes = (self.least_hashes.chunk_by(|left, right| left.0 == right.0))
            .map(|entries| (entries[0].0, entries.iter().map(|entry| entry.1).sum()))
            .take(MAX_HASH_COUNT)
            .collect();
        self
    }

    fn finish(&self, row_count: f64) -> ColumnSize {
        let distinct_sum = f64::from(self.distinct_sum).max(1.0);
        let other_holder_sum: u32 =
            self.least_hashes.iter().map(|entry| entry.1.saturating_sub(1)).sum();
        // Another holder of a value has sampled it with this probability.
        let coverage = f64::from(self.sampled_sum).max(1.0) / distinct_sum;
        let holder_count =
            1.0 + f64::from(other_holder_sum) / self.least_hashes.len().max(1) as f64 / coverage;
        ColumnSize {
            distinct_count: (distinct_sum / holder_count).max(self.max_distinct_count.into()),
            fragment_distinct_sum: distinct_sum,
            collision_probability: self
                .equal_pairs
                .estimate_collision_probability(row_count, holder_count),
        }
    }
}
