//! Runs plans: in the mesh, or on this node alone if they read no other fragment.

pub(crate) mod export;
pub(crate) mod loss_warnings;
pub(crate) mod readable_nodes;
pub(crate) mod spool;
pub(crate) mod unavailable_homes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_operators::{LocalContext, execute_local};
use cutwise_query::{
    CacheMode, DelegationMode, ExportOptions, QueryOptions, QueryRequest, RowSummary, SharingScope,
    SnapshotOverlay, SpooledRows,
};
use cutwise_runtime::{Reservation, run_compute};
use cutwise_segment::TableSnapshot;
use cutwise_sql::Query;
use cutwise_storage::KeyLookup;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, SqlState, TableId, Value};
use parking_lot::Mutex;

use crate::query::loss_warnings::{list_scanned_homes, track_incomplete_homes};
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::{
    APPLICATION_NAME, CONTENT_CACHE, DELEGATION, FORCE_REPLANNING, FORCE_RESUMPTION,
    FORCE_STREAMING, JOB_GROUPS, MAX_QUERY_TIME, PLAN_CACHE, QUERY_SHARING, SKIP_UNREAD_WRITES,
    UNAVAILABLE_TIMEOUT,
};
use crate::{ResultSet, Session, StatementResult, TransactionStatus};

/// Converting fewer constant rows costs less than the switch to another thread.
const MAX_INLINE_ROW_COUNT: usize = 1000;
/// Bounds the rows times the columns of the temporary and uncommitted tables in one plan.
const MAX_INLINED_VALUE_COUNT: usize = 1 << 22;
/// How often planning and execution copy such rows. A measured peak was 430 bytes for each integer.
const INLINED_ROW_COPY_COUNT: usize = 6;
/// Stands for no limit, and still leaves room for arithmetic on instants.
const UNLIMITED_TIME: Duration = Duration::from_secs(365 * 86_400);

/// Where a query leaves its rows.
pub(crate) enum RowPlacement {
    Coordinator,
    /// Spooled rows may replace those of the batch.
    Spool(ExportOptions),
    /// The result is then a [directory](cutwise_query::decode_row_directory).
    Ranks,
}

impl Session {
    pub(crate) async fn run_query(&mut self, query: Query) -> Result<ResultSet> {
        let batch = if self.is_mesh_query(&query.plan) {
            self.evaluate_in_mesh(query.plan, self.transaction.has_run_ddl).await?
        } else {
            self.evaluate_plan(query.plan).await?
        };
        self.hold_rows(query.columns, batch)
    }

    /// Even a query of this node's fragment goes through the executor, which reads a replica while
    /// the fragment is catching up.
    pub(crate) fn is_mesh_query(&self, plan: &Plan) -> bool {
        reads_committed_table(plan) && self.transaction.writes.catalog.is_none()
    }

    pub(crate) async fn explain_query(
        &mut self,
        query: Query,
        is_analyze: bool,
    ) -> Result<StatementResult> {
        self.authorize_estimates(&query.plan)?;
        let mut request = self.build_request(query.plan).await?;
        request.options.export = Some(self.build_export_options());
        let lines = self.node.executor.explain_query(request, is_analyze).await?;
        let rows = ResultSet::from_text_rows(["QUERY PLAN"], lines.into_iter().map(|line| [line]));
        Ok(StatementResult { tag: "EXPLAIN".into(), rows: Some(rows) })
    }

    pub(crate) async fn analyze_tables(&mut self) -> Result<StatementResult> {
        let _permit =
            self.node.admission.reserve_slot(self.get_share(), false).map_err(|error| {
                error.add_context(format_args!("node {} is overloaded", self.node.get_name()))
            })?;
        self.node.executor.prepare_metadata().await?;
        Ok(StatementResult::from_tag("ANALYZE"))
    }

