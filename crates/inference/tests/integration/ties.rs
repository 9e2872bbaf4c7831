//! Probabilities that are halfway between two doubles, or nearly so, in Bayesian networks.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_disk::MemoryDisk;
use cutwise_inference::InferenceCache;
use cutwise_runtime::MemoryBudget;
use cutwise_topology::Tree;
use cutwise_types::NodeId;
use itertools::{Itertools, iproduct};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, create_sectioned_cache};
use crate::models::{Factor, create_rng, format_name};
use crate::oracle::compute_expected;

/// The probability of `v1 = 0` is 1/2 + 2^-54 or 1/2 + 3 * 2^-54, which round in opposite directions.
fn build_tie(is_rounded_up: bool) -> Vec<Factor> {
    let offset = 2f64.powi(-53) * if is_rounded_up { 3.0 } else { 1.0 };
    vec![
        Factor::from_binary(&[0], [0.5, 0.5]),
        Factor::from_binary(&[0, 1], [0.5 + offset, 0.5 - offset, 0.5, 0.5]),
    ]
}

/// The two distributions sum to exactly 1, and differ by less than `max_difference`.
fn draw_conditional(
    parent: usize,
    child: usize,
    max_difference: f64,
    rng: &mut ChaCha8Rng,
) -> Factor {
    let first = rng.random_range(0.5..0.7);
    let second = first + max_difference * rng.random_range(0.1..1.0);
    Factor::from_binary(&[parent, child], [first, 1.0 - first, second, 1.0 - second])
}

/// `v2` to `v{length + 1}` descend from `v1` in this order.
fn draw_chain(length: usize, max_difference: f64, rng: &mut ChaCha8Rng) -> Vec<Factor> {
    (1..=length).map(|parent| draw_conditional(parent, parent + 1, max_difference, rng)).collect()
}

/// Each step of a chain weakens a change of its last factor by 2^-40, so only a higher precision sees it.
#[test]
fn ties_with_evidence_or_unnormalized_factors_below_them_match_the_oracle() {
    let mut rounded_values = BTreeSet::new();
    for seed in 0..240 {
        let rng = &mut create_rng(seed);
        let (mut factors, length) = (build_tie(seed % 2 == 0), rng.random_range(2..9));
        factors.extend(draw_chain(length, 2f64.powi(-40), rng));
        for child in length + 2..length + 14 {
            factors.push(draw_conditional(rng.random_range(0..child), child, 0.2, rng));
        }
        let observed_names = [length + 1, rng.random_range(2..length + 14), 0].map(format_name);
        let mut evidence = Vec::new();
        match seed / 2 % 6 {
            0 => {}
            1 => evidence.push((observed_names[0].as_str(), rng.random_range(0..2))),
            2 => evidence.extend(observed_names[..2].iter().map(|name| (name.as_str(), 1))),
            3 => {
                evidence.extend([(observed_names[0].as_str(), 0), (observed_names[2].as_str(), 0)])
            }
            kind => {
                let index = if kind == 4 { length + 1 } else { rng.random_range(2..factors.len()) };
                let weight = &mut factors[index].entries[rng.random_range(0..4)].1;
                *weight = weight.next_up();
            }
        }
        let mut cluster = Cluster::from_model(&factors, [1, 1, 2, 5][rng.random_range(0..4)], rng);
        if rng.random_bool(0.7) {
            cluster
                .caches
                .fill_with(|| create_sectioned_cache(&Arc::default(), rng.random_range(1..12)));
        }
        for names in [Some(&["v1"][..]), Some(&["v1", "v3", &observed_names[0]]), None] {
            let expected = compute_expected(&factors, names, &evidence);
            rounded_values.insert(expected.iter().find(|row| row.0 == "v1").unwrap().2.to_bits());
            assert_eq!(cluster.run_query(names, &evidence).unwrap(), expected, "seed {seed}");
        }
    }
    // The perturbations move both ties to both sides.
    assert!((0..3).all(|step| rounded_values.contains(&(0.5f64.to_bits() + step))));
}

