//! Decodes the data of `COPY FROM`, which arrives in chunks that need not end at a row.

use std::sync::Arc;

use bytes::Buf;
use cutwise_types::{
    Batch, Column, ColumnSchema, DataType, Error, Result, SqlState, TimeZone, Value,
};

use crate::binary_value::{decode_binary_value, read_with_length};
use crate::record::{CsvDialect, Record, create_record_limit_error, decode_text_value};

const MAX_BINARY_ROW_BYTES: usize = 64 << 20;

/// The signature, no flags and no header extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

#[derive(Clone, Debug)]
pub enum CopyEncoding {
    Text { delimiter: u8, null_text: String },
    Csv { dialect: CsvDialect, null_text: String },
    Binary,
}

pub struct CopyDecoder {
    encoding: CopyEncoding,
    columns: Vec<ColumnSchema>,
    expects_header: bool,
    zone: TimeZone,
    /// That of the first line. Another one is a line break in a value that was not escaped.
    line_ending: Option<&'static [u8]>,
    /// Whether the end-of-data marker was read.
    has_ended: bool,
    line_number: usize,
    incomplete_row: Vec<u8>,
    record: Record,
    column_values: Vec<Vec<Value>>,
}

impl CopyDecoder {
    pub fn new(
        encoding: CopyEncoding,
        has_header: bool,
        columns: Vec<ColumnSchema>,
        zone: TimeZone,
    ) -> Self {
        Self {
            expects_header: has_header || matches!(encoding, CopyEncoding::Binary),
            column_values: vec![Vec::new(); columns.len()],
            encoding,
            columns,
            zone,
            line_ending: None,
            has_ended: false,
            line_number: 1,
            incomplete_row: Vec::new(),
            record: Record::default(),
        }
    }

    /// Returns the rows that `chunk` completes. `is_end` marks the last chunk.
    pub fn decode_chunk(&mut self, chunk: &[u8], is_end: bool) -> Result<Batch> {
        self.decode_checked_chunk(chunk, is_end, &mut |_, _| Ok(()))
    }

    /// As [`Self::decode_chunk`], but calls `check_field` before it decodes each unescaped field.
    pub fn decode_checked_chunk(
        &mut self,
        chunk: &[u8],
        is_end: bool,
        check_field: &mut impl FnMut(&[u8], &DataType) -> Result<()>,
    ) -> Result<Batch> {
        let mut input = std::mem::take(&mut self.incomplete_row);
        input.extend_from_slice(chunk);
        let mut position = 0;
        while !self.has_ended {
            let length =
                self.decode_row(&input[position..], is_end, check_field).map_err(|error| {
                    error.add_context(format_args!("COPY line {}", self.line_number))
                })?;
            let Some(length) = length else {
                input.drain(..position);
                self.incomplete_row = std::mem::take(&mut input);
                break;
            };
            position += length;
        }
        // PostgreSQL 15 silently discards such text, and with it the rest of a CSV file that has a
        // value `\.` on a line by itself.
        if self.has_ended && !input[position..].trim_ascii().is_empty() {
            let message =
                format!("COPY line {}: data follows the end-of-data marker", self.line_number);
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
        }
        Ok(take_batch(&mut self.column_values))
    }

    fn decode_row(
        &mut self,
        input: &[u8],
        is_end: bool,
        check_field: &mut impl FnMut(&[u8], &DataType) -> Result<()>,
    ) -> Result<Option<usize>> {
        let (length, null_text, line_count) = match &self.encoding {
            CopyEncoding::Binary => return self.decode_binary_row(input, is_end, check_field),
            CopyEncoding::Text { delimiter, null_text } => {
                (self.record.split_text(input, *delimiter, null_text.as_bytes(), is_end)?, None, 1)
            }
            CopyEncoding::Csv { dialect, null_text } => {
                let length = self.record.split_csv(input, *dialect, is_end)?;
                (length, Some(null_text.as_bytes()), self.record.count_lines())
            }
        };
        let Some(length) = length else { return Ok(None) };
        let line_ending = self.record.line_ending;
        if !line_ending.is_empty() && line_ending != *self.line_ending.get_or_insert(line_ending) {
            let message = format!(
                "the line ends with {}, unlike the first; escape or quote a line break in a value",
                line_ending.escape_ascii()
            );
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
        }
        self.has_ended = input[..length - line_ending.len()] == *b"\\."
            && !(line_ending.is_empty() && matches!(self.encoding, CopyEncoding::Csv { .. }));
        if !self.has_ended && !std::mem::take(&mut self.expects_header) {
            check_field_count(self.record.get_field_count(), self.columns.len())?;
            for (index, field) in self.record.iter_fields().enumerate() {
                let column = &self.columns[index];
                check_field(field.bytes, &column.data_type)?;
                let value = if !field.is_literal && null_text.is_none_or(|text| text == field.bytes)
                {
                    Ok(Value::Null)
                } else {
                    decode_text_value(field.bytes, &column.data_type, &self.zone)
                };
                self.column_values[index].push(check_value(value, column)?);
            }
        }
        self.line_number += line_count;
        Ok(Some(length))
    }

