//! Views. They are stored as text, with the state that fixes the text's meaning.

use std::collections::BTreeMap;

use cutwise_types::{
    DataType, Error, Result, SqlState, TimeZone, Value, ViewEnvironment, parse_value,
};
use itertools::Itertools;
use sqlparser::ast;

use super::definition::get_public_name;
use super::query::BoundQuery;
use super::table::reject_duplicate_names;
use super::{Binder, Parameters, reject_features};
use crate::parser::{parse_query, quote_identifier};
use crate::{CatalogRelation, OutputColumn, Statement};

impl Binder<'_> {
    pub(super) fn bind_create_view(
        &mut self,
        create: &ast::CreateView,
        query_text: &str,
    ) -> Result<Statement> {
        reject_features(&[
            (create.materialized, "a materialized view"),
            (create.temporary, "a temporary view"),
            (create.if_not_exists, "CREATE VIEW IF NOT EXISTS"),
        ])?;
        let column_counts = self.bind_view_options(&create.options)?;
        let mut sql = query_text.to_string();
        if !create.columns.is_empty() {
            let names =
                create.columns.iter().map(|column| quote_identifier(&column.name)).join(", ");
            sql = format!("SELECT * FROM ({sql}) AS renamed ({names})");
        }
        self.visible_column_counts = column_counts.clone();
        let query = self.enter_definition(|binder| binder.bind_query_text(&sql))?;
        for (name, count) in &mut self.column_counts {
            *count = column_counts.get(name).map_or(*count, |&limit| limit.min(*count));
        }
        reject_duplicate_names(&query.names)?;
        reject_features(&[(self.reads_temporary_table, "a view of a temporary table")])?;
        let name = get_public_name(&create.name)?;
        reject_features(&[(
            create.or_replace && self.relation_names.contains(&name),
            "a view that reads itself",
        )])?;
        if create.or_replace {
            self.check_replacement(&name, &query.get_columns())?;
        }
        let environment = ViewEnvironment {
            column_counts: self.column_counts.clone(),
            time_zone: self.resolver.session_zone.get_name().to_owned(),
        };
        let dependencies = self.relation_names.iter().cloned().collect();
        Ok(Statement::CreateView {
            name,
            sql,
            environment,
            dependencies,
            or_replace: create.or_replace,
        })
    }

    /// Returns the option `column_counts`, with which a restored view sees only the first columns of its
    /// relations. Every view is a security barrier, so no other accepted option has an effect.
    fn bind_view_options(
        &mut self,
        options: &ast::CreateTableOptions,
    ) -> Result<BTreeMap<String, usize>> {
        let mut column_counts = BTreeMap::new();
        let options = match options {
            ast::CreateTableOptions::None => return Ok(column_counts),
            ast::CreateTableOptions::With(options) => options,
            options => return Err(Error::unsupported(format_args!("{options} for a view"))),
        };
        for option in options {
            let (name, text) = match option {
                ast::SqlOption::Ident(name) => {
                    (super::naming::get_unqualified_name(name)?, "true".into())
                }
                _ => self.bind_option(option)?,
            };
            let parse_flag = || {
                parse_value(&text, &DataType::Boolean)
                    .map_err(|error| Error::invalid_parameter(error.message))
            };
            let is_supported = match name.as_str() {
                "security_barrier" => parse_flag().map(|_| true)?,
                "security_invoker" => parse_flag()? == Value::Boolean(false),
                "check_option" => false,
                "column_counts" => {
                    column_counts = serde_json::from_str(&text).map_err(|error| {
                        Error::invalid_parameter(format!(
                            "invalid view option column_counts: {error}"
                        ))
                    })?;
                    true
                }
                _ => {
                    return Err(Error::invalid_parameter(format!(
                        "unrecognized view option \"{name}\""
                    )));
                }
            };
            reject_features(&[(!is_supported, &format!("the view option {name}"))])?;
        }
        Ok(column_counts)
    }

    /// Views that read the view `name` rely on its columns, so a replacement may only add some.
    fn check_replacement(&self, name: &str, columns: &[OutputColumn]) -> Result<()> {
        let Some(CatalogRelation::View(text, environment)) =
            self.context.get_relation(Some("public"), name)?
        else {
            return Ok(());
        };
        let mut binder = Binder::new(self.context, Parameters::Values(&[]));
        let old_columns = binder.bind_view(&text, environment)?.get_columns();
        match old_columns.iter().enumerate().find(|&(index, old)| columns.get(index) != Some(old)) {
            Some((_, old)) => Err(Error::new(
                SqlState::INVALID_TABLE_DEFINITION,
                format!(
                    "cannot drop, rename or change the type of column \"{}\" of view \"{name}\"",
                    old.name
                ),
            )),
            None => Ok(()),
        }
    }

    pub(super) fn bind_query_text(&mut self, text: &str) -> Result<BoundQuery> {
        parse_query(text)?.walk_root(|query| self.bind_query(query))
    }

    pub(super) fn bind_view(
        &mut self,
        text: &str,
        environment: Option<ViewEnvironment>,
    ) -> Result<BoundQuery> {
        self.factory.record_copy(text.len())?;
        let (column_counts, zone) = match environment {
            Some(ViewEnvironment { column_counts, time_zone }) => {
                (column_counts, TimeZone::from_specification(&time_zone)?)
            }
            None => Default::default(),
        };
        // The text of an inner view has locations of its own.
        let references = self.references.take_if(|_| self.is_in_view);
        let enclosing = (
            std::mem::take(&mut self.levels),
            std::mem::take(&mut self.ctes),
            std::mem::replace(&mut self.visible_column_counts, column_counts),
            std::mem::replace(&mut self.is_in_view, true),
        );
        let query = self.enter_literal_zone(zone, |binder| {
            binder.enter_definition(|binder| binder.bind_query_text(text))
        });
        (self.levels, self.ctes, self.visible_column_counts, self.is_in_view) = enclosing;
        self.references = self.references.take().or(references);
        query
    }
}
