//! Key codes.
//!
//! Consecutive identifiers get consecutive codes, so that the ranges of a node's keys compress. That
//! holds for integers, for texts that differ in their last number, and for composite keys that end in either.

use cutwise_types::{
    Batch, Column, ColumnData, Value, combine_hashes, hash_column, hash_rows, hash_text, hash_value,
};

/// Stands for a key in the index. Keys that are equal in SQL have equal codes. Unequal keys with
/// one code are treated as one key, which costs a message and changes no answer.
pub type KeyCode = i64;

/// The code of every key that contains a NULL, and of no other key.
pub const NULL_CODE: KeyCode = -0x5555_5555;

/// With this many bits, three million keys have a collision with a probability under 2%.
const HASHED_CODE_BITS: u32 = 48;
/// A collision of variables enlarges the messages of every query, so 100 million have one with only 7%.
const VARIABLE_CODE_BITS: u32 = 56;
/// This many digits of a text's last number, or bits of a composite key, are added to the hash of the rest.
const SERIAL_DIGIT_COUNT: usize = 6;
const SERIAL_BITS: u32 = 20;

fn truncate_hash(hash: u64) -> KeyCode {
    (hash >> (u64::BITS - HASHED_CODE_BITS)) as KeyCode
}

/// Returns the code of each row of `keys`.
pub fn compute_codes(keys: &Batch) -> Vec<KeyCode> {
    let Some((last, others)) = keys.columns.split_last() else { return vec![0; keys.row_count] };
    let mut codes = compute_column_codes(last);
    if !others.is_empty() {
        for (code, hash) in codes.iter_mut().zip(hash_rows(others, keys.row_count)) {
            let hash = combine_hashes(hash, (*code >> SERIAL_BITS) as u64);
            *code = truncate_hash(hash) + (*code & ((1 << SERIAL_BITS) - 1));
        }
    }
    codes.iter_mut().for_each(|code| *code += KeyCode::from(*code == NULL_CODE));
    for nulls in keys.columns.iter().filter_map(|column| column.nulls.as_ref()) {
        for (code, _) in codes.iter_mut().zip(nulls).filter(|(_, is_null)| **is_null) {
            *code = NULL_CODE;
        }
    }
    codes
}

/// The code of a NULL is arbitrary.
fn compute_column_codes(column: &Column) -> Vec<KeyCode> {
    match &column.data {
        ColumnData::Integer(integers) => integers.clone(),
        ColumnData::Text { dictionary, codes } if dictionary.len() < codes.len() => {
            let entry_codes =
                Vec::from_iter(dictionary.iter().map(|text| compute_serial_code(text)));
            codes.iter().map(|&code| entry_codes[code as usize]).collect()
        }
        ColumnData::Text { dictionary, codes } => {
            codes.iter().map(|&code| compute_serial_code(&dictionary[code as usize])).collect()
        }
        ColumnData::Generic(values) => values.iter().map(compute_value_code).collect(),
        _ => hash_column(column).into_iter().map(truncate_hash).collect(),
    }
}

fn compute_value_code(value: &Value) -> KeyCode {
    match value {
        Value::Integer(integer) => *integer,
        Value::Text(text) => compute_serial_code(text),
        _ => truncate_hash(hash_value(value)),
    }
}

fn compute_serial_code(text: &str) -> KeyCode {
    let (hash, number) = split_serial_number(text);
    truncate_hash(hash) + number
}

/// Returns the code of a factor model's variable. Section files store these codes, so a change needs a
/// new version of their format.
pub fn compute_text_code(text: &str) -> KeyCode {
    let (hash, number) = split_serial_number(text);
    (hash >> (u64::BITS - VARIABLE_CODE_BITS)) as KeyCode + number
}

/// Returns a hash of `text` without the final digits of its last number, and the value of those digits.
fn split_serial_number(text: &str) -> (u64, KeyCode) {
    let end = text.bytes().rposition(|byte| byte.is_ascii_digit()).map_or(0, |index| index + 1);
    let (head, suffix) = text.split_at(end);
    let digit_count =
        head.bytes().rev().take(SERIAL_DIGIT_COUNT).take_while(u8::is_ascii_digit).count();
    let (prefix, digits) = head.split_at(end - digit_count);
    let number = digits.bytes().fold(0, |number, digit| 10 * number + KeyCode::from(digit - b'0'));
    let hash = combine_hashes(hash_text(prefix), digit_count as u64);
    (if suffix.is_empty() { hash } else { combine_hashes(hash, hash_text(suffix)) }, number)
}

#[cfg(test)]
mod tests {
    use cutwise_types::Column;

    use super::*;

    #[test]
    fn consecutive_identifiers_have_distinct_codes_in_few_runs() {
        let format_key = |text: String| vec![Value::Text(text.into())];
        let shapes: [&dyn Fn(i64) -> Vec<Value>; 4] = [
            &|index| format_key(format!("meter-{index}")),
            &|index| format_key(format!("{:01$}", index / 2, 5 + index as usize % 2)),
            &|index| vec![Value::Integer(index % 4), Value::Integer((1 << 40) - 9 + index / 4)],
            &|index| {
                [vec![Value::Integer(index % 2)], format_key(format!("E{}", 999_000 + index / 2))]
                    .concat()
            },
        ];
        for create_key in shapes {
            let rows = Vec::from_iter((0..4000).map(create_key));
            let mut codes = compute_codes(&Batch::from_rows(rows[0].len(), &rows));
            codes.sort_unstable();
            codes.dedup();
            let run_count = codes.chunk_by(|left, right| left + 1 == *right).count();
            assert!(codes.len() == rows.len() && run_count <= 8, "{:?}: {run_count} runs", rows[0]);
        }
    }

    #[test]
    fn numbered_variables_have_distinct_codes_in_few_runs() {
        let names = (0..4000).flat_map(|index| {
            ["pole_#", "s017_pole_#", "pole_#_failed", "pole_#_é", "#"]
                .map(|pattern| pattern.replace('#', &index.to_string()))
        });
        let mut codes = Vec::from_iter(names.map(|name| compute_text_code(&name)));
        codes.sort_unstable();
        codes.dedup();
        let run_count = codes.chunk_by(|left, right| left + 1 == *right).count();
        // One run for each pattern and number of digits.
        assert_eq!((codes.len(), run_count), (20_000, 20));
    }

    #[test]
    fn code_does_not_depend_on_the_column_representation() {
        for value in [
            Value::Integer(7),
            Value::Text("feeder".into()),
            Value::Text("é12345678".into()),
            Value::Float(0.5),
        ] {
            let typed = Batch::from_rows(1, &[[value.clone()], [Value::Null]]);
            let data = ColumnData::Generic(vec![value, Value::Null]);
            let generic = Batch::new(vec![Column::new(data, Some(vec![false, true])).into()], 2);
            assert_eq!(compute_codes(&typed), compute_codes(&generic));
            assert_eq!(compute_codes(&typed)[1], NULL_CODE);
        }
    }

    #[test]
    fn only_a_null_has_the_null_code() {
        let keys = Batch::from_rows(1, &[[Value::Integer(NULL_CODE)], [Value::Null]]);
        let has_null_code = compute_codes(&keys).into_iter().map(|code| code == NULL_CODE);
        assert_eq!(Vec::from_iter(has_null_code), [false, true]);
    }
}
