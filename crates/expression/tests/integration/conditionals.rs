//! A branch raises errors only for the rows that reach it.

use cutwise_expression::{
    Coercion, ColumnId, Expr, Function, Operand, Resolver, evaluate, evaluate_constant,
    evaluate_predicate, fold_constants,
};
use cutwise_types::{Batch, DataType, SqlState, Value, format_value};
use itertools::Itertools;

const IDS: [ColumnId; 1] = [ColumnId(0)];

fn build_call(name: &str, arguments: &[&Expr]) -> Expr {
    Resolver::default().resolve_call(name, arguments.iter().copied().cloned().collect()).unwrap()
}

fn build_integers() -> Batch {
    Batch::from_rows(
        1,
        &[[Value::Integer(0)], [Value::Integer(5)], [Value::Null], [Value::Integer(20)]],
    )
}

fn format_results(expr: &Expr, batch: &Batch) -> String {
    evaluate(expr, &IDS, batch)
        .unwrap()
        .iter()
        .map(|value| format_value(&value, expr.get_type()))
        .join(" ")
}

#[test]
fn guarded_division_does_not_fail() {
    let (column, zero, batch) =
        (&Expr::column(IDS[0], DataType::BigInt), &Expr::bigint(0), &build_integers());
    let quotient = &build_call("/", &[&Expr::bigint(10), column]);
    let is_zero = &build_call("=", &[column, zero]);
    let is_positive = &build_call(">", &[quotient, zero]);
    let build_case = |default: &Expr| {
        Expr::call(
            Function::Case,
            vec![is_zero.clone(), Expr::bigint(-1), default.clone()],
            DataType::BigInt,
        )
    };
    let conjunction = &build_call("and", &[&build_call("not", &[is_zero]), is_positive]);

    assert_eq!(evaluate(quotient, &IDS, batch).unwrap_err().state, SqlState::DIVISION_BY_ZERO);
    assert_eq!(format_results(&build_case(quotient), batch), "-1 2 NULL 0");
    assert_eq!(
        format_results(
            &build_call("coalesce", &[&build_case(&Expr::null(DataType::BigInt)), quotient]),
            batch
        ),
        "-1 2 NULL 0"
    );
    assert_eq!(format_results(&build_call("or", &[is_zero, is_positive]), batch), "t t NULL f");
    assert_eq!(format_results(conjunction, batch), "f t NULL f");
    assert_eq!(evaluate_predicate(conjunction, &IDS, batch).unwrap(), [1]);
}

#[test]
fn unused_dictionary_entry_does_not_fail() {
    let batch = Batch::from_rows(1, &[[Value::from("seven")], [Value::from("7")]]).take(&[1, 1, 1]);
    assert_eq!(
        format_results(&Expr::column(IDS[0], DataType::Text).cast_to(DataType::Integer), &batch),
        "7 7 7"
    );
}

#[test]
fn folding_skips_an_unreachable_error() {
    let failure = build_call("/", &[&Expr::bigint(1), &Expr::bigint(0)]);
    let build_case = |condition| {
        Expr::call(
            Function::Case,
            vec![Expr::boolean(condition), Expr::bigint(1), failure.clone()],
            DataType::BigInt,
        )
    };
    assert_eq!(fold_constants(build_case(true)), Ok(Expr::bigint(1)));
    assert_eq!(fold_constants(build_case(false)).unwrap_err().state, SqlState::DIVISION_BY_ZERO);
}

#[test]
fn any_and_all_follow_three_valued_logic() {
    let cases = [
        ("=", false, "{5,NULL}", "NULL t NULL NULL"),
        ("=", false, "{}", "f f f f"),
        ("<>", true, "{5,NULL}", "NULL f NULL NULL"),
        ("<>", true, "{0,5}", "f f NULL t"),
        ("<", true, "{}", "t t t t"),
        ("<", true, "{6,30}", "t t NULL f"),
    ];
    for (operator, is_all, array, expected) in cases {
        let column = Expr::column(IDS[0], DataType::BigInt).into();
        let expr = Resolver::default()
            .resolve_quantified(operator, is_all, column, Operand::Unknown(Some(array.into())))
            .unwrap();
        for form in [fold_constants(expr.clone()).unwrap(), expr] {
            assert_eq!(format_results(&form, &build_integers()), expected, "{form}");
        }
    }
}

#[test]
fn assignment_rejects_text_that_a_cast_truncates() {
    let convert = |context| {
        evaluate_constant(&Resolver::default().coerce(
            Expr::text("abcdef"),
            &DataType::Varchar(Some(3)),
            context,
        )?)
    };
    assert_eq!(convert(Coercion::Explicit), Ok("abc".into()));
    assert_eq!(convert(Coercion::Assignment).unwrap_err().state, SqlState::STRING_TOO_LONG);
}
