//! Runs the steps of another node's transaction on this home.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::{Insert, InsertHome, Modification, ModifiedHomes, Query, Statement};
use cutwise_types::{Column, Error, Result, TableId, TableSchema, Value};

use super::forwarding::{check_reply_size, decode_rows, encode_rows};
use super::home_change::ChangeOutput;
use super::protocol::{Operation, RoutedBinding, Step, StepOutput, StepReply};
use crate::access::login::Login;
use crate::binding::{Binding, is_binding_outdated};
use crate::query::readable_nodes::NodeSelection;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::run_until_interrupted;
use crate::session::settings::{
    IDLE_SESSION_TIMEOUT, IDLE_TRANSACTION_TIMEOUT, ISOLATION_LEVEL, Settings,
};
use crate::session::transaction::Transaction;
use crate::writes::commit::{Progress, convert_damage_error};
use crate::{Command, Session, TransactionStatus};

impl Session {
    pub(super) async fn execute_step(&mut self, step: Step) -> StepReply {
        self.discard_cancellation();
        // An error before the step is bound must not be attributed to the previous binding.
        self.binding = Binding::new(self.binding.catalog.clone());
        let allows_newer_catalog = step.operation.allows_newer_catalog();
        let bound_version = step.catalog_version;
        let result = match self.node.catalog.wait_for_version(bound_version).await {
            Ok(catalog) if catalog.version > bound_version && !allows_newer_catalog => {
                return StepReply::NewerCatalog(catalog.version);
            }
            Ok(catalog) => self.apply_step(step, catalog).await,
            Err(error) => Err(error),
        };
        if let Err(error) = &result {
            if let Some(homes) = self.binding.node_selection.get_lost_routed_nodes() {
                return StepReply::UnreadableHomes(homes);
            }
            let version = self.node.catalog.get_snapshot().version;
            if is_binding_outdated(error) && version > bound_version && !allows_newer_catalog {
                return StepReply::NewerCatalog(version);
            }
            self.fail_transaction();
            // Even an implicit transaction must not continue without the writes that it has lost.
            self.transaction.status = TransactionStatus::Failed;
        }
        // The transaction has failed here, so the client's node must not bind the statement again.
        StepReply::Finished(result.map_err(|error| Error { retry_cause: None, ..error }))
    }

    async fn apply_step(
        &mut self,
        step: Step,
        catalog: Arc<CatalogSnapshot>,
    ) -> Result<StepOutput> {
        self.adopt_session_state(&step)?;
        self.adopt_new_tables(&catalog, step.new_tables);
        let get_table = |id: TableId| {
            let table = catalog.get_table_by_id(id).cloned();
            table.ok_or_else(|| Error::internal(format!("table {id:?} is not in the catalog")))
        };
        let mut binding = RoutedBinding::new(&step.operation, catalog.clone(), step.view_names);
        binding.seen_nodes = step.seen_nodes;
        self.routed_binding = Some(binding);
        let text: Arc<str> = step.statement_text.into();
        let was_whole_transaction = self.statement.is_whole_transaction;
        self.begin_statement(text.clone());
        let statement = match step.operation {
            Operation::Commit => {
                // It ends the statement of the previous step.
                self.statement.is_whole_transaction = was_whole_transaction;
                return self.finish_pipeline().await.map(|()| StepOutput::default());
            }
            operation @ (Operation::Apply(_) | Operation::Stage | Operation::Prepare { .. }) => {
                self.start_statement_timer()?;
                (self.statement.is_whole_transaction, self.binding.catalog) =
                    (!step.is_in_block, catalog);
                let interruption = self.wait_for_interruption();
                let execution = Box::pin(self.execute_distributed_step(operation));
                return run_until_interrupted(interruption, execution).await;
            }
            Operation::Copy { table, rows, stays_readable } => {
                self.start_statement_timer()?;
                self.statement.is_whole_transaction = !step.is_in_block;
                let (table, mut rows) = (get_table(table)?, decode_rows(rows.into()).await?);
                // Columns may have been added since the `COPY` began.
                let build_nulls = || Arc::new(Column::repeat(&Value::Null, rows.row_count));
                rows.columns.resize_with(table.columns.len(), build_nulls);
                match stays_readable {
                    true => drop(self.insert_rows(&table, rows, None).await?),
                    false => self.buffer_copied_rows(&table, rows).await?,
                }
                return Ok(StepOutput::default());
            }
            Operation::Insert { table, rows, on_conflict, returning } => {
                let table = get_table(table)?;
                let types = table.columns.iter().map(|column| column.data_type.clone());
                let source = Plan::from_batch(types, &decode_rows(rows.into()).await?);
                Statement::Insert(Insert {
                    table,
                    source,
                    home: InsertHome::Fixed(self.node.get_id()),
                    default_times: Vec::new(),
                    on_conflict,
                    returning,
                })
            }
            Operation::Modify { table, is_update, plan, returning } => {
                let (table, homes) = (get_table(table)?, ModifiedHomes::One(self.node.get_id()));
                let construct = if is_update { Statement::Update } else { Statement::Delete };
                construct(Modification { table, homes, plan, returning })
            }
            Operation::Query(plan) => Statement::Query(Query { plan, columns: Vec::new() }),
        };
        let command = Command::from_bound(statement, text, &self.node.resources.memory);
        let result = self.try_command(&command, &[], step.is_last).await?.into_result()?;
        let rows = match result.rows {
            Some(rows) => Some(encode_rows(rows.batch).await),
            None => None,
        };
        let (notices, warnings) = (self.take_notices(), self.take_warnings());
        Ok(StepOutput { tag: result.tag, row_count: 0, rows, notices, warnings })
    }

