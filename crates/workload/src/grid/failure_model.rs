//! The failure model: a Markov network with loops and variables that span nodes.
//!
//! A node shares two variables with its parent in the supply tree, and a storm with its region.
//! Regions are ranges of that tree's depth-first order, so at most two storms cross any of its
//! links. Only a fixed number of factors follow other links. Hence the treewidth does not grow with
//! the node count.

use cutwise_types::NodeId;
use itertools::Itertools;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::layout::RandomStream;
use super::{FEEDERS_PER_NODE, Factor, Layout, Variable};

/// The first nodes each close one loop across the mesh.
const MESH_LOOP_COUNT: usize = 3;

pub(super) fn generate_factors(layout: &Layout, node: NodeId) -> Vec<Factor> {
    let create_binary = |name: String| Variable { name, state_count: 2 };
    let get_bus = |node: NodeId| create_binary(format!("bus_{}", node.0));
    let get_feeder = |node, index| Variable::for_feeder(layout.get_feeder_id(node, index));
    let get_storm = |region: &str| create_binary(format!("storm_{region}"));
    let storm = get_storm(layout.get_region_names()[layout.get_region(node)]);
    let transformer = Variable { name: format!("transformer_{}", node.0), state_count: 3 };
    let tree = &layout.supply_tree;
    let parent = tree.get_parent(node);

    let mut dependencies = vec![
        vec![storm.clone(), transformer.clone()],
        parent.map(get_bus).into_iter().chain([transformer, get_bus(node)]).collect(),
    ];
    let mut couplings = Vec::new();
    for index in 0..FEEDERS_PER_NODE {
        dependencies.push(vec![storm.clone(), get_bus(node), get_feeder(node, index)]);
        couplings.push([get_feeder(node, index), get_feeder(node, index + 1)]);
    }
    couplings.extend(parent.map(|parent| [get_feeder(parent, 0), get_feeder(node, 4)]));
    if node.index() < MESH_LOOP_COUNT {
        let mut neighbours = layout.topology.get_neighbours(node).iter().copied();
        let other =
            neighbours.find(|&other| Some(other) != parent && tree.get_parent(other) != Some(node));
        couplings.extend(other.map(|other| [get_bus(other), get_bus(node)]));
    }
    if node == layout.head_office {
        let front = create_binary("weather_front".into());
        let regions = layout.get_region_names().iter();
        dependencies.extend(regions.map(|region| vec![front.clone(), get_storm(region)]));
        dependencies.push(vec![front]);
    }

    let rng = &mut layout.create_rng(RandomStream::FailureModel, node);
    let mut factors =
        dependencies.into_iter().map(|scope| draw_conditional(scope, rng)).collect_vec();
    factors.extend(couplings.into_iter().map(|pair| Factor {
        variables: pair.into(),
        weights: vec![
            1.0,
            rng.random_range(0.9..1.0),
            rng.random_range(0.9..1.0),
            rng.random_range(1.2..1.7),
        ],
    }));
    factors
}

/// Draws the distribution of the last variable, whose risk grows with the states of the others.
/// State 0 is healthy. The worst of three states is impossible when all the others are healthy.
fn draw_conditional(variables: Vec<Variable>, rng: &mut ChaCha8Rng) -> Factor {
    let (child, parents) = variables.split_last().expect("a factor has a variable");
    let mut weights = Vec::new();
    for states in parents.iter().map(|parent| 0..parent.state_count).multi_cartesian_product() {
        let stress = states.iter().sum::<usize>() as f64;
        let risk = rng.random_range(0.01..0.05) + stress * rng.random_range(0.05..0.2);
        weights.push(1.0 - risk);
        match child.state_count {
            2 => weights.push(risk),
            _ => weights.extend([risk * (1.0 - stress / 4.0), risk * stress / 4.0]),
        }
    }
    Factor { variables, weights }
}
