//! The extended query protocol: prepared statements and portals.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_engine::{Command, StatementResult};
use cutwise_formats::{ValueFormat, decode_binary_value, decode_text_value};
use cutwise_sql::{Description, OutputColumn, Parameter};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::Connection;
use super::wire::{WireResult, create_protocol_error, get_format};

const MAX_STATEMENT_COUNT: usize = 4096;
const MAX_PORTAL_COUNT: usize = 64;
const UNKNOWN_OID: u32 = 705;

pub struct PreparedStatement {
    /// `None` for an empty query.
    command: Option<Command>,
    description: Description,
}

pub struct Portal {
    statement: Arc<PreparedStatement>,
    parameters: Vec<Parameter>,
    result_formats: Vec<ValueFormat>,
    /// Set by the first `Execute`, so that the statement runs once.
    result: Option<StatementResult>,
    sent_row_count: usize,
}

impl Connection {
    pub async fn handle_parse(&mut self, message: Parse) -> WireResult {
        let name = message.name.unwrap_or_default();
        if name.is_empty() {
            self.statements.remove("");
        } else if self.statements.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message).into());
        } else {
            check_count("prepared statements", self.statements.len(), MAX_STATEMENT_COUNT)?;
        }
        let declared_types: Vec<_> =
            message.type_oids.into_iter().map(resolve_type).collect::<Result<_>>()?;
        let mut commands = self.session.parse_commands(message.query).await?;
        if commands.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message).into());
        }
        let command = commands.pop();
        let description = match &command {
            Some(command) => self.session.describe_command(command, declared_types).await?,
            None => Description { parameter_types: Vec::new(), columns: None },
        };
        self.statements.insert(name, Arc::new(PreparedStatement { command, description }));
        Ok(self.writer.queue_message(Backend::ParseComplete(ParseComplete::new()))?)
    }

    pub fn handle_bind(&mut self, message: Bind) -> WireResult {
        let statement = self.get_statement(&message.statement_name.unwrap_or_default())?;
        let Description { parameter_types, columns } = &statement.description;
        if message.parameters.len() != parameter_types.len() {
            return Err(create_protocol_error(format!(
                "bind message supplies {} parameters, but the prepared statement requires {}",
                message.parameters.len(),
                parameter_types.len()
            )));
        }
        let formats = decode_formats(&message.parameter_format_codes, Some(parameter_types.len()))?;
        let mut parameters = Vec::new();
        for (index, (bytes, data_type)) in
            message.parameters.into_iter().zip(parameter_types).enumerate()
        {
            let value = decode_parameter(bytes, get_format(&formats, index), data_type)
                .map_err(|error| error.add_context(format_args!("parameter ${}", index + 1)))?;
            parameters.push(Parameter { value, data_type: data_type.clone() });
        }
        let result_formats =
            decode_formats(&message.result_column_format_codes, columns.as_ref().map(Vec::len))?;
        if message.portal_name.is_some() {
            check_count("portals", self.portals.len(), MAX_PORTAL_COUNT)?;
        }
        let portal =
            Portal { statement, parameters, result_formats, result: None, sent_row_count: 0 };
        self.portals.insert(message.portal_name.unwrap_or_default(), portal);
        Ok(self.writer.queue_message(Backend::BindComplete(BindComplete::new()))?)
    }

    pub fn handle_describe(&mut self, message: Describe) -> WireResult {
        let name = message.name.unwrap_or_default();
        let (statement, formats) = if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let statement = self.get_statement(&name)?;
            let oids =
                statement.description.parameter_types.iter().map(DataType::get_oid).collect();
            self.writer
                .queue_message(Backend::ParameterDescription(ParameterDescription::new(oids)))?;
            (statement, &[][..])
        } else {
            let portal = self.portals.get(&name).ok_or_else(|| create_portal_error(&name))?;
            (portal.statement.clone(), &portal.result_formats[..])
        };
        Ok(match &statement.description.columns {
            Some(columns) => self.writer.queue_row_description(columns, formats),
            None => self.writer.queue_message(Backend::NoData(NoData::new())),
        }?)
    }

    pub async fn handle_execute(&mut self, message: Execute) -> WireResult {
        let name = message.name.unwrap_or_default();
        let mut portal = self.portals.remove(&name).ok_or_else(|| create_portal_error(&name))?;
        let max_row_count = usize::try_from(message.max_rows).ok().filter(|&count| count > 0);
        self.execute_portal(&mut portal, max_row_count.unwrap_or(usize::MAX)).await?;
        self.portals.insert(name, portal);
        Ok(())
    }

    async fn execute_portal(&mut self, portal: &mut Portal, max_row_count: usize) -> WireResult {
        let Some(command) = &portal.statement.command else {
            return Ok(self
                .writer
                .queue_message(Backend::EmptyQueryResponse(EmptyQueryResponse::new()))?);
        };
        let result = match portal.result.take() {
            Some(result) => result,
            None => {
                self.run_command(command, &portal.parameters, self.reader.is_sync_next()).await?
            }
        };
        let result = portal.result.insert(result);
        if let Some(rows) = &result.rows {
            check_result_types(
                &rows.columns,
                portal.statement.description.columns.as_deref().unwrap_or_default(),
            )?;
            let end = rows.batch.row_count.min(portal.sent_row_count.saturating_add(max_row_count));
            self.send_rows(rows, portal.sent_row_count..end, &portal.result_formats).await?;
            portal.sent_row_count = end;
            if end < rows.batch.row_count {
                return Ok(self
                    .writer
                    .queue_message(Backend::PortalSuspended(PortalSuspended::new()))?);
            }
        }
        result.rows = None;
        Ok(self.writer.queue_command_tag(result.tag.clone())?)
    }

    pub fn handle_close(&mut self, message: Close) -> WireResult {
        let name = message.name.unwrap_or_default();
        if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.statements.remove(&name);
        } else {
            self.portals.remove(&name);
        }
        Ok(self.writer.queue_message(Backend::CloseComplete(CloseComplete::new()))?)
    }

    /// Removes the statement `name`, or all statements if it is `None`.
    pub fn deallocate_statements(&mut self, name: Option<String>) -> WireResult {
        match name {
            Some(name) => {
                self.get_statement(&name)?;
                self.statements.remove(&name);
            }
            None => self.statements.clear(),
        }
        Ok(())
    }

    fn get_statement(&self, name: &str) -> Result<Arc<PreparedStatement>> {
        self.statements.get(name).cloned().ok_or_else(|| {
            Error::new(
                SqlState::UNDEFINED_PREPARED_STATEMENT,
                format!("prepared statement \"{name}\" does not exist"),
            )
        })
    }
}