    fn decode_binary_row(
        &mut self,
        input: &[u8],
        is_end: bool,
        check_field: &mut impl FnMut(&[u8], &DataType) -> Result<()>,
    ) -> Result<Option<usize>> {
        let length = if self.expects_header {
            self.decode_binary_header(input)?
        } else {
            self.decode_tuple(input, check_field)?
        };
        match length {
            _ if length.unwrap_or(input.len()) > MAX_BINARY_ROW_BYTES => {
                Err(create_record_limit_error(MAX_BINARY_ROW_BYTES))
            }
            None if is_end && self.expects_header => Err(create_header_error()),
            None if is_end && !input.is_empty() => {
                Err(Error::new(SqlState::BAD_COPY_FORMAT, "the binary data ends inside a row"))
            }
            _ => Ok(length),
        }
    }

    fn decode_binary_header(&mut self, input: &[u8]) -> Result<Option<usize>> {
        // The signature and the critical flags. The other flags and the extension are skipped.
        const REQUIRED_BYTES: usize = 13;
        let Some(header) = input.get(..BINARY_HEADER.len()) else { return Ok(None) };
        if header[..REQUIRED_BYTES] != BINARY_HEADER[..REQUIRED_BYTES] {
            return Err(create_header_error());
        }
        let length = header.len() + (&header[header.len() - 4..]).get_u32() as usize;
        self.expects_header = length > input.len();
        Ok((!self.expects_header).then_some(length))
    }

    fn decode_tuple(
        &mut self,
        input: &[u8],
        check_field: &mut impl FnMut(&[u8], &DataType) -> Result<()>,
    ) -> Result<Option<usize>> {
        let mut remainder = input;
        let Ok(field_count) = remainder.try_get_u16() else { return Ok(None) };
        self.has_ended = field_count == u16::MAX;
        if !self.has_ended {
            check_field_count(field_count.into(), self.columns.len())?;
            let fields: Option<Vec<_>> =
                (0..field_count).map(|_| read_with_length(&mut remainder)).collect();
            let Some(fields) = fields else { return Ok(None) };
            for (index, bytes) in fields.into_iter().enumerate() {
                let column = &self.columns[index];
                check_field(bytes.unwrap_or_default(), &column.data_type)?;
                let value = bytes
                    .map_or(Ok(Value::Null), |bytes| decode_binary_value(bytes, &column.data_type));
                self.column_values[index].push(check_value(value, column)?);
            }
            self.line_number += 1;
        }
        Ok(Some(input.len() - remainder.len()))
    }
}

fn create_header_error() -> Error {
    Error::new(SqlState::BAD_COPY_FORMAT, "the binary header is invalid")
}

pub fn check_field_count(field_count: usize, expected_count: usize) -> Result<()> {
    if field_count == expected_count {
        return Ok(());
    }
    let message = format!("expected {expected_count} fields, found {field_count}");
    Err(Error::new(SqlState::BAD_COPY_FORMAT, message))
}

/// Enforces `NOT NULL`, and names `column` in an error.
pub fn check_value(value: Result<Value>, column: &ColumnSchema) -> Result<Value> {
    let error = match value {
        Ok(Value::Null) if !column.is_nullable => {
            Error::new(SqlState::NOT_NULL_VIOLATION, "null value violates not-null constraint")
        }
        Ok(value) => return Ok(value),
        Err(error) => error,
    };
    Err(error.add_context(format_args!("column \"{}\"", column.name)))
}

/// Moves the accumulated values into a batch.
pub fn take_batch(column_values: &mut [Vec<Value>]) -> Batch {
    let row_count = column_values.first().map_or(0, Vec::len);
    let build_column = |values| Arc::new(Column::from_values(std::mem::take::<Vec<_>>(values)));
    Batch::new(column_values.iter_mut().map(build_column).collect(), row_count)
}
