//! Builds and prices exchanges.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateFunction, Combine, Exchange, ExchangeKind, Plan, SizeLimit,
    has_distinguishable_equal_values,
};
use cutwise_expression::Expr;
use cutwise_topology::Direction;
use cutwise_types::{NodeId, NodeSet};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::cost::cpu::{estimate_message_seconds, estimate_routing_seconds};
use crate::cost::network::{Collective, Transfer};
use crate::estimation::message_size::MessageSize;
use crate::estimation::profile::Profile;
use crate::output::simplify::build_merge;
use crate::planner::Planner;
use crate::search::exchange_cache::Receivers;
use crate::strategies::directory::{merge_by_directory, partition_by_directory};
use crate::strategies::holder_exchange::{list_key_subsets, send_to_owners};
use crate::strategies::join_placement::has_large_message;
use crate::strategies::overlaps::merge_overlapping_groups;
use crate::strategies::union::partition_union;

/// The headers of one individually routed message.
pub const MESSAGE_OVERHEAD_BYTES: f64 = 40.0;
/// The CPU time that each node of an exchange takes from other queries.
const NODE_OVERHEAD_SECONDS: f64 = 10e-6;

/// A streamed broadcast runs beside its reduction for this share of the shorter one's time.
const STREAMED_SHARE: f64 = 0.75;
/// A smaller overlap does not repay the headers of the batches.
const MIN_STREAMED_ROUNDS: f64 = 3.0;

/// A gather is long if one link would take this many rounds for it. Distances then matter little.
const LONG_GATHER_ROUNDS: f64 = 800.0;

/// If a filter on a local key leaves at most this share of the nodes, they are assumed to be neighbours.
const MAX_REGION_SHARE: f64 = 0.25;
/// The links that typically connect such a region.
const REGION_LINK_COUNT: f64 = 3.0;

