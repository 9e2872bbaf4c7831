//! Reads a CSV file, a Parquet file or a directory of them as batches of a table's types.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cutwise_types::{Batch, Column, ColumnSchema, Error, Result, SqlState, Value};

use crate::csv_file::CsvReader;
use crate::dataset::{check_enclosing_directories, list_data_files, parse_partition_values};
use crate::model_file::ModelReader;
use crate::options::FileOptions;
use crate::parquet_file::ParquetReader;

pub const BATCH_ROW_COUNT: usize = 65_536;

pub trait FormatReader: Send {
    /// The table's column index for each column of a batch.
    fn get_column_indexes(&self) -> &[usize];

    fn read_batch(&mut self) -> Result<Option<Batch>>;

    fn get_skipped_row_count(&self) -> usize {
        0
    }

    fn get_title_line_count(&self) -> usize {
        0
    }

    /// The fraction of the file that was read.
    fn get_progress(&self) -> f64;
}

/// One data file, with the partition columns of its path.
struct PartReader {
    reader: Box<dyn FormatReader>,
    partition_values: Vec<Value>,
    /// The stored columns and then the partition columns, ordered as in the table.
    column_order: Vec<usize>,
    /// Ascending.
    column_indexes: Vec<usize>,
}

impl PartReader {
    fn open(
        root: &Path,
        path: &Path,
        columns: &[ColumnSchema],
        options: FileOptions,
    ) -> Result<Self> {
        let file = File::open(path).map_err(create_read_error)?;
        let reader: Box<dyn FormatReader> = match ModelReader::open(path, columns)? {
            Some(reader) => Box::new(reader),
            None if is_parquet(path, &file) => {
                check_enclosing_directories(path)?;
                Box::new(ParquetReader::open(file, columns, options)?)
            }
            None => Box::new(CsvReader::open(file, columns, options)?),
        };
        let mut column_indexes = reader.get_column_indexes().to_vec();
        let (partition_indexes, partition_values): (Vec<_>, _) =
            parse_partition_values(root, path, columns, &column_indexes, options)?
                .into_iter()
                .unzip();
        column_indexes.extend(partition_indexes);
        let mut column_order: Vec<usize> = (0..column_indexes.len()).collect();
        column_order.sort_by_key(|&index| column_indexes[index]);
        column_indexes.sort_unstable();
        Ok(Self { reader, partition_values, column_order, column_indexes })
    }

    fn read_batch(&mut self) -> Result<Option<Batch>> {
        Ok(self.reader.read_batch()?.map(|mut batch| {
            for value in &self.partition_values {
                batch.columns.push(Arc::new(Column::repeat(value, batch.row_count)));
            }
            batch.select_columns(&self.column_order)
        }))
    }
}

/// An iterator over the rows of a file or a dataset directory. Every error names the file. An error
/// can follow the last batch, so no row may be committed before the iterator ends.
pub struct FileReader {
    root: PathBuf,
    paths: Vec<PathBuf>,
    columns: Vec<ColumnSchema>,
    options: FileOptions,
    path_index: usize,
    part: PartReader,
    /// Covers the files before `part`.
    skipped_row_count: usize,
    /// Covers the files before `part`.
    title_line_count: usize,
}

impl FileReader {
    /// Matches the file's columns with `columns` by name.
    pub fn open(path: &Path, columns: &[ColumnSchema], options: FileOptions) -> Result<Self> {
        let paths = list_data_files(path).map_err(|error| error.add_context(path.display()))?;
        let Some(first_path) = paths.first() else {
            let message = format!("{}: the directory has no data files", path.display());
            return Err(Error::new(SqlState::IO_ERROR, message));
        };
        let part = PartReader::open(path, first_path, columns, options)
            .map_err(|error| error.add_context(first_path.display()))?;
        Ok(Self {
            root: path.into(),
            paths,
            columns: columns.into(),
            options,
            path_index: 0,
            part,
            skipped_row_count: 0,
            title_line_count: 0,
        })
    }

    /// The ascending indexes of the table's columns that the file, and so each batch, has.
    pub fn list_column_indexes(&self) -> Vec<usize> {
        self.part.column_indexes.clone()
    }

    /// The number of empty rows so far that `keeps_empty_rows` would have loaded.
    pub fn get_skipped_row_count(&self) -> usize {
        self.skipped_row_count + self.part.reader.get_skipped_row_count()
    }

    fn get_title_line_count(&self) -> usize {
        self.title_line_count + self.part.reader.get_title_line_count()
    }

    /// Describes the lines so far that were skipped and may have been rows.
    pub fn list_warnings(&self) -> Vec<String> {
        let counts = [
            (self.get_title_line_count(), "lines above the header; --no-header loads them as rows"),
            (self.get_skipped_row_count(), "empty rows; --keep-empty-rows loads them as NULLs"),
        ];
        let counts = counts.into_iter().filter(|&(count, _)| count > 0);
        counts
            .map(|(count, text)| format!("{}: skipped {count} {text}", self.root.display()))
            .collect()
    }

    /// The fraction of the input that was read.
    pub fn get_progress(&self) -> f64 {
        (self.path_index as f64 + self.part.reader.get_progress().min(1.0))
            / self.paths.len() as f64
    }

    fn read_batch(&mut self) -> Result<Option<Batch>> {
        loop {
            let batch = self.part.read_batch()?;
            if batch.is_some() || self.path_index + 1 == self.paths.len() {
                return Ok(batch);
            }
            self.path_index += 1;
            let path = &self.paths[self.path_index];
            let part = PartReader::open(&self.root, path, &self.columns, self.options)?;
            if let Some(index) = (0..self.columns.len()).find(|index| {
                part.column_indexes.contains(index) != self.part.column_indexes.contains(index)
            }) {
                let message = format!(
                    "column \"{}\" is in only one of this file and {}",
                    self.columns[index].name,
                    self.paths[0].display()
                );
                return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
            }
            self.skipped_row_count = self.get_skipped_row_count();
            self.title_line_count = self.get_title_line_count();
            self.part = part;
        }
    }
}

impl Iterator for FileReader {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Result<Batch>> {
        let result = self.read_batch();
        result.map_err(|error| error.add_context(self.paths[self.path_index].display())).transpose()
    }
}

fn is_parquet(path: &Path, file: &File) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("parquet"))
        || has_parquet_framing(file).unwrap_or(false)
}

/// Whether `file` has the signature at both ends, and a footer that fits between them. Positional
/// reads leave a pipe's bytes for the CSV reader.
fn has_parquet_framing(file: &File) -> std::io::Result<bool> {
    let file_bytes = file.metadata()?.len();
    let read_word = |offset| {
        let mut word = [0; 4];
        file.read_exact_at(&mut word, offset).map(|()| word)
    };
    Ok(file_bytes >= 12
        && [read_word(0)?, read_word(file_bytes - 4)?] == [*b"PAR1"; 2]
        && u64::from(u32::from_le_bytes(read_word(file_bytes - 8)?)) <= file_bytes - 12)
}

pub fn create_read_error(error: impl std::fmt::Display) -> Error {
    Error::new(SqlState::IO_ERROR, format!("cannot read the file: {error}"))
}
