//! Corrects the joins below an exchange that proved too large.
//!
//! The size of the exchange alone would not do: the next plan would send the same rows by another
//! exchange, with the same wrong estimate.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::Plan;

use crate::candidate::Candidate;
use crate::estimation::profile::Profile;

/// By column signature, how many times more rows than estimated a join on that column matches.
#[derive(Clone, Debug, Default)]
pub struct MatchFactors(BTreeMap<u64, f32>);

/// The estimate for the input of one exchange.
#[derive(Clone, Debug)]
pub struct ExchangeEstimate {
    row_count: f64,
    /// The signatures of the key columns of the joins below it.
    key_signatures: BTreeSet<u64>,
}

impl MatchFactors {
    /// Any of the joins may be wrong, so each is corrected by the whole error.
    pub fn correct_estimate(&mut self, estimate: &ExchangeEstimate, row_count: u64) {
        for &signature in &estimate.key_signatures {
            *self.0.entry(signature).or_insert(1.0) *=
                (row_count as f64 / estimate.row_count).max(1.0) as f32;
        }
    }

    pub(crate) fn apply_to_scan(&self, profile: &mut Profile) {
        for column in &mut profile.columns {
            column.estimate.match_factor = self.0.get(&column.signature).copied().unwrap_or(1.0);
        }
    }
}

/// Returns the estimates of the exchanges of `root` by fingerprint. Its shared values must not be bound.
pub(crate) fn list_exchange_estimates(root: &Candidate) -> BTreeMap<u32, ExchangeEstimate> {
    let mut collector = Collector::default();
    collector.collect_key_signatures(root);
    collector.estimates
}

#[derive(Default)]
struct Collector {
    estimates: BTreeMap<u32, ExchangeEstimate>,
    /// The result for each visited candidate, which may have many readers.
    key_signatures: BTreeMap<*const Candidate, BTreeSet<u64>>,
}

impl Collector {
    fn collect_key_signatures(&mut self, candidate: &Candidate) -> BTreeSet<u64> {
        if let Some(signatures) = self.key_signatures.get(&std::ptr::from_ref(candidate)) {
            return signatures.clone();
        }
        let mut signatures: BTreeSet<_> =
            candidate.inputs.iter().flat_map(|input| self.collect_key_signatures(input)).collect();
        match (&candidate.operator, &candidate.inputs[..]) {
            (Plan::Join(join), [left, right]) => {
                for (key, input) in
                    join.keys.iter().flat_map(|key| [(&key.left, left), (&key.right, right)])
                {
                    let columns = key
                        .get_columns()
                        .into_iter()
                        .filter_map(|id| input.profile.find_column(id));
                    signatures.extend(columns.map(|column| column.signature));
                }
            }
            (Plan::Exchange(_), [input]) => {
                let estimate = ExchangeEstimate {
                    row_count: input.profile.row_count,
                    key_signatures: signatures.clone(),
                };
                self.estimates.insert(input.get_fingerprint(), estimate);
            }
            _ => {}
        }
        self.key_signatures.insert(candidate, signatures.clone());
        signatures
    }
}
