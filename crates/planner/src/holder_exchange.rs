//! Exchanges that follow the holder index, so that only keys shared between nodes cross links.

use std::rc::Rc;

use cutwise_algebra::{ExchangeKind, HolderStatistics, JoinKey, KeySource};
use cutwise_expression::{ColumnId, Expr};

use crate::candidate::{Candidate, Candidates, Planner};
use crate::cost::amortize_setup;
use crate::exchange::{MESSAGE_OVERHEAD_BYTES, profile_combined_rows};
use crate::network::Transfer;

/// The number of queries that are expected to share the cost of an index.
const AMORTIZATION_QUERY_COUNT: f64 = 100.0;
/// How often a key that is newer than an index proves to be shared, so that the plan runs twice.
const RERUN_PROBABILITY: f64 = 0.05;
/// The assumed share of keys that a second node holds, when each key seems to have one holder.
const MIN_SHARED_FRACTION: f64 = 0.03;
/// A key with more holders than this is assumed to be widespread.
const WIDESPREAD_HOLDER_COUNT: f64 = 16.0;
/// Keys with at most this many holders on average are assumed to be shared between neighbours.
const LOCAL_HOLDER_COUNT: f64 = 2.0;
/// Rows whose key has at most this many holders on average gain less from merging than from streaming.
const MAX_STREAMED_HOLDER_COUNT: f64 = 1.2;
/// The bytes that building an index sends for each key, and in addition for each shared key.
const INDEX_BYTES: (f64, f64) = (1.0, 10.0);

/// The traffic of one exchange, and this query's share of building its index.
struct HolderCost {
    transfer: Transfer,
    overhead_seconds: f64,
}

