//! Replaces a long `Reduce` of the chosen plan by a faster way to move the same rows.

use std::rc::Rc;

use cutwise_algebra::{
    Combine, ExchangeKind, JoinKey, JoinKind, Plan, Scan, ScanColumn, SortKey, Window, WindowCall,
    WindowFunction, pass_fields,
};
use cutwise_expression::{Expr, Field, Function};
use cutwise_topology::Partitions;
use cutwise_types::{DataType, NodeId};

use crate::alternative::PlanAlternative;
use crate::cost::network::Transfer;
use crate::estimation::profile::{ColumnEstimate, Origin};
use crate::planner::Planner;
use crate::strategies::join_placement::create_join;
use crate::strategies::shuffle::estimate_greatest_share;

/// A transfer is long if its busiest link takes this many times its latency.
const LONG_TRANSFER_RATIO: f64 = 5.0;
/// Fewer senders have few paths, which packed trees find.
const MIN_SHUFFLE_SENDER_COUNT: f64 = 32.0;
/// A key with more of the rows would unbalance the trees of a shuffle.
const MAX_KEY_SHARE: f64 = 0.002;
/// Early keys may be this many times those that the rows turn out to have.
const MAX_EARLY_KEY_RATIO: f64 = 1.3;

/// `root` is a tree.
pub fn replace_reductions(planner: &Planner, root: &PlanAlternative) -> Rc<PlanAlternative> {
    let inputs = root.inputs.iter().map(|input| replace_reductions(planner, input)).collect();
    let root = PlanAlternative { inputs, ..root.clone() };
    replace_reduce(planner, &root).unwrap_or_else(|| Rc::new(root))
}

fn replace_reduce(planner: &Planner, reduce: &PlanAlternative) -> Option<Rc<PlanAlternative>> {
    let (Plan::Exchange(exchange), Some(transfer)) = (&reduce.operator, &reduce.transfer) else {
        return None;
    };
    let ExchangeKind::Reduce { combine, .. } = &exchange.kind else { return None };
    let (input, sink) = (&reduce.inputs[0], reduce.get_only_node()?);
    let is_long = transfer.busy_seconds > LONG_TRANSFER_RATIO * transfer.latency_seconds
        && transfer.busy_seconds < planner.context.time_budget.as_secs_f64();
    let is_forced = planner.policy.get_forced_choice((input.lineage, sink)).map(|is_kept| !is_kept);
    let key = &input.profile.columns.first()?.field;
    let has_key = matches!(combine, Combine::Concatenate | Combine::Merge { key_count: 1.., .. });
    if !is_forced.unwrap_or(is_long) || !has_key || !key.data_type.is_integer() {
        return None;
    }
    match input.get_only_node() {
        Some(_) => send_keys_early(planner, input, transfer, sink, is_forced.is_some()),
        None => shuffle_to_sink(planner, input, sink, is_forced.is_some()),
    }
}

/// If relays merge few rows, the trees of a shuffle balance the links better than a few packed ones,
/// and its relays encode the keys of all senders together.
fn shuffle_to_sink(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    sink: NodeId,
    is_forced: bool,
) -> Option<Rc<PlanAlternative>> {
    let (profile, key) = (&input.profile, input.profile.columns[0].field.to_expr());
    let is_suitable = profile.count_active_nodes()
        >= MIN_SHUFFLE_SENDER_COUNT.max(input.nodes.len() as f64 / 2.0)
        && profile.largest_share * MIN_SHUFFLE_SENDER_COUNT < 4.0
        && profile.row_count < 2.0 * input.count_combined_rows()
        && estimate_greatest_share(profile, &key) < MAX_KEY_SHARE;
    let partitions = Rc::new(Partitions::choose_by_weight(&[(sink, 1.0)]));
    ((is_suitable || is_forced) && planner.options.tree_packing)
        .then(|| planner.shuffle_rows(input, &[key], &partitions))
}

