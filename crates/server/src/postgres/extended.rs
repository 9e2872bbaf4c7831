//! The extended query protocol: prepared statements and portals.

use bytes::Bytes;
use cutwise_engine::{
    Command, InputFormat, SharedReservation, StatementResult, estimate_decoding_memory,
};
use cutwise_formats::{ValueFormat, decode_binary_value, decode_text_value};
use cutwise_runtime::{Reservation, check_cancellation};
use cutwise_sql::{Description, Parameter};
use cutwise_types::{DataType, Error, Result, SqlState, TimeZone, Value};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;

use super::connection::Connection;
use super::portal::Portal;
use super::wire::{WireResult, create_protocol_error, get_format};

const MAX_PORTAL_COUNT: usize = 64;
const MAX_UNRESERVED_BYTES: usize = 4096;
const UNKNOWN_OID: u32 = 705;

impl Connection {
    pub async fn handle_parse(&mut self, message: Parse) -> WireResult {
        let name = message.name.unwrap_or_default();
        let declared_types: Vec<_> =
            message.type_oids.into_iter().map(resolve_type).collect::<Result<_>>()?;
        self.session.prepare_statement(name, message.query, declared_types).await?;
        Ok(self.writer.queue_message(Backend::ParseComplete(ParseComplete::new()))?)
    }

    pub async fn handle_bind(&mut self, message: Bind) -> WireResult {
        let statement =
            self.session.get_portal_statement(&message.statement_name.unwrap_or_default())?;
        if !statement.command.as_ref().is_some_and(Command::ends_transaction) {
            self.session.check_transaction_status()?;
        }
        let Description { parameter_types, columns, is_pure_query, .. } = &*statement.description;
        if message.parameters.len() != parameter_types.len() {
            return Err(create_protocol_error(format!(
                "bind message supplies {} parameters, but the prepared statement requires {}",
                message.parameters.len(),
                parameter_types.len()
            )));
        }
        let formats = decode_formats(&message.parameter_format_codes, Some(parameter_types.len()))?;
        let decoding =
            self.decode_parameters(message.parameters, formats, parameter_types.clone()).await;
        let (parameters, _reservation) = decoding.map_err(|error| {
            self.session.record_parameter_error(statement.command.as_ref(), error)
        })?;
        let result_formats =
            decode_formats(&message.result_column_format_codes, columns.as_ref().map(Vec::len))?;
        if let Some(name) = &message.portal_name {
            self.check_portal_name(name)?;
        }
        let name = message.portal_name.unwrap_or_default();
        self.pending_query = is_pure_query.then(|| name.clone());
        let savepoint_id = self.session.get_latest_savepoint_id();
        let portal = Portal {
            statement,
            parameters,
            result_formats,
            result: None,
            sent_row_count: 0,
            savepoint_id,
            _reservation,
        };
        self.portals.insert(name, portal);
        Ok(self.writer.queue_message(Backend::BindComplete(BindComplete::new()))?)
    }

    /// Also returns the reservation of the memory of large values.
    async fn decode_parameters(
        &mut self,
        values: Vec<Option<Bytes>>,
        formats: Vec<ValueFormat>,
        data_types: Vec<DataType>,
    ) -> Result<(Vec<Parameter>, Option<SharedReservation>)> {
        let estimate_memory = |(index, bytes): (usize, &Option<Bytes>)| {
            let format = match get_format(&formats, index) {
                ValueFormat::Text => InputFormat::Text,
                ValueFormat::Binary => InputFormat::Binary,
            };
            estimate_decoding_memory(
                bytes.as_deref().unwrap_or_default(),
                format,
                &data_types[index],
            )
        };
        let memory_bytes = values.iter().enumerate().map(estimate_memory).sum();
        let zone = self.session.get_time_zone();
        let decode = move |(index, (bytes, data_type))| {
            check_cancellation()?;
            let value = decode_parameter(bytes, get_format(&formats, index), &data_type, &zone)
                .map_err(|error| error.add_context(format_args!("parameter ${}", index + 1)))?;
            Ok(Parameter { value, data_type })
        };
        self.session.start_statement_timer()?;
        let decode_all = move |_: &mut Reservation| {
            values.into_iter().zip(data_types).enumerate().map(decode).collect()
        };
        let parameters: Vec<Parameter> =
            self.session.decode_input(memory_bytes, decode_all).await?;
        let byte_count: usize =
            parameters.iter().map(|parameter| parameter.value.estimate_bytes()).sum();
        let reservation = (byte_count > MAX_UNRESERVED_BYTES)
            .then(|| self.session.get_memory().reserve(byte_count));
        Ok((parameters, reservation.transpose()?))
    }

