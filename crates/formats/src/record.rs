//! Splits CSV and `COPY` text input into records and fields.
//!
//! The `csv` crate does not report whether a field was quoted, which is what distinguishes the
//! empty string from NULL.

use std::ops::Range;

use cutwise_types::{DataType, Error, Result, SqlState, TimeZone, Value, parse_value_in_zone};

const MAX_RECORD_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug)]
pub struct CsvDialect {
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    /// Whether a quote opens a quoted section anywhere in a field, as in `COPY`. Otherwise it does
    /// so only after leading spaces, and `5" pipe` is plain text.
    pub has_inner_quotes: bool,
}

impl CsvDialect {
    pub fn for_file(delimiter: u8) -> Self {
        Self { delimiter, quote: b'"', escape: b'"', has_inner_quotes: false }
    }
}

pub struct Field<'a> {
    pub bytes: &'a [u8],
    /// Whether the field was quoted (CSV) or differs from the NULL marker (text).
    pub is_literal: bool,
}

impl<'a> Field<'a> {
    pub fn is_blank(&self) -> bool {
        self.bytes.trim_ascii().is_empty()
    }

    pub fn to_text(&self) -> Result<&'a str> {
        match std::str::from_utf8(self.bytes) {
            Ok(text) if !self.bytes.contains(&0) => Ok(text),
            _ => Err(Error::new(
                SqlState::CHARACTER_NOT_IN_REPERTOIRE,
                format!("\"{}\" is not UTF-8 text, or contains NUL", self.bytes.escape_ascii()),
            )),
        }
    }
}

/// Decodes a non-NULL value in PostgreSQL's text format.
pub fn decode_text_value(bytes: &[u8], data_type: &DataType, zone: &TimeZone) -> Result<Value> {
    parse_value_in_zone(Field { bytes, is_literal: true }.to_text()?, data_type, zone)
}

/// A reusable buffer for the unescaped fields of one record.
#[derive(Default)]
pub struct Record {
    bytes: Vec<u8>,
    fields: Vec<(Range<usize>, bool)>,
    /// Empty at the end of the input.
    pub line_ending: &'static [u8],
    /// The index of the first CSV field that continues after its closing quote.
    pub continued_field_index: Option<usize>,
}

impl Record {
    pub fn get_field_count(&self) -> usize {
        self.fields.len()
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = Field<'_>> {
        self.fields.iter().map(|(range, is_literal)| Field {
            bytes: &self.bytes[range.clone()],
            is_literal: *is_literal,
        })
    }

    /// The number of input lines of a CSV record.
    pub fn count_lines(&self) -> usize {
        1 + self.bytes.iter().filter(|&&byte| byte == b'\n').count()
    }

