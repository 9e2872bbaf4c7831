//! Message passes over segments whose text keys have a large dictionary, or none.

use std::collections::BTreeMap;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, Scan, ScanColumn,
};
use cutwise_expression::{ColumnId, Field};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{Batch, DataType, NodeId, NodeSet, TableId, Value, mix_bits};

use crate::{create_context, get_sorted_rows};

fn get_field(id: u32) -> Field {
    Field::new(ColumnId(id), if id < 3 { DataType::Text } else { DataType::BigInt })
}

fn format_target(key: u64) -> String {
    format!("{:x}", mix_bits(key))
}

/// The first message is dense enough for the fused kernel, and the second filters the scan.
#[test]
fn sums_equal_those_of_a_loop() {
    let segment_sizes = [(40_000, 12_000), (40_000, 20_000), (9000, 90), (170_000, 9_000_000)];
    check_sums(&segment_sizes[..3]);
    check_sums(&segment_sizes);
}

/// Each segment has a row count and a key count.
fn check_sums(segment_sizes: &[(u64, u64)]) {
    let (mut parts, mut expected) = (Vec::new(), BTreeMap::new());
    let create_source = |key| if key == 0 { Value::Null } else { format!("m{key}").into() };
    for (index, &(row_count, key_count)) in (0u64..).zip(segment_sizes) {
        let rows = Vec::from_iter((0..row_count).map(|row| {
            let hash = mix_bits(index << 32 | row);
            let (source, target) = (hash % key_count, (hash >> 32) % key_count);
            if (1..200_000).contains(&source) && source % 5 == 0 {
                *expected.entry(format_target(target)).or_insert(0) += source as i64;
            }
            [create_source(source), format_target(target).into()]
        }));
        let segment = Segment::open(Segment::encode(&Batch::from_rows(2, &rows))).unwrap();
        parts.push(Part {
            first_row_id: index << 32,
            rows: PartRows::Segment(segment),
            deleted: None,
        });
    }
    let mut context = create_context();
    context.tables.insert(TableId(0), TableSnapshot { parts }.into());

    let columns = [0, 1].map(|id| (ScanColumn::Stored(id as usize), get_field(id))).into();
    let rows =
        (0..200_000).step_by(5).map(|key| vec![create_source(key), Value::Integer(key as i64)]);
    let message = Plan::Values { fields: vec![get_field(2), get_field(3)], rows: rows.collect() };
    let [left, target, right, weight] = [0, 1, 2, 3].map(|id| get_field(id).to_expr());
    let sum = AggregateCall::new(AggregateFunction::Sum, vec![weight], DataType::BigInt);
    let plan = Plan::Scan(Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) })
        .join(JoinKind::Inner, message, vec![JoinKey { left, right, nulls_equal: false }], None)
        .aggregate(vec![(ColumnId(1), target)], vec![(ColumnId(4), sum)]);
    let expected = expected.into_iter().map(|(key, sum)| vec![key.into(), Value::Integer(sum)]);
    assert!(expected.len() > 5000 && expected.eq(get_sorted_rows(&plan, &context)));
}
