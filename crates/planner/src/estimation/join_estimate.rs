//! Derives the [`Profile`] of a join.

use cutwise_algebra::{Join, JoinKey, JoinKind, has_distinguishable_equal_values};
use cutwise_expression::{Expr, Field};
use cutwise_types::DataType;

use crate::estimation::period_join::estimate_period;
use crate::estimation::profile::{ColumnEstimate, ColumnProfile, Origin, Profile, UNIQUE_RATIO};
use crate::estimation::tuple_count::{Determinant, TupleCount};

/// Further equalities between two tables are correlated with their key to some degree.
const EXTRA_KEY_EXPONENT: f64 = 0.8;
/// An anti join is assumed to keep at least this share of its rows.
const MIN_UNMATCHED_SHARE: f64 = 0.05;

/// The rows of a key with at most this many holders are assumed to be on the same nodes in each table.
pub const MAX_LOCAL_HOLDER_COUNT: f32 = 4.0;

/// The further nodes that the moved keys of a value reach, each weighted by its share of the value's history.
const NEIGHBOUR_HOLDER_COUNT: f32 = 1.2;

/// How the keys of two inputs match. Each array has the left input first.
pub struct KeyMatch {
    columns: [Vec<ColumnProfile>; 2],
    pub key_counts: [TupleCount; 2],
    /// The size of the set from which both inputs draw their keys.
    domain_size: f64,
    /// The factor by which frequent keys raise the number of matching pairs.
    pub skew_factor: f64,
    /// Whether a key filter has already confined both inputs to a part of the domain.
    pub is_filtered: bool,
    /// The factor by which a matching key of the larger set has more rows than another.
    frequency_factor: f64,
    /// The lesser [`Profile::source_node_count`] of the inputs.
    source_node_count: f64,
}

impl KeyMatch {
    /// Returns the share of the rows of input `side` that have a match.
    pub fn get_matched_share(&self, side: usize) -> f64 {
        let [own_count, other_count] = [side, 1 - side].map(|side| self.key_counts[side].total);
        let factor = self.frequency_factor.min(own_count / other_count).max(1.0);
        // Keys that are frequent in both inputs add their rows. With a collision probability `p`,
        // one key has at most `sqrt(p)` of them, and all frequent keys are assumed to have the root of that.
        let probability =
            (self.skew_factor / self.frequency_factor - 1.0).max(0.0) / self.domain_size;
        let frequent_share = (other_count * probability).min(probability.sqrt().sqrt());
        (factor * other_count / self.domain_size + frequent_share).min(1.0)
    }

    /// Whether matching rows are mostly stored on the same node.
    fn is_local(&self) -> bool {
        let is_local = |key: &ColumnProfile| key.estimate.holder_count <= MAX_LOCAL_HOLDER_COUNT;
        self.columns[0]
            .iter()
            .zip(&self.columns[1])
            .any(|(left, right)| is_local(left) && is_local(right))
    }

    /// Describes `columns` of input `side` by the source nodes of the joined rows. If the keys determine
    /// a value, it is at most on the nodes that have those keys in the other input.
    fn derive_holder_counts(&self, side: usize, columns: &mut [ColumnProfile]) {
        let counts = self.columns[1 - side].iter().map(|key| key.estimate.holder_count);
        let key_holder_count = counts.fold(f32::INFINITY, f32::min);
        // The right rows are copied to the nodes of the left ones.
        let copy_count = match side == 1 && key_holder_count.is_finite() {
            true if self.is_local() => key_holder_count,
            true => f32::INFINITY,
            false => 1.0,
        };
        let is_determined = self.columns[side].iter().any(|key| key.estimate.is_nearly_unique);
        for column in columns {
            let estimate = column.estimate;
            let key_count = (self.key_counts[side].total / estimate.distinct_count).max(1.0) as f32;
            let mut copy_count = copy_count;
            if copy_count.is_finite() && estimate.holder_count <= MAX_LOCAL_HOLDER_COUNT {
                // A value with many keys is on every neighbour that has one of them.
                let further_count = key_count * (copy_count - 1.0) / NEIGHBOUR_HOLDER_COUNT;
                let spread = 1.0 - NEIGHBOUR_HOLDER_COUNT * (-further_count).exp_m1();
                let spread = spread.min(MAX_LOCAL_HOLDER_COUNT / estimate.holder_count);
                column.update_counts(|count| count.local *= f64::from(spread));
                copy_count = copy_count.max(spread);
            }
            let estimate = &mut column.estimate;
            estimate.holder_count *= copy_count;
            if is_determined {
                estimate.holder_count = estimate.holder_count.min(key_holder_count * key_count);
            }
        }
    }

