//! What roles other than administrators may do.

use crate::harness::check_on_new_cluster;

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
         0: SELECT member_of, settings FROM cutwise.roles WHERE role_name = 'meter' => [{pg_read_all_data}|{}]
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
        "1: CREATE ROLE analyst PASSWORD 'first'; INSERT INTO regions VALUES ('secret') => INSERT 0 1
         1: SELECT name::integer FROM regions => 22P02 secret
         1@analyst: SELECT count(*) FROM regions => [1]
         1@analyst: SELECT role_name, query, error FROM cutwise.queries ORDER BY id => [operator|<insufficient privilege>|<insufficient privilege>, analyst|SELECT count(*) FROM regions|NULL]
         1: SELECT query FROM cutwise.queries WHERE role_name = 'analyst' => [SELECT count(*) FROM regions]",
    )
    .await;
}
