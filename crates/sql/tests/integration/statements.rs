//! Behavior that PostgreSQL cannot be the oracle for.

use cutwise_algebra::Plan;
use cutwise_sql::{CopyFormat, CopyOptions, ModifiedHomes, Statement, describe, parse};
use cutwise_types::{NodeId, NodeSet, SqlState};
use itertools::Itertools;

use crate::catalog::Catalog;

#[test]
fn modification_outputs_the_home_only_if_it_may_change_several() {
    let mut catalog = Catalog::new();
    let has_several_homes = |catalog: &Catalog, sql: &str| {
        let (Statement::Update(change) | Statement::Delete(change)) =
            catalog.bind_text(sql).unwrap()
        else {
            panic!("{sql}")
        };
        let has_several_homes = change.homes == ModifiedHomes::Several;
        let row_width = if sql.starts_with("UPDATE") { change.table.columns.len() } else { 0 };
        assert_eq!(change.plan.get_fields().len(), 1 + row_width + usize::from(has_several_homes));
        has_several_homes
    };
    for sql in [
        "DELETE FROM notes",
        "DELETE FROM feeders",
        "UPDATE meters SET feeder = 1 WHERE cutwise_node = 's2'",
        "UPDATE meters SET feeder = 1 WHERE id = 2 AND cutwise_node = current_node()",
        "DELETE FROM meters WHERE cutwise_node = 's1' AND id IN (SELECT meter FROM readings)",
    ] {
        assert!(!has_several_homes(&catalog, sql), "{sql}");
    }
    for sql in [
        "DELETE FROM meters WHERE id = 2",
        "DELETE FROM meters WHERE cutwise_node = current_node() OR id = 2",
        "UPDATE meters SET feeder = 1 WHERE cutwise_node IN ('s1', 's2')",
        "DELETE FROM meters USING readings r WHERE id = meter AND r.cutwise_node = current_node()",
    ] {
        catalog.is_local_scope = false;
        assert!(has_several_homes(&catalog, sql), "{sql}");
        catalog.is_local_scope = true;
        assert!(!has_several_homes(&catalog, sql), "{sql}");
    }
}

#[test]
fn errors_name_their_cause() {
    let catalog = Catalog::new();
    for (sql, state, cause) in [
        ("INSERT INTO feeders VALUES (1)", SqlState::UNSUPPORTED, "home nodes: s2"),
        ("COPY feeders FROM STDIN", SqlState::UNSUPPORTED, "home nodes: s2"),
        ("COPY notes FROM 'notes.csv'", SqlState::UNSUPPORTED, "STDIN"),
        ("INSERT INTO readings VALUES (1, 'noon')", SqlState::INVALID_DATETIME_FORMAT, "\"day\""),
        ("CREATE TABLE t (a int) WITH (nodes = 's1, s9')", SqlState::UNDEFINED_OBJECT, "\"s9\""),
        (
            "CREATE TABLE t (a int) WITH (retention = '1 day')",
            SqlState::INVALID_PARAMETER,
            "retention_column",
        ),
        ("CREATE TABLE t (a int CHECK (a > 0))", SqlState::UNSUPPORTED, "CHECK"),
        ("CREATE TABLE t (a inet)", SqlState::UNSUPPORTED, "inet"),
        ("CREATE UNIQUE INDEX ON notes (id)", SqlState::UNSUPPORTED, "unique"),
        ("CREATE SEQUENCE counter", SqlState::UNSUPPORTED, "CREATE SEQUENCE"),
        ("SELECT 'a'\n'b'", SqlState::UNSUPPORTED, "continues"),
        ("SELECT random()", SqlState::UNSUPPORTED, "random"),
        ("SELECT 'a' ~ 'a' || 'b'", SqlState::UNSUPPORTED, "parentheses"),
        ("SELECT -3 ^ +3 ^ 2", SqlState::UNSUPPORTED, "parentheses"),
        ("SELECT @ 2 - 5", SqlState::UNSUPPORTED, "parentheses"),
        ("SELECT 2 ^ -1 ^ 2", SqlState::UNSUPPORTED, "parentheses"),
        ("SELECT 2 BETWEEN SYMMETRIC 3 AND 1", SqlState::UNSUPPORTED, "SYMMETRIC"),
        ("SELECT * FROM meters TABLESAMPLE SYSTEM (1)", SqlState::UNSUPPORTED, "TABLESAMPLE"),
        ("SELECT m FROM meters m", SqlState::UNSUPPORTED, "whole row"),
        ("SELECT * FROM marginals('meters', NULL)", SqlState::UNDEFINED_COLUMN, "factor_id"),
        ("SELECT * FROM marginals('model', NULL, '[1]')", SqlState::INVALID_PARAMETER, "evidence"),
        ("SELECT 1\nFROM meters WHERE )", SqlState::SYNTAX_ERROR, "Line: 2, Column: 19"),
    ] {
        let error = catalog.bind_text(sql).unwrap_err();
        assert!(error.state == state && error.message.contains(cause), "{sql}: {error:?}");
    }
}

