//! A call that may pass the barrier of a view fails for no value of its columns.

use std::collections::BTreeSet;

use cutwise_expression::{ColumnId, Expr, Resolver, evaluate};
use cutwise_types::calendar::{MAX_DATE, MIN_DATE, MIN_TIMESTAMP};
use cutwise_types::{Batch, DataType, TimeZone, Value, parse_value};
use itertools::Itertools;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cases::list_shapes;
use crate::kernels::draw_row;

fn list_extreme_values(data_type: &DataType) -> Vec<Value> {
    let range = data_type.get_integer_range();
    let (integers, texts) = match data_type {
        DataType::Array(element_type) => {
            let arrays = [Vec::new(), list_extreme_values(element_type)];
            return arrays.map(|elements| Value::Array(elements.into())).into();
        }
        _ if data_type.is_integer() => (vec![*range.start(), *range.end()], "-1;0"),
        DataType::Date => (vec![MIN_DATE, MAX_DATE], "infinity;-infinity;1900-01-01"),
        DataType::Timestamp | DataType::TimestampTz => (
            vec![MIN_TIMESTAMP, i64::MAX - 1],
            "infinity;-infinity;1900-01-01;4714-11-30 BC;4713-01-01 BC",
        ),
        DataType::Time => (vec![], "00:00;24:00"),
        DataType::Real => (vec![], "NaN;Infinity;-Infinity;3.4e38;1e-45;-0"),
        DataType::Double => (vec![], "NaN;Infinity;-Infinity;1.7e308;5e-324;-0"),
        DataType::Numeric(_) => (vec![], "0;9e400;-9e400;1e-400"),
        DataType::Interval => (
            vec![],
            "2147483647 months 2147483647 days 2562047788 hours;-2147483648 months -2147483648 days -2562047788 hours",
        ),
        DataType::Boolean => (vec![], "t;f"),
        DataType::Uuid => (vec![], "ffffffff-ffff-ffff-ffff-ffffffffffff"),
        _ => (vec![], ";\\;(;%;';\u{10ffff}"),
    };
    let parsed = texts.split(';').map(|text| parse_value(text, data_type).unwrap());
    integers.into_iter().map(Value::Integer).chain(parsed).chain([Value::Null]).collect()
}

#[test]
fn every_call_that_fails_for_an_extreme_value_is_known_to_fail() {
    let (rng, mut failures, mut call_count) =
        (&mut ChaCha8Rng::seed_from_u64(1), BTreeSet::new(), 0);
    for shape in list_shapes().into_iter().filter(|shape| !shape.types.contains(&None)) {
        let types = shape.types.iter().flatten().collect_vec();
        // A date function has many units and time zones.
        let draw_count = if types.iter().any(|data_type| data_type.is_datetime()) { 40 } else { 3 };
        for (column_index, _) in (0..types.len()).cartesian_product(0..draw_count) {
            let resolver = Resolver::new(TimeZone::from_setting(shape.draw_zone(rng)).unwrap());
            let constants = draw_row(&shape, rng).into_iter().zip(&types);
            let mut operands = constants
                .map(|(value, &data_type)| Expr::literal(value, data_type.clone()).into())
                .collect_vec();
            operands[column_index] = Expr::column(ColumnId(0), types[column_index].clone()).into();
            let Ok(expr) = shape.build_expr(operands, &resolver) else { continue };
            if expr.can_fail() || expr.can_hit_limit() {
                continue;
            }
            call_count += 1;
            let rows =
                list_extreme_values(types[column_index]).into_iter().map(|value| vec![value]);
            if let Err(error) =
                evaluate(&expr, &[ColumnId(0)], &Batch::from_rows(1, &rows.collect_vec()))
            {
                failures.insert(format!("{expr} of {}: {error}", types[column_index]));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(call_count > 1000, "{call_count}");
}
