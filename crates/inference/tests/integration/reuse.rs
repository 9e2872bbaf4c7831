//! Cached stages save bytes, and never make an answer stale.

use std::sync::Arc;

use rand::RngExt;

use crate::cluster::{Cluster, draw_tree, place_randomly};
use crate::models::{Factor, create_rng, draw_pairwise, list_grid_edges};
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
            (0, _) => cluster.caches[rank] = Arc::default(),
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
    let mut fragments =
        place_randomly(&draw_pairwise(list_grid_edges(300, 3), rng), RANK_COUNT, rng);
    let mut cluster = Cluster::from_fragments(&fragments, rng);
    cluster.run_query(Some(&["v0"]), &[]).unwrap();
    assert!(cluster.max_link_bytes > 10_000);

    cluster.control_tree = draw_tree(RANK_COUNT, rng);
    cluster.run_query(Some(&["v700"]), &[("v20", 1)]).unwrap();
    assert!(cluster.max_link_bytes < 500, "{} bytes", cluster.max_link_bytes);

    fragments.iter_mut().for_each(|factors| factors[0].entries[0].1 = 0.7);
    cluster.store_fragments(&fragments);
    cluster.run_query(Some(&["v700"]), &[]).unwrap();
    assert!(cluster.max_link_bytes < 2000, "{} bytes", cluster.max_link_bytes);
}
