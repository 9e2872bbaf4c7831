//! The schedule of one seed.
//!
//! Statements run in bursts around each fault and each repair, so that little simulated work is
//! spent on a cluster in a steady state.

use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Graph, Outages, Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use futures::future::try_join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Summary;
use crate::checker::check_history;
use crate::clients::Clients;
use crate::faults::{Backups, Damage, Fault, choose_node, list_cut_links};
use crate::model::{Change, QueryShape, format_schema};

/// After the faults end, every node must write and answer within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Through one crash that leaves the mesh connected, every query must answer within this time.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

struct Scenario {
    random: ChaCha8Rng,
    topology: Topology,
    pinned_node: NodeId,
    clients: Clients,
    statements: JoinSet<()>,
    backups: Backups,
    fault_count: usize,
}

pub async fn run_scenario(seed: u64) -> Result<Summary, String> {
    let mut scenario = Scenario::start(seed).await?;
    let progress = match scenario.choose_permanent_failure() {
        Some(node) => scenario.run_permanent_failure(node).await,
        None if scenario.random.random_bool(0.15) => scenario.run_moving_partition().await,
        None => scenario.run_random_faults().await,
    };
    let progress = match progress {
        Ok(()) => scenario.check_progress().await,
        failure => failure,
    };
    let history = scenario.clients.history.lock();
    check_history(&history).and(progress)?;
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
        let topology = generate_topology(&mut random).map_err(|error| error.message)?;
        let pinned_node = choose_node(&mut random, &topology.list_nodes());
        let schema = format_schema(topology.get_name(pinned_node));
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
        tracing::info!(?links, candidates = ?cluster.genesis.candidates, voters = ?cluster.genesis.voters);
        let clients = Clients::new(Arc::new(cluster));
        let (statements, backups, fault_count) = Default::default();
        let mut scenario =
            Self { random, topology, pinned_node, clients, statements, backups, fault_count };
        scenario.start_burst().await;
        sleep(Duration::from_secs(1)).await;
        Ok(scenario)
    }

    /// In some seeds, chooses a node whose loss leaves a connected mesh with a catalog quorum.
    fn choose_permanent_failure(&mut self) -> Option<NodeId> {
        let nodes = self.topology.list_nodes();
        let node = choose_node(&mut self.random, &nodes);
        let outages = Outages { dead_nodes: NodeSet::single(node), ..Outages::default() };
        let survivors = nodes.difference(&outages.dead_nodes);
        let reachable =
            Graph::with_outages(&self.topology, &outages).list_reachable(survivors.first()?);
        (self.random.random_bool(0.2) && survivors.len() >= 2 && reachable == survivors)
            .then_some(node)
    }

    /// Queries must survive the crash, and return after restarts of the neighbours and of all nodes.
    async fn run_permanent_failure(&mut self, node: NodeId) -> Result<(), String> {
        self.inject_fault(&Fault::PowerLoss(NodeSet::single(node))).await;
        // With three nodes, a restart is tolerated only once the dead node has lost its vote.
        if self.topology.get_node_count() > 3 && self.random.random_bool(0.3) {
            self.wait_for_catalog_changes(node).await?;
        } else {
            self.check_failover(node).await?;
        }
        let mut groups: Vec<_> =
            self.topology.get_neighbours(node).iter().copied().map(NodeSet::single).collect();
        groups.push(self.topology.list_nodes().difference(&NodeSet::single(node)));
        groups.shuffle(&mut self.random);
        for fault in groups.into_iter().map(Fault::PowerLoss) {
            self.inject_fault(&fault).await;
            self.repair_fault(&fault).await?;
            self.check_progress().await?;
        }
        Ok(())
    }

    /// Returns at the first instant from which restarts must be tolerated: each neighbour of
    /// `dead_node` has dropped it, and has stored the beginning of its seal.
    async fn wait_for_catalog_changes(&self, dead_node: NodeId) -> Result<(), String> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        let neighbours = self.topology.get_neighbours(dead_node).iter();
        for node in neighbours.filter_map(|&node| self.clients.cluster.get_node(node)) {
            while !node.catalog.get_snapshot().seals.contains_key(&dead_node)
                || node.store.get_own_status().candidates.contains(&dead_node)
            {
                timeout_at(deadline, sleep(Duration::from_millis(5))).await.map_err(|_| {
                    format!("no progress: {dead_node:?} was not dropped and sealed")
                })?;
            }
        }
        Ok(())
    }

    async fn check_failover(&mut self, node: NodeId) -> Result<(), String> {
        for _ in 0..4 {
            self.start_burst().await;
            self.sleep_randomly(1500..2500).await;
        }
        self.finish_statements().await?;
        for query in &self.clients.history.lock().queries {
            let latency = query.end_time.elapsed - query.start_time.elapsed;
            if query.result.is_err() || latency > FAILOVER_TIMEOUT {
                let error = query.result.as_ref().err();
                return Err(format!(
                    "a query from {:?} took {latency:?} with only {node:?} down: {error:?}",
                    query.start_time
                ));
            }
        }
        Ok(())
    }

    /// Isolates a live node until it may be sealed. One of its neighbours then loses data and
    /// restarts on the node's side of the partition, where no node knows of the seal.
    async fn run_moving_partition(&mut self) -> Result<(), String> {
        let home = choose_node(&mut self.random, &self.topology.list_nodes());
        let neighbours = self.topology.get_neighbours(home).iter().copied().collect();
        let neighbour = choose_node(&mut self.random, &neighbours);
        let [first_partition, second_partition] =
            [NodeSet::single(home), NodeSet::from_iter([home, neighbour])]
                .map(|side| Fault::BlockedLinks(list_cut_links(&self.topology, &side, false)));
        let damage = Fault::DiskDamage(neighbour, Damage::generate(&mut self.random));

        self.inject_fault(&first_partition).await;
        self.sleep_randomly(3000..9000).await;
        self.run_statements_on_both_sides(home).await;
        self.inject_fault(&damage).await;
        first_partition.repair_fault(&self.clients.cluster).await?;
        self.inject_fault_without_burst(&second_partition);
        self.repair_fault(&damage).await?;
        self.sleep_randomly(3000..9000).await;
        self.run_statements_on_both_sides(home).await;
        self.repair_fault(&second_partition).await
    }

    async fn run_statements_on_both_sides(&mut self, home: NodeId) {
        let others = self.topology.list_nodes().difference(&NodeSet::single(home));
        let other = choose_node(&mut self.random, &others);
        let (change, shape) = (self.generate_change(home), self.choose_shape());
        self.clients.run_write(home, change).await;
        self.clients.run_query(other, shape, false).await;
        self.clients.run_query(home, shape, true).await;
    }

    /// Each round has overlapping faults. At most one disk is damaged until its copies are rebuilt,
    /// because a write is promised to survive the loss of only one of its two copies.
    async fn run_random_faults(&mut self) -> Result<(), String> {
        for _ in 0..self.random.random_range(1..=2) {
            let mut remaining_count = self.random.random_range(1..=5);
            let mut active_faults: Vec<Fault> = Vec::new();
            let mut may_damage_disk = true;
            while remaining_count > 0 || !active_faults.is_empty() {
                if remaining_count > 0 && (active_faults.is_empty() || self.random.random_bool(0.6))
                {
                    let fault = Fault::generate(&mut self.random, &self.topology, may_damage_disk);
                    may_damage_disk &= !matches!(fault, Fault::DiskDamage(..));
                    remaining_count -= 1;
                    self.inject_fault(&fault).await;
                    active_faults.push(fault);
                } else {
                    let index = self.random.random_range(0..active_faults.len());
                    self.repair_fault(&active_faults.swap_remove(index)).await?;
                }
                let max_milliseconds =
                    [20, 300, 2000, 2000, 8000, 8000, 30_000][self.random.random_range(0..7)];
                self.sleep_randomly(max_milliseconds / 4..max_milliseconds).await;
            }
            self.check_progress().await?;
            self.wait_for_redundancy().await?;
        }
        Ok(())
    }

    async fn inject_fault(&mut self, fault: &Fault) {
        self.start_burst().await;
        self.inject_fault_without_burst(fault);
    }

    fn inject_fault_without_burst(&mut self, fault: &Fault) {
        tracing::info!("FAULT {fault:?}");
        self.fault_count += 1;
        fault.inject_fault(&self.clients.cluster, &mut self.random, &self.backups);
    }

    async fn repair_fault(&mut self, fault: &Fault) -> Result<(), String> {
        self.start_burst().await;
        tracing::info!("REPAIR {fault:?}");
        fault.repair_fault(&self.clients.cluster).await
    }

    /// Starts writes and queries, and returns while they run, after copying every disk.
    async fn start_burst(&mut self) {
        let nodes = self.topology.list_nodes();
        for _ in 0..4 {
            let (node, clients) = (choose_node(&mut self.random, &nodes), self.clients.clone());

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
        self.finish_statements().await?;
        let clients = &self.clients.clone();
        let nodes = self.topology.list_nodes();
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
