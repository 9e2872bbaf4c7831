//! The faults, and their repair.

use std::collections::BTreeMap;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

const HOUR_MICROSECONDS: i64 = 3_600_000_000;

/// Earlier states of each node's disk.
pub type Backups = BTreeMap<NodeId, Vec<DiskImage>>;

#[derive(Clone, Debug)]
pub enum Fault {
    /// Closes the connections and keeps unsynced writes, as `kill -9` does.
    Kill(NodeSet),
    /// Silent. Unsynced writes are lost or torn.
    PowerLoss(NodeSet),
    /// Kills the node and then damages its disk.
    DiskDamage(NodeId, Damage),
    Pause(NodeId),
    /// Each pair is one direction of a link.
    BlockedLinks(Vec<(NodeId, NodeId)>),
    LinkReset(NodeId, NodeId),
    FullDisk(NodeId),
    FailingSync(NodeId),
    ClockJump {
        node: NodeId,
        microseconds: i64,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Erasure,
    Rollback,
    Corruption,
}

impl Damage {
    pub fn generate(random: &mut impl Rng) -> Self {
        [Self::Erasure, Self::Rollback, Self::Rollback, Self::Corruption][random.random_range(0..4)]
    }
}

pub fn choose_node(random: &mut impl Rng, nodes: &NodeSet) -> NodeId {
    nodes.iter().choose(random).expect("the set has a node")
}

impl Fault {
    pub fn generate(random: &mut impl Rng, topology: &Topology, may_damage_disk: bool) -> Self {
        let nodes = topology.list_nodes();
        let node = choose_node(random, &nodes);
        let link = topology.get_links().choose(random).expect("a topology has a link");
        let group: NodeSet =
            nodes.iter().filter(|_| random.random_bool(0.4)).chain([node]).collect();
        match random.random_range(0..24) {
            0..5 if may_damage_disk => Self::DiskDamage(node, Damage::generate(random)),
            0..7 => Self::Kill(NodeSet::single(node)),
            7 => Self::Kill(group),
            8..11 => Self::PowerLoss(NodeSet::single(node)),
            11 => Self::PowerLoss(group),
            12 => Self::PowerLoss(nodes),
            13..16 => Self::Pause(node),
            16 => Self::BlockedLinks(vec![(link.source, link.target)]),
            17..20 => Self::BlockedLinks(list_cut_links(topology, &group, random.random_bool(0.4))),
            20 => Self::LinkReset(link.source, link.target),
            21 => Self::FullDisk(node),
            22 => Self::FailingSync(node),
            _ => Self::ClockJump {
                node,
                microseconds: random.random_range(-48..48) * HOUR_MICROSECONDS,
            },
        }
    }

    pub fn inject_fault(&self, cluster: &TestCluster, random: &mut impl Rng, backups: &Backups) {
        match *self {
            Self::Kill(ref nodes) => nodes.iter().for_each(|node| cluster.crash_node(node)),
            Self::PowerLoss(ref nodes) => nodes.iter().for_each(|node| {
                cluster.network.isolate_node(node);
                cluster.crash_node(node);
                cluster
                    .get_disk(node)
                    .tear_unsynced_writes(|length| random.random_range(0..=length));
            }),
            Self::DiskDamage(node, damage) => {
                cluster.crash_node(node);
                let disk = cluster.get_disk(node);
                match damage {
                    Damage::Erasure => disk.restore_image(DiskImage::default()),
                    Damage::Rollback => disk
                        .restore_image(backups[&node].choose(random).cloned().unwrap_or_default()),
                    Damage::Corruption => {
                        if let Some(name) = disk.list_files().unwrap_or_default().choose(random) {
                            disk.corrupt_file(name, random.random_range(0..1 << 20));
                        }
                    }
                }
            }
            Self::LinkReset(first, second) => cluster.network.reset_link(first, second),
            Self::ClockJump { node, microseconds } => cluster.shift_wall_clock(node, microseconds),
            _ => self.set_condition(cluster, true),
        }
    }

    pub async fn repair_fault(
        &self,
        cluster: &TestCluster,
        topology: &Topology,
    ) -> Result<(), String> {
        self.set_condition(cluster, false);
        let crashed_nodes = match self {
            Self::Kill(nodes) | Self::PowerLoss(nodes) => nodes.clone(),
            Self::DiskDamage(node, _) => NodeSet::single(*node),
            _ => NodeSet::new(),
        };
        for node in crashed_nodes.iter().filter(|&node| cluster.get_node(node).is_none()) {
            for &neighbour in topology.get_neighbours(node) {
                cluster.network.reset_link(node, neighbour);
            }
            cluster.network.reconnect_node(node);
            cluster
                .start_node(node)
                .await
                .map_err(|error| format!("{node:?} cannot start: {error}"))?;
        }
        Ok(())
    }

    fn set_condition(&self, cluster: &TestCluster, is_active: bool) {
        match *self {
            Self::Pause(node) => cluster.get_pause_switch(node).set_paused(is_active),
            Self::BlockedLinks(ref links) => {
                links.iter().for_each(|&(source, target)| {
                    cluster.network.set_blocked(source, target, is_active)
                });
            }
            Self::FullDisk(node) => cluster.get_disk(node).set_full(is_active),
            Self::FailingSync(node) => cluster.get_disk(node).set_sync_failure(is_active),
            _ => {}
        }
    }
}

pub fn list_cut_links(
    topology: &Topology,
    side: &NodeSet,
    is_one_way: bool,
) -> Vec<(NodeId, NodeId)> {
    let links = topology.get_links().iter();
    links
        .flat_map(|link| [(link.source, link.target), (link.target, link.source)])
        .filter(|&(source, target)| side.contains(source) != side.contains(target))
        .filter(|&(source, _)| !is_one_way || side.contains(source))
        .collect()
}
