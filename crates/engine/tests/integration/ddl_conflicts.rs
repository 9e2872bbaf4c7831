//! DDL that must not fail, or leave anything behind, because of what happens beside it.

use std::time::Duration;

use cutwise_engine::{Outcome, TestCluster};
use cutwise_types::{Batch, NodeId, SqlState, Value};
use tokio::time::{sleep, timeout};

use crate::harness::{check_on_new_cluster, check_script, start_cluster};
use crate::stale_catalogs::{SECOND, format_change, partition_nodes, start_grid_with_leaf};

#[tokio::test(start_paused = true)]
async fn validation_of_a_key_does_not_count_as_a_copy() {
    for (id, expected) in [(2, "COMMIT"), (1, "23505")] {
        check_on_new_cluster(&format!(
            "1: CREATE TABLE meters AS SELECT 1 AS id, 1 AS kw => SELECT 1
             0: BEGIN; ALTER TABLE meters ADD PRIMARY KEY (id); ALTER TABLE meters RENAME kw TO w => ALTER TABLE
             1: INSERT INTO meters VALUES ({id}, 2) => INSERT 0 1
             0: COMMIT => {expected}
             2: SELECT count(*) FROM meters => [2]"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn grant_on_all_tables_commits_beside_other_ddl() {
    let begin = "0: CREATE ROLE analyst PASSWORD 'first' => CREATE ROLE
        0: BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO analyst; TABLE regions => []";
    for (change, expected) in [
        ("ALTER TABLE regions ADD COLUMN note TEXT => ALTER TABLE", "counters, regions"),
        ("DROP TABLE regions => DROP TABLE", "counters"),
        ("DROP TABLE regions; CREATE VIEW regions AS SELECT 1 => CREATE VIEW", "counters, regions"),
    ] {
        for end in ["COMMIT", "CREATE TABLE audit AS SELECT 1 AS id; COMMIT"] {
            check_on_new_cluster(&format!(
                "{begin}
                 1: {change}
                 0: {end} => COMMIT
                 2: SELECT table_name FROM cutwise.privileges ORDER BY 1 => [{expected}]"
            ))
            .await;
        }
    }
    for (own_change, change) in [
        ("SELECT 1 => [1]", "RENAME TO areas"),
        ("DROP TABLE regions => DROP TABLE", "ADD COLUMN note TEXT"),
        ("CREATE VIEW names AS TABLE regions => CREATE VIEW", "RENAME name TO title"),
    ] {
        check_on_new_cluster(&format!(
            "{begin}
             0: {own_change}
             1: ALTER TABLE regions {change} => ALTER TABLE
             0: COMMIT => 40001 regions"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn routed_copy_continues_only_beside_an_added_column() {
    for (change, expected) in [
        ("ALTER TABLE regions ADD COLUMN note TEXT", "[north|NULL, north|NULL]"),
        ("ALTER TABLE regions RENAME name TO title", "[]"),
        ("DROP TABLE regions; CREATE TABLE regions (name TEXT, note TEXT)", "[]"),
    ] {
        let cluster = start_cluster().await;
        let mut session = cluster.open_session(NodeId(0));
        let text = "COPY regions (name, cutwise_node) FROM STDIN";
        let commands = session.parse_commands(text.into()).await.unwrap();
        let outcome = session.execute_command(&commands[0], &[], true).await;
        let Ok(Outcome::CopyIn(copy)) = outcome else { panic!("the COPY did not begin") };
        let rows = Batch::from_rows(2, &[[Value::from("north"), Value::from("s001")]]);
        session.copy_rows(&copy, rows.clone()).await.unwrap();
        cluster.run_sql(NodeId(2), change).await.unwrap();
        let result = session.copy_rows(&copy, rows).await;
        let state = session.finish_copy(result, true).await.err().map(|error| error.state);
        assert_eq!(state, (expected == "[]").then_some(SqlState::SERIALIZATION_FAILURE));
        check_script(&cluster, &format!("3: TABLE regions => {expected}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn key_check_of_a_copy_conflicts_with_a_drop() {
    for (is_last, row_count) in [(false, 1), (true, 1), (true, 100_000)] {
        let cluster = start_cluster().await;
        let mut session = cluster.open_session(NodeId(0));
        session.run_sql("INSERT INTO counters VALUES (-1)").await.unwrap();
        let commands =
            session.parse_commands("COPY counters (id) FROM STDIN".into()).await.unwrap();
        let outcome = session.execute_command(&commands[0], &[], is_last).await;
        let Ok(Outcome::CopyIn(copy)) = outcome else { panic!("the COPY did not begin") };
        cluster.run_sql(NodeId(2), "DROP TABLE counters").await.unwrap();
        sleep(2 * SECOND).await;
        let rows = Vec::from_iter((0..row_count).map(|id| [Value::Integer(id)]));
        let result = session.copy_rows(&copy, Batch::from_rows(1, &rows)).await;
        let error = session.finish_copy(result, true).await.unwrap_err();
        assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_has_learned_of_a_drop_no_longer_reserves_the_name() {
    let cluster = start_cluster().await;
    sleep(3 * SECOND).await;
    cluster.crash_node(NodeId(3));
    let script = "0: DROP TABLE counters => DROP TABLE
        0: CREATE TABLE counters (id INTEGER) => 57P03 s003";
    sleep(7 * SECOND).await;
    check_script(&cluster, script).await;
    cluster.start_node(NodeId(3)).await.unwrap();
    sleep(15 * SECOND).await;
    cluster.crash_node(NodeId(3));
    sleep(7 * SECOND).await;
    check_script(&cluster, "0: CREATE TABLE counters (id INTEGER) => CREATE TABLE").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "LIKE '%dropped%' => []")]
async fn known_bug_interrupted_drop_leaves_a_table_behind() {
    for request in ["DROP TABLE regions", "DROP TABLE regions; INSERT INTO counters VALUES (1)"] {
        for delay_ms in (1..).step_by(9) {
            let cluster = start_cluster().await;
            check_script(&cluster, "1: INSERT INTO regions VALUES ('north') => INSERT 0 1").await;
            let delay = Duration::from_millis(delay_ms);
            if timeout(delay, cluster.run_sql(NodeId(0), request)).await.is_ok() {
                break;
            }
            sleep(3 * SECOND).await;
            let script = "2: SELECT 1 FROM cutwise.tables WHERE table_name LIKE '%dropped%' => []";
            check_script(&cluster, script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn drop_that_times_out_leaves_no_table_behind() {
    for request in ["DROP TABLE regions", "DROP TABLE regions; INSERT INTO counters VALUES (1)"] {
        for timeout_ms in (1..).step_by(9) {
            let cluster = start_cluster().await;
            check_script(&cluster, "1: INSERT INTO regions VALUES ('north') => INSERT 0 1").await;
            let request = format!("SET statement_timeout = {timeout_ms}; {request}");
            if cluster.run_sql(NodeId(0), &request).await.is_ok() {
                break;
            }
            sleep(3 * SECOND).await;
            let script = "2: SELECT 1 FROM cutwise.tables WHERE table_name LIKE '%dropped%' => []";
            check_script(&cluster, script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_key_does_not_outlive_the_table_that_it_references() {
    check_on_new_cluster(
        "0: CREATE TABLE uses (id INTEGER REFERENCES counters) => CREATE TABLE
         1: BEGIN; CREATE TABLE notes (id INTEGER REFERENCES counters) => CREATE TABLE
         2: BEGIN; INSERT INTO uses VALUES (1) => INSERT 0 1
         0: DROP TABLE counters CASCADE; CREATE TABLE counters (name TEXT PRIMARY KEY) => CREATE TABLE
         0: SELECT constraint_name FROM cutwise.constraints => [counters_pkey]
         1: COMMIT => 40001 counters
         2: COMMIT => COMMIT
         0: BEGIN; DROP TABLE counters => DROP TABLE
         1: ALTER TABLE regions ADD FOREIGN KEY (name) REFERENCES counters => ALTER TABLE
         0: COMMIT => 40001 regions
         0: DROP TABLE counters, regions; TABLE cutwise.constraints => []",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn forced_removal_ends_the_undecided_transaction_of_its_node() {
    for (lost_nodes, removed_nodes) in [("'s009'", &[9][..]), ("'s008,s009' FORCE", &[8, 9])] {
        let cluster = start_grid_with_leaf("CREATE TABLE events (id INTEGER)").await;
        sleep(3 * SECOND).await;
        let migration =
            "ALTER TABLE events ADD COLUMN note TEXT; INSERT INTO events VALUES (1, 'a')";
        crash_before_rows(&cluster, removed_nodes, migration).await;
        check_script(&cluster, "0: TABLE events => 57P03 is locked").await;
        cluster
            .run_sql(NodeId(0), &format!("ALTER CLUSTER DECLARE LOST {lost_nodes}"))
            .await
            .unwrap();
        cluster.run_sql(NodeId(0), &(format_change(&[], removed_nodes) + " FORCE")).await.unwrap();
        check_script(&cluster, "0: INSERT INTO events VALUES (2) RETURNING * => [2]").await;
    }
}

/// Runs `migration` on the last of `nodes`, and crashes them all before its rows reach a replica.
pub async fn crash_before_rows(cluster: &TestCluster, nodes: &[usize], migration: &str) {
    let node = NodeId(nodes[nodes.len() - 1] as u16);
    let process = cluster.get_node(node).unwrap();
    let mut snapshots = process.catalog.watch_snapshot();
    let mut commit = Box::pin(cluster.run_sql(node, migration));
    tokio::select! {
        _ = &mut commit => panic!("the transaction was not prepared"),
        _ = snapshots.wait_for(|catalog| !catalog.prepared_transactions.is_empty()) => {}
    }
    let guard = process.store.begin_write().await.unwrap();
    assert!(timeout(2 * SECOND, &mut commit).await.is_err());
    nodes.iter().for_each(|&index| cluster.crash_node(NodeId(index as u16)));
    drop((commit, guard));
    sleep(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn new_foreign_key_commits_beside_an_added_column() {
    check_on_new_cluster(
        "0: BEGIN; CREATE TABLE uses (id INTEGER REFERENCES counters) => CREATE TABLE
         1: ALTER TABLE counters ADD COLUMN note TEXT => ALTER TABLE
         0: COMMIT => COMMIT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn row_acknowledged_after_an_interrupted_drop_is_kept() {
    let cluster = start_grid_with_leaf("CREATE TABLE events (id INTEGER)").await;
    sleep(3 * SECOND).await;
    partition_nodes(&cluster, &[8, 9]);
    sleep(8 * SECOND).await;
    let script = "0: SET statement_timeout = '2s'; DROP TABLE events => 40003 committed, but
        9: INSERT INTO events VALUES (2) => INSERT 0 1";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    sleep(12 * SECOND).await;
    check_script(&cluster, "0: TABLE events_dropped_1 => [2]").await;
}

#[tokio::test(start_paused = true)]
async fn routed_block_is_bound_again_beside_an_added_column() {
    for (statement, expected) in [
        ("SELECT count(*) FROM counters, regions;", "[1|0]"),
        (
            "UPDATE counters SET total = total + 1 + (SELECT count(*) FROM regions) WHERE cutwise_node = 's001';",
            "[1|100]",
        ),
        (
            "SAVEPOINT s; UPDATE counters SET total = total + 1000 WHERE cutwise_node = 's001'; ROLLBACK TO s; RELEASE s;
             INSERT INTO counters (cutwise_node, id) SELECT 's001', max(id) + 1 FROM counters LEFT JOIN regions ON true;",
            "[101|0]",
        ),
    ] {
        for changing_node in 0..3 {
            let cluster = start_cluster().await;
            let insert = "BEGIN; INSERT INTO counters (cutwise_node, id) VALUES ('s001', 1);";
            let block = format!("{insert}{}COMMIT", statement.repeat(100));
            let add_columns = async {
                for index in 0..20 {
                    let change = format!("ALTER TABLE regions ADD COLUMN note_{index} TEXT");
                    cluster.run_sql(NodeId(changing_node), &change).await.unwrap();
                }
            };
            tokio::join!(cluster.run_sql(NodeId(0), &block), add_columns).0.unwrap();
            let script = format!("3: SELECT count(*), sum(total) FROM counters => {expected}");
            check_script(&cluster, &script).await;
        }
    }
}