/// On a path of pinned tables, each table's rows wait for the transfer before theirs, but its stored keys
/// do not. Those are sent at once, and the rows follow with the rank of their key among them.
fn send_keys_early(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    transfer: &Transfer,
    sink: NodeId,
    is_forced: bool,
) -> Option<Rc<PlanAlternative>> {
    let (profile, key) = (&input.profile, &input.profile.columns[0]);
    let Origin::Stored { table, key: stored_key, .. } = &key.origin else { return None };
    let Expr::Column(stored_field) = &**stored_key else { return None };
    if !is_forced && 2.0 * input.cost.transfer_seconds < transfer.busy_seconds
        || stored_field.data_type != key.field.data_type
    {
        return None;
    }
    // Returns the distinct stored keys, and their column.
    let list_keys = || {
        let field = planner.allocate_field(key.field.data_type.clone());
        let columns = vec![(ScanColumn::Stored(stored_field.id.0 as usize), field.clone())];
        let rows =
            planner.create_scan(&Scan { table: *table, columns, homes: (*input.nodes).clone() });
        (planner.aggregate_partially(&rows, pass_fields(vec![field.clone()]), Vec::new()), field)
    };
    let ((local_keys, local_key), (sent_keys, sent_key)) = (list_keys(), list_keys());
    let key_bytes = planner.estimator.estimate_message_size(&sent_keys).sent_bytes;
    let is_useful = sent_keys.profile.row_count < MAX_EARLY_KEY_RATIO * key.estimate.distinct_count
        && 2.0 * key_bytes > transfer.total_bytes;
    if !is_useful && !is_forced {
        return None;
    }
    let (local_keys, local_rank) = rank_keys(planner, &local_keys, &local_key);
    let (sent_keys, sent_rank) =
        rank_keys(planner, &planner.gather_rows(&sent_keys, sink), &sent_key);
    let join_keys =
        |rows: &Rc<PlanAlternative>, left: &Field, keys: &Rc<PlanAlternative>, right: &Field| {
            let key = JoinKey { left: left.to_expr(), right: right.to_expr(), nulls_equal: false };
            let mut profile = rows.profile.clone();
            profile.columns.extend(keys.profile.columns.iter().cloned());
            let join = create_join(JoinKind::Left, vec![key], None);
            Rc::new(planner.create_join_alternative(&join, rows, keys, profile))
        };

    // A key without a rank travels as it is.
    let (data_type, unranked_key) =
        (&key.field.data_type, planner.allocate_field(key.field.data_type.clone()));
    let is_unranked = Expr::predicate(Function::IsNull, vec![local_rank.to_expr()]);
    let branches = vec![is_unranked, key.field.to_expr(), Expr::null(data_type.clone())];
    let other_columns = pass_fields(profile.list_fields().split_off(1));
    let columns = [
        (local_rank.id, local_rank.to_expr()),
        (unranked_key.id, Expr::call(Function::Case, branches, data_type.clone())),
    ];
    let projection = Plan::default().project([&columns[..], &other_columns].concat());
    let mut rows = planner
        .derive_alternative(projection, &join_keys(input, &key.field, &local_keys, &local_key));
    // The next plan finds the measured size of these rows by the fingerprint of `input`.
    (rows.lineage, rows.combine) = (input.lineage, input.combine.clone());
    let [rank_column, unranked_column, ..] = &mut rows.profile.columns[..] else { return None };
    (rank_column.signature, unranked_column.signature) = (key.signature, 0);
    rank_column.estimate =
        ColumnEstimate { value_bytes: key.estimate.distinct_count.log2() / 8.0, ..key.estimate };
    unranked_column.estimate = ColumnEstimate::guess(data_type, 1.0);
    if let Combine::Merge { key_count, .. } = &mut rows.combine {
        *key_count += 1;
    }
    let rows = planner.gather_rows(&Rc::new(rows), sink);
    let restored_key = Expr::call(
        Function::Coalesce,
        vec![sent_key.to_expr(), unranked_key.to_expr()],
        data_type.clone(),
    );
    let columns = [vec![(key.field.id, restored_key)], other_columns].concat();
    Some(planner.apply_project(&join_keys(&rows, &local_rank, &sent_keys, &sent_rank), columns))
}

/// Numbers the distinct `keys` in ascending order of `key`.
fn rank_keys(
    planner: &Planner,
    keys: &Rc<PlanAlternative>,
    key: &Field,
) -> (Rc<PlanAlternative>, Field) {
    let rank = planner.allocate_field(DataType::BigInt);
    let window = Window {
        order_by: vec![SortKey { expr: key.to_expr(), is_descending: false, nulls_first: false }],
        calls: vec![(rank.id, WindowCall::rank_rows(WindowFunction::RowNumber))],
        ..Window::default()
    };
    (planner.apply_operator(Plan::Window(Box::new(window)), keys), rank)
}
