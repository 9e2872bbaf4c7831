//! Aggregates of stored tables match the reference for each way in which groups and values reach
//! their states: by dictionary codes, in runs, in lanes or scattered, and in words or remainders.

use cutwise_algebra::{AggregateCall, AggregateFunction, Plan, SortKey};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{LocalContext, execute_local};
use cutwise_types::{DataType, Numeric, SqlState, TableId, Value, mix_bits};
use rand::RngExt;

use crate::create_context;
use crate::differential::check_plan;
use crate::generator::Generator;
use crate::reference::Row;

const ROW_COUNT: usize = 13_000;

/// Gives `rows` sparse keys, and values that keep changing in magnitude and in their decimal digits.
fn vary_rows(generator: &mut Generator, rows: &mut [Row], seed: u64) {
    let rng = &mut generator.rng;
    for (index, row) in rows.iter_mut().enumerate() {
        let key = match seed % 3 {
            0 => index as u64 / 700,
            1 => rng.random_range(0..5),
            _ => rng.random_range(0..300),
        };
        let float = match (seed / 3 % 3, index > ROW_COUNT / 2) {
            (0, _) | (1, false) => f64::from(rng.random_range(-300..3000)) / 10.0,
            (1, true) => rng.random::<f64>(),
            _ => rng.random_range(-1.0..1.0) * 2f64.powi(index as i32 / 30),
        };
        let mantissa = rng.random::<i64>() >> rng.random_range([0, 30][seed as usize % 2]..64);
        let replacements = [
            (1, Value::Integer(mix_bits(key) as i64 >> 20)),
            (3, Value::Float(float)),
            (5, Value::Numeric(Numeric::new(mantissa | 1, 2))),
        ];
        for (column, value) in replacements {
            let is_unusual =
                row[column].as_float().is_some_and(|old| old.abs() > 1.0 || !old.is_normal());
            if !row[column].is_null() && (!is_unusual || row[column] == Value::Float(0.0)) {
                row[column] = value;
            }
        }
    }
}

fn list_calls(fields: &[Field], seed: u64) -> Vec<AggregateCall> {
    use AggregateFunction::{Count, Max, Min, PercentileDisc, Sum};
    const NUMERIC: DataType = DataType::Numeric(None);
    let [time, float, numeric, decimal, flag] =
        [0, 3, 4, 5, 6].map(|index| fields[index].to_expr());
    let sum = |argument: &Expr| {
        let data_type = if argument.get_type().is_float() {
            DataType::ExactFloat
        } else {
            argument.get_type().strip_modifiers()
        };
        AggregateCall::new(Sum, vec![argument.clone()], data_type)
    };
    let count =
        |argument: &Expr| AggregateCall::new(Count, vec![argument.clone()], DataType::BigInt);
    let select = |value: &Expr, fraction| AggregateCall {
        order_by: vec![SortKey {
            expr: value.clone(),
            is_descending: seed % 2 == 1,
            nulls_first: false,
        }],
        ..AggregateCall::new(
            PercentileDisc,
            vec![Expr::literal(Value::Float(fraction), DataType::Double)],
            value.get_type().clone(),
        )
    };
    let square = Expr::call(Function::Multiply, vec![float.clone(); 2], DataType::ExactFloat);
    let quotient = Expr::call(Function::Divide, vec![numeric.clone(), decimal.clone()], NUMERIC);
    let branch = Expr::call(
        Function::Case,
        vec![flag.clone(), decimal.clone(), Expr::null(NUMERIC)],
        NUMERIC,
    );
    let [zero, one] = [0, 1].map(|value| Expr::literal(Value::Numeric(value.into()), NUMERIC));
    let is_large = Expr::predicate(Function::Greater, vec![quotient.clone(), zero.clone()]);
    let scaled_branches =
        Expr::call(Function::Case, vec![flag.clone(), one, is_large, numeric, zero], NUMERIC);
    let start = Expr::literal(Value::Integer(12_345), DataType::Timestamp);
    let duration = Expr::call(Function::Subtract, vec![time, start], DataType::Interval);
    let has_quotient = Expr::predicate(Function::IsNotNull, vec![quotient.clone()]);
    let mut calls = vec![
        AggregateCall::count_rows(),
        count(&float),
        sum(&float),
        sum(&square),
        AggregateCall { filter: Some(flag.clone()), ..sum(&float) },
        sum(&decimal),
        sum(&quotient),
        AggregateCall { filter: Some(has_quotient), ..AggregateCall::count_rows() },
        sum(&branch),
        sum(&scaled_branches),
        sum(&duration),
        AggregateCall { filter: Some(flag.clone()), ..sum(&square) },
        AggregateCall { filter: Some(flag.clone()), ..count(&float) },
        AggregateCall::new(Min, vec![float.clone()], DataType::Double),
        AggregateCall::new(Max, vec![float.clone()], DataType::Double),
        count(&branch),
    ];
    if seed % 4 < 2 {
        calls.extend([select(&float, 0.1), select(&float, 0.9), select(&decimal, 0.5)]);
    } else {
        calls.extend((seed % 8 == 2).then(|| select(&float, 0.5)));
    }
    calls
}

