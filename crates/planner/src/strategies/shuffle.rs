//! Brings matching rows together by dividing their keys among many nodes.

use std::rc::Rc;

use cutwise_algebra::{Combine, ExchangeKind, Join, JoinKind, KeyRanges, RangeCondition, Shuffle};
use cutwise_expression::Expr;
use cutwise_topology::{GraphChanges, Partitions};
use cutwise_types::NodeSet;
use itertools::{Itertools, iproduct};

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::cost::shuffle::ShuffleSize;
use crate::estimation::profile::{Profile, UNIQUE_RATIO};
use crate::exchange::charge_region_cut;
use crate::planner::Planner;
use crate::strategies::derived_columns::ColumnSources;
use crate::strategies::join_placement::has_large_message;
use crate::strategies::partitioning::Partitioner;
use crate::strategies::period_join::join_by_periods;

/// The other keys are left out if no value of one key has this share of the rows. Messages are then shorter.
const MAX_SINGLE_KEY_SHARE: f64 = 1e-4;
/// Up to this share, a join tries one key as well as all.
const MAX_TRIED_KEY_SHARE: f64 = 0.01;
/// A hash of several keys divides each link's rows among about this many messages, at random.
const HASHED_MESSAGE_COUNT: f64 = 256.0;
/// A range is this many times as wide as the band, so one row in as many is copied.
const RANGE_WIDTH_FACTOR: i128 = 32;

/// Estimates the share of the rows that have the most frequent value of `key`.
pub fn estimate_greatest_share(profile: &Profile, key: &Expr) -> f64 {
    let estimate = profile.estimate_expr(key);
    (estimate.distinct_count.recip() + estimate.get_significant_skew().sqrt())
        .max(estimate.null_fraction)
        .min(1.0)
}

/// Returns the indexes of the `keys` that a shuffle of `rows` should use, the most selective first.
fn choose_keys(rows: &Profile, keys: &[Expr]) -> Vec<usize> {
    let shares = keys.iter().map(|key| estimate_greatest_share(rows, key)).collect_vec();
    let mut indexes = (0..keys.len()).collect_vec();
    indexes.sort_by(|&left, &right| shares[left].total_cmp(&shares[right]));
    if shares[indexes[0]] < MAX_SINGLE_KEY_SHARE {
        indexes.truncate(1);
    }
    indexes
}

/// Whether each of `rows` is already on the node to which a shuffle by `keys` would send it.
fn is_in_partitions(rows: &PlanAlternative, keys: &[Expr], partitions: &Partitions) -> bool {
    let Profile { partition_keys: Some(ids), partitioner: Some(Partitioner::Hash(own)), .. } =
        &rows.profile
    else {
        return false;
    };
    keys.iter().map(Expr::as_column).eq(ids.iter().copied().map(Some))
        && **own == *partitions
        && *rows.nodes == partitions.receivers
}