#[test]
fn parameter_types_are_inferred_from_their_context() {
    let catalog = Catalog::new();
    for (sql, expected) in [
        ("SELECT $2 FROM readings WHERE day > $1 LIMIT $3", "date, text, bigint"),
        (
            "SELECT 1 FROM meters WHERE id = ANY ($1) OR factor BETWEEN 1 AND ($2)",
            "integer[], double precision",
        ),
        (
            "SELECT CASE WHEN $1 THEN $2 ELSE day END, $3::interval FROM readings",
            "boolean, date, interval",
        ),
        ("SELECT $1 IN (SELECT id FROM meters)", "integer"),
        ("SELECT $1 IN (SELECT id FROM meters WHERE factor = $1)", "double precision"),
        ("SELECT $1 < ALL (SELECT factor FROM meters WHERE id = $1)", "integer"),
        ("INSERT INTO readings (day, meter) VALUES ($1, $2)", "date, integer"),
        ("INSERT INTO readings SELECT id, $1 FROM meters", "date"),
        ("UPDATE meters SET factor = $1 WHERE cutwise_node = $2", "double precision, text"),
        ("INSERT INTO readings (day) VALUES ($1), ($1::timestamp)", "date"),
        ("INSERT INTO readings (meter, day) SELECT 1, $1 FROM readings WHERE day < $1", "date"),
        ("SELECT $1 BETWEEN id AND factor FROM meters", "integer"),
        ("UPDATE meters SET id = $1, feeder = $1::bigint", "bigint"),
        ("UPDATE meters SET factor = $1 WHERE id = $1", "integer"),
        ("SELECT * FROM marginals($1, $2, $3)", "text, text[], text"),
    ] {
        let description = describe(&parse(sql).unwrap()[0], &catalog, &[]).unwrap();
        assert_eq!(description.parameter_types.iter().join(", "), expected, "{sql}");
    }
}

#[test]
fn parameter_with_inconsistent_types_is_refused() {
    for sql in [
        "INSERT INTO notes (id, body) VALUES ($1, $1)",
        "INSERT INTO notes (id, body) VALUES ($1, $1::text)",
        "INSERT INTO notes (id, body) VALUES (1, 'a'), (($1), $1 || 'b')",
        "INSERT INTO notes (id, body) SELECT $1, $1",
        "UPDATE notes SET id = $1, body = greatest(body, $1)",
        "UPDATE notes SET (id, body) = ($1, $1)",
        "SELECT $1 IN (id, factor) FROM meters",
        "SELECT ($1, $1) = (id, factor) FROM meters",
    ] {
        let error = describe(&parse(sql).unwrap()[0], &Catalog::new(), &[]).err();
        assert_eq!(error.map(|error| error.state), Some(SqlState::AMBIGUOUS_PARAMETER), "{sql}");
    }
}

