//! Evaluation over columns equals evaluation of each row by itself.

use cutwise_expression::{
    ColumnId, Expr, Resolver, evaluate, evaluate_constant, evaluate_predicate, fold_constants,
};
use cutwise_types::{Batch, Result, TimeZone, Value, parse_value};
use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cases::{CallShape, list_shapes};

fn draw_row(shape: &CallShape, rng: &mut ChaCha8Rng) -> Vec<Value> {
    let arguments = shape.draw_arguments(rng).into_iter().zip(shape.types.iter().flatten());
    arguments
        .map(|(text, data_type)| {
            text.map_or(Value::Null, |text| parse_value(text, data_type).unwrap())
        })
        .collect()
}

fn evaluate_row(expr: &Expr, row: &[Value]) -> Result<Value> {
    evaluate_constant(&expr.clone().transform(&mut |part| match part {
        Expr::Column(field) => Expr::literal(row[field.id.0 as usize].clone(), field.data_type),
        _ => part,
    }))
}

fn check_rows(expr: &Expr, rows: &[Vec<Value>], column_count: usize) {
    let ids = (0..column_count as u32).map(ColumnId).collect_vec();
    let batch = Batch::from_rows(column_count, rows);
    let actual = evaluate(expr, &ids, &batch).map(|column| column.to_values());
    let results = rows.iter().map(|row| evaluate_row(expr, row)).collect_vec();
    let expected: Result<Vec<Value>> = match &actual {
        // Arguments are evaluated for all rows first, so a later row may fail before an earlier one.
        Err(error) if results.contains(&Err(error.clone())) => Err(error.clone()),
        _ => results.into_iter().collect(),
    };
    assert_eq!(actual, expected, "{expr} on {rows:?}");
    let Ok(expected) = expected else { return assert!(expr.can_fail(), "{expr} on {rows:?}") };
    if let Ok(folded) = fold_constants(expr.clone()) {
        assert_eq!(
            evaluate(&folded, &ids, &batch).unwrap().to_values(),
            expected,
            "{expr} folded to {folded}"
        );
    }
    let true_rows =
        expected.iter().positions(|value| *value == Value::Boolean(true)).map(|row| row as u32);
    assert_eq!(evaluate_predicate(expr, &ids, &batch).unwrap(), true_rows.collect_vec(), "{expr}");
    for (row, value) in rows.iter().zip(&expected) {
        let is_null = |id: ColumnId| row[id.0 as usize].is_null();
        assert!(value.is_null() || !expr.is_strict_in(&is_null), "{expr} on {row:?}");
        assert!(
            *value != Value::Boolean(true) || !expr.rejects_nulls(&is_null),
            "{expr} on {row:?}"
        );
    }
}

#[test]
fn every_call_has_the_same_result_for_columns_and_constants() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let shapes = list_shapes().into_iter().filter(|shape| !shape.types.contains(&None));
    for (shape, row_count) in shapes.cartesian_product([1, 2, 3, 8]) {
        let resolver = Resolver::new(TimeZone::from_setting(shape.draw_zone(rng)).unwrap());
        let constants =
            draw_row(&shape, rng).into_iter().zip(shape.types.iter().flatten().cloned());
        let build_operand = |(index, (constant, data_type))| match rng.random_bool(0.6) {
            true => Expr::column(ColumnId(index), data_type).into(),
            false => Expr::literal(constant, data_type).into(),
        };
        // `AND`, `OR` and `NOT` reject their argument types only here.
        let Ok(expr) =
            shape.build_expr((0..).zip(constants).map(build_operand).collect(), &resolver)
        else {
            continue;
        };
        let mut rows = (0..row_count).map(|_| draw_row(&shape, rng)).collect_vec();
        rows.push(rows[0].clone());
        check_rows(&expr, &rows, shape.types.len());
    }
}
