//! Hashes that tell apart values which are equal in SQL, such as 1.0 and 1.00. They do not depend on
//! the representation of a column. Backups store sums of them, so a change makes the next backup a full one.

use xxhash_rust::xxh3::xxh3_64;

use crate::{Batch, Column, ColumnData, Value, hash_value, mix_bits};

/// Adds the cells of `column` to the `hashes` of their rows.
pub fn update_exact_hashes<'a>(column: &Column, hashes: impl IntoIterator<Item = &'a mut u64>) {
    for (row, hash) in hashes.into_iter().enumerate() {
        *hash = append_hash(*hash, (!column.is_null(row)).then(|| hash_cell(column, row)));
    }
}

pub fn hash_exact_rows(rows: &Batch) -> Vec<u64> {
    let mut hashes = vec![FIRST_HASH; rows.row_count];
    rows.columns.iter().for_each(|column| update_exact_hashes(column, &mut hashes));
    hashes
}

/// Equals the element of [`hash_exact_rows`] for a row of `values`.
pub fn hash_exact_row(values: &[Value]) -> u64 {
    values.iter().fold(FIRST_HASH, |hash, value| append_hash(hash, hash_exact_value(value)))
}

const FIRST_HASH: u64 = 0x9e37_79b9_7f4a_7c15;

/// `value_hash` is `None` for NULL.
fn append_hash(hash: u64, value_hash: Option<u64>) -> u64 {
    mix_bits(hash ^ value_hash.unwrap_or_else(|| mix_bits(!hash)))
}

fn hash_decimal(mantissa: i64, scale: u16) -> u64 {
    mix_bits(mantissa as u64) ^ u64::from(scale)
}

fn hash_cell(column: &Column, row: usize) -> u64 {
    match &column.data {
        ColumnData::Boolean(values) => values[row].into(),
        ColumnData::Integer(values) => values[row] as u64,
        ColumnData::Float(values) => hash_float(values[row]),
        ColumnData::Decimal { scale, mantissas } => hash_decimal(mantissas[row], *scale),
        ColumnData::Text { dictionary, codes } => {
            xxh3_64(dictionary[codes[row] as usize].as_bytes())
        }
        ColumnData::Generic(values) => hash_exact_value(&values[row]).unwrap_or(0),
        _ => hash_exact_value(&column.get_value(row)).unwrap_or(0),
    }
}

/// No client can tell two NaNs apart.
fn hash_float(value: f64) -> u64 {
    if value.is_nan() { f64::NAN } else { value }.to_bits()
}

fn hash_exact_value(value: &Value) -> Option<u64> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(value) => (*value).into(),
        Value::Integer(value) => *value as u64,
        Value::Float(value) => hash_float(*value),
        Value::Text(text) => xxh3_64(text.as_bytes()),
        Value::Numeric(value) => match i64::try_from(&value.mantissa) {
            Ok(mantissa) => hash_decimal(mantissa, value.scale),
            Err(_) => xxh3_64(&value.mantissa.to_le_bytes()) ^ u64::from(value.scale),
        },
        Value::Interval(interval) => {
            let fields = [interval.months.into(), interval.days.into(), interval.microseconds];
            hash_exact_row(&fields.map(Value::Integer))
        }
        Value::Array(elements) => hash_exact_row(elements),
        Value::ExactFloat(_) => hash_value(value),
    })
}
