//! Buffered, size-limited message I/O on a client socket.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use cutwise_engine::{SessionMemory, SharedReservation};
use cutwise_formats::ValueFormat;
use cutwise_runtime::run_compute_unless;
use cutwise_sql::OutputColumn;
use cutwise_types::{Batch, Error, RetryCause, SqlState};
use pgwire::error::PgWireError;
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::response::{CommandComplete, ErrorResponse, NoticeResponse};
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend,
};
use pgwire::tokio::server::MaybeTls;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::watch;

use super::message_layout::is_well_formed;

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
const BUFFER_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 8 << 10;
/// Encoding a smaller batch costs less than the switch to another thread.
const MAX_INLINE_BYTES: usize = 32 << 10;
const ENCODED_CHUNK_BYTES: usize = 256 << 10;

/// Why a message could not be handled.
pub enum Failure {
    /// The client is told, and the session continues.
    Statement(Error),
    /// The client is told, and the session ends.
    Session(Error),
    Connection(io::Error),
}

pub type WireResult<T = ()> = Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

impl From<PgWireError> for Failure {
    fn from(error: PgWireError) -> Self {
        Self::Connection(error.into())
    }
}

pub fn create_protocol_error(message: impl Into<String>) -> Failure {
    Error::new(SqlState::PROTOCOL_VIOLATION, message).into()
}

pub struct MessageReader {
    socket: ReadHalf<MaybeTls>,
    buffer: BytesMut,
    pub context: DecodeContext,
    /// The type byte of the last message, also if it was rejected.
    pub last_type: u8,
    /// Is set after the login.
    pub memory: Option<SessionMemory>,
    /// The memory of the message that is arriving, if it is large.
    reservation: Option<SharedReservation>,
    /// That of the last message, until the next one is requested.
    last_reservation: Option<SharedReservation>,
    /// The remainder of a rejected message.
    discarded_byte_count: usize,
}

pub struct MessageWriter {
    socket: WriteHalf<MaybeTls>,
    /// How long a write may make no progress.
    pub send_timeout: watch::Sender<Duration>,
    buffer: BytesMut,
}

/// `buffer` holds the bytes that were read during TLS negotiation.
pub fn split_socket(socket: MaybeTls, buffer: BytesMut) -> (MessageReader, MessageWriter) {
    let (read_half, write_half) = tokio::io::split(socket);
    let mut context = DecodeContext::default();
    context.awaiting_frontend_ssl = false;
    context.authentication_in_progress = true;
    (
        MessageReader {
            socket: read_half,
            buffer,
            context,
            last_type: 0,
            memory: None,
            reservation: None,
            last_reservation: None,
            discarded_byte_count: 0,
        },
        MessageWriter {
            socket: write_half,
            send_timeout: watch::Sender::new(Duration::MAX),
            buffer: BytesMut::new(),
        },
    )
}

impl MessageReader {
    /// May be dropped at any point without losing the start of the next message.
    pub async fn read_message(&mut self) -> WireResult<Frontend> {
        self.last_reservation = None;
        self.discard_bytes().await?;
        loop {
            if !self.context.authentication_in_progress {
                self.check_next_message().await?;
            }
            let message = Frontend::decode(&mut self.buffer, &self.context).map_err(|error| {
                match self.context.authentication_in_progress {
                    true => error.into(),
                    false => Failure::Session(Error::new(
                        SqlState::PROTOCOL_VIOLATION,
                        error.to_string(),
                    )),
                }
            });
            if let Some(message) = message? {
                self.last_reservation = self.reservation.take();
                return Ok(message);
            }
            self.fill_buffer().await?;
        }
    }

    /// Whether a `Sync` has already arrived, and follows only `Flush` and `Close` messages, which
    /// cannot fail.
    pub fn is_sync_next(&self) -> bool {
        let mut remainder = &self.buffer[..];
        while let Some((&[message_type @ (b'H' | b'C'), length @ ..], rest)) =
            remainder.split_first_chunk::<5>()
            && let Some(body_length) = (u32::from_be_bytes(length) as usize).checked_sub(4)
            && let Some((body, rest)) = rest.split_at_checked(body_length)
            && body_length < BUFFER_BYTES / 2
            && is_well_formed(message_type, body)
        {
            remainder = rest;
        }
        remainder.first() == Some(&b'S')
    }

