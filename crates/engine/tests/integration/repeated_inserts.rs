//! A client that fails over to another node repeats an insertion whose outcome it does not know.

use std::time::Duration;

use cutwise_engine::{Outcome, TestCluster};
use cutwise_topology::Topology;
use cutwise_types::{Batch, NodeId, SqlState, Value};
use tokio::time::{sleep, timeout};

use crate::harness::{build_ring, check_script, run_statement};
use crate::stale_catalogs::{SECOND, partition_nodes, start_grid_with_leaf};

const SCHEMA: &str = "
    CREATE TABLE readings (id INT PRIMARY KEY, kwh INT, received_at TIMESTAMP DEFAULT now());
    CREATE TABLE regions (name TEXT) WITH (nodes = 's001')";
const INSERT: &str = "INSERT INTO readings VALUES (1, 100) ON CONFLICT DO NOTHING";

async fn start_ring() -> TestCluster {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    sleep(3 * SECOND).await;
    cluster
}

async fn crash_after_insert(cluster: &TestCluster) {
    cluster.run_sql(NodeId(0), INSERT).await.unwrap();
    cluster.crash_node(NodeId(0));
    sleep(SECOND / 10).await;
}

#[tokio::test(start_paused = true)]
async fn row_is_stored_once_whenever_its_home_crashes() {
    let mut skipped_count = 0;
    for (delay_ms, reaches_failover_node) in
        (0..42).step_by(4).flat_map(|delay| [(delay, true), (delay, false)])
    {
        let triangle = Topology::from_pairs(3, &[(0, 1), (1, 2), (0, 2)]).unwrap();
        let cluster = TestCluster::start(triangle, SCHEMA, 1).await.unwrap();
        sleep(3 * SECOND).await;
        cluster.run_sql(NodeId(0), "INSERT INTO readings VALUES (0, 0)").await.unwrap();
        sleep(SECOND).await;
        cluster.network.set_blocked(NodeId(0), NodeId(1), !reaches_failover_node);
        let _ = timeout(Duration::from_millis(delay_ms), cluster.run_sql(NodeId(0), INSERT)).await;
        cluster.crash_node(NodeId(0));
        sleep(if reaches_failover_node { SECOND / 10 } else { 10 * SECOND }).await;
        let tag = cluster.run_sql(NodeId(1), INSERT).await.unwrap().tag;
        skipped_count += usize::from(tag == "INSERT 0 0");
        cluster.network.heal_all();
        cluster.start_node(NodeId(0)).await.unwrap();
        cluster.wait_until_ready().await;
        let rows =
            run_statement(&mut cluster.open_session(NodeId(2)), "SELECT sum(kwh) FROM readings")
                .await;
        assert_eq!(
            rows, "[100]",
            "delay_ms={delay_ms}, reaches_failover_node={reaches_failover_node}"
        );
    }
    assert!(skipped_count > 0);
}

#[tokio::test(start_paused = true)]
async fn every_form_of_insertion_recognizes_a_repeated_row() {
    let cluster = start_ring().await;
    crash_after_insert(&cluster).await;
    sleep(120 * SECOND).await;
    let script = "
        1: INSERT INTO readings VALUES (1, 100) => 23505 s000
        1: INSERT INTO readings SELECT 1, 100 => 23505 s000
        1: BEGIN; INSERT INTO readings VALUES (1, 100) => 23505 s000
        1: ROLLBACK => ROLLBACK
        3: INSERT INTO readings VALUES (1, 100), (2, 5) ON CONFLICT DO NOTHING RETURNING id => [2]
        2: SELECT cutwise_node, kwh FROM readings ORDER BY 1 => [s000|100, s003|5]";
    check_script(&cluster, script).await;
    let mut session = cluster.open_session(NodeId(1));
    let commands =
        session.parse_commands("COPY readings (id, kwh) FROM STDIN".into()).await.unwrap();
    let Ok(Outcome::CopyIn(copy)) = session.execute_command(&commands[0], &[], true).await else {
        panic!("the COPY has not begun")
    };
    let rows = Batch::from_rows(2, &[[Value::Integer(1), Value::Integer(100)]]);
    assert_eq!(session.copy_rows(&copy, rows).await.unwrap_err().state, SqlState::UNIQUE_VIOLATION);

    cluster.start_node(NodeId(0)).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(&cluster, &format!("1: {INSERT} => INSERT 0 0")).await;
}

