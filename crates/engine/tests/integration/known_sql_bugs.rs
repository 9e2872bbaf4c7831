//! Statements whose results are known to differ from PostgreSQL's or from the manual.

use crate::harness::check_on_new_cluster;

const SETUP: &str = "0: CREATE TABLE t AS SELECT 1 AS g, 0.1::real AS r => SELECT 1
    0: CREATE TABLE model (factor_id bigint, variables text[], states int[], weight float8) => CREATE TABLE
    0: INSERT INTO model VALUES (1, '{a}', '{0}', 3), (1, '{a}', '{1}', 1) => INSERT 0 2
    1: INSERT INTO model VALUES (1, '{a}', '{0}', 3), (1, '{a}', '{1}', 1) => INSERT 0 2";

async fn check_after_setup(script: &str) {
    check_on_new_cluster(&format!("{SETUP}\n{script}")).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: \"[2, 2]")]
async fn known_bug_constant_grouping_key_is_not_null_in_a_window_key() {
    check_after_setup("0: SELECT count(*) OVER (PARTITION BY 'a'::text) FROM t GROUP BY ROLLUP ('a'::text) => [1, 1]").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: \"[f]")]
async fn known_bug_in_list_with_a_window_call_compares_a_real_as_a_double() {
    check_after_setup("0: SELECT r IN (0.1, count(*) OVER () + 0.1) FROM t => [t]").await;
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
