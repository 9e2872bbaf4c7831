//! Statements whose results are known to differ from PostgreSQL's or from the manual.

use crate::harness::check_on_new_cluster;

const SETUP: &str = "0: CREATE TABLE t AS SELECT 1 AS g => SELECT 1
    0: CREATE TABLE model (factor_id bigint, variables text[], states int[], weight float8) => CREATE TABLE
    0: INSERT INTO model VALUES (1, '{a}', '{0}', 3), (1, '{a}', '{1}', 1) => INSERT 0 2
    1: INSERT INTO model VALUES (1, '{a}', '{0}', 3), (1, '{a}', '{1}', 1) => INSERT 0 2";

async fn check_after_setup(script: &str) {
    check_on_new_cluster(&format!("{SETUP}\n{script}")).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: \"0A000")]
async fn known_bug_case_does_not_guard_an_unsupported_constant_call() {
    check_after_setup("0: SELECT coalesce(g, length(format('%' || w))) FROM (SELECT g, 'x'::text AS w FROM t GROUP BY g) q => [1]").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: \"22000")]
async fn known_bug_model_view_loses_its_homes_in_a_join_with_constants() {
    check_after_setup("0: CREATE OR REPLACE VIEW v AS SELECT factor_id AS factor_id, m.variables, m.states, m.weight FROM (VALUES (1)) a (factor_id) JOIN model m USING (factor_id); SELECT max(probability) FROM marginals('v', NULL) => [0.9]").await;
}