impl Planner<'_> {
    pub fn create_exchange(
        &self,
        input: &Rc<PlanAlternative>,
        kind: ExchangeKind,
        receivers: Rc<NodeSet>,
        profile: Profile,
        transfer: Transfer,
    ) -> PlanAlternative {
        let salt = compute_hash(std::mem::discriminant(&kind));
        // Lowering fills in the input, the senders, the route and the size.
        let exchange = Exchange {
            input: Plan::default(),
            senders: NodeSet::new(),
            kind,
            limit: SizeLimit::default(),
        };
        let operator = Plan::Exchange(Box::new(exchange));
        let mut alternative =
            self.create_alternative(operator, vec![input.clone()], receivers, profile);
        let moved_share = (transfer.total_bytes
            / input.profile.estimate_bytes(input.profile.row_count).max(1.0))
        .min(1.0);
        let message_seconds = moved_share * estimate_message_seconds(&input.profile);
        alternative.cost.add_compute(message_seconds.max(estimate_routing_seconds(&input.profile)));
        self.charge_transfer(&mut alternative, transfer, salt);
        alternative
    }

    /// `salt` identifies the kind of exchange.
    pub fn charge_transfer(
        &self,
        alternative: &mut PlanAlternative,
        transfer: Transfer,
        salt: u64,
    ) {
        let node_count = alternative.nodes.len().max(alternative.inputs[0].nodes.len());
        let cost = &mut alternative.cost;
        cost.latency_seconds += transfer.latency_seconds;
        cost.transfer_seconds += transfer.busy_seconds * transfer.time_share;
        cost.overhead_seconds += node_count as f64 * NODE_OVERHEAD_SECONDS;
        cost.overhead_seconds +=
            self.policy.get_exchange_bias_seconds((salt, alternative.lineage, &alternative.nodes));
        alternative.transfer = Some(transfer);
    }

    /// Moves all rows to `sink`, and combines them.
    pub fn gather_rows(&self, input: &Rc<PlanAlternative>, sink: NodeId) -> Rc<PlanAlternative> {
        if input.get_only_node() == Some(sink) {
            return input.clone();
        }
        self.search.exchanges.get_or_create(input, Receivers::Sink(sink), || {
            if let Some(copy) = self.copy_replicated_rows(input, &Rc::new(NodeSet::single(sink))) {
                return copy;
            }
            let gathered =
                self.omit_derived_columns(input, &[], |input| self.create_reduce(input, sink));
            (self.redirect_reduce(input, sink))
                .filter(|redirected| redirected.cost.get_score() < gathered.cost.get_score())
                .unwrap_or(gathered)
        })
    }

    /// If `input` only projects or filters rows that have met on another node, lets them meet on `sink`.
    fn redirect_reduce(
        &self,
        input: &PlanAlternative,
        sink: NodeId,
    ) -> Option<Rc<PlanAlternative>> {
        let redirected = match &input.operator {
            Plan::Project { .. } | Plan::Filter { .. } => {
                let rows = self.redirect_reduce(&input.inputs[0], sink)?;
                self.derive_alternative(input.operator.clone(), &rows)
            }
            Plan::Exchange(exchange)
                if matches!(exchange.kind, ExchangeKind::Reduce { .. })
                    && input.inputs[0].nodes.len() > 1 =>
            {
                Rc::unwrap_or_clone(self.create_reduce(&input.inputs[0], sink))
            }
            _ => return None,
        };
        Some(Rc::new(PlanAlternative {
            profile: input.profile.clone(),
            lineage: input.lineage,
            combine: input.combine.clone(),
            trace: input.trace.clone(),
            ..redirected
        }))
    }

    fn create_reduce(&self, input: &Rc<PlanAlternative>, sink: NodeId) -> Rc<PlanAlternative> {
        if !self.options.in_network_merging
            && matches!(input.combine, Combine::Merge { key_count: 1.., .. })
        {
            let unmerged = Rc::new(PlanAlternative {
                combine: Combine::Concatenate,
                ..PlanAlternative::clone(input)
            });
            return self.merge_locally(&self.gather_rows(&unmerged, sink), &input.combine);
        }
        let size = self.estimator.estimate_message_size(input);
        let (remote_share, largest_sender) = input.profile.find_remote_shares(sink);
        let is_streamed = self.estimator.has_local_merge_key(input);
        // A relay forwards streamed chunks as they are. Merged rows are sparser on each link of the
        // sink than all together.
        let link_count =
            self.context.graph.get_outgoing_edges(sink).len().clamp(1, input.nodes.len()) as f64;
        let max_bytes = match is_streamed || input.combine == Combine::Concatenate {
            true => size.sent_bytes,
            false => (link_count
                * input.profile.estimate_bytes(input.count_combined_rows() / link_count))
            .max(size.combined_bytes),
        };
        let get_bytes = |share: f64| (size.sent_bytes * share).min(max_bytes).max(1.0);
        let sender_count = input.nodes.len() - usize::from(input.nodes.contains(sink));
        let collective = Collective {
            root: sink,
            terminals: input.nodes.clone(),
            direction: Direction::ToRoot,
            terminal_shares: if size.sent_bytes <= max_bytes {
                input.profile.node_shares.clone()
            } else {
                Rc::default()
            },
            terminal_bytes: get_bytes(remote_share / sender_count as f64),
            total_bytes: get_bytes(remote_share),
        };
        let largest_share = largest_sender
            .map_or(input.profile.largest_share.min(remote_share), |(_, share)| share);
        let source_share = if input.profile.is_at_source {
            remote_share / input.profile.source_node_count
        } else {
            0.0
        };
        let largest_bytes =
            get_bytes(largest_share.max(source_share)).max(collective.terminal_bytes);
        let mut transfer =
            self.network.estimate_collective(collective, largest_bytes, size.known_share);
        self.network.charge_distant_cuts(&mut transfer, largest_bytes);
        charge_region_cut(self, input, &mut transfer);
        let kind = ExchangeKind::Reduce { route: 0, combine: input.combine.clone(), is_streamed };
        let profile = profile_combined_rows(input, 1.0);
        let exchange =
            self.create_exchange(input, kind, Rc::new(NodeSet::single(sink)), profile, transfer);
        Rc::new(PlanAlternative { combine: input.combine.clone(), ..exchange })
    }

    /// Lists the nodes on which rows from `nodes` may meet.
    pub fn list_sinks(&self, nodes: &Rc<NodeSet>) -> Vec<NodeId> {
        let centre = self.network.find_centre(nodes).filter(|_| self.options.placement_search);
        std::iter::once(self.context.coordinator).chain(centre).dedup().collect()
    }

    /// Lists the sinks for `input`, and the node that has most of its rows, if there is one. A long transfer
    /// has a hub instead of the centre, whose links the queries of all coordinators would share.
    pub fn list_meeting_nodes(&self, input: &PlanAlternative) -> Vec<NodeId> {
        let majority = (input.profile.node_shares.first()).filter(|(_, share)| {
            *share > 0.5 && input.nodes.len() > 1 && self.options.placement_search
        });
        let (mut sinks, coordinator) = (self.list_sinks(&input.nodes), self.context.coordinator);
        if let [_, centre] = &mut sinks[..]
            && self.is_long_gather(input)
        {
            *centre = self.network.choose_hub(coordinator, *centre, &input.nodes);
        }
        sinks.into_iter().chain(majority.map(|(node, _)| *node)).unique().collect()
    }

    pub fn is_long_gather(&self, input: &PlanAlternative) -> bool {
        input.nodes.len() > 1
            && input.profile.estimate_bytes(input.count_combined_rows())
                > LONG_GATHER_ROUNDS * self.network.get_round_bytes()
    }

    /// Lists the ways to copy all rows to each of `receivers`.
    pub fn broadcast_rows(
        &self,
        input: &Rc<PlanAlternative>,
        receivers: &Rc<NodeSet>,
    ) -> PlanAlternatives {
        if receivers.len() == 1 {
            return receivers.iter().map(|sink| self.gather_rows(input, sink)).collect();
        }
        if matches!(input.operator, Plan::Values { .. }) {
            return vec![Rc::new(PlanAlternative {
                nodes: receivers.clone(),
                ..PlanAlternative::clone(input)
            })];
        }
        if let Some(copy) = self.copy_replicated_rows(input, receivers) {
            return vec![copy];
        }
        let Some(root) = input.get_only_node() else {
            let sinks = self.list_sinks(receivers).into_iter();
            return sinks
                .flat_map(|sink| self.broadcast_rows(&self.gather_rows(input, sink), receivers))
                .collect();
        };
        let create_broadcast = || {
            let broadcast = self.omit_derived_columns(input, &[], |input| {
                self.create_broadcast(input, root, receivers)
            });
            (self.broadcast_before_projection(input, root, receivers))
                .filter(|other| other.cost.get_score() < broadcast.cost.get_score())
                .unwrap_or(broadcast)
        };
        vec![self.search.exchanges.get_or_create(
            input,
            Receivers::Each(receivers.clone()),
            create_broadcast,
        )]
    }

    /// If `input` projects the rows of a `Reduce`, lets those stream into the broadcast instead.
    fn broadcast_before_projection(
        &self,
        input: &PlanAlternative,
        root: NodeId,
        receivers: &Rc<NodeSet>,
    ) -> Option<Rc<PlanAlternative>> {
        let (Plan::Project { .. }, [rows]) = (&input.operator, &input.inputs[..]) else {
            return None;
        };
        find_streamable_reduce(rows)?;
        let copies = self.create_broadcast(rows, root, receivers);
        Some(Rc::new(self.derive_alternative(input.operator.clone(), &copies)))
    }

    fn create_broadcast(
        &self,
        input: &Rc<PlanAlternative>,
        root: NodeId,
        receivers: &Rc<NodeSet>,
    ) -> Rc<PlanAlternative> {
        let MessageSize { sent_bytes, known_share, .. } =
            self.estimator.estimate_message_size(input);
        let collective = Collective {
            root,
            terminals: receivers.clone(),
            direction: Direction::FromRoot,
            terminal_shares: Rc::default(),
            terminal_bytes: sent_bytes,
            total_bytes: sent_bytes,
        };
        let mut transfer = self.network.estimate_collective(collective, sent_bytes, known_share);
        let overlap_seconds = find_streamable_reduce(input)
            .map(|reduce| STREAMED_SHARE * reduce.busy_seconds.min(transfer.busy_seconds))
            .filter(|&seconds| {
                let is_useful = seconds > MIN_STREAMED_ROUNDS * self.network.round_seconds;
                self.policy.make_choice(is_useful, input.lineage)
            });
        transfer.time_share -=
            overlap_seconds.unwrap_or(0.0) / transfer.busy_seconds.max(f64::MIN_POSITIVE);
        let mut profile = input.profile.clone();
        profile.clear_placement();
        let kind = ExchangeKind::Broadcast { route: 0, is_streamed: overlap_seconds.is_some() };
        let mut exchange = self.create_exchange(input, kind, receivers.clone(), profile, transfer);
        exchange.cost.overhead_seconds +=
            self.network.price_mesh_bytes(sent_bytes * receivers.len() as f64);
        Rc::new(exchange)
    }

    /// Prices `message_count` individually routed messages that have the rows of `input`, and travel
    /// at most `max_hop_count` hops.
    pub fn price_routed_rows(
        &self,
        input: &PlanAlternative,
        receivers: &Rc<NodeSet>,
        message_count: f64,
        max_hop_count: f64,
    ) -> Transfer {
        let size = self.estimator.estimate_message_size(input);
        let total_bytes = size.sent_bytes + message_count * MESSAGE_OVERHEAD_BYTES;
        let farthest_receiver =
            self.network.get_span(self.context.coordinator, receivers).farthest_terminal;
        let span = self.network.get_span(farthest_receiver, &input.nodes);
        let endpoint_share = input.profile.get_busiest_share().max(1.0 / receivers.len() as f64);
        let busiest_share = self
            .network
            .estimate_busiest_share(span.hop_count.min(max_hop_count) / 2.0, endpoint_share);
        Transfer {
            collective: None,
            total_bytes,
            known_share: size.known_sent_share,
            latency_seconds: span.latency_seconds,
            busy_seconds: total_bytes * busiest_share / self.network.link_rate,
            time_share: 1.0,
            slack_bytes: 0.0,
        }
    }

    /// Applies a `Merge` with keys on each node. Any other `combine` is optional, and is skipped.
    pub fn merge_locally(
        &self,
        input: &Rc<PlanAlternative>,
        combine: &Combine,
    ) -> Rc<PlanAlternative> {
        let Combine::Merge { key_count: 1.., functions } = combine else {
            return input.clone();
        };
        let (keys, calls) = build_merge(input.profile.list_fields(), functions);
        let mut input = input.clone();
        Rc::make_mut(&mut input).profile.assumes_merged_keys = true;
        self.aggregate_partially(&input, keys, calls)
    }

    /// Lists the ways to bring rows with equal `keys` to one node, and combine them.
    pub fn colocate_rows(&self, input: &Rc<PlanAlternative>, keys: &[Expr]) -> PlanAlternatives {
        if input.is_partitioned_by(keys) {
            return vec![input.clone()];
        }
        let sinks = self.list_meeting_nodes(input).into_iter();
        let mut alternatives: PlanAlternatives =
            sinks.map(|sink| self.gather_rows(input, sink)).collect();
        if self.options.placement_search && !keys.is_empty() {
            alternatives.extend(send_to_owners(self, input, keys));
            alternatives.extend(
                list_key_subsets(keys)
                    .filter_map(|keys| partition_by_directory(self, input, keys, true)),
            );
            alternatives.extend(
                list_key_subsets(keys).filter_map(|keys| merge_by_directory(self, input, keys)),
            );
            if keys == input.list_merge_keys() {
                alternatives.extend(merge_overlapping_groups(self, input));
            }
            alternatives.extend(keys.iter().filter_map(|key| partition_union(self, input, key)));
            if has_large_message(self, input) {
                alternatives.push(self.partition_rows(input, keys, &input.nodes));
                // A later join with a wider table then finds these rows in its partitions.
                let homes = &self.search.homes;
                if homes.len() > 2 * input.nodes.len() && self.has_search_budget() {
                    alternatives.push(self.partition_rows(input, keys, homes));
                }
            }
        }
        alternatives
    }
}

