//! The schedule in which a district restarts without one node, and no operator acts.
//!
//! No write is excused: the cluster must continue with all of them, or refuse.

use std::time::Duration;

use cutwise_storage::DiskImage;
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use super::Scenario;
use super::outages::{can_continue_without, find_stale_replica_read};
use crate::faults::{Damage, Fault, choose_node, list_cut_links};

/// Both logs of a pair that writes alone have recorded that after this time.
const UNWITNESSED_TIME: Duration = Duration::from_secs(8);
/// A witness has learned which candidates have a write after this time.
const WITNESS_REPORT_TIME: Duration = Duration::from_millis(4500);
/// Exceeds a handover.
const OBSERVATION_TIME: Duration = Duration::from_secs(35);
/// The nodes lose power within this time, so the last two have not yet recorded that they are alone.
const MAX_POWER_LOSS_MS: u64 = 3000;
/// Fewer restarted voters need an operator if one of them is absent.
const MIN_VOTER_COUNT: usize = 4;

/// What has happened to the disk of one restarting node.
#[derive(Clone, Copy, Debug)]
enum DiskState {
    Original,
    Damaged(Damage),
    /// Its files are copies from before the last writes, which no third node may have recorded.
    RecentCopy,
    /// Its device is rolled back to before a write of each home that has a third record.
    WitnessedSnapshot,
    /// Its device is rolled back to a time at which it had long been alone with the absent node.
    UnwitnessedSnapshot,
}

impl Scenario {
    pub(super) async fn run_absent_node_schedule(&mut self) -> Result<(), String> {
        use DiskState::*;
        self.complete_initial_copies().await?;
        let (nodes, catalog) = (self.topology.list_nodes(), self.clients.cluster.genesis.clone());
        let absent = choose_node(&mut self.random, &nodes);
        let neighbours = NodeSet::from_iter(self.topology.get_neighbours(absent).iter().copied());
        let partner = choose_node(&mut self.random, &neighbours);
        let damage = Damaged(Damage::generate(&mut self.random));
        let states = [
            Original,
            Original,
            Original,
            damage,
            RecentCopy,
            RecentCopy,
            WitnessedSnapshot,
            UnwitnessedSnapshot,
        ];
        let state = *states.choose(&mut self.random).expect("there are states");
        let is_isolated = matches!(state, UnwitnessedSnapshot)
            || self.random.random_bool(if matches!(state, Original) { 0.1 } else { 0.7 });
        let is_running = self.random.random_bool(0.3);
        let damaged_node = match state {
            Damaged(_) | WitnessedSnapshot if self.random.random_bool(0.5) => {
                choose_node(&mut self.random, &nodes.difference(&NodeSet::single(absent)))
            }
            _ => partner,
        };
        self.failure_prefix = format!(
            "without {absent:?} (running: {is_running}, alone with {partner:?}: {is_isolated}), and \
             {state:?} on {damaged_node:?}: "
        );
        let disk = self.clients.cluster.get_disk(damaged_node);
        let mut image = disk.take_image();
        self.check_progress().await?;
        if let WitnessedSnapshot = state {
            sleep(WITNESS_REPORT_TIME).await;
        }
        self.sleep_randomly(0..6000).await;

        let pair = NodeSet::from_iter([absent, partner]);
        let isolation = Fault::BlockedLinks(list_cut_links(&self.topology, &pair, false));
        if is_isolated {
            self.inject_fault_without_burst(&isolation);
        }
        if let UnwitnessedSnapshot = state {
            self.write_on_nodes(&pair).await;
            sleep(UNWITNESSED_TIME).await;
        }
        if let RecentCopy | UnwitnessedSnapshot = state {
            image = disk.take_image();
        }
        self.write_on_nodes(&pair).await;

        let mut district = if self.random.random_bool(0.5) { nodes.clone() } else { neighbours };
        district.extend([absent, damaged_node]);
        let outage = match is_running {
            true => {
                Fault::BlockedLinks(list_cut_links(&self.topology, &NodeSet::single(absent), false))
            }
            false => Fault::PowerLoss(NodeSet::single(absent)),
        };
        self.cut_power(&district, absent, &outage).await;
        if is_isolated {
            isolation.repair_fault(&self.clients.cluster, &self.topology).await?;
        }
        self.change_disk(damaged_node, state, image);
        district.remove(absent);
        self.restart_district(&district, &outage).await?;

        let must_serve = matches!(state, Original)
            && !is_isolated
            && catalog.voters.len() >= MIN_VOTER_COUNT
            && can_continue_without(&catalog, &NodeSet::single(absent));
        let (clients, survivors) =
            (self.clients.clone(), nodes.difference(&NodeSet::single(absent)));
        let service = async {
            if !must_serve {
                sleep(OBSERVATION_TIME).await;
                self.start_burst().await;
                return self.finish_statements().await;
            }
            self.check_progress_on(&survivors).await?;
            self.check_progress_on(&survivors).await
        };
        tokio::select! {
            biased;
            violation = find_stale_replica_read(&clients, partner, &nodes) => return Err(violation),
            violation = find_stale_replica_read(&clients, absent, &nodes) => return Err(violation),
            result = service => result?,
        }
        self.repair_fault(&outage).await?;
        self.check_progress().await?;
        self.wait_for_redundancy().await
    }

