//! Inference over views, with arguments from subqueries.

use cutwise_engine::TestCluster;

use crate::harness::{check_script, start_cluster};

/// Two nodes each have a factor with `factor_id` 1.
async fn start_with_model() -> TestCluster {
    let cluster = start_cluster().await;
    let script = "0: CREATE TABLE model (note TEXT, factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8) => CREATE TABLE
        0: CREATE TABLE status (variable TEXT, state INTEGER) => CREATE TABLE
        1: INSERT INTO model VALUES ('prior', 1, '{storm}', '{0}', 0.75), ('prior', 1, '{storm}', '{1}', 0.25) => INSERT 0 2
        2: INSERT INTO model SELECT NULL, 1, '{storm,feeder}', ARRAY[id / 2, id % 2], (ARRAY[0.875, 0.125, 0.25, 0.75])[id + 1] FROM generate_series(0, 3) AS id => INSERT 0 4";
    check_script(&cluster, script).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn arguments_come_from_subqueries_of_the_same_snapshot() {
    let script = r#"0: CREATE VIEW risk AS SELECT probability FROM marginals('model', (SELECT array_agg(DISTINCT variables[1]) FROM model), (SELECT json_object_agg(variable, state) FROM status)) WHERE state = 1 => CREATE VIEW
        0: SELECT * FROM risk => [0.25]
        0: SELECT * FROM most_probable_states('model', NULL) ORDER BY 1 => [feeder|0, storm|0]
        3: INSERT INTO status VALUES ('feeder', 1) => INSERT 0 1
        0: SELECT * FROM risk => [0.6666666666666666]
        1: SET cutwise.force_streaming = on; SELECT * FROM risk => [0.6666666666666666]
        0: WITH observed AS (SELECT json_object_agg(variable, state) AS evidence FROM status) SELECT * FROM most_probable_states('model', ARRAY['storm'], (SELECT evidence FROM observed)), observed => [storm|1|{ "feeder" : 1 }]
        2: BEGIN; INSERT INTO status VALUES ('feeder', 0); SELECT * FROM risk => 22000 probability zero
        0: INSERT INTO status VALUES (NULL, 0); SELECT * FROM risk => 22023 field name must not be null
        0: INSERT INTO status VALUES ('storm', NULL); SELECT * FROM risk => 22023 integer states
        0: SELECT * FROM status, marginals('model', ARRAY[status.variable]) => 0A000 column reference"#;
    check_script(&start_with_model().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn view_is_a_model_whose_factors_keep_their_homes() {
    let cluster = start_with_model().await;
    let script = "0: CREATE TABLE active WITH (distribution = 'replicated') AS SELECT 1::bigint AS factor_id => SELECT 1
        0: CREATE TABLE weights AS SELECT 1 AS factor_id, 0 AS state, 3::float8 AS weight => SELECT 1
        1: INSERT INTO weights VALUES (1, 1, 1) => INSERT 0 1";
    check_script(&cluster, script).await;
    for (definition, expected) in [
        (
            "SELECT factor_id, variables, states, CASE note WHEN 'prior' THEN 1 ELSE weight END AS weight FROM model",
            "0.4375",
        ),
        ("SELECT * FROM model WHERE note IS NULL OR states[1] = 1", "0.75"),
        (
            "SELECT * FROM model UNION ALL VALUES ('', 1, '{storm}'::text[], '{0}'::integer[], 1)",
            "0.125",
        ),
        (
            "SELECT factor_id, variables, states, coalesce(prior, weight) AS weight FROM model LEFT JOIN (VALUES ('prior', 1::float8)) AS priors (note, prior) USING (note)",
            "0.4375",
        ),
        ("SELECT DISTINCT cutwise_node, * FROM model", "0.28125"),
        ("SELECT * FROM (VALUES (1)) AS ids (factor_id) JOIN model USING (factor_id)", "0.28125"),
        ("SELECT * FROM active LEFT JOIN model USING (factor_id)", "0.28125"),
        (
            "WITH ids AS MATERIALIZED (SELECT 1 AS id UNION ALL SELECT 2) SELECT id AS factor_id, variables, states, weight FROM ids, model WHERE id = factor_id",
            "0.28125",
        ),
        (
            "SELECT * FROM model WHERE states[1] = 0 UNION ALL SELECT note, m.factor_id * a.factor_id, variables, states, weight FROM model m, active a WHERE states[1] = 1",
            "0.28125",
        ),
        (
            "SELECT * FROM model WHERE states[1] = 0 UNION ALL SELECT m.note, greatest(m.factor_id, o.factor_id), m.variables, states, m.weight FROM model m JOIN model o USING (states) WHERE states[1] = 1",
            "0.28125",
        ),
        // The rows of `weights` are on two homes, but supply no entry.
        (
            "SELECT factor_id, '{feeder}'::text[] AS variables, ARRAY[entries.state] AS states, weight FROM (VALUES (1, 0), (1, 1)) AS entries (factor_id, state) JOIN weights USING (factor_id, state)",
            "0.25",
        ),
    ] {
        let script = format!(
            "0: DROP VIEW IF EXISTS scenario; CREATE VIEW scenario AS {definition} => CREATE VIEW
             3: SELECT probability FROM marginals('scenario', ARRAY['feeder']) WHERE state = 1 => [{expected}]
             3: SELECT probability FROM marginals('model', ARRAY['feeder']) WHERE state = 1 => [0.28125]"
        );
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn factor_of_a_replicated_table_does_not_belong_to_the_connected_node() {
    let script = "0: CREATE TABLE priors WITH (distribution = 'replicated') AS SELECT * FROM model WHERE note = 'prior' => SELECT 2
        0: CREATE VIEW scenario AS SELECT * FROM model UNION ALL SELECT * FROM priors => CREATE VIEW
        0: SELECT probability FROM marginals('priors', ARRAY['storm']) WHERE state = 1 => [0.25]
        0: SELECT probability FROM marginals('scenario', ARRAY['storm']) WHERE state = 1 => [0.1]
        1: SELECT probability FROM marginals('scenario', ARRAY['storm']) WHERE state = 1 => [0.1]
        2: SELECT probability FROM marginals('scenario', ARRAY['storm']) WHERE state = 1 => [0.1]";
    check_script(&start_with_model().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn view_changes_rows_of_a_fragment_that_has_sections() {
    let script = "2: INSERT INTO model SELECT NULL, 2 + id / 2, ARRAY['v' || id / 2], ARRAY[id % 2], 1 FROM generate_series(0, 19999) AS id => INSERT 0 20000
        0: CREATE VIEW scenario AS SELECT factor_id, variables, states, CASE WHEN variables = '{v7}' THEN weight + 2 * states[1] ELSE weight END AS weight FROM model => CREATE VIEW
        0: SELECT probability FROM marginals('model', ARRAY['v7']) => [0.5, 0.5]
        0: SELECT probability FROM marginals('scenario', ARRAY['v7']) ORDER BY state => [0.25, 0.75]
        0: SELECT * FROM most_probable_states('scenario', NULL) WHERE state <> 0 => [v7|1]
        0: SELECT count(*), max(state) FROM most_probable_states('model', NULL) => [10002|0]
        1: INSERT INTO model SELECT 'hidden', 2, '{secret,secret}', ARRAY[id, id], 1 FROM generate_series(0, 19999) AS id => INSERT 0 20000
        1: INSERT INTO model SELECT NULL, 3, '{wide}', ARRAY[id], 1 FROM generate_series(0, 19999) AS id => INSERT 0 20000
        0: CREATE VIEW visible AS SELECT * FROM model WHERE note IS DISTINCT FROM 'hidden'; CREATE ROLE viewer NOACCESS PASSWORD 'example'; GRANT SELECT ON visible TO viewer => GRANT
        0@viewer: SELECT probability FROM marginals('visible', ARRAY['storm']) ORDER BY state => [0.75, 0.25]";
    check_script(&start_with_model().await, script).await;
}

/// Each view is compared with a form of it whose changed rows only a scan finds.
#[tokio::test(start_paused = true)]
async fn view_finds_its_changed_factors_in_the_sections() {
    let cluster = start_with_model().await;
    let script = "2: INSERT INTO model SELECT NULL, 2 + id / 4, ARRAY['v' || id / 8, 'v' || id / 4 + 1], ARRAY[id / 2 % 2, id % 2], 1 + id % 7 FROM generate_series(0, 17999) AS id => INSERT 0 18000
        0: SELECT count(*) FROM marginals('model', ARRAY['v0']) => [2]
        2: INSERT INTO model VALUES (NULL, -1, '{v3}', '{0}', 1), (NULL, -1, '{v3}', '{1}', 2) => INSERT 0 2";
    check_script(&cluster, script).await;
    for condition in [
        "variables = '{v1,v3}'",
        "variables <> '{v1,v3}'",
        "'v3' = ANY (variables) AND states[1] = 0",
        "variables @> '{v0}' OR factor_id IN (7, -1)",
        "variables && '{v2,v4000,unknown}' AND NOT factor_id = 3",
        "variables[2] = 'v3'",
        "factor_id = 4 OR states[2] = NULL",
    ] {
        let format_view = |name: &str, condition: &str| {
            format!(
                "CREATE VIEW weighted{name} AS SELECT factor_id, variables, states, CASE WHEN {condition} THEN weight + states[1] + 1 ELSE weight END AS weight FROM model; \
                CREATE VIEW filtered{name} AS SELECT * FROM model WHERE NOT ({condition}) OR states[1] + states[2] <> 1 OR weight > 6;"
            )
        };
        let views = format_view("", condition)
            + &format_view("_scan", &format!("({condition})::integer > 0"));
        let mut script = format!(
            "0: DROP VIEW IF EXISTS weighted, filtered, weighted_scan, filtered_scan; {views} SELECT 1 => [1]"
        );
        for (name, other, count) in [
            ("weighted", "weighted_scan", 0),
            ("filtered", "filtered_scan", 0),
            ("weighted", "model", 2),
        ] {
            script += &format!(
                "\n0: SELECT least(count(*), 2) FROM (SELECT * FROM marginals('{name}', '{{v1,v3}}') EXCEPT SELECT * FROM marginals('{other}', '{{v1,v3}}')) AS differences => [{count}]"
            );
        }
        check_script(&cluster, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn view_changes_the_right_rows_after_compaction_has_removed_others() {
    // The larger model has sections.
    for variable_count in [3000, 12_000] {
        let cluster = start_with_model().await;
        let row_count = 3 * variable_count;
        let script = format!(
            "3: INSERT INTO model SELECT NULL, id / 3, ARRAY['v' || id / 3], ARRAY[id % 3], 1 + id % 3 FROM generate_series(0, {row_count} - 1) AS id => INSERT 0 {row_count}
            3: DELETE FROM model WHERE states[1] = 1 AND cutwise_node = current_node() => DELETE {variable_count}
            0: CREATE VIEW filtered AS SELECT * FROM model WHERE factor_id <> 7 OR states[1] = 0 => CREATE VIEW
            0: CREATE VIEW weighted AS SELECT factor_id, variables, states, CASE factor_id WHEN 7 THEN 1 ELSE weight END AS weight FROM model => CREATE VIEW"
        );
        check_script(&cluster, &script).await;
        tokio::time::sleep(std::time::Duration::from_secs(40)).await;
        let script = "0: SELECT variable, probability FROM marginals('model', NULL) WHERE state = 0 AND probability <> 0.25 AND variable LIKE 'v%' => []
            0: SELECT variable, probability FROM marginals('filtered', NULL) WHERE state = 0 AND probability <> 0.25 AND variable LIKE 'v%' => [v7|1]
            0: SELECT variable FROM most_probable_states('filtered', NULL) WHERE state = 0 AND variable LIKE 'v%' => [v7]
            0: SELECT variable, probability FROM marginals('weighted', NULL) WHERE state = 0 AND probability <> 0.25 AND variable LIKE 'v%' => [v7|0.5]";
        check_script(&cluster, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn marginals_read_the_writes_of_their_transaction_on_another_home() {
    let query = "SELECT probability FROM marginals('model', ARRAY['storm']) WHERE state = 1";
    let script = format!(
        "0: BEGIN; UPDATE model SET weight = 1 WHERE cutwise_node = 's001' => UPDATE 2
         0: {query} => [0.5]
         0: ROLLBACK; {query} => [0.25]"
    );
    check_script(&start_with_model().await, &script).await;
}

#[tokio::test(start_paused = true)]
async fn rolled_back_factors_affect_no_later_query() {
    let query = "SELECT probability FROM marginals('model', ARRAY['storm']) WHERE state = 1";
    // Every transaction gives these rows the same provisional row ids.
    let format_insert = |weight: u32| {
        format!(
            "INSERT INTO model VALUES (NULL, -1, '{{storm}}', '{{0}}', 1), (NULL, -1, '{{storm}}', '{{1}}', {weight})"
        )
    };
    let [to_half, to_three_quarters, to_seven_eighths] = [3, 9, 21].map(format_insert);
    // The larger fragment has sections.
    for row_count in [0, 20_000] {
        let script = format!(
            "1: INSERT INTO model SELECT NULL, 2 + id / 2, ARRAY['v' || id / 2], ARRAY[id % 2], 1 FROM generate_series(0, {row_count} - 1) AS id => INSERT 0 {row_count}
            1: {query} => [0.25]
            1: BEGIN; {to_half}; {query} => [0.5]
            1b: {query} => [0.25]
            1: ROLLBACK; BEGIN; {to_three_quarters}; {query} => [0.75]
            1: ROLLBACK; BEGIN; SAVEPOINT start; {to_half}; {query} => [0.5]
            1: ROLLBACK TO start; {to_seven_eighths}; {query} => [0.875]
            1: ROLLBACK TO start; {query} => [0.25]
            1: DELETE FROM model WHERE note = 'prior' AND cutwise_node = current_node(); {query} => [0.5]
            1: ROLLBACK; {query} => [0.25]
            3: {query} => [0.25]
            1: {to_three_quarters} => INSERT 0 2
            1: {query} => [0.75]
            3: {query} => [0.75]"
        );
        check_script(&start_with_model().await, &script).await;
    }
}
