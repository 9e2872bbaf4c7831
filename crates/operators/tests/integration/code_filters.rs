//! Filters on the codes of segments select the rows that they select in memory.

use std::sync::Arc;

use cutwise_algebra::{JoinKey, JoinKind, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::LocalContext;
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{Batch, DataType, NodeId, NodeSet, TableId, Value, mix_bits};

use crate::{create_context, get_sorted_rows};

const ROW_COUNT: u64 = 33_000;
const KEY_COUNT: u64 = 600;
/// The first columns: sparse integers, dense integers and texts.
const KEY_COLUMN_COUNT: u32 = 3;

fn get_field(index: u32) -> Field {
    Field::new(ColumnId(index), if index == 2 { DataType::Text } else { DataType::BigInt })
}

fn create_key(column: u32, key: u64) -> Value {
    match column {
        0 => Value::Integer(mix_bits(key) as i64 >> 8),
        1 => Value::Integer(key as i64 - 7),
        _ => format!("meter_{key}").into(),
    }
}

/// The other columns have each packing. Segments with another `first_key` have other dictionaries.
fn create_rows(first_key: u64) -> Batch {
    let create_row = |row: u64| {
        let hash = mix_bits(row);
        let keys = (0..KEY_COLUMN_COUNT).map(|column| match hash % 50 == u64::from(column) {
            true => Value::Null,
            false => create_key(column, first_key + (hash >> (8 * column + 8)) % KEY_COUNT),
        });
        let others = [row, (row / 1500) << 50, hash >> 40, hash >> 20, hash]
            .map(|value| Value::Integer(value as i64));
        Vec::from_iter(keys.chain(others))
    };
    Batch::from_rows(8, &Vec::from_iter((0..ROW_COUNT).map(create_row)))
}

fn create_loaded_context(rows: &[PartRows]) -> LocalContext {
    let create_part = |(index, rows): (u64, &PartRows)| {
        let deleted = (index == 1).then(|| Arc::new((0..ROW_COUNT as u32).step_by(3).collect()));
        Part { first_row_id: index * ROW_COUNT, rows: rows.clone(), deleted }
    };
    let mut context = create_context();
    context.tables.insert(
        TableId(0),
        Arc::new(TableSnapshot { parts: (0..).zip(rows).map(create_part).collect() }),
    );
    context
}

fn create_scan() -> Plan {
    let columns =
        (0..8).map(|index| (ScanColumn::Stored(index as usize), get_field(index))).collect();
    Plan::Scan(Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) })
}

fn compare_key(column: u32, function: Function, keys: &[u64]) -> Expr {
    let literals =
        keys.iter().map(|&key| Expr::literal(create_key(column, key), get_field(column).data_type));
    Expr::predicate(function, [get_field(column).to_expr()].into_iter().chain(literals).collect())
}

fn list_plans(column: u32) -> Vec<Plan> {
    let is_null = Expr::predicate(Function::IsNull, vec![get_field(column).to_expr()]);
    let other_column = (column + 1) % KEY_COLUMN_COUNT;
    let predicates = [
        compare_key(column, Function::Equal, &[5]),
        compare_key(column, Function::Equal, &[KEY_COUNT + 2]),
        compare_key(column, Function::InList, &[0, 300, KEY_COUNT - 1]),
        Expr::join_disjuncts([is_null, compare_key(column, Function::Equal, &[9])]),
        Expr::join_conjuncts([
            compare_key(other_column, Function::NotEqual, &[8]),
            compare_key(column, Function::Equal, &[8]),
        ]),
    ];
    let field = Field::new(ColumnId(9), get_field(column).data_type);
    let keys = vec![JoinKey {
        left: get_field(column).to_expr(),
        right: field.to_expr(),
        nulls_equal: false,
    }];
    let rows = vec![vec![create_key(column, 4)], vec![Value::Null], vec![create_key(column, 400)]];
    let join =
        create_scan().join(JoinKind::Semi, Plan::Values { fields: vec![field], rows }, keys, None);
    predicates.into_iter().map(|predicate| create_scan().filter(predicate)).chain([join]).collect()
}

#[test]
fn filters_on_codes_select_the_same_rows_as_values() {
    let batches = [0, 0, 3].map(create_rows);
    let segments = batches.each_ref().map(|batch| Segment::open(Segment::encode(batch)).unwrap());
    let memory = create_loaded_context(&batches.map(PartRows::Memory));
    let stored = create_loaded_context(&segments.map(PartRows::Segment));
    for column in 0..KEY_COLUMN_COUNT {
        for (index, plan) in list_plans(column).iter().enumerate() {
            assert!(
                get_sorted_rows(plan, &stored) == get_sorted_rows(plan, &memory),
                "column {column}, plan {index}"
            );
        }
    }
}
