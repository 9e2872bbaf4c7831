//! Joins whose build side is large enough for the compact indexes and narrowed columns.

use std::collections::HashMap;

use cutwise_algebra::{JoinKey, JoinKind, Plan};
use cutwise_expression::{ColumnId, Field};
use cutwise_types::{DataType, Value, compare_rows, mix_bits};

use crate::reference::Row;
use crate::{create_context, get_sorted_rows};

const BUILD_ROW_COUNT: i64 = 33_000;

fn get_field(id: u32) -> Field {
    Field::new(ColumnId(id), if id == 4 { DataType::Text } else { DataType::BigInt })
}

#[test]
fn every_key_distribution_matches_a_hash_map() {
    let distributions: [fn(i64) -> i64; 5] = [
        |index| 900 * (7 - index * 3 / 2),
        |index| index / 2,
        |index| index - index / 50 - index / 1001,
        |index| index * index,
        |index| mix_bits(index as u64) as i64,
    ];
    for get_key in distributions {
        let create_row = |index: i64| {
            let integers = [get_key(index), index % 6 * 10, index % 1000 - 5].map(Value::Integer);
            [&integers[..], &[format!("model {}", index % 3).into()]].concat()
        };
        let build_rows: Vec<Row> = (0..BUILD_ROW_COUNT).map(create_row).collect();
        let probe_keys = (-9..BUILD_ROW_COUNT + 9)
            .map(|index| get_key(index).wrapping_add([0, 1, 900][index as usize % 3]));
        let probe_rows: Vec<Row> =
            probe_keys.map(Value::Integer).chain([Value::Null]).map(|key| vec![key]).collect();
        let mut index: HashMap<&Value, Vec<&Row>> = HashMap::new();
        build_rows.iter().for_each(|row| index.entry(&row[0]).or_default().push(row));
        let nulls = vec![Value::Null; 4];
        let mut expected = Vec::new();
        for row in &probe_rows {
            let matches = index.get(&row[0]).cloned().unwrap_or(vec![&nulls]);
            expected.extend(matches.into_iter().map(|matched| [&row[..], matched].concat()));
        }
        expected.sort_by(|left, right| compare_rows(left, right));

        let left = Plan::Values { fields: vec![get_field(0)], rows: probe_rows };
        let right = Plan::Values { fields: (1..5).map(get_field).collect(), rows: build_rows };
        let keys = vec![JoinKey {
            left: get_field(0).to_expr(),
            right: get_field(1).to_expr(),
            nulls_equal: false,
        }];
        let actual =
            get_sorted_rows(&left.join(JoinKind::Left, right, keys, None), &create_context());
        assert!(actual == expected, "keys such as {}", get_key(5));
    }
}
