//! Compares joins, large groupings and windows with plain loops over 32-bit arrays, in CPU
//! nanoseconds per row.
//!
//! Run `cargo run --release -p cutwise-operators --example operator_roofline [ROW_COUNT [CASE]]`.
//! docs/performance-operators.md has the results.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, FrameBound, FrameUnit, JoinKey, JoinKind, Plan, RelationId,
    Scan, ScanColumn, SortKey, Window, WindowCall, WindowFrame, WindowFunction,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{LocalContext, NodeResources, Relation, stream_local};
use cutwise_segment::{Part, PartRows, SEGMENT_ROW_COUNT, Segment, TableSnapshot};
use cutwise_types::{Batch, ColumnData, DataType, NodeId, NodeSet, TableId, Value, mix_bits};

const REPEAT_COUNT: usize = 3;
const DENSE_COUNT: u32 = 300_000;
const TEXT_COUNT: u32 = 20_000;
const SELECTED_COUNT: u32 = 750;
/// The columns of the table. Those of a dimension have ids that are `DIMENSION` greater.
const SPARSE: u32 = 0;
const DENSE: u32 = 1;
const DAY: u32 = 2;
const AMOUNT: u32 = 3;
const TEXT: u32 = 4;
const DIMENSION: u32 = 10;

fn get_field(id: u32) -> Field {
    Field::new(ColumnId(id), if id % DIMENSION == TEXT { DataType::Text } else { DataType::BigInt })
}

fn get_column(id: u32) -> Expr {
    get_field(id).to_expr()
}

fn build_batch(columns: [&[u32]; 5]) -> Batch {
    let dictionary =
        Arc::new((0..TEXT_COUNT).map(|code| format!("meter_{code:06}").into()).collect());
    let integers = columns[..4]
        .iter()
        .map(|values| ColumnData::Integer(values.iter().map(|&value| value.into()).collect()));
    let data = integers.chain([ColumnData::Text { dictionary, codes: columns[4].to_vec() }]);
    Batch::new(data.map(|data| Arc::new(data.into())).collect(), columns[0].len())
}

fn scan_columns(ids: &[u32]) -> Plan {
    let columns = ids.iter().map(|&id| (ScanColumn::Stored(id as usize), get_field(id))).collect();
    Plan::Scan(Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) })
}

fn group_rows(input: Plan, keys: &[u32], call: AggregateCall) -> Plan {
    input.aggregate(
        keys.iter().map(|&id| (ColumnId(id), get_column(id))).collect(),
        vec![(ColumnId(20), call)],
    )
}

/// Joins the dimension with `row_count` rows, and sums by its `AMOUNT`, which has six values.
fn join_dimension(row_count: u32, keys: &[u32]) -> Plan {
    let fields = (DIMENSION..=DIMENSION + TEXT).map(get_field).collect();
    let columns = [keys, &[AMOUNT]].concat();
    let dimension = Plan::Reference { id: RelationId(row_count), fields }
        .select_fields(columns.iter().map(|id| get_field(DIMENSION + id)).collect());
    let keys = keys.iter().map(|&id| JoinKey {
        left: get_column(id),
        right: get_column(DIMENSION + id),
        nulls_equal: false,
    });
    let join = scan_columns(&columns).join(JoinKind::Inner, dimension, keys.collect(), None);
    let sum =
        AggregateCall::new(AggregateFunction::Sum, vec![get_column(AMOUNT)], DataType::BigInt);
    group_rows(join, &[DIMENSION + AMOUNT], sum)
}

fn sort_by(id: u32) -> Vec<SortKey> {
    vec![SortKey { expr: get_column(id), is_descending: true, nulls_first: true }]
}

fn number_rows(key: u32) -> Plan {
    let frame = WindowFrame {
        unit: FrameUnit::Rows,
        start: FrameBound::Unbounded,
        end: FrameBound::CurrentRow,
    };
    let call = WindowCall {
        function: WindowFunction::RowNumber,
        arguments: Vec::new(),
        frame,
        data_type: DataType::BigInt,
    };
    Plan::Window(Box::new(Window {
        input: scan_columns(&[key, DAY, AMOUNT]),
        partition_by: vec![get_column(key)],
        order_by: sort_by(DAY),
        tie_breakers: Vec::new(),
        calls: vec![(ColumnId(20), call)],
    }))
}

