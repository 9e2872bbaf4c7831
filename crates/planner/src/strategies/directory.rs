//! Moves each row to the node that has most rows with its key, so that only remote rows cross links.
//!
//! A *directory* lists that node for each key. The query computes it from its own rows. So unlike the
//! holder index, it covers keys that come from another table, and it knows where the rows are.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, Combine, ExchangeKind, JoinKey, JoinKind, Plan, pass_fields,
};
use cutwise_expression::{Expr, Field, Function};
use cutwise_types::{DataType, NodeSet};

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::join_estimate::MAX_LOCAL_HOLDER_COUNT;
use crate::estimation::profile::Profile;
use crate::output::simplify::find_definition;
use crate::planner::Planner;
use crate::strategies::join_placement::{create_join, has_large_message};
use crate::strategies::partitioning::Partitioner;

/// Fewer groups on a node are held, and divided by their keys afterwards.
const MIN_STREAMED_GROUP_COUNT: f64 = 250_000.0;
/// The time to hold a group, and to merge it again with those that the node receives.
const HELD_GROUP_SECONDS: f64 = 50e-9;
/// The assumed share of the rows whose key several nodes have, and of those that may have to move.
/// Sketches of distinct counts cannot show so few.
const MIN_SHARED_SHARE: f64 = 0.02;
const UNSEEN_REMOTE_SHARE: f64 = 0.01;
const SHARED_ROWS_PER_REMOTE_ROW: f64 = 4.0;

/// The holders of a key that has few are assumed to be this near, as for a holder index that is not built.
const LOCAL_HOP_COUNT: f64 = 2.0;

/// The rows that are not on the node of their key.
#[derive(Clone, Copy)]
struct RemoteRows {
    lineage: u64,
    count: f64,
    /// See [`Transfer::slack_bytes`](crate::cost::network::Transfer::slack_bytes).
    slack_bytes: f64,
}

pub struct Directory {
    /// The keys, and the index of each key's node. These rows are on one node.
    entries: Rc<PlanAlternative>,
    /// The entries on every node that they may name.
    copies: Rc<PlanAlternative>,
}

fn combine_integers(function: Function, left: Expr, right: Expr) -> Expr {
    Expr::call(function, vec![left, right], DataType::BigInt)
}

fn should_use_directory(planner: &Planner, input: &PlanAlternative, keys: &[Expr]) -> bool {
    if !planner.options.key_directory || !planner.has_search_budget() || input.nodes.len() == 1 {
        return false;
    }
    let key_count = input.profile.count_keys(keys).total;
    // Each key travels to the centre and back.
    let is_promising = 2.0 * key_count < input.count_combined_rows()
        && 2.0 * key_count >= input.profile.count_active_nodes()
        && input.profile.estimate_remote_share(keys).is_some_and(|share| share < 0.5)
        && has_large_message(planner, input);
    is_promising || planner.policy.tries_all_strategies()
}

/// Brings the rows with equal `keys` together, and combines them. Unless `moves_nulls`, the caller
/// discards rows with a NULL key. Returns `None` if the keys have no locality, or are too many.
pub fn partition_by_directory(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
    moves_nulls: bool,
) -> Option<Rc<PlanAlternative>> {
    if !should_use_directory(planner, input, keys) {
        return None;
    }
    let input = planner.share_rows(input);
    let (entries, parts) = elect_nodes(planner, &input, keys);
    let copies = parts
        .map(|part| planner.create_shared_value(&planner.broadcast_rows(&part, &input.nodes)[0]));
    // Only another input needs the entries of the keys that a single node has.
    let mut directory = Directory { entries, copies: copies[0].clone() };
    let mut rows = move_remote_rows(planner, &input, keys, &directory, moves_nulls);
    let union = planner.create_union(copies.into(), &directory.entries.profile.list_fields());
    let mut profile = directory.entries.profile.clone();
    profile.clear_placement();
    directory.copies = Rc::new(PlanAlternative { profile, ..Rc::unwrap_or_clone(union) });
    let group_count = input.profile.get_largest_row_count();
    if matches!(input.combine, Combine::Merge { .. }) && group_count >= MIN_STREAMED_GROUP_COUNT {
        Rc::make_mut(&mut rows).cost.add_compute(group_count * HELD_GROUP_SECONDS);
    }
    let profile = &mut Rc::make_mut(&mut rows).profile;
    profile.partition_keys = keys.iter().map(Expr::as_column).collect();
    profile.partitioner = Some(Partitioner::Directory(Rc::new(directory)));
    profile.row_count = input.count_combined_rows();
    profile.limit_distinct_counts();
    Some(planner.merge_locally(&rows, &input.combine))
}

