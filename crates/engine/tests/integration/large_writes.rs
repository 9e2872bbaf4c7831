//! Large deletions and updates delay no statement on another table. All times are simulated.

use std::time::Duration;

use cutwise_engine::{NodeConfig, Outcome, TestCluster};
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::Topology;
use cutwise_types::{NodeId, mix_bits};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{build_ring, check_script};

const HOME: NodeId = NodeId(0);
const ROW_COUNT: i64 = 400_000;

/// A pseudo-random number below 100.
const BUCKET: &str = "id * id % 1000003 * id % 1000003 % 100";

/// Equals [`BUCKET`].
fn compute_bucket(id: i64) -> i64 {
    id * id % 1_000_003 * id % 1_000_003 % 100
}

/// Starts a ring whose links carry 32 kB/s.
async fn start_loaded_cluster() -> TestCluster {
    load_cluster(build_ring(), 256_000).await
}

async fn load_cluster(topology: Topology, bandwidth_bps: u32) -> TestCluster {
    let mut file = topology.to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = bandwidth_bps.into());
    let schema =
        "CREATE TABLE readings (id BIGINT) WITH (nodes = 's000'); CREATE TABLE events (id INTEGER)";
    let cluster = TestCluster::start(file.build_topology().unwrap(), schema, 1).await.unwrap();
    let load = format!("INSERT INTO readings SELECT generate_series(1, {ROW_COUNT})");
    cluster.run_sql(HOME, &load).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    cluster
}