fn list_cases() -> Vec<(&'static str, Plan)> {
    let count_by = |keys: &[u32]| group_rows(scan_columns(keys), keys, AggregateCall::count_rows());
    let is_first = Expr::predicate(Function::Equal, vec![get_column(20), Expr::bigint(1)]);
    let fraction = Expr::literal(Value::Float(0.5), DataType::Double);
    let mut median =
        AggregateCall::new(AggregateFunction::PercentileDisc, vec![fraction], DataType::BigInt);
    median.order_by = sort_by(AMOUNT);
    vec![
        ("selective join, integer key", join_dimension(SELECTED_COUNT, &[SPARSE])),
        ("selective join, text key", join_dimension(SELECTED_COUNT, &[TEXT])),
        ("selective join, composite key", join_dimension(DENSE_COUNT, &[DENSE, DAY])),
        ("full join, integer key", join_dimension(DENSE_COUNT, &[DENSE])),
        ("full join, text key", join_dimension(TEXT_COUNT, &[TEXT])),
        ("first row, integer key", number_rows(DENSE).filter(is_first.clone())),
        ("first row, text key", number_rows(TEXT).filter(is_first)),
        ("unique groups, integer key", count_by(&[SPARSE])),
        ("unique groups, composite key", count_by(&[SPARSE, DAY])),
        ("unique groups, text and integer key", count_by(&[TEXT, AMOUNT])),
        ("sort within partitions", number_rows(DENSE)),
        ("sort for medians", group_rows(scan_columns(&[DENSE, AMOUNT]), &[DENSE], median)),
        ("sort of all rows", scan_columns(&[AMOUNT, DAY]).sort(sort_by(AMOUNT), 0, None)),
    ]
}

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)
        .try_into()
        .expect("CPU time is not negative")
}

fn main() {
    let row_count: usize = std::env::args()
        .nth(1)
        .map_or(1 << 24, |count| count.parse().expect("ROW_COUNT is an integer"));
    let case_filter = std::env::args().nth(2).unwrap_or_default();
    let report_fastest = |name: &str, work: &dyn Fn()| {
        let time_work = |_| {
            let start = read_cpu_time();
            work();
            read_cpu_time() - start
        };
        if name.contains(&case_filter) {
            let fastest = (0..REPEAT_COUNT).map(time_work).min().unwrap_or_default();
            println!("{:7.2} ns/row  {name}", fastest.as_nanos() as f64 / row_count as f64);
        }
    };
    let sparse_count = row_count as u32 / 4;
    let columns = [sparse_count, DENSE_COUNT, 1000, 10_000_000, TEXT_COUNT].map(|bound| {
        Vec::from_iter(
            (0..row_count as u64).map(|row| mix_bits(row << 32 | u64::from(bound)) as u32 % bound),
        )
    });
    let [sparse_keys, dense_keys, days, amounts, _] = &columns;
    let sum_by_lookup = |keys: &[u32], classes: Vec<u8>| {
        let mut sums = [0u64; 256];
        for (&key, &amount) in keys.iter().zip(amounts) {
            sums[usize::from(classes[key as usize])] += u64::from(amount);
        }
        black_box(sums);
    };
    report_fastest("roofline: full join", &|| {
        sum_by_lookup(dense_keys, (0..DENSE_COUNT).map(|key| (key % 6) as u8).collect())
    });
    report_fastest("roofline: first row", &|| {
        let mut best = vec![0u64; DENSE_COUNT as usize];
        for ((&key, &day), &amount) in dense_keys.iter().zip(days).zip(amounts) {
            best[key as usize] = best[key as usize].max(u64::from(day) << 32 | u64::from(amount));
        }
        black_box(best);
    });
    report_fastest("roofline: sort of packed 64-bit keys", &|| {
        let mut pairs = Vec::from_iter(
            sparse_keys.iter().zip(days).map(|(&key, &day)| u64::from(key) << 32 | u64::from(day)),
        );
        pairs.sort_unstable();
        black_box(pairs);
    });

    let parts = (0..row_count).step_by(SEGMENT_ROW_COUNT).map(|start| {
        let rows = start..row_count.min(start + SEGMENT_ROW_COUNT);
        let bytes =
            Segment::encode(&build_batch(columns.each_ref().map(|values| &values[rows.clone()])));
        let segment = Segment::open(bytes).expect("the segment is valid");
        Part { first_row_id: start as u64, rows: PartRows::Segment(segment), deleted: None }
    });
    let mut context = LocalContext::new(NodeId(0), "s000", NodeResources::new(1536 << 20, 0));
    context.tables.insert(TableId(0), Arc::new(TableSnapshot { parts: parts.collect() }));
    for count in [SELECTED_COUNT, TEXT_COUNT, DENSE_COUNT] {
        let steps = [
            (sparse_count / count, sparse_count),
            (1, DENSE_COUNT),
            (1, 1000),
            (1, 6),
            (1, TEXT_COUNT),
        ];
        let columns =
            steps.map(|(step, bound)| Vec::from_iter((0..count).map(|row| row * step % bound)));
        let batch = build_batch(columns.each_ref().map(Vec::as_slice));
        context
            .relations
            .insert(RelationId(count), Relation::new((0..=TEXT).map(get_field).collect(), batch));
    }
    for (name, plan) in list_cases() {
        report_fastest(name, &|| {
            let _ = stream_local(&plan, &context, &mut |_| Ok(ControlFlow::Continue(())))
                .expect("the plan is valid");
        });
    }
}