#[tokio::test(start_paused = true)]
async fn row_with_another_explicit_time_is_no_repetition() {
    let cluster = start_ring().await;
    crash_after_insert(&cluster).await;
    let script = "
        1: INSERT INTO readings VALUES (1, 100, DEFAULT) ON CONFLICT DO NOTHING => INSERT 0 0
        1: INSERT INTO readings VALUES (1, 100, '2999-01-01') => INSERT 0 1";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn announcement_expires_beside_a_dead_link_and_counts_once_the_home_dies() {
    for (is_home_killed, expected_tag) in [(false, "INSERT 0 1"), (true, "INSERT 0 0")] {
        let triangle = Topology::from_pairs(3, &[(0, 1), (1, 2), (0, 2)]).unwrap();
        let cluster = TestCluster::start(triangle, SCHEMA, 1).await.unwrap();
        sleep(3 * SECOND).await;
        cluster.run_sql(NodeId(0), "INSERT INTO readings VALUES (0, 0)").await.unwrap();
        cluster.network.set_blocked(NodeId(0), NodeId(1), true);
        sleep(10 * SECOND).await;
        cluster.run_sql(NodeId(0), INSERT).await.unwrap();
        if is_home_killed {
            cluster.crash_node(NodeId(0));
        }
        sleep(45 * SECOND).await;
        assert_eq!(cluster.run_sql(NodeId(1), INSERT).await.unwrap().tag, expected_tag);
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_is_no_repetition_is_stored_beside_a_dead_home() {
    let cluster = start_ring().await;
    let script = "
        0: CREATE ROLE other PASSWORD 'first'; GRANT INSERT ON readings TO other => GRANT
        0: INSERT INTO readings VALUES (7, 70), (8, 80) => INSERT 0 2
        1: INSERT INTO readings VALUES (7, 70) => INSERT 0 1";
    check_script(&cluster, script).await;
    sleep(40 * SECOND).await;
    crash_after_insert(&cluster).await;
    let script = "
        1: INSERT INTO readings VALUES (8, 80) => INSERT 0 1
        1: BEGIN; INSERT INTO readings VALUES (1, 101) => INSERT 0 1
        1: ROLLBACK; BEGIN; INSERT INTO readings (id, kwh, cutwise_node) VALUES (1, 100, 's001') => INSERT 0 1
        1: ROLLBACK => ROLLBACK
        1@other: INSERT INTO readings VALUES (1, 100) => INSERT 0 1";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn client_with_another_address_repeats_no_row() {
    let cluster = start_ring().await;
    let open_session = |node, address: &str| {
        let session = cluster.open_session(NodeId(node));
        session.set_client_address(address.parse().unwrap());
        session
    };
    open_session(0, "192.0.2.1").run_sql(INSERT).await.unwrap();
    cluster.crash_node(NodeId(0));
    sleep(SECOND / 10).await;
    assert_eq!(run_statement(&mut open_session(1, "192.0.2.1"), INSERT).await, "INSERT 0 0");
    assert_eq!(run_statement(&mut open_session(1, "192.0.2.2"), INSERT).await, "INSERT 0 1");
    assert_eq!(run_statement(&mut open_session(3, "127.0.0.1"), INSERT).await, "INSERT 0 1");
}

#[tokio::test(start_paused = true)]
async fn cut_off_node_saves_its_rows_and_refuses_a_repetition_that_it_cannot_confirm() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    sleep(3 * SECOND).await;
    // The cut separates the home and its second candidate from the first and a candidate of that.
    let (home, candidates) = (NodeId(4), cluster.genesis.get_candidates(NodeId(4)));
    let node = candidates[0].0;
    let partner =
        cluster.genesis.get_candidates(candidates[0]).iter().find(|&&other| other != home);
    cluster.run_sql(home, INSERT).await.unwrap();
    partition_nodes(&cluster, &[node, partner.unwrap().0]);
    sleep(60 * SECOND).await;
    let script = format!(
        "{node}: INSERT INTO readings VALUES (2, 100) => INSERT 0 1
         {node}: {INSERT} => 57P03 wrote the same rows
         {node}: INSERT INTO readings VALUES (1, 101) => INSERT 0 1"
    );
    check_script(&cluster, &script).await;
}

#[tokio::test(start_paused = true)]
async fn role_with_a_fixed_home_writes_there_through_every_node() {
    let cluster = start_ring().await;
    let script = format!(
        "0: CREATE ROLE collector PASSWORD 'first' IN ROLE pg_read_all_data, pg_write_all_data => CREATE ROLE
         0: ALTER ROLE collector SET cutwise.home = 'nowhere' => 42704 nowhere
         0: ALTER ROLE collector SET cutwise.home = 's000' => ALTER ROLE
         0@collector: {INSERT} => INSERT 0 1
         2@collector: {INSERT} => INSERT 0 0
         2@collector: INSERT INTO readings VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET kwh = 6 => INSERT 0 1
         2@collector: INSERT INTO readings (id, cutwise_node) VALUES (2, 's003') => INSERT 0 1
         2@collector: CREATE TEMP TABLE scratch (id INT); INSERT INTO scratch VALUES (1) => INSERT 0 1
         1@collector: INSERT INTO regions VALUES ('north') => 0A000 set cutwise.home to"
    );
    check_script(&cluster, &script).await;
    let mut session = cluster.get_node(NodeId(2)).unwrap().open_session("collector");
    let commands = session.parse_commands("COPY readings (id) FROM STDIN".into()).await.unwrap();
    let Ok(Outcome::CopyIn(copy)) = session.execute_command(&commands[0], &[], true).await else {
        panic!("the COPY has not begun")
    };
    let result = session.copy_rows(&copy, Batch::from_rows(1, &[[Value::Integer(3)]])).await;
    session.finish_copy(result, true).await.unwrap();
    cluster.crash_node(NodeId(0));
    let script = format!(
        "2@collector: {INSERT} => 57P03 s000
         2: SELECT id, kwh, cutwise_node FROM readings ORDER BY 1 => [1|6|s000, 2|NULL|s003, 3|NULL|s000]"
    );
    check_script(&cluster, &script).await;
}
