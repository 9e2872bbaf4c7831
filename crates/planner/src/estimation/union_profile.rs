//! Derives the [`Profile`] of `UNION ALL`.
//!
//! The inputs are taken for parts of one table, such as its years, which draw their values from one domain.

use std::collections::BTreeMap;

use cutwise_expression::Field;
use itertools::Itertools;

use crate::estimation::profile::{ColumnEstimate, ColumnProfile, Origin, Profile, UNIQUE_RATIO};

impl Profile {
    /// Describes the union of `inputs`, of which there is at least one, on `node_count` nodes.
    pub fn union(inputs: &[&Self], fields: &[Field], node_count: f64) -> Self {
        let sum = |get_value: fn(&Self) -> f64| inputs.iter().copied().map(get_value).sum::<f64>();
        let mut profile = Self::guess(&[], sum(|input| input.row_count));
        profile.known_row_count = sum(|input| input.known_row_count);
        profile.node_count = sum(|input| input.node_count).clamp(1.0, node_count);
        profile.source_node_count = sum(|input| input.source_node_count);
        profile.is_at_source = inputs.iter().all(|input| input.is_at_source);
        let mut node_shares = BTreeMap::<_, f64>::new();
        profile.largest_share = 1.0 / profile.node_count;
        for input in inputs {
            let weight = input.row_count / profile.row_count;
            profile.largest_share = profile.largest_share.max(weight * input.largest_share);
            for &(node, share) in input.node_shares.iter() {
                *node_shares.entry(node).or_default() += weight * share.min(input.largest_share);
            }
        }
        profile.largest_share = node_shares.values().copied().fold(profile.largest_share, f64::max);
        profile.node_shares =
            node_shares.into_iter().sorted_by(|left, right| right.1.total_cmp(&left.1)).collect();
        let unite = |(index, field)| unite_columns(inputs, index, field, profile.row_count);
        profile.columns = fields.iter().enumerate().map(unite).collect();
        profile.limit_distinct_counts();
        profile
    }
}

fn unite_columns(
    inputs: &[&Profile],
    index: usize,
    field: &Field,
    row_count: f64,
) -> ColumnProfile {
    let columns = inputs.iter().map(|input| &input.columns[index]).collect_vec();
    let largest = (inputs.iter())
        .max_by(|left, right| left.row_count.total_cmp(&right.row_count))
        .expect("a union has an input");
    let mut determinants = largest.columns[index].determinants;
    determinants.determined_scans = 0;
    for count in determinants.iterate_counts() {
        *count = count.scale(row_count / largest.row_count);
    }
    ColumnProfile {
        field: field.clone(),
        estimate: unite_estimates(&columns, row_count),
        origin: unite_origins(inputs, index),
        determinants,
        sketch: columns
            .iter()
            .map(|column| &column.sketch)
            .all_equal_value()
            .cloned()
            .unwrap_or_default(),
        signature: columns.iter().map(|column| column.signature).fold(0, u64::wrapping_add),
    }
}

/// Returns the origin of the first input's column `index`, if it holds in all inputs.
pub fn unite_origins(inputs: &[&Profile], index: usize) -> Origin {
    // Each input has its own scan, so a scan is identified by its first column.
    let normalize_origin = |input: &&Profile| {
        let mut origin = input.columns[index].origin.clone();
        if let Origin::Stored { scan_index, .. } = &mut origin {
            let is_earlier = |column: &&ColumnProfile| !matches!(column.origin, Origin::Stored { scan_index: other, .. } if other == *scan_index);
            *scan_index = input.columns.iter().take_while(is_earlier).count() as u32;
        }
        origin
    };
    let is_common = inputs.iter().map(normalize_origin).all_equal();
    if is_common { inputs[0].columns[index].origin.clone() } else { Origin::Unknown }
}

fn unite_estimates(columns: &[&ColumnProfile], row_count: f64) -> ColumnEstimate {
    let estimates = || columns.iter().map(|column| column.estimate);
    let mut united = estimates()
        .max_by(|left, right| left.distinct_count.total_cmp(&right.distinct_count))
        .expect("a union has an input");
    let ranges = || estimates().filter_map(|estimate| estimate.range);
    let hull = ranges().reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
    let extend_domain = |estimate: ColumnEstimate| {
        let widths = hull.zip(estimate.range).map(|(hull, own)| (hull.1 - hull.0, own.1 - own.0));
        estimate.domain_size * widths.map_or(1.0, |(hull, own)| (hull / own).max(1.0))
    };
    united.range = united.range.and(hull);
    united.domain_size = (estimates().map(extend_domain).fold(1.0, f64::max))
        .min(estimates().map(|estimate| estimate.domain_size).sum());
    // Parts of a table share no value of its key, whereas aggregates of tables share their groups.
    let is_stored_key = columns.iter().all(|column| {
        column.estimate.domain_size >= UNIQUE_RATIO * column.determinants.scanned_row_count
            && column.origin.is_stored_column()
    });
    let add_values = |total: f64, count: f64| {
        let common_count = if is_stored_key { 0.0 } else { total * count / united.domain_size };
        (total + count - common_count).min(united.domain_size).max(total.max(count))
    };
    let distinct_count = estimates().map(|estimate| estimate.distinct_count).fold(0.0, add_values);
    united.local_distinct_count *= distinct_count / united.distinct_count;
    united.distinct_count = distinct_count;
    united.is_nearly_unique &= united.distinct_count >= UNIQUE_RATIO * row_count;
    united
}
