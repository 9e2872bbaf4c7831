//! The most probable joint state has the greatest exact weight, wherever the factors are.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::decompose_float;
use dashu_int::UBig;
use itertools::Itertools;
use rand::RngExt;

use crate::cluster::{Cluster, create_sectioned_cache};
use crate::models::{Factor, create_rng, draw_irregular, draw_pairwise, list_grid_edges};

/// Returns the exact weight, times a power of two that depends only on the number of factors.
fn compute_weight(factors: &[Factor], states: &BTreeMap<&String, i32>) -> UBig {
    let find_weight = |factor: &Factor| {
        let key = factor.variables.iter().map(|name| states[name]).collect_vec();
        let entry = factor.entries.iter().find(|entry| entry.0 == key && entry.1 > 0.0)?;
        Some(decompose_float(entry.1))
    };
    let Some(weights) = factors.iter().map(find_weight).collect::<Option<Vec<_>>>() else {
        return UBig::ZERO;
    };
    let shift: usize = weights.iter().map(|(_, exponent)| (exponent + 1200) as usize).sum();
    weights.iter().map(|(mantissa, _)| UBig::from(mantissa.unsigned_abs())).product::<UBig>()
        << shift
}

fn check_against_brute_force(factors: &[Factor], evidence: &[(&str, i32)]) {
    let cells = factors.iter().flat_map(|factor| {
        factor
            .entries
            .iter()
            .flat_map(|(states, _)| factor.variables.iter().zip(states.iter().copied()))
    });
    let domains = cells.unique().into_group_map_by(|(name, _)| *name);
    let assignments = domains.into_values().multi_cartesian_product().map(BTreeMap::from_iter);
    let matches_evidence = |states: &BTreeMap<&String, i32>| {
        evidence.iter().all(|&(name, state)| states.get(&name.to_owned()) == Some(&state))
    };
    let expected =
        assignments.filter(matches_evidence).map(|states| compute_weight(factors, &states)).max();
    let run_placement = |seed: u64| {
        let mut cluster =
            Cluster::from_model(factors, 1 + 2 * seed as usize, &mut create_rng(seed));
        cluster.is_max_product = true;
        if seed == 1 {
            cluster.caches.fill_with(|| create_sectioned_cache(&Arc::default(), 4));
        }
        cluster.run_query(None, evidence).ok()
    };
    let Some(rows) = (0..4).map(run_placement).all_equal_value().unwrap() else {
        return assert!(expected.is_none_or(|weight| weight == UBig::ZERO));
    };
    let states = BTreeMap::from_iter(rows.iter().map(|(name, state, _)| (name, *state)));
    assert!(states.len() == rows.len() && matches_evidence(&states));
    assert_eq!(Some(compute_weight(factors, &states)), expected);
}

#[test]
fn random_models_match_brute_force() {
    for seed in 0..60 {
        let rng = &mut create_rng(seed);
        let factors = draw_irregular(rng.random_range(3..7), rng);
        check_against_brute_force(&factors, &[("v1", 1)][..seed as usize % 2]);
    }
}

#[test]
fn ties_break_the_same_way_on_every_placement() {
    for seed in 0..60 {
        let rng = &mut create_rng(seed);
        // The first set has equal products of different weights, and the second has inexact ones.
        let weights = [[1.0, 2.0, 3.0, 6.0], [0.1, 0.1, 0.3, 0.3]][seed as usize % 2];
        let mut factors = draw_pairwise(list_grid_edges(3, 3), rng);
        for entry in factors.iter_mut().flat_map(|factor| &mut factor.entries) {
            entry.1 = weights[rng.random_range(0..4)];
        }
        check_against_brute_force(&factors, &[]);
    }
}

/// The two sets of offsets have equal sums of powers up to the third, so the products differ by less
/// than 2^-190.
#[test]
fn weights_that_agree_in_the_first_128_bits_are_ordered_exactly() {
    for offsets in [[[0, 1], [4, 2], [7, 9], [11, 10]], [[1, 0], [2, 4], [9, 7], [10, 11]]] {
        let weights = offsets.map(|pair| pair.map(|offset| 1.0 + f64::from(offset) * f64::EPSILON));
        check_against_brute_force(&weights.map(|pair| Factor::from_binary(&[0], pair)), &[]);
    }
}
