//! The bytes that a failure model of 640 substations sends over the busiest link.

use std::collections::VecDeque;
use std::iter::repeat_with;
use std::time::Instant;

use cutwise_topology::{Graph, Topology, TopologyKind, Tree};
use cutwise_types::NodeId;
use itertools::Itertools;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::models::{Factor, create_rng, format_name};

const NODE_COUNT: usize = 640;
const REGION_COUNT: usize = 8;
const FEEDER_COUNT: usize = 8;
const BUS: usize = FEEDER_COUNT;
const TRANSFORMER: usize = FEEDER_COUNT + 1;

/// The first variables are the storms of the regions.
fn get_variable(node: NodeId, component: usize) -> usize {
    REGION_COUNT + node.index() * (FEEDER_COUNT + 2) + component
}

/// A node shares two variables with its parent in `supply_tree`, and a storm with its region.
fn build_fragments(supply_tree: &Tree) -> Vec<Vec<Factor>> {
    let rng = &mut create_rng(1);
    let mut fragments = vec![Vec::new(); NODE_COUNT];
    let mut stack = vec![supply_tree.root];
    for position in 0..NODE_COUNT {
        let node = stack.pop().unwrap();
        stack.extend(supply_tree.list_children(node));
        let storm = position * REGION_COUNT / NODE_COUNT;
        let (bus, transformer) = (get_variable(node, BUS), get_variable(node, TRANSFORMER));
        let mut scopes = vec![vec![storm, transformer]];
        for (feeder, next_feeder) in
            (0..FEEDER_COUNT).map(|index| get_variable(node, index)).circular_tuple_windows()
        {
            scopes.extend([vec![storm, bus, feeder], vec![feeder, next_feeder]]);
        }
        if let Some(parent) = supply_tree.get_parent(node) {
            scopes.push(vec![get_variable(parent, BUS), transformer, bus]);
            scopes.push(vec![get_variable(parent, 0), get_variable(node, 4)]);
        }
        fragments[node.index()] =
            scopes.iter().map(|scope| Factor::draw_binary(scope, rng)).collect();
    }
    fragments
}

#[test]
#[ignore = "a measurement"]
fn measure_link_bytes_on_640_ranks() {
    let graph = Graph::new(&Topology::generate(TopologyKind::Mesh, NODE_COUNT, 1).unwrap());
    let build_tree = |root| graph.build_shallow_tree(root, graph.get_nodes(), 0).unwrap();
    let fragments = build_fragments(&build_tree(NodeId(0)));
    let answers = [None, graph.find_centre(graph.get_nodes())].map(|fixed_root| {
        let mut cluster = Cluster::from_fragments(&fragments, &mut create_rng(1));
        [100, 200, 300, 400, 500].map(|index| {
            cluster.control_tree = build_tree(NodeId(index));
            cluster.model_tree = build_tree(fixed_root.unwrap_or(NodeId(index))).into();
            let feeders = (0..7)
                .map(|step| format_name(get_variable(NodeId(index + 19 * step), 2)))
                .collect_vec();
            let evidence = feeders[1..].iter().map(|name| (name.as_str(), 1)).collect_vec();
            let start_time = Instant::now();
            let rows = cluster.run_query(Some(&[&feeders[0]]), &evidence).unwrap();
            let (bytes, elapsed) = (cluster.max_link_bytes, start_time.elapsed());
            println!(
                "root {fixed_root:?}, coordinator {index}: {bytes} bytes, all ranks {elapsed:.1?}"
            );
            rows
        })
    });
    assert_eq!(answers[0], answers[1]);
}

/// A Bayesian network of four states. Each region's supply tree grows from its own root, so it crosses
/// the model tree often.
fn build_regional_network(graph: &Graph, rng: &mut ChaCha8Rng) -> Vec<Vec<Factor>> {
    let mut fragments = vec![Vec::new(); NODE_COUNT];
    let mut queue = VecDeque::from_iter(
        (0..REGION_COUNT)
            .map(|storm| (NodeId((storm * NODE_COUNT / REGION_COUNT) as u16), storm, None)),
    );
    while let Some((node, storm, supplier)) = queue.pop_front() {
        if fragments[node.index()].is_empty() {
            let [bus, first, second] = [BUS, 0, 1].map(|component| get_variable(node, component));
            let bus_scope = [storm].into_iter().chain(supplier).chain([bus]).collect();
            let mut scopes = vec![bus_scope, vec![bus, first], vec![storm, first, second]];
            scopes.extend(supplier.is_none().then(|| vec![storm]));
            fragments[node.index()] =
                scopes.iter().map(|scope| draw_distribution(scope, rng)).collect();
            let children =
                graph.build_shallow_tree(node, graph.get_nodes(), 0).unwrap().list_children(node);
            queue.extend(children.into_iter().map(|child| (child, storm, Some(bus))));
        }
    }
    fragments
}

/// The weights of the last variable's states sum to exactly 1.
fn draw_distribution(scope: &[usize], rng: &mut ChaCha8Rng) -> Factor {
    let draw_row = || {
        let [first, second, third] =
            [(); 3].map(|()| f64::from(rng.random_range(1..1 << 18)) / 1048576.0);
        [first, second, third, 1.0 - first - second - third]
    };
    Factor::from_dense(
        &scope.iter().map(|&variable| (variable, 4)).collect_vec(),
        repeat_with(draw_row).flatten(),
    )
}

#[test]
#[ignore = "a measurement"]
fn measure_link_bytes_of_a_bayesian_network_under_updates() {
    let graph = Graph::new(&Topology::generate(TopologyKind::Mesh, NODE_COUNT, 1).unwrap());
    let (centre, rng) = (graph.find_centre(graph.get_nodes()).unwrap(), &mut create_rng(1));
    let mut fragments = build_regional_network(&graph, rng);
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    cluster.model_tree = graph.build_shallow_tree(centre, graph.get_nodes(), 0).unwrap().into();
    for step in 0..9 {
        // Every node replaces a factor that only its own variables descend from, or then any factor.
        for factors in fragments.iter_mut().filter(|_| step >= 3) {
            let factor = &mut factors[if step < 6 { 2 } else { 0 }];
            factor.entries = draw_distribution(&vec![0; factor.variables.len()], rng).entries;
        }
        cluster.store_fragments(&fragments);
        let names =
            [(); 6].map(|()| format_name(get_variable(NodeId(rng.random_range(0..640)), 1)));
        let evidence = names[1..].iter().map(|name| (name.as_str(), 1)).collect_vec();
        let start_time = Instant::now();
        cluster.run_query(Some(&[&names[0]]), &evidence).unwrap();
        println!(
            "step {step}: {} bytes, all ranks {:.1?}",
            cluster.max_link_bytes,
            start_time.elapsed()
        );
    }
}