impl Planner<'_> {
    /// Brings the rows with equal `keys` to one of `receivers`, and combines them.
    pub fn partition_rows(
        &self,
        input: &Rc<PlanAlternative>,
        keys: &[Expr],
        receivers: &Rc<NodeSet>,
    ) -> Rc<PlanAlternative> {
        let keys = choose_keys(&input.profile, keys).into_iter().map(|index| keys[index].clone());
        self.shuffle_rows(input, &keys.collect_vec(), &self.network.choose_partitions(receivers))
    }

    /// Divides the rows among `partitions` by `keys`, and combines them.
    pub fn shuffle_rows(
        &self,
        input: &Rc<PlanAlternative>,
        keys: &[Expr],
        partitions: &Rc<Partitions>,
    ) -> Rc<PlanAlternative> {
        self.create_shuffle(input, keys, KeyRanges::SINGLE_KEYS, partitions, false)
    }

    /// If it `is_duplex`, an equally long shuffle crosses the same cut in the other direction.
    fn create_shuffle(
        &self,
        input: &Rc<PlanAlternative>,
        keys: &[Expr],
        ranges: KeyRanges,
        partitions: &Rc<Partitions>,
        is_duplex: bool,
    ) -> Rc<PlanAlternative> {
        if ranges == KeyRanges::SINGLE_KEYS && is_in_partitions(input, keys, partitions) {
            return input.clone();
        }
        self.omit_derived_columns(input, keys, |input| {
            let merge_keys = input.list_merge_keys();
            let is_merge_key = |id| merge_keys.iter().any(|key| key.as_column() == Some(id));
            let has_copies = ranges.offsets[0] != ranges.offsets[1];
            let may_merge = !has_copies
                && !merge_keys.is_empty()
                && keys.iter().all(|key| key.references_only(&is_merge_key));
            let combine = match may_merge && self.options.in_network_merging {
                true => input.combine.clone(),
                false => Combine::Concatenate,
            };
            let mut size = self.estimate_shuffle_size(input, keys, ranges);
            if let Combine::Merge { key_count, .. } = combine {
                // A frequent key has one row for each group on a link.
                size.greatest_share *= f64::from(key_count > keys.len());
            } else {
                size.merged_bytes = size.sent_bytes;
                let (row_count, key_count) =
                    (input.profile.row_count, input.profile.count_keys(keys).total);
                size = size.spread_keys(row_count, key_count, input.nodes.len()).unwrap_or(size);
            }
            let mut transfer = self.network.estimate_shuffle(&input.nodes, partitions, size);
            charge_region_cut(self, input, &mut transfer);
            transfer.time_share = if is_duplex { 0.5 } else { 1.0 };
            let mut profile = input.profile.clone();
            profile.redistribute(partitions.receivers.len() as f64);
            profile.largest_share = profile.largest_share.max(size.greatest_share);
            if !has_copies {
                profile.partition_keys = keys.iter().map(Expr::as_column).collect();
            }
            if ranges == KeyRanges::SINGLE_KEYS {
                profile.partitioner = Some(Partitioner::Hash(partitions.clone()));
            }
            // Lowering fills in the graph and the steps.
            let kind = ExchangeKind::Shuffle(Shuffle {
                keys: keys.to_vec(),
                ranges,
                partitions: Partitions::clone(partitions),
                combine,
                changes: GraphChanges::default(),
                wave_count: 1,
                spreads_keys: self.policy.make_choice(size.spreads_keys, input.lineage),
                step_milliseconds: 1,
            });
            let receivers = Rc::new(partitions.receivers.clone());
            let exchange = Rc::new(self.create_exchange(input, kind, receivers, profile, transfer));
            if has_copies { exchange } else { self.merge_locally(&exchange, &input.combine) }
        })
    }

    fn estimate_shuffle_size(
        &self,
        input: &PlanAlternative,
        keys: &[Expr],
        ranges: KeyRanges,
    ) -> ShuffleSize {
        let (profile, size) = (&input.profile, self.estimator.estimate_message_size(input));
        let mut greatest_share: f64 =
            keys.iter().map(|key| estimate_greatest_share(profile, key)).product();
        if ranges.width > 1 {
            let span = profile.estimate_expr(&keys[0]).range.map_or(0.0, |(low, high)| high - low);
            greatest_share = greatest_share.max(ranges.width as f64 / span).min(1.0);
        }
        let estimate_bytes =
            |count: f64| count * profile.estimate_bytes((profile.row_count / count).max(1.0));
        let is_hashed = keys.len() > 1
            && profile.node_count < HASHED_MESSAGE_COUNT
            && profile.row_count > HASHED_MESSAGE_COUNT;
        let growth = match is_hashed {
            true => {
                (estimate_bytes(HASHED_MESSAGE_COUNT) / estimate_bytes(profile.node_count)).max(1.0)
            }
            false => 1.0,
        };
        ShuffleSize {
            sent_bytes: growth * size.sent_bytes,
            merged_bytes: growth * size.combined_bytes,
            known_share: size.known_sent_share / growth,
            sender_share: profile.get_busiest_share(),
            greatest_share,
            spreads_keys: false,
        }
    }
}

/// Lists the joins that shuffle both inputs: by their equal keys, or by the ranges of a band or of periods.
pub fn join_by_shuffle(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    if !has_large_message(planner, left) || !has_large_message(planner, right) {
        return Vec::new();
    }
    let wider = if left.nodes.len() >= right.nodes.len() { left } else { right };
    let is_duplex = wider.nodes.len() == 1;
    let partitions = match is_duplex {
        true => divide_between_homes(planner, [left, right]),
        false => Some(planner.network.choose_partitions(&wider.nodes)),
    };
    let Some(partitions) = partitions else { return Vec::new() };
    let join_shuffled = |sides: [(Vec<Expr>, KeyRanges); 2]| {
        let [left, right] =
            [(left, &sides[0]), (right, &sides[1])].map(|(input, (keys, ranges))| {
                planner.create_shuffle(input, keys, *ranges, &partitions, is_duplex)
            });
        planner.apply_join(join, &left, &right)
    };
    let mut joins = Vec::new();
    if !join.keys.is_empty() {
        let keys: [Vec<Expr>; 2] = [
            join.keys.iter().map(|key| key.left.clone()).collect(),
            join.keys.iter().map(|key| key.right.clone()).collect(),
        ];
        let (larger, larger_keys) = match left.profile.row_count >= right.profile.row_count {
            true => (left, &keys[0]),
            false => (right, &keys[1]),
        };
        let indexes = choose_keys(&larger.profile, larger_keys);
        let first_share = estimate_greatest_share(&larger.profile, &larger_keys[indexes[0]]);
        let lengths =
            [indexes.len()].into_iter().chain((first_share < MAX_TRIED_KEY_SHARE).then_some(1));
        for length in lengths.dedup() {
            joins.push(join_shuffled(keys.each_ref().map(|keys| {
                let keys = indexes[..length].iter().map(|&index| keys[index].clone());
                (keys.collect(), KeyRanges::SINGLE_KEYS)
            })));
        }
    }
    let band_join = find_band(join, left, right).map(join_shuffled);
    joins.extend(band_join.or_else(|| join_by_periods(planner, join, [left, right], &partitions)));
    joins
}

