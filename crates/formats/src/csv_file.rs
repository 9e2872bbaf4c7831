//! Reads the rows of a CSV file in bounded memory.

use std::collections::BTreeSet;
use std::fs::File;

use cutwise_types::{Batch, ColumnSchema, Error, Result, SqlState, Value};

use crate::copy_decoder::{check_field_count, check_value, take_batch};
use crate::copy_encoder::encode_csv_field;
use crate::csv_header::{CsvLayout, FieldUse, detect_layout};
use crate::csv_input::Input;
use crate::file::{BATCH_ROW_COUNT, FormatReader, create_read_error};
use crate::options::FileOptions;
use crate::record::{CsvDialect, Field, Record};
use crate::text_value::TextParser;

const TOTAL_LABELS: [&str; 4] = ["total", "total:", "totals", "grand total"];

pub struct CsvReader {
    input: Input,
    file_bytes: u64,
    layout: CsvLayout,
    options: FileOptions,
    /// In the file's order.
    columns: Vec<ColumnSchema>,
    record: Record,
    parser: TextParser,
    line_number: usize,
    /// The line of the latest row, if it looks like a spreadsheet's total.
    total_line_number: Option<usize>,
    /// The fields in which a row had the label of a total.
    total_field_indexes: BTreeSet<usize>,
    /// Covers the header's named fields, and its unnamed ones that an earlier row had.
    required_field_count: usize,
    skipped_row_count: usize,
}

impl CsvReader {
    pub fn open(file: File, columns: &[ColumnSchema], options: FileOptions) -> Result<Self> {
        let file_bytes = file.metadata().map_err(create_read_error)?.len();
        let mut input = Input::open(file)?;
        let layout = detect_layout(&input.buffer, columns, options)?;
        input.position = layout.data_offset;
        let mut parser = TextParser::new(options);
        parser.decimal_comma_hint = match layout.dialect.delimiter {
            b',' => None,
            b';' => Some("semicolons"),
            _ => Some("a delimiter other than the comma"),
        };
        let last_named_index =
            layout.field_uses.iter().rposition(|&field_use| field_use != FieldUse::Unnamed);
        Ok(Self {
            columns: layout.column_indexes.iter().map(|&index| columns[index].clone()).collect(),
            line_number: layout.data_line_number,
            record: Record::default(),
            total_line_number: None,
            total_field_indexes: BTreeSet::new(),
            required_field_count: last_named_index.map_or(0, |index| index + 1),
            skipped_row_count: 0,
            input,
            file_bytes,
            layout,
            options,
            parser,
        })
    }

    /// Appends the next record's values, unless it is blank. Returns false at the end of the file.
    fn read_record(&mut self, column_values: &mut [Vec<Value>]) -> Result<bool> {
        let input = &mut self.input;
        input.position += loop {
            let remainder = &input.buffer[input.position..];
            match self.record.split_csv(remainder, self.layout.dialect, input.is_end)? {
                Some(length) => break length,
                None if input.is_end => return Ok(false),
                None => input.refill_buffer()?,
            }
        };
        let is_empty = self.record.iter_fields().all(|field| field.is_blank() && !field.is_literal);
        let is_complete = self.record.get_field_count() == self.layout.field_uses.len();
        if is_empty && !(is_complete && self.options.keeps_empty_rows == Some(true)) {
            let may_be_data = is_complete && self.columns.iter().all(|column| column.is_nullable);
            if may_be_data && self.options.keeps_empty_rows.is_none() && self.is_exported_null_row()
            {
                let message = "every field is empty: pass --keep-empty-rows to load such a row as \
                    NULLs, or --skip-empty-rows";
                return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
            }
            self.skipped_row_count += usize::from(may_be_data);
        } else {
            self.parse_record(column_values)?;
            let is_total =
                self.detect_total_label() && self.line_number > self.layout.data_line_number;
            self.total_line_number = is_total.then_some(self.line_number);
        }
        self.line_number += self.record.count_lines();
        Ok(true)
    }

    /// Whether the last record is a row of NULLs as an export writes it: without a title above the
    /// header, spaces or a carriage return.
    fn is_exported_null_row(&self) -> bool {
        let read_bytes = &self.input.buffer[..self.input.position];
        self.layout.title_line_count == 0
            && self.record.iter_fields().all(|field| field.bytes.is_empty())
            && read_bytes.ends_with(b"\n")
            && !read_bytes.ends_with(b"\r\n")
    }

    /// A label after other text or a date is a category, such as a phase, if an earlier row had it too. A
    /// writer that does not quote the header quotes a label only to mark it as data.
    fn detect_total_label(&mut self) -> bool {
        let (mut is_total, mut follows_text) = (false, false);
        let mut columns = self.columns.iter();
        for (index, field) in self.record.iter_fields().enumerate() {
            if is_total_label(field.bytes) && (self.layout.is_header_quoted || !field.is_literal) {
                is_total |= self.total_field_indexes.insert(index) || !follows_text;
            }
            let is_date = self.layout.field_uses.get(index) == Some(&FieldUse::Loaded)
                && columns.next().is_some_and(|column| column.data_type.is_datetime());
            follows_text = follows_text
                || is_date && !field.is_blank()
                || field.bytes.iter().any(u8::is_ascii_alphabetic);
        }
        is_total
    }

