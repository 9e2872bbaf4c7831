//! Tables, views and system tables.

use std::sync::Arc;

use cutwise_algebra::{Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{
    ColumnSchema, DataType, Error, NodeSet, Result, SqlState, TableSchema, ViewEnvironment,
};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::grouping::KeyDependency;
use super::naming::split_object_name;
use super::scope::{Relation, Scope};
use crate::statement::HOME_COLUMN_ID;
use crate::{CatalogRelation, Privilege, Statement};

/// The hidden column that names a row's home node.
pub const HOME_COLUMN_NAME: &str = "cutwise_node";

/// `*` leaves out this column of a system view and all later ones, so adding those changes no stored view.
pub(super) const FIRST_HIDDEN_COLUMN_NAME: &str = "tableoid";

pub fn create_home_column() -> ColumnSchema {
    ColumnSchema {
        name: HOME_COLUMN_NAME.into(),
        data_type: DataType::Text,
        is_nullable: false,
        default_sql: Some("current_node()".into()),
    }
}

pub fn find_column_index(table: &TableSchema, name: &str) -> Result<usize> {
    table.columns.iter().position(|column| column.name == name).ok_or_else(|| {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        Error::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

/// Resolves a list of distinct column names.
pub fn find_column_indexes(table: &TableSchema, names: &[String]) -> Result<Vec<usize>> {
    reject_duplicate_names(names)?;
    names.iter().map(|name| find_column_index(table, name)).collect()
}

pub fn reject_duplicate_names<'a>(names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    match names.into_iter().duplicates().next() {
        Some(name) => Err(Error::new(
            SqlState::DUPLICATE_COLUMN,
            format!("column \"{name}\" specified more than once"),
        )),
        None => Ok(()),
    }
}

/// `exprs` are the stored columns, followed by the home's name, which a replicated table lacks.
fn build_table_scope(table: &TableSchema, name: &str, exprs: impl Iterator<Item = Expr>) -> Scope {
    let names = table.columns.iter().map(|column| column.name.as_str()).chain([HOME_COLUMN_NAME]);
    let column_count = table.columns.len() + usize::from(!table.is_replicated());
    let mut scope = Scope::new(Some(name), names.zip(exprs).take(column_count));
    for (index, column) in scope.columns.iter_mut().enumerate() {
        column.is_hidden = table.columns.get(index).is_none_or(ColumnSchema::is_dropped);
    }
    scope
}

impl Binder<'_> {
    /// A temporary table hides a permanent one of its name, except from views.
    pub(super) fn find_temporary_table(
        &self,
        schema: Option<&str>,
        name: &str,
    ) -> Option<Arc<TableSchema>> {
        let is_visible = !self.is_in_view && matches!(schema, None | Some("pg_temp"));
        self.context.get_temporary_table(name).filter(|_| is_visible)
    }

    pub(super) fn find_relation(
        &mut self,
        schema: Option<&str>,
        name: &str,
    ) -> Result<CatalogRelation> {
        if let Some(table) = self.find_temporary_table(schema, name) {
            self.reads_temporary_table = true;
            return Ok(CatalogRelation::Table(table));
        }
        self.relation_names.insert(name.into());
        self.context.get_relation(schema, name)?.ok_or_else(|| {
            let name = schema.into_iter().chain([name]).join(".");
            Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
        })
    }

    /// A new permanent relation must not hide one of `pg_catalog` from the clients that read that.
    pub(super) fn check_new_relation_name(&self, statement: &Statement) -> Result<()> {
        let name = match statement {
            Statement::CreateTable { schema, .. }
            | Statement::CreateFilledTable { schema, is_temporary: false, .. } => &schema.name,
            Statement::ReplaceTable { new, .. } => &new.name,
            Statement::CreateView { name, .. } | Statement::RenameView { new_name: name, .. } => {
                name
            }
            _ => return Ok(()),
        };
        let exists_in =
            |schema| self.context.get_relation(Some(schema), name).map(|found| found.is_some());
        if name.starts_with("pg_") && exists_in("pg_catalog")? && !exists_in("public")? {
            return Err(Error::unsupported(format_args!(
                "a relation with the name of pg_catalog.{name}"
            )));
        }
        Ok(())
    }

    /// As in PostgreSQL, a prepared statement is checked at each execution.
    pub(super) fn check_privilege(&self, relation: &str, privilege: Privilege) -> Result<()> {
        if self.is_in_view || self.is_describing() {
            return Ok(());
        }
        self.context.check_privilege(relation, privilege)
    }

    /// A temporary table needs no privilege.
    pub(super) fn check_table_privilege(
        &self,
        table: &TableSchema,
        privilege: Privilege,
    ) -> Result<()> {
        match self.context.get_temporary_table(&table.name) {
            Some(temporary_table) if temporary_table.id == table.id => Ok(()),
            _ => self.check_privilege(&table.name, privilege),
        }
    }

    pub(super) fn find_table(&mut self, name: &ast::ObjectName) -> Result<Arc<TableSchema>> {
        let (schema, name) = split_object_name(name)?;
        match self.find_relation(schema.as_deref(), &name)? {
            CatalogRelation::Table(table) => Ok(table),
            _ => Err(Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table"))),
        }
    }

    pub(super) fn bind_named_relation(&mut self, name: &ast::ObjectName) -> Result<Relation> {
        let (schema, name) = split_object_name(name)?;
        if schema.is_none()
            && let Some(relation) = self.bind_cte_reference(&name)?
        {
            return Ok(relation);
        }
        let is_temporary = self.find_temporary_table(schema.as_deref(), &name).is_some();
        let source = self.find_relation(schema.as_deref(), &name)?;
        let is_system =
            matches!(source, CatalogRelation::View(_, None) | CatalogRelation::Virtual { .. });
        let mut relation = match source {
            CatalogRelation::Table(table) => {
                let (scan, scope) = self.build_scan(&table);
                Relation { plan: Plan::Scan(scan), scope }
            }
            CatalogRelation::View(text, environment) => {
                let query = self.bind_view(&text, environment)?;
                if is_system && name == "pg_index" {
                    self.declare_vectors(&query.plan);
                }
                Relation::new(query.plan, Some(&name), query.names)
            }
            CatalogRelation::Virtual { columns, rows } => {
                self.build_virtual_relation(&name, columns, rows)
            }
        };
        if is_system {
            let columns = relation.scope.columns.iter_mut();
            columns
                .skip_while(|column| &*column.name != FIRST_HIDDEN_COLUMN_NAME)
                .for_each(|column| column.is_hidden = true);
            self.restore_earlier_columns(&name, &mut relation.scope);
        }
        if schema.as_ref().is_none_or(|schema| schema == "public") && !is_temporary {
            self.check_privilege(&name, Privilege::Select)?;
            self.barrier.is_restricted |= self.is_in_view
                && !self.is_describing()
                && self.context.check_privilege(&name, Privilege::Select).is_err();
            self.hide_added_columns(name, &mut relation.scope);
        } else if schema.as_deref() == Some("cutwise") {
            self.hide_added_columns(ViewEnvironment::format_system_key(&name), &mut relation.scope);
        }
        Ok(relation)
    }

    pub(super) fn build_virtual_relation(
        &mut self,
        name: &str,
        columns: Vec<crate::OutputColumn>,
        rows: Vec<Vec<cutwise_types::Value>>,
    ) -> Relation {
        let types = columns.iter().map(|column| column.data_type.clone());
        let fields =
            types.map(|data_type| self.factory.columns.allocate_field(data_type)).collect();
        let names = columns.into_iter().map(|column| column.name);
        Relation::new(Plan::Values { fields, rows }, Some(name), names)
    }

    /// Removes the columns that the relation `name` got after the enclosing view was created.
    fn hide_added_columns(&mut self, name: String, scope: &mut Scope) {
        let column_count =
            scope.columns.iter().rposition(|column| !column.is_hidden).map_or(0, |index| index + 1);
        if let Some(&visible_count) = self.visible_column_counts.get(&name) {
            scope.columns.drain(visible_count.min(column_count)..column_count);
        }
        self.column_counts.insert(name, column_count);
    }

    /// Reads the stored columns and the home's name from every fragment in the session's scope.
    pub(super) fn build_scan(&mut self, table: &TableSchema) -> (Scan, Scope) {
        let mut homes = table.pinned_nodes.clone().unwrap_or_else(|| self.context.get_nodes());
        if table.is_replicated() {
            self.replicated_tables.insert(table.id);
            homes = NodeSet::single(self.context.get_current_node());
        } else if self.context.is_local_scope() {
            let nodes = NodeSet::single(self.context.get_current_node());
            self.barrier.narrowed_tables.extend((homes != nodes).then_some(table.id));
            homes = homes.intersection(&nodes);
            if homes.is_empty() {
                self.context.record_empty_scan(table.id, &nodes);
            }
        }
        let mut scan = Scan { table: table.id, columns: Vec::new(), homes };
        for (index, column) in table.columns.iter().enumerate() {
            let field = self.factory.columns.allocate_field(column.data_type.clone());
            scan.columns.push((ScanColumn::Stored(index), field));
            if !column.is_nullable {
                self.not_null.insert((table.id, index));
            }
        }
        scan.columns
            .push((ScanColumn::HomeName, self.factory.columns.allocate_field(DataType::Text)));
        let columns = scan.get_fields();
        let scope =
            build_table_scope(table, &table.name, columns.iter().map(|field| field.to_expr()));
        if !table.primary_key.is_empty() {
            let key = table.primary_key.iter().map(|&index| columns[index].id).collect();
            self.key_dependencies.push(KeyDependency { key, columns });
        }
        (scan, scope)
    }

    /// Names the columns of a written row, with ids from `first_id`.
    pub(super) fn build_row_scope(
        &self,
        table: &TableSchema,
        name: &str,
        first_id: usize,
    ) -> Scope {
        let columns = table.columns.iter().zip(first_id as u32..);
        let exprs =
            columns.map(|(column, id)| Expr::column(ColumnId(id), column.data_type.clone()));
        let home = Expr::column(HOME_COLUMN_ID, DataType::Text);
        build_table_scope(table, name, exprs.chain([home]))
    }

    pub(super) fn format_node_names(&self, nodes: &NodeSet) -> String {
        const MAX_NAME_COUNT: usize = 20;
        let names = nodes.iter().take(MAX_NAME_COUNT).map(|node| self.context.get_node_name(node));
        names.chain((nodes.len() > MAX_NAME_COUNT).then_some("...")).join(", ")
    }
}
