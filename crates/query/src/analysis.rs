//! Adds the measurements of `EXPLAIN ANALYZE` to a plan's text.

use std::time::Duration;

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_execution::ObservedSizes;
use cutwise_job::{Failure, Fault, JobOutput, Stale};
use cutwise_planner::PlannedQuery;
use cutwise_topology::Topology;

use crate::QueryOutput;
use crate::StageProfile;

pub(crate) fn add_measurements(
    lines: &mut Vec<String>,
    output: &QueryOutput,
    elapsed: Duration,
    topology: &Topology,
) {
    let measurements = &output.measurements;
    let first_operator =
        lines.iter().position(|line| line == "Operators:").map_or(lines.len(), |index| index + 1);
    let mut operators = Vec::new();
    output.planned.plan.root.visit_operators(&mut |operator| operators.push(operator));
    for stage in &measurements.stages {
        if let Some(line) = lines.get_mut(first_operator + stage.operator_index)
            && let Some(operator) = operators.get(stage.operator_index)
        {
            *line += &describe_profile(stage, operator, topology);
        }
    }
    let busiest_link =
        measurements.busiest_link.map_or("0 bytes".to_owned(), |(source, target, byte_count)| {
            format!(
                "{byte_count} bytes, {} -> {}",
                topology.get_name(source),
                topology.get_name(target)
            )
        });
    lines.extend([
        format!("Measured rounds: {:.1}", measurements.rounds),
        format!("Measured busiest link: {busiest_link}"),
        format!("Measured bytes on all links: {}", measurements.total_bytes),
    ]);
    if let Some((time, node)) = measurements.stages.iter().filter_map(|stage| stage.slowest).max() {
        lines.push(format!(
            "Slowest node: {}, {} of CPU time in one stage",
            topology.get_name(node),
            format_time(time)
        ));
    }
    lines.push(format!("Attempts: {}", measurements.attempt_count));
    let describe_step =
        |(time, description): &_| format!("  {}: {description}", format_time(*time));
    lines.extend(measurements.steps.iter().map(describe_step));
    if measurements.stages.iter().any(|stage| stage.is_second_run) {
        lines.push("  The last attempt ran its plan twice, for new join values".to_owned());
    }
    lines.extend([
        format!("Rows: {}", output.batch.row_count),
        format!("Time until every node finished: {}", format_time(elapsed)),
    ]);
}

/// The logical clocks miss the queues at the relays of routed messages, which the busiest link shows.
pub(crate) fn compute_network_seconds(output: &JobOutput, topology: &Topology) -> f64 {
    let compute_busy_seconds = |(byte_count, source, target)| {
        Some(byte_count as f64 / topology.find_link(source, target)?.get_bytes_per_second())
    };
    output
        .logical_seconds
        .max(output.traffic.busiest_link.and_then(compute_busy_seconds).unwrap_or(0.0))
}

/// Tells how the job of `planned` ended.
pub(crate) fn describe_outcome(failure: Option<&Failure>, planned: &PlannedQuery) -> String {
    match failure {
        None => "finished".to_owned(),
        Some(Failure::Error(error) | Failure::Fault(Fault::Unavailable(error))) => {
            error.message.clone()
        }
        Some(Failure::Fault(Fault::Disconnected)) => "a link or a node failed".to_owned(),
        Some(Failure::Fault(Fault::Unreadable(_))) => "a fragment could not be pinned".to_owned(),
        Some(Failure::Fault(Fault::LeaseExpired)) => "the lease of the fences expired".to_owned(),
        Some(Failure::Stale(Stale::Catalog(_))) => "the catalog was stale".to_owned(),
        Some(Failure::Stale(Stale::Dictionary)) => {
            "a node could not decompress the plan".to_owned()
        }
        Some(Failure::Stale(Stale::Statistics(_))) => "the statistics were stale".to_owned(),
        Some(Failure::Stale(_)) => "a holder index was stale".to_owned(),
        Some(Failure::Superseded) => "measured sizes led to a faster plan".to_owned(),
        Some(Failure::Oversize { fingerprint }) => {
            let mut name = String::new();
            planned.plan.root.visit_operators(&mut |operator| match operator {
                Plan::Exchange(exchange) if exchange.limit.fingerprint == *fingerprint => {
                    name = exchange.kind.to_string();
                }
                Plan::Lookup(lookup) if lookup.limit.fingerprint == *fingerprint => {
                    name = "Lookup".to_owned();
                }
                _ => {}
            });
            planned.column_names.insert_qualified_names(&format!("{name} exceeded its limit"))
        }
    }
}

pub(crate) fn describe_gathered_sizes(sizes: &ObservedSizes) -> String {
    let row_count = sizes.values().map(|size| size.row_count).max().unwrap_or(0);
    format!("Gathering the attempt's sizes: the largest exchange had {row_count} rows")
}

fn describe_profile(stage: &StageProfile, plan: &Plan, topology: &Topology) -> String {
    let operator = stage.operator.unwrap_or_default();
    let row_count = match plan {
        // As in the estimate, the copies of a row count once.
        Plan::Exchange(exchange) if matches!(exchange.kind, ExchangeKind::Broadcast { .. }) => {
            stage.max_row_count
        }
        _ => stage.row_count.max(operator.row_count),
    };
    let mut parts = vec![format!("rows={row_count}")];
    if stage.streamed_count > 0 && stage.operator.is_none() {
        parts.push("and streamed local rows".to_owned());
    }
    if stage.sent_bytes > 0 {
        parts.push(format!("bytes={}", stage.sent_bytes));
    }
    parts.push(format!("cpu={}", format_time(stage.cpu_time.max(operator.cpu_time))));
    if let Some((time, node)) = stage.slowest.filter(|(time, _)| !time.is_zero()) {
        parts.push(format!("slowest={} on {}", format_time(time), topology.get_name(node)));
    }
    if stage.reused_count > 0 {
        parts.push(format!("reused={}", stage.reused_count));
    }
    format!(" (actual {})", parts.join(" "))
}

fn format_time(time: Duration) -> String {
    format!("{:.1} ms", time.as_secs_f64() * 1e3)
}
