//! The health of all nodes, from any of them.

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;

use crate::harness::check_script;

#[tokio::test(start_paused = true)]
async fn every_node_reports_the_same_offsets_and_names_the_unreachable_node() {
    let topology = Topology::generate(TopologyKind::Ring, 7, 1).unwrap();
    let cluster =
        TestCluster::start(topology, "CREATE TABLE meters (id INTEGER)", 1).await.unwrap();
    cluster.shift_wall_clock(NodeId(0), -90_000_000);
    cluster.shift_wall_clock(NodeId(2), 4_000_000);
    cluster.crash_node(NodeId(4));
    let offsets = "SELECT node, round(clock_offset_ms / 100) FROM cutwise.cluster_metrics \
        WHERE abs(clock_offset_ms) > clock_error_ms => [s000|-900, s002|40]";
    let script = format!(
        "3: INSERT INTO meters VALUES (1) => INSERT 0 1
        0: {offsets}
        5: {offsets}
        0: SELECT node, release, stored_bytes FROM cutwise.cluster_metrics WHERE NOT is_reachable => [s004|NULL|NULL]
        0: SELECT node FROM cutwise.cluster_metrics WHERE connected_replica_count < replica_count AND replica_lag_entry_count > 0 AND stored_bytes > 0 => [s003]
        0: SELECT count(DISTINCT release), count(*) FROM cutwise.cluster_metrics WHERE available_disk_bytes > 0 => [1|6]"
    );
    check_script(&cluster, &script).await;
}
