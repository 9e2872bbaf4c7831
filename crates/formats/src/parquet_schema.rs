//! Decides which Arrow type each column of a Parquet file is read as.
//!
//! The Parquet schema gives plain types, without the writer's dictionary, view and large variants.
//! But it describes a duration or a period as a bare integer, so the writer's Arrow schema supplies
//! those meanings.

use std::fs::File;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float16Type, Float32Type, IntervalMonthDayNano};
use arrow_array::{Array, ArrayRef, IntervalMonthDayNanoArray, ListArray, StringArray};
use arrow_schema::{DataType, Field, Schema, TimeUnit};
use cutwise_types::{Error, Result, SqlState};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::Result as ParquetResult;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type, TypePtr};

/// Extension types whose stored value is the value itself.
const TRANSPARENT_EXTENSIONS: [&str; 2] = ["arrow.uuid", "arrow.json"];

pub struct ParquetSchema {
    pub metadata: ArrowReaderMetadata,
    writer_schema: Schema,
    /// The last leaf column of each field. A group without children has none.
    leaves: Vec<Option<ColumnDescPtr>>,
}

impl ParquetSchema {
    pub fn load(file: &File) -> ParquetResult<Self> {
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let original = ArrowReaderMetadata::load(file, options.clone())?;
        let descriptor = original.parquet_schema();
        let key_values = original.metadata().file_metadata().key_value_metadata();
        let writer_schema = parquet_to_arrow_schema(descriptor, key_values)?;
        let mut leaves = vec![None; descriptor.root_schema().get_fields().len()];
        for (index, leaf) in descriptor.columns().iter().enumerate() {
            leaves[descriptor.get_column_root_idx(index)] = Some(leaf.clone());
        }
        let descriptor =
            SchemaDescriptor::new(remove_interval_annotations(&descriptor.root_schema_ptr())?);
        let plain_schema = parquet_to_arrow_schema(&descriptor, None)?;
        let fields = plain_schema.fields().iter().zip(writer_schema.fields()).zip(&leaves).map(
            |((field, writer_field), leaf)| {
                let is_int96 =
                    leaf.as_ref().is_some_and(|leaf| leaf.physical_type() == PhysicalType::INT96);
                choose_field_type(field, writer_field.data_type(), is_int96)
            },
        );
        let schema = Schema::new(fields.collect::<Vec<_>>());
        let options =
            options.with_parquet_schema(Arc::new(descriptor)).with_schema(Arc::new(schema));
        Ok(Self { metadata: ArrowReaderMetadata::load(file, options)?, writer_schema, leaves })
    }

    /// Rejects a field whose stored numbers only encode its values, such as a pandas period.
    pub fn check_extension(&self, field_index: usize) -> Result<()> {
        let field = self.writer_schema.field(field_index);
        let extension = std::iter::successors(Some(field), |field| get_element(field.data_type()))
            .filter_map(Field::extension_type_name)
            .find(|name| !TRANSPARENT_EXTENSIONS.contains(name));
        let Some(extension) = extension else { return Ok(()) };
        let advice = match extension {
            "pandas.period" => "convert it with to_timestamp()",
            _ => "convert it to a plain type",
        };
        let message =
            format!("column \"{}\" has type {extension} in the file; {advice}", field.name());
        Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
    }

    /// Decodes the values that are stored as fixed-length bytes.
    pub fn decode_array(&self, field_index: usize, array: &ArrayRef) -> ArrayRef {
        let Some(leaf) = &self.leaves[field_index] else { return array.clone() };
        match array.data_type() {
            DataType::List(_) => {
                let (field, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
                let values = self.decode_array(field_index, &values);
                let field = Field::clone(&field).with_data_type(values.data_type().clone());
                Arc::new(ListArray::new(Arc::new(field), offsets, values, nulls))
            }
            DataType::Float16 => Arc::new(
                array.as_primitive::<Float16Type>().unary::<_, Float32Type>(|value| value.to_f32()),
            ),
            DataType::FixedSizeBinary(12) if leaf.converted_type() == ConvertedType::INTERVAL => {
                let values = array.as_fixed_size_binary().iter();
                Arc::new(IntervalMonthDayNanoArray::from_iter(
                    values.map(|bytes| bytes.map(decode_interval)),
                ))
            }
            DataType::FixedSizeBinary(16)
                if leaf.logical_type_ref() == Some(&LogicalType::Uuid) =>
            {
                let values = array.as_fixed_size_binary().iter();
                Arc::new(StringArray::from_iter(values.map(|bytes| bytes.map(format_uuid))))
            }
            _ => array.clone(),
        }
    }
}

/// The `parquet` crate drops the months of an `INTERVAL`. Without the annotation it returns all 12
/// bytes.
fn remove_interval_annotations(node: &TypePtr) -> ParquetResult<TypePtr> {
    Ok(match &**node {
        Type::GroupType { basic_info, fields } => Arc::new(Type::GroupType {
            basic_info: basic_info.clone(),
            fields: fields.iter().map(remove_interval_annotations).collect::<ParquetResult<_>>()?,
        }),
        Type::PrimitiveType { basic_info, physical_type, type_length, .. }
            if basic_info.converted_type() == ConvertedType::INTERVAL =>
        {
            Arc::new(
                Type::primitive_type_builder(basic_info.name(), *physical_type)
                    .with_repetition(basic_info.repetition())
                    .with_length(*type_length)
                    .build()?,
            )
        }
        Type::PrimitiveType { .. } => node.clone(),
    })
}

fn choose_field_type(field: &Field, writer_type: &DataType, is_int96: bool) -> Field {
    if let DataType::Dictionary(_, value_type) = writer_type {
        return choose_field_type(field, value_type, is_int96);
    }
    field.clone().with_data_type(match field.data_type() {
        DataType::List(element) => {
            let writer_type = get_element(writer_type).unwrap_or(element).data_type();
            DataType::List(Arc::new(choose_field_type(element, writer_type, is_int96)))
        }
        // The default of nanoseconds wraps outside the years 1677 to 2262.
        DataType::Timestamp(..) if is_int96 => DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::Int32 | DataType::Int64 if writer_type.is_temporal() => writer_type.clone(),
        other => other.clone(),
    })
}

fn get_element(data_type: &DataType) -> Option<&Field> {
    match data_type {
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::ListView(element)
        | DataType::LargeListView(element)
        | DataType::FixedSizeList(element, _) => Some(element),
        _ => None,
    }
}

/// `bytes` holds the months, days and milliseconds as little-endian 32-bit integers.
fn decode_interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let (words, _) = bytes.as_chunks::<4>();
    let nanoseconds = i64::from(u32::from_le_bytes(words[2])) * 1_000_000;
    IntervalMonthDayNano::new(
        i32::from_le_bytes(words[0]),
        i32::from_le_bytes(words[1]),
        nanoseconds,
    )
}

fn format_uuid(bytes: &[u8]) -> String {
    cutwise_types::format_uuid(bytes.iter().fold(0, |bits, &byte| bits << 8 | u128::from(byte)))
}
