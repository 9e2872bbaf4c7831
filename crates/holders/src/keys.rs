//! Key codes, and the sides of an index.

use cutwise_types::{Batch, ColumnData, Value, hash_rows, hash_text, hash_value};

/// Stands for a key in the index. Keys that are equal in SQL have equal codes. Unequal keys with
/// one code are treated as one key, which costs a message and changes no answer.
pub type KeyCode = i64;

/// The code of every key that contains a NULL.
pub const NULL_CODE: KeyCode = -0x5555_5555;

/// With this many bits, three million keys have a collision with a probability under 2%.
const HASHED_CODE_BITS: u32 = 48;

fn truncate_hash(hash: u64) -> KeyCode {
    (hash >> (u64::BITS - HASHED_CODE_BITS)) as KeyCode
}

/// Returns the code of each row of `keys`. A single integer is its own code, so that the ranges of
/// a node's keys compress.
pub fn compute_codes(keys: &Batch) -> Vec<KeyCode> {
    let single_column = keys.columns.first().filter(|_| keys.columns.len() == 1);
    let mut codes: Vec<KeyCode> = match single_column.map(|column| &column.data) {
        Some(ColumnData::Integer(integers)) => integers.clone(),
        Some(ColumnData::Generic(values)) => values.iter().map(compute_value_code).collect(),
        _ => hash_rows(&keys.columns, keys.row_count).into_iter().map(truncate_hash).collect(),
    };
    for nulls in keys.columns.iter().filter_map(|column| column.nulls.as_ref()) {
        for (code, _) in codes.iter_mut().zip(nulls).filter(|(_, is_null)| **is_null) {
            *code = NULL_CODE;
        }
    }
    codes
}

/// Returns the code of a key that is a single value.
pub fn compute_value_code(value: &Value) -> KeyCode {
    match value {
        Value::Null => NULL_CODE,
        Value::Integer(integer) => *integer,
        _ => truncate_hash(hash_value(value)),
    }
}

/// Returns the code of a key that is a single text.
pub fn compute_text_code(text: &str) -> KeyCode {
    truncate_hash(hash_text(text))
}

#[cfg(test)]
mod tests {
    use cutwise_types::Column;

    use super::*;

    #[test]
    fn code_does_not_depend_on_the_column_representation() {
        for value in [Value::Integer(7), Value::Text("feeder".into()), Value::Float(0.5)] {
            let typed = Batch::from_rows(1, &[[value.clone()], [Value::Null]]);
            let data = ColumnData::Generic(vec![value, Value::Null]);
            let generic = Batch::new(vec![Column::new(data, Some(vec![false, true])).into()], 2);
            assert_eq!(compute_codes(&typed), compute_codes(&generic));
            assert_eq!(compute_codes(&typed)[1], NULL_CODE);
        }
    }
}
