//! Fills, after a load, the lookup slices of the tables with one home that fragments refer to.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{KeySource, Plan};
use cutwise_catalog::CatalogSnapshot;
use cutwise_metadata::Reference;
use cutwise_planner::build_slice_fill;
use cutwise_runtime::{Share, run_compute};
use cutwise_types::{Error, Result, SqlState, TableSchema};
use tokio::time::{Instant, sleep};

use crate::executor::ExecutorState;
use crate::{Mode, QueryOptions, QueryOrigin, QueryRequest, QueryRun};

/// The tables must have had about the same size for this long.
const QUIET_INTERVAL: Duration = Duration::from_secs(5);
/// A repeated fill fetches only new and changed keys. The home of a table forgets its versions after an hour.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1800);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// No fill starts that is predicted to end later than this after the first.
const TIME_BUDGET: Duration = Duration::from_secs(90);
/// A smaller table is broadcast in a few rounds.
const MIN_ROW_COUNT: u64 = 2_000;

impl QueryRequest {
    /// Returns a request that no client has submitted.
    pub fn for_background(plan: Plan, catalog: Arc<CatalogSnapshot>) -> Self {
        Self {
            plan,
            catalog,
            view_names: Vec::new(),
            replicated_versions: None,
            origin: QueryOrigin {
                export_progress: Default::default(),
                process_id: 0,
                statement_number: 0,
                sql: Arc::default(),
                role_name: Arc::default(),
                is_plan_visible: false,
                start_time: Instant::now(),
                start_timestamp: 0,
            },
            submission_time: 0,
            share: Share::BACKGROUND,
            options: QueryOptions::default(),
            overlay: None,
            sharing_scope: None,
            unavailable_homes: Default::default(),
        }
    }
}

/// On the leader, prepares the slices again whenever a table has doubled or halved.
pub(crate) async fn maintain_slices(executor: Arc<ExecutorState>) {
    let (node, metadata) = (&executor.node, &executor.ranks.metadata);
    let (mut prepared_tables, mut previous_tables) = (Vec::new(), Vec::new());
    let mut refresh_time = Instant::now();
    loop {
        sleep(QUIET_INTERVAL).await;
        if metadata.find_leader() != node.id {
            continue;
        }
        let catalog = node.catalog.get_snapshot();
        let tables = Vec::from_iter(catalog.tables.values().filter_map(|schema| {
            Some((schema.clone(), metadata.get_table(schema.id)?.row_count.checked_ilog2()))
        }));
        let is_quiet = std::mem::replace(&mut previous_tables, tables.clone()) == tables;
        if is_quiet && (tables != prepared_tables || Instant::now() >= refresh_time) {
            let is_complete = prepare_slices(&executor, catalog).await;
            refresh_time =
                Instant::now() + if is_complete { REFRESH_INTERVAL } else { RETRY_INTERVAL };
            prepared_tables = tables;
        }
    }
}

/// Starts with the references that a hint supports, and among them with the smallest. Returns false if
/// a fragment was unavailable.
async fn prepare_slices(executor: &ExecutorState, catalog: Arc<CatalogSnapshot>) -> bool {
    let metadata = &executor.ranks.metadata;
    let infer_references = {
        let (metadata, catalog) = (metadata.clone(), catalog.clone());
        move || Ok(metadata.infer_references(&catalog))
    };
    let mut references = run_compute(infer_references).await.unwrap_or_default();
    let count_rows =
        |side: &KeySource| metadata.get_table(side.table).map_or(0, |table| table.row_count);
    references.retain(|Reference { target, .. }| {
        let schema = catalog.get_table_by_id(target.table);
        // Two columns of a table without a primary key often look like a key by chance.
        let is_key =
            |schema: &TableSchema| target.keys.len() == 1 || !schema.primary_key.is_empty();
        schema.is_some_and(|schema| catalog.list_homes(schema).len() == 1 && is_key(schema))
            && count_rows(target) >= MIN_ROW_COUNT
    });
    references.sort_by_key(|reference| {
        (!reference.is_hinted, count_rows(&reference.target), count_rows(&reference.source))
    });
    let (start_time, mut is_complete) = (Instant::now(), true);
    for reference in references {
        let time_budget = TIME_BUDGET.saturating_sub(start_time.elapsed());
        if let Err(error) = fill_slices(executor, &catalog, &reference, time_budget).await {
            tracing::debug!(%error, ?reference, "cannot prepare the slices of a table");
            is_complete &= error.state != SqlState::UNAVAILABLE;
        }
    }
    is_complete
}

async fn fill_slices(
    executor: &ExecutorState,
    catalog: &Arc<CatalogSnapshot>,
    Reference { source, target, .. }: &Reference,
    max_query_time: Duration,
) -> Result<()> {
    let [source, target] = [source, target].map(|side| {
        let schema = catalog.get_table_by_id(side.table)?;
        Some((side, &**schema, catalog.list_homes(schema)))
    });
    let plan = source.zip(target).and_then(|sides| build_slice_fill(sides.into()));
    let plan = plan.ok_or_else(|| Error::internal("a reference names a dropped column"))?;
    let mut request = QueryRequest::for_background(plan, catalog.clone());
    request.options.max_query_time = max_query_time;
    request.options.unavailable_timeout = Duration::ZERO;
    let mode = Mode::Setup { query_count: 1, max_seconds: f64::INFINITY };
    QueryRun::new(executor, &request, mode).run_attempts(mode).await.map(drop)
}
