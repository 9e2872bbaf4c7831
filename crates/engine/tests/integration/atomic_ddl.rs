//! The commit of a transaction with DDL: it is atomic, and excludes the statements that it affects.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_types::{NodeId, SqlState};
use tokio::time::{sleep, timeout};

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};
use crate::stale_catalogs::{SECOND, partition_nodes, start_grid_with_leaf};

const MOVE_SETUP: &str = "CREATE TABLE staging AS SELECT generate_series(1, 3) AS id";
const MOVES: [(&str, &str); 2] = [
    ("counters", "INSERT INTO counters SELECT id FROM staging; DROP TABLE staging"),
    ("archive", "CREATE TABLE archive AS TABLE staging; DROP TABLE staging"),
];

/// Returns whether the rows are in `target`. Otherwise, they must be in `staging`.
async fn check_move_is_atomic(cluster: &TestCluster, target: &str) -> bool {
    let mut session = cluster.open_session(NodeId(2));
    let source = run_statement(&mut session, "SELECT count(*) FROM staging").await;
    let target = run_statement(&mut session, &format!("SELECT count(*) FROM {target}")).await;
    let is_committed = source.starts_with("42P01") && target == "[3]";
    let is_aborted = source == "[3]" && (target == "[0]" || target.starts_with("42P01"));
    assert!(is_committed || is_aborted, "source: {source}, target: {target}");
    is_committed
}

