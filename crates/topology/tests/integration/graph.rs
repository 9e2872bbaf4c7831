use cutwise_topology::{Graph, Outages, Topology, TopologyKind, Tree};
use cutwise_types::{NodeId, NodeSet};
use rand::RngExt;

use crate::{create_merge, create_set, draw_topology, generate_graph};

#[test]
fn min_cut_equals_the_minimum_over_all_partitions() {
    for seed in 0..100 {
        let graph = Graph::new(&draw_topology(seed, 9).0);
        let last = graph.get_index_count() as u16 - 1;
        let measure_partition = |mask: u32| {
            let edges = graph.get_edges().iter();
            let crossing =
                edges.filter(|edge| mask >> edge.source.0 & 1 > mask >> edge.target.0 & 1);
            crossing.map(|edge| edge.bytes_per_second).sum::<f64>()
        };
        let expected =
            (1..1 << last).step_by(2).map(measure_partition).fold(f64::INFINITY, f64::min);
        let cut = graph.find_min_cut(&create_set([0]), &create_set([last]));
        assert_eq!(cut.bytes_per_second, expected, "seed {seed}");
    }
}

#[test]
fn centre_has_the_least_eccentricity() {
    for seed in 0..100 {
        let (topology, mut rng) = draw_topology(seed, 60);
        let graph = Graph::new(&topology);
        let targets: NodeSet =
            graph.get_nodes().iter().filter(|node| node.0 == 1 || rng.random_bool(0.3)).collect();
        let expected =
            graph.get_nodes().iter().map(|node| graph.get_eccentricity(node, &targets)).min();
        let centre = graph.find_centre(&targets);
        assert_eq!(
            centre.map(|centre| graph.get_eccentricity(centre, &targets)),
            expected,
            "seed {seed}"
        );
    }
}

#[test]
fn dead_home_is_a_free_leaf_of_its_replica_host() {
    let topology = Topology::generate(TopologyKind::Ring, 6, 0).unwrap();
    let outages = Outages { replica_hosts: vec![(NodeId(1), NodeId(2))], ..Outages::default() };
    let graph = Graph::with_outages(&topology, &outages);
    assert_eq!(graph.get_hop_counts(NodeId(0)), [0, 4, 4, 3, 2, 1]);
    assert_eq!(graph.get_cut_capacity(NodeId(1), &create_set([2])), f64::INFINITY);
    for node in [NodeId(1), NodeId(2)] {
        assert_eq!(graph.get_cut_capacity(node, graph.get_nodes()), 250_000.0);
    }
    let tree = graph.build_shallow_tree(NodeId(0), graph.get_nodes(), 0).unwrap();
    assert_eq!(tree.get_parent(NodeId(1)), Some(NodeId(2)));
    assert_eq!(Tree::decode(&tree.encode(&topology).unwrap(), &topology).unwrap(), tree);
}

#[test]
fn partition_makes_terminals_unreachable() {
    let topology = Topology::generate(TopologyKind::Ring, 6, 0).unwrap();
    let dead_links = vec![(NodeId(2), NodeId(1))];
    let graph = Graph::with_outages(
        &topology,
        &Outages { dead_nodes: create_set([4]), dead_links, ..Outages::default() },
    );
    let terminals = create_set([1, 3]);
    let demand = create_merge(NodeId(0), &terminals, 1e6);
    assert_eq!(graph.list_reachable(NodeId(0)), create_set([0, 1, 5]));
    assert_eq!(graph.pack_trees(&demand, 0), None);
    assert_eq!(graph.find_centre(&terminals), None);
}

#[test]
fn lower_bound_is_the_larger_of_hops_and_cut_rounds() {
    let graph = generate_graph(TopologyKind::Ring, 10, 0);
    let compute_rounds =
        |bytes| graph.compute_lower_bound(NodeId(0), &create_set([4]), bytes).get_rounds().round();
    assert_eq!([100.0, 250_000.0].map(compute_rounds), [8.0, 100.0]);
}

#[test]
fn encoded_trees_are_small() {
    let topology = Topology::generate(TopologyKind::Mesh, 640, 1).unwrap();
    let graph = Graph::new(&topology);
    let encode = |terminals: &NodeSet| {
        graph.build_shallow_tree(NodeId(9), terminals, 0).unwrap().encode(&topology).unwrap()
    };
    assert!(encode(graph.get_nodes()).len() * 8 <= 2 * 640);
    assert!(encode(&create_set([500])).len() <= 12);
}

#[test]
fn damaged_tree_never_decodes_to_another_tree() {
    let topology = Topology::generate(TopologyKind::Mesh, 40, 1).unwrap();
    let tree =
        Graph::new(&topology).build_shallow_tree(NodeId(3), &topology.list_nodes(), 0).unwrap();
    let bytes = tree.encode(&topology).unwrap();
    for bit_index in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(Tree::decode(&damaged, &topology).ok().is_none_or(|decoded| decoded == tree));
        assert!(Tree::decode(&bytes[..bit_index / 8], &topology).is_err());
    }
    let other_topology = Topology::generate(TopologyKind::Mesh, 40, 2).unwrap();
    assert!(Tree::decode(&bytes, &other_topology).is_err());
    assert!(tree.encode(&other_topology).is_err());
}
