//! The data transfer of `COPY FROM STDIN` and `COPY TO STDOUT`.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_engine::{CopyOut, InputFormat, estimate_decoding_memory};
use cutwise_formats::{CopyDecoder, CopyEncoder, CopyEncoding, CsvDialect};
use cutwise_runtime::{Reservation, check_cancellation};
use cutwise_sql::{CopyFormat, CopyIn, CopyOptions};
use cutwise_types::{Batch, Error, Result, SqlState, Value};
use futures::TryStreamExt;
use pgwire::messages::copy::{
    CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA,
};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};

use super::connection::Connection;
use super::wire::{WireResult, create_protocol_error};

/// The input that is decoded at once.
const CHUNK_BYTES: usize = 1 << 20;
const MEMORY_BYTES_PER_FIELD: usize = 48;
const RESERVATION_STEP_BYTES: usize = 256 << 10;

impl Connection {
    /// Returns the number of rows.
    pub async fn receive_copy(&mut self, copy: &CopyIn) -> WireResult<usize> {
        let columns = copy.list_input_columns();
        let response = create_response(CopyInResponse::new, &copy.options, columns.len());
        self.writer.queue_message(Backend::CopyInResponse(response))?;
        self.writer.flush().await?;

        let mut decoder = CopyDecoder::new(
            convert_options(&copy.options),
            copy.options.has_header,
            columns,
            self.session.get_time_zone(),
        );
        let (mut row_count, mut unread_data, mut incomplete_row_bytes) = (0, Bytes::new(), 0);
        loop {
            let (chunk, is_end) = self.read_copy_chunk(&mut unread_data).await?;
            let (options, chunk_bytes) = (copy.options.clone(), chunk.len());
            let decode = move |reservation: &mut Reservation| {
                let splitting_bytes = estimate_splitting_memory(&chunk, &options);
                let batch = decode_chunk(&mut decoder, &chunk, is_end, &options, reservation)?;
                Ok((batch, splitting_bytes, decoder))
            };
            // A short chunk can have large values, so none is decoded on this thread.
            let memory_bytes = incomplete_row_bytes + 2 * chunk_bytes + RESERVATION_STEP_BYTES;
            let (batch, splitting_bytes);
            (batch, splitting_bytes, decoder) =
                self.session.decode_input(memory_bytes, decode).await?;
            // The decoder keeps an incomplete row, and splits it again with each chunk.
            incomplete_row_bytes =
                if batch.is_empty() { incomplete_row_bytes + splitting_bytes } else { 0 };
            row_count += batch.row_count;
            self.session.copy_rows(copy, batch).await?;
            if is_end {
                break;
            }
        }
        Ok(row_count)
    }

    /// Returns the next data, and whether it is the last. `unread_data` is the rest of a message.
    async fn read_copy_chunk(&mut self, unread_data: &mut Bytes) -> WireResult<(Vec<u8>, bool)> {
        let mut chunk = Vec::new();
        loop {
            chunk.extend_from_slice(
                &unread_data.split_to(unread_data.len().min(CHUNK_BYTES - chunk.len())),
            );
            if chunk.len() == CHUNK_BYTES {
                return Ok((chunk, false));
            }
            match self.session.wait_for_copy_data(self.reader.read_message()).await?? {
                Frontend::CopyData(message) => *unread_data = message.data,
                Frontend::CopyDone(_) => return Ok((chunk, true)),
                Frontend::CopyFail(failure) => {
                    let message = format!("COPY from stdin failed: {}", failure.message);
                    return Err(Error::new(SqlState::CANCELLED, message).into());
                }
                // Clients send these before they know that the statement is a `COPY`.
                Frontend::Flush(_) | Frontend::Sync(_) => {}
                _ => {
                    return Err(create_protocol_error("unexpected message during COPY from stdin"));
                }
            }
        }
    }

