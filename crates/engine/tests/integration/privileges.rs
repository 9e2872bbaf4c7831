//! What roles other than administrators may do.

use cutwise_types::NodeId;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};

#[tokio::test(start_paused = true)]
async fn member_of_pg_write_all_data_neither_reads_nor_administers() {
    check_on_new_cluster(
        "0: CREATE ROLE ingest PASSWORD 'first' IN ROLE pg_write_all_data => CREATE ROLE
         1@ingest: INSERT INTO counters VALUES (1, 1) => INSERT 0 1
         1@ingest: UPDATE counters SET total = 2 WHERE cutwise_node = current_node() => UPDATE 1
         1@ingest: SELECT count(*) FROM counters => 42501 lacks SELECT
         1@ingest: SELECT * FROM marginals('counters') => 42501 lacks SELECT
         1@ingest: TRUNCATE regions => 42501 lacks TRUNCATE
         1@ingest: DROP TABLE counters => 42501 not an administrator
         1@ingest: CREATE VIEW numbers AS SELECT 1 => 42501 not an administrator
         1@ingest: ALTER CLUSTER SET TOPOLOGY '{}' => 42501 not an administrator
         1@ingest: ALTER ROLE operator PASSWORD 'second' => 42501 not an administrator
         1@ingest: ALTER ROLE ingest SUPERUSER => 42501 not an administrator
         1@ingest: ALTER ROLE ingest IN ROLE pg_read_all_data => 42501 not an administrator
         1@ingest: GRANT SELECT ON counters TO ingest => 42501 not an administrator
         1@ingest: ALTER ROLE CURRENT_USER PASSWORD 'second' => ALTER ROLE
         0: GRANT pg_read_all_data TO ingest => GRANT ROLE
         1@ingest: SELECT * FROM counters => [1|2]
         0: GRANT ALL ON regions TO ingest; ALTER ROLE ingest READONLY => ALTER ROLE
         1@ingest: INSERT INTO regions VALUES ('north') => 42501 lacks INSERT
         0: ALTER ROLE operator NOSUPERUSER => 22023 at least one administrator",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn grants_end_with_their_revocation_relation_or_role() {
    check_on_new_cluster(
        "0: CREATE ROLE meter NOACCESS PASSWORD 'first'; CREATE VIEW names AS SELECT * FROM regions => CREATE VIEW
         0: GRANT USAGE ON SCHEMA public TO meter; GRANT SELECT ON ALL TABLES IN SCHEMA public TO meter => GRANT
         0: GRANT INSERT ON counters TO meter, PUBLIC; SELECT relacl FROM pg_class WHERE relname = 'counters' => [{meter=ar/cutwise,=a/cutwise}]
         2@meter: PREPARE totals AS SELECT count(*) FROM counters; EXECUTE totals => [0]
         0: REVOKE SELECT ON counters FROM meter => REVOKE
         2@meter: EXECUTE totals => 42501 table counters
         0: DROP TABLE regions CASCADE; CREATE TABLE regions (name TEXT); CREATE VIEW names AS SELECT 1 => CREATE VIEW
         2@meter: SELECT * FROM regions => 42501 table regions
         2@meter: SELECT * FROM names => 42501 view names
         0: ALTER ROLE meter SET TimeZone = 'Asia/Tokyo'; DROP ROLE meter; CREATE ROLE meter PASSWORD 'second' => CREATE ROLE
         0: SELECT member_of, settings FROM cutwise.roles WHERE role_name = 'meter' => [{}|{}]
         0: SELECT grantee, table_name, privilege_type FROM information_schema.table_privileges => [PUBLIC|counters|INSERT]
         0: GRANT SELECT ON missing TO meter => 42P01 missing
         0: GRANT SELECT ON counters TO missing => 42704 missing
         0: GRANT SELECT (id) ON counters TO meter => 0A000 columns",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn settings_of_a_role_apply_to_new_sessions_and_bound_the_query_time() {
    check_on_new_cluster(
        "0: CREATE ROLE analyst PASSWORD 'first'; ALTER ROLE analyst SET TIME ZONE 'Asia/Tokyo' => ALTER ROLE
         0: ALTER ROLE analyst SET statement_timeout = 'soon' => 22023 statement_timeout
         1@analyst: SET TIME ZONE 'UTC'; RESET ALL; SHOW TimeZone => [Asia/Tokyo]
         1@analyst: SET cutwise.max_query_time = 0 => 42501 above 1min
         1@analyst: ALTER ROLE analyst SET cutwise.max_query_time = 0 => 42501 not an administrator
         0: ALTER ROLE analyst RESET ALL; ALTER ROLE analyst SET cutwise.max_query_time = '5min' => ALTER ROLE
         2@analyst: SELECT current_setting('TimeZone'), current_setting('cutwise.max_query_time') => [UTC|5min]
         2@analyst: SET cutwise.max_query_time = '2min' => SET
         2@analyst: SET LOCAL cutwise.max_query_time = '6min' => 42501 above 5min",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn only_administrators_see_the_text_and_errors_of_other_roles_queries() {
    check_on_new_cluster(
        "1: CREATE ROLE analyst READONLY PASSWORD 'first'; INSERT INTO regions VALUES ('secret') => INSERT 0 1
         1: SELECT name::integer FROM regions => 22P02 secret
         1@analyst: SELECT count(*) FROM regions => [1]
         1@analyst: SELECT role_name, query, error FROM cutwise.queries ORDER BY id => [operator|<insufficient privilege>|<insufficient privilege>, analyst|SELECT count(*) FROM regions|NULL]
         1: SELECT query FROM cutwise.queries WHERE role_name = 'analyst' => [SELECT count(*) FROM regions]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn new_role_has_no_table_privileges() {
    check_on_new_cluster(
        "0: CREATE ROLE meter LOGIN PASSWORD 'first'; GRANT INSERT ON counters TO meter => GRANT
         1@meter: INSERT INTO counters VALUES (1, 1) => INSERT 0 1
         1@meter: SELECT * FROM regions => 42501 lacks SELECT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn revocation_reaches_a_transaction_that_changed_the_catalog() {
    check_on_new_cluster(
        "0: CREATE ROLE clerk NOACCESS PASSWORD 'first'; GRANT SELECT ON regions TO clerk => GRANT
         0: CREATE ROLE chief SUPERUSER PASSWORD 'first' => CREATE ROLE
         1@clerk: BEGIN; ALTER ROLE CURRENT_USER PASSWORD 'second'; SELECT * FROM regions => []
         0: GRANT SELECT, DELETE ON counters TO clerk => GRANT
         2@clerk: BEGIN; ALTER ROLE CURRENT_USER PASSWORD 'third' => ALTER ROLE
         2@chief: BEGIN; CREATE TABLE scratch (id INTEGER) => CREATE TABLE
         3@chief: BEGIN; CREATE ROLE deputy SUPERUSER PASSWORD 'first' => CREATE ROLE
         0: ALTER ROLE operator PASSWORD 'first'; REVOKE SELECT ON regions FROM clerk; ALTER ROLE chief NOACCESS => ALTER ROLE
         1@clerk: SELECT * FROM regions => 42501 lacks SELECT
         0: REVOKE DELETE ON counters FROM clerk => REVOKE
         2@clerk: DELETE FROM counters WHERE cutwise_node = current_node() => 42501 lacks DELETE
         2@chief: DELETE FROM counters WHERE cutwise_node = current_node() => 42501 not an administrator
         3@chief: COMMIT => 42501 not an administrator",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn last_administrator_keeps_a_password() {
    check_on_new_cluster(
        "0: ALTER ROLE operator PASSWORD 'first'; CREATE ROLE chief SUPERUSER PASSWORD NULL => CREATE ROLE
         0: ALTER ROLE operator PASSWORD NULL => 22023 administrator with a password
         0: ALTER ROLE operator NOSUPERUSER => 22023 administrator with a password
         0: DROP ROLE operator => 22023 administrator with a password
         0: ALTER ROLE chief PASSWORD 'first'; ALTER ROLE operator PASSWORD NULL => ALTER ROLE",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn duplicate_key_error_shows_stored_values_only_to_readers() {
    let cluster = start_cluster().await;
    let script = "
        0: CREATE TABLE people (region INTEGER, name TEXT, PRIMARY KEY (region, name)) WITH (nodes = 's000') => CREATE TABLE
        0: INSERT INTO people VALUES (1, 'hidden'), (2, 'hidden') => INSERT 0 2
        0: CREATE ROLE ingest PASSWORD 'first' IN ROLE pg_write_all_data => CREATE ROLE
        0: UPDATE people SET region = 9 => 23505 (9, hidden)";
    check_script(&cluster, script).await;
    // A local write, a routed one, and one that follows an upsert.
    for (node, prefix, state) in [
        (0, "", "23505"),
        (2, "", "23505"),
        (0, "INSERT INTO people VALUES (3, 'own') ON CONFLICT DO NOTHING;", "23505"),
    ] {
        let mut session = cluster.get_node(NodeId(node)).unwrap().open_session("ingest");
        let text = format!("{prefix} UPDATE people SET region = 9 WHERE cutwise_node = 's000'");
        let error = run_statement(&mut session, &text).await;
        assert!(error.starts_with(state) && error.ends_with(" \"people_pkey\""), "{text}: {error}");
    }
    // A conflict that the commit reports as 40001.
    let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("ingest");
    let insertion = "INSERT INTO people VALUES (3, 'own')";
    session.run_sql(&format!("BEGIN; {insertion} ON CONFLICT DO NOTHING")).await.unwrap();
    cluster.run_sql(NodeId(0), insertion).await.unwrap();
    let error = run_statement(&mut session, "COMMIT").await;
    assert!(error.starts_with("40001") && error.ends_with(" \"people_pkey\""), "{error}");
    let script = "
        2@ingest: CREATE TEMPORARY TABLE own (id INTEGER PRIMARY KEY); INSERT INTO own VALUES (4), (4) => 23505 (id)=(4)
        0: GRANT SELECT ON people TO ingest => GRANT
        2@ingest: UPDATE people SET region = 9 WHERE cutwise_node = 's000' => 23505 (9, hidden)";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn view_options_are_honoured_or_refused() {
    check_on_new_cluster(
        "0: CREATE VIEW names WITH (security_invoker = true) AS SELECT * FROM regions => 0A000 security_invoker
         0: CREATE VIEW names WITH (nonsense = 1) AS SELECT * FROM regions => 22023 nonsense
         0: CREATE VIEW names WITH (security_barrier = 'maybe') AS SELECT * FROM regions => 22023 maybe
         0: CREATE VIEW names WITH (security_barrier = on, security_invoker = false) AS SELECT * FROM regions => CREATE VIEW",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn neither_errors_nor_plans_reveal_rows_that_a_view_omits() {
    check_on_new_cluster(
        "0: CREATE TABLE people (region TEXT, name TEXT, salary INTEGER) => CREATE TABLE
         0: INSERT INTO people VALUES ('north', '1', 5000), ('south', 'hidden', 7300) => INSERT 0 2
         1: INSERT INTO regions VALUES ('north') => INSERT 0 1
         0: CREATE VIEW staff AS SELECT people.* FROM people JOIN regions ON region = regions.name => CREATE VIEW
         0: CREATE VIEW nested AS SELECT * FROM staff => CREATE VIEW
         0: CREATE ROLE clerk NOACCESS PASSWORD 'first'; GRANT SELECT ON staff, nested TO clerk => GRANT
         2@clerk: SELECT name FROM staff WHERE CASE WHEN salary = 7300 THEN name::int END = 1 => []
         2@clerk: SELECT name FROM nested WHERE 1 / (salary - 7300) = 0 => [1]
         2@clerk: SELECT * FROM (SELECT name::int AS code FROM staff) codes WHERE code = 1 => [1]
         2@clerk: SELECT name FROM staff GROUP BY name HAVING name::int = 1 => [1]
         2@clerk: SELECT code FROM (VALUES (1)) codes (code) WHERE EXISTS (SELECT FROM staff WHERE name::int = code) => [1]
         2@clerk: WITH codes AS (SELECT name FROM staff) SELECT count(*) FROM codes a, codes b WHERE a.name::int = 1 => [1]
         2@clerk: SELECT name::int, sum(10000 / (salary - 7300)) FROM staff GROUP BY 1 => [1|-4]
         2@clerk: SELECT name FROM staff WHERE region::int = 1 => 22P02 north
         2@clerk: EXPLAIN SELECT * FROM staff WHERE salary > 7000 => 42501 table people",
    )
    .await;
}
