//! Joins an input with a large table that has one home, through cached slices.
//!
//! The table's filters and aggregates move above the `Lookup`, so that the slices do not depend on
//! literals. That is valid because the lookup key survives them unchanged: every row of a group
//! with a requested key is in the slice, and any other group matches no local row.

use std::collections::BTreeSet;
use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, Lookup, Plan, Scan, ScanColumn, SizeLimit};
use cutwise_expression::Expr;
use cutwise_topology::Direction;
use cutwise_types::{NodeId, NodeSet, TableId};

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::context::Setup;
use crate::cost::TRANSFER_WEIGHT;
use crate::cost::cpu::MESSAGE_ROW_SECONDS;
use crate::cost::network::Collective;
use crate::estimation::profile::Origin;
use crate::planner::Planner;
use crate::strategies::join_placement::has_large_message;
use crate::strategies::prepared_slices::{drop_unread_columns, find_prepared_lookup};

/// The size of the message that tells the requesters the table's version.
const VERSION_BYTES: f64 = 32.0;
/// A response has the number of rows of each key.
const MATCH_COUNT_BYTES: f64 = 0.25;
/// New and changed keys rarely take more.
const MAX_PREPARED_FETCH_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub enum SliceState {
    /// The slices of this name have only the lookup's columns, and queries fill them.
    OnDemand {
        name: u64,
    },
    /// The lookup fills the prepared slices of this name.
    Preparing {
        name: u64,
    },
    Prepared,
}

pub fn join_by_lookup(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let (Some(home), Some((table, scan))) = (right.get_only_node(), find_scan(right)) else {
        return Vec::new();
    };
    // Beside a unique key, any other only multiplies the requests.
    let is_unique = |key: &JoinKey| right.profile.estimate_expr(&key.right).is_nearly_unique;
    let unique_key = join.keys.iter().find(|key| is_unique(key));
    let (keys, scan_keys): (Vec<_>, Vec<_>) =
        (unique_key.map_or(&join.keys[..], std::slice::from_ref).iter())
            .filter_map(|key| Some((key.left.clone(), convert_to_scan_key(key, right, scan)?)))
            .unzip();
    // A single node can also send its rows, whose size is more certain than the matches of a composite key.
    let sends_rows = || keys.len() > 1 || !has_large_message(planner, left);
    if keys.is_empty() || left.nodes.len() == 1 && sends_rows() {
        return Vec::new();
    }
    let name = compute_hash((
        (scan.table, scan.list_stored_columns(), &*left.nodes),
        table.profile.find_key_source(scan_keys.iter()),
        left.profile.find_key_source(keys.iter()).ok_or_else(|| list_tables(left)),
    ));
    let key_bytes = (left.profile.find_key_source(keys.iter()))
        .and_then(|source| planner.context.statistics.get_key_bytes(&source));
    let left = planner.share_rows(left);
    let mut lookup = Lookup {
        input: Plan::default(),
        requesters: (*left.nodes).clone(),
        keys,
        scan: scan.clone(),
        scan_keys,
        route: 0,
        limit: SizeLimit { fingerprint: name as u32, ..SizeLimit::default() },
    };
    let mut state = SliceState::OnDemand { name };
    // If an attempt has fetched much, the prepared slices were lost, and fewer columns are faster.
    let observed = planner.estimator.observed_sizes.get(&lookup.limit.fingerprint);
    if observed.is_none_or(|size| size.routed_byte_count < MAX_PREPARED_FETCH_BYTES)
        && let Some(prepared) = find_prepared_lookup(planner, &lookup, &left)
    {
        (lookup, state) = (prepared, SliceState::Prepared);
    }
    // Rows that are too many to hold are produced twice, and only their keys are held.
    let mut requests = left.clone();
    if left.as_shared_value().is_none() {
        let name_key = |key: Expr| (planner.allocate_field(key.get_type().clone()).id, key);
        let keys = lookup.keys.into_iter().map(name_key).collect();
        requests = planner.aggregate_partially(&left, keys, Vec::new());
        lookup.keys = requests.list_merge_keys();
    }
    if let SliceState::OnDemand { .. } = state {
        lookup.limit.fingerprint ^= requests.get_fingerprint();
    }
    let join_slices = |slices| {
        let mut matches = replace_scan(planner, right, &drop_unread_columns(planner, slices));
        Rc::make_mut(&mut matches).profile.reductions = right.profile.reductions.clone();
        planner.apply_join(join, &left, &matches)
    };
    create_lookup(planner, lookup, &requests, table, home, state, key_bytes)
        .into_iter()
        .map(join_slices)
        .collect()
}

