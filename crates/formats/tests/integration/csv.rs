use cutwise_formats::{DateOrder, DecimalSeparator, FileOptions};
use cutwise_types::{DataType, Result};

use crate::{assert_error, define_columns, read_file};

const CLEAN: &str = "meter_id,name,day,kwh\n1,5\" pipe,2024-02-01,1234.5\n2,,2024-01-31,\n";
const EXPECTED: [&str; 2] = ["1|5\" pipe|2024-02-01|1234.500", "2|NULL|2024-01-31|NULL"];

fn read_csv(content: impl AsRef<[u8]>, options: FileOptions) -> Result<Vec<String>> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("readings.csv");
    std::fs::write(&path, content).unwrap();
    let columns = define_columns([
        ("meter_id", DataType::BigInt),
        ("name", DataType::Text),
        ("day", DataType::Date),
        ("kwh", DataType::Numeric(Some((12, 3)))),
    ]);
    read_file(&path, &columns, options)
}

#[test]
fn ordinary_spellings_give_the_same_rows() {
    let variants = [
        CLEAN.to_owned(),
        CLEAN.trim_end().to_owned(),
        format!("\u{feff}{CLEAN}"),
        format!("sep=,\nReadings by day,,,\n\n{CLEAN},,,\n  \n"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', ", "),
        CLEAN.replace("meter_id", "Meter ID"),
        CLEAN.replace("\n1,", "\n1.0,"),
        CLEAN.replace("1234.5", "\"1,234.5\""),
        CLEAN.replace("1234.5", "12345e\u{2212}1"),
        CLEAN.replace("2024-02-01", "01.02.2024"),
        CLEAN.replace("2024-02-01", "2024/2/1"),
        CLEAN.replace("2024-02-01", "1 Feb 2024"),
        CLEAN.replace("2024-01-31", "31/01/2024"),
        "kwh,day,name,meter_id\n\"1234.5\",2024-02-01,\"5\"\" pipe\",1\n\"\",2024-01-31,,2"
            .to_owned(),
    ];
    for variant in variants {
        assert_eq!(read_csv(&variant, FileOptions::default()).unwrap(), EXPECTED, "{variant:?}");
    }
    let rows = read_csv(CLEAN.replace("1234", "\u{2212}1234"), FileOptions::default()).unwrap();
    assert_eq!(rows[0], EXPECTED[0].replace("1234", "-1234"));
    let utf16: Vec<u8> =
        format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_csv(utf16, FileOptions::default()).unwrap(), EXPECTED);
}

