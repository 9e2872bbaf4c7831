//! `VACUUM FULL` removes the values of deleted rows from the files of all nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::{build_ring, check_script};
use crate::membership::apply_links;

/// Is the greatest balance, so that it is also a bound of zone maps and statistics.
const SECRET: f64 = 8.123_456_789_012_345e200;

/// Lists the nodes and the extensions of the files that have bits of [`SECRET`] at any offset.
fn list_files_with_secret(cluster: &TestCluster) -> BTreeSet<(u16, String)> {
    let has_secret = |content: &[u8]| {
        (0..8).any(|shift| {
            let shift_pair = |pair: &[u8]| (u16::from_le_bytes([pair[0], pair[1]]) >> shift) as u8;
            let bytes = Vec::from_iter(content.windows(2).map(shift_pair));
            bytes.windows(6).any(|window| window == &SECRET.to_le_bytes()[1..7])
        })
    };
    let mut files = BTreeSet::new();
    for node in 0..4 {
        let disk = cluster.get_disk(NodeId(node));
        for name in disk.list_files().unwrap() {
            if has_secret(&disk.read_file(&name).unwrap().unwrap()) {
                files.insert((node, name.rsplit('.').next().unwrap().to_owned()));
            }
        }
    }
    files
}

/// The secret is in a segment, in the log and in the statistics.
async fn start_cluster_with_deleted_rows() -> TestCluster {
    let schema = "CREATE TABLE customers (id BIGINT PRIMARY KEY, added TIMESTAMP, balance FLOAT8)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    let script = format!(
        "1: INSERT INTO customers SELECT i, TIMESTAMP '2025-01-01' + i * INTERVAL '1 s', \
            CASE WHEN i = 77 THEN {SECRET:e}::float8 ELSE i % 100 END \
            FROM generate_series(1, 9000) i => INSERT 0 9000
         1: INSERT INTO customers VALUES (-1, NULL, 1) => INSERT 0 1
         1: INSERT INTO customers VALUES (-2, NULL, {SECRET:e}) => INSERT 0 1
         1: INSERT INTO customers VALUES (-3, NULL, 3) => INSERT 0 1
         1: ANALYZE => ANALYZE"
    );
    check_script(&cluster, &script).await;
    sleep(Duration::from_secs(5)).await;
    let extensions =
        BTreeSet::from_iter(list_files_with_secret(&cluster).into_iter().map(|file| file.1));
    assert_eq!(extensions, ["log", "manifest", "segment"].map(str::to_owned).into());
    cluster
}

#[tokio::test(start_paused = true)]
async fn vacuum_full_removes_deleted_values_from_every_file() {
    let cluster = start_cluster_with_deleted_rows().await;
    check_script(
        &cluster,
        "1: DELETE FROM customers WHERE id IN (77, -2) AND cutwise_node = 's001' => DELETE 2
         3: VACUUM FULL absent => 42P01 absent
         3: BEGIN => BEGIN
         3: VACUUM (FULL) => 25001
         3: ROLLBACK => ROLLBACK
         3: VACUUM FULL public.customers => VACUUM",
    )
    .await;
    assert_eq!(list_files_with_secret(&cluster), BTreeSet::new());
    check_script(&cluster, "2: SELECT count(*), max(balance) FROM customers => [9001|99]").await;
}

#[tokio::test(start_paused = true)]
async fn vacuum_full_names_an_unreachable_copy_and_completes_after_its_return() {
    let cluster = start_cluster_with_deleted_rows().await;
    cluster.network.isolate_node(NodeId(2));
    check_script(
        &cluster,
        "1: DELETE FROM customers WHERE id IN (77, -2) AND cutwise_node = 's001' => DELETE 2
         0: VACUUM FULL => 57P03 node s002: it is unreachable",
    )
    .await;
    let nodes =
        BTreeSet::from_iter(list_files_with_secret(&cluster).into_iter().map(|file| file.0));
    assert_eq!(nodes, [2].into());
    cluster.network.heal_all();
    sleep(Duration::from_secs(20)).await;
    check_script(&cluster, "0: VACUUM FULL => VACUUM").await;
    assert_eq!(list_files_with_secret(&cluster), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn vacuum_full_removes_the_deleted_rows_of_replicated_tables() {
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    let creation = format!(
        "0: CREATE TABLE rates WITH (distribution = 'replicated') AS SELECT i AS id, i::float8 AS rate \
            FROM generate_series(2, 9) i => SELECT 8
         0: INSERT INTO rates VALUES (1, {SECRET:e}) => INSERT 0 1"
    );
    check_script(&cluster, &creation).await;
    let script = "1: VACUUM FULL => VACUUM
         2: DELETE FROM rates WHERE id = 1 => DELETE 1";
    cluster.run_sql(NodeId(1), "SELECT pg_create_restore_point('before')").await.unwrap();
    check_script(&cluster, script).await;
    check_script(&cluster, "3: VACUUM FULL rates => 2BP01 \"before\"").await;
    assert_eq!(list_files_with_secret(&cluster).len(), 4);
    let script = "1: SELECT pg_drop_restore_point('before') => [t]
         3: VACUUM FULL rates => VACUUM
         2: SELECT count(*), max(rate) FROM rates => [8|9]
         2: INSERT INTO rates VALUES (10, 10) => INSERT 0 1
         0: DROP TABLE rates => DROP TABLE";
    check_script(&cluster, script).await;
    assert_eq!(list_files_with_secret(&cluster), BTreeSet::new());
    check_script(&cluster, &format!("{creation}\n0: DROP TABLE rates => DROP TABLE")).await;
    assert_eq!(list_files_with_secret(&cluster).len(), 4);
    check_script(&cluster, "2: VACUUM FULL => VACUUM").await;
    assert_eq!(list_files_with_secret(&cluster), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn vacuum_full_removes_the_rows_of_a_removed_node_from_its_replicas() {
    let cluster = start_cluster_with_deleted_rows().await;
    apply_links(&cluster, &[(0, 2), (2, 3), (3, 0)], "FORCE").await.unwrap();
    cluster.crash_node(NodeId(1));
    cluster.get_disk(NodeId(1)).restore_image(DiskImage::default());
    sleep(Duration::from_secs(30)).await;
    assert_ne!(list_files_with_secret(&cluster), BTreeSet::new());
    check_script(&cluster, "3: VACUUM FULL customers => VACUUM").await;
    assert_eq!(list_files_with_secret(&cluster), BTreeSet::new());
    cluster.start_node(NodeId(0)).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    check_script(&cluster, "0: SELECT count(*) FROM customers => [0]").await;
}
