//! Semi and anti joins of two nearly equal key sets, each on one node.
//!
//! Both sides divide their keys into buckets by a hash, and sum a second hash over each bucket. Only those
//! digests, and the keys of the buckets in which they differ, cross links. The second hash has 62 bits and a
//! seed of its own in each query, so two different buckets have equal digests with a probability of 2^-62.

use std::rc::Rc;

use cutwise_algebra::{AggregateCall, AggregateFunction, Join, JoinKey, JoinKind};
use cutwise_expression::Expr;
use cutwise_types::DataType;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::profile::ColumnProfile;
use crate::planner::Planner;
use crate::strategies::join_placement::create_join;
use crate::strategies::key_filter::{build_bucket_index, prepare_semijoin};

/// The digests then take about 5 bits for each key.
const KEYS_PER_BUCKET: f64 = 16.0;
const EXCHANGE_COUNT: f64 = 3.0;
const DIGEST_COUNT: i64 = 1 << 62;
/// With more changed buckets, a key filter or the keys themselves are as cheap.
const MAX_CHANGED_SHARE: f64 = 0.5;

/// Returns a join on the node of `left`, if the statistics show that few keys are on only one side.
pub fn join_by_reconciliation(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    let ([key], JoinKind::Semi | JoinKind::Anti, None) =
        (&join.keys[..], join.kind, &join.residual)
    else {
        return None;
    };
    let [left_home, right_home] = [left.get_only_node()?, right.get_only_node()?];
    // Different values of other types can have one hash under every seed.
    if !key.left.get_type().is_integer() || !key.right.get_type().is_integer() {
        return None;
    }
    let columns =
        [left.profile.profile_keys([&key.left]), right.profile.profile_keys([&key.right])];
    let changed_share =
        -(-KEYS_PER_BUCKET * estimate_difference(&columns[0][0], &columns[1][0])).exp_m1();
    if changed_share > MAX_CHANGED_SHARE && !planner.policy.tries_all_strategies() {
        return None;
    }
    let bucket_count = (columns[1][0].estimate.distinct_count / KEYS_PER_BUCKET).max(3.0) as i64;
    let get_bucket = |key: &Expr| build_bucket_index([key.clone()], bucket_count);
    let pair_keys = |left: &Expr, right: &Expr, nulls_equal| JoinKey {
        left: left.clone(),
        right: right.clone(),
        nulls_equal,
    };
    let select_rows = |kind,
                       keys,
                       rows: &Rc<PlanAlternative>,
                       other: &Rc<PlanAlternative>,
                       share| {
        let mut profile = rows.profile.clone();
        profile.sample_rows(share);
        let rows =
            planner.create_join_alternative(&create_join(kind, keys, None), rows, other, profile);
        planner
            .estimator
            .apply_feedback(PlanAlternative { lineage: compute_hash((rows.lineage, kind)), ..rows })
    };
    let list_keys = |rows: &Rc<PlanAlternative>, key: &Expr| {
        let (semijoin, keys) = prepare_semijoin(planner, vec![pair_keys(key, key, false)], rows);
        (planner.create_shared_value(&keys), semijoin.keys[0].right.clone())
    };
    let compute_digests = |keys: &Rc<PlanAlternative>, key: &Expr| {
        let [bucket, digest] = [DataType::BigInt, DataType::Numeric(None)]
            .map(|data_type| planner.allocate_field(data_type));
        let hash = build_bucket_index(
            [Expr::bigint(planner.context.seed as i64), key.clone()],
            DIGEST_COUNT,
        );
        let call = AggregateCall::new(AggregateFunction::Sum, vec![hash], digest.data_type.clone());
        let digests = planner.aggregate_partially(
            keys,
            vec![(bucket.id, get_bucket(key))],
            vec![(digest.id, call)],
        );
        (digests, [bucket.to_expr(), digest.to_expr()])
    };

    let left = planner.share_rows(left);
    let ((left_keys, left_key), (right_keys, right_key)) =
        (list_keys(&left, &key.left), list_keys(right, &key.right));
    let (left_digests, left_columns) = compute_digests(&left_keys, &left_key);
    let (right_digests, right_columns) = compute_digests(&right_keys, &right_key);
    let keys =
        left_columns.iter().zip(&right_columns).map(|(left, right)| pair_keys(left, right, false));
    let right_digests = planner.gather_rows(&right_digests, left_home);
    let changed =
        select_rows(JoinKind::Anti, keys.collect(), &left_digests, &right_digests, changed_share);
    let (changed, bucket) = list_keys(&changed, &left_columns[0]);
    let select_changed = |keys: &Rc<PlanAlternative>, key: &Expr, home| {
        // The bucket and the digest of a NULL key are NULL, so that bucket always counts as changed.
        let join_keys = vec![pair_keys(&get_bucket(key), &bucket, true)];
        select_rows(
            JoinKind::Semi,
            join_keys,
            keys,
            &planner.gather_rows(&changed, home),
            changed_share,
        )
    };
    let missing_keys = select_rows(
        JoinKind::Anti,
        vec![pair_keys(&left_key, &right_key, key.nulls_equal)],
        &select_changed(&left_keys, &left_key, left_home),
        &planner.gather_rows(&select_changed(&right_keys, &right_key, right_home), left_home),
        1.0 / KEYS_PER_BUCKET,
    );
    let kind = if join.kind == JoinKind::Anti { JoinKind::Semi } else { JoinKind::Anti };
    let inverse_join = create_join(kind, vec![pair_keys(&key.left, &left_key, true)], None);
    let profile = left.profile.join(&right.profile, join);
    let mut rows = planner.create_join_alternative(&inverse_join, &left, &missing_keys, profile);
    rows.cost.overhead_seconds -= EXCHANGE_COUNT * planner.policy.get_follow_up_discount_seconds();
    let lineage = left.lineage.wrapping_add(right.lineage);
    Some(planner.estimator.apply_feedback(PlanAlternative { lineage, ..rows }))
}

/// Estimates the keys that only one side has, as a share of all. Filters remove keys independently.
fn estimate_difference(left: &ColumnProfile, right: &ColumnProfile) -> f64 {
    /// A sketch does not show a smaller difference.
    const RESOLUTION: f64 = 0.005;
    let removed_shares = [left, right].map(|column| {
        (1.0 - column.estimate.distinct_count / column.sketch.get_value_count()).max(0.0)
    });
    let similarity = left.sketch.estimate_similarity(&right.sketch).unwrap_or(0.0);
    RESOLUTION + 1.0 - similarity + removed_shares[0] + removed_shares[1]
}