/// Returns `None` if the first transfer of the slices would exceed the time budget.
pub fn create_lookup(
    planner: &Planner,
    mut lookup: Lookup,
    requester: &Rc<PlanAlternative>,
    table: &PlanAlternative,
    home: NodeId,
    state: SliceState,
    key_bytes: Option<f64>,
) -> Option<Rc<PlanAlternative>> {
    let key_estimates = lookup.keys.iter().map(|key| requester.profile.estimate_expr(key));
    // Other literals select other keys, until the slices cover the keys' whole domain.
    let fill_query_count = (key_estimates.clone())
        .filter(|_| matches!(state, SliceState::OnDemand { .. }))
        .map(|key| key.domain_size / key.distinct_count)
        .fold(1.0, f64::max);
    let local_key_count: f64 = key_estimates.map(|key| key.local_distinct_count).product();
    let request_count =
        (local_key_count * requester.profile.node_count).min(requester.profile.row_count);
    let mut profile = table.profile.clone();
    let table_key_count: f64 =
        lookup.scan_keys.iter().map(|key| profile.estimate_expr(key).distinct_count).product();
    let slice_row_count = request_count * (profile.row_count / table_key_count).max(1.0);
    let slice_bytes = profile.estimate_bytes(slice_row_count / requester.profile.node_count);
    let mut cold_bytes = slice_bytes * requester.profile.node_count;
    let is_key = |id| lookup.scan_keys.iter().any(|key| key.as_column() == Some(id));
    let node_count = requester.profile.node_count;
    let estimate_value_bytes = |row_count| -> f64 {
        let columns = profile.columns.iter().filter(|column| !is_key(column.field.id));
        columns.map(|column| column.estimate.estimate_bytes(row_count)).sum()
    };
    let value_bytes = estimate_value_bytes(slice_row_count / node_count);
    let has_one_requester = requester.nodes.len() == 1;
    // The only neighbour of a home has its replica, which serves several requesters over more links.
    let server = match planner.context.graph.get_outgoing_edges(home) {
        [link] if !has_one_requester => link.target,
        _ => home,
    };
    let mut remote_requesters = NodeSet::clone(&requester.nodes);
    remote_requesters.remove(home);
    let mut rate = planner.context.graph.get_cut_capacity(server, &remote_requesters);
    if has_one_requester {
        let request_bytes =
            (profile.estimate_bytes(request_count) - estimate_value_bytes(request_count)).max(0.0);
        let response_bytes = value_bytes + request_count * MATCH_COUNT_BYTES;
        // Keys and rows move on one path each, and at the same time if there are several requests.
        let part_count = (request_count / Lookup::MIN_REQUEST_KEY_COUNT as f64).max(1.0);
        cold_bytes =
            request_bytes.max(response_bytes) + request_bytes.min(response_bytes) / part_count;
        rate = rate.min(planner.network.link_rate);
    } else if let Some(key_bytes) = key_bytes {
        // The keys of one node are often runs, which take far fewer bytes than a sample of the table's.
        cold_bytes = cold_bytes.min(request_count * key_bytes + value_bytes * node_count);
    }
    // An aborted fill has measured only its beginning.
    let observed = planner.estimator.observed_sizes.get(&lookup.limit.fingerprint);
    cold_bytes = cold_bytes.max(observed.map_or(0.0, |size| 2.0 * size.routed_byte_count as f64));
    let cold_seconds = cold_bytes / rate;
    let get_missing_share = |name| 1.0 - planner.context.statistics.get_filled_share(name);
    let (name, missing_share, limited_share) = match state {
        SliceState::OnDemand { name } => (Some(name), get_missing_share(name), 1.0),
        SliceState::Preparing { name } => (Some(name), 1.0, get_missing_share(name)),
        SliceState::Prepared => (None, 0.0, 0.0),
    };
    if limited_share * cold_seconds > planner.context.time_budget.as_secs_f64() {
        return None;
    }
    profile.clear_placement();
    profile.largest_share =
        (slice_row_count * requester.profile.largest_share / profile.row_count).min(1.0);
    let collective = Collective {
        root: home,
        terminals: requester.nodes.clone(),
        direction: Direction::FromRoot,
        terminal_shares: Rc::default(),
        terminal_bytes: VERSION_BYTES,
        total_bytes: VERSION_BYTES,
    };
    let mut transfer = planner.network.estimate_collective(collective, VERSION_BYTES, 1.0);
    // The keys go out before the other columns come back, so each byte of a slice crosses once.
    let seconds = (cold_seconds + 2.0 * transfer.latency_seconds) * missing_share;
    let setup =
        name.map(|name| Setup { name, seconds, filled_share: Some(1.0 / fill_query_count) });
    // A new key costs a request and its reply. With filtered keys every query has one, and prepared
    // slices lack the keys of up to half an hour.
    let miss_probability = if name.is_some() { (fill_query_count / 4.0).min(1.0) } else { 1.0 };
    let miss_seconds = 2.0 * transfer.latency_seconds * miss_probability;
    lookup.limit.expected_bytes = cold_bytes as u64;
    let operator = Plan::Lookup(Box::new(lookup));
    let mut alternative = planner.create_alternative(
        operator,
        vec![requester.clone()],
        requester.nodes.clone(),
        profile,
    );
    alternative.lineage = table.lineage;
    // The keys of one node seldom recur, so each query is charged all of them.
    if has_one_requester {
        transfer.known_share = planner.estimator.estimate_message_size(requester).known_share;
        (transfer.total_bytes, transfer.busy_seconds) = (cold_bytes, cold_seconds);
        let hop_count = planner.network.get_span(home, &requester.nodes).hop_count;
        transfer.latency_seconds += hop_count * planner.network.get_frame_seconds(cold_bytes);
        transfer.latency_seconds *= 2.0;
        planner.charge_transfer(&mut alternative, transfer, 0);
        let message_seconds = (request_count + slice_row_count) * MESSAGE_ROW_SECONDS;
        // The home scans its table before its first response and its last.
        alternative.cost.add_compute(message_seconds + 2.0 * table.cost.compute_seconds);
        return Some(Rc::new(alternative));
    }
    // The version's broadcast starts when the plan reaches the home.
    let ready_seconds =
        alternative.cost.latency_seconds.max(table.cost.latency_seconds + transfer.latency_seconds);
    planner.charge_transfer(&mut alternative, transfer, 0);
    alternative.cost.latency_seconds = ready_seconds;
    alternative
        .cost
        .add_compute(requester.profile.get_largest_row_count() * MESSAGE_ROW_SECONDS / 3.0);
    alternative.cost.overhead_seconds +=
        TRANSFER_WEIGHT * setup.map_or(0.0, |setup| planner.charge_setup(&setup)) + miss_seconds;
    alternative.setup = setup;
    Some(Rc::new(alternative))
}

