//! Estimates how the rows of a key are spread over the nodes.

use cutwise_algebra::{HolderStatistics, KeySource, MAX_LISTED_HOLDERS, MAX_PRIVATE_HOLDER_COUNT};
use cutwise_expression::{ColumnId, Expr};
use itertools::Itertools;

use crate::alternative::PlanAlternative;
use crate::estimation::Estimator;
use crate::estimation::profile::{ColumnProfile, Origin, Profile};

/// The bytes that building an index sends for each key, and in addition for each shared key.
const INDEX_BYTES: (f64, f64) = (1.0, 10.0);
/// The same for keys that are clustered by node, which are sent as ranges and small differences.
const CLUSTERED_INDEX_BYTES: (f64, f64) = (1.0 / 32.0, 2.0);

impl Estimator<'_> {
    /// Whether the statistics of a stored key column show that few rows of `input` can merge. The
    /// estimated group count is no evidence for that, because correlated keys inflate it.
    pub fn has_local_merge_key(&self, input: &PlanAlternative) -> bool {
        let is_local = |key: &Expr| {
            let source = input.profile.find_key_source(std::iter::once(key));
            source.is_some_and(|source| {
                source.keys[0].as_column().is_some()
                    && self.statistics.get_table(source.table).is_some()
                    && self.count_stored_keys(&source).1 <= MAX_PRIVATE_HOLDER_COUNT
            })
        };
        input.nodes.len() > 1 && input.list_merge_keys().iter().any(is_local)
    }

    /// Corrects the `profile` of a scan by its holder indexes, which count shared keys exactly. Sketches of
    /// distinct counts cannot show under a seventh of them.
    pub fn apply_holder_counts(&self, profile: &mut Profile) {
        for ColumnProfile { estimate, origin, field, .. } in &mut profile.columns {
            let Origin::Stored { table, key, .. } = origin else { continue };
            let may_be_key = !field.data_type.is_datetime()
                && f64::from(estimate.holder_count) <= MAX_PRIVATE_HOLDER_COUNT;
            let source =
                may_be_key.then(|| KeySource { table: *table, keys: vec![Expr::clone(key)] });
            let holders = source.and_then(|source| self.statistics.get_holders(&source, &source));
            if let Some(holders) =
                holders.filter(|holders| holders.transfer_count < holders.key_count)
            {
                // A key with two holders counts twice.
                let shared_share = holders.transfer_count as f32 / holders.key_count as f32 / 2.0;
                estimate.holder_count = estimate.holder_count.max(1.0 + shared_share);
            }
            if may_be_key {
                // Stray rows would make most keys shared. So these have moved, on average halfway through their history.
                let moved_share = (estimate.holder_count - 1.0) / 2.0;
                estimate.remote_share = estimate.remote_share.map(|share| share.max(moved_share));
            }
        }
    }

    /// Guesses the statistics of an index that is not built yet, and the bytes to build it.
    pub fn guess_holders(
        &self,
        sender: &PlanAlternative,
        receiver: &PlanAlternative,
        source: &KeySource,
        target: &KeySource,
        eccentricity: f64,
    ) -> (HolderStatistics, f64) {
        let (key_count, source_holder_count) = self.count_stored_keys(source);
        let (target_key_count, target_holder_count) = self.count_stored_keys(target);
        let (sender_count, receiver_count) =
            (sender.nodes.len() as f64, receiver.nodes.len() as f64);
        let overlap = sender.nodes.intersection(&receiver.nodes).len() as f64
            / sender_count.max(receiver_count);
        let is_scattered = self.is_scattered(source) || self.is_scattered(target);
        let overlap = if is_scattered && source != target {
            overlap * target_holder_count / receiver_count
        } else {
            overlap
        };
        let holder_count = source_holder_count.max(target_holder_count);
        let transfer_count = key_count * (target_holder_count - overlap).max(0.0);
        let is_local = overlap > 0.5 && !is_scattered;
        let peer_count =
            if is_local { receiver_count.min(4.0 * holder_count) } else { receiver_count };
        let mut holders =
            HolderStatistics { key_count: key_count as u64, ..HolderStatistics::default() };
        let is_clustered = self.is_clustered(source) && self.is_clustered(target);
        let index_bytes = if is_clustered { CLUSTERED_INDEX_BYTES } else { INDEX_BYTES };
        let mut build_bytes = (key_count + target_key_count) * index_bytes.0;
        if holder_count > MAX_LISTED_HOLDERS as f64 {
            holders.widespread_key_count = holders.key_count;
        } else {
            holders.transfer_count = transfer_count as u64;
            holders.pair_count = (sender_count * peer_count).min(transfer_count) as u64;
            holders.max_hop_count =
                if is_local { eccentricity.min(2.0) } else { eccentricity } as u32;
            build_bytes += transfer_count * index_bytes.1;
        }
        if is_scattered {
            build_bytes = build_bytes.max((key_count + target_key_count) * INDEX_BYTES.1 / 2.0);
        }
        (holders, build_bytes)
    }

    /// Returns the rows and the distinct keys of the largest fragment of `source`.
    pub fn count_largest_keys(&self, source: &KeySource) -> (f64, f64) {
        let Some(table) = self.statistics.get_table(source.table) else { return (0.0, 0.0) };
        let row_count = table.fragment_row_counts.first().map_or(0, |largest| largest.1) as f64;
        (row_count, row_count * self.count_stored_keys(source).0 / table.row_count.max(1) as f64)
    }

    fn is_clustered(&self, source: &KeySource) -> bool {
        let column = source.keys.iter().exactly_one().ok().and_then(Expr::as_column);
        self.statistics.get_table(source.table).zip(column).is_some_and(|(table, id)| {
            table.columns.get(id.0 as usize).is_some_and(|column| column.is_clustered)
        })
    }

    fn is_scattered(&self, source: &KeySource) -> bool {
        let Some(table) = self.statistics.get_table(source.table) else { return false };
        let is_column_scattered = |id: ColumnId| {
            table.columns.get(id.0 as usize).is_some_and(|column| table.is_scattered(column))
        };
        source.keys.iter().flat_map(Expr::get_columns).all(is_column_scattered)
    }

    /// Returns the sum over the fragments of their distinct keys, and the mean holders of a key.
    pub fn count_stored_keys(&self, source: &KeySource) -> (f64, f64) {
        let Some(table) = self.statistics.get_table(source.table) else {
            return (1.0, 1.0);
        };
        let row_count = table.row_count.max(1) as f64;
        let fragment_count = table.fragment_row_counts.len().max(1) as f64;
        let (mut key_count, mut distinct_count) = (fragment_count, 1.0);
        // The columns of a composite key may be correlated, so it counts as local only if one does.
        let mut min_holder_count = MAX_LISTED_HOLDERS as f64 / 2.0;
        for id in source.keys.iter().flat_map(Expr::get_columns) {
            if let Some(column) = table.columns.get(id.0 as usize) {
                key_count *= (column.fragment_distinct_sum as f64 / fragment_count).max(1.0);
                distinct_count *= column.distinct_count.max(1) as f64;
                min_holder_count = min_holder_count
                    .min(column.fragment_distinct_sum as f64 / column.distinct_count.max(1) as f64);
            }
        }
        let key_count = key_count.min(row_count);
        (key_count, (key_count / distinct_count).max(min_holder_count).max(1.0))
    }
}