/// Earlier releases had these moduli. The factor of `v2` moves the tie by a multiple of one.
#[test]
fn a_difference_that_is_a_multiple_of_a_known_prime_is_no_tie() {
    for (modulus, rank_count) in iproduct!([0x9e37_79b9_7f4a_7dcf, u64::MAX - 58], [1, 3]) {
        let [high, low] =
            [modulus >> 32 << 32, modulus & 0xffff_ffff].map(|part| part as f64 * 2f64.powi(-300));
        let mut factors = build_tie(false);
        factors.push(Factor::from_dense(&[(1, 2), (2, 3)], [1.0, high, low, 1.0, 0.0, 0.0]));
        let mut cluster = Cluster::from_model(&factors, rank_count, &mut create_rng(1));
        let rows = cluster.run_query(Some(&["v1"]), &[]).unwrap();
        assert_eq!(rows, compute_expected(&factors, Some(&["v1"]), &[]));
        assert_eq!(rows[0].2, 0.5f64.next_up());
    }
}

/// The chain above `v0` scales both its states by a weight of thousands of bits.
#[test]
fn a_tie_behind_inexact_messages_needs_no_exact_arithmetic() {
    let (rng, tie) = (&mut create_rng(1), build_tie(true));
    let draw_symmetric = |index: usize| {
        let [equal, unequal] = [(); 2].map(|()| rng.random_range(0.1..2.0));
        Factor::from_binary(
            &[if index == 2 { 0 } else { index }, index + 1],
            [equal, unequal, unequal, equal],
        )
    };
    let mut chain = (2..3000).map(draw_symmetric).collect_vec();
    let fragments = [chain.split_off(1500), chain, tie.clone()];
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    cluster.model_tree =
        Arc::new(Tree { root: NodeId(0), parents: vec![None, Some(NodeId(0)), Some(NodeId(1))] });
    let rows = cluster.run_query(Some(&["v1", "v2000"]), &[]).unwrap();
    assert_eq!(rows[..2], compute_expected(&tie, Some(&["v1"]), &[]));
}

/// Exact arithmetic would need 50 bits for each factor of the chain.
#[test]
fn a_tie_above_a_long_chain_needs_no_exact_arithmetic() {
    for (is_rounded_up, rank_count) in [(false, 1), (true, 3)] {
        let rng = &mut create_rng(1);
        let tie = build_tie(is_rounded_up);
        let factors = [tie.clone(), draw_chain(3000, 0.2, rng)].concat();
        let fragments =
            factors.chunks(factors.len().div_ceil(rank_count)).map(Vec::from).collect_vec();
        let mut cluster = Cluster::from_fragments(&fragments, rng);
        cluster.caches.fill_with(|| create_sectioned_cache(&Arc::default(), 256));
        let names = Some(&["v1"][..]);
        assert_eq!(cluster.run_query(names, &[]).unwrap(), compute_expected(&tie, names, &[]));
    }
}

/// The summaries of all sections at a higher precision would take megabytes.
#[test]
fn a_near_tie_raises_the_precision_only_between_its_variables() {
    let rng = &mut create_rng(1);
    let factors = [build_tie(false), draw_chain(30_000, 2f64.powi(-30), rng)].concat();
    let mut cluster = Cluster::from_model(&factors, 1, rng);
    let cache = InferenceCache::new(MemoryBudget::unlimited(), Arc::new(MemoryDisk::new()), 64);
    cluster.caches[0] = cache.clone();
    let names = Some(&["v1"][..]);
    cluster.run_query(names, &[("v2", 0)]).unwrap();
    let initial_bytes = cache.get_used_bytes();
    let results = [0, 1].map(|state| {
        let evidence = [("v40", state)];
        let rows = cluster.run_query(names, &evidence).unwrap();
        assert_eq!(rows, compute_expected(&factors[..41], names, &evidence));
        rows
    });
    assert_ne!(results[0], results[1]);
    let byte_count = cache.get_used_bytes();
    assert!(byte_count < initial_bytes + (1 << 20), "{initial_bytes} bytes became {byte_count}");
}

#[test]
fn a_write_below_all_evidence_sends_no_factor() {
    let rng = &mut create_rng(1);
    let tie = build_tie(true);
    let mut fragments = vec![tie.clone(), draw_chain(50, 0.2, rng)];
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    cluster.model_tree = Arc::new(Tree { root: NodeId(0), parents: vec![None, Some(NodeId(0))] });
    let names = Some(&["v1"][..]);
    let link_bytes = [(); 3].map(|()| {
        let rows = cluster.run_query(names, &[]).unwrap();
        assert_eq!(rows, compute_expected(&tie, names, &[]));
        let byte_count = cluster.max_link_bytes;
        cluster.run_query(names, &[]).unwrap();
        fragments[1][1] = draw_conditional(2, 3, 0.2, rng);
        cluster.store_fragments(&fragments);
        (byte_count, cluster.max_link_bytes)
    });
    assert_eq!(link_bytes[2].0, link_bytes[2].1);
}
