//! The bytes that a failure model of 640 substations sends over the busiest link.

use std::time::Instant;

use cutwise_topology::{Graph, Topology, TopologyKind, Tree};
use cutwise_types::NodeId;
use itertools::Itertools;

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