/// As [`partition_by_directory`], for a `partial` aggregate with too many groups to hold. The groups of
/// a key that one node has are final, and stream. Those of the other keys are computed apart, and merged.
pub fn merge_by_directory(
    planner: &Planner,
    partial: &Rc<PlanAlternative>,
    keys: &[Expr],
) -> Option<Rc<PlanAlternative>> {
    let (Plan::Aggregate(aggregate), [rows], Combine::Merge { key_count, .. }) =
        (&partial.operator, &partial.inputs[..], &partial.combine)
    else {
        return None;
    };
    let is_large = partial.profile.get_largest_row_count() >= MIN_STREAMED_GROUP_COUNT;
    if *key_count != aggregate.group_by.len()
        || !(is_large || planner.policy.tries_all_strategies())
        || !should_use_directory(planner, partial, keys)
    {
        return None;
    }
    let find_definition = |key: &Expr| find_definition(&aggregate.group_by, key.as_column()?);
    let row_keys = keys.iter().map(find_definition).collect::<Option<Vec<_>>>()?;
    let rows = planner.share_rows(rows);
    let (entries, [shared_entries, _]) = elect_nodes(planner, &rows, &row_keys);
    let copies =
        planner.create_shared_value(&planner.broadcast_rows(&shared_entries, &rows.nodes)[0]);
    let aggregate_rows = |rows: &Rc<PlanAlternative>| {
        planner.aggregate_partially(rows, aggregate.group_by.clone(), aggregate.calls.clone())
    };
    let select_rows = |kind, input: &Rc<PlanAlternative>, keys: &[Expr], share: f64| {
        let (join_keys, mut profile) = (match_entries(keys, &copies, true), input.profile.clone());
        profile.sample_rows(share);
        let rows = planner.create_join_alternative(
            &create_join(kind, join_keys, None),
            input,
            &copies,
            profile,
        );
        Rc::new(PlanAlternative { lineage: compute_hash((input.lineage, kind)), ..rows })
    };
    let remote_rows = estimate_remote_rows(planner, partial, keys, &rows.nodes);
    let remote_share = remote_rows.count / partial.profile.row_count;
    let shared_share = (MIN_SHARED_SHARE + SHARED_ROWS_PER_REMOTE_ROW * remote_share).min(1.0);
    let mut shared_groups =
        aggregate_rows(&select_rows(JoinKind::Semi, &rows, &row_keys, shared_share));
    let profile = &mut Rc::make_mut(&mut shared_groups).profile;
    *profile = partial.profile.clone();
    profile.sample_rows(shared_share);
    let private_groups = select_rows(JoinKind::Anti, &aggregate_rows(&rows), keys, 1.0);
    let directory = Directory { entries, copies };
    let shared_groups = move_rows(planner, &shared_groups, keys, &directory, true, remote_rows);
    let parts = vec![private_groups, planner.merge_locally(&shared_groups, &partial.combine)];
    let mut profile = partial.profile.clone();
    profile.clear_placement();
    profile.partition_keys = keys.iter().map(Expr::as_column).collect();
    profile.row_count = partial.count_combined_rows();
    profile.limit_distinct_counts();
    let groups = Rc::unwrap_or_clone(planner.unite_parts(parts, profile, partial.lineage));
    Some(Rc::new(PlanAlternative { combine: partial.combine.clone(), ..groups }))
}

/// Pairs `keys` with the first columns of `entries`.
fn match_entries(keys: &[Expr], entries: &PlanAlternative, nulls_equal: bool) -> Vec<JoinKey> {
    let pairs = keys.iter().zip(entries.profile.list_fields());
    pairs
        .map(|(key, field)| JoinKey { left: key.clone(), right: field.to_expr(), nulls_equal })
        .collect()
}

