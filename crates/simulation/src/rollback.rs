//! Decides which writes an old disk may hide without a warning.

use std::collections::BTreeMap;

use cutwise_storage::{DiskImage, MemoryDisk, read_watermark};
use cutwise_types::{NodeId, NodeSet, Position};

use crate::clients::{Clients, Time};

/// The restoration of a backup of one disk.
#[derive(Debug)]
pub struct Rollback {
    time: Time,
    /// For each write that the disk knew of and the backup does not, the other disks that knew of it.
    holders: BTreeMap<usize, NodeSet>,
    /// The nodes that have since lost their disks, or are declared lost.
    pub lost_nodes: NodeSet,
    /// Whether another disk was lost before this one.
    follows_loss: bool,
    /// For each home, the nodes that have since been stopped or cut off from it or from an operator.
    pub unreachable_nodes: BTreeMap<NodeId, NodeSet>,
}

impl Rollback {
    /// Whether nothing reveals by `time` that write `number` of `home` existed. Each disk that knew of
    /// it is lost, or is that of a witness that could not always be asked. One old disk alone hides nothing.
    pub fn hides_write(&self, number: usize, home: NodeId, time: Time) -> bool {
        self.time < time
            && self.holders.get(&number).is_some_and(|holders| {
                let remaining = holders.difference(&self.lost_nodes);
                (self.follows_loss || remaining != *holders)
                    && !remaining.contains(home)
                    && remaining.is_subset(&self.unreachable_nodes[&home])
            })
    }
}

impl Clients {
    /// Records that `backup` is about to replace the disk of `node`.
    pub fn record_rollback(&self, node: NodeId, backup: &DiskImage) {
        let (time, nodes) = (self.record_time(), self.cluster.genesis.topology.list_nodes());
        let read_watermarks = |disk: &MemoryDisk| -> BTreeMap<NodeId, Position> {
            let read = |home| (home, read_watermark(disk, home).expect("the log is intact"));
            nodes.iter().map(read).collect()
        };
        let read_disk = |other| (other, read_watermarks(&self.cluster.get_disk(other)));
        let backup_disk = MemoryDisk::new();
        backup_disk.restore_image(backup.clone());
        let (current, restored) =
            (BTreeMap::from_iter(nodes.iter().map(read_disk)), read_watermarks(&backup_disk));
        let mut history = self.history.lock();
        let holders = history.writes.iter().enumerate().filter_map(|(number, write)| {
            let (home, last_position) = (write.node, current[&node][&write.node]);
            let position = write.position.unwrap_or(last_position);
            let is_holder = |other: &NodeId| *other != node && current[other][&home] >= position;
            let is_near =
                home == node || self.cluster.genesis.topology.find_link(home, node).is_some();
            (is_near && restored[&home] < position.min(last_position))
                .then(|| (number, nodes.iter().filter(is_holder).collect()))
        });
        let rollback = Rollback {
            time,
            holders: holders.collect(),
            follows_loss: history.disk_loss_times.keys().any(|&other| other != node),
            lost_nodes: history.declared_nodes.clone(),
            unreachable_nodes: nodes.iter().map(|home| (home, NodeSet::new())).collect(),
        };
        history.rollbacks.push(rollback);
    }
}
