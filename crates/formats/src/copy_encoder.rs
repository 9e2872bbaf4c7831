//! Encodes rows for `COPY TO` and for query results.

use bytes::BufMut;
use cutwise_types::{Batch, DataType, TimeZone, Value, write_cell};

use crate::binary_value::{encode_binary_value, encode_with_length};
use crate::copy_decoder::{BINARY_HEADER, CopyEncoding};
use crate::record::CsvDialect;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueFormat {
    Text = 0,
    Binary = 1,
}

/// Appends a field count and length-prefixed values: a binary `COPY` row, or a `DataRow` body.
pub fn encode_tuple(
    batch: &Batch,
    row: usize,
    fields: &[(DataType, ValueFormat)],
    zone: &TimeZone,
    output: &mut Vec<u8>,
) {
    output.put_u16(fields.len() as u16);
    for (column, (data_type, format)) in batch.columns.iter().zip(fields) {
        encode_with_length(column.is_null(row), output, |output| match format {
            ValueFormat::Binary if !data_type.is_text() => {
                encode_binary_value(&column.get_value(row), data_type, output)
            }
            _ => write_cell(output, column, row, data_type, zone),
        });
    }
}

pub struct CopyEncoder {
    encoding: CopyEncoding,
    fields: Vec<(DataType, ValueFormat)>,
    zone: TimeZone,
}

impl CopyEncoder {
    pub fn new(
        encoding: CopyEncoding,
        data_types: impl IntoIterator<Item = DataType>,
        zone: TimeZone,
    ) -> Self {
        let fields = data_types.into_iter().map(|data_type| (data_type, ValueFormat::Binary));
        Self { encoding, fields: fields.collect(), zone }
    }

    /// Appends what precedes the rows. The binary format ignores `column_names`.
    pub fn encode_header(&self, column_names: Option<Vec<&str>>, output: &mut Vec<u8>) {
        match (&self.encoding, column_names) {
            (CopyEncoding::Binary, _) => output.put_slice(BINARY_HEADER),
            (encoding, Some(names)) => {
                let row: Vec<Value> = names.into_iter().map(Value::from).collect();
                let encoder =
                    Self::new(encoding.clone(), vec![DataType::Text; row.len()], TimeZone::UTC);
                encoder.encode_row(&Batch::from_rows(row.len(), &[row]), 0, output);
            }
            (_, None) => {}
        }
    }

    pub fn encode_trailer(&self, output: &mut Vec<u8>) {
        if matches!(self.encoding, CopyEncoding::Binary) {
            output.put_i16(-1);
        }
    }

    pub fn encode_row(&self, batch: &Batch, row: usize, output: &mut Vec<u8>) {
        let (delimiter, null_text, dialect) = match &self.encoding {
            CopyEncoding::Binary => {
                return encode_tuple(batch, row, &self.fields, &self.zone, output);
            }
            CopyEncoding::Text { delimiter, null_text } => (*delimiter, null_text, None),
            CopyEncoding::Csv { dialect, null_text } => {
                (dialect.delimiter, null_text, Some(*dialect))
            }
        };
        for (index, (column, (data_type, _))) in batch.columns.iter().zip(&self.fields).enumerate()
        {
            if index > 0 {
                output.push(delimiter);
            }
            if column.is_null(row) {
                output.put_slice(null_text.as_bytes());
                continue;
            }
            let start = output.len();
            write_cell(output, column, row, data_type, &self.zone);
            let quote = dialect.map_or(delimiter, |dialect| dialect.quote);
            let is_special =
                |&byte: &u8| byte < b' ' || byte == b'\\' || byte == delimiter || byte == quote;
            if !output[start..].iter().any(is_special) && output[start..] != *null_text.as_bytes() {
                continue;
            }
            let text = String::from_utf8(output.drain(start..).collect())
                .expect("a value's text is UTF-8");
            match dialect {
                Some(dialect) => encode_csv_field(&text, dialect, null_text, output),
                None => encode_text_field(&text, delimiter, output),
            }
        }
        output.push(b'\n');
    }
}

fn encode_text_field(text: &str, delimiter: u8, output: &mut Vec<u8>) {
    for byte in text.bytes() {
        match byte {
            b'\n' => output.put_slice(b"\\n"),
            b'\r' => output.put_slice(b"\\r"),
            b'\t' => output.put_slice(b"\\t"),
            0x08 => output.put_slice(b"\\b"),
            0x0b => output.put_slice(b"\\v"),
            0x0c => output.put_slice(b"\\f"),
            _ if byte == b'\\' || byte == delimiter => output.put_slice(&[b'\\', byte]),
            _ => output.push(byte),
        }
    }
}

/// Quotes `text` if it could be read as anything else.
pub fn encode_csv_field(text: &str, dialect: CsvDialect, null_text: &str, output: &mut Vec<u8>) {
    let special_bytes = [dialect.delimiter, dialect.quote, b'\n', b'\r'];
    if text != null_text && text != "\\." && !text.bytes().any(|byte| special_bytes.contains(&byte))
    {
        return output.put_slice(text.as_bytes());
    }
    output.push(dialect.quote);
    for byte in text.bytes() {
        if byte == dialect.quote || byte == dialect.escape {
            output.push(dialect.escape);
        }
        output.push(byte);
    }
    output.push(dialect.quote);
}