/// Each node votes with its row count followed by its index, and the greatest vote wins. Returns
/// all entries, and those of the keys with several voters and with one.
fn elect_nodes(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
) -> (Rc<PlanAlternative>, [Rc<PlanAlternative>; 2]) {
    let fields: Vec<Field> =
        keys.iter().map(|key| planner.allocate_field(key.get_type().clone())).collect();
    let [count, vote, voter_count, winner] =
        [(); 4].map(|()| planner.allocate_field(DataType::BigInt));
    let counts = planner.aggregate_partially(
        input,
        fields.iter().map(|field| field.id).zip(keys.iter().cloned()).collect(),
        vec![(count.id, AggregateCall::count_rows())],
    );
    let (own_row, own_index) = create_node_index(planner, &input.nodes);
    let counts =
        planner.apply_join(&create_join(JoinKind::Inner, Vec::new(), None), &counts, &own_row);
    let index_count = Expr::bigint(planner.context.graph.get_index_count() as i64);
    let weight = combine_integers(Function::Multiply, count.to_expr(), index_count.clone());
    let call = AggregateCall::new(
        AggregateFunction::Max,
        vec![combine_integers(Function::Add, weight, own_index)],
        DataType::BigInt,
    );
    let calls = vec![(vote.id, call), (voter_count.id, AggregateCall::count_rows())];
    let votes = planner.aggregate_partially(&counts, pass_fields(fields.clone()), calls);
    let centre = planner.network.find_centre(&input.nodes).unwrap_or(planner.context.coordinator);
    let mut columns = pass_fields(fields);
    columns.push((winner.id, combine_integers(Function::Modulo, vote.to_expr(), index_count)));
    let results = planner.create_shared_value(&planner.gather_rows(&votes, centre));
    let shared_share =
        -(1.0 - votes.profile.row_count / results.profile.row_count).min(0.0).exp_m1();
    let select_entries = |(comparison, share): (Function, f64)| {
        let predicate = Expr::predicate(comparison, vec![voter_count.to_expr(), Expr::bigint(1)]);
        let mut part = planner.derive_alternative(Plan::default().filter(predicate), &results);
        part.profile = results.profile.clone();
        part.profile.sample_rows(share);
        part.lineage = compute_hash((part.lineage, comparison));
        planner.apply_project(&Rc::new(part), columns.clone())
    };
    let parts = [(Function::Greater, shared_share), (Function::Equal, 1.0 - shared_share)]
        .map(select_entries);
    (planner.apply_project(&results, columns), parts)
}

fn create_node_index(planner: &Planner, nodes: &Rc<NodeSet>) -> (Rc<PlanAlternative>, Expr) {
    let field = planner.allocate_field(DataType::BigInt);
    let profile = Profile::guess(std::slice::from_ref(&field), 1.0);
    let alternative =
        planner.create_alternative(Plan::NodeIndex(field.id), Vec::new(), nodes.clone(), profile);
    (Rc::new(alternative), field.to_expr())
}

/// Moves each row whose key is in `directory` to that key's node. The other rows stay in their
/// pipeline, as do rows with a NULL key unless `moves_nulls`.
pub fn move_remote_rows(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
    directory: &Directory,
    moves_nulls: bool,
) -> Rc<PlanAlternative> {
    let remote_rows = estimate_remote_rows(planner, input, keys, &directory.copies.nodes);
    move_rows(planner, input, keys, directory, moves_nulls, remote_rows)
}

/// The executor stops the exchange if more rows move, and the next plan knows their number.
fn estimate_remote_rows(
    planner: &Planner,
    input: &PlanAlternative,
    keys: &[Expr],
    receivers: &NodeSet,
) -> RemoteRows {
    let signatures: Vec<_> =
        input.profile.profile_keys(keys).iter().map(|key| key.signature).collect();
    let lineage = compute_hash(signatures);
    let remote_share = input.profile.estimate_remote_share(keys).map_or(1.0, f64::from);
    // Each remote row may be a partial group of its own, whereas the resident rows of a group have merged.
    let merged_count = (input.profile.row_count - input.count_combined_rows())
        .min(remote_share * count_aggregated_rows(input));
    let remote_share = remote_share.max(merged_count / input.count_combined_rows());
    let resident_share = input.nodes.intersection(receivers).len() as f64
        / input.nodes.len().max(receivers.len()) as f64
        * (1.0 - remote_share);
    let profile = Profile { reductions: Default::default(), ..input.profile.clone() };
    let source = input.profile.find_key_source(keys.iter());
    let holders =
        source.and_then(|source| planner.context.statistics.get_holders(&source, &source));
    let moved_share = holders.map_or(0.0, |holders| {
        let shared_share = holders.transfer_count as f64 / holders.key_count.max(1) as f64;
        (shared_share / SHARED_ROWS_PER_REMOTE_ROW).min(UNSEEN_REMOTE_SHARE)
    });
    let count = ((1.0 - resident_share).max(moved_share) * input.count_combined_rows())
        .max(planner.estimator.find_observed_row_count(lineage, &profile));
    let mut sample = input.clone();
    sample.profile.sample_rows(UNSEEN_REMOTE_SHARE);
    let is_guess = count <= sample.profile.row_count;
    let slack_bytes =
        f64::from(is_guess) * planner.estimator.estimate_message_size(&sample).sent_bytes;
    RemoteRows { lineage, count, slack_bytes }
}

