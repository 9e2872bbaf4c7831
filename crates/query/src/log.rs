//! The recent queries that this node coordinated, and its failed statements.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_planner::PlannedQuery;
use cutwise_types::{Error, Result, SqlState, Value};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::time::Instant;

use crate::{Measurements, QueryOutput};

const RECORD_CAPACITY: usize = 100;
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
}

/// Totals over all the queries that this node has coordinated. Clones share their values.
#[derive(Clone)]
pub struct QueryMetrics {
    /// In seconds.
    pub durations: Histogram,
    /// Labelled by SQLSTATE.
    pub errors: Family<[(&'static str, String); 1], Counter>,
}

impl Default for QueryMetrics {
    fn default() -> Self {
        let durations = Histogram::new(exponential_buckets(1.0 / 64.0, 2.0, 13));
        Self { durations, errors: Family::default() }
    }
}

#[derive(Default)]
pub(crate) struct QueryLog {
    pub metrics: QueryMetrics,
    records: Mutex<VecDeque<QueryRecord>>,
}

/// Records its query as cancelled if it is dropped before [`Self::finish`].
pub(crate) struct OpenRecord<'a> {
    log: &'a QueryLog,
    id: u64,
}

impl QueryLog {
    pub fn open_record(&self, origin: &QueryOrigin) -> OpenRecord<'_> {
        let mut records = self.records.lock();
        let id = records.front().map_or(1, |newest| newest.id + 1);
        // A statement that starts again replaces its record.
        records.retain(|record| !record.origin.is_same_statement(origin));
        while records.len() >= RECORD_CAPACITY
            && let Some(index) = records.iter().rposition(|record| record.outcome.is_some())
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
                self.open_record(origin).finish(&Err(error.clone()), 0);
            }
        }
    }

    pub fn list_records(&self) -> Vec<QueryRecord> {
        self.records.lock().iter().cloned().collect()
    }
}

impl OpenRecord<'_> {
    pub fn finish(&self, result: &Result<QueryOutput>, attempt_count: u32) {
        let mut records = self.log.records.lock();
        let is_open = |record: &&mut QueryRecord| record.id == self.id && record.outcome.is_none();
        let Some(record) = records.iter_mut().find(is_open) else { return };
        let duration = *record.duration.insert(record.origin.start_time.elapsed());
        self.log.metrics.durations.observe(duration.as_secs_f64());
        record.outcome =
            Some(result.as_ref().map(|output| output.batch.row_count).map_err(Error::clone));
        record.measurements.attempt_count = attempt_count;
        if let Ok(output) = result {
            record.planned =
                Some(output.planned.clone()).filter(|planned| is_small(&planned.plan.root));
            record.measurements = output.measurements.clone();
        }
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
