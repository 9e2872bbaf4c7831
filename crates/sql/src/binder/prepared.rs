//! `PREPARE` and `EXECUTE`.

use cutwise_types::{Result, TimeZone};
use itertools::Itertools;
use sqlparser::ast;

use super::data_type::bind_data_type;
use super::{Binder, Parameters, create_syntax_error, describe, reject_features};
use crate::parser::Syntax;
use crate::{Parameter, ParsedStatement, Statement};

impl Binder<'_> {
    pub(super) fn bind_parsed_statement(
        &mut self,
        statement: &ParsedStatement,
    ) -> Result<Statement> {
        if let Some(name) = &statement.literal_zone {
            self.resolver.literal_zone = TimeZone::from_specification(name)?;
        }
        let bound = statement
            .syntax
            .walk_root(|syntax| self.descend(|binder| binder.bind_statement(syntax)))?;
        self.check_new_relation_name(&bound)?;
        Ok(bound)
    }

    pub(super) fn bind_prepare(
        &self,
        name: &str,
        types: &[ast::DataType],
        statement: &ParsedStatement,
    ) -> Result<Statement> {
        let types: Vec<_> = types
            .iter()
            .map(|syntax| bind_data_type(syntax).map(|declared| Some(declared.strip_modifiers())))
            .try_collect()?;
        let description = describe(statement, self.context, &types)?;
        Ok(Statement::Prepare { name: name.into(), statement: statement.clone(), description })
    }

    pub(super) fn bind_execute(
        &mut self,
        name: &str,
        arguments: &[ast::Expr],
    ) -> Result<Statement> {
        let (statement, description) = self.context.get_prepared_statement(name)?;
        // Through the protocol, a client can prepare an `EXECUTE` of the statement itself.
        let is_nested = matches!(**statement.syntax, Syntax::Execute { .. });
        reject_features(&[(is_nested, "EXECUTE of another EXECUTE")])?;
        let types = &description.parameter_types;
        if arguments.len() != types.len() {
            return Err(create_syntax_error(format!(
                "prepared statement \"{name}\" has {} parameters, not {}",
                types.len(),
                arguments.len()
            )));
        }
        let mut values = Vec::new();
        for (argument, data_type) in arguments.iter().zip(types.iter().cloned()) {
            let value = self.bind_constant(argument, &data_type, "EXECUTE")?;
            values.push(Parameter { value, data_type });
        }
        let parameters = match self.is_describing() {
            true => Parameters::Types(types.iter().cloned().map(Some).collect()),
            false => Parameters::Values(&values),
        };
        let mut binder = Binder::new(self.context, parameters);
        binder.barrier = std::mem::take(&mut self.barrier);
        let statement = binder.bind_parsed_statement(statement);
        self.barrier = binder.barrier;
        let statement = statement?;
        description.check_result_types(&statement)?;
        Ok(statement)
    }
}
