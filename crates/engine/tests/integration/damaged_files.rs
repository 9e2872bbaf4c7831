//! Files with unreadable sectors, whose content other nodes have.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::Disk;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::{build_ring, check_script};

const HOME: NodeId = NodeId(0);
const SCHEMA: &str = "CREATE TABLE meters (id INTEGER PRIMARY KEY, value INTEGER)";
const COUNT: &str = "0: SELECT count(*) FROM meters => [30000]";

async fn start_loaded_cluster() -> TestCluster {
    let cluster = TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap();
    let insert = "INSERT INTO meters SELECT 2 * i, i FROM generate_series(1, 30000) AS series (i)";
    cluster.run_sql(HOME, insert).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn node_starts_with_an_unreadable_sector_in_any_file() {
    let cluster = start_loaded_cluster().await;
    let disk = cluster.get_disk(HOME);
    for name in disk.list_files().unwrap() {
        cluster.crash_node(HOME);
        disk.damage_sector(&name);
        cluster.start_node(HOME).await.unwrap_or_else(|error| panic!("{name}: {error}"));
        cluster.wait_until_ready().await;
        check_script(&cluster, COUNT).await;
        sleep(Duration::from_secs(10)).await;
        if name.starts_with("fragment") || name.starts_with("catalog") {
            assert!(disk.read_file(&name).is_ok(), "{name} was not replaced");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_reads_a_damaged_block_is_repeated_on_a_valid_copy() {
    let cluster = start_loaded_cluster().await;
    let disk = cluster.get_disk(HOME);
    for script in [
        "0: INSERT INTO meters VALUES (101, 0) => INSERT 0 1",
        "0: INSERT INTO meters VALUES (102, 0) => 23505",
        "0: INSERT INTO meters VALUES (104, 0) ON CONFLICT DO NOTHING => INSERT 0 0",
        "0: UPDATE meters SET value = 0 WHERE id = 106 AND cutwise_node = 's000' => UPDATE 1",
        "1: DELETE FROM meters WHERE id = 108 AND cutwise_node = 's000' => DELETE 1",
        "0: BEGIN; INSERT INTO meters VALUES (103, 0) => 40001 damaged",
    ] {
        let names = disk.list_files().unwrap().into_iter();
        names.filter(|name| name.ends_with(".segment")).for_each(|name| disk.damage_sector(&name));
        check_script(&cluster, script).await;
        sleep(Duration::from_secs(5)).await;
    }
    check_script(&cluster, COUNT).await;
}
