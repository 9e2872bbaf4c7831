//! `ALTER TABLE`.

use cutwise_types::{ColumnSchema, Error, Result, SqlState, TableSchema};
use itertools::Itertools;
use sqlparser::ast::{self, AlterTableOperation, TableConstraint};

use super::definition::{check_column_name, find_key_columns, get_public_name};
use super::naming::get_unqualified_name;
use super::select::MAX_COLUMN_COUNT;
use super::table::{find_column_index, find_column_indexes, reject_duplicate_names};
use super::{Binder, reject_features};
use crate::Statement;
use crate::parser::{create_limit_error, fold_identifier};

impl Binder<'_> {
    pub(super) fn bind_alter_table(&mut self, alter: &ast::AlterTable) -> Result<Statement> {
        if let [
            AlterTableOperation::RenameTable { table_name: ast::RenameTableNameKind::To(new_name) },
        ] = &alter.operations[..]
            && let Ok(name) = get_public_name(&alter.name)
            && self.find_temporary_table(None, &name).is_none()
            && let Some(crate::CatalogRelation::View(..)) =
                self.context.get_relation(Some("public"), &name)?
        {
            return Ok(Statement::RenameView { name, new_name: get_public_name(new_name)? });
        }
        let table = self.find_table(&alter.name)?;
        reject_features(&[(self.reads_temporary_table, "ALTER TABLE of a temporary table")])?;
        match &alter.operations[..] {
            [
                AlterTableOperation::AddColumn {
                    if_not_exists,
                    column_def,
                    column_position: None,
                    ..
                },
            ] => {
                let column = self.bind_column_definition(column_def)?;
                let changes_rows = !column.is_nullable || column.default_sql.is_some();
                reject_features(&[(changes_rows, "adding a column with NOT NULL or DEFAULT")])?;
                let is_new = find_column_index(&table, &column.name).is_err();
                if is_new && table.columns.len() >= MAX_COLUMN_COUNT {
                    return Err(create_limit_error("table columns", MAX_COLUMN_COUNT));
                }
                Ok(Statement::AddColumn { table, column, if_not_exists: *if_not_exists })
            }
            [AlterTableOperation::SetOptionsParens { options }] => {
                let mut schema = TableSchema::clone(&table);
                self.apply_table_options(options, &mut schema)?;
                reject_features(&[(
                    schema.pinned_nodes != table.pinned_nodes,
                    "changing a table's nodes or distribution",
                )])?;
                let mut has_period = false;
                for option in options {
                    has_period |= self.bind_option(option)?.0 == "retention";
                }
                Ok(Statement::SetRetention { table, retention: schema.retention, has_period })
            }
            [AlterTableOperation::ResetOptions { options }] => {
                for option in options {
                    if !matches!(
                        get_unqualified_name(option)?.as_str(),
                        "retention" | "retention_column"
                    ) {
                        return Err(Error::unsupported(format_args!(
                            "resetting table option {option}"
                        )));
                    }
                }
                Ok(Statement::SetRetention { table, retention: None, has_period: false })
            }
            operations => {
                let mut schema = TableSchema::clone(&table);
                operations
                    .iter()
                    .try_for_each(|operation| self.apply_alteration(operation, &mut schema))?;
                Ok(Statement::ReplaceTable { old: table, new: schema.into() })
            }
        }
    }

    fn apply_alteration(
        &mut self,
        operation: &AlterTableOperation,
        schema: &mut TableSchema,
    ) -> Result<()> {
        use AlterTableOperation::{AddConstraint, DropColumn, RenameColumn, RenameTable};
        match operation {
            RenameTable { table_name: ast::RenameTableNameKind::To(name) } => {
                schema.name = get_public_name(name)?
            }
            RenameColumn { old_column_name, new_column_name } => {
                let index = find_column_index(schema, &fold_identifier(old_column_name))?;
                schema.columns[index].name = fold_identifier(new_column_name);
                check_column_name(&schema.columns[index].name)?;
                reject_duplicate_names(schema.columns.iter().map(|column| &column.name))?;
            }
            DropColumn { column_names, if_exists, .. } => {
                for name in column_names {
                    match find_column_index(schema, &fold_identifier(name)) {
                        Err(_) if *if_exists => {}
                        index => drop_column(schema, index?)?,
                    }
                }
            }
            AddConstraint { constraint: TableConstraint::PrimaryKey(key), .. } => {
                if !schema.primary_key.is_empty() {
                    let message = format!("table \"{}\" already has a primary key", schema.name);
                    return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
                }
                schema.primary_key = find_key_columns(schema, &key.columns)?;
            }
            AddConstraint { constraint: TableConstraint::ForeignKey(key), .. } => {
                let names = key.columns.iter().map(fold_identifier).collect_vec();
                let key =
                    self.bind_foreign_key(schema, find_column_indexes(schema, &names)?, key)?;
                schema.foreign_keys.push(key);
            }
            _ => return Err(Error::unsupported(format_args!("ALTER TABLE {operation}"))),
        }
        Ok(())
    }
}

fn drop_column(schema: &mut TableSchema, index: usize) -> Result<()> {
    let is_retention_column =
        schema.retention.as_ref().is_some_and(|retention| retention.column == index);
    schema.columns[index] = schema.columns[index].to_dropped(index);
    schema.foreign_keys.retain(|key| !key.columns.contains(&index));
    reject_features(&[
        (schema.primary_key.contains(&index), "dropping a column of the primary key"),
        (is_retention_column, "dropping the retention_column"),
        (schema.columns.iter().all(ColumnSchema::is_dropped), "a table without columns"),
    ])
}
