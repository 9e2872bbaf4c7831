//! Schema and role changes. Each statement of a transaction sees them applied to the current
//! catalog, and the commit proposes them together.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot, View};
use cutwise_runtime::run_compute;
use cutwise_sql::{AccessStatement, RoleChange, Statement};
use cutwise_types::{Error, Result, TableId};

use crate::access::roles::{build_access_changes, describe_kept_privilege};
use crate::maintenance::retention::may_lack_unit;
use crate::routing::{create_mixed_ddl_error, find_home_node};
use crate::schema::foreign_keys::build_key_removals;
use crate::session::settings::HOME;
use crate::writes::write_set::TableWrites;
use crate::{Session, StatementResult};

/// Tables that an open transaction created have identifiers from here on, until it commits.
pub const FIRST_PROVISIONAL_TABLE_ID: TableId = TableId(1 << 31);

impl Session {
    pub(crate) async fn execute_ddl(
        &mut self,
        mut statement: Statement,
    ) -> Result<StatementResult> {
        if let Statement::Access(AccessStatement::AlterRole {
            change: RoleChange::Set { name, value },
            ..
        }) = &statement
            && name == HOME
        {
            find_home_node(&self.binding.catalog, value)?;
        }
        if !self.transaction.writes.routed_tables.is_empty()
            && !self.list_written_tables().is_empty()
        {
            return Err(create_mixed_ddl_error());
        }
        if let Statement::ReplaceTable { old, new } = &statement {
            self.check_earlier_writes(old)?;
            if old.primary_key != new.primary_key {
                // The validation binds a query, and so may replace the statement's catalog.
                self.expect_bound_relations(&mut statement.clone());
                Box::pin(self.validate_primary_key(old, &new.primary_key)).await?;
                if self.transaction.writes.tables.contains_key(&old.id) {
                    self.modify_writes(new, TableWrites::index_inserted_keys).await?;
                }
            }
        }
        self.expect_bound_relations(&mut statement);
        let mut base = self.node.catalog.refresh().await?;
        while let Some(lock) = self.find_role_lock(&base, &BTreeSet::new()) {
            self.wait_for_name_lock(lock).await?;
            self.check_login()?;
            base = self.node.catalog.get_snapshot();
        }
        self.transaction.writes.rebase_grants(&base);
        // The refresh may have revealed a demotion.
        self.authorize_write(&statement)?;
        let is_administrator = self.is_administrator();
        let mut catalog =
            base.preview_transaction(&self.transaction.writes.ddl, FIRST_PROVISIONAL_TABLE_ID)?;
        let salt_seed = self.node.config.seed ^ catalog.version;
        let access_statement = match &statement {
            Statement::Access(statement) => Some(statement.clone()),
            _ => None,
        };
        let keeps_period = matches!(statement, Statement::SetRetention { has_period: false, .. });
        let user = self.get_user();
        let (change, tag) =
            run_compute(move || build_catalog_change(statement, &user, salt_seed)).await?;
        let confirmation = build_retention_confirmation(&change).filter(|_| !keeps_period);
        let changes = match change {
            CatalogChange::Batch(changes) => changes,
            change => Box::pin(self.expand_rename(&catalog, change)).await?,
        };
        let is_first_ddl = self.transaction.writes.ddl.changes.is_empty();
        for change in changes.into_iter().chain(confirmation) {
            for change in build_key_removals(&catalog, &change).into_iter().chain([change]) {
                catalog = self.record_change(change, &base, catalog)?;
            }
        }
        if let Some(statement) = &access_statement {
            self.notices.extend(describe_kept_privilege(statement, &catalog));
        }
        let writes = &mut self.transaction.writes;
        if !writes.ddl.changes.is_empty() {
            match &self.login {
                Some(login) if is_administrator => {
                    login.require_administrator(&mut writes.ddl.changes)
                }
                Some(login) if is_first_ddl => {
                    writes.ddl.changes.insert(0, login.build_password_check())
                }
                _ => {}
            }
            (writes.base_catalog, writes.catalog) = (Some(base), Some(Arc::new(catalog)));
        }
        Ok(StatementResult::from_tag(tag))
    }

    /// Returns the committed catalog that the current statement was bound against.
    pub(crate) fn get_base_catalog(&self) -> Arc<CatalogSnapshot> {
        self.transaction.writes.base_catalog.as_ref().unwrap_or(&self.binding.catalog).clone()
    }

