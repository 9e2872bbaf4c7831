//! Each statement checks its primary keys, and reports a concurrent change as a conflict.

use std::time::Duration;

use cutwise_types::NodeId;
use futures::future::join_all;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};

#[tokio::test(start_paused = true)]
async fn upsert_checks_the_keys_that_it_assigns() {
    let upsert = "ON CONFLICT (id) DO UPDATE SET id";
    for kind in ["TEMP", ""] {
        check_on_new_cluster(&format!(
            "0: SET cutwise.scope = 'local'; CREATE {kind} TABLE meters (id int PRIMARY KEY) => CREATE TABLE
             0: INSERT INTO meters VALUES (1), (2) => INSERT 0 2
             0: INSERT INTO meters VALUES (1) {upsert} = 2 => 23505 (id)=(2)
             0: INSERT INTO meters VALUES (1), (2) {upsert} = 3 => 23505 (id)=(3)
             0: INSERT INTO meters VALUES (3), (1) {upsert} = 3 => 23505 (id)=(3)
             0: INSERT INTO meters VALUES (1), (3) {upsert} = 3 => 21000
             0: BEGIN; INSERT INTO meters VALUES (4); INSERT INTO meters VALUES (1) {upsert} = 4 => 23505
             0: ROLLBACK => ROLLBACK
             0: INSERT INTO meters VALUES (2), (1), (1) {upsert} = meters.id + 1 RETURNING id => [3, 2, 1]
             0: INSERT INTO meters VALUES (1), (1) {upsert} = 9 WHERE false => INSERT 0 0
             0: SELECT id FROM meters ORDER BY id => [1, 2, 3]"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn duplicate_key_fails_its_statement_in_a_request_of_several() {
    let delete = "DELETE FROM counters WHERE cutwise_node = 's000'";
    check_on_new_cluster(&format!(
        "0: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: INSERT INTO counters VALUES (1, 20); {delete} => 23505
         0: INSERT INTO counters VALUES (1, 20); BEGIN => 23505
         0: INSERT INTO counters VALUES (2, 20), (2, 30); {delete} => 23505
         2: INSERT INTO counters (id, cutwise_node) VALUES (1, 's000'); {delete} => 23505
         2: INSERT INTO counters (id, cutwise_node) SELECT generate_series(1, 5000), 's000'; {delete} => 23505
         1: TABLE counters => [1|10]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn transaction_never_sees_its_key_in_another_session_s_row() {
    let cluster = start_cluster().await;
    for statement in [
        "TABLE counters",
        "DELETE FROM counters WHERE id = 5",
        "INSERT INTO counters VALUES (5) ON CONFLICT (id) DO UPDATE SET id = 9",
    ] {
        // Either transaction may have more rows than the other.
        for (own_keys, other_keys) in [("(5), (6)", "(5)"), ("(5)", "(5), (7)")] {
            check_script(
                &cluster,
                &format!(
                    "0a: SET cutwise.scope = 'local'; TRUNCATE counters => TRUNCATE TABLE
                     0a: BEGIN; INSERT INTO counters VALUES {own_keys}; SELECT 1 => [1]
                     0b: INSERT INTO counters VALUES {other_keys}; SELECT 1 => [1]
                     0a: {statement} => 40001"
                ),
            )
            .await;
        }
    }
    check_script(
        &cluster,
        "0a: BEGIN; INSERT INTO counters VALUES (1), (2) => INSERT 0 2
         0a: DELETE FROM counters WHERE id = 2 AND cutwise_node = 's000' => DELETE 1
         0b: INSERT INTO counters VALUES (2), (3) => INSERT 0 2
         0a: UPDATE counters SET total = 1 WHERE id = 3 AND cutwise_node = 's000' => UPDATE 1
         0a: SELECT count(*), sum(total) FROM counters WHERE id < 5 => [3|1]
         0a: COMMIT => COMMIT",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn new_version_of_a_deleted_row_is_a_conflict_and_not_a_duplicate() {
    check_on_new_cluster(
        "0a: INSERT INTO counters VALUES (1, 0) => INSERT 0 1
         0a: BEGIN; DELETE FROM counters WHERE id = 1 AND cutwise_node = 's000' => DELETE 1
         0b: UPDATE counters SET total = 1 WHERE cutwise_node = 's000' => UPDATE 1
         0a: INSERT INTO counters VALUES (1, 2) => 40001",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn replacements_of_an_empty_fragment_do_not_add_up() {
    let replace = "BEGIN; DELETE FROM regions WHERE cutwise_node = current_node(); INSERT INTO regions VALUES ('north')";
    let cluster = start_cluster().await;
    check_script(
        &cluster,
        &format!(
            "1a: {replace} => INSERT 0 1
             1b: BEGIN; TRUNCATE regions => TRUNCATE TABLE
             1c: TRUNCATE regions; INSERT INTO regions VALUES ('south') => INSERT 0 1
             1a: COMMIT => 40001
             1b: COMMIT => COMMIT
             1a: {replace} => INSERT 0 1
             1c: INSERT INTO regions VALUES ('east') => INSERT 0 1
             1a: COMMIT => COMMIT
             1a: DELETE FROM regions RETURNING name => [east, north]"
        ),
    )
    .await;

    cluster.network.isolate_node(NodeId(1));
    check_script(&cluster, &format!("1: SET statement_timeout = 200; {replace}; COMMIT => 40003"))
        .await;
    let script = format!("1: {replace}; COMMIT => COMMIT\n1: TABLE regions => [north]");
    tokio::join!(check_script(&cluster, &script), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.network.heal_all();
    });
}

#[tokio::test(start_paused = true)]
async fn single_statement_that_reads_another_node_is_retried_until_it_succeeds() {
    let cluster = &start_cluster().await;
    check_script(
        cluster,
        "0: INSERT INTO counters VALUES (5, 0) => INSERT 0 1
         1: INSERT INTO regions VALUES ('north') => INSERT 0 1",
    )
    .await;
    for (text, expected) in [
        (
            "UPDATE counters SET total = total + 1
             WHERE cutwise_node = 's000' AND id IN (SELECT length(name) FROM regions)",
            "UPDATE 1",
        ),
        (
            "INSERT INTO counters (id, cutwise_node) SELECT length(name), 's000' FROM regions
             ON CONFLICT (id) DO UPDATE SET total = counters.total + 1",
            "INSERT 0 1",
        ),
    ] {
        join_all((0..8).map(|_| async {
            let mut session = cluster.open_session(NodeId(0));
            for _ in 0..5 {
                assert_eq!(run_statement(&mut session, text).await, expected);
            }
        }))
        .await;
    }
    check_script(cluster, "2: SELECT total FROM counters => [80]").await;
}

#[tokio::test(start_paused = true)]
async fn retried_statement_reports_no_error_from_an_unconfirmed_row() {
    let cluster = start_cluster().await;
    check_script(&cluster, "0: INSERT INTO counters VALUES (1, 1) => INSERT 0 1").await;
    cluster.network.isolate_node(NodeId(0));
    check_script(
        &cluster,
        "0a: SET statement_timeout = 100; UPDATE counters SET total = 0 WHERE cutwise_node = 's000' => 40003
         0b: UPDATE counters SET total = 1 / total WHERE cutwise_node = 's000' => 57P03",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn replacement_that_fails_at_its_commit_does_not_abort_another() {
    let replace = "BEGIN; DELETE FROM counters WHERE cutwise_node = current_node(); INSERT INTO counters VALUES";
    check_on_new_cluster(&format!(
        "1a: {replace} (1) => INSERT 0 1
         1b: {replace} (2) => INSERT 0 1
         1c: INSERT INTO counters VALUES (1) => INSERT 0 1
         1a: COMMIT => 23505
         1b: COMMIT => COMMIT
         1a: SELECT id FROM counters ORDER BY id => [1, 2]"
    ))
    .await;
}
