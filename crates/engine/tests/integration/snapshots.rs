//! `REPEATABLE READ` transactions and restore points.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::{
    build_ring, check_on_new_cluster, check_script, run_statement, start_cluster,
};

use crate::membership::{RING, WITHOUT_NODE_3, apply_links, start_ring};

const SECOND: Duration = Duration::from_secs(1);
const SCHEMA: &str = "CREATE TABLE readings (meter BIGINT, read_at TIMESTAMP, energy BIGINT);
                      CREATE TABLE meters (meter BIGINT, region BIGINT);
                      CREATE TABLE regions (region BIGINT, price BIGINT) WITH (nodes = 's001')";
const TOTALS: &str =
    "SELECT cutwise_node, count(*), sum(energy) FROM readings GROUP BY 1 ORDER BY 1";
const COPIES: &str = "SELECT incomplete_nodes, single_copy_nodes FROM cutwise.restore_points";

async fn run_sql(cluster: &TestCluster, node: u16, text: &str) -> String {
    run_statement(&mut cluster.open_session(NodeId(node)), text).await
}

async fn execute_sql(cluster: &TestCluster, node: u16, text: &str) {
    cluster.run_sql(NodeId(node), text).await.unwrap();
}

async fn read_restore_point(cluster: &TestCluster, node: u16, query: &str) -> String {
    run_sql(cluster, node, &format!("SET TRANSACTION SNAPSHOT 'before'; {query}")).await
}

async fn insert_readings(cluster: &TestCluster, node: u16, first: u64, row_count: u64) {
    let text = format!(
        "INSERT INTO readings SELECT {node} * 1000 + i % 1100, TIMESTAMP '2024-01-01' + i * INTERVAL '1 s', \
         i * i * 104729 % 1000000007 * 7919 + {node} FROM generate_series({first}::bigint, {first} + {row_count} - 1) i"
    );
    execute_sql(cluster, node, &text).await;
}

async fn delete_readings(cluster: &TestCluster, predicate: &str) {
    for node in 0..4 {
        let text =
            format!("DELETE FROM readings WHERE cutwise_node = current_node() AND {predicate}");
        execute_sql(cluster, node, &text).await;
    }
}

/// Each home has segments and rows in memory. Returns the cluster and the answer to [`TOTALS`] in the
/// restore point `before`.
async fn start_cluster_with_restore_point(topology: Topology) -> (TestCluster, String) {
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for node in 0..4 {
        for (first, row_count) in [(0, 20_000), (20_000, 5000), (25_000, 30)] {
            insert_readings(&cluster, node, first, row_count).await;
        }
    }
    execute_sql(&cluster, 2, "SELECT pg_create_restore_point('before')").await;
    let totals = run_sql(&cluster, 0, TOTALS).await;
    (cluster, totals)
}

async fn restart_nodes(cluster: &TestCluster, nodes: &[u16], loses_disks: bool) {
    for &node in nodes {
        cluster.crash_node(NodeId(node));
        cluster.get_disk(NodeId(node)).lose_unsynced_writes();
        if loses_disks {
            cluster.get_disk(NodeId(node)).restore_image(DiskImage::default());
        }
    }
    for &node in nodes {
        cluster.start_node(NodeId(node)).await.unwrap();
    }
    cluster.wait_until_ready().await;
}

async fn measure_disk_bytes(cluster: &TestCluster) -> usize {
    let text = run_sql(cluster, 0, "SELECT disk_bytes FROM cutwise.restore_points").await;
    text.trim_matches(['[', ']']).parse().unwrap()
}

