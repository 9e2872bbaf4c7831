//! Stops a join that would enumerate more pairs than [`LocalContext::max_pair_count`].
//!
//! The first probe rows may not be typical, so extrapolating them only raises a suspicion. The join
//! then counts its pairs exactly, in time linear in its input.

use cutwise_algebra::Join;
use cutwise_types::{Batch, Error, Result, SqlState};

use crate::LocalContext;
use crate::stream::{Flow, Producer};

/// A join is not suspected until it has this many pairs for each probe row, so that counting them
/// costs little beside enumerating them.
const MIN_SUSPECTED_FANOUT: u64 = 8;

pub(super) struct PairLimit<'a> {
    join: &'a Join,
    context: &'a LocalContext,
    /// `None` once the join is known to be within the limit.
    max_pair_count: Option<u64>,
    expected_row_count: u64,
    row_count: u64,
    pair_count: u64,
}

impl<'a> PairLimit<'a> {
    pub fn new(join: &'a Join, expected_row_count: u64, context: &'a LocalContext) -> Self {
        // The other kinds stop at the first match of a row.
        let max_pair_count = context.max_pair_count.filter(|_| join.kind.outputs_right_columns());
        Self { join, context, max_pair_count, expected_row_count, row_count: 0, pair_count: 0 }
    }

    /// Adds `row_count` probe rows, and returns whether to call [`Self::check_all_pairs`].
    pub fn record_rows(&mut self, row_count: usize, count_pairs: impl FnOnce() -> u64) -> bool {
        let Some(max_pair_count) = self.max_pair_count else { return false };
        self.row_count += row_count as u64;
        self.pair_count += count_pairs();
        let fanout = self.pair_count / self.row_count.max(1);
        // The expected count is far too low if the probe input is itself a large join.
        let row_count = self.expected_row_count.max(64 * self.row_count);
        fanout >= MIN_SUSPECTED_FANOUT && fanout.saturating_mul(row_count) > max_pair_count
    }

    pub fn check_all_pairs(
        &mut self,
        produce_probe_rows: impl Producer,
        mut count_pairs: impl FnMut(&Batch) -> Result<u64>,
    ) -> Result<()> {
        let (Some(max_pair_count), mut pair_count) = (self.max_pair_count.take(), 0) else {
            return Ok(());
        };
        let flow = produce_probe_rows(&mut |chunk| {
            pair_count += count_pairs(&chunk)?;
            Ok(if pair_count > max_pair_count { Flow::Break(()) } else { Flow::Continue(()) })
        })?;
        if flow.is_continue() {
            return Ok(());
        }
        let message = format!(
            "{} has over {max_pair_count} pairs of rows on node {}",
            self.join, self.context.rank_name
        );
        Err(Error::new(SqlState::TOO_MANY_PAIRS, message))
    }
}
