//! Holder indexes and statistics across restarts, restored disks and damaged files.

use std::time::Duration;

use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_storage::{Disk, DiskImage, MemoryDisk};
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::build_ring;

const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
const KEYS_PER_NODE: u32 = 6000;
const JOIN: &str = "SELECT count(*) FROM uses JOIN parts USING (part)";
const EXPRESSION_JOIN: &str = "SET cutwise.eager_setup = on;
    SELECT count(*) FROM uses JOIN parts ON coalesce(uses.part, 0) = coalesce(parts.part, 0)";

async fn start_cluster() -> TestCluster {
    let topology = Topology::from_pairs(4, &[(0, 1), (1, 2), (2, 3), (3, 0)]).unwrap();
    let schema = "CREATE TABLE parts (part BIGINT); CREATE TABLE uses (part BIGINT)";
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    for node in NODES {
        for table in ["parts", "uses"] {
            insert_keys(&cluster, node, table, u32::from(node.0) * KEYS_PER_NODE, KEYS_PER_NODE)
                .await;
        }
    }
    sleep(Duration::from_secs(30)).await;
    cluster
}

async fn insert_keys(cluster: &TestCluster, node: NodeId, table: &str, first: u32, count: u32) {
    let statement = format!(
        "INSERT INTO {table} SELECT i * i * i * 7919 % 1000000000039
         FROM generate_series({first}::bigint, {first} + {count} - 1) AS i"
    );
    cluster.run_sql(node, &statement).await.unwrap();
}

/// Counts from the start of each node.
fn count_sent_bytes(cluster: &TestCluster) -> u64 {
    let nodes = NODES.into_iter().filter_map(|node| cluster.get_node(node));
    nodes.flat_map(|node| node.mesh.list_link_statistics()).map(|link| link.sent_bytes).sum()
}

/// Asserts that the join has `extra_count` more rows than at the start. Returns the bytes it sent.
async fn check_join(cluster: &TestCluster, extra_count: u32) -> u64 {
    let start_bytes = count_sent_bytes(cluster);
    let rows = cluster.run_sql(NODES[0], JOIN).await.unwrap().format_rows();
    assert_eq!(rows, [(4 * KEYS_PER_NODE + extra_count).to_string()]);
    count_sent_bytes(cluster) - start_bytes
}

/// Returns the bytes of a join that builds an index of the same keys, under another expression.
async fn measure_build(cluster: &TestCluster) -> u64 {
    let start_bytes = count_sent_bytes(cluster);
    cluster.run_sql(NODES[0], EXPRESSION_JOIN).await.unwrap();
    let byte_count = count_sent_bytes(cluster) - start_bytes;
    sleep(Duration::from_secs(2)).await;
    byte_count
}

async fn restart_nodes(cluster: &TestCluster, mut change_disk: impl FnMut(NodeId, &MemoryDisk)) {
    for node in NODES {
        cluster.crash_node(node);
        cluster.get_disk(node).lose_unsynced_writes();
        change_disk(node, &cluster.get_disk(node));
    }
    for node in NODES {
        cluster.start_node(node).await.unwrap();
    }
    cluster.wait_until_ready().await;
}

fn take_images(cluster: &TestCluster) -> [DiskImage; 4] {
    NODES.map(|node| cluster.get_disk(node).take_image())
}

fn list_metadata_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("metadata-")).collect()
}

#[tokio::test(start_paused = true)]
async fn restart_of_all_nodes_builds_nothing_again() {
    let cluster = start_cluster().await;
    let build_bytes = measure_build(&cluster).await;
    for extra_count in 1..4 {
        insert_keys(&cluster, NODES[2], "uses", extra_count, 1).await;
        restart_nodes(&cluster, |_, _| {}).await;
        let query_bytes = check_join(&cluster, extra_count).await;
        assert!(query_bytes < build_bytes / 4, "{query_bytes} bytes, {build_bytes} to build");
        sleep(Duration::from_secs(20)).await;
    }
    cluster.crash_node(NODES[2]);
    let query_bytes = check_join(&cluster, 3).await;
    assert!(query_bytes < build_bytes / 4, "{query_bytes} bytes, {build_bytes} to build");

    cluster.start_node(NODES[2]).await.unwrap();
    cluster.wait_until_ready().await;
    cluster.run_sql(NODES[0], "DROP TABLE uses; DROP TABLE parts").await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(NODES.iter().all(|&node| list_metadata_files(&cluster.get_disk(node)).is_empty()));
}

