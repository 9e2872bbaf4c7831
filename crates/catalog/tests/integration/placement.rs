use cutwise_topology::{Graph, Outages};
use cutwise_types::NodeSet;

use crate::*;

#[test]
fn candidates_stay_connected_without_their_home_where_possible() {
    for kind in
        [TopologyKind::Mesh, TopologyKind::TwoMeshes, TopologyKind::Tree, TopologyKind::Ring]
    {
        let snapshot = create_genesis(kind, 300);
        for home in snapshot.topology.list_nodes().iter() {
            let (neighbours, candidates) =
                (snapshot.topology.get_neighbours(home), snapshot.get_candidates(home));
            let chosen_count = neighbours.iter().filter(|node| candidates.contains(node)).count();
            assert_eq!(chosen_count, neighbours.len().min(2));
            let outages = Outages { dead_nodes: NodeSet::single(home), ..Outages::default() };
            let graph = Graph::with_outages(&snapshot.topology, &outages);
            let has_connected_pair = |nodes: &[NodeId]| {
                let mut pairs = nodes
                    .iter()
                    .flat_map(|&first| nodes.iter().map(move |&second| (first, second)));
                pairs.any(|(first, second)| graph.get_hop_count(first, second) > Some(0))
            };
            assert_eq!(
                has_connected_pair(candidates),
                has_connected_pair(neighbours),
                "{kind:?} {home:?}"
            );
        }
    }
}

#[test]
fn replicas_are_balanced_and_voters_are_well_connected() {
    let snapshot = create_genesis(TopologyKind::Mesh, 640);
    let mut replica_counts = vec![0; 640];
    snapshot.candidates.iter().flatten().for_each(|node| replica_counts[node.index()] += 1);
    assert!(replica_counts.iter().all(|&count| count <= 4), "{replica_counts:?}");
    assert_eq!(snapshot.voters.len(), 8);
    assert!(snapshot.voters.iter().all(|voter| snapshot.topology.get_neighbours(voter).len() >= 3));
}

#[test]
fn voters_of_a_large_mesh_and_their_replacements_are_far_apart() {
    let genesis = create_genesis(TopologyKind::Mesh, 640);
    let change =
        CatalogChange::SetRetired { node: genesis.voters.first().unwrap(), is_retired: true };
    let graph = Graph::new(&genesis.topology);
    for voters in [genesis.apply_change(&change).unwrap().voters, genesis.voters] {
        assert_eq!(voters.len(), 8);
        for voter in voters.iter() {
            let is_near = |&other: &NodeId| graph.get_hop_count(voter, other) < Some(5);
            assert_eq!(voters.iter().filter(is_near).count(), 1);
        }
    }
}