    /// Returns when the next message has begun to arrive.
    pub async fn wait_for_message(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() { self.fill_buffer().await } else { Ok(()) }
    }

    /// Returns when the client has closed the connection. Keeps what it reads.
    pub async fn wait_for_disconnect(&mut self) {
        while self.buffer.len() < BUFFER_BYTES {
            if self.fill_buffer().await.is_err() {
                return;
            }
        }
        std::future::pending().await
    }

    /// Discards a message that is too large, that the memory limit has no room for, or that `pgwire` would decode lossily.
    async fn check_next_message(&mut self) -> WireResult {
        let Some((&[message_type, length @ ..], body)) = self.buffer.split_first_chunk::<5>()
        else {
            return Ok(());
        };
        self.last_type = message_type;
        let length = u32::from_be_bytes(length) as usize;
        let has_invalid_text = |body: &[u8]| {
            body.splitn(3, |&byte| byte == 0).take(2).any(|text| std::str::from_utf8(text).is_err())
        };
        let body = length.checked_sub(4).and_then(|body_length| body.get(..body_length));
        let error = if length > MAX_MESSAGE_BYTES {
            let message = format!(
                "a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
            );
            Error::new(SqlState::LIMIT_EXCEEDED, message)
        } else if body.is_some_and(|body| !is_well_formed(message_type, body)) {
            let message =
                format!("invalid format of a message of type '{}'", message_type.escape_ascii());
            Error::new(SqlState::PROTOCOL_VIOLATION, message)
        } else if matches!(message_type, b'Q' | b'P') && body.is_some_and(has_invalid_text) {
            Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, "the statement is not UTF-8 text")
        } else if let Err(error) = self.reserve_message(1 + length) {
            error
        } else {
            return Ok(());
        };
        (self.discarded_byte_count, self.reservation) = (1 + length, None);
        self.discard_bytes().await?;
        Err(error.into())
    }

    fn reserve_message(&mut self, byte_count: usize) -> Result<(), Error> {
        if let Some(memory) = &self.memory
            && byte_count > BUFFER_BYTES
            && self.reservation.is_none()
        {
            self.reservation = Some(memory.reserve(byte_count)?);
            self.buffer.reserve(byte_count.saturating_sub(self.buffer.len()) + MIN_READ_BYTES);
        }
        Ok(())
    }

    async fn discard_bytes(&mut self) -> io::Result<()> {
        while self.discarded_byte_count > self.buffer.len() {
            self.discarded_byte_count -= self.buffer.len();
            self.buffer.clear();
            self.fill_buffer().await?;
        }
        self.buffer.advance(std::mem::take(&mut self.discarded_byte_count));
        Ok(())
    }

    async fn fill_buffer(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            // Frees the allocation of a large message.
            self.buffer = BytesMut::new();
        }
        self.buffer.reserve(MIN_READ_BYTES);
        match self.socket.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

impl MessageWriter {
    pub fn queue_message(&mut self, message: Backend) -> io::Result<()> {
        Ok(message.encode(&mut self.buffer)?)
    }

    /// Queues a `DataRow` or `CopyData` message without allocating, and sends a full buffer.
    pub async fn write_data(&mut self, message_type: u8, body: &[u8]) -> io::Result<()> {
        append_message(&mut self.buffer, message_type, body)?;
        self.flush_if_full().await
    }