    /// Returns the id of the scan in which the keys of `side` identify one row, if they do.
    fn find_identified_scan(&self, side: usize) -> Option<u64> {
        let columns = &self.columns[side];
        let row = columns.first()?.determinants.row?;
        let domain_size: f64 = columns.iter().map(|key| key.estimate.domain_size).product();
        let is_unique = columns.iter().any(|key| key.estimate.is_nearly_unique)
            || domain_size >= UNIQUE_RATIO * columns[0].determinants.scanned_row_count;
        let has_one_scan = columns.iter().all(|key| key.determinants.get_row_id() == Some(row.id));
        (is_unique && has_one_scan).then_some(row.id)
    }
}

type KeyPair<'a> = [&'a ColumnProfile; 2];

/// Groups the keys that join the same two scans, whichever equal columns they name.
fn group_by_scans<'a>(keys: impl Iterator<Item = KeyPair<'a>>) -> Vec<Vec<KeyPair<'a>>> {
    let mut groups: Vec<Vec<KeyPair>> = Vec::new();
    for key in keys {
        let shares_scan = |other: &KeyPair, side: usize| {
            let [own, other] = [key, *other].map(|key| key[side].determinants.equal_scans);
            own == other || own & other != 0
        };
        match groups.iter_mut().find(|group| shares_scan(&group[0], 0) && shares_scan(&group[0], 1))
        {
            Some(group) => group.push(key),
            None => groups.push(vec![key]),
        }
    }
    groups
}

/// Estimates the domain of one group of `keys`, between inputs with `row_counts`.
fn estimate_domain(mut keys: Vec<KeyPair>, row_counts: [f64; 2]) -> f64 {
    let get_size =
        |[left, right]: &KeyPair| left.estimate.domain_size.max(right.estimate.domain_size);
    keys.sort_by(|first, second| get_size(second).total_cmp(&get_size(first)));
    let [left_count, right_count] = [0, 1].map(|side| {
        let counts = keys.iter().map(|key| key[side].determinants.largest_row_count);
        counts.filter(|&count| count > 0.0).reduce(f64::min).unwrap_or(row_counts[side])
    });
    let (smaller_count, larger_count) = (left_count.min(right_count), left_count.max(right_count));
    let is_self_join = keys.iter().all(|[left, right]| {
        left.determinants.source.is_some() && left.determinants.source == right.determinants.source
    });
    keys[1..].iter().map(get_size).fold(get_size(&keys[0]), |total, size| {
        if is_self_join {
            // Each row matches itself.
            (total * size).min(larger_count)
        } else if total >= UNIQUE_RATIO * smaller_count {
            total * size.powf(EXTRA_KEY_EXPONENT)
        } else if total * size > larger_count {
            // The columns probably form the smaller table's key, and are correlated.
            smaller_count
        } else {
            total * size
        }
    })
}

