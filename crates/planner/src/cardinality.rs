//! Derives the [`Profile`] of each local operator from the profiles of its inputs.

use std::collections::BTreeSet;

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Join, JoinKind, has_distinguishable_equal_values,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;

use crate::profile::{ColumnEstimate, ColumnProfile, Origin, Profile, UNIQUE_RATIO};

impl Profile {
    pub fn project(&self, columns: &[(ColumnId, Expr)]) -> Self {
        let profile_column = |(id, expr): &(ColumnId, Expr)| ColumnProfile {
            field: Field::new(*id, expr.get_type().clone()),
            estimate: self.estimate_expr(expr),
            origin: self.get_origin(expr),
        };
        let find_new_id = |&old_id: &ColumnId| {
            columns.iter().find(|(_, expr)| expr.as_column() == Some(old_id)).map(|(id, _)| *id)
        };
        Self {
            columns: columns.iter().map(profile_column).collect(),
            partition_keys: self
                .partition_keys
                .as_ref()
                .and_then(|ids| ids.iter().map(find_new_id).collect()),
            node_shares: self.node_shares.clone(),
            sample: self.sample.clone(),
            ..*self
        }
    }

    /// Whether grouping by `keys` would remove few rows. A wrong `true` can make a later join explode,
    /// so the product of several distinct counts is trusted only for a large input that `is_atom`.
    pub fn is_nearly_unique(&self, keys: &BTreeSet<ColumnId>, is_atom: bool) -> bool {
        const MIN_COSTLY_ROW_COUNT: f64 = 200_000.0;
        let mut keys = self.columns.iter().filter(|column| keys.contains(&column.field.id));
        let local_group_count: f64 =
            keys.clone().map(|key| key.estimate.local_distinct_count).product();
        keys.any(|key| key.estimate.is_nearly_unique)
            || is_atom
                && self.node_count > 1.0
                && self.get_largest_row_count() > MIN_COSTLY_ROW_COUNT
                && local_group_count * self.node_count > UNIQUE_RATIO * self.row_count
    }

    /// Estimates the groups of the first `key_count` columns over all nodes.
    pub fn count_groups(&self, key_count: usize) -> f64 {
        let counts = self.columns[..key_count].iter().map(|column| column.estimate.distinct_count);
        counts.product::<f64>().min(self.row_count)
    }

    /// Sets the row count of a result with one row for each group on each node.
    pub fn set_group_count(&mut self, key_count: usize, row_count: f64) {
        self.row_count = row_count;
        self.limit_distinct_counts();
        if let [key] = &mut self.columns[..key_count] {
            key.estimate.is_nearly_unique = key.estimate.distinct_count >= UNIQUE_RATIO * row_count;
        }
    }

    /// Each node aggregates its own rows.
    pub fn aggregate(&self, aggregate: &Aggregate) -> Self {
        let mut profile = self.project(&aggregate.group_by);
        let keys = || profile.columns.iter();
        let local_group_count: f64 =
            keys().map(|key| key.estimate.local_distinct_count.max(1.0)).product();
        let occupancy = keys().map(|key| key.estimate.local_distinct_count).fold(1.0, f64::min);
        let row_count =
            (local_group_count * occupancy * self.node_count).clamp(1.0, self.row_count);

        let known_counts = keys()
            .filter(|key| key.origin.is_stored_column())
            .map(|key| key.estimate.distinct_count);
        profile.known_row_count = known_counts.fold(0.0, f64::max).min(self.known_row_count);
        let group_size = self.row_count / row_count;
        profile.columns.extend(aggregate.calls.iter().map(|(id, call)| {
            let mut column =
                ColumnProfile::guess(Field::new(*id, call.data_type.clone()), row_count);
            column.estimate.value_bytes = self.estimate_call_bytes(call, group_size);
            column
        }));
        profile.largest_share =
            self.largest_share.min(profile.count_groups(aggregate.group_by.len()) / row_count);
        profile.set_group_count(aggregate.group_by.len(), row_count);
        profile
    }

    fn estimate_call_bytes(&self, call: &AggregateCall, group_size: f64) -> f64 {
        let argument = call.order_by.first().map(|key| &key.expr).or(call.arguments.first());
        let argument_bytes = argument.map_or(0.0, |expr| self.estimate_expr(expr).value_bytes);
        let count_bytes = (group_size.log2() + 1.0) / 8.0;
        match call.function {
            AggregateFunction::Count => count_bytes,
            AggregateFunction::Sum if call.data_type == DataType::ExactFloat => 9.0 + count_bytes,
            AggregateFunction::Sum => argument_bytes + count_bytes,
            AggregateFunction::ArrayAgg | AggregateFunction::StringAgg => {
                argument_bytes * group_size
            }
            _ => argument_bytes,
        }
    }

