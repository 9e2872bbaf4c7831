//! The recent queries that this node coordinated, and its failed statements.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_planner::PlannedQuery;
use cutwise_trace::{QueryRecorder, QueryTrace, TraceStore, format_time};
use cutwise_types::{Error, Result, SqlState, Value};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::time::Instant;

use crate::{Measurements, QueryOutput};

const RECORD_CAPACITY: usize = 100;
/// This many slow or failed queries with a trace outlast newer records.
const RETAINED_TRACE_COUNT: usize = 20;
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// The records are outside the memory limit, so they omit a plan with larger constants.
const MAX_CONSTANT_BYTES: usize = 128 << 10;

/// The statement that a query belongs to.
#[derive(Clone)]
pub struct QueryOrigin {
    /// Identifies the session in the cluster.
    pub process_id: i32,
    /// Counts the statements of the session.
    pub statement_number: u64,
    pub sql: Arc<str>,
    pub role_name: Arc<str>,
    /// Whether the role may see the plan, whose estimates include the rows that a view omits.
    pub is_plan_visible: bool,
    pub start_time: Instant,
    /// `start_time` on the wall clock, in microseconds.
    pub start_timestamp: i64,
    /// Has a value once the statement runs as an export.
    pub export_progress: tokio::sync::watch::Sender<Option<crate::ExportProgress>>,
}

impl QueryOrigin {
    fn is_same_statement(&self, other: &Self) -> bool {
        (self.process_id, self.statement_number) == (other.process_id, other.statement_number)
    }
}

#[derive(Clone)]
pub struct QueryRecord {
    pub id: u64,
    pub origin: QueryOrigin,
    /// `None` while the query runs, as is `outcome`.
    pub duration: Option<Duration>,
    /// The row count or the error.
    pub outcome: Option<Result<usize>>,
    pub planned: Option<Arc<PlannedQuery>>,
    pub measurements: Measurements,
    /// `None` for a role that may not see the plan.
    pub recorder: Option<Arc<QueryRecorder>>,
}

impl QueryRecord {
    fn is_slow_or_failed(&self) -> bool {
        self.duration >= Some(MIN_SLOW_DURATION) || matches!(self.outcome, Some(Err(_)))
    }

    fn has_retained_trace(&self) -> bool {
        self.is_slow_or_failed()
            && self.recorder.as_ref().is_some_and(|recorder| recorder.get_trace().is_some())
    }
}

/// Totals over all the queries that this node has coordinated. Clones share their values.
#[derive(Clone)]
pub struct QueryMetrics {
    /// In seconds.
    pub durations: Histogram,
    /// Labelled by SQLSTATE.
    pub errors: Family<[(&'static str, String); 1], Counter>,
    /// The statements that joined the run of an identical one.
    pub shared_count: Counter,
}

impl Default for QueryMetrics {
    fn default() -> Self {
        let durations = Histogram::new(exponential_buckets(1.0 / 64.0, 2.0, 13));
        Self { durations, errors: Family::default(), shared_count: Counter::default() }
    }
}

pub(crate) struct QueryLog {
    traces: Arc<TraceStore>,
    pub metrics: QueryMetrics,
    records: Mutex<VecDeque<QueryRecord>>,
}

/// Records its query as cancelled if it is dropped before [`Self::finish`].
pub(crate) struct OpenRecord<'a> {
    log: &'a QueryLog,
    id: u64,
}

impl QueryLog {
    pub fn new(traces: Arc<TraceStore>) -> Self {
        Self { traces, metrics: QueryMetrics::default(), records: Mutex::default() }
    }

    pub fn open_record(
        &self,
        origin: &QueryOrigin,
        recorder: Arc<QueryRecorder>,
    ) -> OpenRecord<'_> {
        let mut records = self.records.lock();
        let id = records.front().map_or(1, |newest| newest.id + 1);
        // A statement that starts again replaces its record.
        records.retain(|record| !record.origin.is_same_statement(origin));
        while records.len() >= RECORD_CAPACITY
            && let Some(index) = find_evicted_index(&records)
        {
            records.remove(index);
        }
        records.push_front(QueryRecord {
            id,
            origin: origin.clone(),
            duration: None,
            outcome: None,
            planned: None,
            measurements: Measurements::default(),
            recorder: Some(recorder),
        });
        OpenRecord { log: self, id }
    }

