//! Wide dense models, and their cost on different placements.

use std::time::Instant;

use cutwise_topology::{Graph, Topology, TopologyKind};
use itertools::Itertools;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, place_randomly};
use crate::models::{Factor, create_rng, format_name, list_band_edges, list_grid_edges};
use crate::oracle::compute_expected;

fn draw_factors(
    edges: impl Iterator<Item = (usize, usize)>,
    state_count: i32,
    rng: &mut ChaCha8Rng,
) -> Vec<Factor> {
    let draw_factor = |(first, second)| {
        let weights = std::iter::repeat_with(|| rng.random_range(0.2..1.0));
        Factor::from_dense(&[(first, state_count), (second, state_count)], weights)
    };
    edges.map(draw_factor).collect()
}

/// Cliques of three variables with about 24 states each are packed. The scales include ranges that
/// doubles cannot hold.
#[test]
fn large_dense_tables_match_the_oracle() {
    for (seed, max_exponent) in [0, 0, 20, 130, 280].into_iter().enumerate() {
        let rng = &mut create_rng(seed as u64);
        let state_counts = [(); 4].map(|()| rng.random_range(21..26));
        let draw_factor = |(first, second): (usize, usize)| {
            let draw_weight = || {
                let scale = 2f64.powi(rng.random_range(-max_exponent..=max_exponent));
                if rng.random_bool(0.1) { 0.0 } else { scale * rng.random_range(0.2..1.0) }
            };
            let scope = [first, second].map(|variable| (variable, state_counts[variable]));
            Factor::from_dense(&scope, std::iter::repeat_with(draw_weight))
        };
        let factors = list_band_edges(4, 2).map(draw_factor).collect_vec();
        let mut cluster = Cluster::from_model(&factors, 1 + seed % 3, rng);
        for (name, evidence) in [("v0", &[][..]), ("v2", &[("v3", 5)])] {
            let expected = compute_expected(&factors, Some(&[name]), evidence);
            assert_eq!(
                cluster.run_query(Some(&[name]), evidence).unwrap(),
                expected,
                "seed {seed}"
            );
        }
    }
}

/// Observing a variable in each column of a band leaves its tables packed, and removing those
/// variables from the factors does not.
#[test]
fn packed_weights_give_the_results_of_128_bit_weights() {
    for (state_count, width, observed_count) in [(2, 14, 4), (3, 8, 2), (4, 6, 2), (5, 5, 1)] {
        let rng = &mut create_rng(width as u64);
        let variable_count = 3 * width;
        let factors = draw_factors(list_band_edges(variable_count, width), state_count, rng);
        let observed = (0..variable_count).filter(|index| index % width < observed_count);
        let observed_names = observed.map(format_name).collect_vec();
        let evidence = observed_names.iter().map(|name| (name.as_str(), 1)).collect_vec();
        let mut conditioned = factors.clone();
        for Factor { variables, entries } in &mut conditioned {
            let positions =
                variables.iter().positions(|name| observed_names.contains(name)).collect_vec();
            entries.retain(|(states, _)| positions.iter().all(|&position| states[position] == 1));
        }
        assert_eq!(
            Cluster::from_model(&factors, 2, rng).run_query(None, &evidence).unwrap(),
            Cluster::from_model(&conditioned, 1, rng).run_query(None, &[]).unwrap(),
            "{state_count} states"
        );
    }
}

/// Returns the factors on one rank, by column on `rank_count` ranks, and at random.
fn list_placements(
    factors: &[Factor],
    rank_count: usize,
    rng: &mut ChaCha8Rng,
) -> [Vec<Vec<Factor>>; 3] {
    let mut columns = vec![Vec::new(); rank_count];
    for (index, factor) in factors.iter().enumerate() {
        columns[index * rank_count / factors.len()].push(factor.clone());
    }
    [vec![factors.to_vec()], columns, place_randomly(factors, rank_count, rng)]
}

/// The root's cached bytes double with each variable that its widest table gains.
#[test]
fn placement_does_not_widen_a_lattice() {
    for (seed, (state_count, width, length)) in
        [(2, 12, 30), (3, 7, 24), (4, 5, 40)].into_iter().enumerate()
    {
        let rng = &mut create_rng(seed as u64);
        let factors = draw_factors(list_grid_edges(length, width), state_count, rng);
        let placements = [7, 20].map(|rank_count| list_placements(&factors, rank_count, rng));
        let outcomes = placements.as_flattened().iter().map(|fragments| {
            let mut cluster = Cluster::from_fragments(fragments, rng);
            let rows = cluster.run_query(Some(&["v1"]), &[]).unwrap();
            (rows, cluster.caches[cluster.model_tree.root.index()].get_used_bytes())
        });
        let (results, byte_counts): (Vec<_>, Vec<_>) = outcomes.unzip();
        assert!(results.iter().all_equal());
        assert!(
            byte_counts.iter().all(|&count| count < 2 * byte_counts[0]),
            "seed {seed}: {byte_counts:?}"
        );
    }
}

#[test]
#[ignore = "a measurement; needs a release build"]
fn measure_lattices() {
    let graph = Graph::new(&Topology::generate(TopologyKind::Mesh, 40, 1).unwrap());
    let centre = graph.find_centre(graph.get_nodes()).unwrap();
    for (state_count, width, length) in [(4, 8, 64), (3, 10, 48), (2, 18, 48), (2, 22, 48)] {
        let rng = &mut create_rng(1);
        let factors = draw_factors(list_grid_edges(length, width), state_count, rng);
        for (fragments, label) in
            list_placements(&factors, 40, rng).iter().zip(["one rank", "columns", "random"])
        {
            let mut cluster = Cluster::from_fragments(fragments, rng);
            if fragments.len() > 1 {
                cluster.model_tree =
                    graph.build_shallow_tree(centre, graph.get_nodes(), 0).unwrap().into();
            }
            let [first, last] = [0, width * length - 1].map(format_name);
            let durations = [(&last, &[][..]), (&first, &[]), (&last, &[(first.as_str(), 1)])].map(
                |(name, evidence)| {
                    let start_time = Instant::now();
                    let state =
                        cluster.run_query(Some(&[name]), evidence).err().map(|error| error.state);
                    (start_time.elapsed(), state)
                },
            );
            println!(
                "{state_count} states, width {width}, {label}: first, other end, evidence {durations:.2?}"
            );
        }
    }
}
