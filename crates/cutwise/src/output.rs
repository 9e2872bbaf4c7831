//! Prints rows as an aligned table, CSV or JSON.

use std::collections::BTreeSet;
use std::io::{self, Write};

use cutwise_formats::encode_file_field;
use serde_json::{Number, Value};
use tokio_postgres::types::Type;

/// The widths of a table's columns are those of this many first rows.
const MEASURED_ROW_COUNT: usize = 100_000;

type TextRow = Vec<Option<String>>;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    Table,
    /// Exact values, which `cutwise load` reads back.
    Csv,
    /// CSV in which text that a spreadsheet would evaluate gets a leading apostrophe.
    Spreadsheet,
    /// An array of objects. Decimals are strings, so that they keep their digits.
    Json,
}

/// Rows in PostgreSQL's text format.
pub struct TextRows {
    pub names: Vec<String>,
    /// Empty if unknown.
    pub types: Vec<Type>,
    pub rows: Vec<TextRow>,
}

impl TextRows {
    pub fn write_to(self, output: &mut impl Write, format: OutputFormat) -> io::Result<()> {
        let mut printer = RowPrinter::start(self.names, self.types, format, output)?;
        self.rows.into_iter().try_for_each(|row| printer.print_row(row))?;
        printer.finish()
    }
}

/// Prints the rows of one result as they arrive.
pub struct RowPrinter<W> {
    output: W,
    format: OutputFormat,
    /// For JSON, the keys.
    names: Vec<String>,
    types: Vec<Type>,
    row_count: usize,
    /// The first rows of a table, until they have determined `widths`.
    unprinted_rows: Vec<TextRow>,
    widths: Option<Vec<usize>>,
}

impl<W: Write> RowPrinter<W> {
    /// `types` is empty if they are unknown.
    pub fn start(
        mut names: Vec<String>,
        types: Vec<Type>,
        format: OutputFormat,
        mut output: W,
    ) -> io::Result<Self> {
        match format {
            OutputFormat::Table => {}
            OutputFormat::Csv | OutputFormat::Spreadsheet => {
                write_csv_row(&mut output, &create_header(&names), &[], format)?
            }
            OutputFormat::Json => {
                names = list_json_keys(&names);
                write!(output, "[")?
            }
        }
        Ok(Self {
            output,
            format,
            names,
            types,
            row_count: 0,
            unprinted_rows: Vec::new(),
            widths: None,
        })
    }

