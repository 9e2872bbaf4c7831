//! Cached stages save bytes, and never make an answer stale.

use std::sync::Arc;

use cutwise_disk::MemoryDisk;
use cutwise_runtime::MemoryBudget;
use cutwise_types::SqlState;
use itertools::Itertools;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{
    Cluster, create_cache, create_limited_cache, create_sectioned_cache, draw_tree, place_randomly,
};
use crate::models::{Factor, create_rng, draw_pairwise, format_name, list_grid_edges};
use crate::oracle::compute_expected;

const RANK_COUNT: usize = 9;

#[test]
fn answers_follow_writes_restarts_and_new_trees() {
    let rng = &mut create_rng(1);
    let mut fragments = place_randomly(&draw_pairwise(list_grid_edges(4, 3), rng), RANK_COUNT, rng);
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    for step in 0..200 {
        let rank = rng.random_range(0..RANK_COUNT);
        match (rng.random_range(0..6), fragments[rank].last_mut()) {
            (0, _) => cluster.caches[rank] = create_cache(),
            (1, _) => {
                cluster.model_tree = draw_tree(RANK_COUNT, &mut create_rng(step as u64 % 3)).into()
            }
            (2, _) | (_, None) => fragments[rank]
                .push(Factor::draw_binary(&[rng.random_range(0..12), 12 + step], rng)),
            (3, Some(_)) => {
                let factor = fragments[rank].remove(0);
                fragments[rng.random_range(0..RANK_COUNT)].push(factor);
            }
            (_, Some(factor)) => factor.entries[0].1 = rng.random_range(0.1..2.0),
        }
        cluster.store_fragments(&fragments);
        let (names, evidence) = (Some(&["v1"][..]), [("v10", rng.random_range(0..2))]);
        let expected = compute_expected(&fragments.concat(), names, &evidence);
        assert_eq!(cluster.run_query(names, &evidence).unwrap(), expected, "step {step}");
    }
}

#[test]
fn new_evidence_coordinator_or_weight_sends_only_what_changed() {
    let rng = &mut create_rng(2);
    let (mut fragments, mut cluster) = start_lattice_cluster(rng);
    cluster.control_tree = draw_tree(RANK_COUNT, rng);
    cluster.run_query(Some(&["v700"]), &[("v20", 1)]).unwrap();
    assert!(cluster.max_link_bytes < 500, "{} bytes", cluster.max_link_bytes);

    fragments.iter_mut().for_each(|factors| factors[0].entries[0].1 = 0.7);
    cluster.store_fragments(&fragments);
    cluster.run_query(Some(&["v700"]), &[]).unwrap();
    assert!(cluster.max_link_bytes < 2000, "{} bytes", cluster.max_link_bytes);
}

fn start_lattice_cluster(rng: &mut ChaCha8Rng) -> (Vec<Vec<Factor>>, Cluster) {
    let fragments = place_randomly(&draw_pairwise(list_grid_edges(300, 3), rng), RANK_COUNT, rng);
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    cluster.run_query(Some(&["v0"]), &[]).unwrap();
    assert!(cluster.max_link_bytes > 10_000);
    (fragments, cluster)
}

/// A query's messages may be overtaken by another's, or lost when it is cancelled.
#[test]
fn a_cancelled_query_makes_no_rank_resend_its_residual() {
    let rng = &mut create_rng(2);
    let (mut fragments, mut cluster) = start_lattice_cluster(rng);
    for (step, absent_rank) in cluster.model_tree.list_members().iter().enumerate() {
        fragments.iter_mut().for_each(|factors| factors[step].entries[0].1 = 0.7);
        cluster.store_fragments(&fragments);
        cluster.start_and_cancel_query(absent_rank);
        let rows = cluster.run_query(Some(&["v700"]), &[]);
        assert!(cluster.max_link_bytes < 2000, "step {step}: {} bytes", cluster.max_link_bytes);
        assert_eq!(rows, Cluster::from_fragments(&fragments, rng).run_query(Some(&["v700"]), &[]));
    }
}

#[test]
fn a_new_shared_variable_sends_only_the_changed_factors() {
    let rng = &mut create_rng(2);
    let (mut fragments, mut cluster) = start_lattice_cluster(rng);
    let initial_bytes = cluster.max_link_bytes;
    for (rank, factors) in fragments.iter_mut().enumerate() {
        factors.push(Factor::draw_binary(&[100 * rank, 1000], rng));
    }
    cluster.store_fragments(&fragments);
    let rows = cluster.run_query(Some(&["v700"]), &[]);
    assert!(
        cluster.max_link_bytes < initial_bytes / 3,
        "{} of {initial_bytes} bytes",
        cluster.max_link_bytes
    );
    assert_eq!(rows, Cluster::from_fragments(&fragments, rng).run_query(Some(&["v700"]), &[]));
}

