//! The options of every command that reads CSV or Parquet files.

use cutwise_formats::{DateOrder, DecimalSeparator, FileOptions};

#[derive(clap::Args)]
pub struct FileArguments {
    /// The CSV field delimiter: one character, or "tab" [default: detected from the header].
    #[arg(long, value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// The CSV files have no header, and have the table's columns in order.
    #[arg(long)]
    no_header: bool,
    /// Skip the columns that the table lacks.
    #[arg(long)]
    ignore_extra_columns: bool,
    /// Load a CSV row of empty fields as a row of NULLs.
    #[arg(long)]
    keep_empty_rows: bool,
    /// Skip a CSV row of empty fields, even if an export may have written it for a row of NULLs.
    #[arg(long, conflicts_with = "keep_empty_rows")]
    skip_empty_rows: bool,
    /// Numbers in text are written as 1.234,5.
    #[arg(long)]
    decimal_comma: bool,
    /// Numbers in text are written as 1,234.5.
    #[arg(long, conflicts_with = "decimal_comma")]
    decimal_point: bool,
    /// How to read a date such as 01/02/2024: dmy or mdy.
    #[arg(long, value_name = "ORDER", value_parser = parse_date_order)]
    date_order: Option<DateOrder>,
    /// How to read "" in a text column of a CSV file [default: text, unless every field is quoted].
    #[arg(long, value_name = "MEANING", value_parser = ["null", "text"])]
    quoted_empty: Option<String>,
}

impl FileArguments {
    pub fn to_options(&self) -> FileOptions {
        FileOptions {
            delimiter: self.delimiter,
            is_headerless: self.no_header,
            named_column: None,
            ignores_extra_columns: self.ignore_extra_columns,
            decimal_separator: match (self.decimal_comma, self.decimal_point) {
                (true, _) => Some(DecimalSeparator::Comma),
                (_, true) => Some(DecimalSeparator::Point),
                _ => None,
            },
            keeps_empty_rows: (self.keep_empty_rows || self.skip_empty_rows)
                .then_some(self.keep_empty_rows),
            date_order: self.date_order,
            is_quoted_empty_null: self.quoted_empty.as_ref().map(|meaning| meaning == "null"),
        }
    }
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[delimiter] => Ok(delimiter),
        _ => Err("expected one ASCII character or \"tab\""),
    }
}

fn parse_date_order(text: &str) -> Result<DateOrder, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "dmy" => Ok(DateOrder::DayFirst),
        "mdy" => Ok(DateOrder::MonthFirst),
        _ => Err("expected dmy or mdy"),
    }
}
