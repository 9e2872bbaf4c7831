//! Semi and anti joins of two nearly equal key sets, each on one node.
//!
//! Both sides divide their keys into buckets by a hash, and sum a short second hash over each bucket. Only those
//! digests, and the keys of the buckets in which they differ, cross links. A digest of 186 bits then checks the
//! keys of all other buckets together. If it differs, those keys cross too. Each query has its own seeds.

use std::rc::Rc;

use cutwise_algebra::{AggregateCall, AggregateFunction, Join, JoinKey, JoinKind};
use cutwise_expression::Expr;
use cutwise_types::{DataType, mix_bits};

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::profile::ColumnProfile;
use crate::planner::Planner;
use crate::strategies::join_placement::create_join;
use crate::strategies::key_filter::{build_bucket_index, prepare_semijoin};

/// The digests then take about 2 bits for each key.
const KEYS_PER_BUCKET: f64 = 16.0;
const EXCHANGE_COUNT: f64 = 5.0;
const BUCKET_HASH_BITS: u32 = 26;
/// Tests use this many, so that different buckets have equal digests.
const FORCED_HASH_BITS: u32 = 0;
const CHECK_HASH_BITS: u32 = 62;
const CHECK_HASH_COUNT: u64 = 3;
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
    let sum_hashes = |key: &Expr, seed_index: u64, bit_count: u32| {
        let seed = Expr::bigint(mix_bits(planner.context.seed.wrapping_add(seed_index)) as i64);
        let hash = build_bucket_index([seed, key.clone()], 1 << bit_count);
        let digest = planner.allocate_field(DataType::Numeric(None));
        (digest.id, AggregateCall::new(AggregateFunction::Sum, vec![hash], digest.data_type))
    };
    let is_forced = planner.policy.get_forced_choice(left.lineage) == Some(false);
    let compute_digests = |keys: &Rc<PlanAlternative>, key: &Expr| {
        let group_by = vec![(planner.allocate_field(DataType::BigInt).id, get_bucket(key))];
        let call = sum_hashes(key, 0, if is_forced { FORCED_HASH_BITS } else { BUCKET_HASH_BITS });
        let mut digests = planner.aggregate_partially(keys, group_by, vec![call]);
        let digest = &mut Rc::make_mut(&mut digests).profile.columns[1];
        digest.estimate.value_bytes = f64::from(BUCKET_HASH_BITS + 3) / 8.0;
        digests
    };
    // Returns the `rows` that `other` lacks.
    let subtract_rows =
        |rows: &Rc<PlanAlternative>, other: &Rc<PlanAlternative>, nulls_equal, share| {
            let fields = rows.profile.list_fields().into_iter().zip(other.profile.list_fields());
            let keys =
                fields.map(|(own, other)| pair_keys(&own.to_expr(), &other.to_expr(), nulls_equal));
            select_rows(JoinKind::Anti, keys.collect(), rows, other, share)
        };

    let left = planner.share_rows(left);
    let ((left_keys, left_key), (right_keys, right_key)) =
        (list_keys(&left, &key.left), list_keys(right, &key.right));
    let right_digests = planner.gather_rows(&compute_digests(&right_keys, &right_key), left_home);
    let digests = [compute_digests(&left_keys, &left_key), right_digests]
        .map(|digests| planner.create_shared_value(&digests));
    // The bucket and the digest of a NULL key are NULL, so that bucket always counts as changed.
    let changed = [0, 1]
        .map(|side| subtract_rows(&digests[side], &digests[1 - side], false, changed_share / 2.0));
    let fields = [DataType::BigInt, DataType::Numeric(None)]
        .map(|data_type| planner.allocate_field(data_type));
    let (changed, bucket) =
        list_keys(&planner.create_union(changed.into(), &fields), &fields[0].to_expr());
    // Returns the keys of the changed buckets, the other keys, and the digest of those.
    let divide_keys = |keys: &Rc<PlanAlternative>, key: &Expr, home| {
        let changed = planner.create_shared_value(&planner.gather_rows(&changed, home));
        let select_keys = |kind, share| {
            select_rows(
                kind,
                vec![pair_keys(&get_bucket(key), &bucket, true)],
                keys,
                &changed,
                share,
            )
        };
        let other_keys = select_keys(JoinKind::Anti, 1.0 - changed_share);
        let calls = (1..=CHECK_HASH_COUNT).map(|index| sum_hashes(key, index, CHECK_HASH_BITS));
        let digest = planner.aggregate_partially(&other_keys, Vec::new(), calls.collect());
        (select_keys(JoinKind::Semi, changed_share), other_keys, digest)
    };
    let (left_changed, left_others, left_digest) = divide_keys(&left_keys, &left_key, left_home);
    let (right_changed, right_others, right_digest) =
        divide_keys(&right_keys, &right_key, right_home);
    let left_digest = planner.gather_rows(&left_digest, right_home);
    let mismatch =
        planner.create_shared_value(&subtract_rows(&right_digest, &left_digest, true, 1.0));
    let list_compared_keys = |changed_keys, other_keys: &Rc<PlanAlternative>, home| {
        let mismatch = planner.gather_rows(&mismatch, home);
        let other_keys = select_rows(JoinKind::Semi, Vec::new(), other_keys, &mismatch, 0.0);
        let field = planner.allocate_field(other_keys.profile.columns[0].field.data_type.clone());
        let keys =
            planner.create_union(vec![changed_keys, other_keys], std::slice::from_ref(&field));
        (planner.gather_rows(&keys, left_home), field.to_expr())
    };
    let (left_keys, left_key) = list_compared_keys(left_changed, &left_others, left_home);
    let (right_keys, _) = list_compared_keys(right_changed, &right_others, right_home);
    let missing_keys =
        subtract_rows(&left_keys, &right_keys, key.nulls_equal, 1.0 / KEYS_PER_BUCKET);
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
