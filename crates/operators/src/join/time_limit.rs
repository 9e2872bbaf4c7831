//! Probes a table with repeated keys, unless that would exceed [`LocalContext::max_join_time`].
//!
//! The join measures the CPU time of a pair, with the operators that read it. The first probe rows
//! may not be typical, so it then counts the pairs of all rows, in time linear in its input.

use std::time::Duration;

use cutwise_runtime::{measure_cpu_time, read_thread_cpu_time};
use cutwise_types::{Batch, Error, Result, SqlState};

use super::probe::Prober;
use super::range_index::RangeIndex;
use super::{HashJoin, JoinTable, Side};
use crate::LocalContext;
use crate::runtime_filter::RuntimeFilter;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink, try_continue};

/// The first measurement takes this long. Each further one takes `PERIOD_GROWTH` times longer.
const FIRST_PERIOD: Duration = Duration::from_millis(20);
const PERIOD_GROWTH: u32 = 8;
/// Pairs are counted only if they take this many times longer than reading the probe rows again.
const MIN_TIME_RATIO: u32 = 16;
/// With fewer pairs for each probe row, the measured time is mostly that of the rows.
const MIN_FANOUT: u64 = 4;
/// A pair takes at least this long, also in a simulation, which measures no time.
const MIN_PAIR_NANOSECONDS: u64 = 4;
/// A join that skips pairs fails if this many sampled rows test all theirs, or more rows test a part.
const SAMPLE_COUNT: f64 = 16.0;

pub(super) struct LimitedProbe<'a> {
    pub hash_join: HashJoin<'a>,
    pub side: Side,
    pub input: Input<'a>,
    pub filters: &'a [RuntimeFilter],
    pub table: JoinTable,
    pub prober: Prober<'a>,
    pub ranges: Option<RangeIndex<'a>>,
}

/// The work since the last check.
#[derive(Default)]
struct Measurement {
    probing_time: Duration,
    row_count: u64,
    tested_pair_count: u64,
}

impl Measurement {
    /// `total_time` also includes reading the probe rows.
    fn is_suspect(&self, total_time: Duration) -> bool {
        self.tested_pair_count >= MIN_FANOUT * self.row_count
            && self.probing_time >= MIN_TIME_RATIO * total_time.saturating_sub(self.probing_time)
    }
}

