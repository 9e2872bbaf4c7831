//! The message loop of an authenticated client, and the simple query protocol.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use cutwise_engine::{
    CancelHandle, Command, Outcome, ResultSet, Session, StatementResult, TransactionStatus,
};
use cutwise_formats::{ValueFormat, encode_tuple};
use cutwise_sql::Parameter;
use cutwise_types::{Batch, Error, SqlState};
use futures::FutureExt;
use pgwire::messages::data::MESSAGE_TYPE_BYTE_DATA_ROW;
use pgwire::messages::response::{self, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::ParameterStatus;
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use super::cancel::Registration;
use super::portal::Portal;
use super::wire::{
    Failure, MessageReader, MessageWriter, WireResult, create_protocol_error, get_format,
};

/// How long a terminated session may take to reach the point where it tells its client.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Connection {
    pub reader: MessageReader,
    pub writer: MessageWriter,
    pub session: Session,
    pub portals: HashMap<String, Portal>,
    /// The portal of a query that the previous `Bind` created, until it runs.
    pub pending_query: Option<String>,
    /// After an error in the extended protocol, messages are discarded until `Sync`.
    is_awaiting_sync: bool,
    _guards: (Registration, OwnedSemaphorePermit),
}

impl Connection {
    pub fn new(
        reader: MessageReader,
        writer: MessageWriter,
        session: Session,
        guards: (Registration, OwnedSemaphorePermit),
    ) -> Self {
        Self {
            reader,
            writer,
            session,
            portals: HashMap::new(),
            pending_query: None,
            is_awaiting_sync: false,
            _guards: guards,
        }
    }

    /// Returns when the client leaves, when the session is terminated, or once `drain` is cancelled
    /// and no executed statement awaits its `Sync`.
    pub async fn serve_messages(mut self, drain: &CancellationToken) -> io::Result<()> {
        let termination = self.session.wait_for_termination();
        let error = tokio::select! {
            biased;
            result = self.handle_messages(drain) => result?,
            () = termination.then(|_| tokio::time::sleep(TERMINATION_TIMEOUT)) => None,
        };
        let Self { mut writer, session, portals, .. } = self;
        drop((session, portals));
        let Some(error) = error else { return Ok(()) };
        writer.send_error("FATAL", &error).await?;
        writer.close().await
    }

    /// Returns the error that ends the session, or `None` if the client leaves.
    async fn handle_messages(&mut self, drain: &CancellationToken) -> io::Result<Option<Error>> {
        self.writer.send_timeout.send_replace(self.session.get_send_timeout());
        self.send_ready_status().await?;
        // Both describe the messages since the last `ReadyForQuery`.
        let (mut is_in_request, mut has_executed) = (false, false);
        loop {
            // After `Flush` the client has all replies, so its cancellation has nothing to end.
            let is_cancellable = is_in_request && self.reader.last_type != b'H';
            let message = tokio::select! {
                biased;
                () = drain.cancelled(), if !has_executed => {
                    Err(Error::new(SqlState::ADMIN_SHUTDOWN, "the node is shutting down"))
                }
                message = self.session.wait_while_idle(self.reader.read_message(), is_in_request) => message,
            };
            let message = match message {
                Ok(message) => message,
                Err(error) => return Ok(Some(error)),
            };
            if !is_cancellable {
                self.session.discard_cancellation();
            }
            self.is_awaiting_sync &= !matches!(message, Ok(Frontend::Sync(_)));
            let message_type = self.reader.last_type;
            let ends_request = matches!(message_type, b'Q' | b'S');
            is_in_request |= matches!(message_type, b'P' | b'B' | b'D' | b'E' | b'C');
            has_executed |= message_type == b'E';
            let result = match message {
                Ok(Frontend::Terminate(_)) => return Ok(None),
                Ok(_) | Err(Failure::Statement(_)) if self.is_awaiting_sync => continue,
                // The remainder of a failed `COPY`.
                Err(Failure::Statement(_)) if message_type == b'd' => continue,
                Ok(message) => self.handle_message(message).await,
                Err(failure) => Err(failure),
            };
            match result {
                Ok(()) => {}
                Err(Failure::Connection(error)) => return Err(error),
                Err(Failure::Session(error)) => return Ok(Some(error)),
                Err(Failure::Statement(error)) => {
                    if let Some(cause) = self.session.wait_for_termination().now_or_never()
                        && (error.state == SqlState::CANCELLED || error == cause)
                    {
                        return Ok(Some(cause));
                    }
                    self.session.fail_transaction();
                    self.is_awaiting_sync = !ends_request;
                    self.writer.send_error("ERROR", &error).await?;
                }
            }
            if ends_request {
                (is_in_request, has_executed) = (false, false);
                self.send_ready_status().await?;
            }
            self.writer.flush_if_full().await?;
            tokio::task::consume_budget().await;
        }
    }

    async fn handle_message(&mut self, message: Frontend) -> WireResult {
        self.run_pending_query(&message).await;
        match message {
            Frontend::Query(query) => self.handle_query(query.query).await,
            Frontend::Parse(parse) => self.handle_parse(parse).await,
            Frontend::Bind(bind) => self.handle_bind(bind).await,
            Frontend::Describe(describe) => self.handle_describe(describe),
            Frontend::Execute(execute) => self.handle_execute(execute).await,
            Frontend::Close(close) => self.handle_close(close),
            Frontend::Flush(_) => Ok(self.writer.flush().await?),
            Frontend::Sync(_) => Ok(self.session.finish_pipeline().await?),
            // The remainder of a failed `COPY`.
            Frontend::CopyData(_) | Frontend::CopyDone(_) | Frontend::CopyFail(_) => Ok(()),
            _ => Err(create_protocol_error(format!(
                "unexpected message type '{}'",
                self.reader.last_type.escape_ascii()
            ))),
        }
    }