#[tokio::test(start_paused = true)]
async fn damaged_file_or_old_disk_changes_no_answer() {
    let cluster = start_cluster().await;
    check_join(&cluster, 0).await;
    sleep(Duration::from_secs(1)).await;
    let images = take_images(&cluster);
    // Each node has two statistics, the index, its own keys, and those of the homes that it replicates.
    for (index, damaged_node) in (0..10).zip(NODES.into_iter().cycle()) {
        restart_nodes(&cluster, |node, disk| match index {
            _ if node != damaged_node => {}
            0..6 => {
                let names = list_metadata_files(disk);
                disk.corrupt_file(&names[index as usize % names.len()], 40)
            }
            _ => disk.restore_image(images[node.index()].clone()),
        })
        .await;
        let key_index = u32::from(damaged_node.0) * KEYS_PER_NODE + index;
        insert_keys(&cluster, NodeId(damaged_node.0 ^ 2), "uses", key_index, 1).await;
        check_join(&cluster, index + 1).await;
        sleep(Duration::from_secs(20)).await;
        check_join(&cluster, index + 1).await;
    }
}

/// A restore from backups revives deleted rows and gives their ids to other rows.
#[tokio::test(start_paused = true)]
async fn index_from_another_history_changes_no_answer() {
    let cluster = start_cluster().await;
    let build_bytes = measure_build(&cluster).await;
    let first_images = take_images(&cluster);
    insert_keys(&cluster, NODES[2], "uses", 4 * KEYS_PER_NODE - 5, KEYS_PER_NODE).await;
    sleep(Duration::from_secs(20)).await;
    let expected_images = take_images(&cluster);

    for reuses_row_ids in [false, true] {
        if reuses_row_ids {
            restart_nodes(&cluster, |node, disk| {
                disk.restore_image(first_images[node.index()].clone())
            })
            .await;
            insert_keys(&cluster, NODES[2], "uses", 4 * KEYS_PER_NODE, KEYS_PER_NODE).await;
        } else {
            let statement = "DELETE FROM uses WHERE cutwise_node = current_node() AND part IN
                (SELECT i * i * i * 7919 % 1000000000039 FROM generate_series(23995::bigint, 23999) AS i)";
            cluster.run_sql(NODES[2], statement).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        check_join(&cluster, 0).await;
        sleep(Duration::from_secs(1)).await;
        restart_nodes(&cluster, |node, disk| {
            let read_file = |name: String| (disk.read_file(&name).unwrap().unwrap(), name);
            let files: Vec<_> = list_metadata_files(disk).into_iter().map(read_file).collect();
            disk.restore_image(expected_images[node.index()].clone());
            files.iter().for_each(|(content, name)| disk.replace_file(name, content).unwrap());
        })
        .await;
        assert!(check_join(&cluster, 5).await < build_bytes / 4, "the stored index was not used");
        sleep(Duration::from_secs(20)).await;
        cluster.crash_node(NODES[2]);
        check_join(&cluster, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replica_serves_with_the_saved_index_of_its_home() {
    let cluster = start_cluster().await;
    let build_bytes = measure_build(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    cluster.crash_node(NODES[2]);
    sleep(Duration::from_secs(60)).await;
    let running_nodes = [NODES[0], NODES[1], NODES[3]];
    running_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    for node in running_nodes {
        cluster.start_node(node).await.unwrap();
    }
    cluster.wait_until_ready().await;
    let query_bytes = check_join(&cluster, 0).await;
    assert!(query_bytes < build_bytes / 4, "{query_bytes} bytes, {build_bytes} to build");
}

#[tokio::test(start_paused = true)]
async fn replica_reads_most_keys_of_a_new_index_from_its_own_rows() {
    const KEY_COUNT: u32 = 60_000;
    let cluster = start_cluster().await;
    insert_keys(&cluster, NODES[2], "parts", 4 * KEYS_PER_NODE, KEY_COUNT).await;
    sleep(Duration::from_secs(30)).await;
    let insert_during_build = async {
        sleep(Duration::from_millis(50)).await;
        insert_keys(&cluster, NODES[2], "uses", 0, 3).await;
    };
    let (build_bytes, ()) = tokio::join!(measure_build(&cluster), insert_during_build);
    assert!(build_bytes < 3 * u64::from(KEY_COUNT), "{build_bytes} bytes");
    cluster.crash_node(NODES[2]);
    let start_bytes = count_sent_bytes(&cluster);
    let rows = cluster.run_sql(NODES[0], EXPRESSION_JOIN).await.unwrap().format_rows();
    assert_eq!(rows, [(4 * KEYS_PER_NODE + 3).to_string()]);
    assert!(count_sent_bytes(&cluster) - start_bytes < u64::from(KEY_COUNT) / 2);
}

#[tokio::test(start_paused = true)]
async fn index_memory_stays_bounded_while_keys_are_replaced() {
    let cluster = start_cluster().await;
    let count_index_bytes =
        || cluster.get_node(NODES[1]).unwrap().executor.get_holder_index_bytes();
    let mut byte_counts = Vec::new();
    for round in 0..30 {
        let (first, last) = (-2000 * (round + 1), -2000 * round - 1);
        for (node, table) in [(NODES[1], "parts"), (NODES[2], "uses")] {
            let statement = format!(
                "DELETE FROM {table} WHERE part < 0 AND cutwise_node = current_node();
                 INSERT INTO {table} SELECT generate_series({first}, {last})"
            );
            cluster.run_sql(node, &statement).await.unwrap();
        }
        check_join(&cluster, 2000).await;
        sleep(Duration::from_secs(10)).await;
        byte_counts.push(count_index_bytes());
    }
    let [early_bytes, late_bytes] =
        [0..15, 15..30].map(|rounds| *byte_counts[rounds].iter().max().unwrap());
    assert!(late_bytes < early_bytes * 11 / 10, "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn statistics_copy_no_stored_text_to_other_nodes() {
    let schema = "CREATE TABLE customers (name TEXT) WITH (nodes = 's001')";
    let cluster = TestCluster::start(crate::harness::build_ring(), schema, 1).await.unwrap();
    cluster.run_sql(NODES[1], "INSERT INTO customers VALUES ('secret name')").await.unwrap();
    cluster.run_sql(NODES[0], "ANALYZE").await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let disk = cluster.get_disk(NODES[3]);
    let names = list_metadata_files(&disk);
    assert!(!names.is_empty());
    for name in names {
        let content = disk.read_file(&name).unwrap().unwrap();
        assert!(!content.windows(6).any(|bytes| bytes == b"secret"), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_value_leaves_the_statistics_of_other_nodes_within_a_minute() {
    const SALARY: f64 = 987_654.321;
    let schema = "CREATE TABLE staff (salary FLOAT8) WITH (nodes = 's001')";
    let cluster = TestCluster::start(crate::harness::build_ring(), schema, 1).await.unwrap();
    let insert =
        format!("INSERT INTO staff SELECT generate_series(1, 9000) UNION ALL SELECT {SALARY}");
    for (statement, is_expected) in
        [(&*insert, true), ("DELETE FROM staff WHERE salary > 9000", false)]
    {
        cluster.run_sql(NODES[1], statement).await.unwrap();
        sleep(Duration::from_secs(if is_expected { 12 } else { 60 })).await;
        let disk = cluster.get_disk(NODES[3]);
        let has_value = |name: &String| {
            disk.read_file(name)
                .unwrap()
                .unwrap()
                .windows(8)
                .any(|bytes| bytes == SALARY.to_le_bytes())
        };
        assert_eq!(list_metadata_files(&disk).iter().any(has_value), is_expected, "{statement}");
    }
}

#[tokio::test(start_paused = true)]
async fn small_indexes_are_evicted_if_they_fill_the_memory() {
    check_eviction(0).await;
}

#[tokio::test(start_paused = true)]
async fn holder_maps_of_shared_keys_are_evicted() {
    check_eviction(1200).await;
}

/// Each node but the last shares `shared_count` keys with the next one.
async fn check_eviction(shared_count: u32) {
    const TABLE_COUNT: u32 = 12;
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 8 << 20;
    let cluster = TestCluster::start_with(build_ring(), "", 1, configure).await.unwrap();
    for index in 0..TABLE_COUNT {
        let table = format!("keys_{index}");
        cluster.run_sql(NODES[0], &format!("CREATE TABLE {table} (key BIGINT)")).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        for node in NODES {
            for _ in 0..2 {
                let first = u32::from(node.0) * (KEYS_PER_NODE - shared_count);
                insert_keys(&cluster, node, &table, first, KEYS_PER_NODE).await;
            }
        }
    }
    cluster.run_sql(NODES[0], "ANALYZE").await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let node = cluster.get_node(NODES[0]).unwrap();
    let index_bytes = node.executor.get_holder_index_bytes();
    let memory = &node.resources.memory;
    assert!(index_bytes > memory.get_limit_bytes() / 20, "{index_bytes}");
    drop(memory.reserve(memory.get_limit_bytes()));
    let retained_bytes = node.executor.get_holder_index_bytes();
    assert!(retained_bytes <= memory.get_limit_bytes() / 32, "{retained_bytes} of {index_bytes}");
    let query = "SELECT count(DISTINCT key) FROM keys_0";
    let rows = cluster.run_sql(NODES[0], query).await.unwrap().format_rows();
    assert_eq!(rows, [(4 * KEYS_PER_NODE - 3 * shared_count).to_string()]);
    let query = "SELECT count(*) FROM keys_0 JOIN keys_1 USING (key)";
    let rows = cluster.run_sql(NODES[0], query).await.unwrap().format_rows();
    assert_eq!(rows, [(16 * KEYS_PER_NODE + 24 * shared_count).to_string()]);
    assert!(node.executor.get_holder_index_bytes() > retained_bytes);
}

#[tokio::test(start_paused = true)]
async fn evictions_at_any_time_change_no_answer() {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 6 << 20;
    let schema = "CREATE TABLE parts (part BIGINT); CREATE TABLE uses (part BIGINT)";
    let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
    for node in NODES {
        let first = u32::from(node.0) * KEYS_PER_NODE;
        insert_keys(&cluster, node, "parts", first, KEYS_PER_NODE).await;
        insert_keys(&cluster, node, "uses", first, KEYS_PER_NODE).await;
    }
    let evict_indexes = async |delay| {
        sleep(delay).await;
        for node in NODES.map(|node| cluster.get_node(node).unwrap()) {
            drop(node.resources.memory.reserve(node.resources.memory.get_limit_bytes()));
        }
    };
    for round in 0..12 {
        // The directory is filled again in this time.
        sleep(Duration::from_secs(70)).await;
        let change_and_join = async {
            let first = 4 * KEYS_PER_NODE + 300 * round;
            insert_keys(&cluster, NODES[round as usize % 4], "parts", first, 300).await;
            insert_keys(&cluster, NODES[round as usize % 3], "uses", first, 300).await;
            for _ in 0..4 {
                check_join(&cluster, 300 * (round + 1)).await;
            }
        };
        tokio::join!(change_and_join, evict_indexes(Duration::from_millis(25) * round));
    }
}
