//! Opens data directories that this and earlier versions wrote.

use std::path::PathBuf;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::Topology;
use cutwise_types::NodeId;

use crate::harness::{build_ring, check_script};

const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];
/// The directories in tests/data. Version 0.1.0 is commit faf4dea.
const VERSIONS: [&str; 4] = ["0.1.0-alpha", "0.1.0", "d0c88f3", "5ea1b92"];

pub async fn start_pair() -> TestCluster {
    TestCluster::start(Topology::from_pairs(2, &[(0, 1)]).unwrap(), "", 1).await.unwrap()
}

fn get_data_directory(version: &str, node: NodeId) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/{version}/s00{}", node.0))
}

/// Stops `node`, and replaces its disk with the one that `version` wrote.
pub fn install_data_directory(cluster: &TestCluster, version: &str, node: NodeId) {
    cluster.crash_node(node);
    let disk = cluster.get_disk(node);
    disk.restore_image(DiskImage::default());
    for entry in std::fs::read_dir(get_data_directory(version, node)).unwrap().map(Result::unwrap) {
        let content = std::fs::read(entry.path()).unwrap();
        disk.replace_file(entry.file_name().to_str().unwrap(), &content).unwrap();
    }
}

async fn open_data_directories(version: &str) -> TestCluster {
    let cluster = start_pair().await;
    NODES.into_iter().for_each(|node| install_data_directory(&cluster, version, node));
    for node in NODES {
        cluster.start_node(node).await.unwrap();
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn tables_of_every_version_are_readable_and_writable() {
    let script = "
        1: SELECT count(*), sum(id), sum(energy) FROM readings => [4990|12502445|3125611.25]
        0: SELECT * FROM meters ORDER BY 1 => [m1|2024-02-29 12:00:00|0.5|{a,b}|t, m2|NULL|NULL|NULL|f]
        0: INSERT INTO readings VALUES (11, 0) => 23505
        0: INSERT INTO readings VALUES (10, 0) => INSERT 0 1
        1: DROP TABLE meters => DROP TABLE";
    for version in VERSIONS {
        check_script(&open_data_directories(version).await, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn views_roles_and_times_of_version_0_1_0_are_readable() {
    let script = "
        1: SELECT count(*), sum(serial), max(due) FROM schedule => [200|300000002646700|06:30:00]
        1: SELECT * FROM schedule WHERE serial = 0 => [0|06:30:00]
        1: DROP ROLE auditor => DROP ROLE";
    check_script(&open_data_directories("0.1.0").await, script).await;
}

#[tokio::test(start_paused = true)]
async fn grants_and_scattered_deletions_of_later_versions_are_readable() {
    let script = "
        1: SELECT count(*), sum(id) FROM alarms => [2000|20010000]
        1: SELECT count(*), sum(serial), max(due) FROM schedule => [200|300000002646700|06:30:00]
        0@auditor: SELECT count(*) FROM meters => [2]";
    for version in &VERSIONS[2..] {
        check_script(&open_data_directories(version).await, script).await;
    }
}

/// In the directories of d0c88f3 the first password was changed, so the voters confirm the identity.
#[tokio::test(start_paused = true)]
async fn upgraded_cluster_gets_an_identity_and_accepts_an_empty_disk() {
    for version in VERSIONS {
        let cluster = open_data_directories(version).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let get_identity = |node| cluster.get_node(node).unwrap().mesh.get_identity();
        let identity = get_identity(NODES[0]);
        assert!(identity.is_confirmed(), "{version}");

        cluster.crash_node(NODES[1]);
        cluster.get_disk(NODES[1]).restore_image(DiskImage::default());
        for node in NODES {
            cluster.start_node(node).await.unwrap();
        }
        cluster.wait_until_ready().await;
        assert_eq!(NODES.map(get_identity), [identity; 2]);
        check_script(&cluster, "1: SELECT count(*) FROM meters => [2]").await;
    }
}

/// tests/data/write_outage_directories.py wrote these directories.
#[tokio::test(start_paused = true)]
async fn sealed_fragment_and_unfinished_log_of_version_0_1_0_open_whole() {
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    let (nodes, sealed_node) = (cluster.genesis.topology.list_nodes(), NodeId(2));
    nodes.iter().for_each(|node| install_data_directory(&cluster, "0.1.0-outage", node));
    for node in nodes.iter().filter(|&node| node != sealed_node) {
        cluster.start_node(node).await.unwrap();
    }
    // Row -1 was acknowledged, row -2 is only in its home's log, and the entry of row -3 is torn.
    let check_rows = "
        3: SELECT count(*), sum(id) FROM events WHERE id > 0 => [19800|346500000]
        3: SELECT id, cutwise_node FROM events WHERE id < 0 ORDER BY 1 => [-2|s000, -1|s001]";
    check_script(&cluster, check_rows).await;
    check_script(&cluster, "0: SELECT node FROM cutwise.nodes WHERE is_sealed => [s002]").await;

    cluster.start_node(sealed_node).await.unwrap();
    cluster.wait_until_ready().await;
    for NodeId(index) in nodes.iter() {
        check_script(&cluster, &format!("{index}: INSERT INTO events VALUES (0) => INSERT 0 1"))
            .await;
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.crash_node(NodeId(0));
    check_script(&cluster, check_rows).await;
}

/// tests/data/write_schema_directories.py wrote these directories. The voters replay that DDL, and
/// the next change makes their result the catalog of both nodes.
#[tokio::test(start_paused = true)]
async fn catalog_log_of_7d8482e_gives_the_same_definitions() {
    let cluster = open_data_directories("7d8482e-schema").await;
    let check_definitions = "
        1: SELECT table_name FROM cutwise.tables WHERE table_name <> 'unused' ORDER BY 1 => [readings, staging, totals]
        1: SELECT * FROM readings, staging WHERE readings.id = 7 => [7|14|NULL|2]
        1: TABLE staged => 42P01
        1@auditor: TABLE totals => [10100]
        0: INSERT INTO readings VALUES (7, 0) => 23505";
    check_script(&cluster, check_definitions).await;
    check_script(&cluster, "0: CREATE TABLE unused AS SELECT 1 AS id => SELECT 1").await;
    check_script(&cluster, check_definitions).await;
}

/// Each directory gets a catalog, a segment, checkpoints and log entries.
#[tokio::test(start_paused = true)]
#[ignore = "writes the data directories of a new release into the source tree"]
async fn write_data_directories_of_this_version() {
    let cluster = start_pair().await;
    let script = "
        0: CREATE TABLE readings (id INTEGER PRIMARY KEY, energy DECIMAL(9, 2)) => CREATE TABLE
        0: INSERT INTO readings SELECT i, i / 4.0 FROM generate_series(1, 5000) AS s (i) => INSERT 0 5000
        0: DELETE FROM readings WHERE id <= 10 AND cutwise_node = current_node() => DELETE 10
        1: CREATE TABLE meters (name TEXT, seen TIMESTAMP, gain REAL, tags TEXT[], live BOOLEAN) => CREATE TABLE
        1: INSERT INTO meters VALUES ('m1', '2024-02-29 12:00', 0.5, '{a,b}', true) => INSERT 0 1
        1: INSERT INTO meters (name, live) VALUES ('m2', false) => INSERT 0 1
        1: CREATE TABLE visits (id BIGINT, due TIME) => CREATE TABLE
        1: INSERT INTO visits SELECT i / 50 * 1000000000000 + i * i, '06:30' FROM generate_series(0, 199) AS s (i) => INSERT 0 200
        1: CREATE VIEW schedule (serial) AS SELECT * FROM visits => CREATE VIEW
        1: ALTER TABLE visits ADD COLUMN note TEXT => ALTER TABLE
        1: CREATE ROLE auditor PASSWORD 'example' => CREATE ROLE
        1: GRANT SELECT ON meters TO auditor => GRANT
        0: CREATE TABLE alarms (id INTEGER) WITH (nodes = 's000') => CREATE TABLE
        0: INSERT INTO alarms SELECT generate_series(1, 20000) => INSERT 0 20000
        0: DELETE FROM alarms WHERE id % 10 > 0 => DELETE 18000
        1: ALTER ROLE operator PASSWORD 'changed' => ALTER ROLE";
    check_script(&cluster, script).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for node in NODES {
        let (disk, directory) = (cluster.get_disk(node), get_data_directory("unreleased", node));
        std::fs::create_dir_all(&directory).unwrap();
        for name in disk.list_files().unwrap() {
            std::fs::write(directory.join(&name), disk.read_file(&name).unwrap().unwrap()).unwrap();
        }
    }
}

/// write_view_directories.py wrote these directories with the binary of each release.
#[tokio::test(start_paused = true)]
async fn views_of_system_tables_keep_the_columns_of_their_release() {
    let names = ["nodes", "queries", "constraints", "roles", "types", "pg_class", "pg_type"];
    for (version, counts) in
        [("0.1.0-views", [8, 11, 7, 2, 4, 19, 13]), ("d0c88f3-views", [11, 12, 9, 6, 5, 22, 14])]
    {
        let cluster = open_data_directories(version).await;
        cluster.wait_until_ready().await;
        check_script(&cluster, "1: CREATE TABLE notes (id INTEGER) => CREATE TABLE").await;
        for node in NODES {
            cluster.start_node(node).await.unwrap();
        }
        cluster.wait_until_ready().await;
        for (name, count) in names.into_iter().zip(counts) {
            let result = cluster.run_sql(NODES[0], &format!("TABLE all_{name}")).await.unwrap();
            assert_eq!(result.rows.unwrap().columns.len(), count, "{version}: {name}");
        }
        let script =
            "0: CREATE OR REPLACE VIEW all_nodes AS SELECT * FROM cutwise.nodes => CREATE VIEW
            1: SELECT DISTINCT may_lack_writes FROM all_nodes => [f]";
        check_script(&cluster, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unsupported_commands_are_named() {
    crate::harness::check_on_new_cluster(
        "0: CREATE SCHEMA IF NOT EXISTS public => CREATE SCHEMA
         0: CREATE SCHEMA IF NOT EXISTS staging => 0A000 CREATE SCHEMA is not
         0: SET ROLE clerk => 0A000 SET ROLE
         0: DO $$ BEGIN END $$ => 0A000 DO
         0: ALTER SYSTEM SET work_mem = '1GB' => 0A000 ALTER SYSTEM
         0: CREATE PUBLICATION changes FOR ALL TABLES => 0A000 CREATE PUBLICATION
         0: CREATE OR REPLACE RULE r AS ON INSERT TO counters DO NOTHING => 0A000 RULE
         0: CREATE TABEL t (id INT) => 42601",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn catalog_describes_the_system_tables() {
    crate::harness::check_on_new_cluster(
        "0: SELECT relname, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'cutwise' AND relname = 'queries' => [queries|f]
         0: SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'cutwise.queries'::regclass AND attnum = 1 => [id|bigint]",
    )
    .await;
}