impl Profile {
    pub fn match_keys(&self, right: &Self, keys: &[JoinKey], kind: JoinKind) -> KeyMatch {
        let columns = [
            self.profile_keys(keys.iter().map(|key| &key.left)),
            right.profile_keys(keys.iter().map(|key| &key.right)),
        ];
        let pairs = columns[0].iter().zip(&columns[1]).map(KeyPair::from);
        let domain_size: f64 = (group_by_scans(pairs).into_iter())
            .map(|keys| estimate_domain(keys, [self.row_count, right.row_count]))
            .product();
        let share = self.reductions.get_common_share(&right.reductions, removes_left_rows(kind));
        let mut key_counts = [self.count_tuples(&columns[0]), right.count_tuples(&columns[1])];
        for count in &mut key_counts {
            *count = count.min(TupleCount { total: domain_size, local: domain_size });
        }
        // Rows that are equal in all keys are equal in each, so no key makes a match more probable.
        let (skew_factor, max_probability) = (columns[0].iter().zip(&columns[1])).fold(
            (1.0, 1.0),
            |(factor, max_probability): (f64, f64), (left, right)| {
                let probability = left.estimate.estimate_equality(&right.estimate);
                let size = left.estimate.domain_size.max(right.estimate.domain_size);
                (factor * probability * size, max_probability.min(probability))
            },
        );
        let skew_factor = skew_factor.min(max_probability * domain_size).max(1.0);
        let contained_share = (columns[0].iter().zip(&columns[1]))
            .map(|(left, right)| left.sketch.bound_contained_share(&right.sketch))
            .fold(1.0, f64::min);
        let domain_size = (domain_size * share / contained_share).max(1.0);
        let get_factor = |(left, right): (&ColumnProfile, &ColumnProfile)| {
            left.estimate.match_factor.max(right.estimate.match_factor)
        };
        let match_factor = columns[0].iter().zip(&columns[1]).map(get_factor).fold(1.0, f32::max);
        // Once all keys of the larger set match, only frequent keys can explain more rows.
        let domain_factor = (domain_size / key_counts[0].total.max(key_counts[1].total))
            .clamp(1.0, match_factor.into());
        let (domain_size, frequency_factor) =
            (domain_size / domain_factor, f64::from(match_factor) / domain_factor);
        let size_ratio = key_counts[0].total / key_counts[1].total;
        let skew_factor = skew_factor * frequency_factor.min(size_ratio.max(1.0 / size_ratio));
        KeyMatch {
            source_node_count: self.source_node_count.min(right.source_node_count),
            frequency_factor,
            is_filtered: share < 1.0,
            key_counts,
            skew_factor,
            domain_size,
            columns,
        }
    }

    /// The rows of `self`, the left input, stay on their nodes.
    pub fn join(&self, right: &Self, join: &Join) -> Self {
        let key_match = self.match_keys(right, &join.keys, join.kind);
        let matched_share = key_match.get_matched_share(0);
        let mut profile = Self { scanned_table: None, ..self.clone() };
        profile.reductions = self.reductions.join(&right.reductions, removes_left_rows(join.kind));
        if removes_left_rows(join.kind) {
            profile.keep_matches(&join.keys, &key_match, 0, matched_share);
            profile.intersect_sketches(&join.keys, &key_match, 0);
        }
        match join.kind {
            JoinKind::Semi => {
                for (key, right_key) in join.keys.iter().zip(&key_match.columns[1]) {
                    if let Some(column) = profile.find_column_mut(&key.left) {
                        column.estimate.intersect(&right_key.estimate);
                    }
                }
                profile.limit_distinct_counts();
            }
            JoinKind::Anti => profile.sample_rows((1.0 - matched_share).max(MIN_UNMATCHED_SHARE)),
            JoinKind::Mark(id) => {
                profile.columns.push(ColumnProfile::guess(Field::new(id, DataType::Boolean), 2.0));
            }
            _ => {
                let fanout = right.row_count / key_match.domain_size * key_match.skew_factor;
                let mut matches = right.clone();
                matches.keep_matches(&join.keys, &key_match, 1, key_match.get_matched_share(1));
                matches.intersect_sketches(&join.keys, &key_match, 1);
                let [is_left_key_unique, is_right_key_unique] = (key_match.columns.each_ref())
                    .map(|keys| keys.iter().any(|key| key.estimate.is_nearly_unique));
                for column in &mut profile.columns {
                    column.estimate.is_nearly_unique &= is_right_key_unique;
                }
                key_match.derive_holder_counts(0, &mut profile.columns);
                key_match.derive_holder_counts(1, &mut matches.columns);
                let local_match_count = key_match.key_counts[0].local * fanout;
                // A column that a key determines is at most as local as that key.
                let remote_share =
                    self.estimate_remote_share(join.keys.iter().map(|key| &key.left));
                // A right row whose key is not local on both sides has left its node.
                let right_share =
                    right.estimate_remote_share(join.keys.iter().map(|key| &key.right));
                let moved_share = remote_share.unwrap_or(0.0).max(right_share.unwrap_or(0.0));
                for column in &mut matches.columns {
                    let own_share =
                        column.estimate.remote_share.map(|share| share.max(moved_share));
                    column.estimate.remote_share = own_share.or(remote_share);
                    column.estimate.is_nearly_unique &= is_left_key_unique;

                    column.update_counts(|count| count.local = count.local.min(local_match_count));
                }
                let period = estimate_period(join, [self, right], &key_match);
                let (share, join) =
                    period.as_ref().map_or((1.0, join), |(share, rest)| (*share, rest));
                profile.append_matches(matches, join, self.row_count, fanout * share);
            }
        }
        profile
    }

