//! Tables with a copy on every node.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::Disk;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::harness::{build_ring, check_script, run_statement};

const SCHEMA: &str = "
    CREATE TABLE tariffs (name TEXT PRIMARY KEY, rate INTEGER NOT NULL) WITH (distribution = 'replicated');
    CREATE TABLE meters (id INTEGER, tariff TEXT);";
const ROWS: &str = "
    0: INSERT INTO tariffs VALUES ('day', 3), ('night', 1), ('unused', 9) => INSERT 0 3
    1: INSERT INTO meters VALUES (1, 'day'), (2, 'night') => INSERT 0 2
    2: INSERT INTO meters VALUES (3, 'day'), (4, 'unknown') => INSERT 0 2";
/// Longer than the idle time of a write window.
const IDLE_TIME: Duration = Duration::from_secs(25);

async fn start_cluster(topology: Topology) -> TestCluster {
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    check_script(&cluster, ROWS).await;
    cluster
}

async fn start_mesh() -> TestCluster {
    start_cluster(Topology::generate(TopologyKind::Grid, 9, 1).unwrap()).await
}

async fn run_sql(cluster: &TestCluster, node: u16, text: &str) -> String {
    run_statement(&mut cluster.open_session(NodeId(node)), text).await
}

fn count_files(cluster: &TestCluster, node: u16) -> usize {
    let names = cluster.get_disk(NodeId(node)).list_files().unwrap();
    names.iter().filter(|name| name.starts_with("replicated-")).count()
}

/// Inserts rows that compress to about 10 bytes each.
fn format_large_insert(row_count: usize) -> String {
    format!(
        "INSERT INTO tariffs SELECT 'n' || (i * i * 7919 + i * 104729) % 999999999989 || '-' || i, 0 \
         FROM generate_series(1::bigint, {row_count}) AS i"
    )
}

#[tokio::test(start_paused = true)]
async fn each_row_counts_once_in_every_operator() {
    let script = "
        3: SELECT count(*), sum(rate) FROM tariffs => [3|13]
        3: SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff => [7]
        3: SELECT id, rate FROM meters LEFT JOIN tariffs ON name = tariff ORDER BY 1 => [1|3, 2|1, 3|3, 4|NULL]
        3: SELECT name, count(id) FROM tariffs LEFT JOIN meters ON name = tariff GROUP BY 1 ORDER BY 1 => [day|2, night|1, unused|0]
        3: SELECT count(*) FROM tariffs FULL JOIN meters ON name = tariff => [5]
        3: SELECT name FROM tariffs WHERE NOT EXISTS (SELECT FROM meters WHERE tariff = name) => [unused]
        3: SELECT count(*) FROM tariffs WHERE name IN (SELECT tariff FROM meters) => [2]
        3: SELECT count(*) FROM (SELECT name FROM tariffs UNION ALL SELECT tariff FROM meters) AS u => [7]
        3: SELECT count(*) FROM meters WHERE id < (SELECT max(rate) / 3 FROM tariffs) => [2]
        3: SELECT count(*) FROM tariffs AS a, tariffs AS b, meters => [36]
        3: SELECT name, rank() OVER (ORDER BY rate) FROM tariffs ORDER BY 1 => [day|2, night|1, unused|3]
        3: SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff WHERE cutwise_node = 's001' => [4]
        3: SELECT cutwise_node FROM tariffs => 42703
        0: CREATE VIEW bills AS SELECT id, rate FROM meters JOIN tariffs ON name = tariff => CREATE VIEW
        2: SET cutwise.scope = 'local' => SET
        2: SELECT * FROM bills => [3|3]
        2: SELECT count(*) FROM tariffs => [3]
        0: ANALYZE => ANALYZE
        0: SELECT distribution, nodes FROM cutwise.tables WHERE table_name = 'tariffs' => [replicated|NULL]";
    check_script(&start_cluster(build_ring()).await, script).await;
}

