//! Inlines the calls of catalog functions, so that plans never depend on the catalog.

use cutwise_expression::{Coercion, Expr};
use cutwise_types::{DataType, Error, Result};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::catalog_type::CatalogType;
use super::data_type::bind_data_type;
use super::scope::Scope;
use crate::CatalogFunction;
use crate::predicate::count_nodes;

impl<'a> Binder<'a> {
    fn find_catalog_function(&self, name: &str, count: usize) -> Option<&'a CatalogFunction> {
        let mut functions = self.context.list_catalog_functions().iter();
        functions.find(|function| function.name == name && function.accepts_argument_count(count))
    }

    /// Returns `None` unless `name` is a catalog function. A set is returned as an array.
    pub(super) fn bind_catalog_call(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
        returns_set: bool,
    ) -> Result<Option<Expr>> {
        if !returns_set && let Some(name) = self.bind_name_lookup(name, arguments)? {
            return Ok(Some(name));
        }
        let function = self.find_catalog_function(name, arguments.len());
        let Some(function) = function.filter(|function| function.row_type.is_some() == returns_set)
        else {
            return Ok(None);
        };
        let values = match &function.parameters {
            None => arguments
                .iter()
                .map(|argument| self.bind_variadic_argument(argument))
                .try_collect()?,
            Some(parameters) => {
                let omitted = parameters[arguments.len()..].iter();
                let defaults = omitted.filter_map(|parameter| parameter.default.as_ref());
                (arguments.iter().copied().chain(defaults).zip(parameters))
                    .map(|(argument, parameter)| self.bind_argument(argument, &parameter.data_type))
                    .try_collect()?
            }
        };
        let result = self.inline_function(function, values)?;
        let Some(row_type) = &function.row_type else { return Ok(Some(result)) };
        let row_type = match CatalogType::from_syntax(row_type) {
            Some(catalog_type) => catalog_type.to_data_type(),
            None => bind_data_type(row_type)?,
        };
        Ok(Some(result.cast_to(row_type.to_array())))
    }

    /// A described parameter binds to NULL, which is not valid as a key of `json_build_object`.
    fn bind_variadic_argument(&mut self, argument: &ast::Expr) -> Result<Expr> {
        let value = self.bind_expr(argument)?;
        Ok(if self.is_describing() && value.get_type().is_text() { Expr::text("") } else { value })
    }

    /// The body sees a parameter of a type such as `regclass` as an OID.
    fn bind_argument(&mut self, argument: &ast::Expr, data_type: &ast::DataType) -> Result<Expr> {
        match CatalogType::from_syntax(data_type) {
            Some(CatalogType::ObjectName(kind)) => self.bind_oid(argument, Some(kind)),
            Some(CatalogType::Oid) => self.bind_oid(argument, None),
            _ => self.bind_coerced(argument, &bind_data_type(data_type)?, Coercion::Implicit),
        }
    }

    fn inline_function(&mut self, function: &CatalogFunction, values: Vec<Expr>) -> Result<Expr> {
        let result = match &function.body {
            None => self.context.build_internal_call(&function.name, &values)?,
            Some(body) => {
                let names = function.parameters.iter().flatten().map(|parameter| &parameter.name);
                let scope = Scope::new(None, names.zip(values));
                // A set-returning function in the body belongs to the caller's query level.
                let caller_scope = std::mem::replace(&mut self.get_level().scope, scope);
                let result = self.bind_expr(body);
                self.get_level().scope = caller_scope;
                result?
            }
        };
        self.factory.record_copy(count_nodes(&result))?;
        Ok(result)
    }

    /// Binds `(record).field` as a call of the function `<type of record>_<field>`.
    pub(super) fn select_field(&mut self, record: Expr, field: &str) -> Result<Expr> {
        let accessor = CatalogType::from_data_type(record.get_type()).and_then(|record_type| {
            self.find_catalog_function(&format!("{}_{field}", record_type.get_name()), 1)
        });
        let accessor = accessor.ok_or_else(|| Error::unsupported("a field selection"))?;
        self.inline_function(accessor, vec![record.cast_to(DataType::Text)])
    }
}
