//! Comparisons that are decided in doubles, and sums that are vectors of terms, give the exact results.

use std::sync::Arc;

use cutwise_expression::Finalizer::{
    self, Average, StddevPopulation, StddevSample, VarianceSample,
};
use cutwise_expression::{ColumnId, Expr, Function, Resolver, evaluate, evaluate_constant};
use cutwise_types::{Batch, Column, ColumnData, DataType, Numeric, Value};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ROW_COUNT: usize = 80;
/// A count, the sum of that many values and of their squares, and two further values.
const IDS: [ColumnId; 5] = [ColumnId(0), ColumnId(1), ColumnId(2), ColumnId(3), ColumnId(4)];

/// Few distinct values give ties, zeros and constant frames.
fn draw_batch(rng: &mut ChaCha8Rng, is_float: bool) -> Batch {
    let offset = *[0, 0, 2300, 1i64 << 24].choose(rng).unwrap();
    let unit = *[0.1, 0.1, 0.25, 1e-130, 1e140].choose(rng).unwrap();
    let (spread, scale) = (*[1, 4, 1000].choose(rng).unwrap(), rng.random_range(0..4));
    let draw_values = |count: usize, rng: &mut ChaCha8Rng| {
        Vec::from_iter((0..count).map(|_| offset + rng.random_range(-spread..=spread)))
    };
    let frames = Vec::from_iter((0..ROW_COUNT).map(|_| draw_values(rng.random_range(1..5), rng)));
    let build_terms = |list_terms: &dyn Fn(f64) -> [f64; 2]| {
        let get_term = |frame: &Vec<i64>, index: usize| {
            frame.get(index / 2).map_or(0.0, |&value| list_terms(value as f64 * unit)[index % 2])
        };
        let build_term = |index| frames.iter().map(|frame| get_term(frame, index) + 0.0).collect();
        ColumnData::FloatTerms((0..8).map(build_term).collect())
    };
    let build_sums = |exponent: u32| ColumnData::Decimal {
        scale: scale * exponent as u16,
        mantissas: Vec::from_iter(
            frames.iter().map(|frame| frame.iter().map(|value| value.pow(exponent)).sum()),
        ),
    };
    let mut data =
        vec![ColumnData::Integer(frames.iter().map(|frame| frame.len() as i64).collect())];
    data.extend(match is_float {
        true => [
            build_terms(&|value| [value, 0.0]),
            build_terms(&|value| [value * value, value.mul_add(value, -(value * value))]),
        ],
        false => [build_sums(1), build_sums(2)],
    });
    for _ in 0..2 {
        let mantissas = draw_values(ROW_COUNT, rng);
        data.push(match is_float {
            true => ColumnData::Float(mantissas.iter().map(|&value| value as f64 * unit).collect()),
            false => ColumnData::Decimal { scale, mantissas },
        });
    }
    let columns = data.into_iter().map(|data| {
        let column =
            Column::new(data, Some((0..ROW_COUNT).map(|_| rng.random_bool(0.02)).collect()));
        let boxed = ColumnData::Generic(column.to_values());
        Arc::new(if rng.random_bool(0.1) { Column::new(boxed, column.nulls) } else { column })
    });
    Batch::new(columns.collect(), ROW_COUNT)
}

fn draw_operand(rng: &mut ChaCha8Rng, is_float: bool, depth: u32) -> Expr {
    let [value_type, sum_type] = match is_float {
        true => [DataType::Double, DataType::ExactFloat],
        false => [DataType::Numeric(None), DataType::Numeric(None)],
    };
    let finalize = |finalizer: Finalizer| {
        let mut arguments = vec![Expr::column(IDS[0], DataType::BigInt)];
        let sums = &IDS[1..if finalizer == Average { 2 } else { 3 }];
        arguments.extend(sums.iter().map(|&id| Expr::column(id, sum_type.clone())));
        Expr::call(Function::Finalize(finalizer), arguments, value_type.clone())
    };
    let name = match rng.random_range(0..if depth == 0 { 4 } else { 9 }) {
        0 => return Expr::column(IDS[rng.random_range(3..5)], value_type),
        1 => {
            let value = Value::Numeric(Numeric::new(rng.random_range(0..30), 1));
            return Expr::literal(value, DataType::Numeric(None));
        }
        2 => return finalize(Average),
        3 => {
            return finalize(
                *[StddevPopulation, StddevSample, VarianceSample].choose(rng).unwrap(),
            );
        }
        index => ["+", "-", "*", "/", "abs"][index - 4],
    };
    let arguments =
        (0..2 - usize::from(name == "abs")).map(|_| draw_operand(rng, is_float, depth - 1));
    Resolver::default().resolve_call(name, arguments.collect()).unwrap()
}

#[test]
fn comparisons_and_statistics_of_columns_equal_those_of_constants() {
    let mut result_count = 0;
    for seed in 0..1500 {
        let (rng, is_float) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 2 == 0);
        let batch = draw_batch(rng, is_float);
        let operands = [2, 1].map(|depth| draw_operand(rng, is_float, depth));
        let name = ["<", "<=", "=", "<>", ">=", ">"].choose(rng).unwrap();
        let comparison = Resolver::default().resolve_call(name, operands.to_vec()).unwrap();
        for expr in [&comparison, &operands[1]] {
            let evaluate_row = |row: usize| {
                evaluate_constant(&expr.clone().transform(&mut |part| match part.as_column() {
                    Some(id) => Expr::literal(
                        batch.columns[id.0 as usize].get_value(row),
                        part.get_type().clone(),
                    ),
                    None => part,
                }))
            };
            let expected = (0..ROW_COUNT).map(evaluate_row).collect::<Result<Vec<_>, _>>().ok();
            let actual = evaluate(expr, &IDS, &batch).ok().map(|results| results.to_values());
            assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "seed {seed}: {expr}");
            result_count += usize::from(actual.is_some());
        }
    }
    assert!(result_count > 2400, "only {result_count} expressions had no error");
}
