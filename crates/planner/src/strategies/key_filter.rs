//! Removes the rows that have no match in another input, before they are aggregated or moved.
//!
//! A key filter is a semijoin with a set of keys, or of their hashes. Sorted hashes are coded by
//! their gaps, in `log2(1 / p) + 2` bits each for a false positive rate of `p`, where a Bloom filter
//! takes `1.44 * log2(1 / p)`. Both kinds of set merge at every hop, as any partial aggregate does.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan};
use cutwise_expression::{Expr, Function};
use cutwise_types::DataType;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::estimation::join_estimate::KeyMatch;
use crate::planner::Planner;
use crate::strategies::join_placement::{create_join, deliver_matches};

/// A filter that leaves more than this share of the rows is not tried.
pub const MAX_MATCHED_SHARE: f64 = 0.7;
/// The bounds on the buckets for each expected key. The lower one leaves a useful filter if there
/// are several times more keys than expected.
const BUCKETS_PER_KEY: (f64, f64) = (8.0, 1e6);

/// Returns the index of the bucket, of `bucket_count`, to which `keys` hash.
pub fn build_bucket_index(keys: impl IntoIterator<Item = Expr>, bucket_count: i64) -> Expr {
    let arguments = keys.into_iter().chain([Expr::bigint(bucket_count)]).collect();
    Expr::call(Function::HashBucket, arguments, DataType::BigInt)
}

/// A set of keys that has reached the nodes of the rows that it filters.
struct KeyFilter<'a> {
    /// The left sides refer to those rows, and the right sides to `source`.
    keys: &'a [JoinKey],
    source: &'a PlanAlternative,
    semijoin: &'a Join,
    key_set: Rc<PlanAlternative>,
    false_positive_rate: f64,
}

/// Lists the ways to remove rows of `target`, the left side of `keys`, that match no row of
/// `source`. The caller shares `source` if it has other readers.
pub fn apply_key_filter(
    planner: &Planner,
    target: &Rc<PlanAlternative>,
    source: &Rc<PlanAlternative>,
    keys: &[JoinKey],
) -> PlanAlternatives {
    if !is_selective(planner, target, source, keys) {
        return Vec::new();
    }
    let apply_encoding = |(encoded_keys, false_positive_rate)| {
        let (semijoin, key_set) = prepare_semijoin(planner, encoded_keys, source);
        let key_set = deliver_matches(planner, &semijoin, target, &key_set).swap_remove(0);
        let filter = KeyFilter { keys, source, semijoin: &semijoin, key_set, false_positive_rate };
        filter_rows(planner, target, &filter)
    };
    let encodings = [(keys.to_vec(), 0.0)].into_iter();
    encodings.chain(hash_keys(planner, target, source, keys)).map(apply_encoding).collect()
}

pub fn is_selective(
    planner: &Planner,
    target: &PlanAlternative,
    source: &PlanAlternative,
    keys: &[JoinKey],
) -> bool {
    let key_match = target.profile.match_keys(&source.profile, keys, JoinKind::Semi);
    planner.policy.tries_all_strategies()
        || assume_matched_share(planner, &key_match) <= MAX_MATCHED_SHARE
}

/// The estimates assume that the smaller key set lies in the larger, which justifies no refusal.
fn assume_matched_share(planner: &Planner, key_match: &KeyMatch) -> f64 {
    let assumes_dangling_keys = planner.options.assumes_dangling_keys && !key_match.is_filtered;
    let max_share = if assumes_dangling_keys { 1.0 - MAX_MATCHED_SHARE } else { 1.0 };
    key_match.get_matched_share(0).min(max_share)
}

/// Returns a semijoin on `keys`, and its right input: the distinct right keys of `source`.
pub fn prepare_semijoin(
    planner: &Planner,
    mut keys: Vec<JoinKey>,
    source: &Rc<PlanAlternative>,
) -> (Join, Rc<PlanAlternative>) {
    let mut group_by = Vec::new();
    for key in &mut keys {
        let field = planner.allocate_field(key.right.get_type().clone());
        group_by.push((field.id, std::mem::replace(&mut key.right, field.to_expr())));
    }
    (
        create_join(JoinKind::Semi, keys, None),
        planner.aggregate_partially(source, group_by, Vec::new()),
    )
}

/// Returns the key that compares hashes and its false positive rate, if a hash is shorter than
/// `keys`. The rate minimizes the bytes of the set plus those of the rows that pass wrongly.
fn hash_keys(
    planner: &Planner,
    target: &PlanAlternative,
    source: &PlanAlternative,
    keys: &[JoinKey],
) -> Option<(Vec<JoinKey>, f64)> {
    if !planner.options.hashed_key_filters || keys.iter().any(|key| key.nulls_equal) {
        return None;
    }
    let columns = source.profile.profile_keys(keys.iter().map(|key| &key.right));
    let key_count = source.profile.count_tuples(&columns).total;
    let target_bits = 8.0 * target.profile.estimate_bytes(target.count_combined_rows());
    let buckets_per_key = (target_bits * std::f64::consts::LN_2 / key_count)
        .clamp(BUCKETS_PER_KEY.0, BUCKETS_PER_KEY.1);
    let hash_bits = (key_count * buckets_per_key).log2().round().min(60.0);
    let key_bits: f64 = columns.iter().map(|column| 8.0 * column.estimate.value_bytes).sum();
    let saved_bytes = key_count * (key_bits - hash_bits - 1.0) / 8.0;
    if saved_bytes < planner.network.get_round_bytes() && !planner.policy.tries_all_strategies() {
        return None;
    }
    let bucket_count = 1 << hash_bits as u32;
    let key = JoinKey {
        left: build_bucket_index(keys.iter().map(|key| key.left.clone()), bucket_count),
        right: build_bucket_index(keys.iter().map(|key| key.right.clone()), bucket_count),
        nulls_equal: false,
    };
    Some((vec![key], key_count / bucket_count as f64))
}

/// Filters the input of `rows` instead, if `rows` are groups of the filter's keys.
fn filter_rows(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    filter: &KeyFilter,
) -> Rc<PlanAlternative> {
    if let Plan::Aggregate(aggregate) = &rows.operator
        && filter.keys.iter().all(|key| {
            (aggregate.group_by.iter())
                .any(|(id, expr)| *expr == key.left && expr.as_column() == Some(*id))
        })
    {
        // The input's own reductions may refer to the atoms of another block.
        let mut input = rows.inputs[0].clone();
        Rc::make_mut(&mut input).profile.reductions = rows.profile.reductions.clone();
        let input = filter_rows(planner, &input, filter);
        let groups = planner.derive_alternative(rows.operator.clone(), &input);
        return planner
            .estimator
            .apply_feedback(PlanAlternative { combine: rows.combine.clone(), ..groups });
    }
    let source = &filter.source.profile;
    let key_match = rows.profile.match_keys(source, filter.keys, JoinKind::Semi);
    let matched_share = assume_matched_share(planner, &key_match);
    let share = matched_share + (1.0 - matched_share) * filter.false_positive_rate;
    let mut profile = rows.profile.clone();
    profile.keep_matches(filter.keys, &key_match, 0, share);
    // The estimate is never below one row.
    let share = profile.row_count / rows.profile.row_count;
    profile.reductions = profile.reductions.add_filter(&source.reductions, share);
    let filtered = planner.create_join_alternative(filter.semijoin, rows, &filter.key_set, profile);
    planner.estimator.apply_feedback(PlanAlternative {
        lineage: rows.lineage,
        combine: rows.combine.clone(),
        ..filtered
    })
}
