use cutwise_workload::bench::{TextRow, compare_answer};
use cutwise_workload::bundle::Query;
use serde_json::{Value, from_value, json};
use tokio_postgres::types::Type;

fn is_match(expected: Value, actual: Value, ordered: bool, types: &[Type]) -> bool {
    let query = Query { expected: from_value(expected).unwrap(), ordered, ..Query::default() };
    compare_answer(&query, &from_value::<Vec<TextRow>>(actual).unwrap(), types).is_ok()
}

#[test]
fn values_compare_by_their_type() {
    for (data_type, expected, equal_text, different_text) in [
        (Type::NUMERIC, json!("1200.50"), "1200.5000", "1200.50000000000000000001"),
        (Type::NUMERIC, json!("1.2E+3"), "1200", "120"),
        (Type::NUMERIC, json!("0E-7"), "0.000", "0.001"),
        (Type::NUMERIC, json!(-5), "-5.0", "5"),
        (Type::INT8, json!(9_007_199_254_740_993i64), "9007199254740993", "9007199254740992"),
        (Type::FLOAT8, json!(0.1), "0.10000000001", "0.100000001"),
        (Type::FLOAT8, json!("Infinity"), "Infinity", "1e308"),
        (Type::FLOAT4, json!(f64::from(0.1f32)), "0.1", "0.10000001"),
        (Type::TEXT, json!("007"), "007", "7"),
        (Type::BOOL, json!(false), "f", "t"),
        (
            Type::TIMESTAMP,
            json!("2026-01-01T10:00:00.500000"),
            "2026-01-01 10:00:00.5",
            "2026-01-01 10:00:00",
        ),
        (
            Type::TIMESTAMPTZ,
            json!("2026-01-01T12:00:00+02:00"),
            "2026-01-01 10:00:00+00",
            "2026-01-01 12:00:00+00",
        ),
        (Type::TEXT_ARRAY, json!(["a b", null, "c"]), "{\"a b\",NULL,c}", "{\"a b\",c}"),
    ] {
        let types = [data_type];
        let check = |actual: Value| is_match(json!([[expected]]), json!([[actual]]), true, &types);
        assert_eq!(
            [json!(equal_text), json!(different_text), Value::Null].map(check),
            [true, false, false],
            "{expected}"
        );
    }
}

#[test]
fn row_order_matters_only_for_an_ordered_query() {
    let check = |ordered| {
        is_match(
            json!([[0.5, "a"], [0.5, "b"]]),
            json!([["0.4999999999999", "b"], ["0.5", "a"]]),
            ordered,
            &[],
        )
    };
    assert_eq!([false, true].map(check), [true, false]);
}

#[test]
fn missing_rows_duplicates_and_extra_columns_are_differences() {
    for actual in [
        json!([["1"], ["2"]]),
        json!([["1"], ["2"], ["2"]]),
        json!([["1", "0"], ["1", "0"], ["2", "0"]]),
    ] {
        assert!(!is_match(json!([[1], [1], [2]]), actual, false, &[]));
    }
}
