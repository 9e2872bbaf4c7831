//! Memory limits, cancellation, early termination and overflow.

use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_algebra::{AggregateFunction, Combine, Join, JoinKind, Plan, Recursive, RelationId};
use cutwise_expression::{ArrayFunction, ColumnId, Expr, Field, Function, TextFunction};
use cutwise_operators::{LocalContext, NodeResources, combine_batches, execute_local};
use cutwise_types::{Batch, DataType, SqlState, Value};

use crate::reference::Row;
use crate::{create_context, get_sorted_rows};

fn get_field(id: u32) -> Field {
    Field::new(ColumnId(id), DataType::BigInt)
}

fn create_rows(values: impl IntoIterator<Item = i64>) -> Vec<Row> {
    values.into_iter().map(|value| vec![Value::Integer(value)]).collect()
}

fn join_sequences(kind: JoinKind, row_counts: [i64; 2], residual: Option<Expr>) -> Plan {
    let [left, right] = [0, 1].map(|id| Plan::Values {
        fields: vec![get_field(id)],
        rows: create_rows(0..row_counts[id as usize]),
    });
    Plan::Join(Box::new(Join { kind, left, right, keys: Vec::new(), residual }))
}

/// Counts from zero modulo five.
fn count_cyclically(is_distinct: bool) -> Plan {
    let apply = |function, left, right| {
        Expr::call(function, vec![left, Expr::bigint(right)], DataType::BigInt)
    };
    let successor = apply(Function::Modulo, apply(Function::Add, get_field(1).to_expr(), 1), 5);
    Plan::Recursive(Box::new(Recursive {
        id: RelationId(0),
        fields: vec![get_field(3)],
        base: Plan::Values { fields: vec![get_field(0)], rows: create_rows([0]) },
        step: Plan::Reference { id: RelationId(0), fields: vec![get_field(1)] }
            .project(vec![(ColumnId(2), successor)]),
        is_distinct,
    }))
}

fn create_small_context() -> LocalContext {
    LocalContext { resources: NodeResources::new(4 << 20, 0), ..create_context() }
}

