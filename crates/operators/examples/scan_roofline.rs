//! Compares the scan kernels with their rooflines on one core, in nanoseconds per row.
//!
//! Run `cargo run --release -p cutwise-operators --example scan_roofline [ROW_COUNT [CASE]]`.
//! docs/performance-operators.md explains the output.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use cutwise_algebra::{AggregateCall, AggregateFunction, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Field, Function};
use cutwise_operators::{LocalContext, NodeResources, execute_local};
use cutwise_segment::{Part, PartRows, SEGMENT_ROW_COUNT, Segment, TableSnapshot};
use cutwise_types::{
    Batch, ColumnData, DataType, NodeId, NodeSet, Numeric, TableId, Value, mix_bits,
};

const METER_COUNT: u64 = 5000;
const REPEAT_COUNT: usize = 7;
const COLUMNS: [(&str, DataType); 7] = [
    ("time", DataType::Timestamp),
    ("dense key", DataType::BigInt),
    ("sparse key", DataType::BigInt),
    ("text key", DataType::Text),
    ("decimal", DataType::Numeric(Some((12, 3)))),
    ("rounded double", DataType::Double),
    ("random double", DataType::Double),
];

fn get_meter(row: u64) -> u64 {
    mix_bits(row) % METER_COUNT
}

fn get_amount(row: u64) -> i64 {
    (mix_bits(!row) % 16_000) as i64
}

fn generate_batch(rows: std::ops::Range<u64>) -> Batch {
    let meters = rows.clone().map(get_meter);
    let names = (0..METER_COUNT).map(|meter| format!("meter_{meter:06}").into());
    let columns = [
        ColumnData::Integer(
            rows.clone().map(|row| (row / METER_COUNT * 900_000_000) as i64).collect(),
        ),
        ColumnData::Integer(meters.clone().map(|meter| meter as i64).collect()),
        ColumnData::Integer(meters.clone().map(|meter| mix_bits(meter) as i64).collect()),
        ColumnData::Text {
            dictionary: Arc::new(names.collect()),
            codes: meters.map(|meter| meter as u32).collect(),
        },
        ColumnData::Decimal { scale: 3, mantissas: rows.clone().map(get_amount).collect() },
        ColumnData::Float(rows.clone().map(|row| get_amount(row) as f64 / 1e3).collect()),
        ColumnData::Float(rows.clone().map(|row| mix_bits(!row) as f64 / 1e18).collect()),
    ];
    Batch::new(columns.map(|data| Arc::new(data.into())).into(), rows.count())
}

fn get_column(name: &str) -> Expr {
    let index = COLUMNS.iter().position(|column| column.0 == name).expect("the column exists");
    Expr::column(ColumnId(index as u32), COLUMNS[index].1.clone())
}

fn create_sum(keys: Vec<Expr>, argument: Expr, predicate: Expr) -> Plan {
    let create_column = |(index, (_, data_type))| {
        (ScanColumn::Stored(index), Field::new(ColumnId(index as u32), data_type))
    };
    let columns = COLUMNS.into_iter().enumerate().map(create_column).collect();
    let is_decimal = matches!(argument.get_type(), DataType::Numeric(_));
    let data_type = if is_decimal { DataType::Numeric(None) } else { DataType::ExactFloat };
    let call = AggregateCall::new(AggregateFunction::Sum, vec![argument], data_type);
    Plan::Scan(Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) })
        .filter(predicate)
        .aggregate((100..).map(ColumnId).zip(keys).collect(), vec![(ColumnId(200), call)])
}

