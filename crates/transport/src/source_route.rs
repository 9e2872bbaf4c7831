//! Paths that a frame carries in its header, and the search for link-disjoint ones.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::LinkState;

const PORT_BITS: u32 = 5;
const PORT_MASK: u128 = (1 << PORT_BITS) - 1;
/// A link of an earlier path counts this many times, so a later one shares it only at a narrow cut.
const SHARED_LINK_FACTOR: u64 = 8;

/// For each remaining hop, lowest bits first, one more than its index among the sender's neighbours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceRoute(pub u128);

impl SourceRoute {
    /// Returns `None` if `port` or the hop count exceeds the header's limit.
    fn prepend_port(self, port: usize) -> Option<Self> {
        let code = port as u128 + 1;
        (code <= PORT_MASK && self.0.leading_zeros() >= PORT_BITS)
            .then_some(Self(self.0 << PORT_BITS | code))
    }

    /// Returns the next hop among `neighbours`, and the rest of the route.
    pub fn split_first_hop(self, neighbours: &[NodeId]) -> Option<(NodeId, Self)> {
        let port = ((self.0 & PORT_MASK) as usize).checked_sub(1)?;
        Some((*neighbours.get(port)?, Self(self.0 >> PORT_BITS)))
    }
}

pub(crate) struct Detour {
    pub first_hop: NodeId,
    /// Starts at `first_hop`.
    pub route: SourceRoute,
    /// How much longer a frame takes than on the usual path, if all links are idle.
    pub extra_time: Duration,
}

/// A link, as its sender and the index of its receiver among that node's neighbours.
type Port = (NodeId, usize);

/// Lists a path from `source` to `destination` over each link of `source` but the one to `usual_hop`.
pub(crate) fn list_detours(
    state: &LinkState,
    [source, usual_hop, destination]: [NodeId; 3],
) -> Vec<Detour> {
    let neighbours = state.get_topology().get_neighbours(source);
    let mut used_ports = BTreeSet::new();
    let mut take_path = |is_first_hop: &dyn Fn(NodeId) -> bool| {
        let (ports, time) = find_path(state, source, destination, is_first_hop, &used_ports)?;
        used_ports.extend(&ports);
        Some((ports, time))
    };
    let usual_path = take_path(&|hop| hop == usual_hop);
    let paths = Vec::from_iter(std::iter::from_fn(|| take_path(&|hop| hop != usual_hop)));
    let Some(&(_, usual_time)) = usual_path.as_ref().or(paths.first()) else { return Vec::new() };
    let create_detour = |(ports, time): (Vec<Port>, Duration)| {
        let route = (ports.iter())
            .try_fold(SourceRoute::default(), |route, &(_, port)| route.prepend_port(port))?;
        let (first_hop, route) = route.split_first_hop(neighbours)?;
        Some(Detour { first_hop, route, extra_time: time.saturating_sub(usual_time) })
    };
    paths.into_iter().filter_map(create_detour).collect()
}

/// Returns the links of the cheapest path whose first is not in `used_ports`, last first, and its time.
fn find_path(
    state: &LinkState,
    source: NodeId,
    destination: NodeId,
    is_first_hop: &dyn Fn(NodeId) -> bool,
    used_ports: &BTreeSet<Port>,
) -> Option<(Vec<Port>, Duration)> {
    let mut labels = vec![(u64::MAX, None); state.get_topology().get_index_count()];
    labels.get_mut(source.index())?.0 = 0;
    let mut frontier = BinaryHeap::from([Reverse((0u64, source))]);
    loop {
        let Reverse((cost, node)) = frontier.pop()?;
        if node == destination {
            break;
        }
        for (port, neighbour, hop_time) in state.iterate_live_hops(node) {
            let is_used = used_ports.contains(&(node, port));
            let factor = if is_used { SHARED_LINK_FACTOR } else { 1 };
            let cost = cost.saturating_add(hop_time.saturating_mul(factor));
            let is_allowed = node != source || !is_used && is_first_hop(neighbour);
            if is_allowed && cost < labels[neighbour.index()].0 {
                labels[neighbour.index()] = (cost, Some(((node, port), hop_time)));
                frontier.push(Reverse((cost, neighbour)));
            }
        }
    }
    let hops = std::iter::successors(labels[destination.index()].1, |((sender, _), _)| {
        labels[sender.index()].1
    });
    let (ports, times): (Vec<Port>, Vec<u64>) = hops.unzip();
    Some((ports, times.into_iter().map(Duration::from_nanos).sum()))
}
