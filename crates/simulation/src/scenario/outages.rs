//! Schedules in which several nodes around one fragment stay down or full.

use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_topology::{Graph, Outages};
use cutwise_types::{NodeId, NodeSet};
use rand::RngExt;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::recovery::IMPORT_TIME;
use super::{Scenario, retry_statement};
use crate::advice::AdviceSource;
use crate::clients::Clients;
use crate::faults::{Damage, Fault, choose_node, list_cut_links};
use crate::model::QueryShape;

const REPLICA_READ_INTERVAL: Duration = Duration::from_millis(300);
/// Every running node knows which others it reaches after this time.
const DETECTION_TIME: Duration = Duration::from_secs(5);

impl Scenario {
    pub(super) async fn run_outage_schedule(&mut self) -> Result<(), String> {
        self.complete_initial_copies().await?;
        match self.random.random_range(0..9) {
            0..2 => self.run_blackout().await?,
            2..4 => self.run_loss_of_candidates().await?,
            4..6 => self.run_return_to_dead_candidate().await?,
            6 => self.run_loss_of_half_the_voters().await?,
            7 => self.run_even_partition_during_handover().await?,
            _ => self.run_faults_on_full_disks().await?,
        }
        self.check_progress().await?;
        self.wait_for_redundancy().await
    }

    /// All nodes lose power, and up to three stay off. If the others are connected and have a
    /// majority of the voters, one command must restore them. It may need FORCE only if a node stays
    /// off together with a replica.
    async fn run_blackout(&mut self) -> Result<(), String> {
        let (nodes, catalog) = (self.topology.list_nodes(), self.clients.cluster.genesis.clone());
        let dead_count = self.random.random_range(1..=3).min(nodes.len() - 1);
        let dead_nodes: NodeSet =
            (0..dead_count).map(|_| choose_node(&mut self.random, &nodes)).collect();
        let may_force = dead_nodes
            .iter()
            .any(|home| !list_candidates(&catalog, home).intersection(&dead_nodes).is_empty());
        self.failure_prefix = format!("after a blackout without {dead_nodes:?}: ");
        let survivors = nodes.difference(&dead_nodes);
        self.inject_fault(&Fault::PowerLoss(nodes.clone())).await;
        for node in survivors.iter() {
            Fault::PowerLoss(NodeSet::single(node))
                .repair_fault(&self.clients.cluster, &self.topology)
                .await?;
            self.sleep_randomly(0..1000).await;
        }
        self.start_burst().await;
        let names: Vec<_> = dead_nodes.iter().map(|node| catalog.topology.get_name(node)).collect();
        let (coordinator, names) = (choose_node(&mut self.random, &survivors), names.join(","));
        let declare_nodes_lost = || self.clients.declare_nodes_lost(coordinator, &names, may_force);
        if can_continue_without(&catalog, &dead_nodes) {
            retry_statement(declare_nodes_lost).await?;
            self.check_progress().await?;
        } else {
            sleep(DETECTION_TIME).await;
            declare_nodes_lost().await;
            self.clients.follow_advice(coordinator, AdviceSource::Status, true).await;
            self.start_burst().await;
        }
        self.sleep_randomly(0..30_000).await;
        let damages_disk = self.random.random_bool(0.6);
        if damages_disk {
            let node = choose_node(&mut self.random, &dead_nodes);
            let damage = Fault::DiskDamage(node, Damage::generate(&mut self.random));
            self.inject_fault(&damage).await;
        }
        self.repair_fault(&Fault::PowerLoss(dead_nodes)).await?;
        if self.clients.history.lock().first_force_time.is_some() {
            self.check_return_after_force(damages_disk).await?;
        }
        Ok(())
    }

    /// With all disks back, and at most one damaged, every write must be in its table again. The
    /// warnings must end too, unless `is_disk_damaged`.
    async fn check_return_after_force(&mut self, is_disk_damaged: bool) -> Result<(), String> {
        self.check_progress().await?;
        sleep(IMPORT_TIME).await;
        let time = self.clients.record_time();
        self.clients.history.lock().restoration_time = Some(time);
        retry_statement(|| self.clients.run_query(NodeId(0), QueryShape::Join, false)).await?;
        match self.clients.history.lock().queries.last() {
            Some(query) if !is_disk_damaged && !query.warned_homes.is_empty() => {
                Err(format!("answers warn of {:?} after all disks returned", query.warned_homes))
            }
            _ => Ok(()),
        }
    }

