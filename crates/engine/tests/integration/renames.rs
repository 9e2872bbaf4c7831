//! Views follow the tables and views that they read to a new name.

use crate::harness::check_on_new_cluster;

#[tokio::test(start_paused = true)]
async fn views_follow_a_renamed_relation_and_keep_their_privileges() {
    check_on_new_cluster(
        r#"
        1: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
        0: CREATE VIEW totals AS WITH counters AS (SELECT counters.*, cutwise_node FROM"counters"WHERE 'é' <> 'counters') SELECT counters.id, other.total FROM counters JOIN cutwise.public.counters other USING (id) => CREATE VIEW
        0: CREATE VIEW grand_total AS SELECT sum(totals.total) FROM totals => CREATE VIEW
        0: CREATE ROLE analyst PASSWORD 'analyst password'; GRANT SELECT ON totals TO analyst => GRANT
        0: BEGIN; ALTER TABLE counters RENAME TO "Old Counters"; CREATE TABLE counters (id INTEGER); COMMIT => COMMIT
        2: TABLE grand_total => [30]
        0: ALTER TABLE totals RENAME TO sums => ALTER VIEW
        0: BEGIN; ALTER VIEW sums RENAME TO lost; ROLLBACK => ROLLBACK
        3@analyst: SELECT * FROM sums ORDER BY id => [1|10, 2|20]
        3: TABLE totals => 42P01
        3: TABLE grand_total => [30]
        0: ALTER VIEW sums RENAME TO counters => 42P07
        0: ALTER VIEW counters RENAME TO other => 42P01 view "counters"
        0: ALTER VIEW sums RENAME TO pg_class => 0A000
        3@analyst: ALTER VIEW sums RENAME TO other => 42501
        0: DROP TABLE counters => DROP TABLE
        0: DROP TABLE "Old Counters" => 2BP01
        0: CREATE VIEW qualified AS SELECT 'regions'::regclass::text, name FROM regions => CREATE VIEW
        0: ALTER TABLE regions RENAME TO areas => 2BP01 "qualified"
        0: DROP TABLE "Old Counters" CASCADE => DROP TABLE
        1: SELECT table_name FROM cutwise.tables ORDER BY 1 => [qualified, regions]"#,
    )
    .await;
}
