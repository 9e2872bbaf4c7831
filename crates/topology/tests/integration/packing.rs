use std::collections::BTreeMap;
use std::iter::successors;

use cutwise_topology::{
    Demand, Direction, Graph, Outages, Partitions, ShuffleDemand, Topology, TopologyKind, Tree,
};
use cutwise_types::{NodeId, NodeSet};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::{create_merge, create_set, draw_topology, generate_graph};

/// Four nodes intersect aligned vectors of N entries, and a link carries one entry a round.
#[test]
fn set_intersection_meets_the_known_round_counts() {
    let entry_count = 600.0;
    for (kind, expected_rounds) in [
        (TopologyKind::Line, entry_count + 2.0),
        (TopologyKind::Ring, entry_count / 2.0 + 2.0),
        (TopologyKind::Clique, entry_count / 3.0 + 1.0),
    ] {
        let graph = generate_graph(kind, 4, 0);
        for seed in 0..20 {
            let demand = create_merge(NodeId(3), graph.get_nodes(), entry_count * 1250.0);
            let rounds =
                graph.pack_trees(&demand, seed).unwrap().1.seconds / graph.get_round_seconds();
            assert!(
                (1.0..1.03).contains(&(rounds / expected_rounds)),
                "{kind:?}, seed {seed}: {rounds}"
            );
        }
    }
}

#[test]
fn small_message_takes_one_shortest_path_tree() {
    let graph = generate_graph(TopologyKind::Mesh, 200, 1);
    let (route, cost) =
        graph.pack_trees(&create_merge(NodeId(5), graph.get_nodes(), 500.0), 0).unwrap();
    assert_eq!(
        (route.trees.len(), cost.depth),
        (1, graph.get_eccentricity(NodeId(5), graph.get_nodes()))
    );
}

#[test]
fn large_transfer_fills_its_minimum_cut() {
    let graph = generate_graph(TopologyKind::TwoMeshes, 200, 1);
    for sender in 100..200 {
        let (root, terminals) = (NodeId(sender - 100), create_set([sender]));
        let (_, cost) = graph.pack_trees(&create_merge(root, &terminals, 1e8), 0).unwrap();
        let ratio = cost.seconds * graph.get_cut_capacity(root, &terminals) / 1e8;
        assert!((1.0..1.01).contains(&ratio), "sender {sender}: {ratio}");
    }
}

#[test]
fn load_moves_traffic_only_in_its_own_direction() {
    let mut graph = generate_graph(TopologyKind::Ring, 4, 0);
    graph.set_load(NodeId(1), NodeId(0), 1.0);
    let terminals = create_set([2]);
    let compute_share = |direction, source, target| {
        let demand = Demand { direction, ..create_merge(NodeId(0), &terminals, 1e6) };
        let edge_bytes =
            graph.predict_edge_bytes(&demand, &graph.pack_trees(&demand, 0).unwrap().0).unwrap();
        edge_bytes[graph.find_edge_index(NodeId(source), NodeId(target)).unwrap()] / 1e6
    };
    assert!(compute_share(Direction::ToRoot, 1, 0) < 0.2);
    assert_eq!(compute_share(Direction::FromRoot, 0, 1), 0.5);
    let tree = graph.build_shallow_tree(NodeId(0), &terminals, 0).unwrap();
    assert_eq!(tree.get_parent(NodeId(2)), Some(NodeId(3)));
}

