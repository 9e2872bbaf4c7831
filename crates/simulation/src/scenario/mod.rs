//! The cluster of one seed, and the steps from which its schedule is built.
//!
//! Statements run in bursts around each fault and each repair, so that little simulated work is
//! spent on a cluster in a steady state.

mod absent_node;
mod distributed_writes;
mod narrow_fences;
mod new_keys;
mod operations;
mod outages;
mod recovery;
mod replicated_tables;
mod schedules;
mod shared_runs;
mod snapshots;

use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::operations::OperationsPlan;
use crate::Summary;
use crate::audit::AUDITED_SCHEMA;
use crate::checker::check_history;
use crate::clients::Clients;
use crate::faults::{Backups, Fault, choose_node};
use crate::model::{Change, QueryShape, format_schema};

/// After the faults end, every node must write and answer within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const OPERATIONS_PROBABILITY: f64 = 0.4;

struct Scenario {
    random: ChaCha8Rng,
    topology: Topology,
    /// Held while a change of the topology runs.
    topology_lock: Arc<tokio::sync::Mutex<()>>,
    operations_plan: Option<OperationsPlan>,
    /// Bursts write nothing on these nodes.
    empty_nodes: NodeSet,
    pinned_node: NodeId,
    disk_latency: Duration,
    clients: Clients,
    statements: JoinSet<()>,
    backups: Backups,
    fault_count: usize,
    /// Names the schedule in the message of a failure.
    failure_prefix: String,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Schedule {
    General,
    Outage,
    Recovery,
    /// No seed selects it.
    NewKeys,
    /// No seed selects it.
    SharedRuns,
    /// As `SharedRuns`, with different queries. No seed selects it.
    JobGroups,
    /// Queries whose filters reject some of the concurrent writes. No seed selects it.
    NarrowFences,
    /// Transactions and restore points. No seed selects it.
    Snapshots,
    /// No seed selects it.
    ReplicatedTables,
    /// Nodes restart with `cluster_id` in their topology file. No seed selects it.
    RecoveryWithClusterId,
    /// A recovery that begins with backups on the disks of a write. No seed selects it.
    OldDisks,
    /// A district restarts without one node, and no operator acts. No seed selects it.
    AbsentNode,
    /// Writes to several homes. No seed selects it.
    DistributedWrites,
}

impl Schedule {
    pub fn from_seed(seed: u64) -> Self {
        match seed % 6 {
            4 => Self::Outage,
            5 => Self::Recovery,
            _ => Self::General,
        }
    }
}

pub async fn run_scenario(seed: u64, schedule: Schedule) -> Result<Summary, String> {
    let mut scenario = Scenario::start(seed).await?;
    let outcome = match schedule {
        Schedule::General => scenario.run_schedule().await,
        Schedule::Outage => scenario.run_outage_schedule().await,
        Schedule::AbsentNode => scenario.run_absent_node_schedule().await,
        Schedule::ReplicatedTables => scenario.run_replicated_schedule().await,
        Schedule::DistributedWrites => scenario.run_distributed_write_schedule().await,
        Schedule::NewKeys => scenario.run_new_key_schedule().await,
        Schedule::NarrowFences => scenario.run_narrow_fence_schedule().await,
        Schedule::Snapshots => scenario.run_snapshot_schedule().await,
        Schedule::SharedRuns => {
            scenario
                .run_shared_run_schedule(|scenario| scenario.start_burst_at_one_node(true))
                .await
        }
        Schedule::JobGroups => {
            scenario
                .run_shared_run_schedule(|scenario| scenario.start_burst_at_one_node(false))
                .await
        }
        Schedule::Recovery | Schedule::RecoveryWithClusterId | Schedule::OldDisks => {
            scenario.run_recovery_schedule(schedule).await
        }
    };
    let progress = match outcome {
        Ok(()) => scenario.check_progress().await,
        failure => failure,
    };
    let history = scenario.clients.history.lock();
    check_history(&history)
        .and(progress)
        .map_err(|cause| scenario.failure_prefix.clone() + &cause)?;
    Ok(Summary::from_history(&history, scenario.fault_count))
}

fn generate_topology(random: &mut ChaCha8Rng) -> cutwise_types::Result<Topology> {
    use TopologyKind::{Clique, Grid, Line, Mesh, Ring, Tree};
    let kinds = [(Line, 5), (Ring, 6), (Grid, 9), (Tree, 6), (Clique, 4), (Mesh, 8), (Mesh, 8)];
    let (kind, max_node_count) = kinds[random.random_range(0..kinds.len())];
    let mut file =
        Topology::generate(kind, random.random_range(2..=max_node_count), random.random())?
            .to_file();
    for link in &mut file.links {
        link.latency_ms = [1.0, 5.0, 5.0, 30.0][random.random_range(0..4)];
    }
    file.build_topology()
}

impl Scenario {
    async fn start(seed: u64) -> Result<Self, String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // A separate generator leaves the draws of the other schedules independent of this choice.
        let choice = match ChaCha8Rng::seed_from_u64(!seed).random_bool(OPERATIONS_PROBABILITY) {
            true => OperationsPlan::generate(&mut random).map(|(plan, mesh)| (Some(plan), mesh)),
            false => generate_topology(&mut random).map(|mesh| (None, mesh)),
        };
        let (operations_plan, topology) = choice.map_err(|error| error.message)?;
        let pinned_node = choose_node(&mut random, &topology.list_nodes());
        let disk_latency = Duration::from_millis([0, 2, 8, 30][random.random_range(0..4)]);
        cutwise_runtime::set_simulated_disk_latency(disk_latency);
        let schema = format_schema(topology.get_name(pinned_node)) + AUDITED_SCHEMA;
        let cluster =
            timeout(PROGRESS_TIMEOUT, TestCluster::start(topology.clone(), &schema, seed))
                .await
                .map_err(|_| "the cluster did not start")?
                .map_err(|error| error.message)?;
        let links: Vec<_> = topology
            .get_links()
            .iter()
            .map(|link| (link.source.0, link.target.0, link.latency))
            .collect();
        tracing::info!(?links, ?disk_latency, candidates = ?cluster.genesis.candidates, voters = ?cluster.genesis.voters);
        let clients = Clients::new(Arc::new(cluster));
        let (statements, backups, fault_count) = Default::default();
        let mut scenario = Self {
            random,
            topology,
            topology_lock: Arc::default(),
            operations_plan,
            empty_nodes: operations_plan.map(OperationsPlan::list_empty_nodes).unwrap_or_default(),
            pinned_node,
            disk_latency,
            clients,
            statements,
            backups,
            fault_count,
            failure_prefix: String::new(),
        };
        scenario.start_burst().await;
        sleep(Duration::from_secs(1)).await;
        Ok(scenario)
    }

