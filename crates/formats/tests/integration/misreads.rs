//! CSV input that resembles other input must load exactly, or be refused.

use cutwise_formats::{DecimalSeparator, FileOptions};
use cutwise_types::{DataType, Result};

use crate::{assert_error, define_columns, read_file};

fn read_csv<const N: usize>(
    content: impl AsRef<[u8]>,
    columns: [(&str, DataType); N],
    decimal_separator: Option<DecimalSeparator>,
) -> Result<String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    let options =
        FileOptions { ignores_extra_columns: true, decimal_separator, ..FileOptions::default() };
    Ok(read_file(file.path(), &define_columns(columns), options)?.join(" "))
}

fn read_value(text: &str, data_type: DataType) -> Result<String> {
    read_csv(format!("value\n\"{text}\"\n"), [("value", data_type)], None)
}

fn read_stations(content: impl AsRef<[u8]>) -> Result<String> {
    read_csv(content, [("station", DataType::Text), ("status", DataType::Text)], None)
}

#[test]
fn prefixed_offset_counts_east_at_any_position() {
    for text in [
        "Fri Jan 31 12:00:00 GMT+02:00 2025",
        "12:00 UTC+2, 31 Jan 2025",
        "Jan-31 2025 05:00 GMT-5 AD",
    ] {
        assert_eq!(read_value(text, DataType::Timestamp).unwrap(), "2025-01-31 10:00:00", "{text}");
    }
    assert_error(read_value("Fri Jan 31 12:00:00 CET+1 2025", DataType::TimestampTz), "ambiguous");
}

#[test]
fn short_row_is_an_error_even_if_its_last_columns_are_not_loaded() {
    assert_error(read_stations("station,status,note\na,b,c\nd,e"), "expected 3 fields, found 2");
    assert_error(read_stations("station,status,\na,b,\nd,\n"), "expected 3 fields, found 2");
    assert_eq!(read_stations("station,status,\na,b\n").unwrap(), "a|b");
}

#[test]
fn title_or_row_that_names_columns_is_not_the_header() {
    let table = "feeder,Station,operator,Status\nF1,Oslo,Ann,open\n";
    for title in ["Station:,all,Status:,all", "status,status,status,status"] {
        assert_eq!(read_stations(format!("{title}\n{table}")).unwrap(), "Oslo|open");
    }
    assert_error(read_stations(format!("Station,all,Status,all\n{table}")), "lines 1 and 2");
    assert_eq!(read_csv("v\nv|v\nv\n", [("v", DataType::Text)], None).unwrap(), "v|v v");
    let columns = [("#", DataType::Integer), ("kwh", DataType::Integer)];
    assert_eq!(read_csv("Report,\n,\n#,%,kwh\n1,9,2\n", columns, None).unwrap(), "1|2");
}

#[test]
fn thousands_groups_have_three_digits_and_one_separator() {
    for (text, separator) in [
        ("1.5E7", Some(DecimalSeparator::Comma)),
        ("1,5e3", Some(DecimalSeparator::Point)),
        ("1 234,567", None),
        ("1 234.567", Some(DecimalSeparator::Comma)),
    ] {
        let result = read_csv(format!("x\n\"{text}\"\n"), [("x", DataType::Double)], separator);
        assert_error(result, "--decimal-");
    }
}

#[test]
fn total_label_is_found_in_any_field() {
    for content in [
        ",station,status\n0,a,5\n1,Total,5\n",
        "status,station\n5,a\n5,Total\n6,b\n11,Total\n",
        "station,status\nnorth,a\nall,Total\n",
        "\"station\",\"status\",\n\"a\",5,\n\"Total\",5,\n",
    ] {
        assert_error(read_stations(content), "looks like a total");
    }
    assert_eq!(read_stations("station,status\na,total\nb,total\n").unwrap(), "a|total b|total");
}

#[test]
fn malformed_utf16_is_an_error() {
    for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
        let encode_file = |last_units: &[u16]| {
            let units = "\u{feff}station\na".encode_utf16().chain(last_units.iter().copied());
            Vec::from_iter(units.flat_map(encode_unit))
        };
        let content = encode_file(&[0xfffd, 0xd83d, 0xde00]);
        assert_eq!(read_stations(&content).unwrap(), "a\u{fffd}\u{1f600}");
        for content in [&content[..content.len() - 1], &encode_file(&[0xd83d, 0x0a, 0x62])] {
            assert_error(read_stations(content), "line 2: column \"station\": malformed UTF-16");
        }
    }
}

#[test]
fn array_elements_get_the_checks_of_scalars() {
    for text in ["{5}", "{@ 5}", "{1 day 5}", "{5 ago}"] {
        assert_error(read_value(text, DataType::Interval.to_array()), "add its unit");
    }
    assert_error(read_value("{05:00+02}", DataType::Time.to_array()), "offset");
    let intervals = read_value("{5 min,NULL,0}", DataType::Interval.to_array());
    assert_eq!(intervals.unwrap(), "{00:05:00,NULL,00:00:00}");
}

#[test]
fn integer_may_have_an_exponent() {
    for (text, expected) in [
        ("1e3", "1000"),
        ("1e+05", "100000"),
        ("-1.25E+2", "-125"),
        ("1e18", "1000000000000000000"),
    ] {
        assert_eq!(read_value(text, DataType::BigInt).unwrap(), expected);
    }
    assert_error(read_value("1.25e1", DataType::BigInt), "1.25e1");
    assert_error(read_value("1e10", DataType::Integer), "out of range");
    assert_error(read_value("7.07058E+17", DataType::BigInt), "spreadsheet");
}

#[test]
fn csv_may_start_and_end_with_the_parquet_signature() {
    let rows = read_csv("PAR1\nvalue PAR1", [("par1", DataType::Text)], None);
    assert_eq!(rows.unwrap(), "value PAR1");
}

#[test]
fn compact_spellings_of_ambiguous_times_are_errors() {
    for text in ["1h30", "2h05", "1d12", "1h30 ago", "1h1.5"] {
        assert_error(read_value(text, DataType::Interval), "add its unit");
    }
    for (text, expected) in
        [("1h00", "01:00:00"), ("1d 2:30", "1 day 02:30:00"), ("1-2", "1 year 2 mons")]
    {
        assert_eq!(read_value(text, DataType::Interval).unwrap(), expected);
    }
    let read_time = |time| read_value(&format!("2025-01-31 {time}"), DataType::Timestamp);
    for time in ["0800-0815", "1300-1400", "08:00-0815"] {
        assert_error(read_time(time), "range");
    }
    for time in ["12:00 CET1", "12:00 GMT2", "12:00UTC02"] {
        assert_error(read_time(time), "ambiguous");
    }
    for time in ["0700-0500", "08:30-0330", "07:00-05", "12:00 UTC0"] {
        assert_eq!(read_time(time).unwrap(), "2025-01-31 12:00:00");
    }
    for text in ["12:00 31-Jan-2025", "12:00 2025-01-31"] {
        let result = read_value(text, DataType::Timestamp);
        assert!(!result.is_err_and(|error| error.message.contains("range of times")), "{text}");
    }
}

#[test]
fn longest_exported_interval_is_loaded() {
    for text in ["2147483648:00:00", "2562047788:00:54.775807", "-2562047788:00:54.775807"] {
        assert_eq!(read_value(text, DataType::Interval).unwrap(), text);
    }
    assert_error(read_value("2562047789:00:00", DataType::Interval), "out of range");
}
