//! What the planner knows about the rows of a sub-plan: size estimates, which affect cost only, and
//! placement facts, on which the correctness of an exchange depends.

use std::rc::Rc;
use std::sync::Arc;

use cutwise_algebra::{KeySource, TableStatistics, ValueSketch};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, NodeId, TableId};
use itertools::Itertools;

use crate::alternative::compute_hash;
use crate::estimation::reduction::Reductions;
use crate::estimation::tuple_count::{Determinants, TupleCount};
use crate::strategies::partitioning::Partitioner;

#[derive(Clone, Debug)]
pub struct Profile {
    pub columns: Vec<ColumnProfile>,
    /// The sum over the nodes. A row that was copied to several nodes counts once.
    pub row_count: f64,
    /// A lower bound on the rows after merging that rests on no guessed selectivity.
    pub known_row_count: f64,
    /// The number of nodes that have rows.
    pub node_count: f64,
    /// The share of `row_count` on the node with the most rows.
    pub largest_share: f64,
    /// The share of the stored rows on each node for which it is known, largest first.
    pub node_shares: Rc<[(NodeId, f64)]>,
    /// The most nodes whose fragments contribute rows, as far as filters on local keys bound them. It does
    /// not depend on the exchanges below, so that no plan seems cheaper because it has lost that bound.
    pub source_node_count: f64,
    /// Whether most rows are still on those nodes.
    pub is_at_source: bool,
    /// Fact: rows that are equal in these columns are on one node.
    pub partition_keys: Option<Vec<ColumnId>>,
    /// Fact: that node is this function of `partition_keys`.
    pub partitioner: Option<Partitioner>,
    pub reductions: Reductions,
    /// `Some` only for the unfiltered rows of a scan.
    pub scanned_table: Option<Arc<TableStatistics>>,
    /// Whether `row_count` already assumes that an aggregate merges correlated keys.
    pub assumes_merged_keys: bool,
}

#[derive(Clone, Debug)]
pub struct ColumnProfile {
    pub field: Field,
    pub estimate: ColumnEstimate,
    pub origin: Origin,
    pub determinants: Determinants,
    /// Identifies the column's definition in every plan of the query, which its id does not.
    pub signature: u64,
    /// Of the set that the values are drawn from.
    pub sketch: ValueSketch,
}

/// Fact: how a value relates to the node that its row is on.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Origin {
    #[default]
    Unknown,
    /// The value is that node's name.
    NodeName,
    /// The value equals `key` of a row of `table` on that node. Columns with the same `scan_index`
    /// refer to the same stored row.
    ///
    /// With `is_code_only`, the two only have the same code in the holder index, which says nothing
    /// about an expression over the value.
    Stored { scan_index: u32, table: TableId, key: Rc<Expr>, is_code_only: bool },
}

#[derive(Clone, Copy, Debug)]
pub struct ColumnEstimate {
    pub distinct_count: f64,
    /// The mean over the nodes that have rows.
    pub local_distinct_count: f64,
    /// The size of the set that the values are drawn from. Filters on other columns keep it.
    pub domain_size: f64,
    pub null_fraction: f64,
    /// The encoded size of a value without a dictionary.
    pub value_bytes: f64,
    pub range: Option<(f64, f64)>,
    /// By how much the probability that two rows have the same value exceeds `1 / domain_size`.
    pub skew: f64,
    /// Whether grouping by this column would remove few rows, whatever the filters select.
    pub is_nearly_unique: bool,
    /// Whether each node has its own range of the values.
    pub is_clustered: bool,
    /// The least share of the rows that are not on the node with most rows of their value. `None`
    /// if no statistic of a fragmented table bounds it.
    pub remote_share: Option<f32>,
    /// The mean number of source nodes of a value. Infinite unless a fragmented table's statistics tell it.
    pub holder_count: f32,
    /// See [`MatchFactors`](crate::MatchFactors).
    pub match_factor: f32,
}

/// A column with this many distinct values for each row is nearly unique. The rest is within the error
/// of a distinct count.
pub const UNIQUE_RATIO: f64 = 0.7;

