//! Tells a rank which partitions it sends and receives on each link in each step.
//!
//! A receiver gets wave `w` of its partitions in step `w`. A rank further up a tree sends that wave
//! earlier by the delays of the links between them. So all rows of a wave meet at each relay in one
//! step, and both ends of a link know its messages in advance.

use std::collections::BTreeMap;
use std::ops::Range;

use cutwise_algebra::Shuffle;
use cutwise_topology::ShuffleTrees;
use cutwise_types::NodeId;

pub(super) type Step = i64;

/// A link that is longer than a step gets this many times the excess as further delay. Steps are not paced, so
/// that costs only headers, and its jitter and retransmissions then hold up no other link.
const SLACK_RATIO: f64 = 1.5;

pub(super) struct Schedule {
    pub wave_count: usize,
    pub partitions: Vec<Partition>,
    pub inputs: Vec<Link>,
    pub outputs: Vec<Link>,
}

/// A rank's part in the tree of one partition.
pub(super) struct Partition {
    pub receiver: NodeId,
    /// The step in which the rank handles the first wave.
    pub first_step: Step,
    /// The index in `outputs`, and the index in that link's `partitions`. `None` without a parent.
    pub output: Option<(usize, usize)>,
}

pub(super) struct Link {
    pub neighbour: NodeId,
    /// A message is consumed this many steps after it is sent.
    pub delay: Step,
    /// Each partition's `first_step` and index, ascending. Both ends of the link have the same order.
    pub partitions: Vec<(Step, usize)>,
}

impl Schedule {
    pub fn new(trees: &ShuffleTrees, shuffle: &Shuffle, rank: NodeId) -> Self {
        let graph = &trees.graph;
        let step_seconds = f64::from(shuffle.step_milliseconds.max(1)) / 1e3;
        // One step transmits the message, and the others cover its latency.
        let compute_delay = |source, target| {
            let edge = graph.find_edge_index(source, target).map(|index| graph.get_edges()[index]);
            let step_count = edge.map_or(0.0, |edge| edge.latency_seconds / step_seconds);
            1 + (step_count + SLACK_RATIO * (step_count - 1.0).max(0.0)).ceil() as Step
        };
        let (mut inputs, mut outputs) = (BTreeMap::new(), BTreeMap::new());
        let mut partitions = Vec::new();
        for (index, tree) in trees.trees.iter().enumerate() {
            let (mut node, mut first_step) = (rank, 0);
            while let Some(parent) = tree.get_parent(node) {
                (node, first_step) = (parent, first_step - compute_delay(node, parent));
            }
            partitions.push(Partition { receiver: tree.root, first_step, output: None });
            let add_partition = |links: &mut BTreeMap<NodeId, Vec<_>>, neighbour| {
                links.entry(neighbour).or_default().push((first_step, index));
            };
            for neighbour in graph.get_outgoing_edges(rank).iter().map(|edge| edge.target) {
                if tree.get_parent(rank) == Some(neighbour) {
                    add_partition(&mut outputs, neighbour);
                } else if tree.get_parent(neighbour) == Some(rank) {
                    add_partition(&mut inputs, neighbour);
                }
            }
        }
        let create_link = |neighbour, delay, mut partitions: Vec<_>| {
            partitions.sort_unstable();
            Link { neighbour, delay, partitions }
        };
        let inputs = (inputs.into_iter())
            .map(|(node, partitions)| create_link(node, compute_delay(node, rank), partitions));
        let outputs =
            Vec::from_iter((outputs.into_iter()).map(|(node, partitions)| {
                create_link(node, compute_delay(rank, node), partitions)
            }));
        for (link_index, link) in outputs.iter().enumerate() {
            for (position, &(_, index)) in link.partitions.iter().enumerate() {
                partitions[index].output = Some((link_index, position));
            }
        }
        let wave_count = shuffle.wave_count.max(1).into();
        Self { wave_count, partitions, inputs: inputs.collect(), outputs }
    }

    pub fn list_steps(&self) -> Range<Step> {
        let first_step = self.partitions.iter().map(|partition| partition.first_step).min();
        first_step.unwrap_or(0)..self.wave_count as Step
    }

    /// Returns the positions of the partitions of `link` that have a wave in `step`. Unless the range is
    /// empty, the link carries a message.
    pub fn find_active_partitions(&self, link: &Link, step: Step) -> Range<usize> {
        let count_started = |step| link.partitions.partition_point(|entry| entry.0 <= step);
        count_started(step - self.wave_count as Step)..count_started(step)
    }
}
