//! The fused message pass gives the rows of a separate scan, join and aggregate.

use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, Scan, ScanColumn,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{Batch, DataType, NodeId, NodeSet, TableId, Value, compare_rows, mix_bits};

use crate::differential::apply_each_operator;
use crate::{create_context, get_sorted_rows};

const KEY_COUNT: u64 = 12_000;

/// Returns the second column of a composite key.
fn create_suffix(hash: u64) -> Value {
    if hash.is_multiple_of(13) { Value::Null } else { Value::Integer(-4) }
}

/// Has a segment with dictionaries, one too short for those, and rows in memory.
fn create_snapshot(create_key: &dyn Fn(u64) -> Value) -> TableSnapshot {
    let parts = (0u64..).zip([80_000, 5000, 300]).map(|(index, row_count)| {
        let rows = (0..row_count).map(|row| {
            let hash = mix_bits(index << 32 | row);
            let factor = if hash.is_multiple_of(7) {
                Value::Null
            } else {
                Value::Integer(hash as i64 >> 57)
            };
            [
                create_key(hash % KEY_COUNT),
                create_key((hash >> 24) % KEY_COUNT),
                factor,
                create_suffix(hash >> 40),
                create_suffix(hash >> 48),
            ]
        });
        let batch = Batch::from_rows(5, &Vec::from_iter(rows));
        let rows = match index {
            2 => PartRows::Memory(batch),
            _ => PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap()),
        };
        let deleted = Some(Arc::new((0..row_count as u32).step_by(9).collect()));
        Part { first_row_id: index << 32, rows, deleted }
    });
    TableSnapshot { parts: parts.collect() }
}

#[test]
fn every_key_type_and_semiring_matches_the_separate_operators() {
    let key_kinds: [fn(u64) -> Value; 3] = [
        |index| Value::Integer(index as i64 - 700),
        |index| Value::Integer(mix_bits(index) as i64),
        |index| format!("meter_{index}").into(),
    ];
    let cases = key_kinds.map(|kind| (kind, 1)).into_iter().chain([(key_kinds[0], 2)]);
    for (create_value, key_width) in cases {
        let create_key = |index| if index == 5 { Value::Null } else { create_value(index) };
        let is_text = create_value(0).as_text().is_some();
        let fields =
            [is_text, is_text, false, is_text, false, false, false, false].into_iter().zip(0..);
        let fields = Vec::from_iter(fields.map(|(is_text, id)| {
            Field::new(ColumnId(id), if is_text { DataType::Text } else { DataType::BigInt })
        }));
        let get_column = |index: usize| fields[index].to_expr();
        let mut context = create_context();
        context.tables.insert(TableId(0), create_snapshot(&create_key).into());
        // The last message repeats keys.
        for (kind, message_length, weight_step) in [
            (JoinKind::Inner, 6000, 1),
            (JoinKind::Inner, 6000, 1 << 30),
            (JoinKind::Semi, 6000, 1),
            (JoinKind::Inner, 6100, 1),
        ] {
            let stored_fields = [0, 1, 2, 6, 7].map(|index| fields[index].clone());
            let columns = (0..).map(ScanColumn::Stored).zip(stored_fields).collect();
            let scan = Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) };
            let rows = (0..message_length).map(|row| {
                vec![
                    create_key(row % 6000),
                    Value::Integer(weight_step * (row as i64 - 9)),
                    if row % 50 == 1 { Value::Integer(-3) } else { create_suffix(row % 6000) },
                ]
            });
            let message = Plan::Values { fields: fields[3..6].to_vec(), rows: rows.collect() };
            let keys = [(0, 3), (6, 5)].map(|(left, right)| JoinKey {
                left: get_column(left),
                right: get_column(right),
                nulls_equal: false,
            });
            let groups = [1, 7].map(|index| (fields[index].id, get_column(index)));
            let weight = if kind == JoinKind::Semi { Expr::bigint(3) } else { get_column(4) };
            let product =
                Expr::call(Function::Multiply, vec![get_column(2), weight], DataType::BigInt);
            let functions = [
                AggregateFunction::Count,
                AggregateFunction::Sum,
                AggregateFunction::Min,
                AggregateFunction::Max,
            ];
            let calls = functions.map(|function| {
                AggregateCall::new(function, vec![product.clone()], DataType::BigInt)
            });
            let is_selected = Expr::join_disjuncts([
                Expr::predicate(Function::IsNull, vec![get_column(2)]),
                Expr::predicate(Function::LessOrEqual, vec![get_column(2), Expr::bigint(30)]),
            ]);
            let join = Plan::Scan(scan).filter(is_selected).join(
                kind,
                message,
                keys[..key_width].into(),
                None,
            );
            // The second key is not a stored column.
            let computed_key = (
                ColumnId(20),
                Expr::call(
                    Function::Modulo,
                    vec![product.clone(), Expr::bigint(7)],
                    DataType::BigInt,
                ),
            );
            for (groups, group_counts) in
                [(&groups[..key_width], 5000..14_000), (&[computed_key], 2..15)]
            {
                let plan = join
                    .clone()
                    .aggregate(groups.into(), (8..).map(ColumnId).zip(calls.clone()).collect());
                let mut expected = apply_each_operator(&plan, &context).unwrap().batch.to_rows();
                expected.sort_by(|left, right| compare_rows(left, right));
                assert!(group_counts.contains(&expected.len()), "{} groups", expected.len());
                assert!(
                    get_sorted_rows(&plan, &context) == expected,
                    "{kind:?} on {:?}",
                    create_value(1)
                );
                assert_eq!(context.resources.memory.get_used_bytes(), 0);
            }
        }
    }
}
