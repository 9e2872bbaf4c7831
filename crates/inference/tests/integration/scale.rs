//! Wide models and large fragments. The ignored tests print the timings in `journal/measurements/past-runs.md`.

use std::time::Instant;

use cutwise_types::SqlState;
use itertools::Itertools;

use crate::cluster::Cluster;
use crate::models::{
    Factor, create_rng, draw_pairwise, format_name, list_band_edges, list_grid_edges,
};

/// Each pairwise factor is unchanged when all states are flipped, so the marginal of `v0` equals
/// its unary factor at any width.
fn build_symmetric_model(edges: impl Iterator<Item = (usize, usize)>) -> Vec<Factor> {
    let mut factors = draw_pairwise(edges, &mut create_rng(1));
    for Factor { entries, .. } in &mut factors {
        (entries[2].1, entries[3].1) = (entries[1].1, entries[0].1);
    }
    factors.push(Factor::from_binary(&[0], [1.0, 3.0]));
    factors
}

fn check_symmetric_model(label: &str, factors: &[Factor], rank_count: usize) -> Cluster {
    let mut cluster = Cluster::from_model(factors, rank_count, &mut create_rng(1));
    let start_time = Instant::now();
    let rows = cluster.run_query(Some(&["v0"]), &[]).unwrap();
    println!("{label} on {rank_count} ranks: first query {:.1?}", start_time.elapsed());
    assert_eq!(rows, [("v0".into(), 0, 0.25), ("v0".into(), 1, 0.75)]);
    cluster
}

#[test]
fn model_of_induced_width_20_is_answered() {
    check_symmetric_model("band", &build_symmetric_model(list_band_edges(22, 20)), 16);
}

#[test]
fn evidence_reaches_the_other_end_of_a_long_ladder() {
    let equality = [0.3, 0.0, 0.0, 0.7];
    let factors = list_grid_edges(5000, 2)
        .map(|(first, second)| Factor::from_binary(&[first, second], equality));
    let mut cluster = Cluster::from_model(&factors.collect_vec(), 1, &mut create_rng(1));
    for state in 0..2 {
        let rows = cluster.run_query(Some(&["v0"]), &[("v9999", state)]).unwrap();
        assert_eq!(rows, [("v0".into(), state, 1.0)]);
    }
}

#[test]
fn too_wide_model_is_refused() {
    let rng = &mut create_rng(1);
    for (edges, rank_count) in
        [(list_band_edges(40, 40).collect_vec(), 1), (list_grid_edges(40, 40).collect_vec(), 8)]
    {
        let error = Cluster::from_model(&draw_pairwise(edges, rng), rank_count, rng)
            .run_query(Some(&["v0"]), &[])
            .unwrap_err();
        assert_eq!(error.state, SqlState::LIMIT_EXCEEDED, "{error}");
    }
}

fn measure_model(label: &str, edges: impl Iterator<Item = (usize, usize)>, rank_counts: &[usize]) {
    let edges = edges.collect_vec();
    let last_index = edges[edges.len() - 1].1;
    let factors = build_symmetric_model(edges.into_iter());
    for &rank_count in rank_counts {
        let mut cluster = check_symmetric_model(label, &factors, rank_count);
        let mut time_query = |names: Option<&[&str]>, observed_index: usize| {
            let start_time = Instant::now();
            cluster.run_query(names, &[(&format_name(observed_index), 1)]).unwrap();
            start_time.elapsed()
        };
        let slowest = [0, last_index / 2, last_index]
            .into_iter()
            .map(|index| time_query(Some(&["v1"]), index))
            .max()
            .unwrap();
        println!(
            "  slowest of 3 with new evidence {slowest:.1?}, all variables {:.1?}",
            time_query(None, 2)
        );
    }
}

#[test]
#[ignore = "a measurement; needs a release build"]
fn measure_wide_models() {
    measure_model("clique of 21", list_band_edges(21, 20), &[16]);
    measure_model("band of 60, width 20", list_band_edges(60, 20), &[16]);
    measure_model("grid of 20 by 20", list_grid_edges(20, 20), &[1, 16]);
}

#[test]
#[ignore = "a measurement; needs a release build"]
fn measure_fragments_of_2_million_rows() {
    measure_model("chain", list_band_edges(500_000, 1), &[1]);
    measure_model("star", (1..500_000).map(|index| (0, index)), &[1]);
    measure_model("ladder", list_grid_edges(166_667, 2), &[1]);
}
