//! Exchanges that follow the holder index, so that only keys shared between nodes cross links.

use std::rc::Rc;

use cutwise_algebra::{ExchangeKind, JoinKey, KeySource};
use cutwise_expression::Expr;
use cutwise_types::DataType;
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::context::Setup;
use crate::cost::cpu::estimate_indexing_seconds;
use crate::cost::network::Transfer;
use crate::estimation::profile::ColumnProfile;
use crate::exchange::{MESSAGE_OVERHEAD_BYTES, profile_combined_rows};
use crate::planner::Planner;
use crate::strategies::partitioning::Partitioner;

/// A build takes about five round trips from the mesh's centre, and a request to it.
const BUILD_PASS_COUNT: f64 = 9.0;
/// How often a key that is newer than an index proves to be shared, so that the plan runs twice.
const RERUN_PROBABILITY: f64 = 0.05;
/// A strategy that sends only to other holders has this many exchanges, which share one setup.
const EXCHANGES_PER_STRATEGY: f64 = 2.0;

/// The traffic of one exchange, and the build of its index.
struct HolderCost {
    transfer: Transfer,
    overhead_seconds: f64,
    setup: Option<Setup>,
}

/// Lists the ways to copy each row of `right` to the nodes where `left` may have a match.
pub fn send_to_holders(
    planner: &Planner,
    left: &PlanAlternative,
    right: &Rc<PlanAlternative>,
    keys: &[JoinKey],
) -> PlanAlternatives {
    let keys: Vec<_> = keys.iter().filter(|key| !key.nulls_equal).collect();
    let build_exchange = |keys: &[&JoinKey]| {
        let source = right.profile.find_key_source(keys.iter().map(|key| &key.right))?;
        let target = left.profile.find_key_source(keys.iter().map(|key| &key.left))?;
        let cost = price_holder_exchange(planner, right, left, [&source, &target], 1.0)?;
        let keys = keys.iter().map(|key| key.right.clone()).collect();
        let kind = ExchangeKind::ToHolders {
            keys,
            source,
            target,
            receivers: (*left.nodes).clone(),
            sender_offset: None,
        };
        let mut profile = right.profile.clone();
        profile.clear_placement();
        let mut exchange =
            planner.create_exchange(right, kind, left.nodes.clone(), profile, cost.transfer);
        exchange.cost.overhead_seconds += cost.overhead_seconds;
        exchange.setup = cost.setup;
        Some(Rc::new(exchange))
    };
    let has_index = |keys: &Vec<&JoinKey>| {
        let source = right.profile.find_key_source(keys.iter().map(|key| &key.right));
        let target = left.profile.find_key_source(keys.iter().map(|key| &key.left));
        source.zip(target).is_some_and(|(source, target)| is_indexed(planner, &source, &target))
    };
    let pairs = list_other_pairs(&keys).filter(has_index).collect_vec();
    list_key_subsets(&keys)
        .chain(pairs.iter().map(Vec::as_slice))
        .filter_map(build_exchange)
        .collect()
}

/// Lists the ways to combine the rows with equal `keys` on a node that holds some of those keys.
pub fn send_to_owners(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
) -> PlanAlternatives {
    let has_index = |keys: &Vec<Expr>| {
        let source = input.profile.find_key_source(keys.iter());
        source.is_some_and(|source| is_indexed(planner, &source, &source))
    };
    let pairs = list_other_pairs(keys).filter(has_index).collect_vec();
    list_key_subsets(keys)
        .chain(pairs.iter().map(Vec::as_slice))
        .filter_map(|keys| send_to_owner(planner, input, keys, 1.0))
        .collect()
}

fn is_indexed(planner: &Planner, source: &KeySource, target: &KeySource) -> bool {
    planner.context.statistics.get_holders(source, target).is_some()
}

/// Lists the ordered pairs of `keys` that [`list_key_subsets`] lacks. A composite key's index has its
/// columns in one order, and a query may have further keys.
fn list_other_pairs<T: Clone + PartialEq>(keys: &[T]) -> impl Iterator<Item = Vec<T>> {
    keys.iter().cloned().permutations(2).filter(move |pair| pair != keys)
}

/// The estimates of `input` are those of the `key_share` of the keys that includes the shared ones.
pub fn send_to_owner(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
    key_share: f64,
) -> Option<Rc<PlanAlternative>> {
    let source = input.profile.find_key_source(keys.iter())?;
    let cost = price_holder_exchange(planner, input, input, [&source, &source], key_share)?;
    let mut profile = profile_combined_rows(input, input.profile.node_count);
    profile.largest_share = input.profile.largest_share;
    profile.is_at_source = input.profile.is_at_source;
    profile.partition_keys = keys.iter().map(Expr::as_column).collect();
    for (column, original) in profile.columns.iter_mut().zip(&input.profile.columns) {
        column.estimate.local_distinct_count = original.estimate.local_distinct_count;
        column.estimate.remote_share = original.estimate.remote_share;
        // All composite keys with a NULL have one owner, which need not hold their parts.
        if matches!(keys, [key] if key.as_column() == Some(column.field.id)) {
            column.origin = original.origin.clone().restrict_to_code();
        }
    }
    profile.limit_distinct_counts();
    profile.partitioner = (keys.len() > 1).then(|| Partitioner::Owners(Rc::new(source.clone())));
    let kind =
        ExchangeKind::ToOwner { keys: keys.to_vec(), source, combine: input.combine.clone() };
    let mut exchange =
        planner.create_exchange(input, kind, input.nodes.clone(), profile, cost.transfer);
    exchange.cost.overhead_seconds += cost.overhead_seconds;
    exchange.setup = cost.setup;
    Some(Rc::new(exchange))
}

