//! Which scans request a key index, and that they then read only the blocks with matches.

use std::sync::Arc;

use cutwise_algebra::{JoinKey, JoinKind, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{LocalContext, execute_local};
use cutwise_segment::{BLOCK_ROW_COUNT, KeyIndex, Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{Batch, DataType, NodeId, NodeSet, TableId, Value, mix_bits};

use crate::{create_context, get_sorted_rows};

const ROW_COUNT: u64 = 16 * BLOCK_ROW_COUNT as u64;
const NUMBER: usize = 0;
const NAME: usize = 1;
/// Selective only together.
const PAIR: [usize; 2] = [2, 3];
const STATUS: usize = 4;
const COLUMN_COUNT: usize = 5;

fn create_row(index: u64) -> [Value; COLUMN_COUNT] {
    let hash = mix_bits(index);
    let [number, first, second, status] = [hash, hash % 1000, (hash >> 20) % 1000, hash % 3]
        .map(|integer| Value::Integer(integer as i64));
    let name = Value::Text(format!("{hash:016x}").into());
    [number, if index % 9 == 8 { Value::Null } else { name }, first, second, status]
}

fn create_batch(indexes: impl IntoIterator<Item = u64>) -> Batch {
    Batch::from_rows(COLUMN_COUNT, &indexes.into_iter().map(create_row).collect::<Vec<_>>())
}

fn get_field(table: u32, column: usize) -> Field {
    let data_type = if column == NAME { DataType::Text } else { DataType::BigInt };
    Field::new(ColumnId(10 * table + column as u32), data_type)
}

fn scan_table(table: u32, columns: &[usize]) -> Plan {
    let to_column = |&column: &usize| (ScanColumn::Stored(column), get_field(table, column));
    let columns = columns.iter().map(to_column).collect();
    Plan::Scan(Scan { table: TableId(table), columns, homes: NodeSet::single(NodeId(0)) })
}

/// Table 0 is `segment` without its row 3. Table 1 has its first five rows.
fn create_loaded_context(segment: &Segment) -> LocalContext {
    let mut context = create_context();
    let tables = [
        (PartRows::Segment(segment.clone()), Some(Arc::new([3].into()))),
        (PartRows::Memory(create_batch(0..5)), None),
    ];
    for (table, (rows, deleted)) in (0..).zip(tables) {
        let parts = vec![Part { first_row_id: 0, rows, deleted }];
        context.tables.insert(TableId(table), Arc::new(TableSnapshot { parts }));
    }
    context
}

fn filter_rows(function: Function, columns: &[usize], indexes: &[u64]) -> Plan {
    let compare_column = |&column: &usize| {
        let field = get_field(0, column);
        let to_literal = |&index: &u64| {
            Expr::literal(create_row(index)[column].clone(), field.data_type.clone())
        };
        let arguments = [field.to_expr()].into_iter().chain(indexes.iter().map(to_literal));
        Expr::predicate(function, arguments.collect())
    };
    scan_table(0, columns).filter(Expr::join_conjuncts(columns.iter().map(compare_column)))
}

fn join_tables(column: usize) -> Plan {
    let [left, right] = [0, 1].map(|table| get_field(table, column).to_expr());
    let keys = vec![JoinKey { left, right, nulls_equal: false }];
    scan_table(0, &[column]).join(JoinKind::Inner, scan_table(1, &[column]), keys, None)
}

/// Returns a copy of `segment`, without indexes, with one damaged block in the middle of `column`.
fn damage_block(segment: &Segment, column: usize) -> Segment {
    let end: u64 = (0..=column).map(|index| segment.get_encoded_bytes(index).unwrap()).sum();
    let mut bytes = segment.read_bytes().unwrap().to_vec();
    bytes[end as usize - 30_000] ^= 1;
    Segment::open(bytes.into()).unwrap()
}

#[test]
fn selective_scans_request_an_index_and_then_skip_the_blocks_without_matches() {
    let bytes = Segment::encode(&create_batch(0..ROW_COUNT));
    let cases: [(Plan, &[usize], usize); 5] = [
        (filter_rows(Function::Equal, &[NUMBER], &[7]), &[NUMBER], 1),
        (filter_rows(Function::InList, &[NAME], &[1, 3, 8, ROW_COUNT - 1, ROW_COUNT]), &[NAME], 2),
        (filter_rows(Function::InList, &PAIR, &[2]), &PAIR, 1),
        (join_tables(NUMBER), &[NUMBER], 4),
        (join_tables(NAME), &[NAME], 4),
    ];
    for (plan, columns, row_count) in cases {
        let segment = Segment::open(bytes.clone()).unwrap();
        let context = create_loaded_context(&segment);
        let expected = get_sorted_rows(&plan, &context);
        assert_eq!(expected.len(), row_count);
        assert_eq!(segment.take_index_requests().is_empty(), columns != [NAME]);
        (0..9).for_each(|_| drop(get_sorted_rows(&plan, &context)));
        assert_eq!(segment.take_index_requests(), [columns]);

        let damaged = damage_block(&segment, columns[0]);
        let context = create_loaded_context(&damaged);
        assert!(execute_local(&plan, &context).is_err());
        let index = KeyIndex::encode(&segment, columns, || Ok(())).unwrap();
        damaged.attach_index(columns, KeyIndex::open(index, &segment, columns).unwrap());
        assert_eq!(get_sorted_rows(&plan, &context), expected);
    }
}

#[test]
fn keys_that_match_in_most_blocks_request_no_index() {
    let segment = Segment::open(Segment::encode(&create_batch(0..ROW_COUNT))).unwrap();
    let context = create_loaded_context(&segment);
    let indexes: Vec<u64> = (0..ROW_COUNT).step_by(1000).collect();
    for _ in 0..10 {
        execute_local(&filter_rows(Function::InList, &[NUMBER], &indexes), &context).unwrap();
        execute_local(&filter_rows(Function::Equal, &[STATUS], &[0]), &context).unwrap();
    }
    assert!(segment.take_index_requests().is_empty());
}

#[test]
fn damaged_or_foreign_index_changes_no_result_and_is_requested_again() {
    let segment = Segment::open(Segment::encode(&create_batch(0..600))).unwrap();
    let (plan, context) =
        (filter_rows(Function::Equal, &[NUMBER], &[7]), create_loaded_context(&segment));
    let encode_index = |column| KeyIndex::encode(&segment, &[column], || Ok(())).unwrap().to_vec();
    let intact = encode_index(NUMBER);
    let mut variants = vec![encode_index(NAME)];
    for offset in 0..intact.len() {
        let (mut flipped, mut zeroed) = (intact.clone(), intact.clone());
        flipped[offset] ^= 1 << (offset % 8);
        zeroed[offset..].fill(0);
        variants.extend([flipped, zeroed, intact[..offset].to_vec()]);
    }
    let mut request_count = 0;
    for bytes in variants.into_iter().filter(|bytes| *bytes != intact) {
        let Ok(index) = KeyIndex::open(bytes.into(), &segment, &[NUMBER]) else { continue };
        assert!(index.verify().is_err());
        segment.attach_index(&[NUMBER], index);
        assert_eq!(get_sorted_rows(&plan, &context), [&create_row(7)[..1]]);
        request_count += segment.take_index_requests().len();
    }
    assert!(request_count > 600, "{request_count}");
}
