//! The schedule in which an operator changes the topology, tables and retention during faults.
//!
//! Faults that are drawn uniformly rarely meet in one fragment. So most steps concern one *focus*
//! node and its current candidates, and each seed has a bias that makes some steps more frequent.

use std::time::Duration;

use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{MICROSECONDS_PER_DAY, NodeId, NodeSet};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};
use tokio::time::{Instant, sleep};

use super::{Scenario, retry_statement};
use crate::audit::{Action, INITIAL_RETENTION, check_audited_rows};
use crate::faults::{Damage, Fault, choose_node, list_cut_links};
use crate::membership::TopologyChange;
use crate::model::QueryShape;

/// It is never removed, and new nodes get their topology file from it.
const FIRST_NODE: NodeId = NodeId(0);
const SLOW_BANDWIDTH_BPS: u64 = 200_000;
const SHORT_RETENTION: Duration = Duration::from_secs(30);
/// A dead candidate is replaced within this time.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bias {
    Growth,
    Removal,
    ForcedRemoval,
    Definitions,
    Replacement,
}

impl Bias {
    fn generate(random: &mut impl Rng) -> Self {
        use Bias::*;
        [Growth, Removal, ForcedRemoval, Definitions, Replacement][random.random_range(0..5)]
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OperationsPlan {
    bias: Bias,
    focus: NodeId,
}

impl OperationsPlan {
    /// The topology has enough nodes to keep a catalog quorum through two outages.
    pub fn generate(random: &mut impl Rng) -> cutwise_types::Result<(Self, Topology)> {
        use TopologyKind::{Clique, Grid, Mesh};
        let kinds = [(Clique, 5), (Grid, 6), (Grid, 9), (Mesh, 6), (Mesh, 7), (Mesh, 8)];
        let (kind, node_count) = kinds[random.random_range(0..kinds.len())];
        let topology = Topology::generate(kind, node_count, random.random())?;
        let bias = Bias::generate(random);
        let mut options: Vec<NodeId> = topology.list_nodes().iter().skip(1).collect();
        options.shuffle(random);
        if bias == Bias::Replacement {
            options.sort_by_key(|&node| topology.get_neighbours(node).len() < 3);
        }
        let (focus, mut file) = (options[0], topology.to_file());
        let name = topology.get_name(focus);
        for link in &mut file.links {
            link.latency_ms = [1.0, 5.0, 5.0, 30.0][random.random_range(0..4)];
            if bias == Bias::Replacement && (link.source == name || link.target == name) {
                link.bandwidth_bps = SLOW_BANDWIDTH_BPS.into();
            }
        }
        Ok((Self { bias, focus }, file.build_topology()?))
    }

    /// Only an empty node can be removed without FORCE.
    pub fn list_empty_nodes(self) -> NodeSet {
        NodeSet::from_iter((self.bias == Bias::Removal).then_some(self.focus))
    }
}

struct Operations<'a> {
    scenario: &'a mut Scenario,
    plan: OperationsPlan,
    topology_version: u64,
    /// The focus, and the nodes that a step has concerned, in order. They may have been removed.
    affected_nodes: Vec<NodeId>,
    /// One disk may be damaged or removed by force.
    may_lose_disk: bool,
}

impl Scenario {
    pub(super) async fn run_operations(&mut self, plan: OperationsPlan) -> Result<(), String> {
        tracing::info!("{plan:?}");
        let topology_version = self.clients.cluster.genesis.topology_version;
        let affected_nodes = vec![plan.focus];
        let mut operations = Operations {
            scenario: self,
            plan,
            topology_version,
            affected_nodes,
            may_lose_disk: true,
        };
        operations.run_steps().await?;
        operations.check_final_state().await
    }
}

impl Operations<'_> {
    async fn run_steps(&mut self) -> Result<(), String> {
        self.prepare_cluster().await?;
        let mut faults = Vec::new();
        let fault_count = match self.draw_bias() {
            Bias::Replacement => 3,
            Bias::ForcedRemoval => 2,
            _ => self.scenario.random.random_range(1..=3),
        };
        for index in 0..fault_count {
            let bias = self.draw_bias();
            let fault = self.generate_fault(bias, index);
            self.scenario.inject_fault(&fault).await;
            if bias == Bias::Growth && matches!(fault, Fault::DiskDamage(..)) {
                // The node then runs with an old catalog while the earlier faults last.
                self.repair_fault(&fault).await?;
            } else {
                faults.push(fault);
            }
            // A replacement needs rows that a dead candidate lacks, and FORCE a silent node.
            if (bias != Bias::Replacement || index == 0)
                && (bias != Bias::ForcedRemoval || index > 0)
            {
                self.start_operation(bias).await?;
            }
            self.wait_after_fault(bias).await;
            self.probe_nodes().await?;
        }
        faults.shuffle(&mut self.scenario.random);
        for fault in faults {
            self.repair_fault(&fault).await?;
            let max_milliseconds = [300, 8000, 8000][self.scenario.random.random_range(0..3)];
            self.scenario.sleep_randomly(0..max_milliseconds).await;
            self.probe_nodes().await?;
        }
        Ok(())
    }

