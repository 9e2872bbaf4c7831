//! The data transfer of `COPY FROM STDIN` and `COPY TO STDOUT`.

use cutwise_engine::{CopyOut, StatementResult};
use cutwise_formats::{CopyDecoder, CopyEncoder, CopyEncoding, CsvDialect};
use cutwise_runtime::run_compute;
use cutwise_sql::{CopyFormat, CopyIn, CopyOptions};
use cutwise_types::{Error, SqlState};
use futures::TryStreamExt;
use pgwire::messages::copy::{
    CopyDone, CopyInResponse, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA,
};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};

use super::connection::Connection;
use super::wire::{WireResult, create_protocol_error};

/// The input that is decoded at once.
const CHUNK_BYTES: usize = 1 << 20;

impl Connection {
    pub async fn receive_copy(
        &mut self,
        copy: &CopyIn,
        is_last: bool,
    ) -> WireResult<StatementResult> {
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
        let mut row_count = 0;
        loop {
            let (chunk, is_end) = self.read_copy_chunk().await?;
            let batch;
            (batch, decoder) =
                run_compute(move || Ok((decoder.decode_chunk(&chunk, is_end)?, decoder))).await?;
            row_count += batch.row_count;
            self.session.copy_rows(copy, batch).await?;
            if is_end {
                break;
            }
        }
        if is_last {
            self.session.commit_implicit_transaction().await?;
        }
        Ok(StatementResult::from_tag(format!("COPY {row_count}")))
    }

    /// Returns the next data, and whether it is the last.
    async fn read_copy_chunk(&mut self) -> WireResult<(Vec<u8>, bool)> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            match self.session.wait_for_copy_data(self.reader.read_message()).await?? {
                Frontend::CopyData(message) => chunk.extend_from_slice(&message.data),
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
        Ok((chunk, false))
    }

    pub async fn send_copy(&mut self, copy: CopyOut) -> WireResult<StatementResult> {
        let CopyOut { columns, ref options, time_zone, mut batches } = copy;
        let response = create_response(CopyOutResponse::new, options, columns.len());
        self.writer.queue_message(Backend::CopyOutResponse(response))?;
        let data_types = columns.iter().map(|column| column.data_type.clone());
        let encoder = CopyEncoder::new(convert_options(options), data_types, time_zone);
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
            for row in 0..batch.row_count {
                encoder.encode_row(&batch, row, &mut data);
                self.write_copy_data(&mut data).await?;
            }
            row_count += batch.row_count;
        }
        encoder.encode_trailer(&mut data);
        self.write_copy_data(&mut data).await?;
        self.writer.queue_message(Backend::CopyDone(CopyDone::new()))?;
        Ok(StatementResult::from_tag(format!("COPY {row_count}")))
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
