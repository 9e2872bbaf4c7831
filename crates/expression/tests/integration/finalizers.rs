//! Aggregates from exact sums. The numeric results are PostgreSQL's.

use cutwise_expression::Finalizer::{self, *};
use cutwise_expression::{Expr, Function, Resolver, evaluate_constant};
use cutwise_types::{DataType, format_value};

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