    /// All candidates of a home die or are cut off. The home may then return to them with an old disk.
    async fn run_loss_of_candidates(&mut self) -> Result<(), String> {
        let (nodes, catalog) = (self.topology.list_nodes(), self.clients.cluster.genesis.clone());
        let can_heal =
            |&home: &NodeId| can_continue_without(&catalog, &list_candidates(&catalog, home));
        let home = nodes.iter().filter(can_heal).choose(&mut self.random);
        let home = home.unwrap_or_else(|| choose_node(&mut self.random, &nodes));
        let candidates = list_candidates(&catalog, home);
        let fault = self.choose_outage(&candidates);
        self.inject_fault(&fault).await;
        self.run_writes_beside_replica_reads(home, &candidates, can_heal(&home)).await?;
        if self.random.random_bool(0.4) {
            return self.repair_fault(&fault).await;
        }
        let side = candidates.union(&NodeSet::single(home));
        let partition = Fault::BlockedLinks(list_cut_links(&self.topology, &side, false));
        let damage = Fault::DiskDamage(home, Damage::generate(&mut self.random));
        self.inject_fault(&damage).await;
        fault.repair_fault(&self.clients.cluster, &self.topology).await?;
        self.inject_fault_without_burst(&partition);
        self.repair_fault(&damage).await?;
        self.sleep_randomly(3000..9000).await;
        self.run_statements_on_both_sides(home).await;
        self.repair_fault(&partition).await
    }

    /// A home is down or cut off until it is sealed, and returns while one of its candidates is.
    async fn run_return_to_dead_candidate(&mut self) -> Result<(), String> {
        let catalog = self.clients.cluster.genesis.clone();
        let home = choose_node(&mut self.random, &self.topology.list_nodes());
        let candidate =
            NodeSet::single(choose_node(&mut self.random, &list_candidates(&catalog, home)));
        let faults = [&NodeSet::single(home), &candidate].map(|nodes| self.choose_outage(nodes));
        self.inject_fault(&faults[0]).await;
        self.sleep_randomly(12_000..30_000).await;
        self.inject_fault(&faults[1]).await;
        self.sleep_randomly(0..30_000).await;
        self.repair_fault(&faults[0]).await?;
        // The repair may have restored a link of the candidate.
        self.inject_fault_without_burst(&faults[1]);
        let can_heal =
            [NodeSet::single(home), candidate.clone(), candidate.union(&NodeSet::single(home))]
                .iter()
                .all(|nodes| can_continue_without(&catalog, nodes));
        self.run_writes_beside_replica_reads(home, &candidate, can_heal).await?;
        self.repair_fault(&faults[1]).await
    }

    /// Half of the voters die or are cut off. Replicas that reach half of them must stay readable.
    async fn run_loss_of_half_the_voters(&mut self) -> Result<(), String> {
        let catalog = self.clients.cluster.genesis.clone();
        let side = self.add_half_of_the_voters(NodeSet::new(), &catalog.voters);
        let fault = self.choose_outage(&side);
        self.inject_fault(&fault).await;
        self.sleep_randomly(20_000..40_000).await;
        for home in self.topology.list_nodes().iter() {
            let candidates = list_candidates(&catalog, home);
            let reader = self.clients.cluster.get_node(choose_node(&mut self.random, &candidates));
            let Some(reader) = reader else { continue };
            let reachable = reader.mesh.get_link_state().get_reachable_nodes().clone();
            if candidates.is_subset(&reachable)
                && !reachable.contains(home)
                && 2 * catalog.voters.intersection(&reachable).len() >= catalog.voters.len()
                && let Some(Err(error)) =
                    self.clients.run_query(reader.get_id(), QueryShape::OneHome(home), false).await
            {
                return Err(format!("the replicas of {home:?} refuse without {side:?}: {error}"));
            }
        }
        self.repair_fault(&fault).await
    }

    /// The candidates of a home are cut off. At some point of its handover, they gain half of the voters.
    async fn run_even_partition_during_handover(&mut self) -> Result<(), String> {
        let catalog = self.clients.cluster.genesis.clone();
        let home = choose_node(&mut self.random, &self.topology.list_nodes());
        let candidates = list_candidates(&catalog, home);
        let options = catalog.voters.difference(&NodeSet::single(home));
        for side in [candidates.clone(), self.add_half_of_the_voters(candidates.clone(), &options)]
        {
            let partition = Fault::BlockedLinks(list_cut_links(&self.topology, &side, false));
            self.inject_fault_without_burst(&partition);
            self.run_writes_beside_replica_reads(home, &candidates, false).await?;
            partition.repair_fault(&self.clients.cluster, &self.topology).await?;
        }
        Ok(())
    }

