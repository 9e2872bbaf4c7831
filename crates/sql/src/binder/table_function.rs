//! Set-returning functions.

use cutwise_algebra::Plan;
use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use sqlparser::ast;

use super::Binder;
use super::literal::build_integer;
use super::scope::Relation;
use super::stored_rows::STORED_ROWS_FUNCTION;
use crate::CatalogRelation;
use crate::parser::fold_identifier;
use crate::predicate::{build_not, count_nodes};

pub struct TableCall<'a> {
    pub name: String,
    pub arguments: Vec<&'a ast::Expr>,
    pub has_ordinality: bool,
    pub alias: &'a Option<ast::TableAlias>,
}

impl Binder<'_> {
    /// Returns the rows of a set-returning function as an array, or `None` for another function.
    pub(super) fn bind_set_function(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
    ) -> Result<Option<Expr>> {
        let array = match (name, arguments) {
            ("unnest", [array]) => self.bind_expr(array)?,
            ("generate_series", _) => self.bind_call(name, arguments)?,
            ("string_to_table", _) => self.bind_call("string_to_array", arguments)?,
            ("regexp_split_to_table", _) => self.bind_call("regexp_split_to_array", arguments)?,
            ("generate_subscripts", [array, dimension, is_reversed]) => {
                let [first, last] = self.bind_subscript_range(&[array, dimension])?;
                let is_reversed = self.bind_boolean(is_reversed)?;
                self.factory.record_copy(2 * (count_nodes(&last) + count_nodes(&is_reversed)))?;

                let ascending = self
                    .resolver
                    .resolve_call("generate_series", vec![first.clone(), last.clone()])?;
                let descending = self
                    .resolver
                    .resolve_call("generate_series", vec![last, first, build_integer(-1)])?;
                let data_type = ascending.get_type().clone();
                let branches = vec![
                    is_reversed.clone(),
                    descending,
                    build_not(is_reversed),
                    ascending,
                    Expr::null(data_type.clone()),
                ];
                Expr::call(Function::Case, branches, data_type)
            }
            ("generate_subscripts", _) => {
                let range = self.bind_subscript_range(arguments)?;
                self.resolver.resolve_call("generate_series", Vec::from(range))?
            }
            _ => return self.bind_catalog_call(name, arguments, true),
        };
        if array.get_type().get_element_type().is_none() {
            let message = format!("function {name}({}) does not exist", array.get_type());
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        // The result of a function has no type modifier.
        let data_type = super::catalog_type::strip_declared_modifiers(array.get_type());
        Ok(Some(array.cast_to(data_type)))
    }

    /// Returns the first and the last subscript, given an array and a dimension as `arguments`.
    fn bind_subscript_range(&mut self, arguments: &[&ast::Expr]) -> Result<[Expr; 2]> {
        let length = self.bind_call("array_length", arguments)?;
        Ok([
            self.convert_to_subscript(&length, build_integer(1))?,
            self.convert_to_subscript(&length, length.clone())?,
        ])
    }

    /// Binds a scalar function in `FROM`, which has one row.
    fn bind_scalar_relation(&mut self, call: &TableCall) -> Result<Relation> {
        let TableCall { name, arguments, has_ordinality, alias } = call;
        let value = match self.bind_catalog_call(name, arguments, false)? {
            Some(value) => value,
            None => self.bind_call(name, arguments)?,
        };
        let row = [value].into_iter().chain(has_ordinality.then(|| Expr::bigint(1))).collect();
        let column_name = alias.as_ref().map_or(name.clone(), |alias| fold_identifier(&alias.name));
        Ok(Relation::new(
            self.build_values(vec![row])?,
            Some(name),
            [column_name, "ordinality".into()],
        ))
    }

    fn bind_system_function(&mut self, name: &str, arguments: &[&ast::Expr]) -> Result<Relation> {
        let bind_argument = |argument| self.bind_constant(argument, &DataType::BigInt, "an id");
        let mut values =
            arguments.iter().copied().map(bind_argument).collect::<Result<Vec<_>>>()?;
        if self.is_describing() && name != STORED_ROWS_FUNCTION {
            values = vec![Value::Null; values.len().max(1)];
        }
        match self.context.call_system_function(name, &values)? {
            CatalogRelation::Virtual { columns, rows } => {
                Ok(self.build_virtual_relation(name, columns, rows))
            }
            CatalogRelation::Table(table) => Ok(self.bind_stored_rows(&table)),
            _ => Err(Error::internal(format!("function {name} returned no rows of its own"))),
        }
    }

    /// Splits each `name=value` of an array.
    fn bind_option_table(&mut self, arguments: &[&ast::Expr]) -> Result<Relation> {
        let (name, arguments) = ("unnest".into(), arguments.to_vec());
        let call = TableCall { name, arguments, has_ordinality: false, alias: &None };
        let plan = self.bind_table_function(&call)?.plan;
        let option = plan.get_fields()[0].to_expr();
        let extract = |pattern| {
            self.resolver.resolve_call("substring", vec![option.clone(), Expr::text(pattern)])
        };
        let parts = vec![extract("^[^=]*")?, extract("=(.*)")?];
        let plan = plan.project(self.factory.assign_ids(parts));
        Ok(Relation::new(plan, Some("pg_options_to_table"), ["option_name", "option_value"]))
    }

    pub(super) fn bind_table_function(&mut self, call: &TableCall) -> Result<Relation> {
        let TableCall { name, arguments, has_ordinality, alias } = call;
        if matches!(&**name, "marginals" | "most_probable_states") && !has_ordinality {
            return self.bind_inference(name, arguments);
        }
        if self.context.is_system_function(name) && !has_ordinality {
            return self.bind_system_function(name, arguments);
        }
        if name == "pg_options_to_table" && !has_ordinality {
            return self.bind_option_table(arguments);
        }
        let arity = if name == "unnest" { 1 } else { arguments.len().max(1) };
        let arrays =
            arguments.chunks(arity).map(|arguments| self.bind_set_function(name, arguments));
        let arrays =
            arrays.collect::<Result<Option<Vec<Expr>>>>()?.filter(|arrays| !arrays.is_empty());
        let Some(arrays) = arrays else { return self.bind_scalar_relation(call) };
        let mut names = vec![name.clone(); arrays.len()];
        if let ([column_name], Some(alias)) = (&mut names[..], alias) {
            *column_name = fold_identifier(&alias.name);
        }
        names.push("ordinality".into());
        let input = Box::new(self.attach_subqueries(Plan::unit(), &arrays)?);
        let input_width = input.get_fields().len();
        let plan = Plan::Unnest {
            input,
            arrays: self.factory.assign_ids(arrays),
            ordinality: has_ordinality.then(|| self.factory.columns.allocate_id()),
        };
        let fields = plan.get_fields().split_off(input_width);
        Ok(Relation::new(plan.select_fields(fields), Some(name), names))
    }
}
