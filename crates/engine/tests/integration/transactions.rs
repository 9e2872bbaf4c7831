use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::NodeId;

use crate::harness::{check_on_new_cluster, check_script};

#[tokio::test(start_paused = true)]
async fn writes_are_visible_to_their_transaction_until_commit_and_then_to_all() {
    check_on_new_cluster(
        "2: INSERT INTO counters VALUES (9, 90) => INSERT 0 1
         0: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
         0: BEGIN => BEGIN
         0: INSERT INTO counters VALUES (3, 30), (4, 40) => INSERT 0 2
         0: DELETE FROM counters WHERE id IN (1, 3) AND cutwise_node = current_node() => DELETE 2
         0: INSERT INTO counters (id, total, cutwise_node) VALUES (1, 11, 's000'), (4, 1, 's000') ON CONFLICT (id) DO UPDATE SET total = 41 => INSERT 0 2
         0: SELECT total FROM counters ORDER BY id => [11, 20, 41, 90]
         0b: SELECT total FROM counters ORDER BY id => [10, 20, 90]
         0: COMMIT => COMMIT
         1: SELECT total FROM counters ORDER BY id => [11, 20, 41, 90]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn joins_see_uncommitted_keys_and_forget_them_after_a_rollback() {
    check_on_new_cluster(
        "2: INSERT INTO counters SELECT id, 1 FROM generate_series(1, 3000) id => INSERT 0 3000
         0: INSERT INTO counters SELECT id, 1 FROM generate_series(3001, 6000) id => INSERT 0 3000
         0: SELECT count(*) FROM counters a JOIN counters b USING (id) => [6000]
         0: BEGIN; INSERT INTO counters VALUES (1, 1) => INSERT 0 1
         0: SELECT count(*) FROM counters a JOIN counters b USING (id) => [6003]
         0: ROLLBACK; INSERT INTO counters VALUES (2, 1), (3, 1) => INSERT 0 2
         0: SELECT count(*) FROM counters a JOIN counters b USING (id) => [6006]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn rollback_discards_rows_schema_changes_and_settings() {
    check_on_new_cluster(
        "0: BEGIN; SET statement_timeout = '9s'; INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: CREATE TABLE notes (id INTEGER); DROP TABLE regions => DROP TABLE
         0: ROLLBACK => ROLLBACK
         0: SHOW statement_timeout => [0]
         0: SELECT * FROM notes => 42P01
         0: SELECT (SELECT count(*) FROM counters), (SELECT count(*) FROM regions) => [0|0]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn failed_transaction_only_rolls_back() {
    check_on_new_cluster(
        "0: BEGIN; INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: INSERT INTO counters VALUES (1, 11) => 23505 (id)=(1)
         0: SELECT 1 => 25P02
         0: COMMIT => ROLLBACK
         0: SELECT count(*) FROM counters => [0]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn savepoint_recovers_from_an_error() {
    check_on_new_cluster(
        "0: SAVEPOINT first => 25P01
         0: BEGIN; INSERT INTO counters VALUES (1, 10); SAVEPOINT first => SAVEPOINT
         0: INSERT INTO counters VALUES (2, 20); INSERT INTO counters VALUES (1, 11) => 23505
         0: ROLLBACK TO second => 3B001
         0: ROLLBACK TO first; INSERT INTO counters VALUES (2, 21); RELEASE first; COMMIT => COMMIT
         1: SELECT total FROM counters ORDER BY id => [10, 21]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn new_table_is_usable_before_its_transaction_commits() {
    check_on_new_cluster(
        "2: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: BEGIN; CREATE TABLE notes (id INTEGER); INSERT INTO notes VALUES (1) => INSERT 0 1
         0: ALTER TABLE notes ADD COLUMN note TEXT; INSERT INTO notes VALUES (2, 'b') => INSERT 0 1
         0: SELECT * FROM notes LEFT JOIN counters USING (id) ORDER BY id => [1|NULL|10, 2|b|NULL]
         0: ALTER TABLE counters ADD COLUMN unit TEXT; SELECT * FROM counters => [1|10|NULL]
         1: SELECT * FROM notes => 42P01
         1: CREATE TABLE unrelated (id INTEGER) => CREATE TABLE
         0: COMMIT => COMMIT
         3: SELECT * FROM notes ORDER BY id => [1|NULL, 2|b]
         3: SELECT * FROM unrelated => []",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn second_of_two_conflicting_transactions_fails() {
    check_on_new_cluster(
        "0: INSERT INTO counters VALUES (1, 0) => INSERT 0 1
         0: BEGIN; UPDATE counters SET total = total + 1 WHERE cutwise_node = current_node() => UPDATE 1
         0b: UPDATE counters SET total = total + 10 WHERE cutwise_node = current_node() => UPDATE 1
         0: COMMIT => 40001
         0: SELECT total FROM counters => [10]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn distant_node_never_writes_to_a_table_that_was_just_replaced() {
    let pairs: Vec<_> = (1..30).map(|index| (index - 1, index)).collect();
    let cluster =
        TestCluster::start(Topology::from_pairs(30, &pairs).unwrap(), "", 1).await.unwrap();
    for index in 0..30 {
        let replace = "DROP TABLE IF EXISTS ids; CREATE TABLE ids (id INTEGER)";
        cluster.run_sql(NodeId(index), replace).await.unwrap();
        cluster.run_sql(NodeId(29), "INSERT INTO ids VALUES (1)").await.unwrap();
        check_script(&cluster, "0: SELECT count(*) FROM ids => [1]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn statements_follow_schema_changes_from_other_nodes() {
    check_on_new_cluster(
        "0: DROP TABLE counters; CREATE TABLE counters (id INTEGER, total BIGINT) => CREATE TABLE
         2: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         1: ALTER TABLE counters ADD COLUMN unit TEXT => ALTER TABLE
         3: SELECT * FROM counters => [1|10|NULL]
         1: ALTER TABLE counters ADD COLUMN note TEXT => ALTER TABLE
         3: INSERT INTO counters VALUES (2, 20, 'kWh', 'new') => INSERT 0 1
         0: DROP TABLE counters => DROP TABLE
         2: SELECT * FROM counters => 42P01",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn transaction_modes_are_honoured_or_refused() {
    check_on_new_cluster(
        "0: BEGIN ISOLATION LEVEL SERIALIZABLE => 0A000 SERIALIZABLE
         0: SET default_transaction_isolation = 'repeatable read' => 0A000
         0: BEGIN READ ONLY; INSERT INTO counters VALUES (1, 1) => 25006
         0: ROLLBACK; INSERT INTO counters VALUES (1, 1) => INSERT 0 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn read_only_transaction_stays_read_only_after_a_query() {
    let mut script = String::new();
    for statement in [
        "SET TRANSACTION READ WRITE",
        "SET transaction_read_only = off",
        "RESET transaction_read_only",
        "BEGIN READ WRITE",
    ] {
        script += &format!(
            "0: BEGIN READ ONLY; SELECT 1; {statement} => 25001 before any query
             0: ROLLBACK; BEGIN READ ONLY; SAVEPOINT first; {statement} => 25001 inside a read-only
             0: ROLLBACK; BEGIN READ ONLY; {statement}; INSERT INTO counters VALUES (1) => INSERT 0 1
             0: ROLLBACK => ROLLBACK\n"
        );
    }
    script += "0: BEGIN READ ONLY; RESET ALL; INSERT INTO counters VALUES (1) => 25006
        0: ROLLBACK; SET default_transaction_read_only = on => SET
        0: BEGIN; SET default_transaction_read_only = off; INSERT INTO counters VALUES (1) => 25006
        1: BEGIN; SAVEPOINT first; SET TRANSACTION READ ONLY; RELEASE first; SHOW transaction_read_only => [off]";
    check_on_new_cluster(&script).await;
}
