//! The scenarios of the benchmark, and their schedules.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::selection::{QuerySelector, SelectedQuery};
use super::writers::WriteRate;

const STEADY_QUERIES_PER_MINUTE: f64 = 30.0;
const PEAK_QUERIES_PER_MINUTE: f64 = 300.0;
const BURST_QUERY_COUNT: usize = 30;
/// 1,000 rows a second over the whole grid, in statements of 30 rows.
const STEADY_STATEMENTS_PER_SECOND: f64 = 1000.0 / 30.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// One query of each shape, one at a time, without writes. On a new cluster this includes the
    /// first joins on columns that have no index.
    Shapes,
    /// Every query once, one at a time, without writes.
    Sequential,
    /// `EXPLAIN ANALYZE` of one query of each shape, and then that query, to check its answer.
    Rounds,
    /// 30 queries a minute, and 1,000 written rows a second over the grid.
    Steady,
    /// 30 queries at once, with the writes of `Steady`.
    Burst,
    /// 300 queries a minute, and one statement a node a second, or more in busy districts.
    Peak,
    /// `Peak`, with the `refusal_ok` queries spread over the run.
    Refusal,
}

/// What the user may change in every scenario.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The length of an open-loop schedule, unless `query_count` is set.
    pub duration: Duration,
    pub query_count: Option<usize>,
    pub queries_per_minute: Option<f64>,
    /// The statements of a typical node.
    pub writes_per_second: Option<f64>,
    /// Measured from a statement's scheduled instant.
    pub timeout: Duration,
    /// The queries at the start of the file that an earlier run has already submitted.
    pub skipped_query_count: usize,
    /// The statements of a typical node that an earlier run has already submitted.
    pub skipped_write_count: usize,
    /// The ids, classes and shapes to run. Empty means all.
    pub query_names: Vec<String>,
    /// The nodes that receive writes. Empty means all.
    pub write_nodes: Vec<String>,
    pub seed: u64,
}

pub(super) struct RunPlan {
    pub queries: Vec<SelectedQuery>,
    pub write_rate: WriteRate,
    /// Writes continue for this long even if the queries finish sooner.
    pub min_duration: Duration,
}

impl Scenario {
    pub const ALL: [Self; 7] = [
        Self::Shapes,
        Self::Sequential,
        Self::Rounds,
        Self::Steady,
        Self::Burst,
        Self::Peak,
        Self::Refusal,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Shapes => "shapes",
            Self::Sequential => "sequential",
            Self::Rounds => "rounds",
            Self::Steady => "steady",
            Self::Burst => "burst",
            Self::Peak => "peak",
            Self::Refusal => "refusal",
        }
    }

    pub(super) fn plan_run(
        self,
        settings: &Settings,
        selector: &mut QuerySelector,
        node_count: usize,
    ) -> RunPlan {
        let is_peak = matches!(self, Self::Peak | Self::Refusal);
        let default_write_rate = match self {
            Self::Shapes | Self::Sequential | Self::Rounds => 0.0,
            Self::Steady | Self::Burst => STEADY_STATEMENTS_PER_SECOND / node_count as f64,
            Self::Peak | Self::Refusal => 1.0,
        };
        let per_second = settings.writes_per_second.unwrap_or(default_write_rate);
        let (queries, min_duration) = match self {
            Self::Shapes | Self::Rounds | Self::Sequential => {
                let queries = match settings.query_count {
                    Some(count) => selector.take_next(count),
                    None if self == Self::Sequential => selector.take_all(),
                    None => selector.take_each_shape(),
                };
                (queries, Duration::ZERO)
            }
            Self::Burst => {
                let mut queries =
                    selector.take_next(settings.query_count.unwrap_or(BURST_QUERY_COUNT));
                queries.iter_mut().for_each(|query| query.offset = Some(Duration::ZERO));
                (queries, Duration::ZERO)
            }
            Self::Steady | Self::Peak | Self::Refusal => self.schedule_arrivals(settings, selector),
        };
        RunPlan { queries, write_rate: WriteRate { per_second, is_peak }, min_duration }
    }

    /// Draws the arrival times of a Poisson process with a fixed number of arrivals.
    fn schedule_arrivals(
        self,
        settings: &Settings,
        selector: &mut QuerySelector,
    ) -> (Vec<SelectedQuery>, Duration) {
        let default_rate =
            if self == Self::Steady { STEADY_QUERIES_PER_MINUTE } else { PEAK_QUERIES_PER_MINUTE };
        let per_second = settings.queries_per_minute.unwrap_or(default_rate) / 60.0;
        let (count, duration) = match settings.query_count {
            Some(count) if per_second > 0.0 => {
                (count, Duration::from_secs_f64(count as f64 / per_second))
            }
            _ => {
                ((settings.duration.as_secs_f64() * per_second).ceil() as usize, settings.duration)
            }
        };
        let mut rng = ChaCha8Rng::seed_from_u64(settings.seed);
        let mut offsets: Vec<_> = (0..count).map(|_| duration.mul_f64(rng.random())).collect();
        offsets.sort_unstable();
        let mut queries = selector.take_next(count);
        offsets.truncate(queries.len());
        if self == Self::Refusal {
            let refusable = selector.take_refusable();
            let gap_count = refusable.len() as u32 + 1;
            offsets.extend((1..gap_count).map(|index| duration * index / gap_count));
            queries.extend(refusable);
        }
        queries.iter_mut().zip(offsets).for_each(|(query, offset)| query.offset = Some(offset));
        (queries, duration)
    }
}

impl FromStr for Scenario {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let scenario =
            Self::ALL.into_iter().find(|scenario| scenario.get_name().eq_ignore_ascii_case(name));
        scenario.with_context(|| {
            format!(
                "unknown scenario {name:?}: expected one of {}",
                Self::ALL.map(Self::get_name).join(", ")
            )
        })
    }
}