/// Both directions of the cut between two homes then carry rows. Inputs of `a` and `b` bytes take the
/// time of `a * b / (a + b)` bytes instead of `min(a, b)`.
fn divide_between_homes(
    planner: &Planner,
    inputs: [&Rc<PlanAlternative>; 2],
) -> Option<Rc<Partitions>> {
    let [first, second] = inputs.map(|input| planner.estimator.estimate_message_size(input));
    let mut weights = [
        (inputs[0].get_only_node()?, first.sent_bytes),
        (inputs[1].get_only_node()?, second.sent_bytes),
    ];
    weights.sort_by_key(|weight| weight.0);
    // An error unbalances the directions, so the gain must exceed the guessed share of the bytes, and
    // the error of a distinct count.
    let gained_share =
        first.sent_bytes.min(second.sent_bytes) / (first.sent_bytes + second.sent_bytes);
    let is_reliable =
        gained_share > 1.0 - first.known_share.min(second.known_share).min(UNIQUE_RATIO);
    (planner.options.duplex_join
        && weights[0].0 != weights[1].0
        && (is_reliable || planner.policy.tries_all_strategies()))
    .then(|| Rc::new(Partitions::choose_by_weight(&weights)))
}

/// If `join` bounds the difference between a column of each input from both sides, returns those columns
/// with ranges that give each left row one node, and copy its matches there.
fn find_band(
    join: &Join,
    left: &PlanAlternative,
    right: &PlanAlternative,
) -> Option<[(Vec<Expr>, KeyRanges); 2]> {
    let residual = join.residual.as_ref().filter(|_| join.kind != JoinKind::Full)?;
    let conditions =
        RangeCondition::list_conditions(residual, &|id| right.profile.find_column(id).is_some());
    let conditions = conditions.iter().filter(|condition| condition.rejects_nulls());
    let find_offsets = |(upper, lower): (&RangeCondition, &RangeCondition)| {
        (upper.is_upper_bound && !lower.is_upper_bound).then_some(())?;
        // Each side's column, and by how much its expressions in the two conditions may exceed that.
        let resolve_side = |rows, exprs: [&Expr; 2]| {
            let [first, second] = exprs.map(|expr| ColumnSources::new(rows, expr));
            let column = first.get_column()?.to_expr();
            let sources = ColumnSources::new(rows, &column);
            Some((column, first.find_difference(&sources)?, second.find_difference(&sources)?))
        };
        let (left_key, upper_bound, lower_bound) = resolve_side(left, [upper.bound, lower.bound])?;
        let (right_key, upper_value, lower_value) =
            resolve_side(right, [upper.value, lower.value])?;
        let (low, high) = (upper_value[0] - upper_bound[1], lower_value[1] - lower_bound[0]);
        let types = [left_key.get_type(), right_key.get_type()];
        let has_same_unit = types[0] == types[1] || types.iter().all(|side| side.is_integer());
        (has_same_unit && low <= high && high.max(-low) <= KeyRanges::MAX_OFFSET.into())
            .then_some((left_key, right_key, low, high))
    };
    let (left_key, right_key, low, high) = iproduct!(conditions.clone(), conditions)
        .filter_map(find_offsets)
        .min_by_key(|(.., low, high)| high - low)?;
    let width =
        ((high - low).max(1) * RANGE_WIDTH_FACTOR).min(4 * i128::from(KeyRanges::MAX_OFFSET));
    let ranges = |offsets| KeyRanges { width: width as i64, offsets };
    Some([(vec![left_key], ranges([0, 0])), (vec![right_key], ranges([low as i64, high as i64]))])
}
