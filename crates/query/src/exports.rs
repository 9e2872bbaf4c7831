//! Starts a query again as an export, once its plan predicts a large result. See journal/design/exports.md.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_execution::{CacheMode, ExportStore, ResultStorage, is_gather};
use cutwise_planner::PlannedQuery;
use cutwise_runtime::Share;
use cutwise_types::{Error, Result};

use crate::executor::ExecutorState;
use crate::{Mode, QueryOutput, QueryRequest, QueryRun};

/// A result with this many values, about 64 MiB in memory, is an export.
const MIN_VALUE_COUNT: f64 = 8e6;
/// So is one with this many, if its plan exceeds the time budget.
const MIN_SLOW_VALUE_COUNT: f64 = 1e6;
/// The budget grows by this many times the predicted transfer, so that a wrong estimate ends no attempt.
const TRANSFER_TIME_FACTOR: u32 = 4;

/// Lets a client's query return [`QueryOutput::spooled_rows`], and run as an export.
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// Replaces [`QueryRequest::share`] in an export.
    pub share: Share,
    /// Whether `max_query_time` covers the transfer of the result too.
    pub is_time_limited: bool,
    /// Runs a query of any size as an export. Off because that adds a round trip and lowers the
    /// priority; tests turn it on to export tiny tables (journal/design/exports.md).
    pub is_forced: bool,
}

#[derive(Default)]
pub(crate) struct ExportState {
    /// Present in an export.
    store: Option<Arc<ExportStore>>,
    /// What the export has added to `max_query_time`.
    added_time: Duration,
    /// Set if the run has ended to start again with this added time.
    next_added_time: Option<Duration>,
}

impl QueryRun<'_> {
    /// As [`Self::run_attempts`], and continues as an export if a plan calls for that.
    pub(crate) async fn run_with_export(
        &mut self,
        executor: &ExecutorState,
        mode: Mode,
    ) -> Result<QueryOutput> {
        let result = self.run_attempts(mode).await;
        let (Some(added_time), Some(export)) =
            (self.export.next_added_time, &self.request.options.export)
        else {
            return result;
        };
        let mut request = QueryRequest { share: export.share, ..self.request.clone() };
        request.options.max_query_time += added_time - self.export.added_time;
        // The caches would hold copies of the result's rows.
        request.options.cache_mode = CacheMode::Off;
        // The other members of a group would depend on a job that has a low priority and no time limit.
        request.options.groups_jobs = false;
        let create_store =
            || executor.ranks.export_stores.create_store(request.origin.export_progress.clone());
        let store = Some(self.export.store.get_or_insert_with(create_store).clone());
        let mut run = QueryRun::new(executor, &request, mode);
        run.export = ExportState { store, added_time, next_added_time: None };
        (run.steps, run.join_deadline) = (self.steps.clone(), self.join_deadline.clone());
        run.attempt_count = self.attempt_count;
        *run.known_sizes.lock() = self.known_sizes.lock().take();
        let result = Box::pin(run.run_with_export(executor, mode)).await;
        self.attempt_count = run.attempt_count;
        result
    }

    /// Ends the run with an error, which no client sees, if `planned` should run as an export, or
    /// as one with a larger budget.
    pub(crate) fn check_export(&mut self, planned: &PlannedQuery, mode: Mode) -> Result<()> {
        let Some(export) = self.request.options.export.as_ref() else { return Ok(()) };
        let value_count =
            planned.prediction.row_count * planned.plan.root.get_fields().len() as f64;
        let min_count =
            if planned.refusal.is_some() { MIN_SLOW_VALUE_COUNT } else { MIN_VALUE_COUNT };
        if matches!(mode, Mode::Setup { .. }) || value_count < min_count && !export.is_forced {
            return Ok(());
        }
        let (mut transfer_time, mut byte_count) = (Duration::ZERO, 0u64);
        planned.plan.root.visit_operators(&mut |operator| match operator {
            Plan::Exchange(exchange) if is_gather(exchange, &planned.plan.routes, self.node.id) => {
                transfer_time += Duration::from_millis(exchange.limit.expected_milliseconds);
                byte_count = byte_count.saturating_add(exchange.limit.expected_bytes);
            }
            _ => {}
        });
        // A result that exceeds the disk keeps its refusal, so that no sender fills its own disk first.
        let is_extended = !export.is_time_limited
            && byte_count <= self.node.resources.spill_storage.get_available_bytes();
        let added_time = transfer_time * if is_extended { TRANSFER_TIME_FACTOR } else { 0 };
        let needs_time = planned.refusal.is_some() && added_time > 2 * self.export.added_time;
        if self.is_export() && !needs_time {
            return Ok(());
        }
        self.export.next_added_time = Some(added_time);
        Err(Error::internal("the query starts again as an export"))
    }

    pub(crate) fn is_export(&self) -> bool {
        self.export.store.is_some()
    }

    /// Whether the query may run for any time. Other queries may leave a low priority little of a link.
    pub(crate) fn is_unlimited_export(&self) -> bool {
        self.is_export()
            && self.request.options.export.as_ref().is_some_and(|export| !export.is_time_limited)
    }

    pub(crate) fn choose_result_storage(&self) -> ResultStorage {
        match (&self.export.store, &self.request.options.export) {
            (Some(store), _) => ResultStorage::Export { id: store.id },
            (None, Some(_)) => ResultStorage::Spool,
            (None, None) => ResultStorage::Memory,
        }
    }
}

impl QueryOutput {
    pub fn count_rows(&self) -> usize {
        self.spooled_rows.as_ref().map_or(self.batch.row_count, |rows| rows.count_rows())
    }
}
