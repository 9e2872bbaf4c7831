//! The trace of a query as the dashboard draws it. Times are milliseconds since the statement's start.

use cutwise_trace::{Activity, JobTrace, Microseconds, QueryTrace, RankSummary, Span};
use serde_json::{Value, json};

/// A timeline crosses links, so it has at most this many nodes of the critical path, and as many others.
const MAX_SELECTED_COUNT: usize = 24;

pub(super) fn describe_timeline(trace: &QueryTrace) -> String {
    let convert_time = |time: Microseconds| (time / 10) as f64 / 100.0;
    let describe_span = |span: &Span| {
        json!([
            convert_time(span.start_time),
            convert_time(span.duration),
            span.activity.get_name()
        ])
    };
    let steps = trace.steps.iter().map(|step| {
        let duration = step.duration.map(convert_time);
        json!([convert_time(step.start_time), duration, trace.describe_step(step)])
    });
    let mut timeline = json!({
        "duration_ms": convert_time(trace.duration),
        "lines": trace.format_lines(),
        "steps": Value::from_iter(steps),
        "lanes": [],
        "path": [],
    });
    if let Some(job) = trace.get_last_attempt() {
        let describe_lane = |rank: &RankSummary| {
            let end_time = rank.end_time.map_or(trace.duration, |time| rank.arrival_time + time);
            let spans = rank.build_timeline(job.start_time, end_time.min(trace.duration));
            json!({ "node": rank.host, "spans": Value::from_iter(spans.iter().map(describe_span)) })
        };
        timeline["lanes"] = select_ranks(job).into_iter().map(describe_lane).collect();
        let path = job.path.iter().filter(|step| step.span.activity != Activity::Other);
        let path = path.map(|step| json!({ "span": describe_span(&step.span), "node": step.node, "peer": step.peer }));
        timeline["path"] = path.collect();
    }
    timeline.to_string()
}

/// Returns the ranks with the longest steps of the critical path and an even sample, by their arrival.
fn select_ranks(job: &JobTrace) -> Vec<&RankSummary> {
    let mut steps = Vec::from_iter(&job.path);
    steps.sort_by_key(|step| step.latency - step.span.duration);
    let mut path_nodes = Vec::new();
    for node in steps.iter().flat_map(|step| [step.node].into_iter().chain(step.peer)) {
        if path_nodes.len() < MAX_SELECTED_COUNT && !path_nodes.contains(&node) {
            path_nodes.push(node);
        }
    }
    let mut ranks = Vec::from_iter(&job.ranks);
    ranks.sort_by_key(|rank| rank.arrival_time);
    let stride = ranks.len().div_ceil(MAX_SELECTED_COUNT);
    let is_selected = |(index, rank): &(usize, &RankSummary)| {
        index % stride == 0 || path_nodes.contains(&rank.host)
    };
    ranks.into_iter().enumerate().filter(is_selected).map(|(_, rank)| rank).collect()
}
