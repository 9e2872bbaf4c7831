//! The schedule in which an operator recovers from the loss of several copies of one fragment.
//!
//! The operator follows printed advice, replaces disks, and returns old and foreign ones. At the end
//! every removed disk returns once, and each acknowledged write must then be in some table.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Graph, Outages};
use cutwise_types::{NodeId, NodeSet, Result as SqlResult};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use super::{Scenario, Schedule, retry_statement};
use crate::advice::AdviceSource;
use crate::faults::{Fault, choose_node, list_cut_links};

/// Two replaced disks leave a copy or a witness that has heard of each fragment.
const MAX_REPLACED_DISK_COUNT: usize = 2;
/// A returned disk is compared with the current copies, and its diverged rows are in tables.
pub(super) const IMPORT_TIME: Duration = Duration::from_secs(30);
const FOREIGN_TABLE_COUNT: usize = 40;

/// The outage from which the operator recovers.
#[derive(Clone, Copy, Debug)]
enum Outage {
    HomeAndCandidate,
    /// The home then starts with an empty disk.
    CandidateAndHomeDisk,
    /// One candidate is down for a while. After a blackout, only that one returns.
    AllCurrentCopies,
    /// The home and a candidate keep running.
    Partition,
    RandomNodes,
    /// The home and a candidate stop after a write, which the other candidate or all other nodes may
    /// have missed. One of the two starts on a backup. The other does too, starts empty or stays off.
    OldDisks,
}

struct Recovery<'a> {
    scenario: &'a mut Scenario,
    home: NodeId,
    candidates: Vec<NodeId>,
    partition: Option<Fault>,
    removed_disks: Vec<(NodeId, DiskImage)>,
    /// How often the operator follows advice that accepts a loss.
    acceptance_probability: f64,
}

impl Scenario {
    pub(super) async fn run_recovery_schedule(&mut self, schedule: Schedule) -> Result<(), String> {
        use Outage::*;
        self.complete_initial_copies().await?;
        self.sleep_randomly(5000..10_000).await;
        let home = choose_node(&mut self.random, &self.topology.list_nodes());
        let outages =
            [HomeAndCandidate, CandidateAndHomeDisk, AllCurrentCopies, Partition, RandomNodes];
        let outage = match schedule {
            Schedule::OldDisks => OldDisks,
            _ => outages[self.random.random_range(0..outages.len())],
        };
        self.failure_prefix = format!("after the outage {outage:?} of {home:?}: ");
        let identity = self.clients.cluster.get_node(home).map(|node| node.mesh.get_identity());
        let cluster_id = identity
            .and_then(|identity| identity.get_id())
            .filter(|_| !matches!(schedule, Schedule::Recovery));
        for node in self.topology.list_nodes().iter() {
            self.clients.cluster.set_cluster_id(node, cluster_id);
        }
        let mut recovery = Recovery {
            home,
            candidates: self.clients.cluster.genesis.get_candidates(home).to_vec(),
            partition: None,
            removed_disks: Vec::new(),
            acceptance_probability: [0.0, 0.5, 1.0][self.random.random_range(0..3)],
            scenario: self,
        };
        recovery.inject_outage(outage).await?;
        for _ in 0..recovery.scenario.random.random_range(2..8) {
            let max_milliseconds =
                [2000, 8000, 30_000][recovery.scenario.random.random_range(0..3)];
            recovery.scenario.sleep_randomly(0..max_milliseconds).await;
            recovery.run_step().await?;
        }
        recovery.return_all_disks().await?;
        self.check_progress().await?;
        self.wait_for_redundancy().await?;
        self.check_kept_writes().await
    }

    /// Requires each acknowledged write in its table, or in one that keeps diverged rows.
    async fn check_kept_writes(&self) -> Result<(), String> {
        let kept_numbers = Mutex::default();
        retry_statement(|| async {
            Some(
                list_kept_writes(&self.clients.cluster)
                    .await
                    .map(|numbers| *kept_numbers.lock() = numbers),
            )
        })
        .await?;
        let (kept_numbers, history) = (kept_numbers.into_inner(), self.clients.history.lock());
        let lost_write = history.writes.iter().enumerate().find(|(number, write)| {
            write.get_acknowledgement_time().is_some()
                && !kept_numbers.contains(&number.to_string())
        });
        lost_write
            .map_or(Ok(()), |write| Err(format!("no table keeps acknowledged write {write:?}")))
    }
}

