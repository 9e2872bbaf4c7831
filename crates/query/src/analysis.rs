//! Adds the measurements of `EXPLAIN ANALYZE` to a plan's text.

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_execution::ObservedSizes;
use cutwise_job::{Failure, Fault, Stale};
use cutwise_planner::PlannedQuery;
use cutwise_topology::Topology;
use cutwise_trace::{
    JobTrace, QueryTrace, StageSummary, Step, Suspect, format_time, list_suspects,
};
use cutwise_transport::LinkState;

use crate::QueryOutput;

pub(crate) fn add_measurements(lines: &mut Vec<String>, output: &QueryOutput, trace: &QueryTrace) {
    let (measurements, job) = (&output.measurements, trace.get_last_attempt());
    let first_operator =
        lines.iter().position(|line| line == "Operators:").map_or(lines.len(), |index| index + 1);
    let mut operators = Vec::new();
    output.planned.plan.root.visit_operators(&mut |operator| operators.push(operator));
    for (&index, stage) in job.iter().flat_map(|job| &job.stages) {
        if let Some(line) = lines.get_mut(first_operator + index as usize)
            && let Some(operator) = operators.get(index as usize)
        {
            *line += &describe_stage(index, stage, operator, trace);
        }
    }
    let describe_link = |(byte_count, source, target)| {
        let [source, target] = [source, target].map(|node| trace.get_node_name(node));
        format!("{byte_count} bytes, {source} -> {target}")
    };
    let busiest_link = job.and_then(JobTrace::find_busiest_link);
    lines.extend([
        format!("Measured rounds: {:.1}", measurements.rounds),
        format!("Measured busiest link: {}", busiest_link.map_or("0 bytes".into(), describe_link)),
        format!("Measured bytes on all links: {}", measurements.total_bytes),
    ]);
    lines.extend(trace.format_lines());
    lines.push(format!("Attempts: {}", measurements.attempt_count));
    let describe_step = |step: &Step| {
        format!("  {}: {}", format_time(step.duration.unwrap_or(0)), trace.describe_step(step))
    };
    lines.extend(trace.steps.iter().map(describe_step));
    if job.is_some_and(|job| job.is_second_run) {
        lines.push("  The last attempt ran its plan twice, for new join values".to_owned());
    }
    lines.extend([
        format!("Rows: {}", output.count_rows()),
        format!("Time until every node finished: {}", format_time(trace.duration)),
    ]);
}

/// The logical clocks miss the queues at the relays of routed messages, which the busiest link shows.
pub(crate) fn compute_busy_seconds(job: &JobTrace, topology: &Topology) -> Option<f64> {
    let (byte_count, source, target) = job.find_busiest_link()?;
    Some(byte_count as f64 / topology.find_link(source, target)?.get_bytes_per_second())
}

/// Returns the nodes and links behind `failure`, given the link states before and after its job.
pub(crate) fn find_suspects(
    failure: &Failure,
    earlier: &LinkState,
    later: &LinkState,
) -> Vec<Suspect> {
    match failure {
        Failure::Fault(Fault::Unreadable(node)) => vec![Suspect { node: *node, peer: None }],
        Failure::Fault(_) => list_suspects(earlier, later),
        _ => Vec::new(),
    }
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
        Some(Failure::Fault(Fault::SnapshotLost)) => "a node had lost the snapshot".to_owned(),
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

fn describe_stage(index: u32, stage: &StageSummary, plan: &Plan, trace: &QueryTrace) -> String {
    let (operator_row_count, operator_time) = stage.operator.unwrap_or_default();
    let row_count = match plan {
        // As in the estimate, the copies of a row count once.
        Plan::Exchange(exchange) if matches!(exchange.kind, ExchangeKind::Broadcast { .. }) => {
            stage.max_row_count
        }
        _ => stage.row_count.max(operator_row_count),
    };
    let mut parts = vec![format!("rows={row_count}")];
    if stage.streamed_count > 0 && stage.operator.is_none() {
        parts.push("and streamed local rows".to_owned());
    }
    if stage.sent_bytes > 0 {
        parts.push(format!("bytes={}", stage.sent_bytes));
    }
    parts.push(format!("cpu={}", format_time(stage.cpu_time.max(operator_time))));
    if let Some((time, node)) = stage.slowest.filter(|(time, _)| *time > 0) {
        parts.push(format!("slowest={} on {}", format_time(time), trace.get_node_name(node)));
    }
    if stage.disk_time > 0 {
        parts.push(format!("disk={}", format_time(stage.disk_time)));
    }
    if stage.reused_count > 0 {
        parts.push(format!("reused={}", stage.reused_count));
    }
    if stage.start_time.is_some() {
        parts.push(format!("stage={index}"));
    }
    format!(" (actual {})", parts.join(" "))
}
