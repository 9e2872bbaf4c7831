//! Traces the wrong size of an exchange to its source: a filter, an earlier exchange, or a join.
//!
//! The size of the exchange alone would not do: the next plan would send the same rows by another
//! exchange, with the same wrong estimate.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Plan, RangeCondition, ScanSize};
use cutwise_expression::Expr;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::profile::Profile;
use crate::{FilteredScan, ObservedSize, PlannedQuery};

/// By column signature, how many times more rows than estimated a join on that column matches.
#[derive(Clone, Debug, Default)]
pub struct MatchFactors(BTreeMap<u64, f32>);

/// The estimate for the input of one exchange.
#[derive(Clone, Debug)]
pub struct ExchangeEstimate {
    fingerprint: u32,
    row_count: f64,
    sender_count: usize,
    sources: Sources,
}

/// What an estimate depends on.
#[derive(Clone, Debug, Default)]
struct Sources {
    /// The estimated rows of each filtered scan below, by the scan's hash.
    scan_row_counts: BTreeMap<u64, f64>,
    /// The indexes of all exchanges below.
    exchanges: BTreeSet<usize>,
    /// The signatures of the key and range columns of the joins above those exchanges.
    key_signatures: BTreeSet<u64>,
}

impl ExchangeEstimate {
    /// Returns the measured over the estimated rows.
    fn find_growth(&self, sizes: &BTreeMap<u32, ObservedSize>) -> Option<f64> {
        let size = sizes.get(&self.fingerprint)?;
        Some(size.correct_estimate(self.row_count, self.sender_count) / self.row_count)
    }

    /// Returns the measured over the estimated rows of each scan below.
    fn iterate_scan_errors(&self, scans: &[(FilteredScan, ScanSize)]) -> impl Iterator<Item = f64> {
        scans.iter().filter_map(|(measured, size)| {
            let estimate = *self.sources.scan_row_counts.get(&compute_hash(&measured.scan))?;
            Some(size.correct_estimate(estimate) / estimate)
        })
    }
}

/// Returns by what factor each measured exchange is larger than its inputs explain.
fn trace_errors(
    estimates: &[ExchangeEstimate],
    sizes: &BTreeMap<u32, ObservedSize>,
    scans: &[(FilteredScan, ScanSize)],
) -> Vec<Option<f64>> {
    let mut errors: Vec<Option<f64>> = Vec::new();
    for estimate in estimates {
        // A smaller input explains nothing, because an aggregate may keep all its groups.
        let explained: f64 = (estimate.iterate_scan_errors(scans).map(|error| error.max(1.0)))
            .chain(estimate.sources.exchanges.iter().filter_map(|&index| errors[index]))
            .product();
        errors.push(estimate.find_growth(sizes).map(|growth| (growth / explained).max(1.0)));
    }
    errors
}

impl PlannedQuery {
    /// Predicts the time on the measured `sizes`, if any other exchange grows in proportion to each
    /// of its inputs, and the CPU time shrinks with the most overestimated scan.
    pub fn predict_seconds(
        &self,
        sizes: &BTreeMap<u32, ObservedSize>,
        scans: &[(FilteredScan, ScanSize)],
    ) -> f64 {
        let errors = trace_errors(&self.exchange_estimates, sizes, scans);
        let mut busy_seconds = BTreeMap::new();
        self.plan.root.visit_operators(&mut |operator| {
            if let Plan::Exchange(exchange) = operator {
                let ratio =
                    exchange.limit.expected_bytes as f64 / exchange.limit.tolerated_bytes as f64;
                busy_seconds.insert(exchange.limit.fingerprint, ratio * self.tolerated_seconds);
            }
        });
        let delays = self.exchange_estimates.iter().map(|estimate| {
            let input_errors = estimate.sources.exchanges.iter().filter_map(|&index| errors[index]);
            let growth = (estimate.find_growth(sizes)).unwrap_or_else(|| {
                estimate.iterate_scan_errors(scans).chain(input_errors).product()
            });
            busy_seconds.get(&estimate.fingerprint).unwrap_or(&0.0) * (growth - 1.0)
        });
        let scan_errors =
            self.exchange_estimates.iter().flat_map(|estimate| estimate.iterate_scan_errors(scans));
        let saved_share = 1.0 - scan_errors.fold(1.0, f64::min);
        self.prediction.seconds + delays.sum::<f64>()
            - saved_share * self.prediction.compute_seconds
    }
}

