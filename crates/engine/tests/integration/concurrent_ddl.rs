//! Statements and transactions whose tables and views change while they run.

use cutwise_engine::{Outcome, Session};
use cutwise_types::{Batch, NodeId, Value};
use tokio::time::sleep;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};
use crate::stale_catalogs::{SECOND, partition_nodes};

/// `row_count` such texts exceed the threshold of a bulk load.
pub fn build_wide_text(id: i64, row_count: usize) -> String {
    id.to_string() + &"x".repeat((17 << 20) / row_count)
}

/// Copies the `ids` with a wide text each.
pub async fn copy_wide_rows(session: &mut Session, statement: &str, ids: &[i64]) -> bool {
    let commands = session.parse_commands(statement.to_owned()).await.unwrap();
    let Ok(Outcome::CopyIn(copy)) = session.execute_command(&commands[0], &[], false).await else {
        return false;
    };
    let build_row =
        |&id: &i64| vec![Value::Integer(id), Value::Text(build_wide_text(id, ids.len()).into())];
    let rows = Batch::from_rows(2, &Vec::from_iter(ids.iter().map(build_row)));
    session.copy_rows(&copy, rows).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn update_after_own_ddl_keeps_a_concurrently_added_column() {
    check_on_new_cluster(
        "0: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: BEGIN; CREATE TABLE unrelated (id INTEGER) => CREATE TABLE
         0other: ALTER TABLE counters ADD COLUMN note TEXT => ALTER TABLE
         0other: UPDATE counters SET note = 'kept' WHERE cutwise_node = 's000' => UPDATE 1
         0: UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000'; COMMIT => COMMIT
         1: SELECT * FROM counters => [1|11|kept]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn update_on_a_home_with_an_old_disk_keeps_a_later_column() {
    for statement in [
        "UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000'",
        "BEGIN; UPDATE counters SET total = total + 1 WHERE cutwise_node = 's000'; COMMIT",
        "INSERT INTO counters (id, cutwise_node) VALUES (1, 's000') ON CONFLICT (id) DO UPDATE SET total = 11",
    ] {
        let (cluster, home) = (start_cluster().await, NodeId(0));
        check_script(&cluster, "0: INSERT INTO counters VALUES (1, 10) => INSERT 0 1").await;
        let old_image = cluster.get_disk(home).take_image();
        let script = "0: ALTER TABLE counters ADD COLUMN note TEXT => ALTER TABLE
            0: UPDATE counters SET note = 'kept' WHERE cutwise_node = 's000' => UPDATE 1";
        check_script(&cluster, script).await;
        cluster.crash_node(home);
        cluster.get_disk(home).restore_image(old_image);
        partition_nodes(&cluster, &[0]);
        cluster.start_node(home).await.unwrap();
        let (result, ()) = tokio::join!(cluster.run_sql(home, statement), async {
            sleep(SECOND).await;
            cluster.network.heal_all()
        });
        result.unwrap();
        check_script(&cluster, "1: SELECT * FROM counters => [1|11|kept]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_with_ddl_resolves_names_in_the_current_catalog() {
    check_on_new_cluster(
        "0: CREATE TABLE events AS SELECT 1 AS id; CREATE VIEW rates AS SELECT 2 AS rate => CREATE VIEW
         0: BEGIN; CREATE TABLE unrelated AS SELECT 7 AS id => SELECT 1
         0other: ALTER TABLE events RENAME TO archive; CREATE TABLE events AS SELECT 2 AS id => SELECT 1
         0other: CREATE OR REPLACE VIEW rates AS SELECT 3 AS rate => CREATE VIEW
         0: SET LOCAL cutwise.scope = 'local'; SELECT * FROM events, rates, unrelated => [2|3|7]
         0: DELETE FROM events; INSERT INTO events VALUES (3); COMMIT => COMMIT
         1: SELECT * FROM archive, events, unrelated => [1|3|7]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn bulk_load_keeps_the_values_of_an_added_column() {
    for is_own_column in [true, false] {
        let cluster = start_cluster().await;
        let (mut session, mut other) =
            (cluster.open_session(NodeId(0)), cluster.open_session(NodeId(1)));
        session.run_sql("CREATE TABLE notes (id BIGINT, body TEXT)").await.unwrap();
        session.run_sql("BEGIN").await.unwrap();
        assert!(
            copy_wide_rows(&mut session, "COPY notes FROM STDIN", &Vec::from_iter(0..64)).await
        );
        let altering_session = if is_own_column { &mut session } else { &mut other };
        altering_session.run_sql("ALTER TABLE notes ADD COLUMN score INTEGER").await.unwrap();
        let insert =
            "INSERT INTO notes SELECT n, 'x', n FROM generate_series(1, 20000) AS n; COMMIT";
        session.run_sql(insert).await.unwrap();
        check_script(&cluster, "1: SELECT count(*), count(score) FROM notes => [20064|20000]")
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn commit_applies_ddl_only_to_the_objects_that_its_statement_saw() {
    check_on_new_cluster(
        "0: BEGIN; DROP TABLE IF EXISTS staging, regions; DROP VIEW IF EXISTS rates; DROP ROLE IF EXISTS viewer => DROP ROLE
         1: CREATE TABLE staging AS SELECT 1 AS id; CREATE VIEW rates AS SELECT 2 AS rate; CREATE ROLE viewer READONLY PASSWORD 'example' => CREATE ROLE
         0: COMMIT => COMMIT
         2@viewer: SELECT * FROM staging, rates => [1|2]
         2: TABLE regions => 42P01
         0: CREATE TABLE meters (seen_at DATE, installed_on DATE) => CREATE TABLE
         0: BEGIN; ALTER TABLE meters SET (retention = '30 days', retention_column = 'seen_at') => ALTER TABLE
         1: DROP TABLE meters; CREATE TABLE meters (installed_on DATE, seen_at DATE) => CREATE TABLE
         0: COMMIT => 40001 meters
         0: BEGIN; ALTER TABLE meters DROP COLUMN seen_at => ALTER TABLE
         1: DROP TABLE meters; CREATE TABLE meters (installed_on DATE, seen_at DATE) => CREATE TABLE
         0: COMMIT => 40001 meters
         0: BEGIN; GRANT INSERT ON meters TO viewer => GRANT
         1: DROP TABLE meters; CREATE TABLE meters (installed_on DATE, seen_at DATE) => CREATE TABLE
         0: COMMIT => 40001 meters
         0: BEGIN; CREATE VIEW visits AS SELECT seen_at FROM meters => CREATE VIEW
         1: ALTER TABLE meters RENAME seen_at TO former; ALTER TABLE meters RENAME installed_on TO seen_at => ALTER TABLE
         0: COMMIT => 40001 meters
         0: BEGIN; DROP TABLE meters CASCADE => DROP TABLE
         1: CREATE VIEW visits AS SELECT seen_at FROM meters => CREATE VIEW
         0: COMMIT => 40001 visits
         2: TABLE visits => []",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn privilege_is_checked_on_the_relation_that_is_read() {
    check_on_new_cluster(
        "0: CREATE TABLE customers AS SELECT 1 AS id, 'secret' AS account; CREATE ROLE viewer NOACCESS PASSWORD 'example' => CREATE ROLE
         0@viewer: BEGIN; SET LOCAL cutwise.scope = 'local'; ALTER ROLE viewer PASSWORD 'another' => ALTER ROLE
         0: ALTER TABLE customers RENAME TO accounts; CREATE VIEW customers AS SELECT id FROM accounts; GRANT SELECT ON customers TO viewer => GRANT
         0@viewer: TABLE customers => [1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn temporary_table_needs_no_privilege_on_the_table_that_it_hides() {
    check_on_new_cluster(
        "0: CREATE ROLE viewer NOACCESS PASSWORD 'example' => CREATE ROLE
         0@viewer: CREATE TEMP TABLE counters (id INTEGER PRIMARY KEY, total INTEGER) => CREATE TABLE
         0@viewer: INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = 0 RETURNING id => [1]
         0@viewer: UPDATE counters SET total = total + 1; TABLE counters => [1|2]
         0@viewer: SELECT * FROM counters AS own, public.counters => 42501
         0@viewer: INSERT INTO public.counters SELECT * FROM counters => 42501
         0@viewer: DELETE FROM counters => DELETE 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn write_does_not_commit_to_a_column_that_was_dropped_meanwhile() {
    check_on_new_cluster(
        "2: BEGIN; INSERT INTO counters VALUES (1, 42) => INSERT 0 1
         3: BEGIN; INSERT INTO counters VALUES (1, 42) => INSERT 0 1
         0: ALTER TABLE counters DROP COLUMN total; ALTER TABLE counters ADD COLUMN total INTEGER => ALTER TABLE
         2: COMMIT => 40001 counters
         3: INSERT INTO counters VALUES (2, 43); COMMIT => 40001 counters",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_replacements_of_a_table_do_not_merge_their_rows() {
    let cluster = start_cluster().await;
    let request = "DROP TABLE IF EXISTS report; CREATE TABLE report AS SELECT 100 AS kwh";
    for _ in 0..3 {
        let (first, second) =
            tokio::join!(cluster.run_sql(NodeId(0), request), cluster.run_sql(NodeId(0), request));
        assert!(first.is_ok() || second.is_ok(), "{first:?}");
        check_script(&cluster, "1: SELECT sum(kwh) FROM report => [100]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_single_ddl_statements_all_succeed() {
    let cluster = start_cluster().await;
    let run_client = async |index: u16| {
        let mut session = cluster.open_session(NodeId(index));
        for (text, tag) in [
            (format!("ALTER TABLE counters ADD COLUMN extra_{index} INTEGER"), "ALTER TABLE"),
            (format!("ALTER TABLE counters RENAME extra_{index} TO other_{index}"), "ALTER TABLE"),
            ("CREATE TABLE IF NOT EXISTS events (id INTEGER)".into(), "CREATE TABLE"),
            (format!("CREATE OR REPLACE VIEW rates AS SELECT {index} AS rate"), "CREATE VIEW"),
        ] {
            assert_eq!(run_statement(&mut session, &text).await, tag, "{text}");
        }
    };
    tokio::join!(run_client(0), run_client(1), run_client(2));
}

#[tokio::test(start_paused = true)]
async fn rebuild_fails_if_its_source_has_changed_on_any_home() {
    let rebuilds = [
        "ALTER TABLE counters RENAME TO former; CREATE TABLE counters AS TABLE former; DROP TABLE former",
        "ALTER TABLE counters RENAME TO former; CREATE TABLE counters AS TABLE former",
        "CREATE TABLE later AS TABLE counters; DROP TABLE counters; ALTER TABLE later RENAME TO counters",
    ];
    let writes = [
        ("0other: INSERT INTO counters VALUES (3, 30) => INSERT 0 1", 60),
        ("3: INSERT INTO counters VALUES (3, 30) => INSERT 0 1", 60),
        ("2: UPDATE counters SET total = 5 WHERE cutwise_node = 's002' AND id = 1 => UPDATE 1", 25),
        ("2: DELETE FROM counters WHERE cutwise_node = 's002' AND id = 1 => DELETE 1", 20),
    ];
    for rebuild in rebuilds {
        for (write, total) in writes {
            check_on_new_cluster(&format!(
                "2: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
                 0: BEGIN; {rebuild}; SELECT 1 => [1]
                 {write}
                 0: COMMIT => 40001 counters
                 1: SELECT sum(total) FROM counters => [{total}]
                 0: BEGIN; {rebuild}; COMMIT => COMMIT
                 1: SELECT sum(total) FROM counters WHERE cutwise_node = 's000' => [{total}]"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn column_is_not_dropped_if_a_row_was_added_after_its_values_were_copied() {
    check_on_new_cluster(
        "1: BEGIN; ALTER TABLE regions ADD COLUMN code TEXT; UPDATE regions SET code = name; ALTER TABLE regions DROP COLUMN name => ALTER TABLE
         1other: INSERT INTO regions VALUES ('north') => INSERT 0 1
         1: COMMIT => 40001 regions
         1: TABLE regions => [north]",
    )
    .await;
}