#[tokio::test(start_paused = true)]
async fn a_join_sends_no_row_of_the_table() {
    let cluster = start_mesh().await;
    run_sql(&cluster, 0, &format_large_insert(5000)).await;
    for node in 0..9 {
        let text = "INSERT INTO meters SELECT i, 'day' FROM generate_series(1, 20000) AS i";
        run_sql(&cluster, node, text).await;
    }
    let text = "SELECT sum(rate * id % 7) FROM meters JOIN tariffs ON name = tariff AND id > rate";
    let plan = run_sql(&cluster, 8, &format!("EXPLAIN {text}")).await;
    assert!(!plan.contains("Broadcast") && !plan.contains("Lookup"), "{plan}");
    // Meter 2 has the rate 1.
    let expected: i64 = 2 + 9 * (4..=20000).map(|id| 3 * id % 7).sum::<i64>();
    assert_eq!(run_sql(&cluster, 8, text).await, format!("[{expected}]"));
}

#[tokio::test(start_paused = true)]
async fn any_node_changes_rows_under_one_primary_key() {
    let script = "
        1: INSERT INTO tariffs VALUES ('day', 5) => 23505
        1: INSERT INTO tariffs VALUES ('peak', NULL) => 23502
        2: INSERT INTO tariffs VALUES ('day', 5), ('peak', 8) ON CONFLICT (name) DO UPDATE SET rate = excluded.rate => INSERT 0 2
        3: UPDATE tariffs SET rate = rate + 1 WHERE name IN (SELECT tariff FROM meters WHERE id = 2) RETURNING * => [night|2]
        0: DELETE FROM tariffs WHERE rate = 9 => DELETE 1
        1: SELECT * FROM tariffs ORDER BY 1 => [day|5, night|2, peak|8]
        1: UPDATE meters SET id = rate FROM tariffs WHERE name = tariff AND cutwise_node = 's002' => UPDATE 1
        3: INSERT INTO meters SELECT rate, name FROM tariffs WHERE rate = 8 => INSERT 0 1
        0: SELECT sum(id) FROM meters => [20]
        0: SET cutwise.home = 's002' => SET
        0: INSERT INTO tariffs SELECT DISTINCT tariff, 0 FROM meters ON CONFLICT DO NOTHING => INSERT 0 1
        0: INSERT INTO tariffs (name, rate, cutwise_node) VALUES ('a', 1, 's001') => 0A000 cutwise_node
        2: TRUNCATE tariffs => TRUNCATE TABLE
        3: SELECT count(*) FROM tariffs => [0]
        3: CREATE TABLE t (at DATE) WITH (distribution = 'replicated', nodes = 's001') => 0A000 replicated
        3: CREATE TABLE t (at DATE) WITH (distribution = 'hash') => 22023 expected 'replicated'
        3: ALTER TABLE meters SET (distribution = 'replicated') => 0A000 distribution
        3: VACUUM FULL tariffs => VACUUM
        3: CREATE ROLE clerk LOGIN PASSWORD 'a long enough password' => CREATE ROLE
        1@clerk: SELECT * FROM tariffs => 42501
        3: GRANT SELECT, INSERT ON tariffs TO clerk => GRANT
        1@clerk: INSERT INTO tariffs VALUES ('day', 1) => INSERT 0 1
        1@clerk: DELETE FROM tariffs => 42501";
    check_script(&start_cluster(build_ring()).await, script).await;
}

