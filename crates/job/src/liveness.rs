//! Ends the ranks that have outlived their job.
//!
//! Aborts and link events end nearly every rank of a failed job at once, but an abort can be lost,
//! and a host that is no neighbour fails without an event. So a rank that runs for long asks its
//! parent and children whether they still run. That depends on no earlier message.

use std::sync::Arc;
use std::time::Duration;

use cutwise_types::NodeId;
use futures::future::join_all;
use tokio::time::MissedTickBehavior;

use crate::dispatch::report_failure;
use crate::registry::{Dependency, RankState};
use crate::requests::JobRequest;
use crate::{Failure, JobNode};

/// A job that takes less time than this sends no probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn end_orphaned_ranks(node: Arc<JobNode>) {
    let mut interval = tokio::time::interval(PROBE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        node.registry.remove_expired_entries();
        node.cache.remove_expired_values();
        let hosts = node.registry.list_dependencies(PROBE_INTERVAL);
        join_all(
            hosts.into_iter().map(|(host, dependencies)| probe_host(&node, host, dependencies)),
        )
        .await;
    }
}

async fn probe_host(node: &Arc<JobNode>, host: NodeId, dependencies: Vec<Dependency>) {
    let peers = dependencies.iter().map(|dependency| (dependency.job, dependency.peer)).collect();
    let states = match node
        .mesh
        .send_request(host, &JobRequest::ProbeRanks(peers), node.store.get_max_lease())
        .await
    {
        Ok(states) => states,
        // Whether a silent host is down is the failure detector's decision.
        Err(_) if node.mesh.is_reachable(host) => return,
        Err(_) => vec![RankState::Aborted; dependencies.len()],
    };
    for (dependency, state) in dependencies.into_iter().zip(states) {
        if node.registry.record_peer_state(dependency, state) {
            let Dependency { job, rank, peer } = dependency;
            tracing::debug!(?job, ?rank, ?peer, ?state, "ending an orphaned rank");
            report_failure(node, job, Failure::DISCONNECTED);
            node.registry.abort_rank(job, rank, false);
        }
    }
}