    /// Returns the number of rows.
    pub async fn send_copy(&mut self, copy: CopyOut) -> WireResult<usize> {
        let CopyOut { columns, ref options, time_zone, mut batches } = copy;
        let response = create_response(CopyOutResponse::new, options, columns.len());
        self.writer.queue_message(Backend::CopyOutResponse(response))?;
        let data_types = columns.iter().map(|column| column.data_type.clone());
        let encoder = Arc::new(CopyEncoder::new(convert_options(options), data_types, time_zone));
        let names =
            options.has_header.then(|| columns.iter().map(|column| column.name.as_str()).collect());
        let mut data = Vec::new();
        encoder.encode_header(names, &mut data);
        // Clients expect one row in each message, and the binary header in that of the first row.
        if options.format != CopyFormat::Binary {
            self.write_copy_data(&mut data).await?;
        }
        let mut row_count = 0;
        while let Some(batch) = batches.try_next().await? {
            let (encoder, header) = (encoder.clone(), std::mem::take(&mut data));
            let encode_row = move |batch: &Batch, row, body: &mut Vec<u8>| {
                if row == 0 {
                    body.extend_from_slice(&header);
                }
                encoder.encode_row(batch, row, body);
            };
            let session = &mut self.session;
            self.writer
                .write_rows(
                    MESSAGE_TYPE_BYTE_COPY_DATA,
                    &batch,
                    0..batch.row_count,
                    encode_row,
                    move || session.check_interruption(),
                )
                .await?;
            row_count += batch.row_count;
        }
        encoder.encode_trailer(&mut data);
        self.write_copy_data(&mut data).await?;
        self.writer.queue_message(Backend::CopyDone(CopyDone::new()))?;
        Ok(row_count)
    }

    /// Sends `data` unless it is empty, and clears it.
    async fn write_copy_data(&mut self, data: &mut Vec<u8>) -> WireResult {
        if !data.is_empty() {
            self.writer.write_data(MESSAGE_TYPE_BYTE_COPY_DATA, data).await?;
            data.clear();
        }
        Ok(())
    }
}

/// Returns the memory of the unescaped `chunk`, and of the bounds of its fields if they are in one row.
fn estimate_splitting_memory(chunk: &[u8], options: &CopyOptions) -> usize {
    let field_count = match options.format {
        CopyFormat::Binary => 0,
        _ => chunk.iter().filter(|&&byte| byte == options.delimiter).count(),
    };
    2 * chunk.len() + MEMORY_BYTES_PER_FIELD * field_count
}

/// Adds the memory of each value to `reservation` before it is decoded.
fn decode_chunk(
    decoder: &mut CopyDecoder,
    chunk: &[u8],
    is_end: bool,
    options: &CopyOptions,
    reservation: &mut Reservation,
) -> Result<Batch> {
    let is_binary = options.format == CopyFormat::Binary;
    let format = if is_binary { InputFormat::Binary } else { InputFormat::Text };
    let mut unreserved_bytes = 0;
    decoder.decode_checked_chunk(chunk, is_end, &mut |bytes, data_type| {
        unreserved_bytes += size_of::<Value>() + estimate_decoding_memory(bytes, format, data_type);
        if unreserved_bytes >= RESERVATION_STEP_BYTES {
            check_cancellation()?;
            reservation.grow(std::mem::take(&mut unreserved_bytes))?;
        }
        Ok(())
    })
}

fn create_response<T>(
    construct: fn(i8, i16, Vec<i16>) -> T,
    options: &CopyOptions,
    column_count: usize,
) -> T {
    let format = i8::from(options.format == CopyFormat::Binary);
    construct(format, column_count as i16, vec![format.into(); column_count])
}

fn convert_options(options: &CopyOptions) -> CopyEncoding {
    let CopyOptions { format, delimiter, quote, escape, null_text, .. } = options.clone();
    match format {
        CopyFormat::Text => CopyEncoding::Text { delimiter, null_text },
        CopyFormat::Csv => CopyEncoding::Csv {
            dialect: CsvDialect { delimiter, quote, escape, has_inner_quotes: true },
            null_text,
        },
        CopyFormat::Binary => CopyEncoding::Binary,
    }
}
