//! Writes that name another home.

use std::cell::Cell;
use std::time::Duration;

use cutwise_types::{NodeId, SqlState, combine_hashes};
use tokio::time::sleep;

use crate::harness::{check_on_new_cluster, check_script, run_statement, start_cluster};

#[tokio::test(start_paused = true)]
async fn each_kind_of_write_runs_on_the_home_that_it_names() {
    check_on_new_cluster(
        "0: INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1), ('s002', 2) RETURNING cutwise_node, current_node(), * => [s002|s000|1|0, s002|s000|2|0]
         0: INSERT INTO counters (cutwise_node, id) VALUES ('s002', 3), ('s002', 1) => 23505
         0: INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1) ON CONFLICT (id) DO UPDATE SET total = 7 WHERE excluded.cutwise_node = 's002' => INSERT 0 1
         0: INSERT INTO regions (name, cutwise_node) VALUES ('north', 's001') => INSERT 0 1
         0: UPDATE counters SET total = total + (SELECT count(*) FROM regions) WHERE cutwise_node = 's002' => UPDATE 2
         3: DELETE FROM counters WHERE cutwise_node = 's002' AND id = 2 RETURNING cutwise_node, total => [s002|1]
         1: SELECT cutwise_node, * FROM counters => [s002|1|8]
         0: INSERT INTO counters (cutwise_node, id) SELECT 's003', generate_series(1, 300000) => INSERT 0 300000
         1: SELECT count(*), sum(id) FROM counters WHERE cutwise_node = 's003' => [300000|45000150000]
         0: INSERT INTO counters (cutwise_node, id) SELECT 's003', 0 WHERE false => INSERT 0 0
         0: INSERT INTO counters (cutwise_node, id) VALUES ('s999', 1) => 42704 s999
         0: INSERT INTO regions (name, cutwise_node) VALUES ('south', 's002') => 0A000 home nodes are s001
         0: CREATE ROLE viewer READONLY PASSWORD 'example' => CREATE ROLE
         1@viewer: DELETE FROM counters WHERE cutwise_node = 's002' => 42501
         0: SET cutwise.scope = 'local'; INSERT INTO counters (cutwise_node, id) VALUES ('s002', 9) => 0A000 scope",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn routed_transaction_reads_its_writes_and_honours_savepoints() {
    check_on_new_cluster(
        "0: BEGIN; SAVEPOINT empty; INSERT INTO counters (cutwise_node, id) VALUES ('s001', 9) => INSERT 0 1
         0: ROLLBACK TO empty; INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1) => INSERT 0 1
         0: SAVEPOINT first; INSERT INTO counters (cutwise_node, id) SELECT cutwise_node, id + 1 FROM counters => INSERT 0 1
         0: SELECT id FROM counters ORDER BY id => [1, 2]
         2: SELECT id FROM counters => []
         0: SAVEPOINT second; INSERT INTO counters (cutwise_node, id) VALUES ('s002', 2) => 23505
         0: ROLLBACK TO second; SELECT id FROM counters ORDER BY id => [1, 2]
         0: INSERT INTO counters (id) VALUES (5) => INSERT 0 1
         0: ROLLBACK TO second; CREATE TABLE other (id INTEGER) => 0A000 DDL
         0: ROLLBACK TO first; RELEASE empty; COMMIT => COMMIT
         3: BEGIN; DELETE FROM counters WHERE cutwise_node = 's002'; ROLLBACK => ROLLBACK
         3: DELETE FROM counters WHERE cutwise_node = 's002'; SELECT 1 / 0 => 22012
         3: BEGIN; UPDATE counters SET total = 1 WHERE cutwise_node = 's002' => UPDATE 1
         1: UPDATE counters SET total = 2 WHERE cutwise_node = 's002' => UPDATE 1
         3: COMMIT => 40001
         1: SELECT cutwise_node, * FROM counters => [s002|1|2]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn routed_transaction_outlasts_a_long_pause_but_not_a_restart_of_its_home() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(NodeId(0));
    session
        .run_sql("BEGIN; INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1)")
        .await
        .unwrap();
    sleep(Duration::from_secs(90)).await;
    session
        .run_sql("COMMIT; BEGIN; DELETE FROM counters WHERE cutwise_node = 's002'")
        .await
        .unwrap();
    cluster.start_node(NodeId(2)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert!(run_statement(&mut session, "COMMIT").await.starts_with("57P03"));
    cluster.crash_node(NodeId(2));
    let script =
        "0: DELETE FROM counters WHERE cutwise_node = 's002' => 57P03 counters on node s002
        0: SELECT id FROM counters => [1]";
    check_script(&cluster, script).await;
}

/// Each write increments a row of its own, so the row counts how often the write was applied.
#[tokio::test(start_paused = true)]
async fn routed_write_is_applied_at_most_once_under_faults() {
    const WRITE_COUNT: usize = 600;
    let mut states = std::collections::HashSet::new();
    for seed in 0..4 {
        let (cluster, next_id) = (&start_cluster().await, &Cell::new(0));
        let text = format!("INSERT INTO counters (id) SELECT generate_series(1, {WRITE_COUNT})");
        cluster.run_sql(NodeId(2), &text).await.unwrap();
        let run_client = async |is_in_block: bool| {
            let mut outcomes = Vec::new();
            while next_id.get() < WRITE_COUNT {
                let id = next_id.replace(next_id.get() + 1) + 1;
                let update = format!(
                    "UPDATE counters SET total = total + 1 WHERE cutwise_node = 's002' AND id = {id}"
                );
                let text = if is_in_block { format!("BEGIN; {update}; COMMIT") } else { update };
                outcomes.push((
                    id,
                    cluster.run_sql(NodeId(0), &text).await.err().map(|error| error.state),
                ));
            }
            outcomes
        };
        let inject_faults = async {
            for step in (0..).take_while(|_| next_id.get() < WRITE_COUNT) {
                let draw = |index: u64, bound: u64| combine_hashes(seed, 4 * step + index) % bound;
                sleep(Duration::from_millis(200 + draw(0, 1500))).await;
                let node = NodeId(1 + draw(1, 3) as u16);
                cluster.get_pause_switch(node).set_paused(true);
                sleep(Duration::from_millis(draw(2, 4000))).await;
                match draw(3, 2) {
                    0 => cluster.start_node(node).await.unwrap(),
                    _ => cluster.get_pause_switch(node).set_paused(false),
                }
            }
        };
        let (first, second, ()) = tokio::join!(run_client(false), run_client(true), inject_faults);
        sleep(Duration::from_secs(70)).await;
        let totals = cluster.run_sql(NodeId(0), "SELECT total FROM counters ORDER BY id").await;
        let totals = totals.unwrap().format_rows();
        for (id, state) in first.into_iter().chain(second) {
            let expected: &[&str] = match state {
                None => &["1"],
                Some(SqlState::OUTCOME_UNKNOWN) => &["0", "1"],
                Some(_) => &["0"],
            };
            assert!(expected.contains(&&*totals[id - 1]), "seed {seed}, id {id}: {state:?}");
            states.insert(state);
        }
    }
    assert!(states.contains(&None) && states.contains(&Some(SqlState::OUTCOME_UNKNOWN)));
}

#[tokio::test(start_paused = true)]
async fn result_above_the_message_limit_is_refused_before_the_commit() {
    let hashes = Vec::from_iter((0..100).map(|index| format!("sqrt(id + 0.{index:02}1::float8)")));
    let script = format!(
        "1: INSERT INTO counters SELECT generate_series(1, 240000) => INSERT 0 240000
         0: DELETE FROM counters WHERE cutwise_node = 's001' RETURNING {} => 54000
         0: SELECT count(*) FROM counters => [240000]",
        hashes.join(", ")
    );
    crate::harness::check_on_new_cluster(&script).await;
}

#[tokio::test(start_paused = true)]
async fn large_routed_insert_can_be_read_in_its_block() {
    crate::harness::check_on_new_cluster(
        "0: BEGIN; INSERT INTO regions (cutwise_node, name) SELECT 's001', repeat('x', 1000) || n FROM generate_series(1, 20000) AS n => INSERT 0 20000
         0: SELECT count(*) FROM regions => [20000]
         2: SELECT count(*) FROM regions => [0]
         0: DELETE FROM regions WHERE cutwise_node = 's001' AND name LIKE '%x7'; COMMIT => COMMIT
         2: SELECT count(*) FROM regions => [19999]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn routed_write_ends_although_its_probes_time_out() {
    for delay_ms in [400, 800, 2000, 5000] {
        let cluster = start_cluster().await;
        let mut session = cluster.open_session(NodeId(0));
        let insert = "BEGIN; INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1)";
        session.run_sql(insert).await.unwrap();
        for link in cluster.genesis.topology.get_links() {
            cluster.network.add_delay(link.source, link.target, Duration::from_millis(delay_ms));
            cluster.network.add_delay(link.target, link.source, Duration::from_millis(delay_ms));
        }
        let commit = run_statement(&mut session, "COMMIT");
        let outcome = tokio::time::timeout(Duration::from_secs(20), commit).await.unwrap();
        assert!(outcome == "COMMIT" || outcome.starts_with("40003"), "{delay_ms} ms: {outcome}");
    }
}