/// Runs `task` while the home inserts into another table, and a distant node counts its rows.
async fn check_latency_during(cluster: &TestCluster, task: impl Future<Output = ()>) {
    let statements = [
        (HOME, "INSERT INTO events VALUES (1)"),
        (NodeId(2), "SELECT count(*) FROM events WHERE cutwise_node = 's000'"),
    ];
    let run_statements = async {
        for (node, text) in statements.into_iter().cycle() {
            let start_time = Instant::now();
            cluster.run_sql(node, text).await.unwrap();
            let latency = start_time.elapsed();
            assert!(latency < Duration::from_secs(1), "{text} took {latency:?}");
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! { biased; () = run_statements => {}, () = task => {} }
}

/// Checks the rows on the home after a restart, and then on its replicas.
async fn check_all_copies(cluster: &TestCluster, ids: impl Iterator<Item = i64> + Clone) {
    let script = format!(
        "2: SELECT count(*), sum(id) FROM readings => [{}|{}]",
        ids.clone().count(),
        ids.sum::<i64>()
    );
    for node in [HOME, NodeId(1), NodeId(3)] {
        cluster.start_node(node).await.unwrap();
        cluster.wait_until_ready().await;
    }
    sleep(Duration::from_secs(5)).await;
    check_script(cluster, &script).await;
    cluster.crash_node(HOME);
    check_script(cluster, &script).await;
}

#[tokio::test(start_paused = true)]
async fn scattered_deletion_and_the_return_of_a_replica_delay_no_other_statement() {
    let cluster = start_loaded_cluster().await;
    let replica = cluster.genesis.get_candidates(HOME)[0];
    let old_image = cluster.get_disk(replica).take_image();
    check_latency_during(&cluster, async {
        cluster.run_sql(HOME, &format!("DELETE FROM readings WHERE {BUCKET} < 40")).await.unwrap();
        for (round, image) in [old_image, DiskImage::default()].into_iter().enumerate() {
            cluster.crash_node(replica);
            cluster.get_disk(replica).restore_image(image);
            cluster.start_node(replica).await.unwrap();
            // The live rows change while the replica downloads their ids.
            for id in 20 * round + 1..=20 * (round + 1) {
                cluster
                    .run_sql(HOME, &format!("UPDATE readings SET id = -id WHERE id = {id}"))
                    .await
                    .unwrap();
                sleep(Duration::from_millis(800)).await;
            }
            let status = cluster.get_node(HOME).unwrap().store.get_own_status();
            let complete = status
                .replicas
                .iter()
                .filter(|replica| replica.is_connected && replica.missing_row_count == 0);
            assert_eq!(complete.count(), 2);
        }
    })
    .await;
    let ids = (1..=ROW_COUNT).filter(|&id| compute_bucket(id) >= 40);
    check_all_copies(&cluster, ids.map(|id| if id <= 40 { -id } else { id })).await;
}

async fn replace_only_replica_after_scattered_deletion() -> TestCluster {
    let cluster = load_cluster(Topology::from_pairs(2, &[(0, 1)]).unwrap(), 32_000).await;
    cluster.run_sql(HOME, &format!("DELETE FROM readings WHERE {BUCKET} < 40")).await.unwrap();
    cluster.crash_node(NodeId(1));
    cluster.get_disk(NodeId(1)).restore_image(DiskImage::default());
    cluster.start_node(NodeId(1)).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write waited")]
async fn known_bug_write_waits_for_the_row_ids_of_a_replaced_only_replica() {
    let cluster = replace_only_replica_after_scattered_deletion().await;
    sleep(Duration::from_secs(5)).await;
    let start_time = Instant::now();
    cluster.run_sql(HOME, "INSERT INTO events VALUES (1)").await.unwrap();
    assert!(start_time.elapsed().as_secs() < 3, "the write waited {:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn writes_wait_for_an_only_replica_that_downloads_row_ids() {
    let cluster = replace_only_replica_after_scattered_deletion().await;
    let insert_row = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        let start_time = Instant::now();
        cluster.run_sql(HOME, "INSERT INTO events VALUES (1)").await.unwrap();
        start_time.elapsed()
    };
    let latencies = join_all((0..25).map(insert_row)).await;
    assert!(latencies.iter().any(|time| time.as_secs() >= 12), "the download was too short");
    let script = "0: SELECT count(*) FROM events WHERE cutwise_node = 's000' => [25]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn conflicting_large_update_delays_no_other_table_and_loses_no_update() {
    let cluster = start_loaded_cluster().await;
    let mut decrement_count = 0;
    check_latency_during(&cluster, async {
        let text =
            format!("UPDATE readings SET id = id - 1 WHERE id <= 1 OR (id > 2 AND {BUCKET} < 40)");
        let mut session = cluster.open_session(HOME);
        let update = tokio::spawn(async move { session.run_sql(&text).await.map(drop) });
        while !update.is_finished() {
            check_script(&cluster, "0: UPDATE readings SET id = id - 1 WHERE id <= 1 => UPDATE 1")
                .await;
            decrement_count += 1;
            sleep(Duration::from_millis(500)).await;
        }
        update.await.unwrap().unwrap();
    })
    .await;
    let update_id = |id| match id {
        1 => -decrement_count,
        _ => id - i64::from(id > 2 && compute_bucket(id) < 40),
    };
    check_all_copies(&cluster, (1..=ROW_COUNT).map(update_id)).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_removes_scattered_deleted_rows() {
    let schema =
        "CREATE TABLE readings (id BIGINT PRIMARY KEY, value BIGINT) WITH (nodes = 's000')";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let load = "INSERT INTO readings SELECT i, i::bigint * i * 104729 % 1000000007 FROM generate_series(1, 50000) AS series (i)";
    cluster.run_sql(HOME, load).await.unwrap();
    let count_file_bytes = || {
        let disk = cluster.get_disk(HOME);
        let names =
            disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("fragment-0"));
        names.map(|name| disk.read_file(&name).unwrap().unwrap().len()).sum::<usize>()
    };
    let loaded_bytes = count_file_bytes();
    cluster.run_sql(HOME, &format!("DELETE FROM readings WHERE {BUCKET} > 0")).await.unwrap();
    sleep(Duration::from_secs(5)).await;

    let ids = Vec::from_iter((1..=50_000).filter(|&id| compute_bucket(id) == 0));
    let table = cluster.genesis.get_table("readings").unwrap().id;
    let pin = cluster.get_node(HOME).unwrap().store.pin(HOME, &[table], None).await.unwrap();
    assert_eq!(
        pin.snapshots[&table].parts.iter().map(|part| part.row_count()).sum::<usize>(),
        ids.len()
    );
    assert!(
        count_file_bytes() * 20 < loaded_bytes,
        "{} of {loaded_bytes} bytes",
        count_file_bytes()
    );

    let (updated_id, deleted_id) = (ids[100], ids[200]);
    let script = format!(
        "0: INSERT INTO readings VALUES ({updated_id}, 0) => 23505
        0: BEGIN => BEGIN
        0: DELETE FROM readings WHERE id = {deleted_id} => DELETE 1
        0: INSERT INTO readings VALUES ({updated_id}, 0) ON CONFLICT (id) DO UPDATE SET value = -readings.id => INSERT 0 1
        0: SELECT value FROM readings WHERE id IN ({updated_id}, {deleted_id}) => [-{updated_id}]
        0: COMMIT => COMMIT"
    );
    check_script(&cluster, &script).await;
    cluster.crash_node(HOME);
    cluster.get_disk(HOME).restore_image(DiskImage::default());
    check_all_copies(&cluster, ids.into_iter().filter(|&id| id != deleted_id)).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_text_of_a_temporary_table_counts_for_each_row() {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 64 << 20;
    let schema = "CREATE TABLE notes (note TEXT)";
    let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
    let script = "
        0: CREATE TEMP TABLE kept AS SELECT repeat('x', 20000) AS note FROM generate_series(1, 5000) => SELECT 5000
        0: SELECT count(*) FROM kept JOIN notes USING (note) => 53200 cannot send a temporary";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn exported_segment_may_be_larger_than_the_memory_limit() {
    let schema = "CREATE TABLE readings (id BIGINT) WITH (nodes = 's000')";
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 64 << 20;
    let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
    let mut session = cluster.open_session(NodeId(0));
    session.run_sql("INSERT INTO readings SELECT generate_series(1, 250000)").await.unwrap();
    let text = "COPY (SELECT lpad(id::text, 300) FROM readings WHERE id > 1) TO STDOUT";
    let commands = session.parse_commands(text.into()).await.unwrap();
    let Ok(Outcome::CopyOut(copy)) = session.execute_command(&commands[0], &[], true).await else {
        panic!("the statement is not an export")
    };
    let row_count = copy.batches.try_fold(0, async |count, batch| Ok(count + batch.row_count));
    assert_eq!(row_count.await, Ok(249_999));
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_fragment_may_be_larger_than_the_memory_limit() {
    let schema = "CREATE TABLE readings (id BIGINT) WITH (nodes = 's000')";
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 64 << 20;
    let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
    let script = "
        0: INSERT INTO readings SELECT generate_series(1, 250000) => INSERT 0 250000
        0: INSERT INTO readings SELECT id + 250000 FROM readings => INSERT 0 250000
        0: INSERT INTO readings SELECT id + 500000 FROM readings => INSERT 0 500000
        0: INSERT INTO readings SELECT id + 1000000 FROM readings => INSERT 0 1000000
        0: INSERT INTO readings SELECT id + 2000000 FROM readings => INSERT 0 2000000
        0: CREATE TABLE copied AS SELECT id, 2 * id AS doubled FROM readings => SELECT 4000000
        0: INSERT INTO copied SELECT id, id FROM readings WHERE id > 1 => INSERT 0 3999999
        0: INSERT INTO copied SELECT id, 1 / (4000000 - id) FROM readings => 22012
        0: CREATE TABLE failed AS SELECT id, 1 / (4000000 - id) AS ratio FROM readings => 22012
        0: SELECT * FROM failed => 42P01";
    check_script(&cluster, script).await;
    cluster.crash_node(HOME);
    let script = "2: SELECT count(*), sum(doubled) FROM copied => [7999999|24000005999999]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn long_text_and_many_medium_tables_delay_no_other_write() {
    check_writes_to_many_tables(40, 3500).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the insertion took")]
async fn known_bug_many_small_tables_delay_other_writes() {
    check_writes_to_many_tables(400, 240).await;
}

async fn check_writes_to_many_tables(table_count: u64, word_count: u64) {
    let cluster = load_cluster(build_ring(), 2_000_000).await;
    let create_text = |seed: u64, word_count: u64| {
        String::from_iter(
            (0..word_count).map(|index| format!("{:x}", mix_bits(seed << 32 | index))),
        )
    };
    let (long_text, mut insertions) = (create_text(0, 100_000), String::new());
    let setup = format!(
        "CREATE TABLE reports (id INT, is_read BOOL, body TEXT) WITH (nodes = 's000');
         INSERT INTO reports VALUES (1, false, 'a'), (2, false, 'm{long_text}')"
    );
    cluster.run_sql(HOME, &setup).await.unwrap();
    for index in 1..=table_count {
        cluster.run_sql(HOME, &format!("CREATE TABLE notes_{index} (body TEXT)")).await.unwrap();
        insertions +=
            &format!("INSERT INTO notes_{index} VALUES ('{}');", create_text(index, word_count));
    }
    sleep(Duration::from_secs(10)).await;
    let run_writes = async {
        cluster.run_sql(HOME, "UPDATE reports SET is_read = true WHERE id = 2").await.unwrap();
        cluster.run_sql(HOME, &insertions).await.unwrap();
    };
    let insert_rows = async {
        loop {
            let start_time = Instant::now();
            cluster.run_sql(HOME, "INSERT INTO events VALUES (1)").await.unwrap();
            assert!(
                start_time.elapsed() < Duration::from_secs(2),
                "the insertion took {:?}",
                start_time.elapsed()
            );
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::join!(run_writes, async { drop(timeout(Duration::from_secs(30), insert_rows).await) });
    check_script(&cluster, "0: SELECT length(body) > 50000 FROM notes_40 => [t]").await;
}

#[tokio::test(start_paused = true)]
async fn fetch_of_one_large_row_delays_no_other_statement() {
    let cluster = start_loaded_cluster().await;
    let script = "0: CREATE TABLE reports (body TEXT) => CREATE TABLE
        0: INSERT INTO reports VALUES ('a') => INSERT 0 1";
    check_script(&cluster, script).await;
    sleep(Duration::from_secs(1)).await;
    let replica = cluster.genesis.get_candidates(HOME)[0];
    let image = cluster.get_disk(replica).take_image();
    let insert =
        "INSERT INTO reports SELECT string_agg(md5(i::text), '') FROM generate_series(1, 50000) i";
    for text in [insert].into_iter().chain(["INSERT INTO reports VALUES ('a')"; 4]) {
        cluster.run_sql(HOME, text).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    cluster.crash_node(replica);
    cluster.get_disk(replica).restore_image(image);
    cluster.start_node(replica).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    for _ in 0..150 {
        let query =
            cluster.run_sql(replica, "SELECT count(*) FROM events WHERE cutwise_node = 's000'");
        timeout(Duration::from_secs(2), query).await.unwrap().unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let replicas = cluster.get_node(HOME).unwrap().store.get_own_status().replicas;
    assert!(replicas.iter().all(|replica| replica.missing_row_count == 0));
}