fn list_cases() -> Vec<(String, Plan)> {
    let (key, decimal, double) =
        (get_column("dense key"), get_column("decimal"), get_column("random double"));
    let sum_by = |keys: &[&Expr], argument: &Expr| {
        create_sum(keys.iter().copied().cloned().collect(), argument.clone(), Expr::boolean(true))
    };
    let to_numeric = |mantissa: i64, scale| {
        Expr::literal(Value::Numeric(Numeric::new(mantissa, scale)), DataType::Numeric(None))
    };
    let select_percent = |percent: i64| {
        Expr::predicate(Function::Less, vec![decimal.clone(), to_numeric(160 * percent, 3)])
    };
    let day = Expr::call(
        Function::Datetime(DatetimeFunction::DateTrunc),
        vec![Expr::text("day"), get_column("time")],
        DataType::Timestamp,
    );
    let square = Expr::call(Function::Multiply, vec![double.clone(), double], DataType::ExactFloat);
    let conditional = Expr::call(
        Function::Case,
        vec![select_percent(50), decimal.clone(), to_numeric(0, 0)],
        DataType::Numeric(None),
    );

    let mut cases = vec![("sum(decimal)".to_owned(), sum_by(&[], &decimal))];
    for name in ["dense key", "sparse key", "text key"] {
        cases.push((format!("sum(decimal) by {name}"), sum_by(&[&get_column(name)], &decimal)));
    }
    for name in ["rounded double", "random double"] {
        cases.push((format!("sum({name}) by dense key"), sum_by(&[&key], &get_column(name))));
    }
    for percent in [1, 50] {
        let plan = create_sum(vec![key.clone()], decimal.clone(), select_percent(percent));
        cases.push((format!("sum(decimal) by dense key, {percent}% selected"), plan));
    }
    cases.push(("sum(decimal) by day".to_owned(), sum_by(&[&day], &decimal)));
    cases.push(("sum(decimal) by dense key and day".to_owned(), sum_by(&[&key, &day], &decimal)));
    cases.push(("sum(CASE ... ELSE 0 END) by dense key".to_owned(), sum_by(&[&key], &conditional)));
    cases.push(("exact sum(double * double) by dense key".to_owned(), sum_by(&[&key], &square)));
    cases
}

fn main() {
    let row_count: u64 = std::env::args()
        .nth(1)
        .map_or(1 << 23, |count| count.parse().expect("ROW_COUNT is an integer"));
    let case_filter = std::env::args().nth(2).unwrap_or_default();
    let report_fastest = |name: &str, work: &dyn Fn()| {
        let time_work = |_| {
            let start = Instant::now();
            work();
            start.elapsed()
        };
        if name.contains(&case_filter) {
            let fastest = (0..REPEAT_COUNT).map(time_work).min().unwrap_or_default();
            println!("{:7.2} ns/row  {name}", fastest.as_nanos() as f64 / row_count as f64);
        }
    };

    let (meters, amounts): (Vec<u64>, Vec<i64>) =
        (0..row_count).map(|row| (get_meter(row), get_amount(row))).unzip();
    report_fastest("roofline: sum of an i64 array", &|| _ = black_box(amounts.iter().sum::<i64>()));
    report_fastest("roofline: sums[key] += amount over two arrays", &|| {
        let mut sums = vec![0; METER_COUNT as usize];
        meters.iter().zip(&amounts).for_each(|(&meter, amount)| sums[meter as usize] += amount);
        black_box(sums);
    });

    let create_part = |first_row_id: u64| {
        let batch =
            generate_batch(first_row_id..row_count.min(first_row_id + SEGMENT_ROW_COUNT as u64));
        let segment = Segment::open(Segment::encode(&batch)).expect("the segment is valid");
        Part { first_row_id, rows: PartRows::Segment(segment), deleted: None }
    };
    let snapshot = Arc::new(TableSnapshot {
        parts: (0..row_count).step_by(SEGMENT_ROW_COUNT).map(create_part).collect(),
    });
    for (name, plan) in list_cases() {
        // Each run starts with an empty cache, and pays for filling it.
        report_fastest(&name, &|| {
            let mut context = LocalContext::new(NodeId(0), "s000", NodeResources::default());
            context.tables.insert(TableId(0), snapshot.clone());
            black_box(execute_local(&plan, &context).expect("the plan is valid"));
        });
    }
}
