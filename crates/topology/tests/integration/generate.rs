use cutwise_topology::{Topology, TopologyKind};

use crate::{create_set, generate_graph};

#[test]
fn every_kind_is_valid_and_reproducible_at_small_sizes() {
    for kind in TopologyKind::ALL {
        for node_count in 2..40 {
            let topology = Topology::generate(kind, node_count, 7).unwrap();
            assert_eq!(topology.get_node_count(), node_count);
            assert_eq!(Topology::generate(kind, node_count, 7).unwrap(), topology);
            assert_eq!(Topology::parse_json(&topology.to_json()).unwrap(), topology);
        }
        assert!(
            Topology::generate(kind, 1, 0).is_err() && Topology::generate(kind, 10_001, 0).is_err()
        );
    }
}

#[test]
fn large_topologies_have_the_expected_links_and_diameter() {
    for (kind, node_count, link_count, diameter) in [
        (TopologyKind::Line, 640, 639, 639),
        (TopologyKind::Ring, 640, 640, 320),
        (TopologyKind::Grid, 625, 1200, 48),
        (TopologyKind::Clique, 40, 780, 1),
        (TopologyKind::Mesh, 640, 1100, 15),
        (TopologyKind::Mesh, 1000, 1719, 15),
    ] {
        let graph = generate_graph(kind, node_count, 1);
        assert_eq!(
            (graph.get_edges().len() / 2, graph.compute_diameter()),
            (link_count, diameter),
            "{kind:?}"
        );
    }
}

#[test]
fn reference_mesh_has_25_bridges() {
    assert_eq!(generate_graph(TopologyKind::Mesh, 640, 2).list_bridges().len(), 25);
}

#[test]
fn two_meshes_are_joined_by_three_links() {
    let graph = generate_graph(TopologyKind::TwoMeshes, 100, 1);
    assert_eq!(graph.find_min_cut(&create_set(0..50), &create_set(50..100)).links.len(), 3);
}
