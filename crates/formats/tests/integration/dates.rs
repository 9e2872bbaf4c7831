use cutwise_formats::{DateOrder, FileOptions};
use cutwise_types::{DataType, Result};

use crate::parquet::write_array;
use crate::{assert_error, define_columns, read_file};

/// Returns the results from a CSV field and from a Parquet string.
fn read_text(
    text: &str,
    data_type: DataType,
    date_order: Option<DateOrder>,
) -> [Result<Vec<String>>; 2] {
    let csv_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&csv_file, format!("value\n\"{text}\"\n")).unwrap();
    let columns = define_columns([("value", data_type)]);
    let options = FileOptions { date_order, ..FileOptions::default() };
    [csv_file, write_array(arrow_array::StringArray::from(vec![text]))]
        .map(|file| read_file(file.path(), &columns, options))
}

#[test]
fn every_numeric_date_follows_the_date_order() {
    let dates = ["03/04/2025", "3-4-2025", "03 04 2025", "3.4.2025", "3. 4. 2025"];
    let layouts = [
        "{} 13:00",
        "{}, 13:00:00",
        "{},13:00",
        "{}T13:00",
        "{}t13:00",
        "{}\t13:00",
        "13:00 {}",
        "Thu {} 13:00",
        "Thursday, {} at 1:00 PM",
        "{}, 1:00:00\u{202f}PM",
        "{} 9:00 America/Martinique",
    ];
    for (date, layout) in dates.iter().flat_map(|date| layouts.map(|layout| (date, layout))) {
        let text = layout.replace("{}", date);
        let day_first = "2025-04-03 13:00:00";
        for (date_order, expected) in [
            (Some(DateOrder::DayFirst), Some(day_first)),
            (Some(DateOrder::MonthFirst), Some("2025-03-04 13:00:00")),
            (None, date.contains('.').then_some(day_first)),
        ] {
            for result in read_text(&text, DataType::Timestamp, date_order) {
                match expected {
                    Some(expected) => assert_eq!(result.unwrap(), [expected], "{text}"),
                    None => assert_error(result, "--date-order"),
                }
            }
        }
    }
}

#[test]
fn array_elements_follow_the_date_order() {
    for result in
        read_text("{03/04/2025,NULL}", DataType::Date.to_array(), Some(DateOrder::DayFirst))
    {
        assert_eq!(result.unwrap(), ["{2025-04-03,NULL}"]);
    }
}

#[test]
fn two_digit_year_is_an_error() {
    for text in ["03/04/25, 13:00", "030425 13:00", "Thu 03.04.25"] {
        for result in read_text(text, DataType::Timestamp, Some(DateOrder::DayFirst)) {
            assert_error(result, "write it as YYYY-MM-DD");
        }
    }
}

#[test]
fn offset_counts_east_of_utc_in_both_timestamp_types() {
    let zones = ["GMT+2", "GMT+02:00", "utc+2", "UTC +02:00", "GMT+0200", "+02", "Etc/GMT-2"];
    let texts = zones.map(|zone| format!("03/04/2025 14:00:00 {zone}"));
    for text in
        texts.iter().map(String::as_str).chain(["3-Apr-2025 7:00GMT-5", "2025-04-03 08:30-03:30"])
    {
        for (data_type, expected) in [
            (DataType::TimestampTz, "2025-04-03 12:00:00+00"),
            (DataType::Timestamp, "2025-04-03 12:00:00"),
        ] {
            for result in read_text(text, data_type, Some(DateOrder::DayFirst)) {
                assert_eq!(result.unwrap(), [expected], "{text}");
            }
        }
    }
}

#[test]
fn historical_offset_is_not_a_range() {
    for result in read_text("1970-01-01 00:00:00-00:44:30", DataType::Timestamp, None) {
        assert_eq!(result.unwrap(), ["1970-01-01 00:44:30"]);
    }
}

#[test]
fn offset_that_cannot_be_applied_is_an_error() {
    for (text, data_type, expected) in [
        ("2025-04-03 14:00 CET+1", DataType::TimestampTz, "ambiguous"),
        ("1 Mar 2025 00:00-00:15", DataType::Timestamp, "range"),
        ("2025-03-01 06:30 - 06:45", DataType::TimestampTz, "range"),
        ("2025-03-01 12:00-13:00", DataType::TimestampTz, "range"),
        ("2025-03-01 13:00:00-13:15:00", DataType::Timestamp, "range"),
        ("2025-03-01 03:00:00 - 03:14:59", DataType::Timestamp, "range"),
        ("14:00:00+02", DataType::Time, "offset"),
        ("14:00:00 GMT+2", DataType::Time, "offset"),
    ] {
        for result in read_text(text, data_type, None) {
            assert_error(result, expected);
        }
    }
}