#[tokio::test(start_paused = true)]
async fn transactions_conflict_by_row_and_commit_with_their_other_changes() {
    let script = "
        0: BEGIN; UPDATE tariffs SET rate = 4 WHERE name = 'day' => UPDATE 1
        0: SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff => [9]
        1: BEGIN; UPDATE tariffs SET rate = 2 WHERE name = 'night' => UPDATE 1
        2: BEGIN; DELETE FROM tariffs WHERE name = 'day' => DELETE 1
        3: SELECT sum(rate) FROM tariffs => [13]
        0: COMMIT => COMMIT
        1: COMMIT => COMMIT
        2: COMMIT => 40001 concurrent update
        0: BEGIN; INSERT INTO tariffs VALUES ('peak', 7) => INSERT 0 1
        1: INSERT INTO tariffs VALUES ('peak', 8) => INSERT 0 1
        0: COMMIT => 40001 same primary key
        0: BEGIN; INSERT INTO tariffs VALUES ('solar', 5); INSERT INTO meters VALUES (5, 'solar') => INSERT 0 1
        0: SAVEPOINT s; DELETE FROM tariffs; ROLLBACK TO s; COMMIT => COMMIT
        3: SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff => [15]
        2: TRUNCATE tariffs => TRUNCATE TABLE
        0: BEGIN; DELETE FROM tariffs; INSERT INTO tariffs VALUES ('a', 1) => INSERT 0 1
        1: BEGIN; DELETE FROM tariffs; INSERT INTO tariffs VALUES ('b', 2); COMMIT => COMMIT
        0: COMMIT => 40001 wrote to
        3: SELECT * FROM tariffs => [b|2]";
    check_script(&start_cluster(build_ring()).await, script).await;
}

