//! Reads the rows of a Parquet file.

use std::fs::File;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array};
use cutwise_types::{Batch, ColumnSchema, Error, Result, SqlState};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::file::metadata::FileMetaData;

use crate::arrow_column::{check_conversion, convert_array};
use crate::column_match::{find_column, join_names, match_columns};
use crate::file::{BATCH_ROW_COUNT, FormatReader, create_read_error};
use crate::options::FileOptions;
use crate::parquet_schema::ParquetSchema;
use crate::text_value::TextParser;

/// pandas gives this prefix to the row labels of a frame, if they have no name.
const UNNAMED_INDEX_PREFIX: &str = "__index_level_";

/// A named pandas index of evenly spaced integers, which is stored only in the file's metadata.
struct RangeIndex {
    name: String,
    start: i64,
    step: i64,
    label_count: u64,
}

fn find_range_index(metadata: &FileMetaData) -> Option<RangeIndex> {
    let entry = metadata.key_value_metadata()?.iter().find(|entry| entry.key == "pandas")?;
    let description: serde_json::Value = serde_json::from_str(entry.value.as_ref()?).ok()?;
    let index = &description["index_columns"][0];
    let [start, stop, step] = ["start", "stop", "step"].map(|key| index[key].as_i64());
    let (start, step) = (start?, step.filter(|&step| step != 0)?);
    let label_count = stop?.abs_diff(start).div_ceil(step.unsigned_abs());
    Some(RangeIndex { name: index["name"].as_str()?.to_owned(), start, step, label_count })
}

pub struct ParquetReader {
    reader: ParquetRecordBatchReader,
    schema: ParquetSchema,
    /// The file's fields that are loaded. `range_index` follows them.
    field_indexes: Vec<usize>,
    range_index: Option<RangeIndex>,
    column_indexes: Vec<usize>,
    /// In the file's order.
    columns: Vec<ColumnSchema>,
    parser: TextParser,
    read_row_count: usize,
    total_row_count: i64,
}

impl ParquetReader {
    pub fn open(file: File, columns: &[ColumnSchema], options: FileOptions) -> Result<Self> {
        let schema = ParquetSchema::load(&file).map_err(create_read_error)?;
        let builder =
            ParquetRecordBatchReaderBuilder::new_with_metadata(file, schema.metadata.clone());
        let is_loaded = |name: &str| {
            find_column(name, columns).is_some()
                || !(options.ignores_extra_columns || name.starts_with(UNNAMED_INDEX_PREFIX))
        };
        let names = builder.schema().fields().iter().map(|field| field.name().as_str());
        let (field_indexes, names): (Vec<_>, Vec<_>) =
            names.enumerate().filter(|(_, name)| is_loaded(name)).unzip();
        let mut column_indexes = match_columns(names, columns)?;
        field_indexes.iter().try_for_each(|&index| schema.check_extension(index))?;
        let metadata = builder.metadata().file_metadata();
        let range_index = find_range_index(metadata).filter(|range| is_loaded(&range.name));
        let range_names = range_index.iter().map(|range| range.name.as_str());
        let range_column_index = match_columns(range_names, columns)?.pop();
        let (range_index, range_column_index) = range_index
            .zip(range_column_index)
            .filter(|(_, index)| !column_indexes.contains(index))
            .unzip();
        // Each file of a partitioned frame repeats the metadata of the whole frame.
        if let Some(RangeIndex { name, label_count, .. }) = &range_index
            && i64::try_from(*label_count) != Ok(metadata.num_rows())
        {
            let message = format!(
                "the file does not store the pandas index \"{name}\"; write the frame with index=True"
            );
            return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
        }
        column_indexes.extend(range_column_index);
        if column_indexes.is_empty() {
            let message = format!("the file has none of the columns {}", join_names(columns));
            return Err(Error::new(SqlState::UNDEFINED_COLUMN, message));
        }
        let total_row_count = metadata.num_rows();
        let projection = ProjectionMask::roots(builder.parquet_schema(), field_indexes.clone());
        let builder = builder.with_projection(projection).with_batch_size(BATCH_ROW_COUNT);
        Ok(Self {
            reader: builder.build().map_err(create_read_error)?,
            columns: column_indexes.iter().map(|&index| columns[index].clone()).collect(),
            parser: TextParser::new(options),
            read_row_count: 0,
            schema,
            field_indexes,
            range_index,
            column_indexes,
            total_row_count,
        })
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
            self.parser.check_ambiguity("row")?;
            return Ok(None);
        };
        let rows = self.read_row_count..self.read_row_count + batch.num_rows();
        let stored_arrays = std::iter::zip(&self.field_indexes, batch.columns())
            .map(|(&index, array)| self.schema.decode_array(index, array));
        let index_array = self.range_index.as_ref().map(|RangeIndex { start, step, .. }| {
            let labels = rows.clone().map(|row| start.wrapping_add(step.wrapping_mul(row as i64)));
            Arc::new(Int64Array::from_iter_values(labels)) as ArrayRef
        });
        let mut columns = Vec::new();
        for (array, column) in stored_arrays.chain(index_array).zip(&self.columns) {
            check_conversion(&array, column)?;
            columns.push(Arc::new(convert_array(&array, column, rows.start, &mut self.parser)?));
        }
        self.read_row_count = rows.end;
        Ok(Some(Batch::new(columns, batch.num_rows())))
    }

    fn get_progress(&self) -> f64 {
        self.read_row_count as f64 / self.total_row_count.max(1) as f64
    }
}
