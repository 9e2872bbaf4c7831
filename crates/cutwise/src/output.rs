//! Prints rows as an aligned table, CSV or JSON.

use std::collections::BTreeSet;
use std::io::{self, Write};

use cutwise_formats::encode_file_field;
use serde_json::{Number, Value};
use tokio_postgres::types::Type;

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
    pub rows: Vec<Vec<Option<String>>>,
}

impl TextRows {
    pub fn write_to(&self, output: &mut impl Write, format: OutputFormat) -> io::Result<()> {
        let header: Vec<_> = self.names.iter().cloned().map(Some).collect();
        match format {
            OutputFormat::Table => self.write_table(output, &header),
            OutputFormat::Csv | OutputFormat::Spreadsheet => {
                write_csv_row(output, &header, &[], format)?;
                self.rows.iter().try_for_each(|row| write_csv_row(output, row, &self.types, format))
            }
            OutputFormat::Json => self.write_json(output),
        }
    }

    fn write_table(&self, output: &mut impl Write, header: &Vec<Option<String>>) -> io::Result<()> {
        let measure_column = |index: usize| {
            let texts = self.rows.iter().chain([header]).flat_map(|row| &row[index]);
            texts.map(|text| text.chars().count()).max().unwrap_or(0)
        };
        let widths: Vec<usize> = (0..header.len()).map(measure_column).collect();
        let format_row = |row: &[Option<String>]| {
            let texts = row.iter().map(|text| text.as_deref().unwrap_or_default());
            let cells = texts
                .zip(&widths)
                .map(|(text, width)| text.to_owned() + &" ".repeat(width - text.chars().count()));
            cells.collect::<Vec<_>>().join(" | ").trim_end().to_owned()
        };
        writeln!(output, "{}", format_row(header))?;
        writeln!(
            output,
            "{}",
            widths.iter().map(|&width| "-".repeat(width)).collect::<Vec<_>>().join("-+-")
        )?;
        for row in &self.rows {
            writeln!(output, "{}", format_row(row))?;
        }
        writeln!(
            output,
            "({} {})",
            self.rows.len(),
            if self.rows.len() == 1 { "row" } else { "rows" }
        )
    }

    fn write_json(&self, output: &mut impl Write) -> io::Result<()> {
        let keys = list_json_keys(&self.names);
        let format_member = |(index, text): (usize, &Option<String>)| {
            let value = text
                .as_deref()
                .map_or(Value::Null, |text| convert_to_json(text, self.types.get(index)));
            format!("{}: {value}", Value::from(keys[index].as_str()))
        };
        write!(output, "[")?;
        for (index, row) in self.rows.iter().enumerate() {
            let members: Vec<_> = row.iter().enumerate().map(format_member).collect();
            write!(output, "{}\n  {{{}}}", if index == 0 { "" } else { "," }, members.join(", "))?;
        }
        writeln!(output, "\n]")
    }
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