    /// Reads the first record of `input` and returns its length with the line ending. Returns
    /// `None` if `input` is empty, or if the record is incomplete and `is_end` is false.
    pub fn split_csv(
        &mut self,
        input: &[u8],
        dialect: CsvDialect,
        is_end: bool,
    ) -> Result<Option<usize>> {
        self.clear();
        let (mut is_inside_quotes, mut was_quoted) = (false, false);
        let mut position = 0;
        while let Some(&byte) = input.get(position) {
            if is_inside_quotes {
                match input.get(position + 1) {
                    Some(&next)
                        if byte == dialect.escape
                            && (next == dialect.quote || next == dialect.escape) =>
                    {
                        self.bytes.push(next);
                        position += 1;
                    }
                    _ if byte == dialect.quote => is_inside_quotes = false,
                    _ => self.bytes.push(byte),
                }
            } else if byte == dialect.delimiter {
                self.end_field(std::mem::take(&mut was_quoted));
            } else if matches!(byte, b'\n' | b'\r') {
                break;
            } else {
                if was_quoted && !byte.is_ascii_whitespace() {
                    self.continued_field_index.get_or_insert(self.fields.len());
                }
                if byte == dialect.quote && (dialect.has_inner_quotes || self.discard_blank_field())
                {
                    (is_inside_quotes, was_quoted) = (true, true);
                } else {
                    self.bytes.push(byte);
                }
            }
            position += 1;
        }
        if is_inside_quotes && is_end {
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, "unterminated CSV quoted field"));
        }
        self.end_field(was_quoted);
        self.end_record(input, position, is_end)
    }

    /// As [`Self::split_csv`], for the text format of `COPY`.
    pub fn split_text(
        &mut self,
        input: &[u8],
        delimiter: u8,
        null_text: &[u8],
        is_end: bool,
    ) -> Result<Option<usize>> {
        self.clear();
        let (mut field_start, mut position) = (0, 0);
        while let Some(&byte) = input.get(position) {
            if byte == delimiter {
                self.end_field(&input[field_start..position] != null_text);
                field_start = position + 1;
            } else if matches!(byte, b'\n' | b'\r') {
                break;
            } else if byte == b'\\' {
                match &input[position + 1..] {
                    [] => {
                        self.end_field(&input[field_start..position] != null_text);
                        return self.end_record(input, input.len(), is_end);
                    }
                    [b'.', rest @ ..]
                        if position > 0 || !matches!(rest, [] | [b'\r' | b'\n', ..]) =>
                    {
                        let message = "the end-of-data marker \\. is not alone on its line";
                        return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
                    }
                    escape => {
                        let (decoded, length) = decode_escape(escape);
                        self.bytes.push(decoded);
                        position += length;
                    }
                }
            } else {
                self.bytes.push(byte);
            }
            position += 1;
        }
        self.end_field(&input[field_start..position] != null_text);
        self.end_record(input, position, is_end)
    }

    /// Adds the line ending at `content_length`, unless more input could still change the record.
    fn end_record(
        &mut self,
        input: &[u8],
        content_length: usize,
        is_end: bool,
    ) -> Result<Option<usize>> {
        if content_length > MAX_RECORD_BYTES {
            return Err(create_record_limit_error(MAX_RECORD_BYTES));
        }
        self.line_ending = match &input[content_length..] {
            [] | [b'\r'] if !is_end || input.is_empty() => return Ok(None),
            [] => b"",
            [b'\r', b'\n', ..] => b"\r\n",
            [b'\r', ..] => b"\r",
            _ => b"\n",
        };
        Ok(Some(content_length + self.line_ending.len()))
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.fields.clear();
        self.continued_field_index = None;
    }

    fn get_field_start(&self) -> usize {
        self.fields.last().map_or(0, |(range, _)| range.end)
    }

    fn end_field(&mut self, is_literal: bool) {
        self.fields.push((self.get_field_start()..self.bytes.len(), is_literal));
    }

    /// Returns whether the current field held only spaces, and removes them if so.
    fn discard_blank_field(&mut self) -> bool {
        let start = self.get_field_start();
        let is_blank = self.bytes[start..].iter().rev().all(|&byte| byte == b' ');
        if is_blank {
            self.bytes.truncate(start);
        }
        is_blank
    }
}

pub fn create_record_limit_error(max_bytes: usize) -> Error {
    let message = format!("a row exceeds the limit of {max_bytes} bytes");
    Error::new(SqlState::LIMIT_EXCEEDED, message)
}

/// Decodes the nonempty `input` after a backslash. Returns the byte and the length consumed.
fn decode_escape(input: &[u8]) -> (u8, usize) {
    let read_digits = |digits: &[u8], radix: u32, max_length: usize| {
        let values =
            digits.iter().take(max_length).map_while(|&byte| char::from(byte).to_digit(radix));
        values.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1))
    };
    match input {
        [b'0'..=b'7', ..] => {
            let (value, length) = read_digits(input, 8, 3);
            (value as u8, length)
        }
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, length) = read_digits(&input[1..], 16, 2);
            (value as u8, 1 + length)
        }
        [b'b', ..] => (0x08, 1),
        [b'f', ..] => (0x0c, 1),
        [b'n', ..] => (b'\n', 1),
        [b'r', ..] => (b'\r', 1),
        [b't', ..] => (b'\t', 1),
        [b'v', ..] => (0x0b, 1),
        _ => (input[0], 1),
    }
}
