//! Marginals equal the exact value rounded once, wherever the factors are.

use itertools::Itertools;
use rand::RngExt;

use crate::cluster::Cluster;
use crate::models::{
    Factor, create_rng, draw_irregular, draw_pairwise, format_name, list_grid_edges,
};
use crate::oracle::compute_expected;

fn check_against_oracle(
    factors: &[Factor],
    names: Option<&[&str]>,
    evidence: &[(&str, i32)],
    placement_count: u64,
) {
    let expected = compute_expected(factors, names, evidence);
    assert!(!expected.is_empty());
    for seed in 0..placement_count {
        let mut cluster =
            Cluster::from_model(factors, 1 + seed as usize % 20, &mut create_rng(seed));
        assert_eq!(cluster.run_query(names, evidence).unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn marginals_are_bit_identical_over_100_placements_and_trees() {
    let rng = &mut create_rng(1);
    let factors = draw_pairwise(list_grid_edges(5, 4).chain((0..20).map(|index| (index, 20))), rng);
    check_against_oracle(&factors, None, &[("v3", 1), ("v17", 0)], 100);
}

#[test]
fn random_models_match_the_oracle() {
    for seed in 0..150 {
        let rng = &mut create_rng(seed);
        let variable_count = rng.random_range(3..12);
        let factors = draw_irregular(variable_count, rng);
        let mut cluster = Cluster::from_model(&factors, rng.random_range(1..9), rng);
        for evidence_count in 0..3 {
            let drawn_names =
                (0..4).map(|_| format_name(rng.random_range(0..variable_count))).collect_vec();
            let drawn_names = drawn_names.iter().map(String::as_str).collect_vec();
            let names = rng.random_bool(0.7).then_some(&drawn_names[2..]);
            let evidence = drawn_names[..evidence_count]
                .iter()
                .map(|&name| (name, rng.random_range(0..2)))
                .collect_vec();
            let expected = compute_expected(&factors, names, &evidence);
            match cluster.run_query(names, &evidence) {
                Ok(rows) => assert!(
                    !rows.is_empty() && rows == expected,
                    "seed {seed}: {rows:?} != {expected:?}"
                ),
                Err(error) => assert!(
                    expected.is_empty() && error.message.contains("probability zero"),
                    "seed {seed}: {error}"
                ),
            }
        }
    }
}

#[test]
fn products_beyond_the_range_of_a_double_are_exact() {
    for weight in [0.5, 5e-324, f64::MAX] {
        let factors = vec![Factor::from_binary(&[0], [weight; 2]); 1100];
        let rows =
            Cluster::from_model(&factors, 7, &mut create_rng(1)).run_query(None, &[]).unwrap();
        assert_eq!(rows, [("v0".into(), 0, 0.5), ("v0".into(), 1, 0.5)]);
    }
}

/// The probability of `v0 = 0` is halfway between two doubles, or within 2^-1000 of that, and the
/// constant factors make the 128-bit arithmetic inexact.
#[test]
fn ties_and_near_ties_raise_the_precision() {
    let (half_unit, tiny) = (2f64.powi(-54), 2f64.powi(-1000));
    for (offset, perturbation) in [half_unit, 3.0 * half_unit].into_iter().cartesian_product([
        (0.0, 0.0),
        (tiny, 0.0),
        (0.0, tiny),
    ]) {
        let weights = [0.5, offset, perturbation.0, 0.25, 0.25 - offset, perturbation.1];
        let mut factors = vec![Factor::from_binary(&[0], [0.1; 2]); 30];
        factors.push(Factor::from_dense(&[(0, 2), (1, 3)], weights));
        check_against_oracle(&factors, None, &[], 4);
    }
}

#[test]
fn sparse_factor_over_many_variables_is_not_expanded() {
    let rng = &mut create_rng(1);
    let mut factors = (0..70).map(|index| Factor::draw_binary(&[index], rng)).collect_vec();
    let entries = (0..70).map(|hot| ((0..70).map(|index| i32::from(index == hot)).collect(), 0.3));
    factors
        .push(Factor { variables: (0..70).map(format_name).collect(), entries: entries.collect() });
    check_against_oracle(&factors, Some(&["v0", "v69"]), &[("v5", 0)], 3);
}

#[test]
fn sparse_cycle_with_many_states_is_answered() {
    const STATE_COUNT: i32 = 20_000;
    let build_factor = |index: usize| Factor {
        variables: vec![format_name(index), format_name((index + 1) % 4)],
        entries: (1..=STATE_COUNT)
            .map(|state| (vec![7 * state; 2], if index == 0 { state.into() } else { 1.0 }))
            .collect(),
    };
    let factors = (0..4).map(build_factor).collect_vec();
    let rows =
        Cluster::from_model(&factors, 3, &mut create_rng(1)).run_query(Some(&["v2"]), &[]).unwrap();
    let total = f64::from(STATE_COUNT * (STATE_COUNT + 1) / 2);
    assert_eq!(
        rows,
        (1..=STATE_COUNT)
            .map(|state| ("v2".into(), 7 * state, f64::from(state) / total))
            .collect_vec()
    );
}

#[test]
fn empty_model_has_no_marginals() {
    assert_eq!(Cluster::from_model(&[], 3, &mut create_rng(1)).run_query(None, &[]).unwrap(), []);
}
