//! Prints the size and speed of the batch encoding on typical messages, beside postcard and zstd.
//!
//! Run `cargo run --release -p cutwise-encoding --example encoding_sizes`.

use std::hint::black_box;
use std::time::Instant;

use cutwise_encoding::{decode_batch, encode_unordered_batch};
use cutwise_types::{Batch, ExactFloat, Numeric, Value, compare_rows, mix_bits};

const REPEAT_COUNT: usize = 200;

fn time_fastest_microseconds<T>(work: impl Fn() -> T) -> f64 {
    let time_work = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..REPEAT_COUNT).map(time_work).min().unwrap_or_default().as_secs_f64() * 1e6
}

/// `create_row` receives a row number and 64 random bits.
fn report_message(name: &str, row_count: u64, create_row: impl Fn(i64, u64) -> Vec<Value>) {
    let mut rows: Vec<_> =
        (0..row_count).map(|row| create_row(row as i64, mix_bits(row))).collect();
    let batch = Batch::from_rows(rows[0].len(), &rows);
    let encoded = encode_unordered_batch(&batch);
    rows.sort_by(|left, right| compare_rows(left, right));
    let serialized =
        postcard::to_stdvec(&Batch::from_rows(rows[0].len(), &rows)).expect("a batch serializes");
    let compressed = zstd::bulk::compress(&serialized, 3).expect("zstd compresses any bytes");
    println!(
        "| {name} | {row_count} | {} | {} | {} | {:.1} | {:.1} |",
        serialized.len(),
        compressed.len(),
        encoded.len(),
        time_fastest_microseconds(|| encode_unordered_batch(&batch)),
        time_fastest_microseconds(|| decode_batch(&encoded)),
    );
}

fn main() {
    let to_key = |bits: u64| (bits % 5_000_000) as i64;
    let to_sum = |bits: u64| Value::Numeric(Numeric::new(bits >> 40, 3));
    let to_float_sum = |bits: u64| {
        Value::ExactFloat(&ExactFloat::from(bits as f64 / 1e13) + &ExactFloat::from(0.1))
    };
    println!("| Message | Rows | postcard | postcard + zstd | cutwise | Encode, µs | Decode, µs |");
    println!("| --- | --- | --- | --- | --- | --- | --- |");
    report_message("Count and decimal sum", 1, |_, bits| {
        vec![Value::Integer(50_000), to_sum(bits)]
    });
    report_message("Region and decimal sum", 16, |row, bits| {
        vec![Value::Integer(row), to_sum(bits)]
    });
    report_message("Consecutive keys", 5000, |row, _| vec![Value::Integer(1_000_000 + row)]);
    report_message("Random keys, 1 in 1,000", 5000, |_, bits| vec![Value::Integer(to_key(bits))]);
    report_message("The same as `meter_0012345`", 5000, |_, bits| {
        vec![format!("meter_{:07}", to_key(bits)).into()]
    });
    report_message("Random 64-bit hexadecimal text", 5000, |_, bits| {
        vec![format!("{bits:016x}").into()]
    });
    report_message("Random key and 24-bit sum", 5000, |_, bits| {
        vec![Value::Integer(to_key(bits)), to_sum(bits)]
    });
    report_message("Key and exact float sum", 5000, |row, bits| {
        vec![Value::Integer(row), to_float_sum(bits)]
    });
}