    /// Keeps `share` of the keys of input `side`, with all their rows.
    pub fn keep_matches(
        &mut self,
        keys: &[JoinKey],
        key_match: &KeyMatch,
        side: usize,
        share: f64,
    ) {
        if key_match.is_local() {
            self.source_node_count = self.source_node_count.min(key_match.source_node_count);
        }
        // A value that determines the keys loses all its rows or none.
        let keys_of_side = || key_match.columns[side].iter().map(|key| &key.determinants);
        let kept_counts = Vec::from_iter(self.columns.iter().map(|column| {
            let ColumnEstimate { distinct_count, local_distinct_count, .. } = column.estimate;
            let determines_keys = keys_of_side().all(|key| column.determinants.determines(key));
            let share = if determines_keys && !keys.is_empty() { share } else { 1.0 };
            (share * distinct_count, share * local_distinct_count)
        }));
        self.sample_rows(share);
        for (ColumnProfile { estimate, .. }, (total, local)) in
            self.columns.iter_mut().zip(kept_counts)
        {
            estimate.distinct_count = estimate.distinct_count.min(total);
            estimate.local_distinct_count = estimate.local_distinct_count.min(local);
        }
        let count = key_match.key_counts[side].scale(share);
        let signatures = key_match.columns.iter().flatten().map(|key| key.signature);
        let id = [side, 1 - side]
            .into_iter()
            .find_map(|side| key_match.find_identified_scan(side))
            .unwrap_or(signatures.fold(0, u64::wrapping_add));
        for key in keys {
            if let Some(column) = self.find_column_mut([&key.left, &key.right][side]) {
                let estimate = &mut column.estimate;
                estimate.distinct_count = estimate.distinct_count.min(count.total);
                estimate.local_distinct_count = estimate.local_distinct_count.min(count.local);
                column.determinants.key = Some(Determinant { id, count });
            }
        }
        self.limit_distinct_counts();
    }

    /// Describes the joined keys of input `side` by the smaller domain, if the larger one contains it.
    /// Otherwise no sketch describes them, and a later join must not remove the same keys again.
    fn intersect_sketches(&mut self, keys: &[JoinKey], key_match: &KeyMatch, side: usize) {
        let pairs = key_match.columns[0].iter().zip(&key_match.columns[1]).map(KeyPair::from);
        for (key, [left, right]) in keys.iter().zip(pairs) {
            if let Some(column) = self.find_column_mut([&key.left, &key.right][side]) {
                let is_left_smaller = left.estimate.domain_size <= right.estimate.domain_size;
                column.sketch = match left.sketch.bound_contained_share(&right.sketch) < 1.0 {
                    true => Default::default(),
                    false => if is_left_smaller { left } else { right }.sketch.clone(),
                };
            }
        }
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
        let equal = self.find_determinants(source);
        let own = self.find_determinants(target);
        for column in &mut self.columns {
            if column.determinants.determines(&own) || Some(column.field.id) == target.as_column() {
                column.determinants.determined_scans |= equal.determined_scans;
            }
        }
        let Some(column) = self.find_column_mut(target) else { return };
        column.determinants.equal_scans |= equal.equal_scans;
        column.determinants.largest_row_count =
            column.determinants.largest_row_count.max(equal.largest_row_count);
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
}

/// Whether a left row is output only if it has a match.
fn removes_left_rows(kind: JoinKind) -> bool {
    matches!(kind, JoinKind::Inner | JoinKind::Semi)
}