impl ColumnEstimate {
    /// The estimate for a column without statistics.
    pub fn guess(data_type: &DataType, distinct_count: f64) -> Self {
        let (value_bytes, max_distinct_count) = match data_type {
            DataType::Boolean => (0.125, 2.0),
            DataType::SmallInt | DataType::Date => (1.5, 65_536.0),
            DataType::Integer | DataType::BigInt | DataType::Oid | DataType::Numeric(_) => {
                (3.0, f64::MAX)
            }
            DataType::Real | DataType::Time | DataType::Timestamp | DataType::TimestampTz => {
                (4.0, f64::MAX)
            }
            DataType::Double | DataType::Interval => (8.0, f64::MAX),
            DataType::Text | DataType::Varchar(_) | DataType::ExactFloat => (10.0, f64::MAX),
            DataType::Uuid | DataType::Array(_) => (24.0, f64::MAX),
        };
        let distinct_count = distinct_count.clamp(1.0, max_distinct_count);
        Self {
            distinct_count,
            local_distinct_count: distinct_count,
            domain_size: distinct_count,
            null_fraction: 0.0,
            value_bytes,
            range: None,
            skew: 0.0,
            is_nearly_unique: false,
            is_clustered: false,
            remote_share: None,
            holder_count: f32::INFINITY,
            match_factor: 1.0,
        }
    }

    /// Returns the probability that a random value equals a random value of `other`.
    pub fn estimate_equality(&self, other: &Self) -> f64 {
        1.0 / self.domain_size.max(other.domain_size)
            + (self.get_significant_skew() * other.get_significant_skew()).sqrt()
    }

    /// The error of the distinct count makes a uniform column seem slightly skewed.
    pub fn get_significant_skew(&self) -> f64 {
        (self.skew - (1.0 - UNIQUE_RATIO) / self.domain_size).max(0.0)
    }

    /// Restricts the column to values that `other` also has.
    pub fn intersect(&mut self, other: &Self) {
        self.domain_size = self.domain_size.min(other.domain_size);
        self.distinct_count = self.distinct_count.min(other.distinct_count);
        self.local_distinct_count = self.local_distinct_count.min(other.local_distinct_count);
    }

    /// The smaller of the plain and the dictionary encoding.
    pub fn estimate_bytes(&self, row_count: f64) -> f64 {
        let distinct_count = self.distinct_count.min(row_count).max(1.0);
        let dictionary_bytes =
            distinct_count * self.value_bytes + row_count * distinct_count.log2() / 8.0;
        dictionary_bytes.min(row_count * self.value_bytes)
    }
}

/// Returns the bits for each of some sorted random values that are `2^gap_bits` apart on average.
/// Unless `is_set`, they may repeat.
fn estimate_gap_entropy(gap_bits: f64, is_set: bool) -> f64 {
    if gap_bits > 4.0 {
        return gap_bits + std::f64::consts::LOG2_E;
    }
    // Distinct counts are too inexact to prove that a set is complete.
    let gap = (gap_bits.exp2() - f64::from(is_set)).max(0.2);
    (gap + 1.0) * (gap + 1.0).log2() - gap * gap.log2()
}

impl Origin {
    /// Returns the origin of a value that has the same index code, but need not be identical.
    pub fn restrict_to_code(mut self) -> Self {
        if let Self::Stored { is_code_only, .. } = &mut self {
            *is_code_only = true;
        }
        self
    }

    /// Whether the statistics describe the value itself, and not an argument of it.
    pub fn is_stored_column(&self) -> bool {
        matches!(self, Self::Stored { key, .. } if key.as_column().is_some())
    }
}

impl ColumnProfile {
    pub fn guess(field: Field, distinct_count: f64) -> Self {
        let estimate = ColumnEstimate::guess(&field.data_type, distinct_count);
        let signature = compute_hash(&field.data_type);
        Self {
            field,
            estimate,
            origin: Origin::Unknown,
            determinants: Determinants::default(),
            signature,
            sketch: ValueSketch::default(),
        }
    }

    /// Applies `update` to the column's distinct count, and to those of its determinants.
    pub fn update_counts(&mut self, update: impl Fn(&mut TupleCount)) {
        let estimate = &mut self.estimate;
        let mut count =
            TupleCount { total: estimate.distinct_count, local: estimate.local_distinct_count };
        self.determinants.iterate_counts().chain([&mut count]).for_each(update);
        (estimate.distinct_count, estimate.local_distinct_count) = (count.total, count.local);
    }
}

impl Profile {
    /// The profile of `row_count` rows on one node.
    pub fn guess(fields: &[Field], row_count: f64) -> Self {
        Self {
            columns: fields
                .iter()
                .map(|field| ColumnProfile::guess(field.clone(), row_count))
                .collect(),
            row_count: row_count.max(1.0),
            known_row_count: 0.0,
            node_count: 1.0,
            largest_share: 1.0,
            node_shares: Rc::default(),
            source_node_count: f64::INFINITY,
            is_at_source: false,
            partition_keys: None,
            partitioner: None,
            reductions: Reductions::default(),
            scanned_table: None,
            assumes_merged_keys: false,
        }
    }

