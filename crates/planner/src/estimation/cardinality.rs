//! Derives the [`Profile`] of each local operator from the profiles of its inputs.

use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction, ValueSketch};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, combine_hashes};

use crate::alternative::compute_hash;
use crate::estimation::profile::{ColumnProfile, Profile, UNIQUE_RATIO};

/// Several keys may be correlated, so grouping by them is assumed to leave at most this share of the
/// rows. That is enough to aggregate before rows cross a link, and too little to do so elsewhere.
const MAX_GROUP_SHARE: f64 = 0.9;

impl Profile {
    fn profile_column(&self, id: ColumnId, expr: &Expr) -> ColumnProfile {
        ColumnProfile {
            field: Field::new(id, expr.get_type().clone()),
            estimate: self.estimate_expr(expr),
            origin: self.get_origin(expr),
            determinants: self.find_determinants(expr),
            signature: self.compute_signature(expr),
            sketch: self.find_sketch(expr),
        }
    }

    pub fn find_sketch(&self, expr: &Expr) -> ValueSketch {
        let column = expr.as_column().and_then(|id| self.find_column(id));
        column.map(|column| column.sketch.clone()).unwrap_or_default()
    }

    /// Describes `keys` as columns without an id.
    pub fn profile_keys<'a>(&self, keys: impl IntoIterator<Item = &'a Expr>) -> Vec<ColumnProfile> {
        keys.into_iter().map(|key| self.profile_column(ColumnId(0), key)).collect()
    }

    fn compute_signature(&self, expr: &Expr) -> u64 {
        match expr {
            Expr::Column(field) => self.find_column(field.id).map_or(0, |column| column.signature),
            Expr::Literal { .. } => 0,
            Expr::Call { function, arguments, .. } => (arguments.iter())
                .fold(compute_hash(function), |hash, argument| {
                    combine_hashes(hash, self.compute_signature(argument))
                }),
        }
    }

    pub fn project(&self, columns: &[(ColumnId, Expr)]) -> Self {
        let profile_column = |(id, expr): &(ColumnId, Expr)| self.profile_column(*id, expr);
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
            reductions: self.reductions.clone(),
            partitioner: self.partitioner.clone(),
            scanned_table: None,
            ..*self
        }
    }

    /// Estimates the groups of the first `key_count` columns over all nodes.
    pub fn count_groups(&self, key_count: usize) -> f64 {
        self.count_tuples(&self.columns[..key_count]).total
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
        let may_merge = profile.columns.len() > 1 && !self.assumes_merged_keys;
        let max_share = if may_merge { MAX_GROUP_SHARE } else { 1.0 };
        let holder_counts =
            keys().filter(|_| self.is_at_source).map(|key| key.estimate.holder_count.into());
        let copy_count = holder_counts.fold(self.count_active_nodes(), f64::min);
        let tuples = profile.count_tuples(&profile.columns);
        let tuple_count = (tuples.local * self.node_count).min(tuples.total * copy_count);
        let assumes_merged_keys =
            tuple_count > MAX_GROUP_SHARE * self.row_count && profile.columns.len() > 1;
        let row_count = tuple_count
            .min(max_share * self.row_count)
            .max(keys().map(|key| key.estimate.distinct_count).fold(1.0, f64::max));

        let known_counts = keys()
            .filter(|key| key.origin.is_stored_column())
            .map(|key| key.estimate.distinct_count);
        profile.known_row_count = known_counts.fold(0.0, f64::max).min(self.known_row_count);
        profile.assumes_merged_keys = assumes_merged_keys;
        // A frequent value has at most one group for each combination of the other keys.
        let combination_count: f64 =
            profile.columns.iter().map(|key| key.estimate.distinct_count).product();
        let group_count = combination_count.min(row_count);
        for ColumnProfile { estimate, .. } in &mut profile.columns {
            let max_share = combination_count / estimate.distinct_count / group_count;
            let excess_share = (max_share - 1.0 / estimate.distinct_count).clamp(0.0, 1.0);
            estimate.skew = estimate.skew.min(excess_share * estimate.skew.sqrt());
        }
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
}
