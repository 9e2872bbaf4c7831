//! Chooses the voters.
//!
//! Every node repeats this choice, so changing it changes the catalog's format.

use cutwise_topology::{Graph, Topology};
use cutwise_types::{NodeId, NodeSet};

use crate::CatalogSnapshot;

/// A restarted voter reads half of the voters, not counting itself. Eight is the least count at
/// which the catalog survives a restart of all nodes without any three of them.
const MAX_VOTER_COUNT: usize = 8;
const FORMAT_1_MAX_VOTER_COUNT: usize = 5;
/// A voter may be one hop farther from the centre for each of its links, up to this many.
const MAX_REWARDED_DEGREE: usize = 4;
/// The hops between two voters, if the mesh has room for that. A wider spacing withstands a larger
/// regional outage, and slows elections and commits; see journal/design/voter-outages.md.
const MAX_VOTER_SPACING: usize = 5;
/// Spacing is no reason to choose a voter with fewer links.
const MIN_SPACED_DEGREE: usize = 3;

/// The eligible nodes, those with many links and near the centre of the mesh first.
struct VoterRanking<'a> {
    topology: &'a Topology,
    graph: Graph,
    options: Vec<NodeId>,
}

impl<'a> VoterRanking<'a> {
    fn new(topology: &'a Topology, retired_nodes: &NodeSet) -> Self {
        let (graph, nodes) = (Graph::new(topology), topology.list_nodes());
        let hop_counts =
            graph.get_hop_counts(graph.find_centre(&nodes).expect("a topology is connected"));
        let mut options: Vec<NodeId> = nodes.difference(retired_nodes).iter().collect();
        options.sort_by_key(|&node| {
            let missing_link_count =
                MAX_REWARDED_DEGREE.saturating_sub(topology.get_neighbours(node).len());
            (usize::from(hop_counts[node.index()]) + missing_link_count, missing_link_count)
        });
        Self { topology, graph, options }
    }

    /// Extends `voters` to `count` nodes, at the widest spacing up to `max_spacing`. Returns them and
    /// that spacing, which is 0 if voters may be neighbours.
    fn fill_vacancies(
        &self,
        voters: &NodeSet,
        count: usize,
        max_spacing: usize,
    ) -> (NodeSet, usize) {
        let spacings = (2..=max_spacing).rev();
        let mut choices =
            spacings.map(|spacing| (self.add_voters(voters, count, spacing), spacing));
        let spaced_choice = choices.find(|(voters, _)| voters.len() == count);
        spaced_choice.unwrap_or_else(|| (self.add_voters(voters, count, 0), 0))
    }

    fn add_voters(&self, voters: &NodeSet, count: usize, spacing: usize) -> NodeSet {
        let mut voters = voters.clone();
        for &node in &self.options {
            let is_distant =
                |voter| usize::from(self.graph.get_hop_counts(voter)[node.index()]) >= spacing;
            let is_spaced = || {
                self.topology.get_neighbours(node).len() >= MIN_SPACED_DEGREE
                    && voters.iter().all(is_distant)
            };
            if voters.len() < count && (spacing == 0 || is_spaced()) {
                voters.insert(node);
            }
        }
        voters
    }
}

/// Returns the voters of a new cluster, and their spacing.
pub(crate) fn choose_spread_voters(
    topology: &Topology,
    retired_nodes: &NodeSet,
) -> (NodeSet, usize) {
    let ranking = VoterRanking::new(topology, retired_nodes);
    ranking.fill_vacancies(&NodeSet::new(), MAX_VOTER_COUNT, MAX_VOTER_SPACING)
}

impl CatalogSnapshot {
    /// Keeps the voters that are neither removed nor retired, and fills the vacancies.
    pub(crate) fn choose_voters(&self) -> NodeSet {
        let count =
            if self.has_extended_voters { MAX_VOTER_COUNT } else { FORMAT_1_MAX_VOTER_COUNT };
        let voters =
            self.voters.intersection(&self.topology.list_nodes()).difference(&self.retired_nodes);
        if voters.len() == count {
            return voters;
        }
        let ranking = VoterRanking::new(&self.topology, &self.retired_nodes);
        ranking.fill_vacancies(&voters, count, self.voter_spacing).0
    }

    /// Moves one vote toward the choice of a new cluster, if that has a wider spacing.
    pub(crate) fn spread_voters(&mut self) {
        if !self.has_extended_voters || self.voter_spacing == MAX_VOTER_SPACING {
            return;
        }
        // An outage alone must not move the other voters.
        let (_, spacing) = choose_spread_voters(&self.topology, &NodeSet::new());
        if spacing <= self.voter_spacing {
            return;
        }
        let (target, _) = choose_spread_voters(&self.topology, &self.retired_nodes);
        let (leaving, joining) = (self.voters.difference(&target), target.difference(&self.voters));
        if let Some((leaving, joining)) = leaving.first().zip(joining.first()) {
            self.voters.remove(leaving);
            self.voters.insert(joining);
        }
        if self.voters == target {
            self.voter_spacing = spacing;
        }
    }

    /// Returns what an operator must do if the voters among `reachable_nodes` are no majority.
    pub fn describe_missing_voters(&self, reachable_nodes: &NodeSet) -> Option<String> {
        let absent = self.voters.difference(reachable_nodes);
        let missing_count = absent.len().checked_sub(self.voters.len().div_ceil(2))? + 1;
        let names: Vec<_> = absent.iter().map(|voter| self.topology.get_name(voter)).collect();
        Some(format!(
            "start or reconnect at least {missing_count} of the unreachable catalog voters ({}), or \
             replace that many if their disks are lost",
            names.join(", ")
        ))
    }
}
