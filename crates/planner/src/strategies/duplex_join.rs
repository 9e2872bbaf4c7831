//! Joins two inputs with one home each on both homes, so that both directions of their cut carry rows.
//!
//! A predicate on an integer join key divides the keys between the homes. Equal keys, and all NULLs,
//! are on one side of it, so this is valid for every join kind, as a shuffle is. Inputs of `a` and
//! `b` bytes take the time of `a * b / (a + b)` bytes instead of `min(a, b)`.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, Plan};
use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, NodeId};

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::estimation::profile::UNIQUE_RATIO;
use crate::planner::Planner;
use crate::strategies::join_placement::has_large_message;

/// The key range is divided into this many periods. Unlike a hash, ranges keep the gaps between
/// keys small, and many of them even out skew.
const PERIOD_COUNT: f64 = 64.0;

/// Selects the keys whose absolute value, modulo `period`, is on one side of `threshold`.
#[derive(Clone, Copy, Hash)]
struct KeyPartition {
    period: i64,
    threshold: i64,
    /// The side below the threshold also has the NULLs.
    is_below: bool,
}

impl KeyPartition {
    fn get_share(self) -> f64 {
        let lower_share = self.threshold as f64 / self.period as f64;
        if self.is_below { lower_share } else { 1.0 - lower_share }
    }

    fn build_predicate(self, key: &Expr) -> Expr {
        let arguments = vec![key.clone().cast_to(DataType::BigInt), Expr::bigint(self.period)];
        let remainder = Expr::call(Function::Modulo, arguments, DataType::BigInt);
        // Division truncates toward zero, so the quotient is zero for either sign.
        let arguments = vec![remainder, Expr::bigint(self.threshold)];
        let operands =
            vec![Expr::call(Function::Divide, arguments, DataType::BigInt), Expr::bigint(0)];
        if !self.is_below {
            return Expr::predicate(Function::NotEqual, operands);
        }
        let is_null = Expr::predicate(Function::IsNull, vec![key.clone()]);
        Expr::join_disjuncts([Expr::predicate(Function::Equal, operands), is_null])
    }
}

pub fn join_at_both_homes(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let Some((key, partitions)) = divide_keys(planner, join, left, right) else {
        return Vec::new();
    };
    let (left, right) = (&planner.share_rows(left), &planner.share_rows(right));
    let joins = partitions.map(|(partition, home)| {
        let [left, right] = [(left, &key.left), (right, &key.right)]
            .map(|(input, key)| gather_partition(planner, input, key, partition, home));
        planner.apply_join(join, &left, &right)
    });
    let fields = joins[0].profile.list_fields();
    let mut union = Rc::unwrap_or_clone(planner.create_union(joins.into(), &fields));
    // The result is that of any other strategy, so its estimates must be too.
    union.profile = left.profile.join(&right.profile, join);
    union.profile.redistribute(2.0);
    union.lineage = left.lineage.wrapping_add(right.lineage);
    vec![planner.estimator.apply_feedback(union)]
}

/// Returns the key to divide, and each home's partition. The larger input's home joins more keys.
fn divide_keys<'j>(
    planner: &Planner,
    join: &'j Join,
    left: &PlanAlternative,
    right: &PlanAlternative,
) -> Option<(&'j JoinKey, [(KeyPartition, NodeId); 2])> {
    let measure_input = |input: &PlanAlternative| {
        let (home, size) = (input.get_only_node()?, planner.estimator.estimate_message_size(input));
        // A partition does not inherit the measured size of its input's rows.
        let is_estimated = planner.estimator.find_observed_size(input).is_none();
        (is_estimated && has_large_message(planner, input)).then_some((
            size.combined_bytes,
            size.known_share,
            home,
        ))
    };
    let mut sizes = [measure_input(left)?, measure_input(right)?];
    sizes.sort_by(|first, second| first.0.total_cmp(&second.0));
    let [(smaller_bytes, smaller_share, smaller_home), (larger_bytes, larger_share, larger_home)] =
        sizes;
    // An error unbalances the directions, so the gain must exceed the guessed share of the bytes, and
    // the error of a distinct count.
    let gained_share = smaller_bytes / (smaller_bytes + larger_bytes);
    let is_reliable = gained_share > 1.0 - smaller_share.min(larger_share).min(UNIQUE_RATIO);
    if smaller_home == larger_home || !(is_reliable || planner.policy.tries_all_strategies()) {
        return None;
    }
    let estimate_key = |key: &'j JoinKey| {
        let is_integer = key.left.get_type().is_integer() && key.right.get_type().is_integer();
        let estimate = left.profile.estimate_expr(&key.left);
        is_integer.then_some((key, estimate.distinct_count, estimate.range?))
    };
    let keys = join.keys.iter().filter_map(estimate_key);
    let (key, _, (low, high)) = keys.max_by(|first, second| first.1.total_cmp(&second.1))?;
    // An odd period rarely divides the stride of generated identifiers.
    let period = ((high - low) / PERIOD_COUNT).max(2.0) as i64 | 1;
    let threshold = (period as f64 * larger_bytes / (smaller_bytes + larger_bytes)) as i64;
    let create_partition = |is_below| KeyPartition { period, threshold, is_below };
    Some((key, [(create_partition(true), larger_home), (create_partition(false), smaller_home)]))
}

fn gather_partition(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    key: &Expr,
    partition: KeyPartition,
    home: NodeId,
) -> Rc<PlanAlternative> {
    let filter = Plan::default().filter(partition.build_predicate(key));
    let mut rows = planner.derive_alternative(filter, input);
    rows.profile = input.profile.clone();
    rows.profile.row_count *= partition.get_share();
    rows.profile.known_row_count *= partition.get_share();
    rows.profile.limit_distinct_counts();
    rows.lineage = rows.lineage.wrapping_add(compute_hash(partition));
    let rows = planner.inherit_combine(Rc::new(rows), input);
    let mut gathered = Rc::unwrap_or_clone(planner.gather_rows(&rows, home));
    if let Some(transfer) = gathered.transfer.as_mut() {
        // A measured size may have unbalanced the two directions.
        transfer.is_duplex = planner.estimator.find_observed_size(&rows).is_none();
        gathered.cost.transfer_seconds -= transfer.busy_seconds * (1.0 - transfer.get_time_share());
    }
    Rc::new(gathered)
}