    pub fn find_column(&self, id: ColumnId) -> Option<&ColumnProfile> {
        self.columns.iter().find(|column| column.field.id == id)
    }

    /// Returns the column that `expr` is a plain reference to.
    pub fn find_column_mut(&mut self, expr: &Expr) -> Option<&mut ColumnProfile> {
        let id = expr.as_column()?;
        self.columns.iter_mut().find(|column| column.field.id == id)
    }

    pub fn list_fields(&self) -> Vec<Field> {
        self.columns.iter().map(|column| column.field.clone()).collect()
    }

    /// The encoded size of `row_count` of these rows.
    pub fn estimate_bytes(&self, row_count: f64) -> f64 {
        let bytes: f64 =
            self.columns.iter().map(|column| column.estimate.estimate_bytes(row_count)).sum();
        // A message is sorted, so a row takes only the bits of the gap to the previous one.
        let gap_bits = 8.0 * bytes / row_count - row_count.max(1.0).log2();
        let is_set = matches!(&self.columns[..], [column] if column.estimate.distinct_count >= UNIQUE_RATIO * row_count);
        bytes.min(row_count * estimate_gap_entropy(gap_bits, is_set) / 8.0)
    }

    /// Unlike `node_count`, it leaves out the nodes whose rows a join or a filter on a local key has removed.
    pub fn count_active_nodes(&self) -> f64 {
        if self.is_at_source {
            self.node_count.min(self.source_node_count)
        } else {
            self.node_count
        }
    }

    /// Returns the share of the rows that the busiest node sends. CPU time is priced by `largest_share`
    /// instead, so that a plan gains from leaving nodes idle for other queries.
    pub fn get_busiest_share(&self) -> f64 {
        if self.is_at_source {
            self.largest_share.max(1.0 / self.source_node_count)
        } else {
            self.largest_share
        }
    }

    pub fn get_largest_row_count(&self) -> f64 {
        self.row_count * self.largest_share
    }

    /// Describes the rows that are not on `node`: their share, and the node that has the most of
    /// them with its share, if that is known.
    pub fn find_remote_shares(&self, node: NodeId) -> (f64, Option<(NodeId, f64)>) {
        let shares = || self.node_shares.iter().copied();
        let own_share = shares().find(|entry| entry.0 == node).map_or(0.0, |entry| entry.1);
        // Aggregation evens out the shares.
        let largest = shares().find(|entry| entry.0 != node);
        (
            1.0 - own_share.min(self.largest_share),
            largest.map(|(node, share)| (node, share.min(self.largest_share))),
        )
    }

    pub fn get_origin(&self, expr: &Expr) -> Origin {
        let find_origin = |id| self.find_column(id).map(|column| &column.origin);
        if let Some(id) = expr.as_column() {
            return find_origin(id).cloned().unwrap_or_default();
        }
        let Some(&Origin::Stored { scan_index, table, .. }) =
            expr.get_columns().first().and_then(|&id| find_origin(id))
        else {
            return Origin::Unknown;
        };
        let find_key = |id| match find_origin(id)? {
            Origin::Stored { scan_index: index, key, is_code_only: false, .. }
                if *index == scan_index =>
            {
                Some(&**key)
            }
            _ => None,
        };
        // The holder index evaluates a key on all stored rows, including those that filters remove.
        if !expr.references_only(&|id| find_key(id).is_some()) || expr.can_fail() {
            return Origin::Unknown;
        }
        let key = expr.clone().substitute_columns(&|id| find_key(id).cloned());
        Origin::Stored { scan_index, table, key: Rc::new(key), is_code_only: false }
    }

