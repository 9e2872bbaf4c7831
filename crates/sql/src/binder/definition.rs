//! Definitions of tables.

use cutwise_algebra::Plan;
use cutwise_expression::MAX_VARCHAR_LENGTH;
use cutwise_types::{
    ColumnSchema, DataType, Error, ForeignKey, Interval, NodeSet, Result, Retention, SqlState,
    TableId, TableSchema, TimeZone, format_value, parse_value, quote_literal,
};
use itertools::Itertools;
use sqlparser::ast::{self, ColumnOption, TableConstraint};

use super::catalog_type::{format_type_name, has_object_names};
use super::data_type::bind_data_type;
use super::naming::{get_unqualified_name, split_object_name};
use super::select::MAX_COLUMN_COUNT;
use super::table::{find_column_index, find_column_indexes, reject_duplicate_names};
use super::{Binder, HOME_COLUMN_NAME, create_syntax_error, reject_features};
use crate::parser::{create_limit_error, fold_identifier, format_expression};
use crate::{OutputColumn, Statement};

/// Returns the name of a table or view in the only user schema.
pub fn get_public_name(name: &ast::ObjectName) -> Result<String> {
    match split_object_name(name)? {
        (Some(schema), _) if schema != "public" => {
            Err(Error::unsupported(format_args!("schema \"{schema}\"")))
        }
        (_, name) => Ok(name),
    }
}

/// An interval reads a bare number as seconds and `M` as minutes, which would delete rows early.
fn parse_retention(text: &str) -> Result<Option<Interval>> {
    if !text.contains(|character: char| character.is_alphabetic() || character == ':') {
        return Err(Error::invalid_parameter(format!(
            "retention {} has no unit; write an interval such as '90 days'",
            quote_literal(text)
        )));
    }
    let mut units = text.split(|character: char| !character.is_alphabetic());
    if !text.starts_with('P') && units.any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(Error::invalid_parameter(format!(
            "the unit \"m\" of retention {} is ambiguous; write months or minutes",
            quote_literal(text)
        )));
    }
    Ok(parse_value(text, &DataType::Interval)?.as_interval())
}

/// Replaces the types that only catalog queries have.
fn choose_stored_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Array(element_type) => choose_stored_type(element_type).to_array(),
        DataType::Oid => DataType::BigInt,
        DataType::Varchar(Some(length)) if u64::from(*length) > MAX_VARCHAR_LENGTH => {
            DataType::Text
        }
        _ => data_type.clone(),
    }
}

pub fn check_column_name(name: &str) -> Result<()> {
    if name == HOME_COLUMN_NAME {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
    }
    Ok(())
}

pub fn find_key_columns(schema: &TableSchema, columns: &[ast::IndexColumn]) -> Result<Vec<usize>> {
    let names = columns.iter().map(|column| match &column.column.expr {
        ast::Expr::Identifier(name) => fold_identifier(name),
        expr => expr.to_string(),
    });
    find_column_indexes(schema, &names.collect_vec())
}