fn create_table(seed: u64) -> (Plan, [LocalContext; 2]) {
    let mut generator = Generator::new(seed / 2 + seed / 9);
    let mut rows = generator.generate_rows(ROW_COUNT);
    vary_rows(&mut generator, &mut rows, seed);
    let contexts = [(); 2].map(|()| {
        let mut context = create_context();
        context.tables.insert(TableId(0), generator.generate_snapshot(&rows));
        rows.reverse();
        context
    });
    (generator.generate_scan(TableId(0)), contexts)
}

#[test]
fn sums_counts_and_percentiles_by_sparse_keys_match_the_reference() {
    for seed in 0..18 {
        let (scan, contexts) = create_table(seed);
        let fields = scan.get_fields();
        let keys = [&[1][..], &[1], &[1], &[6, 1], &[]][seed as usize % 5].iter();
        let keys = (100..).map(ColumnId).zip(keys.map(|&index| fields[index].to_expr()));
        let calls = (200..).map(ColumnId).zip(list_calls(&fields, seed));
        assert!(check_plan(&scan.aggregate(keys.collect(), calls.collect()), &contexts, seed) > 0);
    }
}

#[test]
fn extrema_of_quotients_match_the_reference() {
    for seed in 0..12 {
        let (scan, contexts) = create_table(seed);
        let fields = scan.get_fields();
        let mut operands = vec![fields[4].to_expr(), fields[5].to_expr()];
        if seed % 4 == 3 {
            // All quotients equal one, with different scales.
            operands[0] = operands[1].clone();
        }
        let quotient = Expr::call(Function::Divide, operands, DataType::Numeric(None));
        let function = [AggregateFunction::Min, AggregateFunction::Max][seed as usize / 6];
        let call = AggregateCall::new(function, vec![quotient], DataType::Numeric(None));
        let keys = vec![(ColumnId(100), fields[1].to_expr())];
        assert!(
            check_plan(&scan.aggregate(keys, vec![(ColumnId(200), call)]), &contexts, seed) > 0
        );
    }
}

#[test]
fn a_zero_divisor_is_an_error_in_a_row_that_is_not_the_extremum() {
    let fields = [0, 1].map(|id| Field { id: ColumnId(id), data_type: DataType::Numeric(None) });
    let rows = [[5, 1], [-5, 0]].map(|row| row.map(|value| Value::Numeric(value.into())).to_vec());
    let operands = fields.iter().map(Field::to_expr).collect();
    let quotient = Expr::call(Function::Divide, operands, DataType::Numeric(None));
    let call = AggregateCall::new(AggregateFunction::Max, vec![quotient], DataType::Numeric(None));
    let input = Plan::Values { fields: fields.into(), rows: rows.into() };
    let plan = input.aggregate(Vec::new(), vec![(ColumnId(200), call)]);
    let error = execute_local(&plan, &create_context()).unwrap_err();
    assert_eq!(error.state, SqlState::DIVISION_BY_ZERO);
}

#[test]
fn a_limit_on_distinct_keys_gives_that_many_of_them() {
    let (scan, [context, _]) = create_table(2);
    let key = scan.get_fields()[1].to_expr();
    let groups = scan.aggregate(vec![(ColumnId(100), key)], Vec::new());
    let all_rows = execute_local(&groups, &context).unwrap().batch.to_rows();
    for (offset, limit, expected_count) in [(0, 10, 10), (290, 5, 5), (0, 1000, all_rows.len())] {
        let plan = groups.clone().sort(Vec::new(), offset, Some(limit));
        let mut rows = execute_local(&plan, &context).unwrap().batch.to_rows();
        rows.sort_by(|left, right| left[0].compare(&right[0]));
        rows.dedup();
        assert_eq!(rows.len(), expected_count);
        assert!(rows.iter().all(|row| all_rows.contains(row)));
    }
}
