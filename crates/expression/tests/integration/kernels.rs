//! Evaluation over columns equals evaluation of each row by itself.

use std::sync::Arc;

use cutwise_expression::{
    ColumnId, Expr, Resolver, evaluate, evaluate_constant, evaluate_predicate, fold_constants,
};
use cutwise_types::{
    Batch, Column, DataType, Interval, Numeric, Result, TimeZone, Value, parse_value,
};
use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cases::{CallShape, list_shapes};

pub fn draw_row(shape: &CallShape, rng: &mut ChaCha8Rng) -> Vec<Value> {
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

/// Returns a column of arrays in the representation that a decoder gives it.
fn flatten_arrays(column: &Column) -> Column {
    if !column.iter().any(|value| value.as_array().is_some()) {
        return column.clone();
    }
    let (dictionary, codes) = column.flatten_arrays();
    Column::new(dictionary.select_arrays(codes.into_owned()), column.nulls.clone())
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
    let flat_columns = batch.columns.iter().map(|column| Arc::new(flatten_arrays(column)));
    let flat_batch = Batch::new(flat_columns.collect(), rows.len());
    let flat_actual = evaluate(expr, &ids, &flat_batch).map(|column| column.to_values());
    assert_eq!(flat_actual.ok(), actual.ok(), "{expr} on flat {rows:?}");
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

/// Returns a value near `sample`, so that a column has many values that kernels accept.
fn vary_value(sample: &Value, data_type: &DataType, rng: &mut ChaCha8Rng) -> Value {
    const QUARTER_HOUR: i64 = 900_000_000;
    let offset: i64 = rng.random_range(-99_999..99_999) >> rng.random_range(0..17);
    match (sample, data_type) {
        // The spring and autumn of 2024 have changes of offset in every tested zone.
        (_, DataType::Timestamp | DataType::TimestampTz) => {
            let day = [19_792, 19_813, 19_820, 20_002, 20_023, 20_030][rng.random_range(0..6)];
            Value::Integer((96 * day + offset) * QUARTER_HOUR + rng.random_range(-1..=1))
        }
        (_, DataType::Date) => Value::Integer(offset),
        (Value::Integer(_), _) if data_type.is_integer() => Value::Integer(offset % 50),
        (_, DataType::Double) => Value::Float(offset as f64 / 40.0),
        (Value::Numeric(numeric), _) => Value::Numeric(Numeric::new(offset, numeric.scale)),
        (Value::Interval(Interval { months: 0, days, .. }), _) => {
            let length = offset * QUARTER_HOUR + rng.random_range(-1..=1);
            Value::Interval(Interval::from_length(length, *days != 0))
        }
        _ => sample.clone(),
    }
}

#[test]
fn long_batches_with_repeated_values_have_the_results_of_single_rows() {
    let (rng, mut batch_count) = (&mut ChaCha8Rng::seed_from_u64(2), 0);
    let shapes = list_shapes()
        .into_iter()
        .filter(|shape| !shape.types.contains(&None) && shape.name != "generate_series");
    for shape in shapes {
        let types = shape.types.iter().flatten().collect_vec();
        let has_unit =
            ["extract", "date_part", "date_trunc", "timezone", "to_char"].contains(&shape.name);
        let is_interval_operator =
            !has_unit && types.len() == 2 && types.contains(&&DataType::Interval);
        for _ in 0..if has_unit {
            40
        } else if is_interval_operator {
            12
        } else {
            2
        } {
            let resolver = Resolver::new(TimeZone::from_setting(shape.draw_zone(rng)).unwrap());
            let samples = [draw_row(&shape, rng), draw_row(&shape, rng)];
            let operands = (0..types.len()).map(|index| match rng.random_bool(0.5) {
                true => Expr::column(ColumnId(index as u32), types[index].clone()).into(),
                false => Expr::literal(samples[0][index].clone(), types[index].clone()).into(),
            });
            let Ok(mut expr) = shape.build_expr(operands.collect(), &resolver) else { continue };
            if rng.random_bool(0.3) {
                expr = resolver.resolve_call("concat", vec![expr, Expr::text("!")]).unwrap();
            }
            let sample_count = rng.random_range(1..=2);
            let rows = (0..24).map(|index| {
                let sample = samples[index % sample_count].iter().zip(&types);
                sample.map(|(value, data_type)| vary_value(value, data_type, rng)).collect_vec()
            });
            let cases =
                rows.filter_map(|row| Some((evaluate_row(&expr, &row).ok()?, row))).collect_vec();
            if cases.is_empty() {
                continue;
            }
            // Later batches have values that earlier ones lack, and the last has two long runs.
            let indexes = (0..512)
                .map(|row| if row < 384 { rng.random_range(0..=row / 16) } else { row / 64 });
            let (expected, rows): (Vec<_>, Vec<_>) =
                indexes.map(|index| cases[index % cases.len()].clone()).unzip();
            let (batch, ids) = (
                Batch::from_rows(types.len(), &rows),
                (0..types.len() as u32).map(ColumnId).collect_vec(),
            );
            cutwise_runtime::clear_computation_state();
            for range in (0..512).step_by(128).map(|start| start..start + 128) {
                let actual = evaluate(&expr, &ids, &batch.slice(range.clone())).unwrap();
                for (actual, row) in actual.iter().zip_eq(range) {
                    assert_eq!(actual, expected[row], "{expr} on {:?}", rows[row]);
                }
                batch_count += 1;
            }
        }
    }
    assert!(batch_count > 10_000, "{batch_count}");
}

/// Small operands give many ties and equal quotients, and large ones nearly equal quotients.
#[test]
fn calls_on_quotients_match_their_rows() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let call = |name, arguments: &[&Expr]| {
        Resolver::default()
            .resolve_call(name, arguments.iter().copied().cloned().collect())
            .unwrap()
    };
    let [first, second, third] =
        [0, 1, 2].map(|id| Expr::column(ColumnId(id), DataType::Numeric(None)));
    let (quotient, other_quotient) = (call("/", &[&first, &second]), call("/", &[&third, &second]));
    let digit_count = Expr::literal(Value::Integer(2), DataType::Integer);
    let exprs = [
        call("<=", &[&quotient, &third]),
        call(">", &[&third, &quotient]),
        call("=", &[&quotient, &other_quotient]),
        call("round", &[&quotient]),
        call("round", &[&quotient, &digit_count]),
        call("*", &[&quotient, &third]),
        call("/", &[&quotient, &second]),
        quotient.clone().cast_to(DataType::Text),
    ];
    for base in [0, 0, 1 << 30, 1 << 47] {
        let scales = [(); 3].map(|()| rng.random_range(0..3));
        let rows = (0..300).map(|_| {
            let draw_value = |index: usize| match rng.random_range(-12i64..=12) {
                0 => Value::Null,
                offset => Value::Numeric(Numeric::new(base + offset, scales[index])),
            };
            (0..3).map(draw_value).collect_vec()
        });
        let rows = rows.collect_vec();
        exprs.iter().for_each(|expr| check_rows(expr, &rows, 3));
    }
}
