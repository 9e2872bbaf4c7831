//! Passes a bound statement to the module that runs it.

use cutwise_sql::Statement;
use cutwise_types::{Error, Result, SqlState};

use super::temporary_tables::FIRST_TEMPORARY_TABLE_ID;
use crate::writes::commit::convert_damage_error;
use crate::{Command, Outcome, Session, StatementResult, TransactionStatus};

impl Session {
    /// May be dropped at any point. Only a routed write or `ALTER CLUSTER` can commit here, which
    /// it records first.
    pub(super) async fn execute_statement(
        &mut self,
        command: &Command,
        statement: Statement,
        is_retry: bool,
    ) -> Result<Outcome> {
        self.check_login()?;
        self.confirm_statement_access(&statement).await?;
        self.transaction.has_snapshot |= statement.takes_snapshot();
        Ok(Outcome::Complete(match statement {
            Statement::Query(query) => {
                let rows = self.run_client_query(query).await?;
                self.check_spooled_times(&rows).await?;
                StatementResult::from_selected_rows(rows)
            }
            Statement::SignalSessions { query, signals } => {
                StatementResult::from_selected_rows(self.signal_sessions(query, signals).await?)
            }
            Statement::ChangeRestorePoints { action, arguments, column } => {
                let rows = Box::pin(self.change_restore_points(action, arguments, column)).await?;
                StatementResult::from_selected_rows(rows)
            }
            Statement::Explain { query, is_analyze } => {
                self.explain_query(query, is_analyze).await?
            }
            Statement::CopyOut { query, options } => {
                return self.begin_export(query, options).await.map(Outcome::CopyOut);
            }
            // Skipping it would look like a successful erasure.
            Statement::Vacuum { erased_tables: Some(_), .. } if !self.is_administrator() => {
                let message = "only an administrator can run VACUUM FULL";
                return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            Statement::Analyze | Statement::Vacuum { .. } if !self.is_administrator() => {
                let tag = if statement == Statement::Analyze { "ANALYZE" } else { "VACUUM" };
                self.notices.push(format!("skipping {tag}: only an administrator can run it"));
                StatementResult::from_tag(tag)
            }
            Statement::Analyze => self.analyze_tables().await?,
            Statement::Vacuum { is_analyze, erased_tables } => {
                if let Some(names) = erased_tables {
                    Box::pin(self.erase_deleted_rows(&names)).await?;
                }
                if is_analyze {
                    self.analyze_tables().await?;
                }
                StatementResult::from_tag("VACUUM")
            }
            Statement::Begin(modes) => self.begin_block(modes)?,
            Statement::Commit => self.end_block(true),
            Statement::Rollback => self.end_block(false),
            Statement::Savepoint(name) => self.create_savepoint(name)?,
            Statement::ReleaseSavepoint(name) => {
                self.require_block("RELEASE SAVEPOINT")?;
                self.release_savepoint(&name)?
            }
            Statement::RollbackToSavepoint(name) => {
                self.require_block("ROLLBACK TO SAVEPOINT")?;
                self.restore_savepoint(&name)?
            }
            Statement::SetSnapshot(name) => {
                if command.is_whole_request() {
                    self.require_block("SET TRANSACTION SNAPSHOT")?;
                }
                self.select_restore_point(name).await?
            }
            Statement::SetTransaction { modes, is_session } => {
                self.set_transaction_modes(modes, is_session)?
            }
            Statement::Set { name, value, is_local } => {
                self.change_setting(&name, value.as_deref(), is_local)?
            }
            Statement::Reset(name) => self.reset_settings(name.as_deref())?,
            Statement::Show(name) => self.show_settings(name.as_deref())?,
            Statement::ShowTopology => self.show_topology(),
            Statement::Prepare { name, statement, description } => {
                self.add_prepared_statement(
                    name,
                    Some(command.with_statement(statement)),
                    description,
                )?;
                StatementResult::from_tag("PREPARE")
            }
            Statement::Deallocate(name) => self.deallocate_statements(name.as_deref())?,
            Statement::DeclareCursor { name, query, is_holdable } => {
                if !is_holdable && command.is_whole_request() {
                    self.require_block("DECLARE CURSOR")?;
                }
                self.declare_cursor(name, query, is_holdable).await?
            }
            Statement::Fetch { name, direction, columns } => {
                self.fetch_rows(&name, direction, columns.is_some()).await?
            }
            Statement::CloseCursor(name) => self.close_cursors(name.as_deref())?,
            Statement::CreatePublicSchema => {
                self.notices.push("schema \"public\" already exists, skipping".into());
                StatementResult::from_tag("CREATE SCHEMA")
            }
            Statement::NoEffect { tag, .. } => StatementResult::from_tag(tag),
            Statement::Unlisten => StatementResult::from_tag("UNLISTEN"),
            Statement::DiscardAll => self.discard_state()?,
            write => {
                return self.execute_write(write, is_retry).await.map_err(convert_damage_error);
            }
        }))
    }

    async fn execute_write(&mut self, statement: Statement, is_retry: bool) -> Result<Outcome> {
        self.authorize_write(&statement)?;
        let table = match &statement {
            Statement::CopyIn(copy) => Some(copy.table.id),
            Statement::Insert(insert) => Some(insert.table.id),
            Statement::Update(change) | Statement::Delete(change) => Some(change.table.id),
            _ => None,
        };
        if self.is_read_only()
            && table.is_none_or(|table| table < FIRST_TEMPORARY_TABLE_ID)
            && !self.is_copy_of_restore_point(&statement)
        {
            let message = "cannot write in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message));
        }
        // A statement that is bound again releases its earlier locks first.
        self.transaction.retry_locks.take_if(|_| is_retry);
        self.yield_before_statement(&statement, is_retry).await;
        if is_retry {
            self.transaction.retry_locks =
                Some(self.node.table_locks.lock_for_retry(&statement).await);
        }
        self.transaction.has_run_ddl |= !matches!(
            statement,
            Statement::CopyIn(_)
                | Statement::Insert(_)
                | Statement::Update(_)
                | Statement::Delete(_)
                | Statement::Truncate(_)
        );
        Ok(Outcome::Complete(match statement {
            Statement::CopyIn(copy) => return Ok(Outcome::CopyIn(copy)),
            Statement::Insert(insert) => self.execute_insert(insert).await?,
            Statement::Update(update) => self.execute_modification(update, true).await?,
            Statement::Delete(delete) => self.execute_modification(delete, false).await?,
            Statement::Truncate(deletes) => self.execute_truncate(deletes).await?,
            Statement::CreateIndex => {
                let notice =
                    "no index was created, because zone maps and join indexes are automatic";
                self.notices.push(notice.into());
                StatementResult::from_tag("CREATE INDEX")
            }
            Statement::DropIndex => StatementResult::from_tag("DROP INDEX"),
            Statement::DeclareLost { .. }
            | Statement::AcknowledgeLoss { .. }
            | Statement::SetTopology { .. } => Box::pin(self.alter_cluster(statement)).await?,
            Statement::CreateFilledTable {
                schema,
                if_not_exists,
                is_temporary,
                source,
                has_home_column,
            } => {
                self.create_filled_table(
                    schema,
                    if_not_exists,
                    is_temporary,
                    source,
                    has_home_column,
                )
                .await?
            }
            Statement::DropTemporaryTables(tables) => self.drop_temporary_tables(tables),
            ddl => self.execute_ddl(ddl).await?,
        }))
    }

    fn discard_state(&mut self) -> Result<StatementResult> {
        if self.transaction.status != TransactionStatus::Idle {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        self.reset_settings(None)?;
        self.deallocate_statements(None)?;
        self.close_cursors(None)?;
        self.drop_temporary_tables(self.list_temporary_tables().into_keys());
        Ok(StatementResult::from_tag("DISCARD ALL"))
    }
}
