//! Statements beyond a limit are refused, and none overflows a test thread's stack.

use cutwise_sql::{MAX_STATEMENT_BYTES, Statement};
use cutwise_types::SqlState;
use itertools::Itertools;

use crate::catalog::Catalog;

fn nest_text(prefix: &str, core: &str, suffix: &str, depth: usize) -> String {
    format!("SELECT {}{core}{} FROM meters", prefix.repeat(depth), suffix.repeat(depth))
}

fn chain_ctes(body: &str, count: usize) -> String {
    let ctes = (1..=count)
        .map(|index| format!("c{index} AS ({})", body.replace('@', &format!("c{}", index - 1))));
    format!("WITH c0 AS (SELECT id FROM meters), {} SELECT * FROM c{count}", ctes.format(", "))
}

#[test]
fn oversized_statements_are_refused() {
    let catalog = Catalog::new();
    for sql in [
        " ".repeat(MAX_STATEMENT_BYTES + 1),
        nest_text("(", "1", ")", 100_000),
        nest_text("(SELECT ", "1", ")", 190),
        nest_text("- ", "1", "", 10_000),
        nest_text("", "id", " + 1", 7_900),
        nest_text("", "id", " + 1", 1_000_000),
        nest_text("", "1", " UNION SELECT 1", 100_000),
        nest_text("", "1", " EXCEPT SELECT 1", 4_000),
        nest_text("nullif(", "id", ", 1)", 40),
        nest_text("(", "true", " BETWEEN false AND true)", 40),
        format!("SELECT 1 FROM {}", (0..5_000).map(|index| format!("meters m{index}")).join(", ")),
        format!("SELECT 1 FROM meters GROUP BY CUBE ({})", ["id"; 40].join(", ")),
        chain_ctes("SELECT a.id FROM @ a, @ b", 60),
        chain_ctes("SELECT id FROM @ LIMIT 1", 5_000),
        format!("GRANT SELECT ON meters{} TO a{}", ", meters".repeat(1_500), ", a".repeat(1_500)),
        "SELECT * FROM cyclic_view".into(),
        format!("SELECT 1 FROM meters{}", " JOIN meters".repeat(2_000)),
        format!("SELECT NULL::int{}", "[]".repeat(300_000)),
        format!("SELECT count(*) OVER (ORDER BY 1{})", " + 1".repeat(7_900)),
    ] {
        let state = catalog.bind_text(&sql).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::LIMIT_EXCEEDED), "{sql:.80}");
    }
}

#[test]
fn large_generated_statements_are_accepted() {
    let catalog = Catalog::new();
    for sql in [
        format!(
            "SELECT 1 FROM meters WHERE {}",
            (0..3_000).map(|id| format!("id = {id}")).join(" OR ")
        ),
        format!("SELECT 1 FROM meters WHERE id IN ({})", (0..100_000).join(", ")),
        format!(
            "INSERT INTO readings VALUES {}",
            vec!["(1, '2025-01-01', -0.5)"; 50_000].join(", ")
        ),
        nest_text("", "1", " UNION ALL SELECT 1", 3_000),
        nest_text("", "id", " + 1", 190),
        nest_text("(SELECT id + ", "1", " FROM meters)", 40),
        chain_ctes("SELECT id + id AS id FROM @ WHERE id > 0", 100),
    ] {
        assert_eq!(catalog.bind_text(&sql).err(), None, "{sql:.80}");
    }
}

#[test]
fn filters_do_not_grow_through_each_nested_projection() {
    let sql = (0..60).fold("SELECT id FROM meters".to_owned(), |input, _| {
        format!("SELECT id{} AS id FROM ({input}) nested WHERE id > 0", " + 0".repeat(120))
    });
    let Ok(Statement::Query(query)) = Catalog::new().bind_text(&sql) else {
        panic!("the query was refused");
    };
    let mut node_count = 0;
    query.plan.visit_operators(&mut |operator| {
        operator.list_expressions().iter().for_each(|expr| expr.visit(&mut |_| node_count += 1));
    });
    assert!(node_count < 100_000, "{node_count}");
}

#[test]
fn only_an_insert_without_computation_is_cheap_to_bind() {
    for (table, row_count, expected) in [
        ("alarms", 2, true),
        ("alarms", 700, false),
        ("products", 1, false),
        ("PUBLIC.Products", 1, false),
    ] {
        let text = format!("INSERT INTO {table} VALUES {}", vec!["($1)"; row_count].join(","));
        let statement = cutwise_sql::parse(&text).unwrap().remove(0);
        assert_eq!(statement.has_only_literals(&Catalog::new()), expected, "{table} {row_count}");
    }
}
