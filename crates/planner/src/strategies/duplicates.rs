//! Counts the identical rows of a join instead of enumerating them, for a consumer that cannot tell
//! more than a few copies of a row apart: a limit, a bound on `row_number`, or `lag` and `lead`.

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Plan, SortKey, Window, WindowFunction,
    has_distinguishable_equal_values, pass_fields,
};
use cutwise_expression::{ArrayFunction, Expr, Field, Function};
use cutwise_types::{DataType, Result};

use crate::alternative::PlanAlternatives;
use crate::joins::block::is_join_tree;
use crate::joins::block_search::plan_row_set;
use crate::joins::equal_values::append_representation_keys;
use crate::joins::measure::{CallList, coalesce_count, combine_exactly, create_count_literal};
use crate::planner::Planner;

/// Each distinct row may be repeated this often, so it must be small.
const MAX_COPY_COUNT: u64 = 1000;

/// Rows that each have their number of duplicates, and their own number among those, from 1.
struct Copies {
    rows: Plan,
    duplicate_count: Expr,
    copy_number: Expr,
}

/// Lists plans for `input` that may omit all but `copy_count` copies of each row. With `order`,
/// they may also omit all but the first `copy_count` rows.
pub fn plan_limited_copies(
    planner: &Planner,
    input: &Plan,
    copy_count: u64,
    order: Option<&[SortKey]>,
) -> Result<PlanAlternatives> {
    if copy_count == 1 && is_join_tree(input, true) {
        let row_sets = plan_row_set(planner, input)?;
        return Ok(row_sets
            .iter()
            .map(|rows| planner.select_fields(rows, input.get_fields()))
            .collect());
    }
    match limit_copies(planner, input, copy_count, order) {
        Some(copies) => planner.distribute_plan(&copies.rows.select_fields(input.get_fields())),
        None => Ok(Vec::new()),
    }
}

fn limit_copies(
    planner: &Planner,
    input: &Plan,
    copy_count: u64,
    order: Option<&[SortKey]>,
) -> Option<Copies> {
    if !(2..=MAX_COPY_COUNT).contains(&copy_count)
        || !is_join_tree(input, false)
        || !planner.options.eager_aggregation
        || !planner.has_search_budget()
    {
        return None;
    }
    let count = planner.allocate_field(DataType::Numeric(None));
    let call = AggregateCall { data_type: count.data_type.clone(), ..AggregateCall::count_rows() };
    let bounds = vec![count.to_expr(), create_count_literal(copy_count as i64, &count.to_expr())];
    let last_number = Expr::call(Function::Least, bounds, count.data_type.clone());
    let numbers = Expr::call(
        Function::Array(ArrayFunction::GenerateSeries),
        vec![Expr::bigint(1), last_number.cast_to(DataType::BigInt), Expr::bigint(1)],
        DataType::Array(Box::new(DataType::BigInt)),
    );
    let group_by = append_representation_keys(planner, pass_fields(input.get_fields()), |_| true);
    let mut groups = input.clone().aggregate(group_by, vec![(count.id, call)]);
    if let Some(keys) = order {
        groups = groups.sort(keys.to_vec(), 0, Some(copy_count));
    }
    let number = planner.allocate_field(DataType::BigInt);
    let rows = Plan::Unnest {
        input: Box::new(groups),
        arrays: vec![(number.id, numbers)],
        ordinality: None,
    };
    Some(Copies { rows, duplicate_count: count.to_expr(), copy_number: number.to_expr() })
}

