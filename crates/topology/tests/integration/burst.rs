//! Thirty heavy demands that are planned in the same instant, in the fluid model.
//!
//! Each test compares the bytes on the busiest link with a lower bound on the fractional optimum
//! and with shortest-path trees. `--nocapture` prints the figures of `journal/design/burst-routing.md`.

use cutwise_topology::{Demand, Graph, Route, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use petgraph::algo::astar;
use petgraph::graph::DiGraph;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::{create_merge, create_set, generate_graph};

const QUERY_COUNT: usize = 30;
const QUERY_BYTES: f64 = 500_000.0;
/// The nodes of the reference mesh that are not behind a bridge.
const CORE_COUNT: u16 = 615;

type Burst = Vec<(NodeId, NodeSet)>;

struct Outcome {
    busiest_bytes: f64,
    /// The busy time of the busiest link, plus the longest delay of any route.
    seconds: f64,
}

/// `choose_route` also receives the bytes that earlier demands put on each edge.
fn route_burst(
    graph: &Graph,
    burst: &Burst,
    choose_route: impl Fn(&Demand, u64, &[f64]) -> Route,
) -> Outcome {
    let (mut totals, mut delay_seconds) = (vec![0.0; graph.get_edges().len()], 0.0f64);
    for (seed, (root, terminals)) in (0..).zip(burst) {
        let demand = create_merge(*root, terminals, QUERY_BYTES);
        let route = choose_route(&demand, seed, &totals);
        let cost = graph.predict_cost(&demand, &route).unwrap();
        delay_seconds = delay_seconds.max(cost.seconds - cost.busiest_link_seconds);
        let edge_bytes = graph.predict_edge_bytes(&demand, &route).unwrap();
        totals.iter_mut().zip(edge_bytes).for_each(|(total, bytes)| *total += bytes);
    }
    let busiest_bytes = totals.into_iter().fold(0.0, f64::max);
    Outcome {
        busiest_bytes,
        seconds: busiest_bytes / graph.get_edges()[0].bytes_per_second + delay_seconds,
    }
}

/// Returns the outcomes on shortest-path trees, and on trees packed without knowledge of each other.
fn compare_routings(
    name: &str,
    graph: &Graph,
    burst: &Burst,
    bound_bytes: f64,
) -> (Outcome, Outcome) {
    let shortest = route_burst(graph, burst, |demand, seed, _| Route {
        trees: vec![(graph.build_shallow_tree(demand.root, demand.terminals, seed).unwrap(), 1)],
    });
    let packed =
        route_burst(graph, burst, |demand, seed, _| graph.pack_trees(demand, seed).unwrap().0);
    let priced = route_burst(graph, burst, |demand, seed, totals| {
        let (mut loaded, full_bytes) = (graph.clone(), totals.iter().copied().fold(1.0, f64::max));
        for (edge, bytes) in graph.get_edges().iter().zip(totals) {
            loaded.set_load(edge.source, edge.target, bytes / full_bytes);
        }
        loaded.pack_trees(demand, seed).unwrap().0
    });
    for (routing, outcome) in
        [("shortest paths", &shortest), ("packed", &packed), ("packed and priced", &priced)]
    {
        let ratio = outcome.busiest_bytes / bound_bytes;
        println!("{name}, {routing}: {ratio:.2} times the bound, {:.1} s", outcome.seconds);
        assert!(ratio > 0.999, "the bound exceeds a feasible routing");
    }
    (shortest, packed)
}

/// By duality, the total weighted distance of the transfers over the total weight of the edges
/// bounds the busiest link of any routing. Multiplicative updates search for the best weights.
fn bound_transfers(graph: &Graph, burst: &Burst) -> f64 {
    let edges = graph.get_edges().iter().map(|edge| (edge.source.0, edge.target.0, 1.0));
    let mut weighted = DiGraph::<(), f64, u16>::from_edges(edges);
    let find_path = |weighted: &DiGraph<(), f64, u16>, (root, senders): &(NodeId, NodeSet)| {
        let sender = senders.first().unwrap().0.into();
        astar(weighted, sender, |node| node == root.0.into(), |edge| *edge.weight(), |_| 0.0)
            .unwrap()
    };
    let mut bound = 0.0f64;
    for _ in 0..120 {
        for transfer in burst {
            for pair in find_path(&weighted, transfer).1.windows(2) {
                let edge = weighted.find_edge(pair[0], pair[1]).unwrap();
                weighted[edge] *= 1.1;
            }
        }
        let distance: f64 = burst.iter().map(|transfer| find_path(&weighted, transfer).0).sum();
        bound = bound.max(distance / weighted.edge_weights().sum::<f64>());
    }
    bound * QUERY_BYTES
}

fn draw_transfers(roots: &NodeSet, senders: &NodeSet, seed: u64) -> Burst {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let draw = |_| {
        (roots.iter().choose(rng).unwrap(), NodeSet::single(senders.iter().choose(rng).unwrap()))
    };
    (0..QUERY_COUNT).map(draw).collect()
}

/// A node with two links must send its message for every query that it does not coordinate.
#[test]
fn grid_wide_merges_reach_the_optimum_and_halve_the_time() {
    for seed in 1..=3 {
        let graph = generate_graph(TopologyKind::Mesh, 640, seed);
        let core = create_set(0..CORE_COUNT);
        let burst = draw_transfers(&core, &core, seed)
            .into_iter()
            .map(|(root, _)| (root, core.clone()))
            .collect();
        let bound_bytes = QUERY_COUNT as f64 * QUERY_BYTES / 2.0;
        let (shortest, packed) = compare_routings("grid-wide merges", &graph, &burst, bound_bytes);
        assert!(
            packed.busiest_bytes <= 1.25 * bound_bytes && packed.seconds * 1.7 <= shortest.seconds
        );
    }
}

#[test]
fn transfers_share_a_three_link_cut_evenly() {
    for seed in 1..=3 {
        let graph = generate_graph(TopologyKind::TwoMeshes, 640, seed);
        let burst = draw_transfers(&create_set(0..320), &create_set(320..640), seed);
        let bound_bytes = QUERY_COUNT as f64 * QUERY_BYTES / 3.0;
        let (_, packed) = compare_routings("transfers over a cut", &graph, &burst, bound_bytes);
        assert!(packed.busiest_bytes <= 1.25 * bound_bytes);
    }
}

/// No cut is shared here, so links collide by chance, and packing alone does not reach the optimum.
#[test]
fn unrelated_transfers_finish_sooner_than_on_shortest_paths() {
    for (name, roots) in [("transfers to four nodes", 100..104), ("random transfers", 0..300)] {
        for seed in 1..=3 {
            let graph = generate_graph(TopologyKind::Mesh, 640, seed);
            let burst =
                draw_transfers(&create_set(roots.clone()), &create_set(300..CORE_COUNT), seed);
            let (shortest, packed) =
                compare_routings(name, &graph, &burst, bound_transfers(&graph, &burst));
            assert!(packed.seconds < shortest.seconds);
        }
    }
}
