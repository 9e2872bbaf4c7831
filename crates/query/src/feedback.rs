//! Keeps what a query measured for the later queries of its shape on this coordinator.

use std::num::NonZeroUsize;

use cutwise_algebra::ScanSize;
use cutwise_execution::ObservedSizes;
use cutwise_planner::{FilteredScan, MatchFactors, PlannedQuery};
use lru::LruCache;
use parking_lot::Mutex;

use crate::plan_feedback::PlanFeedback;

const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Sizes that differ by less than this factor are taken to need the same plan.
const MAX_SIZE_RATIO: f64 = 2.0;

/// What the planner knows about a query beyond the statistics.
#[derive(Clone, Default)]
pub(crate) struct KnownSizes {
    /// The rows of each table, and then of each filtered scan, by the statistics alone.
    pub assumed_row_counts: Vec<f64>,
    /// One for each filtered scan, or none before a sizing pass.
    pub scan_sizes: Vec<Option<ScanSize>>,
    pub corrections: Corrections,
    pub failed_prefix_count: u32,
    /// Whether an earlier query measured some of the exchanges.
    pub has_inherited_exchanges: bool,
    pub source: SizeSource,
}

/// What the exchanges of earlier attempts have shown.
#[derive(Clone, Default)]
pub(crate) struct Corrections {
    pub exchange_sizes: ObservedSizes,
    pub match_factors: MatchFactors,
    pub is_conservative: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum SizeSource {
    #[default]
    Statistics,
    /// The statistics, which were wrong for a query of the same shape with other input sizes.
    RefutedStatistics,
    /// A query of the same shape, whose literals or rows may have differed.
    EarlierQuery,
    ThisQuery,
}

fn are_similar(left: impl IntoIterator<Item = f64>, right: impl IntoIterator<Item = f64>) -> bool {
    let (left, right) = (Vec::from_iter(left), Vec::from_iter(right));
    left.len() == right.len()
        && left
            .iter()
            .zip(right)
            .all(|(left, right)| left.max(right) <= MAX_SIZE_RATIO * (left.min(right) + 1.0))
}

impl KnownSizes {
    pub fn new(assumed_row_counts: Vec<f64>) -> Self {
        Self { assumed_row_counts, ..Self::default() }
    }

    /// Drops the measurements of an earlier query unless `scan_sizes` confirm them.
    pub fn set_scan_sizes(&mut self, scan_sizes: Vec<Option<ScanSize>>) {
        let [old_counts, new_counts] = [&self.scan_sizes, &scan_sizes]
            .map(|sizes| sizes.iter().flatten().map(|size| size.row_count));
        if self.source == SizeSource::EarlierQuery && !are_similar(old_counts, new_counts) {
            *self = Self::new(std::mem::take(&mut self.assumed_row_counts));
        }
        (self.scan_sizes, self.source) = (scan_sizes, SizeSource::ThisQuery);
    }

    /// Adds what an aborted attempt of `planned` measured.
    pub fn add_exchange_sizes(
        &mut self,
        sizes: ObservedSizes,
        planned: &PlannedQuery,
        scans: &[FilteredScan],
    ) {
        let scans = self.list_measured_scans(scans);
        let error = self.corrections.match_factors.correct_joins(
            &planned.exchange_estimates,
            &sizes,
            &scans,
        );
        self.corrections.is_conservative |= error > MAX_SIZE_RATIO;
        self.corrections.exchange_sizes.extend(sizes);
    }

    pub fn list_measured_scans(&self, scans: &[FilteredScan]) -> Vec<(FilteredScan, ScanSize)> {
        let pairs = scans.iter().zip(&self.scan_sizes);
        pairs.filter_map(|(scan, size)| Some((scan.clone(), size.clone()?))).collect()
    }

    /// Whether no measured scan is far from its estimate.
    pub fn confirms_assumptions(&self) -> bool {
        self.assumed_row_counts.iter().rev().zip(self.scan_sizes.iter().rev()).all(
            |(&row_count, size)| {
                size.as_ref().is_none_or(|size| are_similar([row_count], [size.row_count]))
            },
        )
    }

    /// Adds what the failed attempts of this query found.
    pub fn add_feedback(mut self, feedback: &PlanFeedback) -> Self {
        self.failed_prefix_count += feedback.failed_prefix_count;
        self.corrections.is_conservative |=
            !feedback.allows_optimistic_plan || feedback.replan_count > 1;
        self
    }
}

pub(crate) struct ShapeFeedback(Mutex<LruCache<u32, KnownSizes>>);

impl Default for ShapeFeedback {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SHAPE_CAPACITY)))
    }
}

impl ShapeFeedback {
    /// Returns what the last query of `shape` measured, if the statistics gave it similar inputs.
    pub(crate) fn find_sizes(&self, shape: u32, assumed_row_counts: &[f64]) -> Option<KnownSizes> {
        let sizes = self.0.lock().get(&shape).cloned()?;
        if are_similar(sizes.assumed_row_counts.iter().copied(), assumed_row_counts.iter().copied())
        {
            return Some(sizes);
        }
        let source = SizeSource::RefutedStatistics;
        (!sizes.confirms_assumptions())
            .then(|| KnownSizes { source, ..KnownSizes::new(assumed_row_counts.to_vec()) })
    }

    pub(crate) fn record_sizes(&self, shape: u32, sizes: KnownSizes) {
        if sizes.source == SizeSource::ThisQuery {
            self.0.lock().put(
                shape,
                KnownSizes {
                    source: SizeSource::EarlierQuery,
                    has_inherited_exchanges: !sizes.corrections.exchange_sizes.is_empty(),
                    ..sizes
                },
            );
        }
    }
}
