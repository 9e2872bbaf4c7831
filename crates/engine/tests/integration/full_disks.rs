//! Disks that fill up, and the statements that free them.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};
use tokio::time::sleep;

use crate::harness::check_script;

const SECOND: Duration = Duration::from_secs(1);
const TRIANGLE_WITH_LEAF: [(usize, usize); 4] = [(0, 1), (1, 2), (0, 2), (2, 3)];
const SCHEMA: &str = "CREATE TABLE large (id INTEGER, taken_at TIMESTAMPTZ, value BIGINT);
                      CREATE TABLE small (id INTEGER, taken_at TIMESTAMPTZ, value BIGINT)";

fn format_insert(table: &str, row_count: usize) -> String {
    format!(
        "INSERT INTO {table} SELECT i, '2020-01-01', i::bigint * i * 104729 % 1000000007 * 7919 * i + i \
         FROM generate_series(1, {row_count}) AS series (i)"
    )
}

async fn start_loaded_cluster(writer: NodeId) -> TestCluster {
    let topology = Topology::from_pairs(4, &TRIANGLE_WITH_LEAF).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    cluster.run_sql(writer, &format_insert("large", 60_000)).await.unwrap();
    sleep(5 * SECOND).await;
    cluster
}

fn limit_capacity(cluster: &TestCluster, node: NodeId) {
    let disk = cluster.get_disk(node);
    disk.set_capacity(Some(disk.count_bytes() as u64 + (560 << 10)));
}

/// Inserts into `small` until the disk of `full_node` is full, and returns the row count.
async fn fill_disk(cluster: &TestCluster, writer: NodeId, full_node: NodeId) -> usize {
    limit_capacity(cluster, full_node);
    let mut row_count = 0;
    // Equal batches would share their segment files.
    for batch_size in 1000..1100 {
        if cluster.get_node(full_node).unwrap().store.check_disk().is_err() {
            sleep(10 * SECOND).await;
            return row_count;
        }
        cluster.run_sql(writer, &format_insert("small", batch_size)).await.unwrap();
        row_count += batch_size;
    }
    panic!("the disk did not fill");
}

#[tokio::test(start_paused = true)]
async fn statements_free_the_full_disk_of_a_home_or_of_its_only_candidate() {
    for (writer, full_node, does_restart, statement) in [
        (0, 0, false, "DELETE FROM large WHERE id <= 40000 AND cutwise_node = current_node()"),
        (0, 0, true, "SET cutwise.scope = 'local'; TRUNCATE large"),
        (3, 2, false, "SET cutwise.scope = 'local'; TRUNCATE large"),
        (0, 0, true, "DROP TABLE large"),
        (
            3,
            2,
            true,
            "ALTER TABLE large SET (retention = '90 days', retention_column = 'taken_at')",
        ),
    ] {
        let (writer, full_node) = (NodeId(writer), NodeId(full_node));
        let cluster = start_loaded_cluster(writer).await;
        let mut row_count = fill_disk(&cluster, writer, full_node).await;
        let unwritable_nodes = "1: SELECT node FROM cutwise.nodes WHERE NOT is_disk_writable";
        check_script(&cluster, &format!("{unwritable_nodes} => [s00{}]", full_node.0)).await;
        let error = cluster.run_sql(writer, &format_insert("small", 1)).await.unwrap_err();
        assert_eq!(error.state, SqlState::DISK_FULL, "{error}");
        if does_restart {
            cluster.start_node(full_node).await.unwrap();
        }
        let count_query = format!("{}: SELECT count(*) FROM small", full_node.0);
        check_script(&cluster, &format!("{count_query} => [{row_count}]")).await;

        let full_bytes = cluster.get_disk(full_node).count_bytes();
        cluster.run_sql(writer, statement).await.unwrap();
        sleep(if statement.contains("retention") { 130 } else { 60 } * SECOND).await;
        assert!(cluster.get_disk(full_node).count_bytes() < full_bytes - 250_000, "{statement}");
        cluster.run_sql(writer, &format_insert("small", 1)).await.unwrap();
        row_count += 1;
        check_script(
            &cluster,
            &format!("{count_query} => [{row_count}]\n{unwritable_nodes} => []"),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn full_candidate_stores_no_new_rows_and_catches_up_after_a_deletion() {
    let cluster = start_loaded_cluster(NodeId(0)).await;
    let candidate = cluster.genesis.get_candidates(NodeId(0))[0];
    fill_disk(&cluster, NodeId(0), candidate).await;
    let full_bytes = cluster.get_disk(candidate).count_bytes();
    for batch_size in 500..520 {
        cluster.run_sql(NodeId(0), &format_insert("small", batch_size)).await.unwrap();
        sleep(SECOND).await;
    }
    assert!(cluster.get_disk(candidate).count_bytes() < full_bytes + 10_000);

    cluster.run_sql(NodeId(0), "SET cutwise.scope = 'local'; TRUNCATE large").await.unwrap();
    sleep(20 * SECOND).await;
    let script = "0: SELECT sum(missing_row_count + lag_entry_count) FROM cutwise.replicas => [0]
                  0: SELECT bool_and(is_disk_writable) FROM cutwise.nodes => [t]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_rows_free_their_space_on_every_copy_within_a_minute() {
    let cluster = start_loaded_cluster(NodeId(0)).await;
    let loaded_bytes = cluster.get_disk(NodeId(0)).count_bytes();
    for (max_id, max_percent) in [(15_000, 82), (60_000, 5)] {
        let statement =
            format!("DELETE FROM large WHERE id <= {max_id} AND cutwise_node = current_node()");
        cluster.run_sql(NodeId(0), &statement).await.unwrap();
        sleep(60 * SECOND).await;
        for node in [0, 1, 2].map(NodeId) {
            assert!(cluster.get_disk(node).count_bytes() < loaded_bytes * max_percent / 100);
        }
    }
}
