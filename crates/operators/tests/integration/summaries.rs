//! Which aggregates read the stored summary of a segment, and that a damaged one changes no answer.

use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, Scan, ScanColumn,
};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Field, Function};
use cutwise_operators::{LocalContext, NodeResources, execute_local};
use cutwise_segment::{Part, PartRows, Segment, Summary, TableSnapshot};
use cutwise_types::{
    Batch, ColumnSchema, DataType, Interval, NodeId, NodeSet, TableId, TableSchema, Value, mix_bits,
};

use crate::get_sorted_rows;

const DAY: i64 = 86_400_000_000;
const ROWS_PER_DAY: i64 = 10_000;
const TYPES: [DataType; 3] = [DataType::Timestamp, DataType::BigInt, DataType::Double];

fn get_column(index: u32) -> Expr {
    Expr::column(ColumnId(index), TYPES[index as usize].clone())
}

/// Has four days of 100 meters.
fn encode_segment(create_value: impl Fn(u64) -> f64) -> Vec<u8> {
    let create_row = |row: i64| {
        let (time, hash) = (row * (DAY / ROWS_PER_DAY), mix_bits(row as u64));
        [
            Value::Integer(time),
            Value::Integer((hash % 100) as i64),
            Value::Float(create_value(hash >> 12)),
        ]
    };
    Segment::encode(&Batch::from_rows(3, &Vec::from_iter((0..4 * ROWS_PER_DAY).map(create_row))))
        .into()
}

pub fn open_segment(bytes: &[u8]) -> Segment {
    Segment::open(bytes.to_vec().into()).unwrap()
}

fn encode_summary(segment: &Segment) -> Vec<u8> {
    encode_summary_with_types(segment, &TYPES)
}

pub fn encode_summary_with_types(segment: &Segment, types: &[DataType]) -> Vec<u8> {
    let create_column = |data_type| ColumnSchema {
        name: "c".into(),
        data_type,
        is_nullable: true,
        default_sql: None,
    };
    let (name, primary_key, foreign_keys, pinned_nodes, retention) = Default::default();
    let columns = types.iter().cloned().map(create_column).collect();
    let schema = TableSchema {
        id: TableId(0),
        name,
        columns,
        primary_key,
        foreign_keys,
        pinned_nodes,
        retention,
    };
    Summary::encode(segment, &schema, || Ok(())).unwrap().unwrap().into()
}

pub fn attach_summary(segment: &Segment, bytes: Vec<u8>) -> bool {
    let summary = Summary::open_file(Arc::new(bytes::Bytes::from(bytes)), segment);
    summary.map(|summary| segment.attach_summary(summary)).is_ok()
}

pub fn create_context(segment: &Segment, deleted_rows: &[u32]) -> LocalContext {
    let mut context = LocalContext::new(NodeId(0), "s000", NodeResources::new(usize::MAX, 0));
    let deleted = Some(Arc::new(deleted_rows.iter().collect()));
    let parts = vec![Part { first_row_id: 0, rows: PartRows::Segment(segment.clone()), deleted }];
    context.tables.insert(TableId(0), Arc::new(TableSnapshot { parts }));
    context
}

/// Computes the count, the maximum, the sum and the sum of squares of each meter from `start_time` on.
fn create_plan(start_time: i64) -> Plan {
    create_plan_with(start_time, |rows| rows)
}

fn create_plan_with(start_time: i64, restrict_rows: impl Fn(Plan) -> Plan) -> Plan {
    use AggregateFunction::{Max, Sum};
    let create_column = |index: u32| {
        (
            ScanColumn::Stored(index as usize),
            Field::new(ColumnId(index), TYPES[index as usize].clone()),
        )
    };
    let scan = Scan {
        table: TableId(0),
        columns: (0..3).map(create_column).collect(),
        homes: NodeSet::single(NodeId(0)),
    };
    let square = Expr::call(Function::Multiply, vec![get_column(2); 2], DataType::ExactFloat);
    let calls = [
        AggregateCall {
            filter: Some(Expr::predicate(Function::IsNotNull, vec![get_column(2)])),
            ..AggregateCall::count_rows()
        },
        AggregateCall::new(Max, vec![get_column(2)], DataType::Double),
        AggregateCall::new(Sum, vec![get_column(2)], DataType::ExactFloat),
        AggregateCall::new(Sum, vec![square], DataType::ExactFloat),
    ];
    let start = Expr::literal(Value::Integer(start_time), DataType::Timestamp);
    restrict_rows(
        Plan::Scan(scan)
            .filter(Expr::predicate(Function::GreaterOrEqual, vec![get_column(0), start])),
    )
    .aggregate(vec![(ColumnId(1), get_column(1))], (10..).map(ColumnId).zip(calls).collect())
}

