//! Kernels, ordering and hashing do not depend on a column's representation.

use std::sync::Arc;

use cutwise_types::{
    Batch, Column, ColumnData, DataType, NULL_INDEX, Value, hash_row, hash_rows, hash_value,
    parse_value,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// For each type, groups of equal values in ascending order.
fn list_ordered_groups() -> Vec<Vec<Vec<Value>>> {
    let orders = [
        (DataType::Boolean, "f<t"),
        (DataType::BigInt, "-9223372036854775808<0<7"),
        (DataType::Double, "-inf<-1<-0=0<5e-324<inf<nan"),
        (DataType::Numeric(None), "-1.5<0=0.0<1=1.0=1.00000000000000000000000<2.5<1e30"),
        (DataType::Text, "<B<a<ab<é"),
        (DataType::Interval, "-1 day=-24:00<0=1 mon -30 days<1 mon=30 days=720:00"),
        (DataType::Numeric(None).to_array(), "{}<{1}={1.0}<{1,2}<{1,NULL}"),
    ];
    let parse_order = |(data_type, order): &(DataType, &str)| {
        let parse_group = |group: &str| {
            group.split('=').map(|text| parse_value(text, data_type).unwrap()).collect()
        };
        order.split('<').map(parse_group).chain([vec![Value::Null]]).collect()
    };
    orders.iter().map(parse_order).collect()
}

#[test]
fn order_key_form_and_hash_agree() {
    for groups in list_ordered_groups() {
        let ranked = groups
            .iter()
            .enumerate()
            .flat_map(|(rank, group)| group.iter().map(move |value| (rank, value)));
        for (left_rank, left) in ranked.clone() {
            for (right_rank, right) in ranked.clone() {
                let actual = (
                    left.compare(right),
                    left.to_key() == right.to_key(),
                    hash_value(left) == hash_value(right),
                );
                let expected = left_rank.cmp(&right_rank);
                assert_eq!(
                    actual,
                    (expected, expected.is_eq(), expected.is_eq()),
                    "{left:?}, {right:?}"
                );
            }
        }
    }
}

/// The expected values are the published test vectors of SplitMix64 and XXH3.
#[test]
fn hash_is_the_same_in_every_process() {
    assert_eq!(hash_value(&Value::Integer(0)), 0xe220_a839_7b1d_cdaf);
    assert_eq!(hash_value(&"".into()), 0x2d06_8005_38d3_94c2);
}

#[test]
fn kernels_preserve_values_across_representations() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for groups in list_ordered_groups().iter().cycle().take(2000) {
        let candidates = groups.concat();
        let values: Vec<Value> =
            (0..8).map(|_| candidates[rng.random_range(0..candidates.len())].clone()).collect();
        let build_part = |chunk: &[Value]| match rng.random_bool(0.9) {
            true => Column::from_values(chunk.to_vec()),
            false => Column::new(
                ColumnData::Generic(chunk.to_vec()),
                Some(chunk.iter().map(Value::is_null).collect()),
            ),
        };
        let column =
            Column::concatenate(&[&values[..1], &[], &values[1..3], &values[3..]].map(build_part));
        assert_eq!(column.to_values(), values);
        assert_eq!(column.slice(2..5).to_values(), values[2..5]);
        assert_eq!(column.filter(&[[false; 4], [true; 4]].concat()).to_values(), values[4..]);
        assert_eq!(
            column.take_or_null(&[7, NULL_INDEX]).to_values(),
            [values[7].clone(), Value::Null]
        );
        assert_eq!(column.compare_at(0, &column, 5), values[0].compare(&values[5]));
        let expected_hashes: Vec<u64> =
            values.iter().map(|value| hash_row(&[value.clone(), values[0].clone()])).collect();
        assert_eq!(hash_rows(&[column, Column::repeat(&values[0], 8)], 8), expected_hashes);
    }
}

#[test]
fn validation_rejects_malformed_columns() {
    let columns = [
        ColumnData::Integer(vec![1, 2]).into(),
        ColumnData::Text { dictionary: Arc::default(), codes: vec![0] }.into(),
        ColumnData::Generic(vec![Value::Null]).into(),
        Column { data: ColumnData::Integer(vec![1]), nulls: Some(Vec::new()) },
    ];
    for column in columns {
        let batch = Batch { columns: vec![Arc::new(column)], row_count: 1 };
        assert!(batch.validate().is_err(), "{batch:?}");
    }
}

#[test]
fn texts_compare_by_bytes_at_every_length() {
    let texts: Vec<String> = (0..19)
        .flat_map(|length| {
            (0..=length).map(move |index| {
                (0..length).map(|position| if position == index { 'b' } else { 'a' }).collect()
            })
        })
        .collect();
    for (left, right) in texts.iter().flat_map(|left| texts.iter().map(move |right| (left, right)))
    {
        assert_eq!(
            cutwise_types::compare_texts(left, right),
            left.cmp(right),
            "{left} and {right}"
        );
    }
}
