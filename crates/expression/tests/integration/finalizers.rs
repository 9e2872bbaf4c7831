//! Aggregates from exact sums. The numeric results are PostgreSQL's.

use cutwise_expression::Finalizer::{self, *};
use cutwise_expression::{ColumnId, Expr, Function, Resolver, evaluate, evaluate_constant};
use cutwise_types::{Batch, DataType, ExactFloat, Value, format_value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `points` are pairs of `x` and `y`.
fn compute_aggregate(finalizer: Finalizer, points: &[[&str; 2]], result_type: DataType) -> String {
    let sum_type = if result_type.is_float() { DataType::ExactFloat } else { result_type.clone() };
    let combine = |operator| {
        move |left, right| Resolver::default().resolve_call(operator, vec![left, right]).unwrap()
    };
    let sum_products = |coordinates: &&[usize]| {
        let build_product = |point: &[&str; 2]| {
            coordinates
                .iter()
                .map(|&index| Expr::text(point[index]).cast_to(sum_type.clone()))
                .reduce(combine("*"))
        };
        points.iter().filter_map(build_product).reduce(combine("+")).unwrap()
    };
    let sums: &[&[usize]] = match finalizer {
        Average => &[&[0]],
        VariancePopulation | VarianceSample | StddevPopulation | StddevSample => &[&[0], &[0, 0]],
        CovariancePopulation | CovarianceSample | CenteredProductSum => &[&[0], &[1], &[0, 1]],
        _ => &[&[0], &[1], &[0, 1], &[0, 0], &[1, 1]],
    };
    let arguments =
        [Expr::bigint(points.len() as i64)].into_iter().chain(sums.iter().map(sum_products));
    let call = Expr::call(Function::Finalize(finalizer), arguments.collect(), result_type);
    format_value(&evaluate_constant(&call).unwrap(), call.get_type())
}

#[test]
fn numeric_statistics_have_the_scale_of_postgresql() {
    let points = [["1.50", "0"], ["2.25", "0"], ["10.00", "0"]];
    let cases = [
        (Average, "4.5833333333333333"),
        (VariancePopulation, "14.7638888888888889"),
        (VarianceSample, "22.1458333333333333"),
        (StddevPopulation, "3.8423806277995012"),
        (StddevSample, "4.7059359678318333"),
    ];
    for (finalizer, expected) in cases {
        assert_eq!(
            compute_aggregate(finalizer, &points, DataType::Numeric(None)),
            expected,
            "{finalizer:?}"
        );
    }
    assert_eq!(compute_aggregate(VarianceSample, &points[..1], DataType::Numeric(None)), "NULL");
    assert_eq!(compute_aggregate(StddevPopulation, &points[..1], DataType::Numeric(None)), "0");
}

#[test]
fn float_statistics_do_not_cancel() {
    let points = [["1000000000000001", "9"], ["1000000000000002", "7"], ["1000000000000003", "5"]];
    let cases = [
        (Average, "1.000000000000002e+15"),
        (VariancePopulation, "0.6666666666666666"),
        (StddevPopulation, "0.816496580927726"),
        (StddevSample, "1"),
        (CovarianceSample, "-2"),
        (CenteredProductSum, "-4"),
        (Correlation, "-1"),
        (RegressionSlope, "-2"),
        (RegressionIntercept, "2.000000000000011e+15"),
        (RegressionRSquared, "1"),
    ];
    for (finalizer, expected) in cases {
        assert_eq!(
            compute_aggregate(finalizer, &points, DataType::Double),
            expected,
            "{finalizer:?}"
        );
    }
    assert_eq!(compute_aggregate(Correlation, &points[..1], DataType::Double), "NULL");
}

#[test]
fn float_average_handles_overflowing_sums_and_infinities() {
    let cases = [
        (["1.7e308", "1.7e308"], "1.7e+308"),
        (["inf", "1"], "Infinity"),
        (["inf", "-inf"], "NaN"),
    ];
    for (values, expected) in cases {
        assert_eq!(
            compute_aggregate(Average, &values.map(|value| [value, "0"]), DataType::Double),
            expected
        );
    }
}

/// A constant is finalized in arbitrary precision, and a column in doubles where those suffice.
#[test]
fn float_statistics_of_columns_equal_those_of_constants() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let draw_sums = |_| {
        let [scale, offset] =
            [-170..170, 0..60].map(|exponents| 2f64.powi(rng.random_range(exponents)));
        let (count, spread) = (rng.random_range(1..7), [0, 3, 1i64 << 50][rng.random_range(0..3)]);
        let mut sums = [ExactFloat::ZERO; 5];
        for _ in 0..count {
            let [x, y] = [offset, 0.1].map(|offset| {
                ExactFloat::from((offset + rng.random_range(-spread..=spread) as f64 / 7.0) * scale)
            });
            let terms = [x.clone(), y.clone(), &x * &y, &x * &x, &y * &y];
            sums = std::array::from_fn(|index| &sums[index] + &terms[index]);
        }
        Vec::from_iter([Value::Integer(count)].into_iter().chain(sums.map(Value::ExactFloat)))
    };
    let rows = Vec::from_iter((0..3000).map(draw_sums));
    let (batch, columns) = (Batch::from_rows(6, &rows), [0, 1, 2, 3, 4, 5].map(ColumnId));
    let cases: [(_, &[usize]); 6] = [
        (Average, &[0, 1]),
        (VariancePopulation, &[0, 1, 4]),
        (StddevSample, &[0, 1, 4]),
        (CovarianceSample, &[0, 1, 2, 3]),
        (RegressionSlope, &[0, 1, 2, 3, 4, 5]),
        (Correlation, &[0, 1, 2, 3, 4, 5]),
    ];
    for (finalizer, indexes) in cases {
        let build_call = |build_argument: &dyn Fn(usize, DataType) -> Expr| {
            let get_type = |index| if index == 0 { DataType::BigInt } else { DataType::ExactFloat };
            let arguments = indexes.iter().map(|&index| build_argument(index, get_type(index)));
            Expr::call(Function::Finalize(finalizer), arguments.collect(), DataType::Double)
        };
        let call = build_call(&|index, data_type| Expr::column(columns[index], data_type));
        for (row, actual) in rows.iter().zip(evaluate(&call, &columns, &batch).unwrap().iter()) {
            let call = build_call(&|index, data_type| Expr::literal(row[index].clone(), data_type));
            assert_eq!(actual, evaluate_constant(&call).unwrap(), "{finalizer:?} of {row:?}");
        }
    }
}
