//! The sequences of faults among which a seed chooses.

use std::time::Duration;

use cutwise_storage::Disk;
use cutwise_topology::{Graph, Outages, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, TopologyFile};
use cutwise_types::{NodeId, NodeSet};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout_at};

use super::{PROGRESS_TIMEOUT, Scenario};
use crate::faults::{Damage, Fault, choose_node, list_cut_links};

/// Through one crash that leaves the mesh connected, every query must answer within this time.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A witness knows of every write that is this old.
const MAX_WITNESS_LAG: Duration = Duration::from_secs(5);

impl Scenario {
    pub(super) async fn run_schedule(&mut self) -> Result<(), String> {
        if let Some(plan) = self.operations_plan {
            return self.run_operations(plan).await;
        }
        if let Some(node) = self.choose_permanent_failure() {
            return self.run_permanent_failure(node).await;
        }
        match self.random.random_range(0..100) {
            0..15 => self.run_moving_partition().await,
            15..25 => self.run_faults_during_join().await,
            25..28 if self.topology.get_node_count() > 3 => self.run_loss_of_all_copies().await,
            _ => self.run_random_faults().await,
        }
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
        // The catalog is written and then the log, each possibly after a write in progress.
        sleep(4 * self.disk_latency).await;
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
        first_partition.repair_fault(&self.clients.cluster, &self.topology).await?;
        self.inject_fault_without_burst(&second_partition);
        self.repair_fault(&damage).await?;
        self.sleep_randomly(3000..9000).await;
        self.run_statements_on_both_sides(home).await;
        self.repair_fault(&second_partition).await?;
        self.check_progress().await?;
        self.wait_for_redundancy().await
    }

    pub(super) async fn run_statements_on_both_sides(&mut self, home: NodeId) {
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

    /// Adds a node, and begins the faults as it starts.
    async fn run_faults_during_join(&mut self) -> Result<(), String> {
        let (nodes, new_index) = (self.topology.list_nodes(), self.topology.get_node_count());
        let neighbours =
            NodeSet::from_iter([(); 2].map(|()| choose_node(&mut self.random, &nodes)));
        let pairs: Vec<_> = neighbours.iter().map(|node| (node.index(), new_index)).collect();
        let mut file = TopologyFile::from_pairs(
            new_index + 1,
            &pairs,
            REFERENCE_BANDWIDTH_BPS,
            REFERENCE_LATENCY,
        );
        file.links.extend(self.topology.to_file().links);
        self.topology = file.build_topology().map_err(|error| error.message)?;

        self.clients.history.lock().has_added_node = true;
        let cluster = &self.clients.cluster;
        let statement = format!("ALTER CLUSTER SET TOPOLOGY '{}'", self.topology.to_json());
        cluster.run_sql(NodeId(0), &statement).await.map_err(|error| error.message)?;
        tracing::info!("JOIN at {neighbours:?}");
        cluster
            .start_joining_node(NodeId(new_index as u16))
            .await
            .map_err(|error| error.message)?;
        self.run_random_faults().await
    }

    /// Removes every copy of one fragment, and later restores them. No query may answer meanwhile
    /// without the fragment's writes.
    async fn run_loss_of_all_copies(&mut self) -> Result<(), String> {
        self.check_progress().await?;
        sleep(MAX_WITNESS_LAG).await;
        let (cluster, home) = (
            self.clients.cluster.clone(),
            choose_node(&mut self.random, &self.topology.list_nodes()),
        );
        let nodes: NodeSet =
            cluster.genesis.get_candidates(home).iter().copied().chain([home]).collect();
        let (kill, mut removed_files) = (Fault::Kill(nodes.clone()), Vec::new());
        self.inject_fault_without_burst(&kill);
        for disk in nodes.iter().map(|node| cluster.get_disk(node)) {
            let mut names = disk.list_files().map_err(|error| error.message)?;
            names.retain(|name| name.split(['-', '.']).nth(1) == Some(&home.0.to_string()));
            for name in names {
                let content = disk.read_file(&name).map_err(|error| error.message)?;
                disk.remove_file(&name).map_err(|error| error.message)?;
                removed_files.push((disk.clone(), name, content.unwrap_or_default()));
            }
        }
        self.repair_fault(&kill).await?;
        self.run_statements_on_both_sides(home).await;

        self.inject_fault_without_burst(&kill);
        for (disk, name, content) in removed_files {
            disk.replace_file(&name, &content).map_err(|error| error.message)?;
        }
        self.repair_fault(&kill).await?;
        self.check_progress().await?;
        self.wait_for_redundancy().await
    }
}