/// Returns the transfer of `rows` if they are a `Reduce` whose root can forward each key once it has merged.
fn find_streamable_reduce(rows: &PlanAlternative) -> Option<&Transfer> {
    let Plan::Exchange(exchange) = &rows.operator else { return None };
    let ExchangeKind::Reduce {
        combine: Combine::Merge { key_count: key_count @ 1.., functions },
        is_streamed: false,
        ..
    } = &exchange.kind
    else {
        return None;
    };
    // A sum does not depend on the order of merging, whereas a choice among equal values does.
    let is_sum = std::iter::repeat_n(false, *key_count)
        .chain(functions.iter().map(|function| *function == AggregateFunction::Sum));
    let is_suitable = rows.inputs[0].nodes.len() > 1
        && (rows.profile.columns.iter().zip(is_sum)).all(|(column, is_sum)| {
            is_sum || !has_distinguishable_equal_values(&column.field.data_type)
        });
    rows.transfer.as_ref().filter(|_| is_suitable)
}

/// Lengthens a `transfer` of all rows of `input`, if those are in one region of the mesh.
pub fn charge_region_cut(planner: &Planner, input: &PlanAlternative, transfer: &mut Transfer) {
    let Profile { is_at_source, source_node_count, .. } = input.profile;
    let seconds = transfer.total_bytes / (REGION_LINK_COUNT * planner.network.link_rate);
    if is_at_source && source_node_count <= MAX_REGION_SHARE * input.nodes.len() as f64 {
        transfer.raise_guessed_time(seconds);
    }
}

/// Describes the rows of `input` after they are combined on `node_count` nodes.
pub fn profile_combined_rows(input: &PlanAlternative, node_count: f64) -> Profile {
    let mut profile = input.profile.clone();
    let key_count =
        if let Combine::Merge { key_count, .. } = input.combine { key_count } else { 0 };
    profile.set_group_count(key_count, input.count_combined_rows());
    profile.redistribute(node_count);
    profile
}
