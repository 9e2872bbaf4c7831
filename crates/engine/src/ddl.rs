//! Schema and role changes. A transaction applies them to its own copy of the catalog, and
//! proposes them together when it commits.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, View};
use cutwise_runtime::run_compute;
use cutwise_sql::Statement;
use cutwise_types::{Error, Result, TableId};

use crate::retention::may_lack_unit;
use crate::roles::{build_access_changes, describe_kept_privilege};
use crate::{Session, StatementResult};

/// Tables that an open transaction created have identifiers from here on, until it commits.
pub const FIRST_PROVISIONAL_TABLE_ID: TableId = TableId(1 << 31);

impl Session {
    pub(crate) async fn execute_ddl(
        &mut self,
        mut statement: Statement,
    ) -> Result<StatementResult> {
        if self.get_routed_home().is_some() {
            return Err(Error::unsupported("DDL in a transaction that writes to another node"));
        }
        if let Statement::ReplaceTable { old, new } = &statement
            && old.primary_key != new.primary_key
        {
            Box::pin(self.validate_primary_key(old, &new.primary_key)).await?;
            let is_committed = old.id < FIRST_PROVISIONAL_TABLE_ID;
            self.transaction
                .writes
                .keyed_table_names
                .extend(is_committed.then(|| old.name.clone()));
        }
        let catalog = match self.transaction.writes.catalog.clone() {
            Some(catalog) => catalog,
            None => {
                let committed = Arc::unwrap_or_clone(self.node.catalog.refresh().await?);
                Arc::new(CatalogSnapshot { next_table_id: FIRST_PROVISIONAL_TABLE_ID, ..committed })
            }
        };
        // The refresh may have revealed a demotion.
        self.authorize_write(&statement)?;
        let is_administrator = self.is_administrator();
        if let Statement::CreateView { dependencies, .. } = &mut statement {
            // The other relations are system tables.
            let CatalogSnapshot { tables, views, .. } = &*self.bound_catalog;
            dependencies.retain(|name| tables.contains_key(name) || views.contains_key(name));
        }
        let salt_seed = self.node.config.seed ^ catalog.version;
        let access_statement = match &statement {
            Statement::Access(statement) => Some(statement.clone()),
            _ => None,
        };
        let user = self.get_user();
        let (change, tag) =
            run_compute(move || build_catalog_change(statement, &user, salt_seed)).await?;
        let changed =
            CatalogSnapshot { version: catalog.version, ..catalog.apply_change(&change)? };
        if let Some(statement) = &access_statement {
            self.notices.extend(describe_kept_privilege(statement, &changed));
        }
        if let Some(login) = &mut self.login {
            let changes = &mut self.transaction.writes.catalog_changes;
            if is_administrator {
                login.require_administrator(changes);
            } else if changes.is_empty() {
                changes.push(login.build_password_check());
            }
            login.record_password_change(&change);
        }
        let writes = &mut self.transaction.writes;
        writes.tables.retain(|&id, _| {
            changed.get_table_by_id(id).is_some() || catalog.get_table_by_id(id).is_none()
        });
        if let CatalogChange::ReplaceTable { old, new } = &change {
            let names = writes.keyed_table_names.iter_mut().filter(|name| **name == old.name);
            names.for_each(|name| name.clone_from(&new.name));
            writes
                .tables
                .entry(old.id)
                .and_modify(|table| Arc::make_mut(table).schema = new.clone());
        }
        writes.catalog = Some(Arc::new(changed));
        let confirmation = build_retention_confirmation(&change);
        writes.catalog_changes.push(change);
        writes.catalog_changes.extend(confirmation);
        Ok(StatementResult::from_tag(tag))
    }
}

/// Returns the change and the command tag.
pub fn build_catalog_change(
    statement: Statement,
    user: &str,
    salt_seed: u64,
) -> Result<(CatalogChange, &'static str)> {
    Ok(match statement {
        Statement::CreateTable { schema, if_not_exists } => {
            (CatalogChange::CreateTable { schema, if_not_exists }, "CREATE TABLE")
        }
        Statement::DropTable { names, if_exists, is_cascade: cascade } => (
            build_batch(names, |name| CatalogChange::DropTable { name, if_exists, cascade }),
            "DROP TABLE",
        ),
        Statement::AddColumn { table, column, if_not_exists } => (
            CatalogChange::AddColumn { table_name: table.name.clone(), column, if_not_exists },
            "ALTER TABLE",
        ),
        Statement::ReplaceTable { old, new } => {
            (CatalogChange::ReplaceTable { old, new }, "ALTER TABLE")
        }
        Statement::SetRetention { table, retention } => (
            CatalogChange::SetRetention { table_name: table.name.clone(), retention },
            "ALTER TABLE",
        ),
        Statement::CreateView { name, sql, environment, dependencies, or_replace } => {
            let view = View { name, environment: Some(environment), query_sql: sql, dependencies };
            (CatalogChange::CreateView { view, or_replace }, "CREATE VIEW")
        }
        Statement::DropView { names, if_exists, is_cascade: cascade } => (
            build_batch(names, |name| CatalogChange::DropView { name, if_exists, cascade }),
            "DROP VIEW",
        ),
        Statement::Access(statement) => {
            let tag = statement.get_tag();
            (CatalogChange::Batch(build_access_changes(statement, user, salt_seed)?), tag)
        }
        _ => return Err(Error::internal("the statement does not change the catalog")),
    })
}

fn build_retention_confirmation(change: &CatalogChange) -> Option<CatalogChange> {
    let (table_name, retention) = match change {
        CatalogChange::CreateTable { schema, .. } => (&schema.name, &schema.retention),
        CatalogChange::SetRetention { table_name, retention } => (table_name, retention),
        _ => return None,
    };
    let retention = retention.clone().filter(may_lack_unit)?;
    Some(CatalogChange::ConfirmRetention { table_name: table_name.clone(), retention })
}

fn build_batch(
    names: Vec<String>,
    build_change: impl Fn(String) -> CatalogChange,
) -> CatalogChange {
    CatalogChange::Batch(names.into_iter().map(build_change).collect())
}