    async fn handle_query(&mut self, text: String) -> WireResult {
        self.session.prepared_statements.remove_statement("");
        self.portals.remove("");
        let commands = self.session.parse_commands(text).await?;
        if commands.is_empty() {
            self.session.finish_pipeline().await?;
            self.writer.queue_message(Backend::EmptyQueryResponse(EmptyQueryResponse::new()))?;
        }
        for (index, command) in commands.iter().enumerate() {
            let result = self.run_command(command, &[], index + 1 == commands.len()).await?;
            if let Some(rows) = &result.rows {
                self.writer.queue_row_description(&rows.columns, &[])?;
                self.send_rows(rows, 0..rows.count_rows(), &[]).await?;
            }
            self.writer.queue_command_tag(result.tag)?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Runs `command`, including the data transfer of a `COPY`. `is_last` ends an implicit
    /// transaction.
    pub async fn run_command(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
    ) -> WireResult<StatementResult> {
        let cancel_handle = self.session.get_cancel_handle();
        let execution = self.session.execute_command(command, parameters, is_last);
        let outcome = run_until_disconnect(&mut self.reader, cancel_handle, execution).await;
        self.writer.send_timeout.send_replace(self.session.get_send_timeout());
        if command.ends_transaction() {
            self.close_expired_portals();
        }
        self.queue_notices()?;
        let is_extended = self.reader.last_type == b'E';
        let (transfer, is_last) = match outcome? {
            Outcome::Complete(result) => {
                if result.closes_all_portals() {
                    self.portals.clear();
                }
                return Ok(result);
            }
            Outcome::CopyIn(copy) if is_extended => {
                // A `Sync` during the transfer is ignored. One that follows it commits before
                // `CommandComplete`, after which some clients read no error.
                self.session.expect_further_statements();
                let transfer = async {
                    let row_count = self.receive_copy(&copy).await?;
                    self.session.wait_for_copy_data(self.reader.wait_for_message()).await??;
                    Ok(row_count)
                };
                (transfer.await, self.reader.is_sync_next())
            }
            Outcome::CopyIn(copy) => (self.receive_copy(&copy).await, is_last),
            Outcome::CopyOut(copy) => (self.send_copy(copy).await, is_last),
        };
        let result = match transfer {
            Err(Failure::Statement(error)) => Err(error),
            transfer => Ok(transfer?),
        };
        let row_count = self.session.finish_copy(result, is_last).await?;
        Ok(StatementResult::from_tag(format!("COPY {row_count}")))
    }

    pub async fn send_rows(
        &mut self,
        rows: &ResultSet,
        mut range: Range<usize>,
        formats: &[ValueFormat],
    ) -> WireResult {
        let columns = rows.columns.iter().enumerate();
        let fields: Vec<_> = columns
            .map(|(index, column)| (column.data_type.clone(), get_format(formats, index)))
            .collect();
        let zone = rows.time_zone.clone();
        let encode_row = move |batch: &Batch, row, body: &mut Vec<u8>| {
            encode_tuple(batch, row, &fields, &zone, body)
        };
        let mut check_interruption = || self.session.check_transfer_interruption(rows);
        while !range.is_empty() {
            let (batch, indexes) = rows.read_rows(range.clone()).await?;
            range.start += indexes.len();
            let (message_type, encode_row) = (MESSAGE_TYPE_BYTE_DATA_ROW, encode_row.clone());
            (self.writer)
                .write_rows(message_type, &batch, indexes, encode_row, &mut check_interruption)
                .await?;
            if !range.is_empty() {
                check_interruption()?;
            }
        }
        Ok(())
    }

    fn queue_notices(&mut self) -> io::Result<()> {
        let warnings = self.session.take_warnings();
        warnings.iter().try_for_each(|warning| self.writer.queue_warning(warning))?;
        self.session.take_notices().iter().try_for_each(|notice| self.writer.queue_notice(notice))
    }

    async fn send_ready_status(&mut self) -> io::Result<()> {
        self.queue_notices()?;
        for (name, value) in self.session.take_changed_settings() {
            self.writer
                .queue_message(Backend::ParameterStatus(ParameterStatus::new(name, value)))?;
        }
        let status = match self.session.get_transaction_status() {
            TransactionStatus::Idle => response::TransactionStatus::Idle,
            TransactionStatus::Active => response::TransactionStatus::Transaction,
            TransactionStatus::Failed => response::TransactionStatus::Error,
        };
        self.close_expired_portals();
        self.writer.queue_message(Backend::ReadyForQuery(ReadyForQuery::new(status)))?;
        self.writer.flush().await
    }
}

/// Awaits `execution`, and cancels its statement if the client disconnects.
pub async fn run_until_disconnect<T>(
    reader: &mut MessageReader,
    cancel_handle: CancelHandle,
    execution: impl Future<Output = T>,
) -> T {
    let mut execution = pin!(execution);
    tokio::select! {
        biased;
        outcome = &mut execution => outcome,
        () = reader.wait_for_disconnect() => {
            cancel_handle.cancel_statement();
            execution.await
        }
    }
}