fn count_file_bytes(cluster: &TestCluster) -> usize {
    (0..4).map(|node| cluster.get_disk(NodeId(node)).count_bytes()).sum()
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_shows_one_snapshot_of_every_table_to_every_kind_of_statement() {
    check_on_new_cluster(
        "0: BEGIN ISOLATION LEVEL REPEATABLE READ => 0A000
         1: INSERT INTO counters VALUES (1, 10); INSERT INTO regions VALUES ('north') => INSERT 0 1
         1a: CREATE TEMPORARY TABLE report (name TEXT) => CREATE TABLE
         1a: BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT sum(total) FROM counters => [10]
         1: UPDATE regions SET name = 'south' => UPDATE 1
         2: INSERT INTO counters VALUES (2, 5) => INSERT 0 1
         1a: SELECT sum(total), min(name) FROM counters, regions => [10|north]
         1a: INSERT INTO report SELECT name FROM regions; TABLE report => [north]
         1a: UPDATE report SET name = report.name || regions.name FROM regions; TABLE report => [northnorth]
         1a: DECLARE totals CURSOR FOR SELECT total FROM counters; FETCH ALL totals => [10]
         1a: SAVEPOINT first; INSERT INTO regions VALUES ('east') => 25006
         1a: ROLLBACK TO first; SET TRANSACTION READ WRITE => 25001
         1a: ROLLBACK TO first; SET cutwise.scope = 'local'; TABLE regions => [north]
         1a: ROLLBACK; SELECT sum(total), min(name) FROM counters, regions => [15|south]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_beside_a_partition_has_the_fragments_that_it_reached() {
    let cluster =
        TestCluster::start(Topology::from_pairs(4, &[(0, 1), (1, 2), (2, 3)]).unwrap(), SCHEMA, 1);
    let cluster = cluster.await.unwrap();
    for node in 0..4 {
        insert_readings(&cluster, node, 0, 1).await;
    }
    [2, 3].into_iter().for_each(|node| cluster.network.isolate_node(NodeId(node)));
    sleep(5 * SECOND).await;
    let live_count = "SELECT count(*) FROM readings \
        WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE has_current_copy)";
    let mut session = cluster.open_session(NodeId(0));
    let begin = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    let refusal = run_statement(&mut session, &format!("{begin}; TABLE readings")).await;
    assert!(refusal.starts_with("57P03") && refusal.contains("s002, s003"), "{refusal}");
    assert_eq!(run_statement(&mut session, &format!("{begin}; {live_count}")).await, "[2]");
    cluster.network.heal_all();
    sleep(10 * SECOND).await;
    assert_eq!(run_sql(&cluster, 0, live_count).await, "[4]");
    assert_eq!(run_statement(&mut session, live_count).await, "[2]");
    let refusal = run_statement(&mut session, "TABLE readings").await;
    assert!(refusal.starts_with("57P03 the transaction's snapshot lacks"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn restore_points_are_created_listed_read_and_dropped() {
    check_on_new_cluster(
        "1: INSERT INTO counters VALUES (1, 10); CREATE ROLE guest PASSWORD 'password of guest' => CREATE ROLE
         0: SELECT 1 FROM (SELECT pg_create_restore_point('a')) AS t => 0A000 only item
         0: SELECT pg_create_restore_point('') => 22023 1 to 63
         0: SELECT pg_create_restore_point(NULL) => 22023 NULL
         0: SELECT pg_create_restore_point('a', '35') => 22023 lifetime
         0@guest: SELECT pg_create_restore_point('a') => 42501
         0: SELECT pg_create_restore_point('It''s ' || i, '1 month') FROM generate_series(1, 2) i; SELECT 1 => [1]
         0: SELECT pg_create_restore_point('It''s 1') => 42710
         1: DELETE FROM counters WHERE cutwise_node = 's001' => DELETE 1
         3: SELECT name, expires_at - created_at, incomplete_nodes FROM cutwise.restore_points => [It's 1|31 days|{}, It's 2|31 days|{}]
         3: SET TRANSACTION SNAPSHOT 'It''s 1' => 25P01
         3: SET TRANSACTION SNAPSHOT 'absent'; SELECT 1 => 42704
         3: SELECT 1; SET TRANSACTION SNAPSHOT 'It''s 1' => 25001
         3: SET TRANSACTION SNAPSHOT 'It''s 1'; TABLE counters => [1|10]
         3: TABLE counters => []
         3: SET TRANSACTION SNAPSHOT 'It''s 1'; INSERT INTO counters VALUES (2) => 25006
         3: BEGIN READ ONLY; SET TRANSACTION SNAPSHOT 'It''s 1'; CREATE TABLE old AS TABLE counters => 25006
         3: ROLLBACK; SET TRANSACTION SNAPSHOT 'It''s 1'; CREATE TABLE old AS TABLE counters => SELECT 1
         2: TABLE old => [1|10]
         2@guest: SET TRANSACTION SNAPSHOT 'It''s 1'; TABLE counters => 42501
         2@guest: SELECT pg_drop_restore_point('It''s 1') => 42501
         3: BEGIN; SET TRANSACTION SNAPSHOT 'It''s 2'; SHOW transaction_isolation => [repeatable read]
         3: SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE counters => [1|10]
         0: SELECT pg_drop_restore_point(name) FROM cutwise.restore_points => [t, t]
         3: TABLE counters => 72000 has been dropped
         0: SELECT pg_drop_restore_point('It''s 1') => 42704",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn documented_procedure_brings_back_deleted_rows_and_keeps_later_ones() {
    let manual = include_str!("../../../../docs/snapshots.md");
    let blocks = manual.split_once("## Undo a DELETE").unwrap().1.split("```sql\n").skip(1).take(2);
    let blocks = Vec::from_iter(blocks.map(|block| block.split_once("```").unwrap().0));
    for (key, copy_count) in [("", 2), (", PRIMARY KEY (meter_id, read_at)", 1)] {
        let schema = format!(
            "CREATE TABLE readings (meter_id BIGINT, read_at TIMESTAMP, energy_kwh NUMERIC(9, 3){key})"
        );
        let cluster = TestCluster::start(build_ring(), &schema, 1).await.unwrap();
        for node in (0..4).flat_map(|node| [node].repeat(copy_count)) {
            let text = format!(
                "INSERT INTO readings SELECT i * 4 + {node}, '2024-01-01', i / 8.0 FROM generate_series(0, 2999) i"
            );
            execute_sql(&cluster, node, &text).await;
        }
        let rows = "SELECT cutwise_node, * FROM readings";
        let old_rows = format!("{rows} WHERE energy_kwh >= 0 AND meter_id <> 5 ORDER BY 1, 2");
        let expected = run_sql(&cluster, 0, &old_rows).await;
        execute_sql(&cluster, 1, "SELECT pg_create_restore_point('last_night')").await;
        let outcome = run_sql(&cluster, 0, "DELETE FROM readings WHERE meter_id < 5000").await;
        assert_eq!(outcome, format!("DELETE {}", 5000 * copy_count));
        let later_rows = "INSERT INTO readings VALUES (5, '2024-01-01', -1), (9, '2024-01-02', -2)";
        execute_sql(&cluster, 1, later_rows).await;
        sleep(120 * SECOND).await;
        restart_nodes(&cluster, &[2], true).await;
        sleep(60 * SECOND).await;
        for block in &blocks {
            execute_sql(&cluster, 3, block).await;
        }
        assert_eq!(run_sql(&cluster, 0, &old_rows).await, expected);
        let counts = "SELECT count(*) FILTER (WHERE energy_kwh < 0), count(*) FILTER (WHERE meter_id = 5) FROM readings";
        let expected_counts = if key.is_empty() { "[2|3]" } else { "[2|1]" };
        assert_eq!(run_sql(&cluster, 0, counts).await, expected_counts);
    }
}

#[tokio::test(start_paused = true)]
async fn snapshots_have_all_or_nothing_of_a_write_to_several_homes() {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    for node in 0..4 {
        execute_sql(&cluster, node, "INSERT INTO meters VALUES (0, 0)").await;
    }
    let versions = "SELECT count(*), count(DISTINCT region) FROM meters";
    let write_rows = async {
        for round in 0..60 {
            execute_sql(&cluster, round % 4, "UPDATE meters SET region = region + 1").await;
        }
    };
    let take_snapshots = async {
        for round in 0..24 {
            let text = format!("SELECT pg_create_restore_point('point{round}')");
            execute_sql(&cluster, round % 4, &text).await;
            let text = format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {versions}");
            assert_eq!(run_sql(&cluster, round % 4, &text).await, "[4|1]");
            sleep(Duration::from_millis(round.into())).await;
        }
    };
    tokio::join!(biased; write_rows, take_snapshots);
    restart_nodes(&cluster, &[0, 1, 2, 3], false).await;
    let mut values = BTreeSet::new();
    for round in 0..24 {
        let snapshot = format!("SET TRANSACTION SNAPSHOT 'point{round}'");
        assert_eq!(run_sql(&cluster, 0, &format!("{snapshot}; {versions}")).await, "[4|1]");
        values.insert(
            run_sql(&cluster, 0, &format!("{snapshot}; SELECT min(region) FROM meters")).await,
        );
    }
    assert!(values.len() > 10, "the writes did not overlap the snapshots: {values:?}");
}

#[tokio::test(start_paused = true)]
async fn repeatable_read_waits_for_a_commit_on_a_replicated_table() {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    execute_sql(&cluster, 0, "CREATE TABLE tariffs (id BIGINT) WITH (distribution = 'replicated')")
        .await;
    let write_rows = async {
        for _ in 0..40 {
            let text =
                "BEGIN; INSERT INTO tariffs VALUES (1); INSERT INTO meters VALUES (1, 1); COMMIT";
            execute_sql(&cluster, 1, text).await;
            sleep(SECOND / 4).await;
        }
    };
    let read_rows = async {
        for first_statement in ["", "TABLE meters;"].repeat(40) {
            let text = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {first_statement} \
                 SELECT (SELECT count(*) FROM tariffs) - count(*) FROM meters"
            );
            assert_eq!(run_sql(&cluster, 2, &text).await, "[0]");
        }
    };
    tokio::join!(biased; write_rows, read_rows);
}

#[tokio::test(start_paused = true)]
async fn snapshot_is_refused_where_ddl_would_give_its_rows_another_meaning() {
    check_on_new_cluster(
        "1: INSERT INTO regions VALUES ('north'), ('north'); INSERT INTO counters VALUES (1, 10) => INSERT 0 1
         0: CREATE TABLE rebuilt (id INTEGER); INSERT INTO rebuilt VALUES (1) => INSERT 0 1
         0: SELECT pg_create_restore_point('before'); DROP TABLE rebuilt; CREATE TABLE rebuilt (id INTEGER) => CREATE TABLE
         1: DELETE FROM regions => DELETE 2
         0: ALTER TABLE regions ADD PRIMARY KEY (name) => ALTER TABLE
         0: ALTER TABLE counters ADD COLUMN note TEXT; ALTER TABLE counters RENAME TO totals => ALTER TABLE
         2: SET TRANSACTION SNAPSHOT 'before'; SELECT total, note IS NULL FROM totals => [10|t]
         2: SET TRANSACTION SNAPSHOT 'before'; TABLE rebuilt => 72000 did not exist
         2: SET TRANSACTION SNAPSHOT 'before'; SELECT DISTINCT name FROM regions => 72000 primary key",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn statement_that_starts_again_after_concurrent_ddl_keeps_its_restore_point() {
    let cluster = start_cluster().await;
    execute_sql(
        &cluster,
        1,
        "SELECT pg_create_restore_point('before'); INSERT INTO counters VALUES (1)",
    )
    .await;
    for delay_ms in (0..120).step_by(6) {
        let read_count = async {
            sleep(Duration::from_millis(delay_ms)).await;
            read_restore_point(&cluster, 2, "SELECT count(*) FROM counters").await
        };
        let change = format!("ALTER TABLE counters ADD COLUMN c{delay_ms} INTEGER");
        assert_eq!(tokio::join!(read_count, execute_sql(&cluster, 0, &change)).0, "[0]");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_point_survives_compaction_a_blackout_and_the_loss_of_each_disk() {
    let (cluster, totals) = start_cluster_with_restore_point(build_ring()).await;
    delete_readings(&cluster, "(meter % 3 > 0 OR read_at > '2024-01-01 06:00')").await;
    sleep(40 * SECOND).await;
    restart_nodes(&cluster, &[0, 1, 2, 3], false).await;
    assert_eq!(read_restore_point(&cluster, 0, TOTALS).await, totals);
    for node in 0..4 {
        restart_nodes(&cluster, &[node], true).await;
        assert_eq!(read_restore_point(&cluster, (node + 1) % 4, TOTALS).await, totals);
        sleep(30 * SECOND).await;
        assert_eq!(run_sql(&cluster, node, COPIES).await, "[{}|{}]");
    }
    let disk = cluster.get_disk(NodeId(1));
    for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(".segment")) {
        disk.corrupt_file(name, 100);
    }
    restart_nodes(&cluster, &[1], false).await;
    sleep(30 * SECOND).await;
    // One copy of each fragment is enough.
    [0, 2].into_iter().for_each(|node| cluster.crash_node(NodeId(node)));
    let query = TOTALS.replace("GROUP", "WHERE cutwise_node <> 's003' GROUP");
    assert_eq!(
        read_restore_point(&cluster, 1, &query).await,
        totals.split(", s003").next().unwrap().to_owned() + "]"
    );
}

#[tokio::test(start_paused = true)]
async fn restore_point_moves_to_new_candidates() {
    let pairs = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)];
    let (cluster, totals) =
        start_cluster_with_restore_point(Topology::from_pairs(4, &pairs).unwrap()).await;
    delete_readings(&cluster, "true").await;
    let NodeId(dead_node) = cluster.genesis.get_candidates(NodeId(0))[0];
    cluster.crash_node(NodeId(dead_node));
    sleep(120 * SECOND).await;
    restart_nodes(&cluster, &[0], true).await;
    sleep(60 * SECOND).await;
    assert_eq!(run_sql(&cluster, 0, COPIES).await, "[{}|{}]");
    assert_eq!(read_restore_point(&cluster, 0, TOTALS).await, totals);
}

#[tokio::test(start_paused = true)]
async fn restore_point_takes_the_space_of_deleted_rows_only_and_until_it_expires() {
    let (cluster, totals) = start_cluster_with_restore_point(build_ring()).await;
    let stored_bytes = count_file_bytes(&cluster);
    for first in (30_000..60_000).step_by(5000) {
        for node in 0..4 {
            insert_readings(&cluster, node, first, 5000).await;
        }
    }
    sleep(70 * SECOND).await;
    assert!(measure_disk_bytes(&cluster).await < stored_bytes / 100);
    assert_eq!(read_restore_point(&cluster, 0, TOTALS).await, totals);
    execute_sql(&cluster, 0, "SELECT pg_drop_restore_point('before')").await;
    execute_sql(&cluster, 0, "SELECT pg_create_restore_point('before', '5 min')").await;
    delete_readings(&cluster, "true").await;
    // One clock that is ahead expires nothing.
    cluster.shift_wall_clock(NodeId(1), 86_400_000_000);
    sleep(200 * SECOND).await;
    assert!(measure_disk_bytes(&cluster).await > stored_bytes);
    sleep(200 * SECOND).await;
    assert_eq!(run_sql(&cluster, 0, "SELECT count(*) FROM cutwise.restore_points").await, "[0]");
    assert!(count_file_bytes(&cluster) < stored_bytes / 10);
}

#[tokio::test(start_paused = true)]
async fn nearly_full_disks_give_up_a_restore_point_before_they_refuse_a_row() {
    let (cluster, totals) = start_cluster_with_restore_point(build_ring()).await;
    execute_sql(&cluster, 1, "INSERT INTO regions VALUES (1, 2); SELECT 1").await;
    delete_readings(&cluster, "true").await;
    let limit_capacity = |node| {
        let disk = cluster.get_disk(NodeId(node));
        disk.set_capacity(Some(disk.count_bytes() as u64 + (560 << 10)));
    };
    // The other copies still have it, and this one fetches it again once it has room.
    limit_capacity(0);
    for first in (100_000..140_000).step_by(10_000) {
        insert_readings(&cluster, 0, first, 10_000).await;
    }
    assert_eq!(read_restore_point(&cluster, 2, TOTALS).await, totals);
    cluster.get_disk(NodeId(0)).set_capacity(None);
    sleep(30 * SECOND).await;
    assert_eq!(read_restore_point(&cluster, 0, TOTALS).await, totals);
    (0..4).for_each(limit_capacity);
    for node in 0..4 {
        for first in (200_000..220_000).step_by(1000) {
            insert_readings(&cluster, node, first, 1000).await;
        }
    }
    let refusal = read_restore_point(&cluster, 0, TOTALS).await;
    assert!(refusal.starts_with("57P03") && refusal.contains("disk space"), "{refusal}");
    assert_eq!(read_restore_point(&cluster, 0, "SELECT count(*) FROM meters").await, "[0]");
    let text = "SELECT cardinality(incomplete_nodes) > 0 FROM cutwise.restore_points";
    assert_eq!(run_sql(&cluster, 0, text).await, "[t]");
}

#[tokio::test(start_paused = true)]
async fn vacuum_full_is_refused_for_a_restore_point_and_ends_a_transaction_snapshot() {
    let (cluster, totals) = start_cluster_with_restore_point(build_ring()).await;
    insert_readings(&cluster, 1, 90_000, 1).await;
    let script = format!(
        "1: DELETE FROM readings WHERE cutwise_node = 's001' AND read_at > '2024-01-02' => DELETE 1
         0: VACUUM FULL readings => VACUUM
         3: BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {TOTALS} => {totals}
         1: DELETE FROM readings WHERE cutwise_node = 's001' AND meter = 1001 => DELETE 23
         0: VACUUM FULL meters => VACUUM
         0: VACUUM FULL readings => 2BP01 \"before\"
         2: SET TRANSACTION SNAPSHOT 'before'; {TOTALS} => {totals}
         0: SELECT pg_drop_restore_point('before') => [t]
         0: VACUUM FULL readings => VACUUM
         3: TABLE meters => []
         3: {TOTALS} => 57P03 VACUUM FULL"
    );
    check_script(&cluster, &script).await;
}

#[tokio::test(start_paused = true)]
async fn derived_data_of_the_current_rows_changes_no_answer_of_a_restore_point() {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    let load_rows = async |offset: u16| {
        for node in 0..4 {
            let text = format!(
                "DELETE FROM meters WHERE cutwise_node = current_node(); INSERT INTO meters \
                 SELECT ({node} + {offset}) % 4 * 1000 + i, i % 3000 FROM generate_series({offset}, 999) i"
            );
            execute_sql(&cluster, node, &text).await;
            insert_readings(&cluster, node, u64::from(offset) * 9000, 9000).await;
        }
        let text = format!(
            "DELETE FROM regions; INSERT INTO regions SELECT i, i + {offset} FROM generate_series(0, 2999) i"
        );
        execute_sql(&cluster, 1, &text).await;
        execute_sql(&cluster, 0, "ANALYZE").await;
        sleep(40 * SECOND).await;
    };
    let queries = [
        "SELECT count(*), sum(energy * price) FROM readings JOIN meters USING (meter) JOIN regions USING (region)",
        "SELECT count(DISTINCT meter), max(energy) FROM readings",
        "SELECT count(*) FROM readings r WHERE NOT EXISTS (SELECT FROM meters m WHERE m.meter = r.meter)",
        "SELECT sum(step) FROM (SELECT energy - lag(energy) OVER (PARTITION BY meter ORDER BY read_at, energy) AS step FROM readings) t",
    ];
    let run_queries = async |prefix: &str| {
        let mut answers = Vec::new();
        for query in queries {
            let settings = "SET cutwise.content_cache = 'all'; SET cutwise.eager_setup = on";
            answers.push(run_sql(&cluster, 3, &format!("{prefix} {settings}; {query}")).await);
        }
        assert!(answers.iter().all(|answer| answer.starts_with('[')), "{answers:?}");
        answers
    };
    load_rows(0).await;
    let old_answers = run_queries("").await;
    execute_sql(&cluster, 0, "SELECT pg_create_restore_point('before')").await;
    delete_readings(&cluster, "true").await;
    load_rows(1).await;
    delete_readings(&cluster, "meter % 1000 < 500").await;
    sleep(60 * SECOND).await;
    let new_answers = run_queries("").await;
    assert!(old_answers.iter().zip(&new_answers).all(|(old, new)| old != new));
    for _ in 0..2 {
        assert_eq!(run_queries("SET TRANSACTION SNAPSHOT 'before';").await, old_answers);
        assert_eq!(run_queries("").await, new_answers);
    }
    let prefix = "SET TRANSACTION SNAPSHOT 'before'; SET cutwise.force_resumption = on;";
    assert_eq!(run_queries(prefix).await, old_answers);
}

#[tokio::test(start_paused = true)]
async fn restore_point_is_exact_after_a_crash_of_each_node_at_each_step_of_its_creation() {
    for victim in 0..4 {
        let cluster = start_cluster().await;
        let mut row_count = 0;
        for delay_ms in (0..240).step_by(12) {
            for node in 0..4 {
                row_count += 1;
                execute_sql(&cluster, node, &format!("INSERT INTO counters VALUES ({row_count})"))
                    .await;
            }
            let (coordinator, name) =
                (cluster.get_node(NodeId(0)).unwrap(), format!("at {delay_ms}"));
            let text = format!("SELECT pg_create_restore_point('{name}')");
            let crash = async {
                sleep(Duration::from_millis(delay_ms)).await;
                restart_nodes(&cluster, &[victim], delay_ms % 24 == 0).await;
            };
            let creation = coordinator.shutdown.run_until_cancelled(run_sql(&cluster, 0, &text));
            let (outcome, ()) = tokio::join!(biased; creation, crash);
            let is_created = outcome.as_ref().is_some_and(|outcome| outcome.starts_with('['));
            assert!(is_created || victim == 0, "{name} with a crash of {victim}: {outcome:?}");
            sleep(15 * SECOND).await;
            execute_sql(&cluster, victim, "INSERT INTO counters SELECT -count(*) FROM counters")
                .await;
            let text = format!("SET TRANSACTION SNAPSHOT '{name}'; SELECT count(*) FROM counters");
            let answer = run_sql(&cluster, 2, &text).await;
            assert!(
                answer == format!("[{row_count}]") || !is_created && answer.starts_with("42704"),
                "{answer}"
            );
            row_count += 1;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn marginals_of_a_restore_point_use_no_section_or_residual_of_the_current_model() {
    let cluster = start_cluster().await;
    let text =
        "CREATE TABLE model (factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8)";
    execute_sql(&cluster, 0, text).await;
    let query =
        "SELECT probability FROM marginals('model', ARRAY['v1', 'v4990']) ORDER BY variable, state";
    let mut answers = Vec::new();
    for version in [1, 2] {
        for (node, numbers) in [(1, "0, 4999"), (3, "5000, 5010")] {
            let text = format!(
                "DELETE FROM model WHERE cutwise_node = current_node() AND ({version} = 1 OR factor_id % 2 = 0); \
                 INSERT INTO model SELECT i, ARRAY['v' || i, 'v' || (i + 1)], ARRAY[s / 2, s % 2], 1 + s * {version} \
                 FROM generate_series({numbers}, {version}) AS i, generate_series(0, 3) AS s"
            );
            execute_sql(&cluster, node, &text).await;
        }
        sleep(40 * SECOND).await;
        answers.push(run_sql(&cluster, 2, query).await);
        if version == 1 {
            execute_sql(&cluster, 0, "SELECT pg_create_restore_point('before')").await;
        }
    }
    assert!(answers[0].starts_with("[0.") && answers[0] != answers[1], "{answers:?}");
    for _ in 0..2 {
        assert_eq!(read_restore_point(&cluster, 2, query).await, answers[0]);
        assert_eq!(run_sql(&cluster, 2, query).await, answers[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_point_lacks_an_added_node_and_is_refused_without_a_removed_one() {
    let cluster = start_ring().await;
    let script = "3: INSERT INTO events VALUES ('removed') => INSERT 0 1
        4: INSERT INTO events VALUES ('kept') => INSERT 0 1
        0: CREATE TABLE pinned (id TEXT) WITH (nodes = 's003,s004') => CREATE TABLE
        0: SELECT pg_create_restore_point('before'); SELECT 1 => [1]
        3: DELETE FROM events WHERE cutwise_node = 's003' => DELETE 1";
    check_script(&cluster, script).await;
    let added_links = [(0, 6), (2, 6), (2, 4)];
    let links = [&RING[..], &added_links].concat();
    apply_links(&cluster, &links, "").await.unwrap();
    let topology = Arc::new(Topology::from_pairs(7, &links).unwrap());
    cluster.start_new_node(NodeId(6), topology).await.unwrap();
    sleep(30 * SECOND).await;
    let script = "6: INSERT INTO events VALUES ('added') => INSERT 0 1
        6: SET TRANSACTION SNAPSHOT 'before'; TABLE events ORDER BY 1 => [kept, removed]
        6: SET TRANSACTION SNAPSHOT 'before'; SET LOCAL cutwise.scope = 'local'; TABLE events => []";
    check_script(&cluster, script).await;
    apply_links(&cluster, &[&WITHOUT_NODE_3[..], &added_links[..2]].concat(), "").await.unwrap();
    cluster.crash_node(NodeId(3));
    sleep(90 * SECOND).await;
    let script = "1: SET TRANSACTION SNAPSHOT 'before'; TABLE events => 72000 s003
        1: SET TRANSACTION SNAPSHOT 'before'; SELECT id FROM events WHERE cutwise_node <> 's000' => 72000 s003
        1: SET TRANSACTION SNAPSHOT 'before'; SELECT id FROM events WHERE cutwise_node IN (SELECT node FROM cutwise.nodes) => [kept]
        1: SET TRANSACTION SNAPSHOT 'before'; TABLE pinned => 72000 removed
        1: SELECT incomplete_nodes, single_copy_nodes FROM cutwise.restore_points => [{s003}|{}]";
    check_script(&cluster, script).await;
}
