//! Notices lost hosts, and ends the ranks that have outlived their job.
//!
//! Aborts and the link state end nearly every rank of a failed job at once, but an abort is lost with
//! the node that holds it. So a rank that runs for long asks its
//! parent and children whether they still run. That depends on no earlier message.

use std::sync::Arc;
use std::time::Duration;

use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use crate::registry::{Dependency, RankEnd, RankState};
use crate::reports::report_failure;
use crate::requests::JobRequest;
use crate::{Failure, JobNode};

/// A job that takes less time than this sends no probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// With more, the dependencies on one host take turns. Jobs are slow under overload, and probes would add to it.
const MAX_PROBED_COUNT: usize = 24;
/// A host may be cut off only for a moment, so a job waits for it for its own age divided by this.
const GRACE_PERIOD_DIVISOR: u32 = 8;
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(500);

/// Returns the first of `hosts` that restarts, or stays unreachable in the link state that
/// `choose_link_state` returns for the time since this call.
pub(crate) async fn wait_for_lost_host(
    node: &JobNode,
    hosts: &NodeSet,
    choose_link_state: impl Fn(Duration) -> Arc<LinkState>,
) -> NodeId {
    let mut link_states = node.mesh.watch_link_state();
    let (start_time, first_state) = (Instant::now(), link_states.borrow().clone());
    let mut deadline = None;
    loop {
        let (now, state) = (Instant::now(), choose_link_state(start_time.elapsed()));
        let has_restarted =
            |&host: &NodeId| state.get_process_id(host) != first_state.get_process_id(host);
        if let Some(host) = hosts.iter().find(has_restarted) {
            return host;
        }
        let unreachable_host = hosts.iter().find(|&host| !state.is_reachable(host));
        let grace_period = MAX_GRACE_PERIOD.min((now - start_time) / GRACE_PERIOD_DIVISOR);
        deadline = unreachable_host.and(deadline.or(Some(now + grace_period)));
        if let Some(host) = unreachable_host.filter(|_| deadline <= Some(now)) {
            return host;
        }
        tokio::select! {
            biased;
            Ok(()) = link_states.changed() => {}
            () = async { sleep_until(deadline.unwrap_or(now)).await }, if deadline.is_some() => {}
            else => std::future::pending().await,
        }
    }
}

pub(crate) async fn end_orphaned_ranks(node: Arc<JobNode>) {
    let mut interval = tokio::time::interval(PROBE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for round in 0usize.. {
        interval.tick().await;
        node.registry.remove_expired_entries();
        node.retained_ranks.remove_expired_ranks();
        node.cache.remove_expired_values();
        let mut hosts = node.registry.list_dependencies(PROBE_INTERVAL);
        for dependencies in hosts.values_mut() {
            let turn = round % dependencies.len().div_ceil(MAX_PROBED_COUNT);
            dependencies.drain(..turn * MAX_PROBED_COUNT);
            dependencies.truncate(MAX_PROBED_COUNT);
        }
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
        Err(_) => vec![RankState::Unknown; dependencies.len()],
    };
    for (dependency, state) in dependencies.into_iter().zip(states) {
        if node.registry.record_peer_state(dependency, state) {
            let Dependency { job, rank, peer } = dependency;
            tracing::debug!(?job, ?rank, ?peer, ?state, "ending an orphaned rank");
            report_failure(node, job, Failure::DISCONNECTED);
            node.registry.end_rank(job, rank, RankEnd::interrupt(false));
        }
    }
}