impl LimitedProbe<'_> {
    pub fn probe_rows(mut self, max_time: Duration, sink: &mut Sink<'_>) -> Result<Flow> {
        let Self { input, filters, hash_join: HashJoin { context, .. }, .. } = self;
        let (mut measurement, mut period) = (Measurement::default(), FIRST_PERIOD);
        let mut start_time = read_thread_cpu_time();
        let mut unmatched_count = self.prober.count_unmatched_build_rows();
        // One chunk may take hours, so a slice has only as many pairs as all earlier slices.
        let mut slice_pair_count = CHUNK_ROW_COUNT as u64;
        try_continue!(input.stream(context, filters, &mut |chunk| {
            let (key_ids, mut start) = (self.find_key_ids(&chunk)?, 0);
            while start < chunk.row_count {
                let (length, pair_count) = self.measure_prefix(&key_ids[start..], slice_pair_count);
                let rows = start..start + length;
                let slice = if length == chunk.row_count {
                    chunk.clone()
                } else {
                    chunk.slice(rows.clone())
                };
                let (result, time) =
                    measure_cpu_time(|| self.probe_slice(&slice, &key_ids[rows], sink));
                let (flow, tested_count) = result?;
                if flow.is_break() {
                    return Ok(flow);
                }
                (start, slice_pair_count) = (start + length, slice_pair_count + pair_count);
                measurement.row_count += length as u64;
                measurement.tested_pair_count += tested_count;
                measurement.probing_time +=
                    time.max(Duration::from_nanos(MIN_PAIR_NANOSECONDS * tested_count));
                if measurement.probing_time >= period {
                    let measurement = std::mem::take(&mut measurement);
                    if measurement.is_suspect(read_thread_cpu_time().saturating_sub(start_time)) {
                        self.check_time(&measurement, unmatched_count, max_time)?;
                    }
                    unmatched_count = self.prober.count_unmatched_build_rows();
                    (start_time, period) = (read_thread_cpu_time(), PERIOD_GROWTH * period);
                }
            }
            Ok(Flow::Continue(()))
        }));
        self.prober.finish(sink)
    }

    fn find_key_ids(&mut self, rows: &Batch) -> Result<Vec<u32>> {
        let keys = self.hash_join.evaluate_keys(self.side, rows)?;
        Ok(self.table.find_key_ids(&keys, &self.hash_join.join.keys))
    }

    /// Returns the rows and the pairs of the shortest prefix of `key_ids` that has `min_pair_count`
    /// pairs, or of all of them.
    fn measure_prefix(&self, key_ids: &[u32], min_pair_count: u64) -> (usize, u64) {
        let mut pair_count = self.table.count_repeated_matches(key_ids);
        if pair_count < min_pair_count {
            return (key_ids.len(), pair_count);
        }
        pair_count = 0;
        let is_short = |id: &&[u32]| {
            pair_count += self.table.count_repeated_matches(id);
            pair_count < min_pair_count
        };
        (key_ids.chunks(1).take_while(is_short).count() + 1, pair_count)
    }

    /// Also returns the number of tested pairs.
    fn probe_slice(
        &mut self,
        rows: &Batch,
        key_ids: &[u32],
        sink: &mut Sink<'_>,
    ) -> Result<(Flow, u64)> {
        let flow =
            self.prober.probe_chunk(&self.table, self.ranges.as_mut(), rows, key_ids, sink)?;
        Ok((flow, std::mem::take(&mut self.prober.tested_pair_count)))
    }

    /// Before `measurement`, `unmatched_count` build rows had no match.
    fn check_time(
        &mut self,
        measurement: &Measurement,
        unmatched_count: usize,
        max_time: Duration,
    ) -> Result<()> {
        let HashJoin { join, context, .. } = self.hash_join;
        let max_period_count = max_time.div_duration_f64(measurement.probing_time);
        // A left build row that needs only one match is not tested after it.
        let matched_count = unmatched_count - self.prober.count_unmatched_build_rows();
        let exhausts_build_rows = self.side == Side::Right
            && !join.kind.outputs_right_columns()
            && matched_count as f64 * max_period_count >= unmatched_count as f64;
        let max_pair_count = max_period_count * measurement.tested_pair_count as f64;
        if exhausts_build_rows {
            return Ok(());
        }
        // The input may have other rows on a second read, so their matches must leave no trace.
        let copy = self.prober.fork();
        let prober = std::mem::replace(&mut self.prober, copy);
        let has_more_pairs = self.has_more_pairs(max_pair_count)?;
        self.prober = prober;
        self.ranges.iter_mut().for_each(RangeIndex::restore_skipped_rows);
        if !has_more_pairs {
            return Ok(());
        }
        let message = format!(
            "{join} has over {max_pair_count:.0} pairs of rows on node {}, which take over {max_time:.1?}",
            context.rank_name
        );
        Err(Error::new(SqlState::TOO_MANY_PAIRS, message))
    }

    /// Whether all probe rows together test more than `max_pair_count` pairs.
    fn has_more_pairs(&mut self, max_pair_count: f64) -> Result<bool> {
        let Self { input, filters, hash_join: HashJoin { join, context, .. }, .. } = *self;
        let skips_pairs = self.ranges.is_some() || !join.kind.outputs_right_columns();
        let stride = (max_pair_count / SAMPLE_COUNT) as u64 + 1;
        let (mut tested_count, mut unsampled_count) = (0.0, 0);
        let context = LocalContext { profiler: None, progress_listener: None, ..context.clone() };
        let flow = input.stream(&context, filters, &mut |chunk| {
            let (key_ids, mut end) = (self.find_key_ids(&chunk)?, 0);
            while end < chunk.row_count && tested_count <= max_pair_count {
                let (length, pair_count) =
                    self.measure_prefix(&key_ids[end..], stride - unsampled_count);
                (end, unsampled_count) = (end + length, unsampled_count + pair_count);
                if unsampled_count >= stride {
                    let share = match skips_pairs {
                        true => self.sample_row(&chunk.slice(end - 1..end), key_ids[end - 1])?,
                        false => 1.0,
                    };
                    tested_count += share * std::mem::take(&mut unsampled_count) as f64;
                }
            }
            Ok(if tested_count > max_pair_count { Flow::Break(()) } else { Flow::Continue(()) })
        })?;
        Ok(flow.is_break())
    }

    /// Returns the share of its pairs that `row` tests.
    fn sample_row(&mut self, row: &Batch, key_id: u32) -> Result<f64> {
        let (_, tested_count) =
            self.probe_slice(row, &[key_id], &mut |_| Ok(Flow::Continue(())))?;
        Ok(tested_count as f64 / self.table.count_repeated_matches(&[key_id]) as f64)
    }
}
