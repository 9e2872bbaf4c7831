//! The table functions that show the trace of a query.

use std::sync::Arc;

use cutwise_query::QueryRecord;
use cutwise_sql::CatalogRelation;
use cutwise_trace::{Microseconds, QueryTrace, Shares};
use cutwise_types::{Error, NodeId, Result, SqlState, Value};

use super::TableBuilder;
use crate::binding::bind_context::SessionContext;

type TracedQuery = (QueryRecord, Arc<QueryTrace>);
type BuildTable = fn(Option<&TracedQuery>) -> CatalogRelation;

pub fn find_trace_function(name: &str) -> Option<BuildTable> {
    Some(match name {
        "trace_summary" => build_summary,
        "trace_phases" => list_phases,
        "trace_nodes" => list_nodes,
        "trace_path" => list_path,
        "trace_steps" => list_steps,
        _ => return None,
    })
}

/// The result has no rows if the query id is NULL, or until the session has gathered the trace.
pub fn call_trace_function(
    context: &SessionContext,
    name: &str,
    arguments: &[Value],
) -> Result<CatalogRelation> {
    let (Some(build_table), [] | [_]) = (find_trace_function(name), arguments) else {
        let message = format!("function {name} takes one optional argument: the id of a query");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
    };
    let is_needed = !context.is_describing_view && arguments != [Value::Null];
    let Some(node) = context.node.as_ref().filter(|_| is_needed) else {
        return Ok(build_table(None));
    };
    let id = arguments.first().and_then(Value::as_integer);
    let record = node.list_visible_queries(&context.user).into_iter().find(|record| match id {
        Some(id) => record.id as i64 == id,
        None => record.origin.process_id == context.process_id && record.outcome.is_some(),
    });
    let record = record.ok_or_else(|| {
        let description = id.map_or("of this session".to_owned(), |id| id.to_string());
        let message =
            format!("cutwise.queries on node {} has no query {description}", node.get_name());
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })?;
    let Some(recorder) = &record.recorder else {
        let message = format!(
            "permission denied for the trace of query {}: role \"{}\" may not see its plan",
            record.id, context.user
        );
        return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    };
    if record.duration.is_none() {
        let message = format!("query {} is still running", record.id);
        return Err(Error::new(SqlState::INVALID_OBJECT_STATE, message));
    }
    let trace = recorder.get_trace();
    if trace.is_none() {
        context.dependencies.requested_activity.lock().traced_query_id = Some(record.id);
    }
    Ok(build_table(trace.map(|trace| (record, trace)).as_ref()))
}

fn convert_to_milliseconds(time: Microseconds) -> f64 {
    time as f64 / 1e3
}

fn get_name(trace: &QueryTrace, node: NodeId) -> String {
    trace.get_node_name(node).to_owned()
}

fn build_summary(query: Option<&TracedQuery>) -> CatalogRelation {
    let trace = query.map(|(_, trace)| &**trace);
    let job = trace.and_then(QueryTrace::get_last_attempt);
    let link = job.and_then(|job| job.find_busiest_link());
    let delay = trace.and_then(QueryTrace::find_longest_delay);
    let shares = job.map(|job| job.compute_shares());
    let mut table = TableBuilder::new(query)
        .add_column("query_id", |(record, _)| record.id as i64)
        .add_column("duration_ms", |(_, trace)| convert_to_milliseconds(trace.duration))
        .add_column("attempt_count", |(_, trace)| {
            trace.steps.iter().filter(|step| step.is_attempt).count() as i64
        })
        .add_column("job_start_ms", |_| Some(convert_to_milliseconds(job?.start_time)))
        .add_column("node_count", |_| Some(job?.ranks.len() as i64))
        .add_column("missing_node_count", |_| Some(job?.missing_ranks.len() as i64))
        .add_column("total_bytes", |_| Some(job?.count_sent_bytes() as i64))
        .add_column("busiest_link_bytes", |_| Some(link?.0 as i64))
        .add_column("busiest_link_source", |(_, trace)| Some(get_name(trace, link?.1)))
        .add_column("busiest_link_target", |(_, trace)| Some(get_name(trace, link?.2)));
    for activity in Shares::ACTIVITIES {
        let name = format!("{}_share", activity.get_name().replace(' ', "_"));
        table = table.add_column(&name, |_| Some(shares.as_ref()?.get_share(activity)));
    }
    table
        .add_column("mean_cpu_ms", |_| Some(convert_to_milliseconds(job?.compute_cpu_times().0)))
        .add_column("max_cpu_ms", |_| Some(convert_to_milliseconds(job?.compute_cpu_times().1)))
        .add_column("slowest_node", |(_, trace)| Some(get_name(trace, delay?.node)))
        .add_column("slowest_peer", |(_, trace)| Some(get_name(trace, delay?.peer?)))
        .add_column("slowest_cause", |_| Some(delay?.cause.get_name().to_owned()))
        .add_column("slowest_ms", |_| Some(convert_to_milliseconds(delay?.duration)))
        .add_column("slowest_description", |(_, trace)| Some(trace.describe_delay(&delay?)))
        .build()
}