#[tokio::test(start_paused = true)]
async fn definitions_change_with_their_rows() {
    let script = "
        0: ALTER TABLE tariffs ADD COLUMN unit TEXT => ALTER TABLE
        1: BEGIN; INSERT INTO tariffs VALUES ('peak', 8, 'kWh') => INSERT 0 1
        2: ALTER TABLE tariffs RENAME COLUMN rate TO price => ALTER TABLE
        1: COMMIT => 40001
        1: SELECT * FROM tariffs WHERE price = 3 => [day|3|NULL]
        3: CREATE TABLE used WITH (distribution = 'replicated') AS SELECT tariff FROM meters => SELECT 4
        0: ALTER TABLE used ADD PRIMARY KEY (tariff) => 23505
        0: BEGIN; DELETE FROM used WHERE tariff = 'day'; ALTER TABLE used ADD PRIMARY KEY (tariff) => ALTER TABLE
        1: INSERT INTO used VALUES ('night') => INSERT 0 1
        0: COMMIT => 23505
        0: BEGIN; DELETE FROM used WHERE tariff < 'u'; ALTER TABLE used ADD PRIMARY KEY (tariff); COMMIT => COMMIT
        2: INSERT INTO used VALUES ('unknown') => 23505
        0: BEGIN; CREATE TABLE copied AS SELECT * FROM used; DROP TABLE used => DROP TABLE
        1: INSERT INTO used VALUES ('late') => INSERT 0 1
        0: COMMIT => 40001 wrote to
        0: BEGIN; DROP TABLE used; CREATE TABLE used (id INTEGER) WITH (distribution = 'replicated') => CREATE TABLE
        0: INSERT INTO used VALUES (7); ALTER TABLE used RENAME TO ids; COMMIT => COMMIT
        3: SELECT * FROM ids => [7]
        3: DROP TABLE ids => DROP TABLE
        2: SELECT table_name FROM cutwise.tables ORDER BY 1 => [meters, tariffs]";
    check_script(&start_cluster(build_ring()).await, script).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_side_with_the_quorum_reads_and_writes() {
    let cluster = start_mesh().await;
    sleep(IDLE_TIME).await;
    // This gives node 0 a lease.
    assert_eq!(run_sql(&cluster, 0, "SELECT sum(rate) FROM tariffs").await, "[13]");
    cluster.network.isolate_node(NodeId(0));
    let script = "
        8: UPDATE tariffs SET rate = 100 WHERE name = 'day' => UPDATE 1
        0: SELECT sum(rate) FROM tariffs => 57P03 replicated table \"tariffs\"
        0: INSERT INTO tariffs VALUES ('peak', 8) => 57P03
        0: INSERT INTO meters SELECT rate, name FROM tariffs => 57P03
        4: ALTER TABLE tariffs RENAME TO prices => ALTER TABLE
        5: SELECT sum(rate) FROM meters JOIN prices ON name = tariff WHERE cutwise_node > 's000' => [201]";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    cluster.wait_until_ready().await;
    assert_eq!(run_sql(&cluster, 0, "SELECT sum(rate) FROM prices").await, "[110]");
}

#[tokio::test(start_paused = true)]
async fn concurrent_writers_lose_no_row_and_leave_few_files() {
    let cluster = start_mesh().await;
    let insert_rows = async |node: u16| {
        for index in 0..8 {
            let text = format!("INSERT INTO tariffs VALUES ('{node}-{index}', 1)");
            assert_eq!(run_sql(&cluster, node, &text).await, "INSERT 0 1");
        }
    };
    join_all((0..6).map(insert_rows)).await;
    sleep(Duration::from_secs(150)).await;
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
    let file_count = catalog.list_referenced_files().len();
    assert!(file_count <= 16, "{file_count}");
    for node in 0..9 {
        assert_eq!(run_sql(&cluster, node, "SELECT count(*) FROM tariffs").await, "[51]");
        assert_eq!(count_files(&cluster, node), file_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_write_delays_no_query_and_survives_restarts() {
    let cluster = start_mesh().await;
    let text = "SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff";
    assert_eq!(run_sql(&cluster, 8, text).await, "[7]");
    let (insert, start_time) = (format_large_insert(100_000), Instant::now());
    let run_queries = async {
        loop {
            let query_time = Instant::now();
            assert_eq!(run_sql(&cluster, 8, text).await, "[7]");
            assert!(
                query_time.elapsed() < Duration::from_millis(600),
                "{:?}",
                query_time.elapsed()
            );
        }
    };
    tokio::select! {
        tag = run_sql(&cluster, 0, &insert) => assert_eq!(tag, "INSERT 0 100000"),
        () = run_queries => {}
    }
    assert!(start_time.elapsed() > Duration::from_secs(2), "the write must take a while");
    (0..9).for_each(|node| cluster.crash_node(NodeId(node)));
    (0..9).for_each(|node| cluster.get_disk(NodeId(node)).lose_unsynced_writes());
    cluster.replace_machine(NodeId(0));
    let disk = cluster.get_disk(NodeId(1));
    for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("replicated-")) {
        disk.replace_file(name, b"damaged").unwrap();
    }
    for node in 0..9 {
        cluster.start_node(NodeId(node)).await.unwrap();
    }
    cluster.wait_until_ready().await;
    for node in [0, 1, 8] {
        assert_eq!(run_sql(&cluster, node, "SELECT count(*) FROM tariffs").await, "[100003]");
        assert_eq!(count_files(&cluster, node), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn snapshots_keep_their_version_after_the_other_nodes_have_removed_its_files() {
    let cluster = start_cluster(build_ring()).await;
    let text = "SELECT sum(rate) FROM meters JOIN tariffs ON name = tariff";
    run_sql(&cluster, 0, "SELECT pg_create_restore_point('morning')").await;
    run_sql(&cluster, 0, "UPDATE tariffs SET rate = rate * 10").await;
    let mut session = cluster.open_session(NodeId(3));
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM meters";
    assert_eq!(run_statement(&mut session, begin).await, "[4]");
    run_sql(&cluster, 0, "TRUNCATE tariffs").await;
    sleep(Duration::from_secs(150)).await;
    assert_eq!([1, 3].map(|node| count_files(&cluster, node)), [1, 2]);
    assert_eq!(run_statement(&mut session, text).await, "[70]");
    cluster.replace_machine(NodeId(2));
    cluster.start_node(NodeId(2)).await.unwrap();
    cluster.wait_until_ready().await;
    let script = "
        2: BEGIN; SET TRANSACTION SNAPSHOT 'morning' => SET
        2: SELECT sum(rate) FROM tariffs => [13]
        2: CREATE TABLE saved WITH (distribution = 'replicated') AS SELECT * FROM tariffs; COMMIT => COMMIT
        1: INSERT INTO tariffs SELECT * FROM saved => INSERT 0 3";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_above_the_limit_is_refused() {
    let script = "
        0: INSERT INTO tariffs SELECT repeat('x', 70000) || i, i FROM generate_series(1, 1000) AS i => 54000 64 MiB
        1: SELECT count(*) FROM tariffs => [3]";
    check_script(&start_cluster(build_ring()).await, script).await;
}