#[tokio::test(start_paused = true)]
async fn ddl_is_not_committed_if_the_rows_conflict() {
    check_on_new_cluster(
        "0: CREATE TABLE staging AS SELECT generate_series(1, 3) AS id => SELECT 3
         0: BEGIN; INSERT INTO counters SELECT id FROM staging ON CONFLICT DO NOTHING => INSERT 0 3
         0other: INSERT INTO counters VALUES (3) => INSERT 0 1
         0: DROP TABLE staging; CREATE TABLE audit AS SELECT 1 AS id; COMMIT => 40001
         1: SELECT count(*) FROM staging => [3]
         1: SELECT table_name FROM cutwise.tables ORDER BY 1 => [counters, regions, staging]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn ddl_and_rows_commit_together_if_their_node_crashes() {
    for (target, request) in MOVES {
        let mut outcomes = BTreeSet::new();
        for delay_ms in (0..).step_by(7) {
            let cluster = start_cluster().await;
            cluster.run_sql(NodeId(0), MOVE_SETUP).await.unwrap();
            let delay = Duration::from_millis(delay_ms);
            if let Ok(result) = timeout(delay, cluster.run_sql(NodeId(0), request)).await {
                result.unwrap();
                break;
            }
            cluster.crash_node(NodeId(0));
            sleep(SECOND * (delay_ms % 2) as u32 * 8).await;
            cluster.start_node(NodeId(0)).await.unwrap();
            sleep(8 * SECOND).await;
            outcomes.insert(check_move_is_atomic(&cluster, target).await);
        }
        assert_eq!(outcomes.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_of_a_lost_node_ends_without_it() {
    for (target, request) in MOVES {
        for delay_ms in (0..).step_by(11) {
            let cluster = start_cluster().await;
            cluster.run_sql(NodeId(0), MOVE_SETUP).await.unwrap();
            let delay = Duration::from_millis(delay_ms);
            if timeout(delay, cluster.run_sql(NodeId(0), request)).await.is_ok() {
                break;
            }
            cluster.crash_node(NodeId(0));
            sleep(10 * SECOND).await;
            if target == "counters" {
                cluster.run_sql(NodeId(2), "ALTER CLUSTER DECLARE LOST 's000'").await.unwrap();
            }
            check_move_is_atomic(&cluster, target).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn error_of_an_interrupted_commit_agrees_with_its_outcome() {
    for (target, request) in MOVES {
        for timeout_ms in (1..).step_by(7) {
            let cluster = start_cluster().await;
            let mut session = cluster.open_session(NodeId(0));
            session.run_sql(MOVE_SETUP).await.unwrap();
            session.run_sql(&format!("SET statement_timeout = {timeout_ms}")).await.unwrap();
            let request = format!("SET application_name = 'moved'; {request}");
            let Err(error) = session.run_sql(&request).await else { break };
            sleep(2 * SECOND).await;
            let is_committed = check_move_is_atomic(&cluster, target).await;
            assert!(!is_committed || error.state == SqlState::OUTCOME_UNKNOWN, "{error}");
            if error.message.contains("committed, but") {
                assert!(is_committed, "{error}");
                assert_eq!(run_statement(&mut session, "SHOW application_name").await, "[moved]");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn key_is_not_added_after_a_concurrent_write_has_violated_it() {
    check_on_new_cluster(
        "1: INSERT INTO regions VALUES ('north') => INSERT 0 1
         0: BEGIN; ALTER TABLE regions ADD PRIMARY KEY (name); CREATE TABLE audit (id INTEGER) => CREATE TABLE
         1: INSERT INTO regions VALUES ('north') => INSERT 0 1
         0: COMMIT => 23505 s001
         0: TABLE audit => 42P01
         1: INSERT INTO regions VALUES ('north') => INSERT 0 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn key_is_added_only_together_with_the_deletion_of_its_duplicates() {
    check_on_new_cluster(
        "0: CREATE TABLE meters WITH (nodes = 's000') AS SELECT 1 AS id, generate_series(1, 2) AS revision => SELECT 2
         0: BEGIN; DELETE FROM meters WHERE revision = 1; ALTER TABLE meters ADD PRIMARY KEY (id) => ALTER TABLE
         0other: UPDATE meters SET id = 5 => UPDATE 2
         0: COMMIT => 40001
         1: SELECT constraint_name FROM cutwise.constraints => [counters_pkey]
         0: DELETE FROM meters WHERE revision = 1; ALTER TABLE meters ADD PRIMARY KEY (id) => ALTER TABLE
         0: INSERT INTO meters VALUES (5, 3) => 23505
         1: TABLE meters => [5|2]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn key_is_not_added_while_a_home_may_have_an_unconfirmed_write() {
    let cluster = start_cluster().await;
    check_script(&cluster, "1: INSERT INTO regions VALUES ('north') => INSERT 0 1").await;
    partition_nodes(&cluster, &[1]);
    let script = "1: INSERT INTO regions VALUES ('north') => 40003 only on the same home, node s001
        0: ALTER TABLE regions ADD PRIMARY KEY (name) => 57P03 s001";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    check_script(&cluster, "0: ALTER TABLE regions ADD PRIMARY KEY (name) => 23505").await;
}

#[tokio::test(start_paused = true)]
async fn key_is_not_added_while_a_fragment_may_regain_rows() {
    let cluster = start_grid_with_leaf("CREATE TABLE events (id INTEGER)").await;
    check_script(&cluster, "9: INSERT INTO events VALUES (1), (1) => INSERT 0 2").await;
    [8, 9].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    sleep(5 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's008,s009' FORCE").await.unwrap();
    let script = "0: ALTER TABLE events ADD PRIMARY KEY (id) => 57P03 s009
        0: ALTER TABLE events RENAME id TO event_id => ALTER TABLE";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off() {
    let schema = "CREATE TABLE events (id INTEGER, kwh INTEGER); CREATE TABLE staging (id INTEGER);
        CREATE TABLE local_notes (id INTEGER) WITH (nodes = 's000'); CREATE VIEW rates AS SELECT 2 AS rate";
    let cluster = start_grid_with_leaf(schema).await;
    sleep(3 * SECOND).await;
    partition_nodes(&cluster, &[8, 9]);
    let script = "
        0: ALTER TABLE events DROP COLUMN kwh; ALTER TABLE events ADD COLUMN kwh BIGINT => 57P03 s008, s009
        0: ALTER TABLE events RENAME kwh TO wh => 57P03 s008, s009
        0: ALTER TABLE events RENAME TO archive => 57P03 s008, s009
        0: DROP TABLE events; CREATE TABLE events (id INTEGER) => 57P03 s008, s009
        0: CREATE OR REPLACE VIEW rates AS SELECT 3 AS rate => 57P03 s008, s009
        0: DROP VIEW rates => 57P03 s008, s009
        0: DROP TABLE staging => DROP TABLE
        0: CREATE TABLE staging (id INTEGER) => 57P03 s008, s009
        0: CREATE VIEW staging AS SELECT 1 AS id => 57P03 s008, s009
        0: ALTER TABLE local_notes RENAME TO staging => 57P03 s008, s009
        0: ALTER TABLE local_notes RENAME TO notes => ALTER TABLE
        0: ALTER TABLE events ADD COLUMN note TEXT; CREATE TABLE audit AS SELECT 1 AS id; INSERT INTO events VALUES (0, 1, 'new') => INSERT 0 1
        9: INSERT INTO events SELECT 9, rate FROM rates => INSERT 0 1";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    let script = "
        0: ALTER TABLE events RENAME kwh TO wh; CREATE TABLE staging (id INTEGER) => CREATE TABLE
        9: SELECT id, wh, note FROM events ORDER BY 1 => [0|1|new, 9|2|NULL]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_is_cut_off_during_a_commit_does_not_use_the_old_definition() {
    let schema = "CREATE TABLE events (id INTEGER); CREATE VIEW rates AS SELECT 2 AS rate";
    let request =
        "ALTER TABLE events RENAME TO archive; CREATE OR REPLACE VIEW rates AS SELECT 3 AS rate";
    let mut outcomes = BTreeSet::new();
    for delay_ms in (0..300).step_by(20) {
        let cluster = start_grid_with_leaf(schema).await;
        sleep(3 * SECOND).await;
        let (result, ()) = tokio::join!(cluster.run_sql(NodeId(0), request), async {
            sleep(Duration::from_millis(delay_ms)).await;
            partition_nodes(&cluster, &[8, 9]);
        });
        outcomes.insert(result.is_ok());
        if result.is_ok() {
            let mut session = cluster.open_session(NodeId(9));
            assert_ne!(run_statement(&mut session, "TABLE rates").await, "[2]", "{delay_ms} ms");
            assert!(session.run_sql("INSERT INTO events VALUES (1)").await.is_err());
        } else {
            check_script(&cluster, "1: INSERT INTO events SELECT * FROM rates RETURNING id => [2]")
                .await;
        }
    }
    assert_eq!(outcomes.len(), 2);
}

/// Runs `change` while the nodes 8 and 9 are cut off, and then `check`.
async fn check_cut_off_node_after(change: &str, check: &str) {
    let cluster =
        start_grid_with_leaf("CREATE TABLE events (id INTEGER) WITH (nodes = 's009')").await;
    check_script(&cluster, "9: INSERT INTO events VALUES (1) => INSERT 0 1").await;
    partition_nodes(&cluster, &[8, 9]);
    let mut session = cluster.open_session(NodeId(0));
    session.run_sql(change).await.unwrap();
    assert!(session.take_warnings().concat().contains("(s008, s009) keep the old definitions"));
    check_script(&cluster, check).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "9: TABLE events => [1|NULL]")]
async fn known_bug_cut_off_node_omits_an_added_column() {
    let change = "ALTER TABLE events ADD COLUMN note TEXT";
    check_cut_off_node_after(change, "9: TABLE events => [1|NULL]").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "actual: [1]")]
async fn known_bug_cut_off_node_reads_a_dropped_table() {
    check_cut_off_node_after("DROP TABLE events", "9: TABLE events => 42P01").await;
}

#[tokio::test(start_paused = true)]
async fn cut_off_node_does_not_prune_a_rebuilt_table_by_its_old_homes() {
    let creation = "CREATE TABLE rates WITH (nodes = 's001') AS SELECT 1 AS id";
    for requests in [
        &[&*format!("DROP TABLE rates; {creation}")][..],
        &["DROP TABLE rates", creation],
        &["ALTER TABLE rates RENAME TO old_rates", "CREATE TABLE rates AS SELECT 1 AS id"],
    ] {
        let cluster =
            start_grid_with_leaf("CREATE TABLE rates (id INTEGER) WITH (nodes = 's000')").await;
        sleep(3 * SECOND).await;
        partition_nodes(&cluster, &[8, 9]);
        let mut last_tag = String::new();
        for request in requests {
            last_tag = cluster.run_sql(NodeId(1), request).await.unwrap().tag;
        }
        assert_eq!(last_tag, "SELECT 1");
        let script = "
            9: SELECT id FROM rates WHERE cutwise_node = 's001' => 57P03 s001
            9: SELECT count(*) FROM rates WHERE cutwise_node <> 's000' AND id > 0 => 57P03 s001
            9: DELETE FROM rates WHERE cutwise_node = 's001' => 57P03 s001
            9: SELECT id FROM rates WHERE cutwise_node IN ('s008', 's009') => []
            9: SELECT id FROM rates JOIN cutwise.nodes ON node = cutwise_node WHERE is_readable => []
            9: SET cutwise.scope = 'local'; TABLE rates => []
            2: SELECT id FROM rates WHERE cutwise_node = 's000' => []";
        check_script(&cluster, script).await;
        cluster.start_node(NodeId(9)).await.unwrap();
        sleep(8 * SECOND).await;
        check_script(&cluster, "8: SELECT id FROM rates WHERE cutwise_node = 's009' => []").await;
        cluster.network.heal_all();
        check_script(&cluster, "9: SELECT id FROM rates WHERE cutwise_node = 's001' => [1]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_an_old_disk_does_not_deny_that_it_is_a_home() {
    let (cluster, home) = (start_cluster().await, NodeId(3));
    sleep(3 * SECOND).await;
    let old_image = cluster.get_disk(home).take_image();
    let rebuild = "DROP TABLE regions; CREATE TABLE regions WITH (nodes = 's003') AS SELECT 1";
    cluster.run_sql(home, rebuild).await.unwrap();
    cluster.crash_node(home);
    cluster.get_disk(home).restore_image(old_image);
    partition_nodes(&cluster, &[3]);
    cluster.start_node(home).await.unwrap();
    let script = "3: SELECT * FROM regions WHERE cutwise_node = current_node() => 57P03 s003
        3: SET cutwise.scope = 'local'; TABLE regions => 57P03 s003";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn rebuild_fails_if_its_source_changed_after_the_copy() {
    for (copy, change) in [
        ("", "DROP TABLE rates; CREATE TABLE rates AS SELECT 2 AS id => SELECT 1"),
        ("", "ALTER TABLE rates ADD PRIMARY KEY (id) => ALTER TABLE"),
        ("SAVEPOINT s; TABLE rates; ROLLBACK TO s;", "INSERT INTO rates VALUES (2) => INSERT 0 1"),
    ] {
        let source = if copy.is_empty() { "SELECT id FROM rates" } else { "VALUES (1)" };
        check_on_new_cluster(&format!(
            "0: CREATE TABLE rates AS SELECT 1 AS id => SELECT 1
             0: BEGIN; CREATE TABLE new_rates (id INTEGER); {copy} INSERT INTO new_rates {source} => INSERT 0 1
             1: {change}
             0: DROP TABLE rates; ALTER TABLE new_rates RENAME TO rates; COMMIT => 40001 had read it
             2: TABLE new_rates => 42P01"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_has_read_the_rows_of_a_transaction_has_its_added_column() {
    for (reader, delay_ms) in (0..4).flat_map(|node| [0, 7, 13].map(|ms| (NodeId(node), ms))) {
        let cluster = start_cluster().await;
        let migration = "ALTER TABLE regions ADD COLUMN note TEXT; INSERT INTO counters VALUES (2)";
        let check = async {
            sleep(Duration::from_millis(delay_ms)).await;
            let mut session = cluster.open_session(reader);
            let query = "SELECT id FROM counters WHERE cutwise_node = 's000'";
            while run_statement(&mut session, query).await != "[2]" {
                sleep(Duration::from_millis(1)).await;
            }
            let result = session.run_sql("SELECT * FROM regions LIMIT 0").await.unwrap();
            assert_eq!(result.rows.unwrap().columns.len(), 2, "{reader:?}");
        };
        tokio::join!(async { cluster.run_sql(NodeId(0), migration).await.unwrap() }, check);
    }
}

#[tokio::test(start_paused = true)]
async fn upsert_finds_the_row_that_remains_of_a_duplicated_key() {
    for revision in [1, 2] {
        check_on_new_cluster(&format!(
            "0: CREATE TABLE meters WITH (nodes = 's000') AS SELECT 1 AS id, generate_series(1, 2) AS revision => SELECT 2
             0: BEGIN; DELETE FROM meters WHERE revision = {revision}; ALTER TABLE meters ADD PRIMARY KEY (id) => ALTER TABLE
             0: INSERT INTO meters VALUES (1, 3) ON CONFLICT (id) DO UPDATE SET revision = 4; COMMIT => COMMIT
             1: TABLE meters => [1|4]"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn redefinition_waits_for_a_write_that_has_passed_its_check_of_the_catalog() {
    for change in ["RENAME TO archive", "RENAME id TO number", "DROP COLUMN kwh"] {
        let cluster = start_cluster().await;
        check_script(&cluster, "0: CREATE TABLE events (id INT, kwh INT) => CREATE TABLE").await;
        let guard = cluster.get_node(NodeId(2)).unwrap().store.begin_write().await.unwrap();
        let statement = format!("0: ALTER TABLE events {change}");
        check_script(&cluster, &format!("{statement} => 57P03 unconfirmed writes: s002")).await;
        drop(guard);
        check_script(&cluster, &format!("{statement} => ALTER TABLE")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn added_key_covers_the_earlier_rows_of_its_transaction() {
    check_on_new_cluster(
        "0: CREATE TABLE events (id INT) WITH (nodes = 's000') => CREATE TABLE
         0: BEGIN; INSERT INTO events VALUES (5); ALTER TABLE events ADD PRIMARY KEY (id) => ALTER TABLE
         0b: INSERT INTO events VALUES (6) => INSERT 0 1
         0: SELECT count(*) FROM events => [2]
         0b: INSERT INTO events VALUES (5) => INSERT 0 1
         0: DELETE FROM events WHERE id = 5 => 40001 same primary key",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn node_with_an_old_disk_does_not_use_a_replaced_view_of_constants() {
    let cluster = start_cluster().await;
    check_script(&cluster, "0: CREATE VIEW rates (rate) AS VALUES (1) => CREATE VIEW").await;
    sleep(2 * SECOND).await;
    let image = cluster.get_disk(NodeId(0)).take_image();
    check_script(&cluster, "1: CREATE OR REPLACE VIEW rates (rate) AS VALUES (2) => CREATE VIEW")
        .await;
    cluster.crash_node(NodeId(0));
    cluster.get_disk(NodeId(0)).restore_image(image);
    partition_nodes(&cluster, &[0]);
    cluster.start_node(NodeId(0)).await.unwrap();
    check_script(&cluster, "0: TABLE rates => 57P03").await;
    let reconnect = async {
        sleep(SECOND).await;
        cluster.network.heal_all();
    };
    let insert = "0: INSERT INTO counters SELECT rate FROM rates RETURNING id => [2]";
    tokio::join!(check_script(&cluster, insert), reconnect);
}
