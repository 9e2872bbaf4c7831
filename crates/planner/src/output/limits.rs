//! Bounds the damage of a wrong estimate: the sizes at which the executor stops a plan, and the refusal
//! of a plan that is known to be too slow.

use std::time::Duration;

use cutwise_algebra::{Plan, SizeLimit};
use cutwise_types::{Error, Result, SqlState};

use crate::candidate::Candidate;
use crate::cost::Cost;
use crate::cost::network::Transfer;
use crate::output::routing::{RoutedExchange, RoutedPlan, find_bottleneck};
use crate::planner::Planner;

/// An operator may delay a plan by this many times the plan's predicted time. A new attempt would
/// cost about as much: it repeats the work so far, and its plan is no cheaper than this one seemed.
const MAX_DELAY_RATIO: f64 = 2.0;
/// Aborting, a sizing pass and planning again take about this long beside that.
const REPLANNING_SECONDS: f64 = 0.05;

/// A conservative plan has already cost an attempt, and a third plan is unlikely to be much better.
fn compute_max_delay_seconds(planner: &Planner, plan_cost: Cost) -> f64 {
    MAX_DELAY_RATIO.powi(1 + i32::from(planner.options.is_conservative))
        * plan_cost.get_elapsed_seconds()
        + REPLANNING_SECONDS
}

/// Keeps three significant bits, so that the plans of similar queries compress each other.
fn round_limit(limit: f64) -> u64 {
    let limit = limit.clamp(8.0, 1e18) as u64;
    limit.next_multiple_of(1 << (limit.ilog2() - 2))
}

/// `operator` is an exchange of `input`, or a lookup whose `routed_bytes` are the estimate of its fill.
pub fn choose_size_limit(
    planner: &Planner,
    plan_cost: Cost,
    operator: &Plan,
    transfer: &Transfer,
    input: &Candidate,
) -> SizeLimit {
    let delay_seconds = compute_max_delay_seconds(planner, plan_cost);
    if let (Plan::Lookup(lookup), Some(collective)) = (operator, &transfer.collective) {
        let rate = planner.context.graph.get_cut_capacity(collective.root, &input.nodes);
        let fill_bytes = (1.0 + MAX_DELAY_RATIO) * lookup.limit.routed_bytes as f64;
        let limit = round_limit(fill_bytes + delay_seconds * rate);
        return SizeLimit { sender_bytes: limit, routed_bytes: limit, ..lookup.limit };
    }
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let max_seconds =
        (transfer.busy_seconds + delay_seconds).min(budget_seconds / transfer.get_time_share());
    let total_bytes = match transfer.busy_seconds > 0.0 {
        true => max_seconds * transfer.total_bytes / transfer.busy_seconds,
        false => max_seconds * planner.network.link_rate,
    };
    let is_affordable = transfer.busy_seconds <= max_seconds;
    let counts_keys = !is_affordable
        && planner.estimator.find_observed_size(input).is_none_or(|size| size.key_count == 0);
    let sender_bytes = match transfer.collective {
        // A single sender checks its size before it sends.
        _ if input.nodes.len() == 1 => total_bytes,
        // The senders report their true sizes instead of flooding a cut for the whole budget.
        Some(_) if counts_keys => 0.0,
        Some(_) => total_bytes,
        // A sender is assumed to have two links.
        None if is_affordable => total_bytes.min(2.0 * max_seconds * planner.network.link_rate),
        None => total_bytes / input.nodes.len() as f64,
    };
    // Fewer bytes take less time than a new attempt.
    let min_bytes = (REPLANNING_SECONDS + plan_cost.latency_seconds) * planner.network.link_rate;
    SizeLimit {
        sender_bytes: round_limit(sender_bytes.max(min_bytes)),
        routed_bytes: match transfer.collective {
            Some(_) => 0,
            None => round_limit(total_bytes.max(min_bytes)),
        },
        counts_keys,
        fingerprint: input.get_fingerprint(),
    }
}

/// Returns the most CPU time that a join of `root`, lowered to `plan`, may take on one rank.
pub fn choose_max_join_time(planner: &Planner, root: &Candidate, plan: &Plan) -> Option<Duration> {
    let stops_join = |plan: &Plan| matches!(plan, Plan::Sort { input, limit: Some(_), .. } if streams_join(input));
    if plan.contains_operator(&stops_join) {
        return None;
    }
    // The join's own extrapolation may be twice too high.
    let mut max_seconds = 2.0 * planner.context.time_budget.as_secs_f64();
    // No further plan follows a conservative one.
    if !planner.context.options.is_conservative {
        let compute_seconds = root.cost.get_elapsed_compute_seconds();
        max_seconds =
            max_seconds.min(compute_seconds + compute_max_delay_seconds(planner, root.cost));
    }
    Some(Duration::from_millis(round_limit(1e3 * max_seconds)))
}

/// Whether a consumer of `plan` that needs no more rows stops a join.
fn streams_join(plan: &Plan) -> bool {
    match plan {
        Plan::Join(_) => true,
        Plan::Aggregate(aggregate) if !aggregate.is_optional => false,
        Plan::Window(_) => false,
        _ => plan.list_children().into_iter().any(streams_join),
    }
}

/// Refuses a plan whose known bytes cannot cross their cuts within the budget.
pub fn check_time_budget(planner: &Planner, routed: &RoutedPlan) -> Result<()> {
    let exchanges = &routed.exchanges;
    let get_known_seconds = |RoutedExchange { transfer, .. }: &RoutedExchange| {
        transfer.busy_seconds * transfer.known_share * transfer.get_time_share()
    };
    let known_seconds: f64 = exchanges.iter().map(get_known_seconds).sum();
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let slowest = exchanges
        .iter()
        .max_by(|left, right| get_known_seconds(left).total_cmp(&get_known_seconds(right)));
    let Some(exchange) = slowest.filter(|_| known_seconds > budget_seconds) else { return Ok(()) };
    let (cut, bytes) = find_bottleneck(planner, exchange);
    let describe_join = |join| routed.column_names.insert_qualified_names(&format!(" for {join}"));
    let purpose = exchange.join.as_ref().map(describe_join).unwrap_or_default();
    let message = format!(
        "the cheapest plan must move {:.0} bytes across the {}{purpose}, and needs {known_seconds:.3} s; \
         cutwise.max_query_time is {budget_seconds} s",
        bytes * exchange.transfer.known_share,
        cut.format_description(planner.context.topology),
    );
    Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
}
