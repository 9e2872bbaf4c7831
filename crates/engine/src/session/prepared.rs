//! A session's prepared statements. `PREPARE` and the client protocol share their names.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_sql::Description;
use cutwise_types::{DataType, Error, Result, SqlState};

use crate::activity::SharedReservation;
use crate::session::run_until_interrupted;
use crate::{Command, Session, StatementResult};

const MAX_STATEMENT_COUNT: usize = 4096;

pub struct PreparedStatement {
    /// `None` for an empty query. It fails before it runs if its result types have changed.
    pub command: Option<Command>,
    pub description: Arc<Description>,
    _reservation: Option<SharedReservation>,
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
}

impl Session {
    pub(crate) fn add_prepared_statement(
        &mut self,
        name: String,
        command: Option<Command>,
        description: Description,
    ) -> Result<()> {
        if self.prepared_statements.0.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.prepared_statements.0.len() >= MAX_STATEMENT_COUNT {
            let message =
                format!("a connection may have at most {MAX_STATEMENT_COUNT} prepared statements");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let columns = description.columns.iter().flatten();
        let byte_count = name.len()
            + size_of_val(&description.parameter_types[..])
            + columns.map(|column| size_of_val(column) + column.name.capacity()).sum::<usize>()
            + command.as_ref().map_or(0, Command::get_unreserved_bytes);
        let _reservation =
            (!name.is_empty()).then(|| self.get_memory().reserve(byte_count)).transpose()?;
        let (description, zone) = (Arc::new(description), self.get_time_zone());
        let command = command.map(|command| command.into_prepared(description.clone(), &zone));
        Arc::make_mut(&mut self.prepared_statements.0)
            .insert(name, Arc::new(PreparedStatement { command, description, _reservation }));
        Ok(())
    }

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
        let commands = self.parse_commands(text).await?;
        if commands.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        match commands.first() {
            Some(command) => {
                self.begin_statement(command.get_summary());
                let (start_time, interruption) =
                    (self.statement.start_time, self.wait_for_interruption());
                let binding = self.run_binder(command, None, move |statement, context| {
                    cutwise_sql::describe(statement, context, &declared_types)
                });
                let description = run_until_interrupted(interruption, binding).await;
                let result = description.and_then(|description| {
                    self.add_prepared_statement(name, Some(command.clone()), description)
                });
                self.record_outcome(result, start_time)
            }
            None => self.add_prepared_statement(name, None, Description::default()),
        }
    }

    /// Returns the statement `name` for a new portal. A `FETCH` that was prepared before its cursor
    /// existed gets that cursor's columns.
    pub fn get_portal_statement(&self, name: &str) -> Result<Arc<PreparedStatement>> {
        let statement = self.prepared_statements.get_statement(name)?;
        let Some(cursor_name) = &statement.description.undeclared_cursor_name else {
            return Ok(statement.clone());
        };
        let columns = self.get_cursor_columns(cursor_name).map(<[_]>::to_vec);
        let description = Arc::new(Description { columns, ..(*statement.description).clone() });
        let zone = self.get_time_zone();
        let command = statement.command.clone();
        let command = command.map(|command| command.into_prepared(description.clone(), &zone));
        Ok(Arc::new(PreparedStatement { command, description, _reservation: None }))
    }

    /// Logs `error` of the parameters of `command`.
    pub fn record_parameter_error(&mut self, command: Option<&Command>, error: Error) -> Error {
        self.begin_statement(command.map(Command::get_summary).unwrap_or_default());
        self.record_outcome::<()>(Err(error.clone()), self.statement.start_time)
            .err()
            .unwrap_or(error)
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