    /// Returns the stored keys that `exprs` equal, if all belong to one stored row.
    pub fn find_key_source<'a>(&self, exprs: impl Iterator<Item = &'a Expr>) -> Option<KeySource> {
        let exprs = exprs.collect_vec();
        if let (Some(ids), Some(Partitioner::Owners(source))) =
            (&self.partition_keys, &self.partitioner)
            && exprs.iter().map(|expr| expr.as_column()).eq(ids.iter().copied().map(Some))
        {
            return Some(KeySource::clone(source));
        }
        let mut scans = Vec::new();
        let mut keys = Vec::new();
        for expr in exprs {
            let Origin::Stored { scan_index, table, key, .. } = self.get_origin(expr) else {
                return None;
            };
            scans.push((scan_index, table));
            keys.push(Expr::clone(&key));
        }
        let (_, table) = scans.into_iter().all_equal_value().ok()?;
        Some(KeySource { table, keys })
    }

    /// Whether rows with equal `keys` are on one node.
    pub fn is_partitioned_by(&self, keys: &[Expr]) -> bool {
        let is_key = |id: &ColumnId| keys.iter().any(|key| key.as_column() == Some(*id));
        self.partition_keys.as_ref().is_some_and(|ids| ids.iter().all(is_key))
            || keys.iter().any(|key| self.is_node_name(key))
    }

    pub fn is_node_name(&self, expr: &Expr) -> bool {
        expr.as_column().is_some() && self.get_origin(expr) == Origin::NodeName
    }

    /// Drops a partitioner that reads a shared value, which is not visible outside its `Let`.
    pub fn leave_scope(self) -> Self {
        Self { partitioner: self.partitioner.filter(Partitioner::is_self_contained), ..self }
    }

    /// Drops the placement facts, which do not survive a move to another node.
    pub fn clear_placement(&mut self) {
        (self.partition_keys, self.partitioner) = (None, None);
        for column in &mut self.columns {
            column.origin = Origin::Unknown;
        }
    }

    /// Describes the rows after they are spread evenly over `node_count` nodes.
    pub fn redistribute(&mut self, node_count: f64) {
        self.clear_placement();
        self.node_count = node_count;
        self.largest_share = 1.0 / node_count;
        (self.node_shares, self.is_at_source) = (Rc::default(), false);
        for ColumnProfile { estimate, .. } in &mut self.columns {
            (estimate.remote_share, estimate.is_clustered) = (None, false);
        }
        self.update_counts(|count| count.local = count.total);
        self.limit_distinct_counts();
    }

    /// Keeps each row with probability `selectivity`.
    pub fn sample_rows(&mut self, selectivity: f64) {
        let local_row_count = self.row_count / self.node_count;
        let log_miss_probability = (-selectivity.min(1.0)).ln_1p();
        let count_remaining = |distinct_count: f64, row_count: f64| {
            let exponent = log_miss_probability * (row_count / distinct_count).max(1.0);
            if exponent < -10.0 { distinct_count } else { -distinct_count * exponent.exp_m1() }
        };
        let row_count = self.row_count;
        self.update_counts(|count| {
            count.total = count_remaining(count.total, row_count);
            count.local = count_remaining(count.local, local_row_count);
        });
        self.row_count *= selectivity;
        (self.known_row_count, self.scanned_table) = (0.0, None);
        self.limit_distinct_counts();
    }

    /// Corrects the estimates to a measured `row_count`.
    pub fn correct_row_count(&mut self, row_count: f64) {
        let growth = (row_count / self.row_count).max(1.0);
        // Further rows are on the same nodes, unless there were so few that their number bounded the nodes.
        const MIN_NODE_ROW_COUNT: f64 = 16.0;
        if self.row_count < MIN_NODE_ROW_COUNT * self.source_node_count {
            self.source_node_count *= growth;
        }
        self.update_counts(|count| *count = count.scale(growth));
        for ColumnProfile { estimate, .. } in &mut self.columns {
            estimate.distinct_count = estimate.distinct_count.min(estimate.domain_size);
        }
        self.row_count = row_count;

        self.limit_distinct_counts();
    }

    /// Restores `local_distinct_count <= distinct_count <= row_count`, and the bound on the source nodes.
    pub fn limit_distinct_counts(&mut self) {
        const MAX_ROW_COUNT: f64 = 1e30;
        self.row_count = self.row_count.clamp(1.0, MAX_ROW_COUNT);
        let Self { row_count, node_count, .. } = *self;
        self.update_counts(|count| {
            count.total = count.total.clamp(1.0, row_count);
            count.local = count
                .local
                .min(count.total.min(row_count / node_count))
                .max(count.total / node_count);
        });
        for ColumnProfile { estimate, .. } in &self.columns {
            let holder_count = estimate.distinct_count * f64::from(estimate.holder_count);
            self.source_node_count = self.source_node_count.min(holder_count);
        }
    }

    fn update_counts(&mut self, update: impl Fn(&mut TupleCount)) {
        self.columns.iter_mut().for_each(|column| column.update_counts(&update));
    }
}
