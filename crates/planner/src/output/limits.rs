//! Bounds the damage of a wrong estimate: the sizes at which the executor stops a plan, and the refusal
//! of a plan that is known to be too slow.

use std::time::Duration;

use cutwise_algebra::{Plan, SizeLimit};
use cutwise_types::{Error, Result, SqlState};

use crate::alternative::PlanAlternative;
use crate::cost::Cost;

use crate::output::routing::{RoutedExchange, RoutedPlan, find_bottleneck};
use crate::planner::Planner;

/// Gathering sizes and planning again take about this long beyond a round trip.
const REPLANNING_SECONDS: f64 = 0.05;
/// An operator that would cause this many tolerated delays stops without waiting for a faster plan.
const ABORT_RATIO: f64 = 8.0;
/// The encoded size of a row may be overestimated by this factor, because its columns are correlated.
const MAX_WIDTH_ERROR: f64 = 2.0;

/// After a smaller delay no new attempt is faster, because it repeats half of the plan on average.
pub fn compute_tolerated_seconds(plan_cost: Cost) -> f64 {
    plan_cost.get_elapsed_seconds() / 2.0 + REPLANNING_SECONDS
}

/// Keeps three significant bits, so that the plans of similar queries compress each other.
fn round_limit(limit: f64) -> Result<u64> {
    if limit.is_nan() {
        return Err(Error::internal("the planner computed a limit that is not a number"));
    }
    let limit = limit.clamp(8.0, 1e18) as u64;
    Ok(limit.next_multiple_of(1 << (limit.ilog2() - 2)))
}

/// `operator` is an exchange of `input`, or a lookup that has its `expected_bytes`. Unless its route
/// `is_packed`, all bytes of a collective may cross one link.
pub fn choose_size_limit(
    planner: &Planner,
    plan_cost: Cost,
    operator: &Plan,
    exchange: &RoutedExchange,
    input: &PlanAlternative,
    is_packed: bool,
) -> Result<SizeLimit> {
    let (transfer, tolerated_seconds) = (&exchange.transfer, compute_tolerated_seconds(plan_cost));
    if let (Plan::Lookup(lookup), Some(collective)) = (operator, &transfer.collective) {
        let rate = planner.context.graph.get_cut_capacity(collective.root, &input.nodes);
        let expected_bytes = lookup.limit.expected_bytes as f64;
        // The plan's cost lacks the fill.
        let tolerated_bytes = expected_bytes / 2.0 + tolerated_seconds * rate;
        return Ok(SizeLimit {
            expected_bytes: round_limit(expected_bytes)?,
            tolerated_bytes: round_limit(tolerated_bytes)?,
            sender_bytes: round_limit(expected_bytes + ABORT_RATIO * tolerated_bytes)?,
            ..lookup.limit
        });
    }
    let (mut expected_bytes, mut expected_seconds) = (transfer.total_bytes, transfer.busy_seconds);
    if transfer.collective.is_some() {
        expected_bytes = planner.estimator.estimate_message_size(input).sent_bytes;
        if !is_packed {
            expected_seconds = transfer.total_bytes / planner.network.link_rate;
        }
    }
    let rate = if expected_seconds > 0.0 {
        expected_bytes / expected_seconds
    } else {
        planner.network.link_rate
    };
    let delay_seconds = ABORT_RATIO * tolerated_seconds;
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let max_seconds =
        (transfer.busy_seconds + delay_seconds).min(budget_seconds / transfer.time_share);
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
    Ok(SizeLimit {
        sender_bytes: round_limit((sender_bytes + transfer.slack_bytes).max(min_bytes))?,
        expected_bytes: round_limit(expected_bytes + transfer.slack_bytes)?,
        tolerated_bytes: round_limit(tolerated_seconds * rate)?,
        expected_milliseconds: round_limit(1e3 * exchange.busy_seconds)?,
        tolerated_milliseconds: round_limit(1e3 * tolerated_seconds)?,
        merged_bytes: round_limit(transfer.total_bytes)?,
        counts_keys,
        fingerprint: input.get_fingerprint(),
    })
}

/// Returns the most CPU time that a join of `root`, lowered to `plan`, may take on one rank.
pub fn choose_max_join_time(
    planner: &Planner,
    root: &PlanAlternative,
    plan: &Plan,
) -> Result<Option<Duration>> {
    let stops_join = |plan: &Plan| matches!(plan, Plan::Sort { input, limit: Some(_), .. } if streams_join(input));
    if plan.contains_operator(&stops_join) {
        return Ok(None);
    }
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let compute_seconds = root.cost.get_elapsed_compute_seconds();
    // The join's own extrapolation may be twice too high, unless the prediction agrees with it.
    let mut max_seconds =
        if compute_seconds > 2.0 * budget_seconds { budget_seconds } else { 2.0 * budget_seconds };
    // No further plan follows a conservative one.
    if !planner.context.options.is_conservative {
        max_seconds = max_seconds
            .min(compute_seconds + ABORT_RATIO * compute_tolerated_seconds(root.cost) / 2.0);
    }
    Ok(Some(Duration::from_millis(round_limit(1e3 * max_seconds)?)))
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
        transfer.busy_seconds * transfer.known_share * transfer.time_share
    };
    let known_seconds: f64 = exchanges.iter().map(get_known_seconds).sum();
    let budget_seconds = planner.context.time_budget.as_secs_f64();
    let slowest = exchanges
        .iter()
        .max_by(|left, right| get_known_seconds(left).total_cmp(&get_known_seconds(right)));
    let Some(exchange) = slowest.filter(|_| known_seconds > budget_seconds) else { return Ok(()) };
    // An exchange that exceeds the budget by itself sends nothing, and its senders measure their rows.
    let is_measurable = !exchange.is_measured
        && exchange.transfer.collective.is_some()
        && get_known_seconds(exchange) > budget_seconds;
    if is_measurable && known_seconds < MAX_WIDTH_ERROR * budget_seconds {
        return Ok(());
    }
    let (cut, bytes) = find_bottleneck(planner, exchange);
    let describe_join = |join| routed.column_names.insert_qualified_names(&format!(" for {join}"));
    let purpose = exchange.join.as_ref().map(describe_join).unwrap_or_default();
    let message = format!(
        "the cheapest plan is estimated to move {:.0} bytes across the {}{purpose} in {known_seconds:.3} s; \
         cutwise.max_query_time is {budget_seconds} s",
        bytes * exchange.transfer.known_share,
        cut.format_description(planner.context.topology),
    );
    Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undefined_limit_is_an_error() {
        assert_eq!(round_limit(f64::NAN).unwrap_err().state, SqlState::INTERNAL);
        assert_eq!(round_limit(f64::INFINITY), round_limit(f64::MAX));
    }
}