    /// Returns the seed's bias for most steps, and any bias for the others.
    fn draw_bias(&mut self) -> Bias {
        let random = &mut self.scenario.random;
        if random.random_bool(0.7) { self.plan.bias } else { Bias::generate(random) }
    }

    async fn prepare_cluster(&mut self) -> Result<(), String> {
        match self.draw_bias() {
            Bias::Definitions => {
                let action = Action::SetRetention(Some(SHORT_RETENTION));
                self.scenario.clients.run_action(FIRST_NODE, action).await;
            }
            bias @ (Bias::Growth | Bias::Removal) => {
                self.scenario.sleep_randomly(1000..3000).await;
                self.start_operation(bias).await?;
                self.scenario.sleep_randomly(0..3000).await;
            }
            Bias::ForcedRemoval | Bias::Replacement => {}
        }
        self.probe_nodes().await
    }

    fn generate_fault(&mut self, bias: Bias, index: usize) -> Fault {
        let (focus, candidates) = (self.plan.focus, self.list_candidates());
        let Scenario { random, topology, .. } = &mut *self.scenario;
        let candidate = candidates.choose(random).copied().unwrap_or(focus);
        let targets = match (bias, index) {
            (Bias::Replacement, 0 | 1) => vec![candidates.first().copied().unwrap_or(focus)],
            (Bias::Replacement, _) | (Bias::Growth, 1) if self.may_lose_disk => {
                self.may_lose_disk = false;
                return Fault::DiskDamage(focus, Damage::generate(random));
            }
            (Bias::Growth | Bias::ForcedRemoval, 0) => vec![focus],
            (Bias::ForcedRemoval, _) => vec![candidate],
            (Bias::Definitions, 0) => vec![focus, candidate],
            (Bias::Definitions, 1) => {
                let microseconds = random.random_range(-100..400) * MICROSECONDS_PER_DAY;
                return Fault::ClockJump { node: focus, microseconds };
            }
            _ => {
                let fault = Fault::generate(random, topology, self.may_lose_disk);
                self.may_lose_disk &= !matches!(fault, Fault::DiskDamage(..));
                return fault;
            }
        };
        self.affected_nodes.extend(&targets);
        let nodes = NodeSet::from_iter(targets.iter().copied());
        match random.random_range(0..6) {
            0 => Fault::Kill(nodes),
            1 => Fault::PowerLoss(nodes),
            2 => Fault::Pause(targets[0]),
            _ => Fault::BlockedLinks(list_cut_links(topology, &nodes, false)),
        }
    }

    async fn repair_fault(&self, fault: &Fault) -> Result<(), String> {
        tracing::info!("REPAIR {fault:?}");
        fault.repair_fault(&self.scenario.clients.cluster, &self.scenario.topology).await
    }

