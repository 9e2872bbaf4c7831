//! Concurrent gathers of text from all nodes, which compete for the cuts of the mesh.

use anyhow::{Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::Instant;

const SCHEMA: &str = "CREATE TABLE notes (number BIGINT, body TEXT)";
const TOTAL_ROW_COUNT: usize = 120_000;
/// The text of a row is this many hexadecimal MD5 digests.
const DIGEST_COUNT: usize = 4;

/// Each of `groups` has the comma-separated names of coordinators that start a gather at the same time.
pub async fn measure_gathers(seed: u64, node_count: usize, groups: &[&str]) -> Result<()> {
    let topology = Topology::generate(TopologyKind::Mesh, node_count, seed)?;
    let cluster = TestCluster::start(topology.clone(), SCHEMA, seed).await?;
    let row_count = TOTAL_ROW_COUNT / node_count;
    let fill_node = async |node: NodeId| {
        let digests = (0..DIGEST_COUNT).map(|index| format!("md5(i || ' {index} {}')", node.0));
        let text = format!(
            "INSERT INTO notes SELECT i, {} FROM generate_series(1, {row_count}) i",
            digests.format(" || ")
        );
        cluster.run_sql(node, &text).await
    };
    try_join_all(topology.list_nodes().iter().map(fill_node)).await?;
    let run_gather = async |name: &str| {
        let mut session = crate::trips::open_session(&cluster, name)?;
        let settings = "SET cutwise.content_cache = off; SET cutwise.query_sharing = off";
        session.run_sql(settings).await?;
        let start_time = Instant::now();
        let text = "SELECT length(string_agg(body, '' ORDER BY number)) FROM notes";
        let rows = session.run_sql(text).await?.format_rows();
        let expected = node_count * row_count * DIGEST_COUNT * 32;
        ensure!(rows == [expected.to_string()], "{text}: {rows:?}, expected {expected}");
        Ok(format!("{:.1}", start_time.elapsed().as_secs_f64()))
    };
    cluster.run_sql(NodeId(0), "ANALYZE").await?;
    println!("| Coordinators | Seconds |\n| --- | --- |");
    for group in groups {
        let times = try_join_all(group.split(',').map(run_gather)).await?;
        println!("| {group} | {} |", times.join(", "));
    }
    Ok(())
}