    fn parse_record(&mut self, column_values: &mut [Vec<Value>]) -> Result<()> {
        if let Some(index) = self.record.continued_field_index {
            let message = format!(
                "field {} continues after its closing quote; close every quoted field, and write a \
                 quote inside one as \"\", not as \\\"",
                index + 1
            );
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
        }
        self.parser.position = self.line_number;
        let mut column_index = 0;
        for (field_index, field) in self.record.iter_fields().enumerate() {
            let field_use = *self.layout.field_uses.get(field_index).unwrap_or(&FieldUse::Unnamed);
            if field_use == FieldUse::Loaded {
                let column = &self.columns[column_index];
                let value = self.get_field_text(&field, column).and_then(|text| match text {
                    Some(text) => self.parser.parse_text(text, &column.name, &column.data_type),
                    None => Ok(Value::Null),
                });
                column_values[column_index].push(check_value(value, column)?);
                column_index += 1;
            } else if !field.is_blank() && field_use != FieldUse::Ignored {
                let message = format!(
                    "field {} (\"{}\") has no column in the header",
                    field_index + 1,
                    field.to_text()?
                );
                return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
            }
        }
        let field_count = self.record.get_field_count().min(self.layout.field_uses.len());
        self.required_field_count = self.required_field_count.max(field_count);
        check_field_count(field_count, self.required_field_count)
    }

    /// Returns `None` for NULL.
    fn get_field_text<'a>(
        &self,
        field: &Field<'a>,
        column: &ColumnSchema,
    ) -> Result<Option<&'a str>> {
        let mut text = field.to_text().map_err(|error| match self.input.is_utf16() {
            true => error.add_context("malformed UTF-16"),
            false => error,
        })?;
        if self.layout.has_padding && !field.is_literal {
            text = text.trim_matches(' ');
        }
        if text.is_empty() && (!field.is_literal || self.is_quoted_empty_null(column)?) {
            return Ok(None);
        }
        Ok(Some(text))
    }

    fn is_quoted_empty_null(&self, column: &ColumnSchema) -> Result<bool> {
        let is_ambiguous = column.data_type.is_text()
            && column.is_nullable
            && self.layout.is_header_quoted
            && self
                .record
                .iter_fields()
                .zip(&self.layout.field_uses)
                .all(|(field, &field_use)| field.is_literal || field_use == FieldUse::Unnamed);
        self.options.is_quoted_empty_null.or((!is_ambiguous).then_some(false)).ok_or_else(|| {
            let message = "every field is quoted, so \"\" is ambiguous: \
                pass --quoted-empty null or --quoted-empty text";
            Error::new(SqlState::BAD_COPY_FORMAT, message)
        })
    }
}

fn is_total_label(text: &[u8]) -> bool {
    TOTAL_LABELS.iter().any(|label| text.trim_ascii().eq_ignore_ascii_case(label.as_bytes()))
}

/// Appends a field of a comma-separated file, which [`CsvReader`] reads as exactly `text`.
pub fn encode_file_field(text: &str, output: &mut Vec<u8>) {
    let needs_quotes = text.trim_ascii() != text || is_total_label(text.as_bytes());
    // A field that equals the NULL marker is always quoted.
    let null_text = if needs_quotes { text } else { "" };
    encode_csv_field(text, CsvDialect::for_file(b','), null_text, output);
}

impl FormatReader for CsvReader {
    fn get_column_indexes(&self) -> &[usize] {
        &self.layout.column_indexes
    }

    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let mut column_values = vec![Vec::new(); self.columns.len()];
        while column_values[0].len() < BATCH_ROW_COUNT {
            match self.read_record(&mut column_values) {
                Ok(true) => {}
                Ok(false) => {
                    self.parser.check_ambiguity("line")?;
                    let Some(line_number) = self.total_line_number else { break };
                    let message = format!(
                        "line {line_number}: the last row looks like a total; remove it, or move it up if it is data"
                    );
                    return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
                }
                Err(error) => {
                    return Err(error.add_context(format_args!("line {}", self.line_number)));
                }
            }
        }
        Ok(Some(take_batch(&mut column_values)).filter(|batch| !batch.is_empty()))
    }

    fn get_skipped_row_count(&self) -> usize {
        self.skipped_row_count
    }

    fn get_title_line_count(&self) -> usize {
        self.layout.title_line_count
    }

    fn get_progress(&self) -> f64 {
        (self.input.discarded_bytes + self.input.position) as f64 / self.file_bytes.max(1) as f64
    }
}