    pub(crate) async fn evaluate_plan(&mut self, plan: Plan) -> Result<Batch> {
        if self.binding.has_views() && !reads_committed_table(&plan) {
            let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
            Box::pin(self.node.wait_for_current_views(timeout)).await?;
            self.check_bound_definitions(&[])?;
        }
        if self.binding.node_selection.has_unprobed_homes() && plan.list_scans().is_empty() {
            Box::pin(self.probe_listed_copies()).await?;
        }
        if let Plan::Values { fields, rows } = &plan
            && rows.len() <= MAX_INLINE_ROW_COUNT
        {
            return Ok(Batch::from_rows(fields.len(), rows));
        }
        if self.is_local_plan(&plan) {
            let evaluate =
                |plan: &Plan, context: &LocalContext| Ok(execute_local(plan, context)?.batch);
            Ok(self.evaluate_locally(vec![plan], evaluate).await?.remove(0))
        } else {
            self.evaluate_in_mesh(plan, !self.statement.is_whole_transaction).await
        }
    }

    pub(crate) fn is_local_plan(&self, plan: &Plan) -> bool {
        let node = self.node.get_id();
        let is_local = plan.list_scans().iter().all(|scan| {
            scan.homes.iter().all(|home| home == node) || scan.table >= FIRST_PROVISIONAL_TABLE_ID
        });
        is_local && !plan.contains_operator(&|operator| matches!(operator, Plan::Marginals(_)))
    }

    /// If `records_reads`, later DDL of the transaction can rely on the rows that `plan` has read.
    pub(crate) async fn evaluate_in_mesh(
        &mut self,
        plan: Plan,
        records_reads: bool,
    ) -> Result<Batch> {
        Ok(self.run_in_mesh(plan, records_reads, RowPlacement::Coordinator).await?.0)
    }

    pub(crate) async fn run_in_mesh(
        &mut self,
        plan: Plan,
        records_reads: bool,
        placement: RowPlacement,
    ) -> Result<(Batch, Option<SpooledRows>)> {
        if let Some(home) = self.find_query_home(&plan)? {
            let plan = self.inline_provisional_tables(plan).await?;
            return Ok((Box::pin(self.forward_query(home, plan)).await?, None));
        }
        let scans =
            Vec::from_iter(plan.list_scans().iter().map(|scan| (scan.table, scan.homes.clone())));
        let tables = Vec::from_iter(scans.iter().map(|&(table, _)| table));
        self.wait_for_table_locks(&tables).await?;
        if records_reads {
            self.record_revisions(&tables).await?;
        }
        self.add_table_loss_warning(&tables);
        let homes = list_scanned_homes(&plan);
        let mut incomplete_homes = NodeSet::new();
        self.add_loss_warning(&homes, &incomplete_homes);
        let sharing_scope = self.find_sharing_scope(&tables).filter(|_| !records_reads);
        let mut request = QueryRequest { sharing_scope, ..self.build_request(plan).await? };
        request.options.narrows_fences = request.options.skips_unread_writes;
        request.options.summarizes_rows = records_reads;
        match placement {
            RowPlacement::Coordinator => {}
            RowPlacement::Spool(export) => request.options.export = Some(export),
            RowPlacement::Ranks => {
                (request.options.planner.keeps_rows_in_place, request.sharing_scope) = (true, None)
            }
        }
        let outage = self.binding.node_selection.clone().wait_for_outage(&self.node, &request);
        let query = self.node.executor.run_query(request);
        let output = tokio::select! {
            biased;
            output = self.node.run_locked_query(&mut self.transaction.retry_locks, query) => output,
            error = outage => return Err(error),
            never = track_incomplete_homes(&self.node, &mut incomplete_homes) => match never {},
        };
        let output = output.map_err(|error| self.classify_query_error(error, &tables))?;
        incomplete_homes.extend(output.incomplete_homes);
        self.add_loss_warning(&homes, &incomplete_homes);
        self.notices.extend(output.notices);
        for (table, homes) in scans.into_iter().filter(|_| records_reads) {
            for home in homes.iter() {
                self.record_read(table, home, output.row_summaries.get(&(table, home)).copied());
            }
        }
        Ok((output.batch, output.spooled_rows))
    }

