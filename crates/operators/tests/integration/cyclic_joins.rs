//! Joins whose keys form cycles match the reference, and a frequent key does not make them quadratic.

use cutwise_algebra::{AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_operators::{LocalContext, execute_local};
use cutwise_types::{DataType, TableId, Value};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::create_context;
use crate::differential::check_plan;
use crate::generator::Generator;

/// A plan with the column of each of its variables.
type Input = (Plan, Vec<(usize, Expr)>);

fn join_inputs(
    (left, mut variables): Input,
    (right, others): Input,
    residual: Option<Expr>,
) -> Input {
    let mut keys = Vec::new();
    for (variable, right) in others {
        match variables.iter().find(|other| other.0 == variable) {
            Some((_, left)) => keys.push(JoinKey { left: left.clone(), right, nulls_equal: false }),
            None => variables.push((variable, right)),
        }
    }
    (left.join(JoinKind::Inner, right, keys, residual), variables)
}

fn group_optionally(
    input: Plan,
    keys: Vec<(ColumnId, Expr)>,
    calls: Vec<(ColumnId, AggregateCall)>,
) -> Plan {
    let mut plan = input.aggregate(keys, calls);
    let Plan::Aggregate(aggregate) = &mut plan else { unreachable!("the plan is an aggregate") };
    aggregate.is_optional = true;
    plan
}

#[test]
fn random_cycles_match_the_reference() {
    // Variable `i` is column `COLUMNS[i]` of each table: an integer, a text, a numeric or a Boolean.
    const COLUMNS: [usize; 4] = [1, 2, 4, 6];
    let graphs: [&[[usize; 2]]; 4] = [
        &[[0, 1], [1, 2], [0, 2]],
        &[[0, 1], [1, 2], [2, 3], [0, 3]],
        &[[0, 1], [1, 2], [0, 2], [2, 3], [0, 3]],
        &[[0, 1], [1, 2], [0, 2], [2, 3], [0, 3], [1, 3]],
    ];
    let mut nonempty_count = 0;
    for seed in 0..120 {
        let (mut generator, mut context) = (Generator::new(seed), create_context());
        let rows = generator.generate_rows(if seed % 4 == 0 { 30 } else { 12 });
        context.tables.insert(TableId(0), generator.generate_snapshot(&rows));
        let mut edges = graphs[seed as usize % 4].to_vec();
        edges.shuffle(&mut generator.rng);
        let mut inputs = Vec::from_iter(edges.into_iter().map(|edge| {
            let scan = generator.generate_scan(TableId(0));
            let variables =
                edge.map(|variable| (variable, scan.get_fields()[COLUMNS[variable]].to_expr()));
            (scan, variables.to_vec())
        }));
        while let (Some(left), Some(right)) = (inputs.pop(), inputs.pop()) {
            let fields = [left.0.get_fields(), right.0.get_fields()].concat();
            let residual =
                generator.rng.random_bool(0.15).then(|| generator.generate_predicate(&fields));
            let (mut plan, variables) = join_inputs(left, right, residual);
            if inputs.is_empty() {
                let contexts = [context.clone(), context.clone()];
                nonempty_count += usize::from(check_plan(&plan, &contexts, seed) > 0);
            } else if generator.rng.random_bool(0.15) {
                plan = generator.add_filters(plan);
            }
            inputs.insert(generator.rng.random_range(0..=inputs.len()), (plan, variables));
        }
    }
    assert!(nonempty_count > 60, "only {nonempty_count} plans returned rows");
}

/// Returns `edges` with the columns of `variables`, whose ids start at `first_id`.
fn create_edges(edges: &[[i64; 2]], variables: [usize; 2], first_id: u32) -> Input {
    let fields = [0, 1].map(|index| Field::new(ColumnId(first_id + index), DataType::BigInt));
    let variables = variables.into_iter().zip(fields.iter().map(Field::to_expr)).collect();
    let rows = edges.iter().map(|edge| edge.map(Value::Integer).to_vec()).collect();
    (Plan::Values { fields: fields.into(), rows }, variables)
}

/// Binary joins would exceed the limit on their pairs.
fn create_limited_context() -> LocalContext {
    LocalContext { max_join_time: Some(std::time::Duration::from_secs(2)), ..create_context() }
}

fn sum_column(input: Plan, column: Expr) -> Plan {
    let call = AggregateCall::new(AggregateFunction::Sum, vec![column], DataType::BigInt);
    input.aggregate(Vec::new(), vec![(ColumnId(99), call)])
}

#[test]
fn the_triangles_of_a_wheel_are_counted_through_an_optional_aggregate() {
    const SPOKE_COUNT: i64 = 60_000;
    let spokes = (1..=SPOKE_COUNT).map(|end| [0, end]);
    let edges = Vec::from_iter(spokes.chain((1..SPOKE_COUNT).map(|end| [end, end + 1])));
    let (paths, variables) =
        join_inputs(create_edges(&edges, [0, 1], 0), create_edges(&edges, [0, 2], 2), None);
    let ends = [1, 2].map(|index| (ColumnId(10 + index as u32), variables[index].1.clone()));
    let counts =
        group_optionally(paths, ends.to_vec(), vec![(ColumnId(20), AggregateCall::count_rows())]);
    let get_column = |id| Expr::column(ColumnId(id), DataType::BigInt);
    let counts = (counts, vec![(1, get_column(11)), (2, get_column(12))]);
    let (triangles, _) = join_inputs(counts, create_edges(&edges, [1, 2], 4), None);
    let result = execute_local(&sum_column(triangles, get_column(20)), &create_limited_context());
    assert_eq!(result.unwrap().batch.to_rows(), [[Value::Integer(SPOKE_COUNT - 1)]]);
}

#[test]
fn an_optional_aggregate_of_nearly_unique_keys_still_groups_a_frequent_key() {
    let rows = Vec::from_iter((0..300_000).map(|row| [if row % 30 == 0 { 0 } else { row }, 0]));
    let (input, variables) = create_edges(&rows, [0, 1], 0);
    let keys = vec![(ColumnId(10), variables[0].1.clone())];
    let plan = group_optionally(input, keys, vec![(ColumnId(20), AggregateCall::count_rows())]);
    let groups = execute_local(&plan, &create_context()).unwrap().batch.to_rows();
    let counts = groups
        .iter()
        .filter(|row| row[0] == Value::Integer(0))
        .filter_map(|row| row[1].as_integer());
    assert_eq!(counts.clone().sum::<i64>(), 10_000);
    assert!(counts.clone().count() < 20, "the frequent key has {} rows", counts.count());
}