impl MatchFactors {
    /// Corrects the joins of each stage by the error of its exchange that its inputs do not explain.
    /// Returns the greatest such error.
    pub fn correct_joins(
        &mut self,
        estimates: &[ExchangeEstimate],
        sizes: &BTreeMap<u32, ObservedSize>,
        scans: &[(FilteredScan, ScanSize)],
    ) -> f64 {
        let errors = trace_errors(estimates, sizes, scans);
        for (ExchangeEstimate { sources, .. }, error) in estimates.iter().zip(&errors) {
            let unmeasured = sources.exchanges.iter().filter(|&&index| errors[index].is_none());
            let suspects = unmeasured.map(|&index| &estimates[index].sources).chain([sources]);
            for signature in BTreeSet::from_iter(suspects.flat_map(|stage| &stage.key_signatures)) {
                *self.0.entry(*signature).or_insert(1.0) *= error.unwrap_or(1.0) as f32;
            }
        }
        errors.into_iter().flatten().fold(1.0, f64::max)
    }

    pub(crate) fn apply_to_scan(&self, profile: &mut Profile) {
        for column in &mut profile.columns {
            column.estimate.match_factor = self.0.get(&column.signature).copied().unwrap_or(1.0);
        }
    }
}

/// Lists the exchanges of `root`, each after those below it. Its shared values must not be bound.
pub(crate) fn list_exchange_estimates(root: &PlanAlternative) -> Vec<ExchangeEstimate> {
    let mut collector = Collector::default();
    collector.collect_sources(root);
    collector.estimates
}

#[derive(Default)]
struct Collector {
    estimates: Vec<ExchangeEstimate>,
    /// The result for each visited alternative, which may have many readers.
    sources: BTreeMap<*const PlanAlternative, Sources>,
}

impl Collector {
    fn collect_sources(&mut self, alternative: &PlanAlternative) -> Sources {
        if let Some(sources) = self.sources.get(&std::ptr::from_ref(alternative)) {
            return sources.clone();
        }
        let mut sources = Sources::default();
        for input in &alternative.inputs {
            let other = self.collect_sources(input);
            sources.scan_row_counts.extend(other.scan_row_counts);
            sources.exchanges.extend(other.exchanges);
            sources.key_signatures.extend(other.key_signatures);
        }
        match (&alternative.operator, &alternative.inputs[..]) {
            (Plan::Filter { .. }, [input]) => {
                if let Plan::Scan(scan) = &input.operator {
                    sources
                        .scan_row_counts
                        .insert(compute_hash(scan), alternative.profile.row_count);
                }
            }
            (Plan::Join(join), [left, right]) => {
                let is_right = |id| right.profile.find_column(id).is_some();
                let ranges = (join.residual.iter())
                    .flat_map(|residual| RangeCondition::list_conditions(residual, &is_right))
                    .flat_map(|condition| [condition.value, condition.bound]);
                let keys = join.keys.iter().flat_map(|key| [&key.left, &key.right]);
                let ids = keys.chain(ranges).flat_map(Expr::get_columns);
                let columns = ids.filter_map(|id| {
                    left.profile.find_column(id).or_else(|| right.profile.find_column(id))
                });
                sources.key_signatures.extend(columns.map(|column| column.signature));
            }
            (Plan::Exchange(_), [input]) => {
                self.estimates.push(ExchangeEstimate {
                    fingerprint: input.get_fingerprint(),
                    row_count: input.profile.row_count,
                    sender_count: input.nodes.len(),
                    sources: sources.clone(),
                });
                sources.exchanges.insert(self.estimates.len() - 1);
                sources.key_signatures.clear();
            }
            _ => {}
        }
        self.sources.insert(alternative, sources.clone());
        sources
    }
}