    /// Evaluates all of `plans` on one snapshot.
    pub(crate) async fn evaluate_locally<T: Send + 'static>(
        &mut self,
        plans: Vec<Plan>,
        evaluate: fn(&Plan, &LocalContext) -> Result<T>,
    ) -> Result<Vec<T>> {
        let tables = Vec::from_iter(plans.iter().flat_map(Plan::list_scans).map(|scan| scan.table));
        let committed = self.read_committed_fragments(&tables).await?;
        self.record_local_reads(&committed);
        let context = self.build_local_context(&tables, &committed)?;
        let _cancellation = CancelOnDrop(context.is_cancelled.clone());
        run_compute(move || plans.iter().map(|plan| evaluate(plan, &context)).collect()).await
    }

    pub(crate) fn record_local_reads(&mut self, fragments: &BTreeMap<TableId, TableSnapshot>) {
        if !self.statement.is_whole_transaction {
            for (&table, snapshot) in fragments {
                self.record_read(table, self.node.get_id(), RowSummary::from_snapshot(snapshot));
            }
        }
    }

    fn record_read(&mut self, table: TableId, home: NodeId, summary: Option<RowSummary>) {
        let (base, transaction) = (self.get_base_catalog(), &mut self.transaction);
        let summary = summary.unwrap_or_default();
        let recorded = transaction.read_fragments.entry((table, home)).or_insert(Some(summary));
        recorded.take_if(|first| *first != summary);
        transaction.started_nodes.entry(table).or_insert_with(|| base.list_started_nodes());
        let table_name = base.get_table_by_id(table).map(|table| &table.name);
        for name in self.binding.list_view_names().iter().chain(table_name) {
            transaction.read_definitions.expect_relation(&base, name);
        }
    }

    /// As [`Self::pin_committed_fragments`], but fails with 40001 if the rows may have another
    /// definition than the statement was bound with. The statement then starts again, so a
    /// repetition of its earlier effects must be harmless.
    pub(crate) async fn read_committed_fragments(
        &mut self,
        tables: &[TableId],
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        let snapshots = self.pin_committed_fragments(tables).await;
        self.check_read_fragments(tables, snapshots)
    }

    pub(crate) fn check_read_fragments(
        &mut self,
        tables: &[TableId],
        snapshots: Result<BTreeMap<TableId, TableSnapshot>>,
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        let snapshots = match snapshots {
            Err(error) if error.state != SqlState::UNDEFINED_TABLE => return Err(error),
            result => result,
        };
        let tables =
            Vec::from_iter(tables.iter().copied().filter(|&id| id < FIRST_PROVISIONAL_TABLE_ID));
        if !tables.is_empty() {
            self.check_bound_definitions(&tables)?;
        }
        snapshots
    }

    /// Returns this node's fragments of those of `tables` that are committed.
    pub(crate) async fn pin_committed_fragments(
        &mut self,
        tables: &[TableId],
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        self.pin_committed_rows(tables, None).await
    }

    /// With a `lookup` in the only one of `tables`, the result is valid only for its keys.
    pub(crate) async fn pin_committed_rows(
        &mut self,
        tables: &[TableId],
        lookup: Option<&KeyLookup>,
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        if tables.iter().any(|&table| self.is_replicated(table)) {
            return Box::pin(self.pin_with_replicated_tables(tables)).await;
        }
        let tables: Vec<_> =
            tables.iter().copied().filter(|&table| table < FIRST_PROVISIONAL_TABLE_ID).collect();
        if let Some(snapshots) = Box::pin(self.pin_snapshot_fragments(&tables)).await? {
            return Ok(snapshots);
        }
        self.wait_for_table_locks(&tables).await?;
        if self.transaction.retry_locks.is_some() {
            self.wait_for_own_tables(&tables).await;
        }
        let mut snapshots = BTreeMap::new();
        if let Some(locks) = &mut self.transaction.retry_locks {
            locks.read_tables.extend(&tables);
            let mut guard = self.node.begin_write().await?;
            for &table in &tables {
                snapshots
                    .extend(guard.find_snapshot(table, lookup).await?.map(|rows| (table, rows)));
            }
        }
        if tables.iter().any(|table| !snapshots.contains_key(table)) {
            // A wait for the outcome of a write to several homes must not block other writers.
            self.release_retry_locks().await?;
            let (timeout, catalog) = (
                self.get_settings().get_duration(UNAVAILABLE_TIMEOUT),
                self.node.catalog.get_snapshot(),
            );
            let name_tables = |error: cutwise_types::Error| {
                let schemas = catalog.tables.values().filter(|schema| tables.contains(&schema.id));
                let names: Vec<_> = schemas.map(|schema| schema.name.as_str()).collect();
                error.add_context(format_args!("cannot read {}", names.join(", ")))
            };
            let store = &self.node.store;
            snapshots = match lookup {
                Some(lookup) => [(
                    lookup.table,
                    store.pin_own_keys(lookup, timeout).await.map_err(name_tables)?,
                )]
                .into(),
                None => {
                    store.pin_own_tables(&tables, timeout).await.map_err(name_tables)?.snapshots
                }
            };
        }
        if !snapshots.is_empty() {
            self.add_loss_warning(&NodeSet::single(self.node.get_id()), &NodeSet::new());
        }
        // Otherwise the overlay of the transaction's writes would run this check on the links' thread.
        for (table, snapshot) in &snapshots {
            let writes = self.transaction.writes.tables.get(table);
            if let Some(writes) = writes.filter(|writes| writes.needs_key_check(snapshot)) {
                let (writes, snapshot) = (writes.clone(), snapshot.clone());
                run_compute(move || writes.check_inserted_keys(&snapshot)).await?;
            }
        }
        Ok(snapshots)
    }

    /// Gives a restarted node time to catch up. After the timeout, the store refuses by itself.
    pub(crate) async fn wait_for_own_tables(&mut self, tables: &[TableId]) {
        let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let _ = tokio::time::timeout(timeout, self.node.store.wait_for_own_tables(tables)).await;
    }

    pub(crate) fn build_local_context(
        &self,
        tables: &[TableId],
        committed: &BTreeMap<TableId, TableSnapshot>,
    ) -> Result<LocalContext> {
        let mut context = LocalContext::new(
            self.node.get_id(),
            self.node.get_name(),
            self.node.resources.clone(),
        );
        for &table in tables {
            let snapshot = committed.get(&table).cloned().unwrap_or_default();
            let snapshot = match self.list_temporary_tables().get(&table) {
                Some(rows) => rows.overlay_snapshot(snapshot)?,
                None => self.transaction.writes.overlay_snapshot(table, snapshot)?,
            };
            context.tables.insert(table, Arc::new(snapshot));
        }
        Ok(context)
    }

    async fn build_request(&mut self, plan: Plan) -> Result<QueryRequest> {
        let scans = plan.list_scans().into_iter().map(|scan| (scan.table, scan.homes.clone()));
        let snapshot = Box::pin(self.claim_snapshot(scans.collect())).await?;
        let plan = self.inline_provisional_tables(plan).await?;
        let writes = &self.transaction.writes;
        let reads_own_writes =
            plan.list_scans().iter().any(|scan| writes.tables.contains_key(&scan.table));
        let overlay = reads_own_writes.then(|| {
            let writes = writes.clone();
            Arc::new(move |table, snapshot| writes.overlay_snapshot(table, snapshot))
                as SnapshotOverlay
        });
        let settings = self.get_settings();
        let options = QueryOptions {
            unavailable_timeout: settings.get_duration(UNAVAILABLE_TIMEOUT),
            max_query_time: settings.get_time_limit(MAX_QUERY_TIME).unwrap_or(UNLIMITED_TIME),
            planner: settings.build_planner_options(),
            cache_mode: match settings.get_value(CONTENT_CACHE)? {
                "off" => CacheMode::Off,
                "all" => CacheMode::All,
                _ => CacheMode::On,
            },
            delegation_mode: match settings.get_value(DELEGATION)? {
                "off" => DelegationMode::Off,
                "all" => DelegationMode::All,
                _ => DelegationMode::On,
            },
            caches_plans: settings.has_value(PLAN_CACHE, "on"),
            groups_jobs: settings.has_value(JOB_GROUPS, "on"),
            forces_replanning: settings.has_value(FORCE_REPLANNING, "on"),
            forces_resumption: settings.has_value(FORCE_RESUMPTION, "on"),
            forces_streaming: settings.has_value(FORCE_STREAMING, "on"),
            summarizes_rows: false,
            skips_unread_writes: settings.has_value(SKIP_UNREAD_WRITES, "on"),
            narrows_fences: false,
            snapshot,
            export: None,
        };
        let mut origin = self.describe_statement();
        origin.is_plan_visible = self.authorize_estimates(&plan).is_ok();
        Ok(QueryRequest {
            plan,
            catalog: self.get_base_catalog(),
            view_names: self.binding.list_view_names(),
            replicated_versions: self.get_fixed_replicated_versions(),
            origin,
            unavailable_homes: Default::default(),
            submission_time: (self.node.config.wall_clock)(),
            share: self.get_share(),
            options,
            overlay,
            sharing_scope: None,
        })
    }

    /// Returns `None` if a query of `tables` may depend on state that only this session has.
    fn find_sharing_scope(&self, tables: &[TableId]) -> Option<SharingScope> {
        let transaction = &self.transaction;
        let is_shared = self.get_settings().has_value(QUERY_SHARING, "on")
            && transaction.writes.is_empty()
            && transaction.routed.is_empty()
            && transaction.retry_locks.is_none()
            && !transaction.is_repeatable_read
            && tables.iter().all(|&table| table < FIRST_PROVISIONAL_TABLE_ID);
        is_shared.then(|| {
            let mut settings = self.get_settings().list_overrides();
            settings.retain(|(name, _)| name != APPLICATION_NAME);
            let is_in_transaction_block = transaction.status != TransactionStatus::Idle;
            SharingScope { settings, is_in_transaction_block }
        })
    }

    /// Replaces the scans of tables that no other node knows yet with their rows.
    pub(crate) async fn inline_provisional_tables(&self, plan: Plan) -> Result<Plan> {
        let mut tables: Vec<TableId> = plan.list_scans().iter().map(|scan| scan.table).collect();
        tables.retain(|&table| table >= FIRST_PROVISIONAL_TABLE_ID);
        if tables.is_empty() {
            return Ok(plan);
        }
        let context = self.build_local_context(&tables, &BTreeMap::new())?;
        let _cancellation = CancelOnDrop(context.is_cancelled.clone());
        let reservations = self.binding.inlined_row_memory.clone();
        run_compute(move || inline_scans(plan, &context, &mut 0, &reservations)).await
    }
}

