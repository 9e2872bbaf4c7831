//! Statements and transactions that write to several homes.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, SqlState};
use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{
    SCHEMA, build_ring, check_on_new_cluster, check_script, run_statement, start_cluster,
};
use crate::stale_catalogs::{SECOND, partition_nodes};

/// Gives each node of the ring the ids 1 to 3.
const FILL: &str = "INSERT INTO counters (cutwise_node, id) \
                    SELECT node, id FROM cutwise.nodes, generate_series(1, 3) AS id";
const INCREMENT: &str = "UPDATE counters SET total = total + 1";
const TOTALS: &str = "SELECT count(*), min(total), max(total) FROM counters";

async fn start_filled_cluster() -> TestCluster {
    let cluster = start_cluster().await;
    cluster.run_sql(NodeId(0), FILL).await.unwrap();
    cluster
}

/// Returns whether [`INCREMENT`] has changed all rows. Otherwise it must have changed none.
async fn check_increment_is_atomic(cluster: &TestCluster, node: NodeId) -> bool {
    let totals = run_statement(&mut cluster.open_session(node), TOTALS).await;
    assert!(totals == "[12|0|0]" || totals == "[12|1|1]", "{totals}");
    totals == "[12|1|1]"
}

async fn wait_for_undecided_write(cluster: &TestCluster, node: NodeId) {
    let mut snapshots = cluster.get_node(node).unwrap().catalog.watch_snapshot();
    let numbering = snapshots.wait_for(|catalog| catalog.iterate_distributed_writes().count() > 0);
    numbering.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn each_statement_changes_every_matching_home() {
    check_on_new_cluster(&format!(
        "0: {FILL} => INSERT 0 12
         0: INSERT INTO regions (cutwise_node, name) VALUES ('s001', '2') => INSERT 0 1
         3: UPDATE counters SET total = id * 10, id = 4 - id WHERE cutwise_node <> 's003' => UPDATE 9
         2: DELETE FROM counters WHERE id::text IN (SELECT name FROM regions) AND total = 0 RETURNING cutwise_node, * => [s003|2|0]
         1: UPDATE counters SET total = total + 1 FROM regions, generate_series(1, 2) WHERE id::text = name RETURNING counters.cutwise_node, total, name => [s001|21|2, s000|21|2, s002|21|2]
         1: WITH top AS MATERIALIZED (SELECT max(total) FROM counters) DELETE FROM counters WHERE total = (SELECT * FROM top) => DELETE 3
         0: UPDATE counters SET id = 3 WHERE id = 1 => 23505
         0: UPDATE counters SET total = NULL WHERE cutwise_node > 's001' => 23502
         0: UPDATE counters SET total = 1 / (total - 21) => 22012
         0: DELETE FROM counters WHERE id = 9 => DELETE 0
         0: SELECT count(*), sum(total) FROM counters => [8|93]
         2: UPDATE regions SET name = 'north' => UPDATE 1
         0: CREATE TEMPORARY TABLE notes AS SELECT 1 AS id => SELECT 1
         0: TRUNCATE counters, notes, regions => TRUNCATE TABLE
         0: SELECT count(*) FROM (SELECT id FROM counters UNION ALL SELECT 1 FROM regions UNION ALL TABLE notes) => [0]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn inserted_rows_go_to_the_homes_that_they_name() {
    check_on_new_cluster(&format!(
        "0: {FILL} => INSERT 0 12
         1: CREATE TABLE sums AS SELECT sum(id) AS total, cutwise_node, count(*) FROM counters GROUP BY 2 => SELECT 4
         2: SELECT cutwise_node, * FROM sums ORDER BY 1 => [s000|6|3, s001|6|3, s002|6|3, s003|6|3]
         1: CREATE TABLE pinned WITH (nodes = 's002') AS SELECT 's002' AS cutwise_node, 7 AS id => SELECT 1
         1: CREATE TABLE wrong WITH (nodes = 's002') AS SELECT cutwise_node, id FROM counters => 0A000 home nodes are s002
         1: CREATE TABLE wrong AS SELECT 1 AS cutwise_node, 2 AS id => 42804
         0: SELECT table_name FROM cutwise.tables ORDER BY 1 => [counters, pinned, regions, sums]
         3: INSERT INTO counters (cutwise_node, id) SELECT 's00' || id, 10 + right(cutwise_node, 1)::int FROM counters => INSERT 0 12
         3: SELECT cutwise_node, count(*) FROM counters GROUP BY 1 ORDER BY 1 => [s000|3, s001|7, s002|7, s003|7]
         0: INSERT INTO counters (cutwise_node, id) SELECT cutwise_node, id + 1 FROM counters WHERE id < 9 => 23505
         0: INSERT INTO counters (cutwise_node, id) SELECT cutwise_node, id + 1 FROM counters WHERE id < 9 ON CONFLICT DO NOTHING => INSERT 0 4
         0: INSERT INTO counters (cutwise_node, id, total) VALUES ('s000', 4, 5), ('s001', 5, 5) ON CONFLICT (id) DO UPDATE SET total = excluded.total + 1 RETURNING cutwise_node, * => [s000|4|6, s001|5|5]
         0: INSERT INTO counters (cutwise_node, id) SELECT nullif(cutwise_node, 's002'), 99 FROM sums => 23502 cutwise_node
         0: INSERT INTO counters (cutwise_node, id) SELECT cutwise_node || 'x', 99 FROM sums => 42704
         0: SELECT count(*) FROM counters => [29]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn replicated_table_is_a_source_but_no_further_target() {
    check_on_new_cluster(&format!(
        "0: {FILL} => INSERT 0 12
         0: CREATE TABLE rates WITH (distribution = 'replicated') AS SELECT 2 AS id, 7 AS rate => SELECT 1
         1: UPDATE counters SET total = rate FROM rates WHERE rates.id = counters.id => UPDATE 4
         2: INSERT INTO counters (cutwise_node, id) SELECT node, rate FROM rates, cutwise.nodes => INSERT 0 4
         3: UPDATE rates SET rate = (SELECT sum(total) FROM counters) RETURNING rate => [28]
         0: UPDATE rates SET rate = 0; {INCREMENT} => 0A000 replicated
         0: {INCREMENT}; UPDATE rates SET rate = 0 => 0A000 replicated
         0: TRUNCATE rates, counters => 0A000 replicated
         0: CREATE TABLE wrong WITH (distribution = 'replicated') AS SELECT cutwise_node, id FROM counters => 0A000 replicated
         0: {TOTALS} => [16|0|7]
         0: TABLE rates => [2|28]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn transaction_writes_to_several_homes_and_honours_savepoints() {
    check_on_new_cluster(&format!(
        "0: {FILL} => INSERT 0 12
         0: BEGIN; UPDATE counters SET total = -5 WHERE cutwise_node = 's001' AND id = 1 => UPDATE 1
         0: UPDATE counters SET total = -(SELECT min(total) FROM counters WHERE cutwise_node = 's001') WHERE cutwise_node = 's002' AND id = 1 => UPDATE 1
         0: SAVEPOINT first; DELETE FROM counters WHERE cutwise_node IN ('s000', 's001', 's003') AND total <= 0 => DELETE 9
         0: ROLLBACK TO first; INSERT INTO counters (cutwise_node, id) VALUES ('s000', 4), ('s003', 1) => 23505
         0: ROLLBACK TO first; CREATE TABLE other (id INTEGER) => 0A000 DDL
         0: ROLLBACK TO first; INSERT INTO counters (id) VALUES (5) => INSERT 0 1
         1: {TOTALS} => [12|0|0]
         0: COMMIT => COMMIT
         1: {TOTALS} => [13|-5|5]
         0: BEGIN; {INCREMENT} => UPDATE 13
         3: DELETE FROM counters WHERE cutwise_node = 's003' AND id = 1 => DELETE 1
         0: COMMIT => 40001
         0: BEGIN; TRUNCATE counters; ROLLBACK => ROLLBACK
         0: BEGIN; CREATE TABLE draft AS SELECT cutwise_node, id FROM counters; ALTER TABLE draft RENAME TO ids => ALTER TABLE
         0: SAVEPOINT second; DELETE FROM counters => 0A000 DDL
         0: ROLLBACK TO second; INSERT INTO ids (cutwise_node, id) VALUES ('s002', 9); COMMIT => COMMIT
         2: SELECT count(*), count(DISTINCT cutwise_node) FROM ids => [13|4]
         1: {TOTALS} => [12|-5|5]"
    ))
    .await;
}

#[tokio::test(start_paused = true)]
async fn write_needs_its_privileges_and_hides_keys_from_a_role_that_cannot_read_them() {
    let cluster = start_filled_cluster().await;
    let script =
        "0: CREATE ROLE clerk PASSWORD 'example'; GRANT UPDATE ON counters TO clerk => GRANT
         1@clerk: DELETE FROM counters => 42501
         1@clerk: UPDATE counters SET total = 1 WHERE id = 1 => 42501
         1@clerk: BEGIN; UPDATE counters SET total = 1 => UPDATE 12
         0: REVOKE UPDATE ON counters FROM clerk; DROP ROLE clerk => DROP ROLE
         1@clerk: COMMIT => 42501 was dropped
         0: CREATE ROLE clerk PASSWORD 'example'; GRANT UPDATE ON counters TO clerk => GRANT
         0: DELETE FROM counters WHERE cutwise_node <> 's002' AND id > 1 => DELETE 6
         0: SELECT count(*), max(total) FROM counters => [6|0]";
    check_script(&cluster, script).await;
    let mut session = cluster.get_node(NodeId(1)).unwrap().open_session("clerk");
    let error = run_statement(&mut session, "UPDATE counters SET id = 77").await;
    assert!(error.starts_with("23505") && !error.contains("77"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn only_the_homes_with_matching_rows_are_needed() {
    let cluster = start_filled_cluster().await;
    check_script(
        &cluster,
        "2: DELETE FROM counters WHERE cutwise_node = 's002' AND id = 1 => DELETE 1",
    )
    .await;
    cluster.crash_node(NodeId(2));
    sleep(6 * SECOND).await;
    let script = "0: DELETE FROM counters WHERE id = 2 => 57P03 counters on node s002
                  0: DELETE FROM counters WHERE id = 1 => DELETE 3
                  1: SELECT id, count(*) FROM counters GROUP BY 1 ORDER BY 1 => [2|4, 3|4]";
    check_script(&cluster, script).await;
}

/// The victim stays down, so that its replicas must answer, and then returns with the disk of the crash
/// or with an empty one.
#[tokio::test(start_paused = true)]
async fn write_is_atomic_if_any_node_crashes_at_any_instant() {
    let mut outcomes = BTreeSet::new();
    for victim in [NodeId(0), NodeId(1), NodeId(2)] {
        for delay_ms in (0..).step_by(9) {
            let cluster = start_filled_cluster().await;
            let mut session = cluster.open_session(NodeId(0));
            let mut write = Box::pin(session.run_sql(INCREMENT));
            let early_result = timeout(Duration::from_millis(delay_ms), &mut write).await;
            let is_finished = early_result.is_ok();
            cluster.crash_node(victim);
            let result = match early_result {
                Ok(result) => result,
                Err(_) => write.await,
            };
            let is_committed = check_increment_is_atomic(&cluster, NodeId(3)).await;
            match result.map_err(|error| error.state) {
                Err(SqlState::OUTCOME_UNKNOWN) => {}
                result => assert_eq!(result.is_ok(), is_committed, "{victim:?} at {delay_ms} ms"),
            }
            if delay_ms % 2 == 0 {
                cluster.replace_machine(victim);
            }
            cluster.start_node(victim).await.unwrap();
            sleep(10 * SECOND).await;
            assert_eq!(check_increment_is_atomic(&cluster, victim).await, is_committed);
            outcomes.insert((victim, is_committed));
            if is_finished {
                break;
            }
        }
    }
    assert_eq!(outcomes.len(), 6);
}

/// Half of the voters stop, so nobody can decide.
#[tokio::test(start_paused = true)]
async fn undecided_write_blocks_reads_and_its_own_keys_but_no_other_insert() {
    let topology = Topology::generate(TopologyKind::Clique, 4, 1).unwrap();
    let schema = "CREATE TABLE counters (id INTEGER PRIMARY KEY, total BIGINT NOT NULL DEFAULT 0);
                  CREATE TABLE notes (id INTEGER)";
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    cluster.run_sql(NodeId(0), FILL).await.unwrap();
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
    let home = NodeId(3);
    let partner =
        catalog.get_candidates(home).iter().copied().find(|&node| node != NodeId(0)).unwrap();
    let stopped_nodes = [0, 1, 2].map(NodeId).into_iter().filter(|&node| node != partner);
    let count_stored_rows = || {
        let status = cluster.get_node(home).unwrap().store.get_own_status();
        status.tables.iter().map(|table| table.row_count).sum::<u64>()
    };
    tokio::select! {
        result = cluster.run_sql(NodeId(0), "UPDATE counters SET id = id + 10 WHERE id < 3") => {
            panic!("{:?}", result.map(|result| result.tag))
        }
        () = async { while count_stored_rows() == 3 { sleep(Duration::from_millis(1)).await } } => {}
    }
    stopped_nodes.clone().for_each(|node| cluster.crash_node(node));
    let start_time = Instant::now();
    let script =
        "3: SET cutwise.scope = 'local'; INSERT INTO counters (id) VALUES (4) => INSERT 0 1
         3: INSERT INTO counters (id) VALUES (3), (5) ON CONFLICT DO NOTHING => INSERT 0 1
         3: BEGIN; INSERT INTO counters (id) VALUES (6); COMMIT => COMMIT
         3: INSERT INTO counters (id) VALUES (3) => 23505
         3: INSERT INTO counters (id) SELECT generate_series(100, 50099) => INSERT 0 50000";
    check_script(&cluster, script).await;
    assert!(start_time.elapsed() < SECOND, "{:?}", start_time.elapsed());
    let script = "3: INSERT INTO counters (id) VALUES (1) => 57P03 several homes
         3: INSERT INTO counters (id) VALUES (11) ON CONFLICT DO NOTHING => 57P03 several homes
         3: INSERT INTO counters (id) SELECT generate_series(-50000, 1) => 57P03 several homes
         3: SELECT count(*) FROM counters WHERE cutwise_node = 's003' => 57P03 several homes";
    check_script(&cluster, script).await;
    let script = "3: INSERT INTO notes VALUES (1) => INSERT 0 1
         3: SET cutwise.scope = 'local'; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE notes => [1]
         3b: INSERT INTO notes VALUES (2) => INSERT 0 1
         3: TABLE notes => [1]
         3: TABLE counters => 57P03 lacks table
         3: ROLLBACK => ROLLBACK
         3: SET cutwise.scope = 'local'; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE counters => 57P03 several homes";
    check_script(&cluster, script).await;
    cluster.start_node(home).await.unwrap();
    for node in stopped_nodes {
        cluster.start_node(node).await.unwrap();
    }
    sleep(30 * SECOND).await;
    let script = "3: INSERT INTO counters (id) VALUES (11) => INSERT 0 1
         1: SELECT id, count(*) FROM counters WHERE id < 100 GROUP BY 1 ORDER BY 1 => [1|4, 2|4, 3|4, 4|1, 5|1, 6|1, 11|1]";
    check_script(&cluster, script).await;
    assert_eq!(count_stored_rows(), 50_007 + 2);
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_all_succeed_and_no_query_sees_half_of_one() {
    let cluster = &start_filled_cluster().await;
    let write = async |node: u16, text: &str| {
        for _ in 0..5 {
            cluster.run_sql(NodeId(node), text).await.unwrap();
        }
    };
    let local_update = "UPDATE counters SET total = total WHERE cutwise_node = current_node()";
    let writes = [(0, INCREMENT), (1, INCREMENT), (2, INCREMENT), (3, local_update)];
    let read = async {
        loop {
            let text = "SELECT count(*), count(DISTINCT total) FROM counters";
            assert_eq!(run_statement(&mut cluster.open_session(NodeId(3)), text).await, "[12|1]");
        }
    };
    tokio::select! {
        _ = join_all(writes.map(|(node, text)| write(node, text))) => {}
        () = read => {}
    }
    check_script(cluster, &format!("0: {TOTALS} => [12|15|15]")).await;
}

#[tokio::test(start_paused = true)]
async fn frequent_changes_on_one_home_do_not_starve_a_write_to_all() {
    let upsert = "INSERT INTO counters (cutwise_node, id) VALUES ('s002', 9) \
                  ON CONFLICT (id) DO UPDATE SET total = counters.total";
    for (node, text) in
        [(2, upsert), (1, upsert), (3, "UPDATE counters SET total = total WHERE id = 9")]
    {
        let cluster = &start_filled_cluster().await;
        cluster.run_sql(NodeId(2), upsert).await.unwrap();
        let change_one_row = async {
            loop {
                cluster.run_sql(NodeId(node), text).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        let increment_all_rows = async {
            for _ in 0..10 {
                cluster.run_sql(NodeId(0), INCREMENT).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = change_one_row => {}
            () = increment_all_rows => {}
        }
        check_script(cluster, &format!("0: {TOTALS} => [13|10|10]")).await;
    }
}

/// The commits in flight at the start of a priority last for several round trips.
#[tokio::test(start_paused = true)]
async fn upserts_over_high_latency_links_do_not_starve_a_write_to_all() {
    let mut file = build_ring().to_file();
    file.links.iter_mut().for_each(|link| link.latency_ms = 100.0);
    let cluster = &TestCluster::start(file.build_topology().unwrap(), SCHEMA, 1).await.unwrap();
    cluster.run_sql(NodeId(0), FILL).await.unwrap();
    let upsert_rows = async |client_index: usize| {
        let mut random = ChaCha8Rng::seed_from_u64(client_index as u64);
        loop {
            let (home, id) = (random.random_range(0..4usize), random.random_range(1..=2usize));
            let text = format!(
                "INSERT INTO counters (cutwise_node, id) VALUES ('s00{home}', {id}) \
                 ON CONFLICT (id) DO UPDATE SET total = counters.total"
            );
            cluster.run_sql(NodeId((client_index % 4) as _), &text).await.unwrap();
        }
    };
    let increment_all_rows = async {
        for _ in 0..10 {
            cluster.run_sql(NodeId(3), INCREMENT).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..6).map(upsert_rows)) => {}
        () = increment_all_rows => {}
    }
    check_script(cluster, &format!("0: {TOTALS} => [12|10|10]")).await;
}

#[tokio::test(start_paused = true)]
async fn a_minority_does_not_delay_upserts_for_a_write_with_priority() {
    let cluster = &start_filled_cluster().await;
    let upsert = "INSERT INTO counters (cutwise_node, id) VALUES ('s002', 1) \
                  ON CONFLICT (id) DO UPDATE SET total = counters.total";
    let repeat_statement = async |node, text| loop {
        cluster.run_sql(NodeId(node), text).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    };
    let mut snapshots = cluster.get_node(NodeId(2)).unwrap().catalog.watch_snapshot();
    let priority = snapshots.wait_for(|catalog| {
        catalog.iterate_distributed_writes().any(|(_, write)| write.has_priority)
    });
    tokio::select! {
        biased;
        _ = priority => partition_nodes(cluster, &[2, 3]),
        _ = repeat_statement(2, upsert) => {}
        _ = repeat_statement(0, INCREMENT) => {}
    }
    sleep(5 * SECOND).await;
    assert!(snapshots.borrow().iterate_distributed_writes().any(|(_, write)| write.has_priority));
    let start_time = Instant::now();
    cluster.run_sql(NodeId(2), upsert).await.unwrap();
    assert!(start_time.elapsed() < SECOND, "the upsert took {:?}", start_time.elapsed());
}

/// The deleted ids are too scattered for a log entry, and the new rows too many.
#[tokio::test(start_paused = true)]
async fn large_intent_survives_checkpoints_and_reaches_a_replica_with_an_empty_disk() {
    let cluster = start_cluster().await;
    let fill = FILL.replace("(1, 3)", "(1, 40000)");
    cluster.run_sql(NodeId(0), &fill).await.unwrap();
    let mut session = cluster.open_session(NodeId(0));
    let write = session.run_sql("UPDATE counters SET total = 1 WHERE id % 2 = 0");
    let home = NodeId(2);
    // The home logs its intent, and learns of the outcome only after its replicas.
    let interrupt = async {
        wait_for_undecided_write(&cluster, home).await;
        let store = cluster.get_node(home).unwrap().store.clone();
        while store.get_own_status().tables[0].row_count == 40_000 {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(12)).await;
        cluster.crash_node(home);
    };
    tokio::join!(write, interrupt).0.unwrap();
    sleep(10 * SECOND).await;
    for replica in [NodeId(1), NodeId(3)] {
        cluster.replace_machine(replica);
        cluster.start_node(replica).await.unwrap();
        sleep(60 * SECOND).await;
        cluster.start_node(replica).await.unwrap();
        sleep(60 * SECOND).await;
    }
    let script = "0: SELECT count(*), sum(total) FROM counters => [160000|80000]";
    check_script(&cluster, script).await;
    cluster.replace_machine(home);
    cluster.start_node(home).await.unwrap();
    sleep(60 * SECOND).await;
    check_script(&cluster, script).await;
    assert_eq!(cluster.get_node(home).unwrap().store.get_own_status().tables[0].row_count, 40_000);
}

#[tokio::test(start_paused = true)]
async fn ddl_at_any_instant_precedes_or_follows_the_whole_write() {
    for ddl in [
        "ALTER TABLE counters ADD COLUMN note TEXT",
        "ALTER TABLE counters RENAME COLUMN id TO number",
        "BEGIN; CREATE TABLE copy AS SELECT cutwise_node, * FROM counters; DROP TABLE counters; \
         ALTER TABLE copy RENAME TO counters; COMMIT",
    ] {
        for delay_ms in (0..300).step_by(20) {
            let cluster = start_filled_cluster().await;
            let write = async {
                sleep(Duration::from_millis(150)).await;
                cluster.run_sql(NodeId(0), INCREMENT).await
            };
            let change = async {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.run_sql(NodeId(2), ddl).await
            };
            let (write, change) = tokio::join!(write, change);
            write.unwrap();
            assert!(
                change.err().is_none_or(|error| error.state == SqlState::SERIALIZATION_FAILURE)
            );
            assert!(check_increment_is_atomic(&cluster, NodeId(1)).await, "{ddl} at {delay_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_table_has_all_its_rows_or_does_not_exist() {
    const CREATION: &str = "CREATE TABLE copy AS SELECT cutwise_node, * FROM counters";
    for victim in [NodeId(0), NodeId(2)] {
        for delay_ms in (0..).step_by(17) {
            let cluster = start_filled_cluster().await;
            let mut session = cluster.open_session(NodeId(0));
            let mut write = Box::pin(session.run_sql(CREATION));
            if timeout(Duration::from_millis(delay_ms), &mut write).await.is_ok() {
                break;
            }
            cluster.start_node(victim).await.unwrap();
            let result = write.await;
            sleep(10 * SECOND).await;
            let count =
                run_statement(&mut cluster.open_session(NodeId(1)), "SELECT count(*) FROM copy")
                    .await;
            assert!(count == "[12]" || count.starts_with("42P01") && result.is_err(), "{count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_concurrent_refills_of_an_empty_table_commits() {
    let on_one_home = "INSERT INTO counters (cutwise_node, id) VALUES ('s002', 7)";
    let other_ids = FILL.replace("(1, 3)", "(4, 6)");
    for (deletion, insertion, row_count) in [
        ("TRUNCATE counters", other_ids.as_str(), 12),
        ("DELETE FROM counters", &other_ids, 12),
        ("TRUNCATE counters", on_one_home, 1),
        ("TRUNCATE counters", "INSERT INTO counters VALUES (7)", 1),
        ("TRUNCATE counters", "CREATE TABLE log (id INTEGER); INSERT INTO counters VALUES (7)", 1),
    ] {
        let refill = format!("BEGIN; {deletion}; {insertion} => INSERT 0 {row_count}");
        for (winner, loser, expected) in [(0, 3, 12), (3, 0, row_count)] {
            check_on_new_cluster(&format!(
                "0: BEGIN; {deletion}; {FILL} => INSERT 0 12
                 3: {refill}
                 {winner}: COMMIT => COMMIT
                 {loser}: COMMIT => 40001 replaced the rows
                 1: SELECT count(*) FROM counters => [{expected}]
                 {loser}: {deletion}; {FILL} => INSERT 0 12
                 {winner}: {deletion}; {other_ids} => INSERT 0 12
                 1: SELECT count(*), min(id) FROM counters => [12|4]"
            ))
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refills_of_a_pinned_table_conflict_from_any_node_and_a_rolled_back_one_does_not() {
    check_on_new_cluster(&format!(
        "0: BEGIN; TRUNCATE regions; INSERT INTO regions (cutwise_node, name) VALUES ('s001', 'a') => INSERT 0 1
         1: BEGIN; TRUNCATE regions; INSERT INTO regions VALUES ('b'); COMMIT => COMMIT
         0: COMMIT => 40001 replaced the rows
         0: BEGIN; SAVEPOINT first; TRUNCATE counters; ROLLBACK TO first; INSERT INTO counters VALUES (9) => INSERT 0 1
         1: TRUNCATE counters; {FILL} => INSERT 0 12
         0: COMMIT; SELECT count(*) FROM counters => [13]"
    ))
    .await;
}

/// Node 3 relays the steps for nodes 4 and 5, and is no home of the write.
#[tokio::test(start_paused = true)]
async fn step_runs_once_on_each_home_if_a_relay_fails_at_any_instant() {
    let pairs = [(0, 3), (3, 4), (3, 5), (4, 5), (0, 1), (1, 2), (2, 6), (6, 5), (4, 6)];
    let insertion = "INSERT INTO events (cutwise_node, id) SELECT cutwise_node, id + 1 FROM events";
    for is_crash in [true, false] {
        for delay_ms in (0..).step_by(7) {
            let topology = Topology::from_pairs(7, &pairs).unwrap();
            let cluster =
                TestCluster::start(topology, "CREATE TABLE events (id INTEGER)", 1).await.unwrap();
            let fill = "0: INSERT INTO events (cutwise_node, id) VALUES ('s004', 1), ('s005', 1), ('s006', 1) => INSERT 0 3";
            check_script(&cluster, fill).await;
            sleep(5 * SECOND).await;
            let mut session = cluster.open_session(NodeId(0));
            let mut write = Box::pin(session.run_sql(insertion));
            if timeout(Duration::from_millis(delay_ms), &mut write).await.is_ok() {
                break;
            }
            match is_crash {
                true => cluster.crash_node(NodeId(3)),
                false => partition_nodes(&cluster, &[3]),
            }
            assert_eq!(write.await.unwrap().tag, "INSERT 0 3", "at {delay_ms} ms");
            check_script(&cluster, "6: SELECT count(*), sum(id) FROM events => [6|9]").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn statement_that_waits_for_a_home_gives_its_number_back() {
    let cluster = start_filled_cluster().await;
    cluster.crash_node(NodeId(2));
    sleep(6 * SECOND).await;
    let insert_rows = async |node, home: &str| {
        let text = format!(
            "SET cutwise.unavailable_timeout = '{}s'; \
             INSERT INTO counters (cutwise_node, id) VALUES ('s001', 1{node}), ('{home}', 1{node})",
            if node == 0 { 60 } else { 5 }
        );
        cluster.run_sql(NodeId(node), &text).await.unwrap();
    };
    let write_to_running_homes = async {
        wait_for_undecided_write(&cluster, NodeId(3)).await;
        insert_rows(3, "s000").await;
        cluster.start_node(NodeId(2)).await.unwrap();
    };
    tokio::join!(insert_rows(0, "s002"), write_to_running_homes);
    check_script(&cluster, &format!("0: {TOTALS} => [16|0|0]")).await;
}

/// The `TRUNCATE` deletes no row, and the `INSERT` must still not be repeated by itself.
#[tokio::test(start_paused = true)]
async fn concurrent_refills_in_implicit_transactions_leave_the_rows_of_one() {
    let cluster = &start_cluster().await;
    let refill = async |node: u16| {
        let insertion = FILL.replace("(1, 3)", &format!("({node}, {node})"));
        cluster.run_sql(NodeId(node), &format!("TRUNCATE counters; {insertion}")).await.is_ok()
    };
    assert_eq!(join_all([0, 2].map(refill)).await.iter().filter(|&&is_ok| is_ok).count(), 1);
    check_script(cluster, "1: SELECT count(*), count(DISTINCT id) FROM counters => [4|1]").await;
}

#[tokio::test(start_paused = true)]
async fn two_homes_that_replicate_each_other_use_both_directions_of_their_link() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let cluster =
        &TestCluster::start(topology, "CREATE TABLE events (id BIGINT)", 1).await.unwrap();
    sleep(5 * SECOND).await;
    let time_insertion = async |node: u16, delay: Duration, factor: u32| {
        sleep(delay).await;
        let (start_time, rows) = (Instant::now(), "generate_series(1::bigint, 60000) AS id");
        let text = format!("INSERT INTO events SELECT id * id * {factor} % 2147483647 FROM {rows}");
        cluster.run_sql(NodeId(node), &text).await.unwrap();
        start_time.elapsed()
    };
    let single_time = time_insertion(0, Duration::ZERO, 1_000_003).await;
    let times = tokio::join!(
        time_insertion(0, SECOND, 1_000_033),
        time_insertion(1, SECOND * 6 / 5, 1_000_037)
    );
    assert!(
        times.0.max(times.1) < single_time.mul_f64(1.2),
        "{times:?}, and {single_time:?} alone"
    );
}

#[tokio::test(start_paused = true)]
async fn truncation_of_several_tables_conflicts_with_a_refill_on_the_only_home_of_one() {
    let insertion = "INSERT INTO regions (cutwise_node, name) VALUES ('s001', 'a') => INSERT 0 1";
    for (node, winner, loser) in
        [(0, "0a", "1b"), (0, "1b", "0a"), (1, "1a", "1b"), (1, "1b", "1a")]
    {
        check_on_new_cluster(&format!(
            "1b: BEGIN; TRUNCATE regions; {insertion}
             {node}a: BEGIN; TRUNCATE counters, regions; {insertion}
             {winner}: COMMIT => COMMIT
             {loser}: COMMIT => 40001 replaced the rows
             {node}a: TRUNCATE counters, regions; {insertion}
             2: TABLE regions => [a]"
        ))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn continuous_writes_to_several_tables_do_not_starve_a_read() {
    let mut file = build_ring().to_file();
    file.links.iter_mut().for_each(|link| link.latency_ms = 40.0);
    let tables = (0..12).map(|index| format!("CREATE TABLE events_{index} (id INTEGER);"));
    let schema = String::from_iter(tables) + SCHEMA;
    let cluster = &TestCluster::start(file.build_topology().unwrap(), &schema, 1).await.unwrap();
    let insert_rows = async |index: u16| {
        let mut random = ChaCha8Rng::seed_from_u64(index.into());
        let text = format!(
            "INSERT INTO events_{index} (cutwise_node, id) VALUES ('s001', 1), ('s003', 1)"
        );
        loop {
            sleep(Duration::from_millis(random.random_range(0..200))).await;
            cluster.run_sql(NodeId(index % 4), &text).await.unwrap();
        }
    };
    let take_snapshots = async {
        let transaction = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE counters; \
                           SELECT count(*) % 2 FROM events_7";
        let counts = (0..12).map(|index| format!("(SELECT count(*) FROM events_{index}) % 2"));
        let query = format!("SELECT {}", Vec::from_iter(counts).join(" + "));
        for (node, text) in (0..4).flat_map(|node| [(node, transaction), (node, &query)]) {
            sleep(3 * SECOND).await;
            let mut session = cluster.open_session(NodeId(node));
            let rows = timeout(15 * SECOND, run_statement(&mut session, text)).await;
            assert_eq!(rows.as_deref(), Ok("[0]"), "{text} on node {node}");
        }
        cluster.run_sql(NodeId(2), "SELECT pg_create_restore_point('busy')").await.unwrap();
    };
    tokio::select! {
        biased;
        _ = join_all((0..12).map(insert_rows)) => {}
        () = take_snapshots => {}
    }
}