    async fn wait_after_fault(&mut self, bias: Bias) {
        let (previous, deadline) = (self.list_candidates(), Instant::now() + REPLACEMENT_TIMEOUT);
        let has_original_candidates =
            previous == self.scenario.clients.cluster.genesis.get_candidates(self.plan.focus);
        match bias {
            Bias::Replacement if has_original_candidates => {
                while self.list_candidates().iter().all(|node| previous.contains(node))
                    && Instant::now() < deadline
                {
                    sleep(Duration::from_millis(200)).await;
                }
            }
            // Rows expire once a minute.
            Bias::Definitions => self.scenario.sleep_randomly(5000..70_000).await,
            Bias::Replacement | Bias::ForcedRemoval => {
                self.scenario.sleep_randomly(3000..7000).await
            }
            Bias::Growth | Bias::Removal => self.scenario.sleep_randomly(0..6000).await,
        }
    }

    /// Starts an operator's statement, in some cases with further faults while it runs.
    async fn start_operation(&mut self, bias: Bias) -> Result<(), String> {
        let (focus, clients) = (self.plan.focus, self.scenario.clients.clone());
        let Scenario { random, topology, statements, .. } = &mut *self.scenario;
        let nodes = topology.list_nodes();
        let mut coordinators = nodes.difference(&self.affected_nodes.iter().copied().collect());
        coordinators.extend(coordinators.is_empty().then_some(FIRST_NODE));
        let (coordinator, other) =
            (choose_node(random, &coordinators), choose_node(random, &nodes));
        let neighbour = topology.get_neighbours(focus).choose(random).copied().unwrap_or(other);
        let last_node = *self.affected_nodes.last().expect("the focus is affected");
        let change = match (bias, random.random_range(0..6)) {
            (Bias::Definitions | Bias::Replacement, choice) => {
                let (node, action) = match choice {
                    _ if bias == Bias::Replacement => (focus, Action::LoadSamples),
                    0 | 1 => (coordinator, Action::SetRetention(None)),
                    2 => (coordinator, Action::SetRetention(Some(INITIAL_RETENTION))),
                    _ => (coordinator, Action::RecreateAlarms),
                };
                statements.spawn(async move { clients.run_action(node, action).await });
                None
            }
            (Bias::ForcedRemoval, _) if self.may_lose_disk && last_node != FIRST_NODE => {
                self.may_lose_disk = false;
                Some(TopologyChange::RemoveNode { node: last_node, is_forced: true })
            }
            (Bias::Removal, 0..5) if nodes.contains(focus) => {
                Some(TopologyChange::RemoveNode { node: focus, is_forced: false })
            }
            (Bias::Removal | Bias::ForcedRemoval, _) => {
                Some(TopologyChange::RemoveLink(focus, neighbour))
            }
            (Bias::Growth, 0..4) => {
                Some(TopologyChange::AddNode { neighbours: [neighbour, other] })
            }
            (Bias::Growth, _) => Some(TopologyChange::AddLink(focus, other)),
        };
        // A change is derived from the current topology, so two of them must not overlap.
        if let Some(change) = change
            && let Ok(guard) = self.scenario.topology_lock.clone().try_lock_owned()
        {
            let clients = self.scenario.clients.clone();
            self.scenario.statements.spawn(async move {
                clients.change_topology(coordinator, change).await;
                drop(guard);
            });
        }
        if bias == Bias::Removal {
            self.scenario.empty_nodes.remove(focus);
        }
        if self.scenario.random.random_bool(if bias == Bias::Removal { 0.7 } else { 0.15 }) {
            self.interrupt_operation(coordinator).await?;
        }
        Ok(())
    }

    /// Pauses the coordinator or the voters in the middle of a statement, and restarts the focus.
    async fn interrupt_operation(&mut self, coordinator: NodeId) -> Result<(), String> {
        let (focus, cluster) = (self.plan.focus, self.scenario.clients.cluster.clone());
        let mut paused_nodes = NodeSet::single(coordinator);
        if self.scenario.random.random_bool(0.7) {
            let copies = self.list_candidates().into_iter().chain([focus]).collect();
            paused_nodes = cluster.genesis.voters.difference(&copies);
        }
        self.scenario.sleep_randomly(0..200).await;
        let pauses: Vec<Fault> = paused_nodes.iter().map(Fault::Pause).collect();
        pauses.iter().for_each(|pause| self.scenario.inject_fault_without_burst(pause));
        if cluster.get_node(focus).is_some() {
            let restart = Fault::Kill(NodeSet::single(focus));
            self.scenario.sleep_randomly(0..100).await;
            self.scenario.inject_fault_without_burst(&restart);
            self.repair_fault(&restart).await?;
        }
        self.probe_nodes().await?;
        self.scenario.sleep_randomly(1000..5000).await;
        for pause in &pauses {
            self.repair_fault(pause).await?;
        }
        Ok(())
    }

