//! Row expiry under wrong clocks, stale catalogs and ambiguous periods.

use std::time::Duration;

use cutwise_catalog::CatalogChange;
use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_storage::Disk;
use cutwise_topology::Topology;
use cutwise_types::{MICROSECONDS_PER_DAY, NodeId, SqlState};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{check_on_new_cluster, check_script};
use crate::healing::run_blackout;
use crate::stale_catalogs::{partition_nodes, start_grid_with_leaf};

const SCHEMA: &str = "CREATE TABLE events (id INTEGER, seen_at TIMESTAMPTZ)
    WITH (retention = '90 days', retention_column = 'seen_at')";
const EXPIRY_TIME: Duration = Duration::from_secs(70);

#[tokio::test(start_paused = true)]
async fn wrong_clocks_delete_no_current_row() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    let insert = "INSERT INTO events VALUES (1, now()), (2, now() - INTERVAL '91 days')";
    for node in [4, 8, 9].map(NodeId) {
        cluster.run_sql(node, insert).await.unwrap();
        cluster.shift_wall_clock(node, 365 * MICROSECONDS_PER_DAY);
    }
    let reset_voter = cluster.genesis.voters.first().unwrap();
    cluster.shift_wall_clock(reset_voter, -20_000 * MICROSECONDS_PER_DAY);
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT id FROM events => [1, 1, 1]").await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_missed_a_reset_of_the_retention_delete_nothing() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    let script = "
        0: ALTER TABLE events SET (retention = '30 seconds') => ALTER TABLE
        2: INSERT INTO events VALUES (2, now()) => INSERT 0 1
        9: INSERT INTO events VALUES (9, now()) => INSERT 0 1";
    check_script(&cluster, script).await;
    cluster.get_pause_switch(NodeId(2)).set_paused(true);
    partition_nodes(&cluster, &[8, 9]);
    sleep(Duration::from_secs(3)).await;
    check_script(&cluster, "0: ALTER TABLE events RESET (retention) => ALTER TABLE").await;
    sleep(Duration::from_secs(95)).await;
    cluster.get_pause_switch(NodeId(2)).set_paused(false);
    cluster.network.heal_all();
    sleep(EXPIRY_TIME).await;
    let script = "
        0: SELECT id FROM events ORDER BY id => [2, 9]
        0: ALTER TABLE events SET (retention = '30 s', retention_column = 'seen_at') => ALTER TABLE";
    check_script(&cluster, script).await;
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT id FROM events => []").await;
}

