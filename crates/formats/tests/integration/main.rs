//! Tests of the file readers and the `COPY` codecs.

mod copy;
mod csv;
mod dataset;
mod dates;
mod misreads;
mod parquet;

use std::path::Path;

use cutwise_formats::{FileOptions, FileReader};
use cutwise_types::{Batch, ColumnSchema, DataType, Result, format_value};

fn define_columns<const N: usize>(columns: [(&str, DataType); N]) -> Vec<ColumnSchema> {
    columns
        .map(|(name, data_type)| ColumnSchema {
            name: name.into(),
            data_type,
            is_nullable: true,
            default_sql: None,
        })
        .into()
}

fn format_rows(batch: &Batch, columns: &[ColumnSchema]) -> Vec<String> {
    let format_row = |row: Vec<_>| {
        let texts =
            row.iter().zip(columns).map(|(value, column)| format_value(value, &column.data_type));
        texts.collect::<Vec<_>>().join("|")
    };
    batch.to_rows().into_iter().map(format_row).collect()
}

fn read_file(path: &Path, columns: &[ColumnSchema], options: FileOptions) -> Result<Vec<String>> {
    let batches = FileReader::open(path, columns, options)?.collect::<Result<Vec<_>>>()?;
    Ok(batches.iter().flat_map(|batch| format_rows(batch, columns)).collect())
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let message = result.unwrap_err().message;
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}
