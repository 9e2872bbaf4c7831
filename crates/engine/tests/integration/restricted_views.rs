//! Local scope and `marginals` reveal no row that a restricted view omits.

use cutwise_engine::TestCluster;

use crate::harness::{build_ring, check_script};

#[tokio::test(start_paused = true)]
async fn local_scope_adds_no_row_to_a_restricted_view() {
    let schema = "CREATE TABLE staff (id INT); CREATE TABLE hidden (id INT);
        CREATE TABLE local_hidden (id INT) WITH (nodes = 's000')";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let script =
        "0: INSERT INTO staff VALUES (1), (2); INSERT INTO local_hidden VALUES (2) => INSERT 0 1
        1: INSERT INTO hidden VALUES (2) => INSERT 0 1
        0: CREATE ROLE clerk NOACCESS PASSWORD 'first' => CREATE ROLE";
    check_script(&cluster, script).await;
    for (query, expected) in [
        ("SELECT id FROM staff WHERE id NOT IN (TABLE hidden)", "42501"),
        (
            "WITH h AS MATERIALIZED (TABLE hidden) SELECT id FROM staff WHERE id NOT IN (TABLE h)",
            "42501",
        ),
        ("SELECT id FROM staff LEFT JOIN hidden h USING (id) WHERE h.id IS NULL", "42501"),
        ("TABLE staff EXCEPT TABLE hidden", "42501"),
        ("TABLE staff ORDER BY id LIMIT 1", "42501"),
        ("SELECT min(id) FROM staff", "42501"),
        ("SELECT DISTINCT id FROM staff JOIN staff s USING (id) WHERE id < 2", "[1]"),
        ("SELECT id FROM staff WHERE id NOT IN (TABLE local_hidden)", "[1]"),
    ] {
        let script = format!(
            "0: DROP VIEW IF EXISTS v; CREATE VIEW v AS {query}; GRANT SELECT ON v TO clerk => GRANT
            0@clerk: TABLE v => [1]
            0@clerk: SET cutwise.scope = 'local'; TABLE v => {expected}
            0: SET cutwise.scope = 'local'; SELECT count(*) > 0 FROM v => [t]"
        );
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn conditions_of_a_model_view_do_not_read_the_rows_that_an_inner_view_omits() {
    let schema = "CREATE TABLE teams (team INT, is_public BOOL);
        CREATE TABLE model (factor_id BIGINT, variables TEXT[], states INT[], weight FLOAT8, team INT, code TEXT);
        CREATE VIEW public_rows AS SELECT model.* FROM model JOIN teams USING (team) WHERE is_public;
        CREATE VIEW v AS SELECT factor_id, variables, states, weight FROM public_rows WHERE code::int > 0";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let script = "0: INSERT INTO model VALUES (1, '{a}', '{0}', 1, 1, '1'), (2, '{b}', '{0}', 1, 2, 'hidden') => INSERT 0 2
        0: INSERT INTO teams VALUES (1, true), (2, false) => INSERT 0 2
        0: CREATE ROLE clerk NOACCESS PASSWORD 'first'; GRANT SELECT ON v TO clerk => GRANT
        0@clerk: SELECT * FROM marginals('v', NULL) => [a|0|1]
        0@clerk: SELECT * FROM most_probable_states('v', NULL) => [a|0]";
    check_script(&cluster, script).await;
}