    /// Sends a message for each of the `rows` of `batch`, with the body that `encode_row` writes.
    /// Large batches are encoded on another thread, because a single value can take seconds.
    /// `check_interruption` runs between chunks of whole messages.
    pub async fn write_rows(
        &mut self,
        message_type: u8,
        batch: &Batch,
        mut rows: Range<usize>,
        encode_row: impl Fn(&Batch, usize, &mut Vec<u8>) + Send + Sync + 'static,
        mut check_interruption: impl FnMut() -> Result<(), Error>,
    ) -> WireResult {
        let is_short =
            batch.row_count <= MAX_INLINE_BYTES && batch.estimate_bytes() <= MAX_INLINE_BYTES;
        let encode_row = Arc::new(encode_row);
        while !rows.is_empty() {
            let (batch, encode_row) = (batch.clone(), encode_row.clone());
            let encode_rows = move || -> io::Result<_> {
                let (mut messages, mut body) = (BytesMut::new(), Vec::new());
                while messages.len() < ENCODED_CHUNK_BYTES
                    && let Some(row) = rows.next()
                {
                    body.clear();
                    encode_row(&batch, row, &mut body);
                    append_message(&mut messages, message_type, &body)?;
                }
                Ok((messages, rows))
            };
            let messages;
            (messages, rows) = run_compute_unless(is_short, || Ok(encode_rows()))
                .await
                .map_err(io::Error::other)??;
            self.buffer.unsplit(messages);
            self.flush_if_full().await?;
            if !rows.is_empty() {
                check_interruption()?;
            }
        }
        Ok(())
    }

    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush().await?;
            // The links share this thread.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn get_send_timeout(&self) -> Duration {
        *self.send_timeout.borrow()
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        for chunk in self.buffer.chunks(BUFFER_BYTES) {
            limit_send_time(self.get_send_timeout(), self.socket.write_all(chunk)).await?;
        }
        self.buffer.clear();
        if self.buffer.capacity() > 2 * BUFFER_BYTES {
            self.buffer = BytesMut::new();
        }
        limit_send_time(self.get_send_timeout(), self.socket.flush()).await
    }

    /// Sends TLS's `close_notify`, without which a client reports a truncated connection.
    pub async fn close(&mut self) -> io::Result<()> {
        limit_send_time(self.get_send_timeout(), self.socket.shutdown()).await
    }

    pub fn queue_command_tag(&mut self, tag: String) -> io::Result<()> {
        self.queue_message(Backend::CommandComplete(CommandComplete::new(tag)))
    }

    pub fn queue_warning(&mut self, message: &str) -> io::Result<()> {
        let fields = list_report_fields("WARNING", "01000", message);
        self.queue_message(Backend::NoticeResponse(NoticeResponse::new(fields)))
    }

    pub fn queue_notice(&mut self, message: &str) -> io::Result<()> {
        let fields = list_report_fields("NOTICE", "00000", message);
        self.queue_message(Backend::NoticeResponse(NoticeResponse::new(fields)))
    }

    /// `severity` is `ERROR`, or `FATAL` if the connection will be closed.
    pub async fn send_error(&mut self, severity: &str, error: &Error) -> io::Result<()> {
        let mut fields = list_report_fields(severity, error.state.as_str(), &error.message);
        if error.retry_cause == Some(RetryCause::ChangedResultType) {
            // asyncpg and JDBC prepare the statement again only after an error of this routine.
            fields.push((b'R', "RevalidateCachedQuery".into()));
        }
        self.queue_message(Backend::ErrorResponse(ErrorResponse::new(fields)))?;
        self.flush().await
    }

    pub fn queue_row_description(
        &mut self,
        columns: &[OutputColumn],
        formats: &[ValueFormat],
    ) -> io::Result<()> {
        let describe_column =
            |(index, OutputColumn { name, data_type }): (usize, &OutputColumn)| {
                let (oid, length, modifier) =
                    (data_type.get_oid(), data_type.get_length(), data_type.get_modifier());
                FieldDescription::new(
                    name.clone(),
                    0,
                    0,
                    oid,
                    length,
                    modifier,
                    get_format(formats, index) as i16,
                )
            };
        let fields = columns.iter().enumerate().map(describe_column).collect();
        self.queue_message(Backend::RowDescription(RowDescription::new(fields)))
    }
}

fn append_message(buffer: &mut BytesMut, message_type: u8, body: &[u8]) -> io::Result<()> {
    buffer.put_u8(message_type);
    buffer.put_i32((4 + body.len()).try_into().map_err(io::Error::other)?);
    buffer.put_slice(body);
    Ok(())
}

/// Ends the connection of a client that stops reading, which frees the memory of its results.
async fn limit_send_time(
    timeout: Duration,
    send: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let result = tokio::time::timeout(timeout, send).await;
    result.inspect_err(|_| tracing::warn!(?timeout, "disconnecting a client that reads no data"))?
}

/// No `formats` mean text, and a single one applies to every value.
pub fn get_format(formats: &[ValueFormat], index: usize) -> ValueFormat {
    *formats.get(index).or(formats.first()).unwrap_or(&ValueFormat::Text)
}

fn list_report_fields(severity: &str, state: &str, message: &str) -> Vec<(u8, String)> {
    let fields = [(b'S', severity), (b'V', severity), (b'C', state), (b'M', message)];
    fields.map(|(code, text)| (code, text.replace('\0', "\\0"))).into()
}