/// Draws topologies with uneven links, loads and a failed-over home, and demands of any size.
#[test]
fn every_packed_tree_spans_the_terminals_and_respects_the_cut() {
    for seed in 0..1500 {
        let (topology, mut rng) = draw_topology(seed, 30);
        let replica_hosts = Vec::from_iter(
            rng.random_bool(0.3).then(|| (NodeId(0), topology.get_neighbours(NodeId(0))[0])),
        );
        let mut graph =
            Graph::with_outages(&topology, &Outages { replica_hosts, ..Outages::default() });
        for link in topology.get_links() {
            graph.set_load(link.source, link.target, rng.random());
        }
        let root = graph.get_nodes().iter().choose(&mut rng).unwrap();
        let density = rng.random();
        let terminals: NodeSet =
            graph.list_reachable(root).iter().filter(|_| rng.random_bool(density)).collect();
        let terminal_bytes = [0.0, 10.0, 1e4, 1e6, 1e12, 1e60][rng.random_range(0..6)];
        let total_bytes = terminal_bytes * [1.0, 3.0, 100.0][rng.random_range(0..3)];
        let demand = Demand { total_bytes, ..create_merge(root, &terminals, terminal_bytes) };

        let (route, cost) =
            graph.pack_trees(&demand, seed).unwrap_or_else(|| panic!("seed {seed}"));
        assert!(!route.trees.is_empty(), "seed {seed}");
        for (tree, weight) in &route.trees {
            assert!(
                *weight > 0 && tree.root == root && terminals.is_subset(&tree.list_members()),
                "seed {seed}"
            );
            assert_eq!(
                &Tree::decode(&tree.encode(&topology).unwrap(), &topology).unwrap(),
                tree,
                "seed {seed}"
            );
        }
        let min_seconds = terminal_bytes / graph.get_cut_capacity(root, &terminals);
        assert!(cost.seconds.is_finite() && cost.seconds >= min_seconds * 0.99, "seed {seed}");
        assert!(
            graph.predict_cost(&demand, &route).unwrap().seconds <= cost.seconds * 1.1,
            "seed {seed}"
        );
    }
}

#[test]
fn a_large_sender_gets_both_halves_of_a_ring() {
    let graph = generate_graph(TopologyKind::Ring, 12, 1);
    let terminals = create_set(1..12);
    let shares =
        Vec::from_iter(terminals.iter().map(|node| (node, if node.0 == 2 { 100.0 } else { 1.0 })));
    let demand = Demand {
        total_bytes: 2.2e6,
        terminal_shares: &shares,
        ..create_merge(NodeId(0), &terminals, 2e5)
    };
    let (_, cost) = graph.pack_trees(&demand, 1).unwrap();
    assert!((1.1e6..1.15e6).contains(&cost.busiest_link_bytes.round()), "{cost:?}");
}

#[test]
fn joint_routes_unload_the_links_that_separate_packings_share() {
    let mut gains = Vec::new();
    for seed in 0..8 {
        let graph = generate_graph(TopologyKind::Mesh, 64, seed);
        let terminals = Vec::from_iter((1..8).map(|index| create_set([8 * index])));
        let create_demand =
            |(index, terminals): (u16, _)| create_merge(NodeId(8 * index), terminals, 3e5);
        let demands = Vec::from_iter((0..).zip(&terminals).map(create_demand));
        let Some(joint) = graph.route_jointly(&demands, seed) else { continue };
        let separate =
            Vec::from_iter(demands.iter().map(|demand| graph.pack_trees(demand, seed).unwrap()));
        let [joint_seconds, separate_seconds] = [&joint, &separate].map(|routes| {
            graph.predict_joint_seconds(&demands, routes.iter().map(|route| &route.0)).unwrap()
        });
        gains.push(separate_seconds / joint_seconds);
    }
    assert!(gains.len() >= 4 && gains.iter().any(|&gain| gain > 1.4), "{gains:?}");
}

#[test]
fn the_two_shuffles_between_two_homes_share_no_busy_link() {
    let topology = Topology::generate(TopologyKind::Grid, 64, 1).unwrap();
    let homes = [(NodeId(18), 3e6), (NodeId(28), 5e6)];
    let (changes, partitions) = (&Default::default(), &Partitions::choose_by_weight(&homes));
    let mut link_bytes = BTreeMap::new();
    for (home, byte_count) in homes {
        let demand = ShuffleDemand { changes, senders: &NodeSet::single(home), partitions };
        let trees = &demand.compute_trees(&topology).unwrap().trees;
        for tree in trees {
            let path = Vec::from_iter(successors(Some(home), |&node| tree.get_parent(node)));
            for link in path.windows(2) {
                *link_bytes.entry((link[0], link[1])).or_insert(0.0) +=
                    byte_count / trees.len() as f64;
            }
        }
    }
    let cut_bytes = 3e6 * 5e6 / 8e6 / 4.0;
    let ratio = link_bytes.into_values().fold(0.0, f64::max) / cut_bytes;
    assert!((1.0..1.2).contains(&ratio), "{ratio}");
}