    /// The rows of `self`, the left input, stay on their nodes.
    pub fn join(&self, right: &Self, join: &Join) -> Self {
        let estimates: Vec<_> = (join.keys.iter())
            .map(|key| (self.estimate_expr(&key.left), right.estimate_expr(&key.right)))
            .collect();
        let domain_sizes =
            estimates.iter().map(|(left, right)| left.domain_size.max(right.domain_size));
        // The columns of a composite key are correlated, so their product overstates its domain.
        let max_domain_size =
            domain_sizes.clone().fold(self.row_count.max(right.row_count), f64::max);
        let domain_size = domain_sizes.product::<f64>().min(max_domain_size);
        let left_key_count: f64 = estimates.iter().map(|pair| pair.0.distinct_count).product();
        let right_key_count: f64 = estimates.iter().map(|pair| pair.1.distinct_count).product();
        let left_match_fraction = (right_key_count.min(right.row_count) / domain_size).min(1.0);
        let right_match_fraction = (left_key_count.min(self.row_count) / domain_size).min(1.0);
        let mut profile = self.clone();
        match join.kind {
            JoinKind::Semi => {
                profile.sample_rows(left_match_fraction);
                for (key, (_, right_estimate)) in join.keys.iter().zip(&estimates) {
                    if let Some(column) = profile.find_column_mut(&key.left) {
                        column.estimate.intersect(right_estimate);
                    }
                }
                profile.limit_distinct_counts();
            }
            JoinKind::Anti => profile.sample_rows((1.0 - left_match_fraction).max(0.05)),
            JoinKind::Mark(id) => {
                profile.columns.push(ColumnProfile::guess(Field::new(id, DataType::Boolean), 2.0));
            }
            _ => {
                let fanout = right.row_count / domain_size;
                let local_key_count: f64 =
                    estimates.iter().map(|pair| pair.0.local_distinct_count).product();
                let mut matches = right.clone();
                matches.sample_rows(right_match_fraction);
                if join.kind == JoinKind::Inner {
                    profile.sample_rows(left_match_fraction);
                }
                let is_left_key_unique = estimates.iter().any(|pair| pair.0.is_nearly_unique);
                let is_right_key_unique = estimates.iter().any(|pair| pair.1.is_nearly_unique);
                for column in &mut profile.columns {
                    column.estimate.is_nearly_unique &= is_right_key_unique;
                }
                for ColumnProfile { estimate, .. } in &mut matches.columns {
                    estimate.is_nearly_unique &= is_left_key_unique;
                    estimate.local_distinct_count =
                        estimate.local_distinct_count.min(local_key_count * fanout);
                }
                profile.append_matches(matches, join, self.row_count, fanout);
            }
        }
        profile
    }

    fn append_matches(&mut self, mut matches: Self, join: &Join, left_row_count: f64, fanout: f64) {
        if join.kind != JoinKind::Inner {
            // An unmatched row has NULLs, which no stored row accounts for.
            matches.clear_placement();
            for column in &mut matches.columns {
                column.estimate.null_fraction = (1.0 - fanout).clamp(0.05, 0.999);
            }
        }
        self.columns.extend(matches.columns);
        self.row_count = left_row_count * fanout;
        if join.kind == JoinKind::Inner {
            for key in &join.keys {
                self.equate_columns(&key.left, &key.right);
                self.equate_columns(&key.right, &key.left);
            }
            self.limit_distinct_counts();
            if let Some(residual) = &join.residual {
                self.apply_filter(residual);
            }
            return;
        }
        let selectivity =
            join.residual.as_ref().map_or(1.0, |residual| self.estimate_selectivity(residual));
        self.row_count = (self.row_count * selectivity).max(left_row_count);
        if join.kind == JoinKind::Full {
            self.clear_placement();
        }
        self.limit_distinct_counts();
    }

    /// Gives the column `target` what is known about the equal value `source`.
    fn equate_columns(&mut self, source: &Expr, target: &Expr) {
        let (source_estimate, origin) = (self.estimate_expr(source), self.get_origin(source));
        let Some(column) = self.find_column_mut(target) else { return };
        column.estimate.intersect(&source_estimate);
        if column.origin == Origin::Unknown {
            column.origin = match has_distinguishable_equal_values(source.get_type())
                || source.get_type() != target.get_type() && !target.get_type().is_integer()
            {
                true => origin.restrict_to_code(),
                false => origin,
            };
        }
    }

    /// Describes the union of `inputs` on `node_count` nodes.
    pub fn union(inputs: &[&Self], fields: &[Field], node_count: f64) -> Self {
        let mut profile = Self::guess(fields, inputs.iter().map(|input| input.row_count).sum());
        profile.known_row_count = inputs.iter().map(|input| input.known_row_count).sum();
        profile.node_count =
            inputs.iter().map(|input| input.node_count).sum::<f64>().clamp(1.0, node_count);
        let largest_rows =
            inputs.iter().map(|input| input.get_largest_row_count()).fold(1.0, f64::max);
        profile.largest_share = (largest_rows / profile.row_count).max(1.0 / profile.node_count);
        for (index, column) in profile.columns.iter_mut().enumerate() {
            let estimates = inputs.iter().map(|input| input.columns[index].estimate);
            let largest = estimates
                .max_by(|left, right| left.distinct_count.total_cmp(&right.distinct_count));
            column.estimate =
                ColumnEstimate { is_nearly_unique: false, ..largest.unwrap_or(column.estimate) };
            if inputs.iter().all(|input| input.columns[index].origin == Origin::NodeName) {
                column.origin = Origin::NodeName;
            }
        }
        profile.limit_distinct_counts();
        profile
    }
}