#[tokio::test(start_paused = true)]
async fn retention_needs_a_unit() {
    check_on_new_cluster(
        "0: CREATE TABLE t (day DATE) WITH (retention = 90, retention_column = 'day') => 22023 no unit
         0: CREATE TABLE t (day DATE) WITH (retention = 'P90D', retention_column = 'day') => CREATE TABLE
         0: ALTER TABLE t SET (retention = '1.5') => 22023 no unit
         0: ALTER TABLE t SET (retention = '6M') => 22023 months or minutes
         0: ALTER TABLE t SET (retention = '1y 6 m') => 22023 months or minutes
         0: ALTER TABLE t SET (retention = 'P6M') => ALTER TABLE
         0: ALTER TABLE t SET (retention = '36:00:00') => ALTER TABLE",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn only_correct_clock_limits_expiry_also_after_its_node_stops() {
    for node_count in [3, 5] {
        let links = (0..node_count).flat_map(|high| (0..high).map(move |low| (low, high)));
        let topology = Topology::from_pairs(node_count, &Vec::from_iter(links)).unwrap();
        let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
        check_script(&cluster, "1: INSERT INTO events VALUES (1, now()) => INSERT 0 1").await;
        for node in (1..node_count as u16).map(NodeId) {
            cluster.shift_wall_clock(node, 365 * MICROSECONDS_PER_DAY);
        }
        sleep(EXPIRY_TIME).await;
        cluster.crash_node(NodeId(0));
        sleep(EXPIRY_TIME).await;
        cluster.crash_node(NodeId(1));
        cluster.start_node(NodeId(1)).await.unwrap();
        sleep(2 * EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events WHERE cutwise_node = 's001' => [1]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn stopped_voter_with_an_agreeing_clock_does_not_postpone_expiry() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    sleep(EXPIRY_TIME).await;
    cluster.crash_node(cluster.genesis.voters.first().unwrap());
    let insert = "9: INSERT INTO events VALUES (1, now() - INTERVAL '89 days 23:58') => INSERT 0 1";
    check_script(&cluster, insert).await;
    sleep(3 * EXPIRY_TIME).await;
    check_script(&cluster, "9: SELECT id FROM events => []").await;
}

async fn start_triangle(schema: &str) -> TestCluster {
    let topology = Topology::from_pairs(3, &[(0, 1), (1, 2), (0, 2)]).unwrap();
    TestCluster::start(topology, schema, 1).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn jump_of_all_clocks_deletes_no_current_row_until_an_operator_confirms_it() {
    for does_restart in [false, true] {
        let cluster = start_triangle(SCHEMA).await;
        let insert = "INSERT INTO events VALUES (1, now()), (2, now() - INTERVAL '89 days 23:59')";
        cluster.run_sql(NodeId(1), insert).await.unwrap();
        for node in (0..3).map(NodeId) {
            cluster.shift_wall_clock(node, 365 * MICROSECONDS_PER_DAY);
            if does_restart {
                cluster.start_node(node).await.unwrap();
            }
        }
        sleep(3 * EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => [1]").await;
        cluster.get_disk(NodeId(1)).remove_file("expiry-time").unwrap();
        sleep(EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => []").await;
    }
}

#[tokio::test(start_paused = true)]
async fn small_jump_of_all_clocks_soon_after_a_restart_deletes_no_current_row() {
    let cluster = start_triangle(SCHEMA).await;
    let insert = "INSERT INTO events VALUES (1, now() - INTERVAL '89 days')";
    cluster.run_sql(NodeId(1), insert).await.unwrap();
    sleep(EXPIRY_TIME).await;
    cluster.start_node(NodeId(1)).await.unwrap();
    sleep(EXPIRY_TIME).await;
    for node in (0..3).map(NodeId) {
        cluster.shift_wall_clock(node, 2 * MICROSECONDS_PER_DAY);
    }
    sleep(3 * EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => [1]").await;
}

/// Gives node 1 a row that expires in one day, and moves the clocks of the triangle by `day_counts`.
async fn insert_row_and_shift_clocks(cluster: &TestCluster, day_counts: [i64; 3]) {
    sleep(EXPIRY_TIME).await;
    let insert = "INSERT INTO events VALUES (1, now() - INTERVAL '89 days')";
    cluster.run_sql(NodeId(1), insert).await.unwrap();
    for (node, day_count) in (0..3).map(NodeId).zip(day_counts) {
        cluster.shift_wall_clock(node, day_count * MICROSECONDS_PER_DAY);
    }
}

#[tokio::test(start_paused = true)]
async fn jump_of_all_clocks_while_the_home_is_off_deletes_no_current_row() {
    let cluster = start_triangle(SCHEMA).await;
    insert_row_and_shift_clocks(&cluster, [2; 3]).await;
    cluster.crash_node(NodeId(1));
    partition_nodes(&cluster, &[1]);
    cluster.start_node(NodeId(1)).await.unwrap();
    sleep(2 * EXPIRY_TIME).await;
    cluster.network.heal_all();
    sleep(3 * EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => [1]").await;
}

#[tokio::test(start_paused = true)]
async fn restarted_or_replaced_peers_do_not_confirm_a_jump_that_a_node_has_measured() {
    for (day_count, loses_file) in [(2, false), (100, true)] {
        let cluster = start_triangle(SCHEMA).await;
        insert_row_and_shift_clocks(&cluster, [day_count; 3]).await;
        for node in [NodeId(0), NodeId(2)] {
            if loses_file {
                cluster.get_disk(node).remove_file("expiry-time").unwrap();
            }
            cluster.start_node(node).await.unwrap();
        }
        sleep(2 * EXPIRY_TIME).await;
        cluster.crash_node(NodeId(2));
        sleep(2 * EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => [1]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn blackout_does_not_confirm_an_earlier_jump_of_all_clocks() {
    let cluster = start_triangle(SCHEMA).await;
    insert_row_and_shift_clocks(&cluster, [2; 3]).await;
    sleep(EXPIRY_TIME).await;
    run_blackout(&cluster, &[]).await;
    sleep(3 * EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => [1]").await;
}

#[tokio::test(start_paused = true)]
async fn clock_that_is_fast_at_a_first_start_does_not_hide_a_later_jump() {
    for fast_node in [NodeId(0), NodeId(1)] {
        let cluster = start_triangle(SCHEMA).await;
        sleep(EXPIRY_TIME).await;
        cluster.shift_wall_clock(fast_node, 30 * MICROSECONDS_PER_DAY);
        for node in [fast_node, NodeId(1)] {
            cluster.get_disk(node).remove_file("expiry-time").unwrap();
            cluster.start_node(node).await.unwrap();
        }
        sleep(EXPIRY_TIME).await;
        cluster.shift_wall_clock(fast_node, -30 * MICROSECONDS_PER_DAY);
        insert_row_and_shift_clocks(&cluster, [2; 3]).await;
        sleep(3 * EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => [1]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_expire_on_time_after_a_long_outage_of_their_home() {
    let cluster = start_triangle(SCHEMA).await;
    sleep(EXPIRY_TIME).await;
    let insert = "INSERT INTO events VALUES (1, now() - INTERVAL '89 days 23:59')";
    cluster.run_sql(NodeId(1), insert).await.unwrap();
    let disk = cluster.get_disk(NodeId(1));
    let content = disk.read_file("expiry-time").unwrap().unwrap();
    let saved_time: i64 = str::from_utf8(&content).unwrap().parse().unwrap();
    let earlier_time = saved_time - 30 * MICROSECONDS_PER_DAY;
    disk.replace_file("expiry-time", earlier_time.to_string().as_bytes()).unwrap();
    cluster.start_node(NodeId(1)).await.unwrap();
    sleep(3 * EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => []").await;
}

#[tokio::test(start_paused = true)]
async fn restarts_of_all_nodes_confirm_no_jump_until_an_operator_does() {
    for is_blackout in [false, true] {
        let cluster = start_triangle(SCHEMA).await;
        insert_row_and_shift_clocks(&cluster, [2; 3]).await;
        if is_blackout {
            (0..3).for_each(|index| cluster.crash_node(NodeId(index)));
        }
        for node in (0..3).map(NodeId) {
            cluster.start_node(node).await.unwrap();
            sleep(Duration::from_secs(2)).await;
        }
        sleep(3 * EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => [1]").await;
        for node in (0..3).map(NodeId) {
            cluster.get_disk(node).remove_file("expiry-time").unwrap();
        }
        sleep(EXPIRY_TIME).await;
        check_script(&cluster, "1: SELECT id FROM events => []").await;
    }
}

#[tokio::test(start_paused = true)]
async fn outages_in_turn_and_a_short_blackout_do_not_delay_expiry() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let schema = "CREATE TABLE events (id INTEGER, seen_at TIMESTAMPTZ)";
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    for (nodes, minute_count) in [(0..1, 10), (1..2, 10), (0..2, 3)] {
        sleep(3 * EXPIRY_TIME).await;
        nodes.clone().for_each(|index| cluster.crash_node(NodeId(index)));
        sleep(Duration::from_secs(60 * minute_count)).await;
        for node in nodes.map(NodeId) {
            cluster.start_node(node).await.unwrap();
        }
    }
    cluster.wait_until_ready().await;
    let script = "
        0: ALTER TABLE events SET (retention = '1 day', retention_column = 'seen_at') => ALTER TABLE
        1: INSERT INTO events VALUES (1, now() - INTERVAL '1 day') => INSERT 0 1";
    check_script(&cluster, script).await;
    sleep(2 * EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => []").await;
}

#[tokio::test(start_paused = true)]
async fn renamed_initial_table_with_a_short_retention_expires() {
    let cluster = start_triangle(&SCHEMA.replace("90 days", "30 minutes")).await;
    let script = "
        0: ALTER TABLE events RENAME TO alarms => ALTER TABLE
        0: INSERT INTO alarms VALUES (1, now()), (2, now() - INTERVAL '1 hour') => INSERT 0 2";
    check_script(&cluster, script).await;
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT id FROM alarms => [1]").await;
}

#[tokio::test(start_paused = true)]
async fn updates_of_an_expired_row_do_not_postpone_expiry() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    let insert = "INSERT INTO events VALUES (1, '2020-01-01'), (2, '2020-01-01')";
    cluster.run_sql(NodeId(4), insert).await.unwrap();
    let update = "UPDATE events SET id = 1 WHERE id = 1 AND cutwise_node = current_node()";
    let start_time = Instant::now();
    while cluster.run_sql(NodeId(4), update).await.unwrap().tag == "UPDATE 1" {
        assert!(start_time.elapsed() < EXPIRY_TIME, "the rows have not expired");
    }
    check_script(&cluster, "4: SELECT id FROM events => []").await;
}

#[tokio::test(start_paused = true)]
async fn retried_deletions_of_all_rows_do_not_deadlock_with_expiry() {
    let cluster = &start_triangle(SCHEMA).await;
    let end_time = Instant::now() + EXPIRY_TIME;
    let requests = [
        "INSERT INTO events VALUES (1, '2020-01-01'), (2, now())",
        "UPDATE events SET id = id + 1",
        "DELETE FROM events",
        "SET cutwise.scope = 'local'; TRUNCATE events",
        "SET cutwise.scope = 'local'; TRUNCATE events; INSERT INTO events VALUES (3, '2020-01-01')",
    ];
    let run_requests = async |request: &str| {
        while Instant::now() < end_time {
            let request = timeout(Duration::from_secs(10), cluster.run_sql(NodeId(0), request));
            if let Err(error) = request.await.expect("no statement waits for ever") {
                assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE, "{error}");
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    futures::future::join_all(requests.map(run_requests)).await;
}

const TWO_TIMES_SCHEMA: &str =
    "CREATE TABLE events (id INT, created_at TIMESTAMPTZ, seen_at TIMESTAMPTZ)
    WITH (retention = '30 minutes', retention_column = 'created_at')";

#[tokio::test(start_paused = true)]
async fn setting_only_the_column_neither_activates_nor_pauses_a_short_retention() {
    let cluster = start_triangle(TWO_TIMES_SCHEMA).await;
    let insert =
        "INSERT INTO events VALUES (1, now() - INTERVAL '1 day', now() - INTERVAL '1 hour')";
    let set_column = "ALTER TABLE events SET (retention_column = 'seen_at')";
    check_script(&cluster, &format!("0: {set_column} => ALTER TABLE\n0: {insert} => INSERT 0 1"))
        .await;
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT id FROM events => []").await;

    // This is how version 0.1.0 stored `retention = 90`.
    let mut retention = cluster.genesis.get_table("events").unwrap().retention.clone().unwrap();
    retention.period.microseconds = 90_000_000;
    let change =
        CatalogChange::SetRetention { table_name: "events".into(), retention: Some(retention) };
    cluster.get_node(NodeId(0)).unwrap().catalog.propose(change).await.unwrap();
    for statement in [insert, set_column, set_column] {
        cluster.run_sql(NodeId(0), statement).await.unwrap();
    }
    sleep(EXPIRY_TIME).await;
    let script = "0: SELECT id FROM events => [1]
                  0: ALTER TABLE events SET (retention = '90 seconds') => ALTER TABLE";
    check_script(&cluster, script).await;
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT id FROM events => []").await;
}

#[tokio::test(start_paused = true)]
async fn setting_one_option_does_not_revert_a_concurrent_change_of_the_other() {
    let cluster = start_triangle(TWO_TIMES_SCHEMA).await;
    let script = "
        0: BEGIN; ALTER TABLE events SET (retention_column = 'seen_at') => ALTER TABLE
        1: ALTER TABLE events SET (retention = '10 years') => ALTER TABLE
        0: COMMIT => 40001
        1: INSERT INTO events VALUES (1, now() - INTERVAL '1 year', now() - INTERVAL '1 year') => INSERT 0 1";
    check_script(&cluster, script).await;
    sleep(EXPIRY_TIME).await;
    check_script(&cluster, "1: SELECT id FROM events => [1]").await;
}

#[tokio::test(start_paused = true)]
async fn rows_expire_although_their_ids_exceed_the_memory_limit() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 32 << 20;
    let schema = "CREATE TABLE events (day DATE)";
    let cluster = TestCluster::start_with(topology, schema, 1, configure).await.unwrap();
    let insert = "INSERT INTO events SELECT DATE '2021-01-01' FROM generate_series(1, 100000)";
    for _ in 0..30 {
        cluster.run_sql(NodeId(0), insert).await.unwrap();
    }
    let script = "
        0: INSERT INTO events VALUES (current_date) => INSERT 0 1
        0: ALTER TABLE events SET (retention = '90 days', retention_column = 'day') => ALTER TABLE";
    check_script(&cluster, script).await;
    sleep(2 * EXPIRY_TIME).await;
    check_script(&cluster, "0: SELECT count(*) FROM events => [1]").await;
}

#[tokio::test(start_paused = true)]
async fn expiry_waits_for_a_replacement_of_the_fragment() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    let insert =
        "INSERT INTO events VALUES (1, now()), (2, now() - INTERVAL '90 days' + INTERVAL '5 s')";
    for deletion in ["DELETE FROM events WHERE cutwise_node = current_node()", "TRUNCATE events"] {
        let mut session = cluster.open_session(NodeId(0));
        session.run_sql(&format!("SET cutwise.scope = 'local'; {insert}")).await.unwrap();
        session.run_sql(&format!("BEGIN; {deletion}; {insert}")).await.unwrap();
        sleep(2 * EXPIRY_TIME).await;
        session.run_sql("COMMIT").await.unwrap();
        sleep(EXPIRY_TIME).await;
        check_script(&cluster, "0: SELECT id FROM events => [1]").await;
    }
}