    /// Writes on each affected node. Each of them then reads the fragment of each other one.
    async fn probe_nodes(&mut self) -> Result<(), String> {
        self.follow_topology().await?;
        let nodes = NodeSet::from_iter(self.affected_nodes.iter().copied());
        for home in nodes.difference(&self.scenario.empty_nodes).iter() {
            let change = self.scenario.generate_change(home);
            let (clients, readers) = (self.scenario.clients.clone(), nodes.clone());
            self.scenario.statements.spawn(async move {
                futures::join!(
                    clients.run_write(home, change),
                    clients.run_action(home, Action::InsertEvent),
                    clients.run_action(home, Action::InsertAlarm),
                );
                let readers = readers.iter().filter(|&reader| reader != home);
                let shape = QueryShape::OneHome(home);
                let queries: Vec<_> =
                    readers.map(|reader| clients.run_query(reader, shape, false)).collect();
                futures::future::join_all(queries).await;
            });
        }
        self.scenario.sleep_randomly(0..600).await;
        Ok(())
    }

    /// Returns the candidates of the focus in the newest catalog of a running node.
    fn list_candidates(&self) -> Vec<NodeId> {
        let nodes = self.scenario.topology.list_nodes();
        let running_nodes =
            nodes.iter().filter_map(|id| self.scenario.clients.cluster.get_node(id));
        let catalogs = running_nodes.map(|node| node.catalog.get_snapshot());
        let newest = catalogs.max_by_key(|catalog| catalog.version);
        newest.map_or_else(Vec::new, |catalog| catalog.get_candidates(self.plan.focus).to_vec())
    }

    /// Adopts a newer topology of the first node, and starts its new nodes.
    async fn follow_topology(&mut self) -> Result<(), String> {
        let cluster = self.scenario.clients.cluster.clone();
        let catalog = cluster.get_node(FIRST_NODE).map(|node| node.catalog.get_snapshot());
        let Some(catalog) = catalog.filter(|new| new.topology_version > self.topology_version)
        else {
            return Ok(());
        };
        let previous = std::mem::replace(&mut self.scenario.topology, (*catalog.topology).clone());
        self.topology_version = catalog.topology_version;
        for node in catalog.topology.list_nodes().difference(&previous.list_nodes()).iter() {
            tracing::info!("JOIN {node:?}");
            cluster.start_joining_node(node).await.map_err(|error| error.message)?;
            self.scenario.backups.entry(node).or_default();
            self.affected_nodes.push(node);
            self.scenario.sleep_randomly(0..2000).await;
        }
        Ok(())
    }

    async fn check_final_state(&mut self) -> Result<(), String> {
        let clients = self.scenario.clients.clone();
        self.scenario.finish_statements().await?;
        let catalog =
            clients.cluster.get_node(FIRST_NODE).ok_or("the first node is down")?.catalog.clone();
        retry_statement(|| async { Some(catalog.refresh().await.map(drop)) }).await?;
        self.follow_topology().await?;
        self.scenario.empty_nodes = NodeSet::new();
        self.scenario.check_progress().await?;
        self.probe_nodes().await?;
        self.scenario.finish_statements().await?;

        let row_counts = Mutex::default();
        retry_statement(|| async {
            let result = clients.count_audited_rows(FIRST_NODE).await;
            Some(result.map(|counts| *row_counts.lock() = counts))
        })
        .await?;
        let end_time = clients.record_time();
        check_audited_rows(&clients.history.lock(), &row_counts.into_inner(), end_time)?;
        self.scenario.wait_for_redundancy().await
    }
}