fn keep_two_meters(rows: Plan) -> Plan {
    let field = Field::new(ColumnId(9), DataType::BigInt);
    let keys = vec![JoinKey { left: get_column(1), right: field.to_expr(), nulls_equal: false }];
    let meters = [Value::Integer(3), Value::Null, Value::Integer(77), Value::Integer(3)]
        .map(|meter| vec![meter]);
    rows.join(JoinKind::Semi, Plan::Values { fields: vec![field], rows: meters.into() }, keys, None)
}

fn create_voltage(hash: u64) -> f64 {
    200.0 + hash as f64 / 1e14
}

#[test]
fn rows_are_read_only_for_a_day_that_is_cut_or_has_a_deleted_row() {
    let mut bytes = encode_segment(create_voltage);
    let intact = open_segment(&bytes);
    let footer_length = u32::from_le_bytes(bytes[bytes.len() - 24..][..4].try_into().unwrap());
    let footer_start = bytes.len() - 24 - footer_length as usize;
    bytes[5..footer_start].fill(0xff);
    for (start_time, deleted_rows, reads_rows) in
        [(DAY, &[][..], false), (DAY + 7, &[], true), (DAY, &[25_000], true)]
    {
        let (plan, damaged) = (create_plan(start_time), open_segment(&bytes));
        assert!(attach_summary(&damaged, encode_summary(&intact)));
        let context = create_context(&damaged, deleted_rows);
        assert_eq!(execute_local(&plan, &context).is_err(), reads_rows);
        if !reads_rows {
            let plan = create_plan_with(start_time, keep_two_meters);
            let expected = get_sorted_rows(&plan, &create_context(&intact, &[]));
            assert!(expected.len() == 2 && get_sorted_rows(&plan, &context) == expected);
            let plan = create_plan(start_time);
            assert_eq!(
                get_sorted_rows(&plan, &context),
                get_sorted_rows(&plan, &create_context(&intact, &[]))
            );
        }
    }
}

#[test]
fn sums_of_any_floats_are_exact_with_deleted_rows_and_spilling() {
    let distributions: [fn(u64) -> f64; 7] = [
        create_voltage,
        |hash| (hash % 2001) as f64 / 10.0 - 100.0,
        |hash| (hash as f64 - 2e15) * 2f64.powi((hash % 30) as i32),
        |hash| hash as f64 * 2f64.powi((hash % 900) as i32 - 450),
        |hash| hash as f64 * 1e-130,
        |hash| [0.0, -0.0, -1.5][hash as usize % 3],
        |hash| [f64::INFINITY, f64::NEG_INFINITY].get(hash as usize % 500).copied().unwrap_or(0.1),
    ];
    for (index, create_value) in distributions.into_iter().enumerate() {
        let bytes = encode_segment(create_value);
        let (plain, summarized) = (open_segment(&bytes), open_segment(&bytes));
        assert!(attach_summary(&summarized, encode_summary(&plain)));
        let (plan, deleted_rows) = (create_plan(DAY / 2), [39_999, 31_000]);
        let mut context = create_context(&summarized, &deleted_rows);
        if index % 2 == 0 {
            context.resources.limits = context.resources.limits.force_spilling(100);
        }
        let [actual, expected] = [context, create_context(&plain, &deleted_rows)]
            .map(|context| get_sorted_rows(&plan, &context));
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "distribution {index}");
    }
}

