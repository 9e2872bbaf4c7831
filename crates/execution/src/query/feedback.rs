//! Keeps what a query measured for the later queries of its shape on this coordinator.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use cutwise_algebra::ScanSize;
use cutwise_job::PlanFeedback;
use cutwise_planner::{MatchFactors, ObservedSize};
use lru::LruCache;
use parking_lot::Mutex;

const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Measurements describe another query only if its inputs differ in size by less than this factor.
const MAX_SIZE_RATIO: f64 = 2.0;

/// What the planner knows about a query beyond the statistics.
#[derive(Clone, Default)]
pub(super) struct KnownSizes {
    /// The rows of each table, and then of each filtered scan, by the statistics alone.
    pub assumed_row_counts: Vec<f64>,
    /// One for each filtered scan, or none before a sizing pass.
    pub scan_sizes: Vec<Option<ScanSize>>,
    /// By `Exchange::fingerprint`.
    pub exchange_sizes: BTreeMap<u32, ObservedSize>,
    pub match_factors: MatchFactors,
    pub failed_prefix_count: u32,
    pub is_conservative: bool,
    /// Whether the wrong size of a scan explains one failed attempt.
    pub has_corrected_scans: bool,
    pub source: SizeSource,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum SizeSource {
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
        self.exchange_sizes.extend(feedback.observed_sizes.iter().map(|(&fingerprint, size)| {
            let size = ObservedSize {
                row_count: size.row_count,
                byte_count: size.byte_count,
                merged_byte_count: size.max_link_bytes,
                is_complete: size.is_complete,
            };
            (fingerprint, size)
        }));
        self.failed_prefix_count += feedback.failed_prefix_count;
        // An oversize exchange that no scan explains is due to a join.
        let explained_count = usize::from(self.has_corrected_scans);
        self.is_conservative |=
            !feedback.allows_optimistic_plan || feedback.replan_count > explained_count;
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
    pub(super) fn find_sizes(&self, shape: u32, assumed_row_counts: &[f64]) -> Option<KnownSizes> {
        let sizes = self.0.lock().get(&shape).cloned()?;
        if are_similar(sizes.assumed_row_counts.iter().copied(), assumed_row_counts.iter().copied())
        {
            return Some(sizes);
        }
        let source = SizeSource::RefutedStatistics;
        (!sizes.confirms_assumptions())
            .then(|| KnownSizes { source, ..KnownSizes::new(assumed_row_counts.to_vec()) })
    }

    pub(super) fn record_sizes(&self, shape: u32, sizes: KnownSizes) {
        if sizes.source == SizeSource::ThisQuery {
            self.0.lock().put(
                shape,
                KnownSizes {
                    source: SizeSource::EarlierQuery,
                    has_corrected_scans: false,
                    ..sizes
                },
            );
        }
    }
}
