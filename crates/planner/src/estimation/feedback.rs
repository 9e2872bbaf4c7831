//! Corrects estimates by the sizes that earlier attempts measured.

use std::ops::RangeInclusive;
use std::rc::Rc;

use cutwise_algebra::{Combine, Plan};

use crate::ObservedSize;
use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::Estimator;
use crate::estimation::profile::Profile;
use crate::estimation::reduction::Reductions;

/// The bits of a fingerprint that identify the columns. The others identify the rows.
const SHAPE_MASK: u32 = 0xfff;

/// Returns the fingerprints of all projections and aggregates of the same rows.
fn list_related_fingerprints(lineage: u64, reductions: &Reductions) -> RangeInclusive<u32> {
    let hash = compute_hash((lineage, reductions.get_filtering_atoms())) as u32;
    hash & !SHAPE_MASK..=hash | SHAPE_MASK
}

impl PlanAlternative {
    pub fn get_fingerprint(&self) -> u32 {
        let columns = match self.combine {
            Combine::Merge { key_count, .. } => &self.profile.columns[..key_count],
            _ => &self.profile.columns,
        };
        let shape = (
            columns.iter().map(|column| column.signature).fold(0, u64::wrapping_add),
            self.nodes.len() > 1,
            std::mem::discriminant(&self.combine),
        );
        let fingerprints = list_related_fingerprints(self.lineage, &self.profile.reductions);
        fingerprints.start() | compute_hash(shape) as u32 & SHAPE_MASK
    }
}

impl Estimator<'_> {
    pub fn find_observed_size(&self, alternative: &PlanAlternative) -> Option<&ObservedSize> {
        let observed_sizes = Some(self.observed_sizes).filter(|sizes| !sizes.is_empty())?;
        observed_sizes.get(&alternative.get_fingerprint())
    }

    /// Returns the most rows that an earlier attempt found in a projection or an aggregate of the
    /// rows that `lineage` and `profile` describe.
    pub fn find_observed_row_count(&self, lineage: u64, profile: &Profile) -> f64 {
        let count_rows =
            |(_, size): (_, &ObservedSize)| size.correct_estimate(0.0, profile.node_count as usize);
        let fingerprints = list_related_fingerprints(lineage, &profile.reductions);
        self.observed_sizes.range(fingerprints).map(count_rows).fold(0.0, f64::max)
    }

    /// Replaces the estimates of `alternative` by what an earlier attempt measured.
    pub fn apply_feedback(&self, mut alternative: PlanAlternative) -> Rc<PlanAlternative> {
        if let Some(observed) = self.find_observed_size(&alternative) {
            let profile = &mut alternative.profile;
            let row_count = observed.row_count as f64;
            profile.correct_row_count(
                observed.correct_estimate(profile.row_count, alternative.nodes.len()),
            );
            if observed.empty_sender_count > 0
                && profile.is_at_source
                && alternative.nodes.len() > 1
            {
                let node_count =
                    alternative.nodes.len().saturating_sub(observed.empty_sender_count as usize);
                profile.source_node_count = node_count.max(1) as f64;
            }
            profile.known_row_count = match &alternative.combine {
                Combine::Merge { key_count, .. } => (profile.columns[..*key_count].iter())
                    .filter(|key| key.origin.is_stored_column())
                    .map(|key| key.estimate.distinct_count.min(row_count))
                    .fold(row_count / alternative.nodes.len() as f64, f64::max)
                    .max(observed.key_count as f64),
                _ => profile.known_row_count.min(profile.row_count).max(row_count),
            };
        } else if matches!(alternative.operator, Plan::Filter { .. } | Plan::Join(_))
            && alternative.profile.reductions.count_joined_atoms() <= 1
            && alternative.combine == Combine::Concatenate
            && !self.observed_sizes.is_empty()
        {
            // An aggregate of these rows has at most as many.
            let row_count = self.find_observed_row_count(alternative.lineage, &alternative.profile);
            if row_count > alternative.profile.row_count {
                alternative.profile.correct_row_count(row_count);
            }
        }
        Rc::new(alternative)
    }
}