/// Rebuilds the operators of `pipeline`, which `find_scan` accepted, on `slices`.
fn replace_scan(
    planner: &Planner,
    pipeline: &PlanAlternative,
    slices: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    match pipeline.inputs.first() {
        Some(input) if pipeline.as_shared_value().is_some() => replace_scan(planner, input, slices),
        Some(input) if matches!(pipeline.operator, Plan::Filter { .. }) => {
            let rows = replace_scan(planner, input, slices);
            // The filter's selectivity may have been measured.
            let mut profile = rows.profile.clone();
            profile.narrow_rows(
                &pipeline.profile,
                pipeline.profile.row_count / input.profile.row_count,
            );
            Rc::new(PlanAlternative {
                profile,
                ..planner.derive_alternative(pipeline.operator.clone(), &rows)
            })
        }
        Some(input) => {
            planner.apply_operator(pipeline.operator.clone(), &replace_scan(planner, input, slices))
        }
        None => slices.clone(),
    }
}

fn list_tables(alternative: &PlanAlternative) -> BTreeSet<TableId> {
    match &alternative.operator {
        Plan::Scan(scan) => BTreeSet::from([scan.table]),
        Plan::Lookup(lookup) => BTreeSet::from([lookup.scan.table]),
        _ => alternative.inputs.iter().flat_map(|input| list_tables(input)).collect(),
    }
}

/// Returns the scan below a chain of filters, projections and aggregates.
fn find_scan(alternative: &PlanAlternative) -> Option<(&PlanAlternative, &Scan)> {
    match &alternative.operator {
        Plan::Scan(scan) => Some((alternative, scan)),
        Plan::Filter { .. } | Plan::Project { .. } | Plan::Aggregate(_) => {
            find_scan(&alternative.inputs[0])
        }
        _ => find_scan(alternative.as_shared_value()?.1),
    }
}

/// Expresses the right side of `key` over the columns of `scan`.
fn convert_to_scan_key(key: &JoinKey, right: &PlanAlternative, scan: &Scan) -> Option<Expr> {
    let Origin::Stored { key: stored_key, .. } = right.profile.get_origin(&key.right) else {
        return None;
    };
    let scan_key = Expr::clone(&stored_key).substitute_columns(&|id| {
        let stored = ScanColumn::Stored(id.0 as usize);
        scan.columns.iter().find(|(column, _)| *column == stored).map(|(_, field)| field.to_expr())
    });
    (!key.nulls_equal).then_some(scan_key)
}