/// Rewrites an aggregate over `lag` or `lead` over a join to one over weighted rows.
pub fn aggregate_weighted_rows(planner: &Planner, aggregate: &Aggregate) -> Option<Plan> {
    let (input, weight) = weigh_rows(planner, &aggregate.input)?;
    let keys = aggregate.group_by.iter().map(|(id, key)| Field::new(*id, key.get_type().clone()));
    let (mut results, mut calls) = (pass_fields(keys), CallList::new(planner));
    for (id, call) in &aggregate.calls {
        let result = match (call.function, &call.arguments[..]) {
            _ if call.is_distinct || call.function.is_idempotent() => calls.add_call(call.clone()),
            (AggregateFunction::Count, arguments) => {
                let test_argument =
                    |argument: &Expr| Expr::predicate(Function::IsNotNull, vec![argument.clone()]);
                let conjuncts =
                    call.filter.iter().cloned().chain(arguments.iter().map(test_argument));
                let sum = AggregateCall::new(
                    AggregateFunction::Sum,
                    vec![weight.to_expr()],
                    call.data_type.clone(),
                );
                coalesce_count(
                    calls.add_call(AggregateCall {
                        filter: Some(Expr::join_conjuncts(conjuncts)),
                        ..sum
                    }),
                    0,
                )
            }
            (AggregateFunction::Sum, [argument])
                if matches!(call.data_type, DataType::BigInt | DataType::Numeric(_)) =>
            {
                let product =
                    combine_exactly(Function::Multiply, argument.clone(), weight.to_expr());
                calls.add_call(AggregateCall { arguments: vec![product], ..call.clone() })
            }
            _ => return None,
        };
        results.push((*id, result));
    }
    Some(input.aggregate(aggregate.group_by.clone(), calls.calls).project(results))
}

/// Returns some of the rows of `plan`, with a column for the number of rows that each stands for.
fn weigh_rows(planner: &Planner, plan: &Plan) -> Option<(Plan, Field)> {
    match plan {
        Plan::Filter { input, predicate } => {
            let (input, weight) = weigh_rows(planner, input)?;
            Some((input.filter(predicate.clone()), weight))
        }
        Plan::Project { input, columns } => {
            let (input, weight) = weigh_rows(planner, input)?;
            Some((input.project([columns.clone(), pass_fields([weight.clone()])].concat()), weight))
        }
        Plan::Window(window) => weigh_window_rows(planner, window),
        _ => None,
    }
}

/// With offsets of up to `n`, all copies of a row but the first and the last `n` have the same
/// results. One copy stands for them.
fn weigh_window_rows(planner: &Planner, window: &Window) -> Option<(Plan, Field)> {
    let mut max_offset = 0;
    for (_, call) in &window.calls {
        let (WindowFunction::Lag | WindowFunction::Lead, [_, offset, _]) =
            (&call.function, &call.arguments[..])
        else {
            return None;
        };
        max_offset = max_offset
            .max(i64::from(i32::try_from(offset.as_literal()?.as_integer()?).ok()?).abs());
    }
    let fields = window.input.get_fields();
    // Sorting would interleave the copies of rows that are equal but not identical.
    if fields.iter().any(|field| has_distinguishable_equal_values(&field.data_type)) {
        return None;
    }
    let Copies { rows, duplicate_count, copy_number } =
        limit_copies(planner, &window.input, 2 * max_offset as u64 + 1, None)?;
    let [one, edge_count] =
        [1, 2 * max_offset].map(|value| create_count_literal(value, &duplicate_count));
    let weight = planner.allocate_field(DataType::Numeric(None));
    let middle_count = combine_exactly(Function::Subtract, duplicate_count, edge_count);
    let branches = vec![
        Expr::predicate(Function::Equal, vec![copy_number.clone(), Expr::bigint(max_offset + 1)]),
        Expr::call(Function::Greatest, vec![middle_count, one.clone()], weight.data_type.clone()),
        one,
    ];
    let mut window = Window { input: rows, ..window.clone() };
    let exprs = fields.iter().map(Field::to_expr).chain([copy_number]);
    window.tie_breakers.extend(exprs.map(|expr| SortKey {
        expr,
        is_descending: false,
        nulls_first: false,
    }));
    let results = window.calls.iter().map(|(id, call)| Field::new(*id, call.data_type.clone()));
    let mut columns = pass_fields(fields.into_iter().chain(results));
    columns.push((weight.id, Expr::call(Function::Case, branches, weight.data_type.clone())));
    Some((Plan::Window(Box::new(window)).project(columns), weight))
}