async fn list_kept_writes(cluster: &TestCluster) -> SqlResult<BTreeSet<String>> {
    let query = "SELECT table_name FROM cutwise.tables WHERE table_name LIKE 'writes%'";
    let mut numbers = BTreeSet::new();
    for table in cluster.run_sql(NodeId(0), query).await?.format_rows() {
        let query = format!("SELECT number FROM {table}");
        numbers.extend(cluster.run_sql(NodeId(0), &query).await?.format_rows());
    }
    Ok(numbers)
}

impl Recovery<'_> {
    async fn inject_outage(&mut self, outage: Outage) -> Result<(), String> {
        let (nodes, home) = (self.scenario.topology.list_nodes(), self.home);
        let pair = NodeSet::from_iter([home, self.candidates[0]]);
        let others: NodeSet = self.candidates[1..].iter().copied().collect();
        match outage {
            Outage::HomeAndCandidate | Outage::CandidateAndHomeDisk => {
                // The other candidate then lacks the last writes.
                let delay =
                    Fault::BlockedLinks(list_cut_links(&self.scenario.topology, &others, false));
                self.scenario.inject_fault_without_burst(&delay);
                self.write_on_home().await;
                self.scenario.inject_fault(&Fault::Kill(pair)).await;
                self.repair_fault(&delay).await?;
                if let Outage::CandidateAndHomeDisk = outage {
                    self.replace_disk(home).await?;
                }
            }
            Outage::AllCurrentCopies => {
                self.scenario.inject_fault(&Fault::Kill(others)).await;
                self.scenario.sleep_randomly(5000..18_000).await;
                self.write_on_home().await;
                self.scenario.inject_fault(&Fault::PowerLoss(nodes.clone())).await;
                self.repair_fault(&Fault::PowerLoss(nodes.difference(&pair))).await?;
            }
            Outage::Partition => {
                let partition =
                    Fault::BlockedLinks(list_cut_links(&self.scenario.topology, &pair, false));
                self.scenario.inject_fault(self.partition.insert(partition)).await;
            }
            Outage::OldDisks => {
                let sides = [NodeSet::new(), others, pair.clone()];
                let side = sides.choose(&mut self.scenario.random).expect("there are sides");
                let delay =
                    Fault::BlockedLinks(list_cut_links(&self.scenario.topology, side, false));
                self.scenario.inject_fault(&delay).await;
                self.write_on_home().await;
                self.scenario.inject_fault_without_burst(&Fault::Kill(pair.clone()));
                self.scenario.sleep_randomly(0..4000).await;
                self.repair_fault(&delay).await?;
                let mut pair = Vec::from_iter(pair.iter());
                pair.shuffle(&mut self.scenario.random);
                self.restore_backup(pair[0]).await?;
                match self.scenario.random.random_range(0..3) {
                    0 => self.restore_backup(pair[1]).await?,
                    1 => self.replace_disk(pair[1]).await?,
                    _ => {}
                }
            }
            Outage::RandomNodes => {
                let group =
                    nodes.iter().filter(|_| self.scenario.random.random_bool(0.3)).collect();
                self.scenario.inject_fault(&Fault::PowerLoss(group)).await;
            }
        }
        Ok(())
    }

    async fn run_step(&mut self) -> Result<(), String> {
        let Scenario { random, topology, .. } = &mut *self.scenario;
        let other = choose_node(random, &topology.list_nodes());
        let copies =
            [&[self.home, self.home, self.candidates[0], other][..], &self.candidates].concat();
        let node = *copies.choose(random).expect("there are copies");
        match random.random_range(0..40) {
            0..18 => self.follow_advice().await,
            18..24 => self.replace_disk(node).await?,
            24..30 => self.repair_fault(&Fault::Kill(NodeSet::single(node))).await?,
            30..33 => self.scenario.inject_fault(&Fault::PowerLoss(NodeSet::single(node))).await,
            33..35 => self.restore_backup(node).await?,
            35 => self.try_foreign_disk(other).await?,
            36..38 => self.heal_partition().await?,
            _ => self.scenario.start_burst().await,
        }
        self.record_unreachable_witnesses();
        self.write_on_home().await;
        let (clients, shape) = (self.scenario.clients.clone(), self.scenario.choose_shape());
        self.scenario
            .statements
            .spawn(async move { drop(clients.run_query(other, shape, false).await) });
        Ok(())
    }

    /// In some cases the next step begins while the operator's command runs.
    async fn follow_advice(&mut self) {
        let (clients, nodes) = (self.scenario.clients.clone(), self.scenario.topology.list_nodes());
        let running_nodes: Vec<_> =
            nodes.iter().filter(|&node| clients.cluster.get_node(node).is_some()).collect();
        let Some(&other) = running_nodes.choose(&mut self.scenario.random) else { return };
        let (node, source) = match self.scenario.random.random_range(0..5) {
            0 => (self.home, AdviceSource::Write(self.scenario.generate_change(self.home))),
            1 | 2 => (other, AdviceSource::Query(self.scenario.choose_shape())),
            _ => (other, AdviceSource::Status),
        };
        let accepts_loss = self.scenario.random.random_bool(self.acceptance_probability);
        let command = async move { clients.follow_advice(node, source, accepts_loss).await };
        match self.scenario.random.random_bool(0.3) {
            true => drop(self.scenario.statements.spawn(command)),
            false => command.await,
        }
    }

    async fn write_on_home(&mut self) {
        let change = self.scenario.generate_change(self.home);
        self.scenario.clients.run_write(self.home, change).await;
    }

    fn may_remove_disk(&self) -> bool {
        let max_count = MAX_REPLACED_DISK_COUNT.min(self.scenario.topology.get_node_count() / 3);
        self.removed_disks.len() < max_count.max(1)
    }

    async fn replace_disk(&mut self, node: NodeId) -> Result<(), String> {
        if !self.may_remove_disk() {
            return Ok(());
        }
        tracing::info!("REPLACE the disk of {node:?}");
        let image = self.swap_disk(node, DiskImage::default()).await?;
        self.removed_disks.push((node, image));
        Ok(())
    }

    /// Together with another lost disk, an old one may go undetected.
    async fn restore_backup(&mut self, node: NodeId) -> Result<(), String> {
        let backup = self.scenario.backups[&node].choose(&mut self.scenario.random).cloned();
        let Some(backup) = backup.filter(|_| self.may_remove_disk()) else { return Ok(()) };
        self.scenario.clients.record_rollback(node, &backup);
        self.record_unreachable_witnesses();
        tracing::info!("RESTORE a backup of {node:?}");
        let image = self.swap_disk(node, backup).await?;
        self.removed_disks.push((node, image));
        Ok(())
    }

    /// Neither a starting home nor an operator's command waits for a witness. Both wait for a candidate.
    fn record_unreachable_witnesses(&self) {
        let Scenario { topology, clients, .. } = &*self.scenario;
        let nodes = topology.list_nodes();
        let running =
            Vec::from_iter(nodes.iter().filter_map(|node| clients.cluster.get_node(node)));
        let catalog = running
            .iter()
            .map(|node| node.catalog.get_snapshot())
            .max_by_key(|catalog| catalog.version);
        let pair = NodeSet::from_iter([self.home, self.candidates[0]]);
        let outages = Outages {
            dead_nodes: nodes.difference(&running.iter().map(|node| node.get_id()).collect()),
            dead_links: self
                .partition
                .iter()
                .flat_map(|_| list_cut_links(topology, &pair, false))
                .collect(),
            ..Outages::default()
        };
        let graph = Graph::with_outages(topology, &outages);
        for rollback in &mut clients.history.lock().rollbacks {
            for (&home, unreachable_nodes) in &mut rollback.unreachable_nodes {
                let candidates =
                    catalog.as_ref().map_or(&[][..], |catalog| catalog.get_candidates(home));
                let mut origins = [home].into_iter().chain(candidates.iter().copied());
                let origin = origins.find(|&node| !outages.dead_nodes.contains(node));
                let reachable =
                    origin.map(|origin| graph.list_reachable(origin)).unwrap_or_default();
                unreachable_nodes.extend(
                    nodes.difference(&reachable).iter().filter(|node| !candidates.contains(node)),
                );
            }
        }
    }

    /// Starts `node` on a disk of another installation with a later catalog, and then on its own.
    async fn try_foreign_disk(&mut self, node: NodeId) -> Result<(), String> {
        let (topology, seed) = (self.scenario.topology.clone(), self.scenario.random.random());
        let create_image = async {
            let installation = TestCluster::start(topology, "", seed).await?;
            for index in 0..FOREIGN_TABLE_COUNT {
                installation.run_sql(node, &format!("CREATE TABLE t{index} (id INTEGER)")).await?;
            }
            SqlResult::<_>::Ok(installation.get_disk(node).take_image())
        };
        let foreign_image = create_image.await.map_err(|error| error.message)?;
        tracing::info!("FOREIGN disk on {node:?}");
        self.scenario.failure_prefix += "and a foreign disk: ";
        // Its clients would use the other installation.
        self.scenario.clients.history.lock().foreign_node = Some(node);
        let own_image = self.scenario.clients.cluster.get_disk(node).take_image();
        let start_result = self.swap_disk(node, foreign_image).await.map(drop);
        tracing::info!("{start_result:?}");
        self.scenario.sleep_randomly(2000..30_000).await;
        self.swap_disk(node, own_image).await?;
        self.scenario.clients.history.lock().foreign_node = None;
        Ok(())
    }

    /// Restarts `node` on `image`, and returns its previous disk.
    async fn swap_disk(&mut self, node: NodeId, image: DiskImage) -> Result<DiskImage, String> {
        let (kill, disk) =
            (Fault::Kill(NodeSet::single(node)), self.scenario.clients.cluster.get_disk(node));
        self.scenario.inject_fault_without_burst(&kill);
        self.scenario.clients.record_disk_loss(node);
        let previous_image = disk.take_image();
        disk.restore_image(image);
        self.repair_fault(&kill).await.map(|()| previous_image)
    }

    async fn heal_partition(&mut self) -> Result<(), String> {
        match self.partition.take() {
            Some(partition) => self.repair_fault(&partition).await,
            None => Ok(()),
        }
    }

    async fn repair_fault(&self, fault: &Fault) -> Result<(), String> {
        tracing::info!("REPAIR {fault:?}");
        fault.repair_fault(&self.scenario.clients.cluster, &self.scenario.topology).await
    }

    async fn return_all_disks(&mut self) -> Result<(), String> {
        self.scenario.finish_statements().await?;
        self.heal_partition().await?;
        self.repair_fault(&Fault::Kill(self.scenario.topology.list_nodes())).await?;
        self.removed_disks.shuffle(&mut self.scenario.random);
        loop {
            sleep(IMPORT_TIME).await;
            // Once all disks have returned, no advice but the acceptance of a loss is left.
            let accepts_loss = self.removed_disks.is_empty()
                || self.scenario.random.random_bool(self.acceptance_probability);
            let (clients, nodes) =
                (self.scenario.clients.clone(), self.scenario.topology.list_nodes());
            join_all(nodes.iter().map(|node| {
                let source = AdviceSource::Write(self.scenario.generate_change(node));
                clients.follow_advice(node, source, accepts_loss)
            }))
            .await;
            sleep(IMPORT_TIME).await;
            let Some((node, image)) = self.removed_disks.pop() else { return Ok(()) };
            tracing::info!("RETURN a disk of {node:?}");
            self.swap_disk(node, image).await?;
        }
    }
}