fn reads_committed_table(plan: &Plan) -> bool {
    plan.list_scans().iter().any(|scan| scan.table < FIRST_PROVISIONAL_TABLE_ID)
}

/// Replaces the scans of the tables of `context` with their rows, and adds to `value_count` and
/// `reservations`.
fn inline_scans(
    plan: Plan,
    context: &LocalContext,
    value_count: &mut usize,
    reservations: &Mutex<Vec<Reservation>>,
) -> Result<Plan> {
    match &plan {
        Plan::Scan(scan) if context.tables.contains_key(&scan.table) => {
            let relation = execute_local(&plan, context)?;
            *value_count += relation.row_count() * relation.fields.len().max(1);
            if *value_count > MAX_INLINED_VALUE_COUNT {
                let message = format!(
                    "the query reads {value_count} values of temporary or uncommitted tables, and \
                     the limit is {MAX_INLINED_VALUE_COUNT}; store the rows in a permanent table"
                );
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
            }
            // A serialized plan repeats a shared text for each row.
            let values = relation.batch.columns.iter().flat_map(|column| column.iter());
            let byte_count = size_of::<Vec<Value>>() * relation.row_count()
                + values.map(|value| value.estimate_bytes()).sum::<usize>();
            let reservation = context.resources.memory.reserve(byte_count * INLINED_ROW_COPY_COUNT);
            let reservation = reservation.map_err(|error| {
                error.add_context("cannot send a temporary or uncommitted table; store its rows in a permanent one")
            })?;
            reservations.lock().push(reservation);
            Ok(Plan::Values { fields: relation.fields, rows: relation.batch.to_rows() })
        }
        Plan::Marginals(marginals)
            if marginals
                .get_scan()
                .is_some_and(|scan| context.tables.contains_key(&scan.table)) =>
        {
            Err(Error::unsupported("marginals over a temporary or uncommitted table"))
        }
        _ => plan.try_map_children(|child| inline_scans(child, context, value_count, reservations)),
    }
}

/// Stops an operator on another thread when the statement's future is dropped.
pub(crate) struct CancelOnDrop(pub Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