#[test]
fn ranges_of_days_have_each_group_once_with_late_deleted_and_null_rows() {
    let create_row = |row: i64| {
        let hash = mix_bits(row as u64);
        let delay = if hash.is_multiple_of(97) { (hash >> 40) as i64 % 30_000 } else { 0 };
        let time = if hash.is_multiple_of(5003) {
            Value::Null
        } else {
            Value::Integer((row - delay) * (DAY / ROWS_PER_DAY))
        };
        vec![time, Value::Integer((hash % 100) as i64), Value::Float((hash >> 50) as f64)]
    };
    let segments = Vec::from_iter((0..6).map(|index| {
        let mut rows = Vec::from_iter((index * 35_000..(index + 1) * 35_000).map(create_row));
        rows.sort_by(|left, right| left[0].compare(&right[0]));
        Segment::encode(&Batch::from_rows(3, &rows))
    }));
    let Plan::Aggregate(mut aggregate) = create_plan(i64::MIN) else { unreachable!() };
    let day = Expr::call(
        Function::Datetime(DatetimeFunction::DateTrunc),
        vec![Expr::text("day"), get_column(0)],
        DataType::Timestamp,
    );
    let shifted_time = Expr::call(
        Function::Add,
        vec![
            get_column(0),
            Expr::literal(Value::Interval(Interval::from_length(DAY, true)), DataType::Interval),
        ],
        DataType::Timestamp,
    );
    let known_voltage = Expr::call(
        Function::Coalesce,
        vec![get_column(2), Expr::literal(Value::Float(-1.0), DataType::Double)],
        DataType::Double,
    );
    aggregate.input = aggregate.input.list_children()[0].clone();
    aggregate.group_by.push((ColumnId(20), day));
    let create_minimum = |value: Expr| {
        AggregateCall::new(AggregateFunction::Min, vec![value.clone()], value.get_type().clone())
    };
    aggregate
        .calls
        .extend((21..).map(ColumnId).zip([shifted_time, known_voltage].map(create_minimum)));
    let plan = Plan::Aggregate(aggregate);
    let [actual, expected] = [true, false].map(|has_summaries| {
        let (mut context, mut snapshot) = (crate::create_context(), TableSnapshot::default());
        for bytes in &segments {
            let segment = open_segment(bytes);
            assert!(!has_summaries || attach_summary(&segment, encode_summary(&segment)));
            let deleted =
                Some(Arc::new([snapshot.parts.len() as u32 * 5000].into_iter().collect()));
            snapshot.parts.push(Part {
                first_row_id: snapshot.next_row_id(),
                rows: PartRows::Segment(segment),
                deleted,
            });
        }
        let rows = PartRows::Memory(Batch::from_rows(
            3,
            &Vec::from_iter((0..210_000).step_by(999).map(create_row)),
        ));
        snapshot.parts.push(Part { first_row_id: snapshot.next_row_id(), rows, deleted: None });
        context.tables.insert(TableId(0), Arc::new(snapshot));
        if has_summaries {
            context.resources.limits = context.resources.limits.force_spilling(200);
        }
        get_sorted_rows(&plan, &context)
    });
    assert!(actual == expected);
}

#[test]
fn damaged_summary_is_discarded_and_that_of_another_segment_is_refused() {
    let (bytes, plan) = (encode_segment(create_voltage), create_plan(0));
    let (plain, mut discarded_count) = (open_segment(&bytes), 0);
    let (summary, expected) =
        (encode_summary(&plain), get_sorted_rows(&plan, &create_context(&plain, &[])));
    assert!(!attach_summary(&open_segment(&encode_segment(|_| 1.0)), summary.clone()));
    for offset in (0..summary.len()).step_by(summary.len() / 20) {
        let (segment, mut damaged) = (open_segment(&bytes), summary.clone());
        damaged[offset] ^= 4;
        let is_attached = attach_summary(&segment, damaged);
        assert_eq!(get_sorted_rows(&plan, &create_context(&segment, &[])), expected);
        discarded_count += usize::from(is_attached && segment.get_summary().is_none());
    }
    assert!(discarded_count > 0);
}
