//! Prints rows as an aligned table, CSV or JSON.

use std::io::{self, Write};

use cutwise_formats::{CsvDialect, encode_csv_field};
use serde_json::{Number, Value};
use tokio_postgres::types::Type;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    Table,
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
            OutputFormat::Csv => [&header]
                .into_iter()
                .chain(&self.rows)
                .try_for_each(|row| write_csv_row(output, row)),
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

fn write_csv_row(output: &mut impl Write, row: &[Option<String>]) -> io::Result<()> {
    let mut line = Vec::new();
    for text in row {
        if let Some(text) = text {
            encode_csv_field(text, CsvDialect::for_file(b','), "", &mut line);
        }
        line.push(b',');
    }
    line.pop();
    line.push(b'\n');
    output.write_all(&line)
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