/// Returns the most rows that any aggregate below `rows` has read on their nodes.
fn count_aggregated_rows(rows: &PlanAlternative) -> f64 {
    let Some(input) = rows.inputs.first().filter(|_| rows.transfer.is_none()) else { return 0.0 };
    let is_aggregate = matches!(rows.operator, Plan::Aggregate(_));
    count_aggregated_rows(input).max(if is_aggregate { input.profile.row_count } else { 0.0 })
}

fn move_rows(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[Expr],
    directory: &Directory,
    moves_nulls: bool,
    RemoteRows { lineage, count: remote_count, slack_bytes }: RemoteRows,
) -> Rc<PlanAlternative> {
    let (input, fields) = (&planner.share_rows(input), input.profile.list_fields());
    let receiver = directory.entries.profile.list_fields().remove(keys.len());
    let foreign_entries = select_foreign_entries(planner, directory, &receiver, &input.nodes);
    let join_keys = match_entries(keys, &directory.entries, moves_nulls);
    let select_rows = |kind, profile| {
        planner.create_join_alternative(
            &create_join(kind, join_keys.clone(), None),
            input,
            &foreign_entries,
            profile,
        )
    };
    let resident_rows = Rc::new(select_rows(JoinKind::Anti, input.profile.clone()));

    let receivers = &directory.copies.nodes;
    let mut profile = Profile { reductions: Default::default(), ..input.profile.clone() };
    profile.sample_rows((remote_count / profile.row_count).min(1.0));
    profile.columns.extend(foreign_entries.profile.columns.iter().cloned());
    let remote_rows = Rc::new(PlanAlternative { lineage, ..select_rows(JoinKind::Inner, profile) });
    let remote_rows =
        planner.select_fields(&remote_rows, [fields.clone(), vec![receiver.clone()]].concat());
    let is_local = |key| input.profile.estimate_expr(key).holder_count <= MAX_LOCAL_HOLDER_COUNT;
    let has_local_key = input.profile.is_at_source && keys.iter().any(is_local);
    let max_hop_count = if has_local_key { LOCAL_HOP_COUNT } else { f64::INFINITY };
    let received_rows = send_to_nodes(
        planner,
        &remote_rows,
        receiver.to_expr(),
        receivers,
        slack_bytes,
        max_hop_count,
    );

    let inputs = vec![resident_rows, planner.select_fields(&received_rows, fields.clone())];
    let mut union = Rc::unwrap_or_clone(planner.create_union(inputs, &fields));
    union.profile = input.profile.clone();
    union.profile.clear_placement();
    union.lineage = input.lineage;
    // If the rows prove to have no locality, this attempt was in vain.
    union.cost.overhead_seconds += union.cost.latency_seconds;
    Rc::new(union)
}

/// Returns, on each of `nodes`, the entries that name another node.
fn select_foreign_entries(
    planner: &Planner,
    directory: &Directory,
    receiver: &Field,
    nodes: &Rc<NodeSet>,
) -> Rc<PlanAlternative> {
    let entries = match nodes.is_subset(&directory.copies.nodes)
        && 2 * nodes.len() > directory.copies.nodes.len()
    {
        true => directory.copies.clone(),
        false => planner.broadcast_rows(&directory.entries, nodes).swap_remove(0),
    };
    let (own_row, own_index) = create_node_index(planner, &entries.nodes);
    let key = JoinKey { left: receiver.to_expr(), right: own_index, nulls_equal: false };
    let join = create_join(JoinKind::Anti, vec![key], None);
    planner.create_shared_value(&planner.apply_join(&join, &entries, &own_row))
}

fn send_to_nodes(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    receiver: Expr,
    receivers: &Rc<NodeSet>,
    slack_bytes: f64,
    max_hop_count: f64,
) -> Rc<PlanAlternative> {
    // Only a node that has rows wins an election.
    let sender_count = input.profile.count_active_nodes();
    let pair_count = sender_count * (receivers.len() as f64).min(input.profile.source_node_count);
    let message_count = input.profile.row_count.min(pair_count);
    let mut transfer = planner.price_routed_rows(input, receivers, message_count, max_hop_count);
    transfer.slack_bytes = slack_bytes;
    // The receivers learn their senders by a pass up and down the central tree.
    let centre = planner.network.find_centre(receivers).unwrap_or(planner.context.coordinator);
    transfer.latency_seconds = 2.0 * planner.network.get_span(centre, receivers).latency_seconds;
    let mut profile = input.profile.clone();
    profile.redistribute(receivers.len() as f64);
    Rc::new(planner.create_exchange(
        input,
        ExchangeKind::ToNode { receiver },
        receivers.clone(),
        profile,
        transfer,
    ))
}
