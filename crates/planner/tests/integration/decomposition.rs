//! Decompositions are valid, and have width 1 exactly for acyclic hypergraphs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cutwise_planner::hypergraph::{AtomSet, Decomposition, Hypergraph};
use itertools::Itertools;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

fn build_hypergraph<T: Ord>(edges: &[Vec<T>]) -> Hypergraph {
    let mut variables: BTreeMap<&T, AtomSet> = BTreeMap::new();
    for (atom, edge) in edges.iter().enumerate() {
        for variable in edge {
            let atoms = variables.entry(variable).or_default();
            *atoms = atoms.union(AtomSet::single(atom));
        }
    }
    Hypergraph {
        weights: vec![1; edges.iter().flatten().count()],
        atoms: (0..edges.len()).collect(),
        variables: variables.into_values().collect(),
        conditions: Vec::new(),
    }
}

fn assert_valid(hypergraph: &Hypergraph, decomposition: &Decomposition) {
    let Decomposition { tree, bags } = decomposition;
    assert_eq!(
        (tree.collect_subtree(tree.root), tree.edges.len() + 1),
        (hypergraph.atoms, bags.len())
    );
    for (variable, &atoms) in hypergraph.variables.iter().enumerate() {
        let containing_bags = bags.iter().filter(|bag| bag.variables.contains(&variable));
        assert!(
            containing_bags.clone().all(|bag| bag.cover.intersects(atoms)),
            "a bag is not covered"
        );
        let members: AtomSet = containing_bags.map(|bag| bag.atom).collect();
        assert!(atoms.is_subset(members), "an atom is not within its bag");
        let inner_edges =
            tree.edges.iter().filter(|edge| members.contains(edge.0) && members.contains(edge.1));
        assert_eq!(
            inner_edges.count() + 1,
            members.len(),
            "the bags of a variable are not connected"
        );
    }
}

fn decompose<T: Ord>(edges: &[Vec<T>]) -> Decomposition {
    let hypergraph = build_hypergraph(edges);
    let decomposition = hypergraph.find_narrowest_decomposition().unwrap();
    assert_valid(&hypergraph, &decomposition);
    decomposition
}

/// GYO reduction.
fn is_acyclic(mut edges: Vec<Vec<u8>>) -> bool {
    while edges.len() > 1 {
        let counts = edges.iter().flatten().copied().counts();
        edges.iter_mut().for_each(|edge| edge.retain(|variable| counts[variable] > 1));
        let is_contained = |pair: &Vec<usize>| {
            edges[pair[0]].iter().all(|variable| edges[pair[1]].contains(variable))
        };
        let Some(pair) = (0..edges.len()).permutations(2).find(is_contained) else { return false };
        edges.remove(pair[0]);
    }
    true
}

#[test]
fn known_hypergraphs_have_their_width_and_internal_bag_count() {
    let cases = [
        ("ab bc cd", 1, 1),
        ("ab bc ca", 2, 1),
        ("ab bc ca abc", 1, 1),
        ("ab ac ad ae", 1, 1),
        ("ab bc cd de ef", 1, 3),
    ];
    for (text, width, internal_bag_count) in cases {
        let decomposition =
            decompose(&text.split(' ').map(|edge| edge.chars().collect()).collect_vec());
        assert_eq!(
            (decomposition.get_width(), decomposition.tree.count_internal_bags()),
            (width, internal_bag_count),
            "{text}"
        );
    }
}

#[test]
fn width_is_one_exactly_if_gyo_reduction_succeeds() {
    for seed in 0..500 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let edges = (0..2 + seed % 6)
            .map(|index| (0..9).sample(random, 2 + index as usize % 2))
            .collect_vec();
        assert_eq!(decompose(&edges).get_width() == 1, is_acyclic(edges.clone()), "{edges:?}");
    }
}

#[test]
#[ignore = "HYPERBENCH_DIRECTORY must name hyperbench/cq of github.com/daajoe/hypergraphs"]
fn hyperbench_queries_get_valid_decompositions() {
    let (mut widths, mut longest_time) = (Vec::new(), Duration::ZERO);
    for entry in std::fs::read_dir(std::env::var("HYPERBENCH_DIRECTORY").unwrap()).unwrap() {
        let text = std::fs::read_to_string(entry.unwrap().path()).unwrap();
        let edges = text
            .split(['(', ')'])
            .skip(1)
            .step_by(2)
            .map(|list| list.split(',').map(str::trim).collect());
        let start_time = Instant::now();
        widths.push(decompose(&edges.collect_vec()).get_width());
        longest_time = longest_time.max(start_time.elapsed());
    }
    let width_counts: BTreeMap<_, _> = widths.iter().copied().counts().into_iter().collect();
    println!("hypergraphs by width: {width_counts:?}; longest time: {longest_time:?}");
    assert_eq!((widths.len(), width_counts[&1]), (156, 144));
}