/// Pairs each item that `list_items` finds in the trace with the trace.
fn create_table<'a, T, I: IntoIterator<Item = T>>(
    query: Option<&'a TracedQuery>,
    list_items: impl Fn(&'a QueryTrace) -> I,
) -> TableBuilder<(&'a QueryTrace, T)> {
    let traces = query.into_iter().map(|(_, trace)| &**trace);
    TableBuilder::new(
        traces.flat_map(|trace| list_items(trace).into_iter().map(move |item| (trace, item))),
    )
}

fn list_phases(query: Option<&TracedQuery>) -> CatalogRelation {
    create_table(query, |trace| {
        trace.get_last_attempt().into_iter().flat_map(|job| job.list_phases())
    })
    .add_column("phase", |(_, phase)| phase.name.clone())
    .add_column("node_count", |(_, phase)| phase.rank_count as i64)
    .add_column("half_ms", |(_, phase)| phase.end_times[0].map(convert_to_milliseconds))
    .add_column("p90_ms", |(_, phase)| phase.end_times[1].map(convert_to_milliseconds))
    .add_column("all_ms", |(_, phase)| phase.end_times[2].map(convert_to_milliseconds))
    .add_column("last_node", |(trace, phase)| Some(get_name(trace, phase.last_rank?)))
    .build()
}

fn list_nodes(query: Option<&TracedQuery>) -> CatalogRelation {
    create_table(query, |trace| trace.get_last_attempt().into_iter().flat_map(|job| &job.ranks))
        .add_column("node", |(trace, rank)| get_name(trace, rank.rank))
        .add_column("host", |(trace, rank)| get_name(trace, rank.host))
        .add_column("parent", |(trace, rank)| Some(get_name(trace, rank.parent?)))
        .add_column("arrived_ms", |(_, rank)| convert_to_milliseconds(rank.arrival_time))
        .add_column("pinned_ms", |(_, rank)| {
            Some(convert_to_milliseconds(rank.arrival_time + rank.pin_time?))
        })
        .add_column("computed_ms", |(_, rank)| {
            Some(convert_to_milliseconds(rank.arrival_time + rank.computation_end_time?))
        })
        .add_column("finished_ms", |(_, rank)| {
            let time = rank.end_time.filter(|_| rank.is_complete)?;
            Some(convert_to_milliseconds(rank.arrival_time + time))
        })
        .add_column("cpu_ms", |(_, rank)| convert_to_milliseconds(rank.times.cpu))
        .add_column("disk_ms", |(_, rank)| convert_to_milliseconds(rank.times.disk))
        .add_column("core_wait_ms", |(_, rank)| convert_to_milliseconds(rank.times.core_wait))
        .add_column("memory_wait_ms", |(_, rank)| convert_to_milliseconds(rank.times.memory_wait))
        .add_column("stall_ms", |(_, rank)| convert_to_milliseconds(rank.compute_stall_time()))
        .add_column("row_count", |(_, rank)| rank.row_count as i64)
        .add_column("sent_bytes", |(_, rank)| rank.sent_bytes as i64)
        .build()
}

fn list_path(query: Option<&TracedQuery>) -> CatalogRelation {
    create_table(query, |trace| (1i64..).zip(trace.list_path_steps()))
        .add_column("position", |(_, (position, _))| *position)
        .add_column("start_ms", |(_, (_, step))| convert_to_milliseconds(step.span.start_time))
        .add_column("duration_ms", |(_, (_, step))| convert_to_milliseconds(step.span.duration))
        .add_column("activity", |(_, (_, step))| step.span.activity.get_name().to_owned())
        .add_column("node", |(trace, (_, step))| get_name(trace, step.node))
        .add_column("peer", |(trace, (_, step))| Some(get_name(trace, step.peer?)))
        .add_column("stage", |(_, (_, step))| step.stage.map(i64::from))
        .add_column("bytes", |(_, (_, step))| step.byte_count.map(i64::from))
        .build()
}

fn list_steps(query: Option<&TracedQuery>) -> CatalogRelation {
    create_table(query, |trace| (1i64..).zip(&trace.steps))
        .add_column("position", |(_, (position, _))| *position)
        .add_column("start_ms", |(_, (_, step))| convert_to_milliseconds(step.start_time))
        .add_column("duration_ms", |(_, (_, step))| step.duration.map(convert_to_milliseconds))
        .add_column("description", |(trace, (_, step))| trace.describe_step(step))
        .build()
}
