use cutwise_formats::{CopyDecoder, CopyEncoder, CopyEncoding, CsvDialect, decode_binary_value};
use cutwise_types::{Batch, DataType, Result, TimeZone, Value};

use crate::{assert_error, define_columns};

fn list_encodings() -> [CopyEncoding; 4] {
    let dialect = CsvDialect { has_inner_quotes: true, ..CsvDialect::for_file(b',') };
    [
        CopyEncoding::Text { delimiter: b'\t', null_text: "\\N".into() },
        CopyEncoding::Csv { dialect, null_text: String::new() },
        CopyEncoding::Csv {
            dialect: CsvDialect { escape: b'\\', ..dialect },
            null_text: "NA".into(),
        },
        CopyEncoding::Binary,
    ]
}

fn decode_in_chunks(
    encoding: &CopyEncoding,
    data: &[u8],
    chunk_bytes: usize,
) -> Result<Vec<Vec<Value>>> {
    let columns = define_columns([("note", DataType::Text), ("id", DataType::Integer)]);
    let mut decoder = CopyDecoder::new(encoding.clone(), true, columns, TimeZone::UTC);
    let mut rows = Vec::new();
    for chunk in data.chunks(chunk_bytes) {
        rows.extend(decoder.decode_chunk(chunk, false)?.to_rows());
    }
    rows.extend(decoder.decode_chunk(&[], true)?.to_rows());
    Ok(rows)
}

#[test]
fn rows_round_trip_for_every_chunk_size() {
    let texts = ["", "NA", "\\N", "\\.", "a,b\tc", "\"quoted\"", "line\r\nbreak", "süd\\"];
    let notes = texts.map(Value::from).into_iter().chain([Value::Null]);
    let rows: Vec<_> = notes.zip(0..).map(|(note, id)| vec![note, Value::Integer(id)]).collect();
    let batch = Batch::from_rows(2, &rows);
    for encoding in list_encodings() {
        let encoder =
            CopyEncoder::new(encoding.clone(), [DataType::Text, DataType::Integer], TimeZone::UTC);
        let mut data = Vec::new();
        encoder.encode_header(Some(vec!["note", "id"]), &mut data);
        (0..rows.len()).for_each(|row| encoder.encode_row(&batch, row, &mut data));
        encoder.encode_trailer(&mut data);
        for chunk_bytes in 1..=data.len() {
            assert_eq!(
                decode_in_chunks(&encoding, &data, chunk_bytes).unwrap(),
                rows,
                "{encoding:?}"
            );
        }
    }
}

#[test]
fn text_format_decodes_numeric_escapes_and_the_end_marker() {
    let rows = decode_in_chunks(&list_encodings()[0], b"header\r\n\\101\\x42\\q\t1\r\n\\.\r\n", 1);
    assert_eq!(rows.unwrap(), [[Value::from("ABq"), Value::Integer(1)]]);
}

#[test]
fn errors_name_the_line_and_column() {
    let [text, csv, _, binary] = list_encodings();
    assert_error(decode_in_chunks(&csv, b"header\n\"a\nb\",1\nc,x\n", 3), "line 4: column \"id\"");
    assert_error(decode_in_chunks(&csv, b"header\n\"a,1\n", 3), "line 2: unterminated");
    assert_error(decode_in_chunks(&text, b"header\na\t1\t2\n", 3), "expected 2 fields, found 3");
    assert_error(decode_in_chunks(&text, b"header\n\xff\t1\n", 3), "not UTF-8");
    assert_error(
        decode_in_chunks(&binary, b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0", 3),
        "ends inside a row",
    );
}

/// PostgreSQL also rejects the line breaks and the misplaced marker. It discards rows after a marker.
#[test]
fn ambiguous_line_breaks_and_end_markers_are_errors() {
    let [text, csv, ..] = list_encodings();
    for chunk_bytes in [1, 100] {
        for (encoding, data, expected_text) in [
            (&text, &b"header\na\t1\rb\t2\n"[..], "line 2: the line ends with \\r,"),
            (&csv, b"header\r\na,1\nb,2\r\n", "line 2: the line ends with \\n,"),
            (&text, b"header\na\\.b\t1\n", "line 2: the end-of-data marker"),
            (&text, b"header\n\\.b\t1\n", "line 2: the end-of-data marker"),
            (&csv, b"header\n\\.\nb,2\n", "line 3: data follows"),
        ] {
            assert_error(decode_in_chunks(encoding, data, chunk_bytes), expected_text);
        }
    }
}

#[test]
fn binary_header_may_have_an_extension_but_no_critical_flag() {
    let decode = |header: &[u8]| {
        let data =
            [b"PGCOPY\n\xff\r\n\0", header, b"\0\x02\0\0\0\x01a\xff\xff\xff\xff\xff\xff"].concat();
        decode_in_chunks(&CopyEncoding::Binary, &data, 1)
    };
    assert_eq!(decode(b"\0\0\0\x01\0\0\0\x02xy").unwrap(), [[Value::from("a"), Value::Null]]);
    assert_error(decode(b"\0\x01\0\0\0\0\0\0"), "header is invalid");
    assert_error(decode_in_chunks(&CopyEncoding::Binary, b"", 1), "header is invalid");
}

#[test]
fn binary_array_must_have_the_element_type_of_its_column() {
    // `array_send('{1}'::real[])`.
    let bytes = [1, 0, 700, 1, 1, 4, 1f32.to_bits()].map(u32::to_be_bytes).concat();
    let expected = Value::Array([Value::Float(1.0)].into());
    assert_eq!(decode_binary_value(&bytes, &DataType::Real.to_array()), Ok(expected));
    assert_error(decode_binary_value(&bytes, &DataType::Integer.to_array()), "OID 700");
}

#[test]
fn csv_end_marker_without_a_line_break_is_a_value() {
    let [_, csv, ..] = list_encodings();
    let columns = define_columns([("note", DataType::Text)]);
    let batch = CopyDecoder::new(csv, false, columns, TimeZone::UTC).decode_chunk(b"a\n\\.", true);
    assert_eq!(batch.unwrap().to_rows(), [[Value::from("a")], [Value::from("\\.")]]);
}

#[test]
fn final_backslash_is_not_part_of_the_null_marker() {
    let encoding = CopyEncoding::Text { delimiter: b'\t', null_text: String::new() };
    let rows = decode_in_chunks(&encoding, b"note\tid\na\t\\", 1).unwrap();
    assert_eq!(rows, [["a".into(), Value::Null]]);
}
