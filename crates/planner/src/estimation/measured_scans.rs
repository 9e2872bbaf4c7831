//! Lists the scans that the sizing pass measures, and replaces their estimates by its results.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::{Plan, Scan, TableStatistics};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::TableId;

use crate::estimation::Estimator;
use crate::estimation::profile::Profile;
use crate::estimation::scan_profile::profile_scan;

#[derive(Clone, Debug)]
pub struct FilteredScan {
    pub scan: Scan,
    pub predicate: Expr,
    /// The columns whose distinct values are measured.
    pub keys: Vec<Field>,
    /// The estimate from the statistics alone.
    pub assumed_row_count: f64,
    /// False if the ranges and the NULL counts of the statistics decide the predicate.
    pub is_guessed: bool,
}

impl FilteredScan {
    /// Returns the keys of the rows that satisfy the predicate.
    pub fn build_plan(&self) -> Plan {
        let mut scan = self.scan.clone();
        let tested_columns = self.predicate.get_columns();
        scan.columns
            .retain(|(_, field)| tested_columns.contains(&field.id) || self.keys.contains(field));
        Plan::Scan(scan).filter(self.predicate.clone()).select_fields(self.keys.clone())
    }
}

/// Plans that differ only in their literals give corresponding lists.
pub fn list_filtered_scans(
    plan: &Plan,
    get_statistics: &dyn Fn(TableId) -> Option<Arc<TableStatistics>>,
) -> Vec<FilteredScan> {
    let (mut scans, mut key_ids) = (Vec::new(), BTreeSet::new());
    // An operator is visited before its inputs.
    plan.visit_operators(&mut |operator| {
        let keys = list_key_exprs(operator, &key_ids);
        key_ids.extend(keys.into_iter().flat_map(Expr::get_columns));
        if let Plan::Filter { input, predicate } = operator
            && let Plan::Scan(scan) = &**input
            && !scan.homes.is_empty()
        {
            let mut profile = profile_scan(scan, get_statistics(scan.table).as_ref(), 0);
            let is_guessed = !profile.decides_predicate(predicate);
            profile.apply_filter(predicate);
            let keys = (profile.columns.iter())
                .filter(|column| {
                    key_ids.contains(&column.field.id) && !column.estimate.is_nearly_unique
                })
                .map(|column| column.field.clone());
            scans.push(FilteredScan {
                scan: scan.clone(),
                predicate: predicate.clone(),
                keys: keys.collect(),
                assumed_row_count: profile.row_count,
                is_guessed,
            });
        }
    });
    scans
}

/// Lists the join and group keys of `operator`, and its definitions of `key_ids`.
fn list_key_exprs<'a>(operator: &'a Plan, key_ids: &BTreeSet<ColumnId>) -> Vec<&'a Expr> {
    match operator {
        Plan::Join(_) => operator.list_expressions(),
        Plan::Aggregate(aggregate) => aggregate.group_by.iter().map(|(_, key)| key).collect(),
        Plan::Window(window) => window.partition_by.iter().collect(),
        Plan::Project { columns, .. } => {
            columns.iter().filter(|(id, _)| key_ids.contains(id)).map(|(_, expr)| expr).collect()
        }
        _ => Vec::new(),
    }
}

impl Estimator<'_> {
    /// Corrects `profile`, the estimate for `predicate` over `unfiltered`, if `scan` was measured.
    pub fn apply_scan_size(
        &self,
        scan: &Scan,
        predicate: &Expr,
        unfiltered: &Profile,
        profile: &mut Profile,
    ) {
        let Some((measured, size)) = (self.measured_scans.iter())
            .find(|(measured, _)| measured.scan == *scan && measured.predicate == *predicate)
        else {
            return;
        };
        let (row_count, error) =
            (size.correct_estimate(profile.row_count), size.get_standard_error());
        let assumed = std::mem::replace(profile, unfiltered.clone());
        profile.narrow_rows(&assumed, row_count / unfiltered.row_count);
        profile.known_row_count = (size.row_count - 3.0 * error).max(0.0);
        if size.row_count > 3.0 * error {
            let get_share = |&(home, row_count)| (home, f64::from(row_count) / size.row_count);
            profile.node_shares = size.largest_homes.iter().map(get_share).collect();
            profile.largest_share = profile.node_shares.first().map_or(1.0, |&(_, share)| share);
            profile.node_count = f64::from(size.node_count).max(1.0);
            if scan.homes.len() > 1 {
                profile.source_node_count = profile.node_count;
            }
        }
        let node_count = profile.node_count;
        for row in profile.columns.iter_mut().filter_map(|column| column.determinants.row.as_mut())
        {
            row.count.local = row_count / node_count;
        }
        for (key, column_size) in measured.keys.iter().zip(&size.columns) {
            if let (Some(column), Some(size)) =
                (profile.find_column_mut(&key.to_expr()), column_size)
            {
                let estimate = &mut column.estimate;
                estimate.distinct_count = size.distinct_count.min(estimate.domain_size);
                estimate.local_distinct_count = size.fragment_distinct_sum / node_count;
                // Values that only the filter makes frequent are not those of another table.
                if estimate.get_significant_skew() > 0.0 {
                    estimate.skew =
                        (size.collision_probability - 1.0 / estimate.distinct_count).max(0.0);
                }
            }
        }
        profile.limit_distinct_counts();
    }
}
