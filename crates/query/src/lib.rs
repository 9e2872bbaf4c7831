//! The coordinator's side of a query: admission, planning and attempts, from its logical plan to its rows.

mod admission;
mod analysis;
mod attempts;
mod executor;
mod exports;
mod feedback;
mod log;
mod messages;
mod model_setup;
mod parameters;
mod plan_cache;
mod plan_feedback;
mod planning;
mod preparation;
mod read_filter;
mod replanning;
mod replicated;
mod search;
mod setup;
mod sharing;
mod sizing;

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
pub use cutwise_execution::{
    CacheMode, DelegationMode, ExportProgress, RetainedOutput, RetainedOutputs, RowDirectory,
    RowLocation, RowsByHome, SpooledRows, decode_row_directory, find_named_home,
};
pub use cutwise_job::{
    JobNodeConfig as ExecutorConfig, RowSummaries, RowSummary, SnapshotLease, SnapshotOverlay,
    SnapshotRequest, StarvedRead, are_definitions_current, is_binding_valid,
};
use cutwise_planner::{PlannedQuery, PlannerOptions};
use cutwise_types::Batch;

pub use self::admission::{Admission, AdmissionLimits, QueryPermit};
use self::attempts::{Mode, QueryRun};
pub use self::executor::Executor;
pub use self::exports::ExportOptions;
pub use self::log::{QueryMetrics, QueryOrigin, QueryRecord};
pub use self::messages::format_node_names;
pub use self::sharing::SharingScope;

#[derive(Clone)]
pub struct QueryRequest {
    pub plan: Plan,
    /// The catalog that `plan` was bound against. If its tables, views or nodes prove stale, the
    /// query fails with SQLSTATE 40001 after the local catalog has caught up; bind it again.
    pub catalog: Arc<CatalogSnapshot>,
    /// The views that were expanded into `plan`.
    pub view_names: Vec<String>,
    /// `None` selects the current version of each replicated table.
    pub replicated_versions: Option<cutwise_catalog::TableVersions>,
    pub origin: QueryOrigin,
    /// Microseconds on the wall clock. Older queries are served first; no answer depends on it.
    pub submission_time: i64,
    /// The account that links, cores and admission charge the query to.
    pub share: cutwise_runtime::Share,
    pub options: QueryOptions,
    pub overlay: Option<SnapshotOverlay>,
    /// `None` if the statement shares no run with an identical one.
    pub sharing_scope: Option<SharingScope>,
    /// Gets the homes that the latest attempt found no current copy of.
    pub unavailable_homes: tokio::sync::watch::Sender<cutwise_types::NodeSet>,
}

#[derive(Clone, Debug)]
pub struct QueryOptions {
    /// How long to wait for an unreachable fragment.
    pub unavailable_timeout: Duration,
    pub max_query_time: Duration,
    pub planner: PlannerOptions,
    pub cache_mode: CacheMode,
    pub delegation_mode: DelegationMode,
    /// Whether the plan may be that of an earlier query with other literals.
    pub caches_plans: bool,
    /// Whether a query that has a `sharing_scope` may share its tree and its pins with other statements.
    pub groups_jobs: bool,
    /// Stops the first two plans at a random exchange, and perturbs the next. Off because it only
    /// wastes time; tests turn it on to change plans between stages (journal/design/stages.md).
    pub forces_replanning: bool,
    /// Treats every stage's output as too large to hold. Off because small outputs are cheaper to
    /// hold than to compute twice; tests turn it on to stream tiny tables (journal/design/stages.md).
    pub forces_streaming: bool,
    /// Selects [`cutwise_job::Resumption::Forced`]. Off because every query then runs twice; tests turn
    /// it on to move ranks to replicas without a fault (journal/design/resumption.md).
    pub forces_resumption: bool,
    /// Whether to fill [`QueryOutput::row_summaries`].
    pub summarizes_rows: bool,
    /// Whether ranks may leave out the new keys of rows that the plan cannot read.
    pub skips_unread_writes: bool,
    /// Whether the fences delay only the writes that can change this plan's result. It must be false
    /// if anything else reads the snapshot.
    pub narrows_fences: bool,
    /// The retained snapshot to read instead of the current rows.
    pub snapshot: Option<cutwise_types::SnapshotId>,
    /// `None` if the rows must be in [`QueryOutput::batch`].
    pub export: Option<ExportOptions>,
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            unavailable_timeout: Duration::from_secs(10),
            max_query_time: Duration::from_secs(60),
            planner: PlannerOptions::default(),
            cache_mode: CacheMode::On,
            delegation_mode: DelegationMode::On,
            caches_plans: true,
            groups_jobs: true,
            forces_replanning: false,
            forces_streaming: false,
            forces_resumption: false,
            summarizes_rows: false,
            skips_unread_writes: true,
            narrows_fences: false,
            snapshot: None,
            export: None,
        }
    }
}

#[derive(Clone)]
pub struct QueryOutput {
    /// Has the columns of the request's plan. With `keeps_rows_in_place`, see [`decode_row_directory`].
    pub batch: Batch,
    /// Replaces the rows of `batch`.
    pub spooled_rows: Option<SpooledRows>,
    /// One for each fragment that was read from a replica.
    pub notices: Vec<String>,
    /// The homes that had a possible loss of writes when they were pinned.
    pub incomplete_homes: Vec<cutwise_types::NodeId>,
    pub row_summaries: cutwise_job::RowSummaries,
    /// The plan of the last attempt.
    pub planned: Arc<PlannedQuery>,
    pub measurements: Measurements,
}

#[derive(Clone, Debug, Default)]
pub struct Measurements {
    /// The latency and transmission time along the critical path of the last attempt, in rounds.
    pub rounds: f64,
    pub attempt_count: u32,
    /// The last attempt's bytes on all links. Only `EXPLAIN ANALYZE` waits for them.
    pub total_bytes: u64,
}