    pub fn handle_describe(&mut self, message: Describe) -> WireResult {
        let name = message.name.unwrap_or_default();
        let (columns, formats) = if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let description = &self.session.prepared_statements.get_statement(&name)?.description;
            let oids = description.parameter_types.iter().map(DataType::get_oid).collect();
            self.writer
                .queue_message(Backend::ParameterDescription(ParameterDescription::new(oids)))?;
            (description.columns.as_deref(), &[][..])
        } else if let Some(columns) = self.session.get_cursor_columns(&name) {
            (Some(columns), &[][..])
        } else {
            let portal = self.portals.get(&name).ok_or_else(|| create_portal_error(&name))?;
            (portal.statement.description.columns.as_deref(), &portal.result_formats[..])
        };
        Ok(match columns {
            Some(columns) => self.writer.queue_row_description(columns, formats),
            None => self.writer.queue_message(Backend::NoData(NoData::new())),
        }?)
    }

    pub async fn handle_execute(&mut self, message: Execute) -> WireResult {
        let name = message.name.unwrap_or_default();
        if self.portals.get(&name).is_some_and(|portal| portal.result.is_some()) {
            self.session.check_login()?;
            self.session.check_transaction_status()?;
            self.session.start_statement_timer()?;
        }
        let mut portal = self.portals.remove(&name).ok_or_else(|| create_portal_error(&name))?;
        let max_row_count = usize::try_from(message.max_rows).ok().filter(|&count| count > 0);
        self.execute_portal(&mut portal, max_row_count.unwrap_or(usize::MAX)).await?;
        if !portal.statement.command.as_ref().is_some_and(|command| command.ends_transaction()) {
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    async fn execute_portal(&mut self, portal: &mut Portal, max_row_count: usize) -> WireResult {
        let Some(command) = &portal.statement.command else {
            return Ok(self
                .writer
                .queue_message(Backend::EmptyQueryResponse(EmptyQueryResponse::new()))?);
        };
        let mut result = match portal.result.take() {
            Some(Ok(StatementResult { rows: None, .. })) => {
                let message = "the portal has already run; bind the statement again";
                return Err(Error::new(SqlState::INVALID_OBJECT_STATE, message).into());
            }
            Some(result) => result?,
            None => {
                self.run_command(command, &portal.parameters, self.reader.is_sync_next()).await?
            }
        };
        self.send_portal_rows(portal, &mut result, max_row_count).await?;
        portal.result = Some(Ok(result));
        Ok(())
    }

    async fn send_portal_rows(
        &mut self,
        portal: &mut Portal,
        result: &mut StatementResult,
        max_row_count: usize,
    ) -> WireResult {
        let StatementResult { tag, rows } = result;
        if let Some(rows) = rows {
            let start = portal.sent_row_count;
            let row_count = max_row_count.min(rows.count_rows() - start);
            self.send_rows(rows, start..start + row_count, &portal.result_formats).await?;
            portal.sent_row_count += row_count;
            if row_count == max_row_count {
                return Ok(self
                    .writer
                    .queue_message(Backend::PortalSuspended(PortalSuspended::new()))?);
            }
            // As in PostgreSQL, the tag counts the rows of this `Execute`.
            if let Some((command_name, _)) = tag.rsplit_once(' ') {
                *tag = format!("{command_name} {row_count}");
            }
            rows.discard_rows();
            portal.sent_row_count = 0;
        }
        Ok(self.writer.queue_command_tag(tag.clone())?)
    }

    pub fn handle_close(&mut self, message: Close) -> WireResult {
        let name = message.name.unwrap_or_default();
        if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.session.prepared_statements.remove_statement(&name);
        } else {
            self.portals.remove(&name);
        }
        Ok(self.writer.queue_message(Backend::CloseComplete(CloseComplete::new()))?)
    }

    fn check_portal_name(&self, name: &str) -> Result<()> {
        if self.portals.contains_key(name) || self.session.get_cursor_columns(name).is_some() {
            return Err(Error::new(
                SqlState::DUPLICATE_PORTAL,
                format!("portal \"{name}\" already exists"),
            ));
        }
        if self.portals.len() >= MAX_PORTAL_COUNT {
            let message = format!("a connection may have at most {MAX_PORTAL_COUNT} portals");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        Ok(())
    }
}

fn create_portal_error(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_PORTAL, format!("portal \"{name}\" does not exist"))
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
    zone: &TimeZone,
) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), ValueFormat::Text) => decode_text_value(&bytes, data_type, zone),
        (Some(bytes), ValueFormat::Binary) => decode_binary_value(&bytes, data_type),
    }
}