    async fn write_on_nodes(&mut self, nodes: &NodeSet) {
        let changes = Vec::from_iter(nodes.iter().map(|node| (node, self.generate_change(node))));
        join_all(changes.into_iter().map(|(node, change)| self.clients.run_write(node, change)))
            .await;
    }

    /// Stops the nodes of `district` in a random order. The node `absent` gets the fault `outage`.
    async fn cut_power(&mut self, district: &NodeSet, absent: NodeId, outage: &Fault) {
        let mut order = Vec::from_iter(district.iter());
        order.shuffle(&mut self.random);
        let max_delay_ms =
            [1, 50, MAX_POWER_LOSS_MS / order.len() as u64][self.random.random_range(0..3)];
        self.start_burst().await;
        for node in order {
            let power_loss = Fault::PowerLoss(NodeSet::single(node));
            self.inject_fault_without_burst(if node == absent { outage } else { &power_loss });
            self.sleep_randomly(0..max_delay_ms).await;
        }
    }

    fn change_disk(&mut self, node: NodeId, state: DiskState, image: DiskImage) {
        let disk = self.clients.cluster.get_disk(node);
        match state {
            DiskState::Original => {}
            DiskState::Damaged(damage) => {
                self.inject_fault_without_burst(&Fault::DiskDamage(node, damage))
            }
            DiskState::RecentCopy => disk.restore_image(image),
            DiskState::WitnessedSnapshot | DiskState::UnwitnessedSnapshot => {
                disk.restore_snapshot(image)
            }
        }
    }

    /// Starts the nodes in a random order. Up to two of them then lose power once more.
    async fn restart_district(&mut self, district: &NodeSet, outage: &Fault) -> Result<(), String> {
        let mut order = Vec::from_iter(district.iter());
        order.shuffle(&mut self.random);
        let repeat_count = self.random.random_range(0..3);
        order.extend((0..repeat_count).map(|_| choose_node(&mut self.random, district)));
        let max_delay_ms = [100, 4000, 30_000][self.random.random_range(0..3)];
        for node in order {
            let power_loss = Fault::PowerLoss(NodeSet::single(node));
            self.inject_fault_without_burst(&power_loss);
            power_loss.repair_fault(&self.clients.cluster, &self.topology).await?;
            // The repair has restored the link to the absent node.
            self.inject_fault_without_burst(outage);
            self.start_burst().await;
            self.sleep_randomly(0..max_delay_ms).await;
        }
        Ok(())
    }
}