    async fn inject_fault(&mut self, fault: &Fault) {
        self.start_burst().await;
        self.inject_fault_without_burst(fault);
    }

    fn inject_fault_without_burst(&mut self, fault: &Fault) {
        tracing::info!("FAULT {fault:?}");
        self.fault_count += 1;
        match *fault {
            Fault::ClockJump { node, microseconds } => {
                self.clients.history.lock().record_clock_jump(node, microseconds);
            }
            Fault::DiskDamage(node, _) => self.clients.record_disk_loss(node),
            _ => {}
        }
        fault.inject_fault(&self.clients.cluster, &mut self.random, &self.backups);
    }

    async fn repair_fault(&mut self, fault: &Fault) -> Result<(), String> {
        self.start_burst().await;
        tracing::info!("REPAIR {fault:?}");
        fault.repair_fault(&self.clients.cluster, &self.topology).await
    }

    /// Starts writes and queries, and returns while they run, after copying every disk.
    async fn start_burst(&mut self) {
        let nodes = self.topology.list_nodes();
        let homes = nodes.difference(&self.empty_nodes);
        for _ in 0..4 {
            let (node, clients) = (choose_node(&mut self.random, &homes), self.clients.clone());

            let steps = [(); 3].map(|()| (self.choose_delay(0..60), self.generate_change(node)));
            self.statements.spawn(async move {
                for (delay, change) in steps {
                    sleep(delay).await;
                    clients.run_write(node, change).await;
                }
            });
        }
        for max_milliseconds in [100, 200, 1500] {
            let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());
            let (delay, shape) = (self.choose_delay(0..max_milliseconds), self.choose_shape());
            let is_local = self.random.random_bool(0.15);
            self.statements.spawn(async move {
                sleep(delay).await;
                clients.run_query(node, shape, is_local).await;
            });
        }
        if self.random.random_bool(0.08) {
            let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());
            self.statements.spawn(async move { clients.add_column(node).await });
        }
        self.sleep_randomly(0..200).await;
        for node in nodes.iter() {
            self.backups
                .entry(node)
                .or_default()
                .push(self.clients.cluster.get_disk(node).take_image());
        }
    }

    async fn finish_statements(&mut self) -> Result<(), String> {
        let completion = timeout(PROGRESS_TIMEOUT, std::mem::take(&mut self.statements).join_all());
        completion.await.map(drop).map_err(|_| "no progress: a statement did not finish".to_owned())
    }

    /// Requires a write on every running node, and then queries on two of them.
    async fn check_progress(&mut self) -> Result<(), String> {
        self.check_progress_on(&self.topology.list_nodes()).await
    }

    async fn check_progress_on(&mut self, nodes: &NodeSet) -> Result<(), String> {
        self.finish_statements().await?;
        let clients = &self.clients.clone();
        let nodes: NodeSet =
            nodes.iter().filter(|&node| clients.cluster.get_node(node).is_some()).collect();
        try_join_all(nodes.iter().map(|node| {
            let change = self.generate_change(node);
            retry_statement(move || clients.run_write(node, change))
        }))
        .await?;
        for _ in 0..2 {
            let (node, shape) = (choose_node(&mut self.random, &nodes), self.choose_shape());
            retry_statement(|| clients.run_query(node, shape, false)).await?;
        }
        crate::orphans::check_no_orphans(&clients.cluster, &nodes).await
    }

    /// Brings each write so far to all copies, so that no warning excuses it while one survives.
    async fn complete_initial_copies(&mut self) -> Result<(), String> {
        self.check_progress().await?;
        let (time, genesis) = (self.clients.record_time(), &self.clients.cluster.genesis);
        self.wait_for_redundancy().await?;
        for home in self.topology.list_nodes().iter() {
            let nodes = genesis.get_candidates(home).iter().copied().chain([home]).collect();
            self.clients.history.lock().complete_copies.insert(home, (time, nodes));
        }
        Ok(())
    }

    /// Waits until every copy is complete and the catalog has a quorum.
    async fn wait_for_redundancy(&self) -> Result<(), String> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        for node in
            self.topology.list_nodes().iter().filter_map(|node| self.clients.cluster.get_node(node))
        {
            retry_statement(|| async { Some(node.catalog.refresh().await.map(drop)) }).await?;
            loop {
                let status = node.store.get_own_status();
                if status.tables.iter().all(|table| table.missing_row_count == 0)
                    && status.replicas.iter().all(|replica| {
                        replica.is_connected
                            && replica.lag_entry_count + replica.missing_row_count == 0
                    })
                {
                    break;
                }
                timeout_at(deadline, sleep(Duration::from_millis(500)))
                    .await
                    .map_err(|_| format!("no progress: a copy stays incomplete: {status:?}"))?;
            }
        }
        Ok(())
    }

    fn generate_change(&mut self, node: NodeId) -> Change {
        Change::generate(&mut self.random, node.index(), node == self.pinned_node)
    }

    fn choose_shape(&mut self) -> QueryShape {
        *QueryShape::ALL.choose(&mut self.random).expect("there are shapes")
    }

    fn choose_delay(&mut self, milliseconds: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(milliseconds))
    }

    async fn sleep_randomly(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(self.choose_delay(milliseconds)).await;
    }
}

async fn retry_statement<F>(run_statement: impl Fn() -> F) -> Result<(), String>
where
    F: Future<Output = Option<cutwise_types::Result<()>>>,
{
    let mut last_result = None;
    let attempts = async {
        loop {
            last_result = run_statement().await;
            if last_result == Some(Ok(())) {
                return;
            }
            sleep(Duration::from_millis(500)).await;
        }
    };
    let result = timeout(PROGRESS_TIMEOUT, attempts).await;
    result.map_err(|_| format!("no progress after the faults ended: {last_result:?}"))
}
