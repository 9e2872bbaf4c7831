//! The fixed-point paths of `SUM` agree with arbitrary-precision arithmetic.

use cutwise_algebra::{AggregateCall, AggregateFunction, JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, ExactFloat, Numeric, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::reference::Row;
use crate::{create_context, get_sorted_rows};

/// Sums by the first column of `rows`. `build_argument` receives the other two columns.
fn sum_groups(
    rows: &[Row],
    data_type: DataType,
    build_argument: impl Fn(Expr, Expr) -> Expr,
) -> Vec<Value> {
    let types = [DataType::BigInt, data_type.clone(), data_type];
    let fields: Vec<Field> =
        (0..).zip(types).map(|(id, data_type)| Field::new(ColumnId(id), data_type)).collect();
    let argument = build_argument(fields[1].to_expr(), fields[2].to_expr());
    let call = AggregateCall::new(
        AggregateFunction::Sum,
        vec![argument.clone()],
        argument.get_type().clone(),
    );
    let keys = vec![(fields[0].id, fields[0].to_expr())];
    let plan =
        Plan::Values { fields, rows: rows.to_vec() }.aggregate(keys, vec![(ColumnId(3), call)]);
    get_sorted_rows(&plan, &create_context()).into_iter().map(|row| row[1].clone()).collect()
}

#[test]
fn sums_of_doubles_and_of_their_products_are_exact_at_every_magnitude() {
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let center: i64 = [0, 2046, 1023, 540, rng.random_range(0..2047)][seed as usize % 5];
        let (spread, drift) = (rng.random_range(1..60), rng.random_range(-1..2));
        let mut generate_double = |row: i64| {
            let exponent =
                (center + drift * row / 100 + rng.random_range(-spread..spread)).clamp(0, 2046);
            let fraction = [0, u64::MAX, rng.random(), rng.random()][rng.random_range(0..4)] >> 12;
            f64::from_bits(rng.random::<u64>() << 63 | (exponent as u64) << 52 | fraction)
        };
        let mut rows = Vec::new();
        let (mut sums, mut product_sums) = ([ExactFloat::ZERO; 3], [ExactFloat::ZERO; 3]);
        for row in 0..9000 {
            let (group, left, right) =
                (row as usize % 3, generate_double(row), generate_double(row));
            rows.push(vec![Value::Integer(row % 3), Value::Float(left), Value::Float(right)]);
            sums[group] = &sums[group] + &left.into();
            product_sums[group] = &product_sums[group] + &(&ExactFloat::from(left) * &right.into());
        }
        let actual =
            sum_groups(&rows, DataType::Double, |left, _| left.cast_to(DataType::ExactFloat));
        assert_eq!(actual, sums.map(Value::ExactFloat), "seed {seed}");
        let multiply =
            |left, right| Expr::call(Function::Multiply, vec![left, right], DataType::ExactFloat);
        assert_eq!(
            sum_groups(&rows, DataType::Double, multiply),
            product_sums.map(Value::ExactFloat),
            "seed {seed}"
        );
    }
}

#[test]
fn products_with_counts_are_exact_on_both_sides_of_53_bits() {
    for count in [3, -(1 << 53), (1 << 53) + 1, i64::MAX] {
        let rows = [count, 7].map(|count| [0, count, 0].map(Value::Integer).to_vec());
        let multiply = |count, _| {
            let factor = Expr::literal(Value::Float(0.1), DataType::Double);
            Expr::call(Function::Multiply, vec![factor, count], DataType::ExactFloat)
        };
        let expected = &ExactFloat::from(0.1) * &ExactFloat::new((i128::from(count) + 7).into(), 0);
        assert_eq!(sum_groups(&rows, DataType::BigInt, multiply), [Value::ExactFloat(expected)]);
    }
}

#[test]
fn sums_are_exact_if_each_chunk_has_few_of_many_groups() {
    for rows_per_group in [300, 10_000] {
        let rows = Vec::from_iter(
            (0..60_000).map(|row| [row / rows_per_group, row, 0].map(Value::Integer).to_vec()),
        );
        let starts = (0..60_000).step_by(rows_per_group as usize);
        let expected = starts.map(|start| Value::Integer((start..start + rows_per_group).sum()));
        assert!(expected.eq(sum_groups(&rows, DataType::BigInt, |value, _| value)));
    }
}

/// A word that takes these addends would overflow after half a million rows.
#[test]
fn sums_are_exact_beyond_the_range_of_a_word() {
    const VALUE: i64 = (1 << 44) - 1;
    let create_rows = |id, values: Vec<i64>| {
        let rows = values.into_iter().map(|value| vec![Value::Integer(value)]).collect();
        Plan::Values { fields: vec![Field::new(ColumnId(id), DataType::BigInt)], rows }
    };
    let pairs = create_rows(0, vec![VALUE; 1100]).join(
        JoinKind::Inner,
        create_rows(1, [0, 1].repeat(1000)),
        Vec::new(),
        None,
    );
    let [value, key] = [0, 1].map(|id| Expr::column(ColumnId(id), DataType::BigInt));
    let call = AggregateCall::new(AggregateFunction::Sum, vec![value], DataType::Numeric(None));
    let plan = pairs.aggregate(vec![(ColumnId(2), key)], vec![(ColumnId(3), call)]);
    let expected = Value::Numeric(Numeric::new(i128::from(VALUE) * 1_100_000, 0));
    assert_eq!(
        get_sorted_rows(&plan, &create_context()),
        [0, 1].map(|key| [Value::Integer(key), expected.clone()])
    );
}

#[test]
fn each_group_has_the_greatest_scale_of_its_own_values() {
    let parse = |text: &str| text.parse::<Numeric>().map_or(Value::Null, Value::Numeric);
    let rows = [
        (0, "1.250", "0"),
        (0, "-1.000", "7"),
        (1, "-2.000", "0"),
        (2, "NULL", "NULL"),
        (3, "NULL", "4"),
    ]
    .map(|(group, left, right)| vec![Value::Integer(group), parse(left), parse(right)]);
    let select_greater = |left: Expr, right: Expr| {
        let is_greater = Expr::predicate(Function::Greater, vec![left.clone(), right.clone()]);
        Expr::call(Function::Case, vec![is_greater, left, right], DataType::Numeric(None))
    };
    assert_eq!(
        sum_groups(&rows, DataType::Numeric(None), select_greater),
        ["8.250", "0", "NULL", "4"].map(parse)
    );
}