fn create_portal_error(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_PORTAL, format!("portal \"{name}\" does not exist"))
}

fn check_count(objects: &str, count: usize, max_count: usize) -> Result<()> {
    if count < max_count {
        return Ok(());
    }
    Err(Error::new(
        SqlState::LIMIT_EXCEEDED,
        format!("a connection may have at most {max_count} {objects}"),
    ))
}

/// A table may have been replaced since the statement was described.
fn check_result_types(columns: &[OutputColumn], described_columns: &[OutputColumn]) -> Result<()> {
    let get_oid = |column: &OutputColumn| column.data_type.get_oid();
    if columns.iter().map(get_oid).eq(described_columns.iter().map(get_oid)) {
        return Ok(());
    }
    Err(Error::new(SqlState::UNSUPPORTED, "cached plan must not change result type"))
}

/// Returns `None` for a type that the server must infer.
fn resolve_type(oid: u32) -> Result<Option<DataType>> {
    match DataType::from_oid(oid) {
        None if oid != 0 && oid != UNKNOWN_OID => {
            Err(Error::unsupported(format_args!("the parameter type with OID {oid}")))
        }
        data_type => Ok(data_type),
    }
}

fn decode_formats(codes: &[i16], value_count: Option<usize>) -> WireResult<Vec<ValueFormat>> {
    if let Some(value_count) = value_count.filter(|&count| codes.len() > 1 && codes.len() != count)
    {
        return Err(create_protocol_error(format!(
            "bind message has {} formats for {value_count} values",
            codes.len()
        )));
    }
    let decode_format = |&code| match code {
        0 => Ok(ValueFormat::Text),
        1 => Ok(ValueFormat::Binary),
        _ => Err(create_protocol_error(format!("invalid format code {code}"))),
    };
    codes.iter().map(decode_format).collect()
}

fn decode_parameter(
    bytes: Option<Bytes>,
    format: ValueFormat,
    data_type: &DataType,
) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), ValueFormat::Text) => decode_text_value(&bytes, data_type),
        (Some(bytes), ValueFormat::Binary) => decode_binary_value(&bytes, data_type),
    }
}
