//! What holds across the statements of one request, and across the executions of one statement.

use std::time::Duration;

use cutwise_engine::Outcome;
use cutwise_types::{NodeId, SqlState};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::sleep;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};
use crate::membership::start_ring;

#[tokio::test(start_paused = true)]
async fn request_does_not_commit_before_its_export_has_succeeded() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(1));
    let text =
        "INSERT INTO regions VALUES ('north'); COPY (SELECT name::int FROM regions) TO STDOUT";
    let commands = session.parse_commands(text.into()).await.unwrap();
    assert!(session.execute_command(&commands[0], &[], false).await.is_ok());
    let Ok(Outcome::CopyOut(mut copy)) = session.execute_command(&commands[1], &[], true).await
    else {
        panic!("the statement is not an export")
    };
    assert_eq!(copy.batches.try_next().await.unwrap_err().state.as_str(), "22P02");
    check_script(&cluster, "0: TABLE regions => []").await;
}

#[tokio::test(start_paused = true)]
async fn retry_keeps_the_time_and_the_cursors_of_its_request() {
    let cluster = &start_cluster().await;
    check_script(cluster, "0: INSERT INTO counters VALUES (1, 0) => INSERT 0 1").await;
    let text = "DECLARE start_time CURSOR WITH HOLD FOR SELECT now();
                UPDATE counters SET total = total + (SELECT count(*) FROM regions)
                WHERE cutwise_node = 's000' RETURNING now()";
    join_all((0..2).map(|_| async {
        let mut session = cluster.open_session(NodeId(0));
        let update_time = run_statement(&mut session, text).await;
        assert!(update_time.starts_with("[2025"), "{update_time}");
        assert_eq!(run_statement(&mut session, "FETCH start_time").await, update_time);
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn prepared_statement_fails_if_a_result_column_has_another_name_or_modifier() {
    check_on_new_cluster(
        "0: CREATE TABLE meters (id int, volts int, kwh numeric(5,2)) => CREATE TABLE
         0: PREPARE all_columns AS SELECT * FROM meters => PREPARE
         0: PREPARE mixed AS SELECT coalesce(kwh, $1), CASE WHEN id = 1 THEN kwh ELSE $2 END FROM meters => PREPARE
         0: EXECUTE mixed(1, 2) => []
         0: DROP TABLE meters; CREATE TABLE meters (volts int, id int, kwh numeric(5,2)) => CREATE TABLE
         0: EXECUTE all_columns => 0A000 cached plan
         0: DROP TABLE meters; CREATE TABLE meters (id int, volts int, kwh numeric(5,1)) => CREATE TABLE
         0: EXECUTE all_columns => 0A000 cached plan
         0: DROP TABLE meters; CREATE TABLE meters (id int, volts int, kwh numeric(5,2)) => CREATE TABLE
         0: EXECUTE all_columns => []",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn cancellation_between_two_statements_ends_their_request() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(1));
    let text = "INSERT INTO regions VALUES ('north'); INSERT INTO regions VALUES ('south')";
    let commands = session.parse_commands(text.into()).await.unwrap();
    assert!(session.execute_command(&commands[0], &[], false).await.is_ok());
    session.get_cancel_handle().cancel_statement();
    let error = session.execute_command(&commands[1], &[], true).await.err();
    assert_eq!(error.map(|error| error.state), Some(SqlState::CANCELLED));

    session.get_cancel_handle().cancel_statement();
    assert_eq!(run_statement(&mut session, "TABLE regions").await, "[]");
}

#[tokio::test(start_paused = true)]
async fn locked_out_session_binds_no_statement() {
    check_on_new_cluster(
        "0: CREATE ROLE analyst PASSWORD 'leaked'; CREATE VIEW tariffs AS SELECT 'secret' => CREATE VIEW
         0@analyst: SELECT 1 => [1]
         0: ALTER ROLE analyst PASSWORD 'reset' => ALTER ROLE
         0@analyst: SELECT pg_get_viewdef('tariffs')::int => 42501 has a new password",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn query_log_shows_a_role_only_the_plans_that_it_may_explain() {
    let cluster = start_cluster().await;
    check_script(
        &cluster,
        "0: CREATE ROLE analyst PASSWORD 'example'; CREATE VIEW small AS SELECT * FROM counters WHERE id < 5 => CREATE VIEW
         0: GRANT SELECT ON small, regions TO analyst => GRANT
         0@analyst: SELECT count(*) FROM regions => [0]
         0@analyst: SELECT count(*) FROM small WHERE total = 7 => [0]
         0: DROP TABLE counters CASCADE => DROP TABLE",
    )
    .await;
    let node = cluster.get_node(NodeId(0)).unwrap();
    for (role, expected) in [("analyst", [false, true]), ("operator", [true, true])] {
        let queries = node.list_visible_queries(role);
        assert_eq!(Vec::from_iter(queries.iter().map(|query| query.planned.is_some())), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn query_log_has_neither_quoted_passwords_nor_long_messages() {
    let cluster = start_cluster().await;
    for text in [
        "SELECT format('CREATE ROLE %I PASSWORD %L', 'analyst', 'secret')::int",
        "WITH input AS (SELECT 'secret' AS word) SELECT format('PASSWORD %L', word)::int FROM input",
        "SELECT $$ALTER ROLE analyst password 'secret'$$::int",
        "SELECT concat_ws(' ', 'ALTER ROLE analyst PASSWORD', 'secret')::int",
        "ALTER ROLE missing PASSWORD'secret password'",
        "SELECT repeat('x', 1000000)::int",
        "SELECT repeat('x', 1000000 + count(*)::int)::int FROM counters",
    ] {
        cluster.run_sql(NodeId(0), text).await.unwrap_err();
    }
    let queries = cluster.get_node(NodeId(0)).unwrap().list_visible_queries("operator");
    let texts =
        queries.into_iter().map(|query| format!("{} {:?}", query.origin.sql, query.outcome));
    let defects = Vec::from_iter(texts.map(|text| (text.contains("secret"), text.len() > 100_000)));
    assert_eq!(defects, [(false, false); 7]);
}

#[tokio::test(start_paused = true)]
async fn password_that_clients_normalize_differently_is_refused() {
    check_on_new_cluster(
        "0: ALTER ROLE operator PASSWORD 'example\u{1f21a}' => 22023 normalize
         0: ALTER ROLE operator PASSWORD 'example\u{2135}' => 22023 normalize
         0: ALTER ROLE operator PASSWORD 'example\u{1f600}' => ALTER ROLE
         0: ALTER ROLE operator PASSWORD 'bl\u{e5}b\u{e6}r\u{a0}\u{fb01}' => ALTER ROLE",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn transaction_commands_have_the_results_of_postgresql() {
    check_on_new_cluster(
        "0: ROLLBACK TO missing => 25P01
         0: RELEASE missing => 25P01
         0: DECLARE numbers CURSOR FOR SELECT 1 => 25P01
         0: DECLARE numbers CURSOR FOR SELECT 1; FETCH numbers => [1]
         0: FETCH numbers => 34000
         0: CREATE TEMP TABLE notes (id int) => CREATE TABLE
         0: BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SHOW transaction_isolation => [repeatable read]
         0: INSERT INTO notes VALUES (1); UPDATE notes SET id = 2; COMMIT; TABLE notes => [2]
         0: SHOW transaction_isolation => [read committed]
         0: BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION ISOLATION LEVEL READ COMMITTED => SET
         0: TABLE regions; TABLE regions; SHOW transaction_isolation => [read committed]
         0: COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE regions => []
         0: SET TRANSACTION ISOLATION LEVEL READ COMMITTED => 25001
         0: ROLLBACK; BEGIN; SAVEPOINT first => SAVEPOINT
         0: SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY => 0A000",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn cluster_change_that_is_cancelled_after_its_commit_has_an_unknown_outcome() {
    for is_declaration in [false, true] {
        let cluster = start_ring().await;
        let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.clone();
        let text = if is_declaration {
            cluster.crash_node(NodeId(3));
            "ALTER CLUSTER DECLARE LOST 's003'".into()
        } else {
            let mut file = catalog.get_snapshot().topology.to_file();
            file.links[0].bandwidth_bps = 1_000_000.into();
            format!("ALTER CLUSTER SET TOPOLOGY '{}'", file.to_json())
        };
        sleep(Duration::from_secs(10)).await;
        let (mut session, previous) = (cluster.open_session(NodeId(0)), catalog.get_snapshot());
        let cancel_handle = session.get_cancel_handle();
        let mut snapshots = catalog.watch_snapshot();
        let cancel = async {
            let commit = snapshots.wait_for(|next| {
                next.topology_version > previous.topology_version
                    || !next.recovery.lost_nodes.is_empty()
            });
            drop(commit.await);
            cancel_handle.cancel_statement();
        };
        let (result, ()) = tokio::join!(run_statement(&mut session, &text), cancel);
        assert!(result.starts_with("40003") && result.contains("user request"), "{result}");
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_escapes_and_zones_have_accurate_errors() {
    check_on_new_cluster(
        r"0: SELECT U&'\0000' => 42601 invalid Unicode escape
          0: SELECT E'\303' => 22021 not UTF-8
          0: SELECT E'\000' => 22021 NUL
          0: SELECT E'\ud83d' => 42601
          0: SELECT E'\303\251', E'\303\251 => 42601 Column: 21
          0: SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE => 0A000 number of hours",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn savepoints_count_against_the_memory_limit() {
    let cluster = start_cluster().await;
    let memory = cluster.get_node(NodeId(1)).unwrap().resources.memory.clone();
    let mut session = cluster.open_session(NodeId(1));
    let insert = "INSERT INTO regions VALUES ('north');";
    session.run_sql(&format!("BEGIN; {}", insert.repeat(100))).await.unwrap();
    let initial_bytes = memory.get_used_bytes();
    session.run_sql(&"SAVEPOINT step;".repeat(100)).await.unwrap();
    assert!(memory.get_used_bytes() > initial_bytes + 100 * 100 * size_of::<usize>());
    session.run_sql("ROLLBACK").await.unwrap();
    assert!(memory.get_used_bytes() < initial_bytes);
}

#[tokio::test(start_paused = true)]
async fn temporary_rows_in_a_plan_count_against_the_memory_limit() {
    let cluster = start_cluster().await;
    let memory = cluster.get_node(NodeId(1)).unwrap().resources.memory.clone();
    let mut session = cluster.open_session(NodeId(1));
    let creation = "CREATE TEMPORARY TABLE ids AS SELECT generate_series(1, 100000) AS id";
    session.run_sql(creation).await.unwrap();
    let _other_use =
        memory.reserve(memory.get_limit_bytes() - memory.get_used_bytes() - (24 << 20)).unwrap();
    let error =
        session.run_sql("SELECT count(*) FROM counters JOIN ids USING (id)").await.unwrap_err();
    assert!(error.state.as_str() == "53200" && error.message.contains("temporary"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn array_with_an_unknown_lower_bound_is_not_subscripted_or_stored() {
    check_on_new_cluster(
        "0: SELECT (coalesce(conkey, indkey::int2[]))[1] FROM pg_index JOIN pg_constraint ON conindid = indexrelid => 0A000 pg_index
         0: SELECT (CASE WHEN indisprimary THEN '{7}' ELSE indkey::int2[] END)[1] FROM pg_index => 0A000 pg_index
         0: SELECT array_lower(k, 1) FROM (SELECT indkey::int2[] AS k FROM pg_index UNION ALL SELECT '{7}') q => 0A000 pg_index
         0: SELECT (lag(indkey::int2[], 1, '{7}') OVER ())[1] FROM pg_index => 0A000 pg_index
         0: WITH RECURSIVE r (k) AS (SELECT indkey::int2[] FROM pg_index UNION SELECT k[0:0] FROM r) TABLE r => 0A000 pg_index
         0: CREATE TABLE keys AS SELECT indkey FROM pg_index => 0A000 slice
         0: CREATE TABLE keys AS SELECT DISTINCT indkey[:] AS k FROM pg_index => SELECT 1
         0: INSERT INTO keys SELECT indkey FROM pg_index => 0A000 slice
         0: UPDATE keys SET k = (SELECT min(indkey) FROM pg_index) WHERE cutwise_node = 's000' => 0A000 slice
         0: SELECT k[1] FROM keys => [1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn exists_is_matched_with_its_grouping_key() {
    check_on_new_cluster(
        "0: CREATE TABLE g AS SELECT 1 AS a, 'x'::text AS t => SELECT 1
         0: SELECT EXISTS (SELECT WHERE a = 1) FROM g GROUP BY GROUPING SETS (((EXISTS (SELECT WHERE a = 1))), (a, t)) ORDER BY 1 => [t, NULL]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn signs_and_rollup_keys_are_parsed_as_in_postgresql() {
    check_on_new_cluster(
        "0: SELECT - -2 ^ 2 => [4]
         0: SELECT (g + 1) * 2 FROM generate_series(1, 1) g GROUP BY ROLLUP ((g + 1) * 2) ORDER BY 1 => [4, NULL]",
    )
    .await;
}