impl Binder<'_> {
    pub(super) fn bind_create_table(&mut self, create: &ast::CreateTable) -> Result<Statement> {
        reject_features(&[
            (
                create.on_commit.is_some_and(|action| action != ast::OnCommit::PreserveRows),
                "ON COMMIT DROP or DELETE ROWS",
            ),
            (create.or_replace || create.external, "CREATE OR REPLACE or EXTERNAL TABLE"),
            (
                create.query.is_some() && !create.columns.is_empty(),
                "a column list in CREATE TABLE AS",
            ),
            (create.like.is_some() || create.clone.is_some(), "CREATE TABLE LIKE"),
            (create.inherits.is_some(), "table inheritance"),
            (create.partition_by.is_some() || create.partition_of.is_some(), "table partitioning"),
        ])?;
        if create.columns.len() > MAX_COLUMN_COUNT {
            return Err(create_limit_error("table columns", MAX_COLUMN_COUNT));
        }
        let mut schema = TableSchema {
            id: TableId(0),
            name: get_public_name(&create.name)?,
            columns: create
                .columns
                .iter()
                .map(|column| self.bind_column_definition(column))
                .try_collect()?,
            primary_key: Vec::new(),
            foreign_keys: Vec::new(),
            pinned_nodes: None,
            retention: None,
        };
        let source = create
            .query
            .as_ref()
            .map(|query| self.bind_table_source(query, &mut schema, create.temporary))
            .transpose()?;
        let has_home_column =
            source.as_ref().is_some_and(|plan| plan.get_fields().len() > schema.columns.len());
        let has_rows = create.with_data.as_ref().is_none_or(|clause| clause.data);
        let source = source.filter(|_| has_rows);
        reject_features(&[(schema.columns.is_empty(), "a table without columns")])?;
        reject_duplicate_names(schema.columns.iter().map(|column| &column.name))?;
        self.bind_constraints(create, &mut schema)?;
        match &create.table_options {
            ast::CreateTableOptions::None => {}
            ast::CreateTableOptions::With(options) => {
                self.apply_table_options(options, &mut schema)?
            }
            options => return Err(create_syntax_error(format!("invalid table options {options}"))),
        }
        let (if_not_exists, is_temporary) = (create.if_not_exists, create.temporary);
        if is_temporary {
            let has_options = schema.pinned_nodes.is_some() || schema.retention.is_some();
            reject_features(&[(has_options, "an option of a temporary table")])?;
            schema.pinned_nodes = Some(NodeSet::single(self.context.get_current_node()));
        }
        let is_home = schema.is_replicated()
            || schema
                .pinned_nodes
                .iter()
                .all(|homes| homes.contains(self.context.get_current_node()));
        reject_features(&[
            (
                source.is_some() && !is_home && !has_home_column,
                "CREATE TABLE AS without a fragment on the connected node",
            ),
            (
                has_home_column && schema.is_replicated(),
                "the column cutwise_node in a replicated table",
            ),
        ])?;
        Ok(match is_temporary || source.is_some() {
            true => Statement::CreateFilledTable {
                schema,
                if_not_exists,
                is_temporary,
                source,
                has_home_column,
            },
            false => Statement::CreateTable { schema, if_not_exists },
        })
    }

    /// Gives `schema` the columns of `query`. An output column `cutwise_node` becomes the last of the plan.
    fn bind_table_source(
        &mut self,
        query: &ast::Query,
        schema: &mut TableSchema,
        is_temporary: bool,
    ) -> Result<Plan> {
        let mut query = self.bind_result_query(query)?;
        let home_index = query.columns.iter().position(|column| column.name == HOME_COLUMN_NAME);
        if let Some(index) = home_index.filter(|_| !is_temporary) {
            let (mut fields, data_type) =
                (query.plan.get_fields(), query.columns.remove(index).data_type);
            if !data_type.is_text() {
                let message = format!(
                    "column \"{HOME_COLUMN_NAME}\" is of type {}, expected text",
                    format_type_name(&data_type)
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            fields[index..].rotate_left(1);
            query.plan = query.plan.select_fields(fields);
        }
        for field in query.plan.get_fields() {
            self.reject_stored_vector(&field.to_expr())?;
        }
        for OutputColumn { name, data_type } in query.columns {
            check_column_name(&name)?;
            let element_type = data_type.get_element_type().unwrap_or(&data_type);
            if has_object_names(element_type) {
                return Err(Error::unsupported(format_args!(
                    "storing column \"{name}\" of type {} without a cast to bigint or text",
                    format_type_name(element_type)
                )));
            }
            let data_type = choose_stored_type(&data_type);
            schema.columns.push(ColumnSchema {
                name,
                data_type,
                is_nullable: true,
                default_sql: None,
            });
        }
        Ok(query.plan)
    }

    /// Returns `None` if none of `names` is a temporary table.
    pub(super) fn bind_temporary_drop(
        &self,
        names: &[ast::ObjectName],
    ) -> Result<Option<Statement>> {
        let mut tables = Vec::new();
        for name in names {
            let (schema, name) = split_object_name(name)?;
            tables
                .extend(self.find_temporary_table(schema.as_deref(), &name).map(|table| table.id));
        }
        let is_mixed = (1..names.len()).contains(&tables.len());
        reject_features(&[(is_mixed, "dropping temporary and other tables in one statement")])?;
        Ok((!tables.is_empty()).then_some(Statement::DropTemporaryTables(tables)))
    }

    pub(super) fn bind_column_definition(
        &mut self,
        definition: &ast::ColumnDef,
    ) -> Result<ColumnSchema> {
        let mut column = ColumnSchema {
            name: fold_identifier(&definition.name),
            data_type: bind_data_type(&definition.data_type)?,
            is_nullable: true,
            default_sql: None,
        };
        check_column_name(&column.name)?;
        for option in &definition.options {
            match &option.option {
                ColumnOption::Null | ColumnOption::ForeignKey(_) => {}
                ColumnOption::Collation(name) if get_unqualified_name(name)? == "C" => {}
                ColumnOption::NotNull | ColumnOption::PrimaryKey(_) => column.is_nullable = false,
                ColumnOption::Default(expr) => {
                    column.default_sql = Some(self.format_default(expr, &column)?)
                }
                other => return Err(Error::unsupported(format_args!("the column option {other}"))),
            }
        }
        Ok(column)
    }

    /// Returns text that has the meaning of `syntax` when its literals are read in UTC.
    fn format_default(&mut self, syntax: &ast::Expr, column: &ColumnSchema) -> Result<String> {
        // Binding checks the nesting limit, on which formatting relies.
        let bind = |binder: &mut Self| binder.bind_default_syntax(syntax, column);
        let expr = bind(self)?;
        if expr == self.enter_literal_zone(TimeZone::UTC, bind)? {
            return format_expression(syntax);
        }
        match (expr.as_literal(), &column.data_type) {
            (Some(value), DataType::TimestampTz) => {
                Ok(quote_literal(&format_value(value, &column.data_type)))
            }
            _ => Err(Error::unsupported(format_args!(
                "in the default {syntax}, a timestamp without a UTC offset"
            ))),
        }
    }

    fn bind_constraints(
        &mut self,
        create: &ast::CreateTable,
        schema: &mut TableSchema,
    ) -> Result<()> {
        let (mut primary_keys, mut foreign_keys) = (Vec::new(), Vec::new());
        for (index, column) in create.columns.iter().enumerate() {
            for option in &column.options {
                match &option.option {
                    ColumnOption::PrimaryKey(_) => primary_keys.push(vec![index]),
                    ColumnOption::ForeignKey(key) => foreign_keys.push((vec![index], key)),
                    _ => {}
                }
            }
        }
        for constraint in &create.constraints {
            match constraint {
                TableConstraint::PrimaryKey(key) => {
                    primary_keys.push(find_key_columns(schema, &key.columns)?);
                }
                TableConstraint::ForeignKey(key) => {
                    let names = key.columns.iter().map(fold_identifier).collect_vec();
                    foreign_keys.push((find_column_indexes(schema, &names)?, key));
                }
                _ => return Err(Error::unsupported(format_args!("the constraint {constraint}"))),
            }
        }
        if primary_keys.len() > 1 {
            let message =
                format!("multiple primary keys for table \"{}\" are not allowed", schema.name);
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        schema.primary_key = primary_keys.pop().unwrap_or_default();
        schema.primary_key.iter().for_each(|&index| schema.columns[index].is_nullable = false);
        for (columns, key) in foreign_keys {
            let key = self.bind_foreign_key(schema, columns, key)?;
            schema.foreign_keys.push(key);
        }
        Ok(())
    }

    pub(super) fn bind_foreign_key(
        &mut self,
        schema: &TableSchema,
        columns: Vec<usize>,
        key: &ast::ForeignKeyConstraint,
    ) -> Result<ForeignKey> {
        use ast::ReferentialAction::{NoAction, Restrict};
        let has_action = key
            .on_delete
            .iter()
            .chain(&key.on_update)
            .any(|action| !matches!(action, NoAction | Restrict));
        reject_features(&[(has_action, "a referential action")])?;
        let referenced_table = get_public_name(&key.foreign_table)?;
        let other_table = (referenced_table != schema.name)
            .then(|| self.find_table(&key.foreign_table))
            .transpose()?;
        let referenced = other_table.as_deref().unwrap_or(schema);
        let mut names = key.referred_columns.iter().map(fold_identifier).collect_vec();
        if names.is_empty() && referenced.primary_key.is_empty() {
            names = columns.iter().map(|&index| schema.columns[index].name.clone()).collect();
        }
        let referenced_columns = if names.is_empty() {
            referenced.primary_key.clone()
        } else {
            find_column_indexes(referenced, &names)?
        };
        if referenced_columns.len() != columns.len() {
            let message = format!(
                "a foreign key of {} columns references {} columns of table \"{referenced_table}\"",
                columns.len(),
                referenced_columns.len()
            );
            return Err(Error::new(SqlState::INVALID_FOREIGN_KEY, message));
        }
        Ok(ForeignKey { columns, referenced_table, referenced_columns })
    }

    /// Returns the name and the value of an option in `WITH (...)`.
    pub(super) fn bind_option(&mut self, option: &ast::SqlOption) -> Result<(String, String)> {
        let ast::SqlOption::KeyValue { key, value } = option else {
            return Err(Error::invalid_parameter(format!("option {option} has no value")));
        };
        let value = match value {
            ast::Expr::Identifier(name) => fold_identifier(name).into(),
            _ => self.bind_constant(value, &DataType::Text, "an option")?,
        };
        Ok((get_unqualified_name(key)?, value.as_text().unwrap_or_default().into()))
    }

    pub(super) fn apply_table_options(
        &mut self,
        options: &[ast::SqlOption],
        schema: &mut TableSchema,
    ) -> Result<()> {
        let (mut column, mut period) =
            schema.retention.as_ref().map(|old| (old.column, old.period)).unzip();
        let (mut nodes, mut is_replicated) = (None, schema.is_replicated());
        for option in options {
            let (name, text) = &self.bind_option(option)?;
            match name.as_str() {
                "nodes" => nodes = Some(self.parse_node_list(text)?),
                "distribution" if text.eq_ignore_ascii_case("replicated") => is_replicated = true,
                "distribution" => {
                    return Err(Error::invalid_parameter(format!(
                        "distribution is {}, expected 'replicated'; omit it for a table with fragments",
                        quote_literal(text)
                    )));
                }
                "retention_column" => column = Some(find_column_index(schema, text)?),
                "retention" => period = parse_retention(text)?,
                name => {
                    return Err(Error::invalid_parameter(format!(
                        "unrecognized table option \"{name}\"; the options are distribution, nodes, retention and retention_column"
                    )));
                }
            }
        }
        let has_fragment_option = nodes.is_some() || column.is_some() || period.is_some();
        reject_features(&[(
            is_replicated && has_fragment_option,
            "a replicated table with nodes or a retention",
        )])?;
        schema.pinned_nodes =
            nodes.or(is_replicated.then(NodeSet::new)).or(schema.pinned_nodes.take());
        schema.retention = match (column, period) {
            (None, None) => None,
            (Some(column), Some(period))
                if schema.columns[column].data_type.is_datetime()
                    && period.get_total_microseconds() > 0 =>
            {
                Some(Retention { column, period })
            }
            _ => {
                return Err(Error::invalid_parameter(
                    "retention must be a positive interval, and retention_column a date or timestamp column",
                ));
            }
        };
        Ok(())
    }

    fn parse_node_list(&self, text: &str) -> Result<NodeSet> {
        let nodes = self.context.get_nodes().union(&self.context.list_unstarted_nodes());
        let find_node = |name: &str| {
            nodes.iter().find(|&node| self.context.get_node_name(node) == name).ok_or_else(|| {
                Error::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist"))
            })
        };
        text.split(',').map(str::trim).map(find_node).collect()
    }

    pub(super) fn bind_create_index(&mut self, create: &ast::CreateIndex) -> Result<Statement> {
        reject_features(&[(create.unique, "a unique index")])?;
        let table = self.find_table(&create.table_name)?;
        self.enter_row_level(self.build_row_scope(&table, &table.name, 0), "an index", |binder| {
            create.columns.iter().try_for_each(|key| binder.bind_expr(&key.column.expr).map(drop))
        })?;
        Ok(Statement::CreateIndex)
    }
}
