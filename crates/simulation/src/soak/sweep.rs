//! Injects each kind of fault at each instant of each query.
//!
//! Computation takes no simulated time, so a stage begins or ends only when a message arrives. A step
//! below the latency of a link therefore puts a fault between any two consecutive stages.

use std::time::Duration;

use cutwise_types::{NodeId, NodeSet};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use super::{OPERATOR_KINDS, QUERIES, RECOVERY_TIMEOUT, Soak, format_perturbation};
use crate::faults::{Backups, Fault, choose_node};

/// The plans of each query that are tried for an operator which no earlier plan had.
const PLAN_COUNT: usize = 20;
/// Longer than the detection of a silent link.
const OUTAGE_TIME: Duration = Duration::from_secs(3);
/// Lets a repaired link reconnect.
const SETTLING_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    LinkReset,
    SilentLink,
    /// The new process gets the frames that the old one has not acknowledged.
    Restart,
    PowerLoss,
}

/// Returns a summary, or the violations.
pub async fn run_sweep(seed: u64, step: Duration) -> Result<String, String> {
    let soak = Soak::start(seed).await.map_err(|error| error.to_string())?;
    let (mut random, mut fault_count) = (ChaCha8Rng::seed_from_u64(seed), 0);
    let count_operator_kinds = || soak.observations.lock().operator_counts.len();
    for kinds in
        [[FaultKind::LinkReset, FaultKind::SilentLink], [FaultKind::Restart, FaultKind::PowerLoss]]
    {
        soak.observations.lock().operator_counts.clear();
        for (plan_index, query_index) in
            (0..PLAN_COUNT).flat_map(|plan| (0..QUERIES.len()).map(move |query| (plan, query)))
        {
            let settings =
                &if plan_index == 0 { String::new() } else { format_perturbation(random.random()) };
            let node = choose_node(&mut random, &soak.topology.list_nodes());
            let query = SweptQuery { soak: &soak, node, query_index, settings };
            let kind_count = count_operator_kinds();
            if plan_index > 1 && kind_count == OPERATOR_KINDS.len() {
                break;
            }
            let duration = query.measure_duration().await;
            if plan_index > 1 && count_operator_kinds() == kind_count {
                continue;
            }
            let offsets = (0..).map(|index| step * index).take_while(|&offset| offset < duration);
            for (offset, kind) in offsets.flat_map(|offset| kinds.map(|kind| (offset, kind))) {
                query.run_with_fault(kind, offset, &mut random).await?;
                fault_count += 1;
            }
        }
    }
    soak.summarize_observations(fault_count).await
}

struct SweptQuery<'a> {
    soak: &'a Soak,
    node: NodeId,
    query_index: usize,
    settings: &'a str,
}

impl SweptQuery<'_> {
    async fn check_answer(&self) {
        self.soak.check_query(self.node, self.query_index, self.settings).await;
    }

    /// Times a second run, because the first may build an index.
    async fn measure_duration(&self) -> Duration {
        self.check_answer().await;
        sleep(OUTAGE_TIME).await;
        let start_time = Instant::now();
        self.check_answer().await;
        start_time.elapsed()
    }

    async fn run_with_fault(
        &self,
        kind: FaultKind,
        offset: Duration,
        random: &mut ChaCha8Rng,
    ) -> Result<(), String> {
        let Soak { cluster, topology, .. } = self.soak;
        let other_nodes = topology.list_nodes().difference(&NodeSet::single(self.node));
        let target = choose_node(random, &other_nodes);
        let neighbour = *topology.get_neighbours(target).choose(random).expect("a grid has links");
        let fault = match kind {
            FaultKind::LinkReset => Fault::LinkReset(target, neighbour),
            FaultKind::SilentLink => {
                Fault::BlockedLinks(vec![(target, neighbour), (neighbour, target)])
            }
            FaultKind::Restart => Fault::Kill(NodeSet::single(target)),
            FaultKind::PowerLoss => Fault::PowerLoss(NodeSet::single(target)),
        };
        let description =
            format!("{fault:?} after {offset:?} of {}{}", self.settings, QUERIES[self.query_index]);
        let inject_fault = async {
            sleep(offset).await;
            tracing::info!("FAULT {description}");
            fault.inject_fault(cluster, random, &Backups::new());
            if matches!(kind, FaultKind::SilentLink | FaultKind::PowerLoss) {
                sleep(OUTAGE_TIME).await;
            }
            fault.repair_fault(cluster, topology).await
        };
        tokio::join!(biased; self.check_answer(), inject_fault).1?;
        let coordinator = cluster.get_node(self.node).expect("the coordinator has no fault");
        let attempt_count = coordinator.executor.list_queries()[0].measurements.attempt_count;
        if matches!(kind, FaultKind::LinkReset | FaultKind::SilentLink) && attempt_count != 1 {
            return Err(format!("{attempt_count} attempts with {description}"));
        }
        sleep(SETTLING_TIME).await;
        let recovery = timeout(RECOVERY_TIMEOUT, cluster.wait_until_ready());
        recovery.await.map_err(|_| format!("no recovery from {description}"))
    }
}