    /// Applies the transaction's DDL to the node's current catalog. Fails with 40001 if a relation
    /// that it relies on has changed.
    pub(crate) fn replay_ddl(&mut self) -> Result<()> {
        let (writes, current) = (&mut self.transaction.writes, self.node.catalog.get_snapshot());
        if writes.base_catalog.as_ref().is_some_and(|base| base.version != current.version) {
            writes.rebase_grants(&current);
            let catalog = current.preview_transaction(&writes.ddl, FIRST_PROVISIONAL_TABLE_ID)?;
            (writes.base_catalog, writes.catalog) = (Some(current), Some(Arc::new(catalog)));
        }
        Ok(())
    }

    /// Makes the transaction depend on the definitions that the binder used for `statement`.
    fn expect_bound_relations(&mut self, statement: &mut Statement) {
        let base = self.get_base_catalog();
        let referenced_tables = match &*statement {
            Statement::CreateTable { schema, .. }
                if !self.binding.catalog.has_relation(&schema.name) =>
            {
                schema.foreign_keys.iter().map(|key| &key.referenced_table).collect()
            }
            Statement::ReplaceTable { old, new } => {
                let new_keys =
                    new.foreign_keys.iter().filter(|key| !old.foreign_keys.contains(key));
                new_keys.map(|key| &key.referenced_table).collect()
            }
            _ => Vec::new(),
        };
        for name in referenced_tables {
            self.transaction.writes.expect_implicit_relation(&base, name);
            self.transaction.writes.referenced_tables.insert(name.clone());
        }
        let names = match statement {
            Statement::ReplaceTable { old: table, .. } | Statement::SetRetention { table, .. } => {
                vec![&table.name]
            }
            Statement::CreateView { name, dependencies, .. } => {
                // The other relations are system tables.
                dependencies.retain(|name| self.binding.catalog.has_relation(name));
                dependencies.iter().chain([&*name]).collect()
            }
            _ => Vec::new(),
        };
        names.into_iter().for_each(|name| self.transaction.writes.expect_relation(&base, name));
    }

    /// Adds `change` to the transaction, and returns `catalog` after it. `catalog` is the committed
    /// `base` with the earlier changes.
    fn record_change(
        &mut self,
        mut change: CatalogChange,
        base: &CatalogSnapshot,
        catalog: CatalogSnapshot,
    ) -> Result<CatalogSnapshot> {
        use CatalogChange::*;
        let changed = catalog.preview_change(&change)?;
        let is_conditional = matches!(
            change,
            CreateTable { .. }
                | DropTable { .. }
                | DropView { .. }
                | DropRole { .. }
                | AddColumn { .. }
                | ConfirmRetention { .. }
        );
        if is_conditional && changed == catalog {
            return Ok(catalog);
        }
        let writes = &mut self.transaction.writes;
        let names = match &mut change {
            // By itself, such a statement may as well take effect on the catalog of its commit.
            AddColumn { .. } | Access(_) if self.statement.is_whole_transaction => Vec::new(),
            CreateTable { schema, .. } => vec![&schema.name],
            CreateView { view, .. } => vec![&view.name],
            RenameView { name, new_name } => vec![&*name, &*new_name],
            DropTable { name, .. } | DropView { name, .. } | AddColumn { table_name: name, .. } => {
                vec![&*name]
            }
            ReplaceTable { old, new } => {
                writes
                    .tables
                    .entry(old.id)
                    .and_modify(|table| Arc::make_mut(table).schema = new.clone());
                vec![&new.name]
            }
            Access(AccessChange::SetPrivileges { relations: Some(names), .. }) => {
                names.iter().collect()
            }
            Access(AccessChange::SetPrivileges { relations, .. }) => {
                let names = catalog.tables.keys().chain(catalog.views.keys());
                names.clone().for_each(|name| writes.expect_implicit_relation(base, name));
                *relations = Some(names.cloned().collect());
                Vec::new()
            }
            _ => Vec::new(),
        };
        let dropped_views = catalog.views.keys().filter(|name| !changed.views.contains_key(*name));
        names.into_iter().chain(dropped_views).for_each(|name| writes.expect_relation(base, name));
        writes.tables.retain(|&id, _| {
            changed.get_table_by_id(id).is_some() || catalog.get_table_by_id(id).is_none()
        });
        self.login.iter_mut().for_each(|login| login.record_password_change(&change));
        writes.ddl.changes.push(change);
        Ok(changed)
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
        Statement::SetRetention { table, retention, .. } => (
            CatalogChange::SetRetention { table_name: table.name.clone(), retention },
            "ALTER TABLE",
        ),
        Statement::CreateView { name, sql, environment, dependencies, or_replace } => {
            let view = View { name, environment: Some(environment), query_sql: sql, dependencies };
            (CatalogChange::CreateView { view, or_replace }, "CREATE VIEW")
        }
        Statement::RenameView { name, new_name } => {
            (CatalogChange::RenameView { name, new_name }, "ALTER VIEW")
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
