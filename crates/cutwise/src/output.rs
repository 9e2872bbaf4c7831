//! Prints rows as an aligned table, CSV or JSON.

use std::io::{self, Write};

use cutwise_formats::{CsvDialect, encode_csv_field};
use serde_json::{Number, Value};
use tokio_postgres::types::Type;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    Table,
    /// For spreadsheets: text that would be read as a formula gets a leading apostrophe.
    Csv,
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
            OutputFormat::Csv => {
                write_csv_row(output, &header, &[])?;
                self.rows.iter().try_for_each(|row| write_csv_row(output, row, &self.types))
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
        let format_member = |(index, text): (usize, &Option<String>)| {
            let value = text
                .as_deref()
                .map_or(Value::Null, |text| convert_to_json(text, self.types.get(index)));
            format!("{}: {value}", Value::from(self.names[index].as_str()))
        };
        write!(output, "[")?;
        for (index, row) in self.rows.iter().enumerate() {
            let members: Vec<_> = row.iter().enumerate().map(format_member).collect();
            write!(output, "{}\n  {{{}}}", if index == 0 { "" } else { "," }, members.join(", "))?;
        }
        writeln!(output, "\n]")
    }
}

fn write_csv_row(
    output: &mut impl Write,
    row: &[Option<String>],
    types: &[Type],
) -> io::Result<()> {
    let mut line = Vec::new();
    for (index, text) in row.iter().enumerate() {
        if let Some(text) = text {
            let escaped = is_formula(text, types.get(index)).then(|| format!("'{text}"));
            let text = escaped.as_ref().unwrap_or(text);
            encode_csv_field(text, CsvDialect::for_file(b','), "", &mut line);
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
            None => text.starts_with('+') || text.parse::<f64>().is_err(),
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
    use super::*;

    #[test]
    fn csv_escapes_formulas_in_text_but_keeps_negative_numbers() {
        for (types, expected) in [
            (vec![Type::TEXT, Type::INT4, Type::VARCHAR], "'@a,b,c\n'=1+1,-5,'-5\n"),
            (Vec::new(), "'@a,b,c\n'=1+1,-5,-5\n"),
        ] {
            let names = ["@a", "b", "c"].map(String::from).into();
            let rows = vec![["=1+1", "-5", "-5"].map(|text| Some(text.into())).into()];
            let mut output = Vec::new();
            TextRows { names, types, rows }.write_to(&mut output, OutputFormat::Csv).unwrap();
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