#[test]
fn ambiguous_spellings_need_an_option() {
    let defaults = FileOptions::default();
    let cases = [
        (
            CLEAN.replace('\n', ",remark\n"),
            "\"remark\" is not in the table",
            FileOptions { ignores_extra_columns: true, ..defaults },
        ),
        (
            CLEAN.replace("1234.5", "\"1234,5\""),
            "--decimal-comma",
            FileOptions { decimal_separator: Some(DecimalSeparator::Comma), ..defaults },
        ),
        (
            CLEAN.replace("1234.5", "\"1.234,5\""),
            "--decimal-comma",
            FileOptions { decimal_separator: Some(DecimalSeparator::Comma), ..defaults },
        ),
        (
            CLEAN.replace("2024-02-01", "01/02/2024"),
            "--date-order",
            FileOptions { date_order: Some(DateOrder::DayFirst), ..defaults },
        ),
        (
            CLEAN
                .replace("meter_id,name,day,kwh", r#""meter_id","name","day","kwh""#)
                .replace("2,,2024-01-31,", r#""2","","2024-01-31","""#),
            "--quoted-empty",
            FileOptions { is_quoted_empty_null: Some(true), ..defaults },
        ),
        (
            CLEAN.split_once('\n').unwrap().1.to_owned(),
            "--no-header",
            FileOptions { is_headerless: true, ..defaults },
        ),
    ];
    for (content, expected_text, options) in cases {
        assert_error(read_csv(&content, defaults), expected_text);
        assert_eq!(read_csv(&content, options).unwrap(), EXPECTED);
    }
}

#[test]
fn errors_name_the_file_line_column_and_value() {
    let cases = [
        (CLEAN.replace("\n2,", "\nTotal,"), "readings.csv: line 3: column \"meter_id\""),
        (CLEAN.replace("\n2,", "\n2.000,"), "\"2.000\""),
        (CLEAN.replace("2024-02-01", "45323"), "\"45323\" is ambiguous"),
        (CLEAN.replace("2024-02-01", "01/02/24"), "\"01/02/24\" is ambiguous"),
        (CLEAN.replace("1234.5", "1234,5"), "line 2: field 5 (\"5\") has no column"),
        (CLEAN.replace(",1234.5", ""), "line 2: expected 4 fields, found 3"),
        (CLEAN.replace("kwh", "mwh"), "line 1: column \"mwh\" is not in the table"),
        (CLEAN.replace("kwh", "DAY"), "column \"DAY\" appears more than once"),
        ("name,kwh\nnorth,1\nTotal,1\n".into(), "line 3: the last row looks like a total"),
        (String::new(), "the file is empty"),
    ];
    for (content, expected_text) in cases {
        assert_error(read_csv(content, FileOptions::default()), expected_text);
    }
    assert_error(read_csv(b"name\nS\xfcd\n", FileOptions::default()), "is not UTF-8");
}

#[test]
fn rows_that_span_read_buffers_are_complete() {
    let lines = (0..100_000).map(|id| format!("{id},\"a\r\nb\",,\r\n"));
    let content: String =
        ["meter_id,name,day,kwh\r\n".to_owned()].into_iter().chain(lines).collect();
    let expected = (0..100_000).map(|id| format!("{id}|a\r\nb|NULL|NULL"));
    assert!(read_csv(content, FileOptions::default()).unwrap().into_iter().eq(expected));
}

#[test]
fn point_that_may_separate_thousands_needs_an_option_or_evidence() {
    let read = |content: &str, decimal_separator| {
        read_csv(content, FileOptions { decimal_separator, ..FileOptions::default() })
    };
    let semicolons = "meter_id;name;day;kwh\n1;a;2025-04-03;987\n2;b;2025-04-03;1.234\n";
    let dotted_dates = semicolons.replace(';', "\t").replace("2025-04-03", "03.04.2025");
    for content in [semicolons, &dotted_dates] {
        assert_error(
            read(content, None),
            "line 3: column \"kwh\": the number \"1.234\" is ambiguous",
        );
        assert_eq!(
            read(content, Some(DecimalSeparator::Comma)).unwrap()[1],
            "2|b|2025-04-03|1234.000"
        );
        assert_eq!(
            read(content, Some(DecimalSeparator::Point)).unwrap()[1],
            "2|b|2025-04-03|1.234"
        );
        assert_eq!(
            read(&content.replace("987", "0.987"), None).unwrap()[1],
            "2|b|2025-04-03|1.234"
        );
    }
    assert_eq!(read(&semicolons.replace(';', ","), None).unwrap()[1], "2|b|2025-04-03|1.234");
    let grouped = semicolons.replace("1.234", "1,234");
    assert_eq!(
        read(&grouped, Some(DecimalSeparator::Point)).unwrap()[1],
        "2|b|2025-04-03|1234.000"
    );
}

#[test]
fn point_before_three_digits_is_ambiguous_unless_commas_separate_the_fields() {
    for delimiter in ["\t", "|"] {
        let content = "meter_id,kwh\n1,1.234\n".replace(',', delimiter);
        assert_error(read_csv(content, FileOptions::default()), "--decimal-point");
    }
}

#[test]
fn text_after_a_closing_quote_is_an_error() {
    for row in [r#"1,"pipe \"B\" leaks""#, "1,\"open\n2,\"b\"", r#"1,"Big" Jim"#, r#"1,"" "x""#] {
        let result = read_csv(format!("meter_id,name\n{row}\n"), FileOptions::default());
        assert_error(result, "line 2: field 2 continues after its closing quote");
    }
}

#[test]
fn row_that_names_other_columns_is_not_taken_for_the_header() {
    let options = FileOptions { ignores_extra_columns: true, ..FileOptions::default() };
    let result = read_csv("name,kind\nfeeder,asset\nday,kwh\n2024-01-01,5\n", options);
    assert_error(result, "lines 1 and 3 could both be the header");
}

#[test]
fn repeated_total_label_after_a_date_is_a_category() {
    let content = "day,name\n2024-01-01,L1\n2024-01-01,Total\n2024-01-02,L1\n2024-01-02,Total\n";
    assert_eq!(read_csv(content, FileOptions::default()).unwrap().len(), 4);
}

#[test]
fn row_of_nulls_in_an_export_is_not_skipped() {
    let content = format!("{CLEAN},,,\n");
    assert_error(read_csv(&content, FileOptions::default()), "line 4: every field is empty");
    for content in [content.replace('\n', "\r\n"), format!("{CLEAN}\n \n")] {
        assert_eq!(read_csv(content, FileOptions::default()).unwrap(), EXPECTED);
    }
}

#[test]
fn exported_value_that_names_more_columns_is_not_taken_for_the_header() {
    let result = read_csv("name\nnorth\nday;kwh\n", FileOptions::default());
    assert_error(result, "lines 1 and 3 could both be the header");
}

#[test]
fn delimiter_is_not_taken_for_punctuation_of_a_name() {
    let options = FileOptions { ignores_extra_columns: true, ..FileOptions::default() };
    for content in ["name;;\r\nx;;\r\n", "name\t\nx\t\n", ";name\n0;x\n", "#|name\n1|x\n"] {
        assert_eq!(read_csv(content, options).unwrap(), ["x"]);
    }
    for content in ["na;me\nx;1\n", "meter_id,name;;\n1,x;;\n", "|name,kwh\n|x,1\n"] {
        assert_error(read_csv(content, options), "pass --delimiter");
    }
    assert_eq!(read_csv("\"na;me\"\nx;1\n", options).unwrap(), ["x;1"]);
    let options = FileOptions { delimiter: Some(b','), ..options };
    assert_eq!(read_csv("na;me\nx;1\n", options).unwrap(), ["x;1"]);
}
