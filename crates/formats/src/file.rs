//! Reads a CSV or Parquet file as batches of a table's types.

use std::fs::File;
use std::path::{Path, PathBuf};

use cutwise_types::{Batch, ColumnSchema, Error, Result, SqlState};

use crate::csv_file::CsvReader;
use crate::csv_value::CsvOptions;
use crate::parquet_file::ParquetReader;

pub const BATCH_ROW_COUNT: usize = 65_536;

pub trait FormatReader: Send {
    /// The table's column index for each column of a batch.
    fn get_column_indexes(&self) -> &[usize];

    fn read_batch(&mut self) -> Result<Option<Batch>>;

    /// The fraction of the file that was read.
    fn get_progress(&self) -> f64;
}

/// An iterator over a file's rows. Every error names the file.
pub struct FileReader {
    path: PathBuf,
    reader: Box<dyn FormatReader>,
    /// The reader's columns, ordered as in the table.
    column_order: Vec<usize>,
}

impl FileReader {
    /// Matches the file's columns with `columns` by name. A file is Parquet if its extension says
    /// so, and CSV otherwise.
    pub fn open(path: &Path, columns: &[ColumnSchema], options: CsvOptions) -> Result<Self> {
        let reader = open_format_reader(path, columns, options)
            .map_err(|error| error.add_context(path.display()))?;
        let mut column_order: Vec<usize> = (0..reader.get_column_indexes().len()).collect();
        column_order.sort_by_key(|&index| reader.get_column_indexes()[index]);
        Ok(Self { path: path.to_owned(), reader, column_order })
    }

    /// The ascending indexes of the table's columns that the file, and so each batch, has.
    pub fn list_column_indexes(&self) -> Vec<usize> {
        self.column_order.iter().map(|&index| self.reader.get_column_indexes()[index]).collect()
    }

    /// The fraction of the file that was read.
    pub fn get_progress(&self) -> f64 {
        self.reader.get_progress().min(1.0)
    }
}

impl Iterator for FileReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        Some(match self.reader.read_batch().transpose()? {
            Ok(batch) => Ok(batch.select_columns(&self.column_order)),
            Err(error) => Err(error.add_context(self.path.display())),
        })
    }
}

fn open_format_reader(
    path: &Path,
    columns: &[ColumnSchema],
    options: CsvOptions,
) -> Result<Box<dyn FormatReader>> {
    let file = File::open(path).map_err(create_read_error)?;
    Ok(if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("parquet")) {
        Box::new(ParquetReader::open(file, columns)?)
    } else {
        Box::new(CsvReader::open(file, columns, options)?)
    })
}

pub fn create_read_error(error: impl std::fmt::Display) -> Error {
    Error::new(SqlState::IO_ERROR, format!("cannot read the file: {error}"))
}

/// Finds the column with exactly `name`, or the only one that differs from it in letter case,
/// spaces and punctuation.
pub fn find_column(name: &str, columns: &[ColumnSchema]) -> Option<usize> {
    let normalize = |name: &str| {
        name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
    };
    columns.iter().position(|column| column.name == name).or_else(|| {
        let name = normalize(name);
        let mut matches =
            (0..columns.len()).filter(|&index| normalize(&columns[index].name) == name);
        matches.next().filter(|_| matches.next().is_none())
    })
}

/// Returns the column index for each of `names`.
pub fn match_columns<'a>(
    names: impl IntoIterator<Item = &'a str>,
    columns: &[ColumnSchema],
) -> Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let Some(index) = find_column(name, columns) else {
            let message =
                format!("column \"{name}\" is not in the table, which has {}", join_names(columns));
            return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
        };
        if indexes.contains(&index) {
            let message = format!("column \"{name}\" appears more than once");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

pub fn join_names(columns: &[ColumnSchema]) -> String {
    columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>().join(", ")
}
