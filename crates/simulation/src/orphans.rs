//! Checks that nothing of a job outlives it.

use std::time::Duration;

use cutwise_engine::{Node, TestCluster};
use cutwise_types::NodeSet;
use tokio::time::{Instant, sleep};

/// Covers the probes that find a lost peer, and a lease after them.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Call this when no statement runs. Refresh jobs start by themselves, so it requires one instant
/// at which none of `nodes` has a rank, a fence or query memory. Only a rank can hold a lock.
pub async fn check_no_orphans(cluster: &TestCluster, nodes: &NodeSet) -> Result<(), String> {
    let deadline = Instant::now() + CLEANUP_TIMEOUT;
    loop {
        let mut running_nodes = nodes.iter().filter_map(|node| cluster.get_node(node));
        match running_nodes.find_map(|node| describe_job_resources(&node)) {
            None => return Ok(()),
            Some(description) if Instant::now() >= deadline => return Err(description),
            Some(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

fn describe_job_resources(node: &Node) -> Option<String> {
    let executor = &node.executor;
    let (rank_count, fence_count) = (executor.count_running_ranks(), executor.count_fences());
    let byte_count =
        node.resources.memory.get_used_bytes().saturating_sub(executor.get_model_cache_bytes());
    (rank_count + fence_count + byte_count > 0).then(|| {
        format!(
            "orphaned work: {} has {rank_count} ranks, {fence_count} fences and {byte_count} \
             reserved bytes, {CLEANUP_TIMEOUT:?} after the last statement",
            node.get_name()
        )
    })
}
