//! A scan for one key reads only the rows that the segment's summary locates.

use cutwise_algebra::{Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::execute_local;
use cutwise_segment::Segment;
use cutwise_types::{Batch, DataType, NodeId, NodeSet, SqlState, TableId, Value, mix_bits};

use crate::get_sorted_rows;
use crate::summaries::{attach_summary, create_context, encode_summary_with_types, open_segment};

const ROW_COUNT: u64 = 70_001;
const KEY_COUNT: u64 = 2500;

fn list_types(key_type: DataType) -> Vec<DataType> {
    use DataType::{BigInt, Double, Timestamp};
    vec![Timestamp, key_type, BigInt, Double, BigInt]
}

/// The measures are plain, have wide bits, and have exceptions and NULLs.
fn encode_segment(get_key: impl Fn(u64) -> Value) -> Vec<u8> {
    let create_row = |row: u64| {
        let hash = mix_bits(row);
        let small_value = match hash % 50 {
            0 => Value::Null,
            1 => Value::Integer((hash >> 40) as i64),
            _ => Value::Integer((hash >> 52) as i64),
        };
        let fraction = Value::Float(1.0 + (hash >> 12) as f64 / 1e16);
        [
            Value::Integer((row / 500) as i64),
            get_key(row),
            Value::Integer(hash as i64),
            fraction,
            small_value,
        ]
    };
    Segment::encode(&Batch::from_rows(5, &Vec::from_iter((0..ROW_COUNT).map(create_row)))).into()
}

fn create_plan(types: &[DataType], key: Value) -> Plan {
    let fields = Vec::from_iter(
        (0..).zip(types).map(|(id, data_type)| Field::new(ColumnId(id), data_type.clone())),
    );
    let operands = vec![fields[1].to_expr(), Expr::literal(key, types[1].clone())];
    let columns = (0..).map(ScanColumn::Stored).zip(fields).collect();
    let scan = Scan { table: TableId(0), columns, homes: NodeSet::single(NodeId(0)) };
    Plan::Scan(scan).filter(Expr::predicate(Function::Equal, operands))
}

fn get_random_key(row: u64) -> u64 {
    mix_bits(!row) % KEY_COUNT
}

#[test]
fn located_rows_equal_scanned_rows_for_each_format_of_the_key() {
    let key_functions: [fn(u64) -> Value; 5] = [
        |row| Value::Integer(get_random_key(row) as i64 - 700),
        |row| Value::Integer(mix_bits(get_random_key(row)) as i64),
        |row| Value::from(format!("meter {}", get_random_key(row)).as_str()),
        |row| Value::Integer((row % 4096 * KEY_COUNT / 4096) as i64),
        |row| {
            if row % 7 == 3 { Value::Null } else { Value::Integer(2 * get_random_key(row) as i64) }
        },
    ];
    for get_key in key_functions {
        let is_text = get_key(0).as_text().is_some();
        let types = list_types(if is_text { DataType::Text } else { DataType::BigInt });
        let bytes = encode_segment(get_key);
        let (plain, located) = (open_segment(&bytes), open_segment(&bytes));
        assert!(attach_summary(&located, encode_summary_with_types(&plain, &types)));
        let absent_key = if is_text { Value::from("meter") } else { Value::Integer(-701) };
        for key in
            [0, 1, 4095, 4096, 5000, ROW_COUNT - 1].map(get_key).into_iter().chain([absent_key])
        {
            assert!(located.locate_rows(&[key.clone()].into_iter().collect()).unwrap().is_some());
            let plan = create_plan(&types, key);
            let [actual, expected] = [&located, &plain]
                .map(|segment| get_sorted_rows(&plan, &create_context(segment, &[1, 5000])));
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn damage_is_reported_only_near_a_located_row_and_never_changes_an_answer() {
    // Every second block has a row of the key, so reading whole blocks would give about 50 errors.
    let get_key =
        |row| Value::Integer(if row % 8192 == 9 { -1 } else { get_random_key(row) as i64 });
    let (types, bytes) = (list_types(DataType::BigInt), encode_segment(get_key));
    let (plan, intact) = (create_plan(&types, get_key(9)), open_segment(&bytes));
    let summary = encode_summary_with_types(&intact, &types);
    let expected = execute_local(&plan, &create_context(&intact, &[])).unwrap().batch.to_rows();
    let run_plan = |bytes: &[u8], summary: Vec<u8>| {
        let segment = open_segment(bytes);
        attach_summary(&segment, summary);
        let result = execute_local(&plan, &create_context(&segment, &[]));
        result.map(|relation| assert_eq!(relation.batch.to_rows(), expected))
    };
    let mut error_count = 0;
    for index in 0..100 {
        let (mut damaged, mut damaged_summary) = (bytes.clone(), summary.clone());
        damaged[5 + index * (bytes.len() - 20_000) / 100] ^= 1;
        if let Err(error) = run_plan(&damaged, summary.clone()) {
            assert_eq!(error.state, SqlState::DATA_CORRUPTED);
            error_count += 1;
        }
        damaged_summary[summary.len() - 1 - index * 900] ^= 1;
        run_plan(&bytes, damaged_summary).unwrap();
    }
    assert!((1..15).contains(&error_count), "{error_count} errors");
}
