//! Set-returning functions, and `marginals`.

use cutwise_algebra::{Marginals, Plan};
use cutwise_expression::Expr;
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use sqlparser::ast;

use super::Binder;
use super::literal::build_integer;
use super::scope::Relation;
use super::table::find_column_index;
use crate::Privilege;
use crate::parser::{fold_identifier, parse_object_name};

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
            ("generate_subscripts", _) => {
                let length = self.bind_call("array_length", arguments)?;
                self.resolver.resolve_call("generate_series", vec![build_integer(1), length])?
            }
            _ => return self.bind_catalog_call(name, arguments, true),
        };
        if array.get_type().get_element_type().is_none() {
            let message = format!("function {name}({}) does not exist", array.get_type());
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        Ok(Some(array))
    }

    pub(super) fn bind_table_function(&mut self, call: &TableCall) -> Result<Relation> {
        let TableCall { name, arguments, has_ordinality, alias } = call;
        if name == "marginals" && !has_ordinality {
            return self.bind_marginals(arguments);
        }
        let arity = if name == "unnest" { 1 } else { arguments.len().max(1) };
        let arrays =
            arguments.chunks(arity).map(|arguments| self.bind_set_function(name, arguments));
        let arrays =
            arrays.collect::<Result<Option<Vec<Expr>>>>()?.filter(|arrays| !arrays.is_empty());
        let arrays = arrays.ok_or_else(|| {
            let message =
                format!("table function {name} with {} arguments does not exist", arguments.len());
            Error::new(SqlState::UNDEFINED_FUNCTION, message)
        })?;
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

    fn bind_marginals(&mut self, arguments: &[&ast::Expr]) -> Result<Relation> {
        let types = [DataType::Text, DataType::Text.to_array(), DataType::Text];
        if !(1..=types.len()).contains(&arguments.len()) {
            let message =
                "marginals takes a table name, an array of variables and optional evidence";
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        let mut values = [const { Value::Null }; 3];
        for (index, argument) in arguments.iter().enumerate() {
            let argument = match argument {
                ast::Expr::Cast {
                    expr,
                    data_type: ast::DataType::JSON | ast::DataType::JSONB,
                    ..
                } => expr,
                _ => *argument,
            };
            values[index] =
                self.bind_constant(argument, &types[index], "the arguments of marginals")?;
        }
        let fields = [DataType::Text, DataType::Integer, DataType::Double]
            .map(|data_type| self.factory.columns.allocate_field(data_type))
            .into();
        let plan = match values[0].as_text() {
            None if self.is_describing() => Plan::empty(fields),
            None => return Err(Error::invalid_parameter("the table name of marginals is NULL")),
            Some(table_name) => Plan::Marginals(Box::new(Marginals {
                factors: self.scan_factors(table_name)?,
                variables: values[1].as_array().map(list_variables).transpose()?,
                evidence: parse_evidence(values[2].as_text().unwrap_or("{}"))?,
                fields,
            })),
        };
        Ok(Relation::new(plan, Some("marginals"), ["variable", "state", "probability"]))
    }

    fn scan_factors(&mut self, table_name: &str) -> Result<cutwise_algebra::Scan> {
        let table = self.find_table(&parse_object_name(table_name)?)?;
        self.check_privilege(&table.name, Privilege::Select)?;
        let (mut scan, _) = self.build_scan(&table);
        let all_columns = std::mem::take(&mut scan.columns);
        for (name, expected_type) in Marginals::list_model_columns() {
            let column = all_columns[find_column_index(&table, name)?].clone();
            if !cutwise_expression::is_identity_cast(&column.1.data_type, &expected_type) {
                let message = format!(
                    "column \"{name}\" of factor model \"{}\" has type {}, not {expected_type}",
                    table.name, column.1.data_type
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            scan.columns.push(column);
        }
        Ok(scan)
    }
}

fn list_variables(elements: &[Value]) -> Result<Vec<String>> {
    let names = elements.iter().map(|element| element.as_text().map(String::from));
    names
        .collect::<Option<_>>()
        .ok_or_else(|| Error::invalid_parameter("a query variable of marginals is NULL"))
}

fn parse_evidence(text: &str) -> Result<Vec<(String, i32)>> {
    let states: std::collections::BTreeMap<String, i32> =
        serde_json::from_str(text).map_err(|error| {
            Error::invalid_parameter(format!(
                "evidence must be a JSON object that maps variables to integer states: {error}"
            ))
        })?;
    Ok(states.into_iter().collect())
}
