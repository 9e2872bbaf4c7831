//! The table functions over factor models.

use cutwise_algebra::{Marginals, Plan, Scan};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use sqlparser::ast;

use super::Binder;
use super::scope::Relation;
use crate::normalize::normalize_plan;
use crate::parser::parse_object_name;

impl Binder<'_> {
    pub(super) fn bind_marginals(&mut self, arguments: &[&ast::Expr]) -> Result<Relation> {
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

    fn scan_factors(&mut self, model_name: &str) -> Result<Scan> {
        let ctes = std::mem::take(&mut self.ctes);
        let relation = self.bind_named_relation(&parse_object_name(model_name)?);
        self.ctes = ctes;
        let Relation { plan, scope } = relation?;
        let mut exprs = Vec::new();
        for (name, expected_type) in Marginals::list_model_columns() {
            let Some(column) = scope.columns.iter().find(|column| *column.name == *name) else {
                let message =
                    format!("column \"{name}\" of relation \"{model_name}\" does not exist");
                return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
            };
            let data_type = column.expr.get_type();
            if !cutwise_expression::is_identity_cast(data_type, &expected_type) {
                let message = format!(
                    "column \"{name}\" of factor model \"{model_name}\" has type {data_type}, not {expected_type}"
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            exprs.push(column.expr.clone());
        }
        let plan = plan.project(self.factory.assign_ids(exprs));
        let plan = normalize_plan(plan, &mut self.factory, &self.not_null, self.context)?;
        match_stored_model(&plan)
            .ok_or_else(|| Error::unsupported("a model view that does more than select fragments"))
    }
}

/// Returns the scan that outputs the rows of `plan`, if they are whole stored fragments.
fn match_stored_model(plan: &Plan) -> Option<Scan> {
    let Plan::Project { input, columns } = plan else { return None };
    let Plan::Scan(scan) = &**input else { return None };
    let columns = columns.iter().map(|(_, expr)| {
        scan.columns.iter().find(|(_, field)| expr.as_column() == Some(field.id)).cloned()
    });
    Some(Scan { columns: columns.collect::<Option<_>>()?, ..scan.clone() })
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