/// Rank 0 has sections, and restarts at times. Each step adds, replaces or extends a factor, or compacts
/// or rolls back the fragments, and compares with a cluster that has no cache.
#[test]
fn changed_sections_answer_as_a_full_compilation_does() {
    const VARIABLE_COUNT: usize = 900;
    for seed in 0..4 {
        let rng = &mut create_rng(seed);
        let edges =
            (1..VARIABLE_COUNT).map(|index| (rng.random_range(0..index), index)).collect_vec();
        let mut fragments =
            vec![draw_pairwise(edges, rng), draw_pairwise([(3, 700)], rng), Vec::new()];
        let mut cluster = Cluster::from_fragments(&fragments, rng);
        let mut savepoint = (fragments.clone(), cluster.snapshots.clone());
        let disk = Arc::new(MemoryDisk::new());
        for step in 0..40 {
            if step % 9 == 0 {
                cluster.caches[0] = create_sectioned_cache(&disk, 64);
            }
            let first = rng.random_range(0..VARIABLE_COUNT);
            let second = rng.random_range(first + 1..VARIABLE_COUNT + 200);
            let weights = (0..6).map(|_| rng.random_range(0.1..2.0)).collect_vec();
            let factor =
                Factor::from_dense(&[(first, 2), (second, rng.random_range(1..4))], weights);
            let (operation, rank) = (rng.random_range(0..8), usize::from(rng.random_bool(0.2)));
            let factor_id = rng.random_range(0..fragments[rank].len());
            match operation {
                0 => cluster.store_fragments(&fragments),
                1 => {
                    std::mem::swap(&mut fragments, &mut savepoint.0);
                    std::mem::swap(&mut cluster.snapshots, &mut savepoint.1);
                }
                2 | 3 => {
                    cluster.insert_rows(rank, &factor.to_rows(fragments[rank].len()).collect_vec());
                    fragments[rank].push(factor);
                }
                4 => {
                    let factor = &mut fragments[rank][factor_id];
                    factor.entries.push((vec![0, 5 + step], 0.5));
                    cluster.insert_rows(rank, factor.to_rows(factor_id).last().as_slice());
                }
                _ => {
                    cluster.delete_factor(rank, factor_id);
                    cluster.insert_rows(rank, &factor.to_rows(factor_id).collect_vec());
                    fragments[rank][factor_id] = factor;
                }
            }
            cluster.update_holders(&fragments);
            let (name, observed_name) = (format_name(first), format_name(first / 2));
            let (names, evidence) = ([name.as_str()], [(observed_name.as_str(), 0)]);
            let names = Some(&names[..]).filter(|_| step % 2 == 0);
            let expected = Cluster::from_fragments(&fragments, rng).run_query(names, &evidence);
            assert_eq!(
                cluster.run_query(names, &evidence).map_err(|error| error.state),
                expected.map_err(|error| error.state),
                "seed {seed}, step {step}"
            );
        }
    }
}

#[test]
fn compiled_stages_are_charged_to_the_budget_and_give_way_to_other_work() {
    const LIMIT_BYTES: usize = 8 << 20;
    let rng = &mut create_rng(3);
    let mut cluster = Cluster::from_model(&draw_pairwise(list_grid_edges(1000, 2), rng), 1, rng);
    let memory = MemoryBudget::new(LIMIT_BYTES);
    cluster.caches[0] = create_limited_cache(memory.clone());
    let expected = cluster.run_query(Some(&["v0"]), &[]).unwrap();
    assert!(cluster.caches[0].get_used_bytes() > 1 << 20);

    let reservation = memory.reserve(LIMIT_BYTES - 100_000).unwrap();
    assert!(cluster.caches[0].get_used_bytes() <= 100_000);
    assert_eq!(cluster.run_query(Some(&["v0"]), &[]).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    drop(reservation);
    assert_eq!(cluster.run_query(Some(&["v0"]), &[]).unwrap(), expected);
    assert_eq!(memory.get_used_bytes(), 0);
}

#[test]
fn intermediate_products_are_charged_to_the_budget() {
    // The factors and messages take 3 MB, and the product of two factors takes 14 MB.
    let weights = (0..200 * 200).map(|cell| f64::from((cell / 200 + cell) % 5 == 0));
    let factors = [(0, 1), (1, 2), (2, 0)]
        .map(|(first, second)| Factor::from_dense(&[(first, 200), (second, 200)], weights.clone()));
    let mut cluster = Cluster::from_model(&factors, 1, &mut create_rng(1));
    let expected = cluster.run_query(Some(&["v0"]), &[]).unwrap();
    for (limit_bytes, expected) in
        [(12 << 20, Err(SqlState::OUT_OF_MEMORY)), (32 << 20, Ok(expected))]
    {
        let memory = MemoryBudget::new(limit_bytes);
        cluster.caches = vec![create_limited_cache(memory.clone())];
        assert_eq!(cluster.run_query(Some(&["v0"]), &[]).map_err(|error| error.state), expected);
        assert_eq!(memory.get_used_bytes(), 0);
        cluster.caches.clear();
        assert!(memory.reserve(limit_bytes).is_ok());
    }
}