    pub fn record_failure(&self, origin: &QueryOrigin, error: &Error) {
        self.metrics.errors.get_or_create(&[("sqlstate", error.state.as_str().to_owned())]).inc();
        let mut records = self.records.lock();
        match records.iter_mut().find(|record| record.origin.is_same_statement(origin)) {
            Some(record) => record.outcome = Some(Err(error.clone())),
            None => {
                drop(records);
                let record = self.open_record(origin, QueryRecorder::new(origin.start_time));
                record.finish(&Err(error.clone()), 0);
            }
        }
    }

    pub fn list_records(&self) -> Vec<QueryRecord> {
        self.records.lock().iter().cloned().collect()
    }
}

/// Returns the oldest finished record that is not among the latest with a retained trace.
fn find_evicted_index(records: &VecDeque<QueryRecord>) -> Option<usize> {
    records.iter().enumerate().rposition(|(index, record)| {
        let newer_traces = records.range(..index).filter(|newer| newer.has_retained_trace());
        record.outcome.is_some()
            && (!record.has_retained_trace() || newer_traces.count() >= RETAINED_TRACE_COUNT)
    })
}

impl OpenRecord<'_> {
    pub fn finish(&self, result: &Result<QueryOutput>, attempt_count: u32) {
        let mut records = self.log.records.lock();
        let is_open = |record: &&mut QueryRecord| record.id == self.id && record.outcome.is_none();
        let Some(record) = records.iter_mut().find(is_open) else { return };
        // `EXPLAIN ANALYZE` has ended before it gathers its trace.
        let trace = record.recorder.as_ref().and_then(|recorder| recorder.get_trace());
        let traced_duration = trace.map(|trace| Duration::from_micros(trace.duration as u64));
        let duration = traced_duration.unwrap_or_else(|| record.origin.start_time.elapsed());
        record.duration = Some(duration);
        self.log.metrics.durations.observe(duration.as_secs_f64());
        record.outcome = Some(result.as_ref().map(QueryOutput::count_rows).map_err(Error::clone));
        record.measurements.attempt_count = attempt_count;
        if let Ok(output) = result {
            record.planned =
                Some(output.planned.clone()).filter(|planned| is_small(&planned.plan.root));
            record.measurements = output.measurements.clone();
        }
        let Some(recorder) = record.recorder.clone().filter(|_| record.is_slow_or_failed()) else {
            return;
        };
        let (pid, query_id) = (record.origin.process_id, record.id);
        if result.is_ok() {
            let steps = recorder.list_steps().into_iter();
            let steps = steps.map(|step| {
                format!("{}: {}", format_time(step.duration.unwrap_or(0)), step.description)
            });
            tracing::info!(pid, query_id, ?duration, steps = ?Vec::from_iter(steps), "a query was slow");
        }
        recorder.retain_trace(&self.log.traces, duration, move |trace: &QueryTrace| {
            if let Some(delay) =
                trace.find_longest_delay().filter(|_| duration >= MIN_SLOW_DURATION)
            {
                tracing::info!(
                    pid,
                    query_id,
                    node = trace.describe_delay(&delay),
                    "found the slowest node of a query"
                );
            }
        });
    }
}

impl Drop for OpenRecord<'_> {
    fn drop(&mut self) {
        self.finish(&Err(Error::new(SqlState::CANCELLED, "the query was cancelled")), 0);
    }
}

fn is_small(plan: &Plan) -> bool {
    let mut byte_count = 0;
    let mut is_excessive = |value: &Value| {
        byte_count += value.estimate_bytes();
        byte_count > MAX_CONSTANT_BYTES
    };
    plan.visit_operators(&mut |operator| {
        if let Plan::Values { rows, .. } = operator {
            let _ = rows.iter().flatten().any(&mut is_excessive);
        }
        for expr in operator.list_expressions() {
            expr.visit(&mut |expr| _ = expr.as_literal().map(&mut is_excessive));
        }
    });
    byte_count <= MAX_CONSTANT_BYTES
}