#[test]
fn repeated_array_parameter_counts_against_the_node_limit() {
    use cutwise_types::{DataType, Value};
    let parameters = [cutwise_sql::Parameter {
        value: Value::Array((0..100_000).map(Value::Integer).collect()),
        data_type: DataType::Integer.to_array(),
    }];
    for (use_count, expected) in [(3, None), (15, Some(SqlState::LIMIT_EXCEEDED))] {
        let sql = format!("SELECT {}", vec!["cardinality($1)"; use_count].join(", "));
        let result = cutwise_sql::bind(&parse(&sql).unwrap()[0], &Catalog::new(), &parameters);
        assert_eq!(result.err().map(|error| error.state), expected);
    }
}

#[test]
fn marginals_binds_variables_evidence_and_scope() {
    let mut catalog = Catalog::new();
    catalog.is_local_scope = true;
    let sql = r#"SELECT * FROM marginals('Model', ARRAY['a'], '{"storm": 1}')"#;
    let Ok(Statement::Query(query)) = catalog.bind_text(sql) else { panic!("not a query") };
    let Plan::Marginals(marginals) = query.plan.list_children()[0] else {
        panic!("{}", query.plan)
    };
    assert_eq!(marginals.arguments.variables, Some(vec!["a".into()]));
    assert_eq!(marginals.arguments.evidence, [("storm".into(), 1)]);
    assert_eq!(marginals.get_scan().unwrap().homes, NodeSet::single(NodeId(1)));
}

#[test]
fn both_copy_syntaxes_give_the_same_options() {
    let expected = CopyOptions {
        format: CopyFormat::Csv,
        delimiter: b'\t',
        quote: b'"',
        escape: b'"',
        null_text: "NA".into(),
        has_header: true,
    };
    for options in [
        "WITH (FORMAT csv, HEADER, DELIMITER E'\\t', NULL 'NA')",
        "DELIMITER AS E'\\t' NULL 'NA' CSV HEADER;",
    ] {
        let statement =
            Catalog::new().bind_text(&format!("COPY notes (body) FROM STDIN {options}"));
        let Ok(Statement::CopyIn(copy)) = statement else { panic!("{statement:?}") };
        assert_eq!((copy.column_indexes, &copy.options), (vec![1], &expected));
    }
}

#[test]
fn session_commands_are_parsed() {
    let create_set = |name: &str, value: Option<&str>, is_local| Statement::Set {
        name: name.into(),
        value: value.map(Into::into),
        is_local,
    };
    for (sql, expected) in [
        (
            "\u{feff}SET LOCAL Cutwise.Scope TO 'local'",
            create_set("cutwise.scope", Some("local"), true),
        ),
        ("SET extra_float_digits=-1", create_set("extra_float_digits", Some("-1"), false)),
        ("SET TIME ZONE DEFAULT", create_set("timezone", None, false)),
        ("SHOW TRANSACTION ISOLATION LEVEL", Statement::Show(Some("transaction_isolation".into()))),
        ("ROLLBACK TO \"First\"", Statement::RollbackToSavepoint("First".into())),
        ("; END WORK", Statement::Commit),
    ] {
        assert_eq!(Catalog::new().bind_text(sql), Ok(expected));
    }
}

#[test]
fn definitions_cannot_have_parameters() {
    for text in [
        "CREATE VIEW v AS SELECT id FROM meters WHERE id > $1",
        "CREATE TABLE t (a int DEFAULT $1)",
    ] {
        let error = describe(&parse(text).unwrap()[0], &Catalog::new(), &[]).unwrap_err();
        assert_eq!(error.state, SqlState::UNDEFINED_PARAMETER, "{text}");
    }
}

#[test]
fn view_records_the_column_count_of_a_system_table() {
    // The test catalog has each table in every schema.
    let bound = Catalog::new().bind_text("CREATE VIEW v AS SELECT * FROM cutwise.meters");
    let Ok(Statement::CreateView { environment, .. }) = bound else { panic!("{bound:?}") };
    let key = cutwise_types::ViewEnvironment::format_system_key("meters");
    assert_eq!(environment.column_counts.get(&key), Some(&3));
}
