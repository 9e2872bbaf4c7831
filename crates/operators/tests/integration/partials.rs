//! Which queries reuse the partial aggregates of segments, and that reuse stays exact.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{LocalContext, NodeResources, execute_local, summarize_fragment};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{Batch, DataType, NodeId, NodeSet, SqlState, TableId, Value};

use crate::{create_context, get_sorted_rows};

const SEGMENT_COUNT: u64 = 6;
const ROWS_PER_SEGMENT: u64 = 10_000;
const TIME: u32 = 0;
const METER: u32 = 1;
const STATUS: u32 = 2;
const AMOUNT: u32 = 3;

fn get_field(index: u32) -> Field {
    Field::new(ColumnId(index), if index == TIME { DataType::Timestamp } else { DataType::BigInt })
}

fn create_loaded_context() -> LocalContext {
    let create_part = |index: u64| {
        let first_row_id = index * ROWS_PER_SEGMENT;
        let ids = (first_row_id as i64..).take(ROWS_PER_SEGMENT as usize);
        let rows: Vec<_> =
            ids.map(|id| [id, id % 20, id % 3, id * id].map(Value::Integer)).collect();
        let segment = Segment::open(Segment::encode(&Batch::from_rows(4, &rows))).unwrap();
        Part { first_row_id, rows: PartRows::Segment(segment), deleted: None }
    };
    let mut context = create_context();
    context.tables.insert(
        TableId(0),
        Arc::new(TableSnapshot { parts: (0..SEGMENT_COUNT).map(create_part).collect() }),
    );
    context
}

fn compare_column(index: u32, function: Function, value: i64) -> Expr {
    let literal = Expr::literal(Value::Integer(value), get_field(index).data_type);
    Expr::predicate(function, vec![get_field(index).to_expr(), literal])
}

fn sum_by_meter(argument: Expr, conjuncts: Vec<Expr>) -> Plan {
    let columns =
        (0..4).map(|index| (ScanColumn::Stored(index as usize), get_field(index))).collect();
    let call = AggregateCall::new(AggregateFunction::Sum, vec![argument], DataType::BigInt);
    Plan::Scan(Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) })
        .filter(Expr::join_conjuncts(conjuncts))
        .aggregate(vec![(ColumnId(METER), get_field(METER).to_expr())], vec![(ColumnId(9), call)])
}

fn sum_amounts(conjuncts: Vec<Expr>) -> Plan {
    sum_by_meter(get_field(AMOUNT).to_expr(), conjuncts)
}

/// Checks the result against a run without a cache, and returns the new hits and misses.
fn count_cache_accesses(plan: &Plan, context: &LocalContext) -> (u64, u64) {
    let before = context.resources.cache.get_statistics();
    let uncached = LocalContext { resources: NodeResources::new(usize::MAX, 0), ..context.clone() };
    assert_eq!(get_sorted_rows(plan, context), get_sorted_rows(plan, &uncached));
    let after = context.resources.cache.get_statistics();
    (after.hit_count - before.hit_count, after.miss_count - before.miss_count)
}

#[test]
fn new_time_key_and_category_literals_reuse_partials() {
    let context = create_loaded_context();
    let create_query = |start_time, meter, status| {
        sum_amounts(vec![
            compare_column(TIME, Function::GreaterOrEqual, start_time),
            compare_column(METER, Function::Less, meter),
            compare_column(STATUS, Function::Equal, status),
        ])
    };
    assert_eq!(count_cache_accesses(&create_query(5000, 7, 0), &context), (0, 5));
    assert_eq!(count_cache_accesses(&create_query(17_000, 12, 2), &context), (4, 0));
}

#[test]
fn delete_recomputes_only_its_segment() {
    let mut context = create_loaded_context();
    assert_eq!(count_cache_accesses(&sum_amounts(Vec::new()), &context), (0, SEGMENT_COUNT));
    for deleted_row in [7, 8] {
        let snapshot = Arc::make_mut(context.tables.get_mut(&TableId(0)).unwrap());
        snapshot.parts[2].deleted = Some(Arc::new([deleted_row].into()));
        assert_eq!(
            count_cache_accesses(&sum_amounts(Vec::new()), &context),
            (SEGMENT_COUNT - 1, 1)
        );
    }
}

#[test]
fn concurrent_queries_compute_each_partial_once() {
    let (context, plan) = (create_loaded_context(), sum_amounts(Vec::new()));
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| execute_local(&plan, &context).unwrap());
        }
    });
    let statistics = context.resources.cache.get_statistics();
    assert_eq!((statistics.hit_count, statistics.miss_count), (3 * SEGMENT_COUNT, SEGMENT_COUNT));
}

#[test]
fn excluded_rows_raise_no_error() {
    let context = create_loaded_context();
    let quotient = Expr::call(
        Function::Divide,
        vec![Expr::bigint(100), get_field(METER).to_expr()],
        DataType::BigInt,
    );
    let guarded = sum_by_meter(quotient.clone(), vec![compare_column(METER, Function::Greater, 0)]);
    assert_eq!(get_sorted_rows(&guarded, &context).len(), 19);
    let error = execute_local(&sum_by_meter(quotient, Vec::new()), &context).unwrap_err();
    assert_eq!(error.state, SqlState::DIVISION_BY_ZERO);
}

#[test]
fn cache_stays_within_its_capacity() {
    let context = LocalContext {
        resources: NodeResources::new(usize::MAX, 20_000),
        ..create_loaded_context()
    };
    for threshold in 0..20 {
        let product = Expr::call(
            Function::Multiply,
            vec![get_field(STATUS).to_expr(), Expr::bigint(threshold)],
            DataType::BigInt,
        );
        assert_eq!(
            count_cache_accesses(&sum_by_meter(product, Vec::new()), &context),
            (0, SEGMENT_COUNT)
        );
        assert!(context.resources.cache.get_statistics().used_bytes <= 20_000);
    }
}

#[test]
fn summaries_of_two_homes_merge_into_table_statistics() {
    let snapshot = &create_loaded_context().tables[&TableId(0)];
    let mut summary = summarize_fragment(NodeId(3), 5, &snapshot.select_rows_from(50_000));
    summary.merge(&summarize_fragment(NodeId(8), 5, snapshot));
    summary.merge(&summarize_fragment(NodeId(9), 5, &TableSnapshot::default()));
    let statistics = summary.finish();
    assert_eq!(statistics.row_count, 70_000);
    assert_eq!(statistics.fragment_row_counts, [(NodeId(8), 60_000), (NodeId(3), 10_000)]);
    let status = &statistics.columns[STATUS as usize];
    assert_eq!((status.distinct_count, status.fragment_distinct_sum), (3, 6));
    assert_eq!(status.range, Some((Value::Integer(0), Value::Integer(2))));
    assert_eq!(statistics.columns[4].null_count, 70_000);
}