    /// Adds some of `options` to `side`, until it has half of the voters.
    fn add_half_of_the_voters(&mut self, mut side: NodeSet, options: &NodeSet) -> NodeSet {
        let voters = &self.clients.cluster.genesis.voters;
        let count = (voters.len() / 2).saturating_sub(voters.intersection(&side).len());
        side.extend(options.difference(&side).iter().sample(&mut self.random, count));
        side
    }

    /// Up to two disks have room for their reserve only, while other faults come and go.
    async fn run_faults_on_full_disks(&mut self) -> Result<(), String> {
        let nodes = self.topology.list_nodes();
        let disks =
            [(); 2].map(|()| self.clients.cluster.get_disk(choose_node(&mut self.random, &nodes)));
        for disk in &disks {
            disk.set_capacity(Some(
                disk.count_bytes() as u64 + self.random.random_range(0..200_000),
            ));
        }
        let mut may_damage_disk = true;
        for _ in 0..3 {
            self.start_burst().await;
            self.sleep_randomly(0..8000).await;
            let fault = Fault::generate(&mut self.random, &self.topology, may_damage_disk);
            may_damage_disk &= !matches!(fault, Fault::DiskDamage(..));
            self.inject_fault(&fault).await;
            self.sleep_randomly(0..8000).await;
            self.repair_fault(&fault).await?;
        }
        disks.iter().for_each(|disk| disk.set_capacity(None));
        Ok(())
    }

    fn choose_outage(&mut self, nodes: &NodeSet) -> Fault {
        match self.random.random_bool(0.4) {
            true => Fault::PowerLoss(nodes.clone()),
            false => Fault::BlockedLinks(list_cut_links(&self.topology, nodes, false)),
        }
    }

    /// Writes on `home` while `readers` read its fragment. If `can_heal`, a write must succeed,
    /// except in the seeds that continue with the next fault early.
    async fn run_writes_beside_replica_reads(
        &mut self,
        home: NodeId,
        readers: &NodeSet,
        can_heal: bool,
    ) -> Result<(), String> {
        let (change, duration) = (self.generate_change(home), self.choose_delay(3000..30_000));
        let (must_succeed, clients) = (can_heal && self.random.random_bool(0.7), &self.clients);
        let write = async {
            let result = retry_statement(|| clients.run_write(home, change)).await;
            sleep(4 * REPLICA_READ_INTERVAL).await;
            result
        };
        tokio::select! {
            biased;
            violation = find_stale_replica_read(clients, home, readers) => Err(violation),
            () = sleep(duration), if !must_succeed => Ok(()),
            result = write => result,
        }
    }
}

fn list_candidates(catalog: &CatalogSnapshot, home: NodeId) -> NodeSet {
    catalog.get_candidates(home).iter().copied().collect()
}

/// Whether the other nodes are connected and have a majority of the voters.
pub(super) fn can_continue_without(catalog: &CatalogSnapshot, dead_nodes: &NodeSet) -> bool {
    let outages = Outages { dead_nodes: dead_nodes.clone(), ..Outages::default() };
    let graph = Graph::with_outages(&catalog.topology, &outages);
    let survivors = catalog.topology.list_nodes().difference(dead_nodes);
    2 * catalog.voters.intersection(&survivors).len() > catalog.voters.len()
        && survivors.first().is_some_and(|node| graph.list_reachable(node) == survivors)
}

/// Pins the fragment directly, because a query of all fragments fails behind a partition.
pub(super) async fn find_stale_replica_read(
    clients: &Clients,
    home: NodeId,
    readers: &NodeSet,
) -> String {
    let table = clients.cluster.genesis.tables["writes"].id;
    loop {
        for reader in readers.iter().filter_map(|node| clients.cluster.get_node(node)) {
            let acknowledged_count = (clients.history.lock().writes.iter())
                .filter(|write| write.node == home && write.get_acknowledgement_time().is_some())
                .count() as u64;
            if let Ok(pin) = reader.store.pin(home, &[table], None).await
                && pin.snapshots[&table].count_live_rows() < acknowledged_count
            {
                return format!(
                    "the replica of {home:?} on {:?} lacks acknowledged writes",
                    reader.get_id()
                );
            }
        }
        sleep(REPLICA_READ_INTERVAL).await;
    }
}