impl Planner<'_> {
    /// Lists the ways to copy each row of `right` to the nodes where `left` may have a match.
    pub fn send_to_holders(
        &self,
        left: &Candidate,
        right: &Rc<Candidate>,
        keys: &[JoinKey],
    ) -> Candidates {
        let keys: Vec<_> = keys.iter().filter(|key| !key.nulls_equal).collect();
        let build_exchange = |keys: &[&JoinKey]| {
            let source = right.profile.find_key_source(keys.iter().map(|key| &key.right))?;
            let target = left.profile.find_key_source(keys.iter().map(|key| &key.left))?;
            let cost = self.price_holder_exchange(right, left, &source, &target)?;
            let keys = keys.iter().map(|key| key.right.clone()).collect();
            let kind =
                ExchangeKind::ToHolders { keys, source, target, receivers: (*left.nodes).clone() };
            let mut profile = right.profile.clone();
            profile.clear_placement();
            let mut exchange =
                self.create_exchange(right, kind, left.nodes.clone(), profile, cost.transfer);
            exchange.cost.overhead_seconds += cost.overhead_seconds;
            Some(Rc::new(exchange))
        };
        list_key_subsets(&keys).filter_map(build_exchange).collect()
    }

    /// Lists the ways to combine the rows with equal `keys` on a node that holds some of those keys.
    pub fn send_to_owners(&self, input: &Rc<Candidate>, keys: &[Expr]) -> Candidates {
        let build_exchange = |keys: &[Expr]| {
            let source = input.profile.find_key_source(keys.iter())?;
            let cost = self.price_holder_exchange(input, input, &source, &source)?;
            let mut profile = profile_combined_rows(input, input.profile.node_count);
            profile.largest_share = input.profile.largest_share;
            profile.partition_keys = keys.iter().map(Expr::as_column).collect();
            for (column, original) in profile.columns.iter_mut().zip(&input.profile.columns) {
                column.estimate.local_distinct_count = original.estimate.local_distinct_count;
                // All composite keys with a NULL have one owner, which need not hold their parts.
                if matches!(keys, [key] if key.as_column() == Some(column.field.id)) {
                    column.origin = original.origin.clone().restrict_to_code();
                }
            }
            profile.limit_distinct_counts();
            let kind = ExchangeKind::ToOwner {
                keys: keys.to_vec(),
                source,
                combine: input.combine.clone(),
            };
            let mut exchange =
                self.create_exchange(input, kind, input.nodes.clone(), profile, cost.transfer);
            exchange.cost.overhead_seconds += cost.overhead_seconds;
            Some(Rc::new(exchange))
        };
        list_key_subsets(keys).filter_map(build_exchange).collect()
    }

    /// Whether the statistics of a stored key column show that few rows of `input` can merge. The
    /// estimated group count is no evidence for that, because correlated keys inflate it.
    pub fn has_local_merge_key(&self, input: &Candidate) -> bool {
        let is_local = |key: &Expr| {
            let source = input.profile.find_key_source(std::iter::once(key));
            source.is_some_and(|source| {
                source.keys[0].as_column().is_some()
                    && self.context.statistics.get_table(source.table).is_some()
                    && self.count_stored_keys(&source).1 <= MAX_STREAMED_HOLDER_COUNT
            })
        };
        input.nodes.len() > 1 && input.list_merge_keys().iter().any(is_local)
    }

    /// Returns `None` if the index is disabled, or cannot be built within the time budget.
    fn price_holder_exchange(
        &self,
        sender: &Candidate,
        receiver: &Candidate,
        source: &KeySource,
        target: &KeySource,
    ) -> Option<HolderCost> {
        if !self.options.holder_index {
            return None;
        }
        let network = &self.network;
        let span = network.get_span(self.context.coordinator, &receiver.nodes);
        let node_count = sender.nodes.len() as f64;
        let (holders, build_bytes) = match self.context.statistics.get_holders(source, target) {
            Some(holders) => (holders, 0.0),
            None => self.guess_holders(sender, receiver, source, target, span.hop_count),
        };
        let build_seconds = build_bytes
            * network.estimate_busiest_share(span.hop_count, node_count)
            / network.link_rate;
        if build_seconds > self.context.time_budget.as_secs_f64() {
            return None;
        }
        let size = self.estimate_message_size(sender);
        let key_count = holders.key_count.max(1) as f64;
        let shared_bytes = size.sent_bytes * holders.transfer_count as f64 / key_count;
        let routed_bytes = shared_bytes + holders.pair_count as f64 * MESSAGE_OVERHEAD_BYTES;
        let widespread_share = (holders.widespread_key_count as f64 / key_count).min(1.0);
        let widespread_bytes = size.sent_bytes * widespread_share;
        let max_hop_count = f64::from(holders.max_hop_count);
        let busiest_bytes = (routed_bytes
            * network.estimate_busiest_share(max_hop_count / 2.0, node_count))
        .max(shared_bytes * sender.profile.largest_share)
        .max(size.one_sender_bytes);

        let widespread_seconds =
            if widespread_share > 0.0 { 2.0 * span.latency_seconds } else { 0.0 };
        let transfer = Transfer {
            collective: None,
            total_bytes: (routed_bytes + widespread_bytes).max(busiest_bytes),
            known_share: size.known_share,
            latency_seconds: widespread_seconds.max(max_hop_count * network.round_seconds),
            busy_seconds: (busiest_bytes + 2.0 * widespread_bytes) / network.link_rate,
            is_duplex: false,
        };
        let rerun_seconds = RERUN_PROBABILITY * 2.0 * span.latency_seconds;
        Some(HolderCost {
            transfer,
            overhead_seconds: amortize_setup(build_seconds, AMORTIZATION_QUERY_COUNT)
                + rerun_seconds,
        })
    }

    /// Guesses the statistics of an index that is not built yet, and the bytes to build it.
    fn guess_holders(
        &self,
        sender: &Candidate,
        receiver: &Candidate,
        source: &KeySource,
        target: &KeySource,
        eccentricity: f64,
    ) -> (HolderStatistics, f64) {
        let (key_count, source_holder_count) = self.count_stored_keys(source);
        let (target_key_count, target_holder_count) = self.count_stored_keys(target);
        let (sender_count, receiver_count) =
            (sender.nodes.len() as f64, receiver.nodes.len() as f64);
        let overlap = sender.nodes.intersection(&receiver.nodes).len() as f64
            / sender_count.max(receiver_count);
        let is_scattered = self.is_scattered(source) || self.is_scattered(target);
        let overlap = if is_scattered && source != target {
            overlap * target_holder_count / receiver_count
        } else {
            overlap
        };
        let holder_count = source_holder_count.max(target_holder_count);
        let transfer_count = key_count * (target_holder_count - overlap).max(MIN_SHARED_FRACTION);
        let is_local = holder_count <= LOCAL_HOLDER_COUNT && overlap > 0.5 && !is_scattered;
        let peer_count = if is_local { receiver_count.min(4.0) } else { receiver_count };
        let mut holders =
            HolderStatistics { key_count: key_count as u64, ..HolderStatistics::default() };
        let mut build_bytes = (key_count + target_key_count) * INDEX_BYTES.0;
        if holder_count > WIDESPREAD_HOLDER_COUNT {
            holders.widespread_key_count = holders.key_count;
        } else {
            holders.transfer_count = transfer_count as u64;
            holders.pair_count = (sender_count * peer_count).min(transfer_count) as u64;
            holders.max_hop_count =
                if is_local { eccentricity.min(2.0) } else { eccentricity } as u32;
            build_bytes += transfer_count * INDEX_BYTES.1;
        }
        if is_scattered {
            build_bytes = build_bytes.max((key_count + target_key_count) * INDEX_BYTES.1 / 2.0);
        }
        (holders, build_bytes)
    }

    /// Whether keys have nearly as many holders as they would if rows were placed at random. Keys
    /// with one row each give no evidence.
    fn is_scattered(&self, source: &KeySource) -> bool {
        let Some(table) = self.context.statistics.get_table(source.table) else { return false };
        let fragment_count = table.fragment_row_counts.len().max(1) as f64;
        let is_column_scattered = |id: ColumnId| {
            table.columns.get(id.0 as usize).is_some_and(|column| {
                let distinct_count = column.distinct_count.max(1) as f64;
                let rows_per_key = table.row_count as f64 / distinct_count;
                let random_count =
                    fragment_count * (1.0 - (1.0 - 1.0 / fragment_count).powf(rows_per_key));
                let holder_count = column.fragment_distinct_sum as f64 / distinct_count;
                holder_count > random_count.midpoint(1.0).max(MAX_STREAMED_HOLDER_COUNT)
            })
        };
        source.keys.iter().flat_map(Expr::get_columns).all(is_column_scattered)
    }

    /// Returns the sum over the fragments of their distinct keys, and the mean holders of a key.
    pub fn count_stored_keys(&self, source: &KeySource) -> (f64, f64) {
        let Some(table) = self.context.statistics.get_table(source.table) else {
            return (1.0, 1.0);
        };
        let row_count = table.row_count.max(1) as f64;
        let fragment_count = table.fragment_row_counts.len().max(1) as f64;
        let (mut key_count, mut distinct_count) = (fragment_count, 1.0);
        // The columns of a composite key may be correlated, so it counts as local only if one does.
        let mut min_holder_count = WIDESPREAD_HOLDER_COUNT / 2.0;
        for id in source.keys.iter().flat_map(Expr::get_columns) {
            if let Some(column) = table.columns.get(id.0 as usize) {
                key_count *= (column.fragment_distinct_sum as f64 / fragment_count).max(1.0);
                distinct_count *= column.distinct_count.max(1) as f64;
                min_holder_count = min_holder_count
                    .min(column.fragment_distinct_sum as f64 / column.distinct_count.max(1) as f64);
            }
        }
        let key_count = key_count.min(row_count);
        (key_count, (key_count / distinct_count).max(min_holder_count).max(1.0))
    }
}

/// Lists each key alone and, if there are several, all together.
pub fn list_key_subsets<T>(keys: &[T]) -> impl Iterator<Item = &[T]> {
    keys.chunks(1).chain((keys.len() > 1).then_some(keys))
}