/// Copies each of `rows` to the other nodes where `receiver` may have its `key`, and appends the
/// column `sender_offset`. The estimates of `rows` are those of the `key_share` of the keys that is shared.
pub fn send_to_other_holders(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    key: &Expr,
    receiver: &PlanAlternative,
    [source, target]: [&KeySource; 2],
    key_share: f64,
) -> Option<Rc<PlanAlternative>> {
    let cost = price_holder_exchange(planner, rows, receiver, [source, target], key_share)?;
    let offset = planner.allocate_field(DataType::BigInt);
    let kind = ExchangeKind::ToHolders {
        keys: vec![key.clone()],
        source: source.clone(),
        target: target.clone(),
        receivers: (*receiver.nodes).clone(),
        sender_offset: Some(offset.id),
    };
    let mut profile = rows.profile.clone();
    profile.clear_placement();
    profile.columns.push(ColumnProfile::guess(offset, 2.0));
    let mut exchange =
        planner.create_exchange(rows, kind, receiver.nodes.clone(), profile, cost.transfer);
    exchange.cost.overhead_seconds += cost.overhead_seconds / EXCHANGES_PER_STRATEGY;
    exchange.cost.overhead_seconds -= planner.policy.get_follow_up_discount_seconds();
    exchange.setup = cost.setup;
    Some(Rc::new(exchange))
}

/// `sender` has the `key_share` of the keys of `source` that includes the shared ones. Returns `None`
/// if the index is disabled, or cannot be built within the time budget.
fn price_holder_exchange(
    planner: &Planner,
    sender: &PlanAlternative,
    receiver: &PlanAlternative,
    [source, target]: [&KeySource; 2],
    key_share: f64,
) -> Option<HolderCost> {
    if !planner.options.holder_index {
        return None;
    }
    let network = &planner.network;
    let span = network.get_span(planner.context.coordinator, &receiver.nodes);
    let (holders, setup) = match planner.context.statistics.get_holders(source, target) {
        Some(holders) => (holders, None),
        None => {
            let (holders, build_bytes) =
                planner.estimator.guess_holders(sender, receiver, source, target, span.hop_count);
            let busiest_bytes = build_bytes
                * network.estimate_busiest_share(span.hop_count, 1.0 / sender.nodes.len() as f64);
            let sources = [source, target].into_iter().dedup();
            let seconds = BUILD_PASS_COUNT * span.latency_seconds
                + busiest_bytes / network.link_rate
                + sources
                    .map(|source| {
                        estimate_indexing_seconds(planner.estimator.count_largest_keys(source))
                    })
                    .sum::<f64>();
            if seconds > planner.context.time_budget.as_secs_f64() {
                return None;
            }
            let name = compute_hash(source).wrapping_add(compute_hash(target));
            (holders, Some(Setup { name, seconds, filled_share: None }))
        }
    };
    let size = planner.estimator.estimate_message_size(sender);
    let key_count = holders.key_count.max(1) as f64 * key_share;
    let observed = planner.estimator.find_observed_size(sender).copied().unwrap_or_default();
    let shared_bytes = (size.sent_bytes * holders.transfer_count as f64 / key_count)
        .max(observed.routed_byte_count as f64);
    let header_bytes = holders.pair_count as f64 * MESSAGE_OVERHEAD_BYTES;
    let routed_bytes = shared_bytes + header_bytes;
    let widespread_share = (holders.widespread_key_count as f64 / key_count).min(1.0);
    let widespread_bytes = size.sent_bytes * widespread_share;
    let max_hop_count = f64::from(holders.max_hop_count);
    let endpoint_share = sender.profile.get_busiest_share().max(receiver.profile.largest_share);
    let estimate_share = |share| network.estimate_busiest_share(max_hop_count / 2.0, share);
    // Partners exchange a message even without rows, so the headers are spread over all nodes.
    let busiest_bytes = (shared_bytes * estimate_share(endpoint_share)
        + header_bytes * estimate_share(1.0 / sender.nodes.len().min(receiver.nodes.len()) as f64))
    .max(observed.max_routed_byte_count as f64);

    let widespread_seconds = if widespread_share > 0.0 { 2.0 * span.latency_seconds } else { 0.0 };
    let hop_seconds = network.round_seconds
        + network.get_frame_seconds(shared_bytes / holders.pair_count.max(1) as f64);
    let transfer = Transfer {
        collective: None,
        total_bytes: (routed_bytes + widespread_bytes).max(busiest_bytes),
        known_share: size
            .known_sent_share
            .max(observed.routed_byte_count as f64 / (routed_bytes + widespread_bytes).max(1.0)),
        latency_seconds: widespread_seconds.max(max_hop_count * hop_seconds),
        busy_seconds: (busiest_bytes + 2.0 * widespread_bytes) / network.link_rate,
        time_share: 1.0,
        slack_bytes: 0.0,
    };
    let rerun_seconds = RERUN_PROBABILITY * 2.0 * span.latency_seconds;
    Some(HolderCost {
        transfer,
        overhead_seconds: setup.map_or(0.0, |setup| planner.charge_setup(&setup)) + rerun_seconds,
        setup,
    })
}

/// Lists each key alone and, if there are several, all together.
pub fn list_key_subsets<T>(keys: &[T]) -> impl Iterator<Item = &[T]> {
    keys.chunks(1).chain((keys.len() > 1).then_some(keys))
}