#[test]
fn oversized_results_are_refused_and_release_their_memory() {
    let context = create_small_context();
    for plan in [join_sequences(JoinKind::Inner, [20_000; 2], None), count_cyclically(false)] {
        assert_eq!(execute_local(&plan, &context).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert_eq!(context.resources.memory.get_used_bytes(), 0);
    }
}

/// Together, the arrays have over 200 MiB.
#[test]
fn large_arrays_are_unnested_a_few_rows_at_a_time_within_the_budget() {
    let bounds = vec![get_field(0).to_expr(), Expr::bigint(50_000), Expr::bigint(1)];
    let series = Expr::call(
        Function::Array(ArrayFunction::GenerateSeries),
        bounds,
        DataType::BigInt.to_array(),
    );
    let input = Box::new(Plan::Values { fields: vec![get_field(0)], rows: create_rows(0..200) });
    let plan = Plan::Unnest { input, arrays: vec![(ColumnId(1), series)], ordinality: None }
        .filter(Expr::predicate(
            Function::Greater,
            vec![get_field(1).to_expr(), Expr::bigint(49_999)],
        ))
        .project(vec![(ColumnId(2), get_field(0).to_expr())]);
    let context = LocalContext { resources: NodeResources::new(64 << 20, 0), ..create_context() };
    assert_eq!(get_sorted_rows(&plan, &context), create_rows(0..200));
    assert_eq!(
        execute_local(&plan, &create_small_context()).unwrap_err().state,
        SqlState::OUT_OF_MEMORY
    );
}

#[test]
fn large_intermediate_values_are_evaluated_in_slices() {
    let arguments =
        vec![Expr::literal("x".repeat(10_000).into(), DataType::Text), get_field(0).to_expr()];
    let text = Expr::call(Function::Text(TextFunction::Repeat), arguments, DataType::Text);
    let length = Expr::call(Function::Text(TextFunction::Length), vec![text], DataType::BigInt);
    let plan = Plan::Values { fields: vec![get_field(0)], rows: create_rows(0..150) }
        .filter(Expr::predicate(Function::Greater, vec![length.clone(), Expr::bigint(245_000)]))
        .project(vec![(ColumnId(1), length)]);
    assert_eq!(
        get_sorted_rows(&plan, &create_context()),
        create_rows((25..150).map(|count| 10_000 * count))
    );
}

#[test]
fn inequality_anti_join_materializes_no_cross_product() {
    let residual =
        Expr::predicate(Function::Greater, vec![get_field(0).to_expr(), get_field(1).to_expr()]);
    for row_counts in [[20_000, 10_000], [10_000, 20_000]] {
        let plan = join_sequences(JoinKind::Anti, row_counts, Some(residual.clone()));
        assert_eq!(get_sorted_rows(&plan, &create_small_context()), create_rows([0]));
    }
}

#[test]
fn recursion_ends_at_a_fixed_point_or_a_limit() {
    assert_eq!(get_sorted_rows(&count_cyclically(true), &create_context()), create_rows(0..5));
    let limited = count_cyclically(false).sort(Vec::new(), 4, Some(3));
    assert_eq!(get_sorted_rows(&limited, &create_context()), create_rows([0, 1, 4]));
    let union =
        Plan::UnionAll { inputs: vec![limited.clone(), limited], fields: vec![get_field(9)] };
    assert_eq!(get_sorted_rows(&union, &create_context()), create_rows([0, 0, 1, 1, 4, 4]));
}

#[test]
fn cancellation_stops_an_endless_query() {
    let context = create_context();
    let endless = count_cyclically(false).filter(Expr::boolean(false));
    std::thread::scope(|scope| {
        let query = scope.spawn(|| execute_local(&endless, &context));
        context.is_cancelled.store(true, Ordering::Relaxed);
        assert_eq!(query.join().unwrap().unwrap_err().state, SqlState::CANCELLED);
    });
}

#[test]
fn merged_sum_is_range_checked_only_at_the_end() {
    let combine = Combine::Merge { key_count: 0, functions: vec![AggregateFunction::Sum] };
    let merge_values = |values: &[i64]| {
        let batches: Vec<Batch> =
            values.iter().map(|&value| Batch::from_rows(1, &create_rows([value]))).collect();
        combine_batches(&combine, &[get_field(0)], &batches, &create_context())
            .map(|batch| batch.to_rows())
    };
    assert_eq!(merge_values(&[]).unwrap(), create_rows([]));
    assert_eq!(merge_values(&[i64::MAX, i64::MAX, i64::MIN]).unwrap(), create_rows([i64::MAX - 1]));
    assert_eq!(merge_values(&[i64::MAX, 1]).unwrap_err().state, SqlState::OUT_OF_RANGE);
}

/// A pair counts as at least 4 ns, so the limit is below the time of all pairs on any processor.
#[test]
fn join_time_limit_counts_the_pairs_that_each_join_kind_tests() {
    use Function::{Add, Equal, Greater, Less, LessOrEqual, NotEqual};
    let context = LocalContext { max_join_time: Some(Duration::from_secs(10)), ..create_context() };
    let [left, right] = [0, 1].map(|id| get_field(id).to_expr());
    let add = |other: Expr| Expr::call(Add, vec![left.clone(), other], DataType::BigInt);
    let compare_sum =
        |function| Expr::predicate(function, vec![add(right.clone()), Expr::bigint(-1)]);
    let create_band = |width| {
        Expr::join_conjuncts(vec![
            Expr::predicate(Greater, vec![right.clone(), left.clone()]),
            Expr::predicate(LessOrEqual, vec![right.clone(), add(Expr::bigint(width))]),
        ])
    };
    for (kind, residual, is_refused) in [
        (JoinKind::Inner, compare_sum(Equal), true),
        (JoinKind::Single, compare_sum(Equal), true),
        (JoinKind::Semi, compare_sum(Equal), true),
        (JoinKind::Anti, compare_sum(Equal), true),
        (JoinKind::Left, Expr::join_conjuncts(vec![create_band(90_000), compare_sum(Equal)]), true),
        (JoinKind::Semi, compare_sum(NotEqual), false),
        (JoinKind::Anti, Expr::predicate(Less, vec![left.clone(), right.clone()]), false),
        (JoinKind::Left, Expr::join_conjuncts(vec![create_band(50), compare_sum(Equal)]), false),
    ] {
        // The smaller side is the build side.
        for row_counts in [[120_000, 120_001], [120_001, 120_000]] {
            let plan = join_sequences(kind, row_counts, Some(residual.clone()));
            let count_rows = |context| {
                let rows = execute_local(&plan, context);
                rows.map(|rows| rows.row_count()).map_err(|error| error.state)
            };
            let unlimited = create_context();
            let expected =
                if is_refused { Err(SqlState::TOO_MANY_PAIRS) } else { count_rows(&unlimited) };
            assert_eq!(count_rows(&context), expected, "{kind:?} on {residual}, {row_counts:?}");
        }
    }
}
