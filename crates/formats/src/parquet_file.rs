//! Reads the rows of a Parquet file.

use std::fs::File;
use std::sync::Arc;

use arrow_schema::{DataType, Field, Schema, TimeUnit};
use cutwise_types::{Batch, ColumnSchema, Result};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;

use crate::arrow_column::{check_conversion, convert_array};
use crate::file::{BATCH_ROW_COUNT, FormatReader, create_read_error, match_columns};

pub struct ParquetReader {
    reader: ParquetRecordBatchReader,
    column_indexes: Vec<usize>,
    /// In the file's order.
    columns: Vec<ColumnSchema>,
    read_row_count: usize,
    total_row_count: i64,
}

/// INT96 timestamps read as nanoseconds by default, which wrap outside the years 1677 to 2262.
fn widen_int96_timestamps(metadata: &ArrowReaderMetadata) -> Schema {
    let mut fields = metadata.schema().fields().to_vec();
    for (index, column) in metadata.parquet_schema().columns().iter().enumerate() {
        if column.physical_type() == Type::INT96
            && let Some(field) =
                fields.get_mut(metadata.parquet_schema().get_column_root_idx(index))
        {
            *field = widen_timestamps(field);
        }
    }
    Schema::new(fields)
}

fn widen_timestamps(field: &Field) -> Arc<Field> {
    Arc::new(field.clone().with_data_type(match field.data_type() {
        DataType::Timestamp(..) => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::List(element) => DataType::List(widen_timestamps(element)),
        other => other.clone(),
    }))
}

impl ParquetReader {
    pub fn open(file: File, columns: &[ColumnSchema]) -> Result<Self> {
        // Without the writer's Arrow schema, dictionary, view and large types read as plain ones.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let metadata =
            ArrowReaderMetadata::load(&file, options.clone()).map_err(create_read_error)?;
        let options = options.with_schema(Arc::new(widen_int96_timestamps(&metadata)));
        let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(file, options)
            .map_err(create_read_error)?;
        let fields = builder.schema().fields();
        let column_indexes =
            match_columns(fields.iter().map(|field| field.name().as_str()), columns)?;
        let columns: Vec<_> = column_indexes.iter().map(|&index| columns[index].clone()).collect();
        let total_row_count = builder.metadata().file_metadata().num_rows();
        let reader = builder.with_batch_size(BATCH_ROW_COUNT).build().map_err(create_read_error)?;
        Ok(Self { reader, column_indexes, columns, read_row_count: 0, total_row_count })
    }
}

impl FormatReader for ParquetReader {
    fn get_column_indexes(&self) -> &[usize] {
        &self.column_indexes
    }

    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let Some(batch) = self.reader.next().transpose().map_err(create_read_error)? else {
            if self.read_row_count as i64 != self.total_row_count {
                return Err(create_read_error(format_args!(
                    "its pages have {} rows, but its footer declares {}",
                    self.read_row_count, self.total_row_count
                )));
            }
            return Ok(None);
        };
        let mut columns = Vec::new();
        for (array, column) in batch.columns().iter().zip(&self.columns) {
            check_conversion(array, column)?;
            columns.push(Arc::new(convert_array(array, column, self.read_row_count)?));
        }
        self.read_row_count += batch.num_rows();
        Ok(Some(Batch::new(columns, batch.num_rows())))
    }

    fn get_progress(&self) -> f64 {
        self.read_row_count as f64 / self.total_row_count.max(1) as f64
    }
}
