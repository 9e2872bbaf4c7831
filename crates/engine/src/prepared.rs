//! A session's prepared statements. `PREPARE` and the client protocol share their names.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_sql::Description;
use cutwise_types::{DataType, Error, Result, SqlState, TimeZone};

use crate::{Command, Session, StatementResult};

const MAX_STATEMENT_COUNT: usize = 4096;

pub struct PreparedStatement {
    /// `None` for an empty query. It fails before it runs if its result types have changed.
    pub command: Option<Command>,
    pub description: Arc<Description>,
}

/// By name; the protocol's unnamed statement has the empty name. Cloning is cheap.
#[derive(Clone, Default)]
pub struct PreparedStatements(Arc<BTreeMap<String, Arc<PreparedStatement>>>);

impl PreparedStatements {
    pub fn get_statement(&self, name: &str) -> Result<&Arc<PreparedStatement>> {
        self.0.get(name).ok_or_else(|| {
            let message = format!("prepared statement \"{name}\" does not exist");
            Error::new(SqlState::UNDEFINED_PREPARED_STATEMENT, message)
        })
    }

    pub fn remove_statement(&mut self, name: &str) {
        Arc::make_mut(&mut self.0).remove(name);
    }

    pub(crate) fn add_statement(
        &mut self,
        name: String,
        command: Option<Command>,
        description: Description,
        zone: &TimeZone,
    ) -> Result<()> {
        if self.0.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.0.len() >= MAX_STATEMENT_COUNT {
            let message =
                format!("a connection may have at most {MAX_STATEMENT_COUNT} prepared statements");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let description = Arc::new(description);
        let command = command.map(|command| command.into_prepared(description.clone(), zone));
        Arc::make_mut(&mut self.0)
            .insert(name, Arc::new(PreparedStatement { command, description }));
        Ok(())
    }
}

impl Session {
    /// Prepares the only statement of `text`. A parameter without a declared type gets that of its
    /// context.
    pub async fn prepare_statement(
        &mut self,
        name: String,
        text: String,
        declared_types: Vec<Option<DataType>>,
    ) -> Result<()> {
        if name.is_empty() {
            self.prepared_statements.remove_statement("");
        }
        let mut commands = self.parse_commands(text).await?;
        if commands.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        let command = commands.pop();
        let description = match &command {
            Some(command) => {
                self.record_statement_start(command.get_summary());
                self.run_binder(command, None, move |statement, context| {
                    cutwise_sql::describe(statement, context, &declared_types)
                })
                .await
                .inspect_err(|error| self.record_failure(error))?
            }
            None => Description { parameter_types: Vec::new(), columns: None },
        };
        let zone = self.get_time_zone();
        self.prepared_statements.add_statement(name, command, description, &zone)
    }

    /// Removes the statement `name`, or all statements if it is `None`.
    pub(crate) fn deallocate_statements(&mut self, name: Option<&str>) -> Result<StatementResult> {
        let statements = &mut self.prepared_statements;
        let Some(name) = name else {
            Arc::make_mut(&mut statements.0).retain(|name, _| name.is_empty());
            return Ok(StatementResult::from_tag("DEALLOCATE ALL"));
        };
        statements.get_statement(name)?;
        statements.remove_statement(name);
        Ok(StatementResult::from_tag("DEALLOCATE"))
    }
}
