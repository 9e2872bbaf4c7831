use std::path::Path;
use std::sync::Arc;

use arrow_array::types::{Int8Type, Int64Type};
use arrow_array::{
    Array, ArrayRef, Date64Array, Decimal128Array, DictionaryArray, DurationSecondArray,
    Float64Array, Int32Array, Int64Array, LargeListArray, NullArray, RecordBatch, StringViewArray,
    Time32SecondArray, Time64NanosecondArray, TimestampNanosecondArray, TimestampSecondArray,
    UInt64Array,
};
use cutwise_formats::FileOptions;
use cutwise_types::{DataType, Result};
use parquet::arrow::ArrowWriter;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::{assert_error, define_columns, read_file};

const MONEY: DataType = DataType::Numeric(Some((6, 2)));

pub fn write_array(array: impl Array + 'static) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::with_suffix(".parq").unwrap();
    let batch =
        RecordBatch::try_from_iter_with_nullable([("Value", Arc::new(array) as ArrayRef, true)])
            .unwrap();
    let mut writer = ArrowWriter::try_new(file.as_file(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    file
}

fn convert(array: impl Array + 'static, data_type: DataType) -> Result<String> {
    let columns = define_columns([("value", data_type)]);
    Ok(read_file(write_array(array).path(), &columns, FileOptions::default())?.join(" "))
}

/// Reads one of the files that `files/generate.py` writes.
fn read_fixture<const N: usize>(
    name: &str,
    columns: [(&str, DataType); N],
    ignores_extra_columns: bool,
) -> Result<Vec<String>> {
    let path = Path::new("tests/integration/files").join(name);
    let options = FileOptions { ignores_extra_columns, ..FileOptions::default() };
    read_file(&path, &define_columns(columns), options)
}

fn build_decimals(mantissas: Vec<i128>, scale: i8) -> Decimal128Array {
    Decimal128Array::from(mantissas).with_precision_and_scale(38, scale).unwrap()
}

#[test]
fn physical_types_of_common_writers_convert_without_loss() {
    let lists =
        LargeListArray::from_iter_primitive::<Int64Type, _, _>([Some(vec![Some(1), None]), None]);
    let cases = [
        (convert(Int64Array::from(vec![Some(-7), None]), DataType::SmallInt), "-7 NULL"),
        (convert(Float64Array::from(vec![Some(3.0), None]), DataType::BigInt), "3 NULL"),
        (convert(Float64Array::from(vec![0.1 + 0.2]), MONEY), "0.30"),
        (convert(Int32Array::from(vec![None]), DataType::Text), "NULL"),
        (convert(NullArray::new(1), DataType::Date), "NULL"),
        (convert(build_decimals(vec![-1500], 3), MONEY), "-1.50"),
        (
            convert(build_decimals(vec![10i128.pow(20)], 0), DataType::Numeric(Some((38, 0)))),
            "100000000000000000000",
        ),
        (convert(StringViewArray::from(vec!["2024-02-29"]), DataType::Date), "2024-02-29"),
        (convert(DictionaryArray::<Int8Type>::from_iter(["a", "b", "a"]), DataType::Text), "a b a"),
        (
            convert(
                TimestampNanosecondArray::from(vec![2000]).with_timezone("+02:00"),
                DataType::TimestampTz,
            ),
            "1970-01-01 00:00:00.000002+00",
        ),
        (
            convert(Time64NanosecondArray::from(vec![61_000_001_500]), DataType::Time),
            "00:01:01.000002",
        ),
        (convert(lists, DataType::Integer.to_array()), "{1,NULL} NULL"),
    ];
    for (actual, expected) in cases {
        assert_eq!(actual.unwrap(), expected);
    }
}

#[test]
fn values_that_do_not_fit_are_errors() {
    assert_error(
        convert(Int64Array::from(vec![1, 40_000]), DataType::SmallInt),
        "row 2: column \"value\"",
    );
    assert_error(
        convert(UInt64Array::from(vec![u64::MAX]), DataType::BigInt),
        "18446744073709551615",
    );
    assert_error(convert(Float64Array::from(vec![1.5]), DataType::Integer), "1.5");
    assert_error(convert(build_decimals(vec![1501], 3), MONEY), "1.501 has more decimal places");
    assert_error(convert(build_decimals(vec![1_000_000], 2), MONEY), "overflow");
    assert_error(
        convert(TimestampNanosecondArray::from(vec![2000]), DataType::Date),
        "cannot represent",
    );
    assert_error(
        convert(Int32Array::from(vec![1]), DataType::Date),
        "Int32 in the file and date in the table",
    );
}

#[test]
fn int96_timestamps_outside_the_range_of_nanoseconds_are_exact() {
    let schema = "message readings { required int96 single;
        required group several (LIST) { repeated group list { required int96 element; } } }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let file = tempfile::NamedTempFile::with_suffix(".parquet").unwrap();
    let mut writer = SerializedFileWriter::new(file.as_file(), schema, Arc::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    // The days are PostgreSQL's `to_char(date, 'J')`.
    for (julian_day, definition_level) in [(5_373_484, 0), (2_305_448, 1)] {
        let mut column = row_group.next_column().unwrap().unwrap();
        let values = [Int96::from(vec![1_000_001_000, 0, julian_day])];
        column
            .typed::<Int96Type>()
            .write_batch(&values, Some(&[definition_level]), Some(&[0]))
            .unwrap();
        column.close().unwrap();
    }
    row_group.close().unwrap();
    writer.close().unwrap();
    let columns = define_columns([
        ("single", DataType::Timestamp),
        ("several", DataType::Timestamp.to_array()),
    ]);
    assert_eq!(
        read_file(file.path(), &columns, FileOptions::default()).unwrap(),
        ["9999-12-31 00:00:01.000001|{\"1600-01-01 00:00:01.000001\"}"]
    );
}

/// The `parquet` crate writes no checksums. PyArrow wrote the file, with `write_page_checksum` and
/// without compression, a dictionary or statistics.
#[test]
fn page_that_fails_its_checksum_is_an_error() {
    let file = tempfile::NamedTempFile::with_suffix(".parquet").unwrap();
    let read_content = |content: &[u8]| {
        std::fs::write(file.path(), content).unwrap();
        read_file(file.path(), &define_columns([("value", DataType::Text)]), FileOptions::default())
    };
    let mut content = *include_bytes!("checksum.parquet");
    assert_eq!(read_content(&content).unwrap(), ["north"]);
    let offset = content.windows(5).position(|bytes| bytes == b"north").unwrap();
    content[offset] = b'f';
    assert_error(read_content(&content), "checksum");
}

#[test]
fn temporal_values_stored_as_bare_integers_keep_their_meaning() {
    let cases: [(ArrayRef, _, _); 4] = [
        (Arc::new(DurationSecondArray::from(vec![900])), DataType::Interval, "00:15:00"),
        (
            Arc::new(TimestampSecondArray::from(vec![900])),
            DataType::Timestamp,
            "1970-01-01 00:15:00",
        ),
        (Arc::new(Time32SecondArray::from(vec![900])), DataType::Time, "00:15:00"),
        (Arc::new(Date64Array::from(vec![86_400_000])), DataType::Date, "1970-01-02"),
    ];
    for (array, data_type, expected) in cases {
        assert_error(convert(array.clone(), DataType::BigInt), "and bigint in the table");
        assert_eq!(convert(array, data_type).unwrap(), expected);
    }
    assert_error(convert(StringViewArray::from(vec!["15"]), DataType::Interval), "add its unit");
}

#[test]
fn durations_of_pandas_polars_and_duckdb_load_only_as_intervals() {
    for (name, expected) in [
        ("pandas.parquet", "00:15:00"),
        ("polars.parquet", "00:15:00"),
        ("duckdb.parquet", "1 year 2 mons 3 days 00:15:00"),
    ] {
        let read = |data_type| read_fixture(name, [("duration", data_type)], true);
        assert_eq!(read(DataType::Interval).unwrap(), [expected, "NULL"], "{name}");
        assert_error(read(DataType::BigInt), "and bigint in the table");
    }
    let read = |data_type: DataType| {
        read_fixture("polars.parquet", [("durations", data_type.to_array())], true)
    };
    assert_eq!(read(DataType::Interval).unwrap(), ["{00:15:00}", "NULL"]);
    assert_error(read(DataType::BigInt), "in the table");
}

#[test]
fn pandas_period_is_an_error() {
    let result = read_fixture("pandas.parquet", [("year", DataType::Integer)], true);
    assert_error(result, "column \"year\" has type pandas.period");
}

#[test]
fn uuid_and_half_precision_columns_load() {
    assert_eq!(
        read_fixture("duckdb.parquet", [("id", DataType::Text)], true).unwrap(),
        ["00112233-4455-6677-8899-aabbccddeeff", "NULL"]
    );
    assert_eq!(
        read_fixture("pandas.parquet", [("half", DataType::Real)], true).unwrap(),
        ["1.5", "-0.25"]
    );
    assert_error(
        read_fixture("pandas.parquet", [("half", DataType::Real)], false),
        "--ignore-extra-columns",
    );
}

#[test]
fn pandas_index_loads_only_if_it_has_a_name() {
    let rows = read_fixture("pandas_unnamed_index.parquet", [("kwh", DataType::BigInt)], false);
    assert_eq!(rows.unwrap(), ["5", "6", "7"]);
    let columns = [("meter_id", DataType::BigInt), ("kwh", DataType::BigInt)];
    let rows = read_fixture("pandas_range_index.parquet", columns, false);
    assert_eq!(rows.unwrap(), ["10|5", "12|6", "14|7"]);
}

#[test]
fn range_index_that_the_table_lacks_is_an_extra_column() {
    let read_rows = |ignores_extra_columns| {
        let columns = [("kwh", DataType::BigInt)];
        read_fixture("pandas_range_index.parquet", columns, ignores_extra_columns)
    };
    assert_error(read_rows(false), "--ignore-extra-columns");
    assert_eq!(read_rows(true).unwrap(), ["5", "6", "7"]);
}

#[test]
fn whole_float_keeps_its_value() {
    for data_type in [DataType::BigInt, DataType::Numeric(None)] {
        let singles = arrow_array::Float32Array::from(vec![2f32.powi(30), -123_456_792.0]);
        assert_eq!(convert(singles, data_type.clone()).unwrap(), "1073741824 -123456792");
        let doubles = Float64Array::from(vec![2f64.powi(60)]);
        assert_eq!(convert(doubles, data_type).unwrap(), "1152921504606846976");
    }
    let lists = LargeListArray::from_iter_primitive::<arrow_array::types::Float32Type, _, _>([
        Some([Some(0.1)]),
    ]);
    assert_eq!(convert(lists, DataType::Double.to_array()).unwrap(), "{0.10000000149011612}");
}

#[test]
fn sentinel_of_a_timestamp_is_never_a_finite_time() {
    let infinities = vec![-i64::MAX, i64::MAX];
    for result in [
        convert(TimestampNanosecondArray::from(infinities.clone()), DataType::Timestamp),
        convert(TimestampSecondArray::from(infinities), DataType::Timestamp),
    ] {
        assert_eq!(result.unwrap(), "-infinity infinity");
    }
    for result in [
        convert(TimestampNanosecondArray::from(vec![i64::MIN]), DataType::Timestamp),
        convert(arrow_array::DurationNanosecondArray::from(vec![i64::MIN]), DataType::Interval),
    ] {
        assert_error(result, "cannot represent");
    }
}

#[test]
fn missing_timestamp_of_pandas_is_an_error_in_every_unit() {
    let arrays: [ArrayRef; 3] = [
        Arc::new(TimestampSecondArray::from(vec![i64::MIN])),
        Arc::new(arrow_array::TimestampMillisecondArray::from(vec![i64::MIN])),
        Arc::new(arrow_array::TimestampMicrosecondArray::from(vec![i64::MIN])),
    ];
    for array in arrays {
        assert_error(convert(array, DataType::Timestamp), "cannot represent");
    }
}

#[test]
fn infinities_convert_between_dates_and_timestamps() {
    for result in [
        convert(arrow_array::Date32Array::from(vec![-i32::MAX, i32::MAX]), DataType::Timestamp),
        convert(TimestampSecondArray::from(vec![-i64::MAX, i64::MAX]), DataType::Date),
    ] {
        assert_eq!(result.unwrap(), "-infinity infinity");
    }
}

#[test]
fn partitioned_frame_that_does_not_store_its_named_index_is_an_error() {
    let columns = ["meter_id", "kwh", "day"].map(|name| (name, DataType::BigInt));
    assert_error(read_fixture("pandas_partitioned", columns, false), "index=True");
}
