//! Operators on inputs that exceed the memory budget.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cutwise_algebra::{
    AggregateCall, AggregateFunction, FrameBound, FrameUnit, JoinKey, JoinKind, Plan, SortKey,
    Window, WindowCall, WindowFrame, WindowFunction,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{
    LocalContext, NodeResources, SpillDirectory, SpillFile, SpillStorage, execute_local,
    stream_local,
};
use cutwise_types::{DataType, NodeId, SqlState, Value};

use crate::get_sorted_rows;

const ROW_COUNT: i64 = 1_000_000;
const MEMORY_BYTES: usize = 6 << 20;

/// Files of a limited size in memory.
pub struct MemoryStorage {
    max_file_bytes: usize,
    file_count: AtomicUsize,
}

struct MemoryFile {
    bytes: Vec<u8>,
    max_bytes: usize,
}

impl MemoryStorage {
    pub fn create(max_file_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_file_bytes, file_count: 0.into() })
    }
}

impl SpillStorage for MemoryStorage {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.file_count.fetch_add(1, Ordering::Relaxed);
        Ok(Box::new(MemoryFile { bytes: Vec::new(), max_bytes: self.max_file_bytes }))
    }
}

impl SpillFile for MemoryFile {
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(offset, self.bytes.len() as u64);
        self.bytes.extend_from_slice(bytes);
        if self.bytes.len() > self.max_bytes {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        bytes.copy_from_slice(&self.bytes[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

fn create_context(memory_bytes: usize, storage: Arc<dyn SpillStorage>) -> LocalContext {
    let mut resources = NodeResources::new(memory_bytes, 0);
    resources.spill_storage = storage;
    LocalContext::new(NodeId(0), "s000", resources)
}

fn get_column(id: u32) -> Expr {
    Expr::column(ColumnId(id), DataType::BigInt)
}

fn apply_function(function: Function, left: Expr, right: Expr) -> Expr {
    Expr::call(function, vec![left, right], DataType::BigInt)
}

fn compute_remainder(dividend: Expr, divisor: i64) -> Expr {
    apply_function(Function::Modulo, dividend, Expr::bigint(divisor))
}

fn sort_ascending(expr: Expr) -> Vec<SortKey> {
    vec![SortKey { expr, is_descending: false, nulls_first: false }]
}

/// Outputs a permutation of `0..ROW_COUNT` as column `id`, without materializing it.
fn generate_numbers(id: u32) -> Plan {
    let [low, high] = [(1, 7919), (2, 7_919_000)].map(|(offset, step)| Plan::Values {
        fields: vec![Field::new(ColumnId(id + offset), DataType::BigInt)],
        rows: (0..1000).map(|index| vec![Value::Integer(index * step)]).collect(),
    });
    let sum = apply_function(Function::Add, get_column(id + 1), get_column(id + 2));
    let pairs = low.join(JoinKind::Inner, high, Vec::new(), None);
    pairs.project(vec![(ColumnId(id), compute_remainder(sum, ROW_COUNT))])
}

fn create_sum(argument: Expr) -> AggregateCall {
    AggregateCall::new(AggregateFunction::Sum, vec![argument], DataType::BigInt)
}

/// Returns the row count and the sum of column `id`.
fn summarize_rows(plan: Plan, id: u32, context: &LocalContext) -> [i64; 2] {
    let calls = vec![
        (ColumnId(98), AggregateCall::count_rows()),
        (ColumnId(99), create_sum(get_column(id))),
    ];
    let rows = get_sorted_rows(&plan.aggregate(Vec::new(), calls), context);
    assert_eq!(context.resources.memory.get_used_bytes(), 0);
    [0, 1].map(|index| rows[0][index].as_integer().unwrap())
}

fn summarize_spilled_rows(plan: Plan, id: u32) -> [i64; 2] {
    let storage = MemoryStorage::create(usize::MAX);
    let summary = summarize_rows(plan, id, &create_context(MEMORY_BYTES, storage.clone()));
    assert!(storage.file_count.load(Ordering::Relaxed) > 0, "nothing was spilled");
    summary
}

/// Outputs the result as column 5.
fn add_window(partition_by: Vec<Expr>, function: WindowFunction) -> Plan {
    let frame = WindowFrame {
        unit: FrameUnit::Range,
        start: FrameBound::Unbounded,
        end: FrameBound::CurrentRow,
    };
    let call = WindowCall { function, arguments: Vec::new(), frame, data_type: DataType::BigInt };
    let (input, order_by) = (generate_numbers(0), sort_ascending(get_column(0)));
    Plan::Window(Box::new(Window {
        input,
        partition_by,
        order_by,
        tie_breakers: Vec::new(),
        calls: vec![(ColumnId(5), call)],
    }))
}

#[test]
fn groups_exceed_memory() {
    let keys = vec![(ColumnId(4), compute_remainder(get_column(0), ROW_COUNT / 2))];
    let groups =
        generate_numbers(0).aggregate(keys, vec![(ColumnId(5), create_sum(get_column(0)))]);
    assert_eq!(summarize_spilled_rows(groups, 5), [ROW_COUNT / 2, (0..ROW_COUNT).sum()]);
}

#[test]
fn both_sides_of_a_join_exceed_memory() {
    let right = apply_function(Function::Add, get_column(10), Expr::bigint(1000));
    let keys = vec![JoinKey { left: get_column(0), right, nulls_equal: false }];
    let join = generate_numbers(0).join(JoinKind::Full, generate_numbers(10), keys, None);
    assert_eq!(summarize_spilled_rows(join, 10), [ROW_COUNT + 1000, (0..ROW_COUNT).sum()]);
}

#[test]
fn one_group_exceeds_memory() {
    let fraction = Expr::literal(Value::Float(0.25), DataType::Double);
    let mut quartile =
        AggregateCall::new(AggregateFunction::PercentileDisc, vec![fraction], DataType::BigInt);
    // Values of 32 bits would fit the memory.
    let factors = vec![get_column(0), Expr::bigint(1 << 32)];
    quartile.order_by = sort_ascending(Expr::call(Function::Multiply, factors, DataType::BigInt));
    let distinct_sum = AggregateCall {
        is_distinct: true,
        ..create_sum(compute_remainder(get_column(0), 900_000))
    };
    for (call, expected) in
        [(quartile, (ROW_COUNT / 4 - 1) << 32), (distinct_sum, (0..900_000).sum())]
    {
        let plan = generate_numbers(0).aggregate(Vec::new(), vec![(ColumnId(5), call)]);
        assert_eq!(summarize_spilled_rows(plan, 5), [1, expected]);
    }
}

#[test]
fn one_window_partition_exceeds_memory() {
    let running_total =
        add_window(Vec::new(), WindowFunction::Aggregate(create_sum(get_column(0)).into()));
    let expected = (0..ROW_COUNT).map(|value| value * (value + 1) / 2).sum();
    assert_eq!(summarize_spilled_rows(running_total, 5), [ROW_COUNT, expected]);
}

#[test]
fn first_rows_of_each_partition_need_no_spill_file() {
    let ranked = add_window(vec![compute_remainder(get_column(0), 100)], WindowFunction::RowNumber);
    let plan =
        ranked.filter(Expr::predicate(Function::LessOrEqual, vec![get_column(5), Expr::bigint(3)]));
    let context = create_context(MEMORY_BYTES, MemoryStorage::create(0));
    assert_eq!(summarize_rows(plan, 0, &context), [300, (0..300).sum()]);
}

/// A projection between the window and the filter prevents dropping rows early.
#[test]
fn first_rows_with_ties_equal_those_of_a_full_sort() {
    let context = create_context(1 << 30, MemoryStorage::create(0));
    for function in [WindowFunction::RowNumber, WindowFunction::Rank, WindowFunction::DenseRank] {
        let mut ranked = add_window(vec![compute_remainder(get_column(0), 101)], function);
        let Plan::Window(window) = &mut ranked else { unreachable!() };
        window.order_by[0].expr = compute_remainder(get_column(0), 5003);
        window.order_by[0].is_descending = true;
        let is_first = Expr::predicate(Function::LessOrEqual, vec![get_column(5), Expr::bigint(3)]);
        let projected = ranked.clone().project(cutwise_algebra::pass_fields(ranked.get_fields()));
        let [actual, expected] = [ranked, projected]
            .map(|plan| get_sorted_rows(&plan.filter(is_first.clone()), &context));
        assert!(expected.len() >= 303);
        assert_eq!(actual, expected);
    }
}

#[test]
fn optional_aggregate_passes_rows_through_only_while_keys_are_nearly_unique() {
    let context = create_context(1 << 30, MemoryStorage::create(0));
    for (key_count, expected_counts) in
        [(1000, 1000..=1000), (200_000, 200_001..=700_000), (900_000, ROW_COUNT..=ROW_COUNT)]
    {
        let keys = [(3, 10), (4, key_count)]
            .map(|(id, divisor)| (ColumnId(id), compute_remainder(get_column(0), divisor)))
            .into();
        let input = generate_numbers(0).sort(sort_ascending(get_column(0)), 0, None);
        let mut plan = input.aggregate(keys, vec![(ColumnId(5), AggregateCall::count_rows())]);
        let Plan::Aggregate(aggregate) = &mut plan else { unreachable!() };
        aggregate.is_optional = true;
        let [row_count, total] = summarize_rows(plan, 5, &context);
        assert!(expected_counts.contains(&row_count), "{row_count} rows for {key_count} keys");
        assert_eq!(total, ROW_COUNT);
    }
}

/// A file without a name cannot outlive a crashed process.
#[test]
fn sorted_rows_are_spilled_to_unnamed_files() {
    let directory = tempfile::tempdir().unwrap();
    let context = create_context(MEMORY_BYTES, Arc::new(SpillDirectory(directory.path().into())));
    let plan = generate_numbers(0).sort(sort_ascending(get_column(0)), 0, None);
    let mut expected = (0..ROW_COUNT).map(Value::Integer);
    let flow = stream_local(&plan, &context, &mut |rows| {
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        assert!(rows.columns[0].iter().eq(expected.by_ref().take(rows.row_count)));
        Ok(ControlFlow::Continue(()))
    });
    assert_eq!((flow, expected.next()), (Ok(ControlFlow::Continue(())), None));
}

#[test]
fn full_disk_fails_the_query_and_releases_its_memory() {
    let context = create_context(MEMORY_BYTES, MemoryStorage::create(100_000));
    let plan = generate_numbers(0).sort(sort_ascending(get_column(0)), ROW_COUNT as u64 - 1, None);
    let error = execute_local(&plan, &context).unwrap_err();
    assert_eq!(error.state, SqlState::DISK_FULL);
    assert!(error.message.contains("spill file"), "{error}");
    assert_eq!(context.resources.memory.get_used_bytes(), 0);
}

/// Inverts one bit in the middle of each write.
struct FaultyFile(MemoryFile);

struct FaultyStorage;

impl SpillStorage for FaultyStorage {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        Ok(Box::new(FaultyFile(MemoryFile { bytes: Vec::new(), max_bytes: usize::MAX })))
    }
}

impl SpillFile for FaultyFile {
    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_bytes(offset, bytes)?;
        self.0.bytes[offset as usize + bytes.len() / 2] ^= 1;
        Ok(())
    }

    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_bytes(offset, bytes)
    }
}

#[test]
fn a_corrupted_spill_file_fails_the_query() {
    let context = create_context(MEMORY_BYTES, Arc::new(FaultyStorage));
    for plan in [
        generate_numbers(0).sort(sort_ascending(get_column(0)), 0, None),
        generate_numbers(0).aggregate(vec![(ColumnId(4), get_column(0))], Vec::new()),
    ] {
        let outcome = stream_local(&plan, &context, &mut |_| Ok(ControlFlow::Continue(())));
        assert_eq!(outcome.map_err(|error| error.state), Err(SqlState::DATA_CORRUPTED));
    }
}

/// Each result would have 10 GB.
#[test]
fn oversized_lists_are_refused_before_they_are_built() {
    let context = create_context(64 << 20, MemoryStorage::create(usize::MAX));
    let text = Expr::text(&"x".repeat(1_000_000));
    for call in [
        AggregateCall::new(
            AggregateFunction::StringAgg,
            vec![text.clone(), Expr::text(",")],
            DataType::Text,
        ),
        AggregateCall::new(AggregateFunction::ArrayAgg, vec![text], DataType::Text.to_array()),
    ] {
        let input = generate_numbers(0).sort(Vec::new(), 0, Some(10_000));
        let plan = input.aggregate(Vec::new(), vec![(ColumnId(5), call)]);
        assert_eq!(execute_local(&plan, &context).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    }
}