    async fn execute_distributed_step(&mut self, operation: Operation) -> Result<StepOutput> {
        let mut output = StepOutput::default();
        match operation {
            Operation::Apply(change) => {
                let ChangeOutput { row_count, rows } =
                    self.apply_change(*change).await.map_err(convert_damage_error)?;
                (output.row_count, output.warnings) = (row_count, self.take_warnings());
                if let Some(rows) = rows {
                    check_reply_size(rows.clone()).await?;
                    output.rows = Some(encode_rows(rows).await);
                }
            }
            Operation::Prepare { transaction_id } => {
                let result = self.prepare_home_writes(transaction_id).await;
                result.map_err(|error| self.classify_commit_error(error, &Progress::default()))?;
                self.transaction = Transaction::default();
            }
            _ => self.stage_home_writes().await.map_err(convert_damage_error)?,
        }
        Ok(output)
    }

    /// Lets the session write to the tables that the client's transaction creates. They may have been
    /// altered or dropped since its last step.
    fn adopt_new_tables(
        &mut self,
        catalog: &CatalogSnapshot,
        tables: Option<Vec<Arc<TableSchema>>>,
    ) {
        let writes = &mut self.transaction.writes;
        writes.catalog = tables.map(|tables| {
            let mut catalog = catalog.clone();
            catalog.tables.extend(tables.into_iter().map(|table| (table.name.clone(), table)));
            Arc::new(catalog)
        });
        writes.tables.retain(|&id, table| {
            let Some(catalog) =
                writes.catalog.as_ref().filter(|_| id >= FIRST_PROVISIONAL_TABLE_ID)
            else {
                return true;
            };
            let schema = catalog.get_table_by_id(id);
            schema.map(|schema| Arc::make_mut(table).schema = schema.clone()).is_some()
        });
    }

    /// Copies the settings, savepoints and transaction status of the client's session.
    fn adopt_session_state(&mut self, step: &Step) -> Result<()> {
        self.mirror_savepoints(step.rollback_id, &step.savepoint_ids)?;
        self.transaction.status = match step.is_in_block {
            true => TransactionStatus::Active,
            false => TransactionStatus::Idle,
        };
        // The client's node has checked the login against the same catalog version.
        let role_name = self.get_user();
        self.login = Some(Login::new(&role_name, self.node.get_verifier(&role_name)));
        self.committed_settings = Settings::default();
        // Only the client's session times out, and reads a transaction's snapshot.
        let own_names = [IDLE_SESSION_TIMEOUT, IDLE_TRANSACTION_TIMEOUT, ISOLATION_LEVEL];
        let mut settings =
            step.settings.iter().filter(|(name, _)| !own_names.contains(&name.as_str()));
        settings.try_for_each(|(name, value)| self.committed_settings.set_value(name, value))
    }

    /// In a remote session, replaces the binding of each attempt with that of the client's node.
    pub(crate) fn adopt_routed_binding(&mut self) -> Result<()> {
        if let Some(binding) = &self.routed_binding {
            binding.check_catalog(&self.binding.catalog)?;
            self.binding.catalog = binding.catalog.clone();
            self.binding.node_selection =
                Arc::new(NodeSelection::with_routed_nodes(binding.seen_nodes.clone()));
            self.binding.dependencies.view_names.lock().extend(binding.view_names.iter().cloned());
        }
        Ok(())
    }
}
