//! Evaluation stays within the memory budget, and stops when it is cancelled.

use cutwise_expression::{
    ColumnId, Expr, Resolver, evaluate_all, evaluate_constant, fold_constants,
};
use cutwise_runtime::{MemoryBudget, run_compute, set_scratch_budget};
use cutwise_types::{Batch, DataType, SqlState, Value};

fn build_call(name: &str, arguments: &[Expr]) -> Expr {
    Resolver::default().resolve_call(name, arguments.to_vec()).unwrap()
}

fn build_integer(value: i64) -> Expr {
    Expr::literal(Value::Integer(value), DataType::Integer)
}

fn build_text(part: &str, count: usize) -> Expr {
    Expr::text(&part.repeat(count))
}

#[test]
fn large_values_need_a_reservation() {
    let (short, long) = (Expr::text(","), build_text("1,", 200_000));
    let series = build_call("generate_series", &[build_integer(1), build_integer(50)]);
    let exprs = [
        build_call("repeat", &[long.clone(), build_integer(50)]),
        build_call("lpad", &[short.clone(), build_integer(20_000_000)]),
        build_call("replace", &[build_text(",", 50), short.clone(), long.clone()]),
        build_call(
            "regexp_replace",
            &[build_text(",", 50), short.clone(), long.clone(), Expr::text("g")],
        ),
        build_call("string_to_array", &[long.clone(), Expr::null(DataType::Text)]),
        build_call("regexp_split_to_array", &[long.clone(), short.clone()]),
        build_call("array_to_string", &[series, long.clone()]),
        build_call("concat", &vec![long.clone(); 50]),
        build_call("concat_ws", &[vec![long], vec![short.clone(); 50]].concat()),
        build_call("like", &[short, build_text("%", 200_000)]),
        build_call("generate_series", &[build_integer(1), build_integer(1_000_000)]),
        Expr::text(&format!("{{{}1}}", "1,".repeat(200_000))).cast_to(DataType::Text.to_array()),
    ];
    for (index, expr) in exprs.iter().enumerate() {
        for (limit_bytes, expected) in
            [(8 << 20, Err(SqlState::OUT_OF_MEMORY)), (256 << 20, Ok(()))]
        {
            let budget = MemoryBudget::new(limit_bytes);
            set_scratch_budget(budget.clone());
            assert_eq!(
                evaluate_constant(expr).map(drop).map_err(|error| error.state),
                expected,
                "{index}"
            );
            assert_eq!(budget.get_used_bytes(), 0);
        }
    }
}

#[test]
fn the_columns_of_a_row_share_the_budget() {
    set_scratch_budget(MemoryBudget::new(16 << 20));
    let expr = build_call("repeat", &[Expr::text("x"), build_integer(1 << 20)]);
    let evaluate_copies =
        |count| evaluate_all(vec![&expr; count], &[ColumnId(0); 0], &Batch::new(Vec::new(), 1));
    assert_eq!(evaluate_copies(4).unwrap().columns.len(), 4);
    assert_eq!(evaluate_copies(40).map(drop).unwrap_err().state, SqlState::OUT_OF_MEMORY);
}

#[test]
fn folding_adds_no_large_literal() {
    let text = build_call("repeat", &[Expr::text("x"), build_integer(1 << 20)]);
    assert_eq!(fold_constants(text.clone()).unwrap(), text);
    assert_eq!(fold_constants(build_call("length", &[text])), Ok(build_integer(1 << 20)));
}

/// Each call would run for minutes. The inputs are short enough to pass the check before a call.
#[tokio::test]
async fn a_cancelled_function_stops() {
    let text = build_text("a", 100_000);
    let exprs = [
        build_call(
            "regexp_replace",
            &[text.clone(), Expr::text("a*b|a"), Expr::text("x"), Expr::text("g")],
        ),
        build_call("~", &[text.clone(), Expr::text("(a{1,200}){1,100}[^a]")]),
        build_call("like", &[text, Expr::text(&format!("%{}b%", "a_".repeat(20_000)))]),
    ];
    for expr in exprs {
        let (start_sender, start) = tokio::sync::oneshot::channel();
        let (result_sender, result) = tokio::sync::oneshot::channel();
        let computation = run_compute(move || {
            start_sender.send(()).unwrap();
            Ok(result_sender.send(evaluate_constant(&expr).map(drop)))
        });
        tokio::select! {
            _ = computation => panic!("the call ended before its cancellation"),
            _ = start => {}
        }
        assert_eq!(result.await.unwrap().unwrap_err().state, SqlState::CANCELLED);
    }
}