    pub fn print_row(&mut self, row: TextRow) -> io::Result<()> {
        self.row_count += 1;
        match self.format {
            OutputFormat::Table => {
                self.unprinted_rows.push(row);
                if self.row_count < MEASURED_ROW_COUNT { Ok(()) } else { self.print_table_rows() }
            }
            OutputFormat::Csv | OutputFormat::Spreadsheet => {
                write_csv_row(&mut self.output, &row, &self.types, self.format)
            }
            OutputFormat::Json => self.print_json_object(&row),
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        match self.format {
            OutputFormat::Table => {
                self.print_table_rows()?;
                let noun = if self.row_count == 1 { "row" } else { "rows" };
                writeln!(self.output, "({} {noun})", self.row_count)?
            }
            OutputFormat::Csv | OutputFormat::Spreadsheet => {}
            OutputFormat::Json => writeln!(self.output, "\n]")?,
        }
        self.output.flush()
    }

    fn print_table_rows(&mut self) -> io::Result<()> {
        let rows = std::mem::take(&mut self.unprinted_rows);
        let widths = match &self.widths {
            Some(widths) => widths,
            None => {
                let header = create_header(&self.names);
                let measure_column = |index: usize| {
                    let texts = rows.iter().chain([&header]).flat_map(|row| &row[index]);
                    texts.map(|text| text.chars().count()).max().unwrap_or(0)
                };
                let widths = self.widths.insert((0..header.len()).map(measure_column).collect());
                let rules = Vec::from_iter(widths.iter().map(|&width| "-".repeat(width)));
                writeln!(
                    self.output,
                    "{}\n{}",
                    format_table_row(&header, widths),
                    rules.join("-+-")
                )?;
                widths
            }
        };
        rows.iter().try_for_each(|row| writeln!(self.output, "{}", format_table_row(row, widths)))
    }

    fn print_json_object(&mut self, row: &TextRow) -> io::Result<()> {
        let format_member = |(index, text): (usize, &Option<String>)| {
            let value = text
                .as_deref()
                .map_or(Value::Null, |text| convert_to_json(text, self.types.get(index)));
            format!("{}: {value}", Value::from(self.names[index].as_str()))
        };
        let members: Vec<_> = row.iter().enumerate().map(format_member).collect();
        let separator = if self.row_count == 1 { "" } else { "," };
        write!(self.output, "{separator}\n  {{{}}}", members.join(", "))
    }
}

fn create_header(names: &[String]) -> TextRow {
    names.iter().cloned().map(Some).collect()
}

fn format_table_row(row: &TextRow, widths: &[usize]) -> String {
    let texts = row.iter().map(|text| text.as_deref().unwrap_or_default());
    let cells = texts.zip(widths).map(|(text, width)| {
        text.to_owned() + &" ".repeat(width.saturating_sub(text.chars().count()))
    });
    cells.collect::<Vec<_>>().join(" | ").trim_end().to_owned()
}

/// Numbers the repetitions of a name, because most parsers keep only one member of each name.
fn list_json_keys(names: &[String]) -> Vec<String> {
    let mut keys: Vec<String> = Vec::new();
    let mut used_keys = BTreeSet::from_iter(names.iter().cloned());
    for name in names {
        let mut numbered_keys = (2..=usize::MAX).map(|number| format!("{name}_{number}"));
        let key =
            keys.contains(name).then(|| numbered_keys.find(|key| used_keys.insert(key.clone())));
        keys.push(key.flatten().unwrap_or_else(|| name.clone()));
    }
    keys
}

fn write_csv_row(
    output: &mut impl Write,
    row: &[Option<String>],
    types: &[Type],
    format: OutputFormat,
) -> io::Result<()> {
    let mut line = Vec::new();
    for (index, text) in row.iter().enumerate() {
        if let Some(text) = text {
            match format == OutputFormat::Spreadsheet && is_formula(text, types.get(index)) {
                true => encode_file_field(&format!("'{text}"), &mut line),
                false => encode_file_field(text, &mut line),
            }
        }
        line.push(b',');
    }
    line.pop();
    line.push(b'\n');
    output.write_all(&line)
}

/// Whether a spreadsheet would evaluate `text`. A value of an unknown type is text unless it is a number.
fn is_formula(text: &str, data_type: Option<&Type>) -> bool {
    text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
        && match data_type {
            Some(data_type) => [Type::TEXT, Type::VARCHAR].contains(data_type),
            None => text.starts_with('+') || !text.parse().is_ok_and(f64::is_finite),
        }
}

fn convert_to_json(text: &str, data_type: Option<&Type>) -> Value {
    match data_type {
        Some(&Type::BOOL) => Value::Bool(text == "t"),
        Some(&(Type::INT2 | Type::INT4 | Type::INT8 | Type::FLOAT4 | Type::FLOAT8)) => {
            text.parse::<Number>().map_or_else(|_| text.into(), Value::Number)
        }
        _ => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use cutwise_formats::{FileOptions, FileReader};
    use cutwise_types::{ColumnSchema, DataType, Value};

    use super::*;

    #[test]
    fn csv_export_loads_as_the_same_rows() {
        let texts = ["+4712345678", "=1+1", "'-5", "", " ", " a ", "a,\"b\"\r\n", "\\.", "Total"];
        let cells = Vec::from_iter([None].into_iter().chain(texts.map(Some)));
        let rows = cells.iter().map(|cell| vec![cell.map(String::from)]).collect();
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let export = TextRows { names: vec!["note".into()], types: vec![Type::TEXT], rows };
        export.write_to(&mut file, OutputFormat::Csv).unwrap();

        let (name, data_type) = ("note".into(), DataType::Text);
        let columns = [ColumnSchema { name, data_type, is_nullable: true, default_sql: None }];
        let expected =
            Vec::from_iter(cells.iter().map(|cell| vec![cell.map_or(Value::Null, Value::from)]));
        let mut reader = FileReader::open(file.path(), &columns, FileOptions::default()).unwrap();
        assert!(reader.next().unwrap().unwrap_err().message.contains("--keep-empty-rows"));
        for (keeps_empty_rows, skipped_row_count) in [(Some(true), 0), (Some(false), 1)] {
            let options = FileOptions { keeps_empty_rows, ..FileOptions::default() };
            let mut reader = FileReader::open(file.path(), &columns, options).unwrap();
            assert_eq!(reader.next().unwrap().unwrap().to_rows(), expected[skipped_row_count..]);
            assert_eq!(reader.get_skipped_row_count(), skipped_row_count);
        }
    }

    #[test]
    fn json_keeps_the_values_of_columns_with_equal_names() {
        let names = ["n", "n", "n_2"].map(String::from).into();
        let rows = vec![["a", "b", "c"].map(|text| Some(text.into())).into()];
        let mut output = Vec::new();
        TextRows { names, types: Vec::new(), rows }
            .write_to(&mut output, OutputFormat::Json)
            .unwrap();
        let parsed: serde_json::Value = serde_json::from_slice(&output).unwrap();
        assert_eq!(parsed, serde_json::json!([{"n": "a", "n_3": "b", "n_2": "c"}]));
    }

    #[test]
    fn untyped_infinity_is_a_formula() {
        assert!(is_formula("-inf", None));
    }

    #[test]
    fn spreadsheet_format_escapes_formulas_in_text_but_keeps_negative_numbers() {
        for (types, expected) in [
            (vec![Type::TEXT, Type::INT4, Type::VARCHAR], "'@a,b,c\n'=1+1,-5,'-5\n"),
            (Vec::new(), "'@a,b,c\n'=1+1,-5,-5\n"),
        ] {
            let names = ["@a", "b", "c"].map(String::from).into();
            let rows = vec![["=1+1", "-5", "-5"].map(|text| Some(text.into())).into()];
            let mut output = Vec::new();
            TextRows { names, types, rows }
                .write_to(&mut output, OutputFormat::Spreadsheet)
                .unwrap();
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
