use std::time::Duration;

use cutwise_types::NodeId;
use tokio::task::JoinSet;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};

#[tokio::test(start_paused = true)]
async fn constraints_hold_inside_a_fragment_and_a_failed_statement_applies_nothing() {
    check_on_new_cluster(
        "0: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
         2: INSERT INTO counters (id) VALUES (1) RETURNING id, total => [1|0]
         0: INSERT INTO counters VALUES (3, 30), (1, 40) => 23505
         0: INSERT INTO counters VALUES (3, 30), (3, 40) => 23505
         0: INSERT INTO counters VALUES (3, 30), (4, NULL) => 23502 total
         0: INSERT INTO counters VALUES (3, 30); SELECT 1 / 0 => 22012
         0: INSERT INTO regions VALUES ('north') => 0A000 s001
         3: SELECT count(*), sum(total) FROM counters => [3|30]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn predicate_or_scope_confines_a_change_to_the_connected_node() {
    check_on_new_cluster(
        "0: INSERT INTO counters VALUES (1, 10), (2, 20) => INSERT 0 2
         1: INSERT INTO counters SELECT id, total + 1 FROM counters => INSERT 0 2
         0: UPDATE counters SET id = 2 WHERE cutwise_node = current_node() => 23505
         0: UPDATE counters SET total = (SELECT max(total) FROM counters) WHERE cutwise_node = current_node() => UPDATE 2
         1: SET cutwise.scope = 'local' => SET
         1: DELETE FROM counters WHERE id = 1 RETURNING total => [11]
         2: SELECT cutwise_node, id, total FROM counters ORDER BY 1, 2 => [s000|1|21, s000|2|21, s001|2|21]
         1: TRUNCATE counters CASCADE => 0A000 CASCADE
         1: TRUNCATE counters => TRUNCATE TABLE
         2: SELECT count(*) FROM counters => [2]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn on_conflict_skips_or_updates_existing_keys() {
    check_on_new_cluster(
        "0: SET cutwise.scope = 'local' => SET
         0: INSERT INTO counters VALUES (1, 10), (1, 11), (2, 20) ON CONFLICT DO NOTHING => INSERT 0 2
         0: INSERT INTO counters VALUES (1, 12) ON CONFLICT DO NOTHING => INSERT 0 0
         0: INSERT INTO counters VALUES (1, 1), (2, 1), (3, 1) ON CONFLICT (id) DO UPDATE SET total = counters.total + excluded.total WHERE counters.total > 10 RETURNING * => [2|21, 3|1]
         0: INSERT INTO counters VALUES (4, 1), (4, 2) ON CONFLICT (id) DO UPDATE SET total = 0 => 21000
         0: INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET id = 2 => 23505
         1: SELECT * FROM counters ORDER BY id => [1|10, 2|21, 3|1]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn upsert_on_a_table_with_several_homes_must_name_its_fragment() {
    check_on_new_cluster(
        "0: INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         1: INSERT INTO counters VALUES (1, 11) ON CONFLICT (id) DO UPDATE SET total = 11 => 0A000 cutwise_node, or SET cutwise.scope
         0: INSERT INTO counters (cutwise_node, id) VALUES (NULL, 1) ON CONFLICT (id) DO UPDATE SET total = 11 => 23502 cutwise_node
         0: INSERT INTO counters (cutwise_node, id) SELECT cutwise_node, id FROM counters ON CONFLICT (id) DO UPDATE SET total = 12 RETURNING * => [1|12]
         2: SELECT cutwise_node, * FROM counters => [s000|1|12]
         1: CREATE TABLE pinned (id INTEGER PRIMARY KEY) WITH (nodes = 's001') => CREATE TABLE
         1: INSERT INTO pinned VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2 => INSERT 0 1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_increments_are_neither_lost_nor_refused() {
    let cluster = start_cluster().await;
    let mut clients = JoinSet::new();
    for _ in 0..20 {
        let mut session = cluster.open_session(NodeId(0));
        clients.spawn(async move {
            let upsert = "INSERT INTO counters (cutwise_node, id, total) VALUES (current_node(), 1, 1) ON CONFLICT (id) DO UPDATE SET total = counters.total + 1";
            assert_eq!(run_statement(&mut session, upsert).await, "INSERT 0 1");
            let update = "UPDATE counters SET total = total + 100 WHERE cutwise_node = current_node()";
            assert_eq!(run_statement(&mut session, update).await, "UPDATE 1");
        });
    }
    clients.join_all().await;
    check_script(&cluster, "2: SELECT * FROM counters => [1|2020]").await;
}

#[tokio::test(start_paused = true)]
async fn large_writes_survive_the_loss_of_their_home() {
    let cluster = start_cluster().await;
    let script =
        "0: INSERT INTO counters SELECT id, 1 FROM generate_series(1, 20000) id => INSERT 0 20000
        0: INSERT INTO counters SELECT id, 1 FROM generate_series(20000, 40000) id => 23505
        0: UPDATE counters SET total = 2 WHERE cutwise_node = current_node() => UPDATE 20000";
    check_script(&cluster, script).await;
    cluster.crash_node(NodeId(0));

    let mut session = cluster.open_session(NodeId(2));
    assert_eq!(run_statement(&mut session, "SELECT sum(total) FROM counters").await, "[40000]");
    assert!(session.take_notices().concat().contains("s000"));
}

#[tokio::test(start_paused = true)]
async fn timeout_after_the_append_reports_an_unknown_outcome() {
    let cluster = start_cluster().await;
    check_script(&cluster, "0: INSERT INTO counters VALUES (1, 1) => INSERT 0 1").await;
    cluster.network.isolate_node(NodeId(0));
    let script = "0: SET statement_timeout = 100 => SET
        0: INSERT INTO counters VALUES (2, 1) => 40003 INSERT INTO counters VALUES (2, 1)";
    check_script(&cluster, script).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    check_script(&cluster, "0: INSERT INTO counters VALUES (3, 1) => 57P03 counters").await;

    cluster.network.heal_all();
    cluster.wait_until_ready().await;
    let script = "0: INSERT INTO counters VALUES (2, 1) ON CONFLICT DO NOTHING => INSERT 0 0
        2: SELECT id FROM counters ORDER BY id => [1, 2]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn rows_expire_on_every_node() {
    let cluster = start_cluster().await;
    let script = "0: CREATE TABLE events (id INTEGER, seen_at TIMESTAMPTZ) WITH (retention = '1 day', retention_column = 'seen_at') => CREATE TABLE
        1: INSERT INTO events VALUES (1, now() - INTERVAL '25 hours'), (2, now() - INTERVAL '23 hours') => INSERT 0 2
        2: INSERT INTO events VALUES (3, now() - INTERVAL '2 days'), (4, NULL) => INSERT 0 2";
    check_script(&cluster, script).await;
    tokio::time::sleep(Duration::from_secs(61)).await;
    check_script(&cluster, "3: SELECT id FROM events ORDER BY id => [2, 4]").await;
}

#[tokio::test(start_paused = true)]
async fn grouping_by_a_key_that_two_fragments_hold_never_splits_the_group() {
    check_on_new_cluster(
        "0: CREATE TABLE meters (id INTEGER PRIMARY KEY, model TEXT, site TEXT, note TEXT) => CREATE TABLE
         0: INSERT INTO meters VALUES (1, 'm1', 'north', NULL) => INSERT 0 1
         1: INSERT INTO meters VALUES (1, 'm1', 'south', 'moved') => INSERT 0 1
         2: SELECT id, model, count(*) FROM meters GROUP BY id => [1|m1|2]
         2: SELECT id, site, count(*) FROM meters GROUP BY id => 21000 meters.site
         2: SELECT id, note, count(*) FROM meters GROUP BY id => 21000 meters.note
         2: SELECT count(*) FROM meters GROUP BY id HAVING site = 'north' => 21000 meters.site",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn copy_evaluates_only_the_defaults_of_omitted_columns() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(0));
    session.run_sql("CREATE TABLE codes (id INT, code VARCHAR(1) DEFAULT 'long')").await.unwrap();
    for (text, is_accepted) in
        [("COPY codes FROM STDIN", true), ("COPY codes (id) FROM STDIN", false)]
    {
        let mut session = cluster.open_session(NodeId(0));
        let commands = session.parse_commands(text.into()).await.unwrap();
        let outcome = session.execute_command(&commands[0], &[], true).await;
        assert_eq!(outcome.is_ok(), is_accepted, "{text}");
    }
}
